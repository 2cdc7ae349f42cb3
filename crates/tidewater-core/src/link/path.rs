//! What this node has learned about the network: round trips, and room.
//!
//! A radio mesh loses datagrams for no reason, so loss says nothing about congestion here. Delay
//! does: the window shrinks when round trips grow past their floor.

use std::time::Duration;

use super::{
    jam::Jam,
    mtu::Mtu,
    rate::{Mark, Rate},
    scatter::Scatter,
};
use crate::{time::Instant, tuning::link as tuning};

/// The round trip to one peer.
#[derive(Clone, Copy, Debug)]
pub struct RoundTrip {
    pub smoothed: Duration,
    jitter: Duration,
    /// The least seen lately: the path without its queues.
    floor: Duration,
    floor_seen_at: Instant,
    measured_at: Instant,
    /// How many were close to the floor while this node's radio was idle. Distance is steady, and
    /// a peer that is only busy is not.
    clean: u8,
}

impl RoundTrip {
    /// One of which only the floor is known, from before a start.
    pub fn recalled(now: Instant, floor: Duration) -> RoundTrip {
        let (smoothed, jitter, clean) = (floor * 5 / 4, floor / 8, tuning::FAR_SAMPLES);
        RoundTrip { smoothed, jitter, floor, floor_seen_at: now, measured_at: now, clean }
    }

    pub fn floor(self) -> Duration {
        self.floor
    }

    /// Whether its floor rests on more than one answer from an idle radio.
    pub fn is_measured(self) -> bool {
        self.clean > 1
    }

    /// Has it measured afresh before it counts as far.
    pub fn doubt(&mut self) {
        self.clean = 0;
    }

    /// By how much it exceeds what a busy but healthy pipe would take.
    pub fn excess(self) -> Duration {
        self.smoothed.saturating_sub(self.floor.mul_f32(tuning::STRAIN_FACTOR))
    }

    /// 1 for a path without a queue, and steeply more for one with.
    pub fn strain(self) -> u32 {
        self.smoothed
            .div_duration_f32(self.floor.max(tuning::LEAST_ROUND_TRIP))
            .clamp(1.0, 6.0)
            .powi(3) as u32
    }

    /// A `sample` is what was `measured`, less the wait in this node's own radio.
    fn first(now: Instant, measured: Duration, sample: Duration) -> RoundTrip {
        RoundTrip {
            smoothed: sample,
            jitter: sample / 8,
            floor: measured,
            floor_seen_at: now,
            measured_at: now,
            clean: 0,
        }
    }

    /// Takes a sample into the means, and returns how far it strayed. A much shorter one shows that
    /// a queue has gone, and is followed faster.
    fn smooth(&mut self, sample: Duration) -> Duration {
        let stray = self.smoothed.abs_diff(sample).min(self.smoothed + tuning::TIMEOUT_SLACK);
        self.jitter = blend(self.jitter, tuning::INERTIA, stray);
        let inertia = if sample * 2 < self.smoothed { 1 } else { tuning::INERTIA };
        self.smoothed = blend(self.smoothed, inertia, sample);
        stray
    }

    /// The floor falls at once, and creeps up only when it has not been seen for long.
    fn follow_floor(&mut self, now: Instant, measured: Duration) {
        self.measured_at = now;
        if measured <= self.floor {
            (self.floor, self.floor_seen_at) = (measured, now);
        } else if now - self.floor_seen_at > tuning::FLOOR_MEMORY {
            self.floor = blend(self.floor, tuning::INERTIA, measured.min(self.floor * 2));
            self.floor_seen_at = now;
        }
    }
}

/// A running mean, in which the past counts for `inertia` samples.
fn blend(mean: Duration, inertia: u32, sample: Duration) -> Duration {
    (mean * inertia + sample) / (inertia + 1)
}

/// Whether the first round trip is not markedly longer than the second.
fn is_close(first: Duration, second: Duration) -> bool {
    first <= second * 5 / 4 + tuning::TIMEOUT_SLACK
}

/// What a datagram takes of the window.
#[derive(Clone, Copy)]
pub struct Load {
    pub bytes: usize,
    pub is_bulk: bool,
}

