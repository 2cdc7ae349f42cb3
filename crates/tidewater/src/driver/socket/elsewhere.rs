//! Other systems than Linux are asked only for a datagram's source.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
};

use socket2::Socket;
use tidewater_core::Arrival;

pub fn prepare(_: &Socket, _is_ipv6: bool) -> io::Result<()> {
    Ok(())
}

pub fn receive(socket: &Socket, buffer: &mut [u8]) -> io::Result<(usize, Arrival)> {
    let (length, from) = UdpSocket::from(socket.try_clone()?).recv_from(buffer)?;
    Ok((length, from.into()))
}

pub fn send_by(socket: &Socket, _index: u32, to: SocketAddr, datagram: &[u8]) -> io::Result<()> {
    socket.send_to(datagram, &to.into()).map(drop)
}

pub fn drop_complaints(_: &Socket) -> bool {
    false
}
