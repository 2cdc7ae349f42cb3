//! Discovery: which silent peer to probe next.
//!
//! Each pace has an allowance of its own that needs no acks, so a heal is always found, and a
//! partition costs the same however many peers lie behind it.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Class, Net, Reach,
    bucket::Bucket,
    peer::Peer,
    relay,
    route::{Hop, Way},
    tuning,
    ways::Errand,
};
use crate::{ids::PersonId, time::Instant};

/// Why a peer is sought, weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Interest {
    /// A neighbour has asked for a relay to it. Such a search asks no relays, or it would never end.
    Borrowed,
    /// A frame waits for it, and there is reason to think that it takes a relay.
    Suspected,
    Idle,
    Eager,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Pace {
    First,
    Eager,
    Idle,
}

const PACES: [Pace; 3] = [Pace::First, Pace::Eager, Pace::Idle];

struct Sought {
    /// When each interest ends.
    until: [Instant; 4],
    probes: u32,
    pace: Pace,
    due_at: Instant,
}

/// A probe to send. Its cost is to be reported with [`Search::charge`].
pub struct Probe {
    pub person: PersonId,
    /// Whether to try through a relay too, and whether one that has worked lately comes first.
    pub is_relayed: bool,
    pub prefers_proven: bool,
    /// Whether this node seeks the peer for its own sake, and how often it has probed.
    pub is_own: bool,
    pub count: u32,
    pace: Pace,
}

pub struct Search {
    sought: BTreeMap<PersonId, Sought>,
    /// For each pace, longest untried first.
    lines: [BTreeSet<(Instant, PersonId)>; 3],
    allowances: [Bucket; 3],
    /// For trying neighbours who are not known to be of use as relays.
    guesses: Bucket,
}

impl Search {
    pub fn new() -> Search {
        let rates = [tuning::FIRST_PROBES, tuning::EAGER_PROBES, tuning::IDLE_PROBES];
        Search {
            sought: BTreeMap::new(),
            lines: Default::default(),
            allowances: rates.map(Bucket::new),
            guesses: Bucket::new(tuning::RELAY_GUESSES),
        }
    }

    /// Seeks a peer, or goes on doing so. One who `is_untried` gets a quick first look.
    pub fn add(&mut self, now: Instant, person: PersonId, interest: Interest, is_untried: bool) {
        let pace = if is_untried { Pace::First } else { Pace::Eager };
        let sought = self.sought.entry(person).or_insert_with(|| {
            self.lines[pace as usize].insert((now, person));
            Sought { until: Default::default(), probes: 0, pace, due_at: now }
        });
        let life =
            if interest < Interest::Idle { tuning::BRIEF_SEARCH_LIFE } else { tuning::SEARCH_LIFE };
        sought.until[interest as usize] = now + life;
        if interest == Interest::Eager && sought.pace == Pace::Idle {
            let due_at = sought.due_at;
            self.requeue(person, Pace::Eager, due_at);
        }
    }

    /// Whether a neighbour has lately asked for a relay to this peer.
    pub fn is_borrowed(&self, now: Instant, person: PersonId) -> bool {
        self.sought.get(&person).is_some_and(|it| now < it.until[Interest::Borrowed as usize])
    }

    pub fn remove(&mut self, person: PersonId) {
        if let Some(sought) = self.sought.remove(&person) {
            self.lines[sought.pace as usize].remove(&(sought.due_at, person));
        }
    }

    /// A peer answers. If it had been sought for long, the others may be back too.
    pub fn on_found(&mut self, now: Instant, person: PersonId) {
        let is_return = self
            .sought
            .get(&person)
            .is_some_and(|it| it.probes > tuning::EARLY_PROBES && it.pace != Pace::First);
        self.remove(person);
        for other in Vec::from_iter(self.sought.keys().copied().filter(|_| is_return)) {
            self.requeue(other, Pace::First, now);
        }
    }

    /// A relay has led to a peer. If it was sought, that pays for seeking the next few.
    pub fn on_relayed(&mut self, now: Instant, person: PersonId) {
        if self.sought.get(&person).is_some_and(|it| now < it.until[Interest::Eager as usize]) {
            self.allowances[Pace::Eager as usize].earn(now, tuning::RELAYED_FIND_EARNS);
        }
    }

    /// There is a sign of this peer, so it is probed at once.
    pub fn hurry(&mut self, now: Instant, person: PersonId) {
        self.add(now, person, Interest::Borrowed, true);
        self.requeue(person, Pace::First, now);
    }

    pub fn contains(&self, person: PersonId) -> bool {
        self.sought.contains_key(&person)
    }

