//! Attacks that work. They are here so that what the threat model admits stays true.

use tidewater_core::{
    Identity, Instant,
    api::{DeliveryState, Standing},
    codec, forensics,
    identity::{Card, Profile, Signed},
    ledger::update::{Action, Invite},
    messages::sealed::Receipt,
    ranges::Ranges,
    wire::{Basis, Item, Talk, Want},
};
use tidewater_drill::scenario::{NodeFault, NodeSet};
use tidewater_hostile::{Forger, Intruder};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

fn standing(siege: &Siege, node: u32) -> Option<Standing> {
    siege.group(node, siege.id).map(|group| group.standing)
}

#[test]
fn any_member_can_remove_all_the_others() {
    let mut siege = Siege::start(4, 4);
    let mut culprit = siege.turn(3);
    for person in siege.people(0..3) {
        culprit.forger.remove(person);
    }
    for peer in siege.people(0..3) {
        culprit.talk(peer, Talk::Hello(culprit.forger.hello()));
    }
    let are_out = |siege: &Siege| (0..3).all(|node| standing(siege, node) == Some(Standing::Out));
    siege.endure(SETTLE, &mut culprit, |culprit| _ = culprit.listen(), are_out);
}

#[test]
fn a_removed_member_can_remove_people_through_a_member_who_has_not_heard() {
    let mut siege = Siege::start(4, 4);
    siege.partition([0..2, 2..4]);
    let mut thief = siege.expel(3);
    let (removal, target) = (thief.forger.remove(siege.person(1)), siege.person(1));
    thief.push(siege.person(2), Item::Update(removal, Vec::new()));
    siege.pass(MOMENT, &mut [&mut thief]);
    siege.heal();
    siege.endure(SETTLE, &mut thief, |_| (), |siege| !siege.is_seated(0, target));

    siege.outlast([0, 2].into_iter().collect::<NodeSet>(), &mut thief, |_| ());
}

#[test]
fn a_wiped_node_believes_a_removed_member_until_it_hears_from_anyone_else() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim) = (siege.expel(3), siege.person(2));
    siege.partition([0..2, 2..4]);
    siege.inflict(2, NodeFault::Wipe);
    siege.inflict(2, NodeFault::Start);
    let (person, mut steps) = (thief.forger.id(), 0);
    let pose = |thief: &mut Enemy| {
        steps += 1;
        if steps % 20 == 0 {
            thief.talk(victim, Talk::Hello(thief.forger.hello()));
        }
        thief.listen();
    };
    siege.endure(SETTLE, &mut thief, pose, |siege| siege.is_seated(2, person));

    siege.heal();
    siege.endure(3 * SETTLE, &mut thief, |_| (), |siege| !siege.is_seated(2, person));
}

#[test]
fn a_removed_member_can_raise_a_false_schism_though_talk_goes_on() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim, id) = (siege.expel(3), siege.person(0), siege.id);
    let mut hello = thief.forger.hello();
    hello.you_stand = false;
    for _ in 0..2 {
        thief.talk(victim, Talk::Hello(hello.clone()));
        siege.pass(4 * MOMENT, &mut [&mut thief]);
    }
    assert_eq!(standing(&siege, 0), Some(Standing::Schism));

    siege.send(0, id, "regardless");
    siege.endure(MOMENT, &mut thief, |_| (), |siege| siege.inbox(1, id) == ["regardless"]);
}

#[test]
fn a_thief_who_speaks_with_a_members_key_is_that_member_even_after_a_refresh() {
    let mut siege = Siege::start(3, 3);
    let id = siege.id;
    siege.refresh(2, id);
    siege.run_for(MOMENT);
    siege.send(0, id, "after the refresh");
    siege.run_for(MOMENT);
    let (mut thief, epoch) = (siege.turn(2), siege.head(0).tag());
    let wants = vec![Want { epoch, held: Vec::new() }];
    thief.talk(siege.person(0), Talk::AskBacklog(wants, Basis::Nothing));
    siege.pass(MOMENT, &mut [&mut thief]);

    assert!(thief.intruder.has_heard_key(&siege.key(0)));
    siege.outlast(0..2, &mut thief, |_| ());
}

