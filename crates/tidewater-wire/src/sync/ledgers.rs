//! Which of the ledgers that peers speak of have nothing more to give.
//!
//! A digest says only that two ledgers differ, and two honest nodes may differ for good, since
//! each refuses what the other has taken. So a node remembers what it has been through.

use std::collections::VecDeque;

use crate::{
    ids::{PersonId, UpdateId},
    ledger::{Ledger, LedgerDigest},
    tuning,
};

/// A peer's ledger, as its hello gave it.
#[derive(Clone, Copy, PartialEq)]
pub struct Sighting {
    /// The peer.
    pub peer: PersonId,
    /// None if it is to be fetched whatever it is.
    pub digest: Option<LedgerDigest>,
    /// The join that the peer spoke under.
    pub seat: Option<UpdateId>,
}

/// One group's memory of ledgers.
#[derive(Default)]
pub struct Ledgers {
    /// Those of which this node's holds everything.
    contained: VecDeque<LedgerDigest>,
    /// Those that were fetched, with this node's digest afterwards. While neither has changed
    /// there is nothing more to be had.
    fetched: VecDeque<(Sighting, LedgerDigest)>,
    /// People without a seat who are halfway through a ledger, each with a member's update from it.
    bearers: VecDeque<(PersonId, UpdateId)>,
}

impl Ledgers {
    /// This node's ledger has changed: it has `grown`, or else some updates have been dropped.
    pub fn on_change(&mut self, digest: LedgerDigest, grown: bool) {
        self.contained.truncate(if grown { tuning::REMEMBERED_LEDGERS } else { 0 });
        self.contained.push_front(digest);
        // A ledger that shrinks can come back to an earlier digest, with another seat for this node.
        self.fetched.retain(|_| grown);
    }

    /// All that may be taken of a ledger has been, and that was everything if it `is_held`.
    pub fn on_fetched(&mut self, mine: &Ledger, theirs: Sighting, is_held: bool) {
        theirs.digest.filter(|_| is_held).inspect(|&digest| self.on_change(digest, true));
        // Each of a whole side has to be remembered, or they would be fetched in turn for ever.
        self.fetched.retain(|&(it, then)| then == mine.digest() && it != theirs);
        self.fetched.truncate(tuning::REMEMBERED_LEDGERS + 2 * mine.seats().all().count());
        self.fetched.push_front((theirs, mine.digest()));
    }

    /// A page from someone without a seat has had this update of a member's, which is new.
    pub fn on_news(&mut self, peer: PersonId, update: UpdateId) {
        self.bearers.retain(|it| it.0 != peer);
        self.bearers.truncate(tuning::REMEMBERED_LEDGERS);
        self.bearers.push_front((peer, update));
    }

    /// The last such update.
    pub fn news_from(&self, peer: PersonId) -> Option<UpdateId> {
        self.bearers.iter().find(|it| it.0 == peer).map(|it| it.1)
    }

    /// What was refused has to be looked at again.
    pub fn forget_fetched(&mut self) {
        self.fetched.clear();
    }

    /// Whether all that may be taken of this peer's ledger has been, and nothing has come since.
    pub fn has_just_fetched(&self, mine: &Ledger, peer: PersonId) -> bool {
        self.fetched.iter().any(|(theirs, then)| (theirs.peer, *then) == (peer, mine.digest()))
    }

    /// Whether there is nothing to be had from a ledger.
    pub fn is_exhausted(&self, me: PersonId, mine: &Ledger, theirs: Sighting) -> bool {
        // A node that is out has to look at smaller ledgers too, to learn what was refused.
        let is_contained = |digest| mine.seats().stands(me) && self.contained.contains(&digest);
        // From those who are out by both accounts, a ledger is the same whoever gives it.
        let is_anyone = theirs.seat.is_none() && !mine.seats().stands(theirs.peer);
        let is_same = |&(fetched, then): &(Sighting, LedgerDigest)| {
            let peer = if is_anyone { theirs.peer } else { fetched.peer };
            (Sighting { peer, ..fetched }, then) == (theirs, mine.digest())
        };
        theirs.digest.is_some_and(|digest| {
            digest == mine.digest() || is_contained(digest) || self.fetched.iter().any(is_same)
        })
    }
}
