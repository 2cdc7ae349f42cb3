//! Removals that a lost disk, or a deleted group, must neither lose nor make too wide.

use tidewater_core::{
    GroupId,
    api::{Happening, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{pass_over, secs, settled};

/// Node 0 loses its disk, and reports node 3 lost before the group that both share with node 2 is back.
fn reports_before_a_group_is_back(fault: NodeFault) -> (Script, GroupId) {
    let mut mesh = Script::start(4);
    let first = mesh.create_group([0, 1, 3]);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    let second = mesh.create_group([0, 2, 3]);
    mesh.run_for(secs(5));
    mesh.partition([0..2, 2..4]);
    mesh.restart(0, fault);
    mesh.wait_for(secs(300), |mesh| mesh.group(0, first).is_some());
    let lost = mesh.person(3);
    mesh.command(0, |node, now| {
        node.remove_if_member(now, first, lost).inspect(|_| node.note_lost(lost))
    });
    mesh.run_for(secs(10));
    mesh.restart(0, NodeFault::Kill);
    assert!(mesh.group(0, second).is_none());
    mesh.heal();
    mesh.wait_for(secs(600), |mesh| mesh.group(0, second).is_some());
    mesh.send(0, second, "secret");
    mesh.run_for(secs(60));
    assert!(mesh.inbox(3, second).is_empty(), "the lost device has read it");
    assert_eq!(mesh.group(0, second).unwrap().questions, [lost]);
    (mesh, second)
}

#[test]
fn someone_who_is_reported_lost_is_asked_about_in_a_group_that_comes_back_later() {
    for fault in [NodeFault::Restore, NodeFault::Wipe] {
        let (mut mesh, group) = reports_before_a_group_is_back(fault);
        mesh.remove(0, group, 3);
        mesh.wait_for(secs(30), |mesh| mesh.inbox(2, group) == ["secret"]);
        assert!(mesh.inbox(3, group).is_empty());
    }
}

#[test]
fn someone_who_is_reported_lost_can_be_let_stay_in_a_group_that_comes_back_later() {
    let (mut mesh, group) = reports_before_a_group_is_back(NodeFault::Restore);
    let found = mesh.person(3);
    mesh.command(0, |node, now| node.withdraw(now, group, found));
    mesh.wait_for(secs(30), |mesh| mesh.inbox(3, group) == ["secret"]);
}

/// Node 0 is put back to before node 1 invited nodes 3 and 4, and removes it while out of reach. It
/// then meets node 2, which may have missed the invitations, and later all. Says who is left.
fn removes_from_a_backup(meets_one_who_is_behind: bool) -> NodeSet {
    let (mut mesh, group) = settled(5, 3);
    mesh.inflict(0, NodeFault::Backup);
    if meets_one_who_is_behind {
        mesh.partition([NodeSet::from([0, 1, 3, 4]), [2].into()]);
    }
    (3..5).for_each(|guest| _ = mesh.add(1, group, guest));
    mesh.run_for(secs(10));
    mesh.partition([NodeSet::from([0]), [2].into(), [1, 3, 4].into()]);
    mesh.restart(0, NodeFault::Restore);
    let removal = mesh.remove(0, group, 1);
    mesh.run_for(secs(30));
    mesh.partition([NodeSet::from([0, 2]), [1, 3, 4].into()]);
    mesh.wait_for(secs(120), |mesh| mesh.update(0, group, removal) == UpdateState::Applied);
    mesh.heal();
    mesh.run_for(secs(10));
    if meets_one_who_is_behind && mesh.group(2, group).unwrap().other_side.is_some() {
        crate::unite(&mut mesh, 2, group);
    }
    mesh.run_for(secs(60));
    crate::let_in_waiting(&mut mesh, 2, group, &[3, 4]);
    mesh.roster(2, group)
}

#[test]
fn a_removal_from_an_old_disk_overturns_whom_a_thief_invites_after_it() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Restore);
    mesh.remove(0, group, 1);
    mesh.run_for(secs(20));
    mesh.add(1, group, 3);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(60));
    assert_eq!(mesh.roster(2, group), [0, 2].into());
}

