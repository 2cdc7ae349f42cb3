//! Noticing a sender who has signed two different messages under one number: *twins*.
//!
//! A reader is shown only the first that it gets, so such a sender could tell two people different
//! things. But the [archive](super::archive) keeps both and its tallies cover what they say, so
//! anti-entropy brings both to every reader. Each goes by the sender's two signatures alone.
//!
//! An honest node never signs twins. It draws a new run at each start, and a message that it seals
//! again after a restore has the same body.

use std::collections::{BTreeMap, BTreeSet};

use super::sealed::Sealed;
use crate::{
    api::{self, Happening, MAX_MEMBERS},
    epochs::{header::EpochTag, keyring::Known},
    ids::{GroupId, Number, PersonId},
    ledger::book::LedgerStore,
    records::{Key, Records, Table},
};

/// Where a message is in the archive.
pub type Place = (EpochTag, u16, Number);

/// One group's watch for twins.
pub struct Twins {
    group: GroupId,
    two_faced: BTreeSet<PersonId>,
    /// Each sender's last message to be shown. It only spares writes, so it may be forgotten.
    last_shown: BTreeMap<PersonId, Place>,
}

impl Twins {
    /// Reads the group's two-faced senders from the disk.
    pub fn load(group: GroupId, records: &Records) -> Twins {
        let two_faced = records.scan(&Key::of(Table::TwoFaced, group), usize::MAX);
        Twins { group, two_faced: two_faced.into_iter().collect(), last_shown: BTreeMap::new() }
    }

    /// Those who are known to have signed twins.
    pub fn two_faced(&self) -> impl Iterator<Item = PersonId> + '_ {
        self.two_faced.iter().copied()
    }

    /// Notes where a message that is shown lies, since its twin may come under another epoch. Only
    /// the first of an unbroken row under one epoch is written down.
    pub fn on_shown(&mut self, records: &mut Records, sender: PersonId, place: Place) {
        let (epoch, position, number) = place;
        if self.last_shown.len() > MAX_MEMBERS {
            self.last_shown.clear();
        }
        let before = Number { count: number.count.wrapping_sub(1), ..number };
        let last = self.last_shown.insert(sender, place);
        if number.count == 0 || last != Some((epoch, position, before)) {
            records.put(&self.row_key(sender, number), &(epoch, position));
        }
    }

    /// A message is being erased.
    pub fn forget(
        &self,
        records: &mut Records,
        sender: PersonId,
        (epoch, position, number): Place,
    ) {
        if records.get(&self.row_key(sender, number)) == Some((epoch, position)) {
            records.delete(&self.row_key(sender, number));
        }
    }

    /// Where the message lies that was shown under this number.
    pub fn shown_at(&self, records: &Records, sender: PersonId, number: Number) -> Option<Place> {
        let row =
            records.scan_from(&self.run_key(sender, number), &self.row_key(sender, number), 1);
        row.first().map(|&(epoch, position)| (epoch, position, number))
    }

    /// The highest count up to this number's whose message `is_here`. A row expires as a whole, and takes its start with it.
    pub fn last_kept(
        &self,
        records: &Records,
        (sender, number): (PersonId, Number),
        is_here: impl Fn(Place) -> bool,
    ) -> Option<u32> {
        let (run, from) = (self.run_key(sender, number), self.row_key(sender, number));
        let (name, (epoch, position)) = records.scan_named(&run, &from, 1).next()?;
        let is_here = |count| is_here((epoch, position, Number { count, ..number }));
        if is_here(number.count) {
            return Some(number.count);
        }
        let (mut kept, mut gone) = (!u32::from_be_bytes(*name.first_chunk()?), number.count);
        while gone - kept > 1 {
            let middle = kept.midpoint(gone);
            *(if is_here(middle) { &mut kept } else { &mut gone }) = middle;
        }
        Some(kept).filter(|&it| is_here(it))
    }

    /// Looks at two messages that one sender signed under one number. If they say different
    /// things the client is told, once for each sender.
    pub fn compare(
        &mut self,
        records: &mut Records,
        book: &LedgerStore,
        sender: PersonId,
        pair: [(&Known, &Sealed); 2],
    ) {
        let bodies = pair.map(|(known, sealed)| sealed.open(known.own_key()?));
        if bodies[0] != bodies[1] && self.two_faced.insert(sender) {
            records.put(&Key::of(Table::TwoFaced, self.group).and(sender.0), &sender);
            // The event would outlive them.
            let may_quote = pair.iter().all(|(known, _)| known.epoch.header.keep_s.is_none());
            let quoted = bodies.into_iter().flatten().filter(|_| may_quote);
            let contents = quoted.map(|body| body.content).collect();
            // Or a removed member could be quoted, unmarked, once for each name that it makes up.
            if book.seats().get(sender).is_some() {
                records.emit(self.group, Happening::Twins(api::Twins { sender, contents }));
            }
        }
    }

    fn run_key(&self, sender: PersonId, number: Number) -> Key {
        Key::of(Table::ShownUnder, self.group).and(sender.0).and(number.run)
    }

    /// Highest first, so that a scan from a number finds the start of its row.
    fn row_key(&self, sender: PersonId, number: Number) -> Key {
        self.run_key(sender, number).and((!number.count).to_be_bytes())
    }
}
