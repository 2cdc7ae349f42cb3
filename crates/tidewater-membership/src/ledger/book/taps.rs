//! Whom the user is asked to tap, and the taps that stay on this disk.

use std::collections::{BTreeMap, BTreeSet};

use super::LedgerStore;
use crate::{
    ids::{GroupId, PersonId, UpdateId},
    ledger::{
        seats::cleared::{Accepted, Roots},
        update::Cause,
        waiting::reach,
    },
    records::{Key, Records, Table},
    tuning,
};

/// Those who [wait](crate::ledger::waiting), each list in order of ID.
#[derive(Default)]
pub struct Waiting {
    /// Those whom one tap lets in together.
    pub together: Vec<PersonId>,
    /// Those who each need a tap of their own.
    pub singly: Vec<PersonId>,
}

impl Waiting {
    /// Whether this person is on either list.
    pub fn contains(&self, person: &PersonId) -> bool {
        self.together.contains(person) || self.singly.contains(person)
    }
}

impl LedgerStore {
    /// Those who wait: the members whom `me` asks its user about, and any who are out and `may_return`.
    pub fn waiting_list(
        &self,
        me: PersonId,
        is_lost: impl Fn(PersonId) -> bool,
        may_return: impl Fn(PersonId) -> bool,
    ) -> Waiting {
        let mut seats = self.people.waiting(&self.ledger, me, &is_lost);
        let held = BTreeMap::from_iter(self.held_questions().map(|it| (it.person, it.generation)));
        seats.extend(held.iter().filter(|it| !is_lost(*it.0)));
        seats.retain(|&person, _| may_return(person));
        let seat = |person| Some((person, self.seats().standing_seat(person)?.generation));
        seats.extend(self.seats().to_ask_about(me).into_iter().filter_map(seat));
        if seats.is_empty() {
            return Waiting::default();
        }
        let is_suspect = self.people.suspects(&self.ledger, is_lost);
        let (singly, together) = seats.keys().partition(|&it| {
            // A removal that this node has dropped is in no ledger, and counts all the same.
            self.aside.unrepeated.contains_key(it)
                || self.shared.is_open_about(*it)
                || is_suspect(*it)
                || self.is_asked_singly(me, (*it, seats[it]))
        });
        Waiting { together, singly }
    }

    /// Those of a tap's `guests` for whom it is stale only by the removals of bystanders: nobody who has had
    /// a hand in bringing them has been removed for cause since. It takes the whole past to be sure of that.
    pub fn stale_by_bystanders(
        &self,
        records: &Records,
        tap: UpdateId,
        guests: impl Iterator<Item = PersonId>,
    ) -> Vec<PersonId> {
        if self.origin() > 0
            || !self.graph().position(tap).is_some_and(|at| self.seats().is_stale(at))
        {
            return Vec::new();
        }
        let seen = [tap];
        let for_cause = self.beyond(&seen).filter(|it| it.cause().is_some_and(Cause::is_grave));
        let distrusted = BTreeSet::from_iter(for_cause.flat_map(|it| it.concerns()));
        let mut steps = Vec::new();
        for update in self.history.updates(records) {
            // A member who is cleared all the same answers for their own guests.
            let guests = update.invites().iter().map(|it| it.profile.person);
            steps.extend(
                guests.filter(|&it| !self.seats().clears(it)).map(|it| (update.author, it)),
            );
        }
        let suspects = reach(distrusted.into_iter(), steps.into_iter());
        guests.filter(|it| !suspects.contains(it)).collect()
    }

    /// Whether nothing is sealed until the user has answered about some member.
    pub fn awaits_user(&self) -> bool {
        self.questions().chain(self.asked_about()).next().is_some()
            || self.roots().viewer.is_some_and(|me| !self.seats().to_ask_about(me).is_empty())
    }

    /// Trusts these members from now on, for a user who may sign no tap.
    pub fn accept(&mut self, records: &mut Records, people: BTreeSet<PersonId>) {
        self.get_to_know(records, people.iter().copied());
        let mut accepted = self.roots().accepted.clone();
        accepted.truncate(tuning::REMEMBERED_LEDGERS);
        accepted.insert(0, (self.heads(), people));
        records.put(&key(self.group), &accepted);
        self.ledger.set_roots(Roots { accepted, ..self.roots().clone() });
    }

    /// Has the ledger believe the history's marks.
    pub(super) fn follow_marks(&mut self) {
        self.ledger
            .set_roots(Roots { summaries: self.history.trusted_marks(), ..self.roots().clone() });
    }
}

pub(super) fn load(group: GroupId, records: &Records) -> Accepted {
    records.get(&key(group)).unwrap_or_default()
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("accepted")
}
