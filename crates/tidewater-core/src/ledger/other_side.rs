//! Updates that no member vouches for, and that would change who is in the group.
//!
//! They are by people who had been removed here, without cause. That is how the other side of a split
//! looks, if the two have nobody in common. It is also how a grudge looks. So a user decides.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Ledger,
    book::Book,
    settings::Setting,
    trust::Listed,
    update::{Action, Cause, SignedUpdate, Update},
};
use crate::{
    api::OtherSide,
    codec,
    ids::{PersonId, UpdateId},
    records::Records,
};

/// Such updates, and the question that they raise.
pub struct Petition {
    pub question: OtherSide,
    /// Each after its predecessors.
    pub updates: Vec<SignedUpdate>,
    /// The updates of this node's ledger that they follow.
    anchors: Vec<UpdateId>,
    pub weight: u64,
    /// The ledger that they are from, and its members.
    pub ledger: super::LedgerDigest,
    pub standing: Vec<PersonId>,
}

impl Petition {
    /// Whether some member has taken its updates since, or has shut out one of their authors. Or whether this
    /// node has dropped what they follow, so that a yes could take nothing.
    pub fn is_moot(&self, records: &Records, book: &Book) -> bool {
        let OtherSide { authors, adds, removes, .. } = &self.question;
        removes.is_empty() && adds.iter().all(|&it| book.seats.stands(it))
            || authors.iter().any(|&it| book.is_distrusted(it))
            || !book.has_all(records, &self.anchors)
            || self.updates.iter().rev().all(|it| book.has_all(records, &[it.id()]))
    }
}

impl Ledger {
    /// Whom some `new` updates of `theirs` would add, and whom they would put out, if anyone. A user's removal
    /// counts also if its person has no seat here: they may wait, or be invited by a member who is ahead.
    ///
    /// The two ledgers may have parted before the one in memory begins, so they are not put together.
    pub(super) fn effect_of(&self, new: &Listed, theirs: &Ledger) -> Option<[Vec<PersonId>; 2]> {
        let mut is_invited = BTreeMap::new();
        for (_, update) in new {
            let put_out = update.ends().into_iter().chain(update.sets_aside().iter().copied());
            let is_news = |&it: &PersonId| match update.ends() {
                Some(_) if it != update.author => true,
                Some((_, seat)) => self.seats.get(it).is_some() && !self.seats.has_ended(it, seat),
                None => self.seats.stands(it),
            };
            is_invited.extend(put_out.map(|it| it.0).filter(is_news).map(|it| (it, false)));
            for guest in update.invites().iter().map(|it| it.profile.person) {
                // An invitation that comes later in an offer need not have seen the removal.
                *is_invited.entry(guest).or_insert(true) |= theirs.seats.stands(guest);
            }
        }
        let would_stand = |person| {
            let mut removals = self.seats.unanswered(person).filter(|it| it.at > 0);
            let is_answered = removals.all(|it| theirs.holds(self.graph.entries[it.at].id));
            theirs.seats.stands(person) && is_answered && !self.is_distrusted(person)
        };
        let struck = BTreeSet::from_iter(new.iter().filter_map(|it| Some(it.1.ends()?.0)));
        let [mut adds, mut removes] = [Vec::new(), Vec::new()];
        for (person, is_invited) in is_invited {
            match (is_invited, self.seats.stands(person)) {
                (true, false) if would_stand(person) => adds.push(person),
                // Their new seat would be doubted.
                (true, true) if struck.contains(&person) && self.seats.clears(person) => {
                    removes.push(person)
                }
                (false, _) => removes.push(person),
                _ => {}
            }
        }
        (!adds.is_empty() || !removes.is_empty()).then_some([adds, removes])
    }
}

impl Book {
    /// What a user is to be asked about a peer's ledger that has been refused. If that peer `is_parted`,
    /// an admin's word can also make good what it did without the right to.
    pub fn petition(
        &self,
        records: &Records,
        (from, is_parted): (PersonId, bool),
        theirs: &Ledger,
    ) -> Option<Petition> {
        self.has_all(records, &[theirs.graph.entries.first()?.id]).then_some(())?;
        let new = Vec::from_iter(theirs.listed().filter(|it| !self.has_all(records, &[it.0])));
        let is_bound = |update: &Update| {
            let seat = update.under.and_then(|it| theirs.seats.generation_by(update.author, it));
            let mut removals =
                seat.into_iter().flat_map(|it| self.all_removals(records, update.author, it));
            removals.any(|it| it.cause().is_some_and(Cause::binds))
        };
        let is_under_admins = |it| self.seats.stands(it) && !(is_parted && it == from);
        let new = self.left_to_user(&new, is_under_admins, is_bound);
        let [adds, removes] = self.effect_of(&new, theirs)?;
        // The rest have their seats from these.
        let ids = BTreeSet::from_iter(new.iter().map(|it| it.0));
        let is_first = |it: &&SignedUpdate| it.under.is_some_and(|it| !ids.contains(&it));
        let authors = new.iter().map(|it| it.1).filter(is_first).map(|it| it.author);
        let authors = authors.filter(|&it| !self.seats.clears(it) || !is_under_admins(it));
        let authors = Vec::from_iter(BTreeSet::from_iter(authors));
        let keep_s = new.iter().filter_map(|it| match it.1.action {
            Action::Set(ref it @ Setting::Keep(time)) if it.shortens(self.settings.keep_s()) => {
                time
            }
            _ => None,
        });
        let keep_s = keep_s.min();
        let anchors = new.iter().flat_map(|it| it.1.anchors()).filter(|it| !ids.contains(it));
        let anchors = Vec::from_iter(BTreeSet::from_iter(anchors));
        let id = UpdateId(codec::hash("other side", &(&authors, &adds, &removes, keep_s)));
        (!authors.is_empty()).then(|| Petition {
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
            standing: theirs.seats.standing().to_vec(),
            weight: new.iter().map(|it| it.1.weight()).sum(),
            updates: new.iter().map(|it| it.1.clone()).collect(),
        })
    }
}
