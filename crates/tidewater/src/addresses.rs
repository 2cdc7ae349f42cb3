//! Which addresses a node binds.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

use anyhow::{Result, anyhow, ensure};
pub use tidewater_api::node::can_be_sent_to;
use tokio::net::TcpListener;

use crate::{config::Settings, driver::Socket, interfaces::all_links};

/// The UDP port of a node that is given none.
const MESH_PORT: u16 = 4747;
/// The TCP port of the API, likewise. It is fixed so that a bookmark goes on working.
const API_PORT: u16 = 4748;

/// What a browser takes `localhost`, and any name under it, to be.
pub const LOCALHOST: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];
/// How often the system is asked for a port, until it gives one that is free at both.
const PORT_TRIES: u32 = 16;

/// Binds the UDP socket. An address that the user chose is kept to; only the default gives way.
pub fn bind_mesh(settings: &Settings) -> Result<Socket> {
    if let Some(address) = settings.advertise {
        ensure!(
            can_be_sent_to(address),
            "nobody can send to {address}; give --advertise the address and port that others reach"
        );
    }
    if let Some(address) = settings.listen {
        return Socket::bind(address).map_err(|error| explain(&error, address, "--listen"));
    }
    let everywhere = |port| match Socket::bind((Ipv6Addr::UNSPECIFIED, port).into()) {
        // This system has no IPv6.
        Err(error) if error.kind() != ErrorKind::AddrInUse => {
            Socket::bind((Ipv4Addr::UNSPECIFIED, port).into())
        }
        bound => bound,
    };
    let port = settings.advertise.map_or(MESH_PORT, |address| address.port());
    match everywhere(port) {
        Err(error) if error.kind() == ErrorKind::AddrInUse && settings.advertise.is_none() => {
            tracing::warn!(port, "the usual UDP port is taken, so another is used");
            everywhere(0)
        }
        bound => bound,
    }
    .map_err(|error| explain(&error, (Ipv4Addr::UNSPECIFIED, port).into(), "--listen"))
}

/// The API's sockets.
pub struct ApiSockets {
    /// The one that clients are told of.
    pub main: TcpListener,
    /// The same port at the other loopback address. A browser may take `localhost` for either, so whoever
    /// had this one could pose as the node while it runs.
    pub twin: Option<TcpListener>,
}

/// The API's address, if that is free.
fn wanted_for_api(settings: &Settings) -> SocketAddr {
    settings.api.unwrap_or((Ipv4Addr::LOCALHOST, API_PORT).into())
}

/// Binds the API's sockets, by the same rule.
pub async fn bind_api(settings: &Settings) -> Result<ApiSockets> {
    let address = wanted_for_api(settings);
    ensure!(
        address.ip().is_loopback(),
        "at {address} the token and every message would cross the network in the clear; keep \
         --api on loopback, and use `tidewater pair` for another device"
    );
    match bind_with_twin(address).await {
        Err(error) if error.kind() == ErrorKind::AddrInUse && settings.api.is_none() => {
            tracing::warn!(port = API_PORT, "the usual API port is taken, so another is used");
            bind_with_twin((address.ip(), 0).into()).await
        }
        bound => bound,
    }
    .map_err(|error| explain(&error, address, "--api"))
}

async fn bind_with_twin(address: SocketAddr) -> io::Result<ApiSockets> {
    for _ in 0..if address.port() == 0 { PORT_TRIES } else { 1 } {
        let main = TcpListener::bind(address).await?;
        let Some(at) = LOCALHOST.iter().position(|&it| it == address.ip()) else {
            return Ok(ApiSockets { main, twin: None });
        };
        match TcpListener::bind((LOCALHOST[1 - at], main.local_addr()?.port())).await {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            // Otherwise this system lacks that address.
            twin => return Ok(ApiSockets { main, twin: twin.ok() }),
        }
    }
    Err(ErrorKind::AddrInUse.into())
}

fn explain(error: &io::Error, address: SocketAddr, flag: &str) -> anyhow::Error {
    match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "the port of {address} is taken; stop the program that has it, or choose another \
             with {flag}"
        ),
        ErrorKind::AddrNotAvailable => anyhow!(
            "{} is not an address of this machine; bring its link up, or choose another with {flag}",
            address.ip()
        ),
        _ => anyhow!("can't bind {address} ({error}); choose another address with {flag}"),
    }
}

/// Some addresses, for people to read.
pub fn list(addresses: &[SocketAddr]) -> String {
    let all = Vec::from_iter(addresses.iter().map(SocketAddr::to_string));
    if all.is_empty() { "no address".to_owned() } else { all.join(", ") }
}

/// The addresses of this machine's links that are up, loopback aside.
pub fn of_this_machine() -> Vec<IpAddr> {
    let Ok(links) = if_addrs::get_if_addrs() else {
        return all_links().iter().map(|it| it.ip).filter(|ip| !ip.is_loopback()).collect();
    };
    // Some drivers, those of tunnels and radios among them, never say whether they are up.
    let is_up = |link: &&if_addrs::Interface| link.oper_status != if_addrs::IfOperStatus::Down;
    links.iter().filter(is_up).map(if_addrs::Interface::ip).filter(|ip| !ip.is_loopback()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_api_is_on_loopback_by_default_also_when_its_port_is_taken() {
        let settings = Settings::default();
        for listener in [bind_api(&settings).await, bind_api(&settings).await] {
            assert!(listener.unwrap().main.local_addr().unwrap().ip().is_loopback());
        }
    }

    #[tokio::test]
    async fn the_api_is_never_offered_to_the_network_in_the_clear() {
        let settings = Settings { api: "0.0.0.0:0".parse().ok(), ..Settings::default() };
        assert!(bind_api(&settings).await.is_err_and(|error| error.to_string().contains("pair")));
    }
}
