//! The node's one UDP socket, for IPv4 and IPv6 alike.

mod neighbours;
#[cfg(target_os = "linux")]
#[path = "linux.rs"]
mod system;
#[cfg(not(target_os = "linux"))]
#[path = "elsewhere.rs"]
mod system;

use std::{
    collections::BTreeSet,
    io,
    net::{SocketAddr, SocketAddrV6, UdpSocket},
    os::fd::OwnedFd,
    time::{Duration, Instant},
};

use neighbours::Neighbours;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, SockRef, Type};
use tidewater_core::{Arrival, MAX_DATAGRAM_BYTES};
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::watch,
};

use crate::interfaces::Link;

/// Room for what arrives while the node works on a big commit. The kernel may grant less, and
/// only uses what is queued.
const BUFFER_BYTES: usize = 4 << 20;
/// Datagrams taken in before the node may send. Enough for their acks to share datagrams, and
/// few enough that a flood can't starve the API.
const BATCH: usize = 64;

/// A bound UDP socket that never blocks.
pub struct Socket {
    inner: AsyncFd<OwnedFd>,
    address: SocketAddr,
    links: watch::Receiver<Vec<Link>>,
    /// Whether it chooses among those itself, in place of the system's routes.
    keeps_to_links: bool,
    neighbours: Neighbours,
    /// When it last had nothing to receive.
    empty_at: Instant,
}

impl Socket {
    /// Binds to `address`. `[::]` takes IPv4 as well.
    pub fn bind(address: SocketAddr) -> io::Result<Socket> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        // Some systems refuse a size over their limit, where Linux caps it. Their default will do.
        socket.set_recv_buffer_size(BUFFER_BYTES).ok();
        socket.set_send_buffer_size(BUFFER_BYTES).ok();
        if let Err(error) = system::prepare(&socket, address.is_ipv6()) {
            tracing::debug!(%error, "the system won't say how datagrams came");
        }
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        let socket = UdpSocket::from(socket);
        let (links, neighbours) = (watch::channel(Vec::new()).1, Neighbours::default());
        Ok(Socket {
            address: socket.local_addr()?,
            inner: watch_for_reading(socket.into())?,
            links,
            keeps_to_links: false,
            neighbours,
            empty_at: Instant::now(),
        })
    }

    /// Gives it less room than a node's own has, in each direction.
    pub fn shrink_to(&self, bytes: usize) -> io::Result<()> {
        let socket = SockRef::from(&self.inner);
        socket.set_recv_buffer_size(bytes).and(socket.set_send_buffer_size(bytes))
    }

    /// Goes by these links from now on.
    pub fn follow(&mut self, links: watch::Receiver<Vec<Link>>) {
        self.links = links;
    }

    /// Sends by no other interface than those of its links, wherever the default route leads.
    pub fn keep_to_links(&mut self) {
        self.keeps_to_links = true;
    }

    /// Where it is bound, with the port that the system chose if it was 0.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Waits until there may be something to receive.
    pub async fn readable(&self) {
        // This fails only if the runtime is gone, and then so is the caller.
        self.inner.ready(Interest::READABLE | Interest::ERROR).await.ok();
    }

    /// Whether the system itself says that no datagram is waiting.
    pub fn is_empty(&self) -> bool {
        SockRef::from(&self.inner)
            .peek_sender()
            .is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
    }

    /// Hands over one batch of the datagrams that have arrived, and says whether more are waiting.
    pub fn receive_batch(&mut self, mut take: impl FnMut(Arrival, &[u8])) -> bool {
        let socket = SockRef::from(&self.inner);
        let has_complaints = self.inner.try_io(Interest::ERROR, |_| {
            system::drop_complaints(&socket).then_some(()).ok_or(io::ErrorKind::WouldBlock.into())
        });
        // One byte over, so that a datagram which is too long is not cut to a legal length.
        let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
        for _ in 0..BATCH {
            // The runtime may say that there is nothing without asking the system.
            let mut asked_at = self.empty_at;
            let receive = |_: &OwnedFd| {
                asked_at = Instant::now();
                system::receive(&socket, &mut buffer)
            };
            match self.inner.try_io(Interest::READABLE, receive) {
                Ok((length, mut arrival)) => {
                    let now = Instant::now();
                    arrival.from = unmapped(arrival.from);
                    // The stamp is by the wall clock, which may have been set since.
                    if arrival.waited > now - self.empty_at {
                        arrival.waited = Duration::ZERO;
                    }
                    self.neighbours.on_heard(now, arrival.from.ip());
                    take(arrival, &buffer[..length]);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.empty_at = asked_at;
                    return has_complaints.is_ok();
                }
                Err(error) => tracing::debug!(%error, "could not receive a datagram"),
            }
        }
        true
    }

    /// Sends without waiting. A full buffer loses the datagram, as any router on the way might:
    /// waiting would let one unreachable neighbour hold up all the others.
    pub fn send(&mut self, to: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        let is_there = self.neighbours.on_send(Instant::now(), to.ip());
        if !is_there && self.is_neighbour(to) && self.is_half_full() {
            return Err(io::Error::other("too much waits for neighbours who don't answer"));
        }
        match (self.address, to) {
            (SocketAddr::V6(_), SocketAddr::V4(to)) => {
                self.send_to((to.ip().to_ipv6_mapped(), to.port()).into(), datagram)
            }
            (_, SocketAddr::V6(to)) if to.ip().is_unicast_link_local() && to.scope_id() == 0 => {
                self.send_on_each_link(to, datagram)
            }
            _ => self.send_to(to, datagram),
        }
    }

    /// An interface's number holds only until it is plugged in again, so neither the disk nor the wire has
    /// it. The answer brings it.
    fn send_on_each_link(&self, to: SocketAddrV6, datagram: &[u8]) -> io::Result<()> {
        let links = self.links.borrow();
        let scopes =
            BTreeSet::from_iter(links.iter().filter(|it| it.needs_scope()).map(|it| it.index));
        let scoped = scopes.into_iter().map(|it| SocketAddrV6::new(*to.ip(), to.port(), 0, it));
        let sent = scoped.map(|to| self.send_to(to.into(), datagram));
        sent.fold(Err(io::ErrorKind::NetworkUnreachable.into()), Result::or)
    }

    fn send_to(&self, to: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        let socket = SockRef::from(&self.inner);
        let interface = self.interface_for(to)?;
        let send = || match interface {
            Some(index) => system::send_by(&socket, index, to, datagram),
            None => socket.send_to(datagram, &to.into()).map(drop),
        };
        // A failure may be about an earlier datagram, to someone else.
        send().or_else(|error| if system::drop_complaints(&socket) { send() } else { Err(error) })
    }

    /// That of a neighbour's link, or else of the first link in that family. None leaves it to the system.
    fn interface_for(&self, to: SocketAddr) -> io::Result<Option<u32>> {
        let ip = to.ip().to_canonical();
        let has_scope = matches!(to, SocketAddr::V6(it) if it.scope_id() != 0);
        if !self.keeps_to_links || ip.is_loopback() || has_scope {
            return Ok(None);
        }
        let links = self.links.borrow();
        let near = links.iter().find(|link| link.subnet().is_some_and(|it| it.contains(&ip)));
        let far = || links.iter().find(|it| it.ip.is_ipv4() == ip.is_ipv4() && !it.needs_scope());
        Ok(Some(near.or_else(far).ok_or(io::ErrorKind::NetworkUnreachable)?.index))
    }

    fn is_neighbour(&self, to: SocketAddr) -> bool {
        self.links.borrow().iter().filter_map(Link::subnet).any(|it| it.contains(&to.ip()))
    }

    /// A socket is called writable only while half of its buffer is free.
    fn is_half_full(&self) -> bool {
        let mut sockets = [PollFd::new(&self.inner, PollFlags::OUT)];
        poll(&mut sockets, Some(&Timespec::default())).is_ok()
            && !sockets[0].revents().contains(PollFlags::OUT)
    }
}

