//! How long things usually take, for the timers above this layer.

use std::time::Duration;

use super::tuning;

/// Assumed until a round trip has been measured, in seconds.
const FIRST_TRIP: f32 = 0.25;

#[derive(Default)]
pub struct Usual {
    trip: Option<f32>,
    /// How much longer than that a pressing frame takes, for waiting here and being repeated.
    delay: f32,
}

impl Usual {
    pub fn round_trip(&self) -> Duration {
        let (least, most) = tuning::USUAL_TRIPS;
        Duration::from_secs_f32(self.trip.unwrap_or(FIRST_TRIP) + self.delay).clamp(least, most)
    }

    pub fn on_trip(&mut self, trip: Duration) {
        let usual = self.trip.unwrap_or(trip.as_secs_f32());
        // One answer that met a stall must not stretch every wait.
        self.trip = Some(usual + (trip.as_secs_f32().min(3.0 * usual + 0.1) - usual) / 8.0);
    }

    /// A pressing frame has been acknowledged, this long after it was queued.
    pub fn on_delivered(&mut self, taken: Duration) {
        let usual = self.trip.unwrap_or_default();
        let delay = (taken.as_secs_f32() - usual).clamp(0.0, 2.0 * self.delay + usual + 0.05);
        self.delay += (delay - self.delay) / 8.0;
    }
}
