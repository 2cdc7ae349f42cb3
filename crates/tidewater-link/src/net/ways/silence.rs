//! A way abroad on which nobody answers.
//!
//! Behind a deep queue a jam looks just like a cut, for seconds, and hundreds may be trying the same link. So once
//! more tries have gone unanswered than chance explains, the way is tried, and no longer each peer: by small
//! probes, ever more seldom. From behind a thin link all places are silent, so those share one pace.

use super::{Place, Seconds, Ways, age};
use crate::time::Instant;

/// The time between two tries is this at first, and then this share of the silence.
const GAP: (Seconds, f32) = (1.0, 0.33);
/// But it is no more than this for each person who is known, since a few can't fill a link.
const FOR_EACH_PERSON: Seconds = 0.04;
/// What looks for a heal waits no longer than this.
const LONGEST_LOOK: Seconds = 2.0;
/// All silent ways together are tried after this share of that time.
const SHARED: f32 = 0.6;

/// What a try is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Errand {
    Keys,
    Search,
    Other,
}

/// The tries on one way since its last answer.
#[derive(Clone, Copy, Default)]
pub struct Silence {
    since: Instant,
    tries: u8,
    peers: u8,
    tried_at: Instant,
}

impl Silence {
    /// A try has had no answer. It may be the first that its peer has missed.
    pub fn on_miss(&mut self, sent_at: Instant, is_first: bool) {
        self.since = if self.tries == 0 { sent_at } else { self.since };
        self.peers = self.peers.saturating_add(is_first.into());
        (self.tries, self.tried_at) = (self.tries.saturating_add(1), self.tried_at.max(sent_at));
    }
}

impl Ways {
    /// Whether several in a place abroad have missed more than chance explains, and nobody there has answered since.
    pub fn is_silent(&self, place: Place) -> bool {
        let is_silent = |it: &Silence| it.peers > 1 && it.tries >= self.luck.patience();
        place.is_elsewhere() && (is_silent(&self.path(place).silence) || is_silent(&self.silence))
    }

    /// Takes a silent way's turn, if that has come. Those who have `missed` the fewest get it first.
    pub fn admits_try(&mut self, now: Instant, place: Place, errand: Errand, missed: u8) -> bool {
        if !self.is_silent(place) {
            return true;
        }
        let Silence { since, tried_at, .. } = self.path(place).silence;
        // The others may only be switched off.
        let share = if missed < self.luck.patience() { 0.0 } else { GAP.1 };
        let gap =
            (age(now, since) * share).max(GAP.0).min(self.luck.crowd as f32 * FOR_EACH_PERSON);
        let gap = match errand {
            Errand::Keys => (gap / 4.0).min(LONGEST_LOOK),
            Errand::Search => gap.min(LONGEST_LOOK),
            Errand::Other => gap,
        };
        let gap = gap + gap.min(GAP.0) * f32::from(missed.min(8)) / 16.0;
        let is_due =
            missed == 0 || age(now, tried_at) >= gap && age(now, self.tried_at) >= gap * SHARED;
        if is_due {
            (self.path_mut(place).silence.tried_at, self.tried_at) = (now, now);
        }
        is_due
    }

    /// Something has come from a place. If that was silent, the others may be back too.
    pub fn on_heard(&mut self, now: Instant, place: Place) {
        if self.is_silent(place) {
            self.paths.values_mut().for_each(|it| it.silence.since = now);
        }
        if place.is_elsewhere() {
            self.silence = Silence::default();
        }
        self.paths.entry(place).and_modify(|it| it.silence = Silence::default());
    }
}
