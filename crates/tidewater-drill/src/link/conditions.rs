//! What the mesh does, at this moment, to traffic between any two nodes.

use serde::{Deserialize, Serialize};

use crate::{
    NodeIndex,
    scenario::{Between, LinkKeys, NodeSet},
    time::{self, Micros},
};

/// A change to the links.
#[derive(Clone, Debug)]
pub enum LinkFault {
    /// The set-up is over: the links are no longer clean.
    EndSetUp,
    /// Replaces the last partition.
    Partition {
        /// They can't reach each other. Nodes on no side reach all.
        sides: Vec<NodeSet>,
        /// Only what a side sends to later sides is lost.
        one_way: bool,
    },
    /// Ends the partition.
    Heal,
    /// Keeps back what these nodes send out of the set, and lets nothing in.
    Hold(NodeSet),
    /// Ends one hold of this set.
    Release(NodeSet),
    /// Changes these figures of the default link.
    SetLink(LinkKeys),
}

/// The state of all links.
#[derive(Clone, Debug)]
pub(crate) struct Conditions {
    /// During set-up, links have their delay and nothing else.
    clean: bool,
    link: LinkKeys,
    between: Vec<Between>,
    sides: Vec<NodeSet>,
    one_way: bool,
    holds: Vec<NodeSet>,
}

/// The way from one node to another.
#[derive(Default)]
pub(super) struct Path {
    pub keys: LinkKeys,
    pub pipe: Option<PipeId>,
    pub cut: bool,
}

/// One direction of a shared pipe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PipeId {
    /// The position of its `[[between]]`.
    pub entry: usize,
    pub from_b: bool,
}

impl Conditions {
    /// The links are clean until [`LinkFault::EndSetUp`].
    pub fn new(link: LinkKeys, between: &[Between]) -> Conditions {
        let between = between.to_vec();
        Conditions { clean: true, link, between, sides: vec![], one_way: false, holds: vec![] }
    }

    pub fn apply(&mut self, fault: &LinkFault) {
        match fault {
            LinkFault::EndSetUp => self.clean = false,
            LinkFault::Partition { sides, one_way } => {
                (self.sides, self.one_way) = (sides.clone(), *one_way);
            }
            LinkFault::Heal => self.sides.clear(),
            LinkFault::Hold(nodes) => self.holds.push(nodes.clone()),
            LinkFault::Release(nodes) => {
                if let Some(position) = self.holds.iter().position(|hold| hold == nodes) {
                    self.holds.remove(position);
                }
            }
            LinkFault::SetLink(keys) => self.link = keys.over(self.link),
        }
    }

    /// What ends the partition and every hold.
    pub fn remedies(&self) -> Vec<LinkFault> {
        let heal = (!self.sides.is_empty()).then_some(LinkFault::Heal);
        heal.into_iter().chain(self.holds.iter().cloned().map(LinkFault::Release)).collect()
    }

    pub fn default_link(&self) -> &LinkKeys {
        &self.link
    }

    /// No datagram arrives sooner than this after it was sent.
    pub fn least_delay(&self) -> Micros {
        let exceptions = self.between.iter().filter_map(|entry| entry.delay_ms);
        transit(exceptions.fold(self.link.delay_ms.unwrap_or(0.0), f64::min))
    }

    pub(super) fn node_kbit_s(&self) -> Option<f64> {
        self.link.node_kbit_s.filter(|_| !self.clean)
    }

    pub(super) fn path(&self, from: NodeIndex, to: NodeIndex) -> Path {
        let mut path = Path { keys: self.link, ..Path::default() };
        for (position, entry) in self.between.iter().enumerate() {
            let from_a = entry.a.contains(from) && entry.b.contains(to);
            if from_a || (entry.b.contains(from) && entry.a.contains(to)) {
                path.keys = entry.keys().over(path.keys);
                path.cut = entry.cut.unwrap_or(path.cut);
                if entry.shared_kbit_s.is_some() {
                    path.pipe = Some(PipeId { entry: position, from_b: !from_a });
                }
            }
        }
        if self.clean {
            let LinkKeys { delay_ms, jitter_ms, .. } = path.keys;
            let keys = LinkKeys { delay_ms, jitter_ms, ..LinkKeys::default() };
            return Path { keys, ..Path::default() };
        }
        path
    }

    /// Whether a hold keeps back what `from` sends to `to`.
    pub(super) fn keeps_back(&self, from: NodeIndex, to: NodeIndex) -> bool {
        self.holds.iter().any(|hold| hold.contains(from) && !hold.contains(to))
    }

    /// Whether the partition, or a hold around `to`, loses what `from` sends to it.
    pub(super) fn blocks(&self, from: NodeIndex, to: NodeIndex) -> bool {
        let side = |node| self.sides.iter().position(|side| side.contains(node));
        let split = match (side(from), side(to)) {
            (Some(from), Some(to)) => from < to || (from > to && !self.one_way),
            _ => false,
        };
        split || self.holds.iter().any(|hold| hold.contains(to) && !hold.contains(from))
    }
}

/// Even a perfect link takes one tick, so that an effect always comes after its cause.
pub(super) fn transit(delay_ms: f64) -> Micros {
    time::from_seconds(delay_ms / 1e3).max(1)
}
