//! The keys of handovers that members have given to the replacements of lost devices.

use crate::{
    api::{Extension, Part, SpareKey},
    ids::{GroupId, MessageId},
    records::{Key, Records, Table},
};

/// Takes in one that has been sealed and is not marked.
pub fn note(records: &mut Records, group: GroupId, spare: &SpareKey) {
    if !has(records, group, spare) {
        records.put(&key(group, spare), &Extension::SpareKey(spare.clone()).part());
    }
}

/// Takes in one from a former member, and says whether it is the first. A member's comes before it.
pub fn note_bequest(records: &mut Records, group: GroupId, spare: &SpareKey) -> bool {
    let is_first = !records.has_any(&key(group, spare));
    if is_first {
        records.put(&key(group, spare).and("bequest"), &Extension::SpareKey(spare.clone()).part());
    }
    is_first
}

/// A handover has expired.
pub fn forget_all_of(records: &mut Records, group: GroupId, handover: MessageId) {
    records.erase_all(&Key::of(Table::SpareKey, group).and(handover.0));
}

/// Its message has expired.
pub fn forget(records: &mut Records, group: GroupId, spare: &SpareKey) {
    records.erase_all(&key(group, spare));
}

/// The group's spare keys.
pub fn all(records: &Records, group: GroupId) -> Vec<SpareKey> {
    let parts: Vec<Part> = records.scan(&Key::of(Table::SpareKey, group), usize::MAX);
    parts.iter().filter_map(|it| SpareKey::from_bytes(&it.bytes)).collect()
}

/// Whether this spare key is on the disk.
pub fn has(records: &Records, group: GroupId, spare: &SpareKey) -> bool {
    records.has(&key(group, spare))
}

fn key(group: GroupId, spare: &SpareKey) -> Key {
    Key::of(Table::SpareKey, group).and(spare.of.0).and(spare.to.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{codec, disk::tests::Rows, ids::PersonId};

    #[test]
    fn a_key_is_heeded_however_many_others_the_group_has() {
        let (mut records, group) = (Records::new(Box::new(Rows::default()), 0), GroupId([1; _]));
        for number in 0..300u32 {
            let (of, to) = (MessageId(codec::hash("", &number)), PersonId([2; _]));
            note(&mut records, group, &SpareKey { of, to, key: None });
        }
        assert_eq!(all(&records, group).len(), 300);
    }
}
