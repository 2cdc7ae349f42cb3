//! How long a user's own report of a lost device lasts, and a removal that no member holds.

use test_case::test_matrix;
use tidewater_core::{GroupId, api::Error};
use tidewater_drill::{
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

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
    assert_eq!(mesh.group(0, pair).unwrap().questions, []);
    mesh.converge(pair, [0]);
    assert!(!has(&mesh, 1, pair, "secret"));
}

/// In a split node 1 adds node 4, leaves, and is added again. Node 0 has renamed the group so often before it removes node 1.
#[test_matrix([NodeFault::Wipe, NodeFault::Restore], [0, 1, 30], [false, true])]
fn no_later_seat_outlasts_a_lone_removal_that_was_lost(
    fault: NodeFault,
    renamings: u32,
    is_healed_first: bool,
) {
    let (mut mesh, all) = settled(5, 4);
    let pair = mesh.create_group(0..2);
    mesh.run_for(secs(10));
    (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, all)));
    mesh.command(1, |node, now| node.accept(now, pair));
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([vec![0, 2, 3], vec![1, 4]].map(tidewater_drill::scenario::NodeSet::from_iter));
    for number in 0..renamings {
        mesh.command(0, |node, now| node.rename(now, pair, &format!("Boat {number}")));
        mesh.run_for(secs(1));
    }
    mesh.remove_for_cause(0, pair, 1);
    mesh.add(1, pair, 4);
    mesh.run_for(secs(20));
    mesh.remove(1, pair, 1);
    mesh.run_for(secs(20));
    mesh.add(4, pair, 1);
    mesh.run_for(secs(20));
    is_healed_first
        .then(|| (mesh.inflict(0, fault), mesh.heal(), mesh.inflict(0, NodeFault::Start)));
    (!is_healed_first).then(|| (mesh.restart(0, fault), mesh.run_for(secs(30)), mesh.heal()));
    mesh.send(4, pair, "anyone there?");
    mesh.run_for(secs(120));
    mesh.send(0, pair, "secret");
    mesh.run_for(secs(60));
    assert!(!has(&mesh, 1, pair, "secret") && !has(&mesh, 4, pair, "secret"));
    let view = mesh.group(0, pair).unwrap();
    assert_eq!(
        (view.members.len(), view.questions.len()),
        if renamings < 30 { (1, 0) } else { (3, 2) }
    );
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore])]
fn a_node_that_reaches_only_the_removed_person_waits_for_its_backup_holders(fault: NodeFault) {
    let (mut mesh, pair) = forget_a_lone_removal(fault);
    mesh.partition([0..2, 2..4]);
    write_after_the_loss(&mut mesh, pair);
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(3600));
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| mesh.roster(0, pair) == (0..1).into());
    mesh.run_for(secs(30));
    assert!(!has(&mesh, 1, pair, "secret"));
}

#[test_matrix([false, true])]
fn a_restored_pair_goes_on_once_a_backup_holder_has_answered_or_at_a_tap(is_tapped: bool) {
    let (mut mesh, all) = settled(4, 4);
    let pair = mesh.create_group(0..2);
    mesh.run_for(secs(10));
    (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, all)));
    mesh.run_for(secs(1200));
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..2, 2..4]);
    mesh.restart(0, NodeFault::Restore);
    mesh.send(0, pair, "hello");
    mesh.run_for(secs(30));
    assert_eq!(mesh.group(0, pair).unwrap().unheard.len(), 2);
    match is_tapped {
        true => _ = mesh.command(0, |node, now| node.pass_over_all(now, pair)),
        false => mesh.partition([0..3, 3..4]),
    }
    mesh.wait_for(secs(if is_tapped { 1 } else { 60 }), |mesh| has(mesh, 1, pair, "hello"));
    assert!(mesh.group(0, all).unwrap().is_in_doubt, "the other group has yet to hear node 3");
}

/// Node 0 removes the only other member of a group, and is wiped in reach of that one alone.
fn wiped_beside_the_removed(has_papers: bool) -> (Script, GroupId) {
    let mut mesh = Script::start(4);
    let (pair, others) = (mesh.create_group(0..2), mesh.create_group([0, 2, 3]));
    mesh.run_for(secs(10));
    (2..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, others)));
    has_papers.then(|| mesh.keep_papers(0));
    mesh.inflict(1, NodeFault::Kill);
    mesh.remove(0, pair, 1);
    mesh.run_for(secs(20));
    mesh.inflict(0, NodeFault::Wipe);
    mesh.partition([0..2, 2..4]);
    mesh.inflict(1, NodeFault::Start);
    write_after_the_loss(&mut mesh, pair);
    (mesh, pair)
}

#[test]
#[should_panic(expected = "the removed person has read it")]
fn known_issue_a_wiped_node_that_knows_of_no_other_group_waits_for_its_backup_holders() {
    wiped_beside_the_removed(false);
}

