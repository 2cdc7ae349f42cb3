//! The two real clocks, in the core's terms.

use std::time::SystemTime;

use tidewater_core::{Instant, Now};

/// Counts from when it was made.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: tokio::time::Instant,
}

impl Clock {
    /// A clock that reads zero now.
    pub fn start() -> Clock {
        Clock { origin: tokio::time::Instant::now() }
    }

    /// Reads both clocks.
    pub fn now(self) -> Now {
        Now {
            instant: Instant::default() + self.origin.elapsed(),
            unix_s: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs()),
        }
    }

    /// The same moment on the runtime's clock.
    pub(super) fn real(self, at: Instant) -> tokio::time::Instant {
        self.origin + (at - Instant::default())
    }
}
