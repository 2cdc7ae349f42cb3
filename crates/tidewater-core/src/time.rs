//! Time is an argument: the core never reads a clock.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

/// A reading of the driver's monotonic clock, in microseconds since any moment it likes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, wait: Duration) -> Instant {
        Instant(self.0.saturating_add(wait.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Both of the driver's clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Drives every timer.
    pub instant: Instant,
    /// Seconds since 1970. It may be wrong by any amount, so nothing's validity depends on it.
    pub unix_s: u64,
}
