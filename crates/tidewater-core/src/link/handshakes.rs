//! How sessions come about: dialling, answering, and telling a peer that its session is unknown.
//!
//! An opening may be a replay, and its source may be forged. So answering one changes nothing of
//! what is known about a peer, until a datagram has opened in the new session.

use std::{collections::VecDeque, net::SocketAddr};

use rand::RngExt;

use super::{
    Event, Transmit,
    noise::{self, Greeting, Index, Opening, Session},
    peer::{Dial, Peer},
    peers::Peers,
};
use crate::{
    codec,
    entropy::Entropy,
    identity::Identity,
    ids::PersonId,
    time::{Allowance, Instant},
    tuning::link as tuning,
};

/// An opening that was answered, and not yet followed by a datagram that proves it fresh.
struct Answered {
    session: Session,
    greeting: Greeting,
    from: SocketAddr,
    opening: [u8; 16],
    answer: Vec<u8>,
}

/// This node's side of every handshake.
pub struct Handshakes {
    identity: Identity,
    pub greeting: Greeting,
    pub rng: Entropy,
    answered: VecDeque<Answered>,
    answers: Allowance,
    hints: Allowance,
    /// Those who were dialled before any round trip was known, in that order.
    blind: VecDeque<PersonId>,
    /// Datagrams that are ready, wait for no window and get no ack.
    pub outgoing: VecDeque<Transmit>,
}

impl Handshakes {
    pub fn new(identity: Identity, profile_version: u64, mut rng: Entropy) -> Handshakes {
        Handshakes {
            greeting: Greeting { person: identity.id(), boot: rng.random(), profile_version },
            identity,
            rng,
            answered: VecDeque::new(),
            answers: Allowance::per_second(tuning::HANDSHAKES_PER_S),
            hints: Allowance::per_second(tuning::HINTS_PER_S),
            blind: VecDeque::new(),
            outgoing: VecDeque::new(),
        }
    }

    pub fn me(&self) -> PersonId {
        self.greeting.person
    }

    /// Sends an opening, unless one is on its way.
    pub fn dial<T>(&mut self, now: Instant, person: PersonId, peers: &mut Peers<T>) {
        let Some(peer) = peers.get(person) else { return };
        let mut fresh = None;
        match &peer.dial {
            Some(dial) if dial.due_at.is_some() => return,
            Some(dial) if now - dial.begun_at < tuning::OPENING_LIFE => {}
            stale => {
                let stale = stale.as_ref().map(|dial| dial.opening.index);
                stale.map(|index| peers.indexes.remove(&index));
                let index = self.free_index(peers);
                fresh = Opening::new(&self.identity, self.greeting, person, index, &mut self.rng);
                fresh.as_ref().map(|_| peers.indexes.insert(index, person));
            }
        }
        if fresh.is_some() && !peers.path.is_measured() && self.blind.len() < tuning::MOST_PEERS {
            self.blind.push_back(person);
        }
        let transmit = peers.change(person, |peer, path| {
            if let Some(opening) = fresh {
                peer.dial = Some(Dial {
                    opening,
                    begun_at: now,
                    tries: 0,
                    departure: Default::default(),
                    due_at: None,
                    is_asked_for: false,
                });
            }
            let timeout = peer.timeout(path);
            let dial = peer.dial.as_mut()?;
            dial.departure = path.on_send(now, dial.opening.datagram.len(), peer.round_trip);
            dial.tries += 1;
            dial.due_at = Some(now + dial.departure.queued + timeout);
            Some(Transmit { to: peer.address, bytes: dial.opening.datagram.clone() })
        });
        self.outgoing.extend(transmit.flatten());
    }

