//! Updates that no member vouches for, and that would change who is in the group.
//!
//! They are by people who had been removed here, without cause. That is how the other side of a split
//! looks, if the two have nobody in common. It is also how a grudge looks. So a user decides.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Ledger,
    book::LedgerStore,
    settings::Setting,
    update::{Action, Cause, SignedUpdate, Update},
};
use crate::{
    api::OtherSide,
    codec,
    ids::{PersonId, UpdateId},
    records::Records,
};

/// Such updates, and the question that they raise.
pub struct MergeRequest {
    /// What the user is asked.
    pub question: OtherSide,
    /// Each after its predecessors.
    pub updates: Vec<SignedUpdate>,
    /// The updates of this node's ledger that they follow.
    anchors: Vec<UpdateId>,
    /// What the updates weigh.
    pub weight: u64,
    /// The ledger that they are from, and its members.
    pub ledger: super::LedgerDigest,
    /// The members of that ledger.
    pub standing: Vec<PersonId>,
}

impl MergeRequest {
    /// Whether some member has taken its updates since, or has shut out one of their authors. Or whether this
    /// node has dropped what they follow, so that a yes could take nothing.
    pub fn is_moot(&self, records: &Records, book: &LedgerStore) -> bool {
        let OtherSide { authors, adds, removes, .. } = &self.question;
        removes.is_empty() && adds.iter().all(|&it| book.seats().stands(it))
            || authors.iter().any(|&it| book.is_distrusted(it))
            || !book.has_all(records, &self.anchors)
            || self.updates.iter().rev().all(|it| book.has_all(records, &[it.id()]))
    }
}

impl LedgerStore {
    /// What a user is to be asked about a peer's ledger that has been refused. If that peer `is_parted`,
    /// an admin's word can also make good what it did without the right to.
    pub fn merge_request(
        &self,
        records: &Records,
        (from, is_parted): (PersonId, bool),
        theirs: &Ledger,
    ) -> Option<MergeRequest> {
        self.has_all(records, &[theirs.graph().entries.first()?.id]).then_some(())?;
        let new = Vec::from_iter(theirs.listed().filter(|it| !self.has_all(records, &[it.0])));
        let is_bound = |update: &Update| {
            let seat = update.under.and_then(|it| theirs.seats().generation_by(update.author, it));
            let mut removals =
                seat.into_iter().flat_map(|it| self.all_removals(records, update.author, it));
            removals.any(|it| it.cause().is_some_and(Cause::binds))
        };
        let is_under_admins = |it| self.seats().stands(it) && !(is_parted && it == from);
        let new = self.left_to_user(&new, is_under_admins, is_bound);
        let [adds, removes] = self.effect_of(&new, theirs)?;
        // The rest have their seats from these.
        let ids = BTreeSet::from_iter(new.iter().map(|it| it.0));
        let is_first = |it: &&SignedUpdate| it.under.is_some_and(|it| !ids.contains(&it));
        let authors = new.iter().map(|it| it.1).filter(is_first).map(|it| it.author);
        let authors = authors.filter(|&it| !self.seats().clears(it) || !is_under_admins(it));
        let authors = Vec::from_iter(BTreeSet::from_iter(authors));
        let keep_s = new.iter().filter_map(|it| match it.1.action {
            Action::Set(ref it @ Setting::Keep(time)) if it.shortens(self.keep_s()) => time,
            _ => None,
        });
        let keep_s = keep_s.min();
        let anchors = new.iter().flat_map(|it| it.1.anchors()).filter(|it| !ids.contains(it));
        let anchors = Vec::from_iter(BTreeSet::from_iter(anchors));
        let id = UpdateId(codec::hash("other side", &(&authors, &adds, &removes, keep_s)));
        (!authors.is_empty()).then(|| MergeRequest {
            question: OtherSide {
                id,
                from,
                authors,
                adds,
                removes,
                keep_s,
                names: BTreeMap::new(),
            },
            anchors,
            ledger: theirs.digest(),
            standing: theirs.seats().standing().to_vec(),
            weight: new.iter().map(|it| it.1.weight()).sum(),
            updates: new.iter().map(|it| it.1.clone()).collect(),
        })
    }
}
