//! Cuts: which messages count, of those that were written in a seat that has ended.
//!
//! A message has no date that anyone could check, so only someone else who had it can say that it was written in time.
//! A removal says so of what its author had been shown. A member who had more signs an [`Action::Cut`]. The cut is all
//! of that together, so it follows from the ledger alone, in whatever order that came.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    update::{Action, Cause, SignedUpdate},
};
use crate::{
    ids::{Number, PersonId, Run},
    ranges::Ranges,
    terms::{MAX_MEMBERS, SeatState},
    tuning,
};

/// Some messages of one run, which a member adds to the cut of the seat that they were written in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Their sender, and that seat's generation.
    pub seat: (PersonId, u32),
    /// Their run.
    pub run: Run,
    /// Their counts.
    pub counts: Ranges,
    /// The member had them by this time. A removal for cause with an earlier date outweighs its word.
    pub by_unix_s: u64,
}

/// Whether these may be one update's.
pub(super) fn are_well_formed(extents: &[Extent]) -> bool {
    (1..=tuning::MOST_EXTENTS).contains(&extents.len())
        && extents.iter().all(|it| (1..=tuning::MOST_EXTENT_PIECES).contains(&it.counts.pieces()))
}

/// Some successive messages that a leaver has written. Their hash shows that they were there before the leave, which their
/// numbers would not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Passage {
    /// The last of them.
    pub last: Number,
    /// How many come before it.
    pub earlier: u32,
    /// Of them all.
    pub hash: [u8; 12],
}

impl Passage {
    /// Their counts.
    pub fn counts(&self) -> std::ops::RangeInclusive<u32> {
        self.last.count.saturating_sub(self.earlier)..=self.last.count
    }

    pub(super) fn are_well_formed(all: &[Passage]) -> bool {
        all.len() <= tuning::MOST_PASSAGES
            && all.iter().all(|it| it.earlier < tuning::LONGEST_PASSAGE)
    }
}

/// The messages of one seat that count. By default none does.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cut {
    /// Whether all do, since their sender is a trusted member in that seat.
    pub is_whole: bool,
    /// Whether none ever can, since the seat was given by way of someone who is out for cause.
    pub is_void: bool,
    /// The earliest date of a removal for cause.
    pub until_unix_s: Option<u64>,
    /// What its sender has written by their own word, if they have left. That can name numbers which have yet to be used,
    /// so it covers nothing. A member who holds a passage, and finds its hash true, extends the cut to it.
    pub passages: Vec<Passage>,
    runs: BTreeMap<Run, Ranges>,
}

impl Cut {
    /// That of a seat which has not ended, and whose holder is trusted or not.
    pub fn of_member(is_trusted: bool) -> Cut {
        Cut { is_whole: is_trusted, ..Cut::default() }
    }

    /// Whether a message counts.
    pub fn covers(&self, number: Number) -> bool {
        self.is_whole || self.runs.get(&number.run).is_some_and(|it| it.contains(number.count))
    }

    /// Those of a run that do.
    pub fn counts(&self, run: Run) -> Ranges {
        match self.is_whole {
            true => Ranges::up_to(u32::MAX),
            false => self.runs.get(&run).cloned().unwrap_or_default(),
        }
    }

    fn add(&mut self, run: Run, counts: &Ranges) {
        let all = self.runs.entry(run).or_default();
        *all = all.union(counts);
    }
}

impl Ledger {
    /// The cut of a seat that has ended, given all its `removals`, and all its `extents` with their authors.
    pub fn cut(
        &self,
        (sender, generation): (PersonId, u32),
        removals: &[SignedUpdate],
        extents: &[(PersonId, Extent)],
    ) -> Cut {
        let is_latest = self.seats.get(sender).is_some_and(|it| it.generation == generation);
        if is_latest && self.came_by_distrusted(sender) {
            return Cut { is_void: true, ..Cut::default() };
        }
        let for_cause = || removals.iter().filter(|it| it.is_for_cause());
        let is_outweighed = self.is_distrusted(sender) || for_cause().next().is_some();
        // Whoever is back could say the same things again.
        let is_believed = |author| match author == sender {
            true => self.seats.clears(sender) && !is_outweighed,
            false => {
                self.seats.clears(author)
                    || !self.is_distrusted(author) && !self.came_by_distrusted(author)
            }
        };
        let dates = for_cause().filter(|it| is_believed(it.author));
        let until_unix_s = dates.filter_map(|it| it.trusts_until()).min();
        let mut cut = Cut { until_unix_s, ..Cut::default() };
        let has_only_left = !is_outweighed && removals.iter().all(|it| it.author == sender);
        for removal in removals {
            let Action::Remove { seen, terms, .. } = &removal.action else { continue };
            if is_believed(removal.author) {
                seen.iter().for_each(|it| cut.add(it.run, &Ranges::up_to(it.count)));
            } else if has_only_left {
                cut.passages.extend(&terms.passages);
            }
        }
        cut.passages.sort_unstable();
        cut.passages.dedup();
        for (author, extent) in extents {
            if is_believed(*author) && until_unix_s.is_none_or(|it| extent.by_unix_s <= it) {
                cut.add(extent.run, &extent.counts);
            }
        }
        cut
    }

    /// Whether someone is neither trusted nor removed, and anyone on the line of invitations from a member to them is out
    /// for cause, or there is no such line.
    fn came_by_distrusted(&self, person: PersonId) -> bool {
        let seats = &self.seats;
        let is_suspect =
            |it| self.is_revoked(it) || seats.unanswered_cause(it).is_some_and(Cause::is_grave);
        let inviter =
            |&it: &PersonId| seats.get(it).map(|seat| seat.inviter).filter(|&by| by != it);
        let line = std::iter::successors(Some(person), inviter).take_while(|&it| !seats.clears(it));
        seats.get(person).is_some_and(|it| it.state != SeatState::Removed)
            && line.enumerate().any(|(steps, it)| steps >= MAX_MEMBERS || is_suspect(it))
    }
}
