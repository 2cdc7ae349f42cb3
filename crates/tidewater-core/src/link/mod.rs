//! Links: authenticated, encrypted frames between two people, over datagrams that get lost.
//!
//! A frame is sent again until it is acknowledged or its peer is *lost*. Frames may arrive twice
//! and in any order, so all that is built on them is idempotent. Nothing here knows of groups.
//!
//! | file | its one idea |
//! |---|---|
//! | `noise`, `handshakes` | A session's bytes, and how sessions come about. |
//! | `frames`, `packet` | Frames, in and out of datagrams. |
//! | `flights`, `peer`, `peers` | One link's acks and retries, and whose turn it is. |
//! | `path`, `rate`, `scatter`, `jam`, `mtu` | What has been learned about the network. |
//! | `sites` | What one peer's loss or return says about the rest of its site. |
//! | `search`, `survey` | Pings that find lost peers, and that tell near ones from far. |

mod flights;
mod frames;
mod handshakes;
mod jam;
mod mtu;
mod noise;
mod packet;
mod path;
mod peer;
mod peers;
mod rate;
mod scatter;
mod search;
mod sites;
mod survey;
#[cfg(test)]
mod tests;

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

pub use frames::{Class, Subject};
use handshakes::Handshakes;
use noise::{Datagram, Index};
use packet::Packet;
use path::{Path, RoundTrip};
use peer::{Dial, Peer};
use peers::Peers;
use rand::RngExt;
pub use sites::Distances;
use sites::RollCall;
use survey::Survey;

