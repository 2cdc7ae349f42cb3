//! How long an ack takes on one way while no queue stands.
//!
//! The model is `round trip = base + bytes ahead * byte time`. The bytes ahead are those of the node's
//! own that it reckons are still on their way. Whatever a trip takes beyond that is other people's.

use super::{CALM, Seconds, Slot, age};

const FIRST_GUESS: Seconds = 0.12;
/// The least, the first guess (2 Mbit/s), and the most.
const BYTE_TIMES: [Seconds; 3] = [0.1e-6, 4e-6, 125e-6];
/// With fewer bytes ahead than this, an error is mostly put down to the base.
pub const LONG_TRAIN: f32 = 800.0;
/// The bytes of a train that halve an error in the byte time, and the deviation that doubles them.
const TRAIN_MEMORY: (f32, Seconds) = (3000.0, 0.01);
/// How much of its own a node lets queue, which is also the least that an ack may be late by.
pub const LEAD: Seconds = 0.008;
const GAIN: f32 = 0.06;

#[derive(Clone, Debug)]
pub struct Trips {
    pub least: Seconds,
    base: Seconds,
    pub byte_time: Seconds,
    deviation: Seconds,
    /// The least that the deviation has been.
    jitter: Seconds,
    pub samples: f32,
}

impl Default for Trips {
    fn default() -> Trips {
        let (base, deviation, byte_time) = (FIRST_GUESS, FIRST_GUESS / 3.0, BYTE_TIMES[1]);
        Trips { least: f32::INFINITY, base, byte_time, deviation, jitter: deviation, samples: 0.0 }
    }
}

impl Trips {
    pub fn timeout(&self, ahead: f32) -> Seconds {
        self.expected(ahead) + (2.0 * self.deviation).max(LEAD)
    }

    /// How much longer a trip was than jitter and size account for.
    pub fn surplus(&self, trip: Seconds, ahead: f32) -> Seconds {
        let (delay, spread) = self.delay(trip, ahead);
        (delay - spread).max(0.0)
    }

    /// How much longer than the least it was, but for its size, and how much of that jitter may be.
    pub fn delay(&self, trip: Seconds, ahead: f32) -> (Seconds, Seconds) {
        let spread = (6.0 * self.jitter).min(self.least + 4.0 * self.deviation);
        (trip - self.least - ahead * self.byte_time, spread)
    }

    /// Half of all trips are, unless a queue stands.
    pub fn is_prompt(&self, trip: Seconds, ahead: f32) -> bool {
        let spread = (3.0 * self.jitter).min(self.least / 2.0 + self.jitter) + CALM / 3.0;
        let usual = self.base.min(self.least + 6.0 * self.jitter).max(self.least + spread);
        trip <= usual + ahead * self.byte_time.min(BYTE_TIMES[1] * 3.0)
    }

    /// The route has changed. If it has not, the next quick ack undoes this.
    pub fn lengthen(&mut self, rise: Seconds) {
        (self.least, self.base) = (self.least + rise, self.base + rise);
    }

    /// All that has been measured has met a queue, or was of another route.
    pub fn shorten(&mut self, trip: Seconds) {
        (self.least, self.base, self.samples) = (trip, trip, 0.0);
        (self.deviation, self.jitter) = (trip / 4.0, trip / 4.0);
    }

    /// Takes in a trip that has met no queue to speak of. Jitter grows only while it `is_sure`.
    pub fn fit(&mut self, trip: Seconds, ahead: f32, is_sure: bool) {
        self.samples += 1.0;
        let (error, gain) = (trip - self.expected(ahead), GAIN.max(1.0 / (self.samples + 1.0)));
        let share = ahead * ahead / (ahead * ahead + LONG_TRAIN * LONG_TRAIN);
        self.base = (self.base + gain * (1.0 - share) * error).max(self.least * 0.8);
        self.slow_by(gain * share * error / ahead);
        self.deviation += GAIN.max(1.0 / (self.samples + 2.0)) * (error.abs() - self.deviation);
        self.jitter = (self.jitter * if is_sure { 1.03 } else { 1.0 }).min(self.deviation);
    }

    /// Datagrams that leave close together arrive as far apart as the slowest link has made them,
    /// whatever queue stands before it.
    pub fn fit_train(
        &mut self,
        (first, its_trip): (Slot, Seconds),
        (second, trip): (Slot, Seconds),
    ) {
        let (bytes, gap) = ((second.end - first.end) as f32, age(second.sent_at, first.sent_at));
        if gap <= bytes * self.byte_time + LEAD / 2.0 {
            let memory = TRAIN_MEMORY.0 * (1.0 + self.deviation / TRAIN_MEMORY.1);
            self.slow_by((gap + trip - its_trip - bytes * self.byte_time) / (bytes + memory));
        }
    }

    fn slow_by(&mut self, byte_time: Seconds) {
        self.byte_time = (self.byte_time + byte_time).clamp(BYTE_TIMES[0], BYTE_TIMES[2]);
    }

    fn expected(&self, ahead: f32) -> Seconds {
        self.base + ahead * self.byte_time
    }
}
