//! Removed members who try to read by way of a stolen device, a summary, a replacement or a backlog.

use tidewater_core::{
    api::Content,
    forensics,
    identity::Card,
    ledger::update::{Action, Cause, Invite},
    messages::tally::Held,
    ranges::Ranges,
    wire::{Answer, Choice, Item, Request, Talk, Wanted},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};
use tidewater_hostile::Forged;

use crate::{
    lost::{confirm, offer, officer, organised},
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

fn invite_again(siege: &Siege, by: &mut Enemy, node: NodeIndex) {
    let profile = Card::from_text(&siege.card(node)).unwrap().profile;
    by.forger.update(Action::Join(vec![Invite { profile, generation: 1 }]));
}

/// Node 3 is removed, and steals node 2's device. It invites a puppet with its own old key, and has the stolen one
/// let that in. So many updates follow before the loss is reported. Says whether the puppet is written to afterwards.
fn outlasts_the_revocation(is_for_cause: bool, updates: u32) -> bool {
    let mut siege = organised(4, 5);
    let (id, puppet, mut former) = (siege.id, siege.stranger(77, 3), siege.turn(3));
    let remove = if is_for_cause { Script::remove_for_cause } else { Script::remove };
    remove(&mut siege, 0, id, 3);
    siege.run_for(30 * SETTLE);

    let mut thief = siege.turn(2);
    let join = former.forger.invite(&puppet.forger.identity, 0);
    thief.forger.ledger.insert_all([&join]);
    // As if the puppet's host were the thief's victim.
    let (person, seen, requests) = (former.forger.id(), Vec::new(), Vec::new());
    let terms = Cause::Ordinary.into();
    thief.forger.update(Action::Remove {
        person,
        generation: 0,
        seen,
        requests,
        loss: None,
        terms,
    });
    thief.forger.invite(&puppet.forger.identity, 0);
    offer(&mut siege, &mut thief, 0..2);
    for step in 0..updates {
        siege.command(0, |node, now| node.rename(now, id, &step.to_string()));
        siege.run_for(MOMENT);
    }
    assert!(siege.is_seated(0, puppet.forger.id()));

    siege.revoke(4, 2, 150);
    siege.run_for(3 * SETTLE);
    siege.send(0, id, "secret");
    siege.wait_for(SETTLE, |mesh| mesh.inbox(1, id) == ["secret"]);
    siege.head(0).epoch.roster.lists(puppet.forger.id())
}

#[test]
fn a_removed_members_guest_whom_a_stolen_device_has_let_in_goes_with_that_device() {
    let cases = [(false, 0), (true, 0), (false, 220), (true, 220)];
    assert_eq!(cases.map(|it| outlasts_the_revocation(it.0, it.1)), [false; 4]);
}

/// Node 0 removes nodes 3 and 4, and writes. Through node 2, who has heard nothing, node 3 then puts nodes 0 and 1
/// out, so that node 0 drops those removals.
fn turn_the_tables(siege: &mut Siege, thief: &mut Enemy) -> Forged {
    let id = siege.id;
    siege.partition([0..2, 2..7]);
    (3..5).for_each(|whom| _ = siege.remove_for_cause(0, id, whom));
    siege.send(0, id, "secret");
    siege.run_for(SETTLE);
    let secret = siege.head(0);
    siege.people(0..2).into_iter().for_each(|it| _ = thief.forger.remove_for(it, Cause::Distrust));
    thief.reaches = (2..3).into();
    offer(siege, thief, 2..3);
    siege.partition([[0, 2], [1, 6]]);
    siege.run_for(3 * SETTLE);
    assert!(siege.is_seated(0, thief.forger.id()), "node 0 has kept the removal");
    thief.reaches = [0, 2].into();
    secret
}

#[test]
fn a_removed_member_who_is_in_question_inherits_nothing_that_was_written_after_its_removal() {
    let mut siege = organised(5, 7);
    let (id, signatory) = (siege.id, officer(&siege, 6));
    let profile = Card::from_text(&siege.card(4)).unwrap().profile;
    let (mut thief, mut successor_key) = (siege.turn(3), siege.turn(4));
    siege.inflict(5, NodeFault::Kill);
    let secret = turn_the_tables(&mut siege, &mut thief);

    confirm(&mut thief, &signatory, siege.person(1), Invite { profile, generation: 0 });
    invite_again(&siege, &mut thief, 0);
    offer(&mut siege, &mut thief, 2..3);
    siege.run_for(3 * SETTLE);
    assert!(siege.group(0, id).unwrap().questions.contains(&successor_key.forger.id()));
    assert!(!inherits(&mut siege, &mut successor_key, &secret), "the removed member reads");
}

fn inherits(siege: &mut Siege, successor_key: &mut Enemy, secret: &Forged) -> bool {
    let wanted = vec![Wanted { epoch: secret.tag(), held: Vec::new() }];
    successor_key.ask(siege.person(0), Request::Messages(wanted, successor_key.forger.asker()));
    siege.pass(SETTLE, &mut [successor_key]);
    assert!(successor_key.was_answered(|_| true));
    successor_key.intruder.has_heard_key(secret.key())
}

/// The thief leaves, so that nobody is in question.
#[test]
fn a_member_who_was_put_out_gives_a_removed_members_successor_key_nothing_written_after_that_removal()
 {
    let mut siege = organised(5, 7);
    let (signatory, mut successor_key, mut thief) =
        (officer(&siege, 6), siege.stranger(78, 3), siege.turn(3));
    (4..6).for_each(|node| siege.inflict(node, NodeFault::Kill));
    let secret = turn_the_tables(&mut siege, &mut thief);

    let invite =
        siege.stranger(79, 3).forger.invite(&successor_key.forger.identity, 0).invites()[0].clone();
    confirm(&mut thief, &signatory, siege.person(1), invite);
    thief.forger.remove(thief.forger.id());
    offer(&mut siege, &mut thief, [0, 2]);
    siege.run_for(3 * SETTLE);
    assert!(siege.is_seated(0, successor_key.forger.id()));
    assert!(!inherits(&mut siege, &mut successor_key, &secret), "the puppet reads");
}

#[test]
fn a_removed_member_is_neither_told_of_later_urgent_messages_nor_given_them_by_name() {
    let mut siege = Siege::start(4, 4);
    let (id, holder) = (siege.id, siege.person(1));
    let alarm = |siege: &mut Siege| {
        let content = Content { text: "alarm".into(), urgent: true, ..Content::default() };
        siege.command(0, |node, now| node.send(now, id, content, None));
        siege.run_for(MOMENT);
        siege.head(0)
    };
    let earlier = alarm(&mut siege);
    let mut thief = siege.expel(3);
    let later = alarm(&mut siege);
    for envelope in forensics::sealed_messages(siege.disk(1), id).iter().map(|it| &it.envelope) {
        let mut counts = Ranges::default();
        counts.insert(envelope.number.count);
        let held = vec![Held { sender: envelope.sender, run: envelope.number.run, counts }];
        let names = vec![Wanted { epoch: envelope.epoch, held }];
        thief.ask(holder, Request::Named(names, Some(thief.forger.asker())));
        thief.ask(holder, Request::Latest(Choice::Pressing));
        thief.ask(holder, Request::Latest(Choice::Own));
        siege.pass(4 * MOMENT, &mut [&mut thief]);
    }
    let [named, given] = [true, false].map(|is_name| {
        [earlier.tag(), later.tag()].map(|tag| {
            thief.was_answered(|answer| match answer {
                Answer::Latest(names) => is_name && names.iter().any(|it| it.epoch == tag),
                Answer::Messages(batch) => {
                    !is_name && batch.messages.iter().any(|it| it.envelope.epoch == tag)
                }
                _ => false,
            })
        })
    });
    assert_eq!([named, given], [[true, false]; 2]);
    assert!(!thief.intruder.has_heard_key(later.key()));
}

/// Says how many of 120 messages waited, and how often their sender had to answer.
fn lie_about_epochs() -> (Siege, u32, u32) {
    let mut siege = Siege::start(4, 4);
    let (id, victim, mut liar) = (siege.id, siege.person(0), siege.turn(3));
    let (mut late, mut answers) = (0, 0);
    for count in 1..=120 {
        liar.forger.update(Action::Merge);
        let epoch = liar.forger.invent(count.into(), [victim]);
        liar.push(victim, Item::Message(liar.forger.message(&epoch, count, "they are out")));
        for _ in 0..8 {
            for (peer, id, request) in liar.requests() {
                if matches!(request, Request::Epoch(..)) {
                    let answer = Answer::Epoch(epoch.proof(victim));
                    liar.talk(peer, Talk::Answer(id, answer));
                }
            }
            siege.pass(MOMENT / 10, &mut [&mut liar]);
        }
        let message = siege.send(0, id, "talk");
        siege.pass(MOMENT / 5, &mut [&mut liar]);
        late += u32::from(siege.delivery(0, id, message).epoch.is_none());
        let asked = siege.group(0, id).unwrap().questions;
        if !asked.is_empty() {
            siege.command(0, |node, now| node.answer_questions(now, id, &asked, &[]));
            answers += 1;
        }
    }
    (siege, late, answers)
}

#[test]
fn messages_under_epochs_whose_updates_never_come_cost_a_sender_ten_seconds_and_one_answer() {
    let (siege, late, answers) = lie_about_epochs();
    let id = siege.id;
    assert!(answers <= 1);
    assert!(siege.inbox(0, id).len() > 100, "the lies were not heard");
    assert!((1..=21).contains(&late), "{late} of 120 waited for a tenth of a second");
    assert_eq!(siege.inbox(1, id).len(), 120);
}

#[test]
#[should_panic(expected = "its messages waited for a tap")]
fn known_issue_messages_under_epochs_whose_updates_never_come_cost_a_sender_no_answer() {
    let (.., answers) = lie_about_epochs();
    assert_eq!(answers, 0, "its messages waited for a tap");
}