/// The runtime's own sockets are also watched for writing, and so wake the thread after each send.
#[expect(deprecated, reason = "it is unsound only for a descriptor that it does not own")]
pub(super) fn watch_for_reading(descriptor: OwnedFd) -> io::Result<AsyncFd<OwnedFd>> {
    AsyncFd::with_interest(descriptor, Interest::READABLE)
}

/// The node knows an IPv4 peer by one address, whichever kind of socket it came in on.
fn unmapped(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_is_taken_in_bounded_batches() {
        let mut socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        for _ in 0..BATCH + 3 {
            socket.send(socket.address(), b"junk").unwrap();
        }
        socket.readable().await;
        let mut taken = 0;
        assert!(socket.receive_batch(|_, _| taken += 1));
        assert_eq!(taken, BATCH);
        assert!(!socket.receive_batch(|_, _| taken += 1));
        assert_eq!(taken, BATCH + 3);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_datagram_says_how_long_it_lay_in_the_socket() {
        let mut socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (pause, mut waited) = (Duration::from_millis(50), Duration::ZERO);
        // The kernel begins to stamp a moment after it is first asked to.
        for _ in 0..200 {
            let began = Instant::now();
            socket.send(socket.address(), b"junk").unwrap();
            std::thread::sleep(pause);
            socket.readable().await;
            socket.receive_batch(|arrival, _| waited = arrival.waited);
            if (pause..=began.elapsed()).contains(&waited) {
                return;
            }
        }
        panic!("it is said to have waited {waited:?}");
    }

    #[tokio::test]
    async fn a_closed_port_costs_no_datagram_to_anyone_else_and_leaves_the_socket_at_rest() {
        let bind = || Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        // It holds its port, and refuses all but its one peer.
        let closed = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        closed.connect(closed.local_addr().unwrap()).unwrap();
        let (mut sender, mut reader, mut taken) = (bind(), bind(), 0);
        for _ in 0..20 {
            sender.send(closed.local_addr().unwrap(), b"junk").unwrap();
            sender.send(reader.address(), b"junk").unwrap();
        }
        while taken < 20 {
            reader.readable().await;
            reader.receive_batch(|_, _| taken += 1);
        }
        sender.send(closed.local_addr().unwrap(), b"junk").unwrap();
        let mut wakes = 0;
        while tokio::time::timeout(Duration::from_millis(100), sender.readable()).await.is_ok() {
            sender.receive_batch(|_, _| panic!("nothing was sent to it"));
            wakes += 1;
            assert!(wakes < 10, "it spins");
        }
    }

    #[test]
    fn an_ipv4_peer_has_one_address_on_either_kind_of_socket() {
        let plain: SocketAddr = "192.0.2.7:4747".parse().unwrap();
        assert_eq!(unmapped("[::ffff:192.0.2.7]:4747".parse().unwrap()), plain);
        let scoped: SocketAddr = "[fe80::1%3]:4747".parse().unwrap();
        assert_eq!(unmapped(scoped), scoped);
    }
}
