//! `tidewater doctor`: looks at the folder, the node and the network, and says what to do.
//!
//! It sends nothing to the mesh. The node is already trying its peers, and its counts tell
//! silence from rejection.

use std::{
    fs,
    net::{IpAddr, SocketAddr},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::ExitCode,
};

use anyhow::Result;
use serde::Serialize;
use tidewater_core::{
    WIRE_VERSION,
    api::{Group, Peer, Shortage, Standing, Stats, WaitReason},
};

use super::{groups::why_waiting, output::Output};
use crate::{
    addresses, api::node::Me, client::Client, config::Settings, driver::free_bytes, folder::Folder,
};

/// Less free space than this, beyond the reserve, is worth a warning.
const LOW_SPACE_MB: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Level {
    Ok,
    Warning,
    Problem,
}

#[derive(Debug, Serialize)]
struct Finding {
    level: Level,
    /// A stable name, for scripts.
    check: &'static str,
    message: String,
}

#[derive(Default)]
struct Findings(Vec<Finding>);

/// What a running node says of the network, beside what this machine has.
struct Network {
    listen: SocketAddr,
    on_card: SocketAddr,
    local: Vec<IpAddr>,
    peers: Vec<Peer>,
    stats: Stats,
}

/// Fails if it finds a problem. Warnings alone don't fail it.
pub fn run(folder: &Folder, out: Output) -> Result<ExitCode> {
    let mut findings = Findings::default();
    findings.examine_folder(folder);
    if let Err(error) = findings.examine_node(folder) {
        findings.add(Level::Problem, "node", format!("{error:#}"));
    }
    let is_well = findings.0.iter().all(|finding| finding.level != Level::Problem);
    out.list(findings.0, "", |Finding { level, message, .. }| match level {
        Level::Ok => format!("ok       {message}"),
        Level::Warning => format!("warning  {message}"),
        Level::Problem => format!("PROBLEM  {message}"),
    })?;
    Ok(if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Findings {
    fn add(&mut self, level: Level, check: &'static str, message: impl Into<String>) {
        self.0.push(Finding { level, check, message: message.into() });
    }

    fn examine_folder(&mut self, folder: &Folder) {
        let settings = Settings::read(&folder.config()).unwrap_or_else(|error| {
            self.add(Level::Problem, "config", format!("{error:#}"));
            Settings::default()
        });
        for path in [folder.path(), &settings.identity_in(folder)] {
            if fs::metadata(path).is_ok_and(|file| file.permissions().mode() & 0o077 != 0) {
                let advice =
                    format!("other users can see into {0}; `chmod go= {0}`", path.display());
                self.add(Level::Warning, "permissions", advice);
            }
        }
        self.examine_disk(folder.path(), settings.reserve_bytes() / 1_000_000);
    }

    fn examine_disk(&mut self, path: &Path, reserve_mb: u64) {
        if let Some(free_mb) = free_bytes(path).map(|bytes| bytes / 1_000_000) {
            if free_mb < reserve_mb + LOW_SPACE_MB {
                let advice =
                    format!("only {free_mb} MB are free, and messages stop at {reserve_mb}");
                self.add(Level::Warning, "space", advice);
            } else {
                self.add(Level::Ok, "space", format!("{free_mb} MB are free"));
            }
        }
        for entry in path.read_dir().into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with("damaged-") {
                let advice = format!(
                    "a damaged store was set aside in {}; check the disk, and delete that folder \
                     once the groups are back",
                    entry.path().display()
                );
                self.add(Level::Warning, "damage", advice);
            }
        }
    }

    fn examine_node(&mut self, folder: &Folder) -> Result<()> {
        let client = Client::of(folder)?;
        let me: Me = client.get("/v1/me")?;
        self.add(Level::Ok, "node", "the node is running, and its disk works");
        let network = Network {
            listen: client.endpoint().listen,
            on_card: tidewater_core::read_card(&me.card)?.addresses[0],
            local: addresses::of_this_machine(),
            peers: client.get("/v1/peers")?,
            stats: client.get("/v1/stats")?,
        };
        self.examine_addresses(&network);
        self.examine_peers(&network);
        self.examine_groups(&super::lookup::groups(&client)?);
        Ok(())
    }

    fn examine_addresses(&mut self, Network { listen, on_card, local, peers, .. }: &Network) {
        // A mesh on one machine is fine for a trial, but it can't reach a peer anywhere else.
        let has_far_peers =
            peers.iter().any(|peer| peer.address.is_some_and(|it| !it.ip().is_loopback()));
        let confined = if has_far_peers { Level::Problem } else { Level::Warning };
        let (level, message) = if local.is_empty() {
            (confined, "no network link is up; join the mesh, then restart the node".to_owned())
        } else if listen.ip().is_loopback() {
            (confined, format!("only this machine can reach {listen}; start without --listen"))
        } else if on_card.ip().is_loopback() {
            let advice = "restart the node now that a link is up, or set --advertise";
            (confined, format!("the card says {on_card}, which is no use to others; {advice}"))
        } else if !local.contains(&on_card.ip()) {
            let advice =
                "unless a router forwards it here, restart the node or correct --advertise";
            (
                Level::Warning,
                format!("the card says {on_card}, which is not this machine; {advice}"),
            )
        } else {
            (Level::Ok, format!("others are told to send to {on_card}, which is this machine"))
        };
        self.add(level, "address", message);

        let has_ipv6 = listen.is_ipv6() && local.iter().any(IpAddr::is_ipv6);
        let is_beyond = |peer: &&Peer| {
            peer.address.is_some_and(|it| it.is_ipv6()) && !peer.in_reach && !has_ipv6
        };
        if let Some(peer) = peers.iter().find(is_beyond) {
            let advice = "give this machine an IPv6 address, and listen on [::]";
            let message = format!(
                "a peer is at {}, and this node has no IPv6; {advice}",
                addresses::list(peer.address.as_slice())
            );
            self.add(Level::Warning, "ipv6", message);
        }
    }

    fn examine_peers(&mut self, Network { listen, peers, stats, .. }: &Network) {
        if stats.version_mismatches > 0 {
            let message = format!(
                "a peer does not speak wire format {WIRE_VERSION}; compare `tidewater --version` \
                 on both, and upgrade the older"
            );
            self.add(Level::Warning, "version", message);
        }
        let answers = |peer: &&Peer| peer.in_reach && peer.last_heard_ms_ago.is_some();
        let (in_reach, all) = (peers.iter().filter(answers).count(), peers.len());
        let Some(example) = peers.iter().find_map(|peer| Some(peer.address?.ip())) else { return };
        if in_reach > 0 {
            return self.add(Level::Ok, "peers", format!("{in_reach} of {all} peers answer"));
        }
        let cause = if stats.datagrams_received > 0 {
            format!("some did earlier, so a link is down or they are off; try `ping {example}`")
        } else if stats.datagrams_rejected > 0 {
            "datagrams arrive but none is valid, so the link damages them, or they are meant for \
             someone who had this address before"
                .to_owned()
        } else {
            format!(
                "nothing has arrived at all; try `ping {example}`, and if that works, open UDP \
                 port {} in the firewalls at both ends and check that their node is running",
                listen.port()
            )
        };
        self.add(Level::Problem, "peers", format!("none of {all} peers answers: {cause}"));
    }

    fn examine_groups(&mut self, groups: &[Group]) {
        if groups.iter().all(|group| group.standing == Standing::Out) {
            let advice = "this node is in no group, so it has nobody to talk to; give a member \
                          your card (`tidewater card`), or create a group";
            self.add(Level::Warning, "groups", advice);
        }
        for Group { name, standing, waiting, shortage, flooding, two_faced, members, .. } in groups
        {
            if let Some(shortage) = shortage {
                let message = match shortage {
                    Shortage::Disk => "the disk is too full for messages; free some space",
                    Shortage::Ledger => "there is no room for more joins; start a new group",
                };
                self.add(Level::Problem, "room", format!("in {name}, {message}"));
            }
            for member in members.iter().filter(|member| flooding.contains(&member.id)) {
                let advice = "sends more than this node takes; stop their program, or remove them";
                self.add(Level::Warning, "flood", format!("in {name}, {} {advice}", member.name));
            }
            for member in members.iter().filter(|member| two_faced.contains(&member.id)) {
                let advice = "has told members different things in one message; remove them";
                self.add(Level::Problem, "twins", format!("in {name}, {} {advice}", member.name));
            }
            if *standing == Standing::Schism {
                let advice = "agree by voice which one goes on, and have it invite the others";
                let message = format!("{name} has split into two groups; {advice}");
                self.add(Level::Problem, "schism", message);
            }
            if let Some(reason) = *waiting {
                let needs_user = reason == WaitReason::Question;
                let level = if needs_user { Level::Problem } else { Level::Warning };
                self.add(
                    level,
                    "waiting",
                    format!("in {name}, messages wait {}", why_waiting(reason)),
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_core::PersonId;

    use super::*;

    fn healthy() -> Network {
        let peer = Peer {
            id: PersonId::default(),
            address: "192.0.2.9:4747".parse().ok(),
            is_relayed: false,
            last_heard_ms_ago: Some(5),
            round_trip_ms: Some(40),
            in_reach: true,
        };
        Network {
            listen: "0.0.0.0:4747".parse().unwrap(),
            on_card: "192.0.2.1:4747".parse().unwrap(),
            local: vec!["192.0.2.1".parse().unwrap()],
            peers: vec![peer],
            stats: Stats::default(),
        }
    }

    fn complaints(spoil: impl FnOnce(&mut Network)) -> String {
        let mut network = healthy();
        spoil(&mut network);
        let mut findings = Findings::default();
        findings.examine_addresses(&network);
        findings.examine_peers(&network);
        findings.0.into_iter().filter(|f| f.level != Level::Ok).map(|f| f.message).collect()
    }

    #[test]
    fn a_healthy_node_gets_no_complaint() {
        assert_eq!(complaints(|_| {}), "");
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
    }
}
