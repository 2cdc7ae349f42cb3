//! How fast this node's radio sends.
//!
//! The radio sends in order, so an ack shows that all that it was given before has left, whether
//! or not that arrived. Each ack thus proves some rate, whatever the loss. Any other delay makes
//! that less than the truth and never more, so the best of the last few is believed.

use std::{collections::VecDeque, time::Duration};

use crate::{time::Instant, tuning::link as tuning};

/// A point in the stream of all that the radio is given.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    at: Instant,
    bytes: u64,
}

/// What the radio has been given, and what acks have shown of it.
#[derive(Default)]
pub struct Rate {
    given_bytes: u64,
    /// Where each recent burst of datagrams began, oldest first.
    bursts: VecDeque<Mark>,
    /// In bytes a second, newest first.
    proven: VecDeque<f32>,
}

impl Rate {
    /// How long this much takes, once the radio has been given enough at a time to tell.
    pub fn airtime(&self, bytes: usize) -> Option<Duration> {
        Some(Duration::from_secs_f32(bytes as f32 / self.best()?.max(tuning::LEAST_BYTES_PER_S)))
    }

    /// Notes a datagram, and says where it ends.
    pub fn on_send(&mut self, now: Instant, bytes: usize) -> Mark {
        if self.bursts.back().is_none_or(|last| now - last.at > tuning::TIMEOUT_SLACK) {
            while self.bursts.pop_front_if(|old| now - old.at > tuning::QUEUE_MEMORY).is_some() {}
            self.bursts.push_back(Mark { at: now, bytes: self.given_bytes });
        }
        self.given_bytes += bytes as u64;
        Mark { at: now, bytes: self.given_bytes }
    }

    /// How much the radio has been given since.
    pub fn bytes_after(&self, mark: Mark) -> usize {
        (self.given_bytes - mark.bytes) as usize
    }

    /// The datagram that ends at `end` has waited no longer than `delay`. A long delay says that
    /// the radio is slow only if much was ahead of it, and if it is not `is_explained` otherwise.
    pub fn on_ack(&mut self, end: Mark, delay: Duration, is_explained: bool) {
        let left_by = end.at + delay + tuning::TIMEOUT_SLACK;
        let is_ahead =
            |start: &&Mark| start.bytes < end.bytes && end.at - start.at <= tuning::RATE_SPAN;
        let proof =
            |start: &Mark| (end.bytes - start.bytes) as f32 / (left_by - start.at).as_secs_f32();
        let Some(rate) = self.bursts.iter().filter(is_ahead).map(proof).reduce(f32::max) else {
            return;
        };
        // Without a queue, what is proven is only how little there was to send.
        let is_telling = !is_explained && rate * delay.as_secs_f32() >= tuning::RATE_QUEUE_BYTES;
        if is_telling || self.best().is_some_and(|best| rate > best) {
            self.proven.truncate(tuning::RATE_PROOFS - 1);
            self.proven.push_front(rate);
        }
    }

    fn best(&self) -> Option<f32> {
        self.proven.iter().copied().reduce(f32::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives a radio twenty datagrams at once, of which every third is acknowledged.
    fn burst(rate: &mut Rate, second: u64, kb_per_s: u64, is_explained: bool) {
        let ends: Vec<_> =
            (0..20).map(|_| rate.on_send(Instant(second * 1_000_000), 1000)).collect();
        for (end, count) in ends.into_iter().zip(1..).step_by(3) {
            rate.on_ack(end, Duration::from_millis(count * 1000 / kb_per_s), is_explained);
        }
    }

    fn kb_per_s(rate: &Rate) -> u128 {
        1000 / rate.airtime(1000).unwrap().as_millis()
    }

    #[test]
    fn a_radio_that_has_slowed_is_measured_in_two_bursts_though_most_acks_are_lost() {
        let mut rate = Rate::default();
        burst(&mut rate, 0, 250, false);
        assert!(kb_per_s(&rate) > 200);
        (1..3).for_each(|turn| burst(&mut rate, 10 * turn, 32, false));
        assert!((30..=32).contains(&kb_per_s(&rate)));
    }

    #[test]
    fn slow_answers_to_lone_datagrams_or_from_afar_do_not_lower_it() {
        let mut rate = Rate::default();
        burst(&mut rate, 0, 250, false);
        for turn in 1..20 {
            let end = rate.on_send(Instant(turn * 10_000_000), 1000);
            rate.on_ack(end, Duration::from_millis(400), false);
            burst(&mut rate, turn * 10 + 5, 32, true);
        }
        assert!(kb_per_s(&rate) > 200);
    }

    #[test]
    fn a_steady_trickle_is_not_taken_for_all_that_the_radio_can_do() {
        let mut rate = Rate::default();
        burst(&mut rate, 0, 250, false);
        for turn in 0..500 {
            let end = rate.on_send(Instant(10_000_000 + turn * 5_000), 150);
            rate.on_ack(end, Duration::from_millis(20), false);
        }
        assert!(kb_per_s(&rate) > 200);
    }
}
