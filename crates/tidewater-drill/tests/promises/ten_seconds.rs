//! The ten seconds, on networks with room to spare. Whatever is late here is late by logic alone.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use tidewater_core::GroupId;
use tidewater_drill::{
    NodeIndex,
    director::Runner,
    link::{Layout, LinkFault},
    scenario::{LinkKeys, NodeFault, NodeSet, Scenario},
    sim::{Hardware, Mesh, Script},
};

use crate::{jams::play, secs};

/// No caps and no queues.
fn roomy(loss: f64) -> LinkKeys {
    LinkKeys {
        delay_ms: Some(20.0),
        jitter_ms: Some(10.0),
        loss: Some(loss),
        ..LinkKeys::default()
    }
}

pub fn cut(a: Range<NodeIndex>, b: Range<NodeIndex>) -> String {
    format!("a = '{a:?}'\nb = '{b:?}'\ncut = true")
}

pub fn link(a: NodeIndex, b: NodeIndex) -> String {
    format!("a = '{a}'\nb = '{b}'\ncut = false")
}

/// A group of all nodes, formed while all heard all. The cuts and the loss have just begun.
pub fn formed(seed: u64, nodes: NodeIndex, loss: f64, between: &[String]) -> (Script, GroupId) {
    let between = between.iter().map(|entry| toml::from_str(entry).unwrap()).collect();
    let layout = Layout { between, ..Layout::flat(seed, nodes, roomy(loss)) };
    let mut mesh = Script::on(Mesh::new(layout, Hardware::FAST));
    let group = mesh.create_group(0..nodes);
    mesh.run_for(secs(5));
    mesh.change_links(&LinkFault::EndSetUp);
    (mesh, group)
}

/// From when all are in one epoch, and stay in one for twelve seconds. It gives up after two minutes.
pub fn time_to_agree(mesh: &mut Script, group: GroupId, nodes: NodeIndex) -> Duration {
    let step = Duration::from_millis(100);
    let (mut waited, mut agreed_at) = (Duration::ZERO, Duration::ZERO);
    while waited < agreed_at + secs(12) && waited < secs(120) {
        mesh.run_for(step);
        waited += step;
        agreed_at = if mesh.agree(group, 0..nodes) { agreed_at } else { waited };
    }
    agreed_at
}

#[track_caller]
pub fn assert_in_time(times: impl Iterator<Item = Duration>) {
    for (run, time) in times.enumerate() {
        println!("run {run}: {time:?}");
        assert!(time < secs(10), "they agreed late in run {run}, after {time:?}");
    }
}

/// Two halves are split for so long, and each commits once. Then one pair comes into reach.
fn one_pair(seed: u64, nodes: NodeIndex, apart: Duration) -> Duration {
    let (half, lot) = (nodes / 2, seed as NodeIndex);
    let between = [cut(0..half, half..nodes), link(lot * 7 % half, half + lot * 5 % half)];
    let (mut mesh, group) = formed(seed, nodes, 0.05, &between);
    mesh.partition([0..half, half..nodes]);
    mesh.refresh(0, group);
    mesh.refresh(half, group);
    mesh.run_for(apart);
    mesh.heal();
    time_to_agree(&mut mesh, group, nodes)
}

#[test]
fn one_pair_joins_the_halves_of_12_after_a_quarter_of_an_hour() {
    assert_in_time((1..=8).map(|seed| one_pair(seed, 12, secs(900))));
}

#[test]
fn one_pair_joins_the_halves_of_24_after_two_minutes() {
    assert_in_time((1..=8).map(|seed| one_pair(seed, 24, secs(120))));
}

#[test]
fn one_pair_joins_the_halves_of_72_after_two_minutes() {
    assert_in_time((1..=2).map(|seed| one_pair(seed, 72, secs(120))));
}

#[test]
fn one_pair_joins_the_halves_of_200_after_a_minute() {
    assert_in_time((1..=1).map(|seed| one_pair(seed, 200, secs(60))));
}

#[test]
#[should_panic(expected = "they agreed late")]
fn known_issue_one_pair_joins_the_halves_of_48_after_twelve_minutes() {
    assert_in_time((1..=16).map(|seed| one_pair(seed, 48, secs(720))));
}

