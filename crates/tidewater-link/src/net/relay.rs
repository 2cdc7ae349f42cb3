//! Relaying, from both sides: whom to ask, and what to do when asked.
//!
//! A relay knows only its own paths. It puts its path to the next hop in place of that hop, so
//! routes grow to the length of a chain of camps with no routing protocol. Anyone with a session
//! may ask, within a rate limit. A relay sees who talks to whom, and how much.

use super::{
    Event, Place, Reach,
    bucket::Bucket,
    peer::Peer,
    route::{Forward, Hop, Way},
    search::{Interest, Probe, Search},
    table::Table,
    tuning,
};
use crate::{ids::PersonId, time::Instant};

pub struct Relay {
    me: Hop,
    /// The relays that have worked lately, latest first.
    proven: Vec<(Hop, Instant)>,
    turn: usize,
    /// Those who are likely to be of use as relays to anyone.
    pub gateways: Vec<PersonId>,
    /// The other neighbours take turns, in the order of their IDs.
    last_asked: PersonId,
    allowance: Bucket,
}

impl Relay {
    pub fn new(me: PersonId) -> Relay {
        Relay {
            me: Hop::of(me),
            proven: Vec::new(),
            turn: 0,
            gateways: Vec::new(),
            last_asked: me,
            allowance: Bucket::new(tuning::ALL_FORWARDING),
        }
    }

    pub fn on_worked(&mut self, now: Instant, relay: Hop) {
        self.on_failed(relay);
        self.proven.truncate(tuning::RELAYS_REMEMBERED - 1);
        self.proven.insert(0, (relay, now + tuning::SEARCH_LIFE));
    }

    pub fn on_failed(&mut self, relay: Hop) {
        self.proven.retain(|&(proven, _)| proven != relay);
    }

    /// The neighbour to send a probe through. One who has not worked lately is a guess.
    pub fn choose<T: Clone>(
        &mut self,
        now: Instant,
        probe: &Probe,
        table: &Table<T>,
        search: &mut Search,
    ) -> Option<Hop> {
        let proven = self.next_proven(now, &[Hop::of(probe.person)], table);
        if probe.prefers_proven && proven.is_some() || !search.guess(now) {
            return proven;
        }
        let mut others = table.iter_after(self.last_asked);
        self.last_asked = others.find(|it| it.id != probe.person && is_fit(it))?.id;
        Some(Hop::of(self.last_asked))
    }

    /// The next of the relays that a peer has named, or else of the gateways. Those of them with
    /// whom there is no session are looked for.
    pub fn suggest<T: Clone>(
        &self,
        now: Instant,
        probe: &Probe,
        table: &Table<T>,
        search: &mut Search,
    ) -> Option<Hop> {
        probe.is_own.then_some(())?;
        let gateways = self.gateways.iter().filter(|_| probe.is_relayed);
        let named = table.get(probe.person)?.route.relays.iter();
        let mut fit = Vec::new();
        for &relay in named.chain(gateways).filter(|&&it| it != probe.person) {
            match table.get(relay) {
                Some(peer) if is_fit(peer) => fit.push(Hop::of(relay)),
                Some(peer) => {
                    let is_untried = peer.record.reach() == Reach::Unknown;
                    search.add(now, relay, Interest::Borrowed, is_untried);
                }
                None => {}
            }
        }
        fit.get((probe.count as usize).checked_rem(fit.len())?).copied()
    }

    fn next_proven<T: Clone>(
        &mut self,
        now: Instant,
        not: &[Hop],
        table: &Table<T>,
    ) -> Option<Hop> {
        self.proven.retain(|&(_, until)| now < until);
        self.turn += 1;
        let (front, back) = self.proven.split_at(self.turn % self.proven.len().max(1));
        let is_usable = |&hop: &Hop| table.find(hop).is_some_and(|peer| is_fit(peer));
        back.iter()
            .chain(front)
            .map(|&(hop, _)| hop)
            .filter(|hop| !not.contains(hop))
            .find(is_usable)
    }

    /// Whether the whole path, with this node between its two parts, is short and has no loop.
    pub fn is_sound(&self, forward: &Forward) -> bool {
        is_sound(&[&forward.behind[..], &[self.me], &forward.ahead].concat())
    }

