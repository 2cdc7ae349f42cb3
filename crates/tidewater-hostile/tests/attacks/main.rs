//! Attacks on honest nodes in a simulated mesh, by who makes them. `docs/threat-model.md` says
//! which claim rests on which test.

mod brief;
mod door;
mod frames;
mod greed;
mod grinding;
mod hoarding;
mod interop;
mod limits;
mod member;
mod nuisance;
mod outsider;
mod pieces;
mod provider;
mod recording;
mod removed;
mod shares;
mod siege;
mod stalling;
mod stopgaps;
mod thief;
mod twins;
