//! Those whose mail has been read: how far their serials have come, and what they last said they had.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    api::MAX_MEMBERS,
    codec,
    files::{catalogue::Entry, vault},
    group::files::ranks,
    identity::CardTag,
    ids::{GroupId, PersonId, UpdateId},
    mail::{
        inventory::{Inventory, Print, Stock},
        letter::Letterhead,
    },
    messages::{archive::Archive, twins::Place},
    records::{Key, Records, Table},
    tuning,
};

/// Someone whose inventory is kept.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Correspondent {
    pub person: PersonId,
    /// The join that they spoke under.
    pub seat: Option<UpdateId>,
    pub serial: u64,
    /// Their inventory's.
    pub state: Print,
    pub came_unix_s: u64,
}

impl Correspondent {
    /// By how much their wall clock is ahead of this node's, at least. A serial is no less than that clock.
    pub fn lead_s(&self) -> u64 {
        self.serial.saturating_sub(self.came_unix_s)
    }
}

/// All of them, the latest first.
pub fn all(records: &Records, group: GroupId) -> Vec<Correspondent> {
    records.get(&Key::of(Table::Correspondents, group)).unwrap_or_default()
}

pub fn inventory_of(records: &Records, group: GroupId, person: PersonId) -> Option<Inventory> {
    records.get(&inventory_key(group, person))
}

/// Keeps an inventory in place of its writer's last.
pub fn keep(records: &mut Records, unix_s: u64, head: &Letterhead, inventory: &Inventory) {
    let &Letterhead { group, writer: person, seat, serial, .. } = head;
    let mut all = all(records, group);
    all.retain(|it| it.person != person);
    all.insert(
        0,
        Correspondent { person, seat, serial, state: inventory.state, came_unix_s: unix_s },
    );
    for stalest in all.split_off(all.len().min(tuning::MOST_CORRESPONDENTS)) {
        retire(records, group, stalest.person);
    }
    records.put(&Key::of(Table::Correspondents, group), &all);
    records.put(&inventory_key(group, person), inventory);
}

/// Mail is no longer planned by this person's inventory. A short one stays, for what it shows to have reached them.
fn retire(records: &mut Records, group: GroupId, person: PersonId) {
    let mut retired = retired(records, group);
    let is_short = |it: Inventory| codec::encode(&it).len() <= tuning::MOST_RETIRED_INVENTORY_BYTES;
    retired.retain(|&it| it != person);
    if inventory_of(records, group, person).is_some_and(is_short) {
        retired.insert(0, person);
    } else {
        records.delete(&inventory_key(group, person));
    }
    let current = all(records, group);
    for oldest in retired.split_off(retired.len().min(MAX_MEMBERS)) {
        if current.iter().all(|it| it.person != oldest) {
            records.delete(&inventory_key(group, oldest));
        }
    }
    records.put(&retired_key(group), &retired);
}

/// Those whose inventories have been retired, the latest first. Some have written another since.
fn retired(records: &Records, group: GroupId) -> Vec<PersonId> {
    records.get(&retired_key(group)).unwrap_or_default()
}

/// Whether an inventory shows that its writer has a message which is in this archive.
pub fn shows(records: &Records, archive: &Archive, inventory: &Inventory, place: Place) -> bool {
    let shelf = || archive.shelf(records, place.0).map(|it| Stock::new(it.epoch, it.tally));
    match inventory.held.contains_key(&place.0) {
        true => inventory.names(place),
        false => shelf().is_some_and(|it| inventory.matches(&it) == Some(true)),
    }
}

/// Those whose inventories do.
pub fn reached(
    records: &Records,
    group: GroupId,
    archive: &Archive,
    place: Place,
) -> Vec<PersonId> {
    let has_it = |&person: &PersonId| {
        inventory_of(records, group, person).is_some_and(|it| shows(records, archive, &it, place))
    };
    let current = all(records, group).into_iter().map(|it| it.person);
    BTreeSet::from_iter(current.chain(retired(records, group))).into_iter().filter(has_it).collect()
}

/// Whether someone's inventory shows that they have a file: it has the message, and does not ask for that.
pub fn has_file(records: &Records, archive: &Archive, person: PersonId, file: &Entry) -> bool {
    vault::is_small(&file.label)
        && inventory_of(records, file.label.group, person).is_some_and(|it| {
            it.files.len() < tuning::FILES_LISTED
                && !it.files.contains(&file.label.id())
                && ranks::places(file).any(|place| shows(records, archive, &it, place))
        })
}

/// What a writer says on its own word, and so must not be taken to say again by a replay.
#[derive(Clone, Copy)]
pub enum Word {
    Ledger,
    Head,
    Inventory,
}

/// For a writer's latest disks, the serial of the last letter that counted for each [`Word`].
pub type Serials = Vec<(CardTag, [u64; 3])>;

impl Word {
    /// Whether this letter is later than any of that disk's that has said it.
    pub fn is_new(self, records: &Records, head: &Letterhead) -> bool {
        let serials: Serials = records.get(&serials_key(head)).unwrap_or_default();
        serials.iter().all(|(card, last)| *card != head.card || last[self as usize] < head.serial)
    }

    /// It has counted.
    pub fn note(self, records: &mut Records, head: &Letterhead) {
        let mut serials: Serials = records.get(&serials_key(head)).unwrap_or_default();
        let known = serials.extract_if(.., |it| it.0 == head.card).next();
        let (_, mut last) = known.unwrap_or_default();
        last[self as usize] = head.serial;
        serials.truncate(tuning::CARDS_REMEMBERED - 1);
        serials.insert(0, (head.card, last));
        records.put(&serials_key(head), &serials);
    }
}

fn serials_key(head: &Letterhead) -> Key {
    Key::of(Table::Correspondents, head.group).and(head.writer.0)
}

fn retired_key(group: GroupId) -> Key {
    Key::of(Table::Correspondents, group).and("retired")
}

fn inventory_key(group: GroupId, person: PersonId) -> Key {
    Key::of(Table::Inventory, group).and(person.0)
}
