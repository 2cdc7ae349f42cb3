//! The epoch tree: which key is in force.
//!
//! A commit is a signed [header] and a fresh [key]. Anyone may make one on any epoch, so epochs
//! form a tree, and the [winner] rule picks the tip that everyone moves to. A key leaves a node
//! only through the [door], sealed to a member's [leaf]. So a join, a rebase and a catch-up are one
//! step: get the winner's [proof] and ledger from any member. The [gate] says whether an epoch is
//! fit to write under, and if the winner is not, the `committer` says who makes the next.
//!
//! Nothing here knows of links or frames. `Keys` is told what has come, and is polled.

pub(crate) mod claims;
pub(crate) mod committer;
pub mod door;
pub mod gate;
#[cfg(feature = "forensics")]
pub(crate) mod handovers;
pub(crate) mod head;
pub mod header;
pub mod key;
pub(crate) mod keyring;
mod keys;
pub mod leaf;
pub mod leaves;
pub(crate) mod mail_keys;
pub mod ousted;
pub mod proof;
pub(crate) mod prover;
pub mod roster;
#[cfg(test)]
mod tests;
pub(crate) mod unproven;
pub(crate) mod wear;
pub mod winner;

use std::time::Duration;

pub(crate) use keys::{Keys, Situation, Want};
use rand::CryptoRng;

use crate::{identity::Identity, ids::PersonId, records::Records, time::Instant};

/// What a node lends to its epochs for the length of one call.
pub(crate) struct Local<'a> {
    pub now: Instant,
    pub unix_s: u64,
    /// The usual round trip to a member.
    pub trip: Duration,
    pub identity: &'a Identity,
    pub records: &'a mut Records,
    pub rng: &'a mut dyn CryptoRng,
}

impl Local<'_> {
    fn clocks(&self) -> (Instant, u64) {
        (self.now, self.unix_s)
    }

    fn me(&self) -> PersonId {
        self.identity.id()
    }
}
