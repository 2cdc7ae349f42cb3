//! When the disk will be full, at the rate at which it has been filling.
//!
//! It goes by the free space, so whatever else fills the disk counts too. And it goes by the time
//! that the node has run, since a wall clock may be wrong. A node that is off at night so takes
//! its days for shorter than they are, and warns early.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::handle::Space;

/// The running time between samples.
pub const SAMPLE_EVERY: Duration = Duration::from_secs(3600 / SAMPLES_AN_HOUR);
const SAMPLES_AN_HOUR: u64 = 6;
/// A day's worth, so that a busy hour or a morning's backlog is not taken for the rule.
const MOST_SAMPLES: usize = 24 * SAMPLES_AN_HOUR as usize + 1;
/// Time enough to get a larger disk to a camp.
const WARNING_HOURS: u64 = 7 * 24;

/// The spare bytes at each of the latest samples, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Forecast(VecDeque<u64>);

impl Forecast {
    /// Whether it has no sample yet.
    pub fn is_blank(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds one, as is due every [`SAMPLE_EVERY`].
    pub fn sample(&mut self, spare_bytes: u64) {
        self.0.push_back(spare_bytes);
        self.0.drain(..self.0.len().saturating_sub(MOST_SAMPLES));
    }

    /// The fall is counted from the highest sample, or space that was freed would hide it for a
    /// day. It is spread over all the samples. Until those span a day, it looks ahead only seven times as
    /// far as they go back, or a file that has just been copied would seem to be followed by more.
    pub fn space(&self, spare_bytes: u64) -> Space {
        let fall = self.0.iter().max().map_or(0, |most| most.saturating_sub(spare_bytes));
        let samples = (self.0.len() as u64).saturating_sub(1);
        let is_founded =
            |&left: &u64| self.0.len() == MOST_SAMPLES || left < samples * WARNING_HOURS / 24;
        let left = spare_bytes.saturating_mul(samples).checked_div(fall).filter(is_founded);
        let full_in_hours = left.map(|it| it / SAMPLES_AN_HOUR);
        let is_filling = full_in_hours.is_some_and(|hours| hours < WARNING_HOURS);
        Space { spare_bytes: Some(spare_bytes), full_in_hours, is_filling }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// The hours that were really left at the first warning, on a disk that loses so much in each
    /// sample of a day.
    fn notice_hours(mut spare: u64, use_at: impl Fn(u64) -> u64) -> u64 {
        let (mut forecast, mut warned_at) = (Forecast::default(), None);
        for at in 0.. {
            forecast.sample(spare);
            if forecast.space(spare).is_filling {
                warned_at.get_or_insert(at);
            }
            match spare.checked_sub(use_at(at % (24 * SAMPLES_AN_HOUR))) {
                Some(left) => spare = left,
                None => return (at - warned_at.unwrap()) / SAMPLES_AN_HOUR,
            }
        }
        unreachable!()
    }

    #[test]
    fn a_disk_that_fills_evenly_or_only_by_day_is_announced_about_a_week_ahead() {
        let by_day = |at| if at < 8 * SAMPLES_AN_HOUR { 0 } else { 9 * MB };
        for hours in [notice_hours(30_000 * MB, |_| 6 * MB), notice_hours(30_000 * MB, by_day)] {
            assert!((6 * 24..8 * 24).contains(&hours), "{hours}");
        }
    }

    /// As when something else is being installed while the node starts.
    #[test]
    fn a_small_fall_in_the_first_seconds_or_hours_is_no_forecast_and_a_steep_one_is() {
        let mut forecast = Forecast::default();
        forecast.sample(3000 * MB);
        for _ in 0..MOST_SAMPLES - 1 {
            let space = forecast.space(2900 * MB);
            assert_eq!((space.full_in_hours, space.is_filling), (None, false));
            forecast.sample(2900 * MB);
        }
        let steep = Forecast([3000 * MB, 2500 * MB].into());
        assert!(steep.space(2500 * MB).is_filling);
    }

    #[test]
    fn freeing_space_ends_the_warning_and_does_not_hide_the_next() {
        let mut forecast = Forecast::default();
        (0..200).for_each(|at| forecast.sample((2000 - 6 * at) * MB));
        assert!(forecast.space(800 * MB).is_filling);
        assert!(!forecast.space(3000 * MB).is_filling);
        (0..72).for_each(|at| forecast.sample((3000 - 6 * at) * MB));
        assert!(forecast.space(2568 * MB).is_filling);
    }
}
