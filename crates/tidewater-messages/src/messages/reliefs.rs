//! Who is whose *relief*: someone to whom a member, or a relief of theirs, has handed over orders to [oversee](super::oversight).
//!
//! Only its readers know which orders a handover names. The rest of the group knows whether it names any.

use std::collections::BTreeSet;

use super::{archive::name_under, outdated, twins::Place};
use crate::{
    api::Message,
    epochs::keyring,
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
};

/// Those whose reliefs a handover's readers are. It has this row unless that is just its sharer.
pub type Givers = Vec<PersonId>;

/// Takes in a message that has been sealed. It may be given again, with or without a mark.
pub fn note(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    let Some(handover) = message.handover() else { return };
    if message.after_removal || !handover.gives_oversight {
        records.put(&key(group, place), &Givers::new());
    } else if records.get(&key(group, place)) == Some(Givers::new()) {
        records.delete(&key(group, place));
    }
}

/// A handover is expiring, and is still listed. Those that its readers have made go on standing for its givers.
pub fn forget(records: &mut Records, group: GroupId, place: Place, to: &[PersonId]) {
    let earlier = givers(records, group, place);
    for (other, _) in outdated::handovers(records, group) {
        let own = givers(records, group, other);
        if own.iter().any(|it| to.contains(it)) {
            let all = BTreeSet::from_iter(own.iter().chain(&earlier).copied());
            records.put(&key(group, other), &Givers::from_iter(all));
        }
    }
    records.erase_all(&key(group, place));
}

/// Those of the handover in this place.
pub fn givers(records: &Records, group: GroupId, place @ (epoch, at, _): Place) -> Givers {
    let sharer = || keyring::load(records, group, epoch)?.0.roster.get(usize::from(at)).copied();
    records.get(&key(group, place)).unwrap_or_else(|| Givers::from_iter(sharer()))
}

/// Whether someone is one of these people, or a relief of one.
pub fn reaches(records: &Records, group: GroupId, mut next: Givers, person: PersonId) -> bool {
    let all = outdated::handovers(records, group).into_iter();
    let all = Vec::from_iter(all.map(|(place, (_, to))| (givers(records, group, place), to)));
    let mut reached = BTreeSet::from_iter(next.iter().copied());
    while let Some(last) = next.pop() {
        let given = all.iter().filter(|it| it.0.contains(&last)).flat_map(|it| &it.1);
        next.extend(given.filter(|&&it| reached.insert(it)));
    }
    reached.contains(&person)
}

fn key(group: GroupId, handover: Place) -> Key {
    name_under(Key::of(Table::Version, group).and("givers"), handover)
}
