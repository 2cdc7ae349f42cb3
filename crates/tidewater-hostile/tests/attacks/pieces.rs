//! A piece can't be checked by itself. A member sends false ones, and ones that nobody asked for.

use tidewater_core::{
    codec,
    epochs::header::{Epoch, EpochTag},
    wire::{Audience, BodyKind, Item, Piece, Talk},
};
use tidewater_drill::NodeIndex;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// One of a body that would take `count`, under a hash that is made of `whole`.
fn false_piece((epoch, kind): (EpochTag, BodyKind), whole: u32, index: u16, count: u16) -> Item {
    let (audience, whole) = (Audience::Entrants(epoch, kind), codec::hash("false", &whole));
    Item::Piece(Piece { audience, whole, index, count, bytes: vec![0; 100].into() })
}

#[test]
fn false_pieces_without_end_do_not_keep_a_member_out_of_an_epoch() {
    for honest in [3 as NodeIndex, 63] {
        let mut siege = Siege::start(honest + 1, honest + 1);
        let (mut culprit, id, victim) = (siege.turn(honest), siege.id, siege.person(0));
        // The victim misses a commit, and has its notice from the culprit.
        siege.partition([0..1, 1..honest]);
        siege.refresh(1, id);
        siege.pass(2 * SETTLE, &mut [&mut culprit]);
        let head = siege.head(1);
        let (epoch, mut steps): (&Epoch, _) = (&head.epoch, 0);
        let mut mischief = |culprit: &mut Enemy| {
            steps += 1;
            let bodies = BodyKind::needed(epoch, victim).map(|kind| (epoch.tag(), kind));
            let pieces: Vec<_> = bodies.map(|body| false_piece(body, steps, 0, 2)).collect();
            pieces.iter().chain(&head.items()).for_each(|item| culprit.push(victim, item.clone()));
            culprit.talk(victim, Talk::Pieces(0, pieces));
        };
        siege.suffer(MOMENT, &mut culprit, &mut mischief);
        siege.heal();
        siege.endure(SETTLE, &mut culprit, &mut mischief, |siege| siege.agree(id, 0..honest));

        siege.outlast(0..honest, &mut culprit, mischief);
    }
}

#[test]
fn pieces_that_nobody_asked_for_are_not_passed_on() {
    let mut siege = Siege::start(64, 64);
    let (mut author, victim) = (siege.turn(63), siege.person(0));
    let epoch = author.forger.commit(&[], &[]);
    let share = BodyKind::needed(&epoch.epoch, victim).last().unwrap();

    // A notice of an epoch that has been beaten makes the victim ask for nothing.
    let beaten = author.forger.falsify(|header| header.height = 0);
    author.push(victim, beaten.items().remove(0));
    for lane in 0..=u8::MAX {
        let piece = false_piece((beaten.tag(), share), 0, lane.into(), 1000);
        author.talk(victim, Talk::Pieces(lane, vec![piece]));
    }
    let sent = |siege: &Siege| siege.node(0).unwrap().0.stats().bytes_sent;
    let before = sent(&siege);
    siege.pass(MOMENT, &mut [&mut author]);

    assert!(sent(&siege) - before < 2_000, "{}", sent(&siege) - before);
}
