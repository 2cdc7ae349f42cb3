//! How one peer differs from its place.
//!
//! Until a survey has parted them, one place holds peers both near and far. The prompt acks of the
//! near would then hide a full link to the far. So whoever is slow while others are prompt is *astray*,
//! and shares a way with those who are about as far.

use super::{Path, Place, Seconds, age};
use crate::time::Instant;

/// No way is longer: a hop by satellite, and some.
pub const LONGEST: Seconds = 0.8;
/// The signs in a row that make a peer astray, and the timeouts that do if it has never answered.
const STRAYING: (u8, u8) = (4, 3);
/// For how long one peer's answer shows that no queue stands before all.
pub const COMPARABLE: Seconds = 2.0;

#[derive(Clone, Copy, Default)]
pub struct Distance {
    /// Its least round trip and its last, without the time for bytes. Zero until it has answered.
    pub(super) least: Seconds,
    last: Seconds,
    /// How many in a row have been about the same.
    steady: u8,
    /// How much further than its place it is.
    pub(super) offset: Seconds,
    /// Its timeouts since its last answer.
    pub lost: u8,
    pub strays: u8,
}

impl Distance {
    /// Its way, if it is said to be at home.
    pub(super) fn lane(self) -> Place {
        let is_astray = self.strays >= STRAYING.0 || self.least == 0.0 && self.lost >= STRAYING.1;
        if is_astray { Place::Astray((self.least * 1e3).log2() as u8) } else { Place::Home }
    }

    /// Takes in an answer from someone at home. `surplus` is how late it was, if it was not prompt and
    /// others' have just been. Returns the way that it tells of.
    pub(super) fn sort(
        &mut self,
        trip: Seconds,
        is_prompt: bool,
        surplus: Option<Seconds>,
    ) -> Place {
        let (is_new, before) = (self.least == 0.0, self.lane());
        let weight = if is_new { STRAYING.0 } else { STRAYING.0 / 2 };
        let signs = surplus.map_or(0, |it| if it > 0.0 { weight } else { 1 });
        self.strays = if is_prompt { 0 } else { self.strays.saturating_add(signs) };
        match is_new {
            true => Distance { least: trip.min(LONGEST), ..*self }.lane(),
            false => self.lane().max(before),
        }
    }

    /// Takes in a round trip, and returns what it would have been from the nearest on its `path`.
    pub(super) fn level(
        &mut self,
        now: Instant,
        path: &Path,
        (trip, ahead): (Seconds, f32),
        may_differ: bool,
    ) -> Seconds {
        let bare = trip - (ahead * path.trips.byte_time).min(trip / 2.0);
        let is_steady = (bare - std::mem::replace(&mut self.last, bare)).abs() < bare / 10.0;
        self.steady = if is_steady { self.steady.saturating_add(1) } else { 0 };
        // A way of its own has no others to show that this is no queue.
        let has_moved = self.steady >= 2
            && self.lane() == Place::Home
            && age(now, path.clear_at) < COMPARABLE
            && (1.5 * self.least..LONGEST).contains(&bare);
        if self.least == 0.0 {
            self.least = (bare - path.queue.at(now)).clamp(1e-4, LONGEST);
        } else if has_moved || bare < self.least {
            self.least = bare;
        }
        let is_further = may_differ && path.trips.surplus(self.least, 0.0) > 0.0;
        self.offset = if is_further { self.least - path.trips.least } else { 0.0 };
        (trip - self.offset).max(path.trips.least.min(trip))
    }
}
