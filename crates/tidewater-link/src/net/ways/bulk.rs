//! The pace of files, which leaves no queue for a message to stand in.
//!
//! The brake acts on a queue that stands, and on every class. So a file must never make one. Its
//! datagrams leave evenly, a little faster for each that comes back on time, and slower as soon as one
//! does not. Alone that nearly fills a link. Several senders' datagrams meet by chance, so between them
//! they leave more of it free, which keeps the wait as short.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::{Place, Seconds, Ways, age, span};
use crate::{ids::PersonId, net::tuning, time::Instant};

/// A stream that is idle for this long begins anew, and a least round trip counts for twice as long.
const MEMORY: Seconds = 10.0;
/// How late a timer may be without costing a stream anything.
const SLACK: Seconds = 0.002;
/// The round trips by which jitter is judged.
const SAMPLES: usize = 32;
/// Jitter is at most this many times the spread of the quickest quarter of them. That bound grows by as much again in so long.
const STEADINESS: (f32, Seconds) = (20.0, 60.0);
/// What a datagram carries while a byte takes longer than this, as it does below 800 kbit/s.
const THIN_BYTES: f32 = 650.0;
const THIN: Seconds = 10e-6;
/// A stream abroad that sends less than one of those in a round trip has company on its link. It then has
/// this share of those bytes, and of the queue, since a message may meet a datagram of each.
const AMONG_OTHERS: f32 = 0.7;
/// For a byte, which is 320 kbit/s. On quick air at home, a late ack is mostly a busy processor.
const SLOWEST_AT_HOME: Seconds = 25e-6;
/// On slower air a stream keeps one part in so many, whatever else is said there.
const PARTS_OF_AIR: f32 = 8.0;
/// Between two datagrams: until one is acknowledged, and at most.
const FIRST_GAP: Seconds = 0.2;
const LONGEST_GAP: Seconds = 2.0;
/// The same in round trips: after that, so that ten streams can begin together, and at most.
const GAPS: (f32, f32) = (3.0, 16.0);
/// The queue that is allowed on the shortest way, and on one where a stream's acks may wait for its own datagrams.
const QUEUES: (Seconds, Seconds) = (0.003, 0.0125);
/// On a long way it is this share of the round trip.
const LONG_QUEUE: f32 = 0.15;
/// A quick stream's datagrams must be late for this long, since among so many some always are.
const FREAK: Seconds = 0.008;
/// While either end waits for its processor now and then, so many in a row must be. A wait between a look at
/// the clock and a send shows in no stamp, and may meet a third of them.
const LATE_IN_A_ROW: u8 = 8;
/// The least by which a stream then slows. The first time it is more, since many that begin together overshoot far.
const SLOWING: (f32, f32) = (1.15, 3.0);
/// What each round trip adds to its quickening after that, and the most, with which it begins.
const GROWTH: (f32, f32) = (0.005, 0.25);
/// A shorter round trip counts as this, or the streams of one cell would all be back at once.
const LEAST_ROUND: Seconds = 0.05;

/// The streams of a node, by place.
#[derive(Default)]
pub struct Bulk {
    streams: BTreeMap<Place, Stream>,
    /// The least round trip at home, which is that of a short datagram.
    shortest: Option<Seconds>,
}

#[derive(Default)]
struct Stream {
    byte_time: Seconds,
    /// When the last datagram was due, and its bytes.
    last: (Instant, f32),
    /// When the pace was last what a datagram had waited for.
    limited_at: Instant,
    /// For how long the node itself has been late, since the next datagram became due.
    own_delay: Seconds,
    /// When either end was last known to have waited for its processor.
    stalled_at: Option<Instant>,
    slowed_at: Option<Instant>,
    has_company: bool,
    /// By how much it quickens in a round trip.
    growth: f32,
    /// For how much of the stream's time its datagrams have lately been late.
    lateness: Seconds,
    late_count: u8,
    /// What jitter added at home before it began. Its own samples are too few at first.
    spread: Seconds,
    /// How close together the quickest quarter of its trips have been at best, and when.
    steadiest: Option<(Seconds, Instant)>,
    /// Its longest datagram, up to [`THIN_BYTES`], and the least round trip of one that has that many.
    longest: (f32, Option<Seconds>),
    /// By peer and size.
    baselines: BTreeMap<(PersonId, usize), Baseline>,
}

/// What a round trip takes that meets no queue.
#[derive(Default)]
struct Baseline {
    /// The least of this period, and of the last.
    least: [Seconds; 2],
    since: Instant,
    latest: VecDeque<Seconds>,
    jitter: Seconds,
}

