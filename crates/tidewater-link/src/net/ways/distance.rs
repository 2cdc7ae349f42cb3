//! How one peer differs from its place.
//!
//! Until a survey has parted them, home holds peers both near and far, and some whose radios sleep. The
//! prompt acks of the near would hide a full link to the far, and the late ones would brake all. So
//! whoever is slow while others are prompt is *astray*, and shares a way with its like.

use super::{CONGESTED, Seconds};
use crate::time::Instant;

/// No way is longer: a hop by satellite, and some.
pub const LONGEST: Seconds = 0.8;
/// A longer round trip has surely met a queue.
pub const NO_ROUTE: Seconds = 4.0 * LONGEST;
/// The signs that make a peer astray, and the most that are kept. An answer on time halves them.
const SIGNS: (u8, u8) = (2, 6);
/// The timeouts that do the same, if it has never answered.
const UNANSWERED: u8 = 3;
/// An answer that is so much later than the others' is a sign.
pub const STRAY: Seconds = 0.8 * CONGESTED;

#[derive(Clone, Copy, Default)]
pub struct Distance {
    /// Its last bare round trip, and when that ended. Zero until it has answered.
    last: Seconds,
    pub(super) acked_at: Instant,
    /// Its least round trip, which outlasts a change of its label.
    pub(super) best: Option<Seconds>,
    /// The shorter of its last two, once others on its way have been seen to be quicker.
    pub(super) lag: Seconds,
    /// Its timeouts since its last answer, and when they began.
    pub lost: u8,
    pub(super) lost_since: Instant,
    pub strays: u8,
}

impl Distance {
    pub(super) fn is_astray(self) -> bool {
        self.strays >= SIGNS.0 || self.last == 0.0 && self.lost >= UNANSWERED
    }

    /// It has answered late, while others were prompt. Queues keep order, so if it `is_overtaken` that is sure.
    pub(super) fn stray(&mut self, is_overtaken: bool) {
        let signs = if is_overtaken || self.last == 0.0 { SIGNS.0 } else { 1 };
        self.strays = (self.strays + signs).min(SIGNS.1);
    }

    /// Takes in a bare round trip, on a way on which one was last on time at `clear_at`.
    pub(super) fn on_trip(&mut self, now: Instant, bare: Seconds, clear_at: Instant) {
        if clear_at > self.acked_at || self.lag > 0.0 {
            self.lag = bare.min(if self.last > 0.0 { self.last } else { bare }).min(LONGEST);
        }
        (self.last, self.acked_at) = (bare, now);
    }
}
