//! What each kind of event does to the index.

use tidewater_core::{
    GroupId, PersonId,
    api::{
        Event, Happening, MAX_MEMBERS, Message, SeatChange, SeatState, Standing, UpdateReport,
        UpdateState,
    },
};
use tidewater_store::rusqlite::{Connection, OptionalExtension, Result, params};

use super::{
    Entry, Place, entry::stored, pins, place::turn, read_marks, search, send_order, window,
};

pub(super) fn events(db: &Connection, me: PersonId, events: &[Event]) -> Result<()> {
    for event in events {
        match &event.what {
            Happening::Shown(shown) | Happening::Ahead(shown) | Happening::Late(shown) => {
                message(db, me, event, shown, true)?
            }
            Happening::Accepted(mine) => message(db, me, event, mine, false)?,
            Happening::Delivery(delivery) => {
                db.prepare_cached("UPDATE entry SET delivery = ? WHERE id = ? AND grp = ?")?
                    .execute(params![stored(delivery), delivery.id.0, event.group.0])?;
            }
            Happening::Acknowledged(it) => pins::on_acknowledged(db, me, event.group, it)?,
            Happening::Update(report) => update(db, event, report)?,
            Happening::Seat(change) => seat(db, event, change)?,
            Happening::Deleted => forget(db, event.group)?,
            // Waiting for keys is a passing state, which the app shows while it lasts.
            Happening::Epoch(_) | Happening::Standing(Standing::Joining) => {}
            Happening::Standing(_)
            | Happening::Named(_)
            | Happening::RemovalFell(_)
            | Happening::Lost(_)
            | Happening::Replaced(_)
            | Happening::Reinstated(_)
            | Happening::Twins(_)
            | Happening::Unreadable(_) => notice(db, event, None)?,
        }
    }
    Ok(())
}

fn message(
    db: &Connection,
    me: PersonId,
    event: &Event,
    message: &Message,
    unread: bool,
) -> Result<()> {
    let (what, content) = (stored(&event.what), &message.content);
    let was_ahead = db
        .prepare_cached("UPDATE entry SET what = ? WHERE id = ? AND grp = ?")?
        .execute(params![what, message.id.0, event.group.0])?
        > 0;
    if was_ahead {
        return Ok(());
    }
    let place = send_order::make_room(db, event.group, message)?;
    let late = unread && read_marks::is_late(db, event.group, place)?;
    // A thief with a removed member's device does not get to raise the alarm.
    let urgent = content.urgent && !message.after_removal;
    let reply_to = content.reply_to.map(|id| id.0);
    db.prepare_cached(
        "INSERT INTO entry (grp, place, id, turn, unread, late, urgent, reply_to, what)
        VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
    )?
    .execute(params![
        event.group.0,
        place,
        message.id.0,
        turn(message),
        unread,
        late,
        urgent,
        reply_to,
        what
    ])?;
    let arrival = db.last_insert_rowid();
    search::add(db, arrival, message)?;
    pins::add(db, me, arrival, message)?;
    read_marks::count_unread(db, event.group, unread.into())
}

/// Adding three hundred people makes one notice. Each removal keeps its own. A notice is written
/// anew for each person, so it names no more than a group can hold.
fn seat(db: &Connection, event: &Event, change: &SeatChange) -> Result<()> {
    let joined = |seat: &SeatChange| (seat.state == SeatState::Standing).then_some(seat.by);
    match window::last(db, event.group)? {
        Some(Entry { what: Happening::Seat(first), mut also, arrival, .. })
            if joined(change).is_some()
                && joined(change) == joined(&first)
                && also.len() < MAX_MEMBERS =>
        {
            also.push(change.person);
            db.prepare_cached("UPDATE entry SET also = ? WHERE arrival = ?")?
                .execute(params![stored(&also), arrival])
                .map(drop)
        }
        _ => notice(db, event, None),
    }
}

/// An update that simply works needs no words: its seat's notice says it all. One that is refused
/// or undone gets a notice, which then follows it to its end.
fn update(db: &Connection, event: &Event, report: &UpdateReport) -> Result<()> {
    let key = params![event.group.0, report.id.0];
    let was_applied = db
        .prepare_cached("DELETE FROM applied WHERE grp = ? AND id = ? RETURNING 1")?
        .query_row(key, |_| Ok(()))
        .optional()?
        .is_some();
    let undone = was_applied && report.state == UpdateState::Pending;
    if undone || report.state == UpdateState::Applied {
        db.prepare_cached("INSERT INTO applied VALUES (?, ?, ?)")?.execute(params![
            event.group.0,
            report.id.0,
            undone
        ])?;
    }
    let has_notice = db
        .prepare_cached("UPDATE entry SET what = ? WHERE id = ? AND grp = ?")?
        .execute(params![stored(&event.what), report.id.0, event.group.0])?
        > 0;
    if !has_notice && (undone || matches!(report.state, UpdateState::Refused(_))) {
        notice(db, event, Some(report.id.0))?;
    }
    Ok(())
}

fn notice(db: &Connection, event: &Event, id: Option<[u8; 20]>) -> Result<()> {
    let last = window::last(db, event.group)?.map_or(Place::START, |entry| entry.place);
    let place = Place::of_notice(last, event.cursor);
    db.prepare_cached("INSERT INTO entry (grp, place, id, what) VALUES (?, ?, ?, ?)")?
        .execute(params![event.group.0, place, id, stored(&event.what)])
        .map(drop)
}

fn forget(db: &Connection, group: GroupId) -> Result<()> {
    let words = "DELETE FROM words WHERE rowid IN (SELECT arrival FROM entry WHERE grp = ?)";
    db.execute(words, [group.0])?;
    for table in ["entry", "read_mark", "tally", "applied", "draft"] {
        db.execute(&format!("DELETE FROM {table} WHERE grp = ?"), [group.0])?;
    }
    Ok(())
}
