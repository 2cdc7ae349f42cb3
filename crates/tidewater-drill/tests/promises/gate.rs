//! What is written between a change of members and its commit.

use tidewater_core::{GroupId, api::Standing};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{head, secs, settled_on};

const MEMBERS: NodeIndex = 30;
const OUT: NodeIndex = MEMBERS - 1;

/// A group that has just healed. The winner still lists `OUT`, whom the losers have removed, and
/// node 11, on the winning side, has just heard of that.
fn healed() -> (Script, GroupId) {
    let link = LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_with(1, MEMBERS, link), MEMBERS);
    mesh.partition([0..10, 10..MEMBERS]);
    mesh.remove(0, group, OUT);
    mesh.commit(10, group, 3);
    mesh.heal();
    let is_gated = |mesh: &Script, node| mesh.group(node, group).unwrap().waiting.is_some();
    mesh.wait_for(secs(10), |mesh| is_gated(mesh, 11));
    (mesh, group)
}

#[test]
fn a_message_waits_no_more_than_a_second_for_the_commit_that_follows_a_heal() {
    let (mut mesh, group) = healed();
    let message = mesh.send(11, group, "meanwhile");
    mesh.wait_for(secs(1), |mesh| mesh.delivery(11, group, message).epoch.is_some());

    mesh.converge(group, 0..OUT);
    mesh.run_for(secs(10));
    for node in (0..OUT).filter(|&node| node != 11) {
        assert_eq!(mesh.inbox(node, group), ["meanwhile"]);
    }
    assert_eq!(mesh.standing(OUT, group), Some(Standing::Out));
    assert_eq!(mesh.inbox(OUT, group), [""; 0]);

    let later = mesh.send(11, group, "afterwards");
    mesh.run_for(secs(1));
    assert_eq!(mesh.delivery(11, group, later).epoch, Some(head(&mesh, 11, group)));
}

#[test]
fn the_next_removal_shuts_the_gate_again() {
    let (mut mesh, group) = healed();
    let message = mesh.send(11, group, "before");
    mesh.wait_for(secs(1), |mesh| mesh.delivery(11, group, message).epoch.is_some());
    mesh.remove(11, group, OUT - 1);
    mesh.send(11, group, "after");
    mesh.converge(group, 0..OUT - 1);
    mesh.run_for(secs(10));
    assert_eq!(mesh.inbox(OUT - 1, group), ["before"]);
    assert_eq!(mesh.inbox(0, group), ["before", "after"]);
}

#[test]
fn what_waited_at_the_gate_outlives_its_author_and_reaches_an_empty_disk() {
    let (mut mesh, group) = healed();
    mesh.send(11, group, "meanwhile");
    mesh.converge(group, 0..OUT);
    mesh.inflict(11, NodeFault::Destroy);
    NodeSet::from(12..OUT).iter().for_each(|node| mesh.restart(node, NodeFault::PowerLoss));
    mesh.restart(3, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group) == ["meanwhile"]);
}
