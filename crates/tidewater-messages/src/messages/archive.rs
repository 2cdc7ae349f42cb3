//! Every sealed message that this node holds, on one *shelf* for each epoch.
//!
//! Two members are owed the same messages only in the epochs that list them both, so the archive
//! keeps a total for each person: the tally of the shelves that list them. Two members hold the
//! same exactly when their totals for each other are equal. Memory does not grow with history:
//! only the totals and the shelves in use are in it.
//!
//! A shelf that [expires](super::expiry) stays in the totals. So members who have held the same stay
//! equal, though each erases at a time of its own. One who has missed such a shelf differs for good,
//! and that difference is *written off*.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    inbox::Letter,
    sealed::{Body, Envelope, Sealed, Shelved},
    tally::{Held, Spot, Tally},
    twins::Place,
};
use crate::{
    api::Message,
    codec,
    epochs::{
        header::{Epoch, EpochTag},
        key::ReadKey,
        keyring::{self, Keyring, Known},
        roster::{Roster, RosterHash},
    },
    ids::{GroupId, Number, PersonId, Run},
    ledger::official::SuccessorKeys,
    ranges::Ranges,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// One epoch's messages.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Shelf {
    /// The epoch.
    pub epoch: EpochTag,
    /// The messages.
    pub tally: Tally,
    roster: RosterHash,
    /// Whether it will be erased.
    pub expires: bool,
}

impl Shelf {
    /// Its epoch's.
    pub fn roster(&self, records: &Records, keyring: &Keyring) -> Option<Roster> {
        keyring.roster(records, self.roster)
    }

    /// Whether this person is owed what is on it.
    pub fn lists(&self, records: &Records, keyring: &Keyring, person: PersonId) -> bool {
        self.roster(records, keyring).is_some_and(|roster| keyring.is_reader(&roster, person))
    }
}

/// On disk each total is written once, with all who share it, since a tally is slow to encode.
type Totals = Vec<(Tally, Vec<PersonId>)>;

/// By how much a person's tally differs from this node's when neither can give the other anything.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteOff {
    /// The difference.
    pub tally: Tally,
    /// The highest shelf that has yet to expire here, and that they have either erased or never had.
    pub unlisted: Option<EpochTag>,
}

/// One group's messages.
pub struct Archive {
    group: GroupId,
    /// For each person, the tally of the closed shelves that list them.
    totals: BTreeMap<PersonId, Tally>,
    /// The successor keys for whom those also count the shelves that list their former keys.
    successor_keys: SuccessorKeys,
    /// The shelves that were last added to, which are counted apart so that a message changes one
    /// tally and not five hundred.
    open: VecDeque<(Shelf, Roster)>,
    /// The latest arrivals, newest first.
    recent: VecDeque<(Instant, Place, Tally)>,
    written_off: BTreeMap<PersonId, WriteOff>,
    has_erased: bool,
}

impl Archive {
    /// Loads the totals and the open shelves.
    pub fn load(group: GroupId, records: &Records, keyring: &Keyring) -> Archive {
        let rows: Totals = records.get(&Key::of(Table::Totals, group)).unwrap_or_default();
        let each = |(total, people): (Tally, Vec<_>)| people.into_iter().map(move |it| (it, total));
        let totals = rows.into_iter().flat_map(each).collect();
        let mut archive = Archive {
            group,
            totals,
            successor_keys: records
                .get(&Key::of(Table::Totals, group).and("heirs"))
                .unwrap_or_default(),
            open: VecDeque::new(),
            recent: VecDeque::new(),
            written_off: records
                .scan(&Key::of(Table::WrittenOff, group), usize::MAX)
                .into_iter()
                .collect(),
            has_erased: !records.scan::<()>(&Key::of(Table::Expired, group), 1).is_empty(),
        };
        let tags: Vec<EpochTag> =
            records.get(&Key::of(Table::OpenShelves, group)).unwrap_or_default();
        let shelves = tags.into_iter().filter_map(|tag| archive.shelf(records, tag));
        archive.open = shelves
            .filter_map(|shelf| Some((shelf, keyring.roster(records, shelf.roster)?)))
            .collect();
        archive
    }

