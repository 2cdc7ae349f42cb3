//! Asks the kernel for addresses alone. An Android app may neither ask for links, as the C library does first, nor
//! bind a netlink socket, as every library for netlink does.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, UdpSocket},
    os::fd::AsRawFd,
};

use nix::{
    libc::{IFA_ADDRESS, IFA_LOCAL, NLM_F_DUMP, NLM_F_REQUEST, RTM_GETADDR, RTM_NEWADDR},
    sys::socket::{AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, recv, send, socket},
};
use rustix::net::netdevice::index_to_name;

use super::{Link, Named};

/// The size of `nlmsghdr`, and of that with the `ifaddrmsg` that follows it.
const HEADER: usize = 16;
const HEADERS: usize = HEADER + 8;
/// The most that the kernel puts in one datagram of a list.
const MOST_BYTES: usize = 32 << 10;

pub fn addresses() -> io::Result<Vec<Named>> {
    let (family, flags) = (AddressFamily::Netlink, SockFlag::SOCK_CLOEXEC);
    let socket = socket(family, SockType::Raw, flags, SockProtocol::NetlinkRoute)?;
    // Android answers for a name only on a socket of the internet's.
    let names = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    let (dump, length) = ((NLM_F_REQUEST | NLM_F_DUMP) as u16, (HEADERS as u32).to_ne_bytes());
    let request = [&length[..], &RTM_GETADDR.to_ne_bytes(), &dump.to_ne_bytes(), &[0; 16]].concat();
    send(socket.as_raw_fd(), &request, MsgFlags::empty())?;
    let (mut all, mut buffer) = (Vec::new(), vec![0; MOST_BYTES]);
    loop {
        let length = recv(socket.as_raw_fd(), &mut buffer, MsgFlags::empty())?;
        for message in records(&buffer[..length]) {
            if number(message, 4) != Some(RTM_NEWADDR) {
                return Ok(all);
            }
            let named = |link: Link| Some((index_to_name(&names, link.index).ok()?, link));
            all.extend(link(message).and_then(named));
        }
    }
}

fn link(message: &[u8]) -> Option<Link> {
    let find = |kind| records(message.get(HEADERS..)?).find(|it| number(it, 2) == Some(kind));
    // On a link to one peer, the second is the peer's.
    let bytes = &find(IFA_LOCAL).or_else(|| find(IFA_ADDRESS))?[4..];
    let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
    let ip = v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?;
    let index = u32::from_ne_bytes(*message[HEADER + 4..].first_chunk()?);
    Some(Link { index, ip, prefix: message[HEADER + 1] })
}

/// On a little-endian machine, messages and attributes alike begin with 16 bits of their length.
fn records(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let record = rest.get(..number(rest, 0)?.into()).filter(|it| it.len() >= 4)?;
        rest = rest.get(record.len().next_multiple_of(4)..).unwrap_or_default();
        Some(record)
    })
}

fn number(bytes: &[u8], at: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_is_listed_with_its_name_number_and_mask() {
        let loopback = Link { index: 1, ip: Ipv4Addr::LOCALHOST.into(), prefix: 8 };
        assert!(addresses().unwrap().contains(&("lo".to_owned(), loopback)));
    }
}
