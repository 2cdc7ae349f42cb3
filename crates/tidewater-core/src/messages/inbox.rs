//! Shows each sender's messages once, in the order sent, whatever order they come in.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    archive::Archive,
    sealed::{Envelope, Sealed},
    twins::{Place, Twins},
};
use crate::{
    api::{Happening, Message},
    epochs::keyring::{Keyring, Known},
    ids::{GroupId, Number, PersonId, Run},
    ledger::book::Book,
    ranges::Ranges,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

#[derive(Default, Serialize, Deserialize)]
struct Counts {
    clock: u64,
    early: u64,
    /// Messages that wait for the ledger (see [`Inbox::defer`]), or for the disk to catch up.
    deferred: Vec<Place>,
}

/// One group's inbox.
pub struct Inbox {
    group: GroupId,
    me: PersonId,
    counts: Counts,
    /// When the deferred messages have waited long enough.
    deferred_until: Option<Instant>,
    /// The senders who have had a message come early since this was last taken.
    pub stalled: BTreeSet<PersonId>,
    pub twins: Twins,
}

impl Inbox {
    /// Loads it.
    pub fn load(group: GroupId, me: PersonId, records: &Records) -> Inbox {
        let counts = records.get(&Key::of(Table::Inbox, group)).unwrap_or_default();
        let all = Key::of(Table::Early, group);
        let next = |from: &Key| Some(records.scan_from::<Early>(&all, from, 1).pop()?.sender);
        let after = |sender: &PersonId| next(&all.clone().and(sender.0).past());
        let stalled = std::iter::successors(next(&all), after).collect();
        Inbox {
            group,
            me,
            counts,
            deferred_until: None,
            stalled,
            twins: Twins::load(group, records),
        }
    }

    /// How many messages wait for an earlier one.
    pub fn early(&self) -> u64 {
        self.counts.early
    }

    /// Notes a message of this node's own, and gives it a clock above all that have been shown.
    pub fn note_own(&mut self, records: &mut Records, number: Number) -> u64 {
        self.mark_shown(records, self.me, number);
        self.counts.clock += 1;
        records.put(&Key::of(Table::Inbox, self.group), &self.counts);
        self.counts.clock
    }

    /// Which of a sender's messages from one run have been shown.
    pub fn shown(&self, records: &Records, sender: PersonId, run: Run) -> Ranges {
        let row: Option<(Run, Ranges)> = records.get(&self.shown_key(sender).and(run));
        row.map(|(_, counts)| counts).unwrap_or_default()
    }

    /// The last message that has been shown from each of a sender's runs.
    pub fn last_shown(&self, records: &Records, sender: PersonId) -> Vec<Number> {
        let rows: Vec<(Run, Ranges)> =
            records.scan(&self.shown_key(sender), tuning::MOST_RUNS_SEEN);
        rows.iter()
            .filter_map(|(run, counts)| Some(Number { run: *run, count: counts.last()? }))
            .collect()
    }

    /// Whether a message that has yet to be shown may have been written after its sender's removal.
    ///
    /// A removal vouches for all numbers up to the last that it saw. But an honest sender's
    /// messages are shown in order, so one that fills a gap is using a number that was skipped.
    pub fn is_after_removal(
        &self,
        records: &Records,
        book: &Book,
        sender: PersonId,
        number: Number,
    ) -> bool {
        let fills_gap = || self.shown(records, sender, number.run).last() >= Some(number.count);
        sender != self.me
            && (book.is_after_removal(sender, number)
                || !book.seats().stands(sender) && fills_gap())
    }

    /// Shows a message that has just gone into the archive, and any that waited for it; or, if it
    /// is early itself, notes what it waits for.
    pub fn deliver(
        &mut self,
        records: &mut Records,
        now: Instant,
        (book, keyring, archive): (&Book, &mut Keyring, &Archive),
        (known, sealed): (Known, Sealed),
    ) {
        let envelope = &sealed.envelope;
        let sender = known.epoch.roster[usize::from(envelope.sender)];
        let place = (envelope.epoch, envelope.sender, envelope.number);
        if let Some(me) = known.epoch.roster.position(self.me)
            && let Some(after) = envelope.after_for(me)
            && !self.shown(records, sender, after.run).contains(after.count)
        {
            let early = Early { sender, after, place, witnesses: envelope.witnesses_for(me) };
            records.put(&self.early_key(sender, after, Some(place)), &early);
            self.counts.early += 1;
            self.stalled.insert(sender);
        } else {
            self.show_chain(records, now, (book, keyring, archive), (known, sealed));
        }
        records.put(&Key::of(Table::Inbox, self.group), &self.counts);
    }

    /// Holds back a message from someone without a seat, sealed under an epoch whose updates have
    /// yet to come. They probably give the sender a seat, and a mark is never taken off again.
    pub fn defer(&mut self, records: &mut Records, envelope: &Envelope) {
        self.counts.deferred.push((envelope.epoch, envelope.sender, envelope.number));
        records.put(&Key::of(Table::Inbox, self.group), &self.counts);
    }

    /// Whether there is room to hold back one more.
    pub fn can_defer(&self) -> bool {
        self.counts.deferred.len() < tuning::MOST_DEFERRED
    }

    /// When [`Inbox::resume`] will stop waiting.
    pub fn deadline(&self) -> Option<Instant> {
        self.deferred_until
    }

    /// Delivers the deferred messages whose updates have come, or all once it seems they won't.
    pub fn resume(
        &mut self,
        records: &mut Records,
        now: Instant,
        (book, keyring, archive): (&Book, &mut Keyring, &Archive),
    ) {
        if records.is_backed_up() {
            self.deferred_until = None;
            return;
        }
        let until = self.deferred_until.unwrap_or(now + tuning::LEDGER_PATIENCE);
        let is_ready = |&mut (epoch, ..): &mut Place| {
            let is_vouched_for = |known: Known| book.holds_all(&known.epoch.header.ledger);
            until <= now || keyring.get(records, now, epoch).is_none_or(is_vouched_for)
        };
        for place in self.counts.deferred.extract_if(.., is_ready).collect::<Vec<_>>() {
            if let Some(message) = fetch(records, now, (keyring, archive), place) {
                self.deliver(records, now, (book, keyring, archive), message);
            }
        }
        self.deferred_until = (!self.counts.deferred.is_empty()).then_some(until);
    }

    /// Whether any message of this sender's waits for an earlier one.
    pub fn has_gap(&self, records: &Records, sender: PersonId) -> bool {
        !records.scan::<Early>(&self.gaps_key(sender), 1).is_empty()
    }

    /// Some of those who are known to have held a message that this sender's later ones wait for.
    pub fn witnesses(&self, records: &Records, sender: PersonId) -> Vec<[u8; 4]> {
        let rows = records.scan::<Early>(&self.gaps_key(sender), tuning::MOST_EARLY_READ);
        let witnesses = rows.into_iter().flat_map(|early| early.witnesses);
        witnesses.take(tuning::MOST_SOUGHT).chain([sender.short()]).collect()
    }

    /// Shows a sender's messages that wait, in order, without those that they wait for. It stops
    /// at the first gap of which no witness `has_lost` the missing message.
    pub fn skip_gaps(
        &mut self,
        records: &mut Records,
        now: Instant,
        (book, keyring, archive): (&Book, &mut Keyring, &Archive),
        sender: PersonId,
        has_lost: impl Fn([u8; 4]) -> bool,
    ) {
        let mut waiting = records.scan::<Early>(&self.gaps_key(sender), tuning::MOST_EARLY_READ);
        waiting.sort_by_cached_key(|early| {
            let (known, sealed) = fetch(records, now, (keyring, archive), early.place)?;
            Some(sealed.open(known.own_key()?)?.clock)
        });
        for Early { after, place, witnesses, .. } in waiting {
            let key = self.early_key(sender, after, Some(place));
            if records.get::<Early>(&key).is_none() {
                continue;
            }
            // What comes before it may only be waiting for the disk.
            if records.is_backed_up()
                || !witnesses.into_iter().chain([sender.short()]).any(&has_lost)
            {
                break;
            }
            self.take_early(records, &key);
            if let Some(message) = fetch(records, now, (keyring, archive), place) {
                self.show_chain(records, now, (book, keyring, archive), message);
            }
        }
        records.put(&Key::of(Table::Inbox, self.group), &self.counts);
    }

    /// Shows a message, and then those that waited for it. They may be any number, so it pauses
    /// whenever the disk has to catch up.
    fn show_chain(
        &mut self,
        records: &mut Records,
        now: Instant,
        (book, keyring, archive): (&Book, &mut Keyring, &Archive),
        first: (Known, Sealed),
    ) {
        let (mut next, mut ready) = (Some(first), Vec::new());
        while let Some((known, sealed)) = next {
            let Envelope { epoch, sender: position, number, .. } = sealed.envelope;
            let sender = known.epoch.roster[usize::from(position)];
            if self.show(records, book, &known, &sealed) {
                self.twins.on_shown(records, sender, (epoch, position, number));
            } else if let Some(place) = self.twins.shown_at(records, sender, number)
                && let Some(shown) = fetch(records, now, (keyring, archive), place)
            {
                let pair = [(&shown.0, &shown.1), (&known, &sealed)];
                self.twins.compare(records, book, sender, pair);
            }
            let waiting = self.early_key(sender, number, None);
            ready.extend(self.take_early(records, &waiting));
            if records.is_backed_up() {
                return self.counts.deferred.extend(ready);
            }
            let mut places = std::iter::from_fn(|| ready.pop());
            next = places.find_map(|place| fetch(records, now, (keyring, archive), place));
        }
    }

    /// Says whether its number is new.
    fn show(&mut self, records: &mut Records, book: &Book, known: &Known, sealed: &Sealed) -> bool {
        let (sender, number) =
            (known.epoch.roster[usize::from(sealed.envelope.sender)], sealed.envelope.number);
        let after_removal = self.is_after_removal(records, book, sender, number);
        // A restored sender may seal one message under a second epoch. A reader who has been shown
        // later ones without it was no reader of the first.
        let is_overtaken = sealed.envelope.is_leftover
            && (self.shown(records, sender, number.run).last() > Some(number.count)
                || records.get(&self.passed_key(sender, number.run)) >= Some(number.count));
        for end in sealed.envelope.earlier().filter(|end| end.run != number.run) {
            if !self.shown(records, sender, end.run).contains(end.count) {
                let key = self.passed_key(sender, end.run);
                records.put(&key, &end.count.max(records.get(&key).unwrap_or(0)));
            }
        }
        let is_new = self.mark_shown(records, sender, number);
        if !is_new || is_overtaken {
            return is_new;
        }
        // One that its sender signed and nobody can open must not hold up the rest.
        let Some(body) = known.own_key().and_then(|key| sealed.open(key)) else { return true };
        let clock = body.clock.min(self.counts.clock + tuning::MOST_CLOCK_LEAP);
        self.counts.clock = self.counts.clock.max(clock);
        let message = Message {
            id: body.id(self.group, sender, number),
            sender,
            epoch: Some(known.epoch.id),
            content: body.content,
            clock,
            sent_at_unix_s: body.sent_at_unix_s,
            after_removal,
            left_out: known.epoch.roster.omissions(book.seats().standing()),
        };
        let what = if sender == self.me {
            Happening::Accepted(message)
        } else {
            Happening::Shown(message)
        };
        records.emit(self.group, what);
        true
    }

    fn mark_shown(&self, records: &mut Records, sender: PersonId, number: Number) -> bool {
        let mut counts = self.shown(records, sender, number.run);
        let is_new = counts.insert(number.count);
        if is_new {
            records.put(&self.shown_key(sender).and(number.run), &(number.run, counts));
        }
        is_new
    }

    fn take_early(&mut self, records: &mut Records, prefix: &Key) -> Vec<Place> {
        if self.counts.early == 0 {
            return Vec::new();
        }
        let rows: Vec<Early> = records.scan(prefix, tuning::MOST_FOLLOWERS);
        self.counts.early = self.counts.early.saturating_sub(rows.len() as u64);
        let take = |Early { sender, after, place, .. }| {
            records.delete(&self.early_key(sender, after, Some(place)));
            place
        };
        rows.into_iter().map(take).collect()
    }

    fn shown_key(&self, sender: PersonId) -> Key {
        Key::of(Table::Shown, self.group).and(sender.0)
    }

    /// How far a run had gone when its sender's next began, if this node was not shown its end.
    fn passed_key(&self, sender: PersonId, run: Run) -> Key {
        Key::of(Table::Inbox, self.group).and(sender.0).and(run)
    }

    fn gaps_key(&self, sender: PersonId) -> Key {
        Key::of(Table::Early, self.group).and(sender.0)
    }

    fn early_key(&self, sender: PersonId, after: Number, place: Option<Place>) -> Key {
        let key = self.gaps_key(sender).and(after.run).and(after.count.to_be_bytes());
        key.and(place.as_ref().map(crate::codec::encode).unwrap_or_default())
    }
}

/// A message that waits for an earlier one.
#[derive(Serialize, Deserialize)]
struct Early {
    sender: PersonId,
    after: Number,
    place: Place,
    witnesses: Vec<[u8; 4]>,
}

fn fetch(
    records: &Records,
    now: Instant,
    (keyring, archive): (&mut Keyring, &Archive),
    (epoch, position, number): Place,
) -> Option<(Known, Sealed)> {
    keyring.get(records, now, epoch).zip(archive.get(records, epoch, position, number))
}
