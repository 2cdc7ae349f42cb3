//! A token bucket that may be overdrawn, so that a datagram's size need not be known beforehand.

use std::time::Duration;

use super::tuning::Rate;
use crate::time::Instant;

const MILLION: i64 = 1_000_000;

/// It begins full.
pub struct Bucket {
    rate: Rate,
    /// In millionths of a byte, so that a microsecond adds a whole number.
    level: i64,
    as_of: Instant,
}

impl Bucket {
    pub fn new(rate: Rate) -> Bucket {
        Bucket { rate, level: rate.at_once as i64 * MILLION, as_of: Instant::default() }
    }

    /// From when it holds at least this much.
    pub fn holds_at(&self, bytes: usize) -> Instant {
        let lack = u64::try_from(bytes as i64 * MILLION - self.level).unwrap_or(0);
        self.as_of + Duration::from_micros(lack.div_ceil(self.rate.per_s as u64))
    }

    pub fn spend(&mut self, now: Instant, bytes: usize) {
        self.add(now, -(bytes as i64));
    }

    /// Spends, unless it is overdrawn already.
    pub fn take(&mut self, now: Instant, bytes: usize) -> bool {
        let is_left = self.holds_at(0) <= now;
        if is_left {
            self.spend(now, bytes);
        }
        is_left
    }

    pub fn earn(&mut self, now: Instant, bytes: usize) {
        self.add(now, bytes as i64);
    }

    fn add(&mut self, now: Instant, bytes: i64) {
        let most = self.rate.at_once as i64 * MILLION;
        let trickle =
            ((now - self.as_of).as_micros() as i64).saturating_mul(self.rate.per_s as i64);
        self.level = (self.level.saturating_add(trickle).min(most) + bytes * MILLION).min(most);
        self.as_of = self.as_of.max(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_debt_is_paid_by_time_or_by_earnings_and_nothing_is_saved_beyond_the_brim() {
        let mut bucket = Bucket::new(Rate { at_once: 100, per_s: 10 });
        let second = |count: u64| Instant(count * 1_000_000);
        assert!(bucket.take(second(50), 130) && !bucket.take(second(52), 1));
        assert_eq!(bucket.holds_at(0), second(53));
        bucket.earn(second(52), 1000);
        assert_eq!([100, 110].map(|bytes| bucket.holds_at(bytes)), [second(52), second(53)]);
    }
}
