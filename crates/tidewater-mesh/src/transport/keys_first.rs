//! The spans in which all that can wait yields to keys.
//!
//! One group can stay unsettled for good, and anyone can make such a group. A backlog flows only
//! while neither its asker nor its holder yields. So in the long run each yields for under half of
//! the time, and their pauses meet however they are timed.

use crate::{time::Instant, tuning};

#[derive(Default)]
pub struct KeysFirst {
    /// The last span.
    since: Instant,
    until: Instant,
    /// When all spans will have been paid for with pauses.
    paid_at: Instant,
}

impl KeysFirst {
    /// Begins a span or prolongs it, if that is allowed.
    pub fn prolong(&mut self, now: Instant) {
        let (least, most) = tuning::KEYS_FIRST;
        if self.paid_at - now > tuning::KEYS_FIRST_CREDIT {
            return;
        }
        if now >= self.until + (self.until - self.since) / 4 {
            self.since = now;
        }
        let until = (now + least).min(self.since + most);
        self.paid_at =
            self.paid_at.max(now) + (until - self.until.max(now)) * tuning::KEYS_FIRST_PRICE;
        self.until = until;
    }

    /// When the present span ends, if there is one.
    pub fn until(&self, now: Instant) -> Option<Instant> {
        Some(self.until).filter(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of a minute in which neither of two nodes yields, whose keys never settle.
    fn common_pause_s(minute: u64, lag_ms: u64) -> u64 {
        let mut nodes = [(KeysFirst::default(), 0), (KeysFirst::default(), lag_ms)];
        let mut is_open = |ms: u64| {
            let now = Instant(ms * 1000);
            nodes.iter_mut().filter(|(_, from)| ms >= *from).for_each(|(it, _)| it.prolong(now));
            ms >= minute * 60_000 && nodes.iter().all(|(it, _)| it.until(now).is_none())
        };
        (0..(minute + 1) * 60_000).step_by(50).filter(|&ms| is_open(ms)).count() as u64 / 20
    }

    #[test]
    fn two_nodes_that_stay_unsettled_pause_together_however_they_are_timed() {
        for lag_ms in (0..20_000).step_by(500) {
            assert!(common_pause_s(5, lag_ms) >= 15, "{lag_ms}");
        }
    }

    #[test]
    fn keys_go_first_for_most_of_the_first_minute() {
        assert!(common_pause_s(0, 0) <= 15);
    }
}
