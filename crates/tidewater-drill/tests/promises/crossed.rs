//! Someone who has been removed without cause, and does not know it, removes another, and a newcomer takes that.

use tidewater_core::GroupId;
use tidewater_drill::{NodeIndex, scenario::NodeSet, sim::Script};

use crate::{has, secs, settled};

/// Node 0 removes node 1 and invites node 2, whom node 1 has invited and removed meanwhile.
fn the_guest_is_removed() -> (Script, GroupId) {
    let (mut mesh, group) = settled(3, 2);
    mesh.partition([0..1, 1..3]);
    mesh.add(1, group, 2);
    mesh.run_for(secs(5));
    mesh.remove(0, group, 1);
    mesh.remove(1, group, 2);
    mesh.add(0, group, 2);
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..3]);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(10));
    (mesh, group)
}

/// Nodes 1 and 2 remove each other, and node 0's guest meets only node 1 at first.
fn the_remover_is_removed() -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 3);
    let sides = |pair: [NodeIndex; 2], [a, b]: [NodeIndex; 2]| {
        [NodeSet::from(pair), NodeSet::from([a]), NodeSet::from([b])]
    };
    mesh.partition(sides([0, 2], [1, 3]));
    mesh.remove(2, group, 1);
    mesh.run_for(secs(3));
    mesh.add(0, group, 3);
    mesh.remove(1, group, 2);
    mesh.run_for(secs(3));
    mesh.partition(sides([0, 1], [2, 3]));
    mesh.run_for(secs(10));
    mesh.partition(sides([1, 3], [0, 2]));
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(10));
    (mesh, group)
}

/// Node 0's user lets node 2 stay, and then answers about the other side. Node 1 reads nothing afterwards.
fn check_answers((mut mesh, group): (Script, GroupId), is_taken: bool, members: NodeSet) {
    let asked = [mesh.person(2)];
    assert_eq!(mesh.group(0, group).unwrap().questions, asked);
    mesh.command(0, |node, now| node.answer_questions(now, group, &asked, &[]));
    mesh.run_for(secs(10));
    let side = mesh.group(0, group).unwrap().other_side.expect("it is not asked").id;
    if is_taken {
        mesh.command(0, |node, now| node.unite(now, group, side));
    } else {
        mesh.command(0, |node, now| node.shut_out(now, group, side));
    }
    mesh.converge(group, members.clone());
    mesh.send(0, group, "after");
    mesh.wait_for(secs(10), |mesh| members.iter().all(|node| has(mesh, node, group, "after")));
    assert!(!has(&mesh, 1, group, "after"));
}

#[test]
fn taking_the_removal_makes_one_group() {
    check_answers(the_guest_is_removed(), true, [0].into());
    check_answers(the_remover_is_removed(), true, [0, 3].into());
}

#[test]
fn refusing_the_removal_of_a_guest_seats_the_guest() {
    check_answers(the_guest_is_removed(), false, [0, 2].into());
}

#[test]
fn refusing_the_removal_of_the_remover_makes_one_group() {
    check_answers(the_remover_is_removed(), false, [0, 2, 3].into());
}

#[test]
#[should_panic(expected = "0,2..4 are in")]
fn known_issue_crossed_removals_end_in_one_group_unasked() {
    let (mut mesh, group) = the_remover_is_removed();
    mesh.converge(group, mesh.roster(0, group));
}
