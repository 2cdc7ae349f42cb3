//! Links: authenticated, encrypted frames between two people, over datagrams that get lost.
//!
//! A frame is sent again until it is acknowledged or its peer is *lost*. Frames may arrive twice
//! and in any order, so all that is built on them is idempotent. Nothing here knows of groups.
//!
//! A lost peer costs nothing, unless someone has said that it [misses](Links::miss) news. Then it
//! is probed, and the first peer to come back has all the others probed at once: that is how a heal
//! is noticed quickly by nodes that are otherwise nearly silent.

mod frames;
mod noise;
mod path;
mod peer;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

pub use frames::Class;
use frames::{Packet, Part};
use noise::{Datagram, Greeting, Index, Opening, Session};
use path::{Path, RoundTrip};
use peer::{Dial, Peer};
use rand::RngExt;
use rand_chacha::ChaCha20Rng;

use crate::{
    MAX_DATAGRAM_BYTES, WIRE_VERSION,
    api::{self, Stats},
    codec,
    identity::Identity,
    ids::PersonId,
    time::{Allowance, Instant},
    tuning::link as tuning,
};

/// A datagram to send.
#[derive(Debug)]
pub struct Transmit {
    /// Where to.
    pub to: SocketAddr,
    /// The UDP payload.
    pub bytes: Vec<u8>,
}

/// How well a peer can be reached, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// It answers, about as fast as anyone does.
    Near,
    /// It answers, markedly slower than the nearest.
    Far,
    /// It has not been tried.
    Untried,
    /// It has missed its last acks.
    Suspect,
    /// It has missed so many that nothing but probes is sent to it.
    Lost,
}

/// What to do about a frame that goes unacknowledged, besides sending it again.
pub struct Insurance<T> {
    /// What to hand back: see [`Event::Late`].
    pub fallback: T,
    /// Whether others depend on the frame. It is then sent twice at once, and is late if both
    /// copies are lost. Any other is late only when its peer has been silent for a while.
    pub is_vital: bool,
}

/// What the links have to tell.
pub enum Event<T> {
    /// A frame from a peer.
    Frame(PersonId, Vec<u8>),
    /// The fallback of a frame that is late.
    Late(T),
    /// A peer answers that was lost, has restarted, or is new.
    Found(PersonId),
    /// A peer has stopped answering.
    Lost(PersonId),
    /// A handshake showed a peer at a new address, as of this profile version.
    Moved(PersonId, SocketAddr, u64),
}

/// An opening that was answered, and not yet followed by a datagram that proves it fresh.
struct Answered {
    session: Session,
    greeting: Greeting,
    from: SocketAddr,
    opening: [u8; 16],
    answer: Vec<u8>,
}

/// All of a node's links. `T` is a frame's fallback: see [`Event::Late`].
pub struct Links<T> {
    identity: Identity,
    greeting: Greeting,
    rng: ChaCha20Rng,
    path: Path,
    peers: BTreeMap<PersonId, Box<Peer<T>>>,
    indexes: BTreeMap<Index, PersonId>,
    answered: VecDeque<Answered>,
    /// Peers who are owed an ack or a ping, and for each class those with frames to send.
    prompt: VecDeque<PersonId>,
    lines: [VecDeque<PersonId>; Class::ALL.len()],
    timers: BTreeSet<(Instant, PersonId)>,
    /// When to measure the peers of whom it is not yet plain whether they are far.
    surveys: BTreeSet<(Instant, PersonId)>,
    survey_at: Instant,
    /// Lost peers who lack news, in the order of their next probes.
    missing: VecDeque<PersonId>,
    missing_since: Instant,
    probe_at: Instant,
    swept_at: Option<Instant>,
    handshakes: Allowance,
    hints: Allowance,
    queued_bytes: usize,
    reassembly_bytes: usize,
    unsealed: VecDeque<Transmit>,
    events: VecDeque<Event<T>>,
    /// The counts that concern datagrams.
    pub stats: Stats,
}

