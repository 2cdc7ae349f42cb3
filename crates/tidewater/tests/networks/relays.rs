//! People who can't send to each other, and a third node that is in none of their groups.

use std::{thread, time::Duration};

use tidewater_core::{api::Whereabouts, identity::Card};

use crate::lab::{Host, Lease, Node, Wifi, chat, eventually, need, team, timed};

/// Has a node call one outside its NAT, and waits until its card says so.
fn meet(hidden: &Node, outside: &Node) {
    hidden.cli(&["meet", &outside.card()]);
    eventually("its card names a relay", || {
        !hidden.get::<Whereabouts>("/v1/me/address").relays.is_empty()
    });
}

#[test]
fn someone_behind_nat_is_invited_by_a_stranger_through_the_one_node_that_it_knows() {
    need!("nft");
    let (router, pocket) = (Host::router(), Host::router());
    let wifis = [1, 2, 3].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let (inviter, known, hidden) =
        (wifis[0].node(), wifis[1].node(), wifis[2].pocket(&pocket).node());
    hidden.await_diagnosis("note", "behind a router with NAT");
    hidden.assert_not_called_ok("192.168.8.2");

    timed("one NAT: met, invited and chatting", || {
        meet(&hidden, &known);
        team(&[&inviter, &hidden]);
    });
    hidden.await_diagnosis("note", "this node is behind NAT, and is seen at 10.3.0.2");
    hidden.assert_not_called_ok("192.168.8.2");
}

#[test]
fn someone_behind_nat_who_knows_nobody_is_invited_through_a_node_on_their_router() {
    need!("nft");
    let (router, pocket) = (Host::router(), Node::start(Host::router()));
    let wifis = [1, 2].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let (inviter, inside) = (wifis[0].node(), wifis[1].pocket(&pocket.host));
    timed("one NAT, with a node on the router: started, invited and chatting", || {
        let hidden = inside.node();
        eventually("its card names the router", || {
            Card::from_text(&hidden.card()).unwrap().router.is_some()
        });
        team(&[&inviter, &hidden]);
    });
}

#[test]
fn a_card_keeps_naming_a_router_whose_bridge_port_speaks_ipv6() {
    need!("nft");
    let (router, pocket, host) = (Host::router(), Node::start(Host::router()), Host::new());
    Wifi::new(&router, 1, Lease::Ipv4).pocket(&pocket.host).join(&host);
    for (host, link) in [(&pocket.host, "p0-2"), (&host, "wlan0")] {
        let usable = format!("ip -6 address show dev {link} -tentative");
        eventually("the link has IPv6", || host.sh(&usable).contains("fe80"));
    }
    let hidden = Node::start(host);
    let names_it = || Card::from_text(&hidden.card()).unwrap().router.is_some();
    eventually("its card names the router", names_it);
    for _ in 0..70 {
        thread::sleep(Duration::from_millis(100));
        assert!(names_it(), "its card no longer names the router");
    }
}

#[test]
fn an_invitation_that_waits_for_someone_behind_nat_arrives_once_they_take_the_inviters_card() {
    need!("nft");
    let (router, pocket) = (Host::router(), Host::router());
    let wifi = Wifi::new(&router, 1, Lease::Ipv4);
    let (inviter, hidden) = (wifi.node(), wifi.pocket(&pocket).node());
    let group = inviter.invite(&[hidden.card()]);
    inviter.await_diagnosis("warning", "are behind NAT (have them `tidewater meet` your card)");
    thread::sleep(Duration::from_secs(10));

    hidden.cli(&["meet", &inviter.card()]);
    timed("one NAT: takes the inviter's card, and is chatting", || {
        chat(group, &[&inviter, &hidden])
    });
}

/// Both routers deal out the same addresses, so on each one's network a stranger has the other's.
#[test]
fn two_behind_different_nats_chat_through_a_node_that_one_of_them_knows_also_after_a_long_silence()
{
    need!("nft");
    let (router, pockets) = (Host::router(), [Host::router(), Host::router()]);
    let wifis = [1, 2, 3].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let (west, east) = (wifis[0].pocket(&pockets[0]), wifis[1].pocket(&pockets[1]));
    let ([mut a, _neighbour], [_other, b], mut known) =
        (west.nodes(), east.nodes(), wifis[2].node());
    for pocket in &pockets {
        pocket.sh("echo 30 | tee /proc/sys/net/netfilter/nf_conntrack_udp_timeout*");
    }
    let group = timed("two NATs: met, invited and chatting", || {
        meet(&b, &known);
        team(&[&a, &b])
    });
    a.await_diagnosis("note", "answer through another node");

    a.kill();
    thread::sleep(Duration::from_secs(40));
    timed("two NATs: one is back after 40 s, and chatting", || {
        a.restart();
        chat(group, &[&a, &b]);
    });
    timed("two NATs: the relay has restarted, and they are chatting", || {
        known.restart();
        chat(group, &[&a, &b]);
    });
    known.kill();
    a.send(group, "Are you there?");
    a.await_diagnosis("warning", "behind NAT, and not answering through");
    b.await_diagnosis("PROBLEM", "none answers");
}

#[test]
fn two_who_move_behind_different_nats_go_on_through_someone_from_another_group() {
    need!("nft");
    let (router, pockets) = (Host::router(), [Host::router(), Host::router()]);
    let wifis = [1, 2].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let [a, b, third] = wifis[0].nodes();
    let (_, pair) = (team(&[&third, &a, &b]), team(&[&a, &b]));
    let [west, east] = pockets.each_ref().map(|pocket| wifis[1].pocket(pocket));
    west.join(&a.host);
    east.join(&b.host);
    timed("two move behind different NATs at once: chatting", || chat(pair, &[&a, &b]));
}

#[test]
fn members_on_two_networks_with_no_route_between_them_chat_through_a_stranger_who_is_on_both() {
    need!();
    let routers = [Host::new(), Host::new()];
    let (west, east) =
        (Wifi::new(&routers[0], 1, Lease::Ipv4), Wifi::new(&routers[1], 2, Lease::Ipv4));
    let ([a, b], [c, d]) = (west.nodes(), east.nodes());
    let _bystanders: [[Node; 5]; 2] = [west.nodes(), east.nodes()];
    a.host.sh("ip route delete default");
    let group = a.invite(&[b.card(), c.card(), d.card()]);
    a.await_diagnosis("warning", "to which this machine has no route");
    thread::sleep(Duration::from_secs(10));

    let host = Host::new();
    west.join_by(&host, "wlan0");
    east.join_by(&host, "wlan1");
    let mut stranger = Node::start(host);
    timed("a go-between has started: in, and chatting", || chat(group, &[&a, &b, &c, &d]));
    a.await_diagnosis("note", "answer through another node");
    timed("the go-between has restarted: chatting", || {
        stranger.restart();
        chat(group, &[&a, &b, &c, &d]);
    });
    assert_eq!(stranger.cli(&["group", "list"]).trim(), "No groups yet.");
}

#[test]
fn one_with_only_ipv4_and_one_with_only_ipv6_chat_through_a_neighbour_who_has_both() {
    need!();
    let router = Host::router();
    let (old, new) = (Wifi::new(&router, 1, Lease::Ipv4), Wifi::new(&router, 2, Lease::Ipv6));
    let (a, b, both) = (old.node(), new.node(), old.node());
    new.join_by(&both.host, "wlan1");
    timed("IPv4 only and IPv6 only: invited, and chatting", || team(&[&a, &b]));
}
