//! Short ways of saying which messages a node holds.

use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

use super::sealed::{Envelope, Sealed};
use crate::{
    codec,
    ids::{Number, Run},
    ranges::Ranges,
};

/// Which of one sender's messages from one run a node holds in an epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    /// The sender's position in the roster.
    pub sender: u16,
    /// The run.
    pub run: Run,
    /// The messages.
    pub counts: Ranges,
}

/// A place on a shelf.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot {
    /// A position in the roster.
    pub sender: u16,
    /// One of that sender's numbers.
    pub number: Number,
}

impl Spot {
    /// A message's.
    pub fn of(envelope: &Envelope) -> Spot {
        Spot { sender: envelope.sender, number: envelope.number }
    }
}

/// How many messages a set has, and the XOR of their hashes. Sets can be added and taken away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How many.
    pub count: u64,
    digest: [u8; 16],
}

impl Tally {
    /// The set of one message. It covers what the message says, and not the rest of its envelope,
    /// which differs when a restored sender seals it again.
    pub fn of(sealed: &Sealed) -> Tally {
        let name = (sealed.envelope.epoch, Spot::of(&sealed.envelope));
        Tally { count: 1, digest: codec::hash("tally", &(name, sealed.ciphertext())) }
    }

    /// Equal to no real set's: stands for that of a peer who has to be asked again.
    pub(crate) fn unknown() -> Tally {
        Tally { count: 1, digest: [0xff; 16] }
    }

    /// Whether two sets differ only by some of `messages`.
    ///
    /// In a busy group two members never hold the same set at the same instant, so comparing
    /// digests alone would always call for a repair. But XOR is addition in a vector space, and
    /// "some of these add up to the difference" is a matter of Gaussian elimination. With at most
    /// 64 messages, a real difference passes for an explained one with a chance of 2^-64.
    pub fn differs_only_by(self, other: Tally, messages: impl Iterator<Item = Tally>) -> bool {
        let reduce = |basis: &[u128], vector: u128| basis.iter().fold(vector, |v, b| v.min(v ^ b));
        let mut basis = Vec::new();
        for message in messages.take(64) {
            basis.push(reduce(&basis, message.vector()));
        }
        reduce(&basis, self.vector() ^ other.vector()) == 0
    }

    fn vector(self) -> u128 {
        u128::from_le_bytes(self.digest)
    }

    fn toggle(&mut self, other: Tally) {
        self.digest = (self.vector() ^ other.vector()).to_le_bytes();
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.count = self.count.wrapping_add(other.count);
        self.toggle(other);
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, other: Tally) {
        self.count = self.count.wrapping_sub(other.count);
        self.toggle(other);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn message(n: u32) -> Tally {
        Tally { count: 1, digest: codec::hash("test", &n) }
    }

    fn set(numbers: impl Iterator<Item = u32>) -> Tally {
        let mut tally = Tally::default();
        numbers.for_each(|n| tally += message(n));
        tally
    }

    #[test]
    fn messages_in_flight_explain_a_difference_and_a_missed_one_does_not() {
        let recent = || (940..1000).map(message);
        let theirs = set((0..990).filter(|n| ![961, 975].contains(n)));
        assert!(set(0..1000).differs_only_by(theirs, recent()));
        assert!(!set(1..1000).differs_only_by(theirs, recent()));
    }
}
