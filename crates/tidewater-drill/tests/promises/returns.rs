//! How soon a member of a large group writes, after a long absence or a lost disk.

use std::time::Duration;

use test_case::test_matrix;
use tidewater_core::{GroupId, api::DeliveryState};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{is_frame, ms, quick_link, reference_link, secs, settled_on, tap};

/// Starts these nodes, and has each write at once. Says how long the last message took to go out.
fn time_to_write(mesh: &mut Script, group: GroupId, nodes: &[NodeIndex]) -> Duration {
    nodes.iter().for_each(|&node| mesh.inflict(node, NodeFault::Start));
    let (mut ids, mut waited) = (vec![None; nodes.len()], Duration::ZERO);
    loop {
        let mut has_sent = true;
        for (&node, id) in nodes.iter().zip(&mut ids) {
            if id.is_none() && mesh.group(node, group).is_some() {
                *id = Some(mesh.send(node, group, "back"));
            }
            let state = id.map(|id| mesh.delivery(node, group, id).state);
            has_sent &= matches!(state, Some(DeliveryState::Sent | DeliveryState::Saved));
        }
        if has_sent || waited > secs(60) {
            return waited;
        }
        mesh.run_for(ms(50));
        waited += ms(50);
    }
}

/// Nodes 5 and 6 suffer these faults. Then thirty of seventy members are removed, one in each thirteen epochs.
fn away_for_400_epochs(seed: u64, faults: [NodeFault; 2]) -> (Script, GroupId) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 71, quick_link()), 70);
    mesh.inflict(70, NodeFault::Kill);
    for (node, fault) in (5..).zip(faults) {
        mesh.inflict(node, NodeFault::Backup);
        mesh.inflict(node, fault);
    }
    for leaver in 40..70 {
        for by in 0..4 {
            mesh.refresh((leaver + 7 * by) % 23 + 7, group);
            mesh.run_for(ms(300));
            mesh.add(by, group, 70);
            mesh.run_for(ms(300));
            mesh.remove(by, group, 70);
            mesh.run_for(ms(300));
        }
        mesh.remove(0, group, leaver);
        mesh.run_for(ms(300));
    }
    mesh.inflict(70, NodeFault::Start);
    mesh.run_for(secs(20));
    mesh.set_link(reference_link());
    mesh.run_for(secs(20));
    (mesh, group)
}

#[test]
fn a_plain_restart_400_epochs_behind_writes_in_a_second_and_a_half() {
    let (mut mesh, group) = away_for_400_epochs(1, [NodeFault::Kill; 2]);
    let waited = time_to_write(&mut mesh, group, &[5, 6]);
    assert!(waited <= ms(1500), "{waited:?}");
}

#[test]
fn a_restored_member_does_not_fetch_the_ledger_of_each_who_has_left() {
    let (mut mesh, group) = away_for_400_epochs(1, [NodeFault::Restore, NodeFault::Kill]);
    mesh.inflict(5, NodeFault::Start);
    let frames = tap(&mut mesh, 5);
    mesh.inflict(6, NodeFault::Start);
    mesh.send(5, group, "back");
    mesh.run_for(secs(5));
    assert_eq!(mesh.inbox(0, group), ["back"]);
    let pages = frames.try_iter().filter(|it| is_frame(it, "answer ledger")).count();
    assert!(pages <= 8, "{pages} pages");
}

#[test_matrix([1, 2])]
fn a_restored_and_a_wiped_member_of_two_hundred_write_in_four_seconds(seed: u64) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 200, reference_link()), 200);
    mesh.run_for(secs(15));
    mesh.inflict(5, NodeFault::Backup);
    mesh.inflict(5, NodeFault::Restore);
    mesh.inflict(6, NodeFault::Wipe);
    let waited = time_to_write(&mut mesh, group, &[5, 6]);
    assert!(waited <= secs(4), "{waited:?}");
}
