//! Two sides that have each made many updates, and have removed each other's people for cause.

use fastrand::Rng;
use test_case::test_case;
use tidewater_core::{
    GroupId,
    api::{Happening, Standing},
};
use tidewater_drill::{NodeIndex, scenario::NodeSet, sim::Script};

use crate::{ms, reference_link, secs, settled_on};

/// Returns at the heal.
fn long_apart(seed: u64, nodes: NodeIndex, updates: u32) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, nodes, reference_link()), nodes);
    mesh.partition([0, 1].map(|side| NodeSet::from_iter((side..nodes).step_by(2))));
    let mut rng = Rng::with_seed(seed);
    for _ in 0..updates {
        let (by, whom) = (rng.u32(..nodes), rng.u32(..nodes));
        let (person, card) = (mesh.person(whom), mesh.card(whom));
        let members = mesh.group(by, group).unwrap().members;
        if members.iter().all(|it| it.id != person) {
            mesh.call(by, |node, now| _ = node.add(now, group, &[card]));
        } else if by != whom && 5 * members.len() > 4 * nodes as usize {
            mesh.call(by, |node, now| _ = node.remove_for_cause(now, group, person));
        }
        mesh.run_for(ms(300));
    }
    mesh.run_for(secs(10));
    mesh.heal();
    (mesh, group)
}

#[track_caller]
fn check_nobody_is_silent(mesh: &Script, group: GroupId) {
    let with = |standing| {
        NodeSet::from_iter(
            (0..mesh.nodes()).filter(|&it| mesh.standing(it, group) == Some(standing)),
        )
    };
    let (silent, aware) = (with(Standing::Member), with(Standing::Schism));
    let is_one = mesh.agree(group, NodeSet::from_iter(silent.iter().chain(aware.iter())));
    assert!(is_one || silent.iter().next().is_none(), "some say nothing of the schism: {silent}");
}

#[test_case(8)]
#[test_case(14)]
fn every_member_says_in_the_end_that_the_group_is_two(nodes: NodeIndex) {
    let ends_as_two = |&seed: &u64| {
        println!("seed {seed}");
        let (mut mesh, group) = long_apart(seed, nodes, 150);
        mesh.run_for(secs(60));
        check_nobody_is_silent(&mesh, group);
        (0..nodes).any(|it| mesh.standing(it, group) == Some(Standing::Schism))
    };
    assert!((1..=16).filter(ends_as_two).count() > 0, "no seed ends in a schism");
}

#[test]
#[should_panic(expected = "some say nothing of the schism")]
fn known_issue_every_member_says_within_ten_seconds_that_the_group_is_two() {
    for seed in 4..200 {
        let (mut mesh, group) = long_apart(seed, 14, 150);
        mesh.run_for(secs(10));
        check_nobody_is_silent(&mesh, group);
    }
}

#[test]
#[should_panic(expected = "it went out again and again")]
fn known_issue_nobody_goes_out_twice_while_a_long_split_heals() {
    for seed in 3..40 {
        let (mut mesh, group) = long_apart(seed, 8, 150);
        let had = Vec::from_iter((0..8).map(|it| mesh.events(it, group).len()));
        mesh.run_for(secs(30));
        for (node, had) in (0..).zip(had) {
            let since = mesh.events(node, group).split_off(had).into_iter();
            let outs = since.filter(|it| *it == Happening::Standing(Standing::Out));
            assert!(outs.count() < 2, "it went out again and again");
        }
    }
}
