//! The second hello, so that no one member is anybody's only source.
//!
//! The push and the ring make up for each other, unless both lead through the same member: a head, or a
//! relay who is also next in the ring. There a round also greets whoever comes after that member. So the
//! *deputies*, who are second in their places, form a ring beside that of the heads.

use rand::seq::IndexedRandom;

use super::{Mesh, bad_relays, gossip::Reason, link, places::Place, trunks::Trunks};
use crate::{
    context::Context, epochs::header::EpochTag, group::common::Common, ids::PersonId,
    time::Instant, tuning,
};

/// The head epoch, and when it will have stood long enough to be told of. A round may be seconds later.
#[derive(Default)]
pub struct Seconds(Option<EpochTag>, Option<Instant>);

impl Seconds {
    pub fn deadline(&self) -> Option<Instant> {
        self.1
    }

    pub fn poll(&mut self, cx: &mut Context, common: &mut Common) {
        if self.0 != common.keys.head.tag() {
            *self = Seconds(common.keys.head.tag(), Some(cx.now + tuning::CALM_KEYS));
        } else if self.1.take_if(|at| *at <= cx.now).is_some() {
            tell(cx, common, cx.now, Reason::Rumour);
        }
    }
}

/// Has those greeted who come after the next partner and the next bridge, where they need it.
pub fn tell(cx: &mut Context, Common { keys, mesh, .. }: &mut Common, at: Instant, reason: Reason) {
    // In a jam or a split this can wait, but not for ever, since a head can feign a queue.
    let can_wait =
        mesh.pulse.was_troubled(cx.now) && cx.now - mesh.seconded_at < tuning::LONGEST_TRUST;
    let head = keys.head.epoch().filter(|_| !can_wait);
    let Some(author) = head.map(|it| it.header.author) else { return };
    let mut people = if is_deputy(cx, mesh, cx.me) { abroad(cx, mesh) } else { Vec::new() };
    if let [next, after, ..] = mesh.ring.partners[..]
        && bad_relays::suppliers(cx, mesh, author, after).contains(&next)
    {
        people.push(after);
    }
    mesh.seconded_at = cx.now;
    people.retain(|&it| link::is_calm(cx, it));
    people.into_iter().for_each(|it| mesh.gossip.plan(it, at, reason));
}

/// Messages have been fetched from a peer. If a deputy has had to do that abroad, its head won't pass them on.
pub fn on_fetched(cx: &mut Context, common: &mut Common, from: PersonId) {
    if !common.mesh.is_mine(cx.me, from) && are_paired(cx, &common.mesh, from) {
        tell(cx, common, cx.now + tuning::RESTLESS_ROUND, Reason::Round);
    }
}

/// Whether this node and a peer abroad are both deputies, with no queue between. What the peer tells of
/// has then been left to the heads already.
pub fn are_paired(cx: &Context, mesh: &Mesh, peer: PersonId) -> bool {
    is_deputy(cx, mesh, cx.me)
        && is_deputy(cx, mesh, peer)
        && link::is_calm(cx, peer)
        && !mesh.pulse.was_troubled(cx.now)
}

/// Whether a member is the second of those in its place who answer, or the only one.
pub fn is_deputy(cx: &Context, Mesh { places, ring, .. }: &Mesh, person: PersonId) -> bool {
    let there = places.around(person).iter().filter(|&&it| !ring.is_absent(cx, it));
    there.take(2).last() == Some(&person)
}

/// The deputy of the next place. If that one is alone there, and trunks lead through it, the next too.
fn abroad(cx: &mut Context, Mesh { places, ring, sweep, .. }: &Mesh) -> Vec<PersonId> {
    let (Some(home), heap) = (places.of(cx.me), Trunks::heap(places.count())) else {
        return Vec::new();
    };
    let round = places.trunks().unwrap_or(&heap).round_from(home);
    let pair = |(at, &place): (usize, &Place)| {
        let members = places.members(place).iter().copied();
        let head = ring.first_of(cx, members.clone())?;
        Some((at, head, ring.first_of(cx, members.filter(|&it| it != head)).unwrap_or(head)))
    };
    let pairs = Vec::from_iter(round.iter().enumerate().filter_map(pair).take(2));
    // Only a head calls for those abroad, so a deputy would never learn that they are back.
    let passed = &round[..pairs.first().map_or(round.len(), |it| it.0 + 1)];
    let firsts = passed.iter().flat_map(|&it| places.members(it).iter().take(2));
    let is_missed = |it: &&PersonId| ring.is_absent(cx, **it) && !sweep.unheard().contains(it);
    if let Some(&&person) = Vec::from_iter(firsts.filter(is_missed)).choose(&mut cx.rng) {
        link::try_sound(cx, person, tuning::IDLE_ROUND);
    }
    let is_gate = matches!(pairs[..], [(at, head, deputy), (next, ..)] if head == deputy
        && places.trunks().and_then(|it| it.towards(home, round[next], |it| it == round[at])).is_some());
    pairs.iter().take(1 + usize::from(is_gate)).map(|it| it.2).collect()
}
