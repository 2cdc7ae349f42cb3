//! Sending this node's location, for as long as its user has chosen.
//!
//! A fix leaves with nobody looking, perhaps from a device that has slept through a removal. So it waits for
//! all that a message does, and also for a member to say, just now, that they have the same ledger.
//!
//! Nobody confirms a fix. So word that this node hides is repeated, for as long as its last location could be shown.

use std::time::Duration;

use rand::{RngExt, seq::IndexedRandom};

use super::sightings::{self, Sightings};
use crate::{
    api::{Located, Location},
    context::Context,
    group::{common::Common, post},
    ids::{GroupId, Number, PersonId, Run},
    ledger::LedgerDigest,
    messages::fix::Fix,
    records::{Key, Table},
    seam::{Class, GroupOutput, GroupView, Output, View},
    sync::Topic,
    time::{Instant, Now, earliest},
    tuning,
    wire::Talk,
};

/// When a sharing began and ends, by the wall clock.
pub(crate) type Row = (u64, u64);
/// The user has hidden, and some of the group may not know. It has a row of its own beside a later sharing.
const HIDING: Row = (0, 0);

/// A location that has yet to be sent, with this node's run and both of its clocks when it was given.
pub(crate) type Unsent = (Location, (Run, u64, u64));

/// The latest location that this node has been given.
#[derive(Clone, Copy)]
struct Here {
    location: Location,
    /// It was so many seconds old
    age_s: u64,
    /// at this moment.
    at: Instant,
}

impl Here {
    fn age_s(&self, now: Instant) -> u64 {
        self.age_s + (now - self.at).as_secs()
    }
}

/// One group's.
#[derive(Default)]
pub struct Sharing {
    until: Option<Instant>,
    here: Option<Here>,
    /// When the next fix is due.
    due_at: Option<Instant>,
    /// When the last was tried.
    tried_at: Option<Instant>,
    /// Whether the user has hidden since a location was last sent, and when this run first said so.
    pub is_hiding: bool,
    hid_at: Option<Instant>,
    round: Option<Round>,
    count: u32,
}

/// The question that goes before one fix.
struct Round {
    nonce: u64,
    ends_at: Instant,
    awaited: Vec<PersonId>,
    answers: Vec<LedgerDigest>,
}

impl Sharing {
    /// It goes on after a restart, unless the clock has been set back.
    pub fn load(cx: &Context, group: GroupId, sightings: &Sightings) -> Sharing {
        let row: Option<Row> = cx.records.get(&key(group));
        let left_s = row.filter(|it| (it.0..it.1).contains(&cx.unix_s)).map(|it| it.1 - cx.unix_s);
        let is_hiding = row == Some(HIDING) || cx.records.has(&hiding_key(group));
        let now = Now { instant: cx.now, unix_s: cx.unix_s };
        let unsent = cx.records.get::<Unsent>(&unsent_key(group));
        let unsent = unsent.map(|(it, given)| (it, now.since(given, (cx.run, cx.now)).as_secs()));
        // One that has run out meanwhile ends at the first poll, which erases what it has not sent.
        let left_s = left_s.or(unsent.map(|_| 0));
        let sent = || sightings.own(cx).filter(|_| !is_hiding).map(|it| (it.location, it.age_s));
        let here = left_s.and_then(|_| unsent.or_else(sent));
        Sharing {
            until: left_s.map(|it| cx.now + Duration::from_secs(it)),
            here: here.map(|(location, age_s)| Here { location, age_s, at: cx.now }),
            due_at: (is_hiding || here.is_some()).then_some(cx.now),
            is_hiding,
            ..Sharing::default()
        }
    }

    pub fn set(&mut self, cx: &mut Context, group: GroupId, time: Option<Duration>) {
        match time {
            Some(time) => {
                self.until = Some(cx.now + time);
                self.is_hiding.then(|| cx.records.put(&hiding_key(group), &HIDING));
                cx.records.put(&key(group), &(cx.unix_s, cx.unix_s + time.as_secs()));
            }
            None => {
                self.end(cx, group);
                cx.records.put(&key(group), &HIDING);
                (self.due_at, self.is_hiding, self.hid_at) = (Some(cx.now), true, None);
            }
        }
    }

    /// Gives no more locations. What has been sent stays on the map, and ages.
    pub fn end(&mut self, cx: &mut Context, group: GroupId) {
        if self.until.is_some() {
            cx.records.delete(&key(group));
            cx.records.erase_all(&unsent_key(group));
        }
        (self.until, self.here, self.round) = (None, None, None);
        self.due_at = self.due_at.filter(|_| self.is_hiding);
    }

    fn stop_hiding(&mut self, cx: &mut Context, group: GroupId) {
        if std::mem::take(&mut self.is_hiding) {
            cx.records.delete(&hiding_key(group));
            self.until.is_none().then(|| cx.records.delete(&key(group)));
        }
    }

    /// The latest location that it has been given.
    pub fn here(&self) -> Option<Location> {
        self.here.map(|it| it.location)
    }

    /// The same as a map would have it.
    pub fn unsent(&self, person: PersonId, now: Instant) -> Option<Located> {
        self.here.map(|it| Located { person, location: it.location, age_s: it.age_s(now) })
    }

    pub fn left(&self, now: Instant) -> Option<Duration> {
        self.until.filter(|&it| now < it).map(|it| it - now)
    }