    /// The successor keys as they were when they were last followed, in this run or an earlier one.
    pub fn successor_keys(&self) -> &SuccessorKeys {
        &self.successor_keys
    }

    /// Counts anew for those whose inheritance has changed.
    pub fn follow_successor_keys(&mut self, records: &mut Records, keyring: &Keyring) {
        if self.successor_keys == keyring.successor_keys {
            return;
        }
        for successor_key in
            std::mem::replace(&mut self.successor_keys, keyring.successor_keys.clone())
                .differences(&keyring.successor_keys)
        {
            let is_closed = |shelf: &Shelf| self.open.iter().all(|(it, _)| it.epoch != shelf.epoch);
            let mut total = Tally::default();
            let shelves = self.shelves_for((records, keyring), successor_key, None);
            shelves.filter(is_closed).for_each(|shelf| total += shelf.tally);
            self.totals.insert(successor_key, total);
            records.delete(&self.aside_key(successor_key));
        }
        records.put(&Key::of(Table::Totals, self.group), &self.shared_totals());
        records.put(&Key::of(Table::Totals, self.group).and("heirs"), &self.successor_keys);
    }

    /// About how many bytes of memory it takes, with all else that is kept for each reader.
    pub fn weight(&self) -> u64 {
        let rosters: usize = self.open.iter().map(|(_, roster)| size_of_val(&roster[..])).sum();
        rosters as u64 + tuning::ENTRY_WEIGHT * self.totals.len() as u64
    }

    /// Whether it holds this message.
    pub fn holds(&self, records: &Records, envelope: &Envelope) -> bool {
        let held: Option<Held> = records.get(&self.held_key(envelope));
        held.is_some_and(|held| held.counts.contains(envelope.number.count))
    }

    /// Which of one run of the sender at this position it holds under an epoch.
    pub fn counts(&self, records: &Records, epoch: EpochTag, sender: u16, run: Run) -> Ranges {
        let key = Key::of(Table::Held, self.group).and(epoch.key()).and(sender.to_be_bytes());
        records.get::<Held>(&key.and(run)).map(|held| held.counts).unwrap_or_default()
    }

    /// Adds a message that has been verified, with its epoch's key and proof.
    pub fn add(&mut self, records: &mut Records, keyring: &Keyring, now: Instant, letter: &Letter) {
        let Letter { known, sealed, body } = letter;
        let Envelope { sender, number, .. } = sealed.envelope;
        let key = self.held_key(&sealed.envelope);
        let none = || Held { sender, run: number.run, counts: Ranges::default() };
        let mut held = records.get(&key).unwrap_or_else(none);
        if !held.counts.insert(number.count) {
            return;
        }
        tracing::trace!(
            target: "hops",
            "has {:?}",
            (body.as_ref().zip(known.epoch.roster.get(usize::from(sender))))
                .map_or_else(Default::default, |(it, &sender)| it.id(self.group, sender, number))
        );
        records.put(&key, &held);
        let place = sealed.envelope.place();
        self.shelve(records, &self.message_key(place), letter);
        self.count(records, keyring, now, known, (place, Tally::of(sealed)));
    }

    /// Keeps the message that came first to its place as one that opens.
    pub(super) fn shelve_again(&self, records: &mut Records, letter: &Letter) {
        let place = letter.sealed.envelope.place();
        let table = if self.has_twins(records, place) { Table::FirstTwin } else { Table::Message };
        self.shelve(records, &key_of(table, self.group, place), letter);
    }

    fn shelve(&self, records: &mut Records, row: &Key, Letter { sealed, body, .. }: &Letter) {
        records.put(row, &Shelved::new(sealed, body.is_some()));
        let place @ (epoch, sender, number) = sealed.envelope.place();
        if let Some(body) = body.as_ref().filter(|_| sealed.envelope.urgent) {
            let dated = self.urgent_key(epoch).and((!body.clock).to_be_bytes());
            records.put(&dated.and(codec::encode(&(sender, number))), &place);
        }
    }