impl<T> Links<T> {
    /// No links yet.
    pub fn new(identity: Identity, profile_version: u64, mut rng: ChaCha20Rng) -> Links<T> {
        Links {
            greeting: Greeting { person: identity.id(), boot: rng.random(), profile_version },
            identity,
            rng,
            path: Path::new(),
            peers: BTreeMap::new(),
            indexes: BTreeMap::new(),
            answered: VecDeque::new(),
            prompt: VecDeque::new(),
            lines: Default::default(),
            timers: BTreeSet::new(),
            surveys: BTreeSet::new(),
            survey_at: Instant::default(),
            missing: VecDeque::new(),
            missing_since: Instant::default(),
            probe_at: Instant::default(),
            swept_at: None,
            handshakes: Allowance::per_second(tuning::HANDSHAKES_PER_S),
            hints: Allowance::per_second(tuning::HINTS_PER_S),
            queued_bytes: 0,
            reassembly_bytes: 0,
            unsealed: VecDeque::new(),
            events: VecDeque::new(),
            stats: Stats::default(),
        }
    }

    /// For links whose datagrams travel as frames of other links. Those are sent again by
    /// themselves, so one that is late is most likely in a queue, which a copy would only lengthen.
    pub fn nested(mut self) -> Links<T> {
        self.path.least_timeout = tuning::LEAST_NESTED_TIMEOUT;
        self
    }

    /// How well a peer can be reached.
    pub fn reach(&self, person: PersonId) -> Reach {
        match self.peers.get(&person) {
            Some(peer) if peer.is_lost() => Reach::Lost,
            Some(peer) if peer.is_suspect() => Reach::Suspect,
            Some(peer) if !peer.sessions.is_empty() => {
                if peer.round_trip.is_some_and(|rtt| self.path.is_far(rtt)) {
                    Reach::Far
                } else {
                    Reach::Near
                }
            }
            _ => Reach::Untried,
        }
    }

    /// Whether a peer was far when it last answered.
    pub fn is_far(&self, person: PersonId) -> bool {
        self.peers
            .get(&person)
            .and_then(|peer| peer.round_trip)
            .is_some_and(|rtt| self.path.is_far(rtt))
    }

    /// Whether it has been measured, and never to be near. Where there are known to be several
    /// sites, that is evidence enough.
    pub fn seems_far(&self, person: PersonId) -> bool {
        self.peers
            .get(&person)
            .and_then(|peer| peer.round_trip)
            .is_some_and(|rtt| self.path.seems_far(rtt))
    }

    /// Whether round trips are steady enough to tell distance by.
    pub fn is_steady(&self) -> bool {
        self.path.is_steady()
    }

