//! What passes on the WebSocket between a node in a browser and the gate that lends it a UDP port.
//!
//! A binary frame is a [`Datagram`]. A text frame is the JSON of a [`ToGuest`] or a [`ToGate`].
//! Either side passes over a text that it can't read, since the other may be a later release.

use std::{
    net::{IpAddr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_core::{IpNet, Node, Now, SiteLabel, Surroundings, identity::Card};

/// Each side sends a `beat` this often, and hangs up when the other has missed three.
pub const HEARTBEAT: Duration = Duration::from_secs(4);

/// A datagram on its way through a gate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Datagram<'a> {
    /// Whom it is for, or from.
    pub peer: SocketAddr,
    /// What was left of its TTL when it reached the gate, if that is known.
    pub ttl: Option<u8>,
    /// Its payload.
    pub bytes: &'a [u8],
}

impl Datagram<'_> {
    /// The address as IPv6, the port, the TTL or 0, and the payload.
    pub fn to_frame(self) -> Vec<u8> {
        let ip = match self.peer.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let (port, ttl) = (self.peer.port().to_be_bytes(), self.ttl.unwrap_or(0));
        [&ip.octets()[..], &port, &[ttl], self.bytes].concat()
    }

    /// None if the frame is too short.
    pub fn from_frame(frame: &[u8]) -> Option<Datagram<'_>> {
        let (&ip, rest) = frame.split_first_chunk::<16>()?;
        let (&[high, low, ttl], bytes) = rest.split_first_chunk()?;
        let ip = Ipv6Addr::from(ip).to_canonical();
        let peer = SocketAddr::new(ip, u16::from_be_bytes([high, low]));
        Some(Datagram { peer, ttl: (ttl > 0).then_some(ttl), bytes })
    }
}

/// What a gate says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ToGuest {
    /// It follows the first `Clock`, and comes again whenever it changes.
    Lease(Lease),
    /// Some of those near the gate. Each is told of again when they change, and before their time is up.
    Heard(Vec<Heard>),
    /// The line is still there.
    Beat,
    /// It comes first. A browser's steady clock may stop in a sleep, and this one does not.
    Clock {
        /// Differs at each start of the gate's node.
        run: u32,
        /// The time since then.
        steady_s: u64,
    },
    /// The card of the gate's own node, which holds mail.
    Carrier(String),
}

impl ToGuest {
    /// Tells the guest's node. A gate can forge no card, so the worst that it can do by this is to cost time.
    pub fn apply(&self, node: &mut Node, now: Now) {
        match self {
            ToGuest::Lease(Lease { addresses, subnets, site, label }) => {
                node.set_site(site.clone());
                node.set_surroundings(now, Surroundings { subnets: subnets.clone(), site: *label });
                node.set_addresses(now, addresses);
            }
            ToGuest::Heard(all) => {
                for Heard { card, from, .. } in all.iter().filter(|it| it.life_s > 0) {
                    if let Ok(card) = Card::from_text(card) {
                        node.on_nearby(now, &card, *from);
                    }
                }
            }
            ToGuest::Carrier(card) => _ = node.meet_carrier(now, card),
            ToGuest::Beat | ToGuest::Clock { .. } => {}
        }
    }
}

/// The port that a guest has, and the place that it is in.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Lease {
    /// For its card, likeliest first.
    pub addresses: Vec<SocketAddr>,
    /// The gate's subnets.
    pub subnets: Vec<IpNet>,
    /// The name of the gate's site.
    pub site: Option<String>,
    /// The label of that, or else of the gate's access point.
    pub label: Option<SiteLabel>,
}

/// Someone near the gate: its own node, another guest, or a node on one of its links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    /// Their card, which the guest checks for itself.
    pub card: String,
    /// Where their node listens.
    pub from: SocketAddr,
    /// How long to list them. With 0 they have gone.
    pub life_s: u16,
}

/// What a guest says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ToGate {
    /// After each lease, and whenever either part changes.
    Card {
        /// The guest's card. The gate's own node is told of it, so that its bag is offered.
        card: String,
        /// Whether those nearby may be shown it too.
        is_findable: bool,
    },
    /// The line is still there.
    Beat,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_of_either_family_comes_out_of_its_frame_as_it_went_in() {
        for (peer, ttl) in [("10.4.7.21:4747", Some(61)), ("[fd00::7]:258", None)] {
            let datagram = Datagram { peer: peer.parse().unwrap(), ttl, bytes: b"sealed" };
            let frame = datagram.to_frame();
            assert_eq!(Datagram::from_frame(&frame), Some(datagram));
            assert_eq!(Datagram::from_frame(&frame[..18]), None);
        }
    }
}
