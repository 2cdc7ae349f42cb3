//! Which of the ledgers that peers speak of have nothing more to give.
//!
//! A digest says only that two ledgers differ, and two honest nodes may differ for good, since
//! each refuses what the other has taken. So a node remembers what it has been through.

use std::collections::{BTreeSet, VecDeque};

use crate::{
    codec,
    ids::{PersonId, UpdateId},
    ledger::{Ledger, LedgerDigest, Offer},
    tuning,
};

/// A peer's ledger, as its hello gave it.
#[derive(Clone, Copy, PartialEq)]
pub struct Sighting {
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
        self.fetched.truncate(tuning::REMEMBERED_LEDGERS);
        self.fetched.push_front((theirs, mine.digest()));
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

/// A page of the updates beyond some landmarks, from a node that speaks under `seat`.
pub fn page(ledger: &Ledger, landmarks: &[UpdateId], seat: Option<UpdateId>) -> Offer {
    let (mut updates, mut bytes) = (Vec::new(), 0);
    for update in ledger.beyond(landmarks) {
        if bytes > tuning::LEDGER_PAGE_BYTES {
            break;
        }
        bytes += codec::encode(update).len();
        updates.push(update.clone());
    }
    Offer { updates, heads: ledger.heads(), seat }
}

/// Whether an offer can be the [`page`] beyond this ledger's landmarks. That begins where the
/// ledger ends, and goes on to its own heads unless it is full.
pub fn is_page(ledger: &Ledger, offer: &Offer) -> bool {
    let offered: BTreeSet<_> = offer.updates.iter().map(|update| update.id()).collect();
    let is_at_hand = |id: UpdateId| ledger.holds(id) || offered.contains(&id);
    let bytes = || offer.updates.iter().map(|update| codec::encode(update).len()).sum::<usize>();
    offer.updates.iter().flat_map(|update| update.predecessors()).all(is_at_hand)
        && (offer.heads.iter().copied().all(is_at_hand) || bytes() > tuning::LEDGER_PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::Forked;

    #[test]
    fn an_offer_that_leaves_out_a_dropped_head_is_no_answer() {
        let Forked { group, root, left, right, .. } = Forked::new();
        let heads = vec![left.id(), right.id()];
        let offer = Offer { updates: vec![right], heads, seat: None };
        assert!(is_page(&Ledger::of(group, [&root, &left]), &offer));
        assert!(!is_page(&Ledger::of(group, [&root]), &offer));

        let size = codec::encode(&offer.updates[0]).len();
        let updates = vec![offer.updates[0].clone(); tuning::LEDGER_PAGE_BYTES / size + 1];
        assert!(is_page(&Ledger::of(group, [&root]), &Offer { updates, ..offer }));
    }
}
