//! Paths through other nodes, for peers who can't be reached directly.
//!
//! A relayed datagram is sealed for its destination, and travels inside each hop's own session with
//! a source route. Each relay notes whom it came from, so the destination has the way back, and no
//! datagram passes a node twice. Relays keep no state for a path, and never acknowledge or repeat.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};

use super::{session::noise::OVERHEAD_BYTES, tuning};
use crate::{codec, ids::PersonId, time::Instant};

/// The start of a person's ID: too long to forge a match for, which would only win a relay's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hop([u8; 8]);

impl Hop {
    /// The hop that stands for a person.
    pub fn of(person: PersonId) -> Hop {
        Hop(codec::prefix(&person.0))
    }

    /// The least ID that starts so.
    pub fn least(self) -> PersonId {
        let mut person = PersonId::default();
        person.0[..8].copy_from_slice(&self.0);
        person
    }
}

/// How a datagram goes or came.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Way {
    Direct(SocketAddr),
    /// The nodes on the way, from this node's neighbour to the other end.
    Relayed(Vec<Hop>),
}

impl Way {
    pub fn hops(&self) -> Option<&[Hop]> {
        match self {
            Way::Direct(_) => None,
            Way::Relayed(route) => Some(route),
        }
    }

    pub fn address(&self) -> Option<SocketAddr> {
        match *self {
            Way::Direct(address) => Some(address),
            Way::Relayed(_) => None,
        }
    }

    /// Whether this person may be at its other end. An address could be anyone's.
    pub fn may_end_at(&self, person: PersonId) -> bool {
        self.hops().is_none_or(|route| route.last() == Some(&Hop::of(person)))
    }

    /// What going this way adds to a datagram.
    pub fn overhead_bytes(&self) -> usize {
        self.hops().map_or(0, |route| OVERHEAD_BYTES + 5 + size_of_val(route))
    }
}

/// A datagram between two hops, neither of which is named in it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Forward<'a> {
    /// Where it has been, latest first.
    pub behind: Vec<Hop>,
    /// Where it is to go, next first.
    pub ahead: Vec<Hop>,
    #[serde(with = "serde_bytes")]
    pub datagram: &'a [u8],
}

/// The one path to a peer: straight to its address, or through other nodes while that fails.
#[derive(Clone, Default)]
pub struct Route {
    /// A peer who has only ever come through a relay has none.
    pub address: Option<SocketAddr>,
    /// All the addresses that it may be at. Openings and probes go to each, and a handshake chooses.
    candidates: Vec<SocketAddr>,
    /// Whether it is no stranger, though it has called and was never looked up.
    pub is_known: bool,
    /// Those through whom it has said that it can be reached.
    pub relays: Vec<PersonId>,
    /// Those who may hear this peer, and until when that is believed.
    pub guides: (Vec<PersonId>, Instant),
    /// How many guides have had their turn, and how many more will have with the next probe.
    pub guide_turns: (usize, usize),
    /// Since the last handshake: whether there has been a sign that a direct way works, and how
    /// often a direct hint has ended a silence.
    is_hinted: bool,
    revivals: u8,
    /// Where its datagrams come from, which on a node with two addresses is not where ours go.
    source: Option<SocketAddr>,
    detour: Option<Detour>,
}

#[derive(Clone)]
struct Detour {
    route: Vec<Hop>,
    /// When to try the direct way again, and how long to wait after that.
    retry_at: Instant,
    retry_wait: Duration,
}

impl Route {
    pub fn way(&self) -> Option<Way> {
        self.hops().map(|route| Way::Relayed(route.to_vec())).or(self.direct())
    }

    pub fn direct(&self) -> Option<Way> {
        self.address.map(Way::Direct)
    }

    pub fn hops(&self) -> Option<&[Hop]> {
        self.detour.as_ref().map(|detour| &detour.route[..])
    }

    pub fn first_hop(&self) -> Option<Hop> {
        self.hops()?.first().copied()
    }

    /// Whether it has called, and was never looked up.
    pub fn is_stranger(&self) -> bool {
        !self.is_known && self.candidates.is_empty()
    }

    pub fn is_relayed(&self) -> bool {
        self.detour.is_some()
    }

    /// Whether a datagram that came this way may be from this peer, as far as is known.
    pub fn may_have_come(&self, person: PersonId, way: &Way) -> bool {
        match *way {
            Way::Direct(from) => [self.address, self.source].contains(&Some(from)),
            Way::Relayed(_) => way.may_end_at(person),
        }
    }

