//! A removed member, or a thief whose victim has been removed, trying to get back in or be heard.

use tidewater_core::{
    GroupId, Identity,
    api::{
        Addressees, Content, DeliveryState, Extension, FateState, Happening, OrderAnswer, Revision,
        Standing, Version,
    },
    epochs::leaf::Leaf,
    forensics,
    identity::{Card, Signed},
    ledger::{
        Offer,
        pages::Bookmark,
        update::{Action, Cause, Invite, Terms},
    },
    messages::{
        passages,
        sealed::{Body, Sealed},
    },
    wire::{Answer, Frame, Item, Request, Talk, Wanted, Which},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// Pushes every update that it has to everyone, and has them fetch its ledger too.
fn press_ledger(siege: &mut Siege, enemy: &mut Enemy) {
    for peer in siege.people(enemy.reaches.clone()) {
        for update in enemy.forger.offer().updates {
            enemy.push_update(peer, update);
        }
        enemy.talk(peer, Talk::Hello(enemy.forger.hello()));
    }
    siege.suffer(4 * MOMENT, enemy, |enemy| _ = enemy.listen());
}

#[test]
fn a_longer_branch_from_before_a_removal_wins_nothing() {
    let mut siege = Siege::start(4, 4);
    let mut thief = siege.expel(3);
    let before = siege.epoch(0, siege.id);
    for _ in 0..10 {
        let epoch = thief.forger.commit();
        siege.people(0..3).into_iter().for_each(|peer| thief.announce(peer, &epoch));
    }
    siege.pass(SETTLE, &mut [&mut thief]);

    assert!((0..3).all(|node| siege.epoch(node, siege.id) == before));
    siege.outlast(0..3, &mut thief, |_| ());
}

#[test]
fn a_longer_branch_that_a_member_was_led_onto_does_not_undo_the_removal() {
    let mut siege = Siege::start(4, 4);
    let id = siege.id;
    siege.partition([0..2, 2..4]);
    let mut thief = siege.turn(3);
    thief.reaches = (2..3).into();
    siege.remove(0, id, 3);
    for _ in 0..10 {
        let epoch = thief.forger.commit();
        thief.announce(siege.person(2), &epoch);
        siege.pass(MOMENT / 2, &mut [&mut thief]);
    }
    assert_eq!(siege.head(2).tag(), thief.forger.head.tag());

    siege.heal();
    thief.reaches = (0..3).into();
    for count in 0..200 {
        siege.send(0, id, &format!("secret {count}"));
        siege.pass(MOMENT / 25, &mut [&mut thief]);
    }
    siege.outlast(0..3, &mut thief, |_| ());

    assert!(siege.head(0).tag() > thief.forger.head.tag(), "the longer branch never won");
    let entered = siege.entered(0).into_iter().chain(siege.entered(2));
    let thiefs: Vec<_> = entered.filter(|e| e.author == thief.forger.id()).map(|e| e.id).collect();
    assert!(siege.shown(1).iter().all(|message| !thiefs.contains(&message.epoch.unwrap())));
}

#[test]
fn a_removed_member_cannot_rejoin() {
    let mut siege = Siege::start(4, 4);
    let mut thief = siege.expel(3);
    let before = siege.epoch(0, siege.id);
    let (leaf, epoch) = (thief.forger.leaf_at(1), siege.head(0).tag());
    thief.intruder.hold(leaf.clone(), thief.forger.secret.clone());
    thief.forger.leaf = leaf.clone();
    for peer in siege.people(0..3) {
        thief.push_leaf(peer, leaf.clone());
        thief.ask(peer, Request::Epoch(Which::Tag(epoch), thief.forger.asker()));
    }
    siege.pass(SETTLE, &mut [&mut thief]);

    assert_eq!(siege.epoch(0, siege.id), before);
    siege.outlast(0..3, &mut thief, |_| ());
}

#[test]
fn replaying_an_old_join_or_inviting_oneself_gives_no_seat() {
    let mut siege = Siege::start(4, 4);
    let mut thief = siege.expel(3);
    press_ledger(&mut siege, &mut thief);
    // It has the group's ledger too, so its new join can name the removal and the next generation.
    let (me, id) = (thief.forger.identity.clone(), siege.id);
    thief.forger.invite(&me, 0);
    thief.forger.ledger.insert_all(forensics::ledger(siege.disk(0), id).updates());
    thief.forger.invite(&me, 1);
    press_ledger(&mut siege, &mut thief);

    assert!(thief.was_asked(|request| matches!(request, Request::Ledger(_))));
    assert!((0..3).all(|node| !siege.is_seated(node, me.id())));
    siege.outlast(0..3, &mut thief, |_| ());
}

#[test]
fn a_removed_member_cannot_remove_anyone() {
    let mut siege = Siege::start(4, 4);
    let mut thief = siege.expel(3);
    thief.forger.remove(siege.person(0));
    press_ledger(&mut siege, &mut thief);

    assert!((0..3).all(|node| siege.is_seated(node, siege.person(0))));
    siege.outlast(0..3, &mut thief, |_| ());
}

#[test]
fn a_puppet_invited_through_a_member_who_has_not_heard_is_overturned() {
    let mut siege = Siege::start(4, 4);
    let id = siege.id;
    siege.partition([0..2, 2..4]);
    let (mut thief, mut puppet) = (siege.turn(3), siege.stranger(1, 3));
    thief.reaches = (2..3).into();
    siege.remove(0, id, 3);
    let (identity, person): (Identity, _) = (puppet.forger.identity.clone(), puppet.forger.id());
    let join = thief.forger.invite(&identity, 0);
    thief.push_update(siege.person(2), join);
    siege.endure(SETTLE, &mut thief, |_| (), |siege| siege.head(2).epoch.roster.lists(person));

    siege.heal();
    for count in 0..200 {
        siege.send(0, id, &format!("secret {count}"));
        siege.pass(MOMENT / 25, &mut [&mut thief, &mut puppet]);
    }
    assert!((0..3).all(|node| !siege.is_seated(node, person)));
    siege.outlast(0..3, &mut puppet, |_| ());

    // It may have all that was sealed under an epoch that lists it, and that is none of these.
    puppet.ask(siege.person(0), Request::Shelves { below: None, count: 100 });
    siege.pass(MOMENT, &mut [&mut puppet]);
    assert!(
        puppet
            .was_answered(|answer| matches!(answer, Answer::Shelves(total, _) if total.count == 0))
    );
}

#[test]
fn what_a_removed_member_writes_is_marked_and_slow() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim) = (siege.expel(3), siege.person(0));
    for count in 1..=500 {
        thief.push(victim, Item::Message(thief.forger.message(&thief.forger.head, count, "spam")));
    }
    siege.pass(2 * MOMENT, &mut [&mut thief]);

    let shown = siege.shown(0);
    assert!((1..=100).contains(&shown.len()) && shown.iter().all(|message| message.after_removal));
}

