//! What a device's owner did before its loss stands, though some member heard of it only afterwards.

use test_case::test_matrix;
use tidewater_core::{GroupId, ledger::settings::Setting};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{organised, secs};

/// A name, a time to keep, and admins.
type Choices = (&'static str, Option<u32>, &'static [NodeIndex]);

fn choose(mesh: &mut Script, group: GroupId, (name, keep_s, admins): Choices) {
    let admins = Vec::from_iter(admins.iter().map(|&it| mesh.person(it)));
    mesh.command(0, |node, now| {
        node.choose_admins(now, group, &admins)?;
        node.set(now, group, Setting::Keep(keep_s))?;
        node.rename(now, group, name)
    });
}

#[track_caller]
fn check(mesh: &Script, node: NodeIndex, group: GroupId, (name, keep_s, admins): Choices) {
    let view = mesh.group(node, group).unwrap();
    let now = Vec::from_iter((0..4).filter(|&it| view.authority.admins.contains(&mesh.person(it))));
    assert_eq!((&view.name[..], view.keep_s, &now[..]), (name, keep_s, admins));
}

/// Someone is asked about what a lost device has changed. One answer ends the question for all.
#[track_caller]
pub fn answer(mesh: &mut Script, group: GroupId, puts_back: bool) {
    let asked = |mesh: &Script| {
        (0..mesh.nodes())
            .find(|&it| mesh.group(it, group).is_some_and(|it| it.changed_by_lost.is_some()))
    };
    mesh.wait_for(secs(30), |mesh| asked(mesh).is_some());
    mesh.command(asked(mesh).unwrap(), |node, now| node.answer_changed(now, group, puts_back));
    mesh.run_for(secs(10));
    assert_eq!(asked(mesh), None);
}

/// Node 1 is off or cut off while node 0 changes its mind, and catches up after that one's loss.
fn missed([old, new]: [Choices; 2], is_off: bool, commits: u32) -> (Script, GroupId) {
    let (mut mesh, group) = organised(5, 4);
    // Who acts first goes by the epoch.
    mesh.commit(0, group, commits);
    choose(&mut mesh, group, old);
    mesh.run_for(secs(10));
    mesh.partition([NodeSet::from([0, 2, 3, 4]), NodeSet::from([1])]);
    choose(&mut mesh, group, new);
    mesh.run_for(secs(120));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.run_for(secs(5));
    is_off.then(|| mesh.restart(1, NodeFault::Kill));
    mesh.heal();
    mesh.run_for(secs(30));
    check(&mesh, 1, group, new);
    (mesh, group)
}

#[test_matrix([false, true])]
fn a_returner_undoes_nothing_of_the_owners_while_a_witness_is_in_reach(is_off: bool) {
    for commits in 0..6 {
        let choices: [Choices; 2] = [("old", None, &[0, 1, 2, 3]), ("new", Some(9000), &[0, 1, 2])];
        let (mut mesh, group) = missed(choices, is_off, commits);
        mesh.revoke(4, 0, 40);
        mesh.run_for(secs(30));
        check(&mesh, 2, group, ("new", Some(9000), &[1, 2]));
    }
}

#[test_matrix([false, true])]
fn a_returner_puts_back_no_expiry_and_no_admin_while_the_witnesses_are_off(is_off: bool) {
    for commits in 0..6 {
        let choices: [Choices; 2] = [("old", Some(60), &[0, 1, 2, 3]), ("new", None, &[0, 1, 2])];
        let (mut mesh, group) = missed(choices, is_off, commits);
        (2..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
        mesh.revoke(4, 0, 40);
        mesh.run_for(secs(20));
        let view = mesh.group(1, group).unwrap();
        assert_eq!((view.keep_s, view.authority.admins.len()), (None, 2));
        (2..4).for_each(|it| mesh.inflict(it, NodeFault::Start));
        mesh.run_for(secs(30));
        (1..4).for_each(|it| check(&mesh, it, group, ("new", None, &[1, 2])));
    }
}

/// Nodes 1 and 3 were cut off together, and bear each other out. Node 2 is off at the report.
#[test]
fn two_who_were_cut_off_put_back_no_expiry_that_the_owner_had_ended() {
    let (mut mesh, group) = organised(5, 4);
    choose(&mut mesh, group, ("old", Some(60), &[0, 1]));
    mesh.run_for(secs(10));
    mesh.partition([NodeSet::from([0, 2, 4]), NodeSet::from([1, 3])]);
    choose(&mut mesh, group, ("new", None, &[0, 1]));
    mesh.run_for(secs(120));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.inflict(2, NodeFault::Kill);
    mesh.revoke(4, 0, 40);
    mesh.run_for(secs(20));
    let meanwhile = mesh.group(1, group).unwrap().keep_s;
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(30));
    check(&mesh, 2, group, ("new", None, &[1]));
    assert!(meanwhile.is_none(), "the ended expiry is back");
}

