//! How long this node has lately had to wait for a processor.
//!
//! That is no queue on any way, so it brakes nothing. But what keeps one node busy, such as a mass restart, keeps
//! its peers busy too. Their answers are then late, and each repeat and search for them would make them later.

use super::{CALM, Seconds, age, queues::Fading};
use crate::time::Instant;

/// A longer wait counts as this.
const LONGEST: Seconds = 2.0;
/// From this on it explains a silence.
const GRAVE: Seconds = 0.2;

#[derive(Default)]
pub struct Stall {
    /// The longest of the latest waits, and the longest that has come twice. A lone one is a pause.
    once: Fading,
    twice: Fading,
    /// When this node or a peer was last seen to have waited.
    seen_at: Option<Instant>,
}

impl Stall {
    /// A datagram is read. All that have lain in the socket together count as one wait.
    pub fn on_read(&mut self, now: Instant, came_at: Instant) {
        let wait = (age(now, came_at) - 2.0 * CALM).min(LONGEST);
        if wait > 0.0 && came_at >= self.once.1 {
            self.twice.raise(now, wait.min(self.once.at(now)));
            self.once.raise(now, wait);
            self.on_sign(now);
        }
    }

    pub fn on_sign(&mut self, now: Instant) {
        self.seen_at = Some(now);
    }

    /// Whether anyone has lately waited, even once.
    pub fn is_about(&self, now: Instant) -> bool {
        self.seen_at.is_some_and(|at| age(now, at) < 2.0 * GRAVE + self.allowance(now))
    }

    /// What it adds to a timeout: a wait at each end. Long ones come so seldom that they fade by half meanwhile.
    pub fn allowance(&self, now: Instant) -> Seconds {
        self.twice.at(now) * if self.is_grave(now) { 4.0 } else { 2.0 }
    }

    pub fn is_grave(&self, now: Instant) -> bool {
        self.twice.at(now) > GRAVE
    }
}