/// The control: the same split, and a heal that joins everyone.
#[test]
fn a_whole_heal_joins_the_halves_of_72_after_two_minutes() {
    assert_in_time((1..=1).map(|seed| {
        let (mut mesh, group) = formed(seed, 72, 0.05, &[]);
        mesh.partition([0..36, 36..72]);
        mesh.refresh(0, group);
        mesh.refresh(36, group);
        mesh.run_for(secs(120));
        mesh.heal();
        time_to_agree(&mut mesh, group, 72)
    }));
}

#[test]
fn a_member_of_72_loses_all_links_but_one_while_it_and_another_refresh() {
    assert_in_time((1..=8).map(|seed| {
        let between = [cut(0..1, 1..72), link(0, 1 + seed as NodeIndex * 11 % 71)];
        let (mut mesh, group) = formed(seed, 72, 0.25, &between);
        mesh.refresh(0, group);
        mesh.refresh(40, group);
        time_to_agree(&mut mesh, group, 72)
    }));
}

/// By then it has the others' map, on which it is missing and all of them are at home.
#[test]
fn the_commit_of_a_member_of_48_with_one_link_is_pushed_to_all() {
    let text = "nodes = 48
        duration_s = 5.01
        link = { delay_ms = 20, jitter_ms = 10 }
        between = [{ a = '0', b = '1..48', cut = true }, { a = '0', b = '7', cut = false }]
        groups = [{ name = 'main', size = 48 }]
        event = [
            { at_s = 5, do = 'updates', group = 'main', count = 1, by = '0', mix = { refresh = 1 } },
            { at_s = 0, do = 'updates', group = 'main', count = 1, by = '40', mix = { refresh = 1 } },
        ]";
    for seed in 1..=8 {
        let agreed_ms = play(&Scenario { seed, ..text.parse().unwrap() }).agreed_for_good_ms;
        assert!(agreed_ms.is_some_and(|it| it < 1500.0), "seed {seed}: {agreed_ms:?}");
    }
}

/// A group whose first `length` nodes have just come to hear only those beside them.
pub fn with_tail(seed: u64, nodes: NodeIndex, length: NodeIndex, loss: f64) -> (Script, GroupId) {
    let between: Vec<_> = (0..length).map(|node| cut(node..node + 1, node + 2..nodes)).collect();
    formed(seed, nodes, loss, &between)
}

/// Both ends of such a group refresh.
fn chain(seed: u64, nodes: NodeIndex, length: NodeIndex, loss: f64) -> Duration {
    let (mut mesh, group) = with_tail(seed, nodes, length, loss);
    mesh.refresh(0, group);
    mesh.refresh(nodes - 1, group);
    time_to_agree(&mut mesh, group, nodes)
}

#[test]
fn a_group_of_12_that_has_just_become_a_chain_resolves_a_fork() {
    assert_in_time((1..=8).map(|seed| chain(seed, 12, 10, 0.05)));
}

#[test]
fn a_chain_of_12_whose_links_lose_a_quarter_of_all_datagrams_resolves_a_fork() {
    assert_in_time((1..=24).map(|seed| chain(seed, 12, 10, 0.25)));
}

#[test]
fn a_group_of_60_that_has_just_grown_a_tail_of_6_resolves_a_fork() {
    assert_in_time((3..=6).map(|seed| chain(seed, 60, 6, 0.05)));
}

#[test]
fn a_tail_of_6_that_loses_a_quarter_of_all_datagrams_resolves_a_fork() {
    assert_in_time((1..=32).map(|seed| chain(seed, 60, 6, 0.25)));
}

/// Node 1 is out of reach while the last commit is made, and comes back to a group that says nothing.
fn missed_push(seed: u64, nodes: NodeIndex, away: Duration) -> Duration {
    let (mut mesh, group) = formed(seed, nodes, 0.1, &[]);
    mesh.partition([NodeSet::from_iter((0..nodes).filter(|&it| it != 1)), [1].into()]);
    mesh.refresh(0, group);
    mesh.run_for(away);
    mesh.heal();
    time_to_agree(&mut mesh, group, nodes)
}

