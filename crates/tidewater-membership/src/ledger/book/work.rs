//! Who pays for the work of judging ledgers.

use super::LedgerStore;
use crate::{
    ids::PersonId,
    ledger::{Offer, update::SignedUpdate},
    time::Instant,
    tuning,
};

impl LedgerStore {
    /// The steps of all work on it since it was loaded.
    pub fn steps(&self) -> u64 {
        self.graph().meter.read()
    }

    /// Counts the work of checking a page among the [steps](Self::steps). A certificate comes with
    /// each notice.
    pub(super) fn count_signatures(&self, page: &Offer) {
        let count = |it: &SignedUpdate| 1 + it.profiles().count() + 2 * it.notices().count();
        let signatures: usize = page.updates.iter().map(count).sum();
        self.graph().meter.add(signatures * tuning::STEPS_PER_SIGNATURE);
    }

    /// Who pays for the work on a peer's offers. Anyone can make up keys, and a node that is out
    /// rebuilds its ledger for each offer, so only between members has each peer its own account.
    pub(super) fn account(&self, me: PersonId, peer: PersonId) -> PersonId {
        if self.seats().stands(me) && self.seats().clears(peer) { peer } else { me }
    }

    /// Whether this peer's offers are not looked at just now, because they have cost too much.
    pub fn puts_off(&self, now: Instant, me: PersonId, peer: PersonId) -> bool {
        self.is_overworked(now, self.account(me, peer))
    }

    /// The offer that a ledger has just been unfolded for is looked at whatever that has cost. Or the
    /// ledger would be folded again, and the next try would cost the same.
    pub(super) fn is_overworked(&self, now: Instant, account: PersonId) -> bool {
        self.work.owed(now, account) >= tuning::WORK_RATION.at_once
            && self.unfolded_for != Some((now, account))
    }

    /// Does some work and charges it to an account, unless that is overdrawn.
    pub(super) fn metered<T>(
        &mut self,
        now: Instant,
        account: PersonId,
        work: impl FnOnce(&mut LedgerStore) -> T,
    ) -> Option<T> {
        (!self.is_overworked(now, account)).then_some(())?;
        let meter = self.ledger.graph().meter.clone();
        let began = meter.read();
        let result = work(self);
        self.work.charge(now, account, meter.read() - began);
        Some(result)
    }
}
