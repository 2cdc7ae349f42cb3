//! Passing news on for people without a seat.
//!
//! They may have messages that are still owed, so it is done. But nobody can remove them a second
//! time, so it is done sparingly, and the rest is left to repair.

use crate::{
    codec,
    time::{Allowance, Instant},
    tuning,
    wire::Item,
};

/// One group's courtesy.
pub struct Courtesy {
    duties: Allowance,
    strangers: Allowance,
}

impl Courtesy {
    pub fn new() -> Courtesy {
        Courtesy {
            duties: Allowance::per_second(tuning::UNSEATED_MESSAGES_PER_S),
            strangers: Allowance::per_second(tuning::STRANGERS_PER_S),
        }
    }

    /// Whether to check a stranger's account of how it was invited, which may be a whole ledger.
    pub fn hears_out(&mut self, now: Instant) -> bool {
        self.strangers.take(now)
    }

    /// Whether to pass an item on for them, which may cost a copy for every member.
    pub fn carries(&mut self, now: Instant, item: &Item) -> bool {
        codec::encode(item).len() <= tuning::UNSEATED_ITEM_BYTES && self.duties.take(now)
    }
}
