//! A hostile peer, for tests only. This crate's README says what it must fail to do.
//!
//! It is no honest node with a switch thrown. An [`Intruder`] has real links under some identity,
//! says whatever it is told to, and keeps all that it hears. A [`Forger`] has that identity's key
//! and stolen disk, and signs whatever it is told to. A [`Meddler`] is a relay that tampers, and a
//! [`stranger`] makes up groups. The attacks are in `tests/attacks/`, and [`fuzz`] lets a fuzzer
//! tell them what to do.

mod alone;
pub mod bare;
mod forger;
pub mod fuzz;
mod intruder;
pub mod layer;
mod lure;
mod meddler;
mod raw;
pub mod stranger;

pub use alone::Alone;
pub use forger::{Forged, Forger};
pub use intruder::{Intruder, plain};
pub use meddler::Meddler;
pub use raw::with_mac;
