//! People who change their addresses, and people who were never given any.

use std::{fs, process::Command, thread, time::Duration};

use serde_json::Value;
use tempfile::TempDir;
use tidewater_core::{GroupId, api::Whereabouts};

use crate::lab::{Host, Lease, Node, PROGRAM, Wifi, chat, need, team, timed};

/// Long enough for everyone to have given the others up.
const DRIVE: Duration = Duration::from_secs(10);

#[test]
fn someone_who_roams_stays_in_the_chat_and_is_invited_by_strangers() {
    need!();
    let router = Host::router();
    let wifis = [1, 2, 3, 4].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let ([walker, a], b, far) = (wifis[0].nodes(), wifis[0].node(), wifis[3].node());
    let (group, old_card, near) = (team(&[&a, &b, &walker]), walker.card(), wifis[2].node());
    for wifi in &wifis[1..3] {
        wifi.join(&walker.host);
        timed("roamed: chatting", || chat(group, &[&a, &b, &walker]));
    }
    timed("roamed: invited from afar by its present card", || {
        chat(far.invite(&[walker.card_with("10.3.0.")]), &[&far, &walker]);
    });
    timed("roamed: invited from nearby by its old card", || {
        chat(near.invite(&[old_card]), &[&near, &walker])
    });
    walker.assert_not_called_ok("10.1.0.");
}

#[test]
fn a_whole_team_goes_on_after_it_has_moved_whether_its_nodes_ran_meanwhile_or_not() {
    need!();
    let router = Host::router();
    let wifis = [1, 2, 3].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let mut nodes: [Node; 6] = wifis[0].nodes();
    let group = team(&nodes.each_ref());
    for (wifi, is_switched_off) in [(&wifis[1], false), (&wifis[2], true)] {
        for node in &mut nodes {
            node.host.sh("ip link delete wlan0");
            is_switched_off.then(|| node.kill());
        }
        thread::sleep(DRIVE);
        if !is_switched_off {
            nodes[0].await_diagnosis("PROBLEM", "no network link is up");
        }
        timed(&format!("a team of 6 has moved (restarted: {is_switched_off}): chatting"), || {
            for node in &mut nodes {
                wifi.join(&node.host);
                is_switched_off.then(|| node.restart());
            }
            chat(group, &nodes.each_ref());
        });
    }
}

#[test]
fn a_team_goes_on_at_an_access_point_that_deals_out_its_old_addresses_in_another_order() {
    need!();
    let routers = [Host::new(), Host::new()];
    let [old, new] = routers.each_ref().map(|router| Wifi::new(router, 1, Lease::Ipv4));
    let nodes: [Node; 6] = old.nodes();
    let group = team(&nodes.each_ref());
    timed("a team of 6 has swapped addresses: chatting", || {
        nodes.iter().rev().for_each(|node| new.join(&node.host));
        chat(group, &nodes.each_ref());
    });
}

#[test]
fn two_who_have_both_moved_apart_are_joined_by_adding_a_new_card_which_says_so() {
    need!();
    let router = Host::router();
    let wifis = [1, 2, 3].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let [mut a, b] = wifis[0].nodes();
    let group = team(&[&a, &b]);
    [&a, &b].iter().for_each(|node| drop(node.host.sh("ip link delete wlan0")));
    wifis[1].join(&a.host);
    wifis[2].join(&b.host);
    a.send(group, "Where are you?");
    a.await_diagnosis("warning", "have moved (add their present card)");

    let add = ["group", "add", &group.to_string(), &b.card_with("10.3.0.")];
    timed("a new card is added: chatting", || {
        assert!(a.cli(&add).contains("has a new address"));
        chat(group, &[&a, &b]);
    });
    a.restart();
    assert!(!a.cli(&add).contains("has a new address"));
}

#[test]
fn the_doctor_tells_a_firewall_from_an_absence() {
    need!("nft");
    let router = Host::router();
    let [a, b] = Wifi::new(&router, 1, Lease::Ipv4).nodes();
    b.host.sh(
        "nft 'add table inet wall; add chain inet wall in { type filter hook input priority 0; }; \
               add rule inet wall in udp dport 4747 drop'",
    );
    a.invite(&[b.card()]);
    a.await_diagnosis("warning", "announced on this network, and not answering");
    a.assert_not_called_ok("10.1.0.2");
}

/// Makes the folders, and starts each person's node on a network, the last person's first.
fn provision(folder: &TempDir, sheet: &str, wifis: &[&Wifi]) -> (GroupId, Vec<Node>) {
    let (csv, out) = (folder.path().join("people.csv"), folder.path().join("kits"));
    fs::write(&csv, sheet).unwrap();
    let mut command = Command::new(PROGRAM);
    let made = command.args(["--json", "provision"]).arg(csv).arg("--out").arg(out).output();
    let made: Value = serde_json::from_slice(&made.unwrap().stdout).unwrap();
    let start = |(person, wifi): (&Value, &&Wifi)| {
        let host = Host::new();
        wifi.join(&host);
        Node::start_in(host, person["folder"].as_str().unwrap().as_ref())
    };
    let nodes = made["people"].as_array().unwrap().iter().zip(wifis).rev().map(start).collect();
    (made["groups"][0]["id"].as_str().unwrap().parse().unwrap(), nodes)
}

#[test]
fn a_team_that_was_provisioned_with_no_addresses_forms_on_one_network() {
    need!();
    let (router, folder) = (Host::router(), TempDir::new().unwrap());
    let wifi = Wifi::new(&router, 1, Lease::Ipv4);
    let sheet = "name,site,groups\nAna,North Camp,ops\nBo,,ops\nCy,,ops\nDi,,ops\nEd,,ops";
    let (group, nodes) = provision(&folder, sheet, &[&wifi; 5]);
    timed("provisioned with no addresses: chatting", || chat(group, &Vec::from_iter(&nodes)));
    assert_eq!(nodes[4].get::<Whereabouts>("/v1/me/address").site.unwrap(), "north camp");
}

#[test]
fn a_team_on_several_networks_forms_if_one_node_in_no_group_was_provisioned_with_an_address() {
    need!();
    let (router, folder) = (Host::router(), TempDir::new().unwrap());
    let wifis = [1, 2, 3, 4].map(|number| Wifi::new(&router, number, Lease::Ipv4));
    let sheet = "name,address,groups\nBase,10.1.0.2:4747,\nAna,,ops\nBo,,ops\nCy,,ops";
    let (group, nodes) = provision(&folder, sheet, &wifis.each_ref());
    timed("provisioned with one address: chatting", || chat(group, &Vec::from_iter(&nodes[..3])));
}
