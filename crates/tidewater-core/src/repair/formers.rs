//! Settling up with the people whom the ring of hellos leaves out.
//!
//! The [rounds](super::rounds) go round those who stand. But a message is owed to its epoch's
//! roster, and after a long split most of that may have gone: its only holders and its last readers
//! can all be out. So whoever holds messages for someone outside the ring goes on greeting them
//! until the two have been seen to hold the same. That comes to an end, since nothing new is sealed
//! for a former member.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, seq::IteratorRandom};

use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    ledger::book::Book,
    link::Reach,
    messages::{archive::Archive, tally::Tally},
    records::{Key, Records, Table},
    tuning,
};

/// One group's accounts with its former members, or with everyone if this node is one.
pub struct Formers {
    group: GroupId,
    /// What each last held in common with this node.
    level: BTreeMap<PersonId, Tally>,
    /// Those to compare ledgers with, whatever they hold.
    errands: BTreeSet<PersonId>,
}

impl Formers {
    pub fn load(group: GroupId, records: &Records) -> Formers {
        let level: Vec<_> = records.scan(&Key::of(Table::Level, group), usize::MAX);
        Formers { group, level: level.into_iter().collect(), errands: BTreeSet::new() }
    }

    /// Has these people greeted until they have spoken.
    pub fn add_errands(&mut self, people: impl IntoIterator<Item = PersonId>) {
        self.errands.extend(people);
    }

    /// Notes the tally in a hello, and says whether that leaves one fewer to greet.
    pub fn on_hello(
        &mut self,
        cx: &mut Context,
        (book, archive): (&Book, &Archive),
        peer: PersonId,
        theirs: Tally,
    ) -> bool {
        let was_open = self.is_open(cx, (book, archive), peer);
        let key = Key::of(Table::Level, self.group).and(peer.0);
        self.errands.remove(&peer);
        if theirs != archive.total_for(peer) {
            self.level.remove(&peer).inspect(|_| cx.records.delete(&key));
        } else if was_open && self.level.insert(peer, theirs) != Some(theirs) {
            cx.records.put(&key, &(peer, theirs));
        }
        was_open && !self.is_open(cx, (book, archive), peer)
    }

    /// Whom to greet in this round. Those who are lost are looked for instead.
    ///
    /// In a large group hundreds hold the same for the same few people, so each seldom tries.
    pub fn due(&self, cx: &mut Context, (book, archive): (&Book, &Archive)) -> Vec<PersonId> {
        let members = book.seats().standing().len();
        let is_small = members <= tuning::DIRECT_MEMBERS;
        if !is_small && cx.rng.random_range(0..members) >= tuning::DIRECT_MEMBERS {
            return Vec::new();
        }
        let people = book.profiles().map(|profile| profile.person);
        let open = people.filter(|&person| self.is_open(cx, (book, archive), person));
        let (lost, open): (Vec<_>, Vec<_>) =
            open.partition(|&person| cx.links.reach(person) == Reach::Lost);
        if is_small {
            lost.into_iter().for_each(|person| cx.links.miss(cx.now, person));
        }
        open.into_iter().sample(&mut cx.rng, if is_small { tuning::FORMERS_GREETED } else { 1 })
    }

    fn is_open(&self, cx: &Context, (book, archive): (&Book, &Archive), person: PersonId) -> bool {
        let is_in_ring = book.seats().stands(person) && book.seats().stands(cx.me);
        let is_owed =
            || archive.total_for(person) != self.level.get(&person).copied().unwrap_or_default();
        person != cx.me && !is_in_ring && (self.errands.contains(&person) || is_owed())
    }
}
