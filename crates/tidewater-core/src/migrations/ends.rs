//! To 15: corrections are listed by epoch too, for those who were out, and a group notes that it has orders or markers.

use crate::{
    ids::MessageId,
    records::{Key, Records, Table},
};

/// An epoch's height and tag, and some marks.
type Corrected = ((u64, [u8; 20]), Vec<MessageId>);

const DATE_BYTES: usize = 8;

pub fn list_by_epoch(records: &mut Records) {
    let key = |group, kind| Key::of(Table::Outdated, group).and(kind);
    for group in records.groups_in(Table::Outdated) {
        let by_date = key(group, "corrected");
        for (name, row) in records.scan_named::<Corrected>(&by_date, &by_date, usize::MAX) {
            records.put(&key(group, "end").and(&name[DATE_BYTES..]), &row);
        }
    }
    for group in [Table::Marker, Table::Partner].map(|it| records.groups_in(it)).concat() {
        records.put(&key(group, "in use"), &());
    }
}
