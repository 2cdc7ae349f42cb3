//! A limit on a rate, by the real clock.

use std::time::{Duration, Instant};

/// So much at once, and so much more in each second.
pub struct Allowance {
    at_once: u32,
    per_s: u32,
    /// When all that has been taken is paid for.
    paid_at: Instant,
}

impl Allowance {
    pub fn new(now: Instant, (at_once, per_s): (u32, u32)) -> Allowance {
        Allowance { at_once, per_s, paid_at: now }
    }

    /// Takes this much, if it is there.
    pub fn take(&mut self, now: Instant, amount: u32) -> bool {
        let time = |amount: u32| Duration::from_secs(amount.into()) / self.per_s;
        let paid_at = self.paid_at.max(now) + time(amount);
        let is_there = paid_at <= now + time(self.at_once);
        if is_there {
            self.paid_at = paid_at;
        }
        is_there
    }
}
