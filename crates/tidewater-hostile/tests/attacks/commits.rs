//! Members who lie in a commit, in the key that goes with it, or in a leaf.

use tidewater_core::{
    api::{UpdateState, Via},
    codec,
    epochs::{
        header::Header,
        key::ReadKey,
        leaf::{Leaf, SignedLeaf},
    },
    forensics,
    identity::Signed,
    wire::{Answer, Item, Request, Talk, Which},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault};
use tidewater_hostile::Forged;

use crate::{
    member::insist,
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

fn has_entered(siege: &Siege, node: NodeIndex, forged: &Forged) -> bool {
    siege.entered(node).iter().any(|entry| entry.id == forged.epoch.id)
}

/// The same epoch, with a key that its header does not commit to.
fn with_wrong_key(forged: &Forged) -> Forged {
    Forged { key: ReadKey::from([9; 32]), ..forged.clone() }
}

/// Has node 0 write while the mischief goes on, and waits for nodes 1 and 2 to read it.
#[track_caller]
fn write(siege: &mut Siege, culprit: &mut Enemy, mischief: impl FnMut(&mut Enemy)) {
    let id = siege.id;
    siege.send(0, id, "for everyone");
    let is_read = |siege: &Siege| (1..3).all(|node| siege.inbox(node, id) == ["for everyone"]);
    siege.endure(SETTLE, culprit, mischief, is_read);
    assert_eq!(siege.shown(1)[0].left_out, 0);
}

#[test]
fn a_commit_that_leaves_out_a_member_or_adds_a_stranger_is_not_entered() {
    for listed in [0..2, 0..5] {
        let mut siege = Siege::start(4, 5);
        let (mut culprit, before) = (siege.turn(3), siege.epoch(0, siege.id));
        culprit.forger.commit_for(siege.people(listed));
        let mut mischief = insist(&siege);
        siege.suffer(MOMENT, &mut culprit, &mut mischief);
        write(&mut siege, &mut culprit, &mut mischief);

        assert!((0..3).all(|node| siege.epoch(node, siege.id) == before));
        siege.outlast(0..3, &mut culprit, mischief);
    }
}

#[test]
fn a_commit_on_stale_heads_cuts_off_nobody_who_has_joined_since() {
    let mut siege = Siege::start(2, 4);
    let id = siege.id;
    siege.add(0, id, 3);
    siege.converge(id, [0, 1, 3]);
    let mut culprit = siege.turn(3);
    siege.add(0, id, 2);
    siege.run_for(SETTLE);
    // It is sound: these are all who stand in the past of its heads.
    culprit.forger.commit();
    let stale = culprit.forger.falsify(|header| header.height = 1000);
    culprit.announce(siege.person(0), &stale);
    siege.endure(SETTLE, &mut culprit, |_| (), |siege| siege.head(0).tag() == stale.tag());
    let mut mischief = insist(&siege);
    write(&mut siege, &mut culprit, &mut mischief);

    siege.outlast(0..3, &mut culprit, mischief);
}

#[test]
fn a_member_cannot_swallow_anothers_messages_by_offering_an_epoch_of_two() {
    let mut siege = Siege::start(6, 6);
    let (mut culprit, id, people) = (siege.turn(4), siege.id, siege.people(0..4));
    siege.inflict(5, NodeFault::Kill);
    // The removal shuts every gate, so that the epoch of two is the only one that would pass.
    let removal = culprit.forger.remove(siege.person(5));
    let epoch = culprit.forger.invent(1000, [people[0]]);
    let mut steps = 0u32;
    let mut mischief = |culprit: &mut Enemy| {
        for &peer in people.iter().filter(|_| steps.is_multiple_of(20)) {
            culprit.announce(peer, &epoch);
            culprit.push_update(peer, removal.clone());
        }
        steps += 1;
    };
    for count in 0..40 {
        siege.suffer(MOMENT / 5, &mut culprit, &mut mischief);
        siege.send(0, id, &format!("mayday {count}"));
    }
    siege.suffer(SETTLE, &mut culprit, &mut mischief);

    assert_eq!([1, 2, 3].map(|node| siege.inbox(node, id).len()), [40; 3]);
}

#[test]
fn whoever_is_given_a_second_key_or_one_that_will_not_open_gets_the_true_one_from_another() {
    for opens in [true, false] {
        let mut siege = Siege::start(4, 4);
        let (mut culprit, people) = (siege.turn(3), siege.people(0..3));
        let epoch = culprit.forger.commit();
        let bad =
            if opens { with_wrong_key(&epoch).seal(people[2]) } else { epoch.seal(people[0]) };
        culprit.push(people[2], Item::Commit(epoch.commit(), bad));
        siege.pass(MOMENT / 5, &mut [&mut culprit]);
        assert!(!has_entered(&siege, 2, &epoch));

        culprit.announce(people[0], &epoch);
        siege.endure(SETTLE, &mut culprit, |_| (), |siege| has_entered(siege, 2, &epoch));
        siege.pass(SETTLE, &mut [&mut culprit]);
        for node in 0..3 {
            let (head, key) = (siege.head(node).tag(), siege.key(node).fingerprint());
            assert_eq!((head, key), (epoch.tag(), epoch.key.fingerprint()));
        }
        siege.outlast(0..3, &mut culprit, |_| ());
    }
}

#[test]
fn a_relay_that_seals_a_wrong_key_without_end_keeps_nobody_out_and_costs_no_commit() {
    for honest in [3 as NodeIndex, 63] {
        let mut siege = Siege::start(honest + 1, honest + 1);
        let (mut relay, id, victim) = (siege.turn(honest), siege.id, siege.person(0));
        siege.partition([0..1, 1..honest]);
        siege.refresh(1, id);
        siege.pass(2 * SETTLE, &mut [&mut relay]);
        let lie = with_wrong_key(&siege.head(1));
        let mut mischief = |relay: &mut Enemy| {
            relay.announce(victim, &lie);
            relay.serve(victim, Answer::Epoch(lie.proof(victim)));
        };
        siege.suffer(MOMENT, &mut relay, &mut mischief);
        assert!(!has_entered(&siege, 0, &lie));
        siege.heal();
        siege.endure(SETTLE, &mut relay, &mut mischief, |siege| siege.agree(id, 0..honest));

        assert_eq!(siege.head(0).tag(), lie.tag());
        assert_eq!(siege.key(0).fingerprint(), siege.key(1).fingerprint());
        siege.outlast(0..honest, &mut relay, mischief);
    }
}

#[test]
fn a_commitment_that_is_copied_from_another_header_takes_no_key() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, real) = (siege.turn(3), siege.head(0));
    culprit.forger.commit();
    culprit.forger.falsify(|header: &mut Header| header.commitment = real.epoch.header.commitment);
    // It has the very key that the commitment was made for.
    culprit.forger.head.key = real.key.clone();
    let mut mischief = insist(&siege);
    siege.suffer(SETTLE, &mut culprit, &mut mischief);

    assert!((0..3).all(|node| !has_entered(&siege, node, &culprit.forger.head)));
    siege.outlast(0..3, &mut culprit, mischief);
}

