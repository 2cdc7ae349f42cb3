//! The people whom the user has reported lost.
//!
//! A report removes them from the groups that are there. A seat may come to light later: one
//! that was given in a split, or in a group that comes back after a lost disk. Nothing shows whether it
//! is older than the report, so the user is asked.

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

/// Makes a question of each of their seats, once, unless its removal waits.
pub(in crate::group) fn ask(cx: &mut Context, common: &mut Common, reports: &Reports) {
    let reported = all(&cx.records);
    // The note that a seat was left to the admins has gone with a group that the user has deleted.
    let is_for_admins =
        || doubt::was_deleted(&cx.records, common.id) && !common.keys.book.may_invite(cx.me);
    if reported.is_empty() || !common.seats(cx.me) || is_for_admins() {
        return;
    }
    for person in reported {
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
