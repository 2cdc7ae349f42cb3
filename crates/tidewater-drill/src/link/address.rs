//! Where the nodes appear to be.

use std::net::{Ipv4Addr, SocketAddr};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidewater_core::IpNet;

use crate::{
    NodeIndex, chance,
    scenario::{CellIndex, MOST_IN_A_CELL},
};

/// The second byte of the address that a node's process really listens on.
const PRIVATE_BLOCK: u8 = 63;
/// The public addresses are the hosts of the /24s from here to the end of the loopback network.
const FIRST_SUBNET: u32 = Ipv4Addr::new(127, 64, 0, 0).to_bits() >> 8;
const HOSTS: u32 = MOST_IN_A_CELL as u32;
/// The count of a node's addresses goes round after this many moves.
const MOST_MOVES: u32 = 128;

/// One of a node's public addresses. [`Addresses`] has the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address {
    /// Whose it is.
    pub node: NodeIndex,
    /// How many addresses the node had before it.
    pub moves: u32,
}

impl Address {
    /// Where a node is until it moves.
    pub fn first(node: NodeIndex) -> Address {
        Address { node, moves: 0 }
    }

    /// Where it is after its next move.
    pub fn moved(self) -> Address {
        Address { moves: (self.moves + 1) % MOST_MOVES, ..self }
    }

    /// Whether the node had this address before `other`. The count of moves goes round, so the
    /// shorter way round decides.
    pub(crate) fn is_before(self, other: Address) -> bool {
        (1..MOST_MOVES / 2).contains(&(other.moves.wrapping_sub(self.moves) % MOST_MOVES))
    }
}

/// The numbers of all public addresses. They are on loopback and follow from the scenario and its
/// seed, so they mean the same on every machine of a run, and say nothing of a node's own number.
#[derive(Clone, Debug)]
pub struct Addresses(Numbering);

#[derive(Clone, Debug)]
enum Numbering {
    /// One subnet. The first addresses are a shuffle of its first hosts, the second ones the same
    /// shuffle of the next hosts, and so on.
    Flat { host_of: Vec<u32>, node_at: Vec<NodeIndex> },
    /// A /24 for each cell.
    Routed { host_of: FxHashMap<Address, u32>, address_at: FxHashMap<u32, Address> },
}

impl Addresses {
    /// For a mesh with one subnet.
    pub(super) fn flat(seed: u64, nodes: NodeIndex) -> Addresses {
        let node_at = shuffled(seed, "hosts", 0, nodes as usize);
        let mut host_of = vec![0; node_at.len()];
        (0..).zip(&node_at).for_each(|(host, node)| host_of[*node as usize] = host);
        Addresses(Numbering::Flat { host_of, node_at })
    }

    /// For a routed mesh. `leases` has, in order, each node that is given an address and its cell.
    pub(super) fn routed(seed: u64, cells: usize, leases: &[(NodeIndex, CellIndex)]) -> Addresses {
        let subnets = shuffled(seed, "subnets", 0, cells);
        let hosts = |cell| shuffled(seed, "hosts", cell as u64, MOST_IN_A_CELL);
        let mut free: Vec<Vec<u32>> = (0..cells).map(hosts).collect();
        let mut latest = FxHashMap::<NodeIndex, Address>::default();
        let lease = |&(node, cell): &(NodeIndex, CellIndex)| {
            let address = latest.entry(node).and_modify(|address| *address = address.moved());
            let host = free[cell].pop().expect("a valid scenario leaves a cell enough addresses");
            (*address.or_insert(Address::first(node)), subnets[cell] * HOSTS + host)
        };
        let leased: Vec<(Address, u32)> = leases.iter().map(lease).collect();
        let address_at = leased.iter().map(|&(address, host)| (host, address)).collect();
        Addresses(Numbering::Routed { host_of: leased.into_iter().collect(), address_at })
    }

    /// Whether each cell has a subnet of its own, with routers between them.
    pub fn is_routed(&self) -> bool {
        matches!(self.0, Numbering::Routed { .. })
    }

    /// As an IP address.
    pub fn ip(&self, address: Address) -> Ipv4Addr {
        let host = match &self.0 {
            Numbering::Flat { host_of, .. } => {
                address.moves * host_of.len() as u32 + host_of[address.node as usize]
            }
            Numbering::Routed { host_of, .. } => host_of[&address],
        };
        Ipv4Addr::from_bits(((FIRST_SUBNET + host / HOSTS) << 8) + 1 + host % HOSTS)
    }

    /// The subnet that it is in.
    pub fn subnet(&self, address: Address) -> IpNet {
        let prefix = if self.is_routed() { 24 } else { 8 };
        IpNet::new_assert(self.ip(address).into(), prefix).trunc()
    }

    /// As a socket address.
    pub fn socket(&self, address: Address, port: u16) -> SocketAddr {
        (self.ip(address), port).into()
    }

    /// The inverse of [`Addresses::ip`].
    pub fn find(&self, ip: Ipv4Addr) -> Option<Address> {
        let subnet = (ip.to_bits() >> 8).checked_sub(FIRST_SUBNET).filter(|_| ip.is_loopback())?;
        let host = (ip.to_bits() & 0xff).checked_sub(1).filter(|host| *host < HOSTS)?;
        let host = subnet * HOSTS + host;
        match &self.0 {
            Numbering::Flat { node_at, .. } => {
                let moves =
                    Some(host / node_at.len() as u32).filter(|moves| *moves < MOST_MOVES)?;
                Some(Address { node: node_at[host as usize % node_at.len()], moves })
            }
            Numbering::Routed { address_at, .. } => address_at.get(&host).copied(),
        }
    }
}

fn shuffled(seed: u64, purpose: &str, index: u64, count: usize) -> Vec<u32> {
    let mut numbers: Vec<u32> = (0..count as u32).collect();
    chance::stream(seed, purpose, index).shuffle(&mut numbers);
    numbers
}

/// Where a node's process really listens. Only the relay sends there.
pub(crate) fn private_ip(node: NodeIndex) -> Ipv4Addr {
    let [_, _, high, low] = node.to_be_bytes();
    Ipv4Addr::new(127, PRIVATE_BLOCK, high, low)
}

/// The inverse of [`private_ip`].
pub(crate) fn private_node(ip: Ipv4Addr) -> Option<NodeIndex> {
    let [127, PRIVATE_BLOCK, high, low] = ip.octets() else { return None };
    Some(NodeIndex::from_be_bytes([0, 0, high, low]))
}
