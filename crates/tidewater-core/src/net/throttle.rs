//! The throttle: one pace for all that a lane sends, while a full buffer drops it.
//!
//! A window is steered by answers, and behind a full buffer few come. A buffer that stays full even
//! passes for distance. So here a loss counts as soon as it is noticed, each slows the pace by the
//! same factor, and only answers, and a little time, quicken it again. An answer makes up for a
//! little more than the losses that the link has in calm. So the pace falls until about that much is
//! lost, and since whoever sends more loses more, all who share the buffer end at about the same.
//!
//! Unless answers meet a queue, a link is taken to be as bad as any that is not full.

use std::time::Duration;

use super::tuning;
use crate::time::Instant;

#[derive(Default)]
pub struct Throttle {
    /// How often the pace has been halved, as of `as_of`.
    level: f32,
    as_of: Instant,
    /// When all that has been sent will have been paid for.
    paid_at: Instant,
    /// The shares of the latest answers that have met a queue, and of the latest tries that were lost.
    queued: f32,
    loss: f32,
}

impl Throttle {
    /// The pace, if there is one.
    pub fn bytes_per_s(&self, now: Instant) -> Option<f32> {
        let (level, (free, _)) = (self.level_at(now), tuning::THROTTLE_LEVELS);
        (level > free).then(|| tuning::THROTTLE_BYTES_PER_S / level.exp2())
    }

    /// Whether answers show a queue often enough for it to be why others are lost.
    pub fn has_queue(&self) -> bool {
        self.queued >= tuning::QUEUED_SHARE
    }

    pub fn allows_at(&self) -> Instant {
        Instant(self.paid_at.0.saturating_sub(tuning::THROTTLE_LEAD.as_micros() as u64))
    }

    /// Frames that ride with acks don't wait for the pace, and must not stop all others for long.
    pub fn on_sent(&mut self, now: Instant, bytes: usize) {
        let cost = bytes as f32 + tuning::DATAGRAM_COST_BYTES;
        let wait = self.bytes_per_s(now).map_or(0.0, |pace| cost / pace);
        self.paid_at = self.paid_at.clamp(now, now + 2 * tuning::THROTTLE_LEAD)
            + Duration::from_secs_f32(wait);
    }

    /// A datagram for a peer who is there has had no answer.
    pub fn on_lost(&mut self, now: Instant) {
        self.loss += (1.0 - self.loss) / 32.0;
        let is_overfull = self.has_queue() || self.loss > tuning::OVERFULL_LOSS;
        if is_overfull || self.level_at(now) >= 1.0 {
            self.step(now, tuning::THROTTLE_STEP);
        }
    }

    /// One that was taken for lost has been answered after all.
    pub fn on_false_alarm(&mut self, now: Instant) {
        self.loss -= self.loss / 32.0;
        self.step(now, -tuning::THROTTLE_STEP);
    }

    /// A datagram has been answered, over a link that loses `calm_loss`.
    pub fn on_answer(&mut self, now: Instant, has_queue: bool, calm_loss: f32) {
        self.queued += (f32::from(has_queue) - self.queued) / 12.0;
        self.loss -= self.loss / 32.0;
        let most = tuning::MOST_THROTTLED_CALM_LOSS;
        let calm_loss = if self.has_queue() { calm_loss.min(most) } else { most };
        let tries = tuning::THROTTLE_MARGIN / (1.0 - calm_loss);
        self.step(now, tuning::THROTTLE_STEP * (1.0 - tries));
    }

    fn step(&mut self, now: Instant, by: f32) {
        self.level = (self.level_at(now) + by).clamp(0.0, tuning::THROTTLE_LEVELS.1);
        self.as_of = self.as_of.max(now);
    }

    fn level_at(&self, now: Instant) -> f32 {
        (self.level - (now - self.as_of).div_duration_f32(tuning::THROTTLE_EASING)).max(0.0)
    }
}
