//! The messages that have come before an earlier one from their sender.
//!
//! Each waits on disk under the number that it lacks, for as long as that takes. But the missing
//! one may have died with its holders, so the reader is kept waiting only for a while: then the
//! sender's messages that are here fall *due*, and the inbox offers them ahead.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::twins::Place;
use crate::{
    codec,
    ids::{GroupId, Number, PersonId},
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// A message that waits for an earlier one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Early {
    /// The message's sender.
    pub sender: PersonId,
    /// The number of the earlier message.
    pub missing: Number,
    /// Its steady wall clock and its logical one, which put those on either side of a gap in order.
    pub clocks: (u64, u64),
    /// Where the message is in the archive.
    pub place: Place,
}

/// One group's early messages.
pub struct Waiting {
    group: GroupId,
    /// How many have not been offered to the reader.
    withheld: u64,
    /// Whether any is filed. Mostly none is, and then no message has to look for its followers.
    has_any: bool,
    /// When each sender's fall due.
    due_at: BTreeMap<PersonId, Instant>,
    /// By how much that is brought forward.
    pub haste: Duration,
}

impl Waiting {
    /// What is withheld on the disk has waited already, and may be urgent.
    pub fn load(group: GroupId, records: &Records, now: Instant) -> Waiting {
        let all = Key::of(Table::Withheld, group);
        let next = |from: &Key| Some(records.scan_from::<Early>(&all, from, 1).pop()?.sender);
        let after = |sender: &PersonId| next(&all.clone().and(sender.0).past());
        let senders = std::iter::successors(next(&all), after);
        let due_at = senders.map(|sender| (sender, now + tuning::URGENT_GAP_PATIENCE)).collect();
        let withheld = records.get(&Waiting::count_key(group)).unwrap_or(0);
        let has_any = Waiting::is_any_filed(group, records);
        Waiting { group, withheld, has_any, due_at, haste: Duration::ZERO }
    }

    /// How many the reader has not been offered.
    pub fn withheld(&self) -> u64 {
        self.withheld
    }

    /// When the next message is to be offered ahead of its turn.
    pub fn deadline(&self) -> Option<Instant> {
        let first = self.due_at.values().min()?;
        Some(Instant(first.0.saturating_sub(self.haste.as_micros() as u64)))
    }

    /// Files a message under the one that it lacks.
    pub fn add(&mut self, records: &mut Records, early: &Early) {
        self.has_any = true;
        records.put(&self.early_key(early), early);
        records.put(&dated_key(self.all_dated(early.sender), early), early);
    }

    /// The one of a sender's that is dated first.
    pub fn first(&self, records: &Records, sender: PersonId) -> Option<Early> {
        records.scan(&self.all_dated(sender), 1).pop()
    }

    /// Takes one out, to be looked at again.
    pub fn remove(&mut self, records: &mut Records, early: &Early) {
        records.delete(&self.early_key(early));
        records.delete(&dated_key(self.all_dated(early.sender), early));
        self.release(records, early);
    }

    /// Keeps it from the reader until then at the latest.
    pub fn withhold(&mut self, records: &mut Records, early: &Early, until: Instant) {
        let due_at = self.due_at.entry(early.sender).or_insert(until);
        *due_at = until.min(*due_at);
        if records.get::<Early>(&self.withheld_key(early)).is_none() {
            records.put(&self.withheld_key(early), early);
            self.withheld += 1;
            records.put(&Waiting::count_key(self.group), &self.withheld);
        }
    }

    /// Takes out the `most` first messages that lack this one, to be looked at again.
    pub fn take_followers(
        &mut self,
        records: &mut Records,
        sender: PersonId,
        number: Number,
        most: usize,
    ) -> Vec<Place> {
        let mut followers = self.followers(records, sender, number);
        followers.truncate(most);
        followers.iter().for_each(|early| self.remove(records, early));
        self.has_any &= followers.is_empty() || Waiting::is_any_filed(self.group, records);
        followers.iter().map(|early| early.place).collect()
    }

