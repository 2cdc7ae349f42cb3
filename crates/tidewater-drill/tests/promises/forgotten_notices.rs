//! A node that has lost its disk, and with it a revocation.

use tidewater_core::GroupId;
use tidewater_drill::{scenario::NodeFault, sim::Script};

use crate::{organised, pass_over, secs};

/// Node 0 has a direct conversation with node 1, which is revoked, and then loses its disk. The first
/// `members` share a group too. Node 2 has been off throughout. Node 3, the officer, is off now.
fn forgotten(members: u32, loss: NodeFault) -> (Script, GroupId) {
    let (mut mesh, _) = organised(4, members);
    let direct = mesh.create_group(0..2);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    [1, 2].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.revoke(3, 1, 0);
    mesh.wait_for(secs(10), |mesh| mesh.roster(0, direct) == [0].into());
    mesh.run_for(secs(5));
    mesh.inflict(3, NodeFault::Kill);
    mesh.restart(0, loss);
    [1, 2].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.wait_for(secs(60), |mesh| mesh.group(0, direct).is_some());
    mesh.run_for(secs(1));
    mesh.send(0, direct, "secret");
    mesh.run_for(secs(60));
    (mesh, direct)
}

#[test]
fn it_writes_nothing_to_the_thief_in_a_direct_conversation_while_a_colleague_is_unheard() {
    for (members, loss) in [(4, NodeFault::Restore), (1, NodeFault::Restore), (4, NodeFault::Wipe)]
    {
        let (mut mesh, direct) = forgotten(members, loss);
        mesh.restart(0, NodeFault::Kill);
        mesh.run_for(secs(60));
        assert!(
            mesh.inbox(1, direct).is_empty(),
            "the thief reads it, after {loss:?} of one of {members}"
        );
        let view = mesh.group(0, direct).unwrap();
        assert!(view.is_in_doubt && view.unheard == [mesh.person(3)]);

        mesh.inflict(3, NodeFault::Start);
        mesh.wait_for(secs(30), |mesh| {
            mesh.roster(0, direct) == [0].into() && mesh.group(0, direct).unwrap().waiting.is_none()
        });
        mesh.run_for(secs(10));
        assert!(mesh.inbox(1, direct).is_empty());
    }
}

#[test]
fn its_user_can_go_on_without_a_colleague_who_is_not_in_the_group() {
    let (mut mesh, group) = organised(4, 3);
    let other = mesh.create_group(0..2);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(2, NodeFault::Destroy);
    mesh.restart(0, NodeFault::Restore);
    mesh.send(0, other, "hello");
    pass_over(&mut mesh, 0, other, &[2]);
    mesh.wait_for(secs(2), |mesh| mesh.inbox(1, other) == ["hello"]);
    pass_over(&mut mesh, 0, group, &[2]);

    mesh.restart(0, NodeFault::Kill);
    mesh.send(0, other, "again");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(1, other).len() == 2);
}

#[test]
fn with_every_colleague_in_reach_it_sends_in_a_few_seconds() {
    for loss in [NodeFault::Restore, NodeFault::Wipe] {
        let (mut mesh, group) = organised(20, 4);
        mesh.inflict(0, NodeFault::Backup);
        mesh.restart(0, loss);
        mesh.wait_for(secs(60), |mesh| mesh.group(0, group).is_some());
        mesh.send(0, group, "hello");
        mesh.wait_for(secs(8), |mesh| mesh.inbox(1, group) == ["hello"]);
    }
}

#[test]
fn an_officer_in_no_group_who_is_wiped_is_an_officer_again() {
    let (mut mesh, _) = organised(4, 3);
    mesh.restart(3, NodeFault::Wipe);
    mesh.run_for(secs(3600));
    assert!(mesh.node(3).unwrap().0.organisation().is_some(), "it belongs to no organisation");
}

#[test]
fn it_has_the_notices_again_and_can_revoke_though_everyone_has_been_started_again() {
    let (mut mesh, group) = organised(5, 4);
    mesh.revoke(4, 3, 0);
    mesh.run_for(secs(120));
    for _ in 0..2 {
        mesh.restart(4, NodeFault::Wipe);
        (0..3).for_each(|it| mesh.restart(it, NodeFault::PowerLoss));
        mesh.wait_for(secs(120), |mesh| {
            mesh.node(4).unwrap().0.organisation().is_some_and(|it| it.lost.len() == 1)
        });
    }
    mesh.revoke(4, 2, 0);
    mesh.converge(group, 0..2);
}

#[test]
fn a_wiped_node_waits_for_the_colleagues_in_its_papers() {
    let (mut mesh, _) = organised(4, 1);
    let direct = mesh.create_group(0..2);
    mesh.run_for(secs(10));
    mesh.keep_papers(0);
    mesh.inflict(1, NodeFault::Kill);
    mesh.revoke(3, 1, 0);
    mesh.run_for(secs(10));
    mesh.partition([0..2, 2..4]);
    mesh.restart(0, NodeFault::Wipe);
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(300), |mesh| mesh.group(0, direct).is_some());
    mesh.send(0, direct, "secret");
    mesh.run_for(secs(60));
    assert!(mesh.inbox(1, direct).is_empty(), "the revoked device has read it");
    pass_over(&mut mesh, 0, direct, &[2]);
}

