//! Telling that a message was sent before one which has been shown, where no chain leads there.
//!
//! Mostly the numbers tell. But a message names only so many of its sender's runs, and one that has
//! expired names nothing any more. What lies beyond those can be known only by its date.

use serde::{Deserialize, Serialize};

use super::{early::Early, inbox::Letter};
use crate::{
    ids::{GroupId, Run},
    records::{Key, Records, Table},
    tuning,
};

/// One sender's horizons. What is dated before them is *late*.
#[derive(Default, Serialize, Deserialize)]
pub struct Horizons {
    /// The last message that could not name all of its sender's runs. It bears on leftovers alone.
    runs: Date,
    /// The last message whose predecessor was given up for expired.
    expiry: Date,
}

/// A lost disk sets back the first of these, and a wrong clock the second. So a message is taken
/// for an earlier one only if all of them say so.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Date {
    clock: u64,
    steady_unix_s: u64,
    height: u64,
}

impl Horizons {
    /// This message has been shown, and its list of runs is full.
    pub fn pass_runs(group: GroupId, records: &mut Records, letter: &Letter) {
        // A leftover is sealed under any later epoch.
        let date = Date::of(letter).map(|date| Date { height: u64::MAX, ..date });
        Horizons::change(group, records, letter, |it| it.runs.raise(date));
    }

    /// This message waits no longer for one that has expired.
    pub fn pass_expired(group: GroupId, records: &mut Records, letter: &Letter) {
        Horizons::change(group, records, letter, |it| it.expiry.raise(Date::of(letter)));
    }

    /// Whether a message lies before one of those.
    pub fn have_passed(group: GroupId, records: &Records, letter: &Letter) -> bool {
        let horizons: Option<Horizons> = records.get(&key(group, letter));
        horizons.zip(Date::of(letter)).is_some_and(|(Horizons { runs, expiry }, date)| {
            date.is_before(expiry) || letter.sealed.envelope.is_leftover && date.is_before(runs)
        })
    }

    fn change(group: GroupId, records: &mut Records, letter: &Letter, act: impl Fn(&mut Horizons)) {
        let mut horizons = records.get(&key(group, letter)).unwrap_or_default();
        act(&mut horizons);
        records.put(&key(group, letter), &horizons);
    }
}

/// Where a sender has gone on after a lost disk, perhaps without those who held its last messages.
#[derive(Serialize, Deserialize)]
pub struct Resumption {
    date: Date,
    /// The latest runs that are known to be from then on.
    runs: Vec<Run>,
}

impl Resumption {
    /// The first message of a run has been shown.
    pub fn on_new_run(group: GroupId, records: &mut Records, letter: &Letter) {
        let envelope = &letter.sealed.envelope;
        if envelope.clocks().is_some() && !envelope.is_leftover {
            let key = key(group, letter).and("ended");
            let named = envelope.earlier().map(|it| it.run).filter(|&it| it != envelope.number.run);
            let ended = named.chain(records.get::<Vec<Run>>(&key).unwrap_or_default());
            records.put(&key, &Vec::from_iter(ended.take(tuning::MOST_RUNS_SEEN)));
        }
        let key = key(group, letter).and("resumed");
        let begun = || {
            Some(Resumption { date: envelope.clocks().and(Date::of(letter))?, runs: Vec::new() })
        };
        let known = records.get::<Resumption>(&key).filter(|it| it.leads_to(letter));
        if let Some(mut it) = known.or_else(begun) {
            it.runs.insert(0, envelope.number.run);
            it.runs.truncate(tuning::MOST_RUNS_SEEN);
            records.put(&key, &it);
        }
    }

    /// Whether a message is of the life that was lost: no chain leads to it from there, and it is of a run that had
    /// ended by then, or of an earlier epoch, or of an earlier time in one as high.
    pub fn has_passed(group: GroupId, records: &Records, letter: &Letter) -> bool {
        let known = records.get::<Resumption>(&key(group, letter).and("resumed"));
        let has_ended = || {
            let (ended, it) = (
                records.get::<Vec<Run>>(&key(group, letter).and("ended")),
                &letter.sealed.envelope,
            );
            !it.is_leftover && ended.is_some_and(|all| all.contains(&it.number.run))
        };
        known.zip(Date::of(letter)).is_some_and(|(it, date)| {
            letter.sealed.envelope.clocks().is_none()
                && !it.leads_to(letter)
                && ((date.height, date.steady_unix_s) <= (it.date.height, it.date.steady_unix_s)
                    || has_ended())
        })
    }

    fn leads_to(&self, Letter { sealed, .. }: &Letter) -> bool {
        sealed
            .envelope
            .earlier()
            .chain([sealed.envelope.number])
            .any(|it| self.runs.contains(&it.run))
    }
}

/// Whether a message that waits was sent before this one, by their dates.
pub fn is_before(early: &Early, letter: &Letter) -> bool {
    let ((steady_unix_s, clock), height) = (early.clocks, early.place.0.height);
    Date::of(letter).is_some_and(|date| Date { clock, steady_unix_s, height }.is_before(date))
}

impl Date {
    fn of(letter: &Letter) -> Option<Date> {
        let ((steady_unix_s, clock), height) = (letter.clocks(), letter.known.epoch.id.height);
        letter.body.is_some().then_some(Date { clock, steady_unix_s, height })
    }

    fn is_before(self, other: Date) -> bool {
        self.clock < other.clock
            && self.steady_unix_s <= other.steady_unix_s
            && self.height <= other.height
    }

    fn raise(&mut self, to: Option<Date>) {
        *self = to.filter(|date| !date.is_before(*self)).unwrap_or(*self);
    }
}

fn key(group: GroupId, letter: &Letter) -> Key {
    Key::of(Table::Inbox, group).and("horizons").and(letter.sender().0)
}
