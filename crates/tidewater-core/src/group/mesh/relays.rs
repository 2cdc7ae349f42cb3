//! Who relays for a range.
//!
//! Where air is shared, all authors choose the same few. So those send often, and know who answers and
//! how fast, and in a burst their copies share datagrams. On a long way each node has a radio of its own,
//! and what counts is that no item waits in one behind another. There each author has its own relays.
//!
//! Most members write too seldom to know who is gone. So whoever has found one silent says so with its
//! next item, and all *shun* that one as a relay until it speaks. It is still sent everything.

use std::collections::BTreeMap;

use super::{Mesh, link};
use crate::{
    codec,
    context::Context,
    epochs::roster::Roster,
    ids::PersonId,
    positions::Positions,
    seam::{Reach, View},
    tuning,
};

/// Those whom one node shuns in one group.
#[derive(Default)]
pub struct Shunned {
    /// With whether the group has been told.
    people: BTreeMap<PersonId, bool>,
    /// Whether that has given this node other relays, with whom it may have no session.
    pub has_changed: bool,
}

impl Shunned {
    pub fn has(&self, person: PersonId) -> bool {
        self.people.contains_key(&person)
    }

    /// This node has found a member unfit.
    pub fn add(&mut self, person: PersonId) {
        self.has_changed |= !self.has(person);
        self.people.entry(person).or_insert(false);
    }

    /// Another has found these so.
    pub fn heed(&mut self, roster: &Roster, said: &Positions) {
        for at in said.within(roster.len()) {
            self.has_changed |= self.people.insert(roster[usize::from(at)], true).is_none();
        }
    }

    /// Those of whom the group has yet to be told. A run of losses makes a member silent, and seldom down.
    pub fn take_news(&mut self, cx: &Context, roster: &Roster) -> Positions {
        let untold = |(&it, is_told): (&PersonId, &mut bool)| {
            let is_down = cx.view().reach(it) == Reach::Down;
            roster.position(it).filter(|_| is_down && !std::mem::replace(is_told, true))
        };
        Positions::new(&Vec::from_iter(self.people.iter_mut().filter_map(untold)))
    }

    /// A member has spoken. Says whether it was shunned.
    pub fn on_sign(&mut self, person: PersonId) -> bool {
        self.people.remove(&person).is_some()
    }

    pub fn on_members(&mut self, is_member: impl Fn(PersonId) -> bool) {
        self.people.retain(|&it, _| is_member(it));
    }
}

/// Whether others had better not depend on this member. One who follows this node hears few others.
pub fn is_doubted(cx: &Context, mesh: &Mesh, person: PersonId) -> bool {
    person != cx.me
        && (cx.view().reach(person) >= Reach::Suspect
            || mesh.shunned.has(person)
            || mesh.bad_relays.has(cx, person)
            || mesh.gossip.is_follower(person))
}

/// How many of a range's seniors share its work. Behind a queue it is one, so that its copies share datagrams and acks.
pub fn count(cx: &Context, mesh: &Mesh, author: PersonId) -> usize {
    if link::slack(cx, cx.me) > tuning::ONE_RELAY_SLACK {
        return 1;
    }
    if author == cx.me && link::has_own_air(cx) {
        return tuning::RANGE;
    }
    1 + (mesh.pulse.bytes_per_s(cx.now) / tuning::STRIPE_BYTES_PER_S) as usize
}

/// An author's relay among the first `count` of these. It is drawn by a hash of the pair, so that
/// hardly anyone needs a new session when members come and go.
pub fn choose(
    cx: &Context,
    mesh: &Mesh,
    (author, count): (PersonId, usize),
    people: impl Iterator<Item = PersonId> + Clone,
) -> Option<PersonId> {
    let key = |it: PersonId| u64::from_le_bytes(codec::prefix(&it.0));
    let lot = |&it: &PersonId| {
        let mixed = (key(it) ^ key(author)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    };
    let fit = people.clone().filter(|&it| !is_doubted(cx, mesh, it));
    let next_best = || {
        people
            .min_by_key(|&it| (cx.view().reach(it) >= Reach::Suspect, mesh.bad_relays.rank(cx, it)))
    };
    fit.take(count).min_by_key(lot).or_else(next_best)
}
