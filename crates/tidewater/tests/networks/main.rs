//! Real nodes with default flags, on real routed networks in Linux's network namespaces.
//!
//! Each test prints how long things took (`-- --nocapture`), and asserts only that they happened.
//! Without the right to make namespaces, each says that it was skipped.

#![cfg(target_os = "linux")]

mod crowds;
mod gates;
#[path = "../nodes/guest.rs"]
mod guest;
mod interfaces;
mod lab;
mod load;
mod moves;
mod relays;
mod sockets;
