//! The short form of a message, which leaves the cipher's tag for its reader to work out.

use tidewater_core::{
    codec, forensics,
    messages::{brief::Brief, sealed::Sealed},
    wire::{Answer, Item, Request, Wanted, Which},
};

use crate::siege::{MOMENT, SETTLE, Siege};

fn brief(sealed: &Sealed) -> Brief {
    Brief::of(sealed).expect("an ordinary message")
}

#[test]
fn a_brief_message_is_kept_as_it_was_signed_and_not_at_all_if_one_bit_differs() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, id, peer) = (siege.turn(2), siege.id, siege.person(0));
    let mut sealed = culprit.forger.message(&culprit.forger.head, 1, "hold the line");
    let frame = codec::encode(&culprit.forger.push(Item::Brief(brief(&sealed))));
    for at in 0..frame.len() {
        let mut changed = frame.clone();
        changed[at] ^= 1;
        culprit.intruder.say_bytes(peer, &changed);
    }
    siege.pass(SETTLE, &mut [&mut culprit]);
    assert!(forensics::sealed_messages(siege.disk(0), id).is_empty());
    assert!(!culprit.has_overheard_a_message(), "a tag of bytes that it chose was given away");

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
fn a_reader_who_lacks_the_epoch_of_a_brief_message_asks_for_it_and_then_reads() {
    let mut siege = Siege::start(3, 3);
    let (mut culprit, id, peer) = (siege.turn(2), siege.id, siege.person(0));
    let unheard_of = culprit.forger.commit();
    culprit.push(peer, Item::Brief(brief(&culprit.forger.message(&unheard_of, 1, "moved on"))));
    siege.pass(MOMENT, &mut [&mut culprit]);
    assert!(culprit.was_asked(|request| matches!(request, Request::Epoch(Which::Prefix(_), _))));

    culprit.serve(peer, Answer::Epoch(unheard_of.proof(peer)));
    siege.endure(SETTLE, &mut culprit, |_| (), |siege| siege.inbox(0, id) == ["moved on"]);
}

#[test]
fn a_briefs_epoch_and_the_message_in_full_are_given_only_to_its_readers() {
    let mut siege = Siege::start(4, 4);
    let (mut thief, id, peer) = (siege.expel(3), siege.id, siege.person(0));
    siege.send(0, id, "after");
    siege.run_for(SETTLE);
    let sealed = forensics::sealed_messages(siege.disk(0), id).remove(0);
    let mut reader = siege.turn(2);
    for enemy in [&mut thief, &mut reader] {
        let wanted = vec![Wanted { epoch: sealed.envelope.epoch, held: Vec::new() }];
        enemy.ask(peer, Request::Epoch(Which::Prefix(brief(&sealed).epoch), enemy.forger.asker()));
        enemy.ask(peer, Request::Messages(wanted, enemy.forger.asker()));
    }
    siege.pass(MOMENT, &mut [&mut thief, &mut reader]);
    for (enemy, is_reader) in [(reader, true), (thief, false)] {
        let has_message =
            |it: &Answer| matches!(it, Answer::Messages(it) if !it.messages.is_empty());
        assert_eq!(enemy.was_answered(|answer| matches!(answer, Answer::Epoch(_))), is_reader);
        assert_eq!(enemy.was_answered(has_message), is_reader);
    }
}
