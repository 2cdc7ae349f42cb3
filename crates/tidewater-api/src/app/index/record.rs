//! What each kind of event does to the index.

use rusqlite::{OptionalExtension, Result, params};
use tidewater_core::PersonId;
use tidewater_core::api::{
    Dated, Event, Expired, Happening, MAX_MEMBERS, Message, SeatChange, SeatState, Standing,
    UpdateReport, UpdateState,
};

use super::{
    EVENTS_PER_CALL, Entry, Index, Place,
    entry::{self, stored},
    pins,
    place::{ShortId, short},
    read_marks, send_order,
    sieve::Masked,
};

pub(super) fn events(db: &Index, events: &[Event]) -> Result<()> {
    let traces = db.sieve.traces(events.iter())?;
    for event in events {
        if let Some(silent) = event.what.message().filter(|it| it.is_silent()) {
            if silent.outdated().is_some() {
                pins::review(db, db.conv(event.group)?)?;
            }
            continue;
        }
        let (conv, cursor) = (db.conv(event.group)?, event.cursor);
        let at = (cursor, traces.get(&cursor).copied());
        match &event.what {
            Happening::Shown(shown) | Happening::Ahead(shown) | Happening::Late(shown) => {
                // After a lost disk the user's own can come ahead too.
                message(db, conv, at, shown, shown.sender != db.me)?
            }
            Happening::Accepted(mine) => message(db, conv, at, mine, false)?,
            Happening::Cleared(it) | Happening::Marked(it) => judged(db, conv, it)?,
            Happening::Discarded(id) => entry::of_message(db, conv, *id)?
                .map_or(Ok(()), |it| entry::remove(db, it.arrival))?,
            Happening::Dated(it) => dated(db, conv, it)?,
            Happening::Delivery(delivery) => {
                db.sql("UPDATE entry INDEXED BY by_id SET delivery = ? WHERE id = ? AND conv = ?")?
                    .execute(params![cursor.cast_signed(), short(&delivery.id.0), conv])?;
            }
            Happening::Acknowledged(it) => pins::on_acknowledged(db, conv, it)?,
            Happening::Update(report) => update(db, conv, cursor, report)?,
            Happening::Seat(change) => seat(db, conv, cursor, change)?,
            Happening::Expired(it) => expire(db, conv, cursor, it)?,
            Happening::Replaced(it) => {
                notice(db, conv, cursor, None)?;
                pins::on_replaced(db, conv, db.db.last_insert_rowid(), it)?
            }
            Happening::NamedBy(person) => named_by(db, conv, *person)?,
            Happening::Deleted => forget(db, conv)?,
            // These are passing states, which the app shows while they last.
            Happening::Epoch(_)
            | Happening::Standing(Standing::Joining)
            | Happening::Parted(_)
            | Happening::Briefed
            | Happening::Asked => {}
            Happening::Standing(_)
            | Happening::Named(_)
            | Happening::Keeping(_)
            | Happening::Authority(_)
            | Happening::RemovalFell(_)
            | Happening::RemovalMissed(_)
            | Happening::Lost(_)
            | Happening::Reinstated(_)
            | Happening::Twins(_)
            | Happening::Unreadable(_) => notice(db, conv, cursor, None)?,
        }
    }
    Ok(())
}