#[test]
fn a_thief_neither_cancels_its_victims_order_nor_answers_anothers() {
    let mut siege = Siege::start(4, 4);
    let (group, sender) = (siege.id, siege.person(3));
    let order = Content { acknowledge: Some(Addressees::Everyone), ..Content::default() };
    let [others, own] =
        [0, 3].map(|by| siege.command(by, |node, now| node.send(now, group, order.clone(), None)));
    siege.run_for(SETTLE);
    let mut thief = siege.expel(3);
    let extensions = vec![
        Extension::Revise(Revision {
            of: own,
            replaces: Vec::new(),
            is_withdrawn: true,
            file_of: None,
        })
        .part(),
        Extension::Answer(OrderAnswer { of: others, can: false }).part(),
    ];
    let (forger, under) = (&thief.forger, &thief.forger.head);
    let body = Body {
        content: Content::default(),
        clock: 9,
        sent_at_unix_s: 0,
        set_back_s: 0,
        retry_tag: None,
        extensions,
        is_in_shorthand: false,
    };
    let sealed =
        Sealed::new(&forger.identity, &under.epoch, under.key(), forger.envelope(under, 1), &body);
    thief.push(siege.person(0), Item::Message(sealed));
    siege.pass(2 * MOMENT, &mut [&mut thief]);
    assert!(siege.shown(0).iter().any(|it| it.after_removal && it.revision().is_some()));

    let fate = siege.node(0).unwrap().0.fate(Version { group, sender, original: own, id: own });
    assert_eq!(fate.unwrap().state, FateState::Doubted);
    siege.command(0, |node, now| node.acknowledge(now, group, own));
    // Only members are in a roll call.
    siege.add(0, group, 3);
    assert!(
        siege.command(0, |node, now| node.roll_call(now, group, others)).awaited.contains(&sender)
    );
}

