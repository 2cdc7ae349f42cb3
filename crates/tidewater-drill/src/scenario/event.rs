//! The `[[event]]` tables of a scenario.

use serde::Deserialize;

use super::{CellIndex, LinkKeys, Mix, NodeSet, Span};

/// Something that happens during the load.
#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    /// When, from the start of the load.
    pub at_s: f64,
    /// What. It gets every key but `at_s`, and refuses those that it doesn't know.
    #[serde(flatten)]
    pub action: Action,
}

/// The values of `do`, each with its keys.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs)] // scenarios/FORMAT.md is the documentation.
pub enum Action {
    Partition {
        sides: Vec<NodeSet>,
        #[serde(default)]
        one_way: bool,
    },
    Heal {},
    Hold {
        nodes: NodeSet,
        for_s: f64,
    },
    SetLink(LinkKeys),
    Kill(Targets),
    PowerLoss(Targets),
    Pause(Targets),
    Resume(Targets),
    Start(Targets),
    Backup(Targets),
    Restore(Targets),
    Wipe(Targets),
    Destroy(Targets),
    Move(Targets),
    Roam {
        nodes: NodeSet,
        to: String,
    },
    Clock {
        nodes: NodeSet,
        offset_s: f64,
    },
    Updates {
        group: String,
        count: usize,
        #[serde(default)]
        over_s: f64,
        by: Option<NodeSet>,
        mix: Option<Mix>,
        target: Option<NodeSet>,
    },
    Messages {
        group: String,
        count: usize,
        #[serde(default)]
        over_s: f64,
        by: Option<NodeSet>,
        bytes: Option<Span>,
    },
}

/// The keys of an event that only names nodes.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Targets {
    /// The nodes.
    pub nodes: NodeSet,
}

/// Something done to one node's process or disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeFault {
    /// SIGKILL.
    Kill,
    /// A kill that also takes the writes that were not synced.
    PowerLoss,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Starts a stopped node on whatever disk it has.
    Start,
    /// Copies the disk aside.
    Backup,
    /// Kills the node and puts the copy back.
    Restore,
    /// Kills the node and empties its disk.
    Wipe,
    /// The node and its disk are gone for good.
    Destroy,
    /// Kills the node and gives it a new address. The director starts it again at once.
    Move,
    /// It walks to another cell, and keeps running if it was.
    Roam {
        /// The cell.
        to: CellIndex,
        /// Whether it gets a new address there.
        new_address: bool,
    },
    /// Its wall clock is wrong by this many seconds from now on.
    Clock(f64),
}

impl NodeFault {
    /// Whether it ends the node's process, if there is one.
    pub fn stops(self) -> bool {
        use NodeFault::*;
        matches!(self, Kill | PowerLoss | Restore | Wipe | Destroy | Move)
    }

    /// Whether it gives the node a new address.
    pub fn readdresses(self) -> bool {
        matches!(self, NodeFault::Move | NodeFault::Roam { new_address: true, .. })
    }
}

impl Action {
    /// The fault and its victims, if this is done to nodes one by one and needs no cells.
    pub fn node_fault(&self) -> Option<(NodeFault, &NodeSet)> {
        let (fault, targets) = match self {
            Action::Kill(targets) => (NodeFault::Kill, targets),
            Action::PowerLoss(targets) => (NodeFault::PowerLoss, targets),
            Action::Pause(targets) => (NodeFault::Pause, targets),
            Action::Resume(targets) => (NodeFault::Resume, targets),
            Action::Start(targets) => (NodeFault::Start, targets),
            Action::Backup(targets) => (NodeFault::Backup, targets),
            Action::Restore(targets) => (NodeFault::Restore, targets),
            Action::Wipe(targets) => (NodeFault::Wipe, targets),
            Action::Destroy(targets) => (NodeFault::Destroy, targets),
            Action::Move(targets) => (NodeFault::Move, targets),
            Action::Clock { nodes, offset_s } => return Some((NodeFault::Clock(*offset_s), nodes)),
            _ => return None,
        };
        Some((fault, &targets.nodes))
    }
}
