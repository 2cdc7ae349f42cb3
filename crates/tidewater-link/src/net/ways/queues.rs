//! Gauges of a queue: how long it is, and where it stands.

use super::{Place, Seconds, age, brake::Brake};
use crate::time::Instant;

/// Without news a queue is taken to halve in this time. No older ack is compared with a new one.
pub const HALF_LIFE: Seconds = 2.0;
pub const LONGEST_QUEUE: Seconds = 5.0;
/// How far one ack can move the estimate of a queue. Acks from peers who slept come all at once.
const LEAP: Seconds = 0.3;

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

/// How late one way's acks are.
#[derive(Clone, Default)]
pub struct Gauge {
    /// The last few, all as of the last, and the most, which only fades.
    excesses: [Seconds; 3],
    pub queue: Fading,
    pub peak: Fading,
    /// When one last was not late at all.
    pub clear_at: Instant,
}

impl Gauge {
    /// Returns the queue that stands. That is in the way of one ack after another, as jitter is not.
    pub fn add(&mut self, now: Instant, excess: Seconds) -> Seconds {
        let (old, gap) = (self.queue.at(now), age(now, self.queue.1));
        let most =
            |old: Seconds| (4.0 * (old + LEAP)).min(LEAP.max(old + 2.0 * gap)).min(LONGEST_QUEUE);
        self.peak.raise(now, excess.min(most(self.peak.at(now))));
        self.queue = Fading(excess.max((old * 0.75).min(excess + LEAP)).min(most(old)), now);
        self.excesses = [excess, self.excesses[0], self.excesses[1]];
        self.clear_at = if excess == 0.0 { now } else { self.clear_at };
        // A false alarm must not put off repairs for seconds.
        self.peak.0 *= if self.excesses == [0.0; 3] { 0.7 } else { 1.0 };
        let counted = if gap > HALF_LIFE || excess > LEAP { 1 } else { self.excesses.len() };
        self.excesses.into_iter().take(counted).fold(self.queue.0, f32::min)
    }

    pub fn clear(&mut self) {
        (self.excesses, self.queue.0, self.peak) = Default::default();
    }
}