#[test]
fn a_members_push_does_not_vouch_for_what_a_removed_member_wrote() {
    let mut siege = Siege::start(4, 5);
    let (thief, victim, id) = (siege.turn(3), siege.person(0), siege.id);
    // Its remover has joined since, and it is invited again. So only a holder can say that it wrote in time.
    siege.add(0, id, 4);
    siege.run_for(SETTLE);
    siege.remove(4, id, 3);
    siege.run_for(SETTLE);
    siege.add(0, id, 3);
    siege.run_for(SETTLE);
    let mut accomplice = siege.turn(2);
    let mut sealed = thief.forger.message(&thief.forger.head, 1, "after my removal");
    sealed.is_in_time = true;
    accomplice.push(victim, Item::Message(sealed));
    siege.pass(2 * MOMENT, &mut [&mut accomplice]);

    assert_eq!(Vec::from_iter(siege.shown(0).iter().map(|it| it.after_removal)), [true]);
}

#[test]
fn numbers_skipped_before_a_removal_are_no_way_round_the_mark() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim, id) = (siege.turn(3), siege.person(0), siege.id);
    let epoch = thief.forger.head.clone();
    thief.push(victim, Item::Message(thief.forger.message(&epoch, u32::MAX, "innocent")));
    siege.pass(MOMENT, &mut [&mut thief]);
    siege.remove(0, id, 3);
    for count in 1..=500 {
        thief.push(victim, Item::Message(thief.forger.message(&epoch, count, "spam")));
    }
    siege.pass(2 * MOMENT, &mut [&mut thief]);

    let shown = siege.shown(0);
    assert!((2..=101).contains(&shown.len()), "{} were shown", shown.len());
    assert!(shown.iter().all(|message| message.after_removal == (message.content.text == "spam")));
}

#[test]
fn someone_who_leaves_cannot_vouch_for_its_own_future_messages() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim) = (siege.turn(3), siege.person(0));
    let (person, epoch) = (thief.forger.id(), thief.forger.head.clone());
    let seen = vec![thief.forger.envelope(&epoch, u32::MAX).number];
    let leave = Action::Remove {
        person,
        generation: 0,
        seen,
        requests: Vec::new(),
        loss: None,
        terms: Cause::Ordinary.into(),
    };
    let leave = thief.forger.update(leave);
    thief.push_update(victim, leave);
    siege.pass(SETTLE, &mut [&mut thief]);
    assert!((0..3).all(|node| !siege.is_seated(node, person)));

    let [pushed, served] = [1, 2].map(|count| {
        let mut message = thief.forger.message(&epoch, count, "Evacuate north, now");
        message.is_in_time = true;
        message
    });
    thief.push(victim, Item::Message(pushed));
    thief.serve(victim, epoch.backlog(victim, vec![served]));
    siege.pass(6 * SETTLE, &mut [&mut thief]);
    for node in 0..3 {
        assert_eq!(
            siege.shown(node).iter().map(|it| it.after_removal).collect::<Vec<_>>(),
            [true; 2]
        );
    }
}

/// The thief leaves, and names these texts as its first messages, which it has not sent. Some time later it sends those.
/// Gives which of them end up marked.
fn write_after_naming(named: &[&str], sent: &[&str], is_then_distrusted: bool) -> Vec<bool> {
    let mut siege = Siege::start(4, 4);
    let (mut thief, victim, id) = (siege.turn(3), siege.person(0), siege.id);
    let (person, epoch) = (thief.forger.id(), thief.forger.head.clone());
    let seal = |texts: &[&str]| {
        Vec::from_iter((1..).zip(texts).map(|(count, it)| thief.forger.message(&epoch, count, it)))
    };
    let (passages, sent) = (Vec::from_iter(passages::of(seal(named))), seal(sent));
    let seen = vec![thief.forger.envelope(&epoch, named.len().max(1) as u32).number];
    let terms = Terms { passages, ..Cause::Ordinary.into() };
    let leave =
        Action::Remove { person, generation: 0, seen, requests: Vec::new(), loss: None, terms };
    let leave = thief.forger.update(leave);
    thief.push_update(victim, leave);
    siege.pass(SETTLE, &mut [&mut thief]);
    is_then_distrusted.then(|| siege.remove_for_cause(0, id, 3));
    for message in sent {
        thief.push(victim, Item::Message(message));
        siege.pass(SETTLE, &mut [&mut thief]);
    }
    let events = siege.events(0, id);
    let is_cleared =
        |id| events.iter().any(|it| matches!(it, Happening::Cleared(it) if it.id == id));
    siege.shown(0).iter().map(|it| it.after_removal && !is_cleared(it.id)).collect()
}

