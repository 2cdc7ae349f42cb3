//! What a carrier does with a revocation.

use tidewater_core::{
    GroupId, forensics::bundles_in, identity::Card, organisation::notice::Enrolment,
};
use tidewater_drill::{scenario::NodeFault, sim::Script};

use super::{appoint, cross, load, start, write};
use crate::{has, organised, secs};

#[test]
fn a_boxs_stick_opens_for_all_its_readers_but_the_one_who_has_been_revoked_since() {
    for came_by_stick in [false, true] {
        let ((mut mesh, group), [writer, lost, far, carrier]) = (organised(4, 3), [0, 1, 2, 3]);
        appoint(&mut mesh, carrier, 0..(!came_by_stick).into());
        mesh.partition(
            [vec![writer, carrier], vec![lost], vec![far]].map(super::NodeSet::from_iter),
        );
        mesh.send(writer, group, "secret");
        mesh.run_for(secs(90));
        came_by_stick.then(|| cross(&mut mesh, writer, carrier));
        let person = mesh.person(carrier);
        mesh.call(writer, |node, _| node.forget_carrier(person));
        mesh.revoke(carrier, lost, 100);
        mesh.run_for(secs(5));
        let file = write(&mut mesh, carrier);
        load(&mut mesh, far, &file);
        assert!(has(&mesh, far, group, "secret"));
        let opened = super::opened_by(&mesh, lost, group, &bundles_in(&file));
        assert_eq!(super::goods_in(&opened), (0, 0));
    }
}

#[test]
fn an_outsiders_mail_is_shut_to_a_revoked_device_and_not_called_damaged() {
    let (mut mesh, [writer, lost, far, carrier]) = (start(4), [0, 1, 2, 3]);
    mesh.enrol(1..4, [carrier]);
    let (mut mesh, group) = super::team(mesh, 3);
    appoint(&mut mesh, carrier, [writer]);
    mesh.partition([vec![writer, carrier], vec![lost], vec![far]].map(super::NodeSet::from_iter));
    mesh.send(writer, group, "secret");
    mesh.run_for(secs(90));
    let person = mesh.person(carrier);
    mesh.call(writer, |node, _| node.forget_carrier(person));
    mesh.revoke(carrier, lost, 100);
    let file = write(&mut mesh, carrier);
    load(&mut mesh, far, &file);
    assert!(has(&mesh, far, group, "secret"));
    assert_eq!(super::goods_in(&super::opened_by(&mesh, lost, group, &bundles_in(&file))), (0, 0));
    let loaded = load(&mut mesh, lost, &file);
    assert!(loaded.damaged == 0 && loaded.not_for_you > 0, "{loaded:?}");
}

#[test]
fn a_stick_tells_a_colleague_of_a_revocation_though_they_share_no_group() {
    let mut mesh = start(3);
    mesh.enrol(0..3, [0]);
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..3]);
    mesh.revoke(0, 2, 0);
    assert_eq!(cross(&mut mesh, 0, 1).taken, 1);
    assert_eq!(mesh.node(1).unwrap().0.revocations().len(), 1);
}

/// Node 0 leaves mail for 1 and 2, who are away. The box, node 3, is backed up, and put back when node 1 has been revoked.
fn restored_box() -> (Script, GroupId) {
    let ((mut mesh, group), carrier) = (organised(5, 3), 3);
    appoint(&mut mesh, carrier, 0..3);
    [1, 2].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.send(0, group, "secret");
    mesh.run_for(secs(90));
    mesh.inflict(carrier, NodeFault::Backup);
    mesh.revoke(4, 1, 0);
    mesh.run_for(secs(10));
    [0, 4].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.restart(carrier, NodeFault::Restore);
    (mesh, group)
}

#[test]
fn a_restored_box_hands_its_first_visitor_nothing() {
    let (mut mesh, group) = restored_box();
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(600));
    assert!(!has(&mesh, 1, group, "secret"), "the revoked device has read it");
}

#[test]
fn a_restored_box_that_has_heard_an_officer_serves_a_lone_visitor_also_after_a_restart() {
    let (mut mesh, group) = restored_box();
    mesh.inflict(4, NodeFault::Start);
    mesh.run_for(secs(60));
    mesh.inflict(4, NodeFault::Kill);
    mesh.restart(3, NodeFault::Kill);
    [1, 2].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.wait_for(secs(30), |mesh| has(mesh, 2, group, "secret"));
    mesh.run_for(secs(60));
    assert!(!has(&mesh, 1, group, "secret"));
}

#[test]
fn a_restored_box_that_has_heard_only_the_unaware_hands_a_revoked_device_nothing() {
    let (mut mesh, group) = restored_box();
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(60));
    mesh.inflict(2, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(600));
    assert!(!has(&mesh, 1, group, "secret"), "the revoked device has read it");
}

