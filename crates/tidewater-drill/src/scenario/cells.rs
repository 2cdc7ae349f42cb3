//! The `[[cells]]` tables of a scenario, and the tree that they describe.

use std::ops::Range;

use serde::Deserialize;
pub use tidewater_verdict::history::CellIndex;

use super::{NodeSet, defaults};
use crate::NodeIndex;

/// The hosts of a /24.
pub const MOST_IN_A_CELL: usize = 254;

/// Cells of one name.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cells {
    /// What `parent` and `roam` call them.
    pub name: String,
    /// How many there are.
    #[serde(default = "defaults::count")]
    pub count: usize,
    /// Dealt to them in consecutive blocks.
    #[serde(default)]
    pub nodes: NodeSet,
    /// What the nodes of one cell share.
    pub air: Option<ChannelKeys>,
    /// An earlier entry, to whose cells these are dealt.
    pub parent: Option<String>,
    /// The way from each cell to its parent.
    pub uplink: Option<ChannelKeys>,
}

/// The figures of something that carries one datagram at a time.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChannelKeys {
    /// The rate of a datagram's bytes.
    pub kbit_s: f64,
    /// What a datagram costs besides.
    #[serde(default)]
    pub packet_us: f64,
    /// What follows once it has had its turn.
    #[serde(default)]
    pub delay_ms: f64,
    /// What would wait longer for its turn is dropped.
    pub queue_ms: Option<f64>,
}

impl ChannelKeys {
    /// A plain cap on bandwidth.
    pub fn cap(kbit_s: f64, queue_ms: Option<f64>) -> ChannelKeys {
        ChannelKeys { kbit_s, packet_us: 0.0, delay_ms: 0.0, queue_ms }
    }
}

/// One access point or router.
#[derive(Clone, Debug)]
pub struct Cell {
    /// The position of its `[[cells]]`.
    pub entry: usize,
    /// None for the root.
    pub parent: Option<CellIndex>,
    /// See [`Cells::air`].
    pub air: Option<ChannelKeys>,
    /// See [`Cells::uplink`].
    pub uplink: Option<ChannelKeys>,
}

/// Every cell of a scenario. It is empty if there are none.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    /// Each comes after its parent.
    pub cells: Vec<Cell>,
    /// Where each node is until it roams.
    pub homes: Vec<CellIndex>,
    /// Each entry's name and cells.
    entries: Vec<(String, Range<CellIndex>)>,
}

impl Tree {
    /// The entries must have been validated.
    pub(super) fn grow(entries: &[Cells], nodes: NodeIndex) -> Tree {
        let mut tree = Tree::default();
        tree.homes.resize(if entries.is_empty() { 0 } else { nodes as usize }, 0);
        for (entry, keys) in entries.iter().enumerate() {
            let own = tree.cells.len()..tree.cells.len() + keys.count;
            let parents = keys.parent.as_ref().and_then(|name| tree.named(name));
            for cell in 0..keys.count {
                let parent = parents.as_ref().map(|parents| deal(cell, keys.count, parents));
                tree.cells.push(Cell { entry, parent, air: keys.air, uplink: keys.uplink });
            }
            for (position, node) in keys.nodes.iter().enumerate() {
                tree.homes[node as usize] = deal(position, keys.nodes.len(), &own);
            }
            tree.entries.push((keys.name.clone(), own));
        }
        tree
    }

    /// The cell that a name such as `ap/7` stands for.
    pub fn find(&self, name: &str) -> Option<CellIndex> {
        let (name, position) = name.rsplit_once('/').unwrap_or((name, "0"));
        self.named(name)?.nth(position.parse().ok()?)
    }

    /// The name of a cell's entry.
    pub fn name(&self, cell: CellIndex) -> &str {
        &self.entries[self.cells[cell].entry].0
    }

    /// A cell, its parent, and so on up to the root.
    pub fn ancestry(&self, cell: CellIndex) -> impl Iterator<Item = CellIndex> {
        std::iter::successors(Some(cell), |cell| self.cells[*cell].parent)
    }

    /// The cells whose uplinks lead from one cell to another, in that order.
    pub fn uplinks(&self, mut from: CellIndex, mut to: CellIndex) -> Vec<CellIndex> {
        let (mut way, mut climbed) = (Vec::new(), 0);
        while from != to {
            // The later of two cells is not above the other, so the way leaves it by its uplink.
            let is_climbing = from > to;
            let end = if is_climbing { &mut from } else { &mut to };
            way.insert(climbed, *end);
            climbed += usize::from(is_climbing);
            *end = self.cells[*end].parent.expect("only the first cell has no parent");
        }
        way
    }

    fn named(&self, name: &str) -> Option<Range<CellIndex>> {
        self.entries.iter().find(|entry| entry.0 == name).map(|entry| entry.1.clone())
    }
}

/// The cell that gets the `item`th of `items`.
fn deal(item: usize, items: usize, cells: &Range<CellIndex>) -> CellIndex {
    cells.start + item * cells.len() / items
}
