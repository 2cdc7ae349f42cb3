//! Those who wait outside only for a [shared question](super::shared_questions).
//!
//! A summary does not say that a seat was held, nor that an answer has crossed the hold. So the disk does.

use std::collections::{BTreeMap, BTreeSet};

use super::LedgerStore;
use crate::{
    ids::{GroupId, PersonId},
    ledger::questions::Question,
    records::{Key, Records, Table},
};

/// For each of their seats, whether the group has answered that they stay.
pub type Row = BTreeMap<(PersonId, u32), bool>;

impl LedgerStore {
    /// Those who wait although their question has its answer, since the hold had not seen that.
    pub fn held_despite_answer(&self) -> impl Iterator<Item = PersonId> {
        self.held.iter().filter(|it| *it.1).map(|it| it.0.0)
    }

    /// Whether a hold is all that keeps this question's person from a seat that is trusted.
    pub(super) fn is_held_for(&self, &Question { person, generation, .. }: &Question) -> bool {
        let seats = self.seats();
        !seats.stands(person)
            && (self.is_only_held(person)
                || !seats.names(person)
                    && seats.unanswered_cause(person).is_none()
                    && self.held.contains_key(&(person, generation)))
    }

    /// Notes who is held for these questions, and who of them has been `answered` for, unseen by the hold.
    pub(super) fn follow_held(
        &mut self,
        records: &mut Records,
        questions: Vec<Question>,
        answered: &BTreeSet<PersonId>,
    ) {
        let row = |it: &Question| {
            let seat = (it.person, it.generation);
            let is_answered = answered.contains(&it.person) || self.held.get(&seat) == Some(&true);
            (seat, is_answered && !self.shared.is_open_about(it.person))
        };
        let held = Row::from_iter(questions.iter().filter(|it| self.is_held_for(it)).map(row));
        if held != self.held {
            records.put(&key(self.group), &held);
            self.held = held;
        }
    }
}

pub(super) fn load(group: GroupId, records: &Records) -> Row {
    records.get(&key(group)).unwrap_or_default()
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("held")
}
