//! Keeps each sender's messages in the order sent, also when the sender has lost a disk.
//!
//! Its logical clock then starts again, too low. So a message is placed at the highest clock of
//! all that its sender wrote up to it, which comes out the same in any order of arrival.

use tidewater_core::api::Message;
use tidewater_store::rusqlite::{OptionalExtension, Result, Row, params};

use super::{Index, Place, place::SENDER_BYTES};

/// A sender can choose clocks by which each of its messages moves all the others. So if more than
/// this many would move, none does.
const MOST_MOVED: usize = 200;
/// A message that comes after a later one of its sender's is compared with this many of the latest
/// entries. That is rare, and an index for it would take a third of the file.
const MOST_COMPARED: i64 = 20_000;

/// Finds a new message's place, and moves those that were sent after it down below that.
pub(super) fn make_room(db: &Index, conv: i64, message: &Message) -> Result<Place> {
    let mut place = Place::of_message(message);
    let sender = &message.sender.0[..SENDER_BYTES];
    let mut latest = db
        .sql("SELECT clock, turn FROM latest WHERE conv = ? AND sender = ?")?
        .query_one(params![conv, sender], Place::read)
        .optional()?
        .unwrap_or(place);
    if latest.turn <= place.turn {
        place.clock = place.clock.max(latest.clock);
        latest = place;
    } else {
        let mut theirs = db.sql(
            "SELECT clock, turn, arrival FROM entry NOT INDEXED
            WHERE arrival > (SELECT max(arrival) FROM entry) - ? AND conv = ? AND instr(turn, ?) = 1",
        )?;
        let read = |row: &Row| Ok((Place::read(row)?, row.get(2)?));
        let theirs = theirs.query_map(params![MOST_COMPARED, conv, sender], read)?;
        let mut theirs: Vec<(Place, i64)> = theirs.collect::<Result<_>>()?;
        let earlier = theirs.extract_if(.., |(other, _)| other.turn < place.turn);
        place.clock = earlier.map(|(other, _)| other.clock).fold(place.clock, i64::max);
        theirs.retain(|(later, _)| later.clock < place.clock);
        if theirs.len() <= MOST_MOVED {
            for (_, arrival) in theirs {
                db.sql("UPDATE entry SET clock = ? WHERE arrival = ?")?
                    .execute([place.clock, arrival])?;
            }
            latest.clock = latest.clock.max(place.clock);
        }
    }
    db.sql("REPLACE INTO latest VALUES (?, ?, ?, ?)")?.execute(params![
        conv,
        sender,
        latest.clock,
        latest.turn
    ])?;
    Ok(place)
}
