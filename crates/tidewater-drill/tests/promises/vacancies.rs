//! A group stays closed when its only admin's device is lost.

use test_case::test_case;
use tidewater_core::{GroupId, api::Error, ledger::settings::Setting};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    admins::choose,
    reference_link, refusal,
    replacements::{confirm, replace},
    secs, settled_on,
};

/// Nodes 0 to 3 are a group with these admins, node 4 is an officer, and the rest are new devices.
fn ruled_by(admins: &[NodeIndex]) -> (Script, GroupId) {
    let mut mesh = Script::start_with(1, 7, reference_link());
    mesh.enrol(0..5, [4]);
    let (mut mesh, group) = settled_on(mesh, 4);
    if !admins.is_empty() {
        choose(&mut mesh, 0, group, admins);
    }
    mesh.run_for(secs(120));
    (mesh, group)
}

#[track_caller]
fn check_is_closed(mesh: &mut Script, group: GroupId, why: &Error) {
    for by in 1..4 {
        let (card, other) = (mesh.card(6), mesh.person(1 + by % 3));
        assert_eq!(refusal(mesh, by, |node, now| node.add(now, group, &[card])), *why);
        assert_eq!(refusal(mesh, by, |node, now| node.remove(now, group, other)), *why);
        assert_eq!(
            refusal(mesh, by, |node, now| node.set(now, group, Setting::Keep(Some(60)))),
            *why
        );
    }
}

#[test]
fn nobody_adds_until_the_lost_admins_replacement_has_taken_its_place() {
    let (mut mesh, group) = ruled_by(&[0]);
    replace(&mut mesh, 0, 5);
    mesh.restart(2, NodeFault::Kill);
    mesh.run_for(secs(10));
    check_is_closed(&mut mesh, group, &Error::AdminsLost);
    confirm(&mut mesh, 2, group, 5);
    mesh.run_for(secs(10));
    check_is_closed(&mut mesh, group, &Error::NotAnAdmin);
    mesh.add(5, group, 6);
    mesh.converge(group, [1, 2, 3, 5, 6]);
}

#[test_case(&[]; "opened")]
#[test_case(&[0, 5]; "with a puppet")]
fn the_only_admins_thief_does_not_leave_the_group_open(choice: &[NodeIndex]) {
    let (mut mesh, group) = ruled_by(&[0]);
    mesh.add(0, group, 5);
    choose(&mut mesh, 0, group, choice);
    mesh.run_for(secs(5));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(30));
    mesh.converge(group, 1..4);
    check_is_closed(&mut mesh, group, &Error::AdminsLost);
}

#[test]
fn a_thief_who_makes_itself_the_admin_does_not_leave_the_group_closed() {
    let (mut mesh, group) = ruled_by(&[]);
    choose(&mut mesh, 0, group, &[0]);
    mesh.run_for(secs(5));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(30));
    mesh.add(2, group, 6);
    mesh.converge(group, [1, 2, 3, 6]);
}

#[test_case(false)]
#[test_case(true)]
fn without_a_replacement_the_longest_standing_member_chooses_or_another_claims(is_gone: bool) {
    let (mut mesh, group) = ruled_by(&[0]);
    mesh.revoke(4, 0, 0);
    mesh.run_for(secs(30));
    let chooser = mesh.group(1, group).unwrap().authority.chooser;
    let chooser = (1..4).find(|&it| Some(mesh.person(it)) == chooser).unwrap();
    let [admin, third] = [chooser, chooser + 1].map(|it| 1 + it % 3);
    if is_gone {
        mesh.inflict(chooser, NodeFault::Destroy);
        mesh.command(admin, |node, now| node.claim_admin(now, group));
        mesh.run_for(secs(3630));
    } else {
        choose(&mut mesh, chooser, group, &[admin]);
        mesh.run_for(secs(5));
    }
    mesh.add(admin, group, 6);
    mesh.remove(admin, group, chooser);
    mesh.converge(group, [admin, third, 6]);
}

#[test]
fn a_thief_who_only_adds_a_puppet_does_not_leave_the_group_open() {
    let (mut mesh, group) = ruled_by(&[0]);
    mesh.add(0, group, 5);
    mesh.run_for(secs(5));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(30));
    mesh.converge(group, 1..4);
    check_is_closed(&mut mesh, group, &Error::AdminsLost);
}

#[test]
#[should_panic(expected = "the victim is no admin")]
fn known_issue_admins_whom_a_thief_removed_are_admins_again_as_each_is_brought_back() {
    let (mut mesh, group) = ruled_by(&[0, 2, 3]);
    (2..4).for_each(|it| _ = mesh.remove(0, group, it));
    mesh.run_for(secs(5));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(30));
    for (count, victim) in [(1, 2), (2, 3)] {
        let person = mesh.person(victim);
        mesh.command(victim - 1, |node, now| node.bring_back(now, group, &[person]));
        mesh.run_for(secs(30));
        let admins = mesh.group(1, group).unwrap().authority.admins;
        assert_eq!(admins.len(), count, "the victim is no admin");
    }
}

#[test]
#[should_panic(expected = "AdminsLost")]
fn known_issue_the_group_is_open_once_an_admin_who_has_outlasted_a_lost_one_leaves() {
    let (mut mesh, group) = ruled_by(&[0, 1]);
    mesh.revoke(4, 0, 0);
    mesh.run_for(secs(30));
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.add(2, group, 6);
    mesh.converge(group, [2, 3, 6]);
}

#[test]
fn a_replacement_that_is_on_offer_when_the_last_admin_leaves_becomes_the_admin() {
    let (mut mesh, group) = ruled_by(&[0, 1]);
    replace(&mut mesh, 0, 5);
    mesh.run_for(secs(30));
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    confirm(&mut mesh, 2, group, 5);
    mesh.run_for(secs(10));
    assert_eq!(mesh.group(3, group).unwrap().authority.admins, [mesh.person(5)]);
}
