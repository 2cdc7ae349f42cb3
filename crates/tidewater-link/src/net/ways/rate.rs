//! How fast a way takes bytes: as fast as they are acknowledged.
//!
//! Datagrams that leave one behind the other are a *train*. Their acks come as far apart as the slowest
//! link has made them, whatever queue stands before it, and the pace follows that. While the pace is what
//! holds them up, and they meet no queue, it quickens: gently at first, and then ever more.

use super::{Seconds, Slot, age, span, trips::Trips};
use crate::time::Instant;

/// The time for a byte: the least (400 Mbit/s), the first guess (2 Mbit/s), and the most (16 kbit/s).
const BYTE_TIMES: [Seconds; 3] = [0.02e-6, 4e-6, 500e-6];
/// How much of its own a node lets queue: half a round trip, within these. No timer or pace is exact.
pub const LEADS: (Seconds, Seconds) = (0.008, 0.024);
/// By how much the pace quickens in a round trip: what each adds to that, and the most, which doubles it.
const QUICKENING: (f32, f32) = (0.1, 0.7);
/// If less of a stream than this share arrives, over so many bytes, the rest has met a full queue.
const ARRIVAL: (f32, f32) = (0.67, 40_000.0);
/// What the least round trip may already have carried: an opening.
const SMALL_BYTES: f32 = 150.0;

#[derive(Clone)]
pub struct Rate {
    pub byte_time: Seconds,
    quickening: f32,
    /// When all that was sent will have left the slowest link, and when that was last idle.
    idle_at: Instant,
    train: Instant,
    /// The latest datagram that has been timed, its round trip, and the bytes acknowledged since.
    timed: Option<(Slot, Seconds)>,
    pub landed: f32,
    /// The time that the latest acks have taken to come, and the bytes sent between them.
    spacing: (Seconds, f32),
    /// The share of a stream that arrives.
    arrived: f32,
    /// No link is slower than this, or the last long datagram could not have come back when it did.
    slowest: Seconds,
    /// One is about this slow, unless the last that went alone has met a queue.
    alone: Seconds,
}

impl Default for Rate {
    fn default() -> Rate {
        Rate {
            byte_time: BYTE_TIMES[1],
            quickening: QUICKENING.1,
            idle_at: Instant(0),
            train: Instant(0),
            timed: None,
            landed: 0.0,
            spacing: (LEADS.0, LEADS.0 / BYTE_TIMES[1]),
            arrived: 1.0,
            slowest: BYTE_TIMES[2],
            alone: 0.0,
        }
    }
}

impl Rate {
    /// When the next datagram may leave, on a way of this `length`.
    pub fn opens_at(&self, length: Seconds) -> Instant {
        let lead = span((length / 2.0).clamp(LEADS.0, LEADS.1));
        Instant(self.idle_at.0.saturating_sub(lead.as_micros() as u64))
    }

    /// For how long the slowest link has had no rest.
    pub fn busy_for(&self, now: Instant) -> Seconds {
        if self.idle_at < now { 0.0 } else { age(self.idle_at, self.train) }
    }

    /// How much of its train is still queued before a datagram, if the pace was quicker than the link.
    pub fn overrun(&self, slot: Slot) -> Seconds {
        let time = age(slot.sent_at, slot.train) * f32::from(slot.is_in_train())
            + slot.ahead * self.byte_time;
        time * (self.spacing.0 / self.spacing.1 / self.byte_time - 1.0).max(0.0)
    }

    pub fn launch(&mut self, slot: &mut Slot) {
        let now = slot.sent_at;
        self.train = if self.idle_at < now { now } else { self.train };
        (slot.ahead, slot.train) = (age(self.idle_at, now) / self.byte_time, self.train);
        self.idle_at = self.idle_at.max(now) + span(slot.bytes * self.byte_time);
    }

