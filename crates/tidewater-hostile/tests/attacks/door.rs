//! The read-key door, tried from every side.

use tidewater_core::{
    PersonId, codec,
    epochs::{
        header::EpochTag,
        proof::{Asker, Proof},
    },
    forensics,
    identity::Signed,
    wire::{Backlog, Duty, Frame, Item, Talk, Want},
};
use tidewater_hostile::Forged;

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

/// Makes every request whose answer has room for a key.
fn ask_for(enemy: &mut Enemy, peer: PersonId, epoch: EpochTag) {
    let (newest, base) = (enemy.forger.leaf_at(1 << 31), Some(enemy.forger.head.tag()));
    enemy.intruder.hold(newest.clone(), enemy.forger.secret.clone());
    for asker in [enemy.forger.asker(), Asker { leaf: newest, base, is_explicit: true }] {
        enemy.talk(peer, Talk::AskProof(epoch, asker.clone()));
        enemy.talk(peer, Talk::AskBacklog(vec![Want { epoch, held: Vec::new() }], asker));
    }
    enemy.talk(peer, Talk::AskShelves(None, u16::MAX));
    enemy.talk(peer, Talk::Hello(enemy.forger.hello()));
}

/// A peer that passes on a commit attaches the real key. So this hands it
/// items of a young epoch with a false one, to be carried to an accomplice.
fn have_carried(enemy: &mut Enemy, peer: PersonId, items: &[Item], accomplice: PersonId) {
    let reachable = vec![codec::prefix(&accomplice.0)];
    let these = Duty::These { reachable, lost: Vec::new(), hops: 2 };
    for (item, duty) in items.iter().flat_map(|item| [(item, &these), (item, &Duty::Everyone)]) {
        let push = enemy.forger.push(item.clone(), duty.clone(), enemy.forger.head.seal(peer));
        let Frame::Push(group, handed_back) = push.clone() else { unreachable!() };
        enemy.intruder.say(peer, &push);
        enemy.intruder.say(peer, &Frame::Bounce(group, handed_back));
    }
}

/// The commit and the messages of a node's epoch, as if someone had leaked them.
fn leaked(siege: &Siege, head: &Forged) -> Vec<Item> {
    let messages = forensics::sealed_messages(siege.disk(0), siege.id).into_iter();
    let messages = messages.filter(|sealed| sealed.envelope.epoch == head.tag());
    [head.item()].into_iter().chain(messages.map(Item::Message)).collect()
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
            have_carried(&mut thief, peer, &leaked(&siege, &head), helper);
            ask_for(&mut thief, peer, head.tag());
            ask_for(&mut thief, peer, earlier.tag());
        }
        siege.pass(MOMENT, &mut [&mut thief, &mut accomplice]);
        later.push(head);
    }

    assert!(thief.intruder.has_heard_key(earlier.key()), "its own epoch's key is its due");
    assert!(
        accomplice.overheard().iter().any(|item| matches!(item, Item::Message(_))),
        "the push was never tried"
    );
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
        newcomer.was_told(|talk| matches!(talk, Talk::Proof(it, Some(_)) if *it == earlier.tag()))
    );
    assert!(newcomer.intruder.has_heard_key(&own), "its own epoch's key is its due");
    assert!(!newcomer.intruder.has_heard_key(earlier.key()));
    assert!(!newcomer.was_told(|talk| matches!(talk, Talk::Backlog(b) if !b.messages.is_empty())));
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
                thief.talk(peer, Talk::Proof(epoch, Some(proof.clone())));
                let (proofs, messages) = (vec![proof.clone()], vec![bait]);
                thief.talk(peer, Talk::Backlog(Backlog { proofs, messages, finished: 1 }));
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
