//! Getting back this node's own messages, of lives that its disk has forgotten.
//!
//! What it seals next has to follow them, or readers could be shown the two in either order. So a
//! member who answers a listener says where the listener's latest runs end there, and the listening
//! goes on until those are back. They may have expired, or follow one that is lost. So it is also
//! enough that all has been fetched which that member has to give.
//!
//! They come back in their turn, so after all that came before. Behind a long backlog that takes too long.
//! The [last for each reader](super::latest::last_own) are then fetched first, and the next message follows those.
//!
//! Anyone can say that it has some. So a node that knows of no loss has the member show one such message, which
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
    /// The messages that the next one follows, though their turn has not come.
    followed: Vec<Number>,
    /// The most messages that anyone who has named those shares with this node. A member who shares
    /// more may know of a reader's last that the others have never held.
    most_shared: u64,
}

#[derive(Default)]
struct Holder {
    ends: Vec<Number>,
    /// How many messages it has said that the two share.
    shared: u64,
    /// Whether it has been asked for the last ones.
    is_asked_for_last: bool,
    /// The pulls from it that have come to their end since it first answered.
    pulls: u8,
    /// How long the node had listened when it first asked for a proof,
    challenged_after: Option<Duration>,
    /// and how often it has asked.
    challenges: u32,
    /// Whether air has been short since.
    has_met_strain: bool,
}

impl Returns {
    /// A member has answered this start.
    pub fn on_answer(&mut self, peer: PersonId, ends: &[Number], shared: u64) {
        let holder = self.holders.entry(peer).or_default();
        holder.ends = ends.iter().copied().take(tuning::LATEST_RUNS).collect();
        holder.shared = shared;
    }

    /// The next holder to ask for the last ones: whoever shares most, of those who are `far_ahead`.
    pub fn next_to_ask(&mut self, far_ahead: impl Fn(PersonId, u64) -> bool) -> Option<PersonId> {
        let unasked =
            self.holders.iter_mut().filter(|(_, it)| it.has_more() && !it.is_asked_for_last);
        let (&peer, holder) = unasked.max_by_key(|(_, it)| it.shared)?;
        holder.is_asked_for_last = far_ahead(peer, holder.shared);
        holder.is_asked_for_last.then_some(peer)
    }

    /// The next message will follow these, which are all that this holder has named.
    pub fn on_followed(&mut self, peer: PersonId, ends: Vec<Number>) {
        self.followed.extend(ends);
        self.followed.sort_unstable();
        self.followed.dedup();
        let shared = self.holders.get(&peer).map_or(0, |it| it.shared);
        self.most_shared = self.most_shared.max(shared);
    }

    /// Whether this member has answered this start.
    pub fn has_answered(&self, peer: PersonId) -> bool {
        self.holders.contains_key(&peer)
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
        for Holder { ends, shared, .. } in self.holders.values_mut() {
            let followed = if *shared <= self.most_shared { &self.followed[..] } else { &[] };
            ends.retain(|end| !followed.contains(end) && !is_back(*end));
        }
        self.holders.iter().filter(|(_, it)| it.has_more()).map(|(&peer, _)| peer).collect()
    }

    /// The holders who are due to be asked for a proof, each with a message that it claims. They are
    /// asked again, for each in turn, since one may have restarted or let a message expire.
    pub fn challenge(&mut self, waited: Duration, is_strained: bool) -> Vec<(PersonId, Number)> {
        let challenge = |(&peer, holder): (_, &mut Holder)| {
            holder.has_more().then_some(())?;
            let since = *holder.challenged_after.get_or_insert(waited);
            // Just after a start, a late answer may be the only sign.
            holder.has_met_strain |= is_strained || since >= tuning::LISTEN_LIMITS.0;
            let turn = tuning::LISTEN_LIMITS.0 * holder.challenges;
            (turn < tuning::LISTEN_LIMITS.1 && since + turn <= waited).then_some(())?;
            let end = holder.ends[holder.challenges as usize % holder.ends.len()];
            holder.challenges += 1;
            Some((peer, end))
        };
        self.holders.iter_mut().filter_map(challenge).collect()
    }

    /// Whether this peer has had as long to answer that as any member has to answer a start, or far
    /// longer if the links are bad.
    pub fn has_failed_to_prove(&self, peer: PersonId, waited: Duration) -> bool {
        let Some(holder) = self.holders.get(&peer) else { return false };
        let limit = match holder.has_met_strain {
            true => tuning::STRAINED_PROOF_LIMIT,
            false => tuning::LISTEN_LIMITS.1,
        };
        holder.challenged_after.is_some_and(|since| waited >= since + limit)
    }

    /// The listening has ended.
    pub fn clear(&mut self) {
        *self = Returns::default();
    }
}

impl Holder {
    fn has_more(&self) -> bool {
        !self.ends.is_empty() && self.pulls < tuning::PULLS_OF_OWN
    }
}
