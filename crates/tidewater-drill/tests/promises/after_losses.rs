//! What members are told and offered once a device has been reported lost.

use tidewater_core::{
    GroupId,
    api::{Addressees, Content, Error, Happening},
    organisation::notice::Order,
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{organised, refusal, secs, settled, settled_on};

#[test]
fn a_report_that_could_remove_nobody_is_not_called_a_removal_when_the_group_is_joined_anew() {
    let (mut mesh, group) = settled(3, 3);
    let [admin, _, lost] = [0, 1, 2].map(|node| mesh.person(node));
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.run_for(secs(5));
    let error = refusal(&mut mesh, 1, |node, now| node.remove_if_member(now, group, lost));
    assert_eq!(error, Error::NotAnAdmin);
    mesh.call(1, |node, _| node.note_lost(lost));

    mesh.remove(1, group, 1);
    mesh.run_for(secs(10));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.run_for(secs(60));
    mesh.add(0, group, 1);
    mesh.run_for(secs(60));
    mesh.converge(group, 0..3);
    assert_eq!(mesh.group(1, group).unwrap().questions, []);
}

#[test]
fn nobody_is_said_to_have_claimed_anything_when_the_only_admins_device_is_lost() {
    let (mut mesh, group) = organised(5, 4);
    let admin = mesh.person(0);
    mesh.command(0, |node, now| node.choose_admins(now, group, &[admin]));
    mesh.run_for(secs(60));
    mesh.revoke(4, 0, 0);
    mesh.run_for(secs(30));
    mesh.converge(group, 1..4);
    for node in 1..4 {
        let told = |what| if let Happening::Authority(it) = what { Some(it) } else { None };
        let told = Vec::from_iter(mesh.events(node, group).into_iter().filter_map(told));
        let told = Vec::from_iter(told.into_iter().map(|it| (it.admins, it.claimant)));
        assert_eq!(told, [(vec![admin], None), (Vec::new(), None)], "node {node}");
    }
}

#[test]
fn an_acknowledgement_from_after_the_loss_counts_no_more_once_the_device_is_revoked() {
    let (mut mesh, group) = organised(4, 3);
    let (mentions, acknowledge) = (vec![mesh.person(2)], Some(Addressees::Mentioned));
    let content = Content { mentions, acknowledge, ..Content::default() };
    let orders = [(); 2].map(|()| {
        mesh.run_for(secs(60));
        let id = mesh.command(0, |node, now| node.send(now, group, content.clone(), None));
        mesh.run_for(secs(2));
        mesh.command(2, |node, now| node.acknowledge(now, group, id));
        id
    });
    mesh.run_for(secs(5));
    mesh.revoke(3, 2, 30);
    mesh.run_for(secs(10));
    let counts = orders.map(|id| {
        let call = mesh.command(0, |node, now| node.roll_call(now, group, id));
        let logged = mesh.node(0).unwrap().0.acknowledgers(group, id);
        [call.acknowledged.len(), logged.len(), call.awaited.len(), call.doubted.len()]
    });
    assert_eq!(counts, [[1, 1, 0, 0], [0, 0, 1, 1]]);
    let doubted = orders.map(|id| mesh.node(0).unwrap().0.doubted_acknowledgers(group, id).len());
    assert_eq!(doubted, [0, 1]);
}

/// Node 2 is of no organisation, and has a conversation of two with node 0. That one ends its own seat once it hears.
#[test_case::test_matrix([false, true])]
fn an_outsider_who_sees_a_revocation_in_one_group_writes_to_that_device_in_no_other(is_off: bool) {
    let mut mesh = Script::start(4);
    mesh.enrol([0, 1, 3], [3]);
    let (mut mesh, joint) = settled_on(mesh, 3);
    let two = mesh.create_group([0, 2]);
    mesh.run_for(secs(10));
    is_off.then(|| mesh.inflict(0, NodeFault::Kill));
    mesh.revoke(3, 0, 0);
    mesh.run_for(secs(10));
    [joint, two].into_iter().for_each(|it| _ = mesh.send(2, it, "secret"));
    mesh.run_for(secs(10));
    if is_off {
        assert_eq!(mesh.group(2, two).unwrap().questions, [mesh.person(0)]);
        mesh.inflict(0, NodeFault::Start);
        mesh.run_for(secs(30));
    }
    assert!(mesh.inbox(0, two).is_empty(), "the lost device reads it");
    assert!(mesh.roster(2, two) == [2].into());
    assert_eq!(mesh.inbox(1, joint), ["secret"]);
}

/// Nodes 2 and 4 are of no organisation, and node 0 is off when it is revoked. Gives the group in which node 2 sees that.
fn revoked_before_an_outsider() -> (Script, GroupId) {
    let mut mesh = Script::start(5);
    mesh.enrol([0, 1, 3], [3]);
    let (mut mesh, joint) = settled_on(mesh, 3);
    mesh.inflict(0, NodeFault::Kill);
    mesh.revoke(3, 0, 0);
    mesh.run_for(secs(10));
    (mesh, joint)
}

#[test]
fn an_outsider_who_has_seen_a_revocation_is_asked_in_a_group_that_it_joins_later() {
    // A colleague who is off records nothing.
    for guests in [&[0, 2][..], &[0, 1, 2]] {
        let (mut mesh, _) = revoked_before_an_outsider();
        [1, 3].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
        mesh.restart(2, NodeFault::Kill);
        let later = mesh.create_group([4]);
        guests.iter().for_each(|&it| _ = mesh.add(4, later, it));
        mesh.run_for(secs(20));
        mesh.send(2, later, "secret");
        mesh.run_for(secs(20));
        assert_eq!(mesh.group(2, later).unwrap().questions, [mesh.person(0)]);
        mesh.inflict(0, NodeFault::Start);
        mesh.run_for(secs(60));
        assert!(mesh.inbox(0, later).is_empty(), "the lost device reads it");
    }
}

#[test]
fn an_outsider_forgets_a_revocation_once_a_colleague_has_brought_its_victim_back() {
    let (mut mesh, joint) = revoked_before_an_outsider();
    let order = Order::Revoke { at_unix_s: 0, age_s: 0, upheld: Some(Vec::new()) };
    let ruling = Script::organisation().announce(mesh.person(3), order).unwrap().to_text();
    mesh.command(1, |node, now| node.take_notice(now, &ruling));
    mesh.inflict(0, NodeFault::Start);
    mesh.run_for(secs(10));
    mesh.add(1, joint, 0);
    mesh.converge(joint, 0..3);
    let later = mesh.create_group([0, 2]);
    mesh.send(2, later, "welcome");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(0, later) == ["welcome"]);
}
