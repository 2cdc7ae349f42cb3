//! The *slack* of a way: how long acks and knocks wait there, so that fewer datagrams carry the same.
//!
//! It grows while acks meet a queue, and fades when they don't. A queue is easily mistaken for a longer route, so
//! slack stops no traffic: a wrong guess only delays the repair of a loss, and a message that closely follows another.
//! See journal/network-flow.md.

use std::time::Duration;

use super::{Place, Seconds, Ways, age, span};
use crate::time::Instant;

/// The most that a way has, and that a peer is granted.
pub const LONGEST: Duration = Duration::from_secs(2);
/// Less would save too few datagrams to be worth any wait.
const LEAST: Seconds = 0.1;
/// A shorter queue is not heeded. A relay's own burst makes one, and one that is full drops too much for repairs to wait.
const QUEUE: Seconds = 0.3;
/// It is at least so many times the queue, and each second for which that stands adds this.
const GROWTH: (f32, Seconds) = (2.0, 0.5);
const HALF_LIFE: Seconds = 6.0;
/// Only this share of a peer's slack is taken over, so that word which goes round dies out.
const HEARSAY: f32 = 0.7;
/// Prompt acks clock the window, so one is asked for after so many bytes.
const UNTIMED_BYTES: usize = 3000;

/// One way's slack.
#[derive(Clone, Copy, Default)]
pub struct Slack {
    length: Seconds,
    as_of: Instant,
    /// When an ack was last timed, and the queues that the last few seemed to meet.
    timed_at: Instant,
    queues: [Seconds; 3],
    /// What has been sent since a datagram last asked for a prompt ack.
    untimed_bytes: usize,
}

impl Slack {
    /// An ack seems to have met this queue. Jitter is seldom late several times in a row.
    pub(super) fn on_ack(&mut self, now: Instant, queue: Seconds) {
        let gap = age(now, std::mem::replace(&mut self.timed_at, now)).min(1.0);
        self.queues = [queue, self.queues[0], self.queues[1]];
        let standing = self.queues.into_iter().fold(queue, f32::min);
        if standing > QUEUE {
            let grown = self.at(now) + GROWTH.1 * gap;
            self.raise(now, grown.max(GROWTH.0 * standing));
        }
    }

    fn at(&self, now: Instant) -> Seconds {
        let length = self.length * (-age(now, self.as_of) / HALF_LIFE).exp2();
        if length < LEAST { 0.0 } else { length }
    }

    fn raise(&mut self, now: Instant, length: Seconds) {
        (self.length, self.as_of) = (self.at(now).max(length.min(LONGEST.as_secs_f32())), now);
    }
}

impl Ways {
    /// The slack on the way to a place. A queue at home is on the way to everywhere, and a few can't keep one full.
    pub fn slack(&self, now: Instant, place: Place) -> Duration {
        if !self.luck.is_crowd() {
            return Duration::ZERO;
        }
        let slack = span(self.path(place).slack.at(now).max(self.path(Place::Home).slack.at(now)));
        debug_assert!(slack <= LONGEST, "no queue and no peer stretches upkeep for good");
        slack
    }

    /// A peer in this place has this slack. Most nodes send too little to find a queue themselves.
    pub fn on_slack_told(&mut self, now: Instant, place: Place, slack: Duration) {
        self.path_mut(place).slack.raise(now, HEARSAY * slack.as_secs_f32());
    }

    /// Whether the ack of a datagram with so many bytes may wait.
    pub fn spares_ack(&mut self, place: Place, bytes: usize) -> bool {
        let untimed = &mut self.path_mut(place).slack.untimed_bytes;
        *untimed += bytes;
        let is_spared = *untimed < UNTIMED_BYTES;
        *untimed *= usize::from(is_spared);
        is_spared
    }
}
