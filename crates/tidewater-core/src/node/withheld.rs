//! The texts that arrive for a group while it is hidden, or for a seat that is declined in a group which the user keeps.
//!
//! No client is given them. But a new invitation, or the end of a block, can bring the group back, and
//! by then a client's cursor has passed them. So they are then moved to the end of the log.

use std::collections::BTreeMap;

use super::{Node, consent::Consent, groups::Groups};
use crate::{
    api::{Event, Happening},
    group::Group,
    ids::GroupId,
    messages::log,
    records::{Key, Records, Table},
};

/// For each hidden group, the last cursor that clients could read before.
pub type Row = BTreeMap<GroupId, u64>;

/// Those of all groups.
pub struct Withheld(Row);

impl Node {
    /// Whether this event has a text that has come for a hidden group, or a declined seat.
    pub fn withholds(&self, event: &Event) -> bool {
        let is_kept = |it| is_kept(&self.cx.records, &self.consent, it, &event.what);
        self.withheld.0.get(&event.group).is_some_and(|&after| event.cursor > after)
            && log::has_text(&event.what)
            && !self.listed(event.group).is_ok_and(is_kept)
    }
}

/// Whether it is of a seat that the user had before the declined ones.
fn is_kept(records: &Records, consent: &Consent, group: &Group, what: &Happening) -> bool {
    let epoch = what.latest_message().and_then(|it| it.epoch);
    epoch.is_some_and(|it| consent.is_of_kept_seat(records, group, it))
}

impl Withheld {
    pub fn load(records: &Records) -> Withheld {
        Withheld(records.get(&key()).unwrap_or_default())
    }

    /// Follows what is hidden. Events can be read only after a sync, so this comes before each.
    pub fn follow(&mut self, records: &mut Records, groups: &Groups, consent: &Consent) {
        if self.0.is_empty() && !consent.may_hide() {
            return;
        }
        for group in groups.iter().filter(|it| !it.is_pending_group()) {
            let id = group.id();
            if (consent.hides(group) || consent.has_declined_seat(group))
                == self.0.contains_key(&id)
            {
                continue;
            }
            match self.0.remove(&id) {
                Some(after) => log::move_texts_to_end(records, id, after, |records, what| {
                    is_kept(records, consent, group, what)
                }),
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
