//! Scenario files, as scenarios/FORMAT.md describes them.

mod cells;
mod event;
mod node_set;
mod validate;

use std::{fs, io, path::Path, str::FromStr};

pub use cells::{Cell, CellIndex, Cells, ChannelKeys, MOST_IN_A_CELL, Tree};
pub use event::{Action, Event, NodeFault, Targets};
pub use node_set::{NodeSet, ParseNodeSetError};
use serde::Deserialize;

use crate::{NodeIndex, time};

/// Why a scenario file is unusable.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file can't be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It isn't TOML, or a key is unknown, missing or of the wrong type.
    #[error(transparent)]
    Toml(#[from] toml::de::Error),
    /// A value makes no sense.
    #[error("{0}")]
    Invalid(String),
}

/// What the responders do, and what the mesh does to them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// For the report.
    #[serde(default)]
    pub name: String,
    /// Decides everything that is drawn.
    #[serde(default)]
    pub seed: u64,
    /// How many nodes there are.
    pub nodes: NodeIndex,
    /// How long the load lasts.
    pub duration_s: f64,
    /// How long the drain may last.
    #[serde(default = "defaults::drain_s")]
    pub drain_s: f64,
    /// How long the drain lasts even if nothing is owed. It may be more than `drain_s`.
    #[serde(default)]
    pub min_drain_s: f64,
    /// How long a user takes to let stay someone whose removal is in question.
    #[serde(default)]
    pub hesitation_s: f64,
    /// In the simulator, each node's share of a server's core. With none, work takes no time.
    pub cpu_share: Option<f64>,
    /// In the simulator, what a disk's sync takes.
    pub sync_ms: Option<f64>,
    /// In the simulator, how many updates lie between two summaries of a ledger.
    pub summary_period: Option<usize>,
    /// Whether all cells are one subnet, with no routers between them.
    #[serde(default)]
    pub bridged: bool,
    /// Whether each node is told a name of its cell.
    #[serde(default)]
    pub labelled: bool,
    /// The link between every pair of nodes.
    #[serde(default)]
    pub link: LinkKeys,
    /// Exceptions to it. Later entries win, key by key.
    #[serde(default)]
    pub between: Vec<Between>,
    /// The access points, and the backbone above them.
    #[serde(default)]
    pub cells: Vec<Cells>,
    /// The groups that are formed at set-up.
    #[serde(default)]
    pub groups: Vec<Groups>,
    /// The steady load.
    #[serde(default)]
    pub load: Load,
    /// The nodes that are mostly asleep.
    pub sleepers: Option<Sleepers>,
    /// What else happens.
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
}

/// Nodes that are paused and resumed throughout the load, as phones are.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sleepers {
    /// Which.
    pub nodes: NodeSet,
    /// How long each is awake at a time: from half of this to half as much again.
    pub awake_s: f64,
    /// And asleep, likewise.
    pub asleep_s: f64,
    /// Whether they are started like any others, without `--sleeps`.
    #[serde(default)]
    pub undeclared: bool,
}

/// A link's figures. One that is left out is perfect, or in a `set_link` stays as it was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkKeys {
    /// One way.
    pub delay_ms: Option<f64>,
    /// A uniform extra of up to this much for each datagram.
    pub jitter_ms: Option<f64>,
    /// The share of datagrams lost.
    pub loss: Option<f64>,
    /// The mean length of a run of losses between one pair.
    pub loss_burst: Option<f64>,
    /// The share of datagrams that arrive twice.
    pub duplicate: Option<f64>,
    /// The share of datagrams that arrive with flipped bits.
    pub corrupt: Option<f64>,
    /// The cap on what one node sends, and on what it receives.
    pub node_kbit_s: Option<f64>,
    /// What would wait longer for that cap is dropped.
    pub queue_ms: Option<f64>,
    /// Larger UDP payloads are dropped.
    pub mtu: Option<usize>,
}

impl LinkKeys {
    /// These figures, with `base`'s wherever one is left out.
    pub fn over(self, base: LinkKeys) -> LinkKeys {
        LinkKeys {
            delay_ms: self.delay_ms.or(base.delay_ms),
            jitter_ms: self.jitter_ms.or(base.jitter_ms),
            loss: self.loss.or(base.loss),
            loss_burst: self.loss_burst.or(base.loss_burst),
            duplicate: self.duplicate.or(base.duplicate),
            corrupt: self.corrupt.or(base.corrupt),
            node_kbit_s: self.node_kbit_s.or(base.node_kbit_s),
            queue_ms: self.queue_ms.or(base.queue_ms),
            mtu: self.mtu.or(base.mtu),
        }
    }
}

/// The link between two sets of nodes, both ways.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)] // The figures mean what they do in `LinkKeys`.
pub struct Between {
    pub a: NodeSet,
    pub b: NodeSet,
    pub delay_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub loss: Option<f64>,
    pub loss_burst: Option<f64>,
    pub duplicate: Option<f64>,
    pub corrupt: Option<f64>,
    /// One pipe each way, shared by all of that traffic. If the sets are the same, one for all.
    pub shared_kbit_s: Option<f64>,
    /// What would wait longer for that pipe is dropped.
    pub queue_ms: Option<f64>,
    /// These never reach each other directly.
    pub cut: Option<bool>,
}