    pub fn locate(&mut self, cx: &mut Context, group: GroupId, location: Location) {
        if self.left(cx.now).is_some() {
            let unsent: Unsent = (location, (cx.run, cx.now.0, cx.unix_s));
            cx.records.put(&unsent_key(group), &unsent);
            (self.here, self.due_at) =
                (Some(Here { location, age_s: 0, at: cx.now }), Some(cx.now));
        }
    }

    /// Whether a fix needs an epoch that is not too old to seal under.
    pub fn is_waiting(&self) -> bool {
        self.round.is_some()
    }

    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.round.as_ref().map(|it| it.ends_at).or(self.due_at), self.until])
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        peer: PersonId,
        answer: (u64, LedgerDigest),
    ) {
        let Some(round) = self.round.as_mut().filter(|it| it.nonce == answer.0) else { return };
        if round.awaited.extract_if(.., |it| *it == peer).count() > 0 {
            round.answers.push(answer.1);
            if answer.1 != common.keys.book.digest() {
                common.emit(cx, GroupOutput::TellAgain(peer));
            }
        }
    }

    pub fn poll(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) {
        if self.until.is_some_and(|it| it <= cx.now || !common.seats(cx.me)) {
            self.end(cx, common.id);
        }
        if self.due_at.is_none_or(|it| cx.now < it) {
            return;
        }
        let members = common.keys.book.seats().standing().len() as u32;
        let gap = tuning::FIX_GAP.max(tuning::FIX_GAP_PER_MEMBER * members);
        let Some(round) = &self.round else {
            // To stop is never put off.
            self.due_at =
                self.due_at.max(self.tried_at.filter(|_| self.here.is_some()).map(|it| it + gap));
            if self.due_at <= Some(cx.now) {
                self.round = Some(Round::begin(cx, common));
                self.tried_at = self.here.map(|_| cx.now).or(self.tried_at);
            }
            return;
        };
        let ledger = common.keys.book.digest();
        let all_agree = round.awaited.is_empty() && round.answers.iter().all(|&it| it == ledger);
        // Whoever differs has had until the end to hand over what they know. After a sleep, nobody's word counts.
        let is_sure = round.answers.contains(&ledger)
            && (all_agree || round.ends_at <= cx.now)
            && cx.now < round.ends_at + tuning::FIX_ROUND
            && !common.mesh.is_fetching(cx.view(), &[Topic::Ledger, Topic::Updates]);
        let is_over = round.ends_at <= cx.now;
        if is_sure && self.send(cx, common, is_listening).is_some() {
            // The push promises nothing, and a split may heal.
            let wait =
                self.here.map(|_| gap * tuning::GAPS_PER_REPEAT).or(self.hiding_gap(cx.now, gap));
            (self.round, self.due_at) = (None, wait.map(|it| cx.now + it));
        } else if is_over {
            let wait = self.hiding_gap(cx.now, gap).unwrap_or(gap);
            (self.round, self.due_at) = (None, common.seats(cx.me).then_some(cx.now + wait));
        }
    }

    /// If all that there is to say has been said, that the user hides, the time until it is said again.
    fn hiding_gap(&self, now: Instant, gap: Duration) -> Option<Duration> {
        let since = now - self.hid_at.filter(|_| self.is_hiding && self.here.is_none())?;
        Some((since / tuning::GAPS_PER_REPEAT).clamp(gap, gap * tuning::MOST_GAPS_PER_HIDE))
    }

    fn send(&mut self, cx: &mut Context, common: &mut Common, is_listening: bool) -> Option<()> {
        let known = post::sealing_epoch(common, is_listening).ok()?;
        self.count = self.count.max(common.sightings.own_count(cx)) + 1;
        let name = (Number { run: cx.run, count: self.count }, cx.rng.random());
        let age_s = |here: Here| u32::try_from(here.age_s(cx.now)).unwrap_or(u32::MAX);
        let word = self.here.map(|it| (it.location, age_s(it)));
        let fix = Fix::new(&cx.identity, (&known.epoch, known.own_key()?), name, word)?;
        let (parcel, is_kept) = sightings::on_fix(cx, common, &fix).ok()??;
        if is_kept && word.is_some() {
            cx.records.erase_all(&unsent_key(common.id));
        }
        self.hid_at.get_or_insert(cx.now);
        if word.is_some() || !common.sightings.may_show_me(cx) {
            self.stop_hiding(cx, common.id);
        }
        common.emit(cx, GroupOutput::Publish(parcel, Vec::new()));
        Some(())
    }
}

impl Round {
    /// Asks the two members who were heard last, and one more by lot.
    fn begin(cx: &mut Context, common: &Common) -> Round {
        let mut others = common.keys.book.seats().standing().to_vec();
        others.retain(|&it| it != cx.me && common.clears(it));
        others.sort_by_cached_key(|&it| std::cmp::Reverse(cx.view().heard_at(it)));
        let (heard, rest) = others.split_at(others.len().min(2));
        let (awaited, nonce) = (
            Vec::from_iter(heard.iter().chain(rest.choose(&mut cx.rng)).copied()),
            cx.rng.random(),
        );
        for &peer in &awaited {
            cx.emit(Output::Say(peer, Class::Request, common.id, Talk::WhichLedger(nonce)));
        }
        Round {
            nonce,
            ends_at: cx.now + tuning::FIX_ROUND + cx.view().trips(3),
            awaited,
            answers: Vec::new(),
        }
    }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Fix, group).and("sharing")
}

fn hiding_key(group: GroupId) -> Key {
    Key::of(Table::Fix, group).and("hiding")
}

fn unsent_key(group: GroupId) -> Key {
    Key::of(Table::Fix, group).and("unsent")
}