#[test]
fn a_winner_whose_key_nobody_is_given_stops_neither_talk_nor_a_removal() {
    let mut siege = Siege::start(4, 4);
    let mut culprit = siege.turn(3);
    culprit.forger.head = culprit.forger.invent(1000, siege.people(0..4));
    culprit.forger.head.leaves.clear();
    let mut mischief = insist(&siege);
    siege.suffer(MOMENT, &mut culprit, &mut mischief);
    write(&mut siege, &mut culprit, &mut mischief);

    siege.outlast(0..3, &mut culprit, mischief);
}

#[test]
fn replaying_someones_old_leaves_changes_nothing_even_after_they_have_lost_their_disk() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id, mut old) = (siege.turn(3), siege.id, Vec::new());
    for _ in 0..2 {
        old.push(siege.leaf(2).0);
        siege.refresh(2, id);
        siege.pass(SETTLE, &mut [&mut culprit]);
    }
    for is_wiped in [false, true] {
        if is_wiped {
            old.push(siege.leaf(2).0);
            siege.restart(2, NodeFault::Wipe);
            siege.pass(SETTLE, &mut [&mut culprit]);
        }
        let (before, leaf) = (siege.epoch(0, id), siege.leaf(2).0);
        for old in &old {
            siege.people(0..3).into_iter().for_each(|to| culprit.push_leaf(to, old.clone()));
            siege.pass(SETTLE, &mut [&mut culprit]);
        }
        assert!((0..3).all(|node| siege.epoch(node, id) == before));
        assert!((0..2).all(|node| forensics::leaves(siege.disk(node), id).contains(&leaf)));
        assert_eq!(siege.leaf(2).0, leaf);
    }
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn a_late_winner_that_lists_a_leaf_from_before_a_refresh_is_not_written_under() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, id) = (siege.turn(3), siege.id);
    let refresh = siege.refresh(2, id);
    siege.pass(SETTLE, &mut [&mut culprit]);
    culprit.forger.commit();
    let rival = culprit.forger.falsify(|header| header.height = 1000);
    culprit.announce(siege.person(0), &rival);
    siege.endure(SETTLE, &mut culprit, |_| (), |siege| siege.head(0).tag() == rival.tag());
    write(&mut siege, &mut culprit, |_| ());

    assert!(siege.shown(1)[0].epoch > Some(rival.epoch.id));
    assert_eq!(siege.head(0).epoch.serial_of(siege.person(2)), Some(siege.leaf(2).0.serial));
    assert_eq!(siege.update(2, id, refresh), UpdateState::Applied);
}

