//! When a datagram may leave: rests behind a queue, and the price of a try.

use super::{CALM, CONGESTED, Path, Place, Seconds, Ways, age, brake::Brake, span};
use crate::{
    net::{CLASSES, Class},
    time::Instant,
};

/// The most probes that a place has in hand, what a prompt ack earns, and a late one.
const CREDIT: (f32, f32, f32) = (48.0, 4.0, 1.5);
/// The probes that no ack has paid for: at once, which finds out a small group, and each second.
const ALLOWANCE: (f32, f32) = (150.0, 3.0);
/// Between knocks at a place abroad that has given no prompt answer since.
const KNOCK_GAP: Seconds = 0.25;
const LONGEST_REST: Seconds = 4.0;
/// The share of its rests that backlog keeps on a way abroad, where one carries it for many.
const ABROAD: f32 = 0.25;
/// A line of messages takes this times the cube of the pressure, and at most so long.
const STEEP: (f32, Seconds) = (12.0, 24.0);
/// What can wait rests for so many times a queue.
const YIELDING: f32 = 3.0;
/// Keys rest for this share of the pressure, and more once that is high.
const KEYS: f32 = 0.13;

#[derive(Clone, Copy, PartialEq)]
pub enum Price {
    Probe,
    Repeat,
    /// A try at someone who has missed more than chance explains, or has never answered.
    Doubt,
    /// A try at someone who is probably gone. It leaves half of the allowance for the others.
    Knock,
}

#[derive(Default)]
pub struct Pace {
    /// When each class last sent on a way that is braked, and when it may next.
    rests: [(Instant, Instant); CLASSES.len()],
    allowed_at: Instant,
}

impl Path {
    pub(super) fn earn(&mut self, is_prompt: bool) {
        self.knocked_until = if is_prompt { Instant::default() } else { self.knocked_until };
        self.credit = (self.credit + if is_prompt { CREDIT.1 } else { CREDIT.2 }).min(CREDIT.0);
    }
}

impl Ways {
    /// When a first send of this class may go there. None while the window is full.
    pub fn opens_at(&self, now: Instant, place: Place, class: Class) -> Option<Instant> {
        let home = Some(self.path(Place::Home)).filter(|_| self.shares_pace_with_home(place));
        let paced_at = home.map_or(now, |it| it.rate.opens_at(it.trips.length()));
        Some(self.path(place).opens_at(class)?.max(self.rested_at(now, place, class)).max(paced_at))
    }

    /// When anything of this class may. Messages rest for each place apart, since few send them abroad
    /// and each for many. A rest that another way has asked for holds up a calmer one only briefly.
    pub fn rested_at(&self, now: Instant, place: Place, class: Class) -> Instant {
        if class == Class::Bulk && now < self.bulk.opens_at(place) {
            return self.bulk.opens_at(place);
        }
        let (since, until) = match class {
            Class::Urgent | Class::Live => self.path(place).rest,
            _ if place == Place::Strangers => self.path(place).rest,
            _ => self.pace.rests[class as usize],
        };
        let pause = || self.pause(now, place) + span(self.path(place).toll.at(now));
        // A rest is for the sake of a queue, so it ends once the datagram before it has met none.
        let is_free = self.path(place).free_at >= Some(since);
        if until <= now || is_free { now } else { until.min(since + 8 * pause()).max(now) }
    }

    /// Behind a queue each class pauses after each datagram: keys least, and the others the less the
    /// more datagrams are `waiting`, since whoever serves many needs a larger share.
    pub fn rest(&mut self, now: Instant, place: Place, class: Class, bytes: usize, waiting: usize) {
        let sure = self.path(place).pressure(now).max(self.path(Place::Home).pressure(now));
        let pause = self.braking(now, place, Brake::pause).max(sure);
        // What has left during a rest, as a survey's knocks do, must not put off the rest of its class for ever.
        if pause == 0.0 || self.rested_at(now, place, class) > now {
            return;
        }
        let (size, waiting) = ((bytes.max(300) + 300) as f32 / 600.0, waiting.min(48) as f32);
        // Messages go on through a burst, and yield to keys once an overload lasts.
        let steep = (STEEP.0 * sure.powi(3)).min(STEEP.1);
        let gentle = KEYS * sure * (1.0 + sure);
        // A short pause may be a false alarm, which must not starve anything.
        let yielding = |pause: Seconds| YIELDING * pause * pause / (pause + 10.0 * CALM);
        let proven = self.braking(now, place, Brake::proven_pause).max(sure);
        let gap = match class {
            Class::Keys => gentle / (1.0 + waiting),
            Class::Fetch => gentle / (1.0 + waiting / 2.0),
            Class::Rumour => yielding(proven) / (1.0 + waiting / 8.0),
            Class::Urgent | Class::Live => steep / (1.0 + waiting),
            _ => (yielding(pause) + steep) / (1.0 + waiting / 8.0),
        };
        let gap = if class >= Class::Backlog && place != Place::Home { gap * ABROAD } else { gap };
        let rest = (now, now + span((gap * size).min(LONGEST_REST)));
        match class {
            Class::Urgent | Class::Live => self.path_mut(place).rest = rest,
            _ if place == Place::Strangers => self.path_mut(place).rest = rest,
            _ => self.pace.rests[class as usize] = rest,
        }
    }

    /// Whether a knock may go there, however it is paced. Hundreds may miss the same few people at once,
    /// so a place abroad that answers nothing gets few.
    pub fn admits_knock(&mut self, now: Instant, place: Place) -> bool {
        if !place.is_elsewhere() {
            return true;
        }
        let (at_once, path) = (f32::from(self.luck.patience()), self.path_mut(place));
        let is_allowed = age(path.knocked_until, now) <= at_once * KNOCK_GAP;
        if is_allowed {
            path.knocked_until = path.knocked_until.max(now) + span(KNOCK_GAP);
        }
        is_allowed
    }

    /// Pays for what only hastens a repair, if acks from there have left that much over.
    pub fn afford(&mut self, place: Place) -> bool {
        let credit = &mut self.path_mut(place).credit;
        let is_left = *credit >= CREDIT.1;
        *credit -= f32::from(is_left);
        is_left
    }

    /// Every repeat and probe is paid for: by an ack from that place, or else from the node's small
    /// allowance. So silence cannot beget traffic.
    pub fn pay(&mut self, now: Instant, place: Place, price: Price) -> bool {
        let (cost, reserve) = match price {
            Price::Probe => (1.0, 0.0),
            Price::Repeat => (2.0, 0.0),
            Price::Doubt => (1.0, 0.15),
            Price::Knock => (2.0, 0.5),
        };
        if self.path(place).credit >= cost + reserve * CREDIT.0 {
            self.path_mut(place).credit -= cost;
            return true;
        }
        let (at_once, per_s) = ALLOWANCE;
        let is_allowed = age(self.pace.allowed_at, now) * per_s <= at_once * (1.0 - reserve);
        if is_allowed {
            // Behind a queue, a try costs everyone.
            let weight = 1.0 + self.braking(now, place, Brake::proven_pause).min(1.0) / CONGESTED;
            self.pace.allowed_at = self.pace.allowed_at.max(now) + span(cost * weight / per_s);
        }
        is_allowed
    }
}