    /// Takes in a round trip, which `is_clear` if it has met no queue.
    pub fn on_ack(&mut self, slot: Slot, trip: Seconds, trips: &Trips, is_clear: bool) {
        let (memory, delay, jitter) = (trips.longest(), trip - trips.least, trips.spread());
        if slot.bytes > 2.0 * SMALL_BYTES && delay > 0.0 {
            self.slowest = (delay + jitter / 4.0) / (slot.bytes - SMALL_BYTES);
            let alone = (trip - trips.length() - jitter) / slot.bytes;
            self.alone = if slot.is_in_train() { self.alone.min(self.slowest) } else { alone };
            self.set(self.byte_time);
        } else if !is_clear {
            self.slowest = self.slowest.max((trip - memory) / slot.bytes.max(4.0 * SMALL_BYTES));
        }
        let Some((gap, bytes)) = self.measure(slot, trip, trips) else { return };
        let measured = self.spacing.0 / self.spacing.1 / (self.arrived / ARRIVAL.0).min(1.0);
        // A few probes, or a fan-out that is no longer than the jitter, can't show that a link is slow.
        let noise =
            jitter * f32::from(slot.misses.is_some()) + 4.0 * trips.unrest().min(3.0 * jitter);
        let doubt = (noise * 0.5 / self.spacing.0).min(1.0);
        let sure = measured * (1.0 - doubt) * (self.spacing.1 / (8.0 * SMALL_BYTES)).min(1.0);
        let measured = measured.min(sure.max(self.byte_time));
        let share = self.share(bytes, memory);
        if !is_clear {
            self.quickening *= (-2.0 * share).exp();
            self.set(measured);
        } else if gap > 0.0 || (slot.ahead + slot.bytes) * self.byte_time >= LEADS.0 {
            self.quickening = (self.quickening + QUICKENING.0 * share).min(QUICKENING.1);
            let quicker = self.byte_time.min(measured) * (-self.quickening * share).exp();
            self.set(quicker.max(measured * (-2.0 * self.quickening).exp()));
        }
    }

    /// A datagram is lost, though its peer answers. A queue may be too short to show in any other way.
    pub fn on_lost(&mut self, slot: Slot, trips: &Trips) {
        if slot.is_in_train() && slot.misses.is_none() {
            self.quickening *= (-2.0 * self.share(slot.bytes, trips.longest())).exp();
            // Where no two fit in the queue, no two acks show the pace. The slowest link may come twice.
            let old = self.byte_time;
            self.set(old.max((old * self.alone * 0.6).sqrt()));
            self.spacing.0 *= self.byte_time / old;
        }
    }

    /// Returns the time and the bytes between this and the last of its train that was timed, if there is one.
    fn measure(&mut self, slot: Slot, trip: Seconds, trips: &Trips) -> Option<(Seconds, f32)> {
        let order = |it: Slot| (it.sent_at, it.end);
        (slot.end > 0 && self.timed.is_none_or(|it| order(it.0) < order(slot))).then_some(())?;
        // The first ack of a train is the one that jitter has favoured.
        let usual = trip.max(trips.length() + trips.spread() / 3.0);
        let (last, landed) = (self.timed.replace((slot, usual)), std::mem::take(&mut self.landed));
        let (last, its_trip) = last.filter(|it| it.0.place == slot.place && it.0.end < slot.end)?;
        let (gap, bytes) = (age(slot.sent_at, last.sent_at), (slot.end - last.end) as f32);
        // Of a fan-out, much may be for the absent.
        let landed = if slot.misses.is_none() { landed } else { bytes };
        self.arrived += (landed - self.arrived * bytes) / (ARRIVAL.1 + slot.flying + bytes);
        (last.train == slot.train).then_some(())?;
        self.timed = Some((slot, trip.max(its_trip - gap)));
        let spacing = (gap + trip - its_trip).max(0.0);
        let kept = (-2.0 * spacing / trips.longest().max(trip)).exp2();
        self.spacing = (self.spacing.0 * kept + spacing, self.spacing.1 * kept + bytes);
        Some((gap, bytes))
    }

    /// Of all that is sent before a change of pace shows.
    fn share(&self, bytes: f32, memory: Seconds) -> f32 {
        bytes / (memory / self.byte_time + 3.0 * bytes)
    }

    fn set(&mut self, byte_time: Seconds) {
        self.byte_time = byte_time.min(self.slowest).clamp(BYTE_TIMES[0], BYTE_TIMES[2]);
    }
}
