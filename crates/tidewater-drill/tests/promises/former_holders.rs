//! The order of a sender's messages after a lost disk, when all who hold its last one are out.

use tidewater_core::{GroupId, api::Standing};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{has, held, late, pass_over, save, secs, settled, settled_on};

const HOLDERS: [NodeIndex; 2] = [1, 2];
const READER: NodeIndex = 3;
const JOINER: NodeIndex = 4;

/// Only the holders get "first", since the reader is off.
fn write_first() -> (Script, GroupId) {
    write_first_in(settled_on(Script::start_summarising(5, 8), 4))
}

fn write_first_in((mut mesh, group): (Script, GroupId)) -> (Script, GroupId) {
    save(&mut mesh, 0, group, "zero");
    mesh.run_for(secs(2));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(READER, NodeFault::Kill);
    save(&mut mesh, 0, group, "first");
    mesh.add(0, group, JOINER);
    mesh.run_for(secs(5));
    (mesh, group)
}

fn put_out_the_holders(mesh: &mut Script, group: GroupId, is_removal: bool) {
    for holder in HOLDERS {
        mesh.remove(if is_removal { 0 } else { holder }, group, holder);
        mesh.run_for(secs(5));
    }
}

/// They then leave, or node 0 removes them.
fn lose_the_holders(is_removal: bool) -> (Script, GroupId) {
    let (mut mesh, group) = write_first();
    put_out_the_holders(&mut mesh, group, is_removal);
    (mesh, group)
}

fn inflict_on_holders(mesh: &mut Script, fault: NodeFault) {
    HOLDERS.into_iter().for_each(|holder| mesh.inflict(holder, fault));
}

fn write_after(mesh: &mut Script, group: GroupId, fault: NodeFault) {
    mesh.restart(0, fault);
    mesh.inflict(READER, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Member));
    mesh.send(0, group, "second");
}

#[track_caller]
fn assert_in_order(mesh: &mut Script, group: GroupId) {
    mesh.wait_for(secs(120), |it| ["first", "second"].iter().all(|t| has(it, READER, group, t)));
    assert_eq!(mesh.inbox(READER, group), ["zero", "first", "second"]);
}

#[test]
fn a_sender_waits_for_holders_who_have_left_or_whom_it_has_removed() {
    for fault in [NodeFault::Wipe, NodeFault::Restore] {
        for is_removal in [false, true] {
            let (mut mesh, group) = lose_the_holders(is_removal);
            inflict_on_holders(&mut mesh, NodeFault::Kill);
            write_after(&mut mesh, group, fault);
            mesh.run_for(secs(60));
            inflict_on_holders(&mut mesh, NodeFault::Start);
            assert_in_order(&mut mesh, group);
        }
    }
}

fn go_on(mesh: &mut Script, group: GroupId, turns: usize) {
    for turn in 0..turns {
        mesh.run_for(secs(1));
        mesh.command(JOINER, |node, now| node.rename(now, group, &format!("turn {turn}")));
    }
}

#[test]
fn a_sender_waits_for_former_holders_whom_a_summary_hides() {
    let (mut mesh, group) = lose_the_holders(false);
    inflict_on_holders(&mut mesh, NodeFault::Kill);
    go_on(&mut mesh, group, 30);
    write_after(&mut mesh, group, NodeFault::Wipe);
    mesh.run_for(secs(60));
    inflict_on_holders(&mut mesh, NodeFault::Start);
    assert_in_order(&mut mesh, group);
}

#[test]
fn a_sender_who_has_deleted_the_group_and_is_back_waits_for_former_holders() {
    const THIRD_HOLDER: NodeIndex = 5;
    let mut mesh = Script::start_summarising(6, 8);
    let group = mesh.create_group([0, 1, 2, READER, THIRD_HOLDER]);
    mesh.run_for(secs(5));
    let (mut mesh, group) = write_first_in((mesh, group));
    mesh.remove(0, group, 0);
    mesh.run_for(secs(5));
    mesh.command(0, |node, now| node.delete(now, group));
    mesh.wait_for(secs(1200), |mesh| held(mesh, 0, group) == 0);
    mesh.remove(THIRD_HOLDER, group, THIRD_HOLDER);
    mesh.run_for(secs(5));
    mesh.inflict(THIRD_HOLDER, NodeFault::Kill);
    put_out_the_holders(&mut mesh, group, false);
    inflict_on_holders(&mut mesh, NodeFault::Kill);
    mesh.add(JOINER, group, 0);
    mesh.inflict(READER, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Member));
    mesh.send(0, group, "second");
    mesh.run_for(secs(60));
    mesh.inflict(THIRD_HOLDER, NodeFault::Start);
    inflict_on_holders(&mut mesh, NodeFault::Start);
    assert_in_order(&mut mesh, group);
}

/// Only node 1 gets "first", which is therefore not saved, and leaves.
fn lose_a_single_holder() -> (Script, GroupId) {
    lose_a_single_holder_of(false, 1)
}

