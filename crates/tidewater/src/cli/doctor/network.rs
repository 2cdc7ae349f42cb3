//! The doctor's look at the network: whether each address is of use, and why a member is silent.
//!
//! An address is called ok only while a peer answers through it.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
};

use anyhow::Result;
use tidewater_core::{
    PersonId, WIRE_VERSION,
    api::{Group, Peer, SeatState, Standing, Stats, Warnings, Whereabouts},
    identity::{self, Card},
};

use super::{Findings, Level};
use crate::{
    addresses::{self, list},
    api::people::{Person, Switch},
    cli::output::ago,
    client::Client,
    discovery::{self, Nearby},
    interfaces::source_for,
    wifi::{self, Radio},
};

/// The people who are named for one cause.
const NAMES_SHOWN: usize = 3;
/// A node does not try a peer to whom it has nothing to say, so older word is pointed out.
const FRESH_S: u64 = 15;

/// What a running node says of the network, beside what this machine has.
pub struct Network {
    listen: SocketAddr,
    own: Whereabouts,
    /// The addresses of the links that are up.
    local: Vec<IpAddr>,
    /// For each address of a peer that this machine has a route to, the address that it sends from.
    routes: BTreeMap<SocketAddr, IpAddr>,
    peers: Vec<Peer>,
    missing: Vec<Missing>,
    /// The members to whom this node has had nothing to say. In a large group that is most.
    untried: usize,
    /// Those whose silence is explained by their version.
    other_versions: Vec<PersonId>,
    is_discovering: bool,
    stats: Stats,
    radios: Vec<Radio>,
}

/// A member of some group who is out of reach.
struct Missing {
    name: String,
    /// What their card says, and any other address that is being tried.
    whereabouts: identity::Whereabouts,
    is_nearby: bool,
    last_heard_ms_ago: Option<u64>,
}

/// Why someone is out of reach, as far as can be told from here.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    Asleep,
    Filtered,
    NoAddress,
    NoRelay,
    NoIpv6,
    NoIpv4,
    NoRoute,
    Unknown,
}

impl Network {
    pub fn of(
        client: &Client,
        me: PersonId,
        groups: &[Group],
        warnings: &Warnings,
    ) -> Result<Network> {
        let other_versions = Vec::from_iter(warnings.other_versions.iter().map(|it| it.who.id));
        let (peers, nearby): (Vec<Peer>, Vec<Nearby>) =
            (client.get("/v1/peers")?, client.get("/v1/nearby")?);
        let members =
            groups.iter().filter(|it| it.standing != Standing::Out).flat_map(|it| &it.members);
        let silent =
            members.filter(|it| it.id != me && it.seat == SeatState::Standing && !it.in_reach);
        let silent = silent.filter(|it| !other_versions.contains(&it.id));
        let mut missing = Vec::new();
        let mut silent = BTreeMap::from_iter(silent.map(|it| (it.id, it)));
        let untried = silent.extract_if(.., |id, _| peers.iter().all(|it| it.id != *id)).count();
        for (id, member) in silent {
            let Person { card, .. } = client.get(&format!("/v1/people/{id}"))?;
            let mut whereabouts = Card::from_text(&card)?.profile.whereabouts.clone();
            let tried = peers.iter().find(|it| it.id == id).and_then(|it| it.address);
            whereabouts.addresses.extend(tried.filter(|it| !whereabouts.addresses.contains(it)));
            missing.push(Missing {
                name: member.name.clone(),
                last_heard_ms_ago: member.last_heard_ms_ago,
                whereabouts,
                is_nearby: nearby.iter().any(|it| it.id == id),
            });
        }
        let listed = missing.iter().flat_map(|it| it.whereabouts.addresses.iter().copied());
        let addresses = peers.iter().filter_map(|it| it.address).chain(listed);
        Ok(Network {
            listen: client.endpoint().listen,
            own: client.get("/v1/me/address")?,
            local: addresses::of_this_machine(),
            routes: addresses.filter_map(|to| Some((to, source_for(to)?))).collect(),
            is_discovering: client.get::<Switch>("/v1/discovery")?.enabled,
            stats: client.get("/v1/stats")?,
            radios: wifi::radios(),
            peers,
            missing,
            untried,
            other_versions,
        })
    }

