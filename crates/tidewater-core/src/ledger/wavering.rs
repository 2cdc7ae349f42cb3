//! A node that is out goes by the ledger of whichever member it has last heard. Where each side of a
//! schism lists someone of the other, that would draw it to and fro for ever.

use std::collections::VecDeque;

use super::LedgerDigest;
use crate::{ids::PersonId, tuning};

/// The ledgers for which such a node has dropped updates, the latest first, and who gave each.
#[derive(Default)]
pub struct Wavering(VecDeque<(LedgerDigest, PersonId)>);

impl Wavering {
    /// It has gone by this peer's ledger.
    pub fn on_turn(&mut self, peer: PersonId, theirs: LedgerDigest) {
        self.0.truncate(tuning::REMEMBERED_LEDGERS);
        self.0.push_front((theirs, peer));
    }

    /// Begins afresh if the peer whom it last followed is down, and says so. That one may never come
    /// round, and its whole side may be gone.
    pub fn lets_go(&mut self, is_down: impl Fn(PersonId) -> bool) -> bool {
        let is_alone = self.0.front().is_some_and(|&(_, giver)| is_down(giver));
        if is_alone {
            self.0.clear();
        }
        is_alone
    }

    /// Whether it has left this ledger so often that it keeps to the one that it has, until the
    /// giver of that comes round too.
    pub fn holds_out(&self, peer: PersonId, theirs: LedgerDigest) -> bool {
        self.0.front().is_some_and(|&(last, giver)| last != theirs && giver != peer)
            && self.0.iter().filter(|it| it.0 == theirs).count() >= tuning::MOST_RETURNS
    }
}
