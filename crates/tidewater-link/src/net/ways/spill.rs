//! What one way loses.
//!
//! A short queue that is always full looks like a longer route, but for its losses. Those vanish in a node's
//! [luck](super::luck), since most of its acks come from home. So each way counts its own.

use super::luck::{Luck, Mean, WORST_LUCK};

/// The tries over which they are averaged, and the most that one answer tells of.
const SPAN: (f32, u8) = (32.0, 3);
/// A way spills if it loses this share more than chance does.
const MARGIN: f32 = 0.15;

#[derive(Clone, Copy)]
pub struct Spill(Mean);

impl Default for Spill {
    fn default() -> Spill {
        Spill(Mean(0.0, 1.0))
    }
}

impl Spill {
    pub fn on_lost(&mut self) {
        self.0.add(1.0, SPAN.0);
    }

    /// A peer has answered, after so many `misses`.
    pub fn on_answer(&mut self, misses: u8) {
        (0..misses.min(SPAN.1)).for_each(|_| self.on_lost());
        self.0.add(0.0, SPAN.0);
    }

    /// The share of tries that fail beyond chance, if the way spills.
    pub fn excess(&self, luck: &Luck) -> Option<f32> {
        (luck.is_crowd() && self.0.exceeds(luck.chance() + MARGIN))
            .then(|| self.0.0 - luck.chance())
    }

    /// Whether no radio loses so much.
    pub fn is_past_chance(&self, luck: &Luck) -> bool {
        luck.is_crowd() && self.0.exceeds(WORST_LUCK)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::{Distance, Place, Ways};
    use crate::time::Instant;

    /// A peer has answered in 50 ms, is given a label, and then takes 120. Home answers promptly ten times as often.
    fn is_taken_for_a_jam(misses: u8) -> bool {
        let (mut ways, mut peers) = (Ways::default(), [Distance::default(); 2]);
        ways.luck.crowd = 100;
        let mut answer = |ms: u64, (peer, place): (usize, Place), trip: u64, misses| {
            let slot = ways.launch(Instant(1000 * ms), place, 60, false);
            let (now, trip) = (Instant(1000 * (ms + trip)), Duration::from_millis(trip));
            peers[peer].lost = misses;
            ways.on_trip(now, (place, &mut peers[peer]), (slot, trip), false);
        };
        answer(0, (1, Place::Label(1)), 50, 0);
        for ms in (1000..20_000).step_by(500) {
            (0..10).for_each(|nth| answer(ms + 10 * nth, (0, Place::Home), 5, 0));
            answer(ms + 100, (1, Place::Label(2)), 120, misses);
        }
        ways.is_jammed(Instant(20_000_000), Place::Label(2))
    }

    #[test]
    fn a_way_that_is_first_measured_behind_a_full_queue_is_given_away_by_its_own_losses() {
        assert_eq!([0, 2].map(is_taken_for_a_jam), [false, true]);
    }
}
