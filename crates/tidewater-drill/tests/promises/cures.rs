//! What the field guide says to do about a group that has split never puts out the side that goes on.

use test_case::{test_case, test_matrix};
use tidewater_core::{GroupId, api::Standing};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{camps::Remove, let_in_all, secs, settled, unite};

/// Nodes 0 and 1 are split from nodes 2 and 3, and each side has removed the other in its way.
fn crossed(nodes: NodeIndex, first: Remove, second: Remove) -> (Script, GroupId) {
    let (mut mesh, group) = settled(nodes, 4);
    mesh.partition([NodeSet::from_iter((0..2).chain(4..nodes)), NodeSet::from(2..4)]);
    (2..4).for_each(|whom| _ = first(&mut mesh, 0, group, whom));
    (0..2).rev().for_each(|whom| _ = second(&mut mesh, 2, group, whom));
    mesh.run_for(secs(5));
    (mesh, group)
}

/// Each user says that all stay, whatever they are asked. Then everyone reads everyone.
#[track_caller]
fn check_all_talk(mesh: &mut Script, group: GroupId) {
    let all = 0..mesh.nodes();
    for node in all.clone() {
        mesh.run_for(secs(10));
        let view = mesh.group(node, group).unwrap();
        for person in view.questions {
            mesh.command(node, |node, now| node.withdraw(now, group, person));
        }
        if !view.doubted.is_empty() {
            let_in_all(mesh, node, group);
        }
    }
    all.clone().for_each(|node| _ = mesh.send(node, group, "together again"));
    mesh.run_for(secs(10));
    assert!(mesh.agree(group, all.clone()));
    all.clone().for_each(|node| assert_eq!(mesh.inbox(node, group).len(), all.len() - 1));
}

#[derive(Clone, Copy, PartialEq)]
enum Invited {
    InTheSplit,
    AfterTheHeal,
    AfterLeaving,
}

/// Node 4 has joined the inviting side during the split.
#[test_matrix(
    [Invited::InTheSplit, Invited::AfterTheHeal, Invited::AfterLeaving],
    [Script::remove, Script::remove_for_cause],
    [0, 4]
)]
fn a_side_that_adds_the_others_again_stays_in(when: Invited, theirs: Remove, inviter: NodeIndex) {
    let (mut mesh, group) = crossed(5, Script::remove_for_cause, theirs);
    mesh.add(0, group, 4);
    mesh.converge(group, [0, 1, 4]);
    let pass = |mesh: &mut Script, stage| {
        mesh.run_for(secs(20));
        (2..4).filter(|_| stage == when).for_each(|guest| _ = mesh.add(inviter, group, guest));
        mesh.run_for(secs(20));
        assert!(mesh.agree(group, [0, 1, 4]), "the inviting side is put out");
    };
    pass(&mut mesh, Invited::InTheSplit);
    mesh.heal();
    pass(&mut mesh, Invited::AfterTheHeal);
    for node in 2..4 {
        mesh.remove(node, group, node);
        mesh.run_for(secs(20));
    }
    pass(&mut mesh, Invited::AfterLeaving);
    check_all_talk(&mut mesh, group);
}

#[test]
#[should_panic(expected = "they are two groups")]
fn known_issue_two_sides_that_have_removed_each_other_for_cause_do_not_stay_two_groups() {
    let (mut mesh, group) = crossed(4, Script::remove_for_cause, Script::remove_for_cause);
    mesh.heal();
    mesh.run_for(secs(60));
    let goes_on = |node| mesh.standing(node, group) != Some(Standing::Out);
    assert!(!(goes_on(0) && goes_on(2)) || mesh.agree(group, [0, 2]), "they are two groups");
}

#[test]
fn two_sides_that_each_add_the_other_again_both_stay_in() {
    let (mut mesh, group) = crossed(4, Script::remove_for_cause, Script::remove_for_cause);
    mesh.heal();
    for (by, guest) in [(0, 2), (0, 3), (2, 0), (2, 1)] {
        mesh.add(by, group, guest);
    }
    mesh.run_for(secs(60));
    assert!(mesh.agree(group, 0..2) && mesh.agree(group, 2..4));
}

/// Node 0 gets its ledger back from node 1, who is out. Of its members only node 2 has a key, and that is the
/// other side's.
#[test]
fn a_side_that_has_lost_its_keys_does_not_wait_for_those_of_a_guest_who_is_with_the_other() {
    let (mut mesh, group) = crossed(4, Script::remove_for_cause, Script::remove_for_cause);
    mesh.add(0, group, 2);
    mesh.remove(0, group, 1);
    mesh.run_for(secs(10));
    mesh.restart(0, NodeFault::Wipe);
    mesh.restart(1, NodeFault::Kill);
    mesh.wait_for(secs(600), |mesh| mesh.standing(0, group) == Some(Standing::Joining));
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(mesh.group(0, group).unwrap().parted, [mesh.person(2)]);
    assert_eq!(mesh.roster(0, group), NodeSet::from([0, 2]));
}

/// Two sides have removed each other, and each has said yes to the other.
fn all_out() -> (Script, GroupId) {
    let (mut mesh, group) = crossed(4, Script::remove, Script::remove);
    mesh.heal();
    mesh.run_for(secs(30));
    [0, 2].into_iter().for_each(|node| _ = unite(&mut mesh, node, group));
    mesh.run_for(secs(10));
    (mesh, group)
}

#[test_case(&[0])]
#[test_case(&[3])]
#[test_case(&[0, 2])]
fn two_sides_that_have_removed_each_other_become_one_group_again(revivers: &[NodeIndex]) {
    let (mut mesh, group) = all_out();
    revivers.iter().for_each(|&node| let_in_all(&mut mesh, node, group));
    check_all_talk(&mut mesh, group);
}

/// Node 2 was removed in sight of all, and node 3 has left.
#[test]
fn a_group_where_nobody_stands_is_offered_only_to_those_whom_the_split_put_out() {
    let (mut mesh, group) = settled(4, 4);
    mesh.remove(0, group, 2);
    mesh.run_for(secs(5));
    mesh.partition([[0, 2], [1, 3]]);
    for (by, whom) in [(0, 1), (0, 3), (1, 0), (3, 3)] {
        mesh.remove(by, group, whom);
    }
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.run_for(secs(30));
    (0..2).for_each(|node| _ = unite(&mut mesh, node, group));
    mesh.run_for(secs(10));
    for node in 0..4 {
        let view = mesh.group(node, group).unwrap();
        assert_eq!(view.standing, Standing::Out);
        let other = (node < 2).then(|| mesh.person(1 - node));
        assert_eq!(view.waiting_singly, Vec::from_iter(other));
        assert_eq!(view.waiting_list, Vec::from_iter(other.map(|_| mesh.person(node))));
    }
}

/// Two who have done so are two sides again.
#[test_case(&[0])]
#[test_case(&[0, 1])]
#[test_case(&[0, 2])]
fn someone_who_has_let_in_only_themselves_can_still_let_in_the_rest(first: &[NodeIndex]) {
    let (mut mesh, group) = all_out();
    for &node in first {
        let me = [mesh.person(node)];
        _ = mesh.call(node, |node, now| node.let_in(now, group, &me));
        mesh.run_for(secs(12));
    }
    assert_eq!(mesh.group(0, group).unwrap().waiting_singly.len(), 3);
    let_in_all(&mut mesh, 0, group);
    mesh.run_for(secs(10));
    first[1..].iter().for_each(|&node| _ = unite(&mut mesh, node, group));
    check_all_talk(&mut mesh, group);
}
