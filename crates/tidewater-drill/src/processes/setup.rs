//! Which processes to run, where, and on what links.

use std::{collections::BTreeMap, path::PathBuf};

use crate::{
    NodeIndex,
    scenario::{Between, LinkKeys, NodeSet},
};

/// What a [`Fleet`](super::Fleet) is made of.
#[derive(Clone, Debug)]
pub struct Setup {
    /// How many nodes there are, on all machines.
    pub nodes: NodeIndex,
    /// Those on this machine.
    pub share: NodeSet,
    /// Each gets a folder in here, named by its number, which is emptied first.
    pub folder: PathBuf,
    /// For the links' draws.
    pub seed: u64,
    /// The default link. The links are clean until [set-up ends](crate::link::LinkFault::EndSetUp).
    pub link: LinkKeys,
    /// Exceptions to it.
    pub between: Vec<Between>,
    /// The port of all public addresses, or 0 for any. All machines of a run need the same.
    pub relay_port: u16,
    /// The nodes whose clocks may be set. They run under libfaketime, if it is installed.
    pub wrong_clocks: NodeSet,
    /// After a power cut, how far each node's log had been read. The folders are then used as they
    /// are, and the nodes stay stopped until they are started.
    pub cursors: Option<BTreeMap<NodeIndex, u64>>,
    /// Whether a node's API keeps its port over restarts, as an open page needs. Among hundreds of
    /// nodes, another connection may have taken that port meanwhile.
    pub steady_api_ports: bool,
}

impl Setup {
    /// All nodes on this machine, on perfect links.
    pub fn new(nodes: NodeIndex, folder: PathBuf) -> Setup {
        Setup {
            nodes,
            share: (0..nodes).into(),
            folder,
            seed: 0,
            link: LinkKeys::default(),
            between: Vec::new(),
            relay_port: 0,
            wrong_clocks: NodeSet::default(),
            cursors: None,
            steady_api_ports: false,
        }
    }
}
