//! The devices that organisations have revoked whose notices this node does not get.
//!
//! It learns of one from a group's record, and [asks](super::reported) about that device's seat in every other
//! group, then and later. It hears of no ruling, so it forgets a revocation once a colleague who
//! holds that has given the seat back, or its user says that the device is found.

use crate::{
    context::Context,
    group::common::Common,
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
    room::ConsentLevel,
    tuning,
};

/// Each key with a group that has recorded it, the oldest first.
pub(crate) type Row = Vec<(PersonId, GroupId)>;

/// This group has a revocation of a key by that organisation.
pub(in crate::group) fn note(cx: &mut Context, common: &Common, lost: PersonId, by: PersonId) {
    // Anyone can make up an organisation, so only the one counts that the device itself has named.
    if organisation_of(common, lost) != Some(by)
        || cx.organisation.id() == Some(by)
        || common.seats(lost)
    {
        return;
    }
    let (mut row, most) = (row(&cx.records), tuning::MOST_FOREIGN_LOSSES);
    let has_room = row.len() < most / 2 || common.quota.consent_level() == ConsentLevel::Touched;
    // Each ended seat is noted once, or a group that the victim is not back in would undo the forgetting.
    let noted = Key::of(Table::Told, common.id).and("revoked elsewhere").and(lost.0);
    let generation = common.keys.book.seats().get(lost).map_or(0, |it| u64::from(it.generation));
    if !has_room || cx.records.get(&noted) >= Some(generation) {
        return;
    }
    cx.records.put(&noted, &generation);
    if !row.contains(&(lost, common.id)) {
        row.push((lost, common.id));
        row.drain(..row.len().saturating_sub(most));
        cx.records.put(&key(), &row);
        cx.organisation.foreign_losses.insert(lost);
    }
}

/// The group's ledger has changed. A summary brings revocations without their records.
pub(in crate::group) fn follow(cx: &mut Context, common: &Common) {
    let book = &common.keys.book;
    if let Some(by) = book.organisation() {
        book.revoked().for_each(|lost| note(cx, common, lost, by));
    }
    let row = row(&cx.records);
    let is_back = |&&(person, group): &&(PersonId, GroupId)| {
        let seat = book.seats().standing_seat(person).filter(|_| group == common.id);
        seat.is_some_and(|seat| {
            book.seats().clears(person)
                && seat.generation > 0
                && organisation_of(common, seat.inviter) == organisation_of(common, person)
                && row.iter().all(|it| it.0 != seat.inviter)
        })
    };
    let back = Vec::from_iter(row.iter().filter(is_back).map(|it| it.0));
    back.iter().for_each(|&it| forget(&mut cx.records, it));
    cx.organisation.foreign_losses.extend(back);
}

/// Drops what every group has recorded of this key so far.
pub(crate) fn forget(records: &mut Records, person: PersonId) {
    let mut row = row(records);
    if row.iter().any(|it| it.0 == person) {
        row.retain(|it| it.0 != person);
        records.put(&key(), &row);
    }
}

/// All such keys.
pub(super) fn all(records: &Records) -> impl Iterator<Item = PersonId> + use<> {
    row(records).into_iter().map(|it| it.0)
}

fn organisation_of(common: &Common, person: PersonId) -> Option<PersonId> {
    common.keys.book.profile(person)?.organisation()
}

fn row(records: &Records) -> Row {
    records.get(&key()).unwrap_or_default()
}

fn key() -> Key {
    Key::own(Table::Own).and("revoked elsewhere")
}
