//! Groups in which nothing has happened for a long time.

use tidewater_core::GroupId;
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{secs, settled};

/// Eight members who have been silent for a minute.
fn at_rest() -> (Script, GroupId) {
    let (mut mesh, group) = settled(8, 8);
    mesh.send(0, group, "good night");
    mesh.run_for(secs(60));
    (mesh, group)
}

#[test]
fn a_group_at_rest_sends_little_but_knocks_and_nods() {
    let (mut mesh, _) = at_rest();
    mesh.tap();
    mesh.run_for(secs(300));
    let air: usize = mesh.take_tapped().iter().map(|sent| sent.bytes.len() + 28).sum();
    // Knocks are 46 bytes a second and nods 7. Hellos and their acks would be 20.
    assert!(air / 8 / 300 < 58, "{air} bytes");
}

#[test]
fn news_from_a_split_that_nobody_had_noticed_crosses_within_seconds_of_the_heal() {
    let (mut mesh, group) = at_rest();
    mesh.partition([0..4, 4..8]);
    mesh.run_for(secs(60));
    mesh.send(0, group, "anyone?");
    mesh.refresh(7, group);
    mesh.run_for(secs(120));
    mesh.heal();
    mesh.wait_for(secs(3), |mesh| {
        mesh.agree(group, 0..8) && (1..8).all(|node| mesh.inbox(node, group).len() == 2)
    });
}

#[test]
fn a_node_that_is_wiped_while_its_group_rests_is_found_within_seconds() {
    let (mut mesh, group) = at_rest();
    mesh.restart(3, NodeFault::Destroy);
    mesh.wait_for(secs(10), |mesh| mesh.agree(group, 0..8));
}
