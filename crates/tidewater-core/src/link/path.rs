//! What this node has learned about the network: round trips, room, and the largest datagram.
//!
//! A radio mesh loses datagrams for no reason, so loss says nothing about congestion here. Delay
//! does: the window shrinks when round trips grow past their floor.

use std::{collections::VecDeque, time::Duration};

use crate::{time::Instant, tuning::link as tuning};

/// The round trip to one peer.
#[derive(Clone, Copy, Debug)]
pub struct RoundTrip {
    pub smoothed: Duration,
    /// The least seen lately: the path without its queues.
    floor: Duration,
    floor_seen_at: Instant,
}

/// What is shared by all of a node's links, since they all leave by one radio.
pub struct Path {
    /// The latest round trips to anyone.
    recent: VecDeque<Duration>,
    /// The least of them: how far away the nearest peers are.
    nearest: Duration,
    typical: Duration,
    /// How far a round trip usually strays from its peer's mean.
    jitter: Duration,
    window_bytes: usize,
    shrunk_at: Instant,
    /// When the radio is expected to have sent all that it has been given.
    busy_until: Instant,
    pub in_flight_bytes: usize,
    pub mtu: Mtu,
}

impl Path {
    pub fn new() -> Path {
        Path {
            recent: VecDeque::new(),
            nearest: Duration::ZERO,
            typical: tuning::FIRST_ROUND_TRIP,
            jitter: tuning::FIRST_ROUND_TRIP / 8,
            window_bytes: tuning::FIRST_WINDOW_BYTES,
            shrunk_at: Instant::default(),
            busy_until: Instant::default(),
            in_flight_bytes: 0,
            mtu: Mtu::default(),
        }
    }

    /// The usual round trip, and never so short that waits scaled by it would spin.
    pub fn typical(&self) -> Duration {
        self.typical.max(tuning::LEAST_ROUND_TRIP)
    }

    /// How long an ack from this peer may take.
    pub fn timeout(&self, peer: Option<RoundTrip>) -> Duration {
        let expected = peer.filter(|rtt| self.is_current(rtt)).map_or(self.typical, |r| r.smoothed);
        (expected + self.jitter * 3 + tuning::TIMEOUT_SLACK).max(tuning::LEAST_TIMEOUT)
    }

    /// Whether this peer is markedly farther away than the nearest ones: behind a pipe, probably.
    pub fn is_far(&self, peer: RoundTrip) -> bool {
        peer.floor > self.nearest.mul_f32(tuning::FAR_FACTOR) + tuning::FAR_MARGIN
    }

    /// Whether there is room for another datagram. Live traffic may overdraw the window, so that
    /// it never waits behind bulk.
    pub fn has_room(&self, live: bool) -> bool {
        let overdraft = if live { self.window_bytes.max(tuning::FIRST_WINDOW_BYTES) } else { 0 };
        self.in_flight_bytes < self.window_bytes + overdraft
    }

    /// Notes a datagram leaving, and guesses how long it will queue behind this node's others.
    pub fn on_send(&mut self, now: Instant, bytes: usize) -> Duration {
        let airtime = self.typical.mul_f32(bytes as f32 / self.window_bytes as f32);
        self.busy_until = self.busy_until.max(now) + airtime;
        self.busy_until - now
    }

