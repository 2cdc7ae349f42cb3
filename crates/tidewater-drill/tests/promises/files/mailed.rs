//! Files that go by mail, and those that can't.

use super::{shifts::hand_over, *};
use crate::mail::cross;

#[test]
fn mail_says_at_both_ends_that_a_large_file_stays_behind_and_that_has_reached_nobody() {
    let (mut mesh, group) = accepted(2, 2);
    mesh.partition([0..1, 1..2]);
    let [small, large] = [PHOTO, PLAN].map(|size| send(&mut mesh, 0, group, size));
    assert_eq!(cross(&mut mesh, 0, 1).files_left_out, 1);
    let left_out = mesh.call(0, |node, now| node.mail(now)).unwrap().files_left_out;
    assert_eq!(Vec::from_iter(left_out.iter().map(|it| it.message)), [large.id]);
    cross(&mut mesh, 1, 0);
    let reached = [small, large]
        .map(|it| mesh.command(0, |node, now| node.call_roll(now, group, it.id)).reached.len());
    assert_eq!(reached, [1, 0]);
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| {
        mesh.node(0).is_some_and(|(node, now)| node.mail(now).files_left_out.is_empty())
    });
}

#[test]
fn a_small_file_that_a_handover_quotes_comes_by_mail() {
    let (mut mesh, group) = accepted(3, 2);
    let sent = send(&mut mesh, 0, group, PHOTO);
    shifts::join(&mut mesh, 0, group, &[2]);
    mesh.partition([0..2, 2..3]);
    hand_over(&mut mesh, 0, group, &[2]).unwrap();
    [(0, 2), (2, 0), (0, 2)].into_iter().for_each(|(from, to)| _ = cross(&mut mesh, from, to));
    assert!(sent.read(&mut mesh, 2) == Ok(sent.bytes.clone()));
}

#[test]
fn a_deleted_groups_leave_and_last_message_go_by_mail() {
    let (mut mesh, group) = accepted(3, 3);
    mesh.partition([0..2, 2..3]);
    let sent = send(&mut mesh, 2, group, PHOTO);
    mesh.remove(2, group, 2);
    mesh.run_for(secs(5));
    mesh.command(2, |node, now| node.delete(now, group));
    cross(&mut mesh, 2, 0);
    assert!(sent.state(&mesh, 0).is_some() && !mesh.roster(0, group).contains(2));
}
