//! The duties that were done lately, so that a repeated datagram does not repeat a whole row.

use std::collections::VecDeque;

use crate::{
    codec,
    context::Context,
    time::Instant,
    tuning,
    wire::{Duty, Item},
};

/// One group's memory of duties.
#[derive(Default)]
pub struct Duties {
    /// The latest first.
    done: VecDeque<([u8; 8], Instant)>,
}

impl Duties {
    /// Whether this duty has yet to be done. If so, it counts as done.
    pub fn is_new(&mut self, cx: &Context, item: &Item, duty: &Duty) -> bool {
        let hash = codec::hash("duty", &(item, duty));
        let memory = cx.trips(tuning::DUTY_TRIPS);
        // These are rightly repeated when they have come to nothing.
        let is_repeatable =
            matches!(item, Item::Query(..) | Item::Call(..) | Item::Receipt(_) | Item::Tunnel(..));
        self.done.truncate(tuning::REMEMBERED_DUTIES);
        let is_new = self
            .done
            .iter()
            .all(|&(done, at)| done != hash || is_repeatable && cx.now - at > memory);
        if is_new {
            self.done.push_front((hash, cx.now));
        }
        is_new
    }
}
