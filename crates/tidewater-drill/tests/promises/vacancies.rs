//! A group stays closed when its only admin's device is lost.

use test_case::test_case;
use tidewater_core::{GroupId, api::Error, ledger::settings::Setting};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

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
    check_is_closed(&mut mesh, group, &Error::AdminsLost);
    crate::owners_choices::answer(&mut mesh, group, true);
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
fn admins_whom_a_thief_removed_are_admins_again_as_each_is_brought_back() {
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
fn the_group_is_open_once_an_admin_who_has_outlasted_a_lost_one_leaves() {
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

/// Node 0's thief removes node 2, after any `choice` of admins. Then node 0 is revoked.
fn robbed(admins: &[NodeIndex], choice: Option<&[NodeIndex]>) -> (Script, GroupId) {
    let (mut mesh, group) = ruled_by(admins);
    choice.inspect(|it| choose(&mut mesh, 0, group, it));
    mesh.remove(0, group, 2);
    mesh.run_for(secs(5));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(30));
    (mesh, group)
}

fn bring_back(mesh: &mut Script, by: NodeIndex, group: GroupId, whom: &[NodeIndex]) {
    let people = Vec::from_iter(whom.iter().map(|&it| mesh.person(it)));
    mesh.command(by, |node, now| node.bring_back(now, group, &people));
    mesh.run_for(secs(30));
}

fn admins(mesh: &Script, group: GroupId) -> Vec<NodeIndex> {
    let admins = mesh.group(1, group).unwrap().authority.admins;
    (0..mesh.nodes()).filter(|&it| admins.contains(&mesh.person(it))).collect()
}

#[test_case(1)]
#[test_case(3)]
fn an_admin_is_one_again_whichever_member_brings_it_back(by: NodeIndex) {
    let (mut mesh, group) = robbed(&[0, 2], None);
    bring_back(&mut mesh, by, group, &[2]);
    assert_eq!(admins(&mesh, group), [2]);
}

#[test_case(None)]
#[test_case(Some(&[0]))]
fn an_admin_is_one_again_although_the_replacement_is_confirmed_first(choice: Option<&[NodeIndex]>) {
    let (mut mesh, group) = robbed(&[0, 2], choice);
    replace(&mut mesh, 0, 5);
    confirm(&mut mesh, 1, group, 5);
    mesh.run_for(secs(30));
    bring_back(&mut mesh, 5, group, &[2]);
    assert_eq!(admins(&mesh, group), [2, 5]);
}

#[test]
fn a_thief_who_unmakes_and_removes_the_other_admin_does_not_leave_the_group_open() {
    let (mut mesh, group) = robbed(&[0, 2], Some(&[0]));
    assert!([1, 3].iter().all(|&it| mesh.group(it, group).unwrap().admins_lost), "it is open");
    bring_back(&mut mesh, 3, group, &[2]);
    assert_eq!(admins(&mesh, group), [2]);
}

#[test]
fn a_victim_who_was_no_admin_is_none_once_it_is_back() {
    let (mut mesh, group) = robbed(&[0], None);
    bring_back(&mut mesh, 1, group, &[2]);
    check_is_closed(&mut mesh, group, &Error::AdminsLost);
}

#[test]
fn a_victim_whom_an_admin_only_invites_is_no_admin_even_once_that_one_is_lost() {
    let (mut mesh, group) = robbed(&[0, 2, 3], None);
    mesh.add(3, group, 2);
    mesh.run_for(secs(120));
    assert_eq!(admins(&mesh, group), [3]);
    mesh.revoke(4, 3, 0);
    mesh.run_for(secs(30));
    assert!(admins(&mesh, group).is_empty());
}

#[test]
fn a_choice_of_admins_since_the_theft_holds_when_its_victim_is_back() {
    let (mut mesh, group) = robbed(&[0, 2, 3], None);
    choose(&mut mesh, 3, group, &[1, 3]);
    bring_back(&mut mesh, 3, group, &[2]);
    assert_eq!(admins(&mesh, group), [1, 3]);
}

#[test]
fn the_group_stays_closed_if_the_other_admin_left_without_knowing_of_the_loss() {
    let (mut mesh, group) = ruled_by(&[0, 1]);
    mesh.partition(
        [&[1, 2][..], &[0, 3, 4, 5, 6]].map(|it| NodeSet::from_iter(it.iter().copied())),
    );
    mesh.revoke(4, 0, 0);
    mesh.remove(1, group, 1);
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(60));
    assert!((2..4).all(|it| mesh.group(it, group).unwrap().admins_lost));
}

