//! The thief of a device that has been revoked, and officers who go beyond their rights. Both run
//! programs of their own.

use std::{sync::Arc, time::Duration};

use tidewater_core::{
    Identity, PersonId,
    api::Standing,
    codec, forensics,
    identity::{Card, Signed},
    ledger::{
        Ledger, Offer,
        update::{Action, Invite, Loss, Reinstatement, is_well_formed},
    },
    organisation::{
        notice::{Notice, Order, Signatory},
        spread::Bulletin,
    },
    wire::{Answer, Frame, Hello, Request, Wanted, Which},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};
use tidewater_hostile::Forger;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// All of the nodes belong to one organisation, and the last two are its officers.
fn organised(members: NodeIndex, nodes: NodeIndex) -> Siege {
    Siege::start_after(members, nodes, |mesh| mesh.enrol(0..nodes, nodes - 2..nodes))
}

fn officer(siege: &Siege, node: NodeIndex) -> Signatory {
    let profile = Card::from_text(&siege.card(node)).unwrap().profile;
    Signatory::officer(siege.identity(node).clone(), profile.certificate.as_ref().unwrap()).unwrap()
}

fn revocation(by: &Signatory, lost: PersonId) -> Notice {
    by.announce(lost, Order::Revoke { at_unix_s: 0, age_s: 0, upheld: None }).unwrap()
}

fn announce(enemy: &mut Enemy, to: PersonId, notices: Vec<Notice>) {
    let bulletin = Bulletin { state: None, notices, held: None, turns: u8::MAX, is_contact: false };
    enemy.intruder.say(to, &Frame::Bulletin(bulletin));
}

fn lost_count(siege: &Siege, node: NodeIndex) -> usize {
    siege.node(node).unwrap().0.organisation().unwrap().lost.len()
}

/// Offers its ledger to these nodes, and lets that take effect.
fn offer(siege: &mut Siege, enemy: &mut Enemy, to: impl Into<NodeSet>) {
    for peer in siege.people(to) {
        enemy.serve(peer, Answer::Ledger(enemy.forger.offer()));
    }
    siege.pass(4 * MOMENT, &mut [enemy]);
}

fn bring_all_back(siege: &mut Siege, by: NodeIndex) {
    let id = siege.id;
    let wronged = siege.group(by, id).unwrap().wronged;
    siege.command(by, |node, now| node.bring_back(now, id, &wronged));
    siege.run_for(4 * MOMENT);
}

/// Node 0 belongs to no organisation, and has only the group's record to go by.
#[test]
fn a_revoked_key_is_given_no_key_and_no_message_even_of_its_own_epochs() {
    for is_revoked in [false, true] {
        let mut siege = Siege::start_after(1, 5, |mesh| mesh.enrol(1..5, [4]));
        siege.id = siege.create_group(1..4);
        let id = siege.id;
        siege.add(1, id, 0);
        siege.converge(id, 0..4);
        let mut thief = siege.turn(3);
        siege.refresh(1, id);
        siege.send(1, id, "missed");
        siege.run_for(SETTLE);
        let missed = siege.head(1);
        siege.remove(1, id, 3);
        if is_revoked {
            siege.revoke(4, 3, 0);
        }
        siege.run_for(3 * SETTLE);

        for peer in siege.people(0..3) {
            let (epoch, asker) = (missed.tag(), thief.forger.asker());
            thief.ask(peer, Request::Epoch(Which::Tag(epoch), asker.clone()));
            thief.ask(peer, Request::Messages(vec![Wanted { epoch, held: Vec::new() }], asker));
        }
        siege.pass(SETTLE, &mut [&mut thief]);
        assert_eq!(thief.intruder.has_heard_key(missed.key()), !is_revoked);
        assert_eq!(thief.was_answered(|it| matches!(it, Answer::Messages(_))), !is_revoked);
    }
}

/// It ends each seat that they might be given next, and fills the group with puppets.
#[test]
fn a_thief_who_strikes_first_can_neither_use_up_its_victims_seats_nor_crowd_them_out() {
    let mut siege = organised(4, 4);
    let mut thief = siege.turn(0);
    for victim in siege.people(1..4) {
        (0..3).for_each(|_| _ = thief.forger.remove(victim));
    }
    let puppet = |number: u16| Identity::from_secret(&codec::hash("puppet", &number));
    (0..520).for_each(|number| _ = thief.forger.invite(&puppet(number), 0));
    offer(&mut siege, &mut thief, 1..4);
    assert_eq!(siege.group(3, siege.id).unwrap().members.len(), 500);

    siege.revoke(3, 0, 5);
    siege.pass(4 * MOMENT, &mut [&mut thief]);
    bring_all_back(&mut siege, 3);
    siege.outlast(1..4, &mut thief, |_| ());
}

