//! The waiting list: those whom one tap lets in together.
//!
//! They were invited in good order, and are out only because someone removed their inviter without having
//! seen that. Whoever may be a thief or a thief's guest is on no list, where a user would overlook them.
//! They can still be invited singly.
//!
//! The list is this node's advice to its user, and no part of what members must agree on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    graph::Meter,
    seats::Outcome,
    update::{Cause, SignedUpdate},
};
use crate::{api::SeatState, ids::PersonId};

/// One that does not hold, so that no member stands behind its guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Invitation {
    /// The inviter, and the generation of the seat that they acted under.
    pub by: (PersonId, u32),
    /// Whom it names.
    pub guest: PersonId,
}

/// The invitations by which these `guests` came, and their inviters, and so on.
pub(super) fn leading_to(
    mut all: BTreeSet<Invitation>,
    guests: impl Iterator<Item = PersonId>,
) -> BTreeSet<Invitation> {
    let line = reach(guests, all.iter().map(|it| (it.guest, it.by.0)));
    all.retain(|it| line.contains(&it.guest));
    all
}

/// The `first`, and all to whom any number of `steps` lead from them.
fn reach(
    first: impl Iterator<Item = PersonId>,
    steps: impl Iterator<Item = (PersonId, PersonId)>,
) -> BTreeSet<PersonId> {
    let mut next = BTreeMap::<_, Vec<_>>::new();
    steps.for_each(|(from, to)| next.entry(from).or_default().push(to));
    let (mut open, mut reached) = (Vec::from_iter(first), BTreeSet::new());
    while let Some(person) = open.pop() {
        reached.insert(person);
        open.extend(next.remove(&person).into_iter().flatten());
    }
    reached
}

impl Ledger {
    /// Those who came by these invitations through someone who is removed for cause or `is_lost`, at
    /// whatever distance.
    pub(super) fn brought_by_distrusted(
        &self,
        all: &BTreeSet<Invitation>,
        is_lost: impl Fn(PersonId) -> bool,
    ) -> BTreeSet<PersonId> {
        let is_distrusted = |&(person, generation): &(PersonId, u32)| {
            is_lost(person)
                || self.is_distrusted(person)
                || self.removals(person, generation).any(|it| it.cause() != Some(Cause::Ordinary))
        };
        let mut inviters = BTreeSet::from_iter(all.iter().map(|it| it.by));
        inviters.retain(is_distrusted);
        let first = all.iter().filter(|it| inviters.contains(&it.by)).map(|it| it.guest);
        reach(first, all.iter().map(|it| (it.by.0, it.guest)))
    }

    /// The seats that are open to a tap, whoever brought their people, as far as the updates in memory show.
    pub(super) fn waiting(&self, me: PersonId) -> Vec<(PersonId, u32)> {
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

    /// Whether a removal for cause would say more of someone who has no seat than the ledger does.
    pub fn is_out_without_cause(&self, person: PersonId) -> bool {
        !self.is_distrusted(person)
            && (self.seats.get(person).is_some_and(|it| it.state == SeatState::Overturned)
                || self.seats.unanswered_cause(person).is_some())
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
