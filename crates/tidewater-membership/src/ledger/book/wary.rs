//! Whom a node still knows, once it has given up a removal on another ledger's word.
//!
//! A removed member may get to put a node out, for cause. That node then drops the removal, and with it
//! all that made the thief's guests doubted. So when one of those invites it again, it trusts only those
//! whom it knew before, until its user has answered about the rest. So it does if a stranger invites it
//! with a summary, which could hide anything.

use std::collections::BTreeSet;

use super::LedgerStore;
use crate::{
    ids::{GroupId, PersonId},
    ledger::{Ledger, seats::cleared::Roots, waiting::reach},
    records::{Key, Records, Table},
};

impl LedgerStore {
    /// This node has lost its join or has none, and has given up the `old` ledger. If the new one
    /// `is_anew`, nothing shows what it lacks, so all depends on how the node was put out.
    pub(super) fn grow_wary(
        &mut self,
        records: &mut Records,
        me: PersonId,
        old: &Ledger,
        is_anew: bool,
    ) {
        let dropped = old.listed().filter(|it| !is_anew && !self.holds(it.0));
        let removed =
            dropped.filter_map(|(_, it)| Some(it.ends()?.0).filter(|&whom| whom != it.author));
        let removed = BTreeSet::from_iter(removed.filter(|&it| it != me));
        let mut own = old.updates().filter(|it| it.removes(me));
        let is_suspect =
            is_anew && (!old.seats().doubts_none_but(None) || own.any(|it| !old.is_sound(it)));
        if removed.is_empty() && !is_suspect {
            return;
        }
        // Those whose removal is dropped are questions already.
        self.know_only(records, &old.trusted_people(me) | &removed);
    }

    /// It trusts nobody else until its user has answered.
    pub fn know_only(&mut self, records: &mut Records, mut known: BTreeSet<PersonId>) {
        known.retain(|it| self.roots().known.as_ref().is_none_or(|earlier| earlier.contains(it)));
        self.set_known(records, Some(known));
    }

    /// The user has invited these people or let them in, or only a thief had removed them.
    pub fn get_to_know(&mut self, records: &mut Records, people: impl Iterator<Item = PersonId>) {
        let known =
            self.roots().known.as_ref().map(|it| it.iter().copied().chain(people).collect());
        self.set_known(records, known);
    }

    /// The seats of the strangers who have come through this person, whose removal this node has given up.
    ///
    /// That removal had seen none of them. A new one would seem to bear them out, so it comes with a hold.
    pub fn strangers_behind(&self, me: PersonId, person: PersonId) -> Vec<(PersonId, u32)> {
        let Some(known) = self.roots().known.as_ref().filter(|_| self.is_in_question(person))
        else {
            return Vec::new();
        };
        let is_stranger = |it: &PersonId| *it != me && !known.contains(it);
        let steps = || self.seats().invitations().filter(|(_, guest)| is_stranger(guest));
        // A summary does not say who had brought those who have left, so it may have been this person.
        let summarised =
            self.base().into_iter().flat_map(|base| &base.seats).map(|it| it.0.inviter);
        let hosts = summarised.filter(is_stranger).chain([person]);
        let hosts = reach(hosts, steps());
        let guests = BTreeSet::from_iter(steps().filter(|it| hosts.contains(&it.0)).map(|it| it.1));
        let guests = guests.into_iter().filter(|&it| it != person);
        guests.filter_map(|it| Some((it, self.seats().standing_seat(it)?.generation))).collect()
    }

    /// It is wary until it is a member, and has nobody left to ask about.
    pub(super) fn is_wary(&self, me: PersonId) -> bool {
        self.roots().known.is_some() && (!self.seats().stands(me) || self.awaits_user())
    }

    /// Then it forgets whom it knew.
    pub(super) fn end_wariness(&mut self, records: &mut Records, me: PersonId) {
        if !self.is_wary(me) {
            self.set_known(records, None);
        }
    }

    fn set_known(&mut self, records: &mut Records, known: Option<BTreeSet<PersonId>>) {
        if self.roots().known != known {
            match &known {
                Some(known) => records.put(&key(self.group), known),
                None => records.delete(&key(self.group)),
            }
            self.ledger.set_roots(Roots { known, ..self.roots().clone() });
        }
    }
}

pub(super) fn load(group: GroupId, records: &Records) -> Option<BTreeSet<PersonId>> {
    records.get(&key(group))
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("known")
}
