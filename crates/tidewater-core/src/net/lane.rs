//! Congestion control for one bottleneck: a window and a pace, steered by the standing queue.
//!
//! Most peers get one datagram now and then, so nothing can be learned of each alone. A lane pools
//! what the answers of many say, each measured against its own peer's least round trip.
//!
//! The window is a falling function of the standing queue. All who share a channel see the same
//! queue, so they take equal shares, and none has anything to unlearn once it has drained. A window
//! of less than a datagram is kept by pacing. Random loss alone changes nothing.

use std::time::Duration;

use super::tuning;
use crate::time::Instant;

/// What one answer says, in seconds.
#[derive(Clone, Copy)]
pub struct Delay {
    /// The peer's least round trip.
    pub floor: f32,
    /// How much longer the network took this time.
    pub queued: f32,
    /// How long the peer held its ack besides.
    pub held: f32,
}

impl Delay {
    /// Whether jitter could explain it.
    pub fn is_prompt(self) -> bool {
        self.queued < 0.010 + self.floor / 4.0
    }

    /// Whether only a queue could.
    pub fn is_slow(self) -> bool {
        self.queued > tuning::HALVING_QUEUE.as_secs_f32() + self.floor / 2.0
    }
}

pub struct Lane {
    in_flight: usize,
    /// Bytes that have timed out since the last ack, and until when they keep their room. They may
    /// be in a queue, and if a timeout freed the window, a jam would feed itself.
    unheard: usize,
    unheard_until: Instant,
    /// The window when no queue stands.
    ceiling: f32,
    paced_until: Instant,
    /// The latest delays. Their least is the standing queue, of which `queue` is a running mean.
    latest: [f32; tuning::STANDING_SAMPLES],
    queue: f32,
    aged_at: Instant,
    floor: f32,
    /// How much later than their floors answers come just now, and how much that scatters.
    lateness: f32,
    scatter: f32,
    /// Since when no answer has been prompt, and how many have come.
    slow_spell: Option<(Instant, usize)>,
    /// Floors that were last confirmed before this are void.
    pub floors_since: Instant,
    /// Whether frames are waiting for room.
    pub is_backlogged: bool,
}

impl Lane {
    pub fn new() -> Lane {
        Lane {
            in_flight: 0,
            unheard: 0,
            unheard_until: Instant::default(),
            ceiling: tuning::RESTING_WINDOW_BYTES,
            paced_until: Instant::default(),
            latest: [0.0; tuning::STANDING_SAMPLES],
            queue: 0.0,
            aged_at: Instant::default(),
            floor: tuning::FIRST_ROUND_TRIP.as_secs_f32(),
            lateness: 0.0,
            scatter: 0.02,
            slow_spell: None,
            floors_since: Instant::default(),
            is_backlogged: false,
        }
    }

    #[cfg(test)]
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// The standing queue, in seconds.
    pub fn queue(&self) -> f32 {
        self.queue
    }

    /// The floor to assume for a peer who has none.
    pub fn floor(&self) -> f32 {
        self.floor
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        Delay { floor: self.floor, queued: self.queue * self.fading(now), held: 0.0 }.is_slow()
    }

    /// How long after its peer's floor an ack is overdue. It follows the latest answers, so the
    /// tail of a burst is given the time that the head of it has shown to be needed.
    pub fn margin(&self) -> Duration {
        Duration::from_secs_f32(self.lateness.max(self.queue * 1.5) + 3.0 * self.scatter + 0.004)
    }

    pub fn bytes_per_s(&self) -> f32 {
        self.window() / (self.floor + self.queue).max(0.002)
    }

    fn window(&self) -> f32 {
        self.ceiling / (1.0 + (self.queue / tuning::HALVING_QUEUE.as_secs_f32()).powi(3))
    }

    /// When there will be room, unless that takes an ack. Bulk leaves some for live frames.
    pub fn room_at(&self, is_live: bool) -> Option<Instant> {
        let window = self.window() * if is_live { 1.0 } else { 0.75 };
        let fits = |bytes: usize| (bytes as f32) < window;
        let waits_for = if fits(self.in_flight + self.unheard) {
            Instant::default()
        } else {
            self.unheard_until
        };
        fits(self.in_flight).then_some(waits_for.max(self.paced_until))
    }