    fn answering(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| peer.in_reach && peer.last_heard_ms_ago.is_some())
    }

    /// The peers who answer directly what is sent from this address, or from its /64.
    fn users_of(&self, ip: IpAddr) -> impl Iterator<Item = &Peer> {
        let is_it = move |source: &IpAddr| match (*source, ip) {
            (IpAddr::V6(source), IpAddr::V6(ip)) => source.octets()[..8] == ip.octets()[..8],
            (source, _) => source == ip,
        };
        let direct = self.answering().filter(|peer| !peer.is_relayed);
        direct
            .filter(move |peer| peer.address.and_then(|it| self.routes.get(&it)).is_some_and(is_it))
    }

    fn cause(&self, Missing { whereabouts, is_nearby, .. }: &Missing) -> Cause {
        let addresses = &whereabouts.addresses;
        let has = |is_ipv4| self.own.addresses.iter().any(|own| own.is_ipv4() == is_ipv4);
        match () {
            () if whereabouts.sleeps => Cause::Asleep,
            () if *is_nearby => Cause::Filtered,
            () if addresses.is_empty() => Cause::NoAddress,
            () if !whereabouts.relays.is_empty() => Cause::NoRelay,
            () if addresses.iter().any(|it| self.routes.contains_key(it)) => Cause::Unknown,
            () if addresses.iter().all(SocketAddr::is_ipv6) && !has(false) => Cause::NoIpv6,
            () if addresses.iter().all(SocketAddr::is_ipv4) && !has(true) => Cause::NoIpv4,
            () => Cause::NoRoute,
        }
    }

    fn explain(&self, cause: Cause, example: &Missing) -> String {
        let (port, at) = (self.listen.port(), list(&example.whereabouts.addresses));
        match cause {
            Cause::Asleep => {
                "probably asleep; a phone answers only while its app is open".to_owned()
            }
            Cause::Filtered => format!(
                "announced on this network, and not answering; unless they have just left, open UDP \
                 port {port} in the firewalls at both ends, and let the access point's clients \
                 talk to each other"
            ),
            Cause::NoAddress => format!(
                "no address is known; bring them onto this network with UDP port {} open, or add \
                 their present card",
                discovery::PORT
            ),
            Cause::NoRelay => "behind NAT, and not answering through the nodes that their card \
                               names; those are off or out of reach, or they are"
                .to_owned(),
            Cause::NoIpv6 | Cause::NoIpv4 => format!(
                "at {at}, and this node has no {0}; give it {0}, or run a node that has both",
                if cause == Cause::NoIpv6 { "IPv6" } else { "IPv4" }
            ),
            Cause::NoRoute => format!(
                "at {at}, to which this machine has no route; join the networks, or run a node \
                 that is on both"
            ),
            Cause::Unknown => format!(
                "not answering at {at}; they are off or cut off, have moved (add their present \
                 card{}), or are behind NAT (have them `tidewater meet` your card)",
                if self.is_discovering { "" } else { ", or `tidewater discovery on`" }
            ),
        }
    }
}

/// How long ago the least recent of these was heard, in milliseconds.
fn oldest<'a>(peers: impl Iterator<Item = &'a Peer>) -> Option<u64> {
    peers.filter_map(|peer| peer.last_heard_ms_ago).max()
}