/// How things stood when a datagram left.
#[derive(Clone, Copy, Default)]
pub struct Departure {
    /// How long it was expected to queue at this node's radio.
    pub queued: Duration,
    in_flight_bytes: usize,
    /// Where it ends, in all that the radio has been given.
    end: Mark,
    /// An ack that takes longer than this has been held up, or the path has changed.
    limit: Duration,
}

/// What is shared by all of a node's links, since they all leave by one radio.
pub struct Path {
    /// The least round trip to anyone in this period and the last: how far the nearest peers are.
    nearest: Duration,
    /// When this period began, and the least in it.
    period: Option<(Instant, Duration)>,
    /// Since when even near peers have seemed far, the least that they took, and how many answers.
    slow_run: Option<(Instant, Duration, u32)>,
    typical: Duration,
    /// How far a near peer's round trip usually strays from its mean. One figure for all of them,
    /// since most are measured too rarely to have their own.
    jitter: Duration,
    scatter: Scatter,
    window_bytes: usize,
    /// How many round trips in a row were too long.
    delays: u32,
    /// When the radio is expected to have sent all that it has been given.
    busy_until: Instant,
    rate: Rate,
    /// When the last round trip was measured, and when the last datagram left.
    measured_at: Instant,
    sent_at: Instant,
    /// When an ack last showed a stall. Whatever was in the air then has met it too.
    stalled_at: Instant,
    in_flight_bytes: usize,
    bulk_in_flight: usize,
    pub mtu: Mtu,
    jam: Jam,
    /// Until when the way to other sites counts as full, because a far peer's answer was slow.
    pub strained_until: Instant,
    /// Until when some group is taken to span several sites.
    pub sites_until: Instant,
    /// Whether a peer who was surely far has just answered as a near one.
    pub is_refuted: bool,
    /// If a near peer has just answered so much faster that its old self would seem far: the floor
    /// up to which peers were near until then.
    pub quickened_from: Option<Duration>,
    pub least_timeout: Duration,
}

impl Path {
    pub fn new() -> Path {
        Path {
            nearest: tuning::FIRST_ROUND_TRIP,
            period: None,
            slow_run: None,
            typical: tuning::FIRST_ROUND_TRIP,
            jitter: tuning::FIRST_ROUND_TRIP / 8,
            scatter: Scatter::default(),
            window_bytes: tuning::FIRST_WINDOW_BYTES,
            delays: 0,
            busy_until: Instant::default(),
            rate: Rate::default(),
            measured_at: Instant::default(),
            sent_at: Instant::default(),
            stalled_at: Instant::default(),
            in_flight_bytes: 0,
            bulk_in_flight: 0,
            mtu: Mtu::new(),
            jam: Jam::default(),
            strained_until: Instant::default(),
            sites_until: Instant::default(),
            is_refuted: false,
            quickened_from: None,
            least_timeout: tuning::LEAST_TIMEOUT,
        }
    }

    /// The usual round trip, and never so short that waits scaled by it would spin.
    pub fn typical(&self) -> Duration {
        self.typical.max(tuning::LEAST_ROUND_TRIP)
    }

    /// How long an ack from this peer may take.
    pub fn timeout(&self, peer: Option<RoundTrip>) -> Duration {
        let (expected, jitter) = match peer.filter(|rtt| self.is_current(rtt)) {
            Some(rtt)
                if !self.is_far(rtt) && self.sent_at - rtt.measured_at > tuning::QUEUE_MEMORY =>
            {
                (rtt.smoothed.min(self.calm(rtt)), self.jitter)
            }
            // A shared pipe's queue comes and goes with what others send.
            Some(rtt) if self.may_be_piped(Some(rtt)) => (
                (rtt.smoothed * 3 / 2).max(rtt.floor * if rtt.is_measured() { 4 } else { 1 }),
                rtt.jitter.max(self.jitter),
            ),
            Some(rtt) if self.seems_far(rtt) => (rtt.smoothed, rtt.jitter.max(self.jitter)),
            Some(rtt) => (rtt.smoothed, self.jitter),
            None => (self.typical, self.jitter),
        };
        (expected + jitter * 5 / 2 + tuning::TIMEOUT_SLACK).max(self.least_timeout)
    }

