//! A quote that has ended stays so for as long as its handover is kept.
//!
//! A handover's time runs from when it came, so it may outlive a correction, a marker's removal or a pin. The log
//! has no quotes, so each handover lists the [marks](super::outdated) that would end its own. Those go with it,
//! and it has the texts anyway.
//!
//! A disk may be lost. So when such an end expires, its reader also sends a *salted* mark, which is kept as long as the
//! handover. That lets no other member guess at an expired text: only someone who can open the handover has the salt.

use super::{
    archive::{name_under, place_of},
    outdated,
    quotes::Quotes,
    twins::Place,
};
use crate::{
    codec,
    ids::{GroupId, MessageId},
    records::{Key, Records, Table},
};

/// Takes in the handover at this place. It may be given again. Its quotes need no check, since this ends none.
pub fn note(records: &mut Records, group: GroupId, handover: Place, all: &Quotes) {
    let lives = all.lives();
    let salt = MessageId(codec::hash(
        "outlived salt",
        &Vec::from_iter(all.quotes.iter().map(|it| &it.key)),
    ));
    for quote in &all.quotes {
        let Some(message) = quote.unchecked(group) else { continue };
        // A correction is kept for as long as its original, so a lasting text's does not expire.
        let is_lasting = lives.get(&quote.sealed.envelope.epoch) == Some(&u32::MAX);
        if is_lasting && message.pin().is_none() && message.marker().is_none() {
            continue;
        }
        for mark in outdated::marks_that_end(group, &message) {
            let row = quoted(group, handover).and(mark.0);
            if !records.has(&row) {
                records.put(&row, &());
            }
        }
        if !records.has(&name_under(salts(group), handover)) {
            records.replace_secret(&name_under(salts(group), handover), Some(&salt));
        }
    }
}

/// What has this mark is expiring. Each handover that quotes what it has ended keeps word of that.
pub fn on_expiry(records: &mut Records, group: GroupId, mark: MessageId) {
    for (handover, _) in outdated::handovers(records, group) {
        let row = name_under(ended(group).and(mark.0), handover);
        if records.has(&quoted(group, handover).and(mark.0)) && !records.has(&row) {
            records.put(&row, &());
            if let Some(salt) = records.get(&name_under(salts(group), handover)) {
                outdated::owe_for_handover(records, group, handover, salted(salt, mark));
            }
        }
    }
}

/// Whether one has.
pub fn has(records: &Records, group: GroupId, mark: MessageId) -> bool {
    let is_sent = |salt| outdated::is_sent(records, group, salted(salt, mark));
    records.has_any(&ended(group).and(mark.0))
        || records.scan(&salts(group), usize::MAX).into_iter().any(is_sent)
}

/// Whether some handover here has quotes that may outlive their ends.
pub(super) fn has_any(records: &Records, group: GroupId) -> bool {
    records.has_any(&salts(group))
}

/// Erases what a handover that has expired has left here.
pub fn forget(records: &mut Records, group: GroupId, handover: Place) {
    let place = |name: &[u8]| place_of(name.get(size_of::<MessageId>()..)?);
    for name in records.names(&ended(group), |it| place(it) == Some(handover)) {
        records.erase_all(&ended(group).and(name));
    }
    if records.has_any(&quoted(group, handover)) {
        records.erase_all(&quoted(group, handover));
        records.erase_all(&name_under(salts(group), handover));
    }
}

fn salted(salt: MessageId, mark: MessageId) -> MessageId {
    MessageId(codec::hash("outlived", &(salt, mark)))
}

fn salts(group: GroupId) -> Key {
    Key::of(Table::Outdated, group).and("salt")
}

fn quoted(group: GroupId, handover: Place) -> Key {
    name_under(Key::of(Table::Outdated, group).and("quoted"), handover)
}

fn ended(group: GroupId) -> Key {
    Key::of(Table::Outdated, group).and("outlived")
}
