//! Reads again what an earlier release has kept without understanding it.
//!
//! Mail can bring a release the messages of a later one. It shelves those that it can't open, passes over
//! extensions that it does not know, and counts both as given. Nobody sends them again, so each upgrade looks for them.

use std::collections::{BTreeMap, BTreeSet};

use super::{archive, bygones, held_pins, log::Reader, marks, sealed::Shelved, twins::Place};
use crate::{
    api::{Event, Extension, Happening, Message, Slice},
    epochs::keyring,
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
    tuning,
};

/// The last kind of extension that every release with mail knows.
const LAST_COMMON_KIND: u16 = 10;

/// Goes through the archive and the log once. It is today's code, so it runs after the last migration.
pub fn after_upgrade(records: &mut Records) {
    for group in records.groups_in(Table::Pin) {
        held_pins::list_after_upgrade(records, group);
    }
    let mut shelved = Shelves::default();
    for group in records.groups_in(Table::Message) {
        shelved.try_all(records, group);
    }
    let mut slice = Slice { after: 0, until: records.last_cursor() };
    while slice.after < slice.until {
        let (events, until) = Reader::new(records).start_of(slice);
        events.iter().for_each(|event| _ = reread(records, &mut shelved, event));
        slice.after = until;
    }
    for (group, places) in shelved.opened {
        records.put(&key(group), &Vec::from_iter(places));
    }
}

/// The group's messages that only the upgrade has opened, each with whether the log has it.
pub(super) fn take_opened(records: &mut Records, group: GroupId) -> Vec<(Place, bool)> {
    records.get(&key(group)).inspect(|_| records.delete(&key(group))).unwrap_or_default()
}

/// What has become of the messages that were shelved unopened.
#[derive(Default)]
struct Shelves {
    /// Those that open now, and whether the log has each: it may have had its turn under a release in between.
    opened: BTreeMap<GroupId, BTreeMap<Place, bool>>,
    /// Their senders, and whether all of each one's do.
    senders: BTreeMap<(GroupId, PersonId), bool>,
}

impl Shelves {
    fn try_all(&mut self, records: &Records, group: GroupId) {
        for place in unopened(records, group) {
            let Some((epoch, key)) = keyring::load(records, group, place.0) else { continue };
            let opens = archive::body_at(records, group, place, &key).is_some();
            let sender = epoch.roster[usize::from(place.1)];
            *self.senders.entry((group, sender)).or_insert(true) &= opens;
            if opens {
                self.opened.entry(group).or_default().insert(place, false);
            }
        }
    }
}

fn unopened(records: &Records, group: GroupId) -> BTreeSet<Place> {
    let all = Key::of(Table::Message, group);
    let page = |from: Key| {
        let rows =
            Vec::from_iter(records.scan_named::<Shelved>(&all, &from, tuning::ROWS_PER_VISIT));
        Some((all.clone().and(&rows.last()?.0).and([0]), rows))
    };
    let rows = std::iter::successors(page(all.clone()), |(next, _)| page(next.clone()));
    let rows = rows.flat_map(|(_, rows)| rows).filter(|(_, it)| it.is_unopened());
    rows.filter_map(|(name, _)| archive::place_of(&name)).collect()
}

fn reread(records: &mut Records, shelved: &mut Shelves, event: &Event) -> Option<()> {
    let group = event.group;
    if let Happening::Unreadable(sender) = event.what
        && shelved.senders.get(&(group, sender)) == Some(&true)
    {
        records.unlog(event.cursor);
    }
    let message = event.what.message()?;
    let is_later =
        |it: &Extension| !matches!(it, Extension::Unknown(_)) && it.part().kind > LAST_COMMON_KIND;
    let may_be_unheeded = message.extensions.iter().any(is_later);
    (may_be_unheeded || shelved.opened.contains_key(&group)).then_some(())?;
    let place = Reader::new(records).place_of(event.cursor)?;
    if let Some(is_logged) = shelved.opened.get_mut(&group).and_then(|it| it.get_mut(&place)) {
        *is_logged = true;
    }
    let deleted = || bygones::deleted(records, group, (message.sender, place.2.run));
    if may_be_unheeded && !deleted().contains(place.2.count) {
        let after_removal = marks::has(records, group, message.sender, place.2);
        // It came when it was logged.
        let now = records.unix_s;
        records.unix_s = event.at_unix_s.or(now);
        super::heed(records, group, &Message { after_removal, ..message.clone() }, place);
        records.unix_s = now;
    }
    Some(())
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Inbox, group).and("reopened")
}
