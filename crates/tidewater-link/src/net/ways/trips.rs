//! How long an ack takes on one way while no queue stands.
//!
//! A *bare* trip is one without the time for the node's own bytes. Whatever that takes beyond the least
//! and its jitter is a queue, or else the route has grown.

use super::{
    CALM, Seconds, age,
    distance::LONGEST,
    rate::LEADS,
    spell::{Spell, suspicion},
};
use crate::time::Instant;

const FIRST_GUESS: Seconds = 0.12;
/// How far one trip moves the usual one and its jitter, and the least upwards: a freak must not stand for ever.
const GAINS: (f32, f32) = (0.08, 0.03);
/// For so long a route that seems longer is doubted. No start listens for longer.
pub const DOUBT: Seconds = 20.0;

#[derive(Clone)]
pub struct Trips {
    pub least: Seconds,
    /// The least that it has ever been.
    best: Seconds,
    /// The least that its peers have had, also before they were put on this way.
    known: Seconds,
    /// The least that no braking has undercut.
    proven: Seconds,
    usual: Seconds,
    last: Seconds,
    /// How much one differs from the next.
    jitter: Seconds,
    samples: f32,
    pub spell: Spell,
    /// The least before the route seemed to grow, and when that was.
    pub former: Option<(Seconds, Instant)>,
}

impl Default for Trips {
    fn default() -> Trips {
        Trips { least: f32::INFINITY, best: f32::INFINITY, ..Trips::of(FIRST_GUESS) }
    }
}

impl Trips {
    /// Those of a route of which nothing else is known.
    pub fn of(trip: Seconds) -> Trips {
        let (samples, spell, former) = Default::default();
        Trips {
            least: trip,
            best: trip,
            known: f32::INFINITY,
            proven: 0.0,
            usual: trip,
            last: trip,
            jitter: trip / 3.0,
            samples,
            spell,
            former,
        }
    }

    /// The least, leaving out a rise that may have been a full queue.
    pub fn shortest(&self) -> Seconds {
        let former = self.former.map(|it| it.0);
        former.filter(|&it| suspicion(it) > 0.5).unwrap_or(self.least)
    }

    /// The least, if a delay that all of the latest acks have met is the route's own.
    pub fn length(&self) -> Seconds {
        self.least + self.spell.rise()
    }

    /// What jitter may add to that. More than the route itself is a queue that moves.
    pub fn spread(&self) -> Seconds {
        (4.0 * self.jitter).min(self.length())
    }

    /// How much more than that they differ, which is jitter after all or a queue.
    pub fn unrest(&self) -> Seconds {
        4.0 * self.jitter - self.spread()
    }

    /// A longer bare trip has surely met a queue.
    pub fn longest(&self) -> Seconds {
        self.length() + self.spread() + LEADS.0
    }

    /// When a bare trip is overdue, if others have met such a `queue`.
    pub fn timeout(&self, queue: Seconds) -> Seconds {
        let calm = self.usual + (2.0 * self.jitter.min(self.least + CALM)).max(LEADS.0);
        let queued = self.least + self.spread().min(self.least) + 2.0 * CALM + 1.25 * queue;
        queued.clamp(calm, calm + 1.5 * queue)
    }

    /// How much longer a trip was than the least, and than jitter accounts for.
    pub fn surplus(&self, bare: Seconds) -> Seconds {
        (bare - self.least - self.spread().min(self.least)).max(0.0)
    }

    /// Half of all trips are, unless a queue stands or may.
    pub fn is_prompt(&self, bare: Seconds) -> bool {
        bare <= self.shortest() + (self.spread().min(self.shortest()) + CALM) / 3.0
    }

    /// Takes the route to be so much longer, until a quick ack shows otherwise.
    pub fn raise(&mut self, rise: Seconds) {
        (self.least, self.spell) = (self.least + rise, Spell::default());
        // A way that nobody has answered on has only its guess.
        let is_known = self.least.is_finite();
        self.usual = if is_known { self.least + self.spread() / 2.0 } else { FIRST_GUESS + rise };
    }

    /// Notes that it is about to be raised by its own acks, unless those have done so too much already.
    pub fn may_grow(&mut self, now: Instant, rise: Seconds) -> bool {
        let former = self.former.map_or(self.least, |it| it.0);
        let may_grow = self.former.is_none() || self.least + rise - former < LONGEST;
        // Jitter alone makes small rises, and must not keep an old one in doubt for ever.
        let is_doubted = may_grow && (rise > CALM || self.former.is_none());
        self.former = if is_doubted { Some((former, now)) } else { self.former };
        may_grow
    }

    /// Takes back all that the route has seemed to grow by, and says whether that was enough to be a queue.
    pub fn take_back(&mut self) -> bool {
        self.go_back_to(self.best)
    }

    /// Someone has had such a trip on this way.
    pub fn note(&mut self, trip: Seconds) {
        self.known = self.known.min(trip);
    }

    /// The way spills, so whatever it takes beyond the best of those is a full queue.
    pub fn on_spill(&mut self) {
        if self.least.is_finite() {
            self.go_back_to(self.known.max(self.proven));
        }
    }

    /// The route is as long as it seems, whatever is lost on it.
    pub fn prove(&mut self) {
        self.proven = self.least;
    }

    /// For people who have been given a new label, and may be further than the rest.
    pub fn inherited(&self) -> Trips {
        Trips { known: f32::INFINITY, ..self.clone() }
    }

    fn go_back_to(&mut self, least: Seconds) -> bool {
        let has_grown = self.least > least + CALM;
        if has_grown {
            (self.least, self.former, self.spell) = (least, None, Spell::default());
        }
        has_grown
    }

    pub fn add(&mut self, now: Instant, (trip, bare): (Seconds, Seconds), is_alone: bool) {
        if trip + 2.0 * CALM < self.least / 2.0 {
            // All that has been measured has met a queue, or was of another route.
            *self = Trips { best: self.best, known: self.known, ..Trips::of(trip) };
        } else if is_alone && self.is_prompt(bare) {
            self.least += (bare.max(trip / 2.0) - self.least).max(0.0) * GAINS.1;
        }
        (self.least, self.samples) = (self.least.min(trip), self.samples + 1.0);
        let least = self.least;
        (self.best, self.proven) = (self.best.min(least), self.proven.min(least));
        self.former.take_if(|(it, at)| least < *it + CALM || age(now, *at) > DOUBT);
        let (bare, gain) = (bare.max(0.8 * least), GAINS.0.max(1.0 / (self.samples + 2.0)));
        let step = (bare - self.last).abs().min(bare.min(self.last) + CALM);
        self.usual += gain * (bare.min(2.0 * (least + CALM)) - self.usual);
        (self.jitter, self.last) = (self.jitter + gain * (step - self.jitter), bare);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_way_with_no_answer_yet_keeps_a_finite_timeout_when_all_routes_grow() {
        let mut trips = Trips::default();
        trips.raise(0.1);
        assert!(trips.timeout(0.0) < 1.0, "{}", trips.timeout(0.0));
    }
}