    /// The messages that lack this one.
    pub fn followers(&self, records: &Records, sender: PersonId, number: Number) -> Vec<Early> {
        let scan = || records.scan(&self.missing_key(sender, number), tuning::MOST_FOLLOWERS);
        if self.has_any { scan() } else { Vec::new() }
    }

    /// Whether some message lacks this one, or a later one of its run.
    pub fn lacks_from(&self, records: &Records, sender: PersonId, number: Number) -> bool {
        let run = Key::of(Table::Early, self.group).and(sender.0).and(number.run);
        self.has_any
            && !records.scan_from::<Early>(&run, &self.missing_key(sender, number), 1).is_empty()
    }

    /// The next message that has been withheld for long enough. It stays filed.
    pub fn next_due(&mut self, records: &mut Records, now: Instant) -> Option<Place> {
        while let Some((&sender, _)) = self.due_at.iter().find(|&(_, &at)| at <= now + self.haste) {
            if let Some(early) = self.first_withheld(records, sender) {
                self.release(records, &early);
                return Some(early.place);
            }
            self.due_at.remove(&sender);
        }
        None
    }

    /// Where a sender's last message is that is withheld, and its number. If they are too many to go
    /// through, that is one that no message has, and that lies after them all in that run.
    pub fn last_withheld(&self, records: &Records, sender: PersonId) -> Option<(Place, Number)> {
        self.due_at.get(&sender)?;
        let all = Key::of(Table::Withheld, self.group).and(sender.0);
        let page: Vec<Early> = records.scan(&all, tuning::ROWS_PER_VISIT);
        let place @ (_, _, number) = page.last()?.place;
        let is_all = page.len() < tuning::ROWS_PER_VISIT;
        Some((place, if is_all { number } else { Number { count: u32::MAX, ..number } }))
    }

    /// Withholds a message no longer, and says whether it did.
    pub fn release(&mut self, records: &mut Records, early: &Early) -> bool {
        let key = self.withheld_key(early);
        let was_withheld = records.get::<Early>(&key).is_some();
        if was_withheld {
            records.delete(&key);
            self.withheld = self.withheld.saturating_sub(1);
            records.put(&Waiting::count_key(self.group), &self.withheld);
            // Or the sender's next gap would have only what is left of this one's time.
            if self.first_withheld(records, early.sender).is_none() {
                self.due_at.remove(&early.sender);
            }
        }
        was_withheld
    }

    fn first_withheld(&self, records: &Records, sender: PersonId) -> Option<Early> {
        records.scan(&Key::of(Table::Withheld, self.group).and(sender.0), 1).pop()
    }

    fn is_any_filed(group: GroupId, records: &Records) -> bool {
        !records.scan::<Early>(&Key::of(Table::Early, group), 1).is_empty()
    }

    fn count_key(group: GroupId) -> Key {
        Key::of(Table::Inbox, group).and("withheld")
    }

    fn missing_key(&self, sender: PersonId, missing: Number) -> Key {
        let senders = Key::of(Table::Early, self.group).and(sender.0);
        senders.and(missing.run).and(missing.count.to_be_bytes())
    }

    fn early_key(&self, early: &Early) -> Key {
        self.missing_key(early.sender, early.missing).and(codec::encode(&early.place))
    }

    fn withheld_key(&self, early: &Early) -> Key {
        dated_key(Key::of(Table::Withheld, self.group).and(early.sender.0), early)
    }

    fn all_dated(&self, sender: PersonId) -> Key {
        Key::of(Table::Inbox, self.group).and("early").and(sender.0)
    }
}

fn dated_key(senders: Key, Early { clocks, place, .. }: &Early) -> Key {
    senders.and(clocks.0.to_be_bytes()).and(clocks.1.to_be_bytes()).and(codec::encode(place))
}
