//! The link model, which the simulator and the relay of real datagrams share.
//!
//! A datagram passes, in this order: a hold, the MTU, its sender's cap, cuts and the partition,
//! loss, duplication, corruption and delay (all in the sender's `Radio`); then a shared pipe
//! (`Pipes`); then the partition again and its receiver's cap (the receiver's `Radio`).
//! All queues but the sender's own lie behind the delay. So the simulator knows a whole delay
//! ahead what will enter them, and on many machines the real network hides inside the delay.

mod address;
mod conditions;
mod medium;
mod queue;
mod radio;
#[cfg(test)]
mod tests;

pub use address::Address;
pub(crate) use address::{private_ip, private_node};
pub use conditions::LinkFault;
pub(crate) use conditions::{Conditions, PipeId};
pub use medium::Medium;
pub(crate) use queue::Pipes;
pub use radio::Air;
pub(crate) use radio::Radio;
use serde::{Deserialize, Serialize};

use crate::time::Micros;

/// IPv4's and UDP's.
const HEADER_BYTES: u64 = 28;

/// A UDP datagram between two nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Datagram {
    /// Where it appears to come from.
    pub from: Address,
    /// Where it was sent to. If the node has moved since, nobody is there.
    pub to: Address,
    /// The payload.
    pub bytes: Vec<u8>,
}

impl Datagram {
    fn air_bytes(&self) -> u64 {
        self.bytes.len() as u64 + HEADER_BYTES
    }
}

/// A datagram on its way.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Flight {
    /// When it reaches `stage`.
    pub at: Micros,
    pub stage: Stage,
    pub datagram: Datagram,
}

/// What a flight comes to next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// A shared pipe, in which even a datagram that will be `lost` takes room.
    Pipe { pipe: PipeId, lost: bool },
    /// The receiver's cap.
    Downlink,
    /// The receiver's socket.
    Arrived,
}
