//! What the user has read.
//!
//! One mark for each conversation would not do: after a heal, messages land far above it. So each
//! message has its own flag, and the mark only decides which ones count as late. Whoever jumps
//! to the end has given up on the chatter in between, but not on what is urgent or meant for them.

use rusqlite::{OptionalExtension, Result, params};
use serde::Serialize;
use tidewater_core::{GroupId, MessageId, UpdateId};
use utoipa::ToSchema;

use super::{
    Entry, Index, Pin, Place,
    drafts::{self, Unfinished},
    pins,
    place::short,
    window,
};

/// Messages that cross in the air land this many ticks of the clock back, a line or two above
/// the end. That is ordinary, and not worth calling late.
pub(super) const CROSSING_TICKS: i64 = 1;
/// But a crowd can answer in one tick. Up to this far back a page has the entry, and can tell
/// whether it was in view.
const MOST_CROSSED: i64 = window::HALF_PAGE as i64 / 2;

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
    /// How many more are from before this device lost its data or replaced another, and not dismissed.
    pub earlier_count: u64,
    /// Whether the user has yet to dismiss the word that this device, as a replacement, lacks messages.
    pub has_gap: bool,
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

pub(super) fn conversation(
    db: &Index,
    group: GroupId,
    last: Option<Entry>,
) -> Result<Conversation> {
    let conv = db.conv(group)?;
    let number =
        |sql: &str| db.sql(sql)?.query_one([conv], |row| row.get(0).map(i64::unsigned_abs));
    let unread =
        |index, kind| format!("FROM entry INDEXED BY {index} WHERE conv = ? AND unread AND {kind}");
    let (on_time, late) = (unread("unread_on_time", "NOT late"), unread("unread_late", "late"));
    let (urgent, for_me) = (unread("unread_urgent", "urgent"), unread("unread_for_me", "for_me"));
    let count = |those| number(&format!("SELECT count(*) {those}"));
    let first = |those| {
        let sql = format!("SELECT clock, turn {those} ORDER BY clock, turn LIMIT 1");
        db.sql(&sql)?.query_one([conv], Place::read).optional()
    };
    let mut again = db.sql("SELECT id FROM applied WHERE conv = ? AND pending")?;
    let (pinned, pinned_count) = pins::pinned(db, conv)?;
    Ok(Conversation {
        group,
        last,
        for_me: count(&for_me)?,
        first_for_me: first(&for_me)?,
        pinned,
        pinned_count,
        earlier_count: pins::count(db, conv, Pin::Earlier)?,
        has_gap: pins::count(db, conv, Pin::Gap)? > 0,
        orders: pins::orders(db, conv)?,
        draft: drafts::get(db, conv)?,
        unread: number("SELECT unread FROM conversation WHERE number = ?")?,
        urgent: count(&urgent)?,
        late: count(&late)?,
        first_unread: first(&on_time)?,
        first_late: first(&late)?,
        applied_again: again
            .query_map([conv], |row| row.get(0).map(UpdateId))?
            .collect::<Result<_>>()?,
    })
}

/// Whether a message that arrives now lands where the user has already read.
pub(super) fn is_late(db: &Index, conv: i64, place: Place) -> Result<bool> {
    let mut mark = db.sql("SELECT read_mark FROM conversation WHERE number = ?")?;
    let mark: i64 = mark.query_one([conv], |row| row.get(0))?;
    let below = "SELECT 1 FROM entry INDEXED BY in_order
        WHERE conv = ?1 AND clock BETWEEN ?2 AND ?3 AND (clock, turn) > (?2, ?4) AND NOT unread
        LIMIT 1 OFFSET ?5";
    let is_passed = mark - place.clock > CROSSING_TICKS
        || place.clock <= mark
            && db.sql(below)?.exists(params![conv, place.clock, mark, place.turn, MOST_CROSSED])?;
    // A user can write without reading, as at the command line. They will come to it in its turn then.
    let unread_above = "SELECT 1 FROM entry INDEXED BY unread_on_time
        WHERE conv = ? AND unread AND NOT late AND clock < ? AND NOT urgent AND NOT for_me";
    Ok(is_passed && !db.sql(unread_above)?.exists([conv, place.clock])?)
}

pub(super) fn mark_late(db: &Index, conv: i64, missed: &[Place]) -> Result<()> {
    let mut one =
        db.sql("UPDATE entry SET late = 1 WHERE conv = ? AND clock = ? AND turn = ? AND unread")?;
    missed.iter().try_for_each(|it| one.execute(params![conv, it.clock, it.turn]).map(drop))
}

pub(super) fn first_new(db: &Index, conv: i64, as_of: i64) -> Result<Option<Place>> {
    let sql = "SELECT clock, turn FROM entry INDEXED BY unread_on_time
        WHERE conv = ? AND unread AND NOT late AND arrival > ? ORDER BY clock, turn LIMIT 1";
    db.sql(sql)?.query_one([conv, as_of], Place::read).optional()
}

/// The user has read this far, or written.
pub(super) fn raise(db: &Index, conv: i64, place: Place) -> Result<()> {
    let sql = "UPDATE conversation SET read_mark = max(read_mark, ?) WHERE number = ?";
    db.sql(sql)?.execute([place.clock, conv]).map(drop)
}

pub(super) fn count_unread(db: &Index, conv: i64, change: i64) -> Result<()> {
    let sql = "UPDATE conversation SET unread = unread + ? WHERE number = ?";
    db.sql(sql)?.execute([change, conv]).map(drop)
}

pub(super) fn mark_one(db: &Index, conv: i64, id: MessageId) -> Result<()> {
    let marked = db
        .sql("UPDATE entry INDEXED BY by_id SET unread = 0 WHERE id = ? AND conv = ? AND unread")?
        .execute(params![short(&id.0), conv])?;
    count_unread(db, conv, -(marked as i64))
}

pub(super) fn mark(db: &Index, conv: i64, seen: &[Place], as_of: i64) -> Result<Vec<u64>> {
    let Some(furthest) = seen.iter().max() else { return Ok(Vec::new()) };
    let mut all = db.sql(
        "UPDATE entry INDEXED BY unread_on_time SET unread = 0
        WHERE conv = ? AND unread AND NOT late AND (clock, turn) <= (?, ?) AND arrival <= ?
            AND NOT urgent AND NOT for_me RETURNING turn, what",
    )?;
    let terms = params![conv, furthest.clock, furthest.turn, as_of];
    let mut marked: Vec<_> = all.query_map(terms, |row| row.try_into())?.collect::<Result<_>>()?;
    let mut one = db.sql(
        "UPDATE entry SET unread = 0 WHERE conv = ? AND clock = ? AND turn = ? AND unread
        RETURNING turn, what",
    )?;
    for place in seen {
        let terms = params![conv, place.clock, place.turn];
        marked.extend(one.query_one(terms, |row| <(_, _)>::try_from(row)).optional()?);
    }
    count_unread(db, conv, -(marked.len() as i64))?;
    raise(db, conv, *furthest)?;
    super::recalled::furthest(db, conv, marked)
}
