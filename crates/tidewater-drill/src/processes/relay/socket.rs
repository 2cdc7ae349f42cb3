//! Sockets that stand at every public address at once.
//!
//! All of 127.0.0.0/8 is this machine, so a socket on the loopback device with no address of its
//! own gets what is sent to any of them, and may send from any. The kernel says which was meant.

use std::{
    fs,
    io::{self, IoSlice, IoSliceMut},
    net::{Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket},
    os::fd::AsRawFd,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use nix::{
    libc,
    sys::{
        socket::{self, ControlMessage, ControlMessageOwned, MsgFlags, SockaddrIn, sockopt},
        time::TimeSpec,
    },
};
use socket2::{Domain, Socket, Type};

/// Holds a burst of some ten thousand datagrams.
const BUFFER_BYTES: usize = 32 << 20;
/// How soon a thread that waits for datagrams notices that the relay is closing.
const READ_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct Everywhere(UdpSocket);

pub(super) struct Caught {
    pub from: SocketAddrV4,
    pub to: Ipv4Addr,
    pub len: usize,
    /// How long it lay in the socket, which counts towards its delay.
    pub waited: Duration,
}

impl Everywhere {
    /// Binds `count` sockets to one port, among which the kernel spreads the traffic.
    pub fn bind(mut port: u16, count: usize) -> io::Result<Vec<Everywhere>> {
        let bind_one = |position| {
            let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
            socket.bind_device(Some(b"lo"))?;
            // The first shares its port only once it has it, or it might join another drill's.
            socket.set_reuse_port(position > 0)?;
            socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)).into())?;
            socket.set_reuse_port(true)?;
            socket::setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
            socket::setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
            let socket = UdpSocket::from(socket);
            prepare(&socket)?;
            port = socket.local_addr()?.port();
            Ok(Everywhere(socket))
        };
        let sockets = (0..count).map(bind_one).collect::<io::Result<Vec<_>>>()?;
        // The kernel refuses that for a socket which shares its port with none.
        if count > 1 {
            share_out_by_sender(&sockets[0].0, count)?;
        }
        Ok(sockets)
    }

    pub fn port(&self) -> io::Result<u16> {
        Ok(self.0.local_addr()?.port())
    }

    /// None if nothing came for a while.
    pub fn receive(&self, buffer: &mut [u8], flags: MsgFlags) -> Option<Caught> {
        let mut control = nix::cmsg_space!(libc::in_pktinfo, TimeSpec);
        let (fd, mut slices) = (self.0.as_raw_fd(), [IoSliceMut::new(buffer)]);
        let message = socket::recvmsg::<SockaddrIn>(fd, &mut slices, Some(&mut control), flags);
        let message = message.ok()?;
        let (mut to, mut waited) = (None, Duration::ZERO);
        for control in message.cmsgs().ok()? {
            match control {
                ControlMessageOwned::Ipv4PacketInfo(info) => {
                    to = Some(Ipv4Addr::from(info.ipi_addr.s_addr.to_ne_bytes()));
                }
                ControlMessageOwned::ScmTimestampns(stamp) => {
                    let came = UNIX_EPOCH + Duration::from(stamp);
                    waited = SystemTime::now().duration_since(came).unwrap_or_default();
                }
                _ => {}
            }
        }
        Some(Caught { from: message.address?.into(), to: to?, len: message.bytes, waited })
    }

    pub fn send(&self, from: Ipv4Addr, to: SocketAddrV4, ttl: u8, bytes: &[u8]) -> io::Result<()> {
        let source = libc::in_pktinfo {
            ipi_ifindex: 0,
            ipi_spec_dst: libc::in_addr { s_addr: u32::from_ne_bytes(from.octets()) },
            ipi_addr: libc::in_addr { s_addr: 0 },
        };
        let ttl = ttl.into();
        let control = [ControlMessage::Ipv4PacketInfo(&source), ControlMessage::Ipv4Ttl(&ttl)];
        let (fd, to) = (self.0.as_raw_fd(), SockaddrIn::from(to));
        socket::sendmsg(fd, &[IoSlice::new(bytes)], &control, MsgFlags::empty(), Some(&to))?;
        Ok(())
    }
}

/// Has the kernel choose among the sockets of a port by a datagram's source address alone. So what one node
/// sends reaches its radio in order.
fn share_out_by_sender(socket: &UdpSocket, count: usize) -> io::Result<()> {
    const SOURCE_ADDRESS: i32 = libc::SKF_NET_OFF + 12;
    let mut steps = [
        (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, SOURCE_ADDRESS as u32),
        (libc::BPF_ALU | libc::BPF_MOD | libc::BPF_K, count as u32),
        (libc::BPF_RET | libc::BPF_A, 0),
    ]
    .map(|(code, k)| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k });
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    Ok(socket::setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

/// Gives a socket that a relay thread reads its buffer and its timeout.
pub(super) fn prepare(socket: &UdpSocket) -> io::Result<()> {
    // Only root may exceed the system's limit. Others get the limit, and the report counts drops.
    socket::setsockopt(socket, sockopt::RcvBufForce, &BUFFER_BYTES)
        .or_else(|_| socket::setsockopt(socket, sockopt::RcvBuf, &BUFFER_BYTES))?;
    socket.set_read_timeout(Some(READ_TIMEOUT))
}

/// Every UDP socket's address, and how many datagrams the kernel dropped because it was full.
pub(super) fn kernel_drops() -> io::Result<Vec<(SocketAddrV4, u64)>> {
    let parse = |line: &str| {
        let mut columns = line.split_whitespace();
        let (ip, port) = columns.nth(1)?.split_once(':')?;
        let ip = Ipv4Addr::from(u32::from_str_radix(ip, 16).ok()?.to_ne_bytes());
        let address = SocketAddrV4::new(ip, u16::from_str_radix(port, 16).ok()?);
        Some((address, columns.last()?.parse().ok()?))
    };
    Ok(fs::read_to_string("/proc/net/udp")?.lines().filter_map(parse).collect())
}