/// Node 0 first hears the officer 4 after its papers were kept, and loses its disk so much later. Only
/// those two hold the revocation of node 1.
fn writes_to_a_device_that_a_later_contact_has_revoked(later_s: u64) -> bool {
    let mut mesh = tidewater_drill::sim::Script::start_with(1, 5, crate::quick_link());
    mesh.partition([0..4, 4..5]);
    mesh.enrol(0..5, [4]);
    let direct = mesh.create_group(0..2);
    (0..2).for_each(|it| mesh.command(it, |node, now| node.accept(now, direct)));
    mesh.run_for(secs(900));
    mesh.keep_papers(0);
    mesh.heal();
    mesh.run_for(secs(later_s));
    mesh.partition([[0, 4].into(), tidewater_drill::scenario::NodeSet::from(1..4)]);
    mesh.revoke(4, 1, 0);
    mesh.wait_for(secs(300), |mesh| !mesh.node(0).unwrap().0.revocations().is_empty());
    mesh.inflict(4, NodeFault::Kill);
    mesh.restart(0, NodeFault::Wipe);
    mesh.heal();
    mesh.wait_for(secs(300), |mesh| mesh.group(0, direct).is_some());
    mesh.send(0, direct, "secret");
    mesh.run_for(secs(60));
    !mesh.inbox(1, direct).is_empty()
}

#[test]
fn a_wiped_node_waits_for_a_contact_whom_its_settings_backup_shows_that_it_had_heard() {
    assert!(!writes_to_a_device_that_a_later_contact_has_revoked(3600));
}

#[test]
#[should_panic(expected = "the revoked device has read it")]
fn known_issue_a_wiped_node_waits_for_a_contact_whom_it_had_only_just_heard() {
    assert!(
        !writes_to_a_device_that_a_later_contact_has_revoked(0),
        "the revoked device has read it"
    );
}

/// Node 1 is stolen and off while node 2 writes. Node 0 is backed up, and put back after the revocation.
/// Only those two run then.
fn restored_beside_the_revoked(write: impl FnOnce(&mut Script, GroupId)) -> (Script, GroupId) {
    let (mut mesh, group) = organised(5, 4);
    (0..4).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    write(&mut mesh, group);
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.revoke(4, 1, 0);
    mesh.wait_for(secs(10), |mesh| !mesh.roster(0, group).contains(1));
    mesh.run_for(secs(5));
    (2..5).for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.restart(0, NodeFault::Restore);
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(60));
    (mesh, group)
}

#[test]
fn a_restored_node_gives_a_revoked_device_no_message_also_after_a_restart() {
    let (mut mesh, group) = restored_beside_the_revoked(|mesh, group| {
        mesh.inflict(1, NodeFault::Kill);
        mesh.send(2, group, "after the theft");
    });
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(0, group), ["after the theft"]);
    assert!(mesh.inbox(1, group).is_empty(), "the revoked device has read it");
}

#[test]
fn a_restored_node_gives_a_revoked_device_no_file() {
    let mut id = None;
    let (mut mesh, group) = restored_beside_the_revoked(|mesh, group| {
        // It is too large to come unasked.
        let sent = mesh.command(0, |node, now| {
            let file = node.sealer(group, None)?.seal("plan", &[], &vec![0; 3_000_000])?;
            node.send_file(now, file, Default::default(), &[], None)
        });
        mesh.wait_for(secs(5), |mesh| mesh.node(1).unwrap().0.file(group, sent).is_ok());
        mesh.inflict(1, NodeFault::Kill);
        id = Some(sent);
    });
    mesh.command(1, |node, now| node.fetch_file(now, group, id.unwrap()));
    mesh.run_for(secs(120));
    let read = mesh.call(1, |node, now| node.read_file(now, group, id.unwrap(), 0)).unwrap();
    assert!(read.is_err(), "the revoked device has it");
}

#[test]
fn a_restored_node_serves_a_colleague_once_the_officer_is_heard_or_passed_over() {
    for is_heard in [true, false] {
        let (mut mesh, group) = organised(5, 4);
        mesh.inflict(1, NodeFault::Kill);
        mesh.send(2, group, "hello");
        mesh.run_for(secs(10));
        mesh.inflict(0, NodeFault::Backup);
        (2..5).for_each(|it| mesh.inflict(it, NodeFault::Kill));
        mesh.restart(0, NodeFault::Restore);
        mesh.inflict(1, NodeFault::Start);
        mesh.run_for(secs(60));
        // The officer is in no group, and has no message.
        let (other, dead) = (mesh.person(2), mesh.person(4));
        mesh.command(0, |node, now| node.pass_over(now, group, other));
        mesh.run_for(secs(60));
        assert_eq!(mesh.inbox(1, group), [""; 0], "the officer may have revoked it");
        match is_heard {
            true => mesh.inflict(4, NodeFault::Start),
            false => mesh.command(0, |node, now| node.pass_over(now, group, dead)),
        }
        mesh.wait_for(secs(60), |mesh| mesh.inbox(1, group) == ["hello"]);
    }
}