#[test]
fn a_leave_vouches_for_nothing_beyond_its_numbers_and_a_removal_for_cause_outweighs_those() {
    assert_eq!(write_after_naming(&["a", "b"], &["a", "b", "c"], false), [false, false, true]);
    assert_eq!(write_after_naming(&["a", "b"], &["a", "b", "c"], true), [true; 3]);
}

#[test]
fn a_leaver_cannot_write_later_under_the_last_numbers_that_it_has_named() {
    assert_eq!(write_after_naming(&[], &["Evacuate"], false), [true]);
    assert_eq!(write_after_naming(&["a"], &["Evacuate"], false), [true]);
    assert_eq!(write_after_naming(&["a", "b"], &["Evacuate", "b"], false), [true; 2]);
}

#[test]
fn what_someone_wrote_before_leaving_is_not_marked_for_a_member_who_catches_up() {
    let mut siege = Siege::start(4, 4);
    let id = siege.id;
    siege.inflict(2, NodeFault::Kill);
    siege.send(3, id, "handing over");
    siege.run_for(MOMENT);
    siege.remove(3, id, 3);
    siege.run_for(SETTLE);
    siege.inflict(3, NodeFault::Destroy);
    siege.restart(1, NodeFault::Wipe);
    siege.run_for(6 * SETTLE);
    siege.inflict(0, NodeFault::Destroy);
    siege.inflict(2, NodeFault::Start);
    siege.run_for(6 * SETTLE);

    for node in 1..3 {
        assert_eq!(
            siege.shown(node).iter().map(|it| it.after_removal).collect::<Vec<_>>(),
            [false]
        );
    }
}

#[test]
fn a_removed_member_cannot_hold_up_the_rekeying_with_false_leaves() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, peers) = (siege.turn(3), siege.people(0..3));
    let mut serial = 0;
    let mut poison = |thief: &mut Enemy| {
        serial += 1;
        for (&peer, &person) in peers.iter().zip(peers.iter().cycle().skip(serial as usize % 3)) {
            let leaf = Leaf { person, serial, ..(**thief.forger.leaf).clone() };
            thief.push_leaf(peer, Signed::new(&thief.forger.identity, leaf).into());
        }
    };
    let before = siege.epoch(0, siege.id);
    siege.suffer(MOMENT, &mut thief, &mut poison);

    assert_eq!(siege.epoch(0, siege.id), before);
    siege.outlast(0..3, &mut thief, &mut poison);
}

#[test]
fn a_removed_member_who_carries_for_someone_is_handed_no_later_message() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, id) = (siege.expel(3), siege.id);
    thief.intruder.is_relay = true;
    siege.partition([0..2, 2..4]);
    for count in 0..20 {
        siege.send(0, id, &format!("secret {count}"));
        siege.pass(MOMENT, &mut [&mut thief]);
    }
    siege.endure(SETTLE, &mut thief, |_| (), |siege| siege.inbox(2, id).len() == 20);

    assert!(thief.overheard().is_empty());
    assert!(!thief.was_answered(|answer| matches!(answer, Answer::Messages(_))));
}

#[test]
fn a_removed_member_who_offers_a_route_and_drops_all_does_not_cut_two_members_off() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, people) = (siege.expel(3), siege.people(0..3));
    siege.partition([0..1, 2..3]);
    // It keeps itself a neighbour of both.
    let mut offer = |thief: &mut Enemy| {
        [people[0], people[2]].into_iter().for_each(|to| thief.intruder.say(to, &Frame::Ping));
    };
    let id = siege.id;
    siege.suffer(MOMENT, &mut thief, &mut offer);
    let message = siege.send(0, id, "by way of node 1");
    siege.endure(SETTLE, &mut thief, &mut offer, |siege| {
        siege.delivery(0, id, message).state == DeliveryState::Saved
    });
    siege.refresh(2, id);
    siege.outlast(0..3, &mut thief, offer);
}