fn message(
    db: &Index,
    conv: i64,
    (cursor, trace): (u64, Option<Masked>),
    message: &Message,
    unread: bool,
) -> Result<()> {
    let what = cursor.cast_signed();
    if let Some(entry) = entry::of_message(db, conv, message.id)? {
        db.sql("UPDATE entry SET what = ?, cleared = 0 WHERE arrival = ?")?
            .execute([what, entry.arrival])?;
        if entry.what.message().is_some_and(|it| it.after_removal != message.after_removal) {
            pins::note(db, conv, entry.arrival, message)?;
        }
        return send_order::move_to(db, conv, &entry, Place::of_message(message));
    }
    let place = send_order::make_room(db, conv, Place::of_message(message))?;
    let unread = unread && !db.recalled.covers(conv, &place.turn);
    let late = unread && read_marks::is_late(db, conv, place)?;
    let (shelf, trace) = trace.unzip();
    let sql = "INSERT INTO entry (conv, clock, turn, what, unread, late, shelf, trace)
        VALUES (?, ?, ?, ?, ?, ?, ?, ?)";
    let arrival = db.sql(sql)?.insert(params![
        conv,
        place.clock,
        place.turn,
        what,
        unread,
        late,
        shelf,
        trace
    ])?;
    pins::note(db, conv, arrival, message)?;
    // One that has an epoch already has come back after a lost disk, with others' messages to follow.
    if !unread && message.epoch.is_none() {
        read_marks::raise(db, conv, place)?;
    }
    read_marks::count_unread(db, conv, unread.into())
}

/// The mark is off, which the column `cleared` has as 1, or on, which is -1.
fn judged(db: &Index, conv: i64, message: &Message) -> Result<()> {
    let Some(entry) = entry::of_message(db, conv, message.id)? else { return Ok(()) };
    db.sql("UPDATE entry SET cleared = ? WHERE arrival = ?")?
        .execute([if message.after_removal { -1 } else { 1 }, entry.arrival])?;
    // What it had replaced stands again.
    for id in message
        .revision()
        .filter(|_| message.after_removal)
        .into_iter()
        .flat_map(|it| it.replaced())
        .chain(message.call_off().map(|it| it.of))
    {
        if let Some(older) = entry::of_message(db, conv, id)?
            && let Some(it) = older.what.message()
        {
            pins::note(db, conv, older.arrival, it)?;
        }
    }
    pins::note(db, conv, entry.arrival, message)
}

fn dated(db: &Index, conv: i64, &Dated { id, clock, steady_unix_s }: &Dated) -> Result<()> {
    let Some(entry) = entry::of_message(db, conv, id)? else { return Ok(()) };
    let Some(accepted) = entry.what.message() else { return Ok(()) };
    let place = Place::of_message(&Message { clock, steady_unix_s, ..accepted.clone() });
    send_order::move_to(db, conv, &entry, place)
}

/// Adding three hundred people makes one notice. Each removal keeps its own. A notice is written
/// anew for each person, so it names no more than a group can hold.
fn seat(db: &Index, conv: i64, cursor: u64, change: &SeatChange) -> Result<()> {
    let joined = |seat: &SeatChange| {
        (seat.state == SeatState::Standing && !seat.is_undone).then_some(seat.by)
    };
    let last = "entry e WHERE e.conv = ? ORDER BY e.clock DESC, e.arrival DESC LIMIT 1";
    match entry::select(db, last, [conv])?.pop() {
        // A loss and a reinstatement have notices of their own, which say what became of the seat.
        _ if joined(change) == Some(change.person) && change.generation > 0 => Ok(()),
        Some(Entry { what: Happening::Lost(lost), .. })
            if (lost.person, SeatState::Removed) == (change.person, change.state) =>
        {
            Ok(())
        }
        Some(Entry { what: Happening::Seat(first), mut also, arrival, .. })
            if joined(change).is_some()
                && joined(change) == joined(&first)
                && change.is_without_admin == first.is_without_admin
                && also.len() < MAX_MEMBERS =>
        {
            also.push(change.person);
            db.sql("UPDATE entry SET also = ? WHERE arrival = ?")?
                .execute(params![stored(&also), arrival])
                .map(drop)
        }
        _ => notice(db, conv, cursor, None),
    }
}

fn named_by(db: &Index, conv: i64, person: PersonId) -> Result<()> {
    let last = "entry e WHERE e.conv = ? ORDER BY e.clock DESC, e.arrival DESC LIMIT 1";
    if let Some(Entry { what: Happening::Named(_), arrival, .. }) =
        entry::select(db, last, [conv])?.pop()
    {
        db.sql("UPDATE entry SET also = ? WHERE arrival = ?")?
            .execute(params![stored(&[person]), arrival])?;
    }
    Ok(())
}