#[test]
fn a_member_who_missed_the_last_push_for_a_few_seconds_is_told() {
    assert_in_time((1..=3).map(|seed| missed_push(seed, 60, secs(2 * seed))));
}

#[test]
fn a_member_who_missed_the_last_push_of_a_silent_group_for_a_quarter_of_an_hour_is_told() {
    assert_in_time((1..=8).map(|seed| missed_push(seed, 12, secs(900 + seed))));
}

#[test]
fn a_wiped_spoke_is_found_by_its_hub() {
    let (mut mesh, group) = formed(1, 24, 0.05, &[cut(1..24, 1..24)]);
    assert_in_time((1..=8).map(|spoke| {
        mesh.commit(spoke, group, 1);
        mesh.run_for(secs(30));
        mesh.restart(spoke, NodeFault::Wipe);
        time_to_agree(&mut mesh, group, 24)
    }));
}

/// Each of them has some forty peers to knock at.
#[test]
fn a_wiped_member_is_found_by_colleagues_who_are_in_many_groups() {
    assert_in_time((1..=4).map(|seed| {
        let mut mesh = Script::start_with(seed, 43, roomy(0.05));
        let group = mesh.create_group(0..3);
        for first in (3..43).step_by(2) {
            mesh.create_group([1, 2, first, first + 1]);
        }
        mesh.run_for(secs(60 + seed));
        mesh.restart(0, NodeFault::Wipe);
        time_to_agree(&mut mesh, group, 3)
    }));
}

#[test]
fn a_member_of_72_who_has_moved_and_has_one_link_is_found() {
    assert_in_time((3..=5).map(|seed| {
        let between = [cut(0..1, 1..72), link(0, 1 + seed as NodeIndex * 11 % 71)];
        let (mut mesh, group) = formed(seed, 72, 0.1, &between);
        mesh.inflict(0, NodeFault::Kill);
        mesh.refresh(40, group);
        mesh.run_for(secs(60));
        mesh.restart(0, NodeFault::Move);
        time_to_agree(&mut mesh, group, 72)
    }));
}

#[test]
fn a_wiped_member_of_52_is_found_by_the_only_other_who_runs() {
    assert_in_time((1..=6).map(|seed| {
        let (mut mesh, group) = formed(seed, 52, 0.05, &[]);
        let (survivor, wiped) = (seed as NodeIndex, 10 + 6 * seed as NodeIndex);
        (0..52).filter(|&it| it != survivor).for_each(|it| mesh.inflict(it, NodeFault::Kill));
        mesh.run_for(secs(2));
        mesh.restart(wiped, NodeFault::Wipe);
        mesh.wait_for(secs(120), |mesh| mesh.agree(group, [survivor, wiped]))
    }));
}

/// On one subnet each address that is tried in vain costs ARP broadcasts. Trying all pairs of the three
/// groups in time would take a side more.
#[test]
fn the_sweeps_of_all_groups_share_one_bound_on_the_addresses_that_a_side_tries_in_vain() {
    let (nodes, half) = (240, 120);
    let mut mesh = Script::start_with(1, nodes, roomy(0.0));
    let groups = [0, 1, 2]
        .map(|out| mesh.create_group((0..nodes).filter(|it| it % 3 != out).collect::<NodeSet>()));
    mesh.run_for(secs(5));
    mesh.partition([0..half, half..nodes]);
    (0..3).for_each(|at| _ = mesh.refresh(at + 1, groups[at as usize]));
    mesh.run_for(secs(20));
    let far = BTreeSet::from_iter((half..nodes).map(|it| mesh.address(it)));
    mesh.tap();
    mesh.run_for(secs(1));
    let vain = mesh.take_tapped().into_iter().filter(|it| it.from < half && far.contains(&it.to));
    let pairs = BTreeSet::from_iter(vain.map(|it| (it.from, it.to))).len();
    println!("{pairs} pairs");
    // The calls and the search add a few hundred.
    assert!((1000..2100).contains(&pairs), "{pairs} pairs");
}
