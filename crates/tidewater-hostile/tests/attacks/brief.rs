//! The short form of a message, which leaves the cipher's tag for its reader to work out.

use tidewater_core::{
    PersonId, codec, forensics,
    messages::{brief::Brief, sealed::Sealed},
    wire::{Frame, Item},
};

use crate::siege::{Enemy, MOMENT, SETTLE, Siege};

fn brief(sealed: &Sealed) -> Brief {
    Brief::of(sealed).expect("an ordinary message")
}

fn ask_in_full(enemy: &mut Enemy, peer: PersonId, sealed: &Sealed) {
    let group = codec::prefix(&enemy.forger.group.0);
    enemy.intruder.say(peer, &Frame::Puzzled(group, brief(sealed).label));
}

fn has_heard_a_message(enemy: &Enemy) -> bool {
    enemy.overheard().iter().any(|item| matches!(item, Item::Message(_)))
}

#[test]
fn a_brief_message_is_kept_as_it_was_signed_and_not_at_all_if_one_bit_differs() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, id, peer) = (siege.turn(2), siege.id, siege.person(0));
    let mut sealed = culprit.forger.message(&culprit.forger.head, 1, "hold the line");
    let frame = codec::encode(&Frame::Brief(codec::prefix(&id.0), brief(&sealed)));
    for at in 0..frame.len() {
        let mut changed = frame.clone();
        changed[at] ^= 1;
        culprit.intruder.say_bytes(peer, &changed);
    }
    siege.pass(SETTLE, &mut [&mut culprit]);
    assert!(forensics::sealed_messages(siege.disk(0), id).is_empty());
    assert!(!has_heard_a_message(&culprit), "a tag of bytes that it chose was given away");

    culprit.intruder.say_bytes(peer, &frame);
    siege.pass(MOMENT, &mut [&mut culprit]);
    assert_eq!(siege.inbox(0, id), ["hold the line"]);
    // This alone is the holder's to say, and is not signed.
    sealed.is_in_time = true;
    assert_eq!(
        codec::encode(&forensics::sealed_messages(siege.disk(0), id)),
        codec::encode(&vec![sealed])
    );
}

#[test]
fn a_reader_who_lacks_the_epoch_of_a_brief_message_asks_for_it_in_full() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, id, peer) = (siege.turn(2), siege.id, siege.person(0));
    let unheard_of = culprit.forger.commit();
    let sealed = culprit.forger.message(&unheard_of, 1, "moved on");
    culprit.intruder.say(peer, &Frame::Brief(codec::prefix(&id.0), brief(&sealed)));
    siege.pass(MOMENT, &mut [&mut culprit]);
    assert!(culprit.intruder.heard().any(|(_, frame)| matches!(frame, Frame::Puzzled(..))));
}

#[test]
fn a_message_is_given_in_full_only_to_its_readers() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, id, peer) = (siege.expel(3), siege.id, siege.person(0));
    siege.send(0, id, "after");
    siege.run_for(SETTLE);
    let sealed = forensics::sealed_messages(siege.disk(0), id).remove(0);
    let mut reader = siege.turn(2);
    ask_in_full(&mut thief, peer, &sealed);
    ask_in_full(&mut reader, peer, &sealed);
    siege.pass(MOMENT, &mut [&mut thief, &mut reader]);
    assert!(has_heard_a_message(&reader));
    assert!(!has_heard_a_message(&thief));
}
