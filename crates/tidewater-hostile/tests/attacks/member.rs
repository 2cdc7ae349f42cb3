//! A member in good standing who lies. Each attack ends with the group removing it and going on.

use tidewater_core::{
    api::{DeliveryState, Happening},
    epochs::header::HEIGHT_LIMIT,
    forensics,
    messages::sealed::{After, Envelope, ReceiptKind},
    ranges::Ranges,
    wire::{Answer, Item, Request, Talk},
};
use tidewater_drill::scenario::NodeFault;
use tidewater_hostile::Forged;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// A sound commit at any height.
fn commit_at(height: u64, culprit: &mut Enemy) -> Forged {
    culprit.forger.commit();
    culprit.forger.falsify(|header| header.height = height)
}

/// Mischief: goes on claiming to be in its head.
pub fn insist(siege: &Siege) -> impl FnMut(&mut Enemy) + use<> {
    let (peers, mut steps) = (siege.people(0..3), 0);
    move |culprit| {
        steps += 1;
        if steps % 20 == 1 {
            let head = culprit.forger.head.clone();
            peers.iter().for_each(|&peer| culprit.announce(peer, &head));
        }
    }
}

#[test]
fn forged_acks_do_not_make_a_message_saved() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id, sender) = (siege.turn(3), siege.id, siege.person(0));
    siege.partition([0..1, 1..3]);
    let message = siege.send(0, id, "only the culprit has this");
    siege.pass(MOMENT, &mut [&mut culprit]);
    let number = forensics::sealed_messages(siege.disk(0), id)[0].envelope.number;
    let mut counts = Ranges::default();
    counts.insert(number.count);

    // A receipt is in the name of whoever's link it comes by. So: its own again and again, and one
    // from a key that the roster lacks.
    let (own, mut puppet) = (culprit.forger.identity.clone(), siege.stranger(1, 0));
    for _ in 0..3 {
        for enemy in [&mut culprit, &mut puppet] {
            enemy.talk(sender, Talk::Receipt(ReceiptKind::Shown, number.run, counts.clone()));
        }
        siege.pass(MOMENT, &mut [&mut culprit, &mut puppet]);
    }

    let delivery = siege.node(0).unwrap().0.delivery(id, message).unwrap();
    assert_eq!((delivery.state, delivery.holders), (DeliveryState::Sent, vec![own.id()]));
    siege.heal();
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn a_message_in_anothers_name_is_not_shown_and_does_not_block_the_real_one() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id) = (siege.turn(3), siege.id);
    siege.partition([0..1, 1..3]);
    siege.send(0, id, "hold the line");
    siege.pass(MOMENT, &mut [&mut culprit]);
    let real = forensics::sealed_messages(siege.disk(0), id).remove(0);
    let forged = culprit.forger.seal(&culprit.forger.head, real.envelope.clone(), "fall back");
    let mut renumbered = real;
    renumbered.envelope.number.count += 1;
    for peer in siege.people(1..3) {
        culprit.push(peer, Item::Message(forged.clone()));
        let backlog = culprit.forger.head.backlog(peer, vec![forged.clone(), renumbered.clone()]);
        culprit.serve(peer, backlog);
    }
    siege.pass(MOMENT, &mut [&mut culprit]);
    siege.heal();
    siege.pass(SETTLE, &mut [&mut culprit]);

    assert!((1..3).all(|node| siege.inbox(node, id) == ["hold the line"]));
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn an_absurd_height_is_not_followed() {
    for height in [1 << 33, HEIGHT_LIMIT - 1, u64::MAX] {
        let mut siege = Siege::start(4, 4);
        let (mut culprit, before) = (siege.turn(3), siege.epoch(0, siege.id));
        commit_at(height, &mut culprit);
        let mut mischief = insist(&siege);
        siege.suffer(SETTLE, &mut culprit, &mut mischief);

        assert_eq!(siege.epoch(0, siege.id), before);
        siege.outlast(0..3, &mut culprit, mischief);
    }
}

