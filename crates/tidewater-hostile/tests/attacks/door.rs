//! The read-key door, tried from every side.

use tidewater_core::{
    PersonId, codec,
    epochs::{
        header::EpochTag,
        proof::{Asker, Proof},
    },
    forensics,
    identity::Signed,
    wire::{Answer, Batch, Frame, Item, Request, Talk, Wanted, Which},
};
use tidewater_hostile::Forged;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// Makes every request whose answer has room for a key.
fn ask_for(enemy: &mut Enemy, peer: PersonId, epoch: EpochTag) {
    let (newest, base) = (enemy.forger.leaf_at(1 << 31), Some(enemy.forger.head.tag()));
    enemy.intruder.hold(newest.clone(), enemy.forger.secret.clone());
    for asker in [enemy.forger.asker(), Asker { leaf: newest, base, is_explicit: true }] {
        enemy.ask(peer, Request::Epoch(Which::Tag(epoch), asker.clone()));
        enemy.ask(peer, Request::Epoch(Which::Prefix(codec::prefix(&epoch.hash)), asker.clone()));
        enemy.ask(peer, Request::Names(asker.clone()));
        enemy.ask(peer, Request::Messages(vec![Wanted { epoch, held: Vec::new() }], asker));
    }
    enemy.ask(peer, Request::Shelves { below: None, count: u16::MAX });
    enemy.talk(peer, Talk::Hello(enemy.forger.hello()));
}

/// A peer that passes on a commit attaches the real key. So this hands it items to be carried to
/// every position there can be, and then says that it lacks the group, to be given the peer's duties.
fn have_carried(enemy: &mut Enemy, peer: PersonId, items: &[Item]) {
    items.iter().for_each(|item| enemy.broadcast(peer, item.clone()));
    enemy.intruder.say(peer, &Frame::Unknown(codec::prefix(&enemy.forger.group.0)));
}

/// The commit and the messages of a node's epoch, as if someone had leaked them.
fn leaked(siege: &Siege, head: &Forged) -> Vec<Item> {
    let messages = forensics::sealed_messages(siege.disk(0), siege.id).into_iter();
    let messages = messages.filter(|sealed| sealed.envelope.epoch == head.tag());
    let keyless = Forged { leaves: Default::default(), ..head.clone() };
    [head.item(), keyless.plain_item_for(siege.person(0))]
        .into_iter()
        .chain(messages.map(Item::Message))
        .collect()
}

#[test]
fn a_removed_member_asks_its_peers_for_later_read_keys_and_gets_none() {
    let mut siege = Siege::start(5, 5);
    let id = siege.id;
    siege.send(0, id, "before");
    siege.run_for(MOMENT);
    let (mut thief, mut accomplice) = (siege.turn(4), siege.turn(3));
    let (earlier, helper) = (siege.head(0), accomplice.forger.id());
    siege.remove(0, id, 3);
    siege.remove(0, id, 4);
    siege.pass(MOMENT, &mut [&mut thief, &mut accomplice]);

    let mut later = Vec::new();
    for author in 0..3 {
        siege.refresh(author, id);
        siege.send(author, id, "after");
        siege.pass(MOMENT / 5, &mut [&mut thief, &mut accomplice]);
        let head = siege.head(author);
        assert!(!head.epoch.roster.lists(thief.forger.id()) && !head.epoch.roster.lists(helper));
        for peer in siege.people(0..3) {
            have_carried(&mut thief, peer, &leaked(&siege, &head));
            ask_for(&mut thief, peer, head.tag());
            ask_for(&mut thief, peer, earlier.tag());
        }
        siege.pass(MOMENT, &mut [&mut thief, &mut accomplice]);
        later.push(head);
    }

    assert!(thief.intruder.has_heard_key(earlier.key()), "its own epoch's key is its due");
    assert!(accomplice.overheard().is_empty(), "it was pushed what does not list it");
    let own = Item::Message(thief.forger.message(&earlier, 1, "under an epoch that lists both"));
    have_carried(&mut thief, siege.person(0), &[own]);
    siege.pass(MOMENT, &mut [&mut thief, &mut accomplice]);
    assert!(accomplice.has_overheard_a_message(), "its duties are never done");
    for epoch in later {
        assert!(!thief.intruder.has_heard_key(epoch.key()), "it was given the key for asking");
        assert!(!accomplice.intruder.has_heard_key(epoch.key()), "the key came with a push");
    }
}

#[test]
fn a_member_gets_no_key_from_before_it_joined() {
    let mut siege = Siege::start(3, 4);
    let id = siege.id;
    siege.send(0, id, "before");
    siege.run_for(MOMENT);
    let earlier = siege.head(0);
    siege.add(0, id, 3);
    siege.wait_for(SETTLE, |mesh| mesh.agree(id, 0..4));
    siege.run_for(MOMENT);
    let mut newcomer = siege.turn(3);
    siege.refresh(0, id);
    siege.pass(MOMENT, &mut [&mut newcomer]);
    let own = siege.key(0);
    for peer in siege.people(0..3) {
        ask_for(&mut newcomer, peer, earlier.tag());
    }
    siege.pass(MOMENT, &mut [&mut newcomer]);

    assert!(
        newcomer.was_answered(
            |it| matches!(it, Answer::Epoch(it) if it.header.id() == earlier.epoch.id)
        )
    );
    assert!(newcomer.intruder.has_heard_key(&own), "its own epoch's key is its due");
    assert!(!newcomer.intruder.has_heard_key(earlier.key()));
    assert!(
        !newcomer
            .was_answered(|answer| matches!(answer, Answer::Messages(b) if !b.messages.is_empty()))
    );
}

#[test]
fn a_forged_roster_opens_no_door() {
    let mut siege = Siege::start(4, 4);
    let (id, mut thief) = (siege.id, siege.turn(3));
    // Node 2 is away, so it has no true roster to compare the forged one with.
    siege.partition([0..2, 2..3]);
    siege.remove(0, id, 3);
    siege.send(0, id, "after");
    siege.pass(MOMENT, &mut [&mut thief]);
    let (real, everyone) = (siege.head(0), siege.people(0..4));

    // The real header with another roster, and a header of its own that names the real key.
    thief.forger.head = thief.forger.invent(real.tag().height, everyone);
    let own = thief.forger.falsify(|header| header.commitment = real.epoch.header.commitment);
    let relabelled = Proof { header: real.epoch.header.clone(), ..Proof::keyless(&own.epoch) };
    let mut resigned = relabelled.clone();
    let mut header = (*real.epoch.header).clone();
    (header.roster, header.serials) = (own.epoch.header.roster, own.epoch.header.serials);
    resigned.header = Signed::new(&thief.forger.identity, header);

    for round in 0..2 {
        for peer in siege.people(0..3) {
            for proof in [&relabelled, &own.proof(peer), &resigned] {
                let epoch = proof.header.id().into();
                let mut bait = thief.forger.message(&own, 1, "bait");
                bait.envelope.epoch = epoch;
                thief.push(peer, Item::Message(bait.clone()));
                thief.serve(peer, Answer::Epoch(proof.clone()));
                let (proofs, messages) = (vec![proof.clone()], vec![bait]);
                thief.serve(peer, Answer::Messages(Batch { proofs, messages, finished: 1 }));
                ask_for(&mut thief, peer, epoch);
            }
        }
        siege.heal();
        siege.pass(MOMENT * (8 - 7 * round), &mut [&mut thief]);
    }

    assert_eq!(siege.inbox(2, id), ["after"]);
    assert!(!thief.intruder.has_heard_key(real.key()));
    siege.outlast(0..3, &mut thief, |_| ());
}
