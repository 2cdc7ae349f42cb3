//! Turns the marks on messages that expire into [places](PlacedMarks) for a settings backup, and back.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{
    api::{Pick, Shortlist, Sieve},
    codec,
    group::files::handovers::id_at,
    ids::{GroupId, MessageId},
    messages::{activities, log, search, twins::Place},
    records::{Key, Records, Table},
    settings_backup::{Mark, Marks, SettingsBackup},
    tuning,
};

/// Marks in groups whose messages expire end a copy. A text can be guessed against its ID, and a backup holder's copy
/// outlasts it. Its place says nothing once it is gone.
pub type PlacedMarks = BTreeMap<GroupId, BTreeMap<Place, Mark>>;

/// What a mark is on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Marked {
    Entry(MessageId),
    At(Place),
}

/// The latest of some marks, as far as a copy of a settings backup has room left.
pub fn fit(own: &SettingsBackup, mut all: Vec<(Mark, GroupId, Marked)>) -> (Marks, PlacedMarks) {
    let (mut marks, mut placed) = (Marks::new(), PlacedMarks::new());
    let mut bytes = codec::encode(own).len() + size_of::<u64>();
    all.sort_unstable();
    for it @ (mark, group, what) in all.into_iter().rev() {
        bytes += codec::encode(&it).len();
        match what {
            _ if bytes > tuning::MOST_SETTINGS_BACKUP_BYTES => break,
            Marked::Entry(entry) => marks.entry(group).or_default().insert(entry, mark),
            Marked::At(place) => placed.entry(group).or_default().insert(place, mark),
        };
    }
    (marks, placed)
}

/// Keeps those that a backup holder has handed back. Their messages may have yet to come.
pub fn keep(records: &mut Records, placed: PlacedMarks) {
    for (group, marks) in placed {
        let mut all = returned(records, group);
        for (place, mark) in marks {
            all.entry(place).and_modify(|it| *it = mark.max(*it)).or_insert(mark);
        }
        records.put(&key(group), &all);
    }
}

/// Whether any have been.
pub fn has_any(records: &Records, group: GroupId) -> bool {
    records.has(&key(group))
}

/// The user's last word on each entry that is here.
pub fn words(records: &Records, group: GroupId) -> BTreeMap<MessageId, Mark> {
    let mut words = activities::words(records, group);
    for (place, mark) in returned(records, group) {
        if let Some(entry) = id_at(records, group, place) {
            words.entry(entry).and_modify(|it| *it = mark.max(*it)).or_insert(mark);
        }
    }
    words
}

/// The same by place, with those whose messages have not come back. One that has yet to be sealed has no place.
pub fn all(records: &mut Records, group: GroupId) -> BTreeMap<Place, Mark> {
    let (words, mut all) = (words(records, group), returned(records, group));
    let pick = Pick::Entries(words.keys().copied().collect());
    let sieve = Sieve { groups: Some([group].into()), pick };
    let mut list = Shortlist { is_end: words.is_empty(), ..Shortlist::default() };
    while !list.is_end {
        list = search::shortlist(records, &sieve, list.until);
        let mut log = log::Reader::new(records);
        for event in list.slices.iter().flat_map(|&it| search::read(records, &sieve, it)) {
            let mark = event.entry().and_then(|it| words.get(&it).copied());
            all.extend(log.place_of(event.cursor).zip(mark));
        }
    }
    all
}

fn returned(records: &Records, group: GroupId) -> BTreeMap<Place, Mark> {
    records.get(&key(group)).unwrap_or_default()
}

fn key(group: GroupId) -> Key {
    Key::of(Table::PlacedMarks, group)
}
