//! The growing pause between tries that come to nothing.

use std::time::Duration;

use crate::{time::Instant, tuning};

#[derive(Default)]
pub struct Rest {
    /// How many tries in a row have failed.
    pub failures: u32,
    since: Instant,
    pub until: Instant,
}

impl Rest {
    pub fn begin(&mut self, now: Instant) {
        (self.failures, self.since) = (self.failures.saturating_add(1), now);
        self.until = now + self.length();
    }

    /// There is a sign that the next may work.
    pub fn hurry(&mut self) {
        self.until = self.until.min(self.since + self.length() / tuning::HURRIED_REST);
    }

    fn length(&self) -> Duration {
        let factor = 4u32.saturating_pow(self.failures.saturating_sub(1));
        tuning::FIRST_FILE_REST.saturating_mul(factor).min(tuning::AUDIT_INTERVAL)
    }
}
