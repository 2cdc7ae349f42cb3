//! The heirs to whom the [door](super::door) is shut only because this node can't check who confirmed them.
//!
//! To a former member, or for an epoch of a thief's branch, a true heir looks just like one that a revoked
//! officer has made up. So if no other holder has given it those messages, this node's user is asked to confirm it too.

use serde::{Deserialize, Serialize};

use crate::{
    age::Age,
    api::Happening,
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
    tuning,
};

/// How one of them stands.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Heir {
    /// It has been refused a key.
    Refused(Age),
    /// It still lacked messages some time later.
    InQuestion,
    /// The user has confirmed that it replaces this device.
    Confirmed(PersonId),
}

pub(crate) fn get(records: &Records, group: GroupId, heir: PersonId) -> Option<Heir> {
    records.get(&key(group, heir))
}

pub(crate) fn on_refused(records: &mut Records, group: GroupId, heir: PersonId) {
    if !records.has(&key(group, heir)) {
        records.put(&key(group, heir), &Heir::Refused(Age::new(records.ran())));
    }
}

/// An heir has said hello, and `is_level` with this node or not.
pub(crate) fn on_hello(records: &mut Records, group: GroupId, heir: PersonId, is_level: bool) {
    match get(records, group, heir) {
        Some(Heir::Refused(_)) if is_level => return records.delete(&key(group, heir)),
        Some(Heir::InQuestion) if is_level => records.delete(&key(group, heir)),
        Some(Heir::Refused(age)) if age.get(records.ran()) >= tuning::HEIR_PATIENCE => {
            records.put(&key(group, heir), &Heir::InQuestion);
        }
        _ => return,
    }
    records.emit_latest(group, "asked", Happening::Asked);
}

pub(crate) fn confirm(records: &mut Records, group: GroupId, heir: PersonId, old: PersonId) {
    records.put(&key(group, heir), &Heir::Confirmed(old));
}

fn key(group: GroupId, heir: PersonId) -> Key {
    Key::of(Table::UnprovenHeir, group).and(heir.0)
}
