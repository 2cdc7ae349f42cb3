//! The link to the app on a computer that others use.
//!
//! Once a node has stopped, another user can take its port. A browser then runs their page as the app,
//! gives it all that the app has stored, and lets it leave a service worker behind, which would get any
//! later link to that address. So each run has an address of its own, and a key that is of no use after it.

use std::net::SocketAddr;

use data_encoding::{BASE64URL_NOPAD, HEXLOWER};
use serde::{Deserialize, Serialize};

use crate::{addresses::LOCALHOST, random::random_bytes};

/// Only the system can bind a port below this.
const FIRST_OPEN_PORT: u16 = 1024;
/// The numbers that accounts get which are people's.
const PEOPLES_ACCOUNTS: std::ops::Range<u32> = 1000..65534;

/// One run's way into the app.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ticket {
    /// A name under `localhost` that no page has had before.
    pub host: String,
    /// What the link has in place of the token.
    pub key: String,
}

impl Ticket {
    /// None if the app at this address is better served by a link that lasts. Where the system has chosen
    /// the port, no link lasts anyway.
    pub fn issue(address: SocketAddr, is_port_fixed: bool) -> Option<Ticket> {
        let accounts = std::fs::read_to_string("/etc/passwd").unwrap_or_default();
        let is_shared = has_others(&accounts, rustix::process::getuid().as_raw());
        let is_wanted = address.port() >= FIRST_OPEN_PORT && (is_shared || !is_port_fixed);
        (is_wanted && LOCALHOST.contains(&address.ip())).then(|| Ticket {
            host: format!("{}.localhost", HEXLOWER.encode(&*random_bytes::<8>())),
            key: BASE64URL_NOPAD.encode(&*random_bytes::<24>()),
        })
    }
}

/// Whether anyone else has an account. If the user's own is not listed, they come from a directory.
fn has_others(accounts: &str, me: u32) -> bool {
    let numbers = || accounts.lines().filter_map(|line| line.split(':').nth(2)?.parse().ok());
    numbers().all(|it: u32| it != me)
        || numbers().any(|it| it != me && PEOPLES_ACCOUNTS.contains(&it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_computer_is_shared_if_another_person_may_have_an_account() {
        let alone =
            "root:x:0:0::/root:/bin/sh\nnobody:x:65534:65534::/:\nboat:x:1000:1000::/home/boat:";
        let two = format!("{alone}\nbase:x:1001:1001::/home/base:");
        let cases = [(alone, 1000), (&two, 1000), (alone, 0), (alone, 70_000)];
        assert_eq!(cases.map(|(accounts, me)| has_others(accounts, me)), [false, true, true, true]);
    }

    #[test]
    fn a_port_that_no_user_can_take_keeps_its_link() {
        assert!(Ticket::issue(([127, 0, 0, 1], 474).into(), false).is_none());
    }
}
