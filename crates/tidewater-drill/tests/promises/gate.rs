//! What is written between a change of members and its commit.

use tidewater_core::{GroupId, api::Standing};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault},
    sim::Script,
};

use crate::{head, secs, settled_on};

const MEMBERS: NodeIndex = 30;
const OUT: NodeIndex = MEMBERS - 1;

/// A group that has just healed. The winner still lists `OUT`, whom the losers have removed, and
/// the node returned is the first on the winning side to hear of that.
fn healed() -> (Script, GroupId, NodeIndex) {
    let link = LinkKeys { delay_ms: Some(20.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_with(1, MEMBERS, link), MEMBERS);
    mesh.partition([0..10, 10..MEMBERS]);
    mesh.remove(0, group, OUT);
    mesh.commit(10, group, 3);
    mesh.heal();
    let gated = |mesh: &Script| {
        (11..OUT - 1).find(|&node| mesh.group(node, group).unwrap().waiting.is_some())
    };
    mesh.wait_for(secs(10), |mesh| gated(mesh).is_some());
    let gated = gated(&mesh).unwrap();
    (mesh, group, gated)
}

#[test]
fn a_message_waits_no_more_than_a_second_for_the_commit_that_follows_a_heal() {
    let (mut mesh, group, gated) = healed();
    let message = mesh.send(gated, group, "meanwhile");
    mesh.wait_for(secs(1), |mesh| mesh.delivery(gated, group, message).epoch.is_some());

    mesh.converge(group, 0..OUT);
    mesh.run_for(secs(10));
    for node in (0..OUT).filter(|&node| node != gated) {
        assert_eq!(mesh.inbox(node, group), ["meanwhile"]);
    }
    assert_eq!(mesh.standing(OUT, group), Some(Standing::Out));
    assert_eq!(mesh.inbox(OUT, group), [""; 0]);

    let later = mesh.send(gated, group, "afterwards");
    mesh.run_for(secs(1));
    assert_eq!(mesh.delivery(gated, group, later).epoch, Some(head(&mesh, gated, group)));
}

#[test]
fn the_next_removal_shuts_the_gate_again() {
    let (mut mesh, group, gated) = healed();
    let message = mesh.send(gated, group, "before");
    mesh.wait_for(secs(1), |mesh| mesh.delivery(gated, group, message).epoch.is_some());
    mesh.remove(gated, group, OUT - 1);
    mesh.send(gated, group, "after");
    mesh.converge(group, 0..OUT - 1);
    mesh.run_for(secs(10));
    assert_eq!(mesh.inbox(OUT - 1, group), ["before"]);
    assert_eq!(mesh.inbox(0, group), ["before", "after"]);
}

#[test]
fn what_waited_at_the_gate_outlives_its_author_and_reaches_an_empty_disk() {
    let (mut mesh, group, gated) = healed();
    mesh.send(gated, group, "meanwhile");
    mesh.converge(group, 0..OUT);
    mesh.inflict(gated, NodeFault::Destroy);
    for node in (11..OUT).filter(|&node| node != gated) {
        mesh.restart(node, NodeFault::PowerLoss);
    }
    mesh.restart(3, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group) == ["meanwhile"]);
}

#[test]
fn after_a_heal_nothing_is_sealed_without_a_member_whom_the_sender_lists() {
    for seed in 0..5 {
        let (mut mesh, group) =
            crate::settled_on(Script::start_with(seed, 4, crate::reference_link()), 3);
        mesh.partition([[0, 2], [1, 3]]);
        mesh.add(1, group, 3);
        mesh.commit(0, group, 3);
        mesh.heal();
        let is_listed = |mesh: &Script| mesh.group(0, group).unwrap().members.len() == 4;
        mesh.wait_for(secs(60), is_listed);
        mesh.send(0, group, "evacuate");
        mesh.run_for(secs(30));
        assert_eq!(mesh.inbox(3, group), ["evacuate"], "seed {seed}");
    }
}
