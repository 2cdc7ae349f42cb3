//! Which file a corrected message has.
//!
//! A version with no file of its own has that of the *bearer*: the latest version that has brought one here, by
//! itself or in a handover. So a file that was replaced comes back with no later correction. Behind a
//! version that has not come here there is no bearer, since that may have replaced the file, unless
//! the correction that follows it names the version whose file it keeps.

use std::collections::BTreeSet;

use super::catalogue::{self, Entry};
use crate::{
    api::{File, Version},
    ids::{GroupId, MessageId, PersonId},
    messages::{
        refiled::{by_anyone, is_gap, latest_first, original_key, rows_of},
        versions,
    },
    records::Records,
    tuning,
};

/// In the place of a bearer that has expired before an earlier one.
const GONE: MessageId = MessageId([0; _]);

/// The bearer among the versions of a message, with its file.
pub fn of(records: &Records, this: Version) -> Option<(MessageId, Entry, File)> {
    let has_come = |id| {
        versions::original(records, this.group, id).is_some()
            || catalogue::file_of(records, this.group, id).is_some()
    };
    let all = latest_first(this);
    let rows = Vec::from_iter(records.scan_named::<MessageId>(&all, &all, tuning::ROWS_PER_VISIT));
    let latest = rows.iter().find(|(name, id)| !(is_gap(name) && has_come(*id))).map(|it| it.1);
    let id = latest.or((rows.len() < tuning::ROWS_PER_VISIT).then_some(this.original))?;
    let (entry, file) = catalogue::named_by(records, this.group, id)?;
    (entry.label.sender == this.sender).then_some((id, entry, file))
}

/// Who has sent a file with this message, or with what they call a correction of it.
pub fn senders(records: &Records, group: GroupId, original: MessageId) -> BTreeSet<PersonId> {
    let all = records.scan(&by_anyone(group, original), usize::MAX).into_iter().chain([original]);
    all.filter_map(|it| Some(Entry::of_message(records, group, it)?.label.sender)).collect()
}

/// Erases the ID of a message that names its file no more, and with the last of its versions, the original's.
pub fn forget(records: &mut Records, group: GroupId, sender: PersonId, id: MessageId) {
    let original = records.get(&original_key(group, id));
    original.inspect(|_| records.erase_all(&original_key(group, id)));
    let this = Version { group, sender, original: original.unwrap_or(id), id };
    let all: Vec<MessageId> = records.scan(&latest_first(this), usize::MAX);
    let is_here = |&it: &MessageId| catalogue::file_of(records, group, it).is_some();
    if all.iter().chain([&this.original]).any(is_here) {
        for row in rows_of(records, this) {
            records.erase_all(&row);
            records.put(&row, &GONE);
        }
    } else if !all.is_empty() {
        records.erase_all(&latest_first(this));
    }
}
