//! Links that run through other members.
//!
//! Members pass news on for each other, but only what they may read themselves. If two readers of
//! an epoch can reach each other only through someone who joined later, its key still has to get
//! across. So the two open a second link whose datagrams travel as items, and talk over that.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
};

use crate::{
    epochs::header::EpochTag,
    ids::{GroupId, PersonId},
    link::{Links, Reach},
    messages::tally::Tally,
    time::Instant,
    tuning,
    wire::Short,
};

/// The digest of a ledger, a head, and the tally of the messages that two people share.
type Holdings = (crate::ledger::LedgerDigest, Option<EpochTag>, Tally);

/// A node's tunnels.
pub struct Tunnels<T> {
    pub links: Links<T>,
    /// When this node last chose to talk to someone this way.
    chosen_at: BTreeMap<PersonId, Instant>,
    /// The group whose members carry each tunnel, and since when that is known to work. The link
    /// is not told: it would take a change for a move, and shake hands again.
    carriers: BTreeMap<Short, (GroupId, Instant)>,
    /// What each such peer last held in common with this node, and when.
    level: BTreeMap<(GroupId, PersonId), (Holdings, Instant)>,
}

impl<T> Tunnels<T> {
    pub fn new(links: Links<T>) -> Tunnels<T> {
        Tunnels {
            links: links.nested(),
            chosen_at: BTreeMap::new(),
            carriers: BTreeMap::new(),
            level: BTreeMap::new(),
        }
    }

    /// Talks to `peer` through the members of this group, until it is heard directly again.
    pub fn open(&mut self, now: Instant, group: GroupId, peer: PersonId) {
        self.chosen_at.retain(|_, at| now - *at < tuning::ROUTE_LIFE);
        self.chosen_at.insert(peer, now);
        self.carriers.insert(peer.short(), (group, now));
        self.links.locate(now, peer, address(peer.short()), now.0);
        if self.links.reach(peer) == Reach::Lost {
            self.links.ping(now, peer);
        }
    }

    /// Takes in a datagram that this group has carried. Anyone in it can claim any `sender`, so
    /// that does not take over a tunnel that another group is carrying.
    pub fn receive(&mut self, now: Instant, (group, sender): (GroupId, PersonId), datagram: &[u8]) {
        let carrier = self.carriers.entry(sender.short()).or_insert((group, now));
        if carrier.0 == group || now - carrier.1 >= tuning::ROUTE_LIFE / 2 {
            *carrier = (group, now);
        }
        self.links.receive(now, address(sender.short()), datagram);
    }

    /// The group and the member that a tunnel's address stands for.
    pub fn destination(&self, address: SocketAddr) -> Option<(GroupId, Short)> {
        let IpAddr::V4(ip) = address.ip() else { return None };
        self.carriers.get(&ip.octets()).map(|&(group, _)| (group, ip.octets()))
    }

    /// Whether a tunnel to `peer` may be opened. Across a cut every pair may want one, all through
    /// the same member, so they take turns.
    pub fn has_room(&self, now: Instant, peer: PersonId) -> bool {
        let is_busy = |&(&other, &at): &(&PersonId, &Instant)| {
            other != peer && now - at < tuning::TUNNEL_TURN
        };
        self.chosen_at.iter().filter(is_busy).count() < tuning::MOST_TUNNELS
    }

    /// A peer holds the same messages of a group as this node, and this ledger and head.
    pub fn on_level(&mut self, now: Instant, (group, peer): (GroupId, PersonId), held: Holdings) {
        if self.links.knows(peer) {
            self.level.retain(|_, (_, at)| now - *at < tuning::ROUTE_LIFE);
            self.level.insert((group, peer), (held, now));
        }
    }

    /// Whether it lately held just this, so that a tunnel would have nothing to carry.
    pub fn is_level(&self, now: Instant, peer: (GroupId, PersonId), held: Holdings) -> bool {
        let level = self.level.get(&peer);
        level.is_some_and(|&(theirs, at)| theirs == held && now - at < tuning::ROUTE_LIFE)
    }

    /// Whether talk with `peer` goes this way, given when it was last heard directly.
    pub fn is_in_use(
        &self,
        now: Instant,
        peer: PersonId,
        heard_directly_at: Option<Instant>,
    ) -> bool {
        let used_at = self.links.heard_at(peer).max(self.chosen_at.get(&peer).copied());
        used_at.is_some_and(|at| now - at < tuning::ROUTE_LIFE) && used_at > heard_directly_at
    }
}

/// What stands for an address in a tunnel.
fn address(person: Short) -> SocketAddr {
    SocketAddr::new(person.into(), 0)
}
