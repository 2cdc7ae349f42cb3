//! How long a way has been overloaded, and how badly.
//!
//! A short queue looks the same however much is offered to it, and a burst makes a long one that needs no brake.
//! So the *toll* adds up. It rises while late acks follow more losses than chance explains, or meet a long queue,
//! and falls while they are prompt. It goes by time and not by acks, so that all who share a link come to about the same.

use super::{Seconds, age, luck::Luck, queues::HALF_LIFE};
use crate::time::Instant;

/// What it gains in a second if every first try fails, and the same behind a long queue.
const RISES: (f32, f32) = (0.6, 0.225);
/// A queue that drops nothing counts from the first of these on, and in full from the second.
const QUEUES: (Seconds, Seconds) = (0.3, 0.9);
/// The most that such a queue makes of it, and the most of all.
const MOST: (Seconds, Seconds) = (1.2, 2.0);
/// One ack adds no more than this and a third, and so much does not count. So it takes several.
const STEP: Seconds = 0.08;
/// The share of first tries that must fail beyond chance, and what the root of that chance adds to it.
const NOISE: (f32, f32) = (0.0125, 0.15);
/// It halves in this time while acks are prompt. From the third in a row on, each leaves only this share.
const EASING: (Seconds, f32) = (3.0, 0.8);
/// Without acks it stands for this long, which is two of the longest rests.
const LIFE: Seconds = 8.0;

#[derive(Clone, Copy, Default)]
pub struct Toll {
    sum: Seconds,
    as_of: Instant,
    /// How late the last ack was, and the acks in a row that were not at all.
    lateness: f32,
    streak: u8,
}

/// What one ack says of that.
pub struct Sign {
    /// From 0 if it is prompt, to 1 if no jitter explains it.
    pub lateness: f32,
    /// The queue that it has surely met.
    pub queue: Seconds,
    /// Whether its first try has failed, less the chance of that.
    pub loss: f32,
}

impl Toll {
    pub fn at(&self, now: Instant) -> Seconds {
        (self.sum_at(now) - STEP).max(0.0)
    }

    /// Whether losses have taken it beyond what any queue alone does.
    pub fn is_steep(&self) -> bool {
        self.sum > MOST.0 + STEP
    }

    pub fn add(&mut self, now: Instant, Sign { lateness, queue, loss }: Sign, luck: &Luck) {
        let (sum, gap) = (self.sum_at(now), age(now, self.as_of));
        // Jitter is seldom late twice in a row.
        let standing = if gap > HALF_LIFE { lateness } else { lateness.min(self.lateness) };
        let loss = if self.at(now) < luck.highest_toll() { loss } else { loss.min(0.0) };
        let loss = standing * loss - NOISE.0 - NOISE.1 * luck.chance().sqrt();
        let length = ((queue - QUEUES.0) / (QUEUES.1 - QUEUES.0)).clamp(0.0, 1.0);
        let time = gap.min(0.75 * HALF_LIFE);
        let rise = time * (loss * RISES.0 + length * RISES.1 * f32::from(sum < MOST.0));
        let streak = if lateness == 0.0 { self.streak.saturating_add(1) } else { 0 };
        let kept = ((lateness - 1.0) * time / EASING.0).exp2();
        let kept = if streak > 2 { kept * EASING.1 } else { kept };
        let sum = (sum * kept + rise.min(STEP + sum / 3.0)).clamp(0.0, MOST.1);
        *self = Toll { sum, as_of: now, lateness, streak };
    }

    fn sum_at(&self, now: Instant) -> Seconds {
        let stale = age(now, self.as_of) - LIFE;
        if stale > 0.0 && self.sum > 0.0 {
            self.sum * (-stale / HALF_LIFE).exp2()
        } else {
            self.sum
        }
    }
}
