//! The entries that the user has marked for their activity log. They go to nobody but in the [settings backup](crate::settings_backup).

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    ids::{GroupId, MessageId},
    records::{Key, Records, Table},
    settings_backup::Mark,
};

/// The user marks one, or takes the mark off.
pub fn set(records: &mut Records, (group, entry): (GroupId, MessageId), is_on: bool) {
    let least = last(records, group, entry).map_or(0, |it| it.stamp.saturating_add(1));
    let stamp = least.max(records.unix_s.unwrap_or_default());
    take(records, (group, entry), Mark { stamp, is_on });
}

/// Goes by a word of the user's, unless there is a later one.
pub fn take(records: &mut Records, (group, entry): (GroupId, MessageId), mark: Mark) {
    if last(records, group, entry) < Some(mark) {
        records.put(&word_key(group, entry), &(entry, mark));
        records.replace_secret(&key(group, entry), mark.is_on.then_some(&entry));
    }
}

/// Its message has expired. It leaves no trace, since guesses at the text could be tried against its ID.
pub fn unmark(records: &mut Records, group: GroupId, entry: MessageId) {
    for key in [key(group, entry), word_key(group, entry)] {
        if records.has(&key) {
            records.replace_secret(&key, None::<&MessageId>);
        }
    }
}

fn all(records: &Records, group: GroupId) -> BTreeSet<MessageId> {
    records.scan(&Key::of(Table::Activity, group), usize::MAX).into_iter().collect()
}

/// The user's last word on each. Earlier releases kept only the marks.
pub fn words(records: &Records, group: GroupId) -> BTreeMap<MessageId, Mark> {
    let undated = all(records, group).into_iter().map(|it| (it, Mark { stamp: 0, is_on: true }));
    undated.chain(records.scan(&Key::of(Table::SettingsBackup, group), usize::MAX)).collect()
}

fn last(records: &Records, group: GroupId, entry: MessageId) -> Option<Mark> {
    records.get::<(MessageId, Mark)>(&word_key(group, entry)).map(|it| it.1)
}

fn key(group: GroupId, entry: MessageId) -> Key {
    Key::of(Table::Activity, group).and(entry.0)
}

fn word_key(group: GroupId, entry: MessageId) -> Key {
    Key::of(Table::SettingsBackup, group).and(entry.0)
}
