//! One line of a conversation, and how it is read from its row.

use serde::{Serialize, de::DeserializeOwned};
use tidewater_core::{
    GroupId, PersonId,
    api::{Delivery, Happening, Message},
};
use tidewater_store::rusqlite::{
    Connection, Params, Result, Row,
    types::{FromSql, FromSqlError, FromSqlResult, ValueRef},
};
use utoipa::ToSchema;

use super::{Pin, Place};

/// A message, or a notice about the group.
#[derive(Debug, Serialize, ToSchema)]
pub struct Entry {
    /// Its conversation.
    pub group: GroupId,
    /// Where it stands.
    pub place: Place,
    /// Counts the entries of all conversations in the order in which this node got them.
    pub arrival: i64,
    /// The event behind it. An update has an entry only if it was refused or had to be applied
    /// again, and that entry holds the latest report. A message that was offered `ahead` keeps its
    /// entry, which holds the `shown` event once the missing ones have come.
    pub what: Happening,
    /// Whether it is another's message that the user has not seen.
    pub unread: bool,
    /// Whether the user had read past its place when it came.
    pub late: bool,
    /// For this node's own messages, how far they have come.
    pub delivery: Option<Delivery>,
    /// The message that it answers, if that is here.
    pub quoted: Option<Message>,
    /// For a notice of a join: the others whom the same person added right after.
    pub also: Vec<PersonId>,
    /// Why it is pinned, while it is.
    pub pin: Option<Pin>,
    /// For the user's own latest orders on a page, how many have acknowledged them.
    pub tally: Option<Tally>,
}

/// "7 of 10".
#[derive(Debug, Serialize, ToSchema)]
pub struct Tally {
    /// How many have acknowledged.
    pub acknowledged: usize,
    /// How many were asked to.
    pub asked: usize,
}

/// The entries, known as `e`, that `selection` picks: joins, conditions, order and limit.
pub(super) fn select(db: &Connection, selection: &str, params: impl Params) -> Result<Vec<Entry>> {
    let sql = format!(
        "SELECT e.place, e.arrival, e.what, e.unread, e.late, e.delivery,
            (SELECT what FROM entry WHERE id = e.reply_to AND grp = e.grp), e.also, e.pin, e.grp
        FROM {selection}"
    );
    db.prepare_cached(&sql)?.query_map(params, read)?.collect()
}

fn read(row: &Row<'_>) -> Result<Entry> {
    Ok(Entry {
        group: GroupId(row.get(9)?),
        place: row.get(0)?,
        arrival: row.get(1)?,
        what: row.get::<_, Stored<_>>(2)?.0,
        unread: row.get(3)?,
        late: row.get(4)?,
        delivery: row.get::<_, Option<Stored<_>>>(5)?.map(|stored| stored.0),
        quoted: row.get::<_, Option<Stored<Happening>>>(6)?.and_then(|it| it.0.message().cloned()),
        also: row.get::<_, Stored<_>>(7)?.0,
        pin: row.get::<_, Option<Stored<_>>>(8)?.map(|stored| stored.0),
        tally: None,
    })
}

/// A value that is kept as JSON.
pub(super) struct Stored<T>(pub T);

impl<T: DeserializeOwned> FromSql for Stored<T> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        serde_json::from_str(value.as_str()?).map(Stored).map_err(FromSqlError::other)
    }
}

pub(super) fn stored(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the API's types are plain data")
}
