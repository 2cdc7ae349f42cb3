//! The name and the settings that the user chooses while this node is listening.
//!
//! Of two choices that were made without knowledge of each other the deeper holds, and a disk that is
//! behind signs shallow ones. So until the listening ends, one that is beaten by an earlier one of this
//! node's own is made again. After a lost disk it is also made again over another member's that
//! is [known to be earlier](crate::group::setting_age). So is a longer time to keep messages, which erases nothing.
//!
//! A list of admins mostly repeats what the disk had, and only its changes are the user's. The ledger's
//! [amendments](crate::ledger::Ledger::amendment) make those again, so a list is renewed only where it [is whole](is_whole).

use std::{collections::BTreeMap, time::Duration};

use crate::{
    age::{Age, Youth},
    api::Error,
    context::Context,
    group::{commands, common::Common},
    ids::{GroupId, PersonId, UpdateId},
    ledger::{book::LedgerStore, settings::Setting, update::Action},
    records::{Key, Records, Table},
};

/// The latest of each kind, and the update that carries it.
pub(crate) type Row = Vec<(UpdateId, Action)>;

/// One group's.
pub struct Choices {
    group: GroupId,
    row: Row,
    /// How many at the front were on the disk at the start.
    inherited: usize,
    /// By kind: of those that were made in this run.
    ages: BTreeMap<u8, Youth>,
    loaded: Youth,
}

impl Choices {
    pub fn load(group: GroupId, records: &Records) -> Choices {
        let row: Row = records.get(&key(group)).unwrap_or_default();
        Choices {
            group,
            inherited: row.len(),
            row,
            ages: BTreeMap::new(),
            loaded: Youth::new(records.ran()),
        }
    }

    pub fn note(&mut self, records: &mut Records, id: UpdateId, action: Action) {
        records.put(&time_key(self.group, &action), &records.unix_s.unwrap_or_default());
        self.ages.insert(kind(&action), Youth::new(records.ran()));
        if let Some(at) = self.row.iter().position(|it| is_same_kind(&it.1, &action)) {
            self.remove(at);
        }
        self.row.push((id, action));
        self.save(records);
    }

    /// What an old disk has may have been replaced since by its user.
    pub fn on_old_disk(&mut self, records: &mut Records) {
        if self.row.drain(..std::mem::take(&mut self.inherited)).len() > 0 {
            self.save(records);
        }
    }

    /// Makes again those that have been beaten, and says whether there were any. Those of an earlier
    /// run wait while the node `expects_more`, since its disk may yet turn out to be an old one.
    pub fn renew(
        &mut self,
        cx: &mut Context,
        common: &mut Common,
        expects_more: bool,
        has_lost_disk: bool,
    ) -> bool {
        let mut has_renewed = false;
        for at in (if expects_more { self.inherited } else { 0 }..self.row.len()).rev() {
            let (book, (id, action)) = (&common.keys.book, &self.row[at]);
            let is_later = |age| self.is_younger(&cx.records, action, age);
            let is_later = common.setting_age.held_for(action).is_some_and(is_later);
            let is_safe = has_lost_disk && (is_later || keeps_longer(book, action));
            let yields = |author| author == cx.me || is_safe;
            if holds(book, action)
                || !is_whole(book, action)
                || !has_lost(book, *id, action, yields)
            {
                continue;
            }
            match commands::choose(cx, common, action.clone()) {
                Ok(id) => (self.row[at].0, has_renewed) = (id, true),
                Err(Error::Busy) => continue,
                Err(_) => self.remove(at),
            }
            self.save(&mut cx.records);
        }
        has_renewed
    }

    /// The listening has ended.
    pub fn end(&mut self, records: &mut Records) {
        self.inherited = self.row.len();
        self.on_old_disk(records);
    }

    /// Whether the user made this choice within that time. Of an earlier run's only the wall clock can
    /// tell, and that must not shorten the time for which messages are kept.
    fn is_younger(&self, records: &Records, action: &Action, than: Age) -> bool {
        let ran = records.ran();
        let by_wall_clock = || {
            (!matches!(action, Action::Set(Setting::Keep(_)))).then_some(())?;
            let age_s = records.unix_s?.checked_sub(records.get(&time_key(self.group, action))?)?;
            Some(Duration::from_secs(age_s).max(self.loaded.get(ran)))
        };
        let age = self.ages.get(&kind(action)).map(|it| it.get(ran)).or_else(by_wall_clock);
        age.is_some_and(|it| it < than.get(ran))
    }

    fn remove(&mut self, at: usize) {
        self.row.remove(at);
        self.inherited -= usize::from(at < self.inherited);
    }

    fn save(&self, records: &mut Records) {
        match self.row.is_empty() {
            true => records.delete(&key(self.group)),
            false => records.put(&key(self.group), &self.row),
        }
    }
}

/// Whether this choice owes nothing to the one that holds, as a list of admins does unless it opens or closes the group.
pub fn is_whole(book: &LedgerStore, action: &Action) -> bool {
    let Action::Set(Setting::Admins(list)) = action else { return true };
    list.is_empty() || book.authority().admins.is_empty()
}

fn holds(book: &LedgerStore, action: &Action) -> bool {
    match action {
        Action::Rename(name) => book.name() == name,
        Action::Set(Setting::Claim(_)) => true,
        Action::Set(setting) => book.settings().has(setting),
        _ => true,
    }
}

fn keeps_longer(book: &LedgerStore, action: &Action) -> bool {
    let Action::Set(Setting::Keep(keep_s)) = action else { return false };
    book.keep_s().is_some_and(|now| keep_s.is_none_or(|it| it > now))
}

/// Whether what holds instead is a choice that this one had not seen, by an author who `yields`, and
/// nobody has chosen in knowledge of this one.
fn has_lost(
    book: &LedgerStore,
    id: UpdateId,
    action: &Action,
    yields: impl Fn(PersonId) -> bool,
) -> bool {
    let rivals = || book.updates().filter(|it| is_same_kind(&it.action, action) && it.id() != id);
    !book.has_counted(id)
        && rivals().any(|it| yields(it.author) && book.prevails(it) && !book.follows(id, it.id()))
        && !rivals().any(|it| book.follows(it.id(), id))
}

fn is_same_kind(one: &Action, other: &Action) -> bool {
    match (one, other) {
        (Action::Set(one), Action::Set(other)) => one.kind() == other.kind(),
        _ => matches!((one, other), (Action::Rename(_), Action::Rename(_))),
    }
}

/// Of the wall clock at which the user last chose something of this kind.
fn time_key(group: GroupId, action: &Action) -> Key {
    key(group).and([kind(action)])
}

fn kind(action: &Action) -> u8 {
    if let Action::Set(it) = action { it.kind() } else { u8::MAX }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("choices")
}
