//! What the drill does to the mesh and to the nodes.

use serde::{Deserialize, Serialize};

use super::Node;

/// As much of the links as decides who can hear whom.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Links {
    /// The default link's share of lost datagrams. Over a half, it joins nobody.
    pub loss: f64,
    /// The default link's share of corrupted datagrams. At 1 there is no link.
    pub corrupt: f64,
    /// The scenario's `[[between]]` entries, in order. For each key, later entries win.
    pub between: Vec<Between>,
}

/// Overrides for the traffic between two sets, both ways.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Between {
    /// One set.
    pub a: Vec<Node>,
    /// The other.
    pub b: Vec<Node>,
    /// As in [`Links::loss`], if the entry gives it.
    pub loss: Option<f64>,
    /// As in [`Links::corrupt`], if the entry gives it.
    pub corrupt: Option<f64>,
    /// Whether the two never reach each other directly, if the entry says.
    pub cut: Option<bool>,
}

/// A cell's position in [`Cells::cells`].
pub type CellIndex = usize;

/// The tree of a scenario's `[[cells]]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cells {
    /// Each comes after its parent.
    pub cells: Vec<Cell>,
    /// Where each node is until it roams.
    pub homes: Vec<CellIndex>,
}

impl Cells {
    /// Whether it is a tree in which each of this many nodes has a place.
    pub(crate) fn is_sound(&self, nodes: usize) -> bool {
        let mut parents = self.cells.iter().map(|cell| cell.parent).enumerate();
        parents.all(|(cell, parent)| parent.map_or(cell == 0, |parent| parent < cell))
            && self.homes.len() == nodes
            && self.homes.iter().all(|home| *home < self.cells.len())
    }
}

/// An access point or a router.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    /// The name of its `[[cells]]`.
    pub name: String,
    /// None for the root.
    pub parent: Option<CellIndex>,
    /// What its nodes share.
    pub air: Option<Channel>,
    /// The way to its parent.
    pub uplink: Option<Channel>,
}

/// How long a datagram takes up a channel.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Channel {
    /// The rate of its bytes.
    pub kbit_s: f64,
    /// What it costs besides.
    pub packet_us: f64,
}

/// How much time a cell's channels were asked for, also by datagrams that they dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offered {
    /// Of its air.
    pub air_us: u64,
    /// Of its uplink.
    pub uplink_us: u64,
}

/// What a partition, a cut or a dead address stopped within one subnet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vain {
    /// Which second of the drill's clock.
    pub second: u64,
    /// Such as `127.64.3.0/24`.
    pub subnet: String,
    /// How many pairs of a sender and an address.
    pub pairs: u64,
}

/// A scenario's event, naming only the nodes that it really acted on.
///
/// A fault that stops a node is written after the last event read from that process, and one that
/// starts a node before the first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// Replaces the last partition.
    Partition {
        /// Nodes on no side reach all.
        sides: Vec<Vec<Node>>,
        /// Only what a side sends to later sides is lost.
        one_way: bool,
    },
    /// The partition ends.
    Heal,
    /// These nodes hear only each other, and what they send to others is kept back.
    Hold(Vec<Node>),
    /// The earliest open hold of exactly these nodes ends.
    Release(Vec<Node>),
    /// SIGKILL.
    Kill(Vec<Node>),
    /// A kill that also drops unsynced writes.
    PowerLoss(Vec<Node>),
    /// SIGSTOP.
    Pause(Vec<Node>),
    /// SIGCONT.
    Resume(Vec<Node>),
    /// Their processes are being started.
    Start(Vec<Node>),
    /// Their disks were copied aside.
    Backup(Vec<Node>),
    /// Killed, and given the last copy of their disks. Their logs will be read from the start.
    Restore(Vec<Node>),
    /// Killed, and their disks emptied. Their logs will be read from the start.
    Wipe(Vec<Node>),
    /// Gone for good, with their disks.
    Destroy(Vec<Node>),
    /// Killed and given new addresses. A [`Fault::Start`] follows.
    Move(Vec<Node>),
    /// They walked to another cell. Those that were running still are.
    Roam {
        /// The nodes.
        nodes: Vec<Node>,
        /// Their new cell.
        to: CellIndex,
        /// Whether they got new addresses there, as they do unless the mesh is bridged.
        new_address: bool,
    },
    /// Their wall clocks are wrong from now on.
    Clock {
        /// The nodes.
        nodes: Vec<Node>,
        /// By this much.
        offset_s: f64,
    },
}

impl Fault {
    /// The nodes that it names.
    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        let sets = match self {
            Fault::Partition { sides, .. } => sides.as_slice(),
            Fault::Heal => &[],
            Fault::Hold(nodes)
            | Fault::Release(nodes)
            | Fault::Kill(nodes)
            | Fault::PowerLoss(nodes)
            | Fault::Pause(nodes)
            | Fault::Resume(nodes)
            | Fault::Start(nodes)
            | Fault::Backup(nodes)
            | Fault::Restore(nodes)
            | Fault::Wipe(nodes)
            | Fault::Destroy(nodes)
            | Fault::Move(nodes)
            | Fault::Roam { nodes, .. }
            | Fault::Clock { nodes, .. } => std::slice::from_ref(nodes),
        };
        sets.iter().flatten().copied()
    }

    /// Its name, as in a scenario file.
    pub fn name(&self) -> &'static str {
        match self {
            Fault::Partition { .. } => "partition",
            Fault::Heal => "heal",
            Fault::Hold(_) => "hold",
            Fault::Release(_) => "release",
            Fault::Kill(_) => "kill",
            Fault::PowerLoss(_) => "power_loss",
            Fault::Pause(_) => "pause",
            Fault::Resume(_) => "resume",
            Fault::Start(_) => "start",
            Fault::Backup(_) => "backup",
            Fault::Restore(_) => "restore",
            Fault::Wipe(_) => "wipe",
            Fault::Destroy(_) => "destroy",
            Fault::Move(_) => "move",
            Fault::Roam { .. } => "roam",
            Fault::Clock { .. } => "clock",
        }
    }

    /// Whether it ends the processes of its nodes.
    pub fn stops(&self) -> bool {
        use Fault::{Destroy, Kill, Move, PowerLoss, Restore, Wipe};
        matches!(self, Kill(_) | PowerLoss(_) | Restore(_) | Wipe(_) | Destroy(_) | Move(_))
    }

    /// Whether it does harm, as opposed to ending some or doing none.
    pub fn harms(&self) -> bool {
        use Fault::{Backup, Heal, Release, Resume, Start};
        !matches!(self, Heal | Release(_) | Resume(_) | Start(_) | Backup(_))
    }
}

/// A `start`, `resume`, `roam` or `set_link`. What it did follows, in a record for each node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    /// Which of those it is.
    pub event: String,
    /// Its time in the scenario.
    pub at_s: f64,
    /// The nodes that it acts on.
    pub nodes: Vec<Node>,
}
