//! The user's word on one group: which seats are theirs, and which they have given up.

use serde::{Deserialize, Serialize};

use super::Block;
use crate::{codec, ids::UpdateId};

/// All that the user has decided about a group. It outlasts the group's erasure, and the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Word {
    /// The generation of the last seat in which they have done something, since they last deleted the group,
    pub accepted: Option<u32>,
    /// and of the last that has been theirs without that, as a colleague's gift is.
    pub vouched: Option<u32>,
    /// The last seat that they have left or deleted.
    pub given_up: Option<GivenUp>,
    /// The last seat that a block has declined in a group which they keep, and the ledger's depth at the first such.
    pub declined: Option<(u32, u32)>,
    /// The wall clock at the last change, which only says what to leave out first.
    pub stamp: u64,
}

/// A seat that the user has given up. Of two, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GivenUp {
    /// As for a [`Block`].
    pub stamp: u64,
    /// A seat that fell has the generation of the next,
    pub generation: u32,
    /// so it is named by the start of its join too. Releases up to 0.4.0 kept none.
    pub join: Option<[u8; 6]>,
    /// The highest generation that had been the user's by then. That is another if a later seat had fallen.
    pub highest: u32,
    /// Whether the group was deleted with it.
    pub is_deleted: bool,
    /// Whether the user has been invited since the deletion, or has had a seat as their own since.
    pub is_over: bool,
}

impl GivenUp {
    /// Whether this is the seat that these joins give, and the user's word on it holds.
    pub fn names(&self, generation: u32, mut joins: impl Iterator<Item = UpdateId>) -> bool {
        !self.is_over
            && self.generation == generation
            && self.join.is_none_or(|own| joins.any(|it| own == codec::prefix(&it.0)))
    }
}

impl Word {
    /// The generation of the last seat that has been the user's own.
    pub fn own_seat(&self) -> Option<u32> {
        self.accepted.max(self.vouched)
    }

    /// Whether a seat is the user's by nothing that they have done: not even by an accepted one that someone else has ended.
    pub fn is_only_given(&self) -> bool {
        self.vouched > self.accepted && (self.accepted.is_none() || self.given_up.is_some())
    }

    /// That of the last seat that was given up, if the group was deleted with it.
    pub fn deleted_seat(&self) -> Option<u32> {
        self.given_up.filter(|it| it.is_deleted).map(|it| it.generation)
    }

    /// Whether the group is deleted, and has not come back since.
    pub fn is_deleted(&self) -> bool {
        self.given_up.is_some_and(|it| it.is_deleted && !it.is_over)
    }

    /// Whether a seat of this generation can only have come after the one that was given up.
    pub fn is_later(&self, generation: u32) -> bool {
        self.given_up.is_none_or(|it| it.highest < generation)
    }

    /// The user leaves a seat, or deletes the group in it. That ends all that they had said of the group.
    pub fn give_up(&mut self, unix_s: u64, (generation, join): (u32, UpdateId), is_deleted: bool) {
        let last = self.given_up.map(|it| Block { stamp: it.stamp, ..Block::default() });
        let (stamp, join) =
            (Block::stamp_after(last.as_ref(), unix_s), Some(codec::prefix(&join.0)));
        let highest = self
            .own_seat()
            .max(self.given_up.map(|it| it.highest))
            .map_or(generation, |it| it.max(generation));
        if is_deleted {
            *self = Word::default();
        }
        self.given_up =
            Some(GivenUp { stamp, generation, join, highest, is_deleted, is_over: false });
    }

    /// Both words together, in whichever order they come. One that knows of a later deletion overrules the
    /// other's seats up to that one.
    pub fn merge(self, other: Word) -> Word {
        let (earlier, later) =
            if self.given_up < other.given_up { (self, other) } else { (other, self) };
        let act = |it: Word| it.given_up.map(|it| GivenUp { is_over: false, ..it });
        let holds = |&seat: &u32| {
            act(earlier) == act(later) || later.deleted_seat().is_none() || later.is_later(seat)
        };
        Word {
            accepted: later.accepted.max(earlier.accepted.filter(holds)),
            vouched: later.vouched.max(earlier.vouched.filter(holds)),
            given_up: later.given_up,
            declined: later.declined.max(earlier.declined.filter(|it| holds(&it.0))),
            stamp: later.stamp.max(earlier.stamp),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deletion_overrules_what_was_accepted_before_it_and_not_what_was_accepted_after() {
        let before = Word { accepted: Some(0), ..Word::default() };
        let mut deleted = before;
        deleted.give_up(9, (0, UpdateId([1; _])), true);
        let after = Word { accepted: Some(0), ..deleted };
        for (earlier, later) in [(before, deleted), (deleted, after), (before, after)] {
            assert_eq!([earlier.merge(later), later.merge(earlier)], [later; 2]);
        }
    }

    #[test]
    fn a_deletion_overrules_a_later_seat_that_had_fallen() {
        let before = Word { vouched: Some(1), ..Word::default() };
        let mut deleted = before;
        deleted.give_up(9, (0, UpdateId([1; _])), true);
        assert_eq!(deleted.merge(before), deleted);
    }

    #[test]
    fn a_seat_that_fell_does_not_name_the_next() {
        let (mut word, [fallen, next]) = (Word::default(), [1, 2].map(|it| UpdateId([it; _])));
        word.give_up(9, (0, fallen), true);
        let names = |join| word.given_up.unwrap().names(0, [join].into_iter());
        assert_eq!([fallen, next].map(names), [true, false]);
    }
}