    /// The urgent messages on the shelves that are meant, the latest first.
    pub fn urgent<'a>(
        &'a self,
        records: &'a Records,
        is_meant: impl Fn(EpochTag) -> bool + 'a,
    ) -> impl Iterator<Item = Place> + 'a {
        let all = Key::of(Table::Urgent, self.group);
        let first = all.clone();
        let next = move |from: Key| Some(records.scan_from::<Place>(&all, &from, 1).pop()?.0);
        std::iter::successors(next(first), move |&epoch| next(self.urgent_key(epoch).past()))
            .filter(move |&epoch| is_meant(epoch))
            .flat_map(|epoch| records.scan(&self.urgent_key(epoch), tuning::LATEST_URGENT))
    }

    /// What it holds under an epoch of the sender at this position.
    pub fn runs_of(&self, records: &Records, epoch: EpochTag, sender: u16) -> Vec<Held> {
        let key = Key::of(Table::Held, self.group).and(epoch.key()).and(sender.to_be_bytes());
        records.scan(&key, tuning::MOST_RANGES_LISTED)
    }

    /// The message that this one is to be kept beside, if it is a [twin](super::twins) and new.
    ///
    /// Of those under one number the two with the lowest ciphertexts are kept. That is proof
    /// enough, and everyone ends up with the same two however many there are.
    pub fn twin_of(&self, records: &Records, known: &Known, sealed: &Sealed) -> Option<Sealed> {
        let mut kept = Vec::new();
        let place = sealed.envelope.place();
        for held in
            self.twin_keys(place).iter().map_while(|row| read(records, row, place, known.own_key()))
        {
            (held.ciphertext() != sealed.ciphertext()).then_some(())?;
            kept.push(held);
        }
        kept.sort_by(|a, b| a.ciphertext().cmp(b.ciphertext()));
        let is_lower = kept.get(1).is_none_or(|higher| sealed.ciphertext() < higher.ciphertext());
        kept.into_iter().next().filter(|_| is_lower)
    }

    /// Keeps these twins, of which the second is new, in place of any third.
    pub fn add_twin(
        &mut self,
        records: &mut Records,
        keyring: &Keyring,
        now: Instant,
        known: &Known,
        twins: [&Sealed; 2],
    ) {
        let opens = |it: &Sealed| known.own_key().is_some_and(|key| it.open(key).is_some());
        let (mut change, place) = (Tally::default(), twins[0].envelope.place());
        if let Some(first) = self.get(records, known, place) {
            records.put(
                &key_of(Table::FirstTwin, self.group, place),
                &Shelved::new(&first, opens(&first)),
            );
        }
        for (key, sealed) in self.twin_keys(place).iter().zip(twins) {
            change -= read(records, key, place, known.own_key())
                .as_ref()
                .map(Tally::of)
                .unwrap_or_default();
            change += Tally::of(sealed);
            records.put(key, &Shelved::new(sealed, opens(sealed)));
        }
        self.count(records, keyring, now, known, (place, change));
    }

    /// The messages on an epoch's shelf from a spot on, in order, and with their twins.
    pub fn onward<'a>(
        &'a self,
        records: &'a Records,
        epoch: EpochTag,
        from: Spot,
    ) -> impl Iterator<Item = Sealed> + 'a {
        let all = Key::of(Table::Message, self.group);
        let key = move |spot: Spot| self.message_key((epoch, spot.sender, spot.number));
        let read_key = keyring::load_key(records, self.group, epoch);
        let under = move |first: Key| {
            let rows = records.scan_named(&all, &first, 2).filter_map(placed);
            let mut rows: Vec<Sealed> = rows
                .filter(|(place, _)| place.0 == epoch)
                .map(|(place, it)| it.at(place, read_key.as_ref()))
                .collect();
            let spot = Spot::of(&rows.first()?.envelope);
            rows.retain(|sealed| Spot::of(&sealed.envelope) == spot);
            Some((spot, rows))
        };
        std::iter::successors(under(key(from)), move |(last, _)| under(key(*last).past()))
            .flat_map(|(_, rows)| rows)
    }

    /// The message that the reader is given for this place.
    pub fn get(&self, records: &Records, known: &Known, place: Place) -> Option<Sealed> {
        first_to_come(records, self.group, place, known.own_key())
    }

    /// The tally of all that this node holds and `person` is owed.
    pub fn total_for(&self, person: PersonId) -> Tally {
        let mut total = self.totals.get(&person).copied().unwrap_or_default();
        let theirs =
            self.open.iter().filter(|(_, it)| self.successor_keys.key_among(it, person).is_some());
        theirs.for_each(|(shelf, _)| total += shelf.tally);
        total
    }

    /// By how much this person's tally differs from that when neither can give the other anything.
    pub fn written_off(&self, person: PersonId) -> Tally {
        self.written_off.get(&person).map(|it| it.tally).unwrap_or_default()
    }

    /// Whether that may hide their lack of a shelf which is still here.
    pub fn may_lack_a_shelf(&self, rows: (&Records, &Keyring), person: PersonId) -> bool {
        self.written_off.get(&person).and_then(|it| it.unlisted).is_some_and(|highest| {
            self.shelf(rows.0, highest).is_some()
                || self.shelves_for(rows, person, Some(highest)).any(|shelf| shelf.expires)
        })
    }

    /// Takes note of that. It bears only on what is asked of them, so a lie hides nobody else's.
    pub fn write_off(&mut self, records: &mut Records, person: PersonId, new: WriteOff) {
        if new != self.written_off.get(&person).copied().unwrap_or_default() {
            records.put(&Key::of(Table::WrittenOff, self.group).and(person.0), &(person, new));
            self.written_off.insert(person, new);
        }
    }

    /// Whether any shelf has expired here.
    pub fn has_erased(&self) -> bool {
        self.has_erased
    }

    /// Whether this one has.
    pub fn is_expired(&self, records: &Records, epoch: EpochTag) -> bool {
        self.has_erased && records.has(&Key::of(Table::Expired, self.group).and(epoch.key()))
    }

    /// Lists a shelf no longer, and takes no more for it. Its messages are to be [erased](Self::erase).
    pub fn retire(&mut self, records: &mut Records, epoch: EpochTag) {
        if let Some(at) = self.open.iter().position(|(shelf, _)| shelf.epoch == epoch) {
            self.close(at..at + 1);
            records.put(&Key::of(Table::Totals, self.group), &self.shared_totals());
        }
        records.delete(&self.shelf_key(epoch));
        records.erase_all(&Key::of(Table::Held, self.group).and(epoch.key()));
        records.erase_all(&self.urgent_key(epoch));
        records.put(&Key::of(Table::Expired, self.group).and(epoch.key()), &());
        // Or a peer who lacks these would seem only to be behind, and never be written off.
        self.recent.retain(|(_, place, _)| place.0 != epoch);
        self.has_erased = true;
    }

    /// Erases a message of a shelf that is retired, with its twins.
    pub fn erase(&self, records: &mut Records, place: Place) {
        records.erase_all(&self.message_key(place));
        records.erase_all(&key_of(Table::FirstTwin, self.group, place));
    }

    /// Moves the totals of those who left long ago out of memory. Each is added to what is there.
    pub fn set_aside(&mut self, records: &mut Records, is_long_gone: impl Fn(PersonId) -> bool) {
        let gone: Vec<_> = self.totals.extract_if(.., |&person, _| is_long_gone(person)).collect();
        for (person, mut total) in gone {
            total += records.get(&self.aside_key(person)).unwrap_or_default();
            records.put(&self.aside_key(person), &total);
            self.written_off.remove(&person);
            records.delete(&Key::of(Table::WrittenOff, self.group).and(person.0));
        }
        records.put(&Key::of(Table::Totals, self.group), &self.shared_totals());
    }

    /// Brings one back, which must be done before it is compared.
    pub fn bring_back(&mut self, records: &mut Records, person: PersonId) {
        if let Some(total) = records.get(&self.aside_key(person)) {
            *self.totals.entry(person).or_default() += total;
            records.delete(&self.aside_key(person));
            records.put(&Key::of(Table::Totals, self.group), &self.shared_totals());
        }
    }

    /// How many people it keeps a total for.
    pub fn readers(&self) -> usize {
        self.totals.len()
    }

    /// Whether it holds a message for anyone of this kind.
    pub fn has_reader(&self, is_such: impl Fn(PersonId) -> bool) -> bool {
        let open = self.open.iter().flat_map(|(_, roster)| roster.iter());
        self.totals.keys().chain(open).any(|&person| is_such(person))
    }

    /// The latest messages that came at `since` or later.
    pub fn arrivals(&self, since: Instant) -> impl Iterator<Item = Tally> + '_ {
        self.recent.iter().take_while(move |(at, ..)| *at >= since).map(|&(.., tally)| tally)
    }

    /// Those of them by which this person's tally falls short, if it differs by nothing else.
    pub fn latest_beyond(&self, person: PersonId, theirs: Tally) -> Option<Vec<Place>> {
        let mask =
            self.total_for(person).surplus_over(theirs, self.arrivals(Instant::default()))?;
        let chosen = self.recent.iter().zip(0..u64::BITS).filter(|(_, at)| mask >> at & 1 == 1);
        Some(chosen.map(|(&(_, place, _), _)| place).collect())
    }

    /// The very latest, if this is its digest.
    pub fn latest(&self, digest: &[u8]) -> Option<Place> {
        self.recent.front().filter(|it| digest.starts_with(&it.2.hint)).map(|it| it.1)
    }

    /// Whether it holds more than one message for this place.
    pub fn has_twins(&self, records: &Records, place: Place) -> bool {
        records.has(&self.twin_keys(place)[1])
    }

    /// The message that others are given for this place.
    pub fn at(&self, records: &Records, place: Place) -> Option<Sealed> {
        let key = keyring::load_key(records, self.group, place.0);
        read(records, &self.message_key(place), place, key.as_ref())
    }

    /// An epoch's shelf, if it has any message.
    pub fn shelf(&self, records: &Records, epoch: EpochTag) -> Option<Shelf> {
        records.get(&self.shelf_key(epoch))
    }

    /// The shelves below `above` that list `person`, highest first.
    pub fn shelves_for<'a>(
        &'a self,
        (records, keyring): (&'a Records, &'a Keyring),
        person: PersonId,
        above: Option<EpochTag>,
    ) -> impl Iterator<Item = Shelf> + 'a {
        let all = Key::of(Table::Shelf, self.group);
        let page = move |above: Option<EpochTag>| {
            let first = above.map_or(all.clone(), |tag| self.shelf_key(tag).and([0]));
            Some(records.scan_from::<Shelf>(&all, &first, 16)).filter(|page| !page.is_empty())
        };
        std::iter::successors(page(above), move |last| page(last.last().map(|shelf| shelf.epoch)))
            .flatten()
            .filter(move |shelf| shelf.lists(records, keyring, person))
    }

    /// What is on an epoch's shelf.
    ///
    /// A sender chooses its runs and numbers, and so how long their list is. One whose list is too
    /// long has it cut short and put last, where it can hide nobody's messages but its own.
    pub fn held(&self, records: &Records, epoch: EpochTag) -> Vec<Held> {
        let shelf = Key::of(Table::Held, self.group).and(epoch.key());
        let (mut listed, mut cut, mut first) = (Vec::new(), Vec::new(), 0u16);
        while listed.len() + cut.len() < tuning::MOST_RUNS_LISTED {
            let from = shelf.clone().and(first.to_be_bytes());
            let mut page: Vec<Held> =
                records.scan_from(&shelf, &from, tuning::MOST_RANGES_LISTED + 1);
            let next = page
                .get(tuning::MOST_RANGES_LISTED)
                .map(|last| last.sender.max(page[0].sender + 1));
            page.retain(|held| next.is_none_or(|next| held.sender < next));
            for rows in page.chunk_by(|a, b| a.sender == b.sender) {
                let pieces: usize = rows.iter().map(|held| held.counts.pieces()).sum();
                let list = if pieces > tuning::MOST_RANGES_LISTED { &mut cut } else { &mut listed };
                list.extend(lowest_ranges(rows));
            }
            let Some(next) = next else { break };
            first = next;
        }
        [listed, cut].concat()
    }

    /// The messages on an epoch's shelf that a peer with `theirs` lacks.
    pub fn lacking<'a>(
        &'a self,
        records: &'a Records,
        epoch: EpochTag,
        theirs: &'a [Held],
        only: Option<u16>,
    ) -> impl Iterator<Item = Sealed> + 'a {
        let theirs: BTreeMap<_, _> =
            theirs.iter().map(|held| ((held.sender, held.run), &held.counts)).collect();
        let mut mine = self.held(records, epoch);
        mine.retain(|held| only.is_none_or(|sender| sender == held.sender));
        let places = mine.into_iter().flat_map(move |Held { sender, run, counts }| {
            let none = Ranges::default();
            let lacking = counts.without(theirs.get(&(sender, run)).unwrap_or(&&none));
            let lacking: Vec<u32> = lacking.take(tuning::PAGE_BYTES / 64).collect();
            lacking.into_iter().map(move |count| (epoch, sender, Number { run, count }))
        });
        let key = keyring::load_key(records, self.group, epoch);
        places.filter_map(move |place| read(records, &self.message_key(place), place, key.as_ref()))
    }

    fn count(
        &mut self,
        records: &mut Records,
        keyring: &Keyring,
        now: Instant,
        known: &Known,
        (place, change): (Place, Tally),
    ) {
        let key = self.shelf_key(known.epoch.tag());
        let shelf = self.open_shelf(records, keyring, known);
        shelf.tally += change;
        records.put(&key, shelf);
        self.recent.truncate(tuning::RECENT_MESSAGES - 1);
        self.recent.push_front((now, place, change));
    }

    fn open_shelf(
        &mut self,
        records: &mut Records,
        keyring: &Keyring,
        known: &Known,
    ) -> &mut Shelf {
        let epoch = &known.epoch;
        if let Some(at) = self.open.iter().position(|(shelf, _)| shelf.epoch == epoch.tag()) {
            return &mut self.open[at].0;
        }
        let closed = self.shelf(records, epoch.tag());
        match closed {
            Some(shelf) => self
                .successor_keys
                .with(&epoch.roster)
                .for_each(|p| *self.totals.entry(p).or_default() -= shelf.tally),
            None => keyring.persist(records, known),
        }
        // Several are closed at once, because the totals are a large row to write.
        let closing =
            if self.open.len() >= tuning::OPEN_SHELVES { tuning::OPEN_SHELVES / 2 } else { 0 };
        self.close(0..closing);
        if closed.is_some() || closing > 0 {
            records.put(&Key::of(Table::Totals, self.group), &self.shared_totals());
        }
        let (roster, expires) = (epoch.header.roster, epoch.header.keep_s.is_some());
        let empty = Shelf { epoch: epoch.tag(), tally: Tally::default(), roster, expires };
        self.open.push_back((closed.unwrap_or(empty), epoch.roster.clone()));
        let tags: Vec<_> = self.open.iter().map(|(shelf, _)| shelf.epoch).collect();
        records.put(&Key::of(Table::OpenShelves, self.group), &tags);
        &mut self.open.back_mut().expect("one was just added").0
    }

    fn close(&mut self, open: Range<usize>) {
        for (shelf, roster) in self.open.drain(open) {
            (self.successor_keys.with(&roster))
                .for_each(|person| *self.totals.entry(person).or_default() += shelf.tally);
        }
    }

    fn shared_totals(&self) -> Totals {
        let mut totals: Vec<_> = self.totals.iter().collect();
        totals.sort_by_key(|(_, total)| total.hint);
        let row =
            |same: &[(&PersonId, &Tally)]| (*same[0].1, same.iter().map(|it| *it.0).collect());
        totals.chunk_by(|a, b| a.1 == b.1).map(row).collect()
    }

    fn aside_key(&self, person: PersonId) -> Key {
        Key::of(Table::Totals, self.group).and("aside").and(person.0)
    }

    fn urgent_key(&self, epoch: EpochTag) -> Key {
        Key::of(Table::Urgent, self.group).and(epoch.key())
    }

    fn shelf_key(&self, epoch: EpochTag) -> Key {
        Key::of(Table::Shelf, self.group).and(epoch.key())
    }

    fn held_key(&self, Envelope { epoch, sender, number, .. }: &Envelope) -> Key {
        Key::of(Table::Held, self.group).and(epoch.key()).and(sender.to_be_bytes()).and(number.run)
    }

    fn twin_keys(&self, place: Place) -> [Key; 2] {
        [self.message_key(place), self.message_key(place).and([1])]
    }

    fn message_key(&self, place: Place) -> Key {
        key_of(Table::Message, self.group, place)
    }
}