    /// How long answers take through a queue that stood when the last datagram left.
    pub fn jam(&self) -> Option<Duration> {
        self.jam.delay(self.sent_at)
    }

    /// Whether any answer has lately spent most of its time in a queue.
    pub fn has_late_answers(&self, now: Instant) -> bool {
        self.jam.is_suspected(now)
    }

    /// The same as [`Path::jam`], if this peer may be behind that queue: it is unknown, `is_silent` or has been slow.
    pub fn jam_before(&self, peer: Option<RoundTrip>, is_silent: bool) -> Option<Duration> {
        let is_clear = |rtt: RoundTrip| {
            let is_recent = self.sent_at - rtt.measured_at < tuning::QUEUE_MEMORY;
            rtt.smoothed < self.late_limit(rtt) * 2 / 3 && (is_recent || !is_silent)
        };
        self.jam().filter(|_| !peer.is_some_and(is_clear))
    }

    /// A round trip that is longer has spent most of its time in a queue.
    fn late_limit(&self, rtt: RoundTrip) -> Duration {
        rtt.floor.min(self.nearest * 3) * 2 + tuning::JAM_DELAY
    }

    /// How much longer a datagram may take than one that left after it.
    pub fn reordering(&self) -> Duration {
        self.jitter * 2 + tuning::TIMEOUT_SLACK
    }

    pub fn nearest(&self) -> Duration {
        self.nearest
    }

    /// Begins with what was known before a start: there are sites, and this is the `nearest`.
    pub fn recall(&mut self, now: Instant, nearest: Duration) {
        (self.nearest, self.typical, self.jitter) = (nearest, nearest * 5 / 4, nearest / 8);
        (self.period, self.measured_at) = (Some((now, nearest)), now);
        self.sites_until = now + tuning::SITES_MEMORY;
    }

    /// Whether any round trip is known.
    pub fn is_measured(&self) -> bool {
        self.period.is_some()
    }

    /// Whether some group has lately spanned several sites.
    pub fn has_sites(&self) -> bool {
        self.sent_at < self.sites_until
    }

    /// Whether there are several sites, and this peer is not known to be in this one.
    pub fn may_be_piped(&self, peer: Option<RoundTrip>) -> bool {
        self.has_sites() && peer.is_none_or(|rtt| self.seems_far(rtt))
    }

    /// Whether the way to other sites counted as full when the last datagram left.
    pub fn was_strained(&self) -> bool {
        self.sent_at < self.strained_until
    }

    /// How long an ack may take through a pipe that is full.
    pub fn pipe_timeout(&self) -> Duration {
        self.nearest.max(tuning::LEAST_ROUND_TRIP) * tuning::PIPE_TRIPS
    }

    /// Whether this peer is markedly farther away than the nearest ones: behind a pipe, probably.
    pub fn is_far(&self, peer: RoundTrip) -> bool {
        peer.clean >= tuning::FAR_SAMPLES && self.seems_far(peer)
    }

    /// When to measure this peer again, unless it is plainly near or has been measured enough. A
    /// peer that is busy for a moment must not be taken for a far one.
    pub fn next_survey(&self, peer: Option<RoundTrip>) -> Option<Duration> {
        let Some(peer) = peer else { return Some(tuning::SURVEY_WAIT) };
        let is_settled = !self.seems_far(peer) || peer.clean >= tuning::FAR_SAMPLES;
        (!is_settled).then(|| tuning::SURVEY_WAIT * (1 << (2 * peer.clean)))
    }

    /// Whether near peers answer steadily. While they don't, because processors or radios are
    /// overloaded, a slow answer says nothing about distance.
    pub fn is_steady(&self) -> bool {
        self.jitter < self.nearest / 4 + tuning::TIMEOUT_SLACK / 2
    }

