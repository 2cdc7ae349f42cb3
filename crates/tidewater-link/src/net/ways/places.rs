//! Which peers share a way, and so a window and a brake.

use std::net::SocketAddr;

use crate::{ids::Subnet, net::Hop, surroundings::Surroundings};

/// Those who lie behind the same links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// This node's own.
    #[default]
    Home,
    /// Those to whom a group's survey has given this label, on a mesh without routers.
    Label(u16),
    /// A subnet of a routed mesh.
    Subnet(u64),
    /// Those who are said to be at home, and answer more slowly than the rest there.
    Astray,
    /// One peer who is reached through relays. No two such ways are alike.
    Relayed(Hop),
    /// All whom no ledger or card names. They must not be able to feign a jam.
    Strangers,
}

impl Place {
    /// One of which nothing is known but what holds for all.
    pub const ANYWHERE: Place = Place::Subnet(u64::MAX);

    /// Whether it is known to lie behind other links.
    pub fn is_elsewhere(self) -> bool {
        matches!(self, Place::Label(_) | Place::Subnet(_))
    }

    /// Whether its answers tell of the way out of this node's own.
    pub(super) fn is_abroad(self) -> bool {
        !matches!(self, Place::Home | Place::Relayed(_) | Place::Strangers)
    }
}

/// A label, and the size of the group that gave it.
#[derive(Clone, Copy, Default)]
pub struct Label {
    /// None for someone at home.
    pub name: Option<u16>,
    pub group_size: usize,
}

impl Label {
    /// A larger group has seen more of the mesh.
    pub fn yields_to(self, new: Label) -> bool {
        self.group_size <= new.group_size * 5 / 4
    }
}

#[derive(Default)]
pub struct Places {
    pub surroundings: Surroundings,
    /// Those that this node is on.
    subnets: Vec<Subnet>,
    /// Whether any datagram has come through a router, and any from another subnet through none.
    pub is_routed: bool,
    is_bridged: bool,
}

impl Places {
    /// Says whether that is a move.
    pub fn set_home(&mut self, addresses: &[SocketAddr]) -> bool {
        let subnets = addresses.iter().map(|&it| Subnet::of(it)).collect();
        std::mem::replace(&mut self.subnets, subnets) != self.subnets && !self.is_bridged
    }

    /// What lies beyond the netmask is another place. With no netmask, another /24 is, until one is
    /// seen to have no router before it. Within a subnet, only a label parts two places.
    pub fn of(&self, address: SocketAddr, label: Label) -> Place {
        let subnet = Subnet::of(address);
        let is_on_link = self.surroundings.is_on_link(address.ip().to_canonical());
        // Some meshes route within one netmask.
        match is_on_link
            .filter(|_| !self.is_routed)
            .unwrap_or(self.is_bridged || self.is_own(subnet))
        {
            false => Place::Subnet(subnet.0),
            true if self.is_routed => Place::Home,
            true => label.name.map_or(Place::Home, Place::Label),
        }
    }

    /// A peer's datagram has passed so many routers. Says whether that changes anyone's place.
    pub fn on_heard(&mut self, from: SocketAddr, routers: u8) -> bool {
        let is_routed = self.is_routed || routers > 0;
        let is_bridged = !is_routed && (self.is_bridged || !self.is_own(Subnet::of(from)));
        let is_news = (is_routed, is_bridged) != (self.is_routed, self.is_bridged);
        (self.is_routed, self.is_bridged) = (is_routed, is_bridged);
        is_news
    }

    fn is_own(&self, subnet: Subnet) -> bool {
        self.subnets.is_empty() || self.subnets.contains(&subnet)
    }
}
