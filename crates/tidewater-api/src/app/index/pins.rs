//! Messages that stay in view until the user has dealt with them.
//!
//! Having been on the screen is not enough for these: a phone may lie on a table with a
//! conversation open. Only a tap on the message itself takes its pin away.

use rusqlite::{Result, params};
use serde::{Deserialize, Serialize};
use tidewater_core::{
    GroupId, MessageId, PersonId,
    api::{Acknowledgement, Fate, Message, SosStep, Succession},
};
use utoipa::ToSchema;

use super::{
    Conversation, EVENTS_PER_CALL, Entry, Index,
    entry::{replaced_by, select, stored},
    node_error,
    place::short,
    read_marks,
};

/// The most pinned messages of one conversation that are given at a time. The next take their turn.
const MOST_PINNED: usize = 20;
/// The same for the user's own orders, each of which takes a line above the conversation.
const MOST_ORDERS: usize = 2;

/// Why a message is pinned.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Pin {
    /// It is urgent, and the user has not dismissed it.
    Urgent,
    /// It asks the user for acknowledgement, and only that takes the pin away.
    Asked,
    /// It is the user's own, and asks others for acknowledgement.
    Asking,
    /// It is urgent or asks the user, and is from before this device lost its data or replaced another.
    /// The user may have dealt with it then, so it is not among the `pinned`.
    Earlier,
    /// It is the notice that this device replaces another. What was sent in between is missing.
    Gap,
}

/// Notes what a message has to do with the user.
pub(super) fn note(db: &Index, conv: i64, arrival: i64, message: &Message) -> Result<()> {
    settle_earlier(db, conv, message)?;
    let (me, content) = (db.me, &message.content);
    let is_me = |person: PersonId| -> Result<bool> {
        let sql = "SELECT 1 FROM forebear WHERE conv = ? AND id = ?";
        Ok(person == me || db.sql(sql)?.exists(params![conv, person.0])?)
    };
    let is_named =
        content.mentions.iter().try_fold(false, |is, &it| is_me(it).map(|it| is || it))?;
    let asks_me = (content.asks(me) || content.acknowledge.is_some() && is_named) && !is_box(db)?;
    // A thief with a removed member's device does not get to give orders, or to raise the alarm.
    let is_heeded = !message.after_removal && !is_me(message.sender)?;
    let for_me = is_heeded && (asks_me || is_named);
    let pin = match content.acknowledge {
        // An SOS stays in view by the node's own word, for as long as it is open.
        _ if message.sos().is_some() => None,
        Some(_) if message.sender == me => Some(Pin::Asking),
        Some(_) if is_heeded && asks_me => Some(Pin::Asked),
        _ => (is_heeded && content.urgent).then_some(Pin::Urgent),
    };
    let (is_void, is_answered) =
        if pin.is_some() || for_me { outcome(db, conv, message)? } else { (false, false) };
    let pin = match pin {
        Some(_) if is_void || is_answered => None,
        Some(Pin::Asked | Pin::Urgent) if is_earlier(db, arrival)? => Some(Pin::Earlier),
        pin => pin,
    };
    let asks = content.acknowledge.is_some();
    if asks || content.urgent || !content.mentions.is_empty() {
        let is_sequel = message.sos().is_some_and(|it| it.step != SosStep::Raise);
        let urgent = content.urgent && !message.after_removal && !is_void && !is_sequel;
        let sql = "UPDATE entry SET urgent = ?, asks = ?, for_me = ?, pin = iif(answered, NULL, ?)
            WHERE arrival = ?";
        db.sql(sql)?.execute(params![
            urgent,
            asks,
            for_me && !is_void,
            pin.as_ref().map(stored),
            arrival
        ])?;
    }
    Ok(())
}

/// Takes the pins off what a message replaces, or answers for the user.
fn settle_earlier(db: &Index, conv: i64, message: &Message) -> Result<()> {
    if message.revision().is_some() && !message.after_removal {
        for entry in replaced_by(db, group_of(db, conv)?, message)? {
            clear(db, entry.arrival)?;
        }
    }
    if message.call_off().is_some() {
        review(db, conv)?;
    }
    match message.answer().filter(|_| message.sender == db.me) {
        Some(answer) => on_answered(db, conv, answer.of),
        None => Ok(()),
    }
}

