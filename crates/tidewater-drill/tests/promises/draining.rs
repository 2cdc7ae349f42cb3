//! Meshes that once stayed stuck although every fault had ended. Some still miss the ten seconds.

use std::{cmp::Reverse, collections::BTreeMap};

use tidewater_core::api::DeliveryState;
use tidewater_drill::{
    director::Log,
    scenario::{LinkKeys, NodeFault, Scenario},
    sim::{self, Script},
};

use crate::{quick_link, secs, settled, settled_on, ten_seconds::with_tail};

/// Gives a scenario this long to drain. Only the ten seconds may be broken then.
#[track_caller]
fn ends_within(text: &str, drain_s: f64) {
    assert_ends(Scenario { drain_s, ..text.parse().unwrap() });
}

#[track_caller]
fn assert_ends(scenario: Scenario) {
    let (log, _) = sim::run(&scenario, Log::in_memory(), |_| ()).unwrap();
    let diagnostics = log.close().unwrap().unwrap().finish().unwrap().diagnostics;
    let is_owed = diagnostics.broken.keys().any(|it| format!("{it:?}").starts_with("Never"));
    assert!(!is_owed && diagnostics.agreed_for_good_ms.is_some(), "{:?}", diagnostics.broken);
}

#[test]
fn a_message_that_no_bridge_may_read_is_fetched_from_a_member_who_is_missing() {
    let text = include_str!("../stuck/message-left-to-a-bridge-that-may-not-read-it.toml");
    ends_within(text, 3600.0);
}

#[test]
fn probes_do_not_keep_a_deep_queue_full() {
    let text = include_str!("../stuck/probes-keep-a-deep-queue-full.toml");
    ends_within(text, 900.0);
}

/// No link has a cap. Without the 20 ms more, it takes under ten seconds.
#[test]
fn a_way_that_grows_a_little_longer_is_not_taken_for_a_full_buffer() {
    let text = include_str!("../stuck/a-longer-way-is-taken-for-a-full-buffer.toml");
    ends_within(&text.replace("delay_ms = 80", "delay_ms = 60"), 10.0);
    ends_within(text, 50.0);
}

#[test]
fn a_few_agree_in_ten_seconds_although_their_way_grows_a_little_longer_as_losses_begin() {
    let text = include_str!("../stuck/a-longer-way-is-taken-for-a-full-buffer.toml");
    crate::jams::assert_agrees_in_time(text, 100..124);
}

/// A datagram gets one ack, or two on a bad link.
#[test]
fn two_nodes_do_not_acknowledge_each_others_acks_for_ever() {
    let (mut mesh, group) = settled(3, 3);
    mesh.set_link(LinkKeys { delay_ms: Some(20_000.0), ..LinkKeys::default() });
    (0..3).for_each(|node| _ = mesh.send(node, group, "slow"));
    mesh.run_for(secs(900));

    let stats: Vec<_> = (0..3).map(|node| mesh.node(node).unwrap().0.stats()).collect();
    let all: u64 = stats.iter().map(|it| it.datagrams_sent).sum();
    let acks: u64 = stats.iter().map(|it| it.sent.acks.datagrams).sum();
    assert!(acks <= 2 * (all - acks), "{acks} of {all} datagrams were acks");
}

/// Of all who could give the second receipt, its neighbour is a relay to just one.
#[test]
fn a_message_from_the_end_of_a_chain_into_a_large_group_is_saved() {
    for (seed, length) in [(1, 2), (2, 2), (3, 3), (4, 6)] {
        let (mut mesh, group) = with_tail(seed, 80, length, 0.15);
        let id = mesh.send(0, group, "from the edge");
        mesh.wait_for(secs(60), |mesh| mesh.inbox(2, group) == ["from the edge"]);
        let is_saved = |mesh: &Script| mesh.delivery(0, group, id).state == DeliveryState::Saved;
        println!("saved after {:?}", mesh.wait_for(secs(30), is_saved));
    }
}

#[test]
fn a_wiped_node_finds_a_lossy_way_to_a_member_whom_only_one_other_hears() {
    let text = include_str!("../stuck/a-wiped-node-never-finds-an-outpost.toml");
    for seed in [661000761, 2, 3, 10] {
        assert_ends(Scenario { seed, drain_s: 120.0, ..text.parse().unwrap() });
    }
}

/// Only node 1 hears node 0. It answers the wiped node 4, and then falls silent.
/// In a run where node 4 is the gateway, it sounds that one often anyway.
#[test]
fn a_wiped_node_looks_for_a_silent_member_who_may_be_the_way_to_one_whom_it_waits_for() {
    let looks_harder = |&seed: &u64| {
        let (mut mesh, group) = with_tail(seed, 21, 1, 0.0);
        mesh.inflict(0, NodeFault::Destroy);
        mesh.restart(4, NodeFault::Wipe);
        let (outpost, silent, guide) = (mesh.person(0), mesh.person(1), mesh.address(1));
        mesh.wait_for(secs(120), |m| m.group(4, group).is_some_and(|it| it.unheard == [outpost]));
        mesh.inflict(1, NodeFault::Pause);
        let probes = |mesh: &mut Script| {
            mesh.run_for(secs(120));
            mesh.tap();
            mesh.run_for(secs(120));
            mesh.take_tapped().iter().filter(|it| it.from == 4 && it.to == guide).count()
        };
        let in_doubt = probes(&mut mesh);
        mesh.command(4, |node, now| node.pass_over(now, group, outpost));
        mesh.command(4, |node, now| node.pass_over(now, group, silent));
        3 * in_doubt >= 4 * probes(&mut mesh)
    };
    assert!((1..=5).filter(looks_harder).count() >= 3);
}

/// Nobody has noticed that they are gone.
#[test]
fn a_wiped_node_is_found_although_four_who_knock_at_it_die() {
    for seed in 1..=6 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 30, quick_link()), 30);
        mesh.run_for(secs(20));
        mesh.tap();
        mesh.run_for(secs(6));
        let mut knocks = BTreeMap::<_, usize>::new();
        let tapped = mesh.take_tapped();
        tapped
            .iter()
            .filter(|it| it.to == mesh.address(7))
            .for_each(|it| *knocks.entry(it.from).or_default() += 1);
        let mut watchers = Vec::from_iter(knocks.keys().copied());
        watchers.sort_by_key(|it| Reverse(knocks[it]));
        watchers.iter().take(4).for_each(|&node| mesh.inflict(node, NodeFault::Destroy));
        mesh.restart(7, NodeFault::Wipe);
        mesh.wait_for(secs(4), |mesh| mesh.group(7, group).is_some());
    }
}

/// The only way to the outpost is through one of twenty, so each has to be tried often.
#[test]
fn a_wiped_node_tries_its_guides_more_often_where_a_quarter_is_lost() {
    let probes = |seed| {
        let (mut mesh, group) = with_tail(seed, 21, 1, 0.25);
        mesh.inflict(0, NodeFault::Destroy);
        mesh.restart(4, NodeFault::Wipe);
        let outpost = mesh.person(0);
        mesh.wait_for(secs(120), |m| m.group(4, group).is_some_and(|it| it.unheard == [outpost]));
        mesh.tap();
        mesh.run_for(secs(30));
        mesh.take_tapped().iter().filter(|it| it.from == 4).count()
    };
    let counts = Vec::from_iter((1..=5).map(probes));
    assert!(counts.iter().sum::<usize>() > 5 * 450, "{counts:?}, where 300 is the usual pace");
}