#[test]
fn two_members_who_keep_nothing_can_make_a_message_saved() {
    let mut siege = Siege::start(4, 4);
    let (mut one, mut other, id) = (siege.turn(2), siege.turn(3), siege.id);
    siege.inflict(1, NodeFault::Kill);
    let (message, sender) = (siege.send(0, id, "held by nobody"), siege.person(0));
    siege.pass(MOMENT, &mut [&mut one, &mut other]);
    let number = forensics::sealed_messages(siege.disk(0), id)[0].envelope.number;
    for culprit in [&mut one, &mut other] {
        let (holder, mut counts) = (culprit.forger.id(), Ranges::default());
        counts.insert(number.count);
        let receipt = Receipt { group: id, holder, sender, run: number.run, counts };
        culprit.push(sender, Item::Receipt(Signed::new(&culprit.forger.identity, receipt)));
    }
    siege.pass(MOMENT, &mut [&mut one, &mut other]);

    assert_eq!(siege.delivery(0, id, message).state, DeliveryState::Saved);
}

#[test]
fn a_listener_who_has_someones_id_can_tell_which_handshakes_are_for_them() {
    let mut siege = Siege::start(3, 3);
    siege.restart(0, NodeFault::Kill);
    siege.run_for(SETTLE);
    let (wanted, address) = (siege.person(1), siege.address(1));
    let mut openings = siege.take_tapped();
    openings.retain(|datagram| datagram.bytes[0] == 1);

    assert!([true, false].iter().all(|&is| openings.iter().any(|it| (it.to == address) == is)));
    for opening in openings {
        let (covered, mac) = opening.bytes.split_last_chunk::<16>().unwrap();
        let is_match = blake3::keyed_hash(&wanted.0, covered).as_bytes().starts_with(mac);
        assert_eq!(is_match, opening.to == address);
    }
}

#[test]
fn replayed_openings_keep_new_sessions_from_forming_though_old_ones_go_on() {
    let [mut old, mut new, mut replayed, mut callee] =
        [1, 2, 3, 4].map(|secret| Intruder::new(Identity::from_secret(&[secret; 32])));
    let (person, at) = (Identity::from_secret(&[4; 32]).id(), |n| ([127, 0, 1, n], 9).into());
    [&mut old, &mut new, &mut replayed].into_iter().for_each(|it| it.locate(person, at(4)));
    replayed.say_bytes(person, b"");
    let opening = replayed.poll_transmit(Instant(0)).unwrap().bytes;
    let (group, mut heard) = (Default::default(), Vec::new());
    // A second of quiet, three of replays, and quiet again.
    for ms in 0..10_000u64 {
        let now = Instant(1000 * ms);
        for n in (0..3).filter(|_| (1000..4000).contains(&ms)) {
            callee.receive(now, ([127, 0, 2, n], ms as u16).into(), &opening);
        }
        [0, 2000].contains(&ms).then(|| old.talk(person, group, Talk::Tie));
        (ms == 2000).then(|| new.talk(person, group, Talk::Tie));
        for (n, caller) in [(1, &mut old), (2, &mut new)] {
            while let Some(datagram) = caller.poll_transmit(now) {
                callee.receive(now, at(n), &datagram.bytes);
            }
            while let Some(reply) = callee.poll_transmit(now) {
                (reply.to == at(n)).then(|| caller.receive(now, at(4), &reply.bytes));
            }
        }
        heard.extend(callee.take_news().iter().map(|_| ms));
    }
    assert!(matches!(heard[..], [0..1000, 2000, 4000..10_000]), "{heard:?}");
}

#[test]
fn anyone_with_a_card_can_put_a_node_in_a_group_and_have_it_keep_calling_any_address() {
    let mut siege = Siege::start(2, 3);
    let (puppet, address) = (Identity::from_secret(&[9; 32]), ([127, 0, 9, 9], 53).into());
    let profile =
        Profile { person: puppet.id(), name: "x".into(), address, version: 0, card: [0; 2] };
    let card = Card { profile: Signed::new(&puppet, profile), package: None };
    let (group, cards) = (siege.create_group(2..3), [siege.card(0), card.to_text()]);
    siege.command(2, |node, now| node.add(now, group, &cards));
    siege.wait_for(SETTLE, |mesh| mesh.standing(0, group) == Some(Standing::Member));
    siege.inflict(2, NodeFault::Kill);
    siege.run_for(60 * SETTLE);
    siege.take_tapped();
    siege.run_for(30 * SETTLE);

    let mut calls = siege.take_tapped();
    calls.retain(|datagram| (datagram.from, datagram.to) == (0, address));
    assert!(!calls.is_empty() && calls.iter().all(|call| call.bytes.len() <= 200));
}

