//! What the node hands a group from the network, where the state has no part in it.

use rand::seq::IteratorRandom;

use super::{link, parking::Pushed, spreading};
use crate::{
    context::Context,
    group::Group,
    ids::PersonId,
    seam::{Token, View},
    tuning,
    wire::{Duty, Item},
};

impl Group {
    /// Whom to knock at, in case they have lost their disks: the next members in the ring, a bridge,
    /// those who follow this node, and a former member.
    pub fn watched(&self, cx: &mut Context) -> Vec<PersonId> {
        let net = cx.transport.view();
        let is_former = |&it: &PersonId| !self.seats(it) && net.heard_at(it).is_some();
        let former = self.people().filter(is_former).choose(&mut cx.rng);
        let (mesh, ring) = (&self.common.mesh, &self.common.mesh.ring);
        let next = ring.partners.iter().take(tuning::SUCCESSORS).chain(ring.bridges.first());
        next.copied().chain(mesh.gossip.followers()).chain(former).collect()
    }

    /// Who comes after those, for a node that has few to knock at. In a large group they would be
    /// many more sessions, and it has other peers enough.
    pub fn next_watched(&self, cx: &Context) -> impl Iterator<Item = PersonId> {
        let (mesh, ring) = (&self.common.mesh, &self.common.mesh.ring);
        let most = if mesh.is_large() { 0 } else { tuning::LEAST_WATCHED };
        ring.others().iter().copied().filter(|&it| !ring.is_absent(cx, it)).take(most)
    }

    pub fn on_echo(&mut self, cx: &mut Context, peer: PersonId, echo: link::Echo) {
        if self.seats(peer) {
            let mesh = &mut self.common.mesh;
            mesh.census.on_echo(cx.now, peer, echo);
            mesh.sites.on_echo(cx.now, peer, echo);
            mesh.ring.on_echo(cx.now, peer);
            mesh.detours.on_echo(cx, self.common.id, peer);
            mesh.on_sign(cx, peer);
            link::pardon(cx, peer);
        }
    }

    /// Someone has knocked who had not answered a knock.
    pub fn on_sounded(&mut self, cx: &mut Context, peer: PersonId) {
        if self.common.mesh.ring.is_lonely {
            link::try_knock(cx, self.common.id, peer);
        }
    }

    pub fn on_silent(&mut self, cx: &mut Context, peer: PersonId) {
        if self.seats(peer) {
            let mesh = &mut self.common.mesh;
            mesh.gossip.has_rumour |= mesh.gossip.was_told_rumour(peer);
            mesh.duties.doubt(cx.now, peer, None, false);
            mesh.ring.on_silent(peer);
            mesh.census.on_silent(cx, &mesh.places, &mesh.ring, peer);
        }
    }

    pub fn on_down(&mut self, cx: &mut Context, peer: PersonId) {
        // One who has something for this node believes that it has said so, and must be asked again.
        if self.common.mesh.asker.leads().any(|lead| lead.peer == peer) {
            self.driver.rounds.on_loss(cx, &mut self.common, peer);
        }
        if self.seats(peer) {
            self.common.mesh.ring.on_silent(peer);
        }
    }

    /// A push is late, or has been given up. So has a hello, if there is no job.
    pub fn on_unanswered(
        &mut self,
        cx: &mut Context,
        peer: PersonId,
        token: Token,
        is_given_up: bool,
    ) {
        if token.job.is_some() {
            self.common.mesh.duties.doubt(cx.now, peer, token.job, is_given_up);
        }
        let is_owed = token.is_hello || self.common.mesh.gossip.owed().count() < tuning::MOST_OWED;
        if is_given_up && is_owed && self.knows(peer) {
            self.driver.rounds.on_loss(cx, &mut self.common, peer);
        }
    }

    /// A member does not know the group yet, or this node. It is told, and its duties go to others.
    pub fn on_unknown(&mut self, cx: &mut Context, peer: PersonId) {
        self.common.mesh.duties.doubt(cx.now, peer, None, true);
        let gossip = &mut self.common.mesh.gossip;
        let again_at = gossip.greeted_at(peer).map(|at| at + tuning::RESTLESS_ROUND);
        gossip.forget(peer);
        gossip.tell(peer, again_at.unwrap_or_default().max(cx.now));
    }

    pub fn on_push(&mut self, cx: &mut Context, from: PersonId, item: Item, duty: Duty) {
        self.common.mesh.on_sign(cx, from);
        let pushed = Pushed { from, came_at: cx.now, item, duty };
        spreading::on_push(cx, &mut self.common, &mut self.pushes, pushed);
    }
}
