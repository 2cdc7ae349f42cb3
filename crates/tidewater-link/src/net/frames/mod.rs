//! Frames, in and out of datagrams.

pub mod mtu;
pub mod outbox;
pub mod packet;
pub mod reassembly;
