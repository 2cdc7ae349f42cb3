//! Follows the machine's network interfaces, so that the node and its card know where it is now.

#[cfg(target_os = "linux")]
mod asking;
mod ranking;

use std::{
    collections::{BTreeSet, HashMap},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures_util::FutureExt;
use netwatcher::{AsyncWatch, Interface, async_adapter::Tokio};
use ranking::Clues;
use tidewater_core::{IpNet, SiteLabel, Surroundings};
use tokio::sync::watch;

use crate::{
    config::{Settings, site_name},
    driver::{CallError, NodeHandle, Socket, rest},
    phones::Phones,
    wifi::{self, Radio},
};

/// A link comes up in several steps, and each new card is an update in every group.
const SETTLING: Duration = Duration::from_millis(300);
/// The pause before telling a node again whose disk is failing.
const RETRY: Duration = Duration::from_secs(1);
/// A walk to another access point of a bridged mesh changes no address, and nor does pairing a phone.
const LOOK_EVERY: Duration = Duration::from_secs(5);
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
    /// The length of its netmask.
    pub prefix: u8,
}

impl Link {
    /// Its neighbours' addresses. A mesh that routes to each host has a mask that names none.
    pub fn subnet(&self) -> Option<IpNet> {
        let subnet = IpNet::new(self.ip, self.prefix).ok()?.trunc();
        (self.prefix < subnet.max_prefix_len()).then_some(subnet)
    }

    /// Whether it is a link-local IPv6 address.
    pub fn needs_scope(&self) -> bool {
        matches!(self.ip, IpAddr::V6(it) if it.is_unicast_link_local())
    }
}

/// A link, and the name of its interface.
type Named = (String, Link);

/// The links that the node's socket is on, and what follows from them.
#[derive(Clone)]
pub struct Interfaces {
    listen: SocketAddr,
    /// How the names of the interfaces that it may use begin. With none, it may use all.
    allowed: Arc<[String]>,
    known: Arc<Mutex<Known>>,
    links: watch::Sender<Vec<Link>>,
    /// Held while the node is told, since `links` has the old ones until its disk has synced.
    telling: Arc<tokio::sync::Mutex<()>>,
}

/// All that bears on the node's place, besides the links.
struct Known {
    /// What the user has said, in place of what the links show.
    address: Option<SocketAddr>,
    subnet: Option<IpNet>,
    site: Option<String>,
    access_point: Option<[u8; 6]>,
    radios: Vec<Radio>,
    /// Where phones are served.
    phones: Option<IpAddr>,
}

impl Interfaces {
    /// The links as they are now, for a socket that is bound to `listen`. Paired phones are served at `phones`.
    pub fn new(listen: SocketAddr, settings: &Settings, phones: Option<IpAddr>) -> Interfaces {
        let bound = SocketAddr::new(listen.ip().to_canonical(), listen.port());
        let known = Known {
            address: settings.advertise.or((!bound.ip().is_unspecified()).then_some(bound)),
            subnet: settings.subnet,
            site: site_name(settings.site.as_deref()),
            access_point: None,
            radios: wifi::radios(),
            phones,
        };
        let links = links_of(list(), bound, &settings.interfaces);
        Interfaces {
            listen: bound,
            allowed: settings.interfaces.clone().into(),
            known: Arc::new(known.into()),
            links: watch::Sender::new(links),
            telling: Arc::default(),
        }
    }

    /// The links, now and after each change that the node has been told of.
    pub fn subscribe(&self) -> watch::Receiver<Vec<Link>> {
        self.links.subscribe()
    }

    /// Has the node's socket go by the links.
    pub fn guide(&self, socket: &mut Socket) {
        socket.follow(self.subscribe());
        if !self.allowed.is_empty() {
            socket.keep_to_links();
        }
    }

    /// The addresses for the node's card.
    pub fn for_card(&self) -> Vec<SocketAddr> {
        self.addresses(&self.links.borrow(), &[])
    }

    /// What the node is to know of its place.
    pub fn surroundings(&self) -> Surroundings {
        self.known().surroundings(&self.links.borrow())
    }

    /// Gives others this address from now on, whatever the links are.
    pub async fn choose(&self, node: &NodeHandle, address: SocketAddr) -> Result<(), CallError> {
        self.known().address = Some(address);
        self.tell(node, None, true).await
    }

