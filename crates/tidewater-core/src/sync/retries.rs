//! Whether a draft with a retry key is a message that has yet to come back.
//!
//! Behind a long backlog, a node that has lost its disk [goes on](super::returns) with only the last of its
//! own messages. A retry of an earlier one would be sealed again, for whoever has joined since. So until they
//! are all back, a holder is first asked for each such draft's ID. That takes a round trip, and not the backlog.

use crate::{
    ids::{MessageId, Number, PersonId},
    time::Instant,
    tuning,
};

/// One group's, in this run. After a restart the listening finds out anew what is missing.
#[derive(Default)]
pub struct Retries {
    /// The last of this node's own, which have yet to have their turn. All earlier ones have it first.
    ends: Vec<Number>,
    /// Whom to ask, the best first.
    holders: Vec<PersonId>,
    /// The draft that waits for an answer, and until when.
    awaited: Option<(MessageId, Instant)>,
    /// The last that a holder had nothing for.
    new: Option<MessageId>,
}

impl Retries {
    /// The node goes on before these have had their turn.
    pub fn on_gap(&mut self, ends: &[Number], holders: Vec<PersonId>) {
        self.ends.extend(ends);
        self.ends.sort_unstable();
        self.ends.dedup();
        self.holders = holders;
    }

    /// The ID that the next draft has to wait for, given which messages are back, and that draft's if it has a key.
    /// Once one has waited in vain, none does.
    pub fn poll(
        &mut self,
        now: Instant,
        is_back: impl Fn(Number) -> bool,
        next: impl FnOnce() -> Option<MessageId>,
    ) -> Option<MessageId> {
        let awaited = self.awaited.take();
        self.ends.retain(|&it| !is_back(it));
        (!self.ends.is_empty() && !self.holders.is_empty()).then_some(())?;
        let id = next().filter(|&it| Some(it) != self.new)?;
        let until = awaited.filter(|it| it.0 == id).map(|it| it.1);
        if until.is_some_and(|it| it <= now) {
            *self = Retries::default();
            return None;
        }
        self.awaited = Some((id, until.unwrap_or(now + tuning::STRAINED_PROOF_LIMIT)));
        Some(id)
    }

    pub fn holders(&self) -> &[PersonId] {
        &self.holders
    }

    /// A holder has answered. One that has not given what it has named is asked no more.
    pub fn on_answer(&mut self, holder: PersonId, id: MessageId, has_given_all: bool) {
        if !has_given_all {
            self.holders.retain(|&it| it != holder);
        } else if self.awaited.is_some_and(|it| it.0 == id) {
            self.new = Some(id);
        }
    }

    /// When the draft that waits is sealed after all.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.awaited.map(|it| it.1).filter(|&it| now < it)
    }
}
