//! To 17: a file's entry lists the handovers for which it is kept unread, as promises.
//!
//! Those were messages with no ID, or rows of their own while the file's message was left.
//! What others had said of their copies was never stored, so it permits nothing.

use serde::{Deserialize, Serialize};

use super::Place;
use crate::{
    ids::{GroupId, MessageId, PersonId},
    records::{Key, Records, Table},
};

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Origin {
    Draft(u64),
    Shelf(Place),
    Quoted(Place),
}

type Label = (GroupId, PersonId, [u8; 32], u32, [u8; 32]);
type Entry = (Label, Vec<(MessageId, Origin)>, bool);

const NAMELESS: MessageId = MessageId([0; 16]);

pub fn list_promises(records: &mut Records) {
    for group in records.groups_in(Table::File) {
        let all = Key::of(Table::File, group);
        for (id, (label, mut messages, is_wanted)) in
            Vec::from_iter(records.scan_named::<Entry>(&all, &all, usize::MAX))
        {
            let held_over = Key::of(Table::Holdover, group).and(&id);
            let mut promised: Vec<Place> = records.get(&held_over).unwrap_or_default();
            for (_, origin) in messages.extract_if(.., |it| it.0 == NAMELESS) {
                promised.extend(if let Origin::Quoted(it) = origin { Some(it) } else { None });
            }
            promised.sort();
            promised.dedup();
            records.put(&all.clone().and(&id), &(label, messages, is_wanted, promised));
        }
    }
    for group in records.groups_in(Table::Holdover) {
        records.erase_all(&Key::of(Table::Holdover, group));
    }
}

/// Earlier blobs are taken to be synced, since checking them all could hold up the first start for minutes.
/// Each group with files is to look once for the corrections that have brought some.
pub fn note_what_is_unchecked(records: &mut Records) {
    for group in records.groups_in(Table::File) {
        for id in records.names(&Key::of(Table::File, group), |_| true) {
            records.put(&Key::own(Table::FileOf).and(id).and("synced"), &());
        }
        records.put(&Key::of(Table::Audits, group).and("old bearers"), &());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{disk::tests::Rows, files::catalogue, ids::FileId};

    #[test]
    fn a_file_that_was_held_for_handovers_is_promised_for_them() {
        let (group, place) = (GroupId::default(), |n: u8| ((n.into(), [n; 20]), 1, ([n; 5], 2)));
        let (label, id): (Label, _) =
            ((group, PersonId::default(), [2; 32], 3, [4; 32]), FileId::default());
        let messages = vec![
            (MessageId([7; 16]), Origin::Quoted(place(1))),
            (NAMELESS, Origin::Quoted(place(2))),
        ];
        let mut records = Records::new(Box::new(Rows::default()), 0);
        let key = |table| Key::of(table, group).and(id.0);
        records.put(&key(Table::File), &(label, messages, true));
        records.put(&key(Table::Holdover), &vec![place(2), place(3)]);
        list_promises(&mut records);
        let entry = catalogue::Entry::load(&records, group, id).unwrap();
        assert_eq!(Vec::from_iter(entry.promised.iter().map(|it| it.0.height)), [2, 3]);
        assert_eq!(Vec::from_iter(entry.messages.iter().map(|it| it.0)), [MessageId([7; 16])]);
        assert!(entry.is_wanted && !records.has(&key(Table::Holdover)));
    }
}
