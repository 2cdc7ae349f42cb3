//! Whom to tell of which messages [by name](crate::sync::named), and when.
//!
//! | messages | are named to | because |
//! |---|---|---|
//! | that had to be fetched | the heap, the bridges and those who follow | the push has probably missed them too |
//! | that were pushed to a head | the bridges whom it has not served | a whole place may have been missed, and nobody there can tell |
//! | that a hello has shown a peer to lack | that peer | it need not search for them |

use std::collections::BTreeMap;

use super::{Mesh, link};
use crate::{
    context::Context, group::common::Common, ids::PersonId, messages::twins::Place, seam::Class,
    sync::named::Names, time::Instant, tuning, wire::Talk,
};

/// One group's tips that have yet to be given: to whom, and from when on each message may be named.
#[derive(Default)]
pub struct Tips(BTreeMap<PersonId, Vec<(Instant, Place)>>);

impl Tips {
    pub fn deadline(&self) -> Option<Instant> {
        self.0.values().flatten().map(|&(at, _)| at).min()
    }
}

/// Has these messages named to a peer by then. Many are better left to a hello, whose tally
/// will plainly differ.
pub fn plan(cx: &Context, mesh: &mut Mesh, peer: PersonId, messages: &[Place], at: Instant) {
    let mut names = mesh.tips.0.remove(&peer).unwrap_or_default();
    if names.len() + messages.len() > tuning::RECENT_MESSAGES {
        let at = mesh.gossip.on_backlog(cx.now, cx.transport.flight_time());
        return mesh.gossip.tell(peer, at);
    }
    names.extend(messages.iter().map(|&it| (at, it)));
    mesh.tips.0.insert(peer, names);
}

/// These messages have been fetched from a peer. They go over a heap of those who may read them.
pub fn on_fetched(cx: &Context, common: &mut Common, from: PersonId, messages: &[Place]) {
    let Common { keys, mesh, .. } = common;
    let (ring, ends) = (&mesh.ring, messages.first().into_iter().chain(messages.last()));
    let mut peers = Vec::from_iter(ring.bridges.iter().copied().chain(mesh.followers(cx)));
    for known in ends.filter_map(|it| keys.keyring.recent(it.0)) {
        peers.extend(ring.heap(cx, &mesh.places, |it| known.epoch.roster.lists(it)));
    }
    let count = if ring.is_lonely { tuning::COMPANY } else { 1 };
    peers.extend(ring.partners.iter().take(count));
    peers.sort_unstable();
    peers.dedup();
    for peer in peers.into_iter().filter(|&it| it != from) {
        let wait = link::timeout(cx, peer) * u32::from(!link::is_calm(cx, peer));
        plan(cx, mesh, peer, messages, cx.now + wait.min(tuning::RESTLESS_ROUND));
    }
    // The round is for elders.
    mesh.gossip.have_round_by(cx.now + tuning::BUSY_ROUND);
}

/// This message has been pushed here, by way of the places of these people or on to them.
pub fn on_pushed(cx: &Context, mesh: &mut Mesh, message: Place, served: &[PersonId]) {
    let is_served = |it| served.iter().any(|&other| mesh.places.are_together(it, other));
    let is_open = |&it: &PersonId| !is_served(it) && link::is_calm(cx, it);
    for bridge in Vec::from_iter(mesh.ring.bridges.iter().copied().filter(is_open)) {
        // Those of a second or a few share a tip. The ring of heads takes each trunk twice.
        let span = if mesh.places.count() > tuning::FEW {
            tuning::BUSY_ROUND
        } else {
            tuning::RESTLESS_ROUND
        };
        let ripe_at = cx.now + super::settling_time(cx) + mesh.pulse.lateness(cx.now);
        let at = Instant(ripe_at.0.next_multiple_of(span.as_micros() as u64));
        plan(cx, mesh, bridge, &[message], at);
    }
}

/// Gives the tips that are due.
pub fn poll(cx: &mut Context, common: &mut Common) {
    let mut due = Vec::new();
    common.mesh.tips.0.retain(|&peer, names| {
        let ripe = names.extract_if(.., |(at, _)| *at <= cx.now);
        due.push((peer, Names(ripe.map(|(_, name)| name).collect())));
        !names.is_empty()
    });
    for (peer, mut names) in due {
        names.keep_shared(common.shared(cx, peer));
        // No name tells twins apart.
        if names.0.iter().any(|&it| common.mail.archive.has_twins(&cx.records, it)) {
            common.mesh.gossip.tell(peer, cx.now);
        } else if !names.0.is_empty() && !link::is_silent(cx, peer) {
            cx.transport.talk(peer, Class::Request, common.id, Talk::Tip(names.encode()));
        }
    }
}
