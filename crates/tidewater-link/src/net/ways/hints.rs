//! What neighbours tell each other in each sealed datagram.
//!
//! Most nodes send too seldom to see a queue in time, or to learn how much is lost by chance. A hint can
//! only slow or hasten its receiver, and a stranger's touches nothing but the way to strangers.
//! A peer who keeps telling of queues that its receiver's own acks don't meet is not heeded, until they do.

use serde::{Deserialize, Serialize};

use super::{
    CALM, CONGESTED, Place, Seconds, Ways, age, distance::LONGEST, queues::HALF_LIFE,
    spell::suspicion, trips::Trips,
};
use crate::time::Instant;

/// What a queue counts in, and the root of a round trip, and a loss.
const UNITS: (Seconds, f32, f32) = (0.02, 0.004, 0.035);
/// Beside the queue abroad, this bit says that some way there is [overloaded](super::guesses).
const JAMMED: u8 = 1 << 7;
/// For so long a node's own ack is fresher news than a hint.
const FRESH: Seconds = 0.5;
/// Whoever has started in a jam takes it for distance. So for this long it believes its neighbours.
const YOUTH: Seconds = 30.0;
/// Where air is not shared, one whose round trip is only so much shorter may have yet to learn that it has grown.
const STALE_WORD: Seconds = 0.2;
/// After so many false alarms in a row, a peer's hints don't count.
const FALSE_ALARMS: u8 = 3;
/// An alarm is false if the next ack meets less than this share of its queue.
const BORNE_OUT: f32 = 0.125;

/// How one peer's word on queues has stood up, for those at home and those on the way abroad.
#[derive(Clone, Copy, Default)]
pub struct Credence([Alarms; 2]);

#[derive(Clone, Copy, Default)]
struct Alarms {
    /// The longest that no ack has followed yet, and when the first of those came.
    open: Option<(Seconds, Instant)>,
    false_ones: u8,
}

impl Alarms {
    /// Takes in a hint, beside the queue that the last ack has met. Says whether it counts.
    fn weigh(&mut self, now: Instant, said: u8, (acked_at, met): (Instant, Seconds)) -> bool {
        if let Some((queue, _)) = self.open.take_if(|it| it.1 < acked_at) {
            let is_false = met < queue * BORNE_OUT;
            self.false_ones = if is_false { self.false_ones.saturating_add(1) } else { 0 };
        }
        let Some(queue) = decode(said, UNITS.0).filter(|&it| it > CONGESTED) else { return true };
        let open = self.open.get_or_insert((queue, now));
        open.0 = open.0.max(queue);
        self.false_ones < FALSE_ALARMS
    }
}

/// Zero says nothing.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Hints {
    /// The queues that its sender's acks have just met, at home and on the way abroad.
    queues: [u8; 2],
    /// Its least round trip at home, and what it loses by chance.
    least: u8,
    losses: u8,
}

fn encode(value: f32, unit: f32) -> u8 {
    (value / unit + 1.0) as u8
}

fn decode(count: u8, unit: f32) -> Option<f32> {
    Some(f32::from(count.checked_sub(1)?) * unit)
}

impl Ways {
    pub fn hints(&self, now: Instant) -> Hints {
        let (home, is_sure) = (self.path(Place::Home), !self.is_young(now));
        let fresh = |(at, queue): (Instant, Seconds)| {
            let is_news = age(now, at) < FRESH + queue && (is_sure || queue >= UNITS.0);
            if is_news { encode(queue, UNITS.0) } else { 0 }
        };
        let ((chance, run), nibble) = (self.luck.own(), |it: f32| (it.round() as u8).min(15));
        let [near, far] =
            [(home.acked_at(), home.met), (self.exit.acked_at, self.exit.queue())].map(fresh);
        Hints {
            queues: [near, far.min(!JAMMED) | (JAMMED * u8::from(self.guesses.has_met_jam(now)))],
            least: encode(home.trips.shortest().sqrt(), UNITS.1).wrapping_add(1),
            losses: nibble(chance / UNITS.2) << 4 | nibble(2.0 * (run - 1.0)),
        }
    }

