//! Follows the machine's network interfaces, so that the node's card says where it is now.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::{Arc, Mutex},
    time::Duration,
};

use netwatcher::{Interface, async_adapter::Tokio};
use tokio::sync::watch;

use crate::driver::{CallError, NodeHandle};

/// A link comes up in several steps, and each new card is an update in every group.
const SETTLING: Duration = Duration::from_millis(300);
/// The pause before telling a node again whose disk is failing.
const RETRY: Duration = Duration::from_secs(1);
/// Addresses that are kept for documentation, so that only a default route leads to them.
const ELSEWHERE: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(203, 0, 113, 1)),
    IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)),
];

/// One address of one interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link {
    /// The system's number for the interface.
    pub index: u32,
    /// The address.
    pub ip: IpAddr,
}

/// The links that the node's socket is on, and the addresses that it gives to others.
#[derive(Clone)]
pub struct Interfaces {
    listen: SocketAddr,
    /// The one address to give, if the user has chosen it.
    chosen: Arc<Mutex<Option<SocketAddr>>>,
    links: watch::Sender<Vec<Link>>,
}

impl Interfaces {
    /// The links as they are now, for a socket that is bound to `listen`.
    pub fn new(listen: SocketAddr, advertise: Option<SocketAddr>) -> Interfaces {
        let bound = SocketAddr::new(listen.ip().to_canonical(), listen.port());
        let chosen = advertise.or((!bound.ip().is_unspecified()).then_some(bound));
        let links = links_of(netwatcher::list_interfaces().unwrap_or_default(), bound);
        Interfaces {
            listen: bound,
            chosen: Arc::new(chosen.into()),
            links: watch::Sender::new(links),
        }
    }

    /// The links, now and after each change that the node has been told of.
    pub fn subscribe(&self) -> watch::Receiver<Vec<Link>> {
        self.links.subscribe()
    }

    /// The addresses for the node's card.
    pub fn for_card(&self) -> Vec<SocketAddr> {
        self.addresses(&self.links.borrow(), &[])
    }

    /// Gives others this address from now on, whatever the links are.
    pub async fn choose(&self, node: &NodeHandle, address: SocketAddr) -> Result<(), CallError> {
        *self.chosen.lock().expect("nothing panics with it locked") = Some(address);
        let links = self.links.borrow().clone();
        self.tell(node, links).await
    }

