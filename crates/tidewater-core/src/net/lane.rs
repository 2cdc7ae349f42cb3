//! Congestion control for one bottleneck: a window and a pace, steered by the standing queue.
//!
//! Each depth of queue has a window that fits it. The window falls quickly to that, and grows back
//! slowly. All who share a channel see the same queue, so they take equal shares, and the more they
//! are, the deeper it stands. A window of less than a datagram is kept by pacing.
//!
//! A short buffer overflows before its queue is deep enough to tell. So loss counts too, but only
//! if it is unusual and comes with delay, or is worse than on any link that is merely bad.

use std::time::Duration;

use super::{Class, delays::Delays, throttle::Throttle, tuning};
use crate::time::Instant;

const REST: f32 = tuning::RESTING_WINDOW_BYTES;

pub struct Lane {
    pub delays: Delays,
    pub throttle: Throttle,
    window: f32,
    in_flight: usize,
    /// Bytes that have timed out since the last ack, and until when they keep their room. They may
    /// be in a queue, and if a timeout freed the window, a jam would feed itself.
    unheard: usize,
    unheard_until: Instant,
    /// What has been sent ahead of the pace, as of `aged_at`.
    debt: f32,
    /// The same with bulk weighed more heavily, so that it yields to other nodes' live frames too.
    bulk_debt: f32,
    aged_at: Instant,
    /// From when a datagram may go whatever is in flight or owed.
    trickle_at: Instant,
    /// When the last answer came, and when the newest datagram was sent that has had one.
    answered_at: Instant,
    answered_up_to: Instant,
    queued_since: Option<Instant>,
    /// Added to every timeout while nothing at all is answered, in seconds.
    backoff: f32,
    /// The share of round trips that have failed lately.
    loss: f32,
    /// The bytes a second that have been sent lately, and acknowledged.
    sent: f32,
    delivered: f32,
    /// Whether frames are waiting for room.
    pub is_backlogged: bool,
    /// The bytes of the live ones among them.
    pub live_bytes: usize,
}

impl Lane {
    pub fn new() -> Lane {
        Lane {
            delays: Delays::new(),
            throttle: Throttle::default(),
            window: REST,
            in_flight: 0,
            unheard: 0,
            unheard_until: Instant::default(),
            debt: 0.0,
            bulk_debt: 0.0,
            aged_at: Instant::default(),
            trickle_at: Instant::default(),
            answered_at: Instant::default(),
            answered_up_to: Instant::default(),
            queued_since: None,
            backoff: 0.0,
            loss: 0.0,
            sent: 0.0,
            delivered: 0.0,
            is_backlogged: false,
            live_bytes: 0,
        }
    }

    #[cfg(test)]
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn loss(&self) -> f32 {
        self.loss
    }

    pub fn is_congested(&self, now: Instant) -> bool {
        self.window * self.growth(now) < tuning::CONGESTED_WINDOW_BYTES
            || self.throttle.bytes_per_s(now).is_some_and(|it| it < tuning::CONGESTED_BYTES_PER_S)
    }

    /// Whether an answer has just met a queue, even a short one.
    pub fn is_queued_lately(&self, now: Instant) -> bool {
        now - self.answered_at < tuning::MOST_BACKOFF
            && (!self.is_clear() || self.delays.has_short_queue())
    }

    /// Whether it has met no queue for some time.
    pub fn is_rested(&self) -> bool {
        self.window >= REST && self.is_clear()
    }

    /// A peer has been moved here, whose datagrams have already filled its queue.
    pub fn on_overrun(&mut self, now: Instant) {
        self.age(now);
        self.window = self.window.min(tuning::CONGESTED_WINDOW_BYTES);
    }

    /// Whether there is no sign of a queue, now or lately.
    pub fn is_clear(&self) -> bool {
        self.delays.queue() < self.delays.noise() && !self.is_congested(self.aged_at)
    }

    /// How long after its peer's floor an ack is overdue. Under congestion, a false alarm costs more.
    pub fn margin(&self) -> Duration {
        let scatters = if self.is_congested(self.aged_at) { 4.5 } else { 3.0 };
        Duration::from_secs_f32(self.delays.margin(scatters) + self.backoff)
    }

    /// The window, weighted by the live frames that wait. Some nodes have more to relay than others,
    /// and a channel that is shared in proportion keeps all messages waiting equally long.
    fn share(&self) -> f32 {
        let weight =
            (self.live_bytes as f32 / tuning::LIVE_LEAD_BYTES).clamp(1.0, tuning::MOST_WEIGHT);
        (self.window * weight).min(self.window.max(REST))
    }

    pub fn bytes_per_s(&self) -> f32 {
        (self.share() / self.delays.round_trip()).max(tuning::LEAST_BYTES_PER_S)
    }

