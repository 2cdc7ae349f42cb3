//! Looking for lost peers who lack news.
//!
//! A lost peer costs nothing, unless someone has said that it misses news. Then it is probed, and
//! the first peer to come back has all the others probed at once: that is how a heal is noticed
//! quickly by nodes that are otherwise nearly silent.

use std::{collections::VecDeque, time::Duration};

use crate::{ids::PersonId, time::Instant, tuning::link as tuning};

/// Whom to probe, and when.
#[derive(Default)]
pub struct Search {
    /// Lost peers who lack news, in the order of their next probes.
    missing: VecDeque<PersonId>,
    missing_since: Instant,
    probe_at: Instant,
    /// When a lost peer's return last had the others tried.
    pub swept_at: Option<Instant>,
}

impl Search {
    pub fn add(&mut self, now: Instant, person: PersonId) {
        if !self.missing.contains(&person) {
            self.missing_since = now;
            self.missing.push_back(person);
        }
    }

    pub fn remove(&mut self, person: PersonId) {
        self.missing.retain(|&missing| missing != person);
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.missing.is_empty()).then_some(self.probe_at)
    }

    /// The peer whose probe is due.
    pub fn next(&mut self, now: Instant, jam: Option<Duration>) -> Option<PersonId> {
        let person = self.missing.pop_front_if(|_| now >= self.probe_at)?;
        self.missing.push_back(person);
        let slowest = if now - self.missing_since < tuning::EAGER_PROBING {
            tuning::PROBE_INTERVAL
        } else {
            tuning::PROBE_CYCLE / 2
        };
        let share = tuning::PROBE_CYCLE / self.missing.len() as u32;
        self.probe_at = now + jam.unwrap_or(share.clamp(tuning::LEAST_PROBE_INTERVAL, slowest));
        Some(person)
    }

    /// Whether it is time to try all lost peers at once. If so, it counts as done.
    pub fn take_sweep(&mut self, now: Instant) -> bool {
        let is_due = self.swept_at.is_none_or(|at| now - at > tuning::SWEEP_INTERVAL);
        if is_due {
            self.swept_at = Some(now);
        }
        is_due
    }
}