/// The founder's leave names nothing but the founding, and so overturns every join that it made.
#[test]
fn a_lost_founder_who_disowns_its_guests_does_not_end_the_group() {
    let mut siege = organised(4, 4);
    let mut thief = siege.turn(0);
    let (ledger, founder) = (thief.forger.ledger.clone(), thief.forger.id());
    thief.forger.ledger = Ledger::of(siege.id, ledger.updates().take(1));
    thief.forger.remove(founder);
    thief.forger.ledger.insert_all(ledger.updates());
    offer(&mut siege, &mut thief, 1..4);
    assert!((1..4).all(|it| siege.standing(it, siege.id) == Some(Standing::Out)));

    siege.revoke(3, 0, 5);
    siege.pass(4 * MOMENT, &mut [&mut thief]);
    bring_all_back(&mut siege, 3);
    siege.outlast(1..4, &mut thief, |_| ());
}

/// The puppet records the revocation before anyone else can, and says that it left nobody to remove.
#[test]
fn a_puppets_record_of_the_loss_does_not_save_it() {
    let mut siege = organised(4, 6);
    let (mut thief, mut puppet) = (siege.turn(3), siege.stranger(77, 3));
    let join = thief.forger.invite(&puppet.forger.identity, 0);
    offer(&mut siege, &mut thief, 0..3);

    let (at_unix_s, person) = (siege.node(0).unwrap().1.unix_s, thief.forger.id());
    let order = Order::Revoke { at_unix_s, age_s: 5, upheld: None };
    let revocation = Script::organisation().announce(person, order).unwrap();
    let loss = Some(Box::new(Loss { revocation, is_witness: true }));
    puppet.forger.ledger.insert_all([&join]);
    let (seen, requests) = Default::default();
    puppet.forger.update(Action::Remove {
        person,
        generation: 0,
        seen,
        requests,
        loss,
        is_repeat: false,
    });
    offer(&mut siege, &mut puppet, 0..3);
    siege.pass(SETTLE, &mut [&mut puppet]);

    assert!(!siege.is_seated(0, puppet.forger.id()) && lost_count(&siege, 5) == 1);
    siege.outlast(0..3, &mut puppet, |_| ());
}

/// Node 2 is away while the officer is removed, and so takes its word for anything.
#[test]
fn an_officer_who_was_rightly_removed_does_not_get_back_in_on_its_own_warrant() {
    let mut siege = organised(5, 5);
    let (id, signatory) = (siege.id, officer(&siege, 4));
    siege.inflict(2, NodeFault::Kill);
    let mut rogue = siege.expel(4);
    let (me, pretext) = (rogue.forger.id(), siege.person(3));
    let grounds = Reinstatement {
        invite: Invite { profile: Card::from_text(&siege.card(4)).unwrap().profile, generation: 1 },
        revocation: revocation(&signatory, pretext),
        warrant: signatory.announce(pretext, Order::Reinstate(me)).unwrap(),
    };
    rogue.forger = Forger::new(siege.identity(4).clone(), siege.disk(0), id);
    let old_seat = rogue.forger.hello();
    let update = rogue.forger.ledger.draft_reinstatement(grounds).unwrap();
    let update = Arc::new(Signed::new(siege.identity(4), update));
    assert!(rogue.forger.ledger.insert_all([&update]));
    offer(&mut siege, &mut rogue, 0..2);
    assert!(!siege.is_seated(0, me), "a member who knows better took it");

    siege.partition([NodeSet::from([2]), NodeSet::from([0, 1, 3])]);
    siege.inflict(2, NodeFault::Start);
    let page = Offer { seat: old_seat.seat, ..rogue.forger.offer() };
    let hello = Hello { seat: old_seat.seat, ..rogue.forger.hello() };
    rogue.intruder.serve(siege.person(2), id, hello, Answer::Ledger(page));
    siege.endure(
        SETTLE,
        &mut rogue,
        |_| (),
        |it| forensics::ledger(it.disk(2), id).holds(update.id()),
    );
    siege.heal();
    siege.send(0, id, "secret");
    siege.pass(3 * SETTLE, &mut [&mut rogue]);
    assert!((0..3).all(|node| !siege.is_seated(node, me)));
    siege.outlast(0..3, &mut rogue, |_| ());
}

#[test]
fn a_replacement_counts_only_with_a_members_word_and_that_of_the_groups_own_organisation() {
    let mut siege = organised(5, 5);
    siege.revoke(3, 2, 0);
    siege.run_for(SETTLE);
    let (lost, signatory) = (siege.person(2), officer(&siege, 4));
    let (officer, member) = (siege.turn(4), siege.turn(1));
    let second_key = Identity::from_secret(&[88; 32]);
    let invite = siege.stranger(88, 0).forger.invite(&second_key, 0).invites()[0].clone();
    let made_up = Signatory::organisation(Identity::from_secret(&[99; 32]), "Relief");

    let replace = |by: &Enemy, signatory: &Signatory, lost| {
        let notice =
            signatory.announce(lost, Order::Replace(invite.profile.clone())).unwrap().into();
        let action = Action::Replace { invite: invite.clone(), notice };
        let update = by.forger.ledger.draft(by.forger.id(), action).unwrap();
        let update = Arc::new(Signed::new(&by.forger.identity, update));
        is_well_formed(&update) && by.forger.ledger.clone().insert_all([&update])
    };
    assert!(replace(&member, &signatory, lost));
    assert!(!replace(&officer, &signatory, lost), "the officer confirmed its own word");
    assert!(!replace(&member, &made_up, lost), "a member was its own organisation");
    assert!(!replace(&member, &signatory, siege.person(0)), "a key that stands was replaced");
}

