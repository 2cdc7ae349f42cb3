//! Attacks on honest nodes in a simulated mesh, by who makes them. `docs/threat-model.md` says
//! which claim rests on which test.

mod door;
#[allow(dead_code)]
mod siege;
