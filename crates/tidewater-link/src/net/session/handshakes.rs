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
use zeroize::Zeroizing;

use super::noise::{self, Cookie, Greeting, Index, Opening, Session};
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

/// What an opening gets in place of an answer.
pub enum Refusal {
    Silence,
    /// There are too many, and a copy that shows this has a better chance.
    Cookie(Cookie),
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
    /// And what those get beyond that who show a cookie, so that a flood from forged addresses does not.
    cookie_reserve: Allowance,
    cookies: Allowance,
    cookie_key: Zeroizing<[u8; 32]>,
    sources: Sources,
}

/// How many openings have been read in the present second, of each host and through each neighbour. Those with a
/// cookie are counted apart, or a forger could spend a host's share.
#[derive(Default)]
struct Sources {
    counts: BTreeMap<(Option<IpAddr>, Option<Hop>, bool), u32>,
    until: Instant,
}

impl Handshakes {
    pub fn new(identity: Identity, mut rng: Entropy) -> Handshakes {
        Handshakes {
            greeting: Greeting { person: identity.id(), boot: rng.random(), seen_at: None },
            cookie_key: identity.derive_key("tidewater cookie"),
            identity,
            rng,
            answered: VecDeque::new(),
            answers: Allowance::per_second(tuning::HANDSHAKES_PER_S),
            repeats: Allowance::per_second(tuning::HANDSHAKES_PER_S / 2),
            reserve: Allowance::per_second(tuning::HANDSHAKES_PER_S / 10),
            cookie_reserve: Allowance::per_second(tuning::HANDSHAKES_PER_S / 10),
            cookies: Allowance::per_second(tuning::COOKIES_PER_S),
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
        (remote, noise, shown): (Index, &[u8], Option<Cookie>),
        is_taken: impl Fn(Index) -> bool,
    ) -> Result<Vec<u8>, Refusal> {
        let opening = codec::hash("opening", &noise);
        let mut earlier = self.answered.iter().filter(|it| it.opening == opening).peekable();
        let is_repeat = earlier.peek().is_some();
        let is_same =
            |it: &&Answered| it.unproven.way == *way && it.unproven.session.remote == remote;
        if let Some(known) = earlier.find(is_same) {
            return Ok(known.answer.clone());
        }
        let has_cookie = shown.is_some() && shown == self.cookie(now, way);
        let Some(is_of_many) = self.afford(now, way, is_repeat, has_cookie) else {
            let would_help = !is_repeat && !has_cookie && self.cookies.take(now);
            let cookie = would_help.then(|| self.cookie(now, way)).flatten();
            return Err(cookie.map_or(Refusal::Silence, Refusal::Cookie));
        };
        let index = self.free_index(is_taken);
        let own = Greeting { seen_at: way.address(), ..self.greeting };
        let (greeting, session, answer) =
            noise::answer(&self.identity, own, index, remote, noise, &mut self.rng)
                .filter(|(greeting, ..)| way.may_end_at(greeting.person))
                .ok_or(Refusal::Silence)?;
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
        Ok(answer)
    }

    /// Whose opening this is, in any version of the wire format.
    pub fn author(&mut self, now: Instant, way: &Way, noise: &[u8]) -> Option<PersonId> {
        self.afford(now, way, false, false)?;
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

    /// That of the host at the end of a direct way. A relayed one begins at a neighbour, which can't be forged.
    fn cookie(&self, now: Instant, way: &Way) -> Option<Cookie> {
        let period = (now - Instant::default()).as_secs() / tuning::OPENING_LIFE.as_secs();
        let named = codec::encode(&(self.greeting.boot, period, way.address()?.ip()));
        Some(codec::prefix(blake3::keyed_hash(&self.cookie_key, &named).as_bytes()))
    }

    /// Pays for reading an opening, if there is enough left for one of its kind. Says whether its source has sent many.
    fn afford(
        &mut self,
        now: Instant,
        way: &Way,
        is_repeat: bool,
        has_cookie: bool,
    ) -> Option<bool> {
        if self.sources.until <= now {
            self.sources = Sources { until: now + Duration::from_secs(1), ..Sources::default() };
        }
        let source = (
            way.address().map(|it| it.ip()),
            way.hops().and_then(|it| it.first().copied()),
            has_cookie,
        );
        let count = self.sources.counts.get(&source).copied().unwrap_or(0);
        let is_of_many = count >= tuning::HANDSHAKES_PER_SOURCE;
        (!is_repeat || self.repeats.take(now)).then_some(())?;
        let reserve = if has_cookie { &mut self.cookie_reserve } else { &mut self.reserve };
        (self.answers.take(now) || !(is_of_many || is_repeat) && reserve.take(now)).then_some(())?;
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
