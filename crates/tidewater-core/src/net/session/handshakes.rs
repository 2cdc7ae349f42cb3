//! This node's side of every handshake.
//!
//! An opening may be a replay, and its source may be forged. So answering one changes nothing of
//! what is known about a peer, until a datagram has opened in the new session.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
    time::Duration,
};

use rand::RngExt;

use super::noise::{self, Greeting, Index, Opening, Session};
use crate::{
    codec,
    entropy::Entropy,
    identity::Identity,
    ids::PersonId,
    net::{
        route::{Hop, Way},
        tuning,
    },
    time::{Allowance, Instant},
};

/// A session that both sides have shown that they hold.
pub struct Proven {
    pub session: Session,
    pub greeting: Greeting,
    /// How the other side's half of the handshake came.
    pub way: Way,
}

/// An opening that was answered, and not yet followed by a datagram that proves it fresh.
struct Answered {
    unproven: Proven,
    opening: [u8; 16],
    /// Whether that had come by another way too, and whether its source had sent many.
    is_repeat: bool,
    is_of_many: bool,
    answer: Vec<u8>,
    until: Instant,
}

pub struct Handshakes {
    identity: Identity,
    pub greeting: Greeting,
    rng: Entropy,
    /// Newest first.
    answered: VecDeque<Answered>,
    answers: Allowance,
    /// The part of that for openings that come again by other ways, so that replays leave room for new ones.
    repeats: Allowance,
    /// What sources that send few get beyond that, so that another's flood does not keep them out.
    reserve: Allowance,
    sources: Sources,
}

/// How many openings have been read in the present second, of each host and through each neighbour.
#[derive(Default)]
struct Sources {
    counts: BTreeMap<(Option<IpAddr>, Option<Hop>), u32>,
    until: Instant,
}

impl Handshakes {
    pub fn new(identity: Identity, mut rng: Entropy) -> Handshakes {
        Handshakes {
            greeting: Greeting { person: identity.id(), boot: rng.random(), seen_at: None },
            identity,
            rng,
            answered: VecDeque::new(),
            answers: Allowance::per_second(tuning::HANDSHAKES_PER_S),
            repeats: Allowance::per_second(tuning::HANDSHAKES_PER_S / 2),
            reserve: Allowance::per_second(tuning::HANDSHAKES_PER_S / 10),
            sources: Sources::default(),
        }
    }

    /// Begins a handshake, unless the person's ID is no key.
    pub fn open(&mut self, to: PersonId, is_taken: impl Fn(Index) -> bool) -> Option<Opening> {
        let index = self.free_index(is_taken);
        Opening::new(&self.identity, self.greeting, to, index, &mut self.rng)
    }

    /// The answer to an opening. One that comes again gets the same.
    pub fn answer(
        &mut self,
        now: Instant,
        way: &Way,
        (remote, noise): (Index, &[u8]),
        is_taken: impl Fn(Index) -> bool,
    ) -> Option<Vec<u8>> {
        let opening = codec::hash("opening", &noise);
        let mut earlier = self.answered.iter().filter(|it| it.opening == opening).peekable();
        let is_repeat = earlier.peek().is_some();
        let is_same =
            |it: &&Answered| it.unproven.way == *way && it.unproven.session.remote == remote;
        if let Some(known) = earlier.find(is_same) {
            return Some(known.answer.clone());
        }
        let is_of_many = self.afford(now, way, is_repeat)?;
        let index = self.free_index(is_taken);
        let own = Greeting { seen_at: way.address(), ..self.greeting };
        let (greeting, session, answer) =
            noise::answer(&self.identity, own, index, remote, noise, &mut self.rng)?;
        way.may_end_at(greeting.person).then_some(())?;
        if self.answered.len() == tuning::MOST_ANSWERED {
            let repeat = self.answered.iter().rposition(|it| it.is_repeat);
            let suspect = repeat.or_else(|| self.answered.iter().rposition(|it| it.is_of_many));
            self.answered.remove(suspect.unwrap_or(tuning::MOST_ANSWERED - 1));
        }
        self.answered.push_front(Answered {
            unproven: Proven { session, greeting, way: way.clone() },
            opening,
            is_repeat,
            is_of_many,
            answer: answer.clone(),
            until: now + tuning::OPENING_LIFE,
        });
        Some(answer)
    }

    /// Whose opening this is, in any version of the wire format.
    pub fn author(&mut self, now: Instant, way: &Way, noise: &[u8]) -> Option<PersonId> {
        self.afford(now, way, false)?;
        noise::author(&self.identity, noise, &mut self.rng)
    }

    pub fn has_answered(&self, index: Index) -> bool {
        self.position(index).is_some()
    }

    /// Opens the first datagram of a session that this node answered for, which ends its handshake.
    pub fn prove(&mut self, index: Index, number: u32, sealed: &[u8]) -> Option<(Proven, Vec<u8>)> {
        let at = self.position(index)?;
        let plaintext = self.answered[at].unproven.session.open(number, sealed)?;
        Some((self.answered.remove(at)?.unproven, plaintext))
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.answered.back().map(|oldest| oldest.until)
    }

    /// Erases the sessions that nobody came to use.
    pub fn expire(&mut self, now: Instant) {
        while self.answered.pop_back_if(|oldest| oldest.until <= now).is_some() {}
    }

    /// Pays for reading an opening, if there is enough left for one of its kind. Says whether its source has sent many.
    fn afford(&mut self, now: Instant, way: &Way, is_repeat: bool) -> Option<bool> {
        if self.sources.until <= now {
            self.sources = Sources { until: now + Duration::from_secs(1), ..Sources::default() };
        }
        let source =
            (way.address().map(|it| it.ip()), way.hops().and_then(|it| it.first().copied()));
        let count = self.sources.counts.get(&source).copied().unwrap_or(0);
        let is_of_many = count >= tuning::HANDSHAKES_PER_SOURCE;
        (!is_repeat || self.repeats.take(now)).then_some(())?;
        (self.answers.take(now) || !(is_of_many || is_repeat) && self.reserve.take(now))
            .then_some(())?;
        self.sources.counts.insert(source, count + 1);
        Some(is_of_many)
    }

    fn position(&self, index: Index) -> Option<usize> {
        self.answered.iter().position(|known| known.unproven.session.index == index)
    }

    fn free_index(&mut self, is_taken: impl Fn(Index) -> bool) -> Index {
        loop {
            let index = Index::random(&mut self.rng);
            if !self.has_answered(index) && !is_taken(index) {
                return index;
            }
        }
    }
}
