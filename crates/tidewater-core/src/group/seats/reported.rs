//! The people whom the user has reported lost.
//!
//! A report removes them from the groups that are there. After a lost disk more may come back, at any
//! time. Nothing shows whether a seat in one of those is older than the report, so the user is asked.

use std::collections::BTreeSet;

use crate::{
    context::Context,
    group::{common::Common, doubt, reports::Reports},
    ids::PersonId,
    records::{Key, Records, Table},
};

/// Keeps a report.
pub fn note(records: &mut Records, person: PersonId) {
    let mut all = all(records);
    if all.insert(person) {
        records.put(&key(), &all);
    }
}

/// Whether there is one about this person.
pub fn has(records: &Records, person: PersonId) -> bool {
    all(records).contains(&person)
}

/// Notes that the user has been told that only an admin can remove someone from this seat.
pub(in crate::group) fn leave_to_admins(records: &mut Records, common: &Common, person: PersonId) {
    if let Some(seat) = common.keys.book.seats().standing_seat(person) {
        records.put(&asked_key(common, person), &u64::from(seat.generation));
    }
}

/// Drops the one about a device that has been found.
pub fn forget(records: &mut Records, person: PersonId) {
    let mut all = all(records);
    if all.remove(&person) {
        records.put(&key(), &all);
    }
}

/// Makes a question of each of their seats in a group that is in doubt, once, unless its removal waits.
/// A group that the user has deleted was never lost with a disk, and comes back only as a new one does.
pub(in crate::group) fn ask(cx: &mut Context, common: &mut Common, reports: &Reports) {
    if !(common.is_in_doubt() && common.seats(cx.me)) || doubt::was_deleted(&cx.records, common.id)
    {
        return;
    }
    for person in all(&cx.records) {
        let Some(seat) = common.keys.book.seats().standing_seat(person) else { continue };
        let asked = asked_key(common, person);
        let generation = u64::from(seat.generation);
        if person != cx.me
            && cx.records.get(&asked) < Some(generation)
            && reports.unsigned().iter().all(|it| it.person != person)
        {
            cx.records.put(&asked, &generation);
            common.keys.book.ask(&mut cx.records, [(person, seat.generation)].into_iter());
        }
    }
}

fn all(records: &Records) -> BTreeSet<PersonId> {
    records.get(&key()).unwrap_or_default()
}

fn asked_key(common: &Common, person: PersonId) -> Key {
    Key::of(Table::Told, common.id).and("reported").and(person.0)
}

fn key() -> Key {
    Key::own(Table::Own).and("reported lost")
}