#[test]
fn a_group_that_a_leave_has_opened_stays_so_after_a_restart_and_closes_if_that_was_a_thiefs() {
    let (mut mesh, group) = ruled_by(&[0, 1]);
    mesh.revoke(4, 0, 0);
    mesh.run_for(secs(120));
    mesh.remove(1, group, 1);
    mesh.run_for(secs(5));
    mesh.restart(2, NodeFault::PowerLoss);
    mesh.run_for(secs(10));
    assert!((2..4).all(|it| !mesh.group(it, group).unwrap().admins_lost));
    mesh.revoke(4, 1, 30);
    mesh.run_for(secs(30));
    assert!((2..4).all(|it| mesh.group(it, group).unwrap().admins_lost));
}

#[test]
fn an_admin_who_takes_back_its_own_seat_beside_another_is_one_again() {
    let (mut mesh, group) = robbed(&[0, 2, 3], None);
    let (lost, victim) = (mesh.person(0), mesh.person(2));
    mesh.command(4, |node, now| node.deputise(now, lost, victim));
    mesh.run_for(secs(30));
    bring_back(&mut mesh, 2, group, &[2]);
    mesh.converge(group, 1..4);
    assert_eq!(admins(&mesh, group), [2, 3], "the victim is no admin");
}

#[test_case(true)]
#[test_case(false)]
fn a_replacement_is_an_admin_although_the_thiefs_victim_is_brought_back_first(is_on: bool) {
    let (mut mesh, group) = robbed(&[0, 2], None);
    (!is_on).then(|| mesh.inflict(2, NodeFault::Kill));
    bring_back(&mut mesh, 1, group, &[2]);
    replace(&mut mesh, 0, 5);
    confirm(&mut mesh, 1, group, 5);
    mesh.run_for(secs(30));
    assert_eq!(admins(&mesh, group), [2, 5]);
}

#[test]
fn an_admin_who_is_brought_back_while_off_is_one_again_once_it_is_on() {
    let (mut mesh, group) = robbed(&[0, 2], None);
    mesh.inflict(2, NodeFault::Kill);
    bring_back(&mut mesh, 1, group, &[2]);
    mesh.inflict(2, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| admins(mesh, group) == [2]);
}

#[test_case(NodeFault::Kill)]
#[test_case(NodeFault::Wipe)]
fn a_replacement_is_an_admin_whatever_befalls_the_victim_who_was_brought_back(fault: NodeFault) {
    let (mut mesh, group) = robbed(&[0, 2], None);
    bring_back(&mut mesh, 1, group, &[2]);
    if fault == NodeFault::Kill {
        mesh.inflict(2, fault)
    } else {
        mesh.restart(2, fault)
    }
    mesh.run_for(secs(60));
    replace(&mut mesh, 0, 5);
    confirm(&mut mesh, 1, group, 5);
    mesh.run_for(secs(30));
    assert_eq!(admins(&mesh, group), [2, 5]);
}

#[test]
fn a_replacement_has_its_office_beside_another_admin_until_that_one_unmakes_it() {
    let (mut mesh, group) = ruled_by(&[0, 1]);
    replace(&mut mesh, 0, 5);
    confirm(&mut mesh, 2, group, 5);
    mesh.run_for(secs(10));
    assert_eq!(admins(&mesh, group), [1, 5]);
    choose(&mut mesh, 1, group, &[1]);
    mesh.run_for(secs(30));
    assert_eq!(admins(&mesh, group), [1]);
}

#[test]
fn a_group_that_a_leave_has_opened_is_open_to_a_member_who_has_that_from_a_summary() {
    let mut mesh = Script::start_summarising(7, 2);
    mesh.enrol(0..5, [4]);
    let (mut mesh, group) = settled_on(mesh, 4);
    choose(&mut mesh, 0, group, &[0, 1]);
    mesh.run_for(secs(120));
    mesh.revoke(4, 0, 0);
    mesh.run_for(secs(30));
    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    for name in 0..12 {
        mesh.command(2, |node, now| node.rename(now, group, &format!("name {name}")));
        mesh.run_for(secs(2));
    }
    mesh.restart(3, NodeFault::Wipe);
    mesh.run_for(secs(120));
    mesh.add(3, group, 6);
    mesh.converge(group, [2, 3, 6]);
}
