//! The `tidewater` program: one responder's node, its HTTP API and its command line.
//!
//! The protocol is in [`tidewater_core`]. This crate gives it a socket, a clock and a disk
//! ([`driver`]), puts a [`server`] for the [`api`] in front of it, and is started by [`daemon`]. The [`cli`] is a
//! [`client`] of that API like any other, and so are its owner's [`phones`]. Its [`gate`] serves phones that
//! have nodes of their own.

pub mod addresses;
mod buzzer;
pub mod cli;
pub mod client;
pub mod config;
pub mod daemon;
pub mod discovery;
mod draft;
pub mod driver;
pub mod folder;
pub mod gate;
mod handout;
pub mod identity;
pub mod interfaces;
pub mod kit;
mod log;
pub mod phones;
mod provision;
pub mod random;
mod roster;
mod sealed;
pub mod server;
mod setup;
mod tables;
pub mod ticket;
mod tiles;
mod wifi;

pub use tidewater_api::{self as api, logbook, names};
mod zips;
