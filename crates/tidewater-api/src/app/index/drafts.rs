//! What the user has written and not sent. It is kept here because a browser's storage is not
//! encrypted.

use rusqlite::{Connection, OptionalExtension, Result, params};
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId,
    api::{Content, Message},
};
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
    /// The key that it is to be sent with. Once that is used, it is no draft any more.
    #[serde(skip)]
    pub retry_key: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Row {
    #[serde(flatten)]
    content: Content,
    retry_key: Option<String>,
}

pub(super) fn keep(db: &Index, conv: i64, content: &Content, key: Option<&str>) -> Result<()> {
    if *content == Content::default() {
        return db.sql("DELETE FROM draft WHERE conv = ?")?.execute([conv]).map(drop);
    }
    let mut replace = db.sql("REPLACE INTO draft VALUES (?, zeroblob(4096), ?)")?;
    let row = Row { content: content.clone(), retry_key: key.map(String::from) };
    replace.execute(params![conv, stored(&row)]).map(drop)
}

/// Those that can still be read in a file which is to be given up.
pub fn rescue(db: &Connection) -> Vec<(GroupId, Content)> {
    let mut all = Vec::new();
    for source in ["kept_conversation", "draft CROSS JOIN conversation ON number = conv"] {
        let sql = format!("SELECT grp, content FROM {source} WHERE content IS NOT NULL");
        let Ok(mut query) = db.prepare(&sql) else { continue };
        let rows = query.query_map([], |row| Ok((row.get(0)?, row.get(1)?)));
        let sound = rows.into_iter().flatten().flatten();
        all.extend(sound.map(|(group, Stored(Row { content, .. }))| (GroupId(group), content)));
    }
    all
}

pub(super) fn get(db: &Index, conv: i64) -> Result<Option<Unfinished>> {
    let kept: Option<Stored<Row>> = db
        .sql("SELECT content FROM draft WHERE conv = ?")?
        .query_one([conv], |row| row.get(0))
        .optional()?;
    let Some(Stored(Row { content, retry_key })) = kept else { return Ok(None) };
    let quoted = content.reply_to.map(|id| entry::of_message(db, conv, id)).transpose()?.flatten();
    let quoted = quoted.and_then(|entry| entry.what.message().cloned());
    Ok(Some(Unfinished { content, quoted, retry_key }))
}
