//! Keeps a machine's clock with the first machine's.

use crate::{processes::Clock, time::Micros};

/// Two quartz clocks drift apart by less than one part in this many.
const DRIFT: Micros = 10_000;

/// An answer is off by at most half its round trip, and grows worse with age. A new one replaces
/// the last only if it is then the better of the two, so a congested network does no harm.
pub(super) struct Timekeeper {
    clock: Clock,
    /// When the answer in force came, and its error then.
    in_force: Option<(Micros, Micros)>,
    worst_error: Micros,
}

impl Timekeeper {
    pub fn new(clock: Clock) -> Timekeeper {
        Timekeeper { clock, in_force: None, worst_error: 0 }
    }

    /// Takes the first machine's `time`, asked for and received at these uncorrected times.
    pub fn take(&mut self, asked_at: Micros, time: Micros, now: Micros) {
        let error = now.saturating_sub(asked_at) / 2;
        let standing = self.in_force.map(|(since, error)| error + (now - since) / DRIFT);
        self.worst_error = self.worst_error.max(standing.unwrap_or(0));
        if standing.is_none_or(|standing| error <= standing) {
            self.in_force = Some((now, error));
            self.clock.correct((time + error) as i64 - now as i64);
        }
    }

    /// Forgets how bad the first few answers were.
    pub fn settle(&mut self) {
        self.worst_error = self.in_force.map_or(0, |(_, error)| error);
    }

    /// The most that the clock can have been off since it settled.
    pub fn worst_error(&self) -> Micros {
        self.worst_error
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_answer_is_ignored_until_the_good_one_has_aged() {
        let clock = Clock::start();
        let ahead_s = || (clock.now() as f64 - clock.uncorrected() as f64) / 1e6;
        let mut keeper = Timekeeper::new(clock.clone());
        keeper.take(0, 1_000_000_100, 200);
        keeper.take(1_000, 2_000_000_000, 11_000);
        assert_eq!((ahead_s() / 100.0).round(), 10.0);
        keeper.take(100_000_000, 2_100_000_000, 100_010_000);
        assert_eq!((ahead_s() / 100.0).round(), 20.0);
    }
}
