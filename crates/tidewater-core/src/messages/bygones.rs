//! How far the reader had come in a group that has been deleted.
//!
//! A message is erased once all its readers have had it. If they are invited again, its followers must
//! not wait for it, and one that members still hold must not be shown again. So the last count that was shown of each run outlasts the group, under a hash.

use super::inbox::Progress;
use crate::{
    codec,
    ids::{GroupId, Number, PersonId, Run},
    records::{Key, Records, Table},
    tuning,
};

/// The group is about to be erased.
pub fn keep(records: &mut Records, group: GroupId) {
    let (shown, most) = (Key::of(Table::Shown, group), tuning::MOST_BYGONE_RUNS);
    let mut room = most.saturating_sub(records.scan::<u32>(&all(group), most).len());
    for (name, progress) in records.scan_named::<Progress>(&shown, &shown, most) {
        let Some(((sender, run), last)) = codec::decode(&name).zip(progress.last_shown()) else {
            continue;
        };
        let key = key(group, PersonId(sender), run);
        let before: Option<u32> = records.get(&key);
        if before < Some(last) && (before.is_some() || room > 0) {
            room -= usize::from(before.is_none());
            records.put(&key, &last);
        }
    }
}

/// Whether anything had been shown in this group before it was erased.
pub fn has_any(records: &Records, group: GroupId) -> bool {
    !records.scan::<u32>(&all(group), 1).is_empty()
}

/// Whether this message had had its turn by then.
pub fn has(records: &Records, group: GroupId, sender: PersonId, number: Number) -> bool {
    records.get(&key(group, sender, number.run)) >= Some(number.count)
}

fn all(group: GroupId) -> Key {
    Key::own(Table::Shown).and(group.0)
}

fn key(group: GroupId, sender: PersonId, run: Run) -> Key {
    let name: [u8; 12] = codec::hash("bygone run", &(group, sender, run));
    all(group).and(name)
}
