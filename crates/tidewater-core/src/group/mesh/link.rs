//! All that a group's mesh knows and asks of the node's network.

use std::time::Duration;

use super::{asker::Peers, places::Places};
pub use crate::net::Echo;
use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    net::Reach,
    seam::Token,
    time::Instant,
    transport::Transport,
};

/// Whether a peer has used up its tries.
pub fn is_silent(cx: &Context, peer: PersonId) -> bool {
    cx.transport.net.is_silent(peer)
}

/// Whether a peer has been silent for longer than chance or a queue explains. That shows much sooner.
pub fn is_missed(cx: &Context, peer: PersonId, silence: Duration) -> bool {
    is_silent(cx, peer)
        || cx.transport.net.reach(peer) >= Reach::Suspect
            && silence > timeout(cx, peer) * tries(cx).into()
            && is_calm(cx, peer)
}

/// Whether the way to a peer leads through other nodes.
pub fn is_relayed(cx: &Context, peer: PersonId) -> bool {
    cx.transport.net.is_relayed(peer)
}

/// The last relay of such a way, who hears that peer.
pub fn relay_to(cx: &Context, peer: PersonId) -> Option<PersonId> {
    cx.transport.net.relay_to(peer)
}

/// Whether any datagram has come through a router.
pub fn is_routed(cx: &Context) -> bool {
    cx.transport.net.ways().places.is_routed
}

/// When anything last came from a peer with no relay between.
pub fn met_at(cx: &Context, peer: PersonId) -> Option<Instant> {
    cx.transport.net.met_at(peer)
}

/// When a peer who watches this node last knocked.
pub fn knocked_at(cx: &Context, peer: PersonId) -> Option<Instant> {
    cx.transport.net.knocked_at(peer)
}

/// The datagrams in a row that a peer must miss before that is more than chance.
pub fn tries(cx: &Context) -> u8 {
    cx.transport.net.ways().luck.tries()
}

/// Whether much is lost by chance.
pub fn is_lossy(cx: &Context) -> bool {
    cx.transport.net.ways().luck.calm_losses > 0.5
}

/// How long an answer from this peer may take now.
pub fn timeout(cx: &Context, peer: PersonId) -> Duration {
    cx.transport.net.timeout(cx.now, peer)
}

/// How long its echo may take if no queue stands. A node that has lost its links suspects one, with no proof.
pub fn echo_wait(cx: &Context, peer: PersonId) -> Duration {
    let usual = cx.transport.distance(peer).max(cx.transport.net.round_trip());
    timeout(cx, peer).min(3 * usual).max(crate::tuning::ECHO_WAITS.0)
}

/// Whether a queue surely stands on the way to a peer. A cut or a longer route often passes for a lesser one.
pub fn is_jammed(cx: &Context, peer: PersonId) -> bool {
    cx.transport.net.ways().is_jammed(cx.now, cx.transport.net.lane(peer))
}

/// How long acks wait on the way to a peer, or for this node, at home. Without a queue that is no time.
pub fn slack(cx: &Context, peer: PersonId) -> Duration {
    cx.transport.net.slack(cx.now, peer)
}

/// Whether no queue stands on the way to a peer.
pub fn is_calm(cx: &Context, peer: PersonId) -> bool {
    cx.transport.is_calm(peer)
}

/// Whether a crowd shares a queue on the way to a peer, or for this node, at home.
pub fn is_short_of_air(cx: &Context, peer: PersonId) -> bool {
    cx.transport.is_short_of_air(peer)
}

/// Whether a queue stands on the way to some who are said to be at home, and not to the others.
pub fn has_strays(cx: &Context) -> bool {
    let ways = cx.transport.net.ways();
    !ways.is_calm_astray(cx.now) && !ways.is_congested(cx.now, crate::net::Place::Home)
}

/// Whether each node seems to have a radio of its own.
pub fn has_own_air(cx: &Context) -> bool {
    cx.transport.net.ways().has_own_air()
}

/// Whether this node has air of its own, where a fifth of all first tries fail by chance.
pub fn is_noisy(cx: &Context) -> bool {
    has_own_air(cx) && cx.transport.net.ways().luck.chance() > 0.2
}

/// How long a new copy would wait in this node's own queue.
pub fn backlog(cx: &Context) -> Duration {
    let (net, class) = (&cx.transport.net, crate::net::Class::Live);
    net.wait_in(class).max(2 * net.waited_in(cx.now, class))
}

/// How long so many bytes take to leave for someone at home, and the least round trip there.
pub fn pace_at_home(cx: &Context, bytes: usize) -> (Duration, Duration) {
    let path = cx.transport.net.ways().path(crate::net::Place::Home);
    (path.time_for(bytes), path.least().unwrap_or(cx.transport.net.round_trip()))
}

/// Asks whether someone is there, in a few bytes and without a session. The caller sets the pace.
pub fn knock(cx: &mut Context, group: GroupId, peer: PersonId) {
    cx.transport.survey(group, peer, false);
}