impl Between {
    /// The figures that it overrides.
    pub fn keys(&self) -> LinkKeys {
        let Between { delay_ms, jitter_ms, loss, loss_burst, duplicate, corrupt, .. } = *self;
        let per_node = LinkKeys::default();
        LinkKeys { delay_ms, jitter_ms, loss, loss_burst, duplicate, corrupt, ..per_node }
    }
}

/// Groups of one name.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Groups {
    /// What events call them.
    pub name: String,
    /// How many there are.
    #[serde(default = "defaults::count")]
    pub count: usize,
    /// Their sizes are drawn with probability proportional to `size^-size_skew`.
    pub size: Span,
    /// See `size`.
    #[serde(default = "defaults::size_skew")]
    pub size_skew: f64,
    /// Where the first members are drawn from; by default all nodes.
    pub from: Option<NodeSet>,
    /// With cells, the share of the first members who are drawn from around the founder.
    #[serde(default)]
    pub local: f64,
}

/// The Poisson arrivals of messages and updates.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Load {
    /// The mean over the nodes that are in a group.
    pub messages_per_node_per_min: f64,
    /// The Zipf exponent over nodes.
    pub sender_skew: f64,
    /// The Zipf exponent over a sender's groups, largest first.
    pub group_skew: f64,
    /// Drawn log-uniformly.
    pub message_bytes: Span,
    /// The rate of updates.
    pub updates_per_group_per_hour: f64,
    /// Their kinds.
    pub update_mix: Mix,
    /// Whether each group's joins and removals take turns. Drawn freely, its size wanders.
    pub keeps_size: bool,
}

impl Default for Load {
    fn default() -> Load {
        Load {
            messages_per_node_per_min: 0.0,
            sender_skew: 0.0,
            group_skew: 0.0,
            message_bytes: Span { min: 20, max: 400 },
            updates_per_group_per_hour: 0.0,
            update_mix: Mix { join: 1.0, remove: 1.0, refresh: 1.0 },
            keeps_size: false,
        }
    }
}

/// The weights of the kinds of update. One that is left out is 0.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
#[allow(missing_docs)]
pub struct Mix {
    pub join: f64,
    pub remove: f64,
    pub refresh: f64,
}

/// A number, or `[min, max]`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(from = "SpanForm")]
pub struct Span {
    /// The least.
    pub min: usize,
    /// The most, inclusive.
    pub max: usize,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a whole number, or [min, max]")]
enum SpanForm {
    One(usize),
    Two([usize; 2]),
}

impl From<SpanForm> for Span {
    fn from(form: SpanForm) -> Span {
        match form {
            SpanForm::One(only) => Span { min: only, max: only },
            SpanForm::Two([min, max]) => Span { min, max },
        }
    }
}

mod defaults {
    pub fn drain_s() -> f64 {
        60.0
    }

    pub fn count() -> usize {
        1
    }

    pub fn size_skew() -> f64 {
        2.0
    }
}

impl Scenario {
    /// Reads and checks a scenario file.
    pub fn read(path: &Path) -> Result<Scenario, ScenarioError> {
        fs::read_to_string(path)?.parse()
    }

    /// Every node.
    pub fn all_nodes(&self) -> NodeSet {
        (0..self.nodes).into()
    }

    /// Every cell.
    pub fn tree(&self) -> Tree {
        Tree::grow(&self.cells, self.nodes)
    }

    /// Whether each cell has a subnet of its own.
    pub fn is_routed(&self) -> bool {
        !self.cells.is_empty() && !self.bridged
    }

    /// With cells: each time that a node may be given an address, and in which cell, in order.
    pub(crate) fn leases(&self) -> Vec<(NodeIndex, CellIndex)> {
        let tree = self.tree();
        let mut places = tree.homes.clone();
        let mut leases: Vec<_> = (0..).zip(tree.homes.iter().copied()).collect();
        let mut events: Vec<&Event> = self.events.iter().collect();
        events.sort_by_key(|event| time::from_seconds(event.at_s));
        for event in events {
            let (nodes, to) = match &event.action {
                Action::Move(Targets { nodes }) if !places.is_empty() => (nodes, None),
                Action::Roam { nodes, to } => (nodes, tree.find(to)),
                _ => continue,
            };
            for node in nodes.iter() {
                let place = &mut places[node as usize];
                *place = to.unwrap_or(*place);
                leases.push((node, *place));
            }
        }
        leases
    }
}

impl FromStr for Scenario {
    type Err = ScenarioError;

    fn from_str(text: &str) -> Result<Scenario, ScenarioError> {
        let scenario = toml::from_str(text)?;
        validate::scenario(&scenario).map_err(ScenarioError::Invalid)?;
        Ok(scenario)
    }
}