    /// Answers an opening. One that comes again gets the same answer.
    pub fn on_opening<T>(
        &mut self,
        now: Instant,
        from: SocketAddr,
        remote: Index,
        noise: &[u8],
        peers: &Peers<T>,
    ) -> Option<()> {
        self.has_room_for_reply().then_some(())?;
        let opening = codec::hash("opening", &(noise, from));
        let same = |known: &&Answered| known.opening == opening && known.session.remote == remote;
        let bytes = if let Some(known) = self.answered.iter().find(same) {
            known.answer.clone()
        } else {
            self.answers.take(now).then_some(())?;
            let indexes = (self.free_index(peers), remote);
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
        self.outgoing.push_back(Transmit { to: from, bytes });
        Some(())
    }

    /// Finishes a handshake that this node began.
    pub fn on_answer<T>(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (index, remote): (Index, Index),
        noise: &[u8],
        peers: &mut Peers<T>,
    ) -> Option<()> {
        let person = *peers.indexes.get(&index)?;
        let (greeting, session, address) = peers.change(person, |peer, path| {
            let dial = peer.dial.as_mut().filter(|dial| dial.opening.index == index)?;
            let greeting = dial.opening.read_answer(noise)?;
            let dial = peer.dial.take()?;
            if dial.tries == 1 && peer.round_trip.is_none() {
                path.on_round_trip(now, &mut peer.round_trip, now - dial.begun_at, dial.departure);
            }
            Some((greeting, dial.opening.into_session(remote)?, peer.address))
        })??;
        self.establish(now, Greeting { person, ..greeting }, session, (address, from), peers);
        self.hurry_overtaken(now, person, peers);
        // The responder may not use the session until something has come through it.
        peers.change(person, |peer, _| peer.wants_ping |= peer.queue.bytes() == 0)
    }

    /// An opening that left before anything was measured has a timeout for the slowest of links.
    /// Once a later one has been answered, it has left the radio too, and its own answer is due.
    fn hurry_overtaken<T>(&mut self, now: Instant, answerer: PersonId, peers: &mut Peers<T>) {
        let Some(at) = self.blind.iter().position(|&person| person == answerer) else { return };
        for person in self.blind.drain(..=at) {
            peers.change(person, |peer, path| {
                let dial = peer.dial.as_mut().filter(|dial| dial.tries == 1)?;
                dial.due_at = dial.due_at.map(|at| at.min(now + path.typical() / 2));
                Some(())
            });
        }
    }

    /// Dials a peer who says that it lacks our session.
    pub fn on_unknown<T>(
        &mut self,
        now: Instant,
        from: SocketAddr,
        remote: Index,
        peers: &mut Peers<T>,
    ) -> Option<()> {
        self.hints.take(now).then_some(())?;
        let is_meant = |peer: &Peer<T>| {
            peer.source == from
                && peer.sessions.front().is_some_and(|session| session.remote == remote)
        };
        let (person, _) = peers.iter().find(|(_, peer)| is_meant(peer))?;
        peers.change(person, |peer, _| {
            peer.dial.as_mut().map(|dial| dial.tries = dial.tries.min(2))
        });
        self.dial(now, person, peers);
        peers.change(person, |peer, _| peer.dial.as_mut().map(|dial| dial.is_asked_for = true));
        // It is back, and knows nobody. If this handshake is lost, the next knock is far off.
        peers.miss(now, person);
        Some(())
    }

    /// Tells whoever knocks if their session is unknown, or their address new. A knock proves
    /// nothing, so a lost peer's only has that peer pinged.
    pub fn on_knock<T>(
        &mut self,
        now: Instant,
        from: SocketAddr,
        index: Index,
        peers: &mut Peers<T>,
    ) -> Option<()> {
        let owner = peers.indexes.get(&index).copied();
        let is_there = |&person: &PersonId| peers.get(person).is_some_and(|p| p.source == from);
        let Some(person) = owner.filter(is_there) else {
            self.hint(now, from, index);
            return None;
        };
        peers.change(person, |peer, _| peer.wants_ping |= peer.is_lost() && peer.is_idle())
    }

    /// Opens a sealed datagram, and says whose it is. The first in a session ends its handshake.
    pub fn open<T>(
        &mut self,
        now: Instant,
        from: SocketAddr,
        (index, number): (Index, u32),
        ciphertext: &[u8],
        peers: &mut Peers<T>,
    ) -> Option<(PersonId, Vec<u8>)> {
        if let Some(&person) = peers.indexes.get(&index) {
            let open = |peer: &mut Peer<T>, _: &mut _| {
                let session = peer.sessions.iter_mut().find(|session| session.index == index)?;
                Some((session.open(number, ciphertext)?, peer.source))
            };
            let (plaintext, source) = peers.change(person, open)??;
            if from != source {
                // Only a handshake proves an address, so ask for one.
                self.hint(now, from, index);
            }
            Some((person, plaintext))
        } else if let Some(at) = self.answered.iter().position(|known| known.session.index == index)
        {
            let plaintext = self.answered[at].session.open(number, ciphertext)?;
            let Answered { session, greeting, from, .. } = self.answered.remove(at)?;
            self.establish(now, greeting, session, (from, from), peers);
            Some((greeting.person, plaintext))
        } else {
            self.hint(now, from, index);
            None
        }
    }

    /// Puts a session to use, now that both sides have shown that they hold it.
    fn establish<T>(
        &mut self,
        now: Instant,
        greeting: Greeting,
        session: Session,
        (address, source): (SocketAddr, SocketAddr),
        peers: &mut Peers<T>,
    ) {
        let Greeting { person, boot, profile_version } = greeting;
        let has_moved = peers.get(person).is_none_or(|peer| peer.address != address);
        peers.admit(person, address, profile_version, &mut self.rng);
        peers.indexes.insert(session.index, person);
        let life = tuning::SESSION_LIFE.mul_f32(self.rng.random_range(0.75..1.0));
        let (mut retired, mut late) = (Vec::new(), Vec::new());
        let is_news = peers.change(person, |peer, path| {
            let last_boot = peer.boot.replace(boot);
            let has_restarted = last_boot != Some(boot);
            if has_restarted && last_boot.is_some() {
                late = peer.on_restart(path);
            }
            let kept = if has_restarted { 0 } else { tuning::SESSIONS_KEPT - 1 };
            retired
                .extend(peer.sessions.drain(kept.min(peer.sessions.len())..).map(|old| old.index));
            peer.sessions.push_front(session);
            if let Some(dial) = &mut peer.dial {
                (dial.tries, dial.is_asked_for) = (tuning::LOST_STRIKES, false);
            }
            (peer.address, peer.source, peer.renew_at) = (address, source, now + life);
            peer.address_version = peer.address_version.max(profile_version);
            peer.heard_at = Some(now);
            // The return of a lost peer is reported as any other.
            let is_news = has_restarted && !peer.is_lost();
            peer.on_answer(now);
            is_news
        });
        retired.iter().for_each(|index| _ = peers.indexes.remove(index));
        peers.events.extend(late.into_iter().map(Event::Late));
        if has_moved {
            peers.events.push_back(Event::Moved(person, address, profile_version));
        }
        if is_news == Some(true) {
            peers.events.push_back(Event::Found(person));
        }
    }

    fn free_index<T>(&mut self, peers: &Peers<T>) -> Index {
        loop {
            let index = Index::random(&mut self.rng);
            let is_answered = self.answered.iter().any(|answered| answered.session.index == index);
            if !is_answered && !peers.indexes.contains_key(&index) {
                return index;
            }
        }
    }

    /// Nothing is sent while the disk is stalled, and replies to anyone must not pile up meanwhile.
    fn has_room_for_reply(&self) -> bool {
        self.outgoing.len() < tuning::MOST_PEERS
    }

    fn hint(&mut self, now: Instant, to: SocketAddr, index: Index) {
        if self.has_room_for_reply() && self.hints.take(now) {
            self.outgoing.push_back(Transmit { to, bytes: noise::unknown(index) });
        }
    }
}
