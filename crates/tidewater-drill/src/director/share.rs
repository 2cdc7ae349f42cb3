//! Which of a run's nodes one machine has.

use crate::{
    scenario::{NodeSet, Scenario},
    time::Micros,
};

/// One machine's part in a run.
#[derive(Clone, Debug)]
pub struct Share {
    /// The nodes that it runs.
    pub nodes: NodeSet,
    /// Its position among the machines. The first keeps the time, and records what all do alike.
    pub machine: usize,
    /// How many machines there are.
    pub machines: usize,
    /// How far its clock may be from the first machine's.
    pub clock_error: Micros,
}

impl Share {
    /// All of a run.
    pub fn whole(scenario: &Scenario) -> Share {
        Share { nodes: scenario.all_nodes(), machine: 0, machines: 1, clock_error: 0 }
    }
}