use crate::{
    MAX_DATAGRAM_BYTES, WIRE_VERSION,
    api::{self, Stats},
    entropy::Entropy,
    identity::Identity,
    ids::PersonId,
    time::{Instant, earliest},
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

/// All of a node's links. `T` is a frame's fallback: see [`Event::Late`].
pub struct Links<T> {
    peers: Peers<T>,
    handshakes: Handshakes,
    survey: Survey,
    roll_call: RollCall,
    /// From before this start, for the peers who have not been located since.
    recalled: Distances,
    /// Those to befriend when the radio has nothing else to do.
    strangers: VecDeque<PersonId>,
    /// The counts that concern datagrams.
    pub stats: Stats,
}

impl<T> Links<T> {
    /// No links yet.
    pub fn new(identity: Identity, profile_version: u64, rng: Entropy) -> Links<T> {
        Links {
            peers: Peers::new(),
            handshakes: Handshakes::new(identity, profile_version, rng),
            survey: Survey::default(),
            roll_call: RollCall::default(),
            recalled: Distances::default(),
            strangers: VecDeque::new(),
            stats: Stats::default(),
        }
    }

    /// For links whose datagrams travel as frames of other links. Those are sent again by
    /// themselves, so one that is late is most likely in a queue, which a copy would only lengthen.
    pub fn nested(mut self) -> Links<T> {
        self.peers.path.least_timeout = tuning::LEAST_NESTED_TIMEOUT;
        self
    }

    /// Begins with the distances that were known before this start. One that is wrong by now is
    /// refuted by its peer's first answer.
    pub fn recall(&mut self, now: Instant, distances: Distances) {
        self.peers.path.recall(now, distances.nearest);
        self.recalled = distances;
    }

    /// What to recall after the next start, if there are several sites.
    pub fn distances(&self) -> Option<Distances> {
        let mut distances = Distances::of(&self.peers)?;
        let room = tuning::MOST_PEERS.saturating_sub(distances.floors.len());
        distances.floors.extend(self.recalled.floors.iter().take(room));
        Some(distances)
    }

    /// How well a peer can be reached.
    pub fn reach(&self, person: PersonId) -> Reach {
        match self.peers.get(person) {
            Some(peer) if peer.is_lost() => Reach::Lost,
            Some(peer) if peer.is_suspect() => Reach::Suspect,
            Some(peer) if !peer.sessions.is_empty() => {
                if self.is_far(person) {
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
        if self.has_sites() { self.seems_far(person) } else { self.is_surely_far(person) }
    }

    /// Whether several measurements agree on that. It takes this to believe that there are sites.
    pub fn is_surely_far(&self, person: PersonId) -> bool {
        self.peers.round_trip_to(person).is_some_and(|rtt| self.peers.path.is_far(rtt))
    }

    /// Whether it has been measured, and never to be near. Where there are known to be several
    /// sites, that is evidence enough.
    pub fn seems_far(&self, person: PersonId) -> bool {
        self.peers.seems_far(person)
    }

    /// Whether round trips are steady enough to tell distance by.
    pub fn is_steady(&self) -> bool {
        self.peers.path.is_steady()
    }

    /// Whether the way to other sites seems full.
    pub fn is_strained(&self, now: Instant) -> bool {
        now < self.peers.path.strained_until
    }

    /// When a lost peer's return last suggested a heal.
    pub fn swept_at(&self) -> Option<Instant> {
        self.peers.search.swept_at
    }

    /// Whether a queue stands somewhere, so that silence says little.
    pub fn is_jammed(&self) -> bool {
        self.peers.path.jam().is_some()
    }

    /// Whether some peers are slow just now, so that silent ones may only be slower.
    pub fn has_late_answers(&self, now: Instant) -> bool {
        self.peers.path.has_late_answers(now)
    }

    /// Whether a peer has been measured to be near.
    pub fn is_near(&self, person: PersonId) -> bool {
        self.peers.is_near(person)
    }

    /// A group has found that it spans several sites.
    pub fn on_sites(&mut self, now: Instant) {
        self.peers.path.sites_until = now + tuning::SITES_MEMORY;
    }

    /// Whether one has lately.
    pub fn has_sites(&self) -> bool {
        self.peers.path.has_sites()
    }

    /// Another member pushes site by site, in a group that seems split from here too. Being sure
    /// takes an idle pipe, and the pipe stays full until nearly everyone spares it.
    pub fn on_word_of_sites(&mut self, now: Instant) {
        let until = &mut self.peers.path.sites_until;
        *until = (*until).max(now + tuning::SITES_HEARSAY);
    }

    /// How much too long the queue on the way to a far peer is.
    pub fn excess(&self, person: PersonId) -> Duration {
        let far =
            self.peers.round_trip_to(person).filter(|_| self.has_sites() && self.seems_far(person));
        far.map_or(Duration::ZERO, RoundTrip::excess)
    }

    /// The usual round trip. Every wait above the links is a multiple of it.
    pub fn round_trip(&self) -> Duration {
        self.peers.path.typical()
    }

    /// When anything last came from a peer.
    pub fn heard_at(&self, person: PersonId) -> Option<Instant> {
        self.peers.get(person)?.heard_at
    }

    /// When a peer last acknowledged anything.
    pub fn answered_at(&self, person: PersonId) -> Option<Instant> {
        self.peers.get(person)?.acked_at
    }

    /// When a chunk of a large frame last came from a peer.
    pub fn progress_at(&self, person: PersonId) -> Option<Instant> {
        self.peers.get(person)?.reassembly.progress_at
    }

    /// The bytes that wait to be sent, to anyone.
    pub fn queued_bytes(&self) -> usize {
        self.peers.queued_bytes(Class::Backlog)
    }

    /// About how long that will take.
    pub fn backlog(&self) -> Duration {
        self.wait_in(Class::Backlog)
    }

    /// About how long a new frame of this class would wait.
    pub fn wait_in(&self, class: Class) -> Duration {
        self.airtime(self.peers.queued_bytes(class))
    }

    /// About how long it takes to send this much.
    pub fn airtime(&self, bytes: usize) -> Duration {
        self.peers.path.airtime(bytes)
    }

    /// Every peer, for people to look at.
    pub fn peers(&self, now: Instant) -> Vec<api::Peer> {
        let describe = |(id, peer): (PersonId, &Peer<T>)| api::Peer {
            id,
            address: peer.address,
            last_heard_ms_ago: peer.heard_at.map(|at| (now - at).as_millis() as u64),
            round_trip_ms: peer.round_trip.map(|rtt| rtt.smoothed.as_millis() as u64),
            in_reach: peer.acked_at.is_some() && !peer.is_lost(),
        };
        self.peers.iter().map(describe).collect()
    }

    /// Whether anything is known of where this person is.
    pub fn knows(&self, person: PersonId) -> bool {
        self.peers.get(person).is_some()
    }

    /// Says which version of this node's profile has its present address.
    pub fn set_profile_version(&mut self, version: u64) {
        self.handshakes.greeting.profile_version = version;
    }

    /// Says where a person is, according to a version of their profile. Newer news wins.
    pub fn locate(&mut self, now: Instant, person: PersonId, address: SocketAddr, version: u64) {
        self.peers.admit(person, address, version, &mut self.handshakes.rng);
        let recalled = self.recalled.floors.remove(&person);
        let has_moved = self.peers.change(person, |peer, _| {
            peer.round_trip =
                peer.round_trip.or(recalled.map(|floor| RoundTrip::recalled(now, floor)));
            let is_news = version > peer.address_version && peer.address != address;
            if is_news {
                peer.address_version = version;
            }
            is_news
        });
        if has_moved == Some(true) {
            self.relocate(now, person, address);
        }
    }

    /// Says where a person is who has been located before, and dials them if that is elsewhere.
    pub fn relocate(&mut self, now: Instant, person: PersonId, address: SocketAddr) {
        if self.peers.get(person).is_some_and(|peer| peer.address != address) {
            self.peers.change(person, |peer, _| (peer.address, peer.dial) = (address, None));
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
        self.offer(now, to, insurance.is_none(), |peer| {
            peer.enqueue(class, frame, None, insurance)
        });
    }

    /// The same, for a frame that makes earlier ones on its subject needless. So however often a
    /// node speaks or is asked, a slow link carries one.
    pub fn send_latest(
        &mut self,
        now: Instant,
        to: PersonId,
        class: Class,
        frame: Arc<[u8]>,
        subject: Subject,
    ) {
        self.offer(now, to, true, |peer| peer.enqueue(class, frame, Some(subject), None));
    }

    /// Lets a frame be queued if there is room and hope. One that has no other way `may_wait` for
    /// a lost peer who has just been heard.
    fn offer(
        &mut self,
        now: Instant,
        to: PersonId,
        may_wait: bool,
        enqueue: impl FnOnce(&mut Peer<T>),
    ) {
        let has_room = self.queued_bytes() < tuning::MOST_QUEUED_BYTES;
        let is_queued = self.peers.change(to, |peer, _| {
            peer.is_wanted = true;
            let fits = has_room && peer.queue.bytes() < tuning::MOST_FRAME_BYTES;
            let is_hopeful = !peer.is_lost() || may_wait && peer.is_heard(now);
            peer.wants_ping |= is_hopeful && peer.is_lost() && peer.is_idle();
            (fits && is_hopeful).then(|| enqueue(peer))
        });
        if is_queued.flatten().is_some() {
            self.connect(now, to);
        }
    }

    /// Makes sure of a session with a peer, so that a later frame need not wait for a handshake.
    /// Also finds out whether it is far.
    pub fn befriend(&mut self, now: Instant, to: PersonId) {
        // A far peer's session is renewed when it is used: all at once would fill a pipe.
        if !(self.has_sites() && self.seems_far(to)) {
            self.connect(now, to);
        }
        self.survey.add(now, to, &mut self.peers);
    }

    /// The same, once the radio is idle. At a start there are hundreds to befriend, and the few
    /// who are needed first must not queue behind them.
    pub fn befriend_at_leisure(&mut self, now: Instant, to: PersonId) {
        if self.reach(to) != Reach::Untried {
            self.befriend(now, to);
        } else if !self.strangers.contains(&to) {
            self.strangers.push_back(to);
        }
    }

    fn connect(&mut self, now: Instant, to: PersonId) {
        let is_due = |peer: &Peer<T>| peer.sessions.is_empty() || now >= peer.renew_at;
        if self.peers.get(to).is_some_and(|peer| !peer.is_lost() && is_due(peer)) {
            self.dial(now, to);
        }
    }

    /// Has every session replaced when it is next used, so that stolen session keys expire.
    pub fn renew_sessions(&mut self) {
        self.peers.renew_sessions();
    }

    /// Finds out whether a peer answers.
    pub fn ping(&mut self, now: Instant, to: PersonId) {
        match self.peers.get(to) {
            Some(peer) if peer.sessions.is_empty() => self.dial(now, to),
            Some(peer) if peer.is_idle() => {
                _ = self.peers.change(to, |peer, _| peer.wants_ping = true)
            }
            _ => {}
        }
    }

    /// The same with a single datagram for a stranger, whose silence is not held against it.
    pub fn glance(&mut self, now: Instant, to: PersonId) {
        let is_stranger =
            self.reach(to) == Reach::Untried && self.peers.get(to).is_some_and(Peer::is_idle);
        self.ping(now, to);
        if is_stranger {
            self.peers
                .change(to, |peer, _| peer.dial.iter_mut().for_each(|dial| dial.due_at = None));
        }
    }

    /// The smallest datagram that there is. It gets no answer, unless the peer has lost our
    /// session: that is how a node with an empty disk, which knows nobody, is found.
    pub fn knock(&mut self, now: Instant, to: PersonId) {
        let Some(peer) = self.peers.get(to) else { return };
        let Some(session) = peer.sessions.front() else { return self.dial(now, to) };
        let knock = Transmit { to: peer.address, bytes: noise::knock(session.remote) };
        self.handshakes.outgoing.push_back(knock);
    }

    /// Notes that a lost peer lacks news, so that it is looked for.
    pub fn miss(&mut self, now: Instant, person: PersonId) {
        self.peers.miss(now, person);
    }

    /// The next thing to tell.
    pub fn poll_event(&mut self) -> Option<Event<T>> {
        self.peers.events.pop_front()
    }

    /// When [`Links::tick`] next has work.
    pub fn deadline(&self) -> Option<Instant> {
        let timer = self.peers.first_timer().map(|(at, _)| at);
        let leisure = (!self.strangers.is_empty()).then(|| self.peers.path.idle_at());
        earliest([timer, leisure, self.survey.deadline(), self.peers.search.deadline()])
    }

    /// Runs the timers that are due.
    pub fn tick(&mut self, now: Instant) {
        while let Some((_, person)) = self.peers.first_timer().filter(|&(at, _)| at <= now) {
            self.on_timeout(now, person);
        }
        while let Some(person) = self.survey.next(now, &mut self.peers, &mut self.handshakes.rng) {
            self.ping(now, person);
        }
        if let Some(person) = self.peers.search.next(now, self.peers.path.jam()) {
            self.probe(now, person);
        }
        while let Some(person) = self.strangers.pop_front_if(|_| self.peers.path.is_idle(now)) {
            self.befriend(now, person);
        }
    }

    /// The next datagram: handshakes and acks first, then frames by class, peers taking turns.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        let transmit = loop {
            if let Some(transmit) = self.handshakes.outgoing.pop_front() {
                let is_probe = transmit.bytes.len() == noise::KNOCK_BYTES;
                let sent = &mut self.stats.sent;
                let kind = if is_probe { &mut sent.probes } else { &mut sent.handshakes };
                kind.datagrams += 1;
                kind.bytes += transmit.bytes.len() as u64;
                break transmit;
            }
            let person = self.peers.next_sender()?;
            let emit = |peer: &mut Peer<T>, path: &mut Path| {
                peer.emit(now, path, &mut self.stats.sent)
                    .map(|bytes| Transmit { to: peer.address, bytes })
            };
            match self.peers.change(person, emit).flatten() {
                Some(transmit) => break transmit,
                // Its numbers are used up. The next frame for it starts a new link.
                None => self.peers.forget(person),
            }
        };
        self.stats.datagrams_sent += 1;
        self.stats.bytes_sent += transmit.bytes.len() as u64;
        Some(transmit)
    }

    /// Takes in a datagram from anyone.
    pub fn receive(&mut self, now: Instant, from: SocketAddr, bytes: &[u8]) {
        let datagram = Datagram::parse(bytes, self.handshakes.me());
        let accepted = match datagram.filter(|_| bytes.len() <= MAX_DATAGRAM_BYTES) {
            Some(Datagram::Opening { version: WIRE_VERSION, from: remote, noise }) => {
                self.handshakes.on_opening(now, from, remote, noise, &self.peers)
            }
            Some(Datagram::Opening { .. }) => {
                self.stats.version_mismatches += 1;
                None
            }
            Some(Datagram::Answer { to, from: remote, noise }) => {
                self.handshakes.on_answer(now, from, (to, remote), noise, &mut self.peers)
            }
            Some(Datagram::Unknown { to }) => {
                self.handshakes.on_unknown(now, from, to, &mut self.peers)
            }
            Some(Datagram::Knock { to }) => {
                self.handshakes.on_knock(now, from, to, &mut self.peers)
            }
            Some(Datagram::Sealed { to, number, ciphertext }) => {
                self.on_sealed(now, from, (to, number), ciphertext)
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

    fn probe(&mut self, now: Instant, person: PersonId) {
        // A lost peer's timeouts have grown to seconds, and only a pipe is a reason to sit them out.
        self.peers.change(person, |peer, path| {
            if !path.has_sites() && path.jam().is_none() {
                peer.wants_ping |= !peer.sessions.is_empty();
                peer.dial.iter_mut().for_each(|dial| dial.due_at = None);
            }
        });
        let dial = self.peers.get(person).and_then(|peer| peer.dial.as_ref());
        // A restarted peer's hint that it lacks our session may be lost among junk.
        if dial.is_some_and(|dial| dial.is_asked_for)
            || self.handshakes.rng.random_ratio(1, tuning::PROBES_PER_DIAL)
        {
            self.dial(now, person)
        } else {
            self.ping(now, person)
        }
    }

    fn dial(&mut self, now: Instant, person: PersonId) {
        self.handshakes.dial(now, person, &mut self.peers);
    }

    fn on_timeout(&mut self, now: Instant, person: PersonId) {
        let (mut late, was_lost) = (Vec::new(), self.reach(person) == Reach::Lost);
        let outcome = self.peers.change(person, |peer, path| {
            let is_due = |dial: &&mut Dial| dial.due_at.is_some_and(|at| at <= now);
            let unanswered =
                peer.dial.as_mut().filter(is_due).map(|dial| dial.due_at = None).is_some();
            if unanswered && peer.sessions.is_empty() {
                peer.strike(now, now, path);
            }
            let repeats = peer.on_timeout(now, path, &mut late);
            let is_needed = peer.sessions.is_empty()
                || peer.dial.as_ref().is_some_and(|d| d.tries < tuning::LOST_STRIKES);
            (repeats, unanswered && is_needed && !peer.is_lost())
        });
        self.peers.events.extend(late.into_iter().map(Event::Late));
        if !was_lost && self.reach(person) == Reach::Lost {
            for silent in self.roll_call.on_lost(now, person, &self.peers) {
                self.ping(now, silent);
            }
        }
        if let Some((repeats, dial_again)) = outcome {
            self.stats.retransmissions += repeats;
            if dial_again {
                self.dial(now, person);
            }
        }
    }

    fn on_sealed(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (index, number): (Index, u32),
        ciphertext: &[u8],
    ) -> Option<()> {
        let (person, plaintext) =
            self.handshakes.open(now, from, (index, number), ciphertext, &mut self.peers)?;
        let packet = Packet::decode(&plaintext)?;
        self.peers.bound_reassembly();
        let mut frames = Vec::new();
        let is_back = self.peers.change(person, |peer, path| {
            let was_lost = peer.is_lost();
            peer.heard_at = Some(now);
            packet.ack.inspect(|&ack| peer.on_ack(now, ack, path));
            // Hearing it does not show that it hears us, so find out.
            peer.wants_ping |= peer.is_lost() && peer.is_idle();
            frames = peer.take_in(now, (index, number), packet.parts);
            was_lost && !peer.is_lost()
        })?;
        self.peers.events.extend(frames.into_iter().map(|frame| Event::Frame(person, frame)));
        self.survey.review(now, &mut self.peers);
        if is_back && self.has_sites() {
            sites::pardon(now, person, &mut self.peers);
        } else if is_back && !self.is_jammed() {
            self.sweep(now);
        }
        Some(())
    }

    /// One lost peer is back, so the others may be too.
    fn sweep(&mut self, now: Instant) {
        if self.peers.search.take_sweep(now) {
            let lost =
                self.peers.iter().filter(|(_, peer)| peer.is_lost()).map(|(person, _)| person);
            for person in lost.take(tuning::MOST_SWEPT).collect::<Vec<_>>() {
                self.ping(now, person);
            }
        }
    }
}
