//! What this node last left in one bag for one group, but for files, so that a restart does not leave it again.

use std::sync::Arc;

use super::Left;
use crate::{
    ids::{GroupId, PersonId},
    mail::{
        inventory::{Inventory, Print},
        talk::Order,
    },
    records::{Key, Records, Table},
};

/// The number of its inventory there, what it had then, and those for whom it wrote, with what was known of each.
pub(crate) type Row = (Order, Inventory, Vec<(PersonId, Print)>);

/// It counts only while the bag has that very inventory.
pub fn load(records: &Records, of: (GroupId, PersonId)) -> (Left, Option<Order>) {
    let mut left = Left::default();
    // Earlier releases kept no custody, so what they left is left again.
    let rows = records.get::<Row>(&key(of, "texts")).zip(records.get(&key(of, "custody")));
    let Some(((standing, own, readers), custody)) = rows else { return (left, None) };
    left.custody = custody;
    let own = Arc::new(own);
    left.readers =
        readers.into_iter().map(|(person, basis)| (person, (basis, own.clone()))).collect();
    (left, Some(standing))
}

pub fn save(records: &mut Records, of: (GroupId, PersonId), left: &Left, standing: Option<Order>) {
    let Some((standing, own)) = standing.zip(left.latest.as_ref()) else {
        return forget(records, of);
    };
    let served = left.readers.iter().filter(|(_, it)| Arc::ptr_eq(&it.1, own));
    let readers = Vec::from_iter(served.map(|(&person, it)| (person, it.0)));
    let row: Row = (standing, Inventory::clone(own), readers);
    records.put(&key(of, "texts"), &row);
    records.put(&key(of, "custody"), &left.custody);
}

pub fn forget(records: &mut Records, of: (GroupId, PersonId)) {
    for key in [key(of, "texts"), key(of, "custody")] {
        records.has(&key).then(|| records.delete(&key));
    }
}

fn key((group, carrier): (GroupId, PersonId), row: &str) -> Key {
    Key::of(Table::Mail, group).and(carrier.0).and(row)
}
