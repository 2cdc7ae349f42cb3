//! The way to one place: what each ack says of it, and how much may be on it.

use std::time::Duration;

use super::{
    CALM, CONGESTED, Seconds, Slot, age,
    brake::Brake,
    distance::{LONGEST, NO_ROUTE},
    luck::Luck,
    queues::{Gauge, HALF_LIFE, LONGEST_QUEUE},
    rate::{LEADS, Rate},
    silence::Silence,
    slack::Slack,
    span,
    spell::{Delay, suspicion},
    spill::Spill,
    toll::{Sign, Toll},
    trips::{DOUBT, Trips},
    window::Window,
};
use crate::{
    net::{Class, tuning},
    time::Instant,
};

/// The longest queue that a hush is taken for.
const LONGEST_HUSH: Seconds = 0.5;
/// A queue brakes what presses at once, as this share of it would if it were toll.
const QUEUE_SHARE: f32 = 0.15;

/// What one answer has shown.
#[derive(Clone, Copy)]
pub struct Sample {
    pub slot: Slot,
    pub trip: Seconds,
    /// What its peer had missed before it, if that tells of the way.
    pub misses: Option<f32>,
    pub is_prompt: bool,
    /// Whether its way is the one at home, or stands in for that since a survey has left this node alone in its place.
    pub is_home: bool,
}

#[derive(Clone, Default)]
pub struct Path {
    pub(super) trips: Trips,
    pub(super) rate: Rate,
    pub(super) window: Window,
    pub(super) gauge: Gauge,
    pub(super) toll: Toll,
    pub(super) spill: Spill,
    pub(super) slack: Slack,
    /// When the latest datagram left that has met no queue.
    pub(super) free_at: Option<Instant>,
    pub(super) silence: Silence,
    /// The queue that the last ack has met, with the toll.
    pub(super) met: Seconds,
    /// Whether it was surely none. One that is late after that may be jitter.
    was_clear: bool,
    /// Until when a queue may stand, for all that has to be sure.
    pub(super) doubted_until: Instant,
    /// The peers who have fallen silent since the last ack, and when the first was tried.
    hush: (u8, Instant),
    /// For what can wait, which heeds every sign of a queue.
    pub(super) brake: Brake,
    /// For what presses, which heeds only the toll, and the queue that no longer route can explain.
    pub(super) sure: Brake,
    /// When a message last left while it was braked, and when the next may.
    pub(super) rest: (Instant, Instant),
    /// The probes that acks have earned.
    pub(super) credit: f32,
    /// When the knocks since the last prompt one will have been paid for.
    pub(super) knocked_until: Instant,
}

/// What is known.
impl Path {
    /// Whether many copies can leave in one round trip. A very short way is most likely shared air.
    pub fn is_long(&self) -> bool {
        self.trips.length() >= CALM.max(self.own_time(0.0, tuning::SAFE_BYTES as f32))
    }

    /// How long the slowest link takes over so many bytes.
    pub fn time_for(&self, bytes: usize) -> Duration {
        span(bytes as f32 * self.rate.byte_time)
    }

    /// The least round trip, once there has been one.
    pub fn least(&self) -> Option<Duration> {
        self.trips.least.is_finite().then(|| span(self.trips.least))
    }

    /// The least trip, and until when a queue may stand, if this `trip` is far shorter.
    pub fn undercut_by(&self, trip: Duration) -> Option<(Duration, Instant)> {
        self.least().filter(|&least| 4 * trip <= 3 * least).map(|it| (it, self.doubted_until))
    }

    /// Whether the last ack has met no queue.
    pub fn is_clear(&self) -> bool {
        self.met == 0.0
    }

    pub fn clear_at(&self) -> Instant {
        self.gauge.clear_at
    }

    pub fn acked_at(&self) -> Instant {
        self.gauge.queue.1
    }

    /// What the node's own bytes add to a datagram's round trip. The slowest link may come twice, as
    /// the radio at each end does.
    pub(super) fn own_time(&self, ahead: f32, bytes: f32) -> Seconds {
        (ahead + 2.0 * bytes) * self.rate.byte_time
    }

    /// A round trip without that.
    pub(super) fn bare(&self, slot: Slot, trip: Seconds) -> Seconds {
        trip - self.own_time(slot.ahead, slot.bytes)
    }

    /// From 0 for a bare round trip that is prompt, to 1 for one that no jitter explains.
    pub(super) fn lateness(&self, bare: Seconds) -> f32 {
        let (least, spread) = (self.trips.least, self.trips.spread().min(self.trips.least));
        let (prompt, range) = (least + spread * 0.35 + CALM * 0.8, spread * 0.5 + CALM * 0.8);
        ((bare - prompt) / range).clamp(0.0, 1.0)
    }

    /// How much what presses is braked.
    pub(super) fn pressure(&self, now: Instant) -> Seconds {
        self.toll.at(now) + self.sure.pause(now) * QUEUE_SHARE
    }

    /// Whether its least round trip has been borne out or revised since then.
    pub(super) fn is_current(&self, since: Instant) -> bool {
        self.gauge.clear_at >= since || self.trips.former.is_some_and(|(_, at)| at >= since)
    }

    /// How likely it is that a delay which all acks meet is a full queue, if much is lost.
    pub(super) fn suspicion(&self) -> f32 {
        suspicion(self.trips.shortest())
    }

