//! Messages of this node's own that are early here, and which of them a draft has to follow.
//!
//! A new draft follows them all. But an earlier life may have sealed a leftover, and then some may be
//! waiting for it. Were it to follow one of those, a reader without that first sealing could show neither.
//!
//! And a leftover in a backup may be older than all that another disk has sent since. No chain can say
//! so, as that disk never knew of it. So it is sealed as one that readers have to judge by its date.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::twins::Place;
use crate::{ids::Run, tuning};

/// Those that have yet to join the chain.
#[derive(Default, Serialize, Deserialize)]
pub struct Unchained {
    ends: Vec<LooseEnd>,
    /// The logical clock when this disk last turned out to be old. No other life has had a later draft.
    old_at_clock: u64,
    /// By what that was when they came: the highest steady wall clock of other lives' messages.
    returned: BTreeMap<u64, u64>,
    /// Runs of other lives that members have told of, with what it was then. The latest is last.
    heard: Vec<(Run, u64)>,
}

#[derive(Serialize, Deserialize)]
struct LooseEnd {
    own: Own,
    /// What [`Unchained::old_at_clock`] was when it came, or its run was first heard of.
    old_at_clock: u64,
}

/// One of them.
#[derive(Serialize, Deserialize)]
pub struct Own {
    pub place: Place,
    /// Its steady wall clock, and its logical one.
    pub clocks: (u64, u64),
    /// Whether this disk accepted it.
    pub is_accepted: bool,
    /// The runs of the messages that it is known to follow.
    pub runs: BTreeSet<Run>,
}

/// A draft that was found waiting at a start.
#[derive(Clone, Copy)]
pub struct Leftover {
    pub run: Run,
    pub clocks: (u64, u64),
}

impl Unchained {
    pub fn add(&mut self, mut own: Own) {
        // All of a lost disk's may be here, and the last of a run stands for the rest.
        let stands_for = |a: Place, b: Place| a.2.run == b.2.run && a.2.count >= b.2.count;
        let place = own.place;
        let is_spare = |LooseEnd { own: it, .. }: &mut LooseEnd| {
            it.place == place || !it.is_accepted && stands_for(place, it.place)
        };
        own.runs.extend(self.ends.extract_if(.., is_spare).flat_map(|it| it.own.runs));
        let old_at_clock = self.first_known_at(place.2.run);
        let last = self.ends.iter_mut().find(|it| stands_for(it.own.place, place));
        match last.filter(|_| !own.is_accepted) {
            Some(last) => last.own.runs.extend(own.runs),
            None => self.ends.push(LooseEnd { own, old_at_clock }),
        }
    }

    pub fn remove(&mut self, place: Place) {
        self.ends.retain(|it| it.own.place != place);
    }

    /// The disk has turned out to be old. An image may have been taking messages since it was put back.
    pub fn on_old_disk(&mut self, clock: u64, is_image: bool) {
        self.old_at_clock = clock;
        if is_image {
            self.ends.iter_mut().for_each(|it| it.old_at_clock = clock);
            self.returned =
                self.returned.values().max().map(|&it| (clock, it)).into_iter().collect();
            self.heard.clear();
        }
    }

    /// A member has shown that there was a run which this disk lacks. It had ended by now, so its
    /// messages are older than any draft of this life, whenever they come. Says whether that is news.
    pub fn on_lost_run(&mut self, run: Run) -> bool {
        let is_news = self.heard.iter().all(|it| it.0 != run);
        self.heard.extend(is_news.then_some((run, self.old_at_clock)));
        self.heard.drain(..self.heard.len().saturating_sub(tuning::MOST_RUNS_SEEN));
        is_news
    }

    /// A message has come back that this disk did not accept.
    pub fn on_returned(&mut self, run: Run, steady_unix_s: u64) {
        let highest = self.returned.entry(self.first_known_at(run)).or_default();
        *highest = steady_unix_s.max(*highest);
        if self.returned.len() > tuning::MOST_RUNS_SEEN
            && let Some((_, oldest)) = self.returned.pop_first()
            && let Some(next) = self.returned.values_mut().next()
        {
            *next = oldest.max(*next);
        }
    }

    /// Whether a leftover was in a backup, and nothing shows that its clock had been set back.
    pub fn goes_by_date(&self, Leftover { clocks: (steady_unix_s, clock), .. }: Leftover) -> bool {
        clock <= self.old_at_clock && self.returned.range(..clock).all(|it| *it.1 <= steady_unix_s)
    }

    /// Whether it does, and a message with a later date has come back.
    pub fn is_outdated(&self, leftover: Leftover) -> bool {
        self.goes_by_date(leftover) && self.returned.values().any(|&it| it > leftover.clocks.0)
    }

    fn first_known_at(&self, run: Run) -> u64 {
        self.heard.iter().find(|it| it.0 == run).map_or(self.old_at_clock, |it| it.1)
    }

    /// Takes out those that the next draft follows, oldest first.
    ///
    /// Only where a leftover was in a backup, and a message was first heard of after that was put back, does
    /// nothing but the wall clock say which is the older.
    pub fn take_due(&mut self, leftover: Option<Leftover>) -> Vec<Place> {
        self.ends.sort_by_key(|it| it.own.clocks.1);
        let later = leftover.map(|it| self.runs_after(it.run)).unwrap_or_default();
        let is_due = |LooseEnd { own, old_at_clock }: &mut LooseEnd| {
            leftover.is_none_or(|Leftover { clocks: (steady_unix_s, clock), .. }| {
                if own.is_accepted {
                    return own.clocks.1 < clock;
                }
                !later.contains(&own.place.2.run)
                    && (*old_at_clock < clock || own.clocks.0 < steady_unix_s)
            })
        };
        self.ends.extract_if(.., is_due).map(|it| it.own.place).collect()
    }

    /// A run, and those that are known to follow it.
    fn runs_after(&self, run: Run) -> BTreeSet<Run> {
        let mut runs = BTreeSet::from([run]);
        let is_next = |it: &Own, runs: &BTreeSet<Run>| {
            !it.is_accepted && !runs.contains(&it.place.2.run) && !it.runs.is_disjoint(runs)
        };
        while let Some(next) = self.ends.iter().find(|it| is_next(&it.own, &runs)) {
            runs.insert(next.own.place.2.run);
        }
        runs
    }
}