    /// Whether a datagram that left now would not queue.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.busy_until <= now
    }

    /// From when that is so.
    pub fn idle_at(&self) -> Instant {
        self.busy_until
    }

    /// Whether the measurements so far all say that it is far.
    pub fn seems_far(&self, peer: RoundTrip) -> bool {
        peer.floor > self.far_limit()
    }

    /// Whether there is room for another datagram. Live traffic may overdraw the window, so that
    /// it never waits behind bulk, and bulk always gets one datagram, so that it never starves.
    pub fn has_room(&self, live: bool) -> bool {
        let overdraft = if live { self.window_bytes / 2 } else { 0 };
        // The window shrinks only while a burst is answered, and the next would overflow the radio.
        let airtime = self.rate.airtime(self.in_flight_bytes).unwrap_or_default();
        let fits = airtime < self.nearest + tuning::LONGEST_OWN_QUEUE;
        fits && self.in_flight_bytes < self.window_bytes + overdraft
            || !live && self.bulk_in_flight == 0
    }

    /// About how long the radio takes to send this much. Until that is measured, the window tells.
    pub fn airtime(&self, bytes: usize) -> Duration {
        self.rate.airtime(bytes).unwrap_or_else(|| {
            self.longest_allowed(self.nearest).mul_f32(bytes as f32 / self.window_bytes as f32)
        })
    }

    /// Notes a datagram leaving, and guesses how long it will queue behind this node's others.
    pub fn on_send(&mut self, now: Instant, bytes: usize, peer: Option<RoundTrip>) -> Departure {
        self.sent_at = now;
        if self.in_flight_bytes < tuning::LEAST_WINDOW_BYTES {
            self.window_bytes = self.window_bytes.min(tuning::RESTING_WINDOW_BYTES);
        }
        if self.period.is_some()
            && self.in_flight_bytes == 0
            && now - self.measured_at > tuning::QUEUE_MEMORY
        {
            self.typical =
                self.typical.min(self.nearest + (self.nearest / 2).max(self.spread() / 2));
            self.jitter = self.jitter.min((self.nearest / 5).max(self.spread() / 6));
        }
        self.busy_until = self.busy_until.max(now) + self.airtime(bytes + tuning::IP_HEADER_BYTES);
        let end = self.rate.on_send(now, bytes + tuning::IP_HEADER_BYTES);
        let queued = self.busy_until - now;
        let limit = match peer {
            Some(_) if !self.may_be_piped(peer) => {
                (queued + self.timeout(peer)) * tuning::STALL_TIMEOUTS
            }
            _ => tuning::LONGEST_ROUND_TRIP,
        };
        Departure { queued, in_flight_bytes: self.in_flight_bytes + bytes, end, limit }
    }

    /// A datagram now waits for its ack.
    pub fn on_take_off(&mut self, load: Load) {
        self.in_flight_bytes += load.bytes;
        self.bulk_in_flight += usize::from(load.is_bulk);
    }

    /// It has been acknowledged or given up on.
    pub fn on_landing(&mut self, load: Load) {
        self.in_flight_bytes -= load.bytes;
        self.bulk_in_flight -= usize::from(load.is_bulk);
    }

    /// Takes in a measured round trip.
    pub fn on_round_trip(
        &mut self,
        now: Instant,
        peer: &mut Option<RoundTrip>,
        measured: Duration,
        departure: Departure,
    ) {
        // Only what came after this datagram can still be in the radio. Where that is faster than
        // was guessed, a long transfer would otherwise add seconds to every timeout.
        let behind = self.rate.bytes_after(departure.end);
        self.busy_until = self.busy_until.min(now + self.airtime(behind));
        if measured > tuning::LONGEST_ROUND_TRIP {
            return;
        }
        let known = peer.filter(|rtt| self.is_current(rtt));
        // The guess at the queue may be too high, and must not invent a shorter path.
        let least = known.map_or(self.nearest, |rtt| rtt.floor).min(measured);
        let sample = measured.saturating_sub(departure.queued).max(least);
        // A stall ends in a burst of very late acks, which must not stretch every later wait. Those
        // that a queue can explain still count towards timeouts, or its contents would be sent twice.
        let is_held_up = measured > departure.limit;
        if is_held_up && sample > tuning::LONGEST_QUEUEING {
            self.stalled_at = now;
        }
        let is_stall = is_held_up && now - self.stalled_at < measured;
        let sample = if is_stall { departure.limit.max(least).min(sample) } else { sample };
        let has_quickened = |rtt: RoundTrip| {
            !self.seems_far(rtt) && measured * tuning::QUICKENING + self.spread() < self.nearest
        };
        if known.is_some_and(has_quickened) {
            self.quickened_from = Some(self.far_limit());
        }
        // A period in which only far peers were heard must not make them look near.
        if self.period.is_none()
            || measured < self.nearest
            || known.is_some_and(|rtt| !self.seems_far(rtt))
        {
            self.note_nearest(now, measured);
            self.follow_slowdown(now, measured, departure);
        }

        let mut rtt = known.unwrap_or(RoundTrip::first(now, measured, sample));
        if self.is_far(rtt) && measured <= self.far_limit().min(rtt.floor * 3 / 4) {
            (self.is_refuted, self.sites_until) = (true, now);
        }
        if now - rtt.measured_at > tuning::QUEUE_MEMORY {
            rtt.smoothed = rtt.smoothed.min(self.calm(rtt).max(sample));
        }
        let stray = rtt.smooth(sample);
        let was_idle = departure.queued < self.nearest / 6 + tuning::TIMEOUT_SLACK;
        if let Some(known) = known.filter(|_| was_idle) {
            self.scatter.add(measured, known.floor, self.steady_far_limit());
        }
        let earlier = if is_close(rtt.floor, measured) { rtt.clean } else { 0 };
        let is_clean = self.is_steady() && is_close(measured, rtt.floor);
        // A pipe that is full gives no clean answers, and stays full until it is known for one.
        // So it also counts that a peer is still slow long after, while near ones are not.
        let is_old = measured > rtt.floor && now - rtt.floor_seen_at > tuning::LASTING_DISTANCE;
        let is_lasting = self.seems_far(rtt) && is_old && self.jitter < self.nearest / 2;
        rtt.clean = earlier.saturating_add(u8::from(was_idle && (is_clean || is_lasting)));
        rtt.follow_floor(now, measured);
        (*peer, self.measured_at) = (Some(rtt), now);
        if measured.saturating_sub(departure.queued) > self.late_limit(rtt) {
            self.jam.on_late(now, measured);
        }
        // After a period in which every answer queued, `nearest` has that queue in it, and taking
        // all of it off would prove a rate that the radio does not have.
        let delay = measured.saturating_sub(self.nearest).max(departure.queued.min(measured));
        self.rate.on_ack(departure.end, delay, is_stall || self.seems_far(rtt));
        if self.seems_far(rtt) {
            self.note_strain(now, measured, rtt.floor, known.is_some());
        }

        // A full pipe to another site says nothing about this node's radio or its neighbours.
        let most = if self.has_sites() { rtt.floor * 3 + tuning::LEAST_ROUND_TRIP } else { sample };
        if !is_held_up {
            self.typical = blend(self.typical, tuning::TYPICAL_INERTIA, sample.min(most));
        }
        let is_distant = self.seems_far(rtt) && (is_close(measured, rtt.floor) || is_old);
        if known.is_some() && !is_stall && !is_distant && !self.is_far(rtt) {
            self.jitter = blend(self.jitter, tuning::JITTER_INERTIA, stray);
        }
        self.steer_window(measured, self.longest_allowed(rtt.floor), departure.in_flight_bytes);
    }

    /// A far peer's slow answer shows that the pipe is full, and a prompt one that it is not.
    fn note_strain(&mut self, now: Instant, measured: Duration, floor: Duration, is_known: bool) {
        if measured > floor.min(self.nearest * 3).mul_f32(tuning::STRAIN_FACTOR) {
            self.strained_until = now + tuning::STRAIN_MEMORY;
        } else if is_known && measured < floor * 2 {
            self.strained_until = now;
        }
    }

    /// What to expect of a peer once whatever slowed it has had time to pass.
    fn calm(&self, rtt: RoundTrip) -> Duration {
        let floor = if rtt.is_measured() { rtt.floor } else { rtt.floor.min(self.typical) };
        self.typical.max(floor) * 9 / 8
    }

    /// False for a measurement from before the whole network became slower.
    fn is_current(&self, rtt: &RoundTrip) -> bool {
        rtt.floor * 2 + tuning::TIMEOUT_SLACK >= self.nearest
    }

    /// How much longer than the least a round trip to a near peer can be by chance.
    fn spread(&self) -> Duration {
        self.scatter.range(self.nearest)
    }

    fn far_limit(&self) -> Duration {
        self.steady_far_limit().max(self.nearest + self.spread())
    }

    fn steady_far_limit(&self) -> Duration {
        self.nearest.mul_f32(tuning::FAR_FACTOR) + tuning::FAR_MARGIN
    }

    /// The round trip that a full window may take on a path with this floor.
    fn longest_allowed(&self, floor: Duration) -> Duration {
        let queue = floor.max(tuning::LEAST_ROUND_TRIP).mul_f32(tuning::QUEUE_SHARE);
        floor + queue.max(self.spread() / 2)
    }

    /// If those who were near all answer as far ones would, and not for this node's own queue, then
    /// the whole network has slowed. A full pipe can't fake that, since no near peer is behind it.
    fn follow_slowdown(&mut self, now: Instant, measured: Duration, departure: Departure) {
        if measured <= self.far_limit() || self.has_sites() {
            self.slow_run = None;
        } else if departure.in_flight_bytes <= tuning::LEAST_WINDOW_BYTES / 2 {
            let (since, least, count) = self.slow_run.get_or_insert((now, measured, 0));
            (*least, *count) = (measured.min(*least), *count + 1);
            if *count >= tuning::SLOWDOWN.0 && now - *since > tuning::SLOWDOWN.1 {
                (self.nearest, self.period) = (*least, Some((now, *least)));
                self.slow_run = None;
            }
        }
    }

    fn note_nearest(&mut self, now: Instant, measured: Duration) {
        match &mut self.period {
            Some((since, least)) if now - *since < tuning::NEAREST_PERIOD => {
                *least = measured.min(*least)
            }
            Some((_, least)) => {
                // If a busy spell raised it, the next site would look near, and be sent bulk.
                let least = (*least).min(measured);
                let is_spell =
                    now < self.sites_until && least < self.nearest.mul_f32(tuning::FAR_FACTOR);
                let inertia = if is_spell { tuning::SPELL_INERTIA } else { tuning::INERTIA };
                self.nearest = blend(self.nearest, inertia, least);
                self.period = Some((now, measured));
            }
            None => {
                // The radio's queue was reckoned by a guess at the round trip.
                let error = measured.div_duration_f32(self.nearest).min(1.0);
                self.busy_until = now + (self.busy_until - now).mul_f32(error);
                (self.nearest, self.typical, self.jitter) = (measured, measured, measured / 8);
                self.period = Some((now, measured));
            }
        }
        self.nearest = self.nearest.min(measured);
    }

    /// What was in flight took `measured` to deliver, which shows what window would take as long
    /// as is `allowed`. A fast answer proves that much room at once. A slow one may be the peer's
    /// doing or the path's, and only this node's own queue slows the answers of everyone. So the
    /// window shrinks only when many in a row are slow, and gently unless they are very slow.
    fn steer_window(&mut self, measured: Duration, allowed: Duration, in_flight_bytes: usize) {
        let fitting =
            (in_flight_bytes as f32 * allowed.div_duration_f32(measured).min(1.5)) as usize;
        let window = self.window_bytes;
        self.delays = if measured > allowed { self.delays + 1 } else { 0 };
        let window = if fitting > window {
            window + (fitting - window).min(tuning::WINDOW_STEP_BYTES)
        } else if self.delays >= tuning::SLOW_ANSWERS
            && in_flight_bytes > tuning::LEAST_WINDOW_BYTES
        {
            window - (window - fitting) / if measured > allowed * 3 / 2 { 6 } else { 24 }
        } else {
            window
        };
        // A queue that lasts becomes part of every floor, which then allows a longer queue.
        let most = match measured > tuning::PROMPT_ROUND_TRIP {
            true => tuning::RESTING_WINDOW_BYTES,
            false => tuning::MOST_WINDOW_BYTES,
        };
        self.window_bytes = window.clamp(tuning::LEAST_WINDOW_BYTES, most);
    }
}
