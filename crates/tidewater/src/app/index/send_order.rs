//! Keeps each sender's messages in the order sent, also when the sender has lost a disk.
//!
//! Its logical clock then starts again, too low. So a message is placed at the highest clock of
//! all that its sender wrote up to it, which comes out the same in any order of arrival.

use tidewater_core::{GroupId, api::Message};
use tidewater_store::rusqlite::{Connection, OptionalExtension, Result, params};

use super::{
    Place,
    place::{Turn, turn},
};

/// A sender can choose clocks by which each of its messages moves all the others. So if more than
/// this many would move, none does.
const MOST_MOVED: usize = 200;

/// Finds a new message's place, and moves those that were sent after it down below that.
pub(super) fn make_room(db: &Connection, group: GroupId, message: &Message) -> Result<Place> {
    let (own, sender) = (turn(message), message.sender.0);
    let previous: Option<Place> = db
        .prepare_cached(
            "SELECT place FROM entry WHERE grp = ? AND turn > ? AND turn < ?
            ORDER BY turn DESC LIMIT 1",
        )?
        .query_one(params![group.0, sender, own], |row| row.get(0))
        .optional()?;
    let clock = previous.map_or(0, |place| place.clock()).max(message.clock);

    let above: Vec<(Turn, Place)> = db
        .prepare_cached("SELECT turn, place FROM entry WHERE grp = ? AND turn > ? ORDER BY turn")?
        .query_map(params![group.0, own], |row| Ok((row.get::<_, Turn>(0)?, row.get(1)?)))?
        .take_while(|row: &Result<(Turn, Place)>| {
            let Ok((later, place)) = row else { return true };
            later.starts_with(&sender) && place.clock() < clock
        })
        .take(MOST_MOVED + 1)
        .collect::<Result<_>>()?;
    if above.len() <= MOST_MOVED {
        let mut lower =
            db.prepare_cached("UPDATE entry SET place = ? WHERE grp = ? AND place = ?")?;
        for (later, place) in above {
            lower.execute(params![Place::of_message(clock, &later), group.0, place])?;
        }
    }
    Ok(Place::of_message(clock, &own))
}