#[test]
fn the_guests_whom_a_removal_from_an_old_disk_had_not_seen_wait_for_one_tap() {
    assert_eq!(removes_from_a_backup(false), [0, 2, 3, 4].into(), "the guests are out");
}

#[test]
fn unseen_guests_wait_for_one_tap_if_the_first_to_answer_has_not_heard_of_them() {
    assert_eq!(removes_from_a_backup(true), [0, 2, 3, 4].into(), "the guests are out");
}

#[test]
fn it_is_made_once_the_user_has_passed_over_all_who_are_gone() {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(0, NodeFault::Backup);
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.restart(0, NodeFault::Restore);
    let removals = [1, 2].map(|whom| mesh.remove(0, group, whom));
    pass_over(&mut mesh, 0, group, &[1, 2]);
    mesh.run_for(secs(10));
    assert_eq!(removals.map(|it| mesh.update(0, group, it)), [UpdateState::Applied; 2]);
    assert_eq!(mesh.roster(0, group), [0].into());
}

fn is_erased(mesh: &Script, node: NodeIndex, group: GroupId) -> bool {
    mesh.events(node, group).iter().any(|it| matches!(it, Happening::Deleted))
}

/// Node 0 removes node 1 in reach only of node 4, whom it then invites, and who declines. It loses its
/// disk, and the split heals.
fn settles_by_a_guest_who_declines(members: NodeIndex, fault: NodeFault) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, members);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([NodeSet::from([0, 4]), [1, 2, 3].into()]);
    let removal = mesh.remove(0, group, 1);
    mesh.run_for(secs(5));
    mesh.add(0, group, 4);
    mesh.run_for(secs(10));
    let reports = mesh.node(0).unwrap().0.updates(group).unwrap();
    assert!(reports.iter().any(|it| it.id == removal && it.settled));
    mesh.command(4, |node, now| node.delete(now, group));
    mesh.run_for(secs(700));
    mesh.restart(0, fault);
    mesh.heal();
    mesh.run_for(secs(300));
    (mesh, group)
}

#[test]
fn a_guest_who_declines_keeps_a_removal_until_two_members_have_it() {
    for fault in [NodeFault::Restore, NodeFault::Wipe] {
        let (mut mesh, group) = settles_by_a_guest_who_declines(4, fault);
        assert_eq!(mesh.roster(0, group), [0, 2, 3].into(), "the removal is gone");
        mesh.wait_for(secs(900), |mesh| is_erased(mesh, 4, group));
    }
}

#[test]
fn a_guest_who_declines_keeps_a_removal_if_only_one_member_is_left() {
    let (mut mesh, group) = settles_by_a_guest_who_declines(2, NodeFault::Restore);
    assert_eq!(mesh.roster(0, group), [0].into(), "the removal is gone");
    mesh.wait_for(secs(900), |mesh| is_erased(mesh, 4, group));
}

#[test]
fn a_group_with_a_removal_is_still_erased_however_it_has_gone_on() {
    for has_gone_on in [false, true] {
        let (mut mesh, group) = settled(5, 4);
        mesh.remove(0, group, 1);
        mesh.run_for(secs(5));
        mesh.remove(3, group, 3);
        mesh.run_for(secs(5));
        if has_gone_on {
            mesh.inflict(3, NodeFault::Kill);
            mesh.add(0, group, 4);
            mesh.run_for(secs(10));
            mesh.inflict(3, NodeFault::Start);
        }
        mesh.command(3, |node, now| node.delete(now, group));
        mesh.wait_for(secs(30), |mesh| is_erased(mesh, 3, group));
    }
}

#[test]
fn someone_who_is_reported_lost_is_asked_about_where_they_were_added_in_a_split() {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([0..2, 2..4]);
    mesh.add(2, group, 3);
    let lost = mesh.person(3);
    mesh.call(0, |node, _| node.note_lost(lost));
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(20));
    mesh.send(0, group, "secret");
    mesh.run_for(secs(20));
    assert!(mesh.inbox(3, group).is_empty(), "the lost device has read it");
    assert_eq!(mesh.group(0, group).unwrap().questions, [lost]);
    mesh.remove(0, group, 3);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(2, group) == ["secret"]);
}