impl Findings {
    pub fn examine_network(&mut self, network: &Network) {
        // A mesh on one machine is fine for a trial, but it can't reach a peer anywhere else.
        let is_far = |peer: &Peer| peer.address.is_none_or(|it| !it.ip().is_loopback());
        let level = if network.peers.iter().any(is_far) { Level::Problem } else { Level::Warning };
        let Network { listen, local, .. } = network;
        if local.is_empty() {
            self.add(
                level,
                "address",
                "no network link is up; join the mesh, and the node will follow",
            );
        } else if listen.ip().is_loopback() {
            self.add(
                level,
                "address",
                format!("only this machine can reach {listen}; start without --listen"),
            );
        } else {
            self.examine_card(network, level);
            self.examine_missing(network);
        }
        self.examine_peers(network);
        for Radio { name, .. } in
            network.radios.iter().filter(|it| it.saves_power && it.joined.is_some())
        {
            let advice = format!(
                "{name} has Wi-Fi power save on, which can hold messages up for seconds; \
                 `sudo iw dev {name} set power_save off`, and see the field guide to keep it off"
            );
            self.add(Level::Warning, "power_save", advice);
        }
    }

    fn examine_card(&mut self, network: &Network, if_useless: Level) {
        let Network { own, local, .. } = network;
        if own.addresses.is_empty() {
            let advice = "the card has no address, since the links have only link-local ones; \
                          only people on this network can find this node";
            self.add(Level::Warning, "address", advice);
        }
        let is_any_used = own.addresses.iter().any(|it| network.users_of(it.ip()).count() > 0);
        for address in &own.addresses {
            let (level, verdict) = match network.users_of(address.ip()).count() {
                _ if address.ip().is_loopback() => {
                    (if_useless, "which is no use to others; start without --advertise".to_owned())
                }
                _ if !local.contains(&address.ip()) => {
                    let advice = "which is not this machine now; unless a router forwards it here, \
                                  bring its link up, or start without --advertise";
                    (Level::Warning, advice.to_owned())
                }
                _ if own.seen_at.is_some_and(|it| it.is_ipv4() == address.is_ipv4()) => {
                    (Level::Note, "which may be of use only on this side of the NAT".to_owned())
                }
                0 if is_any_used => (Level::Note, "which no peer is using".to_owned()),
                0 => {
                    let advice = "through which no peer answers yet; behind a router with NAT, \
                                  `tidewater meet` the card of a node outside, and then give out \
                                  your card anew";
                    (Level::Note, advice.to_owned())
                }
                users => (Level::Ok, format!("through which {users} peers answer")),
            };
            let age = oldest(network.users_of(address.ip())).filter(|_| level == Level::Ok);
            self.add_dated(level, "address", format!("the card says {address}, {verdict}"), age);
        }
        if let Some(outside) = own.seen_at {
            let relays = || network.answering().filter(|peer| own.relays.contains(&peer.id));
            let (level, verdict) = match relays().count() {
                0 => (
                    Level::Problem,
                    "none answers; `tidewater meet` the card of a node outside".to_owned(),
                ),
                count => (Level::Note, format!("{count} of them answer")),
            };
            let message = format!(
                "this node is behind NAT, and is seen at {}; others reach it through the nodes \
                 that its card names, and {verdict}",
                outside.ip()
            );
            self.add_dated(level, "nat", message, oldest(relays()));
        }
    }

    fn examine_missing(&mut self, network: &Network) {
        let mut by_cause = BTreeMap::<Cause, Vec<&Missing>>::new();
        network
            .missing
            .iter()
            .for_each(|it| by_cause.entry(network.cause(it)).or_default().push(it));
        for (cause, people) in by_cause {
            let name = |it: &&Missing| match it.last_heard_ms_ago {
                Some(ms) => format!("{} (last heard {})", it.name, ago(ms)),
                None => it.name.clone(),
            };
            let names = Vec::from_iter(people.iter().take(NAMES_SHOWN).map(name)).join(", ");
            let more = people.len().saturating_sub(NAMES_SHOWN);
            let more = if more > 0 { format!(" and {more} more") } else { String::new() };
            let message = format!("{names}{more}: {}", network.explain(cause, people[0]));
            self.add(Level::Warning, "missing", message);
        }
        if network.untried > 0 {
            let advice = format!(
                "{} members have not been tried; `tidewater health` asks them",
                network.untried
            );
            self.add(Level::Note, "untried", advice);
        }
    }