/// The message that came first to this place. Twins may have displaced it since, but it is the one
/// that the reader is given, and that its events point to.
pub fn first_to_come(
    records: &Records,
    group: GroupId,
    place: Place,
    key: Option<&ReadKey>,
) -> Option<Sealed> {
    Some(first_row(records, group, place)?.at(place, key))
}

/// The body of the message that came first to this place.
pub fn body_at(records: &Records, group: GroupId, place: Place, key: &ReadKey) -> Option<Body> {
    first_row(records, group, place)?.open(place, key)
}

fn first_row(records: &Records, group: GroupId, place: Place) -> Option<Shelved> {
    let from = |table| records.get(&key_of(table, group, place));
    from(Table::FirstTwin).or_else(|| from(Table::Message))
}

/// The message that came first to this place, opened, and its epoch.
pub fn message_at(
    records: &Records,
    group: GroupId,
    place: Place,
) -> Option<(Arc<Epoch>, Message)> {
    let (epoch, key) = keyring::load(records, group, place.0)?;
    let body = body_at(records, group, place, &key)?;
    let message = body.into_message(group, epoch.roster[usize::from(place.1)], place.2);
    Some((epoch, message))
}

/// The place of the message in the row with this name.
pub fn placed((name, shelved): (Vec<u8>, Shelved)) -> Option<(Place, Shelved)> {
    Some((place_of(&name)?, shelved))
}

