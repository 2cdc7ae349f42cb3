//! Whether a message was written after its sender's removal.

use super::Book;
use crate::{
    api::{MAX_MEMBERS, SeatState},
    ids::{Number, PersonId},
    ledger::update::{Action, SignedUpdate},
    records::Records,
};

impl Book {
    /// Whether a message comes from someone without a seat, and no removal of them had seen it.
    ///
    /// A removal can name numbers that have yet to be used, so its word counts only while its author
    /// has a seat to answer with. If none has, as when the sender has left, it also takes a member's
    /// word that the message `is_in_time`. That is all there is while the removal has yet to be fetched.
    pub fn is_after_removal(
        &self,
        records: &Records,
        (sender, generation, number): (PersonId, u32, Number),
        (is_in_time, readers): (bool, &[PersonId]),
    ) -> bool {
        let has_seen = |removal: &SignedUpdate| match &removal.action {
            Action::Remove { seen, .. } => {
                seen.iter().any(|s| s.run == number.run && s.count >= number.count)
            }
            _ => false,
        };
        let is_vouched_for = |generation| {
            let (by_members, by_others): (Vec<_>, Vec<_>) = self
                .all_removals(records, sender, generation)
                .take(MAX_MEMBERS)
                .partition(|it| self.seats().clears(it.author));
            let by_holder = by_members.is_empty() && is_in_time;
            by_members.iter().any(has_seen) || by_holder && by_others.iter().any(has_seen)
        };
        match self.seats().get(sender) {
            Some(seat) if generation < seat.generation => {
                // A remover who joined later has seen nothing, so a holder's word is all that there is.
                let mut removals = self.all_removals(records, sender, generation).take(MAX_MEMBERS);
                !(is_vouched_for(generation)
                    || is_in_time && removals.all(|it| readers.binary_search(&it.author).is_err()))
            }
            Some(seat) if seat.state == SeatState::Standing => {
                !self.seats().clears(sender) || self.is_in_question(sender)
            }
            Some(seat) if self.lacks_removal(records, sender, seat.generation) => !is_in_time,
            Some(seat) => !is_vouched_for(seat.generation),
            None => !self.newcomers.contains_key(&sender),
        }
    }

    /// Whether a seat has ended in a part of the past that is not on the disk.
    fn lacks_removal(&self, records: &Records, person: PersonId, generation: u32) -> bool {
        self.origin() > 0
            && self.seats.has_ended(person, generation)
            && self.all_removals(records, person, generation).next().is_none()
    }

    /// What the removals of the seat that a message was written in had seen: those by members, if any.
    pub fn runs_seen(
        &self,
        records: &Records,
        sender: PersonId,
        generation: u32,
    ) -> Vec<Vec<Number>> {
        let Some(seat) = self.seats().get(sender) else { return Vec::new() };
        let removals = self.all_removals(records, sender, generation.min(seat.generation));
        let (by_members, by_others): (Vec<_>, Vec<_>) =
            removals.take(MAX_MEMBERS).partition(|it| self.seats().clears(it.author));
        let seen = |removal: SignedUpdate| match &removal.action {
            Action::Remove { seen, .. } => Some(seen.clone()),
            _ => None,
        };
        let removals = if by_members.is_empty() { by_others } else { by_members };
        removals.into_iter().filter_map(seen).collect()
    }
}