    fn examine_peers(&mut self, network: &Network) {
        let Network { listen, peers, stats, .. } = network;
        let (in_reach, all) = (network.answering().count(), peers.len());
        // The count is of the whole run, so it says nothing once anyone answers.
        if stats.version_mismatches > 0 && in_reach == 0 && network.other_versions.is_empty() {
            let message = format!(
                "a peer does not speak wire format {WIRE_VERSION}; compare `tidewater --version` \
                 on both, and upgrade the older"
            );
            self.add(Level::Warning, "version", message);
        }
        let relayed = network.answering().filter(|peer| peer.is_relayed).count();
        if relayed > 0 {
            let message =
                format!("{relayed} peers have no direct way here, and answer through another node");
            let age = oldest(network.answering().filter(|peer| peer.is_relayed));
            self.add_dated(Level::Note, "relayed", message, age);
        }
        if in_reach > 0 {
            let age = oldest(network.answering());
            self.add_dated(Level::Ok, "peers", format!("{in_reach} of {all} peers answer"), age);
            let stale = network
                .answering()
                .filter(|it| it.last_heard_ms_ago > Some(FRESH_S * 1000))
                .count();
            if stale > 0 {
                let advice = format!(
                    "{stale} of them have not been heard in the last {FRESH_S} s; `tidewater health` asks every member now"
                );
                self.add(Level::Note, "stale", advice);
            }
            return;
        }
        let routed =
            peers.iter().filter_map(|it| it.address).find(|it| network.routes.contains_key(it));
        let is_explained = !network.missing.is_empty()
            && network.missing.iter().all(|it| network.cause(it) != Cause::Unknown);
        let cause = match routed.map(|address| address.ip()).filter(|_| !is_explained) {
            _ if all == 0 => return,
            _ if !network.other_versions.is_empty() => "see above".to_owned(),
            None => "see above".to_owned(),
            Some(example) if stats.datagrams_received > 0 => {
                format!("some did earlier, so a link is down or they are off; try `ping {example}`")
            }
            Some(_) if stats.datagrams_rejected > 0 => {
                "datagrams arrive but none is valid, so the link damages them, or they are meant \
                 for someone who had this address before"
                    .to_owned()
            }
            Some(example) => format!(
                "nothing has arrived at all; try `ping {example}`, and if that works, open UDP \
                 port {} in the firewalls at both ends and check that their node is running",
                listen.port()
            ),
        };
        self.add(Level::Problem, "peers", format!("none of {all} peers answers: {cause}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(text: &str) -> SocketAddr {
        format!("{text}:4747").parse().unwrap()
    }

    fn healthy() -> Network {
        let (here, there) = (at("192.0.2.1"), at("192.0.2.9"));
        let peer = Peer {
            id: PersonId::default(),
            address: Some(there),
            is_relayed: false,
            last_heard_ms_ago: Some(5),
            round_trip_ms: Some(40),
            in_reach: true,
        };
        Network {
            listen: at("0.0.0.0"),
            own: Whereabouts { addresses: vec![here], ..Whereabouts::default() },
            local: vec![here.ip()],
            routes: [(there, here.ip())].into(),
            peers: vec![peer],
            missing: Vec::new(),
            untried: 0,
            other_versions: Vec::new(),
            is_discovering: true,
            stats: Stats::default(),
            radios: Vec::new(),
        }
    }

    fn complaints(spoil: impl FnOnce(&mut Network)) -> String {
        let mut network = healthy();
        spoil(&mut network);
        let mut findings = Findings::default();
        findings.examine_network(&network);
        findings.0.into_iter().filter(|f| f.level != Level::Ok).map(|f| f.message).collect()
    }

    #[test]
    fn a_healthy_node_gets_no_complaint() {
        assert_eq!(complaints(|_| {}), "");
    }

    #[test]
    fn what_is_said_of_peers_has_the_age_of_its_oldest_evidence() {
        let (mut network, mut findings) = (healthy(), Findings::default());
        network.peers.push(Peer { last_heard_ms_ago: Some(25_000), ..healthy().peers.remove(0) });
        let (name, whereabouts) = ("Ana".into(), identity::Whereabouts::default());
        network.missing.push(Missing {
            name,
            whereabouts,
            is_nearby: false,
            last_heard_ms_ago: Some(600_000),
        });
        findings.examine_network(&network);
        let of = |check| findings.0.iter().find(|it| it.check == check).unwrap();
        assert_eq!(of("peers").message, "2 of 2 peers answer (as of 25 s ago)");
        assert_eq!([of("peers").age_s, of("address").age_s], [Some(25); 2]);
        assert!(of("stale").message.starts_with("1 of them"));
        assert!(of("missing").message.starts_with("Ana (last heard 10 min ago):"));
    }

    #[test]
    fn power_save_is_pointed_out_on_a_radio_that_is_in_use() {
        let of = |joined, saves_power| {
            let radio = Radio { name: "wlan0".into(), joined, saves_power, ..Radio::default() };
            complaints(|network| network.radios.push(radio))
        };
        assert!(of(Some([1; 6]), true).contains("iw dev wlan0 set power_save off"));
        assert_eq!([of(Some([1; 6]), false), of(None, true)], ["", ""]);
    }

    #[test]
    fn silence_is_told_from_rejection_and_from_a_lost_link() {
        let unanswered = |stats| {
            complaints(|network| {
                network.peers[0].in_reach = false;
                network.stats = stats;
            })
        };
        let none = Stats::default();
        assert!(unanswered(none).contains("open UDP port 4747"));
        assert!(unanswered(Stats { datagrams_rejected: 3, ..none }).contains("none is valid"));
        assert!(unanswered(Stats { datagrams_received: 3, ..none }).contains("did earlier"));
        assert!(unanswered(Stats { version_mismatches: 1, ..none }).contains("wire format"));
    }

    #[test]
    fn an_address_that_others_cannot_use_is_pointed_out() {
        assert!(complaints(|n| n.local.clear()).contains("no network link"));
        assert!(complaints(|n| n.listen.set_ip([127, 0, 0, 1].into())).contains("--listen"));
        assert!(complaints(|n| n.local[0] = [192, 0, 2, 77].into()).contains("not this machine"));
        assert!(complaints(|n| n.own.addresses[0] = at("127.0.0.1")).contains("no use to others"));
        assert!(complaints(|n| n.peers[0].is_relayed = true).contains("no peer answers yet"));
        assert!(complaints(|n| n.own.seen_at = Some(at("10.0.0.1"))).contains("none answers"));
    }

    #[test]
    fn a_silent_member_is_told_apart_by_what_their_card_says() {
        let of = |addresses: &[&str], has_relay: bool, is_nearby| {
            let relays = Vec::from_iter(has_relay.then(|| (PersonId::default(), at("192.0.2.9"))));
            let addresses = addresses.iter().map(|it| at(it)).collect();
            let whereabouts = identity::Whereabouts { addresses, relays, sleeps: false };
            complaints(|n| {
                n.missing.push(Missing {
                    name: "Ana".into(),
                    whereabouts,
                    is_nearby,
                    last_heard_ms_ago: None,
                })
            })
        };
        assert!(of(&["192.0.2.9"], false, true).starts_with("Ana: announced on this network"));
        let whereabouts = identity::Whereabouts { sleeps: true, ..at("192.0.2.9").into() };
        let phone =
            Missing { name: "Ben".into(), whereabouts, is_nearby: true, last_heard_ms_ago: None };
        assert!(complaints(|n| n.missing.push(phone)).starts_with("Ben: probably asleep"));
        assert!(of(&[], false, false).starts_with("Ana: no address is known"));
        assert!(of(&["192.168.8.2"], true, false).starts_with("Ana: behind NAT"));
        assert!(of(&["[200::1]"], false, false).contains("has no IPv6"));
        assert!(of(&["[200::1]", "10.0.0.1"], false, false).contains("has no route"));
        assert!(of(&["[200::1]", "192.0.2.9"], false, false).contains("off or cut off"));
    }
}
