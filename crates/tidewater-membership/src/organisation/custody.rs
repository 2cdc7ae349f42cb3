//! How a node that has lost its disk, and is in no group, gets its certificate back.
//!
//! A kit has the cards from before the enrolment. So each node leaves its profile with its contacts, who
//! call it from then on, and hand that back when it answers that it has no organisation, or leaves another certificate.
//! A bare certificate
//! would not do: anyone can found an organisation and certify any key, and a node joins one for good.

use super::Organisation;
use crate::{
    identity::{Profile, Signed},
    ids::PersonId,
    records::{Key, Records, Table},
};

/// Keeps a colleague's profile, if it has a newer certificate.
pub fn keep(records: &mut Records, mine: &Organisation, profile: &Signed<Profile>) {
    let is_newer = |kept: Signed<Profile>| {
        kept.version < profile.version && kept.certificate != profile.certificate
    };
    if kept(records, profile.person).is_none_or(is_newer)
        && profile.is_sound()
        && mine.title(profile).is_some()
    {
        records.put(&key().and(profile.person.0), profile);
    }
}

/// The one that this person has left here.
pub fn kept(records: &Records, person: PersonId) -> Option<Signed<Profile>> {
    records.get(&key().and(person.0))
}

/// Forgets those of all but these people.
pub fn keep_only(records: &mut Records, people: &[PersonId]) {
    let all: Vec<Signed<Profile>> = records.scan(&key(), usize::MAX);
    for profile in all.iter().filter(|it| !people.contains(&it.person)) {
        records.delete(&key().and(profile.person.0));
    }
}

fn key() -> Key {
    Key::own(Table::Doubt).and("custody")
}
