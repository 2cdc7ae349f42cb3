//! When the acks of a fan-out are due, to within a few milliseconds.
//!
//! The slowest readings are those that were lost once, so the first timeout is part of each. The pace is no guide
//! to that: it keeps quickening until a queue shows, which a short train never makes. So this fits a line to
//! the latest answers: the time from the start of a train until each, by the bytes that had to leave first.

use super::{Seconds, Slot, age, span};
use crate::time::Instant;

/// The answers that it takes to say anything, and those over which it averages.
const SAMPLES: (f32, f32) = (24.0, 160.0);
/// A train that lasts longer, or has more bytes, is a stream.
const LONGEST_TRAIN: (Seconds, f32) = (0.05, 24_000.0);
/// Trains must differ by about this many bytes to tell of the radio.
const TELLING_BYTES: f32 = 200.0;
/// In standard deviations: when an ack is overdue, and the most that one counts for.
const DEVIATIONS: (f32, f32) = (2.2, 3.0);
/// No timer is more exact.
const LEAST_DEVIATION: Seconds = 0.003;

#[derive(Clone, Default)]
pub struct Timetable {
    samples: f32,
    /// The means, and then the variance of the bytes and their covariance with the time.
    bytes: f32,
    time: Seconds,
    variance: f32,
    covariance: f32,
    /// The mean square by which answers have missed the line.
    error: f32,
}

impl Timetable {
    pub fn on_ack(&mut self, slot: Slot, trip: Seconds) {
        let Some(bytes) = bytes_before_ack(slot).filter(|_| !slot.is_repeat) else { return };
        let (expected, most) = (self.expected(bytes), DEVIATIONS.1 * self.deviation());
        let miss = trip + age(slot.sent_at, slot.train) - expected;
        let miss = if self.samples < SAMPLES.0 / 4.0 { miss } else { miss.clamp(-most, most) };
        self.samples = (self.samples + 1.0).min(SAMPLES.1);
        let (gain, more, later) =
            (1.0 / self.samples, bytes - self.bytes, expected + miss - self.time);
        (self.bytes, self.time) = (self.bytes + gain * more, self.time + gain * later);
        self.variance = (1.0 - gain) * (self.variance + gain * more * more);
        self.covariance = (1.0 - gain) * (self.covariance + gain * more * later);
        // The first misses say more of the line than of the way, so they are forgotten sooner.
        self.error += (2.0 * gain).min(1.0) * (miss * miss - self.error);
    }

    /// When a datagram's ack is overdue, if it has met no queue but this node's own.
    pub fn due_at(&self, slot: Slot) -> Option<Instant> {
        let bytes = bytes_before_ack(slot).filter(|_| self.samples >= SAMPLES.0)?;
        let after = |bytes| span(self.expected(bytes) + DEVIATIONS.0 * self.deviation());
        Some((slot.train + after(bytes)).max(slot.sent_at + after(2.0 * slot.bytes)))
    }

    fn expected(&self, bytes: f32) -> Seconds {
        let byte_time = self.covariance.max(0.0) / (self.variance + TELLING_BYTES.powi(2));
        self.time + byte_time * (bytes - self.bytes)
    }

    fn deviation(&self) -> Seconds {
        self.error.sqrt().max(LEAST_DEVIATION)
    }
}

/// Its own pass a radio at each end.
fn bytes_before_ack(slot: Slot) -> Option<f32> {
    let is_short = age(slot.sent_at, slot.train) < LONGEST_TRAIN.0 && slot.behind < LONGEST_TRAIN.1;
    (slot.end > 0 && is_short).then_some(slot.behind + 2.0 * slot.bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One of a train that is handed all at once to a radio of 2 Mbit/s, and its round trip with no jitter.
    fn copy(turn: u16) -> (Slot, Seconds) {
        let behind = 250.0 * f32::from(turn);
        (Slot { bytes: 250.0, behind, end: 1, ..Slot::default() }, 0.04 + (behind + 500.0) * 4e-6)
    }

    #[test]
    fn each_ack_of_a_fan_out_is_due_just_after_the_worst_jitter_despite_a_few_freaks() {
        let mut timetable = Timetable::default();
        for count in 0..480 {
            let (slot, trip) = copy(count % 24);
            assert_eq!(timetable.due_at(slot).is_some(), count >= 24);
            let jitter = f32::from(count * 7 % 11 + count / 11 * 3 % 11) / 1e3;
            timetable.on_ack(slot, trip + jitter + f32::from(count % 100 == 99));
        }
        for (slot, trip) in [0, 12, 23].map(copy) {
            let margin = age(timetable.due_at(slot).unwrap(), slot.sent_at) - trip;
            assert!((0.018..0.023).contains(&margin), "{margin}");
        }
    }
}
