//! Each seat's [cut](crate::ledger::cuts), from the updates in memory and those that have been folded away.

use std::collections::BTreeSet;

use super::{Before, LedgerStore};
use crate::{
    api::SeatState,
    ids::PersonId,
    ledger::{cuts::Cut, update::SignedUpdate},
    records::Records,
};

/// Whose cuts may have changed.
#[derive(Default, PartialEq)]
pub struct Recut {
    /// These people's.
    pub people: BTreeSet<PersonId>,
    /// Anyone's: more or less of the ledger's past is here, or someone's word has stopped counting.
    pub is_anyones: bool,
}

impl LedgerStore {
    /// Which of someone's messages count, of those that say that they were written in the seat of this generation.
    pub fn cut_of(&self, records: &Records, sender: PersonId, generation: u32) -> Cut {
        match self.seats().get(sender) {
            None => Cut::of_member(self.newcomers.contains_key(&sender)),
            Some(seat) if seat.state == SeatState::Standing && generation >= seat.generation => {
                Cut::of_member(self.seats().clears(sender) && !self.is_in_question(sender))
            }
            Some(latest) => {
                let seat = (sender, generation.min(latest.generation));
                let removals = Vec::from_iter(self.all_removals(records, seat.0, seat.1));
                self.cut(seat, &removals, &self.history.extents(records, seat))
            }
        }
    }

    /// Whether a seat has ended, and all that its cut follows from is on the disk.
    pub fn knows_end_of(&self, records: &Records, (person, generation): (PersonId, u32)) -> bool {
        let is_in_lacking_past = || {
            self.origin() > 0
                && self.seats().has_ended(person, generation)
                && self.all_removals(records, person, generation).next().is_none()
        };
        let has_ended =
            |it: super::Seat| it.state != SeatState::Standing || generation < it.generation;
        self.seats().get(person).is_some_and(has_ended) && !is_in_lacking_past()
    }

    /// Notes whose cuts a change has touched, which has brought `new` updates, and perhaps `has_dropped` some.
    pub(super) fn note_recut(&mut self, before: &Before, new: &[SignedUpdate], has_dropped: bool) {
        let seats = self.ledger.seats();
        let unseated = before.standing.iter().copied().filter(|&it| !seats.stands(it));
        let moved = BTreeSet::from_iter(unseated.chain(new.iter().flat_map(|it| it.concerns())));
        // The word of someone who is neither cleared nor removed hangs on a line of invitations, which any seat may be on.
        let is_overturned = |&it| seats.get(it).is_some_and(|it| it.state == SeatState::Overturned);
        let may_move_a_line = !moved.is_empty()
            && (!seats.overturned.is_empty()
                || moved.iter().any(is_overturned)
                || !seats.doubts_none_but(None));
        self.recut.is_anyones |=
            has_dropped || may_move_a_line || new.iter().any(|it| it.is_for_cause());
        let extended = new.iter().flat_map(|it| it.extents()).map(|it| it.seat.0);
        self.recut.people.extend(moved.into_iter().chain(extended));
    }
}
