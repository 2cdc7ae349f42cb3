//! The organisation that a node belongs to.

pub mod notice;
