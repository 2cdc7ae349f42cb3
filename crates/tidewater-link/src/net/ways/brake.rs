//! The pause that a node keeps between datagrams while acks come late.
//!
//! Hundreds may share one bottleneck, so even one datagram a round trip can be too much. The pause
//! follows the queue, so each node sends the less, the longer that is.

use super::{CALM, Seconds, age};
use crate::time::Instant;

/// The pause after a start or a sleep. Many may have woken together.
const WAKING: Seconds = 0.15;
/// A shorter one is none.
const LEAST: Seconds = 0.002;
/// What one ack leaves of a pause, if it follows the last at once.
const EASING: f32 = 0.6;

#[derive(Clone, Copy, Default)]
pub struct Brake {
    pause: Seconds,
    set_at: Instant,
    /// Whether no ack has borne it out.
    is_precaution: bool,
}

impl Brake {
    pub fn waking(now: Instant) -> Brake {
        Brake { pause: WAKING, set_at: now, is_precaution: true }
    }

    /// Without news it wears off.
    pub fn pause(&self, now: Instant) -> Seconds {
        let halvings = || age(now, self.set_at) / (1.0 + 2.0 * self.pause);
        let pause = if self.pause < LEAST { 0.0 } else { self.pause * (-halvings()).exp2() };
        if pause < LEAST { 0.0 } else { pause }
    }

    /// The same, if a queue is the reason.
    pub fn proven_pause(&self, now: Instant) -> Seconds {
        if self.is_precaution { 0.0 } else { self.pause(now) }
    }

    /// An ack has met this queue, or a neighbour says that its own have.
    pub fn on_queue(&mut self, now: Instant, queue: Seconds) {
        let kept = EASING * (-age(now, self.set_at)).exp2();
        (self.pause, self.set_at) = (queue.max(self.proven_pause(now) * kept), now);
        self.is_precaution &= queue == 0.0;
    }

    /// Nobody has answered for so long.
    pub fn on_hush(&mut self, now: Instant, time: Seconds) {
        self.is_precaution |= self.pause(now) < CALM;
        (self.pause, self.set_at) = (self.pause(now).max(time), now);
    }
}