    pub fn has_room(&self, now: Instant, is_live: bool) -> bool {
        self.room_at(is_live).is_some_and(|at| at <= now + tuning::PACING_QUANTUM)
    }

    /// Lets what is no longer measured fade.
    pub fn age(&mut self, now: Instant) {
        let fading = self.fading(now);
        self.aged_at = now;
        self.queue *= fading;
        self.lateness *= fading;
        if self.in_flight == 0 && !self.is_backlogged {
            self.ceiling += (tuning::RESTING_WINDOW_BYTES - self.ceiling) * (1.0 - fading);
        }
        if self.unheard > 0 && now + tuning::PACING_QUANTUM >= self.unheard_until {
            if self.unheard as f32 >= self.window() / 2.0 {
                self.ceiling = (self.ceiling / 2.0).max(tuning::RESTING_WINDOW_BYTES / 8.0);
            }
            self.unheard = 0;
        }
    }

    fn fading(&self, now: Instant) -> f32 {
        let memory = tuning::QUEUE_MEMORY.as_secs_f32() + 2.0 * self.queue;
        memory / (memory + (now - self.aged_at).as_secs_f32())
    }

    pub fn on_sent(&mut self, now: Instant, bytes: usize) {
        self.in_flight += bytes;
        let gap = (bytes as f32 / (1.5 * self.bytes_per_s())).min(60.0);
        let paced_until = self.paced_until.max(now) + Duration::from_secs_f32(gap);
        self.paced_until = paced_until.min(now + tuning::LONGEST_PACING_GAP);
    }

    /// A datagram is no longer in flight, for whatever reason.
    pub fn release(&mut self, bytes: usize) {
        self.in_flight -= bytes;
    }

    /// One has timed out that was expected to arrive.
    pub fn on_unheard(&mut self, now: Instant, bytes: usize) {
        if self.unheard == 0 {
            let round_trip = Duration::from_secs_f32(self.floor) + self.margin();
            self.unheard_until = now + (2 * round_trip).max(tuning::PING_WAIT);
        }
        self.unheard += bytes;
    }

    pub fn on_acked(&mut self, bytes: usize) {
        self.unheard = 0;
        let is_clear = self.queue < 0.010 + self.floor / 4.0;
        if is_clear && (self.is_backlogged || self.ceiling < tuning::RESTING_WINDOW_BYTES) {
            self.ceiling = (self.ceiling + bytes as f32 / 2.0).min(tuning::MOST_WINDOW_BYTES);
        } else if self.ceiling > tuning::RESTING_WINDOW_BYTES && !is_clear {
            self.ceiling -= bytes as f32 / 2.0;
        }
    }

    /// An answer from a peer who had no floor to measure it by.
    pub fn on_floor(&mut self, floor: f32) {
        self.floor += (floor - self.floor) / 4.0;
    }

    pub fn on_delay(&mut self, now: Instant, delay: Delay) {
        self.age(now);
        self.floor += (delay.floor - self.floor) / 8.0;
        let surprise = delay.queued + delay.held - self.lateness;
        self.lateness += surprise / 2.0;
        self.scatter += (surprise.abs().min(4.0 * self.scatter + 0.02) - self.scatter) / 12.0;

        self.latest.rotate_right(1);
        self.latest[0] = delay.queued;
        let standing = self.latest.iter().copied().fold(f32::MAX, f32::min);
        self.queue += (standing - self.queue) / 2.0;
        self.tell_distance_from_queue(now, delay);
    }

    /// A path that has grown longer looks like a queue, but does not drain when all hold back.
    fn tell_distance_from_queue(&mut self, now: Instant, delay: Delay) {
        let (since, count) = self.slow_spell.unwrap_or((now, 0));
        self.slow_spell = (!delay.is_prompt()).then_some((since, count + 1));
        let (idle, busy) = tuning::DISTANCE_PATIENCE;
        let patience = if self.is_backlogged { busy } else { idle };
        if self.slow_spell.is_some() && count >= tuning::STANDING_SAMPLES && now - since > patience
        {
            self.floor += self.queue;
            self.lateness = (self.lateness - self.queue).max(0.0);
            (self.queue, self.latest) = Default::default();
            (self.floors_since, self.slow_spell) = (now, None);
        }
    }
}
