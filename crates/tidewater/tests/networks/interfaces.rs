//! People with several addresses, with none yet, or with only one family.
//!
//! The inviter is on another network wherever it can be, so that the card alone has to do.

use std::{fs, thread, time::Duration};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::lab::{Host, Lease, Node, Wifi, chat, eventually, need, team, timed};

#[test]
fn a_laptop_whose_default_route_leads_to_a_printer_is_invited_over_its_wifi() {
    need!();
    let (router, office, host) = (Host::router(), Host::new(), Host::new());
    let [here, there] = [1, 2].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    Wifi::new(&office, 0, Lease::Pocket).join(&host);
    there.join_by(&host, "wlan1");
    host.sh("ip route add 10.0.0.0/8 via 10.2.0.1");
    let (inviter, laptop) = (here.node(), Node::start(host));
    laptop.assert_not_called_ok("the card says");

    timed("several interfaces: invited, and chatting", || team(&[&inviter, &laptop]));
    laptop.await_diagnosis("ok", "10.2.0.2:4747, through which 1 peers answer");
    laptop.await_diagnosis("note", "192.168.8.2:4747, which no peer is using");
}

#[test]
fn chat_goes_on_by_the_other_link_when_the_one_in_use_is_unplugged() {
    need!();
    let router = Host::router();
    let [here, cable, wifi] = [1, 2, 3].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let (base, laptop) = (here.node(), cable.node());
    wifi.join_by(&laptop.host, "wlan1");
    laptop.host.sh("ip route add default via 10.3.0.1 metric 600");
    laptop.card_with("10.3.0.2");
    let group = team(&[&base, &laptop]);

    laptop.host.sh("ip link delete wlan0");
    timed("the link in use is unplugged: chatting", || chat(group, &[&base, &laptop]));
}

#[test]
fn a_node_that_started_before_the_wifi_is_invited_by_its_new_card_or_by_its_empty_one() {
    need!();
    let router = Host::router();
    let [here, there] = [1, 2].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let (far, near, early) = (there.node(), here.node(), Node::start(Host::new()));
    early.await_diagnosis("warning", "no network link is up");
    let group = near.invite(&[early.card()]);
    near.await_diagnosis("warning", "no address is known");
    thread::sleep(Duration::from_secs(5));

    here.join(&early.host);
    timed("started before the Wi-Fi: in by its empty card", || chat(group, &[&near, &early]));
    timed("started before the Wi-Fi: in by its new card", || team(&[&far, &early]));
}

#[test]
fn people_with_only_ipv6_chat_across_a_router() {
    need!();
    let router = Host::router();
    let [a, b] = [1, 2].map(|number| Wifi::new(&router, number, Lease::Ipv6).node());
    timed("IPv6 only: invited, and chatting", || team(&[&a, &b]));
    a.await_diagnosis("ok", "[fd00:1::2]:4747");

    let other = Wifi::new(&router, 3, Lease::Ipv4).node();
    other.invite(&[a.card()]);
    other.await_diagnosis("warning", "this node has no IPv6");
}

#[test]
fn people_on_a_network_that_gives_out_no_addresses_chat_by_link_local_ones() {
    need!();
    let switch = Host::new();
    let [a, b] = Wifi::new(&switch, 1, Lease::Nothing).nodes();
    timed("link-local only: invited, and chatting", || team(&[&a, &b]));
    a.await_diagnosis("warning", "only people on this network");
}

