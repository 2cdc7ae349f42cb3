//! The people of a group: their profiles, and their seats as the client last heard of them.
//!
//! Memory has those whom the ledger's updates in memory name, some strangers, the latest to have
//! left, those whom a doubt waits for, and the waiting list. The rest are on disk, and come back if they speak.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Ledger,
    seats::Seat,
    waiting::{Invitation, leading_to},
};
use crate::{
    api::{MAX_MEMBERS, SeatState},
    identity::{Profile, Signed},
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
    tuning,
};

/// One group's people.
pub struct People {
    group: GroupId,
    /// The newest of each.
    profiles: BTreeMap<PersonId, Signed<Profile>>,
    /// Those whom only dropped or refused updates name. Each has a row on the disk.
    strangers: BTreeSet<PersonId>,
    /// Those whom only folded updates name, with the depth at which they last mattered.
    formers: BTreeMap<PersonId, u32>,
    /// Those who are kept however long ago they left.
    awaited: BTreeSet<PersonId>,
    /// The seats of those who were [waiting](super::waiting) when their joins were folded away.
    waiting: BTreeMap<PersonId, u32>,
    /// The way by which those came. Anyone on it may yet be removed for cause.
    lines: BTreeSet<Invitation>,
    /// Everyone's seat as the client last heard of it.
    pub told: BTreeMap<PersonId, Seat>,
    /// Those who have come into memory, or gone from it, since this was last taken.
    pub moved: BTreeSet<PersonId>,
}

impl People {
    pub fn load(group: GroupId, records: &Records, ledger: &Ledger) -> People {
        let (profiles, strangers, formers, awaited, told, moved) = Default::default();
        let (waiting, lines) = Default::default();
        let mut people =
            People { group, profiles, strangers, formers, awaited, waiting, lines, told, moved };
        people.waiting = records.get(&people.key("waiting")).unwrap_or_default();
        if !people.waiting.is_empty() {
            people.lines = records.get(&people.key("lines")).unwrap_or_default();
        }
        for profile in records.scan::<Signed<Profile>>(&people.key("stranger"), usize::MAX) {
            people.learn(&profile);
            people.strangers.insert(profile.person);
        }
        people.formers = records.get(&people.key("latest")).unwrap_or_default();
        people.formers.clone().into_keys().for_each(|it| _ = people.read(records, ledger, it));
        people.take_in(ledger);
        people.moved.clear();
        people
    }

    pub fn profile(&self, person: PersonId) -> Option<&Signed<Profile>> {
        self.profiles.get(&person)
    }

    /// In order of ID.
    pub fn profiles(&self) -> impl ExactSizeIterator<Item = &Signed<Profile>> {
        self.profiles.values()
    }

    /// Those who have left, and are only on the disk.
    pub fn long_gone(&self, records: &Records) -> Vec<Signed<Profile>> {
        let named: Vec<Signed<Profile>> = records.scan(&self.key("named"), usize::MAX);
        let rows: Vec<(Signed<Profile>, Seat)> = records.scan(&self.key("former"), usize::MAX);
        let profiles = named.into_iter().chain(rows.into_iter().map(|(profile, _)| profile));
        let gone = profiles.filter(|it| !self.told.contains_key(&it.person));
        BTreeMap::from_iter(gone.map(|it| (it.person, it))).into_values().collect()
    }

    /// Keeps the names of those who went in a `stretch` of the past, for the sake of their messages.
    pub fn keep_names(&self, records: &mut Records, ledger: &Ledger, stretch: &Ledger) {
        let has_gone = |person| {
            !stretch.seats().stands(person)
                && !ledger.seats().names(person)
                && ledger.seats().get(person).is_some()
        };
        for profile in stretch.named().filter(|it| has_gone(it.person)) {
            let key = self.key("named").and(profile.person.0);
            if records.get(&key).is_none_or(|it: Signed<Profile>| it.version < profile.version) {
                records.put(&key, profile);
            }
        }
    }

    /// Those whom only folded updates name, the last to have mattered first.
    pub fn latest_formers(&self) -> Vec<PersonId> {
        let mut formers = Vec::from_iter(self.formers.keys().copied());
        formers.sort_by_key(|it| !self.formers[it]);
        formers
    }

    pub fn strangers(&self) -> usize {
        self.strangers.len()
    }

    /// Keeps a profile if it is the newest.
    pub fn learn(&mut self, profile: &Signed<Profile>) {
        let known = self.profiles.get(&profile.person);
        self.moved.extend(known.is_none().then_some(profile.person));
        if known.is_none_or(|known| known.version < profile.version) {
            self.profiles.insert(profile.person, profile.clone());
        }
    }

    /// The same for someone whom the ledger does not name.
    pub fn keep_stranger(&mut self, records: &mut Records, profile: &Signed<Profile>) {
        self.learn(profile);
        self.strangers.insert(profile.person);
        records.put(&self.key("stranger").and(profile.person.0), &self.profiles[&profile.person]);
    }

    /// Learns of all whom a ledger names, without a word to the client.
    pub fn take_in(&mut self, ledger: &Ledger) {
        ledger.named().for_each(|profile| self.learn(profile));
        for (person, seat) in ledger.seats().all() {
            self.told.entry(person).or_insert(seat);
        }
    }

    /// The seats of all who [wait](super::waiting), but for those who are lost or came through someone who is.
    pub fn waiting(
        &self,
        ledger: &Ledger,
        me: PersonId,
        is_lost: impl Fn(PersonId) -> bool,
    ) -> BTreeMap<PersonId, u32> {
        let mut seats = BTreeMap::from_iter(self.long_waiting(ledger).chain(ledger.waiting(me)));
        if !seats.is_empty() {
            let is_suspect = self.suspects(ledger, is_lost);
            seats.retain(|&person, _| !is_suspect(person));
        }
        seats
    }

