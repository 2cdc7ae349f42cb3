//! Peers who try to use up a node's memory, its attention or its radio.

use std::time::Duration;

use tidewater_core::{
    Identity, Instant, Number, PersonId, UpdateId, codec,
    epochs::{
        header::EpochTag,
        leaf::Leaf,
        proof::{Asker, Proof},
    },
    forensics,
    identity::Signed,
    ledger::update::{Action, Cause, Update},
    wire::{Answer, Hello, Item, Request, Talk, Tone, Wanted},
};
use tidewater_drill::scenario::NodeFault;
use tidewater_hostile::Intruder;

use crate::{
    frames::scattered,
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

pub const MB: i64 = 1_000_000;

/// The most that the heap grows by while an enemy says something at every step. All of the mesh,
/// its disks and the enemy are in it too.
pub fn growth(
    siege: &mut Siege,
    enemy: &mut Enemy,
    steps: u32,
    mut say: impl FnMut(&mut Enemy, u32),
) -> i64 {
    let mut count = 0;
    let mischief = |enemy: &mut Enemy| {
        count += 1;
        say(enemy, count);
    };
    let span = Duration::from_millis(10) * steps;
    allocation_counter::measure(|| siege.suffer(span, enemy, mischief)).bytes_max as i64
}

pub fn made_up(count: u32) -> EpochTag {
    EpochTag { height: 5, hash: codec::hash("made up", &count) }
}

#[test]
fn pushes_for_epochs_that_never_come_are_bounded() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim) = (siege.expel(3), siege.person(0));
    // With the epoch known and its key withheld, the push waits for something that seems to be there.
    let epoch = thief.forger.invent(5, [victim]);
    let message = thief.forger.message(&epoch, 1, &"x".repeat(100_000));
    thief.push(victim, Item::Message(thief.forger.message(&epoch, 1, "")));
    thief.serve(victim, Answer::Epoch(Proof::keyless(&epoch.epoch)));
    let grown = growth(&mut siege, &mut thief, 1000, |thief, count| {
        if count % 5 == 0 {
            thief.push(victim, Item::Message(message.clone()));
            let mut astray = thief.forger.message(&epoch, 1, &"x".repeat(10_000));
            astray.envelope.epoch = made_up(count);
            thief.push(victim, Item::Message(astray));
        }
    });
    assert!(grown < 4 * MB, "{grown}");
    siege.outlast(0..3, &mut thief, |_| ());
}

#[test]
fn commits_that_wait_for_updates_that_never_come_are_bounded() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, victim) = (siege.turn(3), siege.person(0));
    let grown = growth(&mut siege, &mut culprit, 1000, |culprit, count| {
        culprit.forger.commit();
        let heads = (0..1000u32).map(|n| UpdateId(codec::hash("head", &(count, n)))).collect();
        let epoch = culprit.forger.falsify(|header| header.ledger = heads);
        culprit.push(victim, epoch.plain_item_for(victim));
    });
    assert!(culprit.was_asked(|request| matches!(request, Request::Ledger(_))));
    assert!(grown < 5 * MB, "{grown}");
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn made_up_epochs_are_bounded() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, victim) = (siege.turn(3), siege.person(0));
    let grown = growth(&mut siege, &mut culprit, 1000, |culprit, count| {
        let crowd = (0..400u32).map(|n| PersonId(codec::hash("crowd", &(count, n))));
        let epoch = culprit.forger.invent(0, crowd);
        culprit.push(victim, epoch.item());
    });
    assert!(grown < 4 * MB, "{grown}");
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn made_up_readers_are_bounded() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim) = (siege.expel(3), siege.person(0));
    let grown = growth(&mut siege, &mut thief, 1000, |thief, count| {
        let crowd = (0..400u32).map(|n| PersonId(codec::hash("crowd", &(count, n))));
        let epoch = thief.forger.invent(1, crowd.chain([victim]));
        let message = thief.forger.message(&epoch, count, "x");
        thief.serve(victim, epoch.backlog(victim, vec![message]));
    });
    assert!(grown < 8 * MB, "{grown}");
    siege.outlast(0..3, &mut thief, |_| ());
}

