//! Whether a message was written after its sender's removal.

use super::Book;
use crate::{
    api::{MAX_MEMBERS, SeatState},
    ids::{Number, PersonId},
    ledger::update::{Action, Cause, SignedUpdate},
    records::Records,
};

impl Book {
    /// Whether a message comes from someone without a seat, and nobody vouches that it was written in time.
    ///
    /// A removal vouches for what it had seen. It can name numbers that have yet to be used, so that counts only
    /// while its author has a seat to answer with. Any other member vouches by saying that the message `is_in_time`,
    /// so what has counted for one member counts for all. But a thief may write to one who has not heard, so a removal
    /// for cause outweighs that, unless the sender has been invited back, and its author is none of the message's `readers`.
    /// So does any reader's removal, if the device has been started anew since that last heard from it.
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
        let is_of_unseen_run = |removal: &SignedUpdate| {
            readers.binary_search(&removal.author).is_ok()
                && matches!(&removal.action, Action::Remove { seen, .. }
                    if !seen.is_empty() && seen.iter().all(|it| it.run != number.run))
        };
        let is_back = self.seats().get(sender).is_some_and(|it| generation < it.generation);
        let is_vouched_for = |generation| {
            let (by_members, by_others): (Vec<_>, Vec<_>) = self
                .all_removals(records, sender, generation)
                .take(MAX_MEMBERS)
                .partition(|it| self.seats().clears(it.author));
            let is_gainsaid = by_members.iter().chain(&by_others).any(|it| {
                it.author != sender
                    && (it.cause().is_some_and(Cause::is_grave) || is_of_unseen_run(it))
                    && (!is_back || readers.binary_search(&it.author).is_ok())
            });
            let has_witness = is_in_time || self.has_handed_on_alone(sender, readers);
            by_members.iter().any(has_seen)
                || is_in_time && !is_gainsaid
                || has_witness && by_members.is_empty() && by_others.iter().any(has_seen)
        };
        match self.seats().get(sender) {
            Some(seat) if generation < seat.generation => !is_vouched_for(generation),
            Some(seat) if seat.state == SeatState::Standing => {
                !self.seats().clears(sender) || self.is_in_question(sender)
            }
            Some(seat) if self.lacks_removal(records, sender, seat.generation) => !is_in_time,
            Some(seat) if seat.state == SeatState::Overturned => {
                !is_in_time || self.came_by_distrusted(sender) || !is_vouched_for(seat.generation)
            }
            Some(seat) => !is_vouched_for(seat.generation),
            None => !self.newcomers.contains_key(&sender),
        }
    }

    /// Whether anyone on the line of invitations from a member to this person is out for cause, or there is no such line.
    fn came_by_distrusted(&self, person: PersonId) -> bool {
        let seats = self.seats();
        let is_suspect =
            |it| self.is_revoked(it) || seats.unanswered_cause(it).is_some_and(Cause::is_grave);
        let inviter =
            |&it: &PersonId| seats.get(it).map(|seat| seat.inviter).filter(|&by| by != it);
        let line = std::iter::successors(Some(person), inviter).take_while(|&it| !seats.clears(it));
        line.enumerate().any(|(steps, it)| steps >= MAX_MEMBERS || is_suspect(it))
    }

    /// Whether a message is for one reader, who is the only member, and was invited by its sender. Nobody else can
    /// vouch for it, and nobody else can be misled.
    fn has_handed_on_alone(&self, sender: PersonId, readers: &[PersonId]) -> bool {
        let &[heir] = self.seats().standing() else { return false };
        readers.len() == 2 && self.seats().get(heir).is_some_and(|it| it.inviter == sender)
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
