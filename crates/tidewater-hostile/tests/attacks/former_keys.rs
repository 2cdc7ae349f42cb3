//! What a removed key could do if its updates were believed for being in a ledger. Each story broke a
//! first draft of the rules, and `journal/membership.md` has them by number.

use tidewater_core::{
    Identity, PersonId,
    api::{MAX_MEMBERS, Standing},
    forensics,
    identity::Card,
    ledger::{
        settings::Setting,
        update::{Action, Invite},
    },
    wire::{Request, Which},
};
use tidewater_drill::NodeIndex;
use tidewater_hostile::stranger::{key, profile};

use crate::{
    lost::{confirm, offer, officer},
    siege::{Enemy, MOMENT, SETTLE, Siege},
};

/// Runs a story for each way in which node 0 can remove a member. It is given that removal.
fn for_each_removal(story: impl Fn(&dyn Fn(&mut Siege, NodeIndex) -> Enemy)) {
    story(&Siege::expel);
    story(&|siege, node| {
        let (mut enemy, id, person) = (siege.turn(node), siege.id, siege.person(node));
        siege.command(0, |node, now| node.remove_for_cause(now, id, person));
        siege.pass(4 * MOMENT, &mut [&mut enemy]);
        enemy
    });
}

/// These nodes each write, and whatever they seal is under an epoch that does not list this person.
#[track_caller]
fn check_unread_by(siege: &mut Siege, writers: &[NodeIndex], person: PersonId) {
    for &node in writers {
        let id = siege.id;
        let message = siege.send(node, id, "the safe house is at 12 Mill Lane");
        siege.run_for(SETTLE);
        let sealed = siege.delivery(node, id, message).epoch.expect("it can't write");
        let entered = siege.entered(node);
        let until = entered.iter().position(|it| it.id == sealed).expect("it was in that epoch");
        let mut changes = entered[..=until].iter().rev();
        let last = changes.find(|it| it.added.contains(&person) || it.removed.contains(&person));
        assert!(last.is_none_or(|it| it.removed.contains(&person)), "node {node} writes to them");
    }
}

fn invitation(siege: &Siege, node: NodeIndex) -> Invite {
    Invite { profile: Card::from_text(&siege.card(node)).unwrap().profile, generation: 0 }
}

fn ledger_length(siege: &Siege, node: NodeIndex) -> usize {
    forensics::ledger(siege.disk(node), siege.id).updates().count()
}

/// Hole 1. Its puppet removes a member, and confirms the successor key whom it names for them.
#[test]
fn a_removed_officers_successor_key_gets_no_key_from_after_the_removal() {
    for_each_removal(|expel| {
        let mut siege = Siege::start_after(4, 5, |mesh| mesh.enrol(0..5, 3..5));
        let (id, signatory, victim) = (siege.id, officer(&siege, 3), siege.person(1));
        let (mut puppet, mut successor_key) = (siege.stranger(77, 3), siege.stranger(78, 3));
        let invite = Invite { profile: profile(&successor_key.forger.identity), generation: 0 };
        let mut thief = expel(&mut siege, 3);
        siege.send(0, id, "after the removal");
        siege.run_for(SETTLE);
        let secret = siege.head(0);
        assert!(!secret.epoch.roster.lists(thief.forger.id()));

        thief.forger.invite(&puppet.forger.identity, 0);
        puppet.forger.ledger = thief.forger.ledger.clone();
        puppet.forger.remove(victim);
        confirm(&mut puppet, &signatory, victim, invite);
        assert!(puppet.forger.ledger.seats().stands(successor_key.forger.id()));
        offer(&mut siege, &mut puppet, 0..1);
        successor_key.ask(
            siege.person(0),
            Request::Epoch(Which::Tag(secret.tag()), successor_key.forger.asker()),
        );
        siege.pass(SETTLE, &mut [&mut successor_key]);
        assert!(!successor_key.intruder.has_heard_key(secret.key()), "the heir has the key");
    });
}

/// Hole 2. The thief lets in node 4, before the group does.
#[test]
fn a_newcomer_whom_a_removed_member_invited_first_does_not_write_to_it_from_the_real_group() {
    for_each_removal(|expel| {
        let mut siege = Siege::start(4, 5);
        let (id, mut thief) = (siege.id, expel(&mut siege, 3));
        thief.forger.update(Action::Join(vec![invitation(&siege, 4)]));
        siege.partition([0..4, 4..5]);
        offer(&mut siege, &mut thief, 4..5);
        assert!(siege.is_seated(4, thief.forger.id()), "it was not taken in");

        siege.heal();
        siege.add(0, id, 4);
        siege.endure(6 * SETTLE, &mut thief, |_| (), |siege| siege.agree(id, [0, 1, 2, 4]));
        check_unread_by(&mut siege, &[0, 4], thief.forger.id());
    });
}

/// Hole 3. Whoever found node 3 used only its app, and then its owner got it back.
#[test]
fn inviting_a_lost_device_again_does_not_let_in_its_finders_guest() {
    let mut siege = Siege::start(4, 5);
    let (id, guest) = (siege.id, siege.person(4));
    siege.partition([0..3, 3..5]);
    let lost = siege.person(3);
    siege.command(0, |node, now| node.remove_for_cause(now, id, lost));
    siege.add(3, id, 4);
    siege.run_for(SETTLE);
    siege.add(0, id, 3);
    siege.heal();
    siege.wait_for(6 * SETTLE, |siege| siege.agree(id, 0..4));
    check_unread_by(&mut siege, &[0, 3], guest);
    assert_eq!(siege.inbox(4, id), [""; 0]);
}

