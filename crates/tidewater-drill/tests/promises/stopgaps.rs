//! Talk goes on between a change of members and its commit, under a key that nobody enters.

use std::collections::BTreeSet;

use tidewater_core::{
    GroupId,
    api::{Happening, Standing, Stopgap},
};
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

fn stopgaps(mesh: &Script, node: NodeIndex, group: GroupId) -> Vec<Stopgap> {
    let stopgap = |what| if let Happening::Stopgap(stopgap) = what { Some(stopgap) } else { None };
    mesh.events(node, group).into_iter().filter_map(stopgap).collect()
}

/// Sends a message, and returns the stopgap that it was sealed under.
#[track_caller]
fn send_under_stopgap(mesh: &mut Script, by: NodeIndex, group: GroupId, text: &str) -> Stopgap {
    let message = mesh.send(by, group, text);
    let epoch = |mesh: &Script| {
        mesh.events(by, group).into_iter().find_map(|what| match what {
            Happening::Delivery(word) if word.id == message => word.epoch,
            _ => None,
        })
    };
    mesh.wait_for(secs(1), |mesh| epoch(mesh).is_some());
    let stopgap = stopgaps(mesh, by, group).pop().expect("it waited for a commit");
    assert_eq!(epoch(mesh), Some(stopgap.id));
    stopgap
}

#[test]
fn a_message_does_not_wait_for_the_commit_that_follows_a_heal() {
    let (mut mesh, group) = healed();
    let stopgap = send_under_stopgap(&mut mesh, 11, group, "meanwhile");
    assert!(mesh.roster(11, group).contains(OUT), "the commit had come already");
    assert!(!stopgap.roster.contains(&mesh.person(OUT)));

    mesh.converge(group, 0..OUT);
    mesh.run_for(secs(10));
    for node in (0..OUT).filter(|&node| node != 11) {
        assert_eq!(mesh.inbox(node, group), ["meanwhile"]);
        assert!(mesh.entries(node, group).iter().all(|entry| entry.id != stopgap.id));
    }
    assert_eq!(mesh.standing(OUT, group), Some(Standing::Out));
    assert_eq!(mesh.inbox(OUT, group), [""; 0]);

    let later = mesh.send(11, group, "afterwards");
    mesh.run_for(secs(1));
    assert_eq!(mesh.delivery(11, group, later).epoch, Some(head(&mesh, 11, group)));
}

#[test]
fn other_senders_use_a_stopgap_that_has_reached_them() {
    let (mut mesh, group) = healed();
    let first = send_under_stopgap(&mut mesh, 11, group, "first");
    mesh.wait_for(secs(1), |mesh| (12..16).all(|n| mesh.inbox(n, group).len() == 1));
    let used = (12..16).map(|node| send_under_stopgap(&mut mesh, node, group, "next").id);
    assert_eq!(used.collect::<BTreeSet<_>>(), [first.id].into());
}

#[test]
fn the_next_removal_shuts_the_gate_on_a_stopgap_too() {
    let (mut mesh, group) = healed();
    send_under_stopgap(&mut mesh, 11, group, "before");
    mesh.remove(11, group, OUT - 1);
    mesh.send(11, group, "after");
    mesh.converge(group, 0..OUT - 1);
    mesh.run_for(secs(10));
    assert_eq!(mesh.inbox(OUT - 1, group), ["before"]);
    assert_eq!(mesh.inbox(0, group), ["before", "after"]);
}

#[test]
fn what_was_sealed_under_a_stopgap_outlives_its_author_and_reaches_an_empty_disk() {
    let (mut mesh, group) = healed();
    send_under_stopgap(&mut mesh, 11, group, "meanwhile");
    mesh.converge(group, 0..OUT);
    mesh.inflict(11, NodeFault::Destroy);
    NodeSet::from(12..OUT).iter().for_each(|node| mesh.restart(node, NodeFault::PowerLoss));
    mesh.restart(3, NodeFault::Wipe);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group) == ["meanwhile"]);
}
