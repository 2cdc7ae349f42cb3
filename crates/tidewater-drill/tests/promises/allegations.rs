//! A removal that a member has only been shown keeps its person from reading until someone has answered.

use tidewater_core::{GroupId, api::Happening};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{admins::choose, has, secs, settled};

fn questions(mesh: &Script, node: NodeIndex, group: GroupId) -> NodeSet {
    let asked = mesh.group(node, group).unwrap().questions;
    (0..mesh.nodes()).filter(|&it| asked.contains(&mesh.person(it))).collect()
}

/// Nodes 3 and 4 have gone on by themselves, and have removed node 2. Node 0 has removed them, and is now the admin.
fn petitioned(is_admin_off: bool) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..3, 3..5]);
    (3..5).for_each(|whom| _ = mesh.remove(0, group, whom));
    choose(&mut mesh, 0, group, &[0]);
    mesh.remove(3, group, 2);
    mesh.run_for(secs(5));
    is_admin_off.then(|| mesh.inflict(0, NodeFault::Kill));
    mesh.heal();
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test]
fn the_wait_outlasts_a_restart_and_holds_for_a_member_who_is_no_admin() {
    let (mut mesh, group) = petitioned(true);
    mesh.partition([0..3, 3..5]);
    mesh.restart(1, NodeFault::PowerLoss);
    mesh.send(1, group, "secret");
    mesh.run_for(secs(30));
    assert!(!has(&mesh, 2, group, "secret"), "the removed member has read it");
    let person = mesh.person(2);
    mesh.command(1, |node, now| node.withdraw(now, group, person));
    mesh.wait_for(secs(5), |mesh| has(mesh, 2, group, "secret"));
}

#[test]
fn one_answer_about_the_other_side_ends_the_wait_for_all_members() {
    for is_taken in [true, false] {
        let (mut mesh, group) = petitioned(false);
        mesh.send(1, group, "secret");
        mesh.wait_for(secs(5), |mesh| has(mesh, 0, group, "secret"));
        let side = mesh.group(0, group).unwrap().other_side.unwrap().id;
        mesh.command(0, |node, now| match is_taken {
            true => node.unite(now, group, side),
            false => node.shut_out(now, group, side).map(drop),
        });
        mesh.run_for(secs(30));
        mesh.send(1, group, "after");
        mesh.run_for(secs(5));
        assert_eq!(["secret", "after"].map(|it| has(&mesh, 2, group, it)), [false, !is_taken]);
        let handed = crate::shared_questions::handed(&mut mesh, 2, group);
        assert_eq!(handed, ["secret"][..usize::from(!is_taken)]);
        assert!((0..2).all(|it| questions(&mesh, it, group).is_empty()));
    }
}

#[test]
fn a_thiefs_removals_mark_no_message_and_cost_the_group_one_answer() {
    let (mut mesh, group) = settled(8, 8);
    mesh.partition([0..5, 5..6, 6..7, 7..8]);
    for thief in 5..8 {
        mesh.remove_for_cause(0, group, thief);
        mesh.remove(thief, group, thief - 3);
    }
    mesh.run_for(secs(5));
    mesh.partition([0..6, 6..7, 7..8]);
    mesh.run_for(secs(30));
    assert_eq!(questions(&mesh, 1, group), [2].into());
    mesh.send(2, group, "an order");
    mesh.wait_for(secs(5), |mesh| has(mesh, 1, group, "an order"));
    assert!(
        mesh.events(1, group).iter().filter_map(Happening::message).all(|it| !it.after_removal)
    );

    let person = mesh.person(2);
    mesh.command(1, |node, now| node.withdraw(now, group, person));
    mesh.partition([0..7, 7..8]);
    mesh.run_for(secs(60));
    (0..2).for_each(|it| assert_eq!(questions(&mesh, it, group), [3].into()));
    mesh.remove(0, group, 3);
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(questions(&mesh, 1, group), [4].into());
}

/// Anyone who was ever removed could sign this, and such a one must not hold up the group.
#[test]
#[should_panic(expected = "the removed member has read it")]
fn known_issue_a_removal_that_only_its_removed_starter_holds_is_waited_for() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..3, 3..4]);
    mesh.remove(0, group, 3);
    mesh.remove(3, group, 2);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(10), |mesh| mesh.group(1, group).unwrap().other_side.is_some());
    mesh.send(1, group, "secret");
    mesh.run_for(secs(10));
    assert!(!has(&mesh, 2, group, "secret"), "the removed member has read it");
}

#[test]
fn each_of_seventeen_fallen_removals_by_one_starter_is_asked_about() {
    check_each_fallen_removal_is_asked_about(17);
}

#[test]
fn each_of_ninety_fallen_removals_by_one_starter_is_asked_about() {
    check_each_fallen_removal_is_asked_about(90);
}

fn check_each_fallen_removal_is_asked_about(count: NodeIndex) {
    let (starter, nodes) = (count + 1, count + 3);
    let (mut mesh, group) = settled(nodes, nodes);
    mesh.partition([0..starter, starter..nodes]);
    (starter..nodes).for_each(|whom| _ = mesh.remove_for_cause(0, group, whom));
    (1..starter).for_each(|whom| _ = mesh.remove(starter, group, whom));
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(30));
    assert!(questions(&mesh, 0, group).iter().count() >= 16);
    assert_eq!(questions(&mesh, 0, group), (1..starter).into(), "some are not asked about");
    assert_eq!(questions(&mesh, 1, group), (2..starter).into());
}

/// Node 4 removes a member, who may be its own remover. Node 5 has joined on both sides, and node 1 is off at the heal.
#[test]
fn a_member_who_never_meets_the_other_side_is_asked_too() {
    for whom in [0, 2] {
        let (mut mesh, group) = settled(6, 5);
        mesh.partition([0..4, 4..6]);
        mesh.remove(0, group, 4);
        [0, 4].into_iter().for_each(|by| _ = mesh.add(by, group, 5));
        mesh.remove_for_cause(4, group, whom);
        mesh.run_for(secs(10));
        mesh.inflict(1, NodeFault::Kill);
        mesh.heal();
        mesh.run_for(secs(20));
        (4..6).for_each(|node| mesh.inflict(node, NodeFault::Kill));
        mesh.inflict(1, NodeFault::Start);
        mesh.send(1, group, "secret");
        mesh.run_for(secs(30));
        assert!(!has(&mesh, whom, group, "secret"), "node {whom} has read it");
    }
}
