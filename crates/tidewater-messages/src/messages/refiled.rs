//! Which corrections have brought a file, by their originals.

use crate::{
    api::{Message, Version},
    ids::{GroupId, MessageId},
    records::{Key, Records, Table},
};

/// Takes in a message that has been sealed, or a checked quote. It may be given again.
pub fn note(records: &mut Records, group: GroupId, message: &Message) {
    let this = message.version(group);
    if message.revision().is_some() && message.attachment().is_some() && !message.after_removal {
        records.put(&latest_first(this).and((!message.clock).to_be_bytes()), &this.id);
        records.put(&original_key(group, this.id), &this.original);
    }
}

/// A correction with no file may have that of a version which is not here.
pub fn note_gap(records: &mut Records, group: GroupId, message: &Message, missing: MessageId) {
    records.put(&gaps_of(group, message).and(missing.0), &missing);
}

/// Erases what that has left.
pub fn forget_gaps(records: &mut Records, group: GroupId, message: &Message) {
    if records.has_any(&gaps_of(group, message)) {
        records.erase_all(&gaps_of(group, message));
    }
}

/// Whether a row under [`latest_first`] has this name.
pub fn is_gap(name: &[u8]) -> bool {
    name.len() > size_of::<u64>()
}

fn gaps_of(group: GroupId, message: &Message) -> Key {
    latest_first(message.version(group)).and((!message.clock).to_be_bytes()).and("gap")
}

/// Whether one has been noted. Release 0.2.0 noted none.
pub fn is_noted(records: &Records, group: GroupId, id: MessageId) -> bool {
    records.has(&original_key(group, id))
}

/// Takes back one that has been noted.
pub fn undo(records: &mut Records, this: Version) {
    rows_of(records, this).iter().for_each(|row| records.erase_all(row));
}

/// The rows that list this version as the bearer of a file.
pub fn rows_of(records: &Records, this: Version) -> Vec<Key> {
    let all = latest_first(this);
    let rows = records.scan_named::<MessageId>(&all, &all, usize::MAX);
    rows.filter(|it| it.1 == this.id && !is_gap(&it.0)).map(|it| all.clone().and(it.0)).collect()
}

/// The prefix of the rows for one sender's corrections of an original, which sort the latest first.
pub fn latest_first(Version { group, sender, original, .. }: Version) -> Key {
    by_anyone(group, original).and(sender.0)
}

/// The prefix of the rows for all corrections of an original.
pub fn by_anyone(group: GroupId, original: MessageId) -> Key {
    Key::of(Table::Version, group).and("bearers").and(original.0)
}

/// The row that names the original of a correction that bears a file.
pub fn original_key(group: GroupId, bearer: MessageId) -> Key {
    Key::of(Table::Version, group).and("borne").and(bearer.0)
}
