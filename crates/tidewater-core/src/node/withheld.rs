//! The texts that arrive for a group while it is hidden.
//!
//! No client is given them. But a new invitation, or the end of a block, can bring the group back, and
//! by then a client's cursor has passed them. So they are then moved to the end of the log.

use std::collections::BTreeMap;

use super::{consent::Consent, groups::Groups};
use crate::{
    api::Event,
    ids::GroupId,
    messages::log,
    records::{Key, Records, Table},
};

/// For each hidden group, the last cursor that clients could read before.
pub type Row = BTreeMap<GroupId, u64>;

/// Those of all groups.
pub struct Withheld(Row);

impl Withheld {
    pub fn load(records: &Records) -> Withheld {
        Withheld(records.get(&key()).unwrap_or_default())
    }

    /// Whether this event is from such a time.
    pub fn covers(&self, event: &Event) -> bool {
        self.0.get(&event.group).is_some_and(|&after| event.cursor > after)
    }

    /// Follows what is hidden. Events can be read only after a sync, so this comes before each.
    pub fn follow(&mut self, records: &mut Records, groups: &Groups, consent: &Consent) {
        if self.0.is_empty() && !consent.may_hide() {
            return;
        }
        for group in groups.iter().filter(|it| !it.is_pending_group()) {
            let id = group.id();
            if consent.hides(group) == self.0.contains_key(&id) {
                continue;
            }
            match self.0.remove(&id) {
                Some(after) => log::move_texts_to_end(records, id, after),
                None => _ = self.0.insert(id, records.durable_cursor()),
            }
            self.0.retain(|&id, _| groups.is_on_disk(id));
            records.put(&key(), &self.0);
        }
    }
}

fn key() -> Key {
    Key::own(Table::Own).and("withheld")
}
