//! Sounding the missing, one after another.
//!
//! Any one pair may be all that joins two parts of a group, so every member takes its laps. The
//! first is quick, and so are all while there is room. Under congestion each takes longer than the
//! last, until the sweep is down to a trickle.

use std::collections::BTreeSet;

use crate::{ids::PersonId, time::Instant, tuning};

#[derive(Default)]
pub struct Sweep {
    /// In an order of this node's own.
    people: Vec<PersonId>,
    /// How many soundings have been due since someone new went missing.
    turns: usize,
    due_at: Instant,
    is_hurried: bool,
    /// When the last who was met was sounded out of turn.
    recalled_at: Instant,
}

impl Sweep {
    /// These are missing now. It begins anew if any of them was not.
    pub fn replace(&mut self, now: Instant, me: PersonId, missing: &BTreeSet<PersonId>) {
        if self.people.iter().filter(|it| missing.contains(it)).count() < missing.len() {
            // A sounding that is nearly due is not put off, or new claims could do that for ever.
            let (soon, due_at) = (now + tuning::SWEEP_GAPS.0, self.deadline());
            (self.turns, self.due_at) = (0, due_at.map_or(soon, |at| at.min(soon)));
        }
        self.people = missing.iter().copied().collect();
        self.people.sort_by_cached_key(|&person| me.affinity(person));
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.people.is_empty()).then_some(self.due_at)
    }

    /// One is back, so a few more are sounded at once.
    pub fn hurry(&mut self, now: Instant) {
        (self.due_at, self.is_hurried) = (now, true);
    }

    pub fn pause_until(&mut self, at: Instant) {
        self.due_at = self.due_at.max(at);
    }

    /// Ends a pause.
    pub fn resume(&mut self, now: Instant) {
        self.due_at = self.due_at.min(now + tuning::SWEEP_GAPS.0);
    }

    /// Whom to sound now, leaving out those who are found. All who sweep together, the `company`,
    /// keep to one rate. A node that `leads` keeps a quicker pace, since others count on it.
    pub fn due(
        &mut self,
        now: Instant,
        (company, leads): (usize, bool),
        (has_news, has_room): (bool, bool),
        is_found: impl Fn(PersonId) -> bool,
        met_at: impl Fn(PersonId) -> Option<Instant>,
    ) -> Vec<PersonId> {
        if self.deadline().is_none_or(|at| now < at) {
            return Vec::new();
        }
        let (count, (quick, slow)) = (self.people.len(), tuning::SWEEP_GAPS);
        let longest = if leads { quick } else { slow } * if has_news { 1 } else { 4 };
        let lap = tuning::FIRST_LAP * 4u32.pow((self.turns / count).min(6) as u32);
        let gap = (lap / count as u32).max(tuning::SWEEP_SHARE * company as u32).min(longest);
        // Where links have only just gone, a few may be left, and one at the next hop after those.
        let (laps, quick_lap) = tuning::QUICK_LAPS;
        let early = (quick_lap / count as u32).max(tuning::SWEEP_SHARE * company as u32);
        let gap = if has_room && self.turns < laps * count { gap.min(early) } else { gap };
        let gap = if has_room { gap.min(tuning::FIRST_LAP / count as u32) } else { gap };
        // Short gaps are taken several at a time, which spares the processor.
        let batch = (quick / 4).div_duration_f32(gap).max(1.0) as usize;
        let extra = if std::mem::take(&mut self.is_hurried) { 2 * tuning::SAMPLE } else { 0 };
        let (mut due, lap) = (Vec::new(), self.turns..self.turns + count);
        while lap.contains(&self.turns) && due.len() < batch + extra {
            due.extend(Some(self.people[self.turns % count]).filter(|&it| !is_found(it)));
            self.turns += 1;
        }
        self.due_at = now + gap * batch as u32;
        // A node at the edge of the mesh may have one neighbour among hundreds: the last that it met.
        if leads && self.recalled_at + longest * 4 <= now {
            self.recalled_at = now;
            let unfound = self.people.iter().copied().filter(|&it| !is_found(it));
            due.extend(unfound.filter_map(|it| Some((met_at(it)?, it))).max().map(|(_, it)| it));
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::{super::places::tests::person, *};

    #[test]
    fn all_of_the_missing_are_sounded_within_seconds_and_a_long_partition_costs_a_trickle() {
        let (mut sweep, mut sounded) = (Sweep::default(), Vec::new());
        sweep.replace(Instant(0), person(250), &(0..200).map(person).collect());
        while let Some(now) = sweep.deadline().filter(|&at| at < Instant(1_000_000_000)) {
            let due = sweep.due(now, (5, false), (true, false), |_| false, |_| None);
            sounded.extend(due.into_iter().map(|person| (now.0 / 1_000_000, person)));
        }
        let first: BTreeSet<_> = sounded.iter().filter(|it| it.0 < 6).map(|it| it.1).collect();
        assert_eq!(first.len(), 200);
        assert!(sounded.iter().filter(|it| it.0 >= 900).count() <= 51);
    }
}
