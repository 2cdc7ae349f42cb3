//! Who has a seat, given a set of updates. The order in which they came plays no part.

use std::collections::BTreeMap;

use super::{Entry, update::Action};
use crate::{
    api::{MAX_MEMBERS, SeatState},
    ids::{PersonId, UpdateId},
};

/// A person's latest seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// Counts their seats from 0.
    pub generation: u32,
    /// What became of it.
    pub state: SeatState,
    /// The join that gave it: of several, the first that holds.
    pub join: UpdateId,
    /// The author of that join.
    pub inviter: PersonId,
}

/// What became of one person's part of one join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It gives them their seat.
    Stands,
    /// It gave them a seat, which has ended.
    Ended,
    /// It would give them a seat if there were room.
    NoRoom,
    /// Its inviter had no right to it.
    Void,
}

/// The seats of a ledger.
#[derive(Clone, Debug, Default)]
pub struct Seats {
    latest: BTreeMap<PersonId, Seat>,
    standing: Vec<PersonId>,
    /// The generation of each join that its inviter had the right to make.
    rightful: BTreeMap<(PersonId, UpdateId), u32>,
    /// For each ended seat, where its removals are among the entries.
    removals: BTreeMap<(PersonId, u32), Vec<usize>>,
}

impl Seats {
    pub(super) fn of(entries: &[Entry]) -> Seats {
        let mut seats = Seats::default();
        for (at, entry) in entries.iter().enumerate() {
            if let Action::Remove { person, generation, .. } = entry.update.action {
                seats.removals.entry((person, generation)).or_default().push(at);
            }
        }
        // An order that every node agrees on, in which inviters come before their guests.
        let mut joins: Vec<_> = entries.iter().filter(|e| !e.update.invites().is_empty()).collect();
        joins.sort_by_key(|entry| (entry.depth, entry.id));
        for entry in joins {
            let is_rightful = seats.is_rightful(entries, entry);
            for invite in entry.update.invites() {
                let (person, generation) = (invite.profile.person, invite.generation);
                let holds = is_rightful && !entry.skips.contains(&person);
                seats.add(entry, person, generation, holds);
            }
        }
        seats.standing.sort();
        seats
    }

    /// A join holds only if its inviter acted under a join that holds, and every removal of that
    /// inviter had seen it. So a removed member can't bring anyone in, whoever carries the join.
    fn is_rightful(&self, entries: &[Entry], join: &Entry) -> bool {
        let inviter = join.update.author;
        let Some(under) = join.update.under else { return true };
        self.rightful.get(&(inviter, under)).is_some_and(|&generation| {
            self.removals_of(inviter, generation)
                .iter()
                .all(|&at| entries[at].saw.contains(&join.id))
        })
    }

    fn add(&mut self, join: &Entry, person: PersonId, generation: u32, holds: bool) {
        if holds {
            self.rightful.entry((person, join.id)).or_insert(generation);
        }
        let state = if self.has_ended(person, generation) {
            SeatState::Removed
        } else if holds && self.standing.len() < MAX_MEMBERS {
            SeatState::Standing
        } else {
            SeatState::Overturned
        };
        let is_superseded = |old: &Seat| {
            old.state != SeatState::Standing
                && (state == SeatState::Standing || old.generation < generation)
        };
        if self.latest.get(&person).is_none_or(is_superseded) {
            self.standing.extend((state == SeatState::Standing).then_some(person));
            self.latest.insert(
                person,
                Seat { generation, state, join: join.id, inviter: join.update.author },
            );
        }
    }

    /// Everyone whose seat stands, in order of ID.
    pub fn standing(&self) -> &[PersonId] {
        &self.standing
    }

    /// Everyone whom a join has named, with their latest seat.
    pub fn all(&self) -> impl Iterator<Item = (PersonId, Seat)> + '_ {
        self.latest.iter().map(|(&person, &seat)| (person, seat))
    }

    /// A person's latest seat.
    pub fn get(&self, person: PersonId) -> Option<Seat> {
        self.latest.get(&person).copied()
    }

    /// A person's seat, if it stands.
    pub fn standing_seat(&self, person: PersonId) -> Option<Seat> {
        self.get(person).filter(|seat| seat.state == SeatState::Standing)
    }

    /// Whether a person's seat stands.
    pub fn stands(&self, person: PersonId) -> bool {
        self.standing.binary_search(&person).is_ok()
    }

    /// Whether a person's seat stands by this join. Being invited again revives no earlier join.
    pub fn stands_under(&self, person: PersonId, join: Option<UpdateId>) -> bool {
        join.is_some_and(|join| self.outcome(person, join) == Outcome::Stands)
    }

    /// What became of a join of this person.
    pub fn outcome(&self, person: PersonId, join: UpdateId) -> Outcome {
        match self.rightful.get(&(person, join)) {
            None => Outcome::Void,
            Some(&generation) if self.has_ended(person, generation) => Outcome::Ended,
            Some(_) if self.stands(person) => Outcome::Stands,
            Some(_) => Outcome::NoRoom,
        }
    }

    /// Whether a removal has ended this seat.
    pub fn has_ended(&self, person: PersonId, generation: u32) -> bool {
        self.removals.contains_key(&(person, generation))
    }

    /// The generation that a join of this person has to name.
    pub fn next_generation(&self, person: PersonId) -> u32 {
        (0..).find(|&generation| !self.has_ended(person, generation)).unwrap_or(u32::MAX)
    }

    pub(super) fn removals_of(&self, person: PersonId, generation: u32) -> &[usize] {
        self.removals.get(&(person, generation)).map_or(&[], Vec::as_slice)
    }
}
