//! Shows each sender's messages once, in the order sent, whatever order they come in.

use serde::{Deserialize, Serialize};

use super::{archive::Archive, sealed::Sealed};
use crate::{
    api::{Happening, Message},
    epochs::{
        header::EpochTag,
        keyring::{Keyring, Known},
    },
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
}

/// One group's inbox.
pub struct Inbox {
    group: GroupId,
    me: PersonId,
    counts: Counts,
}

impl Inbox {
    /// Loads it.
    pub fn load(group: GroupId, me: PersonId, records: &Records) -> Inbox {
        Inbox { group, me, counts: records.get(&Key::of(Table::Inbox, group)).unwrap_or_default() }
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
        let after = known.epoch.roster.position(self.me).and_then(|me| envelope.after_for(me));
        if let Some(after) = after.filter(|n| !self.shown(records, sender, n.run).contains(n.count))
        {
            let place = (envelope.epoch, envelope.sender, envelope.number);
            records.put(&self.early_key(sender, after, Some(place)), &place);
            self.counts.early += 1;
        } else {
            let mut ready = vec![(known, sealed)];
            while let Some((known, sealed)) = ready.pop() {
                self.show(records, book, &known, &sealed);
                for (epoch, position, number) in
                    self.take_early(records, sender, sealed.envelope.number)
                {
                    let next = archive.get(records, epoch, position, number);
                    ready.extend(keyring.get(records, now, epoch).zip(next));
                }
            }
        }
        records.put(&Key::of(Table::Inbox, self.group), &self.counts);
    }

    fn show(&mut self, records: &mut Records, book: &Book, known: &Known, sealed: &Sealed) {
        let (sender, number) =
            (known.epoch.roster[usize::from(sealed.envelope.sender)], sealed.envelope.number);
        // A restored sender may seal one message under a second epoch.
        if !self.mark_shown(records, sender, number) {
            return;
        }
        // One that its sender signed and nobody can open must not hold up the rest.
        let Some(body) = known.own_key().and_then(|key| sealed.open(key)) else { return };
        let clock = body.clock.min(self.counts.clock + tuning::MOST_CLOCK_LEAP);
        self.counts.clock = self.counts.clock.max(clock);
        let message = Message {
            id: body.id(self.group, sender, number),
            sender,
            epoch: Some(known.epoch.id),
            content: body.content,
            clock,
            sent_at_unix_s: body.sent_at_unix_s,
            after_removal: sender != self.me && book.is_after_removal(sender, number),
        };
        let what = if sender == self.me {
            Happening::Accepted(message)
        } else {
            Happening::Shown(message)
        };
        records.emit(self.group, what);
    }

    fn mark_shown(&self, records: &mut Records, sender: PersonId, number: Number) -> bool {
        let mut counts = self.shown(records, sender, number.run);
        let is_new = counts.insert(number.count);
        if is_new {
            records.put(&self.shown_key(sender).and(number.run), &(number.run, counts));
        }
        is_new
    }

    fn take_early(&mut self, records: &mut Records, sender: PersonId, after: Number) -> Vec<Place> {
        if self.counts.early == 0 {
            return Vec::new();
        }
        let places: Vec<Place> = records.scan(&self.early_key(sender, after, None), usize::MAX);
        places
            .iter()
            .for_each(|&place| records.delete(&self.early_key(sender, after, Some(place))));
        self.counts.early = self.counts.early.saturating_sub(places.len() as u64);
        places
    }

    fn shown_key(&self, sender: PersonId) -> Key {
        Key::of(Table::Shown, self.group).and(sender.0)
    }

    fn early_key(&self, sender: PersonId, after: Number, place: Option<Place>) -> Key {
        let key = Key::of(Table::Early, self.group)
            .and(sender.0)
            .and(after.run)
            .and(after.count.to_be_bytes());
        key.and(place.as_ref().map(crate::codec::encode).unwrap_or_default())
    }
}

/// Where a message is in the archive.
type Place = (EpochTag, u16, Number);
