//! The way to one place: how much may be on it, and what queue its acks have met.

use std::time::Duration;

use super::{
    CALM, CONGESTED, Seconds, Slot, age,
    brake::Brake,
    distance::LONGEST,
    luck::{Luck, WORST_LUCK},
    queues::{Fading, HALF_LIFE, Spell},
    span,
    trips::{LEAD, LONG_TRAIN, Trips},
};
use crate::{net::tuning, time::Instant};

/// How far one ack can move the estimate of a queue. Acks from peers who slept come all at once.
const LEAP: Seconds = 0.3;
const LONGEST_QUEUE: Seconds = 5.0;
/// In datagrams: at first, of a short way, and of a long one. Between those it is one a millisecond.
const WINDOWS: [f32; 3] = [4.0, 6.0, 96.0];
/// A way is full once it takes this many times the tries that chance does, and few acks are prompt.
const FULL: f32 = 1.25;
/// That stands for a queue of this, times such a power of the overload: 0.6 s if half are dropped.
const OVERFLOW: (Seconds, i32) = (0.01, 6);
/// For so long a route that seems longer excuses a silence. No start listens for longer.
const DOUBT: Seconds = 20.0;
/// The longest queue that a hush is taken for.
const LONGEST_HUSH: Seconds = 0.5;

/// What one answer has shown.
#[derive(Clone, Copy)]
pub struct Sample {
    pub slot: Slot,
    pub trip: Seconds,
    /// What its peer had missed before it.
    pub misses: f32,
    pub is_prompt: bool,
}

#[derive(Clone, Default)]
pub struct Path {
    pub(super) trips: Trips,
    /// The latest datagram that has been timed, and its round trip.
    timed: Option<(Slot, Seconds)>,
    /// The least round trip before the route seemed to grow longer, and when that was.
    former: Option<(Seconds, Instant)>,
    /// Until when a queue may stand, for all that has to be sure.
    pub(super) doubted_until: Instant,
    pub(super) spell: Spell,
    /// How late the last acks were, how late acks are as of the last, and the most, which only fades.
    excesses: [Seconds; 3],
    pub(super) queue: Fading,
    pub(super) peak: Fading,
    /// When one last was not late at all.
    pub(super) clear_at: Instant,
    /// The misses before each of the latest acks, and how many in a row were not prompt.
    strain: f32,
    tardy: u8,
    /// What the last has met, with what the losses stand for.
    pub(super) met: Seconds,
    /// The peers who have fallen silent since the last ack, and when the first was tried.
    hush: (u8, Instant),
    pub(super) brake: Brake,
    /// When a message last left while it was braked, and when the next may.
    pub(super) rest: (Instant, Instant),
    /// The probes that acks have earned.
    pub(super) credit: f32,
    /// When the knocks since the last prompt one will have been paid for.
    pub(super) knocked_until: Instant,
    /// When all that was sent will have left the slowest link, and how many bytes that is.
    idle_at: Instant,
    pub(super) bytes_sent: u64,
    /// How many have been sent, and the latest of them that is acked or overdue. Earlier ones are
    /// not waited for, so the dead don't hold up the living.
    sent: u64,
    landed: u64,
    /// What a stream that meets no queue has added to the window.
    growth: u8,
}

/// What is known.
impl Path {
    /// Whether many copies can leave in one round trip. A very short way is most likely shared air.
    pub fn is_long(&self) -> bool {
        self.trips.least >= CALM.max(2.0 * tuning::SAFE_BYTES as f32 * self.trips.byte_time)
    }

    /// How long the slowest link takes over so many bytes.
    pub fn time_for(&self, bytes: usize) -> Duration {
        span(bytes as f32 * self.trips.byte_time)
    }

    /// The least round trip, once there has been one.
    pub fn least(&self) -> Option<Duration> {
        self.trips.least.is_finite().then(|| span(self.trips.least))
    }

    /// Whether its route has lately been found to be longer.
    pub(super) fn has_grown(&self) -> bool {
        self.former.is_some()
    }