#[test]
fn a_thiefs_admins_and_longer_time_are_undone_at_one_tap() {
    let (mut mesh, group) = organised(5, 4);
    choose(&mut mesh, group, ("ours", Some(9000), &[0, 1]));
    mesh.run_for(secs(120));
    (2..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    choose(&mut mesh, group, ("mine", None, &[0, 3]));
    mesh.run_for(secs(5));
    mesh.revoke(4, 0, 30);
    mesh.run_for(secs(30));
    (2..4).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(30));
    check(&mesh, 2, group, ("ours", None, &[]));
    assert!(mesh.group(2, group).unwrap().admins_lost);
    answer(&mut mesh, group, true);
    check(&mesh, 2, group, ("ours", Some(9000), &[1]));
}

#[test]
fn a_witness_who_speaks_late_has_the_owners_expiry_and_open_group_given_back() {
    let (mut mesh, group) = missed([("old", None, &[0, 1]), ("new", Some(9000), &[])], true, 0);
    (2..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.revoke(4, 0, 40);
    mesh.run_for(secs(20));
    (2..4).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(30));
    (1..4).for_each(|it| check(&mesh, it, group, ("new", Some(9000), &[])));
}

#[test]
fn a_thiefs_expiry_and_opening_are_undone_though_every_member_was_off() {
    let (mut mesh, group) = organised(5, 4);
    choose(&mut mesh, group, ("ours", None, &[0, 1]));
    mesh.run_for(secs(120));
    (1..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    choose(&mut mesh, group, ("mine", Some(60), &[]));
    mesh.run_for(secs(5));
    (1..4).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(20));
    mesh.revoke(4, 0, 40);
    mesh.run_for(secs(30));
    check(&mesh, 2, group, ("ours", None, &[1]));
}

#[test]
fn a_returner_is_not_offered_the_rightly_removed_though_the_witness_has_restarted() {
    let (mut mesh, group) = organised(6, 5);
    mesh.inflict(1, NodeFault::Kill);
    mesh.remove(0, group, 4);
    mesh.run_for(secs(120));
    mesh.remove(0, group, 3);
    mesh.run_for(secs(5));
    mesh.inflict(1, NodeFault::Start);
    mesh.restart(2, NodeFault::Kill);
    mesh.run_for(secs(10));
    mesh.revoke(5, 0, 30);
    mesh.run_for(secs(20));
    (1..3).for_each(|it| assert_eq!(mesh.group(it, group).unwrap().wronged, [mesh.person(3)]));
}

#[test]
fn the_one_member_left_is_offered_the_victims_after_a_wipe_and_nobody_who_went_for_cause() {
    let (mut mesh, group) = organised(5, 4);
    let [victim, rogue] = [2, 3].map(|it| mesh.person(it));
    mesh.keep_papers(1);
    mesh.command(0, |node, now| node.remove_for_cause(now, group, rogue));
    mesh.run_for(secs(120));
    mesh.remove(0, group, 2);
    mesh.run_for(secs(5));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(60));
    mesh.revoke(4, 0, 80);
    mesh.run_for(secs(20));
    assert_eq!(mesh.group(1, group).unwrap().wronged, [victim]);
    mesh.command(1, |node, now| node.bring_back(now, group, &[victim]));
    mesh.converge(group, 1..3);
}

/// The members are off for so many seconds before the loss, or only restart after it. They are on when the thief acts.
/// Its admins go unasked, and a user puts back the rest.
fn stolen_before_a_start(off_s: u64, thiefs: Choices) -> (Script, GroupId) {
    let (mut mesh, group) = organised(5, 4);
    choose(&mut mesh, group, ("ours", Some(9000), &[0, 2]));
    mesh.run_for(secs(120));
    (1..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.run_for(secs(off_s));
    (1..4).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(8));
    choose(&mut mesh, group, thiefs);
    mesh.run_for(secs(8));
    mesh.revoke(4, 0, 20);
    mesh.run_for(secs(30));
    check(&mesh, 2, group, ("ours", thiefs.1, &[]));
    answer(&mut mesh, group, true);
    (mesh, group)
}

#[test]
fn a_thiefs_admins_and_end_of_expiry_are_undone_though_every_member_has_restarted() {
    let (mesh, group) = stolen_before_a_start(0, ("mine", None, &[0, 3]));
    check(&mesh, 2, group, ("ours", Some(9000), &[2]));
}