#[test]
fn a_leaf_of_low_order_is_sealed_no_key_and_blocks_nothing() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, person) = (siege.turn(3), siege.person(3));
    let leaf = Leaf { serial: 1, key: [0; 32], ..(**culprit.forger.leaf).clone() };
    culprit.forger.leaf = Signed::new(&culprit.forger.identity, leaf).into();
    culprit.push_leaf(siege.person(0), culprit.forger.leaf.clone());
    let is_listed = |siege: &Siege| siege.head(0).epoch.serial_of(person) == Some(1);
    siege.endure(SETTLE, &mut culprit, |_| (), is_listed);
    let epoch = siege.head(0).tag();
    culprit.ask(siege.person(0), Request::Epoch(Which::Tag(epoch), culprit.forger.asker()));
    write(&mut siege, &mut culprit, |_| ());

    assert!(culprit.was_answered(|answer| matches!(answer, Answer::Epoch(_))));
    assert_eq!(culprit.intruder.sealed_keys().count(), 0);
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn a_listed_serial_that_nobody_holds_shuts_out_neither_its_owner_nor_their_next_refresh() {
    for serial in [1, 1 << 31, (1 << 32) - 1, 1 << 32, 1 << 62, u64::MAX] {
        let mut siege = Siege::start(4, 4);
        let (mut culprit, id, victim) = (siege.turn(3), siege.id, siege.person(2));
        let epoch = culprit.forger.commit_with_serial(victim, serial);
        culprit.announce(siege.person(0), &epoch);
        siege.endure(SETTLE, &mut culprit, |_| (), |siege| has_entered(siege, 0, &epoch));
        write(&mut siege, &mut culprit, |_| ());

        let refresh = siege.refresh(2, id);
        siege.pass(SETTLE, &mut [&mut culprit]);
        assert_eq!(siege.update(2, id, refresh), UpdateState::Applied);
        assert_eq!(siege.head(0).epoch.serial_of(victim), Some(siege.leaf(2).0.serial));
        siege.outlast(0..3, &mut culprit, |_| ());
    }
}

#[test]
fn a_thief_who_signs_the_last_serial_does_not_keep_its_victim_from_refreshing() {
    for serial in [(1 << 32) - 1, u64::MAX] {
        let mut siege = Siege::start(4, 4);
        let (mut culprit, id, (old, _)) = (siege.turn(3), siege.id, siege.leaf(2));
        let key = codec::hash("the thief's own", &());
        let last = Leaf { serial, revision: u64::MAX, key, ..(**old).clone() };
        let last = SignedLeaf::new(Signed::new(siege.identity(2), last));
        siege.people(0..3).into_iter().for_each(|peer| culprit.push_leaf(peer, last.clone()));
        siege.pass(SETTLE, &mut [&mut culprit]);
        let refresh = siege.refresh(2, id);
        siege.pass(SETTLE, &mut [&mut culprit]);

        let (leaf, _) = siege.leaf(2);
        assert_eq!(siege.update(2, id, refresh), UpdateState::Applied);
        assert!((0..2).all(|node| forensics::leaves(siege.disk(node), id).contains(&leaf)));
        assert_eq!(siege.entered(0).pop().unwrap().via, Via::Followed);
        siege.outlast(0..3, &mut culprit, |_| ());
    }
}

/// Serials are compared on a circle, so one that is driven far enough is behind its own past.
#[test]
fn a_removed_member_cannot_drive_a_serial_on_and_its_reader_still_gets_every_key() {
    for lead in [1 << 20, (1 << 32) - 1, 1 << 62] {
        let mut siege = Siege::start(4, 4);
        let (mut culprit, id, victim) = (siege.expel(3), siege.id, siege.person(2));
        siege.refresh(2, id);
        siege.pass(SETTLE, &mut [&mut culprit]);
        let (before, serial) = (siege.epoch(0, id), siege.leaf(2).0.serial);
        let mut epoch = culprit.forger.commit_with_serial(victim, serial + lead);
        epoch.leaves = siege.head(0).leaves;
        // The victim is shown the header, and can have the key only through another node's door.
        let message = Item::Message(culprit.forger.message(&epoch, 1, "late"));
        for peer in [siege.person(0), victim] {
            culprit.push(peer, message.clone());
            siege.pass(MOMENT / 5, &mut [&mut culprit]);
            siege.suffer(MOMENT, &mut culprit, |culprit| {
                for (peer, id, _) in
                    culprit.requests().into_iter().filter(|it| matches!(it.2, Request::Epoch(..)))
                {
                    culprit.talk(peer, Talk::Answer(id, Answer::Epoch(epoch.proof(peer))));
                }
            });
        }
        siege.pass(6 * SETTLE, &mut [&mut culprit]);

        assert!([0, 2].iter().all(|&node| siege.inbox(node, id) == ["late"]));
        assert_eq!((siege.epoch(0, id), siege.leaf(2).0.serial), (before, serial));
    }
}
