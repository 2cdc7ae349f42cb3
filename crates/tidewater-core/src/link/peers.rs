//! The table of peers, and whose turn it is: to send, and to time out.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
};

use rand::RngExt;

use super::{
    Class, Event,
    noise::Index,
    path::{Path, RoundTrip},
    peer::Peer,
    search::Search,
};
use crate::{entropy::Entropy, ids::PersonId, time::Instant, tuning::link as tuning};

/// Every peer, and what is kept in step with them. So a peer changes only by [`Peers::change`].
pub struct Peers<T> {
    table: BTreeMap<PersonId, Box<Peer<T>>>,
    /// Whose each session and each opening is.
    pub indexes: BTreeMap<Index, PersonId>,
    pub path: Path,
    pub search: Search,
    pub events: VecDeque<Event<T>>,
    /// Peers who are owed an ack or a ping, and for each class those with frames to send.
    prompt: VecDeque<PersonId>,
    lines: [VecDeque<PersonId>; Class::ALL.len()],
    timers: BTreeSet<(Instant, PersonId)>,
    /// For each class.
    queued_bytes: [usize; Class::ALL.len()],
    reassembly_bytes: usize,
}

impl<T> Peers<T> {
    pub fn new() -> Peers<T> {
        Peers {
            table: BTreeMap::new(),
            indexes: BTreeMap::new(),
            path: Path::new(),
            search: Search::default(),
            events: VecDeque::new(),
            prompt: VecDeque::new(),
            lines: Default::default(),
            timers: BTreeSet::new(),
            queued_bytes: Default::default(),
            reassembly_bytes: 0,
        }
    }

    pub fn get(&self, person: PersonId) -> Option<&Peer<T>> {
        self.table.get(&person).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PersonId, &Peer<T>)> {
        self.table.iter().map(|(&person, peer)| (person, peer.as_ref()))
    }

    pub fn round_trip_to(&self, person: PersonId) -> Option<RoundTrip> {
        self.get(person)?.round_trip
    }

    pub fn seems_far(&self, person: PersonId) -> bool {
        self.round_trip_to(person).is_some_and(|rtt| self.path.seems_far(rtt))
    }

    pub fn is_near(&self, person: PersonId) -> bool {
        self.round_trip_to(person).is_some_and(|rtt| !self.path.seems_far(rtt))
    }

    /// The bytes that wait in this class and those before it.
    pub fn queued_bytes(&self, class: Class) -> usize {
        self.queued_bytes[..=class as usize].iter().sum()
    }

    /// The next timeout, and whose it is.
    pub fn first_timer(&self) -> Option<(Instant, PersonId)> {
        self.timers.first().copied()
    }

    /// Those who are owed an ack go first, and then frames by class, peers taking turns.
    pub fn next_sender(&mut self) -> Option<PersonId> {
        while let Some(person) = self.prompt.pop_front() {
            if self.table.get(&person).is_some_and(|peer| peer.owes_ack_or_ping()) {
                return Some(person);
            }
        }
        for class in Class::ALL.into_iter().filter(|class| self.path.has_room(class.is_live())) {
            while let Some(person) = self.lines[class as usize].pop_front() {
                if let Some(peer) = self.table.get_mut(&person).filter(|p| p.in_line == Some(class))
                {
                    peer.in_line = None;
                    if peer.ready_class().is_some() {
                        return Some(person);
                    }
                }
            }
        }
        None
    }

    /// Changes a peer, and then brings the lines, timers, totals and events into step with it.
    pub fn change<R>(
        &mut self,
        person: PersonId,
        change: impl FnOnce(&mut Peer<T>, &mut Path) -> R,
    ) -> Option<R> {
        let peer = self.table.get_mut(&person)?;
        let (was_lost, was_prompt) = (peer.is_lost(), peer.owes_ack_or_ping());
        let was_queued = peer.queue.bytes_by_class();
        self.reassembly_bytes -= peer.reassembly.bytes();
        let result = change(peer, &mut self.path);
        for (class, bytes) in peer.queue.bytes_by_class().into_iter().enumerate() {
            self.queued_bytes[class] = self.queued_bytes[class] + bytes - was_queued[class];
        }
        self.reassembly_bytes += peer.reassembly.bytes();

        if peer.owes_ack_or_ping() && !was_prompt {
            self.prompt.push_back(person);
        }
        if peer.ready_class() != peer.in_line {
            peer.in_line = peer.ready_class();
            match peer.in_line {
                // If answers took turns, all would end last. The first to have one can serve others.
                Some(class @ Class::Fetched) if peer.queue.is_mid_frame() => {
                    self.lines[class as usize].push_front(person)
                }
                Some(class) => self.lines[class as usize].push_back(person),
                None => {}
            }
        }
        let deadline = peer.deadline();
        if deadline != peer.timer {
            peer.timer.map(|at| self.timers.remove(&(at, person)));
            deadline.map(|at| self.timers.insert((at, person)));
            peer.timer = deadline;
        }
        match (was_lost, peer.is_lost()) {
            (false, true) => self.events.push_back(Event::Lost(person)),
            (true, false) => {
                self.search.remove(person);
                self.events.push_back(Event::Found(person));
            }
            _ => {}
        }
        Some(result)
    }

    /// Adds a peer, if it is new. When the table is full, the dullest one makes room.
    pub fn admit(
        &mut self,
        person: PersonId,
        address: SocketAddr,
        version: u64,
        rng: &mut Entropy,
    ) {
        if self.table.len() >= tuning::MOST_PEERS && self.get(person).is_none() {
            let dullest = self.iter().min_by_key(|(_, peer)| (peer.is_wanted, peer.heard_at));
            dullest.map(|(person, _)| person).inspect(|&person| self.forget(person));
        }
        let new = || Box::new(Peer::new(address, version, rng.random()));
        self.table.entry(person).or_insert_with(new);
    }

    pub fn forget(&mut self, person: PersonId) {
        self.change(person, |peer, path| {
            peer.recall(path);
            (peer.queue, peer.reassembly, peer.dial) = Default::default();
        });
        self.table.remove(&person);
        self.indexes.retain(|_, owner| *owner != person);
        self.search.remove(person);
    }

    /// Notes that a peer lacks news, so that it is looked for if it is lost.
    pub fn miss(&mut self, now: Instant, person: PersonId) {
        if let Some(peer) = self.get(person).filter(|peer| peer.is_lost()) {
            self.search.add(now, person, peer.heard_at.is_some());
        }
    }

    /// Has every session replaced when it is next used.
    pub fn renew_sessions(&mut self) {
        self.table.values_mut().for_each(|peer| peer.renew_at = Instant::default());
    }

    /// If half-finished frames take too much room, drops those of the peer with the most.
    pub fn bound_reassembly(&mut self) {
        if self.reassembly_bytes > tuning::MOST_REASSEMBLY_BYTES
            && let Some((greediest, _)) =
                self.iter().max_by_key(|(_, peer)| peer.reassembly.bytes())
        {
            self.change(greediest, |peer, _| peer.reassembly = Default::default());
        }
    }
}
