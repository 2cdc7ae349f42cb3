//! How widely round trips vary by the way itself, and not by anyone's queue.
//!
//! Where jitter exceeds the delay, the least round trip is a stroke of luck. Beside it every peer
//! would seem far, and every answer slow.

use std::{collections::VecDeque, time::Duration};

use crate::tuning::link as tuning;

/// The latest round trips from an idle radio to the nearest peers.
#[derive(Default)]
pub struct Scatter {
    /// Each with the least that its peer had taken before.
    samples: VecDeque<(Duration, Duration)>,
    /// Their lower quartile, which a busy spell does not move unless it slows nearly all. It
    /// counts only if it is beyond what is near: short of that, distance can still be told.
    quartile: Option<Duration>,
}

impl Scatter {
    /// Takes in a round trip to a peer with this `floor`. Only floors up to `near` count, also
    /// among the earlier ones: the first peers that a node hears may all be in another site.
    pub fn add(&mut self, round_trip: Duration, floor: Duration, near: Duration) {
        self.samples.push_front((round_trip, floor));
        self.samples.retain(|&(_, floor)| floor <= near);
        self.samples.truncate(tuning::SCATTER_SAMPLES);
        let mut sorted: Vec<_> = self.samples.iter().map(|&(round_trip, _)| round_trip).collect();
        sorted.sort_unstable();
        self.quartile = sorted.get(sorted.len() / 4).copied().filter(|&quartile| quartile > near);
    }

    /// How much longer than the `least` a round trip to a near peer can be by chance.
    pub fn range(&self, least: Duration) -> Duration {
        self.quartile.unwrap_or(least).saturating_sub(least).mul_f32(tuning::RANGE_PER_QUARTILE)
    }
}
