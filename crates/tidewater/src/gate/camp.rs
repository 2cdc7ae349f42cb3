//! What all of a gate's lines share: the box, its guests, and those around it.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Instant,
};

use tidewater_api::{
    gate::{HEARTBEAT, Lease, ToGuest},
    handle::NodeHandle,
    host::Nearby,
};
use tidewater_core::{Node, api::Whereabouts, identity::Card};
use tokio::sync::watch;

use super::{destinations::Home, guests::Guests};
use crate::{
    discovery::{Discovery, Found},
    driver::Clock,
    interfaces::{Link, all_links},
    random::random_bytes,
};

pub struct Camp {
    pub node: NodeHandle,
    pub discovery: Discovery,
    /// What the node's socket is bound to. Lent ports are on the same address.
    pub listen: SocketAddr,
    pub links: watch::Sender<Vec<Link>>,
    run: (u32, Clock),
    guests: Mutex<Guests>,
    outlook: tokio::sync::Mutex<Option<(Instant, Arc<Outlook>)>>,
}

/// How things stood with the box, at most a beat ago.
pub struct Outlook {
    pub home: Home,
    pub listing: Nearby,
    /// With the node's own port.
    pub lease: Lease,
    pub holds_mail: bool,
    /// Those whose beacons it hears.
    pub heard: Vec<Found>,
}

impl Camp {
    pub fn new(node: NodeHandle, discovery: Discovery, listen: SocketAddr) -> Camp {
        let (links, guests, outlook) = Default::default();
        let run = (u32::from_le_bytes(*random_bytes()), Clock::start());
        Camp { node, discovery, listen, links, run, guests, outlook }
    }

    /// The phones' Wi-Fi may be a link that the node's socket is not on.
    pub async fn follow_links(&self) {
        loop {
            let links = all_links();
            self.links.send_if_modified(|old| std::mem::replace(old, links) != *old);
            tokio::time::sleep(HEARTBEAT).await;
        }
    }

    pub fn clock(&self) -> ToGuest {
        ToGuest::Clock { run: self.run.0, steady_s: self.run.1.now().instant.0 / 1_000_000 }
    }

    pub fn guests(&self) -> MutexGuard<'_, Guests> {
        self.guests.lock().expect("nothing panics while it holds the lock")
    }

    /// While the node is stopped for its disk, guests go on by the last one.
    pub async fn outlook(&self) -> Option<Arc<Outlook>> {
        let mut kept = self.outlook.lock().await;
        if kept.as_ref().is_none_or(|(at, _)| at.elapsed() >= HEARTBEAT) {
            let home = Home {
                node: self.listen,
                ips: self.links.borrow().iter().map(|it| it.ip).collect(),
            };
            let heard = self.discovery.neighbours();
            // A command waits for the disk, before which a new card may not be given out.
            let fresh = self.node.command(move |node: &mut Node, now| {
                let card = Card::of(Card::from_text(&node.card())?.profile);
                let Whereabouts { addresses, subnets, site, .. } = node.whereabouts();
                Ok(Outlook {
                    home,
                    listing: Nearby::of(&card),
                    lease: Lease { addresses, subnets, site, label: node.surroundings().site },
                    holds_mail: node.mail(now).bag.is_some(),
                    heard,
                })
            });
            let latest = fresh.await.ok().map(Arc::new).or(kept.take().map(|it| it.1));
            *kept = latest.map(|it| (Instant::now(), it));
        }
        kept.as_ref().map(|it| it.1.clone())
    }
}
