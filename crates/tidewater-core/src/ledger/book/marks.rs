//! Whether a message was written after its sender's removal.

use super::Book;
use crate::{
    api::{MAX_MEMBERS, SeatState},
    ids::{Number, PersonId},
    ledger::update::{Action, Cause, SignedUpdate},
    records::Records,
};

/// What a member other than its sender says of a message.
#[derive(Clone, Copy, PartialEq)]
pub enum Word {
    /// Nothing.
    None,
    /// Nothing, and no member is left who could.
    Impossible,
    /// That it came in time.
    Unaware,
    /// That too, having held it against the dates of its sender's removals.
    Aware,
}

impl Book {
    /// Whether a message comes from someone without a seat, and nobody vouches that it was written in time.
    ///
    /// A removal vouches for what it had seen. It can name numbers that have yet to be used, so that counts only
    /// while its author has a seat to answer with. Any other member vouches by its `word`, so what has counted for one
    /// member counts for all. If a removal [disputes](Book::disputes) the message, that member has to know of it.
    pub fn is_after_removal(
        &self,
        records: &Records,
        (sender, generation, number): (PersonId, u32, Number),
        (word, readers): (Word, &[PersonId]),
    ) -> bool {
        let is_in_time = matches!(word, Word::Unaware | Word::Aware);
        let has_seen = |removal: &SignedUpdate| removal.has_seen(number);
        let is_vouched_for = |generation| {
            let (by_members, by_others): (Vec<_>, Vec<_>) = self
                .all_removals(records, sender, generation)
                .take(MAX_MEMBERS)
                .partition(|it| self.seats().clears(it.author));
            let is_gainsaid = by_members.iter().chain(&by_others).any(|it| {
                self.disputes(it, (sender, generation, number), readers)
                    && (word != Word::Aware || it.trusts_until().is_none())
            });
            let has_witness =
                is_in_time || word == Word::Impossible || self.has_handed_on_alone(sender, readers);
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

    /// Whether a removal outweighs the word of a member who has not heard of it, to whom a thief may have written.
    ///
    /// One for cause does, unless the sender has been invited back, and its author is none of the message's `readers`.
    /// So does any reader's, if the device has been started anew since that last heard from it.
    pub fn disputes(
        &self,
        removal: &SignedUpdate,
        (sender, generation, number): (PersonId, u32, Number),
        readers: &[PersonId],
    ) -> bool {
        let is_back = || self.seats().get(sender).is_some_and(|it| generation < it.generation);
        removal.suspects(number)
            && (readers.binary_search(&removal.author).is_ok()
                || removal.cause().is_some_and(Cause::is_grave) && !is_back())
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
