//! How long a user's own report of a lost device lasts, and a removal that no member holds.

use test_case::test_matrix;
use tidewater_core::{GroupId, api::Error};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{has, secs, settled};

#[test_matrix([NodeFault::Wipe, NodeFault::Restore], [false, true])]
fn the_last_word_on_a_device_outlasts_the_disk(fault: NodeFault, is_found: bool) {
    let (mut mesh, group) = settled(4, 3);
    (0..3).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    let lost = mesh.person(3);
    is_found.then(|| mesh.call(0, |node, _| node.note_lost(lost)));
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.call(0, |node, _| if is_found { node.note_found(lost) } else { node.note_lost(lost) });
    mesh.run_for(secs(5));
    mesh.restart(0, fault);
    mesh.send(1, group, "anyone there?");
    mesh.run_for(secs(120));
    let refusal = mesh.node(0).unwrap().0.may_seat(lost).err();
    assert_eq!(refusal, (!is_found).then_some(Error::ReportedLost));
}

#[test]
fn a_device_that_is_found_is_asked_about_no_more() {
    let (mut mesh, group) = settled(3, 2);
    let lost = mesh.person(2);
    mesh.call(0, |node, _| node.note_lost(lost));
    mesh.add(1, group, 2);
    mesh.run_for(secs(10));
    mesh.send(0, group, "evacuate");
    assert_eq!(mesh.group(0, group).unwrap().questions, [lost]);
    mesh.call(0, |node, _| node.note_found(lost));
    mesh.run_for(secs(5));
    assert_eq!(mesh.inbox(1, group), ["evacuate"]);
}

/// Node 0 has removed node 1, who is off, from a group of the two, and then loses its disk.
fn forget_a_lone_removal(fault: NodeFault) -> (Script, GroupId) {
    forget_a_lone_removal_after(fault, |_, _| ())
}

fn forget_a_lone_removal_after(
    fault: NodeFault,
    meanwhile: fn(&mut Script, GroupId),
) -> (Script, GroupId) {
    let (mut mesh, all) = settled(4, 4);
    let pair = mesh.create_group(0..2);
    mesh.run_for(secs(10));
    (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, all)));
    mesh.command(1, |node, now| node.accept(now, pair));
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(1, NodeFault::Kill);
    mesh.remove(0, pair, 1);
    mesh.run_for(secs(20));
    meanwhile(&mut mesh, pair);
    mesh.inflict(0, fault);
    mesh.inflict(1, NodeFault::Start);
    (mesh, pair)
}

#[track_caller]
fn write_after_the_loss(mesh: &mut Script, pair: GroupId) {
    mesh.inflict(0, NodeFault::Start);
    mesh.send(1, pair, "anyone there?");
    mesh.run_for(secs(30));
    mesh.send(0, pair, "secret");
    mesh.run_for(secs(30));
    assert!(!has(mesh, 1, pair, "secret"), "the removed person has read it");
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore])]
fn the_removal_of_the_only_other_member_outlasts_the_disk(fault: NodeFault) {
    let (mut mesh, pair) = forget_a_lone_removal(fault);
    write_after_the_loss(&mut mesh, pair);
    assert_eq!(mesh.group(0, pair).unwrap().questions, [mesh.person(1)]);
    mesh.remove(0, pair, 1);
    mesh.converge(pair, [0]);
    assert!(!has(&mesh, 1, pair, "secret"));
}

#[test]
#[should_panic(expected = "the removed person has read it")]
fn known_issue_a_restored_node_that_reaches_only_the_removed_person_waits_for_its_trustees() {
    let (mut mesh, pair) = forget_a_lone_removal(NodeFault::Restore);
    mesh.partition([0..2, 2..4]);
    write_after_the_loss(&mut mesh, pair);
}

#[test]
fn nobody_is_asked_about_a_lone_removal_whose_person_was_added_again() {
    let (mut mesh, pair) = forget_a_lone_removal_after(NodeFault::Restore, |mesh, pair| {
        mesh.inflict(1, NodeFault::Start);
        mesh.add(0, pair, 1);
        mesh.converge(pair, 0..2);
        mesh.inflict(1, NodeFault::Kill);
    });
    mesh.hold([1]);
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(10));
    mesh.release([1]);
    mesh.send(0, pair, "welcome back");
    mesh.wait_for(secs(30), |mesh| has(mesh, 1, pair, "welcome back"));
}
