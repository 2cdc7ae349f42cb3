//! What the user has written and not sent. It is kept here because a browser's storage is not
//! encrypted.

use serde::Serialize;
use tidewater_core::{
    GroupId,
    api::{Content, Message},
};
use tidewater_store::rusqlite::{Connection, OptionalExtension, Result, params};
use utoipa::ToSchema;

use super::entry::{Stored, select, stored};

/// A message that is still being written.
#[derive(Debug, Serialize, ToSchema)]
pub struct Unfinished {
    /// What it says so far.
    pub content: Content,
    /// The message that it answers, if that is here.
    pub quoted: Option<Message>,
}

pub(super) fn keep(db: &Connection, group: GroupId, content: &Content) -> Result<()> {
    if *content == Content::default() {
        return db.execute("DELETE FROM draft WHERE grp = ?", [group.0]).map(drop);
    }
    db.execute("REPLACE INTO draft VALUES (?, ?)", params![group.0, stored(content)]).map(drop)
}

pub(super) fn get(db: &Connection, group: GroupId) -> Result<Option<Unfinished>> {
    let kept: Option<Stored<Content>> = db
        .prepare_cached("SELECT content FROM draft WHERE grp = ?")?
        .query_one([group.0], |row| row.get(0))
        .optional()?;
    let Some(Stored(content)) = kept else { return Ok(None) };
    let answered = params![content.reply_to.map(|id| id.0), group.0];
    let quoted = select(db, "entry e WHERE e.id = ? AND e.grp = ?", answered)?.pop();
    let quoted = quoted.and_then(|entry| entry.what.message().cloned());
    Ok(Some(Unfinished { content, quoted }))
}
