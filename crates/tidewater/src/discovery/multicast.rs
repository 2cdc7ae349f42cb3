//! The sockets that beacons and names go out and come in by.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6},
};

use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::UdpSocket;

use crate::interfaces::Link;

/// The UDP port of beacons.
pub const PORT: u16 = 4746;
/// The groups that RFC 4727 leaves to private use. No router passes them on.
pub const BEACONS: Group = Group {
    v4: Ipv4Addr::new(224, 0, 0, 254),
    v6: Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 0x114),
    port: PORT,
    hops: 1,
};

/// Where the hosts of one link meet for some purpose.
#[derive(Clone, Copy)]
pub struct Group {
    pub v4: Ipv4Addr,
    pub v6: Ipv6Addr,
    pub port: u16,
    /// The TTL that its protocol asks for.
    pub hops: u32,
}

/// The group on one interface, in one family.
pub struct Channel {
    pub link: Link,
    socket: UdpSocket,
    group: SocketAddr,
}

impl Channel {
    /// Joins the group on each of these links that can take multicast.
    pub fn join_all(links: &[Link], group: Group) -> Vec<Channel> {
        let mut links = links.to_vec();
        links.dedup_by_key(|link| (link.index, link.ip.is_ipv4()));
        let join = |link| {
            let failed = |error: &_| tracing::debug!(%error, ?link, "can't look for people here");
            Channel::join(link, group).inspect_err(failed).ok()
        };
        links.into_iter().filter_map(join).collect()
    }

    fn join(link: Link, Group { v4, v6, port, hops }: Group) -> io::Result<Channel> {
        let group: SocketAddr = match link.ip {
            IpAddr::V4(_) => (v4, port).into(),
            IpAddr::V6(_) => SocketAddrV6::new(v6, port, 0, link.index).into(),
        };
        let socket = Socket::new(Domain::for_address(group), Type::DGRAM, None)?;
        // Other nodes on this machine listen too.
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        // Bound to the group, it hears nothing that was sent to this machine from further away.
        socket.bind(&group.into())?;
        match link.ip {
            IpAddr::V4(ip) => {
                join_v4(&socket, v4, ip, link.index).and(socket.set_multicast_ttl_v4(hops))?
            }
            IpAddr::V6(_) => {
                socket.join_multicast_v6(&v6, link.index).and(socket.set_multicast_hops_v6(hops))?
            }
        }
        Ok(Channel { link, socket: UdpSocket::from_std(socket.into())?, group })
    }

    /// Sends without waiting. A beacon that is lost is followed by another.
    pub fn send(&self, datagram: &[u8]) {
        self.send_to(datagram, self.group);
    }

    /// The same, to one host or to the group.
    pub fn send_to(&self, datagram: &[u8], to: SocketAddr) {
        if let Err(error) = SockRef::from(&self.socket).send_to(datagram, &to.into()) {
            tracing::debug!(%error, link = ?self.link, "could not send a beacon");
        }
    }
}

/// A mesh router has one address on all its radios, so on Linux the interface goes by its number.
#[cfg(target_os = "linux")]
fn join_v4(socket: &Socket, group: Ipv4Addr, ip: Ipv4Addr, index: u32) -> io::Result<()> {
    socket.join_multicast_v4_n(&group, &socket2::InterfaceIndexOrAddress::Index(index))?;
    socket.set_multicast_all_v4(false)?;
    // Kernels before 5.7 keep the first of these for root.
    socket
        .bind_device_by_index_v4(index.try_into().ok())
        .or_else(|_| socket.set_multicast_if_v4(&ip))?;
    if ip.is_loopback() { socket.set_multicast_if_v4(&ip) } else { Ok(()) }
}

#[cfg(not(target_os = "linux"))]
fn join_v4(socket: &Socket, group: Ipv4Addr, ip: Ipv4Addr, _: u32) -> io::Result<()> {
    socket.join_multicast_v4(&group, &ip)?;
    socket.set_multicast_if_v4(&ip)
}

/// The next datagram on any channel: its length, its source, and that channel's link.
pub async fn receive(channels: &[Channel], buffer: &mut [u8]) -> (usize, SocketAddr, Link) {
    std::future::poll_fn(|context| {
        for Channel { link, socket, .. } in channels {
            let mut buffer = tokio::io::ReadBuf::new(buffer);
            if let std::task::Poll::Ready(Ok(from)) = socket.poll_recv_from(context, &mut buffer) {
                return std::task::Poll::Ready((buffer.filled().len(), from, *link));
            }
        }
        std::task::Poll::Pending
    })
    .await
}
