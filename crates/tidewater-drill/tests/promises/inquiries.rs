//! A start hears the members in other places through its head, and finds out as much as it would in person.

use tidewater_core::{GroupId, api::DeliveryState};
use tidewater_drill::{
    NodeIndex,
    director::Runner,
    link::{Layout, LinkFault},
    scenario::{Between, NodeFault, NodeSet},
    sim::{Hardware, Script},
};

use crate::{has, secs, settled_on};

const SEEDS: std::ops::Range<u64> = 1..5;

/// One group of all. The first few are at a site that hangs on a thin link.
fn site_and_base(seed: u64, site: NodeIndex, nodes: NodeIndex) -> (Script, GroupId) {
    let scenario = format!(
        "seed = {seed}\nnodes = {nodes}\nduration_s = 1\nlink = {{ delay_ms = 2 }}
        cells = [
          {{ name = 'base', nodes = '{site}..{nodes}' }},
          {{ name = 'site', nodes = '0..{site}', parent = 'base', uplink = {{ kbit_s = 320, delay_ms = 10, queue_ms = 200 }} }},
        ]"
    );
    let layout = Layout::of(&scenario.parse().unwrap());
    let (mut mesh, group) = settled_on(Script::start_on(layout, Hardware::FAST), nodes);
    mesh.run_for(secs(30));
    (mesh, group)
}

/// The pairs across the link that have spoken since the site's start.
fn pairs_across(mesh: &mut Script, site: NodeIndex, nodes: NodeIndex) -> usize {
    let base = Vec::from_iter((site..nodes).map(|node| mesh.person(node)));
    let peers = (0..site).flat_map(|node| mesh.call(node, |node, now| node.peers(now)).unwrap());
    peers.filter(|it| it.last_heard_ms_ago.is_some() && base.contains(&it.id)).count()
}

fn restart_and_write(site: NodeIndex, nodes: NodeIndex) {
    for seed in SEEDS {
        let (mut mesh, group) = site_and_base(seed, site, nodes);
        (0..site).for_each(|node| mesh.inflict(node, NodeFault::Kill));
        mesh.run_for(secs(15));
        (0..site).for_each(|node| mesh.inflict(node, NodeFault::Start));
        let sent = Vec::from_iter((0..site).map(|node| (node, mesh.send(node, group, "back"))));
        mesh.wait_for(secs(2), |mesh| {
            let state = |&(node, id)| mesh.delivery(node, group, id).state;
            sent.iter().map(state).all(|it| !matches!(it, DeliveryState::Waiting(_)))
        });
        let pairs = pairs_across(&mut mesh, site, nodes);
        assert!(pairs < 8, "seed {seed}: {pairs} pairs");
    }
}

#[test]
fn a_site_that_restarts_hears_all_of_a_small_group_with_few_pairs_across_the_link() {
    restart_and_write(12, 30);
}

#[test]
fn fifty_who_restart_in_a_large_group_hear_four_who_are_sure_with_few_pairs_across_the_link() {
    restart_and_write(50, 70);
}

#[test]
fn an_image_hears_in_person_a_witness_whom_the_gateway_does_not_reach() {
    for seed in SEEDS {
        let (mut mesh, group) = site_and_base(seed, 4, 9);
        mesh.inflict(1, NodeFault::Backup);
        let others = NodeSet::from([0, 2, 3, 4, 5, 6, 7]);
        mesh.partition([[1, 8].into(), others.clone()]);
        mesh.remove(1, group, 2);
        mesh.run_for(secs(20));
        mesh.restore_image(1);
        let cut = Between { a: [8].into(), b: others, cut: Some(true), ..Between::default() };
        mesh.change_links(&LinkFault::Rewire(vec![cut]));
        mesh.heal();
        mesh.inflict(1, NodeFault::Start);
        mesh.send(1, group, "not for 2");
        mesh.wait_for(secs(60), |mesh| has(mesh, 3, group, "not for 2"));
        mesh.run_for(secs(10));
        assert!(!has(&mesh, 2, group, "not for 2"), "seed {seed}");
    }
}

/// The image is of a running node, so no mark gives it away.
#[test]
fn an_image_waits_for_a_message_of_its_own_that_only_the_other_place_holds() {
    for seed in SEEDS {
        let (mut mesh, group) = site_and_base(seed, 4, 9);
        mesh.inflict(1, NodeFault::Backup);
        mesh.partition([NodeSet::from([1, 4, 5, 6, 7, 8]), [0, 2, 3].into()]);
        mesh.send(1, group, "earlier");
        mesh.wait_for(secs(30), |mesh| (4..9).all(|node| has(mesh, node, group, "earlier")));
        mesh.restore_image(1);
        mesh.heal();
        mesh.inflict(1, NodeFault::Start);
        mesh.send(1, group, "later");
        mesh.wait_for(secs(30), |mesh| {
            [0, 2, 3, 4, 8].iter().all(|&it| has(mesh, it, group, "later"))
        });
        for node in [0, 2, 3, 4, 8] {
            assert_eq!(mesh.inbox(node, group), ["earlier", "later"], "seed {seed}");
        }
    }
}

#[test]
fn a_start_goes_round_a_head_who_is_down_and_gives_up_a_place_that_is_cut_off() {
    for seed in SEEDS {
        let (mut mesh, group) = site_and_base(seed, 4, 9);
        mesh.inflict(0, NodeFault::Kill);
        mesh.restart(3, NodeFault::Kill);
        mesh.send(3, group, "round the head");
        mesh.wait_for(secs(10), |mesh| has(mesh, 8, group, "round the head"));

        mesh.partition([0..4, 4..9]);
        mesh.restart(2, NodeFault::Kill);
        mesh.send(2, group, "among ourselves");
        mesh.wait_for(secs(15), |mesh| has(mesh, 1, group, "among ourselves"));
    }
}

#[test]
fn a_start_waits_for_no_ledger_that_was_attested_and_has_grown_since() {
    for seed in 1..9 {
        let (mut mesh, group) = site_and_base(seed, 6, 16);
        (0..6).for_each(|node| mesh.inflict(node, NodeFault::Kill));
        mesh.run_for(secs(5));
        mesh.remove(6, group, 11);
        (0..6).for_each(|node| mesh.inflict(node, NodeFault::Start));
        let sent = Vec::from_iter((0..6).map(|node| (node, mesh.send(node, group, "back"))));
        for remover in 7..11 {
            mesh.run_for(secs(1) / 8);
            mesh.remove(remover, group, remover + 5);
        }
        mesh.wait_for(secs(4), |mesh| {
            let state = |&(node, id)| mesh.delivery(node, group, id).state;
            sent.iter().map(state).all(|it| !matches!(it, DeliveryState::Waiting(_)))
        });
    }
}
