//! To 15: a report of a lost device raises no question about a seat that it was given again before the upgrade.

use crate::{
    ids::PersonId,
    records::{Key, Records, Table},
};

pub fn note_seats_known(records: &mut Records) {
    let reported: Option<Vec<PersonId>> = records.get(&Key::own(Table::Own).and("reported lost"));
    if reported.is_some_and(|it| !it.is_empty()) {
        for group in records.groups_in(Table::Update) {
            records.put(&Key::of(Table::Told, group).and("seats known"), &true);
        }
    }
}
