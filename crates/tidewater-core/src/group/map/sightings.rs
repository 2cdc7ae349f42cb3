//! The last fix of each member. No clock orders them, and each is erased after a day at most.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    api::{Located, Location},
    codec,
    context::Context,
    epochs::header::Epoch,
    group::{common::Common, pushes::Taken},
    ids::{GroupId, Number, PersonId, Run},
    ledger::LedgerDigest,
    messages::fix::{Fix, Word},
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

/// One group's.
pub struct Sightings {
    group: GroupId,
    loaded_at: Instant,
    ledger: Option<LedgerDigest>,
    /// When each has lately said again that they hide.
    hidden_at: BTreeMap<PersonId, Instant>,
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
            sweep_at: any.map(|_| now),
        }
    }

    pub fn all(&self, cx: &Context, now: Now) -> Vec<Located> {
        let located = |row: Row| {
            let kept_s = self.kept(cx, now, &row).as_secs();
            let last = row.last.filter(|it| kept_s < it.keep_s.into())?;
            Some(Located {
                person: row.person,
                location: last.location,
                age_s: kept_s + u64::from(last.age_s),
            })
        };
        cx.records.scan(&all(self.group), usize::MAX).into_iter().filter_map(located).collect()
    }

    /// Says whether it is the latest. A member who sends them faster than an honest node has most passed over.
    fn take(
        &mut self,
        cx: &mut Context,
        epoch: &Epoch,
        (person, number): (PersonId, Number),
        word: Word,
    ) -> bool {
        let key = all(self.group).and(person.0);
        let mut row = cx.records.get(&key).unwrap_or(Row { person, ..Row::default() });
        self.hidden_at.retain(|_, at| cx.now - *at < tuning::FIX_ROUND);
        let is_hasty = match word {
            Some(_) => row.taken.0 == cx.run && cx.now - Instant(row.taken.1) < tuning::FIX_ROUND,
            None => row.last.is_none() && self.hidden_at.contains_key(&person),
        };
        if is_hasty || row.counts.iter().any(|it| it.run == number.run && it.count >= number.count)
        {
            return false;
        }
        if word.is_none() {
            self.hidden_at.insert(person, cx.now);
        }
        let is_taken_off = word.is_none() && row.last.is_some();
        row.counts.retain(|it| it.run != number.run);
        row.counts.insert(0, number);
        row.counts.truncate(tuning::MOST_RUNS_SEEN);
        let keep_s = epoch.header.keep_s.unwrap_or(u32::MAX).min(tuning::FIX_LIFE_S);
        // A repeat must not give it a new life.
        let keep_s = keep_s.saturating_sub(word.map_or(0, |it| it.1));
        row.last = word.filter(|_| keep_s > 0).map(|(location, age_s)| Sighting {
            location,
            age_s,
            keep_s,
        });
        if word.is_some() {
            row.taken = (cx.run, cx.now.0, cx.unix_s);
            self.sweep_at =
                earliest([self.sweep_at, Some(cx.now + Duration::from_secs(keep_s.into()))]);
        }
        cx.records.put(&key, &row);
        is_taken_off.then(|| cx.records.sync_soon());
        true
    }

    /// Whether a location of this node's own may still be on someone's map.
    pub fn may_show_me(&self, cx: &Context) -> bool {
        let row: Option<Row> = cx.records.get(&all(self.group).and(cx.me.0));
        let now = Now { instant: cx.now, unix_s: cx.unix_s };
        row.filter(|it| it.taken != Row::default().taken)
            .is_some_and(|it| self.kept(cx, now, &it).as_secs() < tuning::FIX_LIFE_S.into())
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

/// Checks a fix, another's or this node's own, and takes it in.
pub fn on_fix(cx: &mut Context, common: &mut Common, fix: &Fix) -> Result<Taken, Need> {
    let known =
        common.keys.keyring.recent(fix.epoch).and_then(|it| Some((&it.epoch, it.own_key()?)));
    cx.has_backlog_aside |= known.is_none();
    let (epoch, key) = known.ok_or(Need::Epoch(Which::Tag(fix.epoch)))?;
    let Some((author, word)) = fix.open(epoch, key).filter(|it| common.clears(it.0)) else {
        return Ok(None);
    };
    // After a stall it counts as the oldest that it may be. It is not passed on, since others would take it for new.
    let waited =
        cx.backlog_since().filter(|_| word.is_some() && author != cx.me).map(|at| cx.now - at);
    let waited_s = u32::try_from(waited.unwrap_or_default().as_secs()).unwrap_or(u32::MAX);
    let word = word.map(|(location, age_s)| (location, age_s.saturating_add(waited_s)));
    let is_new = common.quota.takes_messages(cx)
        && common.sightings.take(cx, epoch, (author, fix.number), word)
        && waited.is_none();
    let (id, bytes) = (codec::hash("fix", fix), codec::encode(fix).len());
    let (item, roster) = (Item::Fix(fix.clone()), epoch.roster.clone());
    Ok(Some((Parcel { item, id, author, bytes, class: Class::Bulk, roster }, is_new)))
}

fn all(group: GroupId) -> Key {
    Key::of(Table::Fix, group).and("of")
}
