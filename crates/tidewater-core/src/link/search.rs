//! Looking for lost peers who lack news.
//!
//! A lost peer costs nothing, unless someone has said that it may miss news. Then it is probed, and
//! the first peer to come back has all the others probed at once: that is how a heal is noticed
//! quickly by nodes that are otherwise nearly silent.

use std::{collections::VecDeque, time::Duration};

use crate::{ids::PersonId, time::Instant, tuning::link as tuning};

/// Whom to probe, and when.
#[derive(Default)]
pub struct Search {
    /// Lost peers who lack news, in the order of their next probes, and whether each was ever heard.
    missing: VecDeque<(PersonId, bool)>,
    probes: u32,
    missing_since: Instant,
    probe_at: Instant,
    /// When a lost peer's return last had the others tried.
    pub swept_at: Option<Instant>,
}

impl Search {
    pub fn add(&mut self, now: Instant, person: PersonId, was_heard: bool) {
        if self.missing.iter().all(|&(missing, _)| missing != person) {
            self.missing_since = now;
            self.missing.push_back((person, was_heard));
        }
    }

    pub fn remove(&mut self, person: PersonId) {
        self.missing.retain(|&(missing, _)| missing != person);
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.missing.is_empty()).then_some(self.probe_at)
    }

    /// The peer whose probe is due.
    pub fn next(&mut self, now: Instant, jam: Option<Duration>) -> Option<PersonId> {
        self.deadline().filter(|&at| at <= now)?;
        let share = tuning::PROBE_CYCLE / self.missing.len() as u32;
        // With too many to try in time, every other probe is for someone who has been there.
        self.probes = self.probes.wrapping_add(1);
        let is_choosy = share < tuning::LEAST_PROBE_INTERVAL && self.probes.is_multiple_of(2);
        let next = self.missing.iter().position(|&(_, was_heard)| was_heard || !is_choosy);
        let (person, was_heard) = self.missing.remove(next.unwrap_or(0))?;
        self.missing.push_back((person, was_heard));
        let slowest = if now - self.missing_since < tuning::EAGER_PROBING {
            tuning::PROBE_INTERVAL
        } else {
            tuning::PROBE_CYCLE / 2
        };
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_peer_who_was_heard_is_not_lost_among_hundreds_who_never_were() {
        let (mut search, mut now) = (Search::default(), Instant(0));
        let person = |number: u32| PersonId(codec::hash("person", &number));
        (0..500).for_each(|number| search.add(now, person(number), number == 499));
        let mut probed = Vec::new();
        while now < Instant(0) + tuning::PROBE_CYCLE {
            probed.extend(search.next(now, None));
            now = search.deadline().unwrap();
        }
        assert!(probed.contains(&person(499)) && probed.contains(&person(30)));
    }
}
