//! Three small gauges of a queue: how it fades, where it stands, and whether it is one at all.

use super::{
    CALM, CONGESTED, Place, Seconds, age,
    brake::Brake,
    distance::LONGEST,
    luck::{Luck, WORST_LUCK},
};
use crate::time::Instant;

/// Without news a queue is taken to halve in this time. No older ack is compared with a new one.
pub const HALF_LIFE: Seconds = 2.0;

/// Two delays are level if they differ by no more than jitter and this share.
const BAND: f32 = 0.25;
/// So many level delays, over at least this time and two of them, are the route's own.
const LEVEL: (f32, Seconds) = (5.0, 1.0);

/// A queue, and when it was met.
#[derive(Clone, Copy, Default)]
pub struct Fading(pub Seconds, pub Instant);

impl Fading {
    pub fn at(self, now: Instant) -> Seconds {
        if self.0 < 1e-4 { 0.0 } else { self.0 * (-age(now, self.1) / (HALF_LIFE + self.0)).exp2() }
    }

    pub fn raise(&mut self, now: Instant, queue: Seconds) {
        *self = Fading(self.at(now).max(queue), now);
    }
}

/// What all ways abroad have in common: the place's own uplink.
#[derive(Default)]
pub struct Exit {
    /// The last two places that acked, and the queues that they met.
    last: [(Place, Seconds); 2],
    pub acked_at: Instant,
    /// By this node's acks or by its neighbours'.
    pub peak: Fading,
    pub brake: Brake,
}

impl Exit {
    pub fn on_ack(&mut self, now: Instant, place: Place, queue: Seconds) {
        let other = match self.last {
            _ if age(now, self.acked_at) > HALF_LIFE => (place, queue),
            [last, other] if last.0 == place && other.0 != place => other,
            [last, _] => last,
        };
        (self.last, self.acked_at) = ([(place, queue), other], now);
        self.peak.raise(now, self.queue());
        self.brake.on_queue(now, queue);
    }

    pub fn queue(&self) -> Seconds {
        self.last[0].1.min(self.last[1].1)
    }
}

/// A run of late acks. A delay is the route's own if the quickest of them keep meeting the same: a
/// queue moves, with the load and with the brakes. A full one does not, but its losses give it away.
#[derive(Clone, Copy, Default)]
pub struct Spell {
    pub since: Instant,
    floor: Seconds,
    /// The acks that met about that, all acks, and the misses before them.
    level: f32,
    acks: f32,
    misses: f32,
}

impl Spell {
    /// Takes in how much longer than usual a trip was, and how much of that may be `jitter`. Returns
    /// how much longer the route has become, once that is clear.
    pub fn add(
        &mut self,
        now: Instant,
        (delay, jitter): (Seconds, Seconds),
        misses: f32,
        luck: &Luck,
    ) -> Option<Seconds> {
        let (floor, band) = (self.floor, jitter + self.floor * BAND);
        let is_left = delay > floor + band && 2.0 * self.level < self.acks;
        if floor < CALM || delay < (floor - band).max(CALM) || is_left {
            *self = Spell { since: now, floor: delay, level: 1.0, acks: 1.0, misses: 0.0 };
            return None;
        }
        (self.acks, self.misses) = (self.acks + 1.0, self.misses + misses);
        (delay <= floor + band).then_some(())?;
        (self.floor, self.level) = (floor.min(delay), self.level + 1.0);
        let is_overflow = self.misses > self.acks * (1.5 * luck.calm_losses + 0.1) + 3.0;
        let wait = if is_overflow { luck.longest_spell() } else { LEVEL.1 + 2.0 * floor };
        // A short queue is as steady as a route, and to be wrong about a long one is dear.
        let wait = wait * if (CONGESTED * 1.5..LONGEST).contains(&floor) { 1.0 } else { 3.0 };
        let is_clear = self.level >= LEVEL.0 && age(now, self.since) > wait;
        let is_possible = self.misses < 1.3 * WORST_LUCK * self.acks;
        (is_clear && is_possible).then(|| std::mem::take(self).floor)
    }

    /// Whether the route may well have become so much longer.
    pub fn bears_out(&self, rise: Seconds) -> bool {
        self.floor >= CALM && (0.8 * rise..1.5 * rise).contains(&self.floor)
    }
}
