//! Declined groups that are *put away*: on the disk, since someone may need them, and out of memory.
//!
//! A stranger can make any number of requests that stay needed for ever. They must not keep others
//! out, and can't be told from honest ones. So each is loaded only for a while: when a peer speaks
//! of it, or in its turn.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Group;
use crate::{
    context::Context,
    identity::CardTag,
    ids::GroupId,
    messages::log,
    records::{Key, Table},
    room::{ConsentLevel, Load},
};

/// The groups that are put away.
#[derive(Default)]
pub struct Attic {
    rows: BTreeMap<GroupId, Row>,
    /// The one whose turn it was last.
    last: GroupId,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Row {
    id: GroupId,
    /// What it took of its room.
    load: Load,
    /// The node's own. It changes when the disk turns out to be old.
    card: CardTag,
}

impl Attic {
    pub fn load(cx: &mut Context) -> Attic {
        let rows: Vec<Row> = cx.records.scan(&Key::own(Table::PutAway), usize::MAX);
        rows.iter().for_each(|row| cx.rooms.enter(row.share()));
        Attic { rows: rows.into_iter().map(|row| (row.id, row)).collect(), ..Attic::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// What one of them will take once it is loaded.
    pub fn load_of(&self, id: GroupId) -> Option<Load> {
        self.rows.get(&id).map(|row| row.load)
    }

    /// The one whose turn it is.
    pub fn turn(&mut self) -> Option<GroupId> {
        let next = self.rows.keys().find(|&&id| id > self.last).or(self.rows.keys().next());
        self.last = *next?;
        Some(self.last)
    }

    /// Takes a group that is about to leave memory.
    pub fn put(&mut self, cx: &mut Context, group: &Group) {
        let id = group.id();
        let row = Row { id, load: group.load_on_room(), card: cx.own.profile().card };
        // Nobody needs those, and a stranger can cause any number.
        log::erase_notices(&mut cx.records, id);
        cx.records.delete(&Key::own(Table::Group).and(id.0));
        cx.records.put(&Key::own(Table::PutAway).and(id.0), &row);
        cx.records.sync_soon();
        cx.rooms.enter(row.share());
        self.rows.insert(id, row);
    }

    /// Loads one again.
    pub fn take(&mut self, cx: &mut Context, id: GroupId) -> Option<Group> {
        let row = self.rows.remove(&id)?;
        cx.rooms.leave(row.share());
        cx.records.delete(&Key::own(Table::PutAway).and(id.0));
        cx.records.put(&Key::own(Table::Group).and(id.0), &id);
        Group::open(cx, id, row.card != cx.own.profile().card)
    }
}

impl Row {
    /// What it still takes.
    fn share(&self) -> (ConsentLevel, Load) {
        (ConsentLevel::Request, Load { written: self.load.written, ..Load::default() })
    }
}
