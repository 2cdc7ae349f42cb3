//! Two camps that never hear each other, and the few who hear both.

use std::{ops::Range, time::Duration};

use tidewater_core::GroupId;
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
    swarm,
};

use crate::{numbered, reference_link, secs, settled, settled_on};

type Camp = Range<NodeIndex>;

/// A group of all nodes up to the end of `east`, in which `west` and `east` are cut apart.
fn camps(seed: u64, link: LinkKeys, west: Camp, east: Camp) -> (Script, GroupId) {
    let cut = toml::from_str(&format!("a = '{west:?}'\nb = '{east:?}'\ncut = true")).unwrap();
    settled_on(Script::start_between(seed, east.end, link, &[cut]), east.end)
}

fn commits(mesh: &Script, nodes: Camp) -> u64 {
    nodes.filter_map(|node| mesh.node(node)).map(|(node, _)| node.stats().commits_made).sum()
}

/// How long a refresh takes to reach all of these members.
fn time_to_spread(mesh: &mut Script, group: GroupId, members: &[NodeIndex]) -> Duration {
    mesh.commit(members[0], group, 1);
    let has_come = |mesh: &Script| members.iter().all(|&to| mesh.agree(group, [members[0], to]));
    mesh.wait_for(secs(30), has_come)
}

#[test]
fn a_wiped_camp_is_let_in_again_by_the_bridge() {
    for seed in 1..=4 {
        let (mut mesh, group) = camps(seed, reference_link(), 0..6, 7..12);
        mesh.commit(0, group, 1);
        mesh.run_for(secs(5));
        let before = commits(&mesh, 0..6);
        (7..12).for_each(|node| mesh.restart(node, NodeFault::Wipe));
        mesh.converge(group, 0..12);

        // Their keys would have had to cross.
        assert_eq!(commits(&mesh, 0..6), before, "seed {seed}");
    }
}

#[test]
fn a_welcome_crosses_a_cut_that_has_all_its_entrants_beyond_it() {
    for seed in 1..=4 {
        let (mut mesh, group) = camps(seed, reference_link(), 0..2, 3..8);
        (3..8).for_each(|node| _ = mesh.remove(0, group, node));
        mesh.run_for(secs(3));
        let cards: Vec<_> = (3..8).map(|node| mesh.card(node)).collect();
        let before = commits(&mesh, 0..8);
        mesh.command(0, |node, now| node.add(now, group, &cards));
        mesh.converge(group, 0..8);

        assert_eq!(commits(&mesh, 0..8), before + 1, "seed {seed}");
    }
}

#[test]
fn a_former_member_takes_over_from_the_bridge_that_has_died() {
    for seed in 1..=4 {
        let (mut mesh, group) = camps(seed, reference_link(), 0..3, 5..8);
        mesh.remove(0, group, 4);
        mesh.run_for(secs(90));
        time_to_spread(&mut mesh, group, &[0, 1, 2, 3, 5, 6, 7]);
        mesh.inflict(3, NodeFault::Destroy);

        let time = time_to_spread(&mut mesh, group, &[0, 1, 2, 5, 6, 7]);
        assert!(time < secs(4), "seed {seed}: {time:?}");
    }
}

#[test]
fn a_hub_sends_as_fast_as_its_radio_can() {
    let link = LinkKeys { delay_ms: Some(60.0), node_kbit_s: None, ..reference_link() };
    let (mut mesh, group) = camps(1, link, 1..20, 1..20);
    (0..6).for_each(|number| _ = mesh.send(0, group, &numbered(number, 16_000)));
    let time = mesh.wait_for(secs(60), |mesh| (1..20).all(|to| mesh.inbox(to, group).len() == 6));

    // That is 1.8 MB, which would take nine seconds at a resting window for each round trip.
    assert!(time < secs(7), "{time:?}");
}

