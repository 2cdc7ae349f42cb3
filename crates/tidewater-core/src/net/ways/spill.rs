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