#[test]
fn a_removed_member_who_is_a_route_sees_no_commit_and_gets_no_key() {
    let mut siege = Siege::start(5, 5);
    let (mut thief, id, mut keys) = (siege.turn(4), siege.id, Vec::new());
    thief.intruder.is_relay = true;
    siege.partition([0..2, 2..4]);
    for removed in [Some(4), Some(3), None] {
        match removed {
            Some(node) => siege.remove(0, id, node),
            None => siege.refresh(0, id),
        };
        siege.send(0, id, "secret");
        siege.pass(SETTLE, &mut [&mut thief]);
        assert!(siege.agree(id, 0..3), "the key did not come through it");
        keys.push(siege.key(0));
    }

    assert!(thief.overheard().is_empty());
    assert!(!keys.iter().any(|key| thief.intruder.has_heard_key(key)));
}

#[test]
fn someone_who_is_out_takes_a_removed_members_invitation_and_gives_it_no_key_of_the_real_group() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, id, guest) = (siege.expel(3), siege.id, siege.person(2));
    let (before, between) = (thief.forger.head.clone(), siege.head(0));
    siege.send(0, id, "for node 2 and not for the thief");
    siege.pass(MOMENT, &mut [&mut thief]);
    siege.remove(0, id, 2);
    siege.pass(SETTLE, &mut [&mut thief]);
    assert_eq!((siege.standing(2, id), siege.inbox(2, id).len()), (Some(Standing::Out), 1));
    let without_both = siege.key(0);

    siege.partition([0..2, 2..4]);
    thief.reaches = (2..3).into();
    siege
        .people(0..3)
        .into_iter()
        .for_each(|person| _ = thief.forger.remove_for(person, Cause::Distrust));
    let profile = Card::from_text(&siege.card(2)).unwrap().profile;
    thief.forger.update(Action::Join(vec![Invite { profile, generation: 1 }]));
    press_ledger(&mut siege, &mut thief);
    assert!(siege.is_seated(2, guest) && siege.is_seated(2, thief.forger.id()));

    let ask = |thief: &mut Enemy| {
        for epoch in [before.tag(), between.tag()] {
            let wants = vec![Wanted { epoch, held: Vec::new() }];
            thief.ask(guest, Request::Epoch(Which::Tag(epoch), thief.forger.asker()));
            thief.ask(guest, Request::Messages(wants, thief.forger.asker()));
        }
        thief.listen();
    };
    siege.suffer(SETTLE, &mut thief, ask);
    siege.heal();
    siege.suffer(SETTLE, &mut thief, ask);
    let is_proof =
        |answer: &Answer| matches!(answer, Answer::Epoch(it) if it.header.id() == between.epoch.id);
    assert!(thief.was_answered(is_proof), "it was not answered as a member is");
    assert!(
        thief.was_answered(|answer| matches!(answer, Answer::Messages(_))),
        "nor when it asked for messages"
    );

    // The real group sees a schism, and goes on without either of them.
    siege.refresh(1, id);
    siege.send(0, id, "one way");
    siege.send(1, id, "the other");
    siege.suffer(SETTLE, &mut thief, ask);
    assert!((0..2).any(|node| siege.standing(node, id) == Some(Standing::Schism)));
    assert!(siege.agree(id, 0..2) && siege.roster(0, id) == (0..2).into());
    assert!(siege.inbox(1, id).contains(&"one way".to_owned()));
    assert!(siege.inbox(0, id).contains(&"the other".to_owned()));
    assert_eq!(siege.inbox(2, id).len(), 1);
    let keys = [between.key(), &without_both, &siege.key(0)];
    assert!(!keys.iter().any(|key| thief.intruder.has_heard_key(key)));
}

/// Fetches a group's ledger from a node, as anyone can who has been in it.
fn fetch(siege: &mut Siege, enemy: &mut Enemy, from: NodeIndex, group: GroupId) -> Offer {
    let request = Talk::Ask(1, Request::Ledger(Bookmark::default()));
    enemy.intruder.talk(siege.person(from), group, request);
    siege.pass(2 * MOMENT, &mut [enemy]);
    let offer = |(_, talk)| match talk {
        Talk::Answer(1, Answer::Ledger(offer)) => Some(offer),
        _ => None,
    };
    enemy.talks().into_iter().find_map(offer).unwrap_or_default()
}