    pub fn deadline(&self) -> Option<Instant> {
        PACES.into_iter().filter_map(|pace| Some(self.head(pace)?.0)).min()
    }

    /// The next probe that is due and allowed.
    pub fn next(&mut self, now: Instant) -> Option<Probe> {
        loop {
            let due = |pace| Some((pace, self.head(pace).filter(|&(at, _)| at <= now)?.1));
            let (pace, person) = PACES.into_iter().find_map(due)?;
            let (least, most) = tuning::PROBE_INTERVALS;
            let sought = self.sought.get_mut(&person)?;
            let [is_borrowed, is_suspected, is_idle, is_eager] = sought.until.map(|it| now < it);
            let is_own = is_suspected || is_idle || is_eager;
            if !(is_borrowed || is_own) {
                self.remove(person);
                continue;
            }
            sought.probes += 1;
            let is_first_look = pace == Pace::First && sought.probes == 1;
            let is_relayed =
                (is_eager || is_suspected) && !is_first_look || is_idle && sought.probes % 4 == 0;
            let interval = (least * (1 << (sought.probes / 2).min(8))).min(most);
            // Peers who fell silent together must not be probed together, with long gaps between.
            let lot = person.0[sought.probes as usize % person.0.len()];
            let interval = interval.mul_f32(1.0 - f32::from(lot) / 512.0).max(least);
            let prefers_proven = pace == Pace::First || sought.probes % 2 == 1;
            let next = match is_eager || sought.probes < tuning::EARLY_PROBES {
                _ if is_first_look => Pace::First,
                true => Pace::Eager,
                false => Pace::Idle,
            };
            let count = sought.probes;
            self.requeue(person, next, now + interval);
            return Some(Probe { person, is_relayed, prefers_proven, is_own, count, pace });
        }
    }

    /// With `haste`, the next one comes so many times as soon, and this one counts for as much less.
    pub fn charge(&mut self, now: Instant, probe: &Probe, bytes: usize, haste: u32) {
        self.allowances[probe.pace as usize].spend(now, bytes / haste as usize);
        if let Some(sought) = self.sought.get(&probe.person).filter(|_| haste > 1) {
            let wait = ((sought.due_at - now) / haste).max(tuning::PROBE_INTERVALS.0);
            self.requeue(probe.person, sought.pace, now + wait);
        }
    }

    /// Pays for a probe through a neighbour who may have no path either, if there is allowance left.
    pub fn guess(&mut self, now: Instant) -> bool {
        self.guesses.take(now, tuning::PROBE_BYTES + tuning::FORWARDING_HEADER_BYTES)
    }

    /// Pays for passing on someone else's probe, if there is allowance left.
    pub fn sponsor(&mut self, now: Instant, bytes: usize) -> bool {
        self.allowances[Pace::First as usize].take(now, bytes)
    }

    fn head(&self, pace: Pace) -> Option<(Instant, PersonId)> {
        let &(due_at, person) = self.lines[pace as usize].first()?;
        Some((due_at.max(self.allowances[pace as usize].holds_at(0)), person))
    }

    fn requeue(&mut self, person: PersonId, pace: Pace, due_at: Instant) {
        let Some(sought) = self.sought.get_mut(&person) else { return };
        self.lines[sought.pace as usize].remove(&(sought.due_at, person));
        self.lines[pace as usize].insert((due_at, person));
        (sought.pace, sought.due_at) = (pace, due_at);
    }
}

impl<T: Clone> Net<T> {
    /// Says through whom a person can be reached who may be behind NAT. All have been located.
    pub fn set_relays(&mut self, person: PersonId, relays: Vec<PersonId>) {
        self.table.change(person, |peer, _| peer.route.relays = relays);
    }

    /// Says who may hear a person. For a while each probe for them goes those ways too.
    pub fn set_guides(&mut self, now: Instant, person: PersonId, guides: Vec<PersonId>) {
        let until = now + tuning::SEARCH_LIFE;
        self.table.change(person, |peer, _| peer.route.guides = (guides, until));
    }

    /// Says who is worth trying as a relay to anyone, with a session or not. All have been located.
    pub fn set_gateways(&mut self, gateways: Vec<PersonId>) {
        self.relay.gateways = gateways;
    }

    /// The `count` of these guides whose turn it is to be tried for someone, from the one at `first`.
    /// Their first probe moves that on, so all are tried in a time that a lot would now and then far exceed.
    pub fn next_guides(
        &mut self,
        person: PersonId,
        guides: &[PersonId],
        (first, count): (usize, usize),
    ) -> Vec<PersonId> {
        let past = self.table.change(person, |peer, _| {
            peer.route.guide_turns.1 = count;
            peer.route.guide_turns.0
        });
        let turn = first + past.unwrap_or_default();
        let all = guides.iter().copied().cycle();
        all.skip(turn % guides.len().max(1)).take(count.min(guides.len())).collect()
    }