    /// Tells who is lost, or came through someone who is lost or removed for cause.
    pub fn suspects(
        &self,
        ledger: &Ledger,
        is_lost: impl Fn(PersonId) -> bool,
    ) -> impl Fn(PersonId) -> bool {
        let barred = ledger.brought_by_distrusted(&self.invitations(ledger), &is_lost);
        move |person| barred.contains(&person) || is_lost(person)
    }

    fn invitations(&self, ledger: &Ledger) -> BTreeSet<Invitation> {
        self.lines.iter().copied().chain(ledger.seats().fallen()).collect()
    }

    /// Those who wait, and whom only folded updates name.
    fn long_waiting<'a>(
        &'a self,
        ledger: &'a Ledger,
    ) -> impl Iterator<Item = (PersonId, u32)> + 'a {
        let still_waits = |&(person, generation): &(PersonId, u32)| {
            let is_open =
                |it: Seat| (it.generation, it.state) == (generation, SeatState::Overturned);
            !ledger.seats().names(person)
                && ledger.seats().get(person).is_some_and(is_open)
                && self.told.contains_key(&person)
        };
        self.waiting.iter().map(|(&person, &generation)| (person, generation)).filter(still_waits)
    }

    /// The ledger that was `old` has been folded. This node itself is never forgotten.
    pub fn on_folded(&mut self, records: &mut Records, me: PersonId, old: &Ledger, new: &Ledger) {
        let waiting = self.waiting(old, me, |_| false).into_iter();
        let waiting: BTreeMap<_, _> =
            waiting.filter(|it| !new.seats().names(it.0)).take(MAX_MEMBERS).collect();
        let lines = leading_to(self.invitations(old), waiting.keys().copied());
        if self.lines != lines {
            self.lines = lines;
            records.put(&self.key("lines"), &self.lines);
        }
        if self.waiting != waiting {
            self.waiting = waiting;
            records.put(&self.key("waiting"), &self.waiting);
        }
        let mut depths = BTreeMap::new();
        for entry in &old.graph().entries {
            depths.extend(entry.update.concerns().map(|person| (person, entry.depth)));
        }
        self.formers.retain(|&person, _| !new.seats().names(person));
        for (&person, seat) in self.told.iter().filter(|(it, _)| !new.seats().names(**it)) {
            if old.seats().names(person) || !self.formers.contains_key(&person) {
                let row = self.profiles.get(&person).map(|profile| (profile, seat));
                row.inspect(|row| records.put(&self.key("former").and(person.0), row));
                let latest = self.formers.entry(person).or_default();
                *latest = depths.get(&person).map_or(0, |&it| it).max(*latest);
            }
        }
        self.trim(records, me);
    }

    /// Brings back someone who left long ago, if this node was there.
    pub fn remember(
        &mut self,
        records: &mut Records,
        ledger: &Ledger,
        me: PersonId,
        who: PersonId,
    ) {
        if !self.profiles.contains_key(&who) && self.read(records, ledger, who).is_some() {
            self.formers.insert(who, ledger.depth());
            self.formers.retain(|&person, _| !ledger.seats().names(person));
            self.trim(records, me);
        }
    }

    /// Learns of some who left long ago from a `stretch` of the past that names them.
    pub fn unearth(
        &mut self,
        records: &mut Records,
        (ledger, stretch): (&Ledger, &Ledger),
        found: &BTreeMap<PersonId, Seat>,
    ) {
        stretch.named().filter(|it| found.contains_key(&it.person)).for_each(|it| self.learn(it));
        for (&person, seat) in found {
            let row = self.profiles.get(&person).map(|profile| (profile, seat));
            row.inspect(|row| records.put(&self.key("former").and(person.0), row));
            self.read(records, ledger, person);
            self.formers.insert(person, stretch.depth());
        }
        records.put(&self.key("latest"), &self.formers);
    }

    /// Keeps these in memory, in place of those that it was last given.
    pub fn keep_awaited(&mut self, records: &mut Records, me: PersonId, these: BTreeSet<PersonId>) {
        if !std::mem::replace(&mut self.awaited, these).is_subset(&self.awaited) {
            self.trim(records, me);
        }
    }

    fn read(&mut self, records: &Records, ledger: &Ledger, person: PersonId) -> Option<()> {
        let Seat { generation, state, .. } = ledger.seats().get(person)?;
        let (profile, seat) = records.get(&self.key("former").and(person.0))?;
        self.learn(&profile);
        if !ledger.seats().names(person) {
            self.told.insert(person, Seat { generation, state, ..seat });
        }
        Some(())
    }

    fn trim(&mut self, records: &mut Records, me: PersonId) {
        let is_kept =
            |it: &PersonId| *it == me || self.awaited.contains(it) || self.waiting.contains_key(it);
        let others = self.formers.iter().filter(|(it, _)| !is_kept(it));
        let mut oldest: Vec<_> = others.map(|(&person, &depth)| (depth, person)).collect();
        oldest.sort_unstable();
        oldest.truncate(oldest.len().saturating_sub(tuning::FORMERS_REMEMBERED));
        for (_, person) in oldest {
            self.formers.remove(&person);
            if self.told.remove(&person).is_some() && !self.strangers.contains(&person) {
                self.profiles.remove(&person);
                self.moved.insert(person);
            }
        }
        records.put(&self.key("latest"), &self.formers);
    }

    fn key(&self, name: &str) -> Key {
        Key::of(Table::Aside, self.group).and(name)
    }
}
