//! How much is pushed to a group, and how late.

use std::time::Duration;

use crate::{time::Instant, tuning};

/// A sum that fades.
#[derive(Clone, Copy, Default)]
pub struct Fading(pub f32, pub Instant);

impl Fading {
    pub fn at(self, now: Instant) -> f32 {
        self.0 * (-(now - self.1).div_duration_f32(tuning::HALF_LIFE)).exp2()
    }

    /// What would have to be added each second to keep it as it is.
    fn per_s(self, now: Instant) -> f32 {
        self.at(now) * std::f32::consts::LN_2 / tuning::HALF_LIFE.as_secs_f32()
    }
}

/// What one node has seen of one group's traffic.
#[derive(Default)]
pub struct Pulse {
    items: Fading,
    bytes: Fading,
    /// In seconds.
    lateness: Fading,
    /// When a new item was last pushed here, and when a new message was last fetched.
    pub pushed_at: Instant,
    pub pulled_at: Instant,
    /// When the map last changed.
    pub mapped_at: Instant,
    /// Until when the ledger, a head and leaves are not fetched again in a jam.
    pub chased_until: [Instant; 3],
    /// When there last was a split, or may have been a queue.
    troubled_at: Option<Instant>,
    /// When that began.
    troubled_since: Instant,
}

impl Pulse {
    /// A new item has been pushed here.
    pub fn on_new(&mut self, now: Instant, bytes: usize) {
        self.items = Fading(self.items.at(now) + 1.0, now);
        (self.bytes, self.pushed_at) = (Fading(self.bytes.at(now) + bytes as f32, now), now);
    }

    /// A message has been pushed here that had been fetched already, so the push needs more time.
    pub fn on_late(&mut self, now: Instant) {
        let late = self.lateness.at(now) + tuning::SETTLING.as_secs_f32();
        self.lateness = Fading(late.min(tuning::PUSH_LIFE.as_secs_f32()), now);
    }

    /// There is a split, or may be a queue.
    pub fn on_trouble(&mut self, now: Instant) {
        self.troubled_since = if self.was_troubled(now) { self.troubled_since } else { now };
        self.troubled_at = Some(now);
    }

    /// Whether what is seldom needed had better wait for that. If it lasts, such things get a quarter of the time.
    pub fn is_recovering(&self, now: Instant) -> bool {
        let laps = (now - self.troubled_since).div_duration_f32(tuning::LONGEST_LOSS);
        self.was_troubled(now) && laps.fract() < 0.75
    }

    /// Whether that was so lately that what it held up may still be coming.
    pub fn was_troubled(&self, now: Instant) -> bool {
        self.troubled_at.is_some_and(|at| now - at < tuning::HALF_LIFE)
    }

    pub fn bytes_per_s(&self, now: Instant) -> f32 {
        self.bytes.per_s(now)
    }

    pub fn items_per_s(&self, now: Instant) -> f32 {
        self.items.per_s(now)
    }

    /// How much longer than the round trips suggest a push may take.
    pub fn lateness(&self, now: Instant) -> Duration {
        Duration::from_secs_f32(self.lateness.at(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_rate_is_measured_and_lateness_is_bounded_and_fades() {
        let (mut pulse, at) = (Pulse::default(), |s: u64| Instant(s * 1_000_000));
        (0..200).for_each(|s| pulse.on_new(at(s), 1000));
        assert!((950.0..1050.0).contains(&pulse.bytes_per_s(at(200))));
        (0..100).for_each(|_| pulse.on_late(at(200)));
        assert_eq!(pulse.lateness(at(200)), tuning::PUSH_LIFE);
        assert_eq!(pulse.lateness(at(200) + tuning::HALF_LIFE), tuning::PUSH_LIFE / 2);
    }
}
