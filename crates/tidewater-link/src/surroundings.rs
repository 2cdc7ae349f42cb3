//! What a device can read of its place, without measuring anything.
//!
//! None of it is proved. It may cost time if it is wrong, so only the network uses it.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

pub use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::codec;

/// How a datagram came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// Its source.
    pub from: SocketAddr,
    /// What was left of its TTL or hop limit, if the system says.
    pub ttl: Option<u8>,
    /// How long it lay in the socket, by the kernel's stamp. That is no part of a round trip.
    pub waited: Duration,
}

impl Arrival {
    /// Through how many routers it has come. Systems begin at 64, 128 or 255.
    pub fn routers(&self) -> Option<u8> {
        self.ttl.map(|ttl| if ttl > 128 { 255 - ttl } else { (128 - ttl) % 64 })
    }
}

impl From<SocketAddr> for Arrival {
    fn from(from: SocketAddr) -> Arrival {
        Arrival { from, ttl: None, waited: Duration::ZERO }
    }
}

/// Where a device is plugged in.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Surroundings {
    /// The subnets of its own addresses, as far as it knows them. A bridged one may hold thin links.
    pub subnets: Vec<IpNet>,
    /// Its site, or else its access point.
    pub site: Option<SiteLabel>,
}

impl Surroundings {
    /// Whether no router lies on the way to an address. None if no subnet of its family is known.
    pub fn is_on_link(&self, ip: IpAddr) -> Option<bool> {
        let own = self.subnets.iter().filter(|it| it.addr().is_ipv4() == ip.is_ipv4());
        own.map(|subnet| subnet.contains(&ip)).reduce(|one, other| one || other)
    }
}

/// No thin link lies between devices with the same label. One may or may not between others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteLabel(pub [u8; 4]);

impl SiteLabel {
    /// The label for a site's name, or an access point's address.
    pub fn of(name: &[u8]) -> SiteLabel {
        SiteLabel(codec::hash("site", &name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routers_are_counted_from_the_ttl_that_the_sender_began_with() {
        let bare = Arrival::from(SocketAddr::from(([10, 0, 0, 1], 1)));
        let routers = [64, 61, 128, 126, 255, 254].map(|it| Arrival { ttl: Some(it), ..bare });
        assert_eq!(routers.map(|it| it.routers().unwrap()), [0, 3, 0, 2, 0, 1]);
        assert_eq!(bare.routers(), None);
    }

    #[test]
    fn an_address_is_on_the_link_by_the_netmasks_of_its_own_family() {
        let subnets = ["10.1.0.0/16", "192.168.4.0/24"].map(|it| it.parse().unwrap()).into();
        let own = Surroundings { subnets, site: None };
        let others = ["10.1.200.3", "192.168.4.9", "10.2.0.1", "fd00::1"];
        let found = others.map(|it| own.is_on_link(it.parse().unwrap()));
        assert_eq!(found, [Some(true), Some(true), Some(false), None]);
    }
}
