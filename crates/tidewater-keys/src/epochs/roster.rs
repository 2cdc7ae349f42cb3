//! An epoch's members, and the serials of their leaves.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::leaf::Serial;
use crate::{codec, ids::PersonId};

/// Names a roster.
pub type RosterHash = [u8; 20];

/// The people who may read an epoch, in order of ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(Arc<[PersonId]>);

impl std::ops::Deref for Roster {
    type Target = [PersonId];

    fn deref(&self) -> &[PersonId] {
        &self.0
    }
}

impl Roster {
    /// The roster of these people.
    pub fn new(mut people: Vec<PersonId>) -> Roster {
        people.sort();
        people.dedup();
        Roster(people.into())
    }

    /// The hash that an epoch's header has for it.
    pub fn hash(&self) -> RosterHash {
        codec::hash("roster", self)
    }

    /// Whether it lists this person.
    pub fn lists(&self, person: PersonId) -> bool {
        self.position(person).is_some()
    }

    /// Where it lists this person.
    pub fn position(&self, person: PersonId) -> Option<u16> {
        self.0.binary_search(&person).ok().map(|at| at as u16)
    }

    /// Whom both list.
    pub fn among(&self, other: &Roster) -> Roster {
        if self == other {
            return self.clone();
        }
        Roster(self.iter().copied().filter(|&it| other.lists(it)).collect())
    }

    /// Whom it lists that `other` does not.
    pub fn without<'a>(&'a self, other: &'a Roster) -> impl Iterator<Item = PersonId> + 'a {
        let mut others = other.iter().peekable();
        self.iter().copied().filter(move |person| {
            while others.next_if(|other| *other < person).is_some() {}
            others.peek() != Some(&person)
        })
    }
}

/// A serial for each position in a roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serials(Arc<[Serial]>);

impl std::ops::Deref for Serials {
    type Target = [Serial];

    fn deref(&self) -> &[Serial] {
        &self.0
    }
}

impl FromIterator<Serial> for Serials {
    fn from_iter<I: IntoIterator<Item = Serial>>(serials: I) -> Serials {
        Serials(serials.into_iter().collect())
    }
}

impl Serials {
    /// The hash that an epoch's header has for them.
    pub fn hash(&self) -> [u8; 20] {
        codec::hash("serials", self)
    }
}