pub(super) fn clear(db: &Index, arrival: i64) -> Result<()> {
    db.sql("UPDATE entry SET pin = NULL, urgent = 0, for_me = 0 WHERE arrival = ?")?
        .execute([arrival])
        .map(drop)
}

/// Word has come that some messages no longer hold. To read their entries takes their pins off.
pub(super) fn review(db: &Index, conv: i64) -> Result<()> {
    let all = format!(
        "entry e INDEXED BY pinned WHERE e.conv = ? AND e.pin IS NOT NULL AND e.arrival > ?
        ORDER BY e.arrival LIMIT {EVENTS_PER_CALL}"
    );
    let mut after = 0;
    while let Some(last) = select(db, &all, [conv, after])?.pop() {
        after = last.arrival;
    }
    Ok(())
}

/// Whether a message no longer holds, and whether the user has answered it.
fn outcome(db: &Index, conv: i64, message: &Message) -> Result<(bool, bool)> {
    let fates = db.fates_of(vec![message.version(group_of(db, conv)?)])?;
    let (fate, can) = fates.into_iter().next().unwrap_or_default();
    Ok((fate.as_ref().is_some_and(Fate::is_void), can.is_some()))
}

fn is_box(db: &Index) -> Result<bool> {
    db.is_box.as_ref().map_or(Ok(false), |ask| ask().map_err(node_error))
}

fn group_of(db: &Index, conv: i64) -> Result<GroupId> {
    db.sql("SELECT grp FROM conversation WHERE number = ?")?
        .query_one([conv], |row| row.get(0).map(GroupId))
}

pub(super) fn is_earlier(db: &Index, arrival: i64) -> Result<bool> {
    let Some(hindsight) = &db.hindsight else { return Ok(false) };
    let mut cursor = db.sql("SELECT what FROM entry WHERE arrival = ?")?;
    hindsight(cursor.query_one([arrival], |row| row.get(0).map(i64::cast_unsigned))?)
        .map_err(node_error)
}

/// A device may have been a member before it was confirmed, so what it has got is looked over.
pub(super) fn on_replaced(
    db: &Index,
    conv: i64,
    notice: i64,
    &Succession { old, new, .. }: &Succession,
) -> Result<()> {
    if new != db.me {
        return Ok(());
    }
    db.sql("UPDATE entry SET pin = ? WHERE arrival = ?")?
        .execute(params![stored(&Pin::Gap), notice])?;
    db.sql("INSERT OR IGNORE INTO forebear VALUES (?, ?)")?.execute(params![conv, old.0])?;
    let next = format!(
        "entry e WHERE e.conv = ? AND e.arrival > ? AND (e.asks OR e.unread OR e.pin IS NOT NULL)
        ORDER BY e.arrival LIMIT {EVENTS_PER_CALL}"
    );
    let is_concerned =
        |it: &&Message| it.sender == old || it.sender != new && it.content.mentions.contains(&old);
    let mut after = 0;
    loop {
        let entries = select(db, &next, [conv, after])?;
        let Some(last) = entries.last() else { return Ok(()) };
        after = last.arrival;
        for entry in &entries {
            if let Some(message) = entry.what.message().filter(is_concerned) {
                note(db, conv, entry.arrival, message)?;
            }
        }
    }
}

pub(super) fn on_acknowledged(
    db: &Index,
    conv: i64,
    acknowledgement: &Acknowledgement,
) -> Result<()> {
    if acknowledgement.by == db.me { on_answered(db, conv, acknowledgement.id) } else { Ok(()) }
}

pub(super) fn on_answered(db: &Index, conv: i64, order: MessageId) -> Result<()> {
    db.sql("UPDATE entry INDEXED BY by_id SET answered = 1 WHERE id = ? AND conv = ?")?
        .execute(params![short(&order.0), conv])?;
    unpin(db, conv, order, Pin::Earlier)?;
    unpin(db, conv, order, Pin::Asked)
}