/// An update that simply works needs no words: its seat's notice says it all. One that is refused
/// or undone gets a notice, which then follows it to its end.
fn update(db: &Index, conv: i64, cursor: u64, report: &UpdateReport) -> Result<()> {
    let key = params![conv, report.id.0];
    let was_applied = db
        .sql("DELETE FROM applied WHERE conv = ? AND id = ? RETURNING 1")?
        .query_row(key, |_| Ok(()))
        .optional()?
        .is_some();
    let undone = was_applied && report.state == UpdateState::Pending;
    if undone || report.state == UpdateState::Applied {
        db.sql("INSERT INTO applied VALUES (?, ?, ?)")?.execute(params![
            conv,
            report.id.0,
            undone
        ])?;
    }
    let has_notice = db
        .sql("UPDATE entry INDEXED BY by_id SET what = ? WHERE id = ? AND conv = ?")?
        .execute(params![cursor.cast_signed(), short(&report.id.0), conv])?
        > 0;
    if !has_notice && (undone || matches!(report.state, UpdateState::Refused(_))) {
        notice(db, conv, cursor, Some(short(&report.id.0)))?;
    }
    Ok(())
}

fn notice(db: &Index, conv: i64, cursor: u64, id: Option<ShortId>) -> Result<()> {
    let last = db
        .sql("SELECT coalesce(max(clock), 0) FROM entry WHERE conv = ?")?
        .query_one([conv], |row| row.get(0))?;
    let place = Place::of_notice(last, cursor, id.unwrap_or_default());
    db.sql("INSERT INTO entry (conv, clock, turn, what) VALUES (?, ?, ?, ?)")?
        .execute(params![conv, place.clock, place.turn, cursor.cast_signed()])
        .map(drop)
}

/// Takes out the entries of messages that have been erased. Only those that never got through are
/// worth a notice. An entry that has been moved past these clocks goes when it is next read.
fn expire(db: &Index, conv: i64, cursor: u64, expired: &Expired) -> Result<()> {
    let clocks =
        [expired.first_clock, expired.last_clock].map(|it| it.try_into().unwrap_or(i64::MAX));
    let entries: Vec<(i64, i64)> = db
        .sql("SELECT arrival, what FROM entry WHERE conv = ? AND clock BETWEEN ? AND ?")?
        .query_map([conv, clocks[0], clocks[1]], |row| row.try_into())?
        .collect::<Result<_>>()?;
    for entries in entries.chunks(EVENTS_PER_CALL) {
        for (&(arrival, _), what) in
            entries.iter().zip(db.happenings(entries.iter().map(|it| it.1))?)
        {
            what.map_or_else(|| entry::remove(db, arrival), |_| Ok(()))?;
        }
    }
    if expired.unsaved > 0 { notice(db, conv, cursor, None) } else { Ok(()) }
}

fn forget(db: &Index, conv: i64) -> Result<()> {
    db.sieve.forget();
    for table in ["entry", "applied", "draft", "forebear"] {
        db.db.execute(&format!("DELETE FROM {table} WHERE conv = ?"), [conv])?;
    }
    db.db.execute("DELETE FROM conversation WHERE number = ?", [conv]).map(drop)
}

/// A deleted group can stay on the disk for others, and come back with a new invitation.
pub(super) fn forget_up_to(db: &Index, conv: i64, cursor: u64) -> Result<()> {
    db.sieve.forget();
    let sql = "DELETE FROM entry WHERE conv = ? AND what BETWEEN 0 AND ?";
    if db.sql(sql)?.execute([conv, cursor.cast_signed()])? == 0 {
        return Ok(());
    }
    // An index that has been built again had those entries back, and its draft is a later one.
    if !db.has_started_over {
        db.sql("DELETE FROM draft WHERE conv = ?")?.execute([conv])?;
    }
    let sql =
        "UPDATE conversation SET unread = (SELECT count(*) FROM entry WHERE conv = ?1 AND unread)
        WHERE number = ?1";
    db.sql(sql)?.execute([conv]).map(drop)
}
