//! All that an attack must say differently to the core's two network layers, so that each attack is
//! written once. The feature `next-mesh` chooses the layer, here as in the core.

#[cfg_attr(feature = "next-mesh", path = "next.rs")]
mod present;

pub use present::*;