    /// Goes by this subnet, site and access point from now on. For one that is left out, it goes by the links.
    pub async fn place(
        &self,
        node: &NodeHandle,
        subnet: Option<IpNet>,
        site: Option<&str>,
        access_point: Option<[u8; 6]>,
    ) -> Result<(), CallError> {
        self.known().subnet = subnet;
        self.known().site = site_name(site);
        self.known().access_point = access_point;
        tracing::debug!(?subnet, site, ?access_point, "the node is told its place");
        self.tell(node, None, false).await
    }

    /// Tells the node of each change, for as long as it runs.
    pub async fn follow(self, node: NodeHandle, phones: Arc<Phones>) {
        let mut watcher = netwatcher::watch_interfaces_async::<Tokio>().inspect_err(|error| {
            tracing::info!(?error, "changes of the links are not announced, so they are polled");
        });
        loop {
            let listed = match &mut watcher {
                Ok(watcher) => next_change(watcher).await,
                Err(_) => rest(LOOK_EVERY).map(|()| Some(list())).await,
            };
            let links = match listed {
                Some(all) => links_of(all, self.listen, &self.allowed),
                None => self.links.borrow().clone(),
            };
            let has_moved = links != *self.links.borrow();
            let is_news = self.look_around(&phones).await || has_moved;
            while is_news && self.tell(&node, Some(links.clone()), has_moved).await.is_err() {
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    /// Says whether the radios or the phones have changed.
    async fn look_around(&self, phones: &Phones) -> bool {
        let radios = match wifi::is_fitted() {
            true => tokio::task::spawn_blocking(wifi::radios).await.unwrap_or_default(),
            false => Vec::new(),
        };
        let (phones, mut known) = (phones.served_at(), self.known());
        let is_news = known.radios != radios || known.phones != phones;
        (known.radios, known.phones) = (radios, phones);
        is_news
    }

    /// Tells the node of new `links`, or else of the present ones again.
    /// A node that `has_moved` looks for everyone afresh, even if its addresses are the same.
    async fn tell(
        &self,
        node: &NodeHandle,
        links: Option<Vec<Link>>,
        has_moved: bool,
    ) -> Result<(), CallError> {
        let _turn = self.telling.lock().await;
        let links = links.unwrap_or_else(|| self.links.borrow().clone());
        let (this, new) = (self.clone(), links.clone());
        let told = node.command(move |node, now| {
            node.set_site(this.known().site.clone());
            node.set_surroundings(now, this.known().surroundings(&new));
            let addresses = this.addresses(&new, node.addresses());
            if has_moved || !addresses.starts_with(node.addresses()) {
                tracing::info!(?addresses, "the links have changed");
                node.set_addresses(now, &addresses);
            }
            Ok(())
        });
        told.await?;
        self.links.send_if_modified(|old| std::mem::replace(old, links) != *old || has_moved);
        Ok(())
    }

    fn addresses(&self, links: &[Link], present: &[SocketAddr]) -> Vec<SocketAddr> {
        let known = self.known();
        if let Some(chosen) = known.address {
            return vec![chosen];
        }
        let hosted = links.iter().filter(|it| known.radio(it).is_some_and(|it| it.is_access_point));
        let clues = Clues {
            routed: ELSEWHERE.iter().filter_map(|&ip| source_for((ip, 9).into())).collect(),
            present: present.iter().map(SocketAddr::ip).collect(),
            hosted: hosted.map(|link| link.ip).chain(known.phones).collect(),
        };
        ranking::rank(links, &clues).into_iter().map(|ip| (ip, self.listen.port()).into()).collect()
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics with it locked")
    }
}

impl Known {
    fn radio(&self, link: &Link) -> Option<&Radio> {
        self.radios.iter().find(|radio| radio.index == link.index)
    }

    fn surroundings(&self, links: &[Link]) -> Surroundings {
        let subnets = match self.subnet {
            Some(subnet) => vec![subnet.trunc()],
            None => Vec::from_iter(BTreeSet::from_iter(links.iter().filter_map(Link::subnet))),
        };
        let access_point =
            || self.access_point.or_else(|| links.iter().find_map(|link| self.radio(link)?.joined));
        let site = self.site.as_ref().map(|name| SiteLabel::of(name.as_bytes()));
        Surroundings { subnets, site: site.or_else(|| access_point().map(|it| SiteLabel::of(&it))) }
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

/// All of this machine's links, whichever the node's socket is on.
pub fn all_links() -> Vec<Link> {
    links_of(list(), (Ipv6Addr::UNSPECIFIED, 0).into(), &[])
}

/// The links once a change has settled. None if it is time to look around first.
async fn next_change(watcher: &mut AsyncWatch) -> Option<Vec<Named>> {
    let mut update = tokio::select! {
        update = watcher.changed() => update,
        () = rest(LOOK_EVERY) => return None,
    };
    let mut settled = std::pin::pin!(tokio::time::sleep(SETTLING));
    loop {
        tokio::select! {
            later = watcher.changed() => update = later,
            () = &mut settled => return Some(flatten(update.interfaces)),
        }
    }
}

fn list() -> Vec<Named> {
    let all = netwatcher::list_interfaces().map(flatten).ok();
    #[cfg(target_os = "linux")]
    let all = all.or_else(|| asking::addresses().ok());
    all.unwrap_or_default()
}

fn flatten(interfaces: HashMap<u32, Interface>) -> Vec<Named> {
    Vec::from_iter(interfaces.into_iter().flat_map(|(index, Interface { name, ips, .. })| {
        ips.into_iter()
            .map(move |it| (name.clone(), Link { index, ip: it.ip, prefix: it.prefix_len }))
    }))
}

/// With `allowed` they are in its order, and then in that of their names. Loopback counts only where there is nothing
/// else, for nodes that share a machine.
fn links_of(mut all: Vec<Named>, listen: SocketAddr, allowed: &[String]) -> Vec<Link> {
    all.sort_by_key(|&(_, link)| link);
    if !allowed.is_empty() {
        let rank = |name: &str| allowed.iter().position(|it| name.starts_with(it));
        all.retain(|(name, _)| rank(name).is_some());
        all.sort_by_key(|(name, _)| (rank(name), name.clone()));
    }
    let is_heard = |link: &Link| match listen.ip() {
        ip if ip.is_unspecified() => ip.is_ipv6() || link.ip.is_ipv4(),
        ip => ip == link.ip,
    };
    let (local, links): (Vec<_>, Vec<_>) =
        all.into_iter().map(|it| it.1).filter(is_heard).partition(|link| link.ip.is_loopback());
    if links.is_empty() { local } else { links }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_labelled_by_its_site_or_else_by_the_access_point_of_a_link_that_it_uses() {
        let radio = |index| Radio { index, joined: Some([index as u8; 6]), ..Radio::default() };
        let radios = vec![radio(1), radio(2)];
        let mut known = Known {
            address: None,
            subnet: None,
            site: None,
            access_point: None,
            radios,
            phones: None,
        };
        let on = |index| [Link { index, ip: [10, 0, 0, 7].into(), prefix: 32 }];
        assert_eq!(known.surroundings(&on(3)), Surroundings::default());
        assert_eq!(known.surroundings(&on(2)).site, Some(SiteLabel::of(&[2; 6])));
        known.access_point = Some([9; 6]);
        assert_eq!(known.surroundings(&on(3)).site, Some(SiteLabel::of(&[9; 6])));
        known.site = site_name(Some(" North Camp"));
        assert_eq!(known.surroundings(&on(2)).site, Some(SiteLabel::of(b"north camp")));
    }

    #[test]
    fn only_the_allowed_interfaces_count_and_in_the_order_of_the_list() {
        let link = |index| Link { index, ip: [10, index as u8, 0, 7].into(), prefix: 24 };
        let names = ["ap0", "rmnet0", "wlan1", "wlan0"].map(str::to_owned);
        let all = Vec::from_iter(names.into_iter().zip((1..).map(link)));
        let of = |allowed: &[_]| links_of(all.clone(), ([0; 4], 0).into(), allowed);
        assert_eq!(of(&[]), [1, 2, 3, 4].map(link));
        assert_eq!(of(&["wlan".into(), "ap".into()]), [4, 3, 1].map(link));
    }
}
