//! The fallen removals that have given someone a seat back, until the group has been told.
//!
//! Two sides of a long split count seats differently, so such a removal need not name the seat that
//! stands. And when a whole side falls, it is one of very many. So one is kept for each person.

use std::collections::BTreeMap;

use super::{
    Ledger,
    update::{Action, SignedUpdate},
};
use crate::{
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
    tuning,
};

/// One group's, by whom they removed. All of those have a seat.
pub(super) struct Unrecalled(BTreeMap<PersonId, SignedUpdate>);

impl Unrecalled {
    pub fn load(group: GroupId, records: &Records) -> Unrecalled {
        let rows = records.scan::<SignedUpdate>(&key(group), usize::MAX);
        Unrecalled(rows.into_iter().filter_map(|it| Some((it.ends()?.0, it))).collect())
    }

    pub fn all(&self) -> impl Iterator<Item = &SignedUpdate> + Clone {
        self.0.values()
    }

    /// This node has dropped these removals of people who had no seat until then. Only the last of each
    /// person counts, since they were invited again after the others.
    pub fn on_dropped<'a>(
        &mut self,
        records: &mut Records,
        ledger: &Ledger,
        removals: impl Iterator<Item = &'a SignedUpdate>,
    ) {
        let mut removals = Vec::from_iter(removals.filter_map(|it| Some((it.ends()?, it))));
        removals.sort_by_cached_key(|&(seat, it)| (seat, ledger.unrecalled_seat(it).is_some()));
        let last = BTreeMap::from_iter(removals.into_iter().map(|((person, _), it)| (person, it)));
        for (person, removal) in last {
            if ledger.unrecalled_seat(removal).is_some() {
                records.put(&key(ledger.group()).and(person.0), removal);
                self.0.insert(person, removal.clone());
            }
        }
    }

    /// Someone else has. They go on saying so, so it need not be on the disk.
    pub fn on_heard(&mut self, person: PersonId, removal: &SignedUpdate) {
        if self.0.len() < tuning::MOST_UNTOLD {
            self.0.entry(person).or_insert_with(|| removal.clone());
        }
    }

    /// Forgets those that are back, or moot, or that the `new` updates have told of.
    pub fn on_change(&mut self, records: &mut Records, ledger: &Ledger, new: &[SignedUpdate]) {
        let is_over = |whom: &PersonId, removal: &mut SignedUpdate| {
            let tells = |it: &SignedUpdate| match &it.action {
                Action::Recall { person, .. } => person == whom,
                // A starter has only so many recalls, and the rest are told by a question alone.
                Action::Question(all) if ledger.recall_at_any_seat(removal).is_none() => {
                    all.iter().any(|it| it.person == *whom)
                }
                _ => false,
            };
            ledger.unrecalled_seat(removal).is_none()
                || ledger.holds(removal.id())
                || new.iter().any(tells)
        };
        for (person, _) in self.0.extract_if(.., is_over) {
            records.delete(&key(ledger.group()).and(person.0));
        }
    }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("unrecalled")
}
