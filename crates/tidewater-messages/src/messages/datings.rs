//! When another member's removal was signed, by this node's own clock.
//!
//! A removal is dated by its author's clock. If that is slow, or this node's is fast, what was saved in time seems to
//! have come [afterwards](super::afterwords). So before anything is undone its author is asked how long ago it signed,
//! which takes no wall clock. That gives the author no more say, since it chose the date.

use std::collections::BTreeMap;

use crate::{
    age::Youth,
    ids::{PersonId, UpdateId},
    ledger::update::SignedUpdate,
    records::Records,
    time::Instant,
    tuning,
};

/// One group's.
#[derive(Default)]
pub struct Datings {
    /// The removals that this node has signed in this run.
    own: BTreeMap<UpdateId, Youth>,
    open: BTreeMap<UpdateId, Inquiry>,
}

struct Inquiry {
    removal: SignedUpdate,
    /// The wall clock at its first question.
    began_unix_s: u64,
    ask_at: Instant,
    ends_at: Instant,
    /// When the removal turns out to have been signed.
    signed_unix_s: u64,
}

impl Datings {
    /// This node has just signed a removal.
    pub fn on_signed(&mut self, records: &Records, removal: UpdateId) {
        let ran = records.ran();
        if self.own.len() >= tuning::MOST_REPORTS {
            let oldest = self.own.iter().max_by_key(|it| it.1.get(ran)).map(|it| *it.0);
            oldest.inspect(|it| _ = self.own.remove(it));
        }
        self.own.insert(removal, Youth::new(ran));
    }

    /// The most seconds that can have passed since, if that was in this run.
    pub fn age_s(&self, records: &Records, removal: UpdateId) -> Option<u64> {
        self.own.get(&removal).map(|it| it.get(records.ran()).as_secs() + 1)
    }

    /// Has its author asked. Hundreds may have the same question, so they go by `rank`, a small group's worth at a time.
    pub(super) fn open(
        &mut self,
        records: &Records,
        (now, rank): (Instant, usize),
        removal: &SignedUpdate,
    ) {
        let wait = tuning::DATING_WAITS.0 * (rank / (tuning::MOST_HEARD_IN_PERSON + 1)) as u32;
        let inquiry = Inquiry {
            removal: removal.clone(),
            began_unix_s: records.unix_s.unwrap_or_default() + wait.as_secs(),
            ask_at: now + wait,
            ends_at: now + wait + tuning::DATING_WAITS.1,
            signed_unix_s: 0,
        };
        self.open.insert(removal.id(), inquiry);
    }

    pub(super) fn is_open(&self, removal: UpdateId) -> bool {
        self.open.contains_key(&removal)
    }

    /// Whether something counts that may be undone in a moment.
    pub fn is_any_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.open.values().map(|it| it.ask_at.min(it.ends_at)).min()
    }

    /// Whom to ask now, and about which removal.
    pub fn take_questions(&mut self, now: Instant) -> Vec<(PersonId, UpdateId)> {
        let due = self.open.iter_mut().filter(|it| it.1.ask_at <= now);
        let ask = |(&id, it): (&UpdateId, &mut Inquiry)| {
            it.ask_at = now + tuning::DATING_WAITS.0;
            (it.removal.author, id)
        };
        due.map(ask).collect()
    }

    /// An answer counts only if this node's clock has been steady since the signing. Otherwise a message that came
    /// later could have an earlier time.
    pub fn on_answer(
        &mut self,
        (now, steady_since): (Instant, u64),
        peer: PersonId,
        (removal, age_s): (UpdateId, Option<u64>),
    ) {
        if let Some(it) = self.open.get_mut(&removal).filter(|it| it.removal.author == peer) {
            let signed = age_s.and_then(|age_s| it.began_unix_s.checked_sub(age_s));
            it.signed_unix_s = signed.filter(|&it| it >= steady_since).unwrap_or_default();
            it.ends_at = now;
        }
    }

    /// The removals whose authors have answered or had their time, each with the earliest that it was signed.
    pub(super) fn take_ended(&mut self, now: Instant) -> Vec<(SignedUpdate, u64)> {
        let ended = self.open.extract_if(.., |_, it| it.ends_at <= now);
        ended.map(|(_, it)| (it.removal, it.signed_unix_s)).collect()
    }
}
