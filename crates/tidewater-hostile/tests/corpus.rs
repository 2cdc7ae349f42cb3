//! Replays what the fuzzers have found: a small part of what the long runs kept, and every input
//! that has ever broken something.

use std::{collections::BTreeSet, panic};

use data_encoding::BASE64;
use serde::de::DeserializeOwned;
use tidewater_core::{
    codec,
    wire::{Duty, Frame, Item, Talk},
};
use tidewater_hostile::fuzz;

fn replay(name: &str, target: fn(&[u8])) {
    for input in fuzz::corpus(name) {
        assert!(panic::catch_unwind(|| target(&input)).is_ok(), "{}", BASE64.encode(&input));
    }
}

#[test]
fn no_bytes_break_a_decoder() {
    replay("decoders", fuzz::decoders);
}

#[test]
fn no_datagram_or_plaintext_breaks_a_link() {
    replay("links", fuzz::links);
}

#[test]
fn no_signed_nonsense_breaks_a_node() {
    replay("member", fuzz::member);
}

#[test]
fn no_signed_nonsense_breaks_a_node_in_a_large_group() {
    replay("crowd", fuzz::crowd);
}

/// The numbers of an enum's variants. Any other is refused before more bytes are asked for.
fn variants<T: DeserializeOwned>() -> BTreeSet<u8> {
    let is_known = |&number: &u8| {
        matches!(
            postcard::from_bytes::<T>(&[number]),
            Ok(_) | Err(postcard::Error::DeserializeUnexpectedEnd)
        )
    };
    (0..128).filter(is_known).collect()
}

/// So that a new kind of frame can't be added and go unfuzzed.
#[test]
fn the_nonsense_has_every_kind_of_talk_item_and_duty() {
    let [mut talks, mut items, mut duties] = [(); 3].map(|()| BTreeSet::new());
    for frame in fuzz::sample_frames() {
        match frame {
            Frame::Push(_, push) | Frame::Bounce(_, push) => {
                items.insert(codec::encode(&push.item)[0]);
                duties.insert(codec::encode(&push.duty)[0]);
            }
            Frame::Brief(..) | Frame::Puzzled(..) => {}
            Frame::Talk(_, talk) => {
                talks.insert(codec::encode(&talk)[0]);
            }
        }
    }
    let all = [variants::<Talk>(), variants::<Item>(), variants::<Duty>()];
    assert_eq!([talks, items, duties], all);
}
