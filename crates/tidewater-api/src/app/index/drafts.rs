//! What the user has written and not sent. It is kept here because a browser's storage is not
//! encrypted.

use rusqlite::{OptionalExtension, Result, params};
use serde::Serialize;
use tidewater_core::api::{Content, Message};
use utoipa::ToSchema;

use super::{
    Index,
    entry::{self, Stored, stored},
};

/// A message that is still being written.
#[derive(Debug, Serialize, ToSchema)]
pub struct Unfinished {
    /// What it says so far.
    pub content: Content,
    /// The message that it answers, if that is here.
    pub quoted: Option<Message>,
}

pub(super) fn keep(db: &Index, conv: i64, content: &Content) -> Result<()> {
    if *content == Content::default() {
        return db.sql("DELETE FROM draft WHERE conv = ?")?.execute([conv]).map(drop);
    }
    let mut replace = db.sql("REPLACE INTO draft VALUES (?, zeroblob(4096), ?)")?;
    replace.execute(params![conv, stored(content)]).map(drop)
}

pub(super) fn get(db: &Index, conv: i64) -> Result<Option<Unfinished>> {
    let kept: Option<Stored<Content>> = db
        .sql("SELECT content FROM draft WHERE conv = ?")?
        .query_one([conv], |row| row.get(0))
        .optional()?;
    let Some(Stored(content)) = kept else { return Ok(None) };
    let quoted = content.reply_to.map(|id| entry::of_message(db, conv, id)).transpose()?.flatten();
    let quoted = quoted.and_then(|entry| entry.what.message().cloned());
    Ok(Some(Unfinished { content, quoted }))
}
