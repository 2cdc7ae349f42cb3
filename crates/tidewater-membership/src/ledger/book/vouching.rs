//! When a node signs [`Action::Vouch`](crate::ledger::update::Action::Vouch) for the strikes that it has taken.
//!
//! A whole side of a split takes the same ones at once, and one signature is enough. A witness's own word passes them
//! on meanwhile, so in a large group it waits its turn. That may take longer than a run, so the debt is on the disk.

use super::LedgerStore;
use crate::{
    ids::{GroupId, PersonId, UpdateId},
    records::{Key, Records, Table},
    tuning,
};

impl LedgerStore {
    /// Whether this node is to sign a `Vouch` when its turn comes.
    pub fn owes_vouch(&self) -> bool {
        !self.witnessed.is_empty()
    }

    /// Notes the strikes that `me` has just taken under this join, and for which no signature vouches.
    pub(super) fn note_strikes(
        &mut self,
        records: &mut Records,
        me: PersonId,
        join: Option<UpdateId>,
    ) {
        let (new, mut owed) = (self.ledger.take_witnessed(), self.witnessed.clone());
        let is_small = self.seats().standing().len() <= tuning::MOST_CHECKING_THEIR_WORD;
        if self.ledger.take_owed_word() || is_small && !new.is_empty() {
            self.owed_under = join;
        } else {
            owed.extend(new);
        }
        // Under another join it may have come from the other side, with anything that it was told there.
        owed.retain(|&it| self.seats().stands_under(me, join) && self.lacks_vouch(it, me));
        // Each is looked at again after every change.
        owed.truncate(tuning::MOST_REPORTS);
        if owed != self.witnessed {
            records.put(&key(self.group), &owed);
            self.witnessed = owed;
        }
    }
}

pub(super) fn load(group: GroupId, records: &Records) -> Vec<UpdateId> {
    records.get(&key(group)).unwrap_or_default()
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("witnessed")
}
