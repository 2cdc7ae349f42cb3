//! The last fix of each member. No clock orders them, and each is erased after a day at most.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::originals::{Original, Originals};
use crate::{
    api::{Located, Location},
    codec,
    context::Context,
    group::{common::Common, pushes::Taken},
    ids::{GroupId, Number, PersonId, Run},
    ledger::LedgerDigest,
    messages::fix::{Fix, SignedFix},
    records::{Key, Records, Table},
    seam::{Class, Need, Parcel},
    time::{Instant, Now, earliest},
    tuning,
    wire::{Item, Which},
};

/// One member's.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Row {
    person: PersonId,
    /// The highest count taken of each of their last runs. It outlasts the fix, which can't be played again.
    counts: Vec<Number>,
    last: Option<Sighting>,
    /// This node's run and both of its clocks when it last took a location.
    taken: (Run, u64, u64),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sighting {
    location: Location,
    age_s: u32,
    keep_s: u32,
}

/// How a fix has come.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Pushed,
    Handed,
}

/// One group's.
pub struct Sightings {
    group: GroupId,
    loaded_at: Instant,
    ledger: Option<LedgerDigest>,
    /// When each has lately said again that they hide.
    hidden_at: BTreeMap<PersonId, Instant>,
    pub originals: Originals,
    pub sweep_at: Option<Instant>,
}

impl Sightings {
    pub fn load(group: GroupId, records: &Records, now: Instant) -> Sightings {
        let any = records.scan::<Row>(&all(group), 1).pop();
        Sightings {
            group,
            loaded_at: now,
            ledger: None,
            hidden_at: BTreeMap::new(),
            originals: Originals::load(group, records, now),
            sweep_at: any.map(|_| now),
        }
    }

    pub fn all(&self, cx: &Context, now: Now) -> Vec<Located> {
        let rows = cx.records.scan(&all(self.group), usize::MAX);
        rows.iter().filter_map(|row| self.located(cx, now, row)).collect()
    }

    /// Where the group was last told that this node is.
    pub fn own(&self, cx: &Context) -> Option<Located> {
        self.located(cx, Now { instant: cx.now, unix_s: cx.unix_s }, &self.own_row(cx)?)
    }

    /// The highest count that a fix of this node's own is known to have had, in any run.
    pub fn own_count(&self, cx: &Context) -> u32 {
        self.own_row(cx).and_then(|row| row.counts.iter().map(|it| it.count).max()).unwrap_or(0)
    }

    fn own_row(&self, cx: &Context) -> Option<Row> {
        cx.records.get(&all(self.group).and(cx.me.0))
    }

    fn located(&self, cx: &Context, now: Now, row: &Row) -> Option<Located> {
        let kept_s = self.kept(cx, now, row).as_secs();
        let Sighting { location, age_s, .. } = row.last.filter(|it| kept_s < it.keep_s.into())?;
        Some(Located { person: row.person, location, age_s: kept_s + u64::from(age_s) })
    }

    /// Says whether it is the latest. A member who sends them faster than an honest node has most passed over.
    fn take(&mut self, cx: &mut Context, original: Original, way: Way) -> bool {
        let SignedFix { author: person, number, word, .. } = original.fix;
        let key = all(self.group).and(person.0);
        let mut row = cx.records.get(&key).unwrap_or(Row { person, ..Row::default() });
        self.hidden_at.retain(|_, at| cx.now - *at < tuning::FIX_ROUND);
        let is_hasty = match word {
            Some(_) => row.taken.0 == cx.run && cx.now - Instant(row.taken.1) < tuning::FIX_ROUND,
            None => row.last.is_none() && self.hidden_at.contains_key(&person),
        };
        // A location that has been erased still overtakes earlier ones, which may have a longer time to keep.
        let erased = row.counts.first().filter(|_| self.is_within_life(cx, &row));
        let latest = self.originals.count_of(person).or(erased.map(|it| it.count));
        // A push is of this moment, even if its author has lost count with a disk.
        let is_overtaken = way != Way::Pushed && latest >= Some(number.count);
        let is_known = row.counts.iter().any(|it| it.run == number.run && it.count >= number.count);
        if is_hasty || is_overtaken || is_known {
            return false;
        }
        if word.is_none() {
            self.hidden_at.insert(person, cx.now);
        }
        let is_taken_off = word.is_none() && row.last.is_some();
        row.counts.retain(|it| it.run != number.run);
        row.counts.insert(0, number);
        row.counts.truncate(tuning::MOST_RUNS_SEEN);
        let (age_s, left) = (original.age_s(), original.left());
        let keep_s = left.as_secs() as u32;
        row.last =
            word.filter(|_| keep_s > 0).map(|(location, _)| Sighting { location, age_s, keep_s });
        if word.is_some() {
            row.taken = (cx.run, cx.now.0, cx.unix_s);
        }
        self.sweep_at = earliest([self.sweep_at, Some(cx.now + left)]);
        cx.records.put(&key, &row);
        match keep_s {
            0 => self.originals.erase(cx, person),
            _ => self.originals.keep(cx, original),
        }
        is_taken_off.then(|| cx.records.sync_soon());
        true
    }

