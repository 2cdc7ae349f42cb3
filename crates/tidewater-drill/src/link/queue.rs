//! Caps on bandwidth.

use std::fmt::Display;

use super::Datagram;
use crate::{
    scenario::ChannelKeys,
    time::{self, Micros},
};

/// What would wait longer than this is dropped, unless the scenario says otherwise.
const DEFAULT_QUEUE_MS: f64 = 500.0;

/// A line of datagrams that leave one at a time.
#[derive(Default)]
pub(super) struct Queue {
    /// In nanoseconds, because a small datagram on a fast link takes less than a microsecond.
    busy_until_ns: u64,
    offered_ns: u64,
}

impl Queue {
    /// When the datagram reaches the other end, or none if the queue is full. A trace calls the
    /// queue by `name`.
    pub fn admit(
        &mut self,
        now: Micros,
        datagram: &Datagram,
        keys: &ChannelKeys,
        name: impl Display,
    ) -> Option<Micros> {
        let turn_ns = keys.packet_us * 1e3 + datagram.air_bytes() as f64 * 8e6 / keys.kbit_s;
        self.offered_ns += turn_ns as u64;
        let starts_ns = self.busy_until_ns.max(now * 1000);
        let longest_wait = time::from_millis(keys.queue_ms.unwrap_or(DEFAULT_QUEUE_MS));
        if starts_ns > (now + longest_wait) * 1000 {
            datagram.trace(now, format_args!("is dropped by the full queue of {name}"));
            return None;
        }
        self.busy_until_ns = starts_ns + turn_ns as u64;
        Some(self.busy_until_ns / 1000 + time::from_millis(keys.delay_ms))
    }

    /// How much time it has been asked for, also by what it dropped.
    pub fn offered(&self) -> Micros {
        self.offered_ns / 1000
    }
}