#[test]
fn a_thief_who_lists_only_itself_unmakes_no_admin_though_every_member_was_off() {
    let (mesh, group) = stolen_before_a_start(300, ("mine", Some(9000), &[0]));
    check(&mesh, 2, group, ("ours", Some(9000), &[2]));
}

#[test]
fn a_thiefs_end_of_expiry_is_undone_though_every_member_was_off() {
    let (mesh, group) = stolen_before_a_start(300, ("mine", None, &[0, 3]));
    assert_eq!(mesh.group(2, group).unwrap().keep_s, Some(9000), "the thief's choice stands");
}

#[test]
fn a_thiefs_admins_are_undone_though_every_member_was_off_at_the_loss() {
    let (mesh, group) = stolen_before_a_start(300, ("mine", None, &[0, 3]));
    check(&mesh, 2, group, ("ours", Some(9000), &[2]));
}

/// To the members that is just like a choice of the owner's, made after they had stopped.
#[test]
fn an_end_of_expiry_that_a_thief_chose_while_every_member_was_off_is_undone() {
    let (mut mesh, group) = organised(5, 4);
    choose(&mut mesh, group, ("ours", Some(9000), &[0, 2]));
    mesh.run_for(secs(120));
    (1..4).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.run_for(secs(300));
    choose(&mut mesh, group, ("mine", None, &[0, 2]));
    (1..4).for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.run_for(secs(16));
    mesh.revoke(4, 0, 20);
    mesh.run_for(secs(30));
    answer(&mut mesh, group, true);
    assert_eq!(mesh.group(2, group).unwrap().keep_s, Some(9000), "the thief's choice stands");
}

/// The other admin need not have heard the thief's device, which is off by the report.
#[test_matrix([12, 45])]
fn a_thiefs_end_of_expiry_is_undone_in_a_larger_group(members: NodeIndex) {
    for admins in [&[0, 1], &[0, 2], &[0, 3]] {
        let (mut mesh, group) = organised(members + 1, members);
        choose(&mut mesh, group, ("ours", Some(9000), admins));
        mesh.run_for(secs(120));
        mesh.command(0, |node, now| node.set(now, group, Setting::Keep(None)));
        mesh.run_for(secs(5));
        mesh.inflict(0, NodeFault::Kill);
        mesh.revoke(members, 0, 8);
        mesh.wait_for(secs(30), |mesh| !mesh.roster(1, group).contains(0));
        answer(&mut mesh, group, true);
        mesh.wait_for(secs(30), |mesh| mesh.group(1, group).unwrap().keep_s == Some(9000));
    }
}

#[test]
fn two_who_were_cut_off_put_back_no_admin_whom_the_owner_had_unmade() {
    let (mut mesh, group) = organised(5, 4);
    choose(&mut mesh, group, ("old", None, &[0, 1, 3]));
    mesh.run_for(secs(10));
    mesh.partition([NodeSet::from([0, 2, 4]), NodeSet::from([1, 3])]);
    choose(&mut mesh, group, ("new", None, &[0, 1]));
    mesh.run_for(secs(120));
    mesh.inflict(0, NodeFault::Destroy);
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.inflict(2, NodeFault::Kill);
    mesh.revoke(4, 0, 40);
    mesh.run_for(secs(20));
    assert_eq!(mesh.group(1, group).unwrap().authority.admins.len(), 1, "the unmade admin is back");
    answer(&mut mesh, group, false);
    check(&mesh, 3, group, ("old", None, &[1]));
}

/// The thief unmakes node 2, and ends expiry. Before anyone answers, node 3 replaces the lost device, and so is the only admin.
#[test_matrix([false, true])]
fn a_replacement_who_is_the_only_admin_is_asked_about_what_the_thief_has_changed(puts_back: bool) {
    let (mut mesh, group) = organised(5, 3);
    choose(&mut mesh, group, ("ours", Some(9000), &[0, 2]));
    mesh.run_for(secs(120));
    choose(&mut mesh, group, ("mine", None, &[0]));
    mesh.run_for(secs(8));
    mesh.revoke(4, 0, 20);
    mesh.run_for(secs(30));
    let (card, old) = (mesh.card(3), Some(mesh.person(0)));
    let enrolment = mesh.command(4, |node, now| node.certify(now, &card, ("Ana", ""), old));
    mesh.enrol_with(3, &enrolment);
    mesh.run_for(secs(10));
    crate::replacements::confirm(&mut mesh, 1, group, 3);
    mesh.converge(group, 1..4);
    mesh.run_for(secs(10));
    check(&mesh, 1, group, ("ours", None, &[3]));
    answer(&mut mesh, group, puts_back);
    check(
        &mesh,
        1,
        group,
        if puts_back { ("ours", Some(9000), &[2, 3]) } else { ("ours", None, &[3]) },
    );
}
