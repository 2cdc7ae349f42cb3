//! Messages that are marked `after_removal` only for lack of a member's word.
//!
//! They came from a leaver, or from someone else who could not say that they were in time. So they are
//! asked for again, of a few members in each run, as if this node lacked them. One that comes with that
//! word is judged as it would have been had that member brought it first.

use std::collections::BTreeSet;

use super::{
    archive::{self, Archive},
    inbox::{Desk, Letter},
    marked,
    sealed::Sealed,
    tally::Held,
    twins::Place,
};
use crate::{
    epochs::header::EpochTag,
    ids::{GroupId, PersonId},
    ranges::Ranges,
    records::{Key, Records, Table},
    tuning,
};

/// The cursor of a message's event, and the generation of the seat that it was written in.
type Row = (u64, u32);

/// Those of one group.
pub struct Appeals {
    group: GroupId,
    may_have_any: bool,
    /// The members who have been asked about the first since the last was noted, and about them all.
    begun: BTreeSet<PersonId>,
    heard: BTreeSet<PersonId>,
    /// Whether one has been noted since this was last taken.
    pub has_new: bool,
}

impl Appeals {
    pub fn load(group: GroupId, records: &Records) -> Appeals {
        let may_have_any = !records.scan::<Row>(&all_key(group), 1).is_empty();
        Appeals {
            group,
            may_have_any,
            begun: BTreeSet::new(),
            heard: BTreeSet::new(),
            has_new: false,
        }
    }

    /// The last event has brought one.
    pub fn note(&mut self, records: &mut Records, Letter { sealed, .. }: &Letter) {
        let row: Row = (records.last_cursor(), sealed.envelope.generation);
        records.put(&key(self.group, sealed.envelope.place()), &row);
        (self.may_have_any, self.has_new) = (true, true);
        (self.begun, self.heard) = Default::default();
    }

    /// Whether to ask this member.
    pub fn awaits(&self, member: PersonId) -> bool {
        self.may_have_any
            && self.heard.len() < tuning::MOST_APPEALED_TO
            && !self.heard.contains(&member)
    }

    /// This member is asked from the first on.
    pub fn on_begun(&mut self, member: PersonId) {
        self.begun.insert(member);
    }

    /// There is no more to ask this member.
    pub fn on_heard(&mut self, records: &Records, member: PersonId) {
        self.heard.extend(self.begun.take(&member));
        self.may_have_any = !records.scan::<Row>(&all_key(self.group), 1).is_empty();
    }

    /// The next few after a place, all of one shelf.
    pub fn page(&self, records: &Records, after: Option<Place>) -> Vec<Place> {
        let all = all_key(self.group);
        let first = after.map_or(all.clone(), |it| key(self.group, it).past());
        let rows = records.scan_named::<Row>(&all, &first, tuning::APPEALS_AT_ONCE);
        let mut page = Vec::from_iter(rows.filter_map(|(name, _)| archive::place_of(&name)));
        let shelf = page.first().map(|it| it.0);
        page.retain(|it| Some(it.0) == shelf);
        page
    }

    /// Takes the mark off one, if a member other than its sender has given this copy with its word.
    pub fn on_copy(&self, desk: &mut Desk, giver: PersonId, copy: &Sealed) -> Option<()> {
        let place = copy.envelope.place();
        let (cursor, generation): Row = desk.records.get(&key(self.group, place))?;
        let mut letter = desk.fetch(place)?;
        let (sender, is_same) = (letter.sender(), letter.sealed.ciphertext() == copy.ciphertext());
        (copy.is_in_time && is_same && sender != giver).then_some(())?;
        let word = (true, &letter.known.epoch.roster[..]);
        marked::judge(desk.records, &desk.keys.book, (sender, generation), word, cursor)?;
        marked::forget(desk.records, self.group, (sender, place.0), cursor);
        // One that was offered ahead has yet to be shown, and others may fetch it from here.
        letter.sealed.is_in_time = true;
        desk.archive.rewrite(desk.records, &letter);
        Some(())
    }
}

/// What is on a page's shelf, but for that page.
pub fn held_beside(
    archive: &Archive,
    records: &Records,
    epoch: EpochTag,
    page: &[Place],
) -> Vec<Held> {
    let mut held = archive.held(records, epoch);
    for Held { sender, run, counts } in &mut held {
        let (mut asked, mut rest) = (Ranges::default(), Ranges::default());
        let of_run = page.iter().filter(|it| (it.1, it.2.run) == (*sender, *run));
        of_run.for_each(|it| _ = asked.insert(it.2.count));
        if asked.pieces() > 0 {
            counts.without(&asked).for_each(|count| _ = rest.insert(count));
            *counts = rest;
        }
    }
    held
}

/// A message has lost its mark.
pub(super) fn forget(records: &mut Records, group: GroupId, place: Place) {
    records.delete(&key(group, place));
}

/// A shelf has expired.
pub(super) fn forget_shelf(records: &mut Records, group: GroupId, epoch: EpochTag) {
    let shelf = all_key(group).and(epoch.key());
    if !records.scan::<Row>(&shelf, 1).is_empty() {
        records.erase_all(&shelf);
    }
}

fn all_key(group: GroupId) -> Key {
    Key::of(Table::Marked, group).and("appeal")
}

pub(super) fn key(group: GroupId, place: Place) -> Key {
    archive::name_under(all_key(group), place)
}
