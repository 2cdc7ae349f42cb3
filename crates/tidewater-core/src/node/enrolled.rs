//! The names and roles that this node, as an officer, has enrolled people by. No charter's register has them, so they
//! go into the [settings backup](crate::settings_backup).

use crate::{
    ids::PersonId,
    records::{Key, Records, Table},
};

/// A name and a role.
pub type Title = (String, String);
pub type List = Vec<(PersonId, Title)>;

pub fn put(records: &mut Records, person: PersonId, title: (&str, &str)) {
    records.put(&prefix().and(person.0), &title);
}

pub fn get(records: &Records, person: PersonId) -> Option<Title> {
    records.get(&prefix().and(person.0))
}

pub fn all(records: &Records) -> List {
    let rows = records.scan_named(&prefix(), &prefix(), usize::MAX);
    rows.filter_map(|(name, title)| Some((PersonId(name.try_into().ok()?), title))).collect()
}

/// Takes in those that a backup holder has handed back. Its copy may be old, so it replaces none.
pub fn recall(records: &mut Records, list: List) {
    for (person, (name, role)) in list {
        if get(records, person).is_none() {
            put(records, person, (&name, &role));
        }
    }
}

fn prefix() -> Key {
    Key::own(Table::Diary).and("title")
}
