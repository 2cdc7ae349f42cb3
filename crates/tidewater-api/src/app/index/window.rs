//! Stretches of a conversation. Each is one range of an index, so its cost does not depend on how
//! long the conversation is.

use std::collections::HashMap;

use rusqlite::{Result, params};
use serde::Serialize;
use tidewater_core::{
    GroupId,
    api::{Happening, Standing},
};
use utoipa::ToSchema;

use super::{
    Entry, Index, Place,
    entry::{select, stored},
};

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

pub(super) fn page(db: &Index, conv: i64, around: Place) -> Result<Page> {
    let mut entries = back_from(db, conv, around, HALF_PAGE + 1)?;
    let mut later = after(db, conv, around, HALF_PAGE + 1)?;
    let (more_before, more_after) = (entries.len() > HALF_PAGE, later.len() > HALF_PAGE);
    entries.truncate(HALF_PAGE);
    later.truncate(HALF_PAGE);
    entries.reverse();
    entries.append(&mut later);
    let as_of =
        db.db.query_one("SELECT coalesce(max(arrival), 0) FROM entry", [], |row| row.get(0))?;
    Ok(Page { entries, more_before, more_after, as_of })
}

/// The entries that stand for some groups in the list. A joiner may be shown a message a moment before
/// it is told that it is a member, and that notice must not hide the message.
pub(super) fn previews(db: &Index, convs: &[i64]) -> Result<HashMap<GroupId, Entry>> {
    let mut lasts = from_end(db, convs, 0)?;
    let joined = lasts.iter().filter(|it| it.what == Happening::Standing(Standing::Member));
    let joined: Vec<i64> = joined.map(|it| db.conv(it.group)).collect::<Result<_>>()?;
    lasts.extend(from_end(db, &joined, 1)?.into_iter().filter(|it| it.what.message().is_some()));
    Ok(lasts.into_iter().map(|it| (it.group, it)).collect())
}

/// The entry of each conversation that has so many after it. The node is asked about all of them at once.
fn from_end(db: &Index, convs: &[i64], count: i64) -> Result<Vec<Entry>> {
    let selection = "json_each(?) CROSS JOIN entry e ON e.arrival = (SELECT arrival FROM entry
        WHERE conv = value ORDER BY clock DESC, turn DESC LIMIT 1 OFFSET ?)";
    select(db, selection, params![stored(&convs), count])
}

pub(super) fn after(db: &Index, conv: i64, place: Place, limit: usize) -> Result<Vec<Entry>> {
    let selection = "entry e WHERE e.conv = ? AND (e.clock, e.turn) > (?, ?)
        ORDER BY e.clock, e.turn LIMIT ?";
    select(db, selection, params![conv, place.clock, place.turn, limit as i64])
}

fn back_from(db: &Index, conv: i64, place: Place, limit: usize) -> Result<Vec<Entry>> {
    let selection = "entry e WHERE e.conv = ? AND (e.clock, e.turn) <= (?, ?)
        ORDER BY e.clock DESC, e.turn DESC LIMIT ?";
    select(db, selection, params![conv, place.clock, place.turn, limit as i64])
}