#[test]
fn forged_and_foreign_revocations_from_the_air_change_nothing() {
    let mut siege = organised(3, 5);
    let mut stranger = siege.stranger(77, 0);
    let victim = siege.person(1);
    let foreign =
        revocation(&Signatory::organisation(stranger.forger.identity.clone(), "Relief"), victim);
    let mut forged = revocation(&officer(&siege, 4), victim);
    forged.statement = Signed::new(&stranger.forger.identity, (*forged.statement).clone());
    for notice in [foreign, forged] {
        announce(&mut stranger, siege.person(0), vec![notice]);
    }
    siege.pass(SETTLE, &mut [&mut stranger]);
    assert_eq!(lost_count(&siege, 0), 0);

    // A genuine one is taken from anyone.
    announce(&mut stranger, siege.person(0), vec![revocation(&officer(&siege, 4), victim)]);
    siege.pass(SETTLE, &mut [&mut stranger]);
    assert!((0..5).all(|node| lost_count(&siege, node) == 1));
}

#[test]
fn a_stranger_who_asks_is_told_which_keys_are_lost() {
    let mut siege = organised(3, 5);
    let (mut stranger, lost) = (siege.stranger(77, 0), siege.person(2));
    siege.revoke(4, 2, 0);
    siege.run_for(SETTLE);
    let own = Card::from_text(&siege.card(0)).unwrap().profile;
    let (state, held) = (own.organisation().map(|id| (id, [0; 8])), Some(Vec::new()));
    let question = Bulletin { state, notices: Vec::new(), held, turns: 3, is_contact: false };
    stranger.intruder.say(own.person, &Frame::Bulletin(question));
    siege.pass(SETTLE, &mut [&mut stranger]);
    let names_it = |it: &Bulletin| it.notices.iter().any(|notice| notice.revokes(lost));
    assert!(
        stranger.intruder.heard().any(|it| matches!(&it.1, Frame::Bulletin(it) if names_it(it)))
    );
}

/// Nothing dates a notice, so one from after the theft is like one from before that was slow.
#[test]
fn a_revoked_officers_thief_can_still_revoke_others_until_the_organisations_key_rules() {
    for is_ruled_on in [false, true] {
        let mut siege = organised(3, 5);
        let (signatory, mut thief) = (officer(&siege, 3), siege.stranger(77, 0));
        let order = Order::Revoke { at_unix_s: 0, age_s: 0, upheld: is_ruled_on.then(Vec::new) };
        let notice = Script::organisation().announce(siege.person(3), order).unwrap().to_text();
        siege.command(4, |node, now| node.take_notice(now, &notice));
        siege.run_for(SETTLE);

        let (victim, id) = (siege.person(2), siege.id);
        let late = revocation(&signatory, victim);
        announce(&mut thief, siege.person(1), vec![late]);
        siege.pass(SETTLE, &mut [&mut thief]);
        siege.converge(id, 0..2 + NodeIndex::from(is_ruled_on));
    }
}

/// It tells each node of other made-up keys, so that no two ever hold the same.
#[test]
fn the_thief_of_an_officer_fills_only_its_own_share_and_does_not_keep_the_mesh_busy() {
    let mut siege = organised(3, 5);
    let (signatory, mut thief) = (officer(&siege, 3), siege.stranger(77, 0));
    siege.inflict(3, NodeFault::Kill);
    siege.partition([[0], [1], [2], [4]]);
    for node in [0, 1, 2, 4] {
        for page in 0..8u8 {
            let made_up = |it: u8| PersonId(codec::hash("key", &(node, page, it)));
            let notices = (0..40).map(|it| revocation(&signatory, made_up(it))).collect();
            announce(&mut thief, siege.person(node), notices);
        }
    }
    siege.pass(SETTLE, &mut [&mut thief]);
    siege.heal();
    siege.run_for(6 * SETTLE);
    assert_eq!(lost_count(&siege, 0), 256);

    let before = siege.bytes_sent([0]);
    siege.run_for(Duration::from_secs(600));
    let per_s = (siege.bytes_sent([0]) - before) / 600;
    assert!(per_s < 500, "{per_s} bytes a second");
    siege.revoke(4, 2, 0);
    let id = siege.id;
    siege.converge(id, 0..2);
}
