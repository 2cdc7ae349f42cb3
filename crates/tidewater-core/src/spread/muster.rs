//! Finding live relays before they are needed.
//!
//! Most members write seldom, so nearly every message after a split or a mass failure would be its
//! sender's first, and meet the dead relays itself. But everyone relays often, and so soon loses
//! someone in their own row. That is the sign to ping each row's relay, and the next if it is silent.

use super::tree::{self, Plan, Terrain};
use crate::{
    context::Context,
    ids::PersonId,
    time::Instant,
    tuning,
    wire::{Duty, Scope},
};

/// One group's muster.
#[derive(Default)]
pub struct Muster {
    /// When the last one began. A relay who has answered since is alive.
    since: Option<Instant>,
    due_at: Option<Instant>,
    rounds_left: u32,
}

impl Muster {
    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// A member has stopped answering.
    pub fn on_lost(&mut self, now: Instant) {
        if self.since.is_none_or(|since| now - since > tuning::MUSTER_REST) {
            *self =
                Muster { since: Some(now), due_at: Some(now), rounds_left: tuning::MUSTER_ROUNDS };
        }
    }

    /// Whom to ping now. Where answers are only slow, more pings would make them slower.
    pub fn poll(
        &mut self,
        cx: &Context,
        terrain: &impl Terrain,
        members: &[PersonId],
    ) -> Vec<PersonId> {
        if self.due_at.take_if(|at| *at <= cx.now).is_none() || cx.links.has_late_answers(cx.now) {
            return Vec::new();
        }
        let (mut plan, bits) = (Plan::new(Scope::Whole), tree::row_bits(members.len()));
        for row in tree::rows(members, cx.me, bits) {
            plan.delegate(terrain, Duty::Row(bits), row, false);
        }
        let relays = plan.legs.iter().filter(|leg| leg.duty == Duty::Row(bits)).map(|leg| leg.to);
        let unproven: Vec<_> = relays.filter(|&to| terrain.answered_at(to) < self.since).collect();
        self.rounds_left -= 1;
        let goes_on = self.rounds_left > 0 && !unproven.is_empty();
        self.due_at = goes_on.then(|| cx.now + cx.trips(tuning::MUSTER_TRIPS));
        unproven
    }
}
