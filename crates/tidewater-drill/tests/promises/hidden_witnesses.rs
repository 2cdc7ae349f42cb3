//! A witness who has been put out, and after whom much has happened. See `witnesses`.

use tidewater_core::GroupId;
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    pass_over, secs, settled_on,
    witnesses::{SECRET, THIEF, WITNESS, cut_off, remove_before_one_witness, write},
};

fn has_read(mesh: &Script, node: NodeIndex, group: GroupId) -> bool {
    mesh.inbox(node, group).iter().any(|it| it == SECRET)
}

fn go_on(mesh: &mut Script, group: GroupId, turns: usize) {
    for turn in 0..turns {
        mesh.run_for(secs(1));
        mesh.command(3, |node, now| node.rename(now, group, &format!("turn {turn}")));
    }
}

/// Node 0 loses its disk, and the thief's side puts out the witness.
fn put_out_the_witness(nodes: NodeIndex, fault: NodeFault) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(Script::start_summarising(nodes, 8), 5);
    remove_before_one_witness(&mut mesh, group, WITNESS);
    mesh.inflict(0, fault);
    cut_off(&mut mesh, &[WITNESS]);
    mesh.remove(THIEF, group, WITNESS);
    (mesh, group)
}

/// Node 0 writes, and must wait for the witness.
#[track_caller]
fn wait_for_the_witness(mesh: &mut Script, group: GroupId) {
    write(mesh, group);
    mesh.run_for(secs(60));
    assert!(!has_read(mesh, THIEF, group), "the removed member has read it");
    assert_eq!(mesh.group(0, group).unwrap().unheard, [mesh.person(WITNESS)]);
}

#[test]
fn a_witness_is_waited_for_however_many_have_left_since_and_those_need_no_tap() {
    const GUESTS: std::ops::Range<NodeIndex> = 5..85;
    for fault in [NodeFault::Restore, NodeFault::Wipe] {
        let (mut mesh, group) = put_out_the_witness(GUESTS.end, fault);
        for guest in GUESTS {
            mesh.add(3, group, guest);
            mesh.run_for(secs(1));
            mesh.remove(3, group, guest);
        }
        go_on(&mut mesh, group, 30);
        mesh.inflict(0, NodeFault::Start);
        wait_for_the_witness(&mut mesh, group);
    }
}

#[test]
fn a_witness_that_was_hidden_is_named_and_heard_and_a_restart_does_not_forget_it() {
    let (mut mesh, group) = put_out_the_witness(5, NodeFault::Wipe);
    go_on(&mut mesh, group, 600);
    mesh.inflict(0, NodeFault::Start);
    wait_for_the_witness(&mut mesh, group);
    mesh.restart(0, NodeFault::Kill);
    wait_for_the_witness(&mut mesh, group);
    let former = mesh.group(0, group).unwrap().former;
    assert!(former.iter().any(|it| it.id == mesh.person(WITNESS)), "it has only an ID");

    mesh.heal();
    mesh.wait_for(secs(60), |it| it.group(0, group).unwrap().questions == [it.person(THIEF)]);
    assert!(!has_read(&mesh, THIEF, group), "the removed member has read it");
}

#[test]
fn a_hidden_witness_can_be_passed_over() {
    let (mut mesh, group) = put_out_the_witness(5, NodeFault::Wipe);
    go_on(&mut mesh, group, 600);
    mesh.inflict(0, NodeFault::Start);
    write(&mut mesh, group);
    pass_over(&mut mesh, 0, group, &[WITNESS]);
    mesh.wait_for(secs(30), |mesh| has_read(mesh, 3, group));
}

#[test]
fn one_whose_removal_an_earlier_life_had_built_on_is_not_waited_for() {
    let (mut mesh, group) = settled_on(Script::start_summarising(5, 8), 5);
    mesh.inflict(WITNESS, NodeFault::Destroy);
    mesh.remove(3, group, WITNESS);
    mesh.run_for(secs(5));
    mesh.command(0, |node, now| node.rename(now, group, "seen"));
    go_on(&mut mesh, group, 600);
    mesh.restart(0, NodeFault::Wipe);
    write(&mut mesh, group);
    mesh.wait_for(secs(10), |mesh| has_read(mesh, 3, group));
}

/// The life between signs its new card, and a name, on top of the witness's removal.
#[test]
fn what_a_node_signs_in_doubt_does_not_excuse_its_next_life_from_waiting() {
    let (mut mesh, group) = put_out_the_witness(5, NodeFault::Wipe);
    mesh.inflict(0, NodeFault::Start);
    wait_for_the_witness(&mut mesh, group);
    mesh.command(0, |node, now| node.rename(now, group, "in doubt"));
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Wipe);
    wait_for_the_witness(&mut mesh, group);
}
