//! Stretches of a conversation. Each is one range of an index, so its cost does not depend on how
//! long the conversation is.

use rusqlite::{Result, params};
use serde::Serialize;
use tidewater_core::api::{Happening, Standing};
use utoipa::ToSchema;

use super::{Entry, Index, Place, entry::select};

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

/// The entry that stands for a group in the list. A joiner may be shown a message a moment before
/// it is told that it is a member, and that notice must not hide the message.
pub(super) fn preview(db: &Index, conv: i64) -> Result<Option<Entry>> {
    let mut latest = back_from(db, conv, Place::END, 2)?.into_iter();
    let (last, before) = (latest.next(), latest.next());
    let has_joined =
        last.as_ref().is_some_and(|it| it.what == Happening::Standing(Standing::Member));
    Ok(before.filter(|it| has_joined && it.what.message().is_some()).or(last))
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
