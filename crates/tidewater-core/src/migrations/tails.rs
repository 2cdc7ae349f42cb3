//! To 17: the removals that left a node alone have a row for each group.

use std::collections::BTreeMap;

use crate::records::{Key, Records, Table};

/// A group, a person and the generation of their seat; and whether the group has yet to hear of it.
type Old = (([u8; 20], [u8; 32], u32), bool);
/// A group, its seats and its updates, a time, and whether it has yet to hear of any.
type New = ([u8; 20], (Vec<([u8; 32], u32)>, Vec<()>), u64, bool);

pub fn list_by_group(records: &mut Records) {
    let key = Key::own(Table::SettingsBackup).and("lone removals");
    if let Some(old) = records.get(&key) {
        records.delete(&key);
        for row in by_group(old) {
            records.put(&Key::own(Table::SettingsBackup).and("tail").and(row.0), &row);
        }
    }
}

/// They were not kept as signed, so no new row has updates.
fn by_group(old: Vec<Old>) -> Vec<New> {
    let mut rows = BTreeMap::<_, New>::new();
    for ((group, person, generation), is_due) in old {
        let row = rows.entry(group).or_insert((group, Default::default(), 0, false));
        row.1.0.push((person, generation));
        row.3 |= is_due;
    }
    rows.into_values().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        codec,
        group::recovery::replay::{Row, Tail},
        ids::{GroupId, PersonId},
    };

    #[test]
    fn the_lone_removals_of_format_16_keep_their_seats_and_stay_due() {
        let (group, seats) =
            (GroupId([1; 20]), [(PersonId([2; 32]), 0u32), (PersonId([3; 32]), 300)]);
        let old = Vec::from_iter(seats.map(|(person, seat)| ((group, person, seat), seat == 0)));
        let [new] = &by_group(codec::decode(&codec::encode(&old)).unwrap())[..] else { panic!() };
        let tail = Tail { ended: seats.to_vec(), updates: Vec::new() };
        assert_eq!(codec::encode(new), codec::encode(&(group, tail, 0u64, true)));
        assert!(codec::decode::<Row>(&codec::encode(new)).is_some());
    }
}
