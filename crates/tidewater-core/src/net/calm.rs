//! How long the way to most peers was before a jam.
//!
//! A short buffer that stays full adds the same to every answer. So it soon passes for distance, and a
//! peer who is first met behind it seems far. A node that believed that would take its losses for a
//! bad link, let go of the [brake](super::brake), and take all the room that the others had made.

use std::time::Duration;

use super::{brake::Jam, tuning};

#[derive(Default)]
pub struct Calm {
    /// The mean of the peers' floors, in seconds. It does not grow while a jam is remembered.
    floor: Option<f32>,
    has_jammed: bool,
}

impl Calm {
    /// An answer has been timed, and this is now the mean `floor`.
    pub fn on_answer(&mut self, floor: f32, jam: Jam) {
        self.has_jammed = jam != Jam::None;
        let (calm, (shorter, longer)) = (self.floor.get_or_insert(floor), tuning::CALM_MEMORY);
        if floor < *calm {
            *calm += (floor - *calm) / shorter;
        } else if !self.has_jammed {
            *calm += (floor - *calm) / longer;
        }
    }

    /// Whether there has been a jam, and only its queue explains an answer that has taken this long.
    pub fn is_slow(&self, taken: Duration) -> bool {
        let (least, floors) = tuning::SLOW_TRIP;
        let is_beyond = |floor| taken.saturating_sub(least).as_secs_f32() > floor * floors;
        self.has_jammed && self.floor.is_some_and(is_beyond)
    }
}