pub(super) fn dismiss(db: &Index, conv: i64, id: MessageId) -> Result<()> {
    unpin(db, conv, id, Pin::Urgent)?;
    unpin(db, conv, id, Pin::Earlier)?;
    unpin(db, conv, id, Pin::Asking)
}

pub(super) fn dismiss_all(db: &Index, conv: i64, pin: Pin) -> Result<()> {
    db.sql("UPDATE entry INDEXED BY pinned SET pin = NULL WHERE conv = ? AND pin IS NOT NULL AND pin = ?")?
        .execute(params![conv, stored(&pin)]).map(drop)
}

/// How many entries have this pin.
pub(super) fn count(db: &Index, conv: i64, pin: Pin) -> Result<u64> {
    db.sql("SELECT count(*) FROM entry INDEXED BY pinned WHERE conv = ? AND pin IS NOT NULL AND pin = ?")?
        .query_one(params![conv, stored(&pin)], |row| row.get(0).map(i64::unsigned_abs))
}

fn unpin(db: &Index, conv: i64, id: MessageId, pin: Pin) -> Result<()> {
    let unpinned = db
        .sql("UPDATE entry INDEXED BY by_id SET pin = NULL WHERE id = ? AND conv = ? AND pin = ?")?
        .execute(params![short(&id.0), conv, stored(&pin)])?;
    if unpinned > 0 { read_marks::mark_one(db, conv, id) } else { Ok(()) }
}

/// Others' messages that wait for a tap, urgent ones first and then the latest, and their number.
pub(super) fn pinned(db: &Index, conv: i64) -> Result<(Vec<Entry>, u64)> {
    let all =
        "entry e INDEXED BY pinned WHERE e.conv = ? AND e.pin IS NOT NULL AND e.pin IN (?, ?)";
    let values = params![conv, stored(&Pin::Urgent), stored(&Pin::Asked)];
    let first = format!("{all} ORDER BY e.urgent DESC, e.arrival DESC LIMIT {MOST_PINNED}");
    let mut first = select(db, &first, values)?;
    first.retain(|it| it.pin.is_some());
    let count = db
        .sql(&format!("SELECT count(*) FROM {all}"))?
        .query_one(values, |row| row.get(0).map(i64::unsigned_abs))?;
    Ok((first, count))
}

/// Leaves as many pins in all as one conversation may have. Their counts stay.
pub(super) fn keep_most_pressing(all: &mut [Conversation]) {
    let rank = |it: &Entry| (it.what.message().is_some_and(|it| it.content.urgent), it.arrival);
    let mut ranks = Vec::from_iter(all.iter().flat_map(|it| &it.pinned).map(rank));
    ranks.sort_unstable();
    if let Some(&least) = ranks.iter().rev().nth(MOST_PINNED - 1) {
        all.iter_mut().for_each(|it| it.pinned.retain(|entry| rank(entry) >= least));
    }
}

/// The arrivals of anyone's orders.
pub(super) fn all_orders(db: &Index, conv: i64) -> Result<Vec<i64>> {
    let sql =
        "SELECT arrival FROM entry INDEXED BY in_order WHERE conv = ? AND asks ORDER BY clock DESC";
    db.sql(sql)?.query_map([conv], |row| row.get(0))?.collect()
}

/// The entries with these arrivals.
pub(super) fn arrived(db: &Index, arrivals: &[i64]) -> Result<Vec<Entry>> {
    let list = serde_json::Value::from(arrivals).to_string();
    select(db, "entry e WHERE e.arrival IN (SELECT value FROM json_each(?))", [&list])
}

/// The user's latest orders that they are still following.
pub(super) fn orders(db: &Index, conv: i64) -> Result<Vec<Entry>> {
    let selection = format!(
        "entry e INDEXED BY pinned WHERE e.conv = ? AND e.pin IS NOT NULL AND e.pin = ?
        ORDER BY e.arrival DESC LIMIT {MOST_ORDERS}"
    );
    select(db, &selection, params![conv, stored(&Pin::Asking)])
}
