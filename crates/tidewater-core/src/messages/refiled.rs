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

/// Whether one has been noted. Release 0.2.0 noted none.
pub fn is_noted(records: &Records, group: GroupId, id: MessageId) -> bool {
    records.has(&original_key(group, id))
}

/// Takes back one that has been noted.
pub fn undo(records: &mut Records, this: Version) {
    rows_of(records, this).iter().for_each(|row| records.erase_all(row));
}

pub fn rows_of(records: &Records, this: Version) -> Vec<Key> {
    let all = latest_first(this);
    let rows = records.scan_named::<MessageId>(&all, &all, usize::MAX);
    rows.filter(|it| it.1 == this.id).map(|it| all.clone().and(it.0)).collect()
}

pub fn latest_first(Version { group, sender, original, .. }: Version) -> Key {
    by_anyone(group, original).and(sender.0)
}

pub fn by_anyone(group: GroupId, original: MessageId) -> Key {
    Key::of(Table::Version, group).and("bearers").and(original.0)
}

pub fn original_key(group: GroupId, bearer: MessageId) -> Key {
    Key::of(Table::Version, group).and("borne").and(bearer.0)
}