    /// When there will be room, unless an ack makes it sooner. Live frames may run ahead of the window
    /// and the pace by one message's copies, and more pressing ones by more. The less pressing then
    /// have to make up for it.
    ///
    /// Only an answer can show that a queue has drained, so a trickle always goes.
    pub fn room_at(&self, class: Class) -> Instant {
        let lead = tuning::LIVE_LEAD_BYTES
            .min(self.bytes_per_s() * tuning::LONGEST_LEAD.as_secs_f32())
            * (Class::Request as u8).saturating_sub(class as u8) as f32;
        let debt = if class.is_live() { self.debt } else { self.bulk_debt };
        let fits = |bytes: usize| (bytes as f32) < self.share() + lead;
        let paced_at =
            self.aged_at + Duration::from_secs_f32((debt - lead).max(0.0) / self.bytes_per_s());
        match fits(self.in_flight + self.unheard) {
            true => paced_at,
            false if fits(self.in_flight) => paced_at.max(self.unheard_until),
            false => self.trickle_at,
        }
        .min(self.trickle_at)
    }

    pub fn has_room(&self, now: Instant, class: Class) -> bool {
        self.room_at(class) <= now + tuning::PACING_QUANTUM
    }

    /// Lets time pass, in which the window returns to its resting size.
    pub fn age(&mut self, now: Instant) {
        let passed = (now - self.aged_at).as_secs_f32();
        let paid = passed * self.bytes_per_s();
        let most = self.bytes_per_s() * tuning::LONGEST_DEBT.as_secs_f32();
        (self.debt, self.bulk_debt) =
            ((self.debt - paid).clamp(0.0, most), (self.bulk_debt - paid).clamp(0.0, most));
        if self.window < REST {
            self.window = (self.window * self.growth(now)).min(REST);
        } else if self.in_flight == 0 && !self.is_backlogged {
            self.window = (self.window / self.growth(now)).max(REST);
        }
        let decay = (passed / tuning::DELIVERY_MEMORY.as_secs_f32()).exp();
        (self.sent, self.delivered) = (self.sent / decay, self.delivered / decay);
        self.backoff /= (passed / (2.0 * tuning::MOST_BACKOFF.as_secs_f32())).exp2();
        self.delays.age(
            passed,
            self.is_backlogged || self.delays.queue() > tuning::DEEP_QUEUE.as_secs_f32(),
        );
        self.aged_at = self.aged_at.max(now);
        if self.unheard > 0 && now + tuning::PACING_QUANTUM >= self.unheard_until {
            // Silence alone never counts as congestion, or nobody could be found to be down.
            if self.unheard as f32 >= self.window / 2.0 {
                self.window =
                    self.window.min((self.window / 2.0).max(tuning::CONGESTED_WINDOW_BYTES));
            }
            self.unheard = 0;
        }
    }

    fn growth(&self, now: Instant) -> f32 {
        let doubling = tuning::WINDOW_DOUBLING.as_secs_f32().max(4.0 * self.delays.round_trip());
        ((now - self.aged_at).as_secs_f32() / doubling).exp2()
    }

    pub fn on_sent(&mut self, now: Instant, bytes: usize, is_live: bool) {
        self.age(now);
        self.in_flight += bytes;
        let (least, most) = tuning::TRICKLE_GAPS;
        let gap = Duration::from_secs_f32(bytes as f32 / tuning::LEAST_BYTES_PER_S);
        self.trickle_at = now + gap.clamp(least, most);
        self.sent += bytes as f32 / tuning::DELIVERY_MEMORY.as_secs_f32();
        self.debt += bytes as f32;
        let weight = (tuning::CONGESTED_WINDOW_BYTES / self.window)
            .sqrt()
            .clamp(1.0, tuning::MOST_BULK_WEIGHT);
        self.bulk_debt += bytes as f32 * if is_live { 1.0 } else { weight };
    }

    /// A datagram is no longer in flight, for whatever reason.
    pub fn release(&mut self, bytes: usize) {
        self.in_flight -= bytes;
    }

    /// A peer has missed an ack. Unless something that left as late has been answered, its datagram
    /// may only be delayed, and so may the others.
    pub fn on_strike(&mut self, sent_at: Instant) {
        if self.answered_up_to + tuning::LEAST_MARGIN < sent_at {
            let backoff = 2.0 * self.backoff + tuning::LEAST_MARGIN.as_secs_f32();
            self.backoff = backoff.min(tuning::MOST_BACKOFF.as_secs_f32());
        }
    }

    /// A datagram has timed out that was expected to arrive.
    pub fn on_unheard(&mut self, now: Instant, bytes: usize) {
        if self.unheard == 0 {
            let round_trip = Duration::from_secs_f32(self.delays.floor()) + self.margin();
            self.unheard_until = now + (2 * round_trip).max(tuning::PING_WAIT);
        }
        self.unheard += bytes;
    }

