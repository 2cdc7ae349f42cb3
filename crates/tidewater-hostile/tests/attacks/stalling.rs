//! A member who tries to keep the others from committing, or to keep them at it.

use tidewater_core::{
    PersonId, codec,
    epochs::header::EpochTag,
    mls::Stamp,
    wire::{Hello, Item, Talk, Target},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// Mischief: speaks of a better head that does not exist. It says that it is in it for `claims`
/// steps of every ten, and that it is on its way there for `hints` more.
pub fn rumour(peers: Vec<PersonId>, (claims, hints): (u32, u32)) -> impl FnMut(&mut Enemy) {
    let (head, mut steps) = (EpochTag { height: 1000, hash: [1; 12] }, 0);
    move |culprit| {
        let honest = culprit.forger.hello();
        let hello = match steps % 10 {
            step if step < claims => Hello { head: Some(head), ..honest },
            step if step < claims + hints => {
                Hello { target: Some(Target { head, life_ms: u16::MAX }), ..honest }
            }
            _ => honest,
        };
        peers.iter().for_each(|&peer| culprit.talk(peer, Talk::Hello(hello.clone())));
        steps += 1;
    }
}

/// Steadily at second hand and at first, by turns, and with pauses too short to commit in.
const RHYTHMS: [(u32, u32); 4] = [(0, 10), (10, 0), (5, 5), (4, 4)];

#[test]
fn word_of_a_head_that_does_not_exist_holds_up_no_removal() {
    for rhythm in RHYTHMS {
        let mut siege = Siege::start(5, 5);
        let (mut culprit, id) = (siege.turn(3), siege.id);
        siege.inflict(4, NodeFault::Kill);
        let mut mischief = rumour(siege.people(0..3), rhythm);
        siege.suffer(MOMENT, &mut culprit, &mut mischief);
        // The gate stays shut until this is committed, and the culprit still has its seat.
        siege.remove(0, id, 4);
        siege.send(0, id, "not for 4");
        siege.endure(SETTLE, &mut culprit, &mut mischief, |it| it.inbox(2, id) == ["not for 4"]);

        siege.outlast(0..3, &mut culprit, mischief);
    }
}

#[test]
fn word_of_a_head_that_does_not_exist_keeps_no_member_from_rejoining() {
    for rhythm in RHYTHMS {
        let mut siege = Siege::start(4, 4);
        let (mut culprit, id) = (siege.turn(3), siege.id);
        let mut mischief = rumour(siege.people(0..2), rhythm);
        siege.suffer(MOMENT, &mut culprit, &mut mischief);
        siege.restart(2, NodeFault::Wipe);
        siege.endure(3 * SETTLE, &mut culprit, &mut mischief, |siege| siege.agree(id, 0..3));

        siege.outlast(0..3, &mut culprit, mischief);
    }
}

/// Mischief: asks three members for a new leaf at every step, alone or with everyone.
fn pester(peers: Vec<PersonId>) -> impl FnMut(&mut Enemy) {
    let mut serial = 0;
    move |culprit| {
        serial += 1;
        let stamp = Stamp { group: codec::prefix(&culprit.forger.group.0), serial };
        let ticket = culprit.forger.mls.package(Some(stamp)).package;
        for &peer in peers.iter().cycle().skip(3 * serial as usize % peers.len()).take(3) {
            culprit.push(peer, Item::Ticket(ticket.clone(), (serial % 2 == 0).then_some(peer)));
        }
    }
}

#[test]
fn a_flood_of_tickets_is_held_back_and_named_and_stops_neither_talk_nor_a_rejoin_nor_a_removal() {
    for honest in [3 as NodeIndex, 31] {
        let mut siege = Siege::start(honest + 1, honest + 1);
        let (mut culprit, id) = (siege.turn(honest), siege.id);
        let mut flood = pester(siege.people(0..honest));
        let height = |siege: &Siege| siege.epoch(0, id).unwrap().id.height;
        siege.suffer(SETTLE, &mut culprit, &mut flood);
        let before = height(&siege);
        assert!(before > 1, "no ticket was granted");

        siege.send(0, id, "meanwhile");
        siege.endure(2 * MOMENT, &mut culprit, &mut flood, |it| it.inbox(1, id) == ["meanwhile"]);
        siege.suffer(SETTLE, &mut culprit, &mut flood);
        assert!(height(&siege) - before <= 5, "{} commits", height(&siege) - before);
        assert_eq!(siege.group(0, id).unwrap().flooding, [culprit.forger.id()]);
        siege.restart(2, NodeFault::Wipe);
        siege.endure(2 * SETTLE, &mut culprit, &mut flood, |siege| siege.agree(id, 0..honest));

        siege.outlast(0..honest, &mut culprit, flood);
    }
}
