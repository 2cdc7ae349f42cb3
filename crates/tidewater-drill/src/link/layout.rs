//! What is fixed about a mesh's links before a run begins.

use std::sync::Arc;

use super::Addresses;
use crate::{
    NodeIndex,
    scenario::{Between, LinkKeys, NodeSet, Scenario, Tree},
};

/// A mesh's links, cells and addresses.
#[derive(Clone, Debug)]
pub struct Layout {
    /// How many nodes there are.
    pub nodes: NodeIndex,
    /// For the links' draws.
    pub seed: u64,
    /// The default link, until a `set_link`.
    pub link: LinkKeys,
    /// Exceptions to it.
    pub between: Vec<Between>,
    /// The cells.
    pub tree: Tree,
    /// Whether each node is told a name of its cell.
    pub labelled: bool,
    /// The nodes that are told that they are mostly asleep.
    pub sleepers: NodeSet,
    /// The numbers of the addresses.
    pub addresses: Arc<Addresses>,
}

impl Layout {
    /// A mesh with no cells, in which every pair has this link.
    pub fn flat(seed: u64, nodes: NodeIndex, link: LinkKeys) -> Layout {
        let addresses = Arc::new(Addresses::flat(seed, nodes));
        let (between, tree, sleepers) = Default::default();
        Layout { nodes, seed, link, between, tree, labelled: false, sleepers, addresses }
    }

    /// A scenario's mesh.
    pub fn of(scenario: &Scenario) -> Layout {
        let mut layout = Layout::flat(scenario.seed, scenario.nodes, scenario.link);
        (layout.between, layout.tree) = (scenario.between.clone(), scenario.tree());
        layout.labelled = scenario.labelled;
        let declared = scenario.sleepers.clone().filter(|it| !it.undeclared);
        layout.sleepers = declared.map(|it| it.nodes).unwrap_or_default();
        if scenario.is_routed() {
            let (cells, leases) = (layout.tree.cells.len(), scenario.leases());
            layout.addresses = Arc::new(Addresses::routed(scenario.seed, cells, &leases));
        }
        layout
    }
}
