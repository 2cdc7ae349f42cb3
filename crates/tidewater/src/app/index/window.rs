//! Stretches of a conversation. Each is one range of an index, so its cost does not depend on how
//! long the conversation is.

use serde::Serialize;
use tidewater_core::{
    GroupId, MessageId,
    api::{Happening, Standing},
};
use tidewater_store::rusqlite::{Connection, OptionalExtension, Result, params};
use utoipa::ToSchema;

use super::{Entry, Place, entry::select};

/// Entries on each side of a page's middle: over three screens of the shortest ones.
pub(super) const HALF_PAGE: usize = 80;

/// A stretch of a conversation.
#[derive(Debug, Serialize, ToSchema)]
pub struct Page {
    /// In order of place.
    pub entries: Vec<Entry>,
    /// Whether the conversation has entries before these.
    pub more_before: bool,
    /// Whether it has entries after these.
    pub more_after: bool,
    /// The latest arrival when the page was made.
    pub as_of: i64,
}

pub(super) fn page(db: &Connection, group: GroupId, around: Place) -> Result<Page> {
    let mut entries = back_from(db, group, around, HALF_PAGE + 1)?;
    let mut later = after(db, group, around, HALF_PAGE + 1)?;
    let (more_before, more_after) = (entries.len() > HALF_PAGE, later.len() > HALF_PAGE);
    entries.truncate(HALF_PAGE);
    later.truncate(HALF_PAGE);
    entries.reverse();
    entries.append(&mut later);
    let as_of =
        db.query_one("SELECT coalesce(max(arrival), 0) FROM entry", [], |row| row.get(0))?;
    Ok(Page { entries, more_before, more_after, as_of })
}

pub(super) fn last(db: &Connection, group: GroupId) -> Result<Option<Entry>> {
    Ok(back_from(db, group, Place::END, 1)?.pop())
}

/// The entry that stands for a group in the list. A joiner may be shown a message a moment before
/// it is told that it is a member, and that notice must not hide the message.
pub(super) fn preview(db: &Connection, group: GroupId) -> Result<Option<Entry>> {
    let mut latest = back_from(db, group, Place::END, 2)?.into_iter();
    let (last, before) = (latest.next(), latest.next());
    let has_joined =
        last.as_ref().is_some_and(|it| it.what == Happening::Standing(Standing::Member));
    Ok(before.filter(|it| has_joined && it.what.message().is_some()).or(last))
}

pub(super) fn after(
    db: &Connection,
    group: GroupId,
    place: Place,
    limit: usize,
) -> Result<Vec<Entry>> {
    let selection = "entry e WHERE e.grp = ? AND e.place > ? ORDER BY e.place LIMIT ?";
    select(db, selection, params![group.0, place, limit as i64])
}

fn back_from(db: &Connection, group: GroupId, place: Place, limit: usize) -> Result<Vec<Entry>> {
    let selection = "entry e WHERE e.grp = ? AND e.place <= ? ORDER BY e.place DESC LIMIT ?";
    select(db, selection, params![group.0, place, limit as i64])
}

pub(super) fn place_of(
    db: &Connection,
    group: GroupId,
    message: MessageId,
) -> Result<Option<Place>> {
    let sql = "SELECT place FROM entry WHERE id = ? AND grp = ?";
    db.query_one(sql, params![message.0, group.0], |row| row.get(0)).optional()
}