#[test]
fn a_removed_member_cannot_have_the_group_flood_itself() {
    let mut siege = Siege::start(8, 8);
    let (mut thief, victim) = (siege.expel(7), siege.person(0));
    let bytes_sent = |siege: &Siege| siege.node(0).unwrap().0.stats().bytes_sent;
    let (before, head) = (bytes_sent(&siege), siege.head(0));
    siege.suffer(SETTLE, &mut thief, |thief| {
        // Someone has shown it the real commit, which is the only one that would be passed on.
        let Item::Commit(mut commit, _) = head.plain_item_for(victim) else { unreachable!() };
        commit.leaves = vec![thief.forger.leaf.clone(); 50];
        thief.broadcast(victim, Item::Commit(commit, None));
    });
    let (sent, pushed) = (bytes_sent(&siege) - before, thief.intruder.bytes_sent());
    assert!(sent < pushed / 10, "{sent} for {pushed}");
}

#[test]
fn small_items_from_a_removed_member_are_not_multiplied_either() {
    let mut siege = Siege::start(12, 12);
    let (mut thief, victim) = (siege.expel(11), siege.person(0));
    let bytes_sent = |siege: &Siege| -> u64 {
        (0..11).map(|node| siege.node(node).unwrap().0.stats().bytes_sent).sum()
    };
    // New messages are rationed, and are owed to everyone. These are the ones that cost it nothing.
    let message = |count| thief.forger.message(&thief.forger.head, count, &"x".repeat(1000));
    let commit = siege.head(0).plain_item_for(victim);
    let items: Vec<_> = (1..=100).map(message).map(Item::Message).chain([commit]).collect();
    let mut items = items.iter().cycle();
    let mut replay = |thief: &mut Enemy| thief.broadcast(victim, items.next().unwrap().clone());
    siege.suffer(3 * SETTLE, &mut thief, &mut replay);
    assert_eq!(siege.shown(1).len(), 100);
    let before = (bytes_sent(&siege), thief.intruder.bytes_sent());
    siege.suffer(SETTLE, &mut thief, &mut replay);
    let (sent, pushed) = (bytes_sent(&siege) - before.0, thief.intruder.bytes_sent() - before.1);
    assert!(sent < pushed, "{sent} for {pushed}");
}

/// Node 2 has missed a message and an update, and can only get them by anti-entropy.
fn with_one_behind() -> (Siege, Enemy) {
    let mut siege = Siege::start(4, 4);
    let (mut thief, id) = (siege.expel(3), siege.id);
    siege.partition([0..2, 2..3]);
    siege.pass(SETTLE, &mut [&mut thief]);
    siege.send(0, id, "missed");
    siege.command(0, |node, now| node.rename(now, id, "renamed"));
    siege.pass(SETTLE, &mut [&mut thief]);
    (siege, thief)
}

fn has_caught_up(siege: &Siege) -> bool {
    siege.inbox(2, siege.id) == ["missed"] && siege.group(2, siege.id).unwrap().name == "renamed"
}

#[test]
fn a_removed_member_who_boasts_and_never_answers_does_not_starve_repair() {
    let (mut siege, mut thief) = with_one_behind();
    let (victim, mut count) = (siege.person(2), 0u32);
    let mut stall = |thief: &mut Enemy| {
        count += 1;
        let mut hello = thief.forger.hello();
        hello.ledger = codec::hash("boast", &count);
        hello.tally.count = u64::MAX;
        thief.talk(victim, Talk::Hello(hello));
        // A frame in several datagrams looks like an answer that is on its way.
        thief.intruder.say_bytes(victim, &[0xff; 2_000]);
    };
    siege.suffer(MOMENT, &mut thief, &mut stall);
    siege.heal();
    siege.endure(SETTLE, &mut thief, stall, has_caught_up);
}

