//! The first sessions of a node that starts among a crowd.
//!
//! When a site's power returns, everyone dials dozens at once, and nobody has measured a round trip yet. Each
//! timeout would make room for more openings, until the queue is so long that all seem silent.

use std::time::Duration;

use super::{Slot, Ways};
use crate::time::Instant;

/// How long it lasts: as long as a crowd on slow air takes to meet.
const LENGTH: Duration = Duration::from_secs(30);
/// An opening draws this many more datagrams before the next is of any use: its answer, a frame and an ack.
const SEQUELS: u64 = 3;
/// An opening that nothing has overtaken may stand in a queue for this long.
const PATIENCE: Duration = Duration::from_secs(2);
/// It is looked at again after half of its age, and no sooner than this.
const LEAST_WAIT: Duration = Duration::from_millis(10);

impl Ways {
    /// Says how many people this node knows of. The first count is that of its disk.
    pub fn set_crowd(&mut self, crowd: usize) {
        self.luck.crowd = crowd;
        self.has_started_in_crowd.get_or_insert(self.luck.is_crowd());
    }

    /// An opening has just left in its turn. It takes the room of all that it sets off.
    pub fn on_opening(&mut self, now: Instant, slot: &mut Slot) {
        if self.is_in_slow_start(now) {
            self.path_mut(slot.place).window.add_room(slot, SEQUELS);
        }
    }

    /// Until when to go on waiting for the answer to an opening whose time is up, if it may only be queued.
    pub fn respite(&self, now: Instant, slot: Slot) -> Option<Instant> {
        let age = now - slot.sent_at;
        let is_overtaken = self.path(slot.place).window.has_landed(slot);
        (self.is_in_slow_start(now) && !is_overtaken && age < PATIENCE)
            .then(|| now + age / 2 + LEAST_WAIT)
    }

    fn is_in_slow_start(&self, now: Instant) -> bool {
        self.has_started_in_crowd == Some(true)
            && self.started_at.is_some_and(|at| now - at < LENGTH)
    }
}