    /// Tells the node of each change of the links, for as long as it runs.
    pub async fn follow(self, node: NodeHandle) {
        let mut watcher = match netwatcher::watch_interfaces_async::<Tokio>() {
            Ok(watcher) => watcher,
            Err(error) => {
                return tracing::warn!(?error, "can't follow the links; restart after a change");
            }
        };
        loop {
            let mut update = watcher.changed().await;
            let mut settled = std::pin::pin!(tokio::time::sleep(SETTLING));
            loop {
                tokio::select! {
                    later = watcher.changed() => update = later,
                    () = &mut settled => break,
                }
            }
            let links = links_of(update.interfaces, self.listen);
            while links != *self.links.borrow() && self.tell(&node, links.clone()).await.is_err() {
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    async fn tell(&self, node: &NodeHandle, links: Vec<Link>) -> Result<(), CallError> {
        let (this, new) = (self.clone(), links.clone());
        let told = node.command(move |node, now| {
            let addresses = this.addresses(&new, node.addresses());
            tracing::info!(?addresses, "the links have changed");
            node.set_addresses(now, &addresses);
            Ok(())
        });
        told.await.inspect(|()| drop(self.links.send_replace(links)))
    }

    fn addresses(&self, links: &[Link], present: &[SocketAddr]) -> Vec<SocketAddr> {
        if let Some(chosen) = *self.chosen.lock().expect("nothing panics with it locked") {
            return vec![chosen];
        }
        let routed = ELSEWHERE.map(|ip| source_for((ip, 9).into()));
        let present = Vec::from_iter(present.iter().map(SocketAddr::ip));
        let ips = rank(links.iter().map(|link| link.ip).collect(), &routed, &present);
        ips.into_iter().map(|ip| (ip, self.listen.port()).into()).collect()
    }
}

/// The address that this machine would send from, if it has a route there. Nothing is sent.
pub fn source_for(to: SocketAddr) -> Option<IpAddr> {
    let any: IpAddr =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(to).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// Loopback counts only where there is nothing else, for nodes that share a machine.
fn links_of(interfaces: HashMap<u32, Interface>, listen: SocketAddr) -> Vec<Link> {
    let is_heard = |link: &Link| match listen.ip() {
        ip if ip.is_unspecified() => ip.is_ipv6() || link.ip.is_ipv4(),
        ip => ip == link.ip,
    };
    let all = interfaces.into_iter().flat_map(|(index, interface)| {
        interface.ips.into_iter().map(move |record| Link { index, ip: record.ip })
    });
    let (local, mut links): (Vec<_>, Vec<_>) =
        all.filter(is_heard).partition(|link| link.ip.is_loopback());
    links.sort();
    if links.is_empty() { local } else { links }
}

/// Orders addresses by how many peers can probably use them: first those with a default route, and
/// then each family in turn, so that a machine's many private networks can't crowd out an overlay.
fn rank(mut ips: Vec<IpAddr>, routed: &[Option<IpAddr>], present: &[IpAddr]) -> Vec<IpAddr> {
    // A link-local IPv6 address means nothing without an interface's number, which differs on each
    // machine. Of the many that a machine has in one /64 one will do, and it should not keep changing.
    let network = |ip: IpAddr| match ip {
        IpAddr::V4(_) => ip,
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
    };
    ips.retain(|ip| {
        !ip.is_loopback() && !matches!(ip, IpAddr::V6(it) if it.is_unicast_link_local())
    });
    ips.sort_by_key(|&ip| (network(ip), !present.contains(&ip), ip));
    ips.dedup_by_key(|ip| network(*ip));
    let is_routed = |ip| routed.iter().flatten().any(|&it| network(it) == network(ip));
    ips.sort_by_key(|&ip| (!is_routed(ip), matches!(ip, IpAddr::V4(it) if it.is_link_local())));
    let turn = |at: usize| ips[..at].iter().filter(|it| it.is_ipv4() == ips[at].is_ipv4()).count();
    let mut order = Vec::from_iter(0..ips.len());
    order.sort_by_key(|&at| turn(at));
    order.into_iter().map(|at| ips[at]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ranked(ips: &str, routed: &str, present: &str) -> String {
        let parse =
            |text: &str| Vec::from_iter(text.split_whitespace().map(|it| it.parse().unwrap()));
        let routed = Vec::from_iter(parse(routed).into_iter().map(Some));
        Vec::from_iter(rank(parse(ips), &routed, &parse(present)).iter().map(IpAddr::to_string))
            .join(" ")
    }

    #[test]
    fn the_card_begins_with_the_address_that_most_peers_can_use_and_has_no_useless_one() {
        let all = "fe80::1 127.0.0.1 169.254.0.9 fd00::7 192.0.2.4";
        assert_eq!(ranked(all, "", ""), "192.0.2.4 fd00::7 169.254.0.9");
        assert_eq!(ranked(all, "fd00::7", ""), "fd00::7 192.0.2.4 169.254.0.9");
        assert_eq!(ranked("fe80::1 ::1", "", ""), "");
    }

    #[test]
    fn many_private_networks_crowd_out_neither_the_routed_one_nor_an_overlay() {
        let all = "172.17.0.1 172.18.0.1 172.19.0.1 192.168.1.5 200::5";
        assert!(ranked(all, "192.168.1.5", "").starts_with("192.168.1.5 200::5 "));
    }

    #[test]
    fn a_new_temporary_ipv6_address_changes_nothing() {
        assert_eq!(ranked("fd00::1 fd00::9", "fd00::1", "fd00::9"), "fd00::9");
    }
}