#[test]
fn people_on_yggdrasil_chat_though_each_has_an_ipv4_address_that_leads_nowhere() {
    need!("yggdrasil", "ping");
    let (folder, hosts) = (TempDir::new().unwrap(), [(); 3].map(|()| Host::new()));
    hosts[1].wire("west", &hosts[0], "mesh");
    hosts[1].wire("east", &hosts[2], "mesh");
    let [a, middle, b] = hosts;
    for host in [&a, &b] {
        host.sh("ip link add eth0 up type veth peer name printer; ip link set printer up;
                 ip address add 192.168.7.2/24 dev eth0; ip route add default via 192.168.7.1");
    }
    let (a, b) = (Node::start(a), Node::start(b));
    let routers = [(0, &a.host), (1, &middle), (2, &b.host)].map(|(number, host)| {
        let mut config: Value = serde_json::from_str(&host.sh("yggdrasil -genconf -json")).unwrap();
        config["AdminListen"] = "none".into();
        let file = folder.path().join(number.to_string());
        fs::write(&file, config.to_string()).unwrap();
        let address = host.sh(&format!("yggdrasil -useconffile {} -address", file.display()));
        (
            host.spawn(&format!("yggdrasil -useconffile {}", file.display())),
            address.trim().to_owned(),
        )
    });
    let [(_, here), _, (_, there)] = &routers;
    a.card_with(here);
    b.card_with(there);
    let ping = format!("ping -c 1 -W 1 {there} >/dev/null && echo ok || true");
    eventually("Yggdrasil has a route", || a.host.sh(&ping).contains("ok"));

    timed("Yggdrasil: invited, and chatting", || team(&[&a, &b]));
    a.await_diagnosis("ok", here);
    a.assert_not_called_ok("192.168.7.2");
}

#[test]
fn link_local_peers_find_each_other_from_their_disks_alone_on_machines_with_several_links() {
    need!();
    let switch = Host::new();
    let wifi = Wifi::new(&switch, 1, Lease::Nothing);
    let mut nodes = [(); 2].map(|()| {
        let host = Host::new();
        host.sh("ip link add eth0 up type veth peer name printer; ip link set printer up");
        eventually("the other link has the first route", || {
            host.sh("ip -6 route").contains("eth0")
        });
        wifi.join(&host);
        Node::start(host)
    });
    let group = team(&[&nodes[0], &nodes[1]]);
    for node in &nodes {
        node.cli(&["discovery", "off"]);
    }
    nodes.iter().for_each(|node| drop(node.cli(&["stop"])));
    nodes.iter_mut().for_each(Node::restart);
    timed("link-local only: restarted, and chatting", || chat(group, &[&nodes[0], &nodes[1]]));
}

#[test]
fn the_wifi_that_a_pocket_node_runs_for_its_phone_comes_last_on_its_card() {
    need!();
    for (own, is_paired) in [("192.168.4.1", false), ("192.168.4.2", true)] {
        let host = Host::new();
        host.sh(&format!(
            "ip link add ap0 up type veth peer name mesh0; ip link set mesh0 up;
             ip address add {own}/24 dev ap0; ip address add 192.168.10.5/24 dev mesh0"
        ));
        let node = Node::start(host);
        if is_paired {
            node.serve_phones(own);
        }
        let wanted = json!(["192.168.10.5:4747", format!("{own}:4747")]);
        eventually("the mesh leads", || node.get::<Value>("/v1/me/address")["addresses"] == wanted);
    }
}

#[test]
fn a_node_knows_the_netmasks_of_its_links_as_they_change_unless_it_is_told_its_place() {
    need!();
    let router = Host::router();
    let [here, there] = [1, 2].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let node = here.node();
    let subnets = || node.get::<Value>("/v1/me/address")["subnets"].to_string();
    assert!(subnets().contains("10.1.0.0/24"), "{}", subnets());
    there.join(&node.host);
    eventually("it has the new one", || subnets().contains("10.2.0.0/24"));
    assert!(!subnets().contains("10.1.0.0/24"));

    let told = node.put("/v1/me/place", json!({ "subnet": "10.2.3.4/16", "site": "Dam" }));
    assert_eq!([&told["subnets"], &told["site"]], [&json!(["10.2.0.0/16"]), &json!("dam")]);
    assert_eq!(node.put("/v1/me/place", json!({}))["site"], Value::Null);
    assert!(subnets().contains("10.2.0.0/24"));
}

/// Android's rules: each interface has a table of its own, and what names no interface goes by mobile data.
#[test]
fn a_phone_whose_routes_all_lead_to_mobile_data_keeps_to_its_wifi_in_either_family() {
    need!("nft");
    for (lease, ip, subnet, gateway) in [
        (Lease::Ipv4, "ip -4", "10.1.0.0/24", "10.1.0.1"),
        (Lease::Ipv6, "ip -6", "fd00:1::/64", "fd00:1::1"),
    ] {
        let (router, carrier, host) = (Host::router(), Host::new(), Host::new());
        let [here, there] = [1, 2].map(|number| Wifi::new(&router, number, lease));
        Wifi::new(&carrier, 9, lease).join_by(&host, "rmnet0");
        here.join_by(&host, "wlan0");
        let mut phone = Node::start(host);
        phone.kill();
        phone.host.sh(&format!(
            "{ip} route add {subnet} dev wlan0 table 100
            {ip} route add default via {gateway} dev wlan0 table 100
            {ip} route add default dev rmnet0 table 200
            {ip} rule add priority 10 iif lo oif wlan0 lookup 100
            {ip} rule add priority 20 iif lo lookup 200
            nft 'add table inet t; add chain inet t out {{ type filter hook output priority 0; }}; \
                add rule inet t out oifname rmnet0 meta l4proto udp counter'"
        ));
        phone.configure("interfaces = ['wlan']");

        team(&[&phone, &here.node(), &there.node()]);
        let card = phone.get::<Value>("/v1/me/address");
        assert_eq!(card["addresses"].as_array().unwrap().len(), 1, "{card}");
        assert_eq!(card["subnets"][0], subnet);
        assert!(!["10.9.", "fd00:9:"].iter().any(|it| card.to_string().contains(it)), "{card}");
        assert!(phone.host.sh("nft list ruleset").contains("counter packets 0 "));
    }
}
