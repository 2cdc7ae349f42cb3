//! The link model, which the simulator and the relay of real datagrams share.
//!
//! A datagram passes, in this order: a hold, the MTU, its sender's cap, cuts and the partition,
//! loss, duplication, corruption and delay (all in the sender's `Radio`); then its sender's air,
//! the uplinks, a shared pipe and its receiver's air (`Channels`); then the partition again and
//! its receiver's cap (the receiver's `Radio`). One that is lost still takes its turn in every
//! channel, and one that is cut off in its sender's air.
//!
//! All queues but the sender's own lie behind the delay. So the simulator knows a whole delay
//! ahead what will enter them, and on many machines the real network hides inside the delay.

mod account;
mod address;
mod channels;
mod conditions;
mod layout;
mod manifest;
mod medium;
mod queue;
mod radio;
mod tables;
#[cfg(test)]
mod tests;
mod vain;

use std::{collections::VecDeque, fmt};

pub use account::{Account, Shares};
pub use address::{Address, Addresses};
pub(crate) use address::{private_ip, private_node};
pub(crate) use channels::{ChannelId, Channels};
pub(crate) use conditions::Conditions;
pub use conditions::{LinkFault, Place};
pub use layout::Layout;
pub(crate) use manifest::{Delivery, Manifest, News, NewsId, Part, Turn, Waybill};
pub use medium::Medium;
pub use radio::Air;
pub(crate) use radio::Radio;
use serde::{Deserialize, Serialize};
pub use tables::Tables;
pub(crate) use vain::VainTries;

use crate::time::Micros;

/// IPv4's and UDP's.
pub(crate) const HEADER_BYTES: u64 = 28;

/// A UDP datagram between two nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Datagram {
    /// Where it appears to come from.
    pub from: Address,
    /// Where it was sent to. If the node has moved since, nobody is there.
    pub to: Address,
    /// The payload.
    pub bytes: Vec<u8>,
    /// What it holds, if [`Tables`] are kept.
    #[serde(skip)]
    pub(crate) waybill: Option<Waybill>,
}

impl Datagram {
    /// One of which it is not said what it is for.
    pub fn new(from: Address, to: Address, bytes: Vec<u8>) -> Datagram {
        Datagram { from, to, bytes, waybill: None }
    }

    /// Says in a trace what became of it. Its last two bytes tell it from the others.
    pub(crate) fn trace(&self, at: Micros, fate: impl fmt::Display) {
        let (n, to, len) = (self.from.node, self.to.node, self.bytes.len());
        let mark = self.bytes.last_chunk().map_or(0, |last| u16::from_be_bytes(*last));
        let to = format_args!("n{to}");
        tracing::trace!(n, t = at, to, "datagram {mark:04x} of {len} bytes {fate}");
    }

    pub(crate) fn air_bytes(&self) -> u64 {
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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// The first of some channels, in which even a datagram that will be `lost` takes its turn.
    Channels { ahead: VecDeque<ChannelId>, lost: bool },
    /// The receiver's cap.
    Downlink,
    /// The receiver's socket.
    Arrived,
}