fn lose_a_single_holder_of(a_whole_run: bool, remover: NodeIndex) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 4);
    save(&mut mesh, 0, group, "zero");
    mesh.remove(2, group, 2);
    mesh.run_for(secs(5));
    if a_whole_run {
        mesh.restart(0, NodeFault::Kill);
        mesh.run_for(secs(10));
    }
    mesh.inflict(READER, NodeFault::Kill);
    mesh.send(0, group, "first");
    mesh.run_for(secs(2));
    mesh.add(0, group, JOINER);
    mesh.run_for(secs(5));
    mesh.remove(remover, group, 1);
    mesh.run_for(secs(5));
    (mesh, group)
}

#[test]
fn a_single_one_who_is_away_leaves_no_disorder_although_the_clock_was_set_back() {
    let (mesh, group) = set_the_clock_back(lose_a_single_holder());
    assert_eq!(mesh.inbox(READER, group), ["zero", "second"]);
    assert_eq!(late(&mesh, READER, group), ["first"]);
}

#[test]
fn a_former_holder_who_is_away_and_alone_has_a_whole_run_leaves_no_disorder() {
    set_the_clock_back(lose_a_single_holder_of(true, 1));
}

#[test]
#[should_panic(expected = "it is late")]
fn known_issue_a_message_that_only_a_former_holder_has_enters_the_inbox() {
    let (mesh, group) = set_the_clock_back(lose_a_single_holder());
    assert_eq!(mesh.inbox(READER, group), ["zero", "first", "second"], "it is late");
}

#[test]
#[should_panic(expected = "it is late")]
fn known_issue_a_message_that_only_a_removed_holder_has_enters_the_inbox() {
    let (mesh, group) = set_the_clock_back(lose_a_single_holder_of(false, 0));
    assert_eq!(mesh.inbox(READER, group), ["zero", "first", "second"], "it is late");
}

fn set_the_clock_back((mut mesh, group): (Script, GroupId)) -> (Script, GroupId) {
    mesh.inflict(1, NodeFault::Kill);
    mesh.inflict(0, NodeFault::Clock(-3600.0));
    write_after(&mut mesh, group, NodeFault::Wipe);
    mesh.run_for(secs(60));
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(120), |it| ["first", "second"].iter().all(|t| has(it, READER, group, t)));
    assert_ne!(mesh.inbox(READER, group), ["zero", "second", "first"], "the order of sending");
    (mesh, group)
}

#[test]
fn it_waits_a_while_for_a_single_one() {
    let (mut mesh, group) = lose_a_single_holder();
    mesh.hold([1]);
    write_after(&mut mesh, group, NodeFault::Wipe);
    mesh.run_for(secs(2));
    mesh.release([1]);
    assert_in_order(&mut mesh, group);
}

#[test]
fn if_they_are_passed_over_their_message_is_late_and_not_out_of_order() {
    let (mut mesh, group) = lose_the_holders(false);
    inflict_on_holders(&mut mesh, NodeFault::Kill);
    write_after(&mut mesh, group, NodeFault::Wipe);
    pass_over(&mut mesh, 0, group, &HOLDERS);
    mesh.wait_for(secs(30), |mesh| has(mesh, READER, group, "second"));
    inflict_on_holders(&mut mesh, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| has(mesh, READER, group, "first"));
    save(&mut mesh, 0, group, "third");
    assert_eq!(mesh.inbox(READER, group), ["zero", "second", "third"]);
    assert_eq!(late(&mesh, READER, group), ["first"]);
}

#[test]
fn a_plain_restart_waits_for_none_of_them() {
    let (mut mesh, group) = lose_the_holders(false);
    inflict_on_holders(&mut mesh, NodeFault::Destroy);
    write_after(&mut mesh, group, NodeFault::PowerLoss);
    mesh.wait_for(secs(10), |mesh| has(mesh, JOINER, group, "second"));
}

#[test]
fn nobody_is_waited_for_who_left_before_the_last_message_the_backup_or_the_join() {
    for (node, writes, fault) in [
        (0, true, NodeFault::Wipe),
        (0, false, NodeFault::Restore),
        (JOINER, false, NodeFault::Wipe),
    ] {
        let (mut mesh, group) = settled(6, 4);
        for holder in HOLDERS {
            mesh.remove(holder, group, holder);
            mesh.run_for(secs(5));
        }
        inflict_on_holders(&mut mesh, NodeFault::Destroy);
        mesh.add(READER, group, JOINER);
        mesh.converge(group, [0, READER, JOINER]);
        if writes {
            save(&mut mesh, node, group, "since");
        }
        mesh.inflict(node, NodeFault::Backup);
        mesh.restart(node, fault);
        mesh.wait_for(secs(60), |mesh| mesh.standing(node, group) == Some(Standing::Member));
        mesh.send(node, group, "back");
        mesh.wait_for(secs(10), |mesh| has(mesh, READER, group, "back"));
    }
}
