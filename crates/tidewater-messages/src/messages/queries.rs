//! Whom a group's [roll calls](super::roll_call) ask next.
//!
//! They share one pace, and so one queue. Whichever call the user renews, the turn goes to whoever has waited longest in any.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::sealed::Receipt;
use crate::{
    api::RollCall,
    ids::{MessageId, Number, PersonId, Run},
    time::{Allowance, Instant},
    tuning,
};

/// One question to one member.
pub struct Query {
    /// The message that it is about.
    pub id: MessageId,
    /// That message's run, if it is this node's own. The receipt is for all of it.
    pub run: Option<Run>,
    /// Who is asked.
    pub person: PersonId,
    /// Whether they have yet to acknowledge it.
    pub is_awaited: bool,
}

/// A place in the queue. The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    asked_at: Option<Instant>,
    /// To show someone as missing who has the message is worse than to show an answer late.
    is_reached: bool,
}

/// A message that the user is asking about.
struct Call {
    id: MessageId,
    number: Option<Number>,
    renewed_at: Instant,
    asked_at: BTreeMap<PersonId, Instant>,
    /// Those to whom it was never sent. Their receipt for a deleted group covers its whole run all the same.
    left_out: BTreeSet<PersonId>,
    /// Those who have yet to be asked since it was renewed, each with whether they are awaited.
    due: BTreeSet<(Turn, PersonId, bool)>,
}

/// One group's queue.
pub struct Queries {
    /// The last to be renewed is first.
    calls: VecDeque<Call>,
    pace: Allowance,
}

impl Default for Queries {
    fn default() -> Queries {
        let pace = Allowance::per_second(tuning::ROLL_CALL_QUERIES_PER_S);
        Queries { calls: VecDeque::new(), pace }
    }
}

impl Queries {
    /// Queues those who have not answered about a message, and have not just been asked.
    pub fn renew(
        &mut self,
        now: Instant,
        (id, number): (MessageId, Option<Number>),
        known: &RollCall,
    ) {
        let earlier = self.calls.iter().position(|it| it.id == id);
        let earlier = earlier.and_then(|at| self.calls.remove(at));
        let asked_at = earlier.map(|it| it.asked_at).unwrap_or_default();
        // A query also draws out an acknowledgement that has been waiting for a heal.
        let awaited = known.awaited.iter().filter(|it| known.reached.contains(it));
        let people =
            known.missing.iter().map(|&it| (it, false)).chain(awaited.map(|&it| (it, true)));
        let queued = |(person, is_reached)| {
            let turn = Turn { asked_at: asked_at.get(&person).copied(), is_reached };
            let has_rested = turn.asked_at.is_none_or(|at| now - at >= tuning::ROLL_CALL_REST);
            has_rested.then(|| (turn, person, known.awaited.contains(&person)))
        };
        let due = people.filter_map(queued).collect();
        let left_out = known.left_out.iter().copied().collect();
        self.calls.push_front(Call { id, number, renewed_at: now, asked_at, left_out, due });
        while self.calls.len() > tuning::IDLE_ROLL_CALLS
            && self.calls.back().is_some_and(|it| now - it.renewed_at >= tuning::RECEIPT_LIFE)
        {
            self.calls.pop_back();
        }
    }

    /// As many as the pace allows.
    pub fn take_due(&mut self, now: Instant) -> Vec<Query> {
        std::iter::from_fn(|| self.take_next(now)).collect()
    }

    fn take_next(&mut self, now: Instant) -> Option<Query> {
        let waiting = self.calls.iter_mut().filter_map(|it| Some((it.due.first()?.0, it)));
        let (_, call) = waiting.min_by_key(|it| it.0).filter(|_| self.pace.take(now))?;
        let (_, person, is_awaited) = call.due.pop_first()?;
        call.asked_at.insert(person, now);
        Some(Query { id: call.id, run: call.number.map(|it| it.run), person, is_awaited })
    }

    /// The messages that are called and that a receipt names, if its holder has been asked about any.
    pub fn answered_by(&self, receipt: &Receipt) -> impl Iterator<Item = MessageId> {
        let was_asked = self.calls.iter().any(|it| it.asked_at.contains_key(&receipt.holder));
        let is_named = move |Call { number, left_out, .. }: &&Call| {
            was_asked
                && !left_out.contains(&receipt.holder)
                && number
                    .is_some_and(|it| it.run == receipt.run && receipt.counts.contains(it.count))
        };
        self.calls.iter().filter(is_named).map(|it| it.id)
    }
}
