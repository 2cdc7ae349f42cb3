//! The drafts that have gone back to their user, who sends each anew or discards it.
//!
//! A draft does so if its seat has ended, or if it is found in a backup. Another life may have sent
//! that one, called it unsent, or written the opposite since, and no clock can say which.
//!
//! What is sent anew is a new message. Its retry tag follows from the draft's ID, so a backup that is
//! put back again finds it among what members hold, and does not offer the draft a second time.

use super::sealed::RetryTag;
use crate::{
    api::Happening,
    codec,
    ids::{GroupId, MessageId},
    records::{Key, Records, Table},
};

/// The cursor of the event that has a draft's text, and its ID.
pub type Row = (u64, MessageId);

/// The retry tag of the message that takes this draft's place.
pub fn tag(id: MessageId) -> RetryTag {
    codec::hash("sent anew", &id)
}

/// Hands a draft back.
pub fn offer(records: &mut Records, group: GroupId, row: Row) {
    records.put(&key(group, tag(row.1)), &row);
}

/// All that wait for the user's word, oldest first.
pub fn offered(records: &Records, group: GroupId) -> Vec<Row> {
    let mut rows = records.scan(&Key::of(Table::Unsent, group), usize::MAX);
    rows.sort_unstable();
    rows
}

/// The one of those that has this tag.
pub fn find(records: &Records, group: GroupId, tag: RetryTag) -> Option<Row> {
    records.get(&key(group, tag))
}

/// Offers it no more, and tells the client so.
pub fn discard(records: &mut Records, group: GroupId, tag: RetryTag) {
    if let Some((_, id)) = find(records, group, tag) {
        withdraw(records, group, id);
        records.emit(group, Happening::Discarded(id));
    }
}

/// Offers a draft no more that has expired, or had gone out after all.
pub fn withdraw(records: &mut Records, group: GroupId, id: MessageId) {
    records.erase_all(&key(group, tag(id)));
}

/// The same for all of a group that the user has deleted. Their files go too.
pub fn withdraw_all(records: &mut Records, group: GroupId) {
    offered(records, group).into_iter().for_each(|(_, id)| withdraw(records, group, id));
}

fn key(group: GroupId, tag: RetryTag) -> Key {
    Key::of(Table::Unsent, group).and(tag)
}
