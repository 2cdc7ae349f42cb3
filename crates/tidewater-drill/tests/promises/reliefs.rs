//! Replacements that are confirmed by members who saw nothing of the loss, or of each other.

use tidewater_core::GroupId;
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    replacements::{confirm, replace},
    secs, settled_on,
};

/// Node 4 is an officer, and the two after it are new devices.
fn team(members: NodeIndex) -> (Script, GroupId) {
    let mut mesh = Script::start(7);
    mesh.enrol(0..5, [4]);
    settled_on(mesh, members)
}

#[test]
fn the_next_shift_confirms_the_replacement_of_a_device_that_the_last_one_removed() {
    let (mut mesh, group) = team(2);
    mesh.send(1, group, "old");
    mesh.run_for(secs(60));
    mesh.inflict(0, NodeFault::Destroy);
    let lost = mesh.person(0);
    mesh.command(1, |node, now| node.remove_if_member(now, group, lost));
    (2..4).for_each(|it| _ = mesh.add(1, group, it));
    mesh.converge(group, 1..4);
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.revoke(4, 0, 30);
    replace(&mut mesh, 0, 5);
    confirm(&mut mesh, 2, group, 5);
    mesh.converge(group, [2, 3, 5]);
}

#[test]
fn the_next_shift_is_not_offered_the_replacement_of_someone_whom_the_last_one_expelled() {
    for remove in [tidewater_core::Node::remove, tidewater_core::Node::remove_for_cause] {
        let (mut mesh, group) = team(2);
        let expelled = mesh.person(0);
        mesh.command(1, |node, now| remove(node, now, group, expelled));
        mesh.run_for(secs(60));
        (2..4).for_each(|it| _ = mesh.add(1, group, it));
        mesh.converge(group, 1..4);
        mesh.remove(1, group, 1);
        mesh.run_for(secs(10));
        mesh.revoke(4, 0, 30);
        replace(&mut mesh, 0, 5);
        mesh.run_for(secs(30));
        assert!(mesh.group(2, group).unwrap().replacements.is_empty(), "it is offered");
    }
}

#[test]
fn of_two_replacements_in_a_split_the_one_that_replaces_the_other_gets_what_both_sides_wrote() {
    for (kept, revoked) in [(5, 6), (6, 5)] {
        let (mut mesh, group) = team(4);
        mesh.send(0, group, "before");
        mesh.run_for(secs(60));
        replace(&mut mesh, 3, 5);
        replace(&mut mesh, 3, 6);
        mesh.partition([NodeSet::from([0, 4, 5]), NodeSet::from([1, 2, 6])]);
        confirm(&mut mesh, 0, group, 5);
        confirm(&mut mesh, 1, group, 6);
        mesh.run_for(secs(10));
        mesh.send(0, group, "left");
        mesh.send(1, group, "right");
        mesh.run_for(secs(10));
        mesh.heal();
        mesh.run_for(secs(30));
        replace(&mut mesh, revoked, kept);
        confirm(&mut mesh, 2, group, kept);
        mesh.run_for(secs(60));
        assert_eq!(mesh.inbox(kept, group).len(), 3, "{:?}", mesh.inbox(kept, group));
    }
}

/// Node 0 is not lost at all. Node 5 is the officer's own, and node 2, who came later, is in on it.
#[test]
#[should_panic(expected = "the officer reads it")]
fn known_issue_an_officer_and_one_member_read_nobodys_history() {
    let (mut mesh, group) = team(2);
    mesh.send(1, group, "between us");
    mesh.run_for(secs(5));
    mesh.add(1, group, 2);
    mesh.run_for(secs(60));
    mesh.revoke(4, 0, 0);
    let (card, old) = (mesh.card(5), Some(mesh.person(0)));
    mesh.command(4, |node, now| node.certify(now, &card, ("Ana", ""), old));
    mesh.run_for(secs(10));
    confirm(&mut mesh, 2, group, 5);
    mesh.run_for(secs(30));
    assert!(mesh.inbox(5, group).is_empty(), "the officer reads it");
}