impl Ways {
    /// A piece of a file has left.
    pub fn on_bulk_sent(&mut self, now: Instant, place: Place, bytes: usize) {
        let home = &self.path(Place::Home).trips;
        let spread = if home.least.is_finite() { home.spread() } else { 0.0 };
        self.bulk.on_sent(now, place, bytes, spread);
    }

    /// A datagram of any class has been acknowledged, after a `trip` on the way and a `lag` at its two ends.
    pub fn on_bulk_trip(
        &mut self,
        now: Instant,
        to: (Place, PersonId),
        bytes: usize,
        (trip, lag): (Duration, Duration),
    ) {
        self.bulk.on_trip(now, to, bytes, (trip.as_secs_f32(), lag.as_secs_f32()));
    }
}

impl Bulk {
    /// When the next datagram may leave for a place.
    pub fn opens_at(&self, place: Place) -> Instant {
        self.streams.get(&place).map(Stream::opens_at).unwrap_or_default()
    }

    /// The most that it may carry. A message may have to wait for all of it.
    pub fn most_bytes(&self, place: Place) -> usize {
        match self.streams.get(&place) {
            Some(it) if it.has_company => (THIN_BYTES * AMONG_OTHERS) as usize,
            Some(it) if it.byte_time < THIN => usize::MAX,
            _ => THIN_BYTES as usize,
        }
    }

    /// The node has had a datagram to send `since` then, and no processor.
    pub fn on_late(&mut self, since: Instant, now: Instant) {
        for stream in self.streams.values_mut() {
            stream.own_delay += age(now, since.max(stream.opens_at()));
            stream.stalled_at = (age(now, since) > SLACK).then_some(now).or(stream.stalled_at);
        }
    }

    fn on_sent(&mut self, now: Instant, place: Place, bytes: usize, spread: Seconds) {
        self.streams.retain(|_, it| age(now, it.opens_at()) < MEMORY);
        let fresh = || Stream {
            byte_time: FIRST_GAP / THIN_BYTES,
            growth: GROWTH.1,
            spread,
            ..Stream::default()
        };
        let stream = self.streams.entry(place).or_insert_with(fresh);
        stream.longest.0 = stream.longest.0.max(bytes as f32).min(THIN_BYTES);
        let (delay, own_delay) =
            (age(now, stream.opens_at()), std::mem::take(&mut stream.own_delay));
        let is_limited = delay <= SLACK + own_delay;
        stream.limited_at = if is_limited { now } else { stream.limited_at };
        // What has been missed beyond that is not made up for, since a burst would make a queue.
        let due_at = stream.opens_at() + span((delay - SLACK).max(0.0));
        stream.last = (if is_limited { due_at } else { now }, bytes as f32);
    }

    fn on_trip(
        &mut self,
        now: Instant,
        (place, peer): (Place, PersonId),
        bytes: usize,
        (trip, lag): (Seconds, Seconds),
    ) {
        let trip = trip.max(SLACK / 20.0);
        let lower = |least: Option<Seconds>| Some(least.map_or(trip, |it| it.min(trip)));
        if place == Place::Home {
            self.shortest = lower(self.shortest);
        }
        // Copies of a message leave in a burst, and wait for each other.
        let is_like =
            |it: &&mut Stream| 2 * bytes > tuning::LEAST_DATAGRAM_BYTES.max(it.longest.0 as usize);
        let Some(stream) = self.streams.get_mut(&place).filter(is_like) else { return };
        if stream.baselines.is_empty() {
            stream.byte_time = stream.byte_time.min(GAPS.0 * trip / THIN_BYTES);
        }
        stream.baselines.retain(|_, it| age(now, it.since) < 2.0 * MEMORY);
        let own = stream.baselines.entry((peer, bytes / 64)).or_default();
        let ((least, quarter), mut jitter) = (own.note(now, trip), own.jitter());
        // Jitter is the way's, so a size that is seldom sent goes by what the others have shown.
        if own.latest.len() < SAMPLES {
            jitter = stream.baselines.values().map(Baseline::jitter).fold(jitter, f32::max);
        }
        stream.has_company = place != Place::Home
            && stream.slowed_at.is_some()
            && stream.byte_time > THIN.max(least / THIN_BYTES);
        let share = if stream.has_company { AMONG_OTHERS } else { 1.0 };
        let queue = share * (least / 2.0).clamp(QUEUES.0, QUEUES.1).max(least * LONG_QUEUE);
        let jitter = jitter.max(stream.spread).min(stream.most_jitter(now, quarter));
        let excess = trip - least - queue.max(jitter);
        let time = bytes as f32 * stream.byte_time;
        stream.follow(now, time, (trip, lag, excess), jitter > queue);
        if bytes as f32 >= THIN_BYTES {
            stream.longest.1 = lower(stream.longest.1);
        }
        // What a long datagram takes beyond a short one is its time on the air.
        if let (Place::Home, Some(long), Some(short)) = (place, stream.longest.1, self.shortest) {
            let slowest = SLOWEST_AT_HOME.max(PARTS_OF_AIR * (long - short) / THIN_BYTES);
            stream.byte_time = stream.byte_time.min(slowest);
        }
    }
}