#[test_matrix([false, true])]
fn a_wiped_node_waits_for_the_members_of_the_groups_that_its_papers_name(is_tapped: bool) {
    let (mut mesh, pair) = wiped_beside_the_removed(true);
    let view = mesh.group(0, pair).unwrap();
    assert_eq!((view.unheard.len(), view.unheard_names.len()), (2, 2));
    match is_tapped {
        true => _ = mesh.command(0, |node, now| node.pass_over_all(now, pair)),
        false => mesh.heal(),
    }
    mesh.run_for(secs(120));
    assert_eq!(has(&mesh, 1, pair, "secret"), is_tapped);
    assert_eq!(mesh.roster(0, pair).contains(1), is_tapped);
}

#[test_matrix([false, true])]
fn a_wiped_base_names_a_few_of_the_absent_and_one_tap_passes_over_all(is_organised: bool) {
    let mut mesh = Script::start(42);
    is_organised.then(|| mesh.enrol(0..42, [1]));
    let teams =
        [2, 12, 22, 32].map(|at| mesh.create_group(NodeSet::from_iter((0..2).chain(at..at + 10))));
    mesh.run_for(secs(20));
    (2..42).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.restart(0, NodeFault::Wipe);
    mesh.wait_for(secs(120), |mesh| teams.iter().all(|&it| mesh.epoch(0, it).is_some()));
    mesh.run_for(secs(30));
    for team in teams {
        let view = mesh.group(0, team).unwrap();
        assert_eq!((view.unheard.len(), view.unheard_names.len()), (10 + 12, 12));
        assert_eq!(view.more_unheard, 30 - 12);
    }
    assert_eq!(mesh.command(0, |node, now| node.pass_over_all(now, teams[0])).len(), 40);
    mesh.send(0, teams[0], "back");
    mesh.wait_for(secs(30), |mesh| has(mesh, 1, teams[0], "back"));
    let other = mesh.group(0, teams[1]).unwrap();
    assert_eq!((other.unheard.len(), other.more_unheard), (10, 0));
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

/// Node 0 removes both other members of a group while they are off. Nodes 3 and 4 share another with it.
#[test_matrix([NodeFault::Wipe, NodeFault::Restore])]
fn the_removal_of_several_who_were_all_the_others_outlasts_the_disk(fault: NodeFault) {
    let mut mesh = Script::start(5);
    let (three, others) = (mesh.create_group(0..3), mesh.create_group([0, 3, 4]));
    mesh.run_for(secs(10));
    (3..5).for_each(|it| mesh.command(it, |node, now| node.accept(now, others)));
    mesh.keep_papers(0);
    mesh.inflict(0, NodeFault::Backup);
    (1..3).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    (1..3).for_each(|it| _ = mesh.remove(0, three, it));
    mesh.run_for(secs(20));
    mesh.inflict(0, fault);
    mesh.partition([0..3, 3..5]);
    (1..3).for_each(|it| mesh.inflict(it, NodeFault::Start));
    write_after_the_loss(&mut mesh, three);
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| mesh.roster(0, three) == (0..1).into());
    mesh.run_for(secs(30));
    assert!(!has(&mesh, 1, three, "secret") && !has(&mesh, 2, three, "secret"));
}

/// The copy has many lost devices in it, and so comes long after its holder's answer.
#[test]
fn a_lone_removal_outlasts_the_disk_although_its_copy_is_slow() {
    let (mut mesh, pair) = forget_a_lone_removal_after(NodeFault::Restore, |mesh, _| {
        for number in 0..250 {
            let person = tidewater_core::PersonId([number; 32]);
            mesh.call(0, |node, _| node.note_lost(person));
        }
        mesh.run_for(secs(600));
    });
    mesh.set_link(LinkKeys { node_kbit_s: Some(9.6), ..crate::quick_link() });
    mesh.inflict(0, NodeFault::Start);
    mesh.send(0, pair, "secret");
    mesh.wait_for(secs(120), |mesh| mesh.roster(0, pair) == (0..1).into());
    assert!(!has(&mesh, 1, pair, "secret"), "the removed person has read it");
}

/// Node 0's old group stays in doubt, since node 2 is dead. Node 1 has handed back its copy, or has been passed over.
#[test_matrix([false, true])]
fn a_later_group_does_not_wait_again_for_a_copy_after_a_restart(is_passed_over: bool) {
    let (mut mesh, old) = settled(5, 3);
    (0..3).for_each(|it| mesh.command(it, |node, now| node.accept(now, old)));
    mesh.run_for(secs(1200));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(2, NodeFault::Destroy);
    is_passed_over.then(|| mesh.inflict(1, NodeFault::Kill));
    mesh.restart(0, NodeFault::Restore);
    for is_first in [true, false] {
        mesh.run_for(secs(60));
        let new = mesh.command(3, |node, now| node.create_group(now, "New"));
        [4, 0].into_iter().for_each(|it| _ = mesh.add(3, new, it));
        mesh.run_for(secs(10));
        mesh.send(0, new, "hello");
        (is_first && is_passed_over).then(|| crate::pass_over(&mut mesh, 0, new, &[1, 2]));
        mesh.wait_for(secs(30), |mesh| has(mesh, 3, new, "hello"));
        mesh.restart(0, NodeFault::Kill);
    }
}