/// The place that a row's name begins with.
pub(super) fn place_of(name: &[u8]) -> Option<Place> {
    let (epoch, sender, run, count) = codec::decode(name.get(..28 + 2 + 5 + 4)?)?;
    let number = Number { run, count: u32::from_be_bytes(count) };
    Some((EpochTag::from_key(epoch), u16::from_be_bytes(sender), number))
}

fn read(records: &Records, row: &Key, place: Place, key: Option<&ReadKey>) -> Option<Sealed> {
    Some(records.get::<Shelved>(row)?.at(place, key))
}

fn key_of(table: Table, group: GroupId, place: Place) -> Key {
    name_under(Key::of(table, group), place)
}

/// The key of a row for this place.
pub(super) fn name_under(prefix: Key, (epoch, sender, number): Place) -> Key {
    let shelf = prefix.and(epoch.key());
    shelf.and(sender.to_be_bytes()).and(number.run).and(number.count.to_be_bytes())
}

/// As much of one sender's rows as is listed.
fn lowest_ranges(rows: &[Held]) -> impl Iterator<Item = Held> + '_ {
    let mut room = tuning::MOST_RANGES_LISTED;
    rows.iter().cloned().map_while(move |mut held| {
        held.counts.truncate(room);
        room -= held.counts.pieces();
        (held.counts.pieces() > 0).then_some(held)
    })
}
