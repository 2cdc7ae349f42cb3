//! Whether a delay is a queue, or the route has grown.
//!
//! It is the route's own if the quickest acks keep meeting the same: a queue moves, with the load and with
//! the brakes. A full one does not, but its losses give it away.

use super::{
    CALM, Seconds, age,
    distance::LONGEST,
    luck::{Luck, WORST_LUCK},
};
use crate::time::Instant;

/// Two delays are level if they differ by no more than jitter and this share.
const BAND: f32 = 0.25;
/// So many level delays, over at least this time and two of them, are the route's own.
const LEVEL: (f32, Seconds) = (5.0, 1.0);
/// A full queue costs at least this share of first tries. It is ruled out once so many fewer have failed.
const SPILL: (f32, f32) = (0.2, 2.0);
/// Until then a level delay is taken for one, for so long.
const FULL_FOR: Seconds = 60.0;
/// But among dozens under this toll, a queue of this length would not stay level for so long.
const BRAKED: (Seconds, Seconds, Seconds) = (0.4, 0.12, 8.0);
/// A longer one has been seen to. See journal/network-one-way.md.
const LONGEST_HASTY: Seconds = 0.19;
/// No radio has a shorter round trip.
const CABLE: Seconds = 0.0012;

/// How likely it is that a steady delay with much loss is a full queue, on a `route` of this length.
/// Whoever was on a cable has moved to a radio.
pub fn suspicion(route: Seconds) -> f32 {
    (route / CABLE).min(1.0).powi(2)
}

/// What one ack says of that.
#[derive(Clone, Copy)]
pub struct Delay {
    /// The least round trip, how much longer this one was, and how much of that jitter may be.
    pub route: Seconds,
    pub delay: Seconds,
    pub jitter: Seconds,
    /// What its peer had missed before it, if that tells of the way.
    pub misses: Option<f32>,
    /// Whether the node's own bytes on the way may account for much of it.
    pub may_be_own: bool,
    /// The toll at home, if that is its way. Abroad, most who share a link may not brake at all.
    pub toll: Seconds,
}

/// A run of late acks.
#[derive(Clone, Copy, Default)]
pub struct Spell {
    /// The least delay of them all.
    least: Seconds,
    /// Since when they have had this floor.
    pub since: Instant,
    floor: Seconds,
    /// Of those: the acks that met about that, all acks, and those that took more than one try.
    level: f32,
    acks: f32,
    misses: f32,
}

impl Spell {
    /// How much longer the route is, if it is no queue.
    pub fn rise(&self) -> Seconds {
        self.least.min(LONGEST)
    }

    /// Returns how much longer the route has become, once that is clear.
    pub fn add(&mut self, now: Instant, ack: Delay, luck: &Luck) -> Option<Seconds> {
        let (Delay { route, delay, jitter, .. }, is_new) = (ack, self.least == 0.0);
        if delay < CALM / 3.0 + if is_new { jitter } else { 0.0 } {
            *self = Spell::default();
            return None;
        }
        // A route that only grows longer keeps its jitter, while that of a queue grows with it.
        let (floor, suspicion) = (self.floor, suspicion(route));
        let band = (jitter + floor * BAND).min((route / 2.0 + CALM) / suspicion);
        let is_above = delay > floor + band;
        // The node's own queue must begin no spell.
        (!ack.may_be_own || !is_new && !is_above).then_some(())?;
        self.least = if is_new { delay } else { self.least.min(delay) };
        if is_new || delay < floor - band || is_above && 2.0 * self.level < self.acks {
            *self = Spell { since: now, floor: delay, level: 1.0, acks: 1.0, misses: 0.0, ..*self };
            return None;
        }
        let spill = luck.chance() + SPILL.0;
        self.acks += 1.0;
        self.misses += ack.misses.unwrap_or(spill - SPILL.0 / 5.0).min(1.0);
        (!is_above).then_some(())?;
        (self.floor, self.level) = (floor.min(delay), self.level + 1.0);
        // A few can hardly keep a queue full that is far shorter than their route, and lose less than a radio may.
        let is_slight = floor < route / 2.0 && !luck.is_crowd() && !luck.is_past_chance();
        // Within jitter it may be no rise at all, and while nothing is braked it does no harm.
        let is_slight = is_slight && floor > 2.0 * jitter.max(CALM) && ack.toll > 0.0;
        let may_be_full = self.misses > self.acks * spill - SPILL.1 && !is_slight;
        let would_have_moved =
            luck.is_dozens() && ack.toll > BRAKED.0 && floor > BRAKED.1.max(2.0 * route + jitter);
        let full_for = if would_have_moved && floor < LONGEST_HASTY { BRAKED.2 } else { FULL_FOR };
        let wait = (LEVEL.1 + 2.0 * floor).max(full_for * suspicion * f32::from(may_be_full));
        // To be wrong about a long one is dear.
        let wait = wait * if floor < LONGEST { 1.0 } else { 3.0 };
        let is_clear = self.level >= LEVEL.0 && age(now, self.since) > wait;
        let is_possible = self.misses < 1.4 * WORST_LUCK * self.acks && !luck.is_collapse();
        (is_clear && is_possible).then(|| std::mem::take(self).floor)
    }
}
