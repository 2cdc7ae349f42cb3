//! Three small gauges of a queue: how it fades, where it stands, and whether it is one at all.

use super::{
    CALM, Place, Seconds, age,
    brake::Brake,
    luck::{Luck, SHORTEST_SPELL, WORST_LUCK},
};
use crate::time::Instant;

/// Without news a queue is taken to halve in this time. No older ack is compared with a new one.
pub const HALF_LIFE: Seconds = 2.0;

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

/// A run of late acks. A delay is the route's own if it is steady and has outlasted the brakes.
/// A full queue is steady too, but it overflows. So with unusual losses that takes longer.
#[derive(Clone, Copy, Default)]
pub struct Spell {
    since: Instant,
    acks: f32,
    misses: f32,
    least: Seconds,
    most: Seconds,
}

impl Spell {
    /// Returns how much longer than `usual` the route has become, once that is clear.
    pub fn add(
        &mut self,
        now: Instant,
        (trip, usual): (Seconds, Seconds),
        misses: f32,
        luck: &Luck,
    ) -> Option<Seconds> {
        let delay = (trip - usual).max(0.0);
        let (least, most) = (self.least.min(delay), self.most.max(delay));
        let is_steady = least >= CALM && most - least <= (2.0 * least).min(usual.min(1.0) + 0.15);
        *self = match is_steady {
            true => {
                Spell { acks: self.acks + 1.0, misses: self.misses + misses, least, most, ..*self }
            }
            false => Spell { since: now, acks: 1.0, misses: 0.0, least: delay, most: delay },
        };
        let wait = match self.misses / self.acks {
            losses if losses <= 1.3 * luck.calm_losses + 0.04 => SHORTEST_SPELL + 5.0 * least,
            losses if losses <= 1.3 * WORST_LUCK => luck.longest_spell(),
            _ => f32::INFINITY,
        };
        let acks = luck.longest_spell().clamp(6.0, 12.0);
        (self.acks >= acks && age(now, self.since) > wait).then(|| std::mem::take(self).least)
    }
}
