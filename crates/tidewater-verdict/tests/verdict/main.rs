//! Small histories written by hand. Each breaks one clause, or comes as near as it may.

mod agreement;
mod ahead;
mod calm;
mod convergence;
mod figures;
mod files;
mod holds;
mod moves;
mod old_seats;
mod order;
mod removal;
mod saved;
mod story;
mod turned_away;