#[test]
fn members_led_to_heights_that_beat_each_other_in_a_circle_come_together() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, step) = (siege.turn(3), (1 << 32) - 100);
    siege.partition([0..1, 1..2, 2..3]);
    for (node, height) in [(1, step), (2, step), (2, 2 * step)] {
        let epoch = commit_at(height, &mut culprit);
        culprit.announce(siege.person(node), &epoch);
        siege.endure(SETTLE, &mut culprit, |_| (), |siege| siege.head(node).tag() == epoch.tag());
    }

    siege.heal();
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn a_group_that_was_led_to_the_last_height_can_still_remove_someone() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id) = (siege.turn(3), siege.id);
    // A node with no epoch has nothing to call a height absurd by. So it is in a group that the
    // culprit founds, and after wipes.
    for node in 0..3 {
        siege.inflict(node, NodeFault::Wipe);
        siege.inflict(node, NodeFault::Start);
    }
    siege.run_for(MOMENT);
    let epoch = commit_at(HEIGHT_LIMIT - 1, &mut culprit);
    let mut claim = insist(&siege);
    let mischief = |culprit: &mut Enemy| {
        claim(culprit);
        for (peer, id, request) in culprit.listen() {
            if let Request::Epoch(_, asker) = request {
                culprit.forger.head.leaves.insert(peer, asker.leaf);
                culprit
                    .talk(peer, Talk::Answer(id, Answer::Epoch(culprit.forger.head.proof(peer))));
            }
        }
    };
    let is_there =
        |siege: &Siege, node| siege.epoch(node, id).is_some_and(|e| e.id == epoch.epoch.id);
    siege.endure(SETTLE, &mut culprit, mischief, |siege| (0..3).all(|node| is_there(siege, node)));

    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn a_made_up_winner_that_leaves_someone_out_does_not_cut_them_off() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id) = (siege.turn(3), siege.id);
    culprit.forger.head = culprit.forger.invent(1000, siege.people(0..2));
    let mut mischief = insist(&siege);
    siege.suffer(MOMENT, &mut culprit, &mut mischief);
    siege.send(0, id, "for everyone");
    siege.endure(SETTLE, &mut culprit, &mut mischief, |siege| {
        siege.inbox(2, id) == ["for everyone"]
    });

    siege.outlast(0..3, &mut culprit, mischief);
}

#[test]
fn a_flood_of_commits_stops_neither_talk_nor_a_removal() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id, peers) = (siege.turn(3), siege.id, siege.people(0..3));
    let mut flood = |culprit: &mut Enemy| {
        let epoch = culprit.forger.commit();
        peers.iter().for_each(|&peer| culprit.announce(peer, &epoch));
    };
    siege.suffer(4 * MOMENT, &mut culprit, &mut flood);
    siege.send(0, id, "meanwhile");
    siege.endure(2 * MOMENT, &mut culprit, &mut flood, |siege| siege.inbox(2, id) == ["meanwhile"]);

    assert!(siege.head(0).tag().height > 100);
    assert!((0..3).all(|node| siege.node(node).unwrap().0.stats().old_states_max <= 8));
    siege.outlast(0..3, &mut culprit, flood);
}

#[test]
fn a_reader_is_told_of_a_message_that_will_not_open() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, victim, id) = (siege.turn(2), siege.person(0), siege.id);
    let head = culprit.forger.head.clone();
    let wrong_key = Forged { epoch: head.epoch.clone(), ..culprit.forger.invent(1, [victim]) };
    let second = Envelope { after: After::Previous, ..culprit.forger.envelope(&head, 2) };
    culprit.push(victim, Item::Message(culprit.forger.message(&wrong_key, 1, "noise")));
    culprit.push(victim, Item::Message(culprit.forger.seal(&head, second, "as I said")));
    siege.pass(6 * SETTLE, &mut [&mut culprit]);

    for node in 0..2 {
        let is_notice = |what: &Happening| *what == Happening::Unreadable(siege.person(2));
        assert_eq!(siege.events(node, id).into_iter().filter(is_notice).count(), 1);
        assert_eq!(siege.inbox(node, id), ["as I said"]);
    }
}
