//! Replays what the fuzzers have found: a small part of what the long runs kept, and every input
//! that has ever broken something.

use std::{collections::BTreeSet, panic};

use data_encoding::BASE64;
use serde::de::DeserializeOwned;
use tidewater_core::{
    codec,
    ledger::{settings::Setting, update::Action},
    wire::{Answer, Frame, Item, Request, Talk},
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

#[test]
fn no_made_up_summary_breaks_a_node() {
    replay("summaries", fuzz::summaries);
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
fn the_nonsense_has_every_kind_of_frame_item_talk_request_and_answer() {
    let [mut frames, mut items, mut talks, mut requests, mut answers] =
        [(); 5].map(|()| BTreeSet::new());
    for frame in fuzz::sample_frames() {
        frames.insert(codec::encode(&frame)[0]);
        match frame {
            Frame::Push(_, item) | Frame::Relay(_, item, _) => {
                _ = items.insert(codec::encode(&item)[0])
            }
            Frame::Unknown(_)
            | Frame::Ping
            | Frame::Bulletin(_)
            | Frame::Profile(_)
            | Frame::SettingsBackup(..)
            | Frame::Mail(_)
            | Frame::Health(..)
            | Frame::Clock(..) => {}
            Frame::Talk(_, talk) => {
                talks.insert(codec::encode(&talk)[0]);
                match talk {
                    Talk::Ask(_, request) => _ = requests.insert(codec::encode(&request)[0]),
                    Talk::Answer(_, answer) => _ = answers.insert(codec::encode(&answer)[0]),
                    _ => {}
                }
            }
        }
    }
    assert_eq!(
        [frames, items, talks],
        [variants::<Frame>(), variants::<Item>(), variants::<Talk>()]
    );
    assert_eq!([requests, answers], [variants::<Request>(), variants::<Answer>()]);
}

/// The corpus ages when the wire changes, so drawn inputs follow it. Those that add a word are printed, to be kept.
#[test]
fn a_fuzzed_member_says_every_kind_of_word_about_the_network() {
    for (name, is_crowd) in [("member", false), ("crowd", true)] {
        let drawn = (0..1000_u32).map(|seed| {
            let mut input = vec![0; 1500];
            blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut input);
            input
        });
        let (mut inputs, mut said) =
            (fuzz::corpus(name).into_iter().rev().chain(drawn), BTreeSet::new());
        // Claims and bad relays are items.
        while said.len() < variants::<tidewater_core::wire::MeshTalk>().len() + 2 {
            let input = inputs.next().unwrap_or_else(|| panic!("{name} has only {said:?}"));
            let words = fuzz::mesh_words(&input, is_crowd);
            (!words.is_subset(&said)).then(|| println!("{name} {}", BASE64.encode(&input)));
            said.extend(words);
        }
    }
}

#[test]
fn the_nonsense_has_every_kind_of_update_and_setting() {
    let (mut actions, mut settings) = (BTreeSet::new(), BTreeSet::new());
    for frame in fuzz::sample_frames() {
        let updates = match frame {
            Frame::Push(_, Item::Commit(it, _)) | Frame::Relay(_, Item::Commit(it, _), _) => {
                it.updates
            }
            Frame::Talk(_, Talk::Answer(_, Answer::Ledger(it) | Answer::Fallen(it))) => it.updates,
            _ => continue,
        };
        for update in updates {
            actions.insert(codec::encode(&update.action)[0]);
            if let Action::Set(setting) = &update.action {
                settings.insert(codec::encode(setting)[0]);
            }
        }
    }
    assert_eq!([actions, settings], [variants::<Action>(), variants::<Setting>()]);
}

/// A node drops an answer that it has not asked for, so making one is not enough.
#[test]
fn the_node_is_lured_into_asking_for_every_kind_of_answer() {
    let (mut inputs, mut served) = (fuzz::corpus("member").into_iter().rev(), BTreeSet::new());
    while served != variants::<Answer>() {
        served.extend(fuzz::answers_served(
            &inputs.next().unwrap_or_else(|| panic!("only {served:?}")),
        ));
    }
}
