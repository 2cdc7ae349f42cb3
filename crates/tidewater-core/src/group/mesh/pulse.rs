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
}

/// What one node has seen of one group's traffic.
#[derive(Default)]
pub struct Pulse {
    bytes: Fading,
    /// In seconds.
    lateness: Fading,
    /// When a new item was last pushed here, and when a new message was last fetched.
    pub pushed_at: Instant,
    pub pulled_at: Instant,
    /// When there last was a split, or may have been a queue.
    pub troubled_at: Option<Instant>,
}

impl Pulse {
    /// A new item has been pushed here.
    pub fn on_new(&mut self, now: Instant, bytes: usize) {
        (self.bytes, self.pushed_at) = (Fading(self.bytes.at(now) + bytes as f32, now), now);
    }

    /// A message has been pushed here that had been fetched already, so the push needs more time.
    pub fn on_late(&mut self, now: Instant) {
        let late = self.lateness.at(now) + tuning::SETTLING.as_secs_f32();
        self.lateness = Fading(late.min(tuning::PUSH_LIFE.as_secs_f32()), now);
    }

    /// Whether that was so lately that what it held up may still be coming.
    pub fn was_troubled(&self, now: Instant) -> bool {
        self.troubled_at.is_some_and(|at| now - at < tuning::HALF_LIFE)
    }

    pub fn bytes_per_s(&self, now: Instant) -> f32 {
        self.bytes.at(now) * std::f32::consts::LN_2 / tuning::HALF_LIFE.as_secs_f32()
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