    /// A sounding has been answered, so what is not has not merely been delayed.
    pub fn end_backoff(&mut self) {
        self.backoff = 0.0;
    }

    pub fn on_acked(&mut self, sent_at: Instant, bytes: usize) {
        (self.unheard, self.backoff) = (0, 0.0);
        self.delivered += bytes as f32 / tuning::DELIVERY_MEMORY.as_secs_f32();
        self.answered_up_to = self.answered_up_to.max(sent_at);
        if self.is_clear() && self.is_backlogged && self.window >= REST {
            self.window = (self.window + bytes as f32 / 2.0).min(tuning::MOST_WINDOW_BYTES);
        }
    }

    pub fn on_outcome(&mut self, is_lost: bool) {
        self.loss += (f32::from(is_lost) - self.loss) / 32.0;
    }

    /// An answer has been timed: see [`Delays::on_answer`]. `calm_loss` is the usual share lost.
    pub fn on_delay(&mut self, now: Instant, excess: f32, held: f32, calm_loss: f32) {
        self.age(now);
        self.delays.on_answer(now, excess, held, self.is_backlogged);
        // However many answers come, the window takes one step in a round trip.
        let stride = self.delays.round_trip().max(tuning::STANDING_TIME.as_secs_f32());
        let step = ((now - self.answered_at).as_secs_f32() / stride).min(1.0);
        self.answered_at = now;

        let depth = self.delays.queue() - self.delays.noise();
        self.queued_since = (depth > 0.0).then(|| self.queued_since.unwrap_or(now));
        let has_stood = |since| now - since > tuning::STANDING_TIME || self.is_congested(now);
        if self.queued_since.is_some_and(has_stood) {
            let fitting = REST
                / (1.0
                    + depth
                        / tuning::QUARTERING_QUEUE.as_secs_f32().max(self.delays.floor() / 2.0))
                .powi(2);
            // Cutting room that is not used would slow nothing (RFC 7661).
            if depth > tuning::STANDING_TIME.as_secs_f32() {
                self.window = self.window.min((self.sent * self.delays.round_trip()).max(fitting));
            }
            self.window *= (fitting / self.window)
                .powf(tuning::WINDOW_PULL)
                .clamp(tuning::LEAST_SHARE, 1.0)
                .powf(step);
        }
        if self.is_overflowing(calm_loss) {
            let window = self
                .window
                .min(tuning::CONGESTED_WINDOW_BYTES)
                .min(self.sent.max(tuning::LOSSY_BYTES_PER_S) * self.delays.round_trip());
            self.window = window * tuning::LOSS_SHARE.powf(step);
        } else if !self.delays.has_short_queue() && depth < tuning::DEEP_QUEUE.as_secs_f32() {
            // A queue takes time to drain, and the window must not go on falling meanwhile. What all
            // who share a channel have delivered fits it, so each may keep that much, as in Westwood.
            let carried = self.delivered * self.delays.floor() / (1.0 - calm_loss.min(0.5)).powi(2);
            self.window = self.window.max((carried * tuning::CARRIED_WINDOWS).min(REST));
        }
        let least = tuning::LEAST_BYTES_PER_S * self.delays.round_trip().min(1.0);
        self.window = self.window.max(least);
    }

    fn is_overflowing(&self, calm_loss: f32) -> bool {
        let (least, most) = tuning::UNUSUAL_LOSS;
        self.delays.has_short_queue() && self.loss > (calm_loss * 1.4 + 0.12).clamp(least, most)
            || self.loss > tuning::INTOLERABLE_LOSS
                && self.bytes_per_s() > tuning::LOSSY_BYTES_PER_S
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One that has sent this much at its resting pace, and has then met a queue of ten seconds.
    fn behind_a_deep_queue(bytes: usize) -> (Lane, Instant) {
        let (mut lane, mut now) = (Lane::new(), Instant(0));
        lane.delays.on_floor(0.7);
        for _ in 0..8 {
            now = now + Duration::from_secs(5);
            lane.on_delay(now, 10.0, 0.0, 0.0);
        }
        lane.on_sent(now, bytes, true);
        (lane, now)
    }

    #[test]
    fn a_full_window_lets_out_enough_to_find_that_its_queue_has_drained() {
        let (lane, now) = behind_a_deep_queue(5_000);
        assert!(!lane.has_room(now, Class::Keys));
        assert!(lane.has_room(now + Duration::from_secs(3), Class::Keys));
    }

    #[test]
    fn what_was_sent_ahead_of_a_slow_pace_is_paid_for_within_seconds() {
        let (mut lane, now) = behind_a_deep_queue(20_000);
        lane.release(20_000);
        let later = now + Duration::from_secs(10);
        [now, later].into_iter().for_each(|at| lane.age(at));
        lane.on_sent(later, 200, true);
        assert!(lane.has_room(later, Class::Keys));
    }
}
