//! What the user has read.
//!
//! One mark for each conversation would not do: after a heal, messages land far above it. So each
//! message has its own flag, and the mark only decides which ones count as late. Whoever jumps
//! to the end has given up on the chatter in between, but not on what is urgent or meant for them.

use serde::Serialize;
use tidewater_core::{GroupId, MessageId, UpdateId};
use tidewater_store::rusqlite::{Connection, OptionalExtension, Result, params};
use utoipa::ToSchema;

use super::{
    Entry, Place,
    drafts::{self, Unfinished},
    pins, window,
};

/// Messages that cross in the air land this many ticks of the clock back, a line or two above
/// the end. That is ordinary, and not worth calling late.
const CROSSING_TICKS: u64 = 1;

/// A group, as the list of groups shows it.
#[derive(Debug, Serialize, ToSchema)]
pub struct Conversation {
    /// The group.
    pub group: GroupId,
    /// How many messages are unread.
    pub unread: u64,
    /// How many of those are urgent.
    pub urgent: u64,
    /// How many of those arrived late.
    pub late: u64,
    /// How many of those mention the user, or ask them for acknowledgement.
    pub for_me: u64,
    /// The first of them.
    pub first_for_me: Option<Place>,
    /// Some of the messages that wait for the user's tap, the most pressing first.
    pub pinned: Vec<Entry>,
    /// How many of those there are in all.
    pub pinned_count: u64,
    /// The user's own latest orders that they have not dismissed.
    pub orders: Vec<Entry>,
    /// What the user has begun to write.
    pub draft: Option<Unfinished>,
    /// The first unread message that came on time.
    pub first_unread: Option<Place>,
    /// The first unread message that arrived late.
    pub first_late: Option<Place>,
    /// The last entry, or the message before it if that only says that the user is a member.
    pub last: Option<Entry>,
    /// This node's updates that were applied on a branch that lost, and are pending again.
    pub applied_again: Vec<UpdateId>,
}

pub(super) fn conversation(db: &Connection, group: GroupId) -> Result<Conversation> {
    let count = |sql| -> Result<u64> {
        db.prepare_cached(sql)?.query_one([group.0], |row| row.get(0).map(i64::unsigned_abs))
    };
    let place = |sql| db.prepare_cached(sql)?.query_one([group.0], |row| row.get(0));
    let mut again = db.prepare_cached("SELECT id FROM applied WHERE grp = ? AND pending")?;
    let (pinned, pinned_count) = pins::pinned(db, group)?;
    Ok(Conversation {
        group,
        for_me: count("SELECT count(*) FROM entry WHERE grp = ? AND unread AND for_me")?,
        first_for_me: place("SELECT min(place) FROM entry WHERE grp = ? AND unread AND for_me")?,
        pinned,
        pinned_count,
        orders: pins::orders(db, group)?,
        draft: drafts::get(db, group)?,
        unread: count("SELECT coalesce(sum(unread), 0) FROM tally WHERE grp = ?")?,
        urgent: count("SELECT count(*) FROM entry WHERE grp = ? AND unread AND urgent")?,
        late: count("SELECT count(*) FROM entry WHERE grp = ? AND unread AND late")?,
        first_unread: place("SELECT min(place) FROM entry WHERE grp = ? AND unread AND NOT late")?,
        first_late: place("SELECT min(place) FROM entry WHERE grp = ? AND unread AND late")?,
        last: window::preview(db, group)?,
        applied_again: again
            .query_map([group.0], |row| row.get(0).map(UpdateId))?
            .collect::<Result<_>>()?,
    })
}

/// Whether a message that arrives now lands where the user has already read.
pub(super) fn is_late(db: &Connection, group: GroupId, place: Place) -> Result<bool> {
    let mark: Option<Place> = db
        .prepare_cached("SELECT place FROM read_mark WHERE grp = ?")?
        .query_one([group.0], |row| row.get(0))
        .optional()?;
    Ok(mark.is_some_and(|mark| mark.clock().saturating_sub(place.clock()) > CROSSING_TICKS))
}

pub(super) fn count_unread(db: &Connection, group: GroupId, change: i64) -> Result<()> {
    db.prepare_cached(
        "INSERT INTO tally VALUES (?1, ?2) ON CONFLICT DO UPDATE SET unread = unread + ?2",
    )?
    .execute(params![group.0, change])
    .map(drop)
}

pub(super) fn mark_one(db: &Connection, group: GroupId, id: MessageId) -> Result<()> {
    let marked = db
        .prepare_cached("UPDATE entry SET unread = 0 WHERE id = ? AND grp = ? AND unread")?
        .execute(params![id.0, group.0])?;
    count_unread(db, group, -(marked as i64))
}

pub(super) fn mark(db: &Connection, group: GroupId, seen: &[Place], as_of: i64) -> Result<()> {
    let Some(furthest) = seen.iter().max() else { return Ok(()) };
    let mut marked = db.execute(
        "UPDATE entry INDEXED BY unread_on_time SET unread = 0
        WHERE grp = ? AND unread AND NOT late AND place <= ? AND arrival <= ?
            AND NOT urgent AND NOT for_me",
        params![group.0, furthest, as_of],
    )?;
    let mut one =
        db.prepare_cached("UPDATE entry SET unread = 0 WHERE grp = ? AND place = ? AND unread")?;
    for place in seen {
        marked += one.execute(params![group.0, place])?;
    }
    count_unread(db, group, -(marked as i64))?;
    db.execute(
        "INSERT INTO read_mark VALUES (?1, ?2) ON CONFLICT DO UPDATE SET place = max(place, ?2)",
        params![group.0, furthest],
    )
    .map(drop)
}