#[test]
fn a_removed_members_guests_can_write_and_once_they_are_a_thousand_nobody_elses_can() {
    let mut siege = Siege::start(5, 5);
    let (mut thief, mut rival, victim) = (siege.expel(4), siege.expel(3), siege.person(0));
    let bring = |siege: &mut Siege, host: &mut Enemy, guests: Vec<Identity>| {
        guests.iter().for_each(|guest| _ = host.forger.invite(guest, 0));
        host.talk(victim, Talk::Hello(host.forger.hello()));
        siege.suffer(4 * MOMENT, host, |host| _ = host.listen());
    };
    let write = |siege: &mut Siege, host: &mut Enemy, number: u8| {
        let mut guest = siege.stranger(number, 3);
        bring(siege, host, vec![guest.forger.identity.clone()]);
        let epoch = guest.forger.invent(1, [victim]);
        let message = guest.forger.message(&epoch, 1, &format!("guest {number}"));
        guest.talk(victim, Talk::Backlog(epoch.backlog(vec![message])));
        siege.pass(2 * SETTLE, &mut [&mut guest, host]);
    };
    write(&mut siege, &mut thief, 1);
    write(&mut siege, &mut rival, 2);
    for round in 0..10u32 {
        let puppet = |n: u32| Identity::from_secret(&codec::hash("puppet", &(round, n)));
        bring(&mut siege, &mut thief, (0..100).map(puppet).collect());
    }
    write(&mut siege, &mut rival, 3);

    assert_eq!(siege.inbox(0, siege.id), ["guest 1", "guest 2"]);
    assert!(siege.shown(0).iter().all(|message| message.after_removal));
}

#[test]
fn a_removed_member_writes_under_a_made_up_name_and_crowds_out_another_former_member() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, mut honest, victim) = (siege.expel(3), siege.expel(2), siege.person(0));
    let mut alias = Forger::new(Identity::from_secret(&[9; 32]), siege.disk(3), siege.id);
    let epoch = alias.invent(1, [victim]);
    for count in 1..=200 {
        let spam = (0..5).map(|n| alias.message(&epoch, 5 * count + n, "spam")).collect();
        thief.talk(victim, Talk::Backlog(epoch.backlog(spam)));
        if count % 10 == 0 {
            let late = honest.forger.message(&honest.forger.head, count, "late");
            honest.push(victim, Item::Message(late));
        }
        siege.pass(MOMENT / 50, &mut [&mut thief, &mut honest]);
    }
    siege.pass(2 * SETTLE, &mut [&mut thief, &mut honest]);

    let from = |person| siege.shown(0).iter().filter(|it| it.sender == person).count();
    let shown = [alias.id(), honest.forger.id()].map(from);
    assert!(shown[0] > 50 && (1..20).contains(&shown[1]), "{shown:?}");
}

#[test]
fn a_removed_member_can_lead_away_a_member_who_has_not_heard_and_those_whom_it_invites_again() {
    let mut siege = Siege::start(4, 4);
    let (id, unaware, guest) = (siege.id, siege.person(2), siege.person(1));
    siege.partition([0..2, 2..4]);
    let mut thief = siege.expel(3);
    let (person, profile) = (thief.forger.id(), Card::from_text(&siege.card(1)).unwrap().profile);
    assert!(!siege.is_seated(1, person));
    thief.reaches = (2..3).into();
    siege.people(0..2).into_iter().for_each(|person| _ = thief.forger.remove(person));
    thief.forger.update(Action::Join(vec![Invite { profile, generation: 1 }]));
    (0..5).for_each(|n| _ = thief.forger.update(Action::Rename(format!("longer {n}"))));
    thief.talk(unaware, Talk::Hello(thief.forger.hello()));
    siege.suffer(4 * MOMENT, &mut thief, |thief| _ = thief.listen());
    siege.heal();
    siege.suffer(3 * SETTLE, &mut thief, |thief| _ = thief.listen());

    assert!(siege.is_seated(1, guest) && siege.is_seated(1, person));
    assert_eq!(siege.group(1, id).unwrap().questions, [person]);
}
