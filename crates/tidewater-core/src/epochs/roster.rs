//! An epoch's members, and short ways of telling a peer who they are.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{api::MAX_MEMBERS, codec, ids::PersonId};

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

    /// How many of these people it does not list. It is quick if they are just those that it does.
    pub fn omissions(&self, people: &[PersonId]) -> u16 {
        let others = if people == &self[..] { &[] } else { people };
        others.iter().filter(|&&person| !self.lists(person)).count() as u16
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

/// A roster on the wire. Whatever it decodes to is checked against the header's hash.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RosterCode {
    /// Everyone in full.
    Full(Vec<PersonId>),
    /// The start of everyone's ID, for a peer whose ledger names them all.
    Short(Vec<[u8; 4]>),
    /// The changes to a roster that the peer has.
    Changes {
        /// The start of that roster's hash.
        base: [u8; 4],
        /// Positions in it.
        removed: Vec<u16>,
        /// Who is new.
        added: Vec<PersonId>,
    },
}

impl RosterCode {
    /// The shortest code for a peer who has `base`, or who knows only the people.
    pub fn new(roster: &Roster, base: Option<&Roster>) -> RosterCode {
        let changes = base.map(|base| (base, roster.without(base).collect::<Vec<_>>()));
        match changes {
            Some((base, added)) if added.len() * 8 <= roster.len() + 32 => RosterCode::Changes {
                base: codec::prefix(&base.hash()),
                removed: base.without(roster).filter_map(|person| base.position(person)).collect(),
                added,
            },
            _ => RosterCode::Short(roster.iter().map(|person| person.short()).collect()),
        }
    }

    /// The roster with this hash, given a way to find a base and a way to complete an ID.
    pub fn decode(
        &self,
        hash: RosterHash,
        find_base: impl FnOnce([u8; 4]) -> Option<Roster>,
        complete: impl Fn([u8; 4]) -> Option<PersonId>,
    ) -> Option<Roster> {
        let roster = match self {
            RosterCode::Full(people) => Roster::new(people.clone()),
            RosterCode::Short(starts) => {
                Roster::new(starts.iter().map(|&start| complete(start)).collect::<Option<_>>()?)
            }
            RosterCode::Changes { base, removed, added }
                if removed.is_empty() && added.is_empty() =>
            {
                find_base(*base)?
            }
            RosterCode::Changes { base, removed, added } => {
                let (base, removed) =
                    (find_base(*base)?, removed.get(..removed.len().min(MAX_MEMBERS))?);
                let kept = (0..).zip(base.iter()).filter(|(at, _)| !removed.contains(at));
                Roster::new(kept.map(|(_, &person)| person).chain(added.iter().copied()).collect())
            }
        };
        (roster.len() <= MAX_MEMBERS && roster.hash() == hash).then_some(roster)
    }
}
