//! A restart, a retry or a deletion neither silences an open call nor brings back a closed one.

use test_case::test_case;
use tidewater_core::{GroupId, MessageId, Node};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    handovers::{accepted, join},
    secs,
    sos::{assert_closed, close, ids, open, raise},
};

fn ringing(mesh: &Script, at: NodeIndex, group: GroupId) -> Vec<MessageId> {
    open(mesh, at, group).iter().filter(|it| !it.is_unconfirmed).map(|it| it.sos.id).collect()
}

fn hold(mesh: &mut Script, group: GroupId, key: &str) -> MessageId {
    let id = mesh.command(0, |node, now| {
        node.once(Some(key), &"sos", |node| node.raise_sos(now, &[group], None))
    });
    mesh.run_for(secs(10));
    id
}

fn another_group(mesh: &mut Script, members: [NodeIndex; 2]) -> GroupId {
    let group = mesh.create_group(members);
    members.into_iter().for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    mesh.run_for(secs(120));
    group
}

fn leave_and_delete(mesh: &mut Script, by: NodeIndex, group: GroupId) {
    mesh.remove(by, group, by);
    mesh.run_for(secs(30));
    mesh.command(by, |node, now| node.delete(now, group));
    mesh.run_for(secs(120));
}

#[test_case(NodeFault::Restore)]
#[test_case(NodeFault::Wipe)]
fn a_restart_does_not_silence_a_call_that_has_come_since_a(fault: NodeFault) {
    let (mut mesh, group) = accepted(3, 3);
    mesh.inflict(1, NodeFault::Backup);
    mesh.inflict(2, NodeFault::Kill);
    mesh.restart(1, fault);
    mesh.run_for(secs(120));
    let id = raise(&mut mesh, 0, &[group]);
    assert_eq!(ringing(&mesh, 1, group), [id]);
    mesh.inflict(0, NodeFault::Kill);
    mesh.restart(1, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!(ringing(&mesh, 1, group), [id]);
}

#[test_case(false; "stays unconfirmed")]
#[test_case(true; "stays confirmed once a member has been heard")]
fn over_a_restart_a_call_in_a_backup(is_heard: bool) {
    let (mut mesh, group) = accepted(3, 3);
    let id = raise(&mut mesh, 0, &[group]);
    mesh.inflict(1, NodeFault::Backup);
    mesh.inflict(2, NodeFault::Kill);
    (!is_heard).then(|| mesh.inflict(0, NodeFault::Kill));
    mesh.restart(1, NodeFault::Restore);
    mesh.run_for(secs(120));
    is_heard.then(|| mesh.inflict(0, NodeFault::Kill));
    mesh.restart(1, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!((ids(&mesh, 1, group), ringing(&mesh, 1, group).len()), (vec![id], is_heard.into()));
}

#[test_case(0)]
#[test_case(90; "also if it is made out of reach")]
fn a_retry_of_a_call_that_has_expired_ends_no_later_one(apart_s: u64) {
    let (mut mesh, group) = accepted(3, 3);
    keep(&mut mesh, 1, group, Some(KEEP_S));
    let first = hold(&mut mesh, group, "one");
    close(&mut mesh, 1, first);
    mesh.run_for(secs(2 * GONE_S));
    let second = hold(&mut mesh, group, "two");
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(60));
    mesh.command(0, |node, now| node.accept(now, group));
    assert_eq!(ids(&mesh, 0, group), [second]);
    (apart_s > 0).then(|| mesh.partition([0..1, 1..3]));
    assert_eq!(hold(&mut mesh, group, "one"), first);
    mesh.run_for(secs(apart_s));
    mesh.heal();
    mesh.run_for(secs(180));
    (0..3).for_each(|at| assert_eq!(ringing(&mesh, at, group), [second]));
}

#[test]
fn a_new_key_after_a_lost_disk_rings_at_once_and_then_ends_the_earlier_call() {
    let (mut mesh, group) = accepted(3, 3);
    hold(&mut mesh, group, "one");
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(120));
    let second = hold(&mut mesh, group, "two");
    assert!(ringing(&mesh, 1, group).contains(&second));
    mesh.run_for(secs(80));
    (0..3).for_each(|at| assert_eq!(ids(&mesh, at, group), [second]));
}

#[test_case(false; "is not passed on to a joiner")]
#[test_case(true; "stays so once that group is deleted")]
fn a_call_that_a_reader_has_as_closed_in_another_group(deletes: bool) {
    let (mut mesh, river) = accepted(4, 3);
    let hill = another_group(&mut mesh, [1, 0]);
    let id = raise(&mut mesh, 0, &[river, hill]);
    mesh.inflict(0, NodeFault::Kill);
    close(&mut mesh, 2, id);
    mesh.run_for(secs(10));
    if deletes {
        leave_and_delete(&mut mesh, 1, river)
    } else {
        join(&mut mesh, 1, hill, 3)
    }
    mesh.run_for(secs(60));
    assert_closed(&mesh, hill, 1..4);
}

#[test]
fn a_caller_who_has_deleted_the_closing_does_not_raise_the_call_again() {
    let (mut mesh, river) = accepted(4, 2);
    let hill = another_group(&mut mesh, [2, 0]);
    let id = raise(&mut mesh, 0, &[river, hill]);
    mesh.remove(2, hill, 0);
    mesh.run_for(secs(30));
    close(&mut mesh, 1, id);
    mesh.run_for(secs(10));
    leave_and_delete(&mut mesh, 0, river);
    let next = another_group(&mut mesh, [3, 0]);
    join(&mut mesh, 2, hill, 0);
    mesh.run_for(secs(120));
    [hill, next].into_iter().for_each(|it| assert_closed(&mesh, it, 0..4));
}

#[test]
#[should_panic(expected = "the later call has ended")]
fn known_issue_a_retry_that_reaches_only_a_later_group_ends_no_later_call() {
    let (mut mesh, river) = accepted(3, 2);
    let call = |mesh: &mut Script, key| {
        let raise = |node: &mut Node, now| node.raise_sos(now, &node.sos_audience(now), None);
        let id = mesh.command(0, |node, now| node.once(Some(key), &"sos", |it| raise(it, now)));
        mesh.run_for(secs(10));
        id
    };
    keep(&mut mesh, 1, river, Some(KEEP_S));
    let first = call(&mut mesh, "one");
    close(&mut mesh, 1, first);
    mesh.run_for(secs(2 * GONE_S));
    let hill = another_group(&mut mesh, [2, 0]);
    let second = call(&mut mesh, "two");
    mesh.restart(0, NodeFault::Wipe);
    mesh.run_for(secs(60));
    [river, hill].into_iter().for_each(|it| mesh.command(0, |node, now| node.accept(now, it)));
    mesh.inflict(1, NodeFault::Kill);
    call(&mut mesh, "one");
    mesh.run_for(secs(120));
    assert!(ringing(&mesh, 2, hill).contains(&second), "the later call has ended");
}