    /// Whether its least round trip has been borne out or revised since then.
    pub(super) fn is_current(&self, since: Instant) -> bool {
        self.clear_at >= since || self.former.is_some_and(|(_, at)| at >= since)
    }

    pub fn acked_at(&self) -> Instant {
        self.queue.1
    }

    /// A route that seems longer may be a full queue, so for a while nothing on it is prompt.
    pub(super) fn is_prompt(&self, trip: Seconds, ahead: f32) -> bool {
        self.former.map_or_else(|| self.trips.is_prompt(trip, ahead), |(it, _)| trip < it + CALM)
    }

    /// What is known of the way to people who have been given a new label.
    pub(super) fn inherited(&self, now: Instant) -> Path {
        let mut path = Path { landed: self.sent, credit: 0.0, timed: None, ..self.clone() };
        if self.peak.at(now) < 0.001 {
            path.trips.least = f32::INFINITY;
        }
        path
    }

    pub(super) fn flying(&self) -> u64 {
        self.sent - self.landed
    }

    fn window(&self) -> u64 {
        let most = WINDOWS[2].min(WINDOWS[0] + 2.0 * self.trips.samples);
        ((self.trips.least * 1e3).max(WINDOWS[1]) + f32::from(self.growth)).min(most) as u64
    }

    /// When the next datagram may leave. None while the window is full.
    pub(super) fn opens_at(&self, has_more_room: bool) -> Option<Instant> {
        let lead = span(LEAD) + self.time_for(tuning::SAFE_BYTES);
        (self.flying() < self.window() << u8::from(has_more_room))
            .then(|| Instant(self.idle_at.0.saturating_sub(lead.as_micros() as u64)))
    }
}

/// What is learned.
impl Path {
    pub(super) fn forget(&mut self) {
        let Path { sent, landed, bytes_sent, .. } = *self;
        *self = Path { sent, landed, bytes_sent, ..Path::default() };
    }

    pub(super) fn lengthen(&mut self, now: Instant, rise: Seconds) {
        let former = self.former.map_or(self.trips.least, |it| it.0);
        if self.former.is_none() || self.trips.least + rise - former < LONGEST {
            self.former = Some((former, now));
            self.doubted_until = now + span(DOUBT);
            self.trips.lengthen(rise);
            (self.queue.0, self.peak, self.spell, self.brake) = Default::default();
            (self.met, self.excesses, self.strain) = Default::default();
        }
    }

    /// Returns its number in the window, and the bytes ahead, these included.
    pub(super) fn launch(&mut self, now: Instant, bytes: usize) -> (u64, f32) {
        self.idle_at = self.idle_at.max(now) + self.time_for(bytes);
        (self.sent, self.bytes_sent) = (self.sent + 1, self.bytes_sent + bytes as u64);
        (self.sent, (age(self.idle_at, now) / self.trips.byte_time).max(bytes as f32))
    }

    pub(super) fn land(&mut self, number: u64) {
        self.landed = self.landed.max(number.min(self.sent));
    }

    /// One more peer has missed what was sent then. When several do so together, it may be a queue
    /// that no ack has got through yet.
    pub(super) fn on_first_miss(&mut self, now: Instant, sent_at: Instant, luck: &Luck) {
        if sent_at >= self.acked_at() {
            let since = if self.hush.0 == 0 { sent_at } else { self.hush.1 };
            self.hush = (self.hush.0.saturating_add(1), since);
        }
        self.on_miss(now, luck);
    }

    pub(super) fn on_miss(&mut self, now: Instant, luck: &Luck) {
        if self.hush.0 >= luck.chance_misses() {
            let queue = age(now, self.hush.1).min(LONGEST_HUSH).min(luck.longest_guess());
            self.peak.raise(now, queue);
            self.brake.on_hush(now, queue);
        }
    }

    /// Someone has answered who was slow for a reason of its own, or of this node's.
    pub(super) fn on_untimed(&mut self) {
        self.hush.0 = 0;
        self.earn(true);
    }

