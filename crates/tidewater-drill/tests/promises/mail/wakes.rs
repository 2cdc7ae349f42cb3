//! A node that is awake for only moments, with its box out of reach.

use std::time::Duration;

use tidewater_core::{GroupId, api::DeliveryState, forensics};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use super::{appoint, start, team};
use crate::{ms, secs};

/// Member 1 is asleep, far from the box, which is node 3.
fn asleep() -> (Script, GroupId) {
    let (mut mesh, group) = team(start(4), 3);
    appoint(&mut mesh, 3, 0..2);
    mesh.inflict(2, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Pause);
    mesh.partition([[0, 3], [1, 2]]);
    mesh.run_for(secs(20));
    (mesh, group)
}

fn sleep_after(mesh: &mut Script, awake: Duration) {
    mesh.run_for(awake);
    mesh.inflict(1, NodeFault::Pause);
    mesh.run_for(secs(20));
    mesh.inflict(1, NodeFault::Resume);
}

#[test]
fn wakes_in_which_nothing_waited_do_not_keep_a_node_from_a_box_whose_link_comes_up_late() {
    for (wakes, late_ms) in [(0, 2900), (3, 1300), (3, 2900), (20, 1300)] {
        let (mut mesh, group) = asleep();
        mesh.remove_for_cause(0, group, 2);
        mesh.run_for(secs(30));
        mesh.inflict(1, NodeFault::Resume);
        (0..wakes).for_each(|_| sleep_after(&mut mesh, ms(1500)));
        mesh.send(1, group, "secret");
        mesh.run_for(ms(late_ms));
        mesh.partition([[0, 2], [1, 3]]);
        mesh.run_for(secs(30));
        let rosters = forensics::rosters(mesh.disk(1), group);
        let is_safe = rosters.len() == 1 && rosters.values().all(|it| !it.lists(mesh.person(2)));
        assert!(is_safe, "after {wakes} wakes, with a link at {late_ms} ms");
    }
}

#[test]
fn a_message_leaves_though_every_wake_is_under_a_second() {
    let (mut mesh, group) = asleep();
    mesh.inflict(1, NodeFault::Resume);
    let id = mesh.send(1, group, "help");
    (0..6).for_each(|_| sleep_after(&mut mesh, ms(700)));
    assert_eq!(mesh.delivery(1, group, id).state, DeliveryState::Sent);
}
