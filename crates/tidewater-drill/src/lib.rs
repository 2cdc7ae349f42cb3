//! Runs Tidewater through scenarios of load and faults, and writes down what its clients saw.
//!
//! A [`scenario`] and its seed give a [`plan`]. The [`director`] follows the plan and writes the
//! history, which `tidewater-verdict` judges. It does so through one of two runners: [`sim`] drives
//! the nodes' logic in virtual time, and [`processes`] drives real daemons. Both put the same
//! [`link`] model between the nodes. See this crate's README.

mod chance;
pub mod demo;
pub mod director;
pub mod link;
pub mod plan;
pub mod processes;
pub mod scenario;
pub mod sim;
pub mod swarm;
pub mod time;
pub mod timetable;

/// A node's number in its scenario.
pub type NodeIndex = tidewater_verdict::history::Node;
/// The most nodes: two bytes of an address say which one it is.
pub const MAX_NODES: NodeIndex = 1 << 16;
/// A group's position in the plan.
pub type GroupIndex = tidewater_verdict::history::Group;
