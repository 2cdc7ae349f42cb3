//! Choosing the few members with whom a node compares its state.
//!
//! Members form a ring, and each takes the next two who answer. If the mesh is a set of camps in
//! which everyone hears everyone, then each camp's walks together pass over every member outside
//! it, so anyone who joins two camps is found by the one before it in each. A few long links, as
//! in a small-world graph, then let gossip cross the group in about four steps.
//!
//! Only a direct answer counts. News that goes from neighbour to neighbour crosses a bridge or a hub
//! once, and each hop repairs its own losses, where a relayed path does neither.

use crate::{ids::PersonId, net::Reach, tuning};

/// How a member has been heard.
#[derive(Clone, Copy, PartialEq)]
pub enum Heard {
    Directly,
    Relayed,
    /// Never, or not since others fell silent.
    Untried,
    Not,
}

/// One group's ring, as this node sees it.
#[derive(Default)]
pub struct Partners {
    /// The other members, in the order in which they follow this node.
    ring: Vec<PersonId>,
    /// Those of them in this node's place, in an order of its own.
    shortcuts: Vec<PersonId>,
    /// Those of the next few in the ring who are in another place.
    abroad: Vec<PersonId>,
    pub walk: Walk,
}

impl Partners {
    /// Lays out the ring anew. It passes through one place after another, so that gossip seldom
    /// crosses the links between them.
    pub fn on_members<P: Ord>(
        &mut self,
        me: PersonId,
        members: &[PersonId],
        place: impl Fn(PersonId) -> P,
    ) {
        self.ring = members.iter().copied().filter(|&person| person != me).collect();
        self.ring.sort_by_cached_key(|&person| (place(person), person));
        let before = self.ring.partition_point(|&person| (place(person), person) < (place(me), me));
        self.ring.rotate_left(before);
        self.shortcuts = self.ring.iter().copied().filter(|&it| place(it) == place(me)).collect();
        self.abroad = self.ring.iter().copied().take(tuning::SUCCESSORS).collect();
        self.abroad.retain(|&person| place(person) != place(me));
        self.shortcuts.sort_by_cached_key(|&person| me.affinity(person));
        self.shortcuts.truncate(tuning::SILENT_PER_PARTNER);
    }

    /// The other members, from the next one on.
    pub fn ring(&self) -> &[PersonId] {
        &self.ring
    }

    /// Finds the successors anew, and returns the last walk.
    pub fn rewalk(&mut self, heard: impl Fn(PersonId) -> Heard) -> Walk {
        std::mem::replace(
            &mut self.walk,
            walk(self.ring.iter().copied(), tuning::SUCCESSORS, heard),
        )
    }

    /// Those who come next, and are not known to be silent.
    pub fn successors(&self) -> impl Iterator<Item = PersonId> {
        self.walk.answering().chain(self.walk.untried.iter().copied().take(tuning::SUCCESSORS))
    }

    /// The long links.
    pub fn shortcuts(&self, reach: impl Fn(PersonId) -> Reach) -> impl Iterator<Item = PersonId> {
        let live = self.shortcuts.iter().copied().filter(move |&it| reach(it) < Reach::Suspect);
        live.take(tuning::SHORTCUTS)
    }

    /// Whether to ask this member to pass on its news. Those who come before this node in the ring
    /// would, but where members have been passed over, they may be cut off from all news too.
    /// And between places, only those who have asked are heeded.
    pub fn follows(&self, person: PersonId) -> bool {
        (self.walk.passed_over() > 0 || self.abroad.contains(&person))
            && self.successors().any(|it| it == person)
    }
}

/// What a walk along the ring has found.
#[derive(Default)]
pub struct Walk {
    /// Those who answer.
    pub partners: Vec<PersonId>,
    /// Those who have to be tried before the walk can go on.
    pub untried: Vec<PersonId>,
    /// Those who were passed over.
    pub silent: Vec<PersonId>,
    /// Those who were passed over, and answer through a relay.
    relayed: Vec<PersonId>,
    /// Whether it went all the way round, and found too few.
    pub is_short: bool,
}

impl Walk {
    /// The partners, and the first who are relayed, since their relay may be no member.
    pub fn answering(&self) -> impl Iterator<Item = PersonId> {
        self.partners.iter().chain(self.relayed.iter().take(tuning::SUCCESSORS)).copied()
    }

    fn passed_over(&self) -> usize {
        self.silent.len() + self.relayed.len()
    }
}