/// Hole 4. Node 2 has not heard of the removal, takes the thief's puppet and its true summary, and
/// invites node 4, who begins there.
#[test]
fn a_summary_does_not_clear_a_puppet_once_its_inviters_removal_has_come() {
    let mut siege = Siege::start(4, 5);
    let (id, puppet) = (siege.id, key("puppet", 0));
    siege.partition([0..2, 2..5]);
    let mut thief = siege.turn(3);
    thief.reaches = (2..3).into();
    siege.remove(0, id, 3);
    thief.forger.invite(&puppet, 0);
    thief.forger.update(Action::Summary(thief.forger.ledger.summary().hash()));
    (0..30).for_each(|_| _ = thief.forger.update(Action::Merge));
    offer(&mut siege, &mut thief, 2..3);
    siege.add(2, id, 4);
    siege.run_for(SETTLE);
    assert!(siege.is_seated(4, puppet.id()), "it was not taken in");

    siege.heal();
    siege.wait_for(6 * SETTLE, |siege| siege.agree(id, [0, 1, 2, 4]));
    check_unread_by(&mut siege, &[2, 4], puppet.id());
}

/// Hole 5. Node 2 hears of the removal, and of the thief's own answer to it, in one offer.
#[test]
fn a_removed_member_cannot_answer_its_own_removal() {
    for_each_removal(|expel| {
        let mut siege = Siege::start(4, 4);
        let id = siege.id;
        siege.partition([0..2, 2..4]);
        let mut thief = expel(&mut siege, 3);
        let me = thief.forger.identity.clone();
        thief.forger.ledger = forensics::ledger(siege.disk(0), id);
        let (answer, mut offered) = (thief.forger.invite(&me, 1), thief.forger.offer());
        offered.heads = vec![answer.id()];
        offered.updates.push(answer);
        thief.serve(siege.person(2), tidewater_core::wire::Answer::Ledger(offered));
        siege.pass(4 * MOMENT, &mut [&mut thief]);
        assert!(!siege.is_seated(2, me.id()));

        siege.heal();
        siege.converge(id, 0..3);
        check_unread_by(&mut siege, &[0, 2], me.id());
    });
}

/// Hole 6.
#[test]
fn a_removed_member_chooses_neither_the_name_nor_how_long_messages_are_kept() {
    for_each_removal(|expel| {
        let mut siege = Siege::start(4, 4);
        let mut thief = expel(&mut siege, 3);
        thief.forger.update(Action::Set(Setting::Keep(Some(60))));
        thief.forger.update(Action::Rename("Gone".into()));
        offer(&mut siege, &mut thief, 0..1);
        siege.pass(SETTLE, &mut [&mut thief]);
        for node in 0..3 {
            assert_eq!(siege.head(node).epoch.header.keep_s, None);
            assert_eq!(siege.group(node, siege.id).unwrap().name, "test");
        }
    });
}

/// Hole 7. The puppets are backdated, so they would be seated before node 4.
#[test]
fn a_removed_members_puppets_shut_no_gate_fill_no_ledger_and_crowd_nobody_out() {
    for_each_removal(|expel| {
        let mut siege = Siege::start(4, 5);
        let (id, admin) = (siege.id, siege.person(0));
        let mut thief = expel(&mut siege, 3);
        siege.command(0, |node, now| node.choose_admins(now, id, &[admin]));
        siege.add(0, id, 4);
        siege.converge(id, [0, 1, 2, 4]);
        let before = (ledger_length(&siege, 1), siege.epoch(1, id));

        let crowd = (0..MAX_MEMBERS - 4).map(|number| key("crowd", number as _));
        let invite = |it: Identity| Invite { profile: profile(&it), generation: 0 };
        thief.forger.update(Action::Join(crowd.map(invite).collect()));
        for number in 0..5 {
            thief.forger.invite(&key("puppet", number), 0);
            offer(&mut siege, &mut thief, 0..2);
            assert_eq!(siege.group(1, id).unwrap().waiting, None);
        }
        assert_eq!((ledger_length(&siege, 1), siege.epoch(1, id)), before);
        assert_eq!(siege.standing(4, id), Some(Standing::Member));
    });
}

/// Hole 8. The thief had let in two keys of its own, and removed them again, while it was a member.
#[test]
fn a_removed_members_old_puppets_put_nobody_out() {
    for_each_removal(|expel| {
        let mut siege = Siege::start(4, 6);
        let (id, victim) = (siege.id, siege.person(1));
        [4, 5].into_iter().for_each(|puppet| _ = siege.add(3, id, puppet));
        siege.converge(id, 0..6);
        let [mut first, mut second] = [4, 5].map(|puppet| siege.turn(puppet));
        [4, 5].into_iter().for_each(|puppet| _ = siege.remove(3, id, puppet));
        siege.converge(id, 0..4);
        expel(&mut siege, 3);

        first.forger.remove(victim);
        second.forger.ledger = first.forger.ledger.clone();
        second.forger.remove(siege.person(2));
        offer(&mut siege, &mut second, 0..3);
        siege.converge(id, 0..3);
    });
}