    /// Takes in an answer, and returns the queue that it has met.
    pub(super) fn on_ack(&mut self, now: Instant, sample: Sample, luck: &Luck) -> Seconds {
        let Sample { slot, trip, misses, is_prompt } = sample;
        if slot.takes_room() && self.timed.is_none_or(|(it, _)| it.end < slot.end) {
            self.timed.replace((slot, trip)).inspect(|&it| self.trips.fit_train(it, (slot, trip)));
        }
        if trip + 2.0 * CALM < self.trips.least / 2.0 {
            self.trips.shorten(trip);
        }
        let least = self.trips.least.min(trip);
        self.former.take_if(|(it, at)| least < *it + CALM || age(now, *at) > luck.longest_spell());
        (self.trips.least, self.hush.0) = (least, 0);
        let gain = (age(now, self.acked_at()) / 4.0).clamp(0.125, 0.33);
        self.strain = (self.strain + (misses - self.strain) * gain).max(0.0);
        self.tardy = if is_prompt { 0 } else { self.tardy.saturating_add(1) };
        let excess = (self.trips.surplus(trip, slot.ahead) - CALM).max(0.0);
        self.growth = match self.flying() {
            flying if excess > 0.0 || flying == 0 => self.growth - self.growth.div_ceil(4),
            flying => {
                self.growth.saturating_add(u8::from(is_prompt && 2 * flying >= self.window()))
            }
        };
        self.met = self.standing_queue(now, excess);
        let is_jitter = self.met == 0.0 && excess < 4.0 * CALM && slot.ahead < LONG_TRAIN;
        if let Some(queue) = self.overflow(luck) {
            self.met = queue;
        } else if excess <= CALM || is_jitter {
            self.trips.fit(trip, slot.ahead, self.tardy < 2);
        }
        self.brake.on_queue(now, self.met);
        if self.met > CONGESTED {
            self.doubted_until = self.doubted_until.max(now + span(HALF_LIFE));
        }
        self.earn(self.met == 0.0);
        if !slot.is_in_stream
            && let Some(rise) =
                self.spell.add(now, self.trips.delay(trip, slot.ahead), misses, luck)
        {
            self.lengthen(now, rise);
        }
        self.met
    }

    /// A queue stands in the way of one ack after another, as jitter does not.
    fn standing_queue(&mut self, now: Instant, excess: Seconds) -> Seconds {
        let (old, gap) = (self.queue.at(now), age(now, self.acked_at()));
        let most =
            |old: Seconds| (4.0 * (old + LEAP)).min(LEAP.max(old + 2.0 * gap)).min(LONGEST_QUEUE);
        self.peak.raise(now, excess.min(most(self.peak.at(now))));
        self.queue = Fading(excess.max((old * 0.75).min(excess + LEAP)).min(most(old)), now);
        self.excesses = [excess, self.excesses[0], self.excesses[1]];
        self.clear_at = if excess == 0.0 { now } else { self.clear_at };
        let counted = if gap > HALF_LIFE || excess > LEAP { 1 } else { self.excesses.len() };
        self.excesses.into_iter().take(counted).fold(self.queue.0, f32::min)
    }

    /// A queue may be too short to show, but for its losses. Returns what it then stands for.
    fn overflow(&self, luck: &Luck) -> Option<Seconds> {
        let overload = |chance: f32| (1.0 + self.strain) / (1.0 + chance);
        let (likely, certain) = (overload(luck.calm_losses), overload(WORST_LUCK));
        (self.tardy >= 3 && likely > FULL || self.strain > 2.0 * WORST_LUCK).then_some(())?;
        let queue = |overload: f32| OVERFLOW.0 * overload.powi(OVERFLOW.1);
        let guess = (queue(likely) - self.met).max(self.met * (likely * likely - 1.0));
        let guess = guess.clamp(0.0, luck.longest_guess());
        Some((self.met + guess).max(queue(certain)).min(LONGEST_QUEUE))
    }
}