    /// Whether a hint that came this way may be the answer to a probe.
    pub fn may_have_been_tried(&self, person: PersonId, way: &Way) -> bool {
        self.may_have_come(person, way) || self.other_addresses().any(|other| other == *way)
    }

    /// The direct ways besides [`Path::direct`].
    pub fn other_addresses(&self) -> impl Iterator<Item = Way> {
        self.candidates.iter().filter(|&&it| Some(it) != self.address).map(|&it| Way::Direct(it))
    }

    /// Where an opening goes besides [`Path::way`]. Only the peer can answer one, so this is how a
    /// hint is put to the test.
    pub fn other_dials(&self) -> Vec<Way> {
        let is_wanted = !self.is_relayed() || self.is_hinted;
        let direct = self.direct().filter(|_| self.is_relayed());
        direct.into_iter().chain(self.other_addresses()).filter(|_| is_wanted).collect()
    }

    pub fn on_hint(&mut self, way: &Way, was_silent: bool) {
        if way.hops().is_none() {
            (self.is_hinted, self.revivals) =
                (true, self.revivals.saturating_add(was_silent.into()));
        }
    }

    /// Whether some other node seems to have its address, as behind two routers with one subnet:
    /// it was dialled because of a hint, and fell silent again, and there is another.
    pub fn is_usurped(&self) -> bool {
        self.revivals > 1
    }

    /// Takes the addresses, likeliest first, and says whether any is new.
    pub fn learn(&mut self, addresses: &[SocketAddr]) -> bool {
        let is_new = |it| !self.candidates.contains(it) && Some(*it) != self.address;
        let is_news = addresses.iter().any(is_new);
        if is_news {
            (self.is_hinted, self.revivals) = (self.is_relayed(), 0);
            let likeliest = addresses.first().copied();
            // Behind NAT it may still be where it was. What comes from there must draw a handshake,
            // or it would be heard for ever, and answered somewhere else.
            self.source.take_if(|_| self.address != likeliest);
            self.address = likeliest;
        }
        self.candidates = addresses.to_vec();
        is_news
    }

    /// Forgets its relays, and its address unless a handshake has come from there.
    pub fn keep_only_proven(&mut self) {
        self.address = self.source;
        self.relays.clear();
    }

    /// A handshake has ended. Returns the peer's address, if this shows which it is.
    pub fn on_handshake(&mut self, way: &Way, was_dialled: bool) -> Option<SocketAddr> {
        (self.is_hinted, self.revivals) = (false, 0);
        let Way::Direct(from) = *way else { return None };
        self.source = Some(from);
        let had_choice = self.other_addresses().next().is_some();
        let is_shown = was_dialled || had_choice || self.address.is_none();
        let is_new = is_shown && (self.address.replace(from) != Some(from) || had_choice);
        // No card has a link-local address, so only its proof puts it on the disk.
        let is_unlisted = matches!(from, SocketAddr::V6(it) if it.ip().is_unicast_link_local());
        (is_new || is_unlisted && self.address == Some(from)).then_some(from)
    }

    /// Says whether that is a change.
    pub fn go_direct(&mut self) -> bool {
        self.address.is_some() && self.detour.take().is_some()
    }

    /// Says whether that is a change.
    pub fn go_through(&mut self, now: Instant, route: &[Hop]) -> bool {
        let (retry_wait, _) = tuning::DIRECT_RETRY;
        let new = Detour { route: Vec::new(), retry_at: now + retry_wait, retry_wait };
        let detour = self.detour.get_or_insert(new);
        std::mem::replace(&mut detour.route, route.to_vec()) != route
    }

    /// The direct ways, if the path is relayed and it is time to try those again.
    pub fn take_direct_tries(&mut self, now: Instant) -> Vec<Way> {
        let Some(detour) = self.detour.as_mut().filter(|detour| detour.retry_at <= now) else {
            return Vec::new();
        };
        detour.retry_wait = (detour.retry_wait * 2).min(tuning::DIRECT_RETRY.1);
        detour.retry_at = now + detour.retry_wait;
        self.direct().into_iter().chain(self.other_addresses()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_who_names_its_address_behind_nat_must_prove_the_outer_one_again() {
        let [old, outer, inner] = [1, 2, 3].map(|host| SocketAddr::from(([10, 0, 0, host], 1)));
        let (person, way, mut route) = (PersonId::default(), Way::Direct(outer), Route::default());
        route.learn(&[old]);
        route.on_handshake(&way, true);
        route.learn(&[inner, outer]);
        assert!(!route.may_have_come(person, &way));
        assert_eq!(route.on_handshake(&way, true), Some(outer));
        assert_eq!(route.way(), Some(way));
    }
}
