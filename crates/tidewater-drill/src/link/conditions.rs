//! What the mesh does, at this moment, to traffic between any two nodes.

use std::collections::VecDeque;

use tidewater_core::{IpNet, SiteLabel, Surroundings};

use super::{Address, ChannelId, Layout};
use crate::{
    NodeIndex, chance,
    scenario::{Between, CellIndex, ChannelKeys, LinkKeys, NodeSet},
    time::{self, Micros},
};

/// What Linux gives a datagram that it sends.
const FIRST_TTL: usize = 64;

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
    /// Replaces the exceptions to the default link, which must add no pipe and no shorter delay.
    Rewire(Vec<Between>),
    /// These nodes are in this cell from now on.
    Roam(NodeSet, CellIndex),
}

/// The state of all links.
#[derive(Clone, Debug)]
pub(crate) struct Conditions {
    /// During set-up, links have their delay and nothing else.
    clean: bool,
    link: LinkKeys,
    layout: Layout,
    /// With cells, where each node is.
    places: Vec<CellIndex>,
    sides: Vec<NodeSet>,
    one_way: bool,
    holds: Vec<NodeSet>,
}

/// What a node's device would read of its place.
#[derive(Clone, Debug)]
pub struct Place {
    /// That of its address.
    pub subnet: IpNet,
    /// A name of its cell, which says nothing of where in the tree that is.
    pub site: Option<String>,
    /// Whether it is mostly asleep.
    pub sleeps: bool,
}

impl From<Place> for Surroundings {
    fn from(Place { subnet, site, .. }: Place) -> Surroundings {
        Surroundings { subnets: vec![subnet], site: site.map(|it| SiteLabel::of(it.as_bytes())) }
    }
}

/// The way from one node to another.
#[derive(Default)]
pub(super) struct Path {
    pub keys: LinkKeys,
    pub channels: VecDeque<ChannelId>,
    pub cut: bool,
}

impl Conditions {
    /// The links are clean until [`LinkFault::EndSetUp`].
    pub fn new(layout: Layout) -> Conditions {
        Conditions {
            clean: true,
            link: layout.link,
            places: layout.tree.homes.clone(),
            layout,
            sides: vec![],
            one_way: false,
            holds: vec![],
        }
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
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
            LinkFault::Rewire(between) => self.layout.between.clone_from(between),
            LinkFault::Roam(nodes, to) => {
                nodes.iter().for_each(|node| self.places[node as usize] = *to)
            }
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
        let exceptions = self.layout.between.iter().filter_map(|entry| entry.delay_ms);
        transit(exceptions.fold(self.link.delay_ms.unwrap_or(0.0), f64::min))
    }

    /// The TTL with which a datagram arrives.
    pub fn ttl(&self, from: NodeIndex, to: NodeIndex) -> u8 {
        let cells = self.cells(from, to).filter(|_| self.layout.addresses.is_routed());
        let routers = cells.map_or(0, |(from, to)| self.layout.tree.uplinks(from, to).len());
        FIRST_TTL.saturating_sub(routers).max(1) as u8
    }

    /// What the node with this address is told of its place.
    pub fn place(&self, address: Address) -> Place {
        let name = |cell| chance::stream(self.layout.seed, "site", cell as u64).u64(..);
        let cell = self.places.get(address.node as usize).filter(|_| self.layout.labelled);
        let site = cell.map(|&cell| format!("{:016x}", name(cell)));
        let sleeps = self.layout.sleepers.contains(address.node);
        let subnet = self.layout.addresses.subnet(address);
        Place { subnet, site, sleeps }
    }

    /// The cap on what one node sends, and on what it receives.
    pub(super) fn node_cap(&self) -> Option<ChannelKeys> {
        let kbit_s = self.link.node_kbit_s.filter(|_| !self.clean)?;
        Some(ChannelKeys::cap(kbit_s, self.link.queue_ms))
    }

    pub(super) fn path(&self, from: NodeIndex, to: NodeIndex) -> Path {
        let (mut path, mut pipe) = (Path { keys: self.link, ..Path::default() }, None);
        for (position, entry) in self.layout.between.iter().enumerate() {
            let from_a = entry.a.contains(from) && entry.b.contains(to);
            if from_a || (entry.b.contains(from) && entry.a.contains(to)) {
                path.keys = entry.keys().over(path.keys);
                path.cut = entry.cut.unwrap_or(path.cut);
                if entry.shared_kbit_s.is_some() {
                    pipe = Some(ChannelId::Pipe { entry: position, from_b: !from_a });
                }
            }
        }
        let cells = self.cells(from, to);
        let uplinks = cells.map(|(from, to)| self.layout.tree.uplinks(from, to));
        let way = (cells.map(|(from, _)| ChannelId::Air(from)).into_iter())
            .chain(uplinks.into_iter().flatten().map(ChannelId::Uplink))
            .chain(pipe)
            .chain(cells.map(|(_, to)| ChannelId::Air(to)));
        if self.clean {
            let channels_ms: f64 = way.filter_map(|id| self.delay_ms(id)).sum();
            let delay_ms = Some(path.keys.delay_ms.unwrap_or(0.0) + channels_ms);
            let keys = LinkKeys { delay_ms, jitter_ms: path.keys.jitter_ms, ..LinkKeys::default() };
            return Path { keys, ..Path::default() };
        }
        path.channels = way.filter(|id| self.delay_ms(*id).is_some()).collect();
        path
    }

    /// What a node's datagrams take before anything can cut them off.
    pub(super) fn air_of(&self, node: NodeIndex) -> Option<ChannelId> {
        let air = ChannelId::Air(*self.places.get(node as usize)?);
        self.delay_ms(air).and(Some(air))
    }

    fn cells(&self, from: NodeIndex, to: NodeIndex) -> Option<(CellIndex, CellIndex)> {
        Some((*self.places.get(from as usize)?, *self.places.get(to as usize)?))
    }

    /// None for a channel that the scenario leaves out, and so is perfect.
    fn delay_ms(&self, channel: ChannelId) -> Option<f64> {
        let cells = &self.layout.tree.cells;
        match channel {
            ChannelId::Pipe { .. } => Some(0.0),
            ChannelId::Air(cell) => cells[cell].air.map(|keys| keys.delay_ms),
            ChannelId::Uplink(cell) => cells[cell].uplink.map(|keys| keys.delay_ms),
        }
    }

    /// Whether a hold keeps back what `from` sends to `to`.
    pub(super) fn keeps_back(&self, from: NodeIndex, to: NodeIndex) -> bool {
        self.holds.iter().any(|hold| hold.contains(from) && !hold.contains(to))
    }

    /// Whether the partition, or a hold around `to`, loses what `from` sends to it.
    pub(super) fn blocks(&self, from: NodeIndex, to: NodeIndex) -> bool {
        self.parts(from, to)
            || self.holds.iter().any(|hold| hold.contains(to) && !hold.contains(from))
    }

    /// Whether the partition does.
    pub(super) fn parts(&self, from: NodeIndex, to: NodeIndex) -> bool {
        let side = |node| self.sides.iter().position(|side| side.contains(node));
        match (side(from), side(to)) {
            (Some(from), Some(to)) => from < to || (from > to && !self.one_way),
            _ => false,
        }
    }
}

/// Even a perfect link takes one tick, so that an effect always comes after its cause.
pub(super) fn transit(delay_ms: f64) -> Micros {
    time::from_millis(delay_ms).max(1)
}