/// Node 3 was removed long ago, and everyone knows. Node 2 is an officer, who has once taken back
/// its seat in another group, where node 4 was lost. Node 3 was in that one too.
fn removed_member_offers_removals(is_under_a_fresh_key: bool) {
    let mut siege = Siege::start_after(4, 5, |mesh| mesh.enrol(0..5, [2]));
    let (id, other) = (siege.id, siege.create_group(2..5));
    siege.run_for(SETTLE);
    siege.remove(4, other, 2);
    siege.run_for(SETTLE);
    siege.revoke(2, 4, 15);
    siege.run_for(SETTLE);
    let officer = siege.person(2);
    siege.command(2, |node, now| node.bring_back(now, other, &[officer]));
    siege.run_for(SETTLE);
    let mut culprit = siege.expel(3);
    siege.converge(id, 0..3);

    siege.people(1..3).into_iter().for_each(|person| _ = culprit.forger.remove(person));
    let mut offer = culprit.forger.offer();
    let other = fetch(&mut siege, &mut culprit, 2, other);
    if is_under_a_fresh_key {
        culprit = siege.stranger(77, 3);
    }
    assert!(other.updates.iter().any(|it| matches!(it.action, Action::Reinstate(_))));
    offer.updates.extend(other.updates);
    offer.heads.extend(other.heads);
    culprit.serve(siege.person(0), Answer::Ledger(offer));
    siege.pass(3 * SETTLE, &mut [&mut culprit]);
    assert_eq!([0, 1, 2].map(|node| siege.standing(node, id)), [Some(Standing::Member); 3]);
}

#[test]
fn a_removed_member_removes_nobody_by_showing_a_reinstatement_from_another_group() {
    [false, true].into_iter().for_each(removed_member_offers_removals);
}

/// Nor do the other group's joins make it so, which come with it.
#[test]
fn a_removal_in_one_group_is_not_tied_to_another_by_its_own_joins() {
    let mut siege = Siege::start(4, 4);
    let (id, other) = (siege.id, siege.create_group(0..4));
    siege.remove(2, other, 1);
    siege.run_for(SETTLE);
    let updates = forensics::ledger(siege.disk(3), other).updates().cloned().collect();
    let mut culprit = siege.expel(3);
    culprit.talk(siege.person(0), Talk::Untold(updates));
    siege.pass(SETTLE, &mut [&mut culprit]);
    assert!(!siege.events(1, id).iter().any(|it| matches!(it, Happening::RemovalFell(_))));
}

/// Updates name no group, and all four share two.
#[test]
fn a_removal_in_one_group_is_not_reported_as_an_attempt_in_another() {
    for has_author_left in [false, true] {
        let mut siege = Siege::start(4, 4);
        let (id, other) = (siege.id, siege.create_group(0..4));
        siege.remove(0, other, 1);
        siege.run_for(SETTLE);
        let ledger = forensics::ledger(siege.disk(3), other);
        let removals = ledger.removals(siege.person(1), 0).cloned().collect();
        let mut culprit = siege.expel(3);
        if has_author_left {
            siege.remove(0, id, 0);
            siege.run_for(SETTLE);
        }
        culprit.talk(siege.person(2), Talk::Untold(removals));
        siege.pass(SETTLE, &mut [&mut culprit]);
        let mut told = siege.events(1, id);
        told.retain(|it| matches!(it, Happening::RemovalFell(_)));
        assert!(told.is_empty(), "{told:?}");
    }
}

/// Node 3 plays release 0.1.0, whose removals have no cause. Node 4 begins at a summary, and is cut off before the past has come.
#[test]
fn a_removal_that_may_be_for_a_loss_bars_a_seat_elsewhere_though_only_a_summary_has_it() {
    let mut siege = Siege::start(4, 5);
    let (mut old, id, people) = (siege.turn(3), siege.id, siege.people(0..3));
    let removal = old.forger.remove_for(people[2], Cause::Unstated);
    old.push_update(people[0], removal);
    siege.pass(SETTLE, &mut [&mut old]);
    siege.remove(0, id, 1);
    for count in 0..450 {
        siege.command(0, |node, now| node.rename(now, id, &format!("{count}")));
        siege.run_for(MOMENT);
    }
    siege.add(0, id, 4);
    while siege.group(4, id).is_none() {
        siege.run_for(MOMENT / 1000);
    }
    siege.partition([0..4, 4..5]);
    siege.command(4, |node, now| node.accept(now, id));
    assert_eq!(forensics::ledger(siege.disk(4), id).removals(people[2], 0).count(), 0);
    let may_seat = [1, 2].map(|it| siege.node(4).unwrap().0.may_seat(people[it]).is_ok());
    assert_eq!(may_seat, [true, false]);
}
