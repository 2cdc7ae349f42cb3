//! The link to the app at a port that anyone can bind.
//!
//! Once a node has stopped, another user, or a service that has been broken into, can take its port. A browser then runs their page as the app,
//! gives it all that the app has stored, and lets it leave a service worker behind, which would get any
//! later link to that address. So each run has an address of its own, and a key that is of no use after it.

use std::net::SocketAddr;

use data_encoding::{BASE64URL_NOPAD, HEXLOWER};
use serde::{Deserialize, Serialize};

use crate::{addresses::LOCALHOST, random::random_bytes};

/// Only the system can bind a port below this, unless it has been told otherwise,
const FIRST_OPEN_PORT: u16 = 1024;
/// here.
const FIRST_OPEN_PORT_FILE: &str = "/proc/sys/net/ipv4/ip_unprivileged_port_start";

/// One run's way into the app.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ticket {
    /// A name under `localhost` that no page has had before.
    pub host: String,
    /// What the link has in place of the token.
    pub key: String,
}

impl Ticket {
    /// None if nobody else can take this port, so that a link may last, or if no such name leads to this address.
    pub fn issue(address: SocketAddr) -> Option<Ticket> {
        let setting = std::fs::read_to_string(FIRST_OPEN_PORT_FILE).unwrap_or_default();
        let has_name = LOCALHOST.contains(&address.ip());
        (has_name && is_open(address.port(), &setting)).then(|| Ticket {
            host: format!("{}.localhost", HEXLOWER.encode(&*random_bytes::<8>())),
            key: BASE64URL_NOPAD.encode(&*random_bytes::<24>()),
        })
    }
}

fn is_open(port: u16, setting: &str) -> bool {
    port >= FIRST_OPEN_PORT || setting.trim().parse().is_ok_and(|first: u16| port >= first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_port_has_a_link_for_one_run_whoever_has_an_account() {
        assert!(Ticket::issue(([127, 0, 0, 1], 4748).into()).is_some());
    }

    #[test]
    fn a_low_port_keeps_its_link_unless_the_system_lets_anyone_take_it() {
        assert_eq!(["1024\n", "", "0\n"].map(|it| is_open(474, it)), [false, false, true]);
    }
}
