//! Where the nodes appear to be.

use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::NodeIndex;

/// The second byte of the address that a node's process really listens on.
const PRIVATE_BLOCK: u8 = 63;
/// The second byte of a node's first public address. Each move takes the next.
const FIRST_PUBLIC_BLOCK: u8 = 64;
const PUBLIC_BLOCKS: u8 = 128;

/// A node's public address. All are on loopback and follow from the node's number, so they mean
/// the same on every machine of a run, and no table has to be shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// Whose it is.
    pub node: NodeIndex,
    /// How often the node had moved when it got this address.
    pub moves: u8,
}

impl Address {
    /// Where a node is until it moves.
    pub fn first(node: NodeIndex) -> Address {
        Address { node, moves: 0 }
    }

    /// Where it is after its next move.
    pub fn moved(self) -> Address {
        Address { moves: (self.moves + 1) % PUBLIC_BLOCKS, ..self }
    }

    /// Whether the node had this address before `other`. The count of moves goes round, so the
    /// shorter way round decides.
    pub(crate) fn is_before(self, other: Address) -> bool {
        (1..PUBLIC_BLOCKS / 2).contains(&(other.moves.wrapping_sub(self.moves) % PUBLIC_BLOCKS))
    }

    /// As an IP address.
    pub fn ip(self) -> Ipv4Addr {
        in_block(FIRST_PUBLIC_BLOCK + self.moves, self.node)
    }

    /// As a socket address.
    pub fn socket(self, port: u16) -> SocketAddr {
        (self.ip(), port).into()
    }

    /// The inverse of [`Address::ip`].
    pub fn from_ip(ip: Ipv4Addr) -> Option<Address> {
        let (block, node) = split(ip)?;
        let moves = block.checked_sub(FIRST_PUBLIC_BLOCK).filter(|moves| *moves < PUBLIC_BLOCKS)?;
        Some(Address { node, moves })
    }
}

/// Where a node's process really listens. Only the relay sends there.
pub(crate) fn private_ip(node: NodeIndex) -> Ipv4Addr {
    in_block(PRIVATE_BLOCK, node)
}

/// The inverse of [`private_ip`].
pub(crate) fn private_node(ip: Ipv4Addr) -> Option<NodeIndex> {
    split(ip).and_then(|(block, node)| (block == PRIVATE_BLOCK).then_some(node))
}

fn in_block(block: u8, node: NodeIndex) -> Ipv4Addr {
    let [_, _, high, low] = node.to_be_bytes();
    Ipv4Addr::new(127, block, high, low)
}

fn split(ip: Ipv4Addr) -> Option<(u8, NodeIndex)> {
    let [_, block, high, low] = ip.octets();
    ip.is_loopback().then_some((block, NodeIndex::from_be_bytes([0, 0, high, low])))
}
