//! Keeps each sender's messages in the order sent, also when the sender has lost a disk.
//!
//! Its logical clock then starts again, too low. So a message is placed at the highest clock of
//! all that its sender wrote up to it, which comes out the same in any order of arrival.

use rusqlite::{OptionalExtension, Result, Row, params};

use super::{
    Entry, Index, Place,
    place::{SENDER_BYTES, Turn},
};

/// A sender can choose clocks by which each of its messages moves all the others. So if more than
/// this many would move, none does.
const MOST_MOVED: usize = 200;

/// Gives the place for a message with these clocks, and moves those that were sent after it down.
pub(super) fn make_room(db: &Index, conv: i64, mut place: Place) -> Result<Place> {
    place.clock = place.clock.max(clock_before(db, conv, place.turn)?);
    for (_, arrival) in later_below(db, conv, place.turn, place.clock)? {
        set_clock(db, arrival, place.clock)?;
    }
    Ok(place)
}

/// Puts an entry where it would be if its message had come with these clocks.
pub(super) fn move_to(db: &Index, conv: i64, entry: &Entry, to: Place) -> Result<()> {
    let from = entry.place;
    if to.turn == from.turn {
        return Ok(());
    }
    let mut highest = clock_before(db, conv, from.turn)?;
    for (later, arrival) in later_below(db, conv, from.turn, from.clock.saturating_add(1))? {
        highest = highest.max(later.own_clock());
        set_clock(db, arrival, highest)?;
    }
    let mut set = db.sql("UPDATE entry SET clock = ?, turn = ? WHERE arrival = ?")?;
    set.execute(params![to.clock, to.turn, entry.arrival])?;
    set_clock(db, entry.arrival, make_room(db, conv, to)?.clock)
}

/// A sender's clocks rise with its turns, so the nearest entry has the highest of those before.
fn clock_before(db: &Index, conv: i64, turn: Turn) -> Result<i64> {
    let mut nearest = db.sql(
        "SELECT clock FROM entry INDEXED BY by_turn
        WHERE conv = ? AND turn >= ? AND turn < ? ORDER BY turn DESC LIMIT 1",
    )?;
    let clock = nearest.query_one(params![conv, &turn[..SENDER_BYTES], turn], |row| row.get(0));
    Ok(clock.optional()?.unwrap_or(0))
}

/// The places and arrivals of a sender's entries after `turn` whose clocks are lower than `clock`.
fn later_below(db: &Index, conv: i64, turn: Turn, clock: i64) -> Result<Vec<(Place, i64)>> {
    let mut later = db.sql(
        "SELECT clock, turn, arrival FROM entry INDEXED BY by_turn
        WHERE conv = ? AND turn > ? AND turn <= ? ORDER BY turn",
    )?;
    let mut last = Place::END.turn;
    last[..SENDER_BYTES].copy_from_slice(&turn[..SENDER_BYTES]);
    let read = |row: &Row| Ok((Place::read(row)?, row.get(2)?));
    let below: Vec<(Place, i64)> = later
        .query_map(params![conv, turn, last], read)?
        .take_while(|it| it.as_ref().map_or(true, |(later, _)| later.clock < clock))
        .take(MOST_MOVED + 1)
        .collect::<Result<_>>()?;
    Ok(if below.len() > MOST_MOVED { Vec::new() } else { below })
}

fn set_clock(db: &Index, arrival: i64, clock: i64) -> Result<()> {
    db.sql("UPDATE entry SET clock = ? WHERE arrival = ?")?.execute([clock, arrival]).map(drop)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    };

    use tidewater_core::api::{Dated, Happening, Message};

    use crate::app::index::tests::{Fixture, message, shown, texts};

    fn written(steady_unix_s: u64, clock: u64, text: &str) -> Message {
        Message { steady_unix_s, ..message(1, clock, text) }
    }

    #[test]
    fn a_message_that_came_ahead_moves_below_the_one_that_it_turns_out_to_follow() {
        let early = written(100, 2, "b");
        let in_turn = Message { steady_unix_s: 900, clock: 8, ..early.clone() };
        let mut fixture = Fixture::with([Happening::Ahead(early)]);
        fixture.add([written(900, 7, "a"), in_turn].map(Happening::Shown));
        assert_eq!(texts(&fixture.end().entries), ["a", "b"]);
    }

    #[test]
    fn the_users_own_message_moves_where_its_readers_have_it_and_leaves_the_rest_in_their_places() {
        let (mine, returned) = (written(100, 30, "c"), written(900, 10, "a"));
        let dated = Dated { id: mine.id, clock: 30, steady_unix_s: 900 };
        let mut fixture = Fixture::with([shown(2, 20, "b")]);
        fixture.add([mine, returned].map(Happening::Accepted));
        fixture.add([Happening::Dated(dated)]);
        assert_eq!(texts(&fixture.end().entries), ["a", "b", "c"]);
    }

    #[test]
    fn however_often_messages_are_moved_they_end_as_if_they_had_come_with_their_last_clocks() {
        for seed in 0..200u8 {
            let mut bytes = blake3::Hasher::new().update(&[seed]).finalize_xof();
            let mut below = |bound: u64| {
                let mut byte = [0];
                bytes.fill(&mut byte);
                u64::from(byte[0]) % bound
            };
            let (mut moved, mut last) = (Fixture::with([]), BTreeMap::new());
            for _ in 0..30 {
                let n = below(12);
                let (steady_unix_s, clock) = (100 * below(3), 1 + below(20));
                let first = message(1 + n as u8 % 2, 1 + n, &n.to_string());
                let now = Message { steady_unix_s, clock, ..first };
                moved.add([Happening::Shown(now.clone())]);
                last.insert(n, Happening::Shown(now));
            }
            let direct = Fixture::with(last.into_values());
            assert_eq!(texts(&moved.end().entries), texts(&direct.end().entries), "seed {seed}");
        }
    }

    /// A stranger chooses its clocks, and all of the app waits while the index is at work.
    #[test]
    fn messages_that_are_dated_back_cost_no_more_than_others() {
        let work = |steady_unix_s: u64| {
            let history = (1..=5000).map(|clock| Happening::Shown(written(900, clock, "x")));
            let (mut fixture, steps) = (Fixture::with(history), Arc::<AtomicU64>::default());
            let counter = steps.clone();
            let count = move || counter.fetch_add(1, Relaxed) == u64::MAX;
            fixture.index.db.progress_handler(1, Some(count)).unwrap();
            let back_dated =
                |n: u64| Message { clock: 1, ..written(steady_unix_s + n, 5000 + n, "x") };
            fixture.add((1..=100).map(back_dated).map(Happening::Shown));
            steps.load(Relaxed)
        };
        let (in_order, dated_back) = (work(1000), work(100));
        assert!(dated_back < 2 * in_order, "{dated_back} steps of SQLite's, against {in_order}");
        assert!(in_order < 100 * 1000, "{in_order} steps: each message goes through the history");
    }
}
