//! How seldom a node tries anyone abroad, once most of its tries there are in vain.
//!
//! Hundreds of pairs may share a thin link, and one probe a second from each keeps it full for good. Behind
//! several such links hardly any answer comes to show that. So here all ways abroad count together, and a try
//! counts until an answer makes up for it.

use super::{Place, Seconds, Ways, age};
use crate::time::Instant;

/// What a try adds to the gap between two.
const TRY: Seconds = 0.15;
/// An answer leaves this share of it, less so many tries. That makes up for the worst of luck.
const ANSWER: (f32, f32) = (0.9, 2.0);
/// So many cost nothing.
const FREE_TRIES: f32 = 5.0;
/// The longest gap: for each place abroad that the node has dealt with, and at all.
const GAPS: (Seconds, Seconds) = (1.0, 4.0);
/// By itself it halves in this time.
const HALF_LIFE: Seconds = 12.0;

#[derive(Default)]
pub struct Throng {
    tries: f32,
    as_of: Instant,
    tried_at: Instant,
}

impl Throng {
    /// Someone abroad has answered.
    pub fn on_answer(&mut self, now: Instant) {
        (self.tries, self.as_of) = ((self.tries_at(now) * ANSWER.0 - ANSWER.1).max(0.0), now);
    }

    fn tries_at(&self, now: Instant) -> f32 {
        if self.tries == 0.0 {
            0.0
        } else {
            self.tries * (-age(now, self.as_of) / HALF_LIFE).exp2()
        }
    }
}

impl Ways {
    /// Whether the way to a place may be full of others' tries.
    pub fn is_thronged(&self, now: Instant, place: Place) -> bool {
        self.gap_in_throng(now, place) > 0.0
    }

    /// Takes the node's turn to try someone, if that has come. Those who have `missed` the fewest get it first.
    pub fn take_turn_in_throng(&mut self, now: Instant, place: Place, missed: u8) -> bool {
        let gap = self.gap_in_throng(now, place) * (0.5 + f32::from(missed.min(8)) / 16.0);
        let is_due = age(now, self.throng.tried_at) >= gap;
        if is_due && place.is_elsewhere() {
            self.throng =
                Throng { tries: self.throng.tries_at(now) + 1.0, as_of: now, tried_at: now };
        }
        is_due
    }

    fn gap_in_throng(&self, now: Instant, place: Place) -> Seconds {
        let gap = (self.throng.tries_at(now) - FREE_TRIES * self.luck.run()) * TRY;
        if gap <= 0.0 || !place.is_elsewhere() {
            return 0.0;
        }
        let places = self.paths.keys().filter(|it| it.is_elsewhere()).count();
        // One link can't drop so much that its toll would go unnoticed.
        gap.min(GAPS.1).min(GAPS.0 * places as f32 * f32::from(places > 1))
    }
}
