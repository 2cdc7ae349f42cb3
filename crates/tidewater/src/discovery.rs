//! Finding people nearby: each node publishes its contact card on the local link, by mDNS.
//!
//! This only saves carrying cards by hand. Chat never depends on it, and while it is on, anyone
//! on the link can read this person's name.

use std::{collections::BTreeMap, convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use data_encoding::HEXLOWER;
use mdns_sd::{IfKind, ServiceDaemon, ServiceEvent, ServiceInfo, TxtProperties};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewater_core::{PersonId, read_card};
use tokio::sync::watch;

use crate::driver::NodeHandle;

const SERVICE: &str = "_tidewater._udp.local.";
/// A TXT string holds 255 bytes with its key, so a card goes in parts: `c0`, `c1` and so on.
const PART_CHARS: usize = 240;
/// Anyone can announce any number of cards, so the list has a bound.
const MAX_NEARBY: usize = 1000;
/// The mDNS library keeps every record that anyone sends, so it is started afresh when it holds
/// more than the list could use, counting a few timers for each. It is asked at this interval.
const MAX_RECORDS: (i64, Duration) = (30 * MAX_NEARBY as i64, Duration::from_secs(2));
/// The pause before trying again when the network or the node is not there.
const RETRY: Duration = Duration::from_secs(10);

/// Someone whose node is on the local network.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Nearby {
    /// The person.
    pub id: PersonId,
    /// What they call themselves. Anyone can choose any name: compare safety numbers.
    pub name: String,
    /// Their contact card.
    pub card: String,
}

/// The switch, and the list of those found.
#[derive(Clone)]
pub struct Discovery {
    enabled: watch::Sender<bool>,
    found: Arc<std::sync::Mutex<BTreeMap<String, Nearby>>>,
}

impl Discovery {
    /// Starts the task. While switched off it has no thread and no socket.
    pub fn spawn(node: NodeHandle, listen: SocketAddr, enabled: bool) -> Discovery {
        let discovery = Discovery { enabled: watch::Sender::new(enabled), found: Arc::default() };
        tokio::spawn(discovery.clone().run(node, listen));
        discovery
    }

    /// Whether it is switched on.
    pub fn is_enabled(&self) -> bool {
        *self.enabled.borrow()
    }

    /// Switches it on or off.
    pub fn set_enabled(&self, enabled: bool) {
        self.enabled.send_if_modified(|old| std::mem::replace(old, enabled) != enabled);
    }

    /// Publishes the node's card anew.
    pub fn card_changed(&self) {
        self.enabled.send_modify(|_| {});
    }

    /// Those found, in order of name.
    pub fn nearby(&self) -> Vec<Nearby> {
        let mut nearby: Vec<Nearby> = self.found().values().cloned().collect();
        nearby.sort_by(|a, b| (&a.name, a.id).cmp(&(&b.name, b.id)));
        nearby.dedup_by_key(|person| person.id);
        nearby
    }

    fn found(&self) -> std::sync::MutexGuard<'_, BTreeMap<String, Nearby>> {
        self.found.lock().expect("nothing panics with the list locked")
    }

    async fn run(self, node: NodeHandle, listen: SocketAddr) {
        let mut switch = self.enabled.subscribe();
        loop {
            let enabled = *switch.borrow_and_update();
            tokio::select! {
                _ = switch.changed() => {}
                Err(error) = self.announce_and_browse(&node, listen), if enabled => {
                    tracing::warn!(%error, "can't look for people nearby");
                    tokio::time::timeout(RETRY, switch.changed()).await.ok();
                }
            }
            self.found().clear();
        }
    }

    async fn announce_and_browse(&self, node: &NodeHandle, at: SocketAddr) -> anyhow::Result<()> {
        let (me, card) = node.read(|node, _| Ok((node.id(), node.card()))).await?;
        let responder = Responder::announce(&card, at)?;
        let events = responder.daemon.browse(SERVICE)?;
        let mut overflow = std::pin::pin!(responder.overflow());
        loop {
            let event = tokio::select! {
                event = events.recv_async() => event?,
                Err(error) = &mut overflow => return Err(error),
            };
            match event {
                ServiceEvent::ServiceResolved(service) => {
                    let card = join_card(service.get_properties());
                    let mut found = self.found();
                    let has_room =
                        found.len() < MAX_NEARBY || found.contains_key(&service.fullname);
                    if has_room
                        && let Ok(contact) = read_card(&card)
                        && contact.id != me
                    {
                        let person = Nearby { id: contact.id, name: contact.name, card };
                        found.insert(service.fullname.clone(), person);
                    }
                }
                ServiceEvent::ServiceRemoved(_, name) => drop(self.found().remove(&name)),
                _ => {}
            }
        }
    }
}

