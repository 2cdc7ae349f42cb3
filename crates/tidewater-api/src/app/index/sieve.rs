//! Spares a search the reading of most messages, which takes some 30 µs each.
//!
//! Each that has been read once leaves a few bytes in memory, which show most words to be absent from
//! it. They are never on the disk, where a short text could be guessed from them after it was erased.

use std::collections::HashMap;

use tidewater_core::{PersonId, api::Message};

use super::folding::fold;

/// No more messages are kept in mind, at about 100 bytes each. Others are read by every search.
const MOST_TRACES: usize = 200_000;

/// One bit for each run of three bytes in a folded text. Long texts share bits, so it errs only towards yes.
#[derive(Clone, Copy, Default)]
pub(super) struct Trigrams([u64; 4]);

impl Trigrams {
    pub fn of(folded: &str) -> Trigrams {
        let mut bits = [0; 4];
        for &[a, b, c] in folded.as_bytes().array_windows() {
            let bit = u32::from_le_bytes([a, b, c, 0]).wrapping_mul(0x9e37_79b1) >> 24;
            bits[bit as usize / 64] |= 1 << (bit % 64);
        }
        Trigrams(bits)
    }

    pub fn may_contain(self, word: Trigrams) -> bool {
        self.0.into_iter().zip(word.0).all(|(has, needs)| needs & !has == 0)
    }
}

/// The words that a message is found by, folded: its text, and its file's name.
pub(super) fn searched(message @ Message { content, .. }: &Message) -> String {
    match message.attachment() {
        Some(file) => fold(&format!("{}\n{}", content.text, file.name)),
        None => fold(&content.text),
    }
}

/// What is kept in mind of one message.
pub(super) struct Trace {
    pub text: Trigrams,
    pub sender: ShortSender,
    pub has_position: bool,
}

pub(super) type ShortSender = [u8; 4];

pub(super) fn short_sender(person: PersonId) -> ShortSender {
    *person.0.first_chunk().expect("an ID is longer")
}

/// The traces of messages, by their entries' arrivals.
#[derive(Default)]
pub(super) struct Sieve(HashMap<i64, Trace>);

impl Sieve {
    pub fn note(&mut self, arrival: i64, message @ Message { content, sender, .. }: &Message) {
        if self.0.len() >= MOST_TRACES {
            // An arrival is given again if its transaction failed.
            return self.forget(arrival);
        }
        let (text, sender) = (Trigrams::of(&searched(message)), short_sender(*sender));
        self.0.insert(arrival, Trace { text, sender, has_position: content.position.is_some() });
    }

    pub fn forget(&mut self, arrival: i64) {
        self.0.remove(&arrival);
    }

    pub fn get(&self, arrival: i64) -> Option<&Trace> {
        self.0.get(&arrival)
    }
}
