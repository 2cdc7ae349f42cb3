//! How what is seen at a node gets to the director.

use std::sync::mpsc;

use super::Clock;
use crate::{
    NodeIndex,
    director::{News, Observation, Seen},
};

/// What wakes the director.
#[derive(Debug)]
pub enum Heard {
    /// Something was seen at one of this machine's nodes.
    Observation(Box<Observation>),
    /// Another machine's director has news.
    News(News),
    /// A history has changed hands between this machine and another.
    HandedIn,
    /// The run must end, for this reason.
    GiveUp(String),
}

/// Stamps what is seen at one node with the time, and passes it on.
#[derive(Clone)]
pub(super) struct Reporter {
    pub node: NodeIndex,
    pub clock: Clock,
    pub heard: mpsc::Sender<Heard>,
}

impl Reporter {
    pub fn report(&self, seen: Seen) {
        let observation = Observation { at: self.clock.now(), node: self.node, seen };
        // Nobody listens once a run has been given up.
        self.heard.send(Heard::Observation(Box::new(observation))).ok();
    }
}