/// The mDNS thread, which says goodbye and ends when this is dropped.
struct Responder {
    daemon: ServiceDaemon,
}

impl Responder {
    fn announce(card: &str, listen: SocketAddr) -> mdns_sd::Result<Responder> {
        let responder = Responder { daemon: ServiceDaemon::new()? };
        let daemon = &responder.daemon;
        // A node that listens on one address is of no use to those on its other links.
        if !listen.ip().is_unspecified() {
            daemon.disable_interface(IfKind::All)?;
            daemon.enable_interface(IfKind::Addr(listen.ip()))?;
        }
        // A new card gets a new name, so that no cache goes on serving the old one.
        let name = HEXLOWER.encode(&Sha256::digest(card)[..8]);
        let host = format!("{name}.local.");
        let parts = split_card(card);
        let service = ServiceInfo::new(SERVICE, &name, &host, (), listen.port(), &parts[..])?;
        daemon.register(service.enable_addr_auto())?;
        Ok(responder)
    }

    /// Fails once it has been sent too much.
    async fn overflow(&self) -> anyhow::Result<Infallible> {
        loop {
            tokio::time::sleep(MAX_RECORDS.1).await;
            let counts = self.daemon.get_metrics()?.recv_async().await?;
            let held = counts.iter().filter(|(of, _)| of.starts_with("cached") || *of == "timer");
            let held: i64 = held.map(|(_, count)| count).sum();
            anyhow::ensure!(held <= MAX_RECORDS.0, "someone is flooding the link with mDNS");
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.daemon.shutdown().ok();
    }
}

fn split_card(card: &str) -> Vec<(String, String)> {
    let parts = card.as_bytes().chunks(PART_CHARS).enumerate();
    parts.map(|(n, part)| (format!("c{n}"), String::from_utf8_lossy(part).into_owned())).collect()
}

fn join_card(properties: &TxtProperties) -> String {
    (0..).map_while(|n| properties.get_property_val_str(&format!("c{n}"))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_card_longer_than_one_txt_string_arrives_whole() {
        let card: String = ('a'..='z').cycle().take(700).collect();
        let service = ServiceInfo::new(SERVICE, "a", "a.local.", (), 1, &split_card(&card)[..]);
        assert_eq!(join_card(service.unwrap().get_properties()), card);
    }

    #[tokio::test]
    async fn a_flood_of_records_is_noticed() {
        let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let port = std::net::UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let responder = Responder { daemon: ServiceDaemon::new_with_port(port).unwrap() };
        responder.daemon.disable_interface(IfKind::All).unwrap();
        responder.daemon.enable_interface(IfKind::LoopbackV4).unwrap();
        let flood = async {
            for batch in 0u32.. {
                // A response with thirty address records, each good for a day.
                let mut packet = vec![0, 0, 0x84, 0, 0, 0, 0, 30, 0, 0, 0, 0];
                for n in 0..30 {
                    packet.extend(format!("\x0a{batch:08}{n:02}\x05local\0").bytes());
                    packet.extend([0, 1, 0, 1, 0, 1, 0x51, 0x80, 0, 4, 127, 0, 0, 2]);
                }
                sender.send_to(&packet, ("127.0.0.1", port)).unwrap();
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            Err(error) = responder.overflow() => assert!(error.to_string().contains("flooding")),
            _ = tokio::time::timeout(Duration::from_secs(120), flood) => panic!("it went unnoticed"),
        }
    }
}
