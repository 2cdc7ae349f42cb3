//! A node's own groups keep out no others, and it says so when others' do.

use tidewater_core::GroupId;
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{handovers::accepted, ms, secs};

/// Founds groups with one guest each.
fn found(mesh: &mut Script, by: NodeIndex, guest: NodeIndex, count: usize) -> Vec<GroupId> {
    let one = |_| {
        let group = mesh.command(by, |node, now| node.create_group(now, "incident"));
        mesh.add(by, group, guest);
        mesh.run_for(ms(20));
        group
    };
    let groups = (0..count).map(one).collect();
    mesh.run_for(secs(30));
    groups
}

fn count(mesh: &Script, at: NodeIndex) -> usize {
    mesh.node(at).unwrap().0.groups().len()
}

fn is_warned(mesh: &Script, at: NodeIndex) -> bool {
    let (node, now) = mesh.node(at).unwrap();
    node.warnings(now).has_too_many_groups
}

#[test]
fn a_thousand_groups_that_were_left_keep_out_no_invitation() {
    let (mut mesh, _) = accepted(3, 3);
    for group in found(&mut mesh, 0, 1, 1000) {
        mesh.remove(0, group, 0);
    }
    mesh.run_for(secs(30));
    let flood = found(&mut mesh, 2, 0, 1)[0];
    mesh.send(2, flood, "go to the school");
    mesh.run_for(secs(10));
    assert_eq!(mesh.inbox(0, flood), ["go to the school"]);
    assert!(!is_warned(&mesh, 0));
}

#[test]
fn a_wiped_node_gets_back_over_a_thousand_groups() {
    let (mut mesh, _) = accepted(3, 3);
    (1..3).for_each(|guest| _ = found(&mut mesh, 0, guest, 520));
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(60));
    assert_eq!(count(&mesh, 0), 1041);
}

#[test]
fn a_thousand_unopened_groups_give_a_warning_and_the_next_comes_once_one_is_accepted() {
    let (mut mesh, _) = accepted(2, 2);
    let groups = found(&mut mesh, 1, 0, 1001);
    assert_eq!((count(&mesh, 0), is_warned(&mesh, 0)), (1001, true));
    groups[..2].iter().for_each(|&it| mesh.command(0, |node, now| node.accept(now, it)));
    mesh.run_for(secs(30));
    assert_eq!((count(&mesh, 0), is_warned(&mesh, 0)), (1002, false));
}

/// The reads of the caller's disk and of a reader's, from a call for help until a minute after its closing.
fn reads_of_an_sos(groups: usize) -> [u64; 2] {
    let (mut mesh, _) = accepted(2, 2);
    found(&mut mesh, 0, 1, groups - 1);
    let before = [0, 1].map(|it| mesh.disk(it).reads());
    let id = mesh.command(0, |node, now| node.raise_sos(now, &node.sos_audience(now), None));
    let open = |mesh: &Script| mesh.node(1).map(|(node, now)| node.open_sos(now).len());
    mesh.run_for(secs(60));
    assert_eq!(open(&mesh), Some(groups));
    mesh.command(1, |node, now| node.close_sos(now, id));
    mesh.run_for(secs(60));
    assert_eq!(open(&mesh), Some(0));
    [0, 1].map(|it| mesh.disk(it).reads() - before[it as usize])
}

#[test]
fn the_work_of_an_sos_grows_no_faster_than_its_groups() {
    let (few, many) = (reads_of_an_sos(50), reads_of_an_sos(200));
    println!("{few:?} reads in 50 groups, and {many:?} in 200");
    assert!((0..2).all(|it| many[it] < 5 * few[it]), "{few:?} have become {many:?}");
}

#[test]
fn a_wiped_box_gets_back_all_the_groups_that_an_officer_has_put_it_in() {
    let mut mesh = Script::start(2);
    mesh.enrol(0..2, 0..2);
    for group in found(&mut mesh, 1, 0, 2300) {
        mesh.call(0, |node, now| node.accept(now, group).is_ok());
    }
    mesh.wait_for(secs(60), |mesh| count(mesh, 0) == 2300);
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(90));
    assert_eq!((count(&mesh, 0), is_warned(&mesh, 0)), (2300, false));
}