/// Walks along `candidates` until `wanted` of them answer.
///
/// The more are silent, the more are tried at once. Where nearly all are, this node may be in a
/// camp with one thin thread to the rest, so it does not stop at its own camp's members. Until
/// it has found the next who answer, later ones who are known to stand in for them.
fn walk(
    candidates: impl Iterator<Item = PersonId>,
    wanted: usize,
    heard: impl Fn(PersonId) -> Heard,
) -> Walk {
    let mut walk = Walk::default();
    for person in candidates {
        let passed_over = walk.passed_over();
        let lacking =
            (wanted + passed_over / tuning::SILENT_PER_PARTNER).saturating_sub(walk.partners.len());
        let is_held_up = walk.untried.len() >= lacking.max(2 * passed_over);
        if lacking == 0 || is_held_up && passed_over < wanted {
            return walk;
        }
        match heard(person) {
            Heard::Directly => walk.partners.push(person),
            _ if is_held_up => {}
            Heard::Untried => walk.untried.push(person),
            Heard::Relayed => walk.relayed.push(person),
            Heard::Not => walk.silent.push(person),
        }
    }
    Walk { is_short: walk.untried.is_empty(), ..walk }
}

/// Those along the ring who share more of this node's messages than anyone before them.
///
/// A member passes on only what it may read. So the ring alone would not join two old members
/// between whom all have joined later, and these do.
pub fn elders(
    ring: impl Iterator<Item = PersonId>,
    held: u64,
    shared: impl Fn(PersonId) -> u64,
) -> Vec<PersonId> {
    let (mut elders, mut most) = (Vec::new(), 0);
    for person in ring {
        if most == held {
            break;
        }
        let count = shared(person);
        if count > most {
            most = count;
            elders.push(person);
        }
    }
    elders
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn person(number: u8) -> PersonId {
        PersonId([number; 32])
    }

    fn ring_after(me: u8, members: u8) -> impl Iterator<Item = PersonId> {
        (me + 1..members).chain(0..me).map(person)
    }

    /// Whether the partners' links join all members, if those hear each other for whom `hears`.
    fn is_connected(members: u8, hears: impl Fn(u8, u8) -> bool) -> bool {
        let mut links = Vec::new();
        for me in 0..members {
            let reach =
                |other: PersonId| if hears(me, other.0[0]) { Heard::Directly } else { Heard::Not };
            let walk = walk(ring_after(me, members), tuning::SUCCESSORS, reach);
            links.extend(walk.partners.iter().flat_map(|it| [(me, it.0[0]), (it.0[0], me)]));
        }
        let (mut reached, mut next) = (BTreeSet::from([0]), vec![0]);
        while let Some(from) = next.pop() {
            next.extend(
                links
                    .iter()
                    .filter(|link| link.0 == from && reached.insert(link.1))
                    .map(|link| link.1),
            );
        }
        reached.len() == usize::from(members)
    }

    #[test]
    fn two_camps_are_joined_by_the_one_member_who_hears_both_wherever_it_is() {
        for bridge in 0..200 {
            assert!(is_connected(200, |a, b| a == bridge
                || b == bridge
                || (a % 7 == 0) == (b % 7 == 0)));
        }
    }

    #[test]
    fn a_few_members_find_the_one_thread_that_joins_them_to_the_rest() {
        // The last of the camp walks over all the others. A thread of another's serves it as a relay.
        for (camp, far_end) in [(1, 150), (3, 77), (5, 199)] {
            let is_thread = |a: u8, b: u8| (a.min(b), a.max(b)) == (camp - 1, far_end);
            assert!(is_connected(200, |a, b| (a < camp) == (b < camp) || is_thread(a, b)));
        }
    }

    #[test]
    fn a_walk_tries_twice_as_many_as_it_has_passed_over() {
        let reach = |other: PersonId| if other.0[0] <= 16 { Heard::Not } else { Heard::Untried };
        assert_eq!(walk(ring_after(0, 200), 2, reach).untried.len(), 32);
        assert_eq!(walk(ring_after(100, 200), 2, reach).untried.len(), 2);
    }

    #[test]
    fn an_old_member_is_found_behind_those_who_joined_later() {
        let shared = |other: PersonId| {
            [(3, 4), (9, 2), (40, 10), (50, 10)]
                .iter()
                .find(|it| it.0 == other.0[0])
                .map_or(0, |it| it.1)
        };
        assert_eq!(elders(ring_after(0, 200), 10, shared), [person(3), person(40)]);
    }
}