    pub fn heed(
        &mut self,
        now: Instant,
        from: Place,
        mut hints: Hints,
        Credence([near, far]): &mut Credence,
    ) {
        let is_jammed = hints.queues[1] & JAMMED != 0;
        hints.queues[1] &= !JAMMED;
        let there = (self.path(from).acked_at(), self.path(from).met);
        let beyond =
            if from == Place::Home { (self.exit.acked_at, self.exit.queue()) } else { there };
        if !(near.weigh(now, hints.queues[0], there) & far.weigh(now, hints.queues[1], beyond)) {
            return;
        }
        let least = decode(hints.least, UNITS.1).map(|it| it * it).filter(|_| from == Place::Home);
        let rise = least.map_or(0.0, |it| it - self.path(Place::Home).trips.least);
        if let Some(least) = least {
            let last = std::mem::replace(&mut self.heard_least, least);
            self.compare_routes(now, last.min(least), last.max(least));
        }
        // What a neighbour takes for a queue may be known here to be the route.
        let known = if rise.is_finite() { (-rise - CALM).max(0.0) } else { 0.0 };
        let [home, exit] =
            hints.queues.map(|it| decode(it, UNITS.0).map(|it| (it - known).max(0.0)));
        // The queues of someone abroad are on the way there.
        let abroad = decode(hints.queues[0].max(hints.queues[1]), UNITS.0).filter(|&it| it > 0.0);
        let path = self.path_mut(from);
        let queue = if from == Place::Home { home } else { abroad };
        if let Some(queue) = queue.filter(|_| age(now, path.acked_at()) > FRESH) {
            path.gauge.peak.raise(now, queue.min(HALF_LIFE));
            path.brake.on_queue(now, queue);
        }
        if from != Place::Home {
            return;
        }
        if is_jammed {
            self.guesses.on_word(now);
        }
        let [chance, run] = [hints.losses >> 4, hints.losses & 15].map(f32::from);
        if hints != Hints::default() {
            self.luck.heed((chance * UNITS.2, 1.0 + run / 2.0));
        }
        if let Some(queue) = exit.filter(|_| age(now, self.exit.acked_at) > FRESH) {
            self.exit.peak.raise(now, queue);
            self.exit.brake.on_queue(now, queue);
        }
    }

    /// Two neighbours have told of these least round trips. Whoever has not yet learned the route would
    /// take the first jam for it.
    fn compare_routes(&mut self, now: Instant, low: Seconds, high: Seconds) {
        let (is_young, is_stale) = (self.is_young(now), age(now, self.prompt_at) > HALF_LIFE);
        // Most of a crowd may have started in the same jam, so one who knows better is enough.
        let surplus = self.path(Place::Home).least().map_or(0.0, |it| it.as_secs_f32() - low);
        let is_plain = surplus > STALE_WORD || !self.has_own_air() && surplus > 0.0;
        let is_credulous = is_young && is_plain && self.luck.is_crowd();
        let said = if is_credulous { low } else { high };
        let home = self.path_mut(Place::Home);
        let own = home.trips.least;
        if (is_stale || low < CALM) && low > 2.0 * own && suspicion(own) < 0.5 {
            home.raise((low - own).min(LONGEST));
            self.spell = Default::default();
        } else if home.trips.former.map_or(is_young, |_| home.trips.shortest() == own)
            && own > 1.5 * said + CALM
            && suspicion(low) > 0.5
        {
            home.trips = Trips::of(said);
            (is_credulous && own.is_finite()).then(|| self.luck.forget_chance());
        }
    }

    fn is_young(&self, now: Instant) -> bool {
        self.started_at.is_none_or(|at| age(now, at) < YOUTH)
    }
}
