//! The word on the updates of a node whose whole side is out, and is shut out for cause by the other.
//!
//! Nobody vouches for that side's ledger, so the node keeps its own. But it does not go on calling
//! applied what the only group in its reach will never take.

use super::LedgerStore;
use crate::{
    ids::{GroupId, PersonId, UpdateId},
    ledger::{Ledger, update::SignedUpdate},
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

impl LedgerStore {
    /// Whether this update of this node's is one of those.
    pub fn is_refused(&self, id: UpdateId) -> bool {
        self.refused.contains(&id) && !self.roots().viewer.is_some_and(|me| self.seats().stands(me))
    }

    /// See [`Ledger::refused_by`]. It takes time, and all of this ledger from where `theirs` begins.
    pub fn refused_by(
        &mut self,
        now: Instant,
        me: PersonId,
        (peer, theirs): (PersonId, &Ledger),
    ) -> Option<Vec<SignedUpdate>> {
        self.holds(theirs.listed().next()?.0).then_some(())?;
        self.metered(now, me, |book| book.ledger.refused_by((peer, theirs.clone()), me))
    }

    /// This node is out, and hears no member but one who refuses these updates.
    pub fn on_stranded(&mut self, records: &mut Records, me: PersonId, updates: &[SignedUpdate]) {
        let own = updates.iter().rev().filter(|it| it.author == me).map(|it| it.id());
        // It may have been told of some by another side.
        let refused =
            own.filter(|id| !self.refused.contains(id)).chain(self.refused.iter().copied());
        self.set_refused(records, refused.take(tuning::MOST_REPORTS).collect());
    }

    /// A member has this node's very ledger.
    pub fn on_level(&mut self, records: &mut Records) {
        self.set_refused(records, Vec::new());
    }

    fn set_refused(&mut self, records: &mut Records, refused: Vec<UpdateId>) {
        if self.refused != refused {
            records.put(&key(self.group), &refused);
            (self.refused, self.has_shrunk) = (refused, true);
        }
    }
}

pub(super) fn load(group: GroupId, records: &Records) -> Vec<UpdateId> {
    records.get(&key(group)).unwrap_or_default()
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("refused")
}
