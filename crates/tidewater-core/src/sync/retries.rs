//! Whether a draft with a retry key is a message that has yet to come back.
//!
//! Behind a long backlog, a node that has lost its disk [goes on](super::returns) with only the last of its
//! own messages. A retry of an earlier one would be sealed again, for whoever has joined since. So until they
//! are all back, a holder is first asked for each such draft's ID. That takes a round trip, and not the backlog.
//!
//! That a later joiner has none proves nothing. So only those are asked who share all that is missing, as far
//! as counts can tell. The measure is the holder who shared most when the node went on.

use std::collections::BTreeMap;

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
    /// The holder who shared most messages with this node, and how many.
    best: Option<(PersonId, u64)>,
    holders: BTreeMap<PersonId, Holder>,
    /// The draft that waits for an answer, and until when.
    awaited: Option<(MessageId, Instant)>,
    /// The last that a holder had nothing for.
    new: Option<MessageId>,
}

/// Someone who may have them.
#[derive(Default)]
struct Holder {
    /// How many messages it shared with this node when it answered the listening, if it has.
    shared_then: Option<u64>,
    /// The same in its last hello, which counts all that has been written since.
    shared_now: u64,
    /// Whether it has not given what it had named.
    has_failed: bool,
}

/// Why a member is taken to have all that is missing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ground {
    /// Whatever the best holder shared beyond it is here already.
    Level,
    /// It has as many by now, and reads as many of those that are here.
    CaughtUp,
}

impl Retries {
    /// The node goes on before these have had their turn.
    pub fn on_gap(&mut self, ends: &[Number], holders: Vec<(PersonId, u64)>) {
        self.ends.extend(ends);
        self.ends.sort_unstable();
        self.ends.dedup();
        self.best = holders.iter().copied().chain(self.best).max_by_key(|it| it.1);
        for (peer, shared) in holders {
            self.holders.entry(peer).or_default().shared_then = Some(shared);
        }
    }

    /// A member has said how many messages the two share.
    pub fn on_hello(&mut self, peer: PersonId, shared: u64) {
        if !self.ends.is_empty() {
            self.holders.entry(peer).or_default().shared_now = shared;
        }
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
        let has_holder = self.holders.values().any(|it| !it.has_failed);
        (!self.ends.is_empty() && has_holder).then_some(())?;
        let id = next().filter(|&it| Some(it) != self.new)?;
        let until = awaited.filter(|it| it.0 == id).map(|it| it.1);
        if until.is_some_and(|it| it <= now) {
            *self = Retries::default();
            return None;
        }
        self.awaited = Some((id, until.unwrap_or(now + tuning::STRAINED_PROOF_LIMIT)));
        Some(id)
    }

    /// Who may be asked, given how many of the messages that are here each person reads.
    pub fn holders(&self, held_for: impl Fn(PersonId) -> u64) -> Vec<(PersonId, Ground)> {
        let Some((best, most)) = self.best else { return Vec::new() };
        let held_for_best = held_for(best);
        let judge = |(&peer, it): (&PersonId, &Holder)| {
            let unread = held_for_best.saturating_sub(held_for(peer));
            if it.shared_then.is_some_and(|shared| shared.saturating_add(unread) >= most) {
                return Some((peer, Ground::Level));
            }
            (unread == 0 && it.shared_now >= most).then_some((peer, Ground::CaughtUp))
        };
        self.holders.iter().filter(|(_, it)| !it.has_failed).filter_map(judge).collect()
    }

    /// Whether a draft waits for an answer about this ID.
    pub fn awaits(&self, id: MessageId) -> bool {
        self.awaited.is_some_and(|it| it.0 == id)
    }

    /// A holder has answered. One that has not given what it has named is asked no more.
    pub fn on_answer(&mut self, holder: PersonId, id: MessageId, has_given_all: bool) {
        if !has_given_all {
            self.holders.entry(holder).and_modify(|it| it.has_failed = true);
        } else if self.awaits(id) {
            self.new = Some(id);
        }
    }

    /// When the draft that waits is sealed after all.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.awaited.map(|it| it.1).filter(|&it| now < it)
    }
}