#[test]
fn a_removed_member_who_asks_without_end_does_not_keep_a_node_busy() {
    let (mut siege, mut thief) = with_one_behind();
    let (victim, id) = (siege.person(0), siege.id);
    siege.inflict(1, NodeFault::Kill);
    let mut nag = |thief: &mut Enemy| {
        (0..50).for_each(|_| _ = thief.ask(victim, Request::Ledger(Default::default())));
    };
    siege.suffer(4 * MOMENT, &mut thief, &mut nag);
    siege.heal();
    siege.endure(SETTLE, &mut thief, nag, has_caught_up);
    siege.send(0, id, "not refused");
}

#[test]
fn a_removed_member_is_told_to_wait_when_there_is_no_room_for_its_answer() {
    let mut siege = Siege::start(4, 4);
    let (victim, id, epoch) = (siege.person(0), siege.id, siege.head(0).tag());
    (0..4).for_each(|_| _ = siege.send(0, id, &"long".repeat(4000)));
    siege.pass(SETTLE, &mut []);
    let mut former = siege.expel(3);
    former.ask(victim, Request::Shelves { below: None, count: 1 });
    siege.pass(SETTLE, &mut [&mut former]);

    for is_explicit in [false, true].repeat(2) {
        let asker = Asker { is_explicit, ..former.forger.asker() };
        former.ask(victim, Request::Messages(vec![Wanted { epoch, held: Vec::new() }], asker));
    }
    let last = former.ask(victim, Request::Ledger(Default::default()));
    siege.pass(SETTLE, &mut [&mut former]);
    assert!(former.was_told(|talk| matches!(talk, Talk::Answer(id, Answer::Busy) if *id == last)));
    for request in 1..=last {
        assert!(former.was_told(|talk| matches!(talk, Talk::Answer(id, _) if *id == request)));
    }
}

#[test]
fn a_member_who_forks_the_ledger_a_thousand_ways_can_still_be_removed() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, victim) = (siege.turn(3), siege.person(0));
    let ledger = culprit.forger.ledger.clone();
    for count in 0..1100 {
        culprit.forger.ledger = ledger.clone();
        let update = culprit.forger.update(Action::Rename(format!("name {count}")));
        culprit.push_update(victim, update);
        if count % 100 == 0 {
            siege.pass(MOMENT / 5, &mut [&mut culprit]);
        }
    }
    siege.pass(SETTLE, &mut [&mut culprit]);
    assert!(forensics::ledger(siege.disk(0), siege.id).updates().count() > 1050);
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn forks_of_the_ledger_that_fill_several_pages_do_not_hide_a_removal_from_a_latecomer() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, victim) = (siege.turn(3), siege.person(0));
    siege.partition([0..2, 2..3]);
    let ledger = culprit.forger.ledger.clone();
    let model = culprit.forger.update(Action::Rename("model".into()));
    for count in 0..2500 {
        // Naming one predecessor many times makes an update as large as one likes.
        let (after, action) = (ledger.heads().repeat(30), Action::Rename(format!("name {count}")));
        let update = Update { after, action, ..(**model).clone() };
        let update = Signed::new(&culprit.forger.identity, update).into();
        culprit.push_update(victim, update);
        if count % 100 == 0 {
            siege.pass(MOMENT / 5, &mut [&mut culprit]);
        }
    }
    siege.pass(SETTLE, &mut [&mut culprit]);
    let id = siege.id;
    siege.remove(0, id, 3);
    siege.pass(SETTLE, &mut [&mut culprit]);

    siege.heal();
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn replies_to_replayed_openings_do_not_pile_up_while_nothing_can_be_sent() {
    let [caller, callee] = [1, 2].map(|secret| Identity::from_secret(&[secret; 32]));
    let (person, address, now) = (callee.id(), ([127, 0, 0, 1], 9).into(), Instant::default());
    let (mut caller, mut callee) = (Intruder::new(caller), Intruder::new(callee));
    caller.locate(person, address);
    caller.say_bytes(person, b"");
    let opening = caller.poll_transmit(now).unwrap().bytes;
    (0..20_000).for_each(|_| callee.receive(now, address, &opening));

    assert!((1..5_000).contains(&std::iter::from_fn(|| callee.poll_transmit(now)).count()));
}