    /// Whether a location of this node's own may still be on someone's map.
    pub fn may_show_me(&self, cx: &Context) -> bool {
        self.own_row(cx).is_some_and(|it| self.is_within_life(cx, &it))
    }

    /// Whether a member's last location came so lately that it, or an earlier one, may still be kept somewhere.
    fn is_within_life(&self, cx: &Context, row: &Row) -> bool {
        let now = Now { instant: cx.now, unix_s: cx.unix_s };
        row.taken != Row::default().taken
            && self.kept(cx, now, row).as_secs() < tuning::FIX_LIFE_S.into()
    }

    /// For how long a fix has been here.
    fn kept(&self, cx: &Context, now: Now, row: &Row) -> Duration {
        now.since(row.taken, (cx.run, self.loaded_at))
    }
}

/// Erases those whose time is up, and all trace of people who are out.
pub fn sweep(cx: &mut Context, common: &mut Common) {
    let ledger = Some(common.keys.book.digest());
    let has_changed = std::mem::replace(&mut common.sightings.ledger, ledger) != ledger;
    if common.sightings.sweep_at.take_if(|at| *at <= cx.now || has_changed).is_none() {
        return;
    }
    let seats = common.keys.book.seats();
    common.sightings.sweep_at = common.sightings.originals.sweep(cx, |it| seats.stands(it));
    for row in cx.records.scan::<Row>(&all(common.id), usize::MAX) {
        let kept = common.sightings.kept(cx, Now { instant: cx.now, unix_s: cx.unix_s }, &row);
        let left = row.last.map(|it| Duration::from_secs(it.keep_s.into()).saturating_sub(kept));
        let key = all(common.id).and(row.person.0);
        if !common.seats(row.person) {
            cx.records.erase_all(&key);
        } else if left == Some(Duration::ZERO) {
            cx.records.replace_secret(&key, Some(&Row { last: None, ..row }));
        } else {
            let sweep_at = &mut common.sightings.sweep_at;
            *sweep_at = earliest([*sweep_at, left.map(|it| cx.now + it)]);
        }
    }
}

/// Checks a fix that is pushed, another's or this node's own, and takes it in.
pub fn on_fix(cx: &mut Context, common: &mut Common, fix: &Fix) -> Result<Taken, Need> {
    let known =
        common.keys.keyring.recent(fix.epoch).and_then(|it| Some((&it.epoch, it.own_key()?)));
    cx.has_backlog_aside |= known.is_none();
    let (epoch, key) = known.ok_or(Need::Epoch(Which::Tag(fix.epoch)))?;
    let Some(signed) = fix.open(epoch, key).filter(|it| common.clears(it.author)) else {
        return Ok(None);
    };
    let (author, roster) = (signed.author, epoch.roster.clone());
    // After a stall it counts as the oldest that it may be. It is not pushed on, since others would take it for new.
    let stall = cx.backlog_since().filter(|_| signed.word.is_some() && author != cx.me);
    let waited_s = stall.map_or(0, |at| (cx.now - at).as_secs().try_into().unwrap_or(u32::MAX));
    let original = Original { fix: signed, pushed_s_ago: waited_s, readers: roster.clone() };
    let is_new = take(cx, common, original, Way::Pushed) && stall.is_none();
    let (id, bytes) = (codec::hash("fix", fix), codec::encode(fix).len());
    let item = Item::Fix(fix.clone());
    Ok(Some((Parcel { item, id, author, bytes, class: Class::Bulk, roster }, is_new)))
}

/// Takes in a fix whose signature is good, and says whether it is its author's latest.
pub fn take(cx: &mut Context, common: &mut Common, original: Original, way: Way) -> bool {
    common.clears(original.fix.author)
        && common.quota.takes_messages(cx)
        && common.sightings.take(cx, original, way)
}

fn all(group: GroupId) -> Key {
    Key::of(Table::Fix, group).and("of")
}
