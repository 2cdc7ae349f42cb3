//! Which of this machine's addresses go on its card, and in what order.
//!
//! Others take the first for where this node is. So it must not be one that many machines have alike,
//! as they do on a network that each runs for itself: for its phone, or for its containers.

use std::net::{IpAddr, Ipv6Addr};

use super::Link;

/// What else is known of this machine's addresses.
#[derive(Default)]
pub struct Clues {
    /// Those that a default route leaves from.
    pub routed: Vec<IpAddr>,
    /// Those on the card so far.
    pub present: Vec<IpAddr>,
    /// Those at which it serves phones, or is the access point.
    pub hosted: Vec<IpAddr>,
}

/// Orders addresses by how many peers can probably use them: first those with a default route, and
/// then each family in turn, so that a machine's many private networks can't crowd out an overlay.
pub fn rank(links: &[Link], clues: &Clues) -> Vec<IpAddr> {
    // A link-local IPv6 address means nothing without an interface's number, which differs on each
    // machine. Of the many that a machine has in one /64 one will do, and it should not keep changing.
    let mut links = links.to_vec();
    links.retain(|link| !link.ip.is_loopback() && !link.needs_scope());
    links.sort_by_key(|it| (network(it.ip), !clues.present.contains(&it.ip), it.ip));
    links.dedup_by_key(|it| network(it.ip));
    let is_among =
        |ips: &[IpAddr], link: &Link| ips.iter().any(|&it| network(it) == network(link.ip));
    let is_routed = |link: &Link| is_among(&clues.routed, link);
    // A phone may also be served on the mesh itself, so it takes both signs to be last.
    let own_signs = |link: &Link| (is_first_host(link), is_among(&clues.hosted, link));
    let is_link_local = |link: &Link| matches!(link.ip, IpAddr::V4(it) if it.is_link_local());
    links.sort_by_key(|it| (!is_routed(it), own_signs(it), is_link_local(it)));
    let is_own = |link: &Link| !is_routed(link) && own_signs(link) != (false, false);
    let turn = |at: usize| {
        links[..at].iter().filter(|it| it.ip.is_ipv4() == links[at].ip.is_ipv4()).count()
    };
    let mut order = Vec::from_iter(0..links.len());
    order.sort_by_key(|&at| (is_own(&links[at]), turn(at)));
    order.into_iter().map(|at| links[at].ip).collect()
}

fn network(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V4(_) => ip,
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
    }
}

/// By custom, that is the machine that runs a private network.
fn is_first_host(link: &Link) -> bool {
    let subnet = link.subnet().map(|it| it.network());
    match (link.ip, subnet) {
        (IpAddr::V4(ip), Some(IpAddr::V4(it))) => {
            ip.is_private() && ip.to_bits() == it.to_bits() + 1
        }
        (IpAddr::V6(ip), Some(IpAddr::V6(it))) => {
            ip.is_unique_local() && ip.to_bits() == it.to_bits() + 1
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Vec<IpAddr> {
        text.split_whitespace().map(|it| it.parse().unwrap()).collect()
    }

    fn ranked_by(ips: &str, clues: &Clues) -> String {
        let link = |ip: IpAddr| Link { index: 1, ip, prefix: if ip.is_ipv4() { 24 } else { 64 } };
        let links = Vec::from_iter(parse(ips).into_iter().map(link));
        Vec::from_iter(rank(&links, clues).iter().map(IpAddr::to_string)).join(" ")
    }

    fn ranked(ips: &str, routed: &str, present: &str) -> String {
        ranked_by(
            ips,
            &Clues { routed: parse(routed), present: parse(present), hosted: Vec::new() },
        )
    }

    #[test]
    fn a_network_that_the_machine_runs_for_itself_never_leads_the_card() {
        for own in ["192.168.4.1", "10.42.0.1", "172.17.0.1", "fd00:1::1"] {
            for mesh in ["192.168.10.5", "169.254.7.9", "fd00:2::5", "200::5"] {
                assert_eq!(ranked(&format!("{own} {mesh}"), "", ""), format!("{mesh} {own}"));
            }
        }
    }

    #[test]
    fn the_phones_address_yields_to_the_meshs_whatever_their_numbers_and_not_to_a_containers() {
        for (phone, other, is_first) in [
            ("192.168.4.1", "192.168.10.1", false),
            ("10.0.0.2", "192.168.10.5", false),
            ("10.0.0.2", "fd00::5", false),
            ("192.168.10.5", "172.17.0.1", true),
        ] {
            let clues = Clues { hosted: parse(phone), ..Clues::default() };
            assert_eq!(ranked_by(&format!("{phone} {other}"), &clues).starts_with(phone), is_first);
        }
    }

    #[test]
    fn the_card_begins_with_the_address_that_most_peers_can_use_and_has_no_useless_one() {
        let all = "fe80::1 127.0.0.1 169.254.0.9 fd00::7 192.0.2.4";
        assert_eq!(ranked(all, "", ""), "192.0.2.4 fd00::7 169.254.0.9");
        assert_eq!(ranked(all, "fd00::7", ""), "fd00::7 192.0.2.4 169.254.0.9");
        assert_eq!(ranked("fe80::1 ::1", "", ""), "");
    }

    #[test]
    fn many_private_networks_crowd_out_neither_the_routed_one_nor_an_overlay() {
        let all = "172.17.0.1 172.18.0.1 172.19.0.1 192.168.1.5 200::5";
        assert!(ranked(all, "192.168.1.5", "").starts_with("192.168.1.5 200::5 "));
    }

    #[test]
    fn a_new_temporary_ipv6_address_changes_nothing() {
        assert_eq!(ranked("fd00::1 fd00::9", "fd00::1", "fd00::9"), "fd00::9");
    }
}