    /// The routes by which to pass on a neighbour's datagram: one if there is a path, and else
    /// perhaps a few for a probe to try.
    pub fn route<T: Clone>(
        &mut self,
        now: Instant,
        from: PersonId,
        forward: &Forward,
        table: &mut Table<T>,
        search: &mut Search,
    ) -> Vec<Vec<Hop>> {
        let bytes = forward.datagram.len() + tuning::FORWARDING_HEADER_BYTES;
        // What is forwarded takes no room in a window, so it must yield to a queue, or a hub's radio
        // would stay full of others' datagrams and its own frames would never get out.
        let next = forward.ahead.first().and_then(|&it| table.find(it));
        let place = next.map_or(Place::Home, |it| it.lane(&table.shared.ways));
        let is_congested = table.shared.ways.is_congested(now, place);
        let weight = if is_congested { tuning::CONGESTED_FORWARDING_WEIGHT } else { 1 };
        let is_allowed = table.change(from, |peer, _| peer.forwarding.take(now, bytes))
            == Some(true)
            && self.allowance.take(now, bytes * weight);
        let Some((&next, rest)) = forward.ahead.split_first().filter(|_| is_allowed) else {
            return Vec::new();
        };
        let (me, known) = (self.me, table.find(next));
        let fits = |ahead: &Vec<Hop>| is_sound(&[&forward.behind[..], &[me], ahead].concat());
        if let Some(peer) = known.filter(|it| is_open(it) && !table.shared.ways.is_silent(place)) {
            let path = peer.route.hops().map_or(vec![next], <[Hop]>::to_vec);
            return Some([&path, rest].concat()).filter(fits).into_iter().collect();
        }
        if let Some(peer) = known {
            search.add(now, peer.id, Interest::Borrowed, peer.record.reach() == Reach::Unknown);
        }
        let is_unlocated = known.is_none();
        table.events.extend(is_unlocated.then_some(Event::Sought(next)));
        if forward.datagram.len() > tuning::PROBE_BYTES || is_congested {
            return Vec::new();
        }
        // In a crowd, someone else will have a path if there is one. In a chain, nobody else can.
        let neighbours = table.iter().filter(|peer| is_fit(peer)).map(|it| Hop::of(it.id));
        let mut tries: Vec<_> = neighbours.take(tuning::FEW_NEIGHBOURS + 1).collect();
        if tries.len() > tuning::FEW_NEIGHBOURS {
            tries = self.next_proven(now, &forward.behind, table).into_iter().collect();
        }
        let routes = tries.into_iter().map(|hop| [&[hop], &forward.ahead[..]].concat());
        routes.filter(fits).filter(|_| search.sponsor(now, bytes)).collect()
    }
}

/// The ways through a peer's guides, who may themselves be behind relays.
pub fn guided<T: Clone>(now: Instant, probe: &Probe, table: &Table<T>) -> Vec<Way> {
    let way_through = |&guide: &PersonId| {
        let peer = table.get(guide).filter(|peer| !peer.record.is_silent)?;
        let mut route = peer.route.hops().map_or(vec![Hop::of(guide)], <[Hop]>::to_vec);
        route.push(Hop::of(probe.person));
        is_sound(&route).then_some(Way::Relayed(route))
    };
    let guides = table.get(probe.person).map(|peer| &peer.route.guides);
    let guides = guides.filter(|&&(_, until)| probe.is_own && now < until);
    guides.into_iter().flat_map(|(guides, _)| guides).filter_map(way_through).collect()
}

fn is_fit<T: Clone>(peer: &Peer<T>) -> bool {
    peer.is_neighbour() && peer.record.reach() == Reach::Up
}

fn is_open<T: Clone>(peer: &Peer<T>) -> bool {
    !peer.sessions.is_empty() && !peer.record.is_silent
}

fn is_sound(nodes: &[Hop]) -> bool {
    nodes.len() <= tuning::MOST_HOPS + 1
        && nodes.iter().enumerate().all(|(at, node)| !nodes[..at].contains(node))
}
