//! What discovery costs on one access point.

use std::{
    thread,
    time::{Duration, Instant},
};

use serde_json::Value;
use tidewater::discovery::Nearby;

use crate::lab::{Host, Lease, Node, Wifi, eventually, need, team, timed};

/// A frame takes 100 µs, and then its bytes and 54 more of headers at 6 Mbit/s.
fn airtime(access_point: &Host) -> Duration {
    let counter: Value =
        serde_json::from_str(&access_point.sh("nft -j list counter inet air beacons")).unwrap();
    let count = |of: &str| counter["nftables"][1]["counter"][of].as_u64().unwrap();
    Duration::from_micros(count("packets") * 100 + (count("bytes") + 54 * count("packets")) * 8 / 6)
}

/// The limit is on bytes in a time, which a slow machine only makes easier to keep.
fn crowd(size: usize, rest: Duration) {
    let router = Host::router();
    let wifi = Wifi::new(&router, 1, Lease::Ipv4);
    router.sh("nft 'add table inet air; add counter inet air beacons;
               add chain inet air in { type filter hook prerouting priority 0; };
               add rule inet air in meta l4proto udp meta pkttype != host counter name beacons'");
    let share = |what: &str, act: &mut dyn FnMut()| {
        let (began, before) = (Instant::now(), airtime(&router));
        act();
        thread::sleep(rest.saturating_sub(began.elapsed()));
        let share = (airtime(&router) - before).div_duration_f32(began.elapsed());
        println!("AIR {:.2}% over {:.0?}  {size} nodes: {what}", 100.0 * share, began.elapsed());
        assert!(share < 0.01);
        share
    };
    let finds_all = |node: &Node, others| {
        eventually("all are found", || node.get::<Vec<Nearby>>("/v1/nearby").len() == others);
    };
    let mut nodes = Vec::new();
    let starting = share("they start", &mut || nodes.extend((0..size).map(|_| wifi.node())));
    assert!(starting > 0.0, "nothing was counted");
    nodes.iter().step_by(size / 4).for_each(|node| finds_all(node, size - 1));
    share("at rest", &mut || {});
    share("one more arrives", &mut || {
        let newcomer = wifi.node();
        timed("a newcomer to the crowd is listed", || finds_all(&nodes[0], size));
        timed("a newcomer has listed the crowd", || finds_all(&newcomer, size));
        timed("a newcomer invites two, and is chatting", || {
            team(&[&newcomer, &nodes[0], &nodes[1]])
        });
    });
}

#[test]
fn eighty_nodes_find_each_other_on_under_a_hundredth_of_the_air() {
    need!("nft");
    crowd(80, Duration::from_secs(25));
}

#[test]
#[ignore = "it takes four minutes, and 200 processes"]
fn two_hundred_nodes_find_each_other_on_under_a_hundredth_of_the_air() {
    need!("nft");
    crowd(200, Duration::from_secs(60));
}
