//! The entries that the user has marked for their activity log. Nobody else is told.

use std::collections::BTreeSet;

use crate::{
    ids::{GroupId, MessageId},
    records::{Key, Records, Table},
};

pub fn mark(records: &mut Records, group: GroupId, entry: MessageId) {
    records.put(&key(group, entry), &entry);
}

/// It leaves no trace, since guesses at a text that has expired could be tried against its ID.
pub fn unmark(records: &mut Records, group: GroupId, entry: MessageId) {
    if records.has(&key(group, entry)) {
        records.replace_secret(&key(group, entry), None::<&MessageId>);
    }
}

pub fn all(records: &Records, group: GroupId) -> BTreeSet<MessageId> {
    records.scan(&Key::of(Table::Activity, group), usize::MAX).into_iter().collect()
}

fn key(group: GroupId, entry: MessageId) -> Key {
    Key::of(Table::Activity, group).and(entry.0)
}