#[test]
fn callers_without_number_leave_a_bounded_table_and_chat_goes_on() {
    let mut siege = Siege::start(3, 3);
    let (victim, address) = (siege.person(0), siege.address(0));
    for batch in 0..25u16 {
        let mut callers: Vec<_> = (200 * batch..200 * (batch + 1))
            .map(|port| (port, Intruder::new(Identity::from_secret(&codec::hash("caller", &port)))))
            .collect();
        for (_, caller) in &mut callers {
            caller.locate(victim, address);
            caller.say_bytes(victim, b"");
        }
        for _ in 0..2 {
            let (now, replies) = (Instant(siege.now()), siege.take_tapped());
            for (port, caller) in &mut callers {
                let from = ([127, 0, 1, 1], *port).into();
                let mine = replies.iter().filter(|reply| reply.to == from);
                mine.for_each(|reply| caller.receive(now, address, &reply.bytes));
                while let Some(datagram) = caller.poll_transmit(now) {
                    siege.inject(from, 0, datagram.bytes);
                }
            }
            siege.run_for(MOMENT / 4);
        }
    }
    let (node, now) = siege.node(0).unwrap();
    assert_eq!(node.peers(now).len(), 4096);
    let mut stranger = siege.stranger(1, 2);
    siege.outlast(0..3, &mut stranger, |_| ());
}

#[test]
fn frames_that_many_peers_begin_and_never_finish_are_bounded() {
    let (callee, here) = (Identity::from_secret(&[0; 32]), ([127, 0, 0, 1], 9).into());
    let (person, mut callee, mut now) = (callee.id(), Intruder::new(callee), Instant::default());
    let held = allocation_counter::measure(|| {
        for number in 1..=40 {
            let mut caller = Intruder::new(Identity::from_secret(&[number; 32]));
            let there = ([127, 0, 1, number], 9).into();
            caller.locate(person, here);
            caller.say_bytes(person, &vec![0; 1_000_000]);
            let mut sent = 0;
            while sent < 500_000 {
                now.0 += 100;
                if let Some(datagram) = caller.poll_transmit(now) {
                    sent += datagram.bytes.len();
                    callee.receive(now, there, &datagram.bytes);
                }
                while let Some(reply) = callee.poll_transmit(now) {
                    caller.receive(now, here, &reply.bytes);
                }
            }
        }
    });
    assert!((4 * MB..12 * MB).contains(&held.bytes_current), "{}", held.bytes_current);
}

#[test]
fn answers_that_are_never_collected_are_bounded() {
    let mut server = Intruder::new(Identity::from_secret(&[0; 32]));
    let held = allocation_counter::measure(|| {
        for number in 1..=40 {
            let person = Identity::from_secret(&[number; 32]).id();
            server.locate(person, ([127, 0, 1, number], 9).into());
            (0..20).for_each(|frame| server.say_bytes(person, &vec![frame; 100_000]));
        }
    });
    assert!((4 * MB..10 * MB).contains(&held.bytes_current), "{}", held.bytes_current);
}

#[test]
fn commits_that_nobody_can_open_are_not_kept_without_end() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, victim) = (siege.turn(3), siege.person(0));
    let grown = growth(&mut siege, &mut culprit, 1000, |culprit, _| {
        culprit.forger.commit();
        let bloated = culprit.forger.falsify(|header| header.ledger = vec![header.ledger[0]; 1024]);
        culprit.push(victim, bloated.item());
    });
    assert!((MB..4 * MB).contains(&grown), "{grown}");
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn leaves_claims_and_labels_without_end_take_one_place_for_each_person() {
    let mut siege = Siege::start(4, 4);
    let (mut culprit, victim) = (siege.turn(3), siege.person(0));
    let grown = growth(&mut siege, &mut culprit, 1000, |culprit, count| {
        let stranger = Identity::from_secret(&codec::hash("stranger", &count));
        let leaf = Leaf { person: stranger.id(), ..(**culprit.forger.leaf).clone() };
        culprit.push_leaf(victim, Signed::new(&stranger, leaf).into());
        let (head, leaves) = (Some(made_up(count)), codec::hash("leaves", &count));
        let hello = Hello { tone: Tone::Answer, head, leaves, ..culprit.forger.hello() };
        culprit.talk(victim, Talk::Hello(hello));
        if count % 50 == 0 {
            culprit.serve(victim, scattered(count.into(), &[victim; 50]));
        }
    });
    assert!(grown < MB / 4, "{grown}");
    siege.outlast(0..3, &mut culprit, |_| ());
}

