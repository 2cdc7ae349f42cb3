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

/// Keeps a report, or drops the one about a device that has been found.
pub fn note(records: &mut Records, person: PersonId, is_lost: bool) {
    let mut all = all(records);
    let is_new = if is_lost { all.insert(person) } else { all.remove(&person) };
    if is_new {
        records.put(&key(), &all);
    }
}

/// Whether there is one about this person.
pub fn has(records: &Records, person: PersonId) -> bool {
    all(records).contains(&person)
}

/// Notes that a removal from this group is for a loss. The report itself is kept only after the removals.
pub(in crate::group) fn note_reason(records: &mut Records, common: &Common, person: PersonId) {
    records.put(&reason_key(common, person), &true);
}

/// Whether a removal of this person for cause is for the loss of their device.
pub(super) fn is_reason(records: &Records, common: &Common, person: PersonId) -> bool {
    has(records, person) || records.has(&reason_key(common, person))
}

/// Notes that the user knows of this seat, as when told that only an admin can end it.
pub(in crate::group) fn ask_not(records: &mut Records, common: &Common, person: PersonId) {
    if let Some(seat) = common.keys.book.seats().standing_seat(person) {
        records.put(&asked_key(common, person), &u64::from(seat.generation));
    }
}

/// Ends the question about a device that has been found, unless a removal is in question too.
pub(in crate::group) fn on_found(records: &mut Records, common: &mut Common, person: PersonId) {
    records.delete(&reason_key(common, person));
    let asked = asked_key(common, person);
    if records.has(&asked) {
        records.delete(&asked);
        if !common.keys.book.misses_a_removal(records, person) {
            common.keys.book.withdraw(records, person);
        }
    }
}

/// Makes a question of each of their seats, once, unless its removal waits.
pub(in crate::group) fn ask(cx: &mut Context, common: &mut Common, reports: &Reports) {
    let reported = all(&cx.records);
    // The note that a seat was left to the admins has gone with a group that the user has deleted.
    let is_for_admins =
        || doubt::was_deleted(&cx.records, common.id) && !common.keys.book.may_invite(cx.me);
    let mut lost = in_question(&cx.records);
    lost.retain(|it| common.seats(cx.me) && !(reported.contains(it) && is_for_admins()));
    lost.into_iter().for_each(|person| ask_once(cx, common, reports, person));
}

/// The same for one person.
fn ask_once(cx: &mut Context, common: &mut Common, reports: &Reports, person: PersonId) {
    let Some(seat) = common.keys.book.seats().standing_seat(person) else { return };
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

/// Everyone of whom there is a report.
pub fn all(records: &Records) -> BTreeSet<PersonId> {
    records.get(&key()).unwrap_or_default()
}

/// Those, and the devices that [other organisations](super::foreign) have revoked.
pub(in crate::group) fn in_question(records: &Records) -> BTreeSet<PersonId> {
    all(records).into_iter().chain(super::foreign::all(records)).collect()
}

fn asked_key(common: &Common, person: PersonId) -> Key {
    Key::of(Table::Told, common.id).and("reported").and(person.0)
}

fn reason_key(common: &Common, person: PersonId) -> Key {
    Key::of(Table::Told, common.id).and("removed as lost").and(person.0)
}

fn key() -> Key {
    Key::own(Table::Own).and("reported lost")
}
