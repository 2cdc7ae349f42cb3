//! Passing news on for people without a seat.
//!
//! They may have messages that are still owed, so it is done. But nobody can remove them a second
//! time, so it is done sparingly, and the rest is left to repair.

use crate::{
    api::MAX_MEMBERS,
    codec,
    time::{Allowance, Instant},
    tuning,
    wire::{Duty, Push, Scope},
};

/// One group's courtesy.
pub struct Courtesy {
    copies: Allowance,
}

impl Courtesy {
    pub fn new() -> Courtesy {
        Courtesy { copies: Allowance::per_second(tuning::UNSEATED_MESSAGES_PER_S) }
    }

    /// Whether to pass an item on for them, to some of a `crowd` of this size. Each copy counts, so
    /// the whole group sends no more for them than one link could carry.
    pub fn carries(&mut self, now: Instant, push: &Push, crowd: usize) -> bool {
        let copies = match &push.duty {
            _ if push.scope == Scope::Crossed => crowd,
            Duty::None => 0,
            Duty::Row(bits) => crowd >> (*bits).min(8),
            Duty::Everyone => crowd,
            Duty::These { reachable, lost, .. } => (reachable.len() + lost.len()).min(MAX_MEMBERS),
        };
        codec::encode(&push.item).len() <= tuning::UNSEATED_ITEM_BYTES
            && self.copies.take_many(now, copies.max(1) as u32)
    }
}
