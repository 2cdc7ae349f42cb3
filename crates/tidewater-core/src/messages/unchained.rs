//! Messages of this node's own that are early here, and which of them a draft has to follow.
//!
//! A new draft follows them all. But an earlier life may have sealed a leftover, and then some may be
//! waiting for it. Were it to follow one of those, a reader without that first sealing could show neither.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::twins::Place;
use crate::ids::Run;

/// Those that have yet to join the chain.
#[derive(Default, Serialize, Deserialize)]
pub struct Unchained {
    ends: Vec<LooseEnd>,
    /// The logical clock when this disk last turned out to be old. No other life has had a later draft.
    old_at_clock: u64,
}

#[derive(Serialize, Deserialize)]
struct LooseEnd {
    own: Own,
    /// What [`Unchained::old_at_clock`] was when it came.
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
        let last = self.ends.iter_mut().find(|it| stands_for(it.own.place, place));
        match last.filter(|_| !own.is_accepted) {
            Some(last) => last.own.runs.extend(own.runs),
            None => self.ends.push(LooseEnd { own, old_at_clock: self.old_at_clock }),
        }
    }

    pub fn remove(&mut self, place: Place) {
        self.ends.retain(|it| it.own.place != place);
    }

    /// The disk has turned out to be old. An image may have been taking messages since it was put back.
    pub fn on_old_disk(&mut self, clock: u64, is_image: bool) {
        self.old_at_clock = clock;
        self.ends.iter_mut().filter(|_| is_image).for_each(|it| it.old_at_clock = clock);
    }

    /// Takes out those that the next draft follows, oldest first.
    ///
    /// Only where a leftover was in a backup, and a message came back after that was put back, does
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
