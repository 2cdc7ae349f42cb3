//! All that an attack must say differently to the core's two network layers, so that each attack is
//! written once. The feature `old-mesh` chooses the layer, here as in the core.

#[cfg_attr(not(feature = "old-mesh"), path = "next.rs")]
mod present;

pub use present::*;
