//! Rebasing: getting onto the winner, and carrying out there whatever it lacks.
//!
//! The [`claims`] say which head wins, and the [`chase`] gets this node into it. It learns the
//! [`way`] there, has the [`fetch`] bring the [`bodies`] that the push has not, and opens them;
//! or else it sends one of its [`tickets`] and opens a Welcome. The [`proposer`] decides when to
//! commit the difference between the ledger and the head, and [`authoring`] makes that epoch.
//! As a [`proxy`], a node also fetches for members who reach no holder themselves.

mod authoring;
pub mod bodies;
pub mod chase;
pub mod claims;
pub mod fetch;
mod holders;
mod lane;
mod leaves;
pub mod proposer;
mod proxy;
mod requests;
mod starters;
pub mod tickets;
pub mod way;