    /// Looks for a person for a while, directly and through relays, until they are up. An `eager`
    /// search is for someone who lacks news.
    pub fn seek(&mut self, now: Instant, person: PersonId, eager: bool) {
        let interest = if eager { Interest::Eager } else { Interest::Idle };
        let reach = self.table.change(person, |peer, _| {
            peer.is_wanted = true;
            peer.record.reach()
        });
        if let Some(reach) = reach.filter(|&reach| reach != Reach::Up) {
            self.search.add(now, person, interest, reach == Reach::Unknown);
        }
    }

    /// There is a sign of a peer, and no proof. If it has been missed, it is probed at once.
    pub fn on_sign(&mut self, now: Instant, person: PersonId) {
        if self.is_silent(person) {
            self.search.hurry(now, person);
        }
    }

    /// This node's links have changed, so all who are down may be in reach.
    pub fn look_again(&mut self, now: Instant) {
        for person in Vec::from_iter(self.linked()) {
            match self.search.contains(person) {
                true => self.search.hurry(now, person),
                false => self.pardon(now, person),
            }
        }
    }

    /// When a peer falls silent, the fault may be in the direct way alone. Only a node with few peers
    /// looks into that unasked: if all in a camp did, their paths would fill the link to the next.
    pub(super) fn suspect_route(&mut self, now: Instant, person: PersonId) {
        if self.table.get(person).is_some_and(Peer::is_down_after_refusing) {
            self.search.add(now, person, Interest::Idle, false);
        }
        let relay = self.table.get(person).and_then(|peer| peer.route.first_hop());
        relay.inspect(|&relay| self.relay.on_failed(relay));
        let mut peers = self.table.iter().filter(|it| it.is_wanted || it.heard_at.is_some());
        if !self.is_congested(now) && peers.nth(tuning::FEW_PEERS).is_none() {
            self.search.add(now, person, Interest::Suspected, false);
        }
    }

    pub(super) fn keep_searching(&mut self, now: Instant) {
        while let Some(probe) = self.search.next(now) {
            let bytes = self.probe(now, &probe);
            let is_guided = self.table.get(probe.person).is_some_and(|it| now < it.route.guides.1);
            let is_hasty = is_guided && self.ways().luck.is_bad() && !self.is_congested(now);
            self.search.charge(now, &probe, bytes, if is_hasty { tuning::LOSSY_HASTE } else { 1 });
        }
    }

    /// Probes directly, unless the peer is in doubt anyway, and perhaps through a relay. Returns what
    /// that costs.
    fn probe(&mut self, now: Instant, probe: &Probe) -> usize {
        let Some(peer) = self.table.get(probe.person).filter(|it| !it.is_up()) else {
            self.search.remove(probe.person);
            return 0;
        };
        let place = peer.lane(self.ways());
        let is_braked = self.ways().is_congested(now, place);
        if is_braked && !self.may_knock(now, probe.person) {
            return 0;
        }
        let is_paid = self.spend_on_search(now);
        let Some(peer) = self.table.get(probe.person).filter(|_| is_paid) else { return 0 };
        let is_busy = !peer.is_idle() && !peer.route.is_relayed() && !peer.record.is_silent;
        let direct = peer.route.direct().filter(|_| !is_busy);
        let mut ways: Vec<_> = direct.into_iter().chain(peer.route.other_addresses()).collect();
        // A relay is behind the same queue.
        let choose = || self.relay.choose(now, probe, &self.table, &mut self.search);
        let relay = (probe.is_relayed && !is_braked).then(choose).flatten();
        let suggested = self.relay.suggest(now, probe, &self.table, &mut self.search);
        let relays = relay.into_iter().chain(suggested.filter(|&it| Some(it) != relay));
        ways.extend(relays.map(|relay| Way::Relayed(vec![relay, Hop::of(probe.person)])));
        ways.extend(relay::guided(now, probe, &self.table));
        let cost = self.table.change(probe.person, |peer, shared| {
            if probe.is_own {
                let (past, next) = peer.route.guide_turns;
                peer.route.guide_turns = (past + next, 0);
            }
            if ways.iter().any(|it| it.hops().is_none())
                && !shared.ways.admits_try(now, place, Errand::Search, u8::MAX)
            {
                ways.retain(|it| it.hops().is_some());
            }
            is_braked.then(|| shared.ways.rest(now, place, Class::Request, 0, 0));
            ways.into_iter().map(|way| peer.try_way(shared, way)).sum()
        });
        cost.unwrap_or(0)
    }
}
