//! How old things are, for whatever erases, drops or forgets them.
//!
//! A wall clock that has been set looks just like time spent off. A suspend is measured by the same hardware clock. So only
//! the time for which the node has run counts. The disk has one count of that, which goes into each sync: no
//! restart resets an age, and a crash loses only the time since the last sync.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{time::Instant, tuning};

/// The least time that has passed since something happened. It grows without being written again.
///
/// It holds the running time at which it was zero, in milliseconds. The default is as old as the count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Age(i64);

impl Age {
    /// Of what happens now.
    pub fn new(ran: RunningTime) -> Age {
        Age::of(Duration::ZERO, ran)
    }

    /// Of what is so old already.
    pub fn of(age: Duration, ran: RunningTime) -> Age {
        Age(ms(ran.total.saturating_add(ran.unconfirmed)) - ms(age))
    }

    /// What it is now.
    pub fn get(self, ran: RunningTime) -> Duration {
        Duration::from_millis(ms(ran.total).saturating_sub(self.0).try_into().unwrap_or(0))
    }

    /// The same in whole seconds.
    pub fn secs(self, ran: RunningTime) -> u64 {
        self.get(ran).as_secs()
    }
}

/// The most time that has passed since something happened in this run, for telling that it is young. It counts a suspend.
#[derive(Clone, Copy)]
pub struct Youth(Duration);

impl Youth {
    /// Of what happens now.
    pub fn new(ran: RunningTime) -> Youth {
        Youth(ran.total + ran.suspended)
    }

    /// What it is now.
    pub fn get(self, ran: RunningTime) -> Duration {
        Youth::new(ran).0.saturating_sub(self.0)
    }
}

/// For how long a node has run on its disk, in all its runs.
#[derive(Clone, Copy)]
pub struct RunningTime {
    total: Duration,
    saved: Duration,
    /// The part of that from before this run.
    earlier: Duration,
    counted_to: Option<Instant>,
    /// What the machine says that it has been suspended for in this run.
    suspended: Duration,
    /// Time that is past, and may yet be counted. What happens now must not seem the older for it.
    pub unconfirmed: Duration,
}

impl RunningTime {
    /// Goes on from what [`RunningTime::take_unsaved_ms`] last gave.
    pub fn resume(saved_ms: u64) -> RunningTime {
        let saved = Duration::from_millis(saved_ms);
        RunningTime {
            total: saved,
            saved,
            earlier: saved,
            counted_to: None,
            suspended: Duration::ZERO,
            unconfirmed: Duration::ZERO,
        }
    }

    /// Adds the time since it was last counted.
    pub fn count_to(&mut self, now: Instant) {
        self.total += now - self.counted_to.unwrap_or(now);
        self.counted_to = self.counted_to.max(Some(now));
    }

    /// The clock is about to leap by this much, which no [`Age`] counts.
    pub fn skip(&mut self, suspended: Duration) {
        self.counted_to = self.counted_to.map(|at| at + suspended);
        self.suspended += suspended;
    }

    /// What a sync has to write, which is once a second at most. Its whole seconds never go back.
    pub fn take_unsaved_ms(&mut self) -> Option<u64> {
        (self.saved.as_secs() < self.total.as_secs()).then(|| {
            self.saved = self.total;
            ms(self.total).cast_unsigned()
        })
    }

    /// Whether a crash would lose enough of this run to be worth a sync of its own.
    pub fn is_worth_a_sync(self) -> bool {
        let (least, most) = tuning::UNSAVED_RUNNING_TIME;
        let share = (self.total - self.earlier) / tuning::UNSAVED_PART_OF_A_RUN;
        self.total - self.saved >= share.clamp(least, most)
    }
}

fn ms(time: Duration) -> i64 {
    time.as_millis().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_goes_on_after_a_restart_whatever_the_monotonic_clock_begins_at() {
        let at = |s: u64| Instant(s * 1_000_000);
        let mut ran = RunningTime::resume(0);
        ran.count_to(at(500));
        let (new, old) = (Age::new(ran), Age::of(Duration::from_secs(100), ran));
        ran.count_to(at(507));
        let mut ran = RunningTime::resume(ran.take_unsaved_ms().unwrap());
        ran.count_to(at(9000));
        assert_eq!(ran.take_unsaved_ms(), None);
        ran.count_to(at(9002));
        assert_eq!((new.secs(ran), old.secs(ran)), (9, 109));
    }
}
