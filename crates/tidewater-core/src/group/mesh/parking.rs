//! Pushes that have come before what it takes to check them.

use std::collections::VecDeque;

use crate::{
    codec,
    ids::PersonId,
    seam::Need,
    time::Instant,
    tuning,
    wire::{Duty, Item},
};

/// A push as it came.
pub struct Pushed {
    pub from: PersonId,
    pub came_at: Instant,
    pub item: Item,
    pub duty: Duty,
}

/// One group's parked pushes. What does not fit, or waits too long, is left to anti-entropy.
#[derive(Default)]
pub struct Parking {
    parked: VecDeque<(Need, Pushed, usize)>,
}

impl Parking {
    /// Keeps a push, and says whether there was room. Those without a seat get only half of it.
    pub fn park(&mut self, need: Need, pushed: Pushed, is_member: bool) -> bool {
        let bytes = codec::encode(&(&pushed.item, &pushed.duty)).len();
        let used: usize = self.parked.iter().map(|&(.., bytes)| bytes).sum();
        let has_room = used + bytes <= tuning::MOST_PARKED_BYTES >> u8::from(!is_member);
        self.parked.extend(has_room.then_some((need, pushed, bytes)));
        has_room
    }

    /// The most bytes that they take.
    pub fn weight(&self) -> u64 {
        self.parked.iter().map(|&(.., bytes)| tuning::DECODED_BYTE_WEIGHT * bytes as u64).sum()
    }

    /// Whether a member's commit has lately come. One that takes longer is given up, as a claimed head is.
    pub fn has_commit(&self, now: Instant, is_member: impl Fn(PersonId) -> bool) -> bool {
        self.parked.iter().any(|(_, it, _)| {
            matches!(it.item, Item::Commit(..))
                && now - it.came_at < tuning::PUSH_LIFE / 2
                && is_member(it.from)
        })
    }

    /// Whether any push waits for this.
    pub fn needs(&self, need: &Need) -> bool {
        self.parked.iter().any(|(awaited, ..)| awaited == need)
    }

    /// Takes out the pushes that can go on.
    pub fn take_ready(&mut self, now: Instant, is_met: impl Fn(&Need) -> bool) -> Vec<Pushed> {
        self.parked.retain(|(_, pushed, _)| now - pushed.came_at < tuning::PUSH_LIFE);
        let (ready, waiting) = self.parked.drain(..).partition(|(need, ..)| is_met(need));
        self.parked = waiting;
        VecDeque::into_iter(ready).map(|(_, pushed, _)| pushed).collect()
    }
}
