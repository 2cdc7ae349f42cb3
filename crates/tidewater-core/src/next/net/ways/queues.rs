//! Gauges of a queue: by its delay, by its losses, and where it stands.

use super::{Place, Seconds, age, brake::Brake, luck::Luck};
use crate::time::Instant;

/// Without news a queue is taken to halve in this time. No older ack is compared with a new one.
pub const HALF_LIFE: Seconds = 2.0;
pub const LONGEST_QUEUE: Seconds = 5.0;
/// How far one ack can move the estimate of a queue. Acks from peers who slept come all at once.
const LEAP: Seconds = 0.3;
/// A way is full once it takes this many times the tries that chance does.
const FULL: f32 = 1.1;
/// That stands for a queue of this, times such a power of the overload: 1.3 s if half are dropped.
const OVERFLOW: (Seconds, i32) = (0.02, 6);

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

/// A queue may be too short to show, but for its losses.
#[derive(Clone, Default)]
pub struct Overflow {
    /// The misses before each of the last ten acks, and how many in a row were not prompt.
    strain: f32,
    tardy: u8,
}

impl Overflow {
    /// Takes in an ack that has come after this `gap`.
    pub fn add(&mut self, gap: Seconds, misses: Option<f32>, is_prompt: bool, luck: &Luck) {
        let (kept, calm) = ((-gap / (2.0 * HALF_LIFE)).exp2(), luck.calm_losses);
        self.strain = self.strain.min(calm + (self.strain - calm) * kept);
        if let Some(misses) = misses {
            self.strain += (misses.min(4.0 * (luck.run() + 1.0)) - self.strain) / 10.0;
        }
        self.tardy = if is_prompt { 0 } else { self.tardy.saturating_add(1) };
    }

    /// What the losses stand for: those beyond any chance, and while no ack is prompt, those beyond the
    /// usual and its noise, as far as that delay deserves `suspicion`.
    pub fn queue(&self, luck: &Luck, suspicion: f32) -> Seconds {
        let queue = |it: f32| if it > FULL { OVERFLOW.0 * it.powi(OVERFLOW.1) } else { 0.0 };
        let (chance, tries) = (luck.chance(), 1.0 + self.strain);
        let usual = 1.0 + luck.run().max(1.0 / (1.0 - chance)) * (chance + 0.4 * chance.sqrt());
        let likely = queue(tries / usual) * suspicion * f32::from(self.tardy >= 3);
        let certain = queue(luck.overload().min(tries / 2.0));
        likely.min(luck.longest_guess()).max(certain.min(HALF_LIFE))
    }
}
