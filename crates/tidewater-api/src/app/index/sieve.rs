//! Spares a search the reading of most messages, which takes some 30 µs each.
//!
//! Each that has been read once leaves a few bytes in memory, which show most words to be absent from
//! it. They are never on the disk, where a short text could be guessed from them after it was erased.

use std::collections::VecDeque;

use tidewater_core::{PersonId, api::Message};

use super::folding::fold;

/// Only so many of the latest entries are kept in mind, at 40 bytes each. Others are read by every search.
const MOST_TRACES: usize = 1 << 20;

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
pub(super) struct Sieve {
    /// The latest first.
    traces: VecDeque<Option<Trace>>,
    latest: i64,
}

impl Sieve {
    pub fn note(&mut self, arrival: i64, message @ Message { content, sender, .. }: &Message) {
        for _ in (self.latest..arrival).take(if self.traces.is_empty() { 0 } else { MOST_TRACES }) {
            self.traces.truncate(MOST_TRACES - 1);
            self.traces.push_front(None);
        }
        self.latest = self.latest.max(arrival);
        if self.reaches(arrival) {
            let (at, text) = (self.place(arrival), Trigrams::of(&searched(message)));
            self.traces.resize_with(self.traces.len().max(at + 1), || None);
            self.traces[at] = Some(Trace {
                text,
                sender: short_sender(*sender),
                has_position: content.position.is_some(),
            });
        }
    }

    /// Whether an entry is late enough to be kept in mind.
    pub fn reaches(&self, arrival: i64) -> bool {
        self.latest - arrival < MOST_TRACES as i64
    }

    pub fn forget(&mut self, arrival: i64) {
        self.traces.get_mut(self.place(arrival)).map(Option::take);
    }

    pub fn get(&self, arrival: i64) -> Option<&Trace> {
        self.traces.get(self.place(arrival))?.as_ref()
    }

    fn place(&self, arrival: i64) -> usize {
        (self.latest - arrival).try_into().unwrap_or(usize::MAX)
    }
}