/// The camp's members follow each other in the ring, and its gateway need not be the one who holds it.
#[test]
fn a_small_camp_is_joined_to_the_rest_by_one_thread_whoever_holds_it() {
    const MEMBERS: NodeIndex = 200;
    let (mesh, mut ring) = (Script::start(MEMBERS), Vec::from_iter(0..MEMBERS));
    ring.sort_by_key(|&node| mesh.person(node));
    for (size, holder, far_end) in [(1, 0, 150), (3, 0, 77), (5, 2, 100)] {
        let (camp, rest) = ring.split_at(size);
        let [camp, rest] = [camp, rest].map(|nodes| NodeSet::from_iter(nodes.iter().copied()));
        let (holder, far_end) = (ring[holder], ring[far_end]);
        let file = format!(
            "seed = 1
            nodes = {MEMBERS}
            duration_s = 2
            link = {{ delay_ms = 20 }}
            between = [
                {{ a = '{camp}', b = '{rest}', cut = true }},
                {{ a = '{holder}', b = '{far_end}', cut = false }},
            ]
            groups = [{{ name = 'all', size = {MEMBERS} }}]
            event = [
                {{ at_s = 1, do = 'updates', group = 'all', count = 1, by = '{rest}', mix = {{ refresh = 1 }} }},
            ]"
        );
        let trial = swarm::trial(&file.parse().unwrap());
        assert!(trial.failures.is_empty(), "{:#?}\n{file}", trial.failures);
    }
}

#[test]
fn an_outpost_is_still_told_by_a_bridge_whose_backup_has_it_removed() {
    for seed in 1..=8 {
        let (mut mesh, group) = camps(seed, reference_link(), 0..1, 2..6);
        mesh.remove(2, group, 0);
        mesh.run_for(secs(3));
        mesh.inflict(1, NodeFault::Backup);
        mesh.add(2, group, 0);
        mesh.run_for(secs(10));
        mesh.restart(1, NodeFault::Restore);
        mesh.run_for(secs(5));
        mesh.send(4, group, "news");
        mesh.wait_for(secs(15), |mesh| mesh.inbox(0, group) == ["news"]);
    }
}

#[test]
fn a_hub_finds_whichever_of_its_spokes_has_been_wiped() {
    let cut = toml::from_str("a = '1..14'\nb = '1..14'\ncut = true").unwrap();
    let (mut mesh, group) = settled_on(Script::start_between(1, 14, reference_link(), &[cut]), 14);
    for spoke in 1..14 {
        mesh.commit(spoke, group, 1);
        mesh.run_for(secs(30));
        mesh.restart(spoke, NodeFault::Wipe);
        mesh.wait_for(secs(25), |mesh| mesh.agree(group, [0, spoke]));
    }
}

/// By ID the first is everyone's gateway, and the others are nobody's.
#[test]
fn two_camps_of_a_large_group_are_joined_by_the_one_member_who_hears_both_wherever_it_is() {
    const MEMBERS: NodeIndex = 70;
    let (mesh, mut ring) = (Script::start(MEMBERS), Vec::from_iter(0..MEMBERS));
    ring.sort_by_key(|&node| mesh.person(node));
    for bridge in [0, 1, 35, 69] {
        let [west, east] = [true, false].map(|is_west| {
            let camp = (0..ring.len()).filter(|&at| at != bridge && (at % 7 == 0) == is_west);
            NodeSet::from_iter(camp.map(|at| ring[at]))
        });
        let file = format!(
            "seed = 1
            nodes = {MEMBERS}
            duration_s = 2
            link = {{ delay_ms = 20 }}
            between = [{{ a = '{west}', b = '{east}', cut = true }}]
            groups = [{{ name = 'all', size = {MEMBERS} }}]
            event = [
                {{ at_s = 1, do = 'updates', group = 'all', count = 1, by = '{east}', mix = {{ refresh = 1 }} }},
            ]"
        );
        let trial = swarm::trial(&file.parse().unwrap());
        assert!(trial.failures.is_empty(), "{:#?}\n{file}", trial.failures);
    }
}

/// A copy for someone who is down gets one try, and only the gateway's word brings most of them back.
#[test]
fn after_a_heal_lost_copies_are_repeated_for_everyone_again() {
    let (mut mesh, group) = settled(30, 30);
    mesh.partition([0..15, 15..30]);
    (0..30).for_each(|node| _ = mesh.send(node, group, "apart"));
    mesh.run_for(secs(20));
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.set_link(LinkKeys { loss: Some(0.1), ..reference_link() });
    for node in 0..30 {
        let text = format!("from {node}");
        mesh.send(node, group, &text);
        let has_come = |mesh: &Script, to| to == node || mesh.inbox(to, group).contains(&text);
        mesh.wait_for(secs(1), |mesh| (0..30).all(|to| has_come(mesh, to)));
    }
}
