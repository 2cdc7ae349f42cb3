//! Which processes to run, where, and on what links.

use std::{collections::BTreeMap, path::PathBuf};

use crate::{NodeIndex, link::Layout, scenario::NodeSet};

/// What a [`Fleet`](super::Fleet) is made of.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The mesh, on all machines. Its links are clean until [set-up ends](crate::link::LinkFault::EndSetUp).
    pub layout: Layout,
    /// The nodes on this machine.
    pub share: NodeSet,
    /// Those of them that get no process, and whose places are [lent](super::Fleet::lend).
    pub vacant: NodeSet,
    /// Each gets a folder in here, named by its number, which is emptied first.
    pub folder: PathBuf,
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
    /// All nodes on this machine.
    pub fn new(layout: Layout, folder: PathBuf) -> Setup {
        Setup {
            share: (0..layout.nodes).into(),
            vacant: NodeSet::default(),
            layout,
            folder,
            relay_port: 0,
            wrong_clocks: NodeSet::default(),
            cursors: None,
            steady_api_ports: false,
        }
    }
}
