//! The waiting list: those whom one tap lets in together.
//!
//! They were invited in good order, and are out only because someone removed their inviter without having
//! seen that. Whoever may be a thief or a thief's guest is on no list, where a user would overlook them.
//! They can still be invited singly.
//!
//! The list is this node's advice to its user, and no part of what members must agree on.

use super::{
    Ledger,
    graph::Meter,
    seats::Outcome,
    update::{Cause, SignedUpdate},
};
use crate::{api::SeatState, ids::PersonId};

impl Ledger {
    /// The seats of those who wait, as far as the updates in memory show, in order of ID.
    pub fn waiting(&self, me: PersonId) -> Vec<(PersonId, u32)> {
        let overturned = self.seats.all().filter(|(_, seat)| seat.state == SeatState::Overturned);
        let mut seats = Vec::from_iter(overturned.map(|(person, seat)| (person, seat.generation)));
        if seats.is_empty() {
            return seats;
        }
        let is_for_cause = |person, at: usize| {
            self.graph.entries[at].update.cause() != Some(Cause::Ordinary)
                || self.is_distrusted(person)
        };
        // A look at the group is nobody's work on the ledger.
        let invited = self.seats.overturned_unless(is_for_cause, &Meter::default());
        seats.retain(|seat| invited.contains(seat) && !self.has_removal_to_heed(me, *seat));
        seats
    }

    /// Whether this person has been removed for cause, and has not been let in since.
    pub fn is_distrusted(&self, person: PersonId) -> bool {
        self.seats.unanswered_cause(person) == Some(Cause::Distrust) || self.is_revoked(person)
    }

    /// Whether a tap would undo a removal that nobody has meant to undo, or that can't be looked into.
    fn has_removal_to_heed(&self, me: PersonId, (person, generation): (PersonId, u32)) -> bool {
        let is_to_be_heeded = |it: &SignedUpdate| {
            it.cause() != Some(Cause::Ordinary) || it.author == me || self.is_sound(it)
        };
        let mut last = generation.checked_sub(1).map(|it| self.removals(person, it).peekable());
        let mut unanswered = self.seats.unanswered(person).map(|it| &self.graph.entries[it.at]);
        last.as_mut().is_some_and(|it| it.peek().is_none() || it.any(is_to_be_heeded))
            || unanswered.any(|it| is_to_be_heeded(&it.update))
            || self.seats.is_unwanted(person)
    }

    /// Whether an update's author was rightly invited, and every removal of that seat had seen it.
    fn is_sound(&self, update: &SignedUpdate) -> bool {
        let Some(join) = update.under else { return true };
        let generation = self.seats.generation_by(update.author, join);
        let mut removals = generation.into_iter().flat_map(|it| self.removals(update.author, it));
        self.seats.outcome(update.author, join) != Outcome::Void
            && removals.all(|it| self.follows(it.id(), update.id()))
    }
}