    /// Takes in a measured round trip, of which `queued` was put down to this node's own queue.
    pub fn on_round_trip(
        &mut self,
        now: Instant,
        peer: &mut Option<RoundTrip>,
        measured: Duration,
        queued: Duration,
    ) {
        if measured > tuning::LONGEST_ROUND_TRIP {
            return;
        }
        let known = peer.filter(|rtt| self.is_current(rtt));
        // The guess at the queue may be too high, and must not invent a shorter path.
        let least = known.map_or(self.nearest, |rtt| rtt.floor).min(measured);
        let sample = measured.saturating_sub(queued).max(least);
        self.on_any_round_trip(sample);

        let mut rtt =
            known.unwrap_or(RoundTrip { smoothed: sample, floor: sample, floor_seen_at: now });
        if known.is_some() {
            let stray = rtt.smoothed.abs_diff(sample).min(rtt.smoothed + tuning::TIMEOUT_SLACK);
            self.jitter = (self.jitter * 15 + stray) / 16;
        }
        let weight = if sample * 2 < rtt.smoothed { 1 } else { 3 };
        rtt.smoothed = (rtt.smoothed * weight + sample) / (weight + 1);
        if sample <= rtt.floor || now - rtt.floor_seen_at > tuning::FLOOR_MEMORY {
            (rtt.floor, rtt.floor_seen_at) = (sample.min(rtt.smoothed), now);
        }
        *peer = Some(rtt);
        self.steer_window(now, measured, rtt.floor);
    }

    /// False for a measurement from before the whole network became slower.
    fn is_current(&self, rtt: &RoundTrip) -> bool {
        rtt.floor * 2 + tuning::TIMEOUT_SLACK >= self.nearest
    }

    fn on_any_round_trip(&mut self, sample: Duration) {
        if self.recent.is_empty() || sample > self.typical * 4 + tuning::LEAST_ROUND_TRIP {
            // Another network, or a stall. Too long a timeout is the cheaper mistake.
            (self.typical, self.jitter) = (sample, sample / 8);
            self.window_bytes = self.window_bytes.min(tuning::FIRST_WINDOW_BYTES);
            self.recent.clear();
        }
        if self.recent.len() == tuning::RECENT_ROUND_TRIPS {
            self.recent.pop_front();
        }
        self.recent.push_back(sample);
        self.nearest = self.recent.iter().copied().min().unwrap_or(sample);
        self.typical = (self.typical * 7 + sample) / 8;
    }

    fn steer_window(&mut self, now: Instant, measured: Duration, floor: Duration) {
        let allowed = floor + floor.max(tuning::LEAST_ROUND_TRIP).mul_f32(tuning::QUEUE_SHARE);
        let window = self.window_bytes;
        let is_full = self.in_flight_bytes * 4 >= window * 3;
        if measured > allowed && is_full && now - self.shrunk_at > measured {
            self.window_bytes = (window * 7 / 8).max(tuning::LEAST_WINDOW_BYTES);
            self.shrunk_at = now;
        } else if measured <= allowed && is_full {
            self.window_bytes = (window + tuning::WINDOW_STEP_BYTES).min(tuning::MOST_WINDOW_BYTES);
        }
    }
}

/// The largest datagram that gets through. It steps down when large datagrams keep vanishing on
/// their way to peers who answer small ones, and now and then tries the step above.
#[derive(Default)]
pub struct Mtu {
    step: usize,
    vanished: u32,
    changed_at: Instant,
}

impl Mtu {
    pub fn bytes(&mut self, now: Instant) -> usize {
        if self.step > 0 && now - self.changed_at > tuning::MTU_RETRY {
            *self = Mtu { step: self.step - 1, vanished: 0, changed_at: now };
        }
        tuning::MTU_STEPS[self.step]
    }

    pub fn on_acked(&mut self, bytes: usize, now: Instant) {
        if self.is_large(bytes) {
            self.vanished = 0;
        }
        // A step that was taken for bad luck is undone by the first proof of that.
        if self.step > 0 && bytes > tuning::MTU_STEPS[self.step] {
            *self = Mtu { step: self.step - 1, vanished: 0, changed_at: now };
        }
    }

    pub fn on_vanished(&mut self, bytes: usize, now: Instant) {
        if self.is_large(bytes) && bytes <= tuning::MTU_STEPS[self.step] {
            self.vanished += 1;
            if self.vanished >= tuning::MTU_VANISHED {
                *self = Mtu { step: self.step + 1, vanished: 0, changed_at: now };
            }
        }
    }

    fn is_large(&self, bytes: usize) -> bool {
        tuning::MTU_STEPS.get(self.step + 1).is_some_and(|&smaller| bytes > smaller)
    }
}
