//! The drafts that have gone back to their user, who sends each anew or discards it.
//!
//! A draft does so if its seat has ended, or if it is found in a backup. Another life may have sent
//! that one, called it unsent, or written the opposite since, and no clock can say which.
//!
//! What is sent anew is a new message. Its retry tag follows from the draft's ID, so a backup that is
//! put back again finds it among what members hold, and does not offer the draft a second time. If it comes back
//! unsent too, the next tag begins in the same way, so any later sending stands for all earlier ones.

use super::{log, roll_call, sealed::RetryTag};
use crate::{
    api::Happening,
    codec,
    ids::{GroupId, MessageId},
    records::{Key, Records, Table},
};

/// The cursor of the event that has a draft's text, and its ID.
pub type Row = (u64, MessageId);

/// So many bytes are the same in the tags of all sendings of one draft.
const SHARED_BYTES: usize = 8;

/// The retry tag of the message that takes this draft's place.
pub fn tag(records: &Records, group: GroupId, id: MessageId) -> RetryTag {
    let mut tag: RetryTag = codec::hash("sent anew", &id);
    if let Some(start) = records.get::<[u8; SHARED_BYTES]>(&start_key(group, id)) {
        tag[..SHARED_BYTES].copy_from_slice(&start);
    }
    tag
}

/// A draft has been sent anew under this tag, as the message with this ID.
pub fn on_sent_anew(records: &mut Records, group: GroupId, tag: RetryTag, id: MessageId) {
    discard(records, group, tag);
    records.put(&start_key(group, id), tag.first_chunk::<SHARED_BYTES>().expect("it is longer"));
}

/// One of this node's messages has come back. The draft that it is a sending of, if any, is offered no more.
pub fn on_returned(records: &mut Records, group: GroupId, returned: RetryTag) {
    let all = Key::of(Table::Unsent, group).and(&returned[..SHARED_BYTES]);
    for (_, id) in records.scan::<Row>(&all, usize::MAX) {
        discard(records, group, tag(records, group, id));
    }
}

/// Whether a sending of this draft has come back.
pub fn has_returned(records: &Records, group: GroupId, id: MessageId) -> bool {
    roll_call::has_any_returned(records, group, &tag(records, group, id)[..SHARED_BYTES])
}

/// Hands a draft back.
pub fn offer(records: &mut Records, group: GroupId, row: Row) {
    records.put(&key(group, tag(records, group, row.1)), &row);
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

/// Whether the draft with this ID is one of those.
pub fn is_offered(records: &Records, group: GroupId, id: MessageId) -> bool {
    find(records, group, tag(records, group, id)).is_some()
}

/// The clocks that the client has been given for it, if it is. A retry's are not those of its first sealing.
pub fn clocks(records: &Records, group: GroupId, id: MessageId) -> Option<(u64, u64)> {
    let (cursor, _) = find(records, group, tag(records, group, id))?;
    let event = log::Reader::new(records).event(cursor)?;
    event.what.message().map(|it| (it.steady_unix_s, it.clock))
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
    records.erase_all(&key(group, tag(records, group, id)));
}

/// The same for all of a group that the user has deleted. Their files go too.
pub fn withdraw_all(records: &mut Records, group: GroupId) {
    offered(records, group).into_iter().for_each(|(_, id)| withdraw(records, group, id));
}

fn key(group: GroupId, tag: RetryTag) -> Key {
    Key::of(Table::Unsent, group).and(tag)
}

/// It is erased with the message's other rows.
fn start_key(group: GroupId, id: MessageId) -> Key {
    roll_call::subject_key(group, id).and("sent anew")
}