#[test]
fn handshakes_that_are_never_finished_are_bounded() {
    let [caller, callee] = [1, 2].map(|secret| Identity::from_secret(&[secret; 32]));
    let (person, mut callee) = (callee.id(), Intruder::new(callee));
    let mut caller = Intruder::new(caller);
    caller.locate(person, ([127, 0, 0, 1], 9).into());
    caller.say_bytes(person, b"");
    let opening = caller.poll_transmit(Instant::default()).unwrap().bytes;
    let held = allocation_counter::measure(|| {
        for port in 0..5000u16 {
            let now = Instant(u64::from(port) * 2000);
            callee.receive(now, ([127, 0, 1, 1], port).into(), &opening);
            assert!(callee.poll_transmit(now).is_some());
        }
    });
    assert!((MB / 20..MB / 2).contains(&held.bytes_current), "{}", held.bytes_current);
}

#[test]
fn the_people_of_a_removed_members_own_ledger_are_bounded() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim) = (siege.expel(3), siege.person(0));
    let puppet = |number: u32| Identity::from_secret(&codec::hash("puppet", &number));
    for round in 0..15 {
        (100 * round..100 * (round + 1)).for_each(|n| _ = thief.forger.invite(&puppet(n), 0));
        thief.talk(victim, Talk::Hello(thief.forger.hello()));
        siege.suffer(2 * MOMENT, &mut thief, |thief| _ = thief.listen());
    }
    let node = siege.node(0).unwrap().0;
    assert_eq!((0..1500).filter(|&n| node.card_of(puppet(n).id()).is_some()).count(), 1000);
    siege.outlast(0..3, &mut thief, |_| ());
}

#[test]
fn messages_that_wait_for_updates_that_never_come_are_bounded() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, mut accomplice, victim) = (siege.turn(3), siege.turn(2), siege.person(0));
    // A removal that vouches for them lets them past the 50 a second.
    let (person, seen) = (thief.forger.id(), vec![Number { run: [7; 5], count: 3000 }]);
    let removal = accomplice.forger.update(Action::Remove {
        person,
        generation: 0,
        seen,
        requests: Vec::new(),
        loss: None,
        terms: Cause::Ordinary.into(),
    });
    accomplice.push_update(victim, removal);
    siege.pass(4 * MOMENT, &mut [&mut thief, &mut accomplice]);
    let unknown = vec![UpdateId::default()];
    let epoch = thief.forger.falsify(|header| (header.author, header.ledger) = (person, unknown));
    for batch in 0..30u32 {
        let message = |n: u32| thief.forger.message(&epoch, 100 * batch + n, "x");
        thief.serve(victim, epoch.backlog(victim, (1..=100).map(message).collect()));
        // Without a sync, the bound on what waits for one would stop them sooner.
        let id = siege.id;
        siege.send(0, id, "synced");
        siege.pass(MOMENT / 5, &mut [&mut thief, &mut accomplice]);
    }
    siege.pass(4 * MOMENT, &mut [&mut thief, &mut accomplice]);

    let mut held = forensics::sealed_messages(siege.disk(0), siege.id);
    held.retain(|sealed| sealed.envelope.epoch == epoch.tag());
    assert_eq!(held.len(), 2048);
    assert!(siege.shown(0).iter().all(|message| message.sender != person));
    siege.outlast(0..2, &mut accomplice, |_| ());
}
