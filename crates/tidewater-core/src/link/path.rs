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

/// How things stood when a datagram left.
#[derive(Clone, Copy, Default)]
pub struct Departure {
    /// How long it was expected to queue at this node's radio.
    pub queued: Duration,
    in_flight_bytes: usize,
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
    /// How many round trips in a row were too long.
    delays: u32,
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
            delays: 0,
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
        let overdraft = if live { self.window_bytes / 2 } else { 0 };
        self.in_flight_bytes < self.window_bytes + overdraft
    }

    /// Notes a datagram leaving, and guesses how long it will queue behind this node's others.
    pub fn on_send(&mut self, now: Instant, bytes: usize) -> Departure {
        let share = (bytes + tuning::IP_HEADER_BYTES) as f32 / self.window_bytes as f32;
        self.busy_until = self.busy_until.max(now) + longest_allowed(self.nearest).mul_f32(share);
        Departure { queued: self.busy_until - now, in_flight_bytes: self.in_flight_bytes + bytes }
    }

    /// Takes in a measured round trip.
    pub fn on_round_trip(
        &mut self,
        now: Instant,
        peer: &mut Option<RoundTrip>,
        measured: Duration,
        departure: Departure,
    ) {
        if measured > tuning::LONGEST_ROUND_TRIP {
            return;
        }
        let known = peer.filter(|rtt| self.is_current(rtt));
        // The guess at the queue may be too high, and must not invent a shorter path.
        let least = known.map_or(self.nearest, |rtt| rtt.floor).min(measured);
        let sample = measured.saturating_sub(departure.queued).max(least);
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
        self.steer_window(measured, longest_allowed(rtt.floor), departure.in_flight_bytes);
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

    /// What was in flight took `measured` to deliver, so a window that takes no longer than is
    /// `allowed` is that much smaller. One slow answer may be the peer's doing, and is ignored.
    fn steer_window(&mut self, measured: Duration, allowed: Duration, in_flight_bytes: usize) {
        let window = self.window_bytes;
        self.delays = if measured > allowed { self.delays + 1 } else { 0 };
        if self.delays >= 2 && in_flight_bytes > tuning::LEAST_WINDOW_BYTES {
            let fitting = (in_flight_bytes as f32 * allowed.div_duration_f32(measured)) as usize;
            let fitting = fitting.clamp(tuning::LEAST_WINDOW_BYTES, window);
            self.window_bytes = (window * 3 + fitting) / 4;
        } else if self.delays == 0 && in_flight_bytes * 3 >= window {
            let fitting = in_flight_bytes as f32 * allowed.div_duration_f32(measured);
            if fitting > window as f32 {
                self.window_bytes =
                    (window + tuning::WINDOW_STEP_BYTES).min(tuning::MOST_WINDOW_BYTES);
            }
        }
    }
}

/// The round trip that a full window may take on a path with this floor.
fn longest_allowed(floor: Duration) -> Duration {
    floor + floor.max(tuning::LEAST_ROUND_TRIP).mul_f32(tuning::QUEUE_SHARE)
}

/// The largest datagram that gets through.
///
/// What keeps being lost is sent again in smaller datagrams, so every frame gets through whatever
/// is believed here. When that is what it takes several times in a row, all datagrams are made
/// smaller, and now and then the next size up is tried.
#[derive(Default)]
pub struct Mtu {
    step: usize,
    rescues: u32,
    changed_at: Instant,
}

impl Mtu {
    /// The size for a datagram whose contents have been lost this often.
    pub fn bytes(&mut self, now: Instant, losses: u8) -> usize {
        if self.step > 0 && now - self.changed_at > tuning::MTU_RETRY {
            *self = Mtu { step: self.step - 1, rescues: 0, changed_at: now };
        }
        tuning::MTU_STEPS[self.step.max(Self::step_after(losses))]
    }

    pub fn on_acked(&mut self, now: Instant, bytes: usize, losses: u8) {
        let step = Self::step_after(losses);
        if tuning::MTU_STEPS.get(self.step + 1).is_some_and(|&smaller| bytes > smaller) {
            self.rescues = 0;
        } else if step > self.step {
            self.rescues += 1;
            if self.rescues >= tuning::MTU_RESCUES {
                *self = Mtu { step: self.step + 1, rescues: 0, changed_at: now };
            }
        }
    }

    fn step_after(losses: u8) -> usize {
        usize::from(losses.saturating_sub(1) / 2).min(tuning::MTU_STEPS.len() - 1)
    }
}
