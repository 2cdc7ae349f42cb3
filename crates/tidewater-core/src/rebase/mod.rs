//! Rebasing: getting onto the winner, and carrying out there whatever it lacks.
//!
//! The [`chase`] finds out which head wins and gets this node into it, by replaying commits or
//! by a ticket and a Welcome. The [`bodies`] are what it opens, and what others are served from.
//! The [`proposer`] commits the difference between the ledger and the head.

pub mod bodies;
pub mod chase;
pub mod proposer;
