//! How much may be on one way.

use super::{Seconds, Slot};
use crate::net::Class;

/// In datagrams: however thin the way is, at first, behind a short queue, and at most.
const SIZES: [f32; 4] = [3.0, 4.0, 6.0, 1024.0];
/// Behind a long queue it shrinks to this over that time, down to one. Dozens may each keep a window full.
const SHRINKING: Seconds = 1.5;

#[derive(Clone, Default)]
pub struct Window {
    /// The datagrams and bytes that have been sent, and the same up to the latest that is acked or
    /// overdue. Earlier ones are not waited for, so the dead don't hold up the living.
    sent: (u64, u64),
    landed: (u64, u64),
    growth: f32,
}

impl Window {
    /// It holds no more than `most_bytes`, which are those of two round trips. Keys have more room.
    pub fn is_open(&self, most_bytes: f32, class: Class) -> bool {
        let count = ((self.sent.0 - self.landed.0) >> u8::from(class <= Class::Rumour)) as f32;
        let size = (SIZES[1] + self.growth).max(match class {
            Class::Keys => SIZES[2],
            Class::Fetch => SIZES[0],
            _ => 0.0,
        });
        count < size && (count < SIZES[0] || self.bytes() < most_bytes)
    }

    pub fn launch(&mut self, slot: &mut Slot, takes_room: bool) {
        slot.flying = self.bytes();
        self.sent = (self.sent.0 + u64::from(takes_room), self.sent.1 + slot.bytes as u64);
        (slot.number, slot.end) = (self.sent.0 * u64::from(takes_room), self.sent.1);
    }

    /// The datagram that has just been launched takes the room of so many more.
    pub fn add_room(&mut self, slot: &mut Slot, more: u64) {
        debug_assert_eq!(slot.number, self.sent.0);
        self.sent.0 += more;
        slot.number += more;
    }

    /// Whether it takes no room, or a later one is acked or overdue.
    pub fn has_landed(&self, slot: Slot) -> bool {
        self.landed.0 >= slot.number
    }

    pub fn land(&mut self, slot: Slot) {
        let (number, end) = (slot.number.min(self.sent.0), slot.end.min(self.sent.1));
        self.landed = (self.landed.0.max(number), self.landed.1.max(end));
    }

    /// The same with nothing on the way.
    pub fn emptied(&self) -> Window {
        Window { landed: self.sent, ..*self }
    }

    /// It doubles or trebles in a round trip whose acks earn `more`, and halves in one that meets a queue.
    pub fn on_ack(&mut self, queue: Seconds, more: u8) {
        let in_use = (self.sent.0 - self.landed.0) as f32 + 2.0 * SIZES[1];
        self.growth = match queue {
            0.0 => (self.growth + f32::from(more)).min(SIZES[3]),
            _ => (self.growth.min(in_use) - queue.max(0.5))
                .max((SHRINKING / queue).floor().clamp(1.0, SIZES[2]) - SIZES[1]),
        };
    }

    fn bytes(&self) -> f32 {
        (self.sent.1 - self.landed.1) as f32
    }
}