    pub(super) fn delay(&self, Sample { slot, trip, misses, is_home, .. }: Sample) -> Delay {
        let (route, jitter) = (self.trips.least, self.trips.spread() / 2.0);
        let toll = if is_home { self.toll.at(self.acked_at()) } else { 0.0 };
        // Hardly anything is sent then. A longer route that has passed for a thin link would else stay so for good.
        if self.toll.is_steep() {
            return Delay { route, delay: trip - route, jitter, misses, may_be_own: false, toll };
        }
        let delay = trip - route - self.own_time(slot.ahead, slot.bytes / 2.0);
        let may_be_own = self.own_time(0.0, slot.flying) > trip - route;
        Delay { route, delay, jitter, misses, may_be_own, toll }
    }

    /// What is known of the way to people who have been given a new label.
    pub(super) fn inherited(&self) -> Path {
        let (window, trips) = (self.window.emptied(), self.trips.inherited());
        Path { window, trips, credit: 0.0, ..self.clone() }
    }

    /// When the next datagram may leave. None while the window is full.
    pub(super) fn opens_at(&self, class: Class) -> Option<Instant> {
        let most_bytes = 2.0 * self.trips.longest() / self.rate.byte_time;
        let is_open = self.window.is_open(most_bytes, class);
        is_open.then(|| self.rate.opens_at(self.trips.length()))
    }
}

/// What is learned.
impl Path {
    pub(super) fn forget(&mut self) {
        *self = Path { window: self.window.emptied(), ..Path::default() };
    }

    /// Its own acks, or those of other ways, say that the route has grown.
    pub(super) fn lengthen(&mut self, now: Instant, rise: Seconds) {
        if self.trips.may_grow(now, rise) {
            self.doubted_until = now + span(DOUBT);
            let has_braked_in_vain = self.toll.is_steep();
            self.raise(rise);
            if has_braked_in_vain {
                self.trips.prove();
            }
        }
    }

    pub(super) fn raise(&mut self, rise: Seconds) {
        self.trips.raise(rise);
        self.gauge.clear();
        (self.met, self.toll, self.brake, self.sure) = Default::default();
    }

    pub(super) fn launch(&mut self, slot: &mut Slot, takes_room: bool) {
        self.window.launch(slot, takes_room);
        self.rate.launch(slot);
    }

    /// A peer has missed a try. When several miss their `first` together, it may be a queue that no ack
    /// has got through yet.
    pub(super) fn on_miss(&mut self, now: Instant, first: Option<Instant>, luck: &Luck) {
        if let Some(sent_at) = first.filter(|&at| at >= self.acked_at()) {
            let since = if self.hush.0 == 0 { sent_at } else { self.hush.1 };
            self.hush = (self.hush.0.saturating_add(1), since);
        }
        if self.hush.0 >= luck.chance_misses() {
            let queue = age(now, self.hush.1).min(LONGEST_HUSH).min(luck.longest_guess());
            self.gauge.peak.raise(now, queue);
            self.brake.on_hush(now, queue);
        }
    }

    /// Someone has answered who was slow for a reason of its own, or of this node's.
    pub(super) fn on_untimed(&mut self) {
        self.hush.0 = 0;
        self.silence = Default::default();
        self.earn(true);
    }

    pub(super) fn on_ack(&mut self, now: Instant, sample: Sample, luck: &Luck) {
        let Sample { slot, trip, misses, is_prompt, .. } = sample;
        if self.trips.least.is_infinite() {
            // Whoever starts in a jam must not take that for the route.
            self.trips = Trips::of(if trip > NO_ROUTE { LONGEST } else { trip });
        }
        let is_clear = self.bare(slot, trip) < self.trips.longest() - LEADS.0 / 2.0;
        let was_clear = std::mem::replace(&mut self.was_clear, is_clear);
        let is_clear = is_clear || was_clear && trip < 1.5 * self.trips.longest();
        self.rate.on_ack(slot, trip, &self.trips, is_clear);

        let bare = self.bare(slot, trip);
        self.trips.add(now, (trip, bare), !slot.is_in_train());
        let rise = self.trips.spell.add(now, self.delay(sample), luck);
        let queue = self.gauge.add(now, (self.trips.surplus(bare) - CALM).max(0.0));
        // What all of the latest acks have met may be the route's own.
        let sure = queue.min(bare - self.trips.longest() - CALM).max(0.0);
        // The time for a byte is learned in the same queues, so one datagram's own is not taken off.
        let lateness = self.lateness(bare + self.own_time(0.0, slot.bytes));
        let is_dropped =
            (luck.is_past_chance() || self.spill.is_past_chance(luck)) && misses > Some(0.0);
        let (lateness, weight) = if is_dropped { (1.0, 1.0) } else { (lateness, self.suspicion()) };
        let own = misses.map_or(0.0, |it| it.min(1.0) - luck.chance());
        let loss = self.spill.excess(luck).unwrap_or(own) * weight;
        self.toll.add(now, Sign { lateness, queue: sure, loss }, luck);
        let toll = self.toll.at(now);
        (self.met, self.hush.0) = ((queue + toll).min(LONGEST_QUEUE), 0);

        // A route that has only just seemed to grow may be a full queue.
        let growth = self.trips.least - self.trips.shortest();
        self.slack.on_ack(now, (self.trips.surplus(bare + growth) - CALM).max(0.0));
        self.brake.on_queue(now, self.met);
        self.sure.on_queue(now, sure);
        if lateness < 0.5 {
            self.free_at = self.free_at.max(Some(slot.sent_at));
        }
        self.window.on_ack(
            sure + toll * lateness,
            u8::from(is_clear) + u8::from(is_prompt && !slot.is_in_train()),
        );
        self.earn(self.met == 0.0);
        if self.met > CONGESTED {
            self.doubted_until = self.doubted_until.max(now + span(HALF_LIFE));
        }
        rise.inspect(|&rise| self.lengthen(now, rise));
    }
}
