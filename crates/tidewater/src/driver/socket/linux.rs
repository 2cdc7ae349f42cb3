//! What Linux says of a datagram besides its bytes, and of one that it could not send.

use std::{
    io::{self, IoSlice, IoSliceMut},
    net::SocketAddr,
    os::fd::AsRawFd,
    time::{Duration, SystemTime},
};

use nix::{
    libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo},
    sys::socket::{
        ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg,
        setsockopt, sockopt,
    },
};
use socket2::Socket;
use tidewater_core::Arrival;

/// About as many as the receive buffer holds. A flood of them must not keep the node from its work.
const MOST_COMPLAINTS: usize = 8192;

/// Room for a stamp and a TTL.
#[repr(align(8))]
struct Control([u8; 128]);

/// Without `RecvErr`, a datagram that a full queue or a full table of neighbours drops seems to have been sent.
pub fn prepare(socket: &Socket, is_ipv6: bool) -> io::Result<()> {
    setsockopt(socket, sockopt::ReceiveTimestampns, &true)?;
    setsockopt(socket, sockopt::Ipv4RecvTtl, &true)?;
    setsockopt(socket, sockopt::Ipv4RecvErr, &true)?;
    if is_ipv6 {
        setsockopt(socket, sockopt::Ipv6RecvHopLimit, &true)?;
        setsockopt(socket, sockopt::Ipv6RecvErr, &true)?;
    }
    Ok(())
}

pub fn receive(socket: &Socket, buffer: &mut [u8]) -> io::Result<(usize, Arrival)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], Control([0; _]));
    let (fd, control) = (socket.as_raw_fd(), Some(&mut control.0[..]));
    let message = recvmsg::<SockaddrStorage>(fd, &mut slices, control, MsgFlags::empty())?;
    let from = message.address.and_then(|it| {
        let ipv4 = it.as_sockaddr_in().map(|&it| SocketAddr::from(it));
        ipv4.or(it.as_sockaddr_in6().map(|&it| it.into()))
    });
    let mut arrival = Arrival::from(from.ok_or(io::ErrorKind::InvalidData)?);
    for control in message.cmsgs()? {
        match control {
            ControlMessageOwned::Ipv4Ttl(ttl) | ControlMessageOwned::Ipv6HopLimit(ttl) => {
                arrival.ttl = ttl.try_into().ok();
            }
            ControlMessageOwned::ScmTimestampns(stamp) => {
                let came = SystemTime::UNIX_EPOCH + Duration::from(stamp);
                arrival.waited = came.elapsed().unwrap_or_default();
            }
            _ => {}
        }
    }
    Ok((message.bytes, arrival))
}

/// Sends by the interface of that number. Android's routing rules then take that interface's own table.
pub fn send_by(socket: &Socket, index: u32, to: SocketAddr, datagram: &[u8]) -> io::Result<()> {
    let any = in_addr { s_addr: 0 };
    let v4 = in_pktinfo { ipi_ifindex: index.cast_signed(), ipi_spec_dst: any, ipi_addr: any };
    let v6 = in6_pktinfo { ipi6_ifindex: index, ipi6_addr: in6_addr { s6_addr: [0; _] } };
    let control = match to.ip().to_canonical().is_ipv4() {
        true => ControlMessage::Ipv4PacketInfo(&v4),
        false => ControlMessage::Ipv6PacketInfo(&v6),
    };
    let (slices, to) = ([IoSlice::new(datagram)], SockaddrStorage::from(to));
    sendmsg(socket.as_raw_fd(), &slices, &[control], MsgFlags::empty(), Some(&to))?;
    Ok(())
}

/// Drops what ICMP has said of earlier datagrams, and says whether there was any. Anyone can forge it.
/// Left there, it would fill the receive buffer, and fail the next call whatever that is for.
pub fn drop_complaints(socket: &Socket) -> bool {
    let take = || recvmsg::<()>(socket.as_raw_fd(), &mut [], None, MsgFlags::MSG_ERRQUEUE).is_ok();
    (0..MOST_COMPLAINTS).take_while(|_| take()).count() > 0
}