    /// Whether the way to other sites seems full.
    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.path.strained_until
    }

    /// Whether a peer has been measured to be near.
    pub fn is_near(&self, person: PersonId) -> bool {
        self.peers
            .get(&person)
            .and_then(|peer| peer.round_trip)
            .is_some_and(|rtt| !self.path.seems_far(rtt))
    }

    /// A group has found that it spans several sites.
    pub fn on_sites(&mut self, now: Instant) {
        self.path.sites_until = now + tuning::SITES_MEMORY;
    }

    /// Whether one has lately.
    pub fn has_sites(&self) -> bool {
        self.path.has_sites()
    }

    /// The usual round trip. Every wait above the links is a multiple of it.
    pub fn round_trip(&self) -> Duration {
        self.path.typical()
    }

    /// When anything last came from a peer.
    pub fn heard_at(&self, person: PersonId) -> Option<Instant> {
        self.peers.get(&person)?.heard_at
    }

    /// When a peer last acknowledged anything.
    pub fn answered_at(&self, person: PersonId) -> Option<Instant> {
        self.peers.get(&person)?.acked_at
    }

    /// When a chunk of a large frame last came from a peer.
    pub fn progress_at(&self, person: PersonId) -> Option<Instant> {
        self.peers.get(&person)?.reassembly.progress_at
    }

    /// The bytes that wait to be sent, to anyone.
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// About how long that will take.
    pub fn backlog(&self) -> Duration {
        self.path.airtime(self.queued_bytes)
    }

    /// About how long it takes to send this much.
    pub fn airtime(&self, bytes: usize) -> Duration {
        self.path.airtime(bytes)
    }

    /// Every peer, for people to look at.
    pub fn peers(&self, now: Instant) -> Vec<api::Peer> {
        let describe = |(&id, peer): (&PersonId, &Peer<T>)| api::Peer {
            id,
            address: peer.address,
            last_heard_ms_ago: peer.heard_at.map(|at| (now - at).as_millis() as u64),
            round_trip_ms: peer.round_trip.map(|rtt| rtt.smoothed.as_millis() as u64),
            in_reach: peer.acked_at.is_some() && !peer.is_lost(),
        };
        self.peers.iter().map(|(id, peer)| describe((id, peer))).collect()
    }

    /// Whether anything is known of where this person is.
    pub fn knows(&self, person: PersonId) -> bool {
        self.peers.contains_key(&person)
    }

    /// Says where a person is, according to a version of their profile. Newer news wins.
    pub fn locate(&mut self, now: Instant, person: PersonId, address: SocketAddr, version: u64) {
        let peer = self.admit(person, address, version);
        if version > peer.address_version && peer.address != address {
            (peer.address, peer.address_version, peer.dial) = (address, version, None);
            self.dial(now, person);
        }
    }

    /// Queues a frame for a peer who has been located. It is dropped if the peer is lost or too
    /// much is waiting already; whatever matters is asked for again.
    pub fn send(
        &mut self,
        now: Instant,
        to: PersonId,
        class: Class,
        frame: Arc<[u8]>,
        insurance: Option<Insurance<T>>,
    ) {
        let has_room = self.queued_bytes < tuning::MOST_QUEUED_BYTES;
        let is_queued = self.with_peer(to, |peer, _| {
            peer.is_wanted = true;
            let fits = has_room && peer.queue.bytes() < tuning::MOST_FRAME_BYTES;
            let is_hopeful = !peer.is_lost() || insurance.is_none() && peer.is_heard(now);
            peer.wants_ping |= is_hopeful && peer.is_lost() && peer.is_idle();
            (fits && is_hopeful).then(|| peer.enqueue(class, frame, insurance))
        });
        if is_queued.flatten().is_some() {
            self.connect(now, to);
        }
    }

    /// Makes sure of a session with a peer, so that a later frame need not wait for a handshake.
    /// Also finds out whether it is far.
    pub fn befriend(&mut self, now: Instant, to: PersonId) {
        self.connect(now, to);
        if self
            .peers
            .get_mut(&to)
            .is_some_and(|peer| !std::mem::replace(&mut peer.is_surveyed, true))
        {
            self.surveys.insert((now + self.round_trip() * 3, to));
        }
    }

    fn connect(&mut self, now: Instant, to: PersonId) {
        let is_due = |peer: &Peer<T>| peer.sessions.is_empty() || now >= peer.renew_at;
        if self.peers.get(&to).is_some_and(|peer| !peer.is_lost() && is_due(peer)) {
            self.dial(now, to);
        }
    }

    /// Has every session replaced when it is next used, so that stolen session keys expire.
    pub fn renew_sessions(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.renew_at = Instant::default());
    }

    /// Finds out whether a peer answers.
    pub fn ping(&mut self, now: Instant, to: PersonId) {
        match self.peers.get(&to) {
            Some(peer) if peer.sessions.is_empty() => self.dial(now, to),
            Some(peer) if peer.is_idle() => {
                _ = self.with_peer(to, |peer, _| peer.wants_ping = true)
            }
            _ => {}
        }
    }

    /// The smallest datagram that there is. It gets no answer, unless the peer has lost our
    /// session: that is how a node with an empty disk, which knows nobody, is found.
    pub fn knock(&mut self, now: Instant, to: PersonId) {
        let Some(peer) = self.peers.get_mut(&to) else { return };
        match peer.seal(&Packet::default()) {
            Some((_, bytes)) => self.unsealed.push_back(Transmit { to: peer.address, bytes }),
            None => self.dial(now, to),
        }
    }

    /// Notes that a lost peer lacks news, so that it is looked for.
    pub fn miss(&mut self, now: Instant, person: PersonId) {
        if self.reach(person) == Reach::Lost && !self.missing.contains(&person) {
            self.missing_since = now;
            self.missing.push_back(person);
        }
    }

    /// The next thing to tell.
    pub fn poll_event(&mut self) -> Option<Event<T>> {
        self.events.pop_front()
    }

    /// When [`Links::tick`] next has work.
    pub fn deadline(&self) -> Option<Instant> {
        let probe = (!self.missing.is_empty()).then_some(self.probe_at);
        self.timers
            .first()
            .into_iter()
            .chain(self.surveys.first())
            .map(|&(at, _)| at)
            .chain(probe)
            .min()
    }

    /// Runs the timers that are due.
    pub fn tick(&mut self, now: Instant) {
        while let Some(&(_, person)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.on_timeout(now, person);
        }
        while let Some(&(at, person)) = self.surveys.first().filter(|(at, _)| *at <= now) {
            self.surveys.remove(&(at, person));
            self.survey(now, person);
        }
        if now >= self.probe_at
            && let Some(person) = self.missing.pop_front()
        {
            self.missing.push_back(person);
            let slowest = if now - self.missing_since < tuning::EAGER_PROBING {
                tuning::PROBE_INTERVAL
            } else {
                tuning::PROBE_CYCLE / 2
            };
            let share = tuning::PROBE_CYCLE / self.missing.len() as u32;
            self.probe_at = now + share.clamp(tuning::LEAST_PROBE_INTERVAL, slowest);
            self.probe(now, person);
        }
    }

    /// The next datagram: handshakes and acks first, then frames by class, peers taking turns.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        let transmit = loop {
            if let Some(transmit) = self.unsealed.pop_front() {
                break transmit;
            }
            let person = self.next_sender()?;
            let emit = |peer: &mut Peer<T>, path: &mut Path| {
                peer.emit(now, path).map(|bytes| Transmit { to: peer.address, bytes })
            };
            match self.with_peer(person, emit).flatten() {
                Some(transmit) => break transmit,
                // Its numbers are used up. The next frame for it starts a new link.
                None => self.forget(person),
            }
        };
        self.stats.datagrams_sent += 1;
        self.stats.bytes_sent += transmit.bytes.len() as u64;
        Some(transmit)
    }

    /// Takes in a datagram from anyone.
    pub fn receive(&mut self, now: Instant, from: SocketAddr, bytes: &[u8]) {
        let datagram = Datagram::parse(bytes, self.greeting.person);
        let accepted = match datagram.filter(|_| bytes.len() <= MAX_DATAGRAM_BYTES) {
            Some(Datagram::Opening { version: WIRE_VERSION, from: remote, noise }) => {
                self.on_opening(now, from, remote, noise)
            }
            Some(Datagram::Opening { .. }) => {
                self.stats.version_mismatches += 1;
                None
            }
            Some(Datagram::Answer { to, from: remote, noise }) => {
                self.on_answer(now, from, (to, remote), noise)
            }
            Some(Datagram::Unknown { to }) => self.on_unknown(now, from, to),
            Some(Datagram::Sealed { to, number, ciphertext }) => {
                self.on_sealed(now, from, to, number, ciphertext)
            }
            None => None,
        };
        if accepted.is_some() {
            self.stats.datagrams_received += 1;
            self.stats.bytes_received += bytes.len() as u64;
        } else {
            self.stats.datagrams_rejected += 1;
        }
    }

    fn next_sender(&mut self) -> Option<PersonId> {
        while let Some(person) = self.prompt.pop_front() {
            if self.peers.get(&person).is_some_and(|peer| peer.owes_ack_or_ping()) {
                return Some(person);
            }
        }
        for class in Class::ALL.into_iter().filter(|class| self.path.has_room(class.is_live())) {
            while let Some(person) = self.lines[class as usize].pop_front() {
                if let Some(peer) = self.peers.get_mut(&person).filter(|p| p.in_line == Some(class))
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
    fn with_peer<R>(
        &mut self,
        person: PersonId,
        change: impl FnOnce(&mut Peer<T>, &mut Path) -> R,
    ) -> Option<R> {
        let peer = self.peers.get_mut(&person)?;
        let (was_lost, was_prompt) = (peer.is_lost(), peer.owes_ack_or_ping());
        self.queued_bytes -= peer.queue.bytes();
        self.reassembly_bytes -= peer.reassembly.bytes();
        let result = change(peer, &mut self.path);
        self.queued_bytes += peer.queue.bytes();
        self.reassembly_bytes += peer.reassembly.bytes();

        if peer.owes_ack_or_ping() && !was_prompt {
            self.prompt.push_back(person);
        }
        if peer.ready_class() != peer.in_line {
            peer.in_line = peer.ready_class();
            peer.in_line.inspect(|&class| self.lines[class as usize].push_back(person));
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
                self.missing.retain(|&missing| missing != person);
                self.events.push_back(Event::Found(person));
            }
            _ => {}
        }
        Some(result)
    }

    fn admit(&mut self, person: PersonId, address: SocketAddr, version: u64) -> &mut Peer<T> {
        if self.peers.len() >= tuning::MOST_PEERS && !self.knows(person) {
            let dullest = self.peers.iter().min_by_key(|(_, peer)| (peer.is_wanted, peer.heard_at));
            dullest.map(|(&person, _)| person).inspect(|&person| self.forget(person));
        }
        let new = || Box::new(Peer::new(address, version, self.rng.random()));
        self.peers.entry(person).or_insert_with(new)
    }

    fn forget(&mut self, person: PersonId) {
        self.with_peer(person, |peer, path| {
            peer.recall(path);
            (peer.queue, peer.reassembly, peer.dial) = Default::default();
        });
        self.peers.remove(&person);
        self.indexes.retain(|_, owner| *owner != person);
        self.missing.retain(|&missing| missing != person);
    }

    fn free_index(&mut self) -> Index {
        loop {
            let index = Index::random(&mut self.rng);
            let is_answered = self.answered.iter().any(|answered| answered.session.index == index);
            if !is_answered && !self.indexes.contains_key(&index) {
                return index;
            }
        }
    }

    /// Pings a peer that seems far, at a pace that a pipe can bear from a whole site at once.
    fn survey(&mut self, now: Instant, person: PersonId) {
        let Some(peer) = self.peers.get_mut(&person) else { return };
        let Some(wait) = self.path.next_survey(peer.round_trip).filter(|_| !peer.is_lost()) else {
            peer.is_surveyed = !peer.is_lost();
            return;
        };
        let at = if self.path.is_idle(now) && now >= self.survey_at {
            let strain = peer.round_trip.map_or(1, RoundTrip::strain)
                * (1 + 8 * u32::from(peer.is_suspect()));
            let strain = if self.path.is_steady() { strain } else { strain.max(8) };
            self.survey_at = now + tuning::SURVEY_INTERVAL * strain;
            self.ping(now, person);
            now + wait.max(self.round_trip() * 2)
        } else {
            self.survey_at.max(now) + tuning::SURVEY_WAIT.mul_f32(self.rng.random())
        };
        self.surveys.insert((at, person));
    }

    fn probe(&mut self, now: Instant, person: PersonId) {
        // A restarted peer's hint that it lacks our session may be lost among junk.
        if self.rng.random_ratio(1, 16) { self.dial(now, person) } else { self.ping(now, person) }
    }

    /// Sends an opening, unless one is on its way.
    fn dial(&mut self, now: Instant, person: PersonId) {
        let Some(peer) = self.peers.get(&person) else { return };
        let mut fresh = None;
        match &peer.dial {
            Some(dial) if dial.due_at.is_some() => return,
            Some(dial) if now - dial.begun_at < tuning::OPENING_LIFE => {}
            stale => {
                stale.as_ref().map(|dial| self.indexes.remove(&dial.opening.index));
                let index = self.free_index();
                fresh = Opening::new(&self.identity, self.greeting, person, index, &mut self.rng);
                fresh.as_ref().map(|_| self.indexes.insert(index, person));
            }
        }
        let transmit = self.with_peer(person, |peer, path| {
            if let Some(opening) = fresh {
                peer.dial = Some(Dial {
                    opening,
                    begun_at: now,
                    tries: 0,
                    departure: Default::default(),
                    due_at: None,
                });
            }
            let timeout = peer.timeout(path);
            let dial = peer.dial.as_mut()?;
            dial.departure = path.on_send(now, dial.opening.datagram.len());
            dial.tries += 1;
            dial.due_at = Some(now + dial.departure.queued + timeout);
            Some(Transmit { to: peer.address, bytes: dial.opening.datagram.clone() })
        });
        self.unsealed.extend(transmit.flatten());
    }

    fn on_timeout(&mut self, now: Instant, person: PersonId) {
        let mut late = Vec::new();
        let outcome = self.with_peer(person, |peer, path| {
            let is_due = |dial: &&mut Dial| dial.due_at.is_some_and(|at| at <= now);
            let unanswered =
                peer.dial.as_mut().filter(is_due).map(|dial| dial.due_at = None).is_some();
            if unanswered && peer.sessions.is_empty() {
                peer.strike(now, now);
            }
            let repeats = peer.on_timeout(now, path, &mut late);
            let is_needed = peer.sessions.is_empty()
                || peer.dial.as_ref().is_some_and(|d| d.tries < tuning::LOST_STRIKES);
            (repeats, unanswered && is_needed && !peer.is_lost())
        });
        self.events.extend(late.into_iter().map(Event::Late));
        if let Some((repeats, dial_again)) = outcome {
            self.stats.retransmissions += repeats;
            if dial_again {
                self.dial(now, person);
            }
        }
    }

    fn on_opening(
        &mut self,
        now: Instant,
        from: SocketAddr,
        remote: Index,
        noise: &[u8],
    ) -> Option<()> {
        self.has_room_for_reply().then_some(())?;
        let opening = codec::hash("opening", &(noise, from));
        let same = |known: &&Answered| known.opening == opening && known.session.remote == remote;
        let bytes = if let Some(known) = self.answered.iter().find(same) {
            known.answer.clone()
        } else {
            self.handshakes.take(now).then_some(())?;
            let indexes = (self.free_index(), remote);
            let (greeting, session, answer) =
                noise::answer(&self.identity, self.greeting, indexes, noise, &mut self.rng)?;
            self.answered.truncate(tuning::MOST_ANSWERED - 1);
            self.answered.push_front(Answered {
                session,
                greeting,
                from,
                opening,
                answer: answer.clone(),
            });
            answer
        };
        self.unsealed.push_back(Transmit { to: from, bytes });
        Some(())
    }

    fn on_answer(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (index, remote): (Index, Index),
        noise: &[u8],
    ) -> Option<()> {
        let person = *self.indexes.get(&index)?;
        let (greeting, session, address) = self.with_peer(person, |peer, path| {
            let dial = peer.dial.as_mut().filter(|dial| dial.opening.index == index)?;
            let greeting = dial.opening.read_answer(noise)?;
            let dial = peer.dial.take()?;
            if dial.tries == 1 && peer.round_trip.is_none() {
                path.on_round_trip(now, &mut peer.round_trip, now - dial.begun_at, dial.departure);
            }
            Some((greeting, dial.opening.into_session(remote)?, peer.address))
        })??;
        self.establish(now, Greeting { person, ..greeting }, session, (address, from));
        // The responder may not use the session until something has come through it.
        self.with_peer(person, |peer, _| peer.wants_ping |= peer.queue.bytes() == 0)
    }

    fn on_unknown(&mut self, now: Instant, from: SocketAddr, remote: Index) -> Option<()> {
        self.hints.take(now).then_some(())?;
        let is_meant = |peer: &Peer<T>| {
            peer.source == from
                && peer.sessions.front().is_some_and(|session| session.remote == remote)
        };
        let (&person, _) = self.peers.iter().find(|(_, peer)| is_meant(peer))?;
        self.with_peer(person, |peer, _| {
            peer.dial.as_mut().map(|dial| dial.tries = dial.tries.min(2))
        });
        self.dial(now, person);
        // It is back, and knows nobody. If this handshake is lost, the next knock is far off.
        self.miss(now, person);
        Some(())
    }

    fn on_sealed(
        &mut self,
        now: Instant,
        from: SocketAddr,
        index: Index,
        number: u32,
        ciphertext: &[u8],
    ) -> Option<()> {
        let (person, plaintext) = if let Some(&person) = self.indexes.get(&index) {
            let peer = self.peers.get_mut(&person)?;
            let session = peer.sessions.iter_mut().find(|session| session.index == index)?;
            let plaintext = session.open(number, ciphertext)?;
            if from != peer.source {
                // Only a handshake proves an address, so ask for one.
                self.hint(now, from, index);
            }
            (person, plaintext)
        } else if let Some(at) = self.answered.iter().position(|known| known.session.index == index)
        {
            let plaintext = self.answered[at].session.open(number, ciphertext)?;
            let Answered { session, greeting, from, .. } = self.answered.remove(at)?;
            self.establish(now, greeting, session, (from, from));
            (greeting.person, plaintext)
        } else {
            self.hint(now, from, index);
            return None;
        };
        self.on_packet(now, person, (index, number), postcard::from_bytes(&plaintext).ok()?)
    }

    /// Nothing is sent while the disk is stalled, and replies to anyone must not pile up meanwhile.
    fn has_room_for_reply(&self) -> bool {
        self.unsealed.len() < tuning::MOST_PEERS
    }

    fn hint(&mut self, now: Instant, to: SocketAddr, index: Index) {
        if self.has_room_for_reply() && self.hints.take(now) {
            self.unsealed.push_back(Transmit { to, bytes: noise::unknown(index) });
        }
    }

    fn on_packet(
        &mut self,
        now: Instant,
        person: PersonId,
        (index, number): (Index, u32),
        packet: Packet,
    ) -> Option<()> {
        if self.reassembly_bytes > tuning::MOST_REASSEMBLY_BYTES {
            let (&greediest, _) =
                self.peers.iter().max_by_key(|(_, peer)| peer.reassembly.bytes())?;
            self.with_peer(greediest, |peer, _| peer.reassembly = Default::default());
        }
        let mut frames = Vec::new();
        let is_back = self.with_peer(person, |peer, path| {
            let was_lost = peer.is_lost();
            peer.heard_at = Some(now);
            packet.ack.inspect(|&ack| peer.on_ack(now, ack, path));
            // Hearing it does not show that it hears us, so find out.
            peer.wants_ping |= peer.is_lost() && peer.is_idle();
            for part in packet.parts {
                peer.owe_ack(index, number);
                frames.extend(match part {
                    Part::Ping => None,
                    Part::Whole(bytes) => Some(bytes.to_vec()),
                    Part::Chunk { frame, total, offset, bytes } => {
                        peer.reassembly.add(now, (frame, total as usize), offset as usize, bytes)
                    }
                });
            }
            was_lost && !peer.is_lost()
        })?;
        self.events.extend(frames.into_iter().map(|frame| Event::Frame(person, frame)));
        if is_back {
            self.sweep(now);
        }
        Some(())
    }

    /// One lost peer is back, so the others may be too.
    fn sweep(&mut self, now: Instant) {
        // A whole site's sweeps would fill its pipe, and lose the peers that they had found.
        if !self.has_sites() && self.swept_at.is_none_or(|at| now - at > tuning::SWEEP_INTERVAL) {
            self.swept_at = Some(now);
            let lost =
                self.peers.iter().filter(|(_, peer)| peer.is_lost()).map(|(&person, _)| person);
            for person in lost.take(tuning::MOST_SWEPT).collect::<Vec<_>>() {
                self.ping(now, person);
            }
        }
    }

    /// Puts a session to use, now that both sides have shown that they hold it.
    fn establish(
        &mut self,
        now: Instant,
        greeting: Greeting,
        session: Session,
        (address, source): (SocketAddr, SocketAddr),
    ) {
        let Greeting { person, boot, profile_version } = greeting;
        let has_moved = !self.knows(person) || self.peers[&person].address != address;
        self.admit(person, address, profile_version);
        self.indexes.insert(session.index, person);
        let life = tuning::SESSION_LIFE.mul_f32(self.rng.random_range(0.75..1.0));
        let mut retired = Vec::new();
        let is_news = self.with_peer(person, |peer, path| {
            let has_restarted = peer.boot.replace(boot) != Some(boot);
            if has_restarted {
                peer.recall(path);
                peer.reassembly = Default::default();
            }
            let kept = if has_restarted { 0 } else { tuning::SESSIONS_KEPT - 1 };
            retired
                .extend(peer.sessions.drain(kept.min(peer.sessions.len())..).map(|old| old.index));
            peer.sessions.push_front(session);
            if let Some(dial) = &mut peer.dial {
                dial.tries = tuning::LOST_STRIKES;
            }
            (peer.address, peer.source, peer.renew_at) = (address, source, now + life);
            peer.address_version = peer.address_version.max(profile_version);
            peer.heard_at = Some(now);
            // The return of a lost peer is reported as any other.
            let is_news = has_restarted && !peer.is_lost();
            peer.on_answer(now);
            is_news
        });
        retired.iter().for_each(|index| _ = self.indexes.remove(index));
        if has_moved {
            self.events.push_back(Event::Moved(person, address, profile_version));
        }
        if is_news == Some(true) {
            self.events.push_back(Event::Found(person));
        }
    }
}
