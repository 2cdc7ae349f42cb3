//! Which messages are markers on a group's map. The rows only point into the archive.

use super::{archive, twins::Place, versions};
use crate::{
    api::{MAX_MARKERS, MarkedPlace, Message, Version},
    ids::{GroupId, MessageId},
    records::{Key, Records, Table},
};

/// Takes in a message that has been sealed and is not marked, after [`versions::note`]. It may be given again.
pub fn note(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let this = message.version(group);
    for id in message.revision().into_iter().flat_map(|it| it.replaced()) {
        records.erase_all(&key(Version { id, ..this }));
    }
    if let Some(original) = message.unmarks() {
        records.put(&cleared_key(group, original), &());
        records.erase_all(&all(group).and(original.0));
    }
    if message.marker().is_some()
        && !records.has(&cleared_key(group, this.original))
        && versions::fate(records, this).is_none_or(|it| !it.is_void())
    {
        records.put(&key(this), &place);
    }
}

/// Erases what a message that has expired has left here.
pub fn forget(records: &mut Records, group: GroupId, message: &Message) {
    message.marker().inspect(|_| records.erase_all(&key(message.version(group))));
    message.unmarks().inspect(|&it| records.erase_all(&cleared_key(group, it)));
}

/// The user has deleted all that are on the map, with their group.
pub fn forget_all(records: &mut Records, group: GroupId) {
    records.erase_all(&all(group));
}

/// For how long a marker is kept, if it is on the map. The highest number means for good.
pub fn life_s(records: &Records, group: GroupId, original: MessageId) -> Option<u32> {
    let place = records.scan(&all(group).and(original.0), 1).pop()?;
    Some(archive::message_at(records, group, place)?.0.header.keep_s.unwrap_or(u32::MAX))
}

/// Whether this node is to add no more.
pub fn is_full(records: &Records, group: GroupId) -> bool {
    records.scan::<Place>(&all(group), MAX_MARKERS).len() == MAX_MARKERS
}

/// Oldest first. Each side of a split may have filled the map.
pub fn list(records: &Records, group: GroupId) -> Vec<MarkedPlace> {
    let read = |place| {
        let (_, message) = archive::message_at(records, group, place)?;
        let ((symbol, position), original) = (message.marker()?, message.version(group).original);
        let Message { id, sender: by, sent_at_unix_s, content, .. } = message;
        Some(MarkedPlace { id, original, by, sent_at_unix_s, symbol, text: content.text, position })
    };
    let mut markers =
        Vec::from_iter(records.scan(&all(group), 2 * MAX_MARKERS).into_iter().filter_map(read));
    markers.sort_by_key(|it| it.sent_at_unix_s);
    markers
}

fn all(group: GroupId) -> Key {
    Key::of(Table::Marker, group).and("at")
}

fn key(Version { group, sender, original, id }: Version) -> Key {
    all(group).and(original.0).and(sender.0).and(id.0)
}

fn cleared_key(group: GroupId, original: MessageId) -> Key {
    Key::of(Table::Marker, group).and("cleared").and(original.0)
}