impl Stream {
    fn opens_at(&self) -> Instant {
        self.last.0 + span(self.last.1 * self.byte_time)
    }

    /// A queue that lasts spreads out even the quickest trips, and would then be allowed to grow. But jitter is
    /// always there, so trips that have once been close together bound it.
    fn most_jitter(&mut self, now: Instant, quarter: Option<Seconds>) -> Seconds {
        let faded = |(spread, at): (Seconds, _)| spread * (1.0 + age(now, at) / STEADINESS.1);
        let known = self.steadiest.map_or(Seconds::INFINITY, faded);
        let closer = quarter.filter(|&it| it < known);
        self.steadiest = closer.map(|it| (it, now)).or(self.steadiest);
        STEADINESS.0 * closer.unwrap_or(known)
    }

    /// Takes in a datagram that stands for so much of the stream's `time`. On a way that `is_noisy`, one late one is chance.
    fn follow(
        &mut self,
        now: Instant,
        time: Seconds,
        (trip, lag, excess): (Seconds, Seconds, Seconds),
        is_noisy: bool,
    ) {
        self.stalled_at = (lag > SLACK).then_some(now).or(self.stalled_at);
        let may_stall = self.stalled_at.is_some_and(|at| age(now, at) < MEMORY);
        let needed = if may_stall { LATE_IN_A_ROW } else { 1 + u8::from(is_noisy) };
        self.late_count = if excess > 0.0 { self.late_count.saturating_add(1) } else { 0 };
        self.lateness = if excess > 0.0 { self.lateness + time } else { 0.0 };
        if excess <= 0.0 && age(now, self.limited_at) <= trip + lag + SLACK {
            let round = self.slowed_at.map_or(trip, |_| trip.max(LEAST_ROUND));
            let share = (time / round).min(1.0);
            self.byte_time /= 1.0 + self.growth * share;
            self.growth = (self.growth + GROWTH.0 * share).min(GROWTH.1);
        } else if self.lateness >= trip.min(FREAK)
            && self.late_count >= needed
            && self.slowed_at.is_none_or(|at| age(now, at) > trip)
        {
            let slowing = if self.slowed_at.is_none() && !is_noisy { SLOWING.1 } else { SLOWING.0 };
            // Until it has the samples to tell jitter by, it may be slowing for nothing.
            let is_sure = self.baselines.values().any(|it| it.latest.len() == SAMPLES);
            let longest_gap = (if is_sure { GAPS.1 } else { GAPS.1 / 2.0 } * trip).min(LONGEST_GAP);
            self.byte_time =
                (self.byte_time * (slowing + excess / trip)).min(longest_gap / THIN_BYTES);
            (self.slowed_at, self.growth) = (Some(now), 0.0);
        }
    }
}

impl Baseline {
    /// Takes in a round trip, and gives the least. Once there are enough, also how far apart the quickest quarter are.
    fn note(&mut self, now: Instant, trip: Seconds) -> (Seconds, Option<Seconds>) {
        if self.latest.is_empty() {
            (self.least, self.since) = ([trip; 2], now);
        } else if age(now, self.since) > MEMORY {
            (self.least, self.since) = ([trip, self.least[0]], now);
        }
        self.least[0] = self.least[0].min(trip);
        self.latest.truncate(SAMPLES - 1);
        self.latest.push_front(trip);
        // Jitter spreads out the quickest trips too. Others' datagrams delay some, and leave those alike.
        let mut sorted = Vec::from(self.latest.clone());
        sorted.sort_unstable_by(f32::total_cmp);
        let (count, spread) = (sorted.len() as f32, sorted[(sorted.len() + 3) / 16] - sorted[0]);
        self.jitter += (spread - self.jitter) * 2.0 / (count + 1.0);
        let quarter = (2 * sorted.len() >= SAMPLES).then(|| sorted[sorted.len() / 4] - sorted[0]);
        (self.least[0].min(self.least[1]), quarter)
    }

    /// How much longer than the least a round trip takes by chance. A few samples show only the crowd at a start.
    fn jitter(&self) -> Seconds {
        if self.latest.len() < SAMPLES { 0.0 } else { 12.0 * self.jitter }
    }
}