#[test]
fn a_restored_box_lets_its_first_visitor_finish_and_gives_it_the_old_once_another_is_heard() {
    let (mut mesh, group) = restored_box();
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(200));
    assert!(super::mail(&mesh, 2).carriers[0].visited_s_ago.is_some(), "no visit has ended");
    assert!(!has(&mesh, 2, group, "secret"));
    mesh.inflict(4, NodeFault::Start);
    mesh.wait_for(secs(900), |mesh| has(mesh, 2, group, "secret"));
}

#[test]
fn a_restored_boxs_stick_has_its_old_messages_only_once_it_has_heard_its_colleagues() {
    let (mut mesh, group) = restored_box();
    mesh.run_for(secs(5));
    let early = write(&mut mesh, 3);
    assert!(super::mail(&mesh, 3).bag.unwrap().is_withholding);
    [0, 4].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Start));
    mesh.wait_for(secs(600), |mesh| !super::mail(mesh, 3).bag.unwrap().is_withholding);
    let late = write(&mut mesh, 3);
    [0, 3, 4].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.inflict(1, NodeFault::Start);
    [&early, &late].into_iter().for_each(|it| _ = load(&mut mesh, 1, it));
    assert!(!has(&mesh, 1, group, "secret"), "the revoked device has read it");
    mesh.inflict(1, NodeFault::Kill);
    mesh.inflict(2, NodeFault::Start);
    load(&mut mesh, 2, &late);
    assert!(has(&mesh, 2, group, "secret"));
}

/// Node 0 removes node 1 while node 2 is away, and leaves that in the box, which is then put back from a copy.
#[test]
fn a_restored_box_hands_on_the_removals_of_its_old_disk() {
    for by_stick in [false, true] {
        let ((mut mesh, group), carrier) = (organised(5, 3), 3);
        appoint(&mut mesh, carrier, 0..3);
        mesh.run_for(secs(10));
        [1, 2].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
        let removed = mesh.person(1);
        mesh.command(0, |node, now| node.remove(now, group, removed));
        mesh.send(0, group, "old");
        mesh.run_for(secs(90));
        [0, 4].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
        mesh.inflict(carrier, NodeFault::Backup);
        mesh.restart(carrier, NodeFault::Restore);
        let file = write(&mut mesh, carrier);
        by_stick.then(|| mesh.inflict(carrier, NodeFault::Kill));
        mesh.inflict(2, NodeFault::Start);
        by_stick.then(|| load(&mut mesh, 2, &file));
        mesh.run_for(secs(200));
        let members = mesh.group(2, group).unwrap().members;
        assert!(members.iter().all(|it| it.id != removed), "the box has hidden the removal");
        assert!(!has(&mesh, 2, group, "old"));
    }
}

/// Nodes 0 and 1 are not enrolled, and never meet. The box's only colleague, node 3, is gone.
#[test]
fn a_restored_box_carries_outsiders_mail_both_old_and_new() {
    let mut mesh = start(4);
    mesh.enrol(2..4, [3]);
    let (mut mesh, group) = super::team(mesh, 2);
    appoint(&mut mesh, 2, 0..2);
    mesh.run_for(secs(90));
    [1, 3].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.send(0, group, "old");
    mesh.run_for(secs(90));
    mesh.inflict(2, NodeFault::Backup);
    mesh.restart(2, NodeFault::Restore);
    mesh.send(0, group, "new");
    mesh.run_for(secs(200));
    mesh.inflict(0, NodeFault::Kill);
    mesh.restart(2, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Start);
    assert_eq!(super::mail(&mesh, 1).carriers.len(), 1);
    mesh.wait_for(secs(200), |mesh| ["old", "new"].iter().all(|it| has(mesh, 1, group, it)));
}

/// The officer is enrolled after the box's copy was made, and only node 0, who is off, still has its revocation.
#[test]
#[should_panic(expected = "the revoked device has read it")]
fn known_issue_a_restored_box_hands_nothing_to_a_device_that_an_unknown_officer_has_revoked() {
    let (mut mesh, carrier) = (start(5), 3);
    mesh.enrol(0..4, 0..0);
    let (mut mesh, group) = crate::settled_on(mesh, 3);
    mesh.run_for(secs(60));
    appoint(&mut mesh, carrier, 0..3);
    [1, 2].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.send(0, group, "secret");
    mesh.run_for(secs(90));
    mesh.inflict(carrier, NodeFault::Backup);
    let certificate = Script::organisation().certify(mesh.person(4), ("Officer", "lead"), true);
    let colleagues = [0, 1].map(|it| Card::from_text(&mesh.card(it)).unwrap()).to_vec();
    mesh.enrol_with(4, &Enrolment { certificate: certificate.unwrap(), colleagues }.to_text());
    mesh.revoke(4, 1, 0);
    mesh.wait_for(secs(60), |mesh| !mesh.roster(0, group).contains(1));
    [0, 4].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.restart(carrier, NodeFault::Restore);
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(60));
    mesh.inflict(2, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(600));
    assert!(!has(&mesh, 1, group, "secret"), "the revoked device has read it");
}