/// The same, unless air is too short for it.
pub fn try_knock(cx: &mut Context, group: GroupId, peer: PersonId) {
    cx.transport.knock(group, peer);
}

/// Knocks for all of the node's groups at someone who may well be gone, unless one has done so within `rest`.
/// Says whether the node's allowance had room.
pub fn sound(cx: &mut Context, peer: PersonId, rest: Duration) -> bool {
    cx.transport.sound(peer, rest, false)
}

/// The same, unless air is too short for it, or the peer's place has had its share.
pub fn try_sound(cx: &mut Context, peer: PersonId, rest: Duration) {
    cx.transport.sound(peer, rest, true);
}

/// Whether soundings wait for an answer from anyone.
pub fn lacks_budget(cx: &mut Context) -> bool {
    cx.transport.net.lacks_budget(cx.now)
}

/// Sounds a peer for a sweep in which this `share` of a group takes part. If the allowance had room, it says
/// how long to rest, so that all of the node's sweeps keep within its part of the subnet's.
pub fn sweep(cx: &mut Context, peer: PersonId, rest: Duration, share: f32) -> Option<Duration> {
    if cx.transport.net.has_missed_sounding(cx.now, peer, rest) {
        return Some(Duration::ZERO);
    }
    sound(cx, peer, rest).then(|| cx.transport.net.pay_for_sweep(cx.now, peer, share))
}

/// A peer has missed several soundings, so its frames are to wait out of line.
pub fn step_aside(cx: &mut Context, peer: PersonId) {
    cx.transport.net.step_aside(cx.now, peer);
}

/// A silent peer has echoed, so it is worth trying again.
pub fn pardon(cx: &mut Context, peer: PersonId) {
    cx.transport.net.pardon(cx.now, peer);
}

/// Tells the network who shares a way, unless no survey has shown that.
pub fn set_places(cx: &mut Context, places: &Places) {
    let all = Vec::from_iter((0..places.count()).map(|place| places.members(place)));
    let size = all.iter().map(|members| members.len()).sum();
    for members in all.into_iter().filter(|_| places.digest().serials > 0) {
        let senior = members.first().filter(|_| !members.contains(&cx.me));
        let name = senior.map(|it| u16::from_le_bytes([it.0[0], it.0[1]]));
        members.iter().for_each(|&it| cx.transport.net.relabel(it, size, name));
    }
}

/// Whether a frame with such a token is on its way to a peer.
pub fn has_frame_for(cx: &Context, peer: PersonId, is_meant: impl Fn(&Token) -> bool) -> bool {
    cx.transport.net.has_frame_for(peer, is_meant)
}

/// Drops the frames with such a token.
pub fn withdraw(cx: &mut Context, is_needless: impl Fn(&Token) -> bool) {
    cx.transport.net.withdraw_if(cx.now, |_, token, _| is_needless(token));
}

/// Everyone of whom the network keeps anything.
pub fn linked(cx: &Context) -> Vec<PersonId> {
    cx.transport.net.linked().collect()
}

/// So many of these guides, from the one at `first`, whose turn it is to be tried as relays to someone.
pub fn next_guides(
    cx: &mut Context,
    person: PersonId,
    guides: &[PersonId],
    (first, count): (usize, usize),
) -> Vec<PersonId> {
    cx.transport.net.next_guides(person, guides, (first, count))
}

impl Peers for Transport {
    fn now(&self) -> Instant {
        self.now
    }

    fn round_trip(&self) -> Duration {
        self.net.round_trip()
    }

    fn is_down(&self, peer: PersonId) -> bool {
        self.net.reach(peer) == Reach::Down
    }

    fn is_mute(&self, peer: PersonId, since: Instant) -> bool {
        self.net.reach(peer) >= Reach::Suspect
            && self.net.heard_at(peer).is_none_or(|at| at <= since)
            && !self.net.is_congested(self.now)
    }

    fn may_queue(&self) -> bool {
        self.net.is_strained(self.now) || self.net.is_congested(self.now)
    }

    fn is_queued(&self, peer: PersonId) -> bool {
        !self.net.is_silent(peer) && self.is_short_of_air(peer)
    }

    fn distance(&self, peer: PersonId) -> Duration {
        self.net.round_trip_to(peer).unwrap_or(self.net.round_trip())
    }

    fn is_abroad(&self, peer: PersonId) -> bool {
        crate::seam::View::is_abroad(&self.view(), peer)
    }

    fn answer_due(&self, peer: PersonId, asked_at: Instant) -> Instant {
        let net = &self.net;
        asked_at.max(net.fed_at(peer).unwrap_or_default())
            + net.time_to_send(net.lane(peer), crate::net::Class::Request, 0)
            + (net.timeout(self.now, peer) * (net.ways().luck.tries() + 1).into())
                .max(crate::tuning::SOLE_ANSWER.1 * self.is_queued(peer).into())
    }
}
