//! What one reader is told, and when.

use std::{collections::BTreeMap, time::Duration};

use tidewater_core::api::{Position, Symbol};
use tokio::{
    io::{self, AsyncWrite, AsyncWriteExt},
    sync::watch,
    time::{Instant, timeout_at},
};

use super::told::MOST_KEPT;
use crate::{
    api::map::spots::{Spot, pong},
    cli::map::unix_s,
};

/// A marker is good for so long after it is told, and a member after they were located. All that is
/// still good is said again in half that time.
const STALE_S: u64 = 600;
/// ATAK pings after 15 quiet seconds, and hangs up after 25.
const MOST_QUIET: Duration = Duration::from_secs(10);
/// A reader that calls again hears of the members who went in this time. ATAK drops those by itself in the end,
/// but keeps a marker until it is told otherwise.
const GONE_FOR_S: u64 = 24 * 60 * 60;

/// By ID.
type Spots = BTreeMap<String, Spot>;

/// What is on the maps, and what has lately come off them.
#[derive(Default)]
pub struct Picture {
    shown: Spots,
    /// Each with the time that it went, and without its place.
    gone: Spots,
    /// The markers that earlier feeds told of, until the first look shows which have gone.
    earlier: Vec<String>,
}

impl Picture {
    pub fn after(earlier: Vec<String>) -> Picture {
        Picture { earlier, ..Picture::default() }
    }

    /// Takes in a look at the maps. Of a member who is on several, the latest counts.
    pub fn replace(&mut self, mut all: Vec<Spot>, now: u64) {
        all.sort_by_key(|it| it.unix_s);
        let latest = all.into_iter().map(|it| (it.id.clone(), it)).collect();
        for (id, mut spot) in std::mem::replace(&mut self.shown, latest) {
            (spot.position.lat_e7, spot.position.lon_e7) = (0, 0);
            self.gone.insert(id, Spot { unix_s: now, accuracy_m: None, ..spot });
        }
        for id in self.earlier.drain(..) {
            let (symbol, position) = (Some(Symbol::Place), Position { lat_e7: 0, lon_e7: 0 });
            let spot =
                Spot { id, name: String::new(), symbol, position, accuracy_m: None, unix_s: now };
            self.gone.insert(spot.id.clone(), spot);
        }
        let has_room = self.gone.len() <= MOST_KEPT;
        self.gone.retain(|id, it| {
            !self.shown.contains_key(id)
                && (now < it.unix_s + GONE_FOR_S || it.symbol.is_some() && has_room)
        });
    }
}

struct Reader {
    told: Spots,
    told_all_at: u64,
}

impl Reader {
    /// It may still show whatever went while it was away.
    fn new(picture: &Picture) -> Reader {
        Reader { told: picture.gone.clone(), told_all_at: 0 }
    }

    /// The events that it is owed.
    fn news(&mut self, Picture { shown, .. }: &Picture, now: u64) -> Vec<u8> {
        let is_due = now.abs_diff(self.told_all_at) >= STALE_S / 2;
        let gone = self.told.values().filter(|it| !shown.contains_key(&it.id));
        let mut events = Vec::from_iter(gone.flat_map(|it| it.cursor_on_target(now, None)));
        for spot in shown.values() {
            // An age is in whole seconds, so the time that follows from it wavers.
            let is_same = |it: &Spot| {
                it.unix_s.abs_diff(spot.unix_s) <= 1
                    && *it == Spot { unix_s: it.unix_s, ..spot.clone() }
            };
            let stale = spot.symbol.map_or(spot.unix_s, |_| now) + STALE_S;
            if (is_due && stale > now) || !self.told.get(&spot.id).is_some_and(is_same) {
                events.extend(spot.cursor_on_target(now, Some(stale.max(now + 1))));
            }
        }
        self.told.clone_from(shown);
        if is_due {
            self.told_all_at = now;
        }
        events
    }
}

pub async fn feed(
    mut to: impl AsyncWrite + Unpin,
    mut picture: watch::Receiver<Picture>,
) -> io::Result<()> {
    let mut reader = Reader::new(
        &*picture.wait_for(|it| it.earlier.is_empty()).await.map_err(io::Error::other)?,
    );
    let mut speak_by = Instant::now() + MOST_QUIET;
    picture.mark_changed();
    loop {
        let events = match timeout_at(speak_by, picture.changed()).await {
            Ok(Ok(())) => reader.news(&picture.borrow_and_update(), unix_s()),
            Ok(Err(ended)) => return Err(io::Error::other(ended)),
            Err(_) => pong(unix_s()),
        };
        if !events.is_empty() {
            to.write_all(&events).await?;
            to.flush().await?;
            speak_by = Instant::now() + MOST_QUIET;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A midnight.
    const THEN: u64 = 20_000 * 86_400;

    fn with_a_boat() -> Picture {
        let position = Position { lat_e7: 297_600_000, lon_e7: -953_700_000 };
        let (id, name, mut picture) = ("boat".into(), "Boat".into(), Picture::default());
        let boat = Spot { id, name, symbol: None, position, accuracy_m: None, unix_s: THEN };
        picture.replace(vec![boat], THEN);
        picture
    }

    fn news(reader: &mut Reader, picture: &Picture, later_s: u64) -> String {
        String::from_utf8(reader.news(picture, THEN + later_s)).unwrap().replace("2024-10-04T", "")
    }

    #[test]
    fn a_member_is_good_only_for_the_time_that_is_left() {
        let picture = with_a_boat();
        let mut reader = Reader::new(&picture);
        assert!(
            news(&mut reader, &picture, 360).contains(r#"start="00:06:00Z" stale="00:10:00Z""#)
        );
        assert_eq!(news(&mut reader, &picture, 660), "");
        let to_a_new_one = news(&mut Reader::new(&picture), &picture, 660);
        assert!(to_a_new_one.contains(r#"start="00:11:00Z" stale="00:11:01Z""#));
        assert!(to_a_new_one.contains("as of 00:00:00Z"));
    }

    #[test]
    fn a_marker_that_went_before_the_feed_began_is_taken_off_however_late_the_reader_calls() {
        let mut picture = Picture::after(vec!["ramp".into()]);
        assert_eq!(news(&mut Reader::new(&picture), &picture, 0), "");
        picture.replace(vec![], THEN);
        picture.replace(vec![], THEN + 2 * GONE_FOR_S);
        let events = news(&mut Reader::new(&picture), &picture, 2 * GONE_FOR_S);
        assert!(events.contains("t-x-d-d") && events.contains("tidewater-ramp"), "{events}");
    }

    #[test]
    fn a_reader_that_calls_again_hears_what_went_and_not_where_it_was() {
        let mut picture = with_a_boat();
        picture.replace(vec![], THEN);
        let events = news(&mut Reader::new(&picture), &picture, 60);
        assert!(events.contains("t-x-d-d") && !events.contains("29.76"), "{events}");
        picture.replace(vec![], THEN + GONE_FOR_S);
        assert_eq!(news(&mut Reader::new(&picture), &picture, GONE_FOR_S), "");
    }
}
