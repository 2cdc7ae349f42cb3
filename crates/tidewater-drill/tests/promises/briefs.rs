//! Members who hold the same messages show the same brief, however those came.

use test_case::test_case;
use tidewater_core::{GroupId, api::MAX_REPLACED};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    handovers::{accepted, brief, join, pin},
    secs,
};

/// The brief that all of these nodes show.
fn common_brief(mesh: &Script, group: GroupId, nodes: std::ops::Range<NodeIndex>) -> Vec<String> {
    let first = brief(mesh, nodes.start, group);
    nodes.for_each(|it| assert_eq!(brief(mesh, it, group), first, "at node {it}"));
    first
}

#[test_case(10; "as many as one pin replaces")]
#[test_case(20; "more than that")]
fn all_show_the_same_of_many_rival_pins_and_none_goes_unseen(rivals: NodeIndex) {
    let (mut mesh, group) = accepted(rivals + 1, rivals + 1);
    mesh.partition((0..=rivals).map(|it| [it]));
    (0..rivals).for_each(|it| _ = pin(&mut mesh, it, group, &format!("camp {it}")));
    mesh.heal();
    mesh.run_for(secs(60));
    let mut seen = common_brief(&mesh, group, 0..rivals + 1);
    assert_eq!(seen.len(), MAX_REPLACED.min(rivals as usize));

    pin(&mut mesh, rivals, group, "all");
    let mut rest = common_brief(&mesh, group, 0..rivals + 1);
    assert_eq!(rest.pop().unwrap(), "all");
    seen.extend(rest);
    seen.sort();
    seen.dedup();
    assert_eq!(seen.len(), rivals as usize);
    pin(&mut mesh, 0, group, "last");
    assert_eq!(common_brief(&mesh, group, 0..rivals + 1), ["last"]);
}

#[test_case(NodeFault::Kill)]
#[test_case(NodeFault::Wipe)]
fn all_show_the_same_of_rival_pins_that_met_in_stages_after_one_has_had_a(fault: NodeFault) {
    let (mut mesh, group) = accepted(15, 14);
    mesh.partition((0..15).map(|it| [it]));
    (0..14).for_each(|it| _ = pin(&mut mesh, it, group, &format!("camp {it}")));
    mesh.partition([0..3, 3..15]);
    mesh.run_for(secs(60));
    pin(&mut mesh, 0, group, "west");
    mesh.heal();
    mesh.run_for(secs(60));
    mesh.restart(5, fault);
    mesh.run_for(secs(120));
    let before = common_brief(&mesh, group, 0..14);
    join(&mut mesh, 1, group, 14);
    mesh.run_for(secs(120));
    assert_eq!(common_brief(&mesh, group, 0..14), before);
    let [mut given, mut before] = [brief(&mesh, 14, group), before];
    given.sort();
    before.sort();
    assert_eq!(given, before);
    pin(&mut mesh, 14, group, "relief");
    mesh.run_for(secs(120));
    common_brief(&mesh, group, 0..15);
}

/// Node 0 has invited node 1, who has invited the other two.
fn chain_of_invitations() -> (Script, GroupId) {
    let (mut mesh, group) = accepted(4, 2);
    (2..4).for_each(|it| join(&mut mesh, 1, group, it));
    (mesh, group)
}

/// Node 0 is out of reach from before its pin until after its leave.
fn pin_and_leave(mesh: &mut Script, group: GroupId, text: &str) {
    mesh.partition([0..1, 1..4]);
    pin(mesh, 0, group, text);
    mesh.remove(0, group, 0);
    mesh.run_for(secs(6));
    mesh.heal();
    mesh.run_for(secs(120));
}

#[test]
fn a_leavers_last_brief_is_shown_to_all_whoever_invited_them() {
    let (mut mesh, group) = chain_of_invitations();
    pin_and_leave(&mut mesh, group, "school");
    assert_eq!(common_brief(&mesh, group, 1..4), ["school"]);
    assert!(!mesh.node(3).unwrap().0.brief(group).unwrap().pins[0].is_unconfirmed);
    pin(&mut mesh, 2, group, "church");
    assert_eq!(common_brief(&mesh, group, 1..4), ["church"]);
}

#[test]
fn a_pin_from_after_a_removal_is_shown_to_nobody_whoever_invited_them() {
    let (mut mesh, group) = chain_of_invitations();
    mesh.partition([0..1, 1..4]);
    mesh.remove(2, group, 0);
    mesh.run_for(secs(10));
    pin(&mut mesh, 0, group, "school");
    mesh.heal();
    mesh.run_for(secs(120));
    assert!(common_brief(&mesh, group, 1..4).is_empty());
}

#[test]
fn a_leavers_last_brief_replaces_the_one_before() {
    let (mut mesh, group) = chain_of_invitations();
    pin(&mut mesh, 1, group, "church");
    pin_and_leave(&mut mesh, group, "school");
    assert_eq!(common_brief(&mesh, group, 1..4), ["school"], "the leaver's pin has not counted");
}
