//! The node's one UDP socket, for IPv4 and IPv6 alike.

use std::{io, net::SocketAddr};

use socket2::{Domain, SockRef, Type};
use tidewater_core::MAX_DATAGRAM_BYTES;
use tokio::net::UdpSocket;

/// Room for what arrives while the node works on a big commit. The kernel may grant less, and
/// only uses what is queued.
const BUFFER_BYTES: usize = 4 << 20;
/// Datagrams taken in before the node may send. Enough for their acks to share datagrams, and
/// few enough that a flood can't starve the API.
const BATCH: usize = 64;

/// A bound UDP socket that never blocks.
pub struct Socket {
    inner: UdpSocket,
    address: SocketAddr,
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
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        let inner = UdpSocket::from_std(socket.into())?;
        Ok(Socket { address: inner.local_addr()?, inner })
    }

    /// Where it is bound, with the port that the system chose if it was 0.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Waits until there may be something to receive.
    pub(super) async fn readable(&self) {
        // This fails only if the runtime is gone, and then so is the caller.
        self.inner.readable().await.ok();
    }

    /// Hands over one batch of the datagrams that have arrived, and says whether more are waiting.
    pub(super) fn receive_batch(&self, mut take: impl FnMut(SocketAddr, &[u8])) -> bool {
        // One byte over, so that a datagram which is too long is not cut to a legal length.
        let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
        for _ in 0..BATCH {
            match self.inner.try_recv_from(&mut buffer) {
                Ok((length, from)) => take(unmapped(from), &buffer[..length]),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(error) => tracing::debug!(%error, "could not receive a datagram"),
            }
        }
        true
    }

    /// Sends without waiting. A full buffer loses the datagram, as any router on the way might:
    /// waiting would let one unreachable neighbour hold up all the others.
    pub(super) fn send(&self, to: SocketAddr, datagram: &[u8]) -> io::Result<()> {
        let to: SocketAddr = match (self.address, to) {
            (SocketAddr::V6(_), SocketAddr::V4(to)) => (to.ip().to_ipv6_mapped(), to.port()).into(),
            _ => to,
        };
        // Past the runtime, which would refuse until it had once seen the socket writable.
        SockRef::from(&self.inner).send_to(datagram, &to.into()).map(drop)
    }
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
        let socket = Socket::bind(([127, 0, 0, 1], 0).into()).unwrap();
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

    #[test]
    fn an_ipv4_peer_has_one_address_on_either_kind_of_socket() {
        let plain: SocketAddr = "192.0.2.7:4747".parse().unwrap();
        assert_eq!(unmapped("[::ffff:192.0.2.7]:4747".parse().unwrap()), plain);
        let scoped: SocketAddr = "[fe80::1%3]:4747".parse().unwrap();
        assert_eq!(unmapped(scoped), scoped);
    }
}
