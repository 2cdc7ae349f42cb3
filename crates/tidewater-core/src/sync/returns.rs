//! Getting back this node's own messages, of lives that its disk has forgotten.
//!
//! What it seals next has to follow them, or readers could be shown the two in either order. So a
//! member who answers a listener says where the listener's latest runs end there, and the listening
//! goes on until those are back. They may have expired, or follow one that is lost. So it is also
//! enough that all has been fetched which that member has to give.
//!
//! Anyone can say that. So a node that knows of no loss has the member show one such message, which
//! bears its own signature. That puts it in doubt, and without that it waits only for a while.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    ids::{Number, PersonId},
    tuning,
};

/// What one group's listening has yet to get back.
#[derive(Default)]
pub struct Returns {
    holders: BTreeMap<PersonId, Holder>,
}

#[derive(Default)]
struct Holder {
    ends: Vec<Number>,
    /// The pulls from it that have come to their end since it first answered.
    pulls: u8,
    /// How long the node had listened when it asked for a proof.
    challenged_after: Option<Duration>,
}

impl Returns {
    /// A member has answered this start.
    pub fn on_answer(&mut self, peer: PersonId, ends: &[Number]) {
        self.holders.entry(peer).or_default().ends =
            ends.iter().copied().take(tuning::LATEST_RUNS).collect();
    }

    /// A pull from this peer has come to its end. One that was given up for silence has not.
    pub fn on_pulled(&mut self, peer: PersonId) {
        self.holders.entry(peer).and_modify(|it| it.pulls = it.pulls.saturating_add(1));
    }

    /// Whether this peer has messages of this node's that are still to come.
    pub fn awaits(&self, peer: PersonId) -> bool {
        self.holders.get(&peer).is_some_and(Holder::has_more)
    }

    /// All such peers, given which messages are back by now.
    pub fn holders(&mut self, is_back: impl Fn(Number) -> bool) -> Vec<PersonId> {
        self.holders.values_mut().for_each(|holder| holder.ends.retain(|&end| !is_back(end)));
        self.holders.iter().filter(|(_, it)| it.has_more()).map(|(&peer, _)| peer).collect()
    }

    /// The holders who have yet to be asked for a proof, each with the latest message that it claims.
    pub fn challenge(&mut self, waited: Duration) -> Vec<(PersonId, Number)> {
        let new = self
            .holders
            .iter_mut()
            .filter(|(_, it)| it.has_more() && it.challenged_after.is_none());
        let challenge = |(&peer, holder): (_, &mut Holder)| {
            holder.challenged_after = Some(waited);
            (peer, holder.ends[0])
        };
        new.map(challenge).collect()
    }

    /// Whether this peer has had as long to answer that as any member has to answer a start.
    pub fn has_failed_to_prove(&self, peer: PersonId, waited: Duration) -> bool {
        let since = self.holders.get(&peer).and_then(|it| it.challenged_after);
        since.is_some_and(|since| waited >= since + tuning::LISTEN_LIMITS.1)
    }

    /// The listening has ended.
    pub fn clear(&mut self) {
        self.holders.clear();
    }
}

impl Holder {
    fn has_more(&self) -> bool {
        !self.ends.is_empty() && self.pulls < tuning::PULLS_OF_OWN
    }
}
