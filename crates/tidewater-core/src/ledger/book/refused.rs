//! The word on the updates of a node whose whole side is out, and is shut out for cause by the other.
//!
//! Nobody vouches for that side's ledger, so the node keeps its own. But it does not go on calling
//! applied what the only group in its reach will never take.

use super::Book;
use crate::{
    ids::{GroupId, PersonId, UpdateId},
    ledger::Ledger,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

impl Book {
    /// Whether this update of this node's is one of those.
    pub fn is_refused(&self, id: UpdateId) -> bool {
        self.refused.contains(&id) && !self.roots.viewer.is_some_and(|me| self.seats.stands(me))
    }

    /// This node is out, and hears no member but a peer with this other ledger.
    pub fn on_stranded(
        &mut self,
        records: &mut Records,
        now: Instant,
        me: PersonId,
        theirs: (PersonId, Ledger),
    ) {
        if let Some(mut refused) = self.metered(now, me, |book| book.refused_by(theirs, me)) {
            // It may have been told of some by another side.
            refused.retain(|id| !self.refused.contains(id));
            refused.extend(&self.refused);
            refused.truncate(tuning::MOST_REPORTS);
            self.set_refused(records, refused);
        }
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
