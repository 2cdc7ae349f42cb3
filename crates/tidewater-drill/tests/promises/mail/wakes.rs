//! A node that has only moments for its box.

use std::time::Duration;

use test_case::test_matrix;
use tidewater_core::{GroupId, MessageId, api::DeliveryState, forensics};
use tidewater_drill::{
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use super::{appoint, cross, mail, seed, start, team, wake};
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

fn slow_link() -> LinkKeys {
    LinkKeys { delay_ms: Some(150.0), ..LinkKeys::default() }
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
        let is_safe = has_sealed_only_without_2(&mesh, group);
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

/// Member 1 wakes beside the box, on a slow link. Its last visit was cut short, and it has a message to leave in
/// each group but the one that is read last. In that one the box has the removal of member 2.
fn woken_with_mail_to_leave(groups: usize) -> (Script, GroupId) {
    let mut mesh = start(4);
    let mut groups = Vec::from_iter((0..groups).map(|_| mesh.create_group(0..3)));
    groups.iter().for_each(|&it| mesh.command(1, |node, now| node.accept(now, it)));
    groups.sort();
    let last = groups.remove(0);
    appoint(&mut mesh, 3, 0..2);
    mesh.set_link(slow_link());
    mesh.inflict(2, NodeFault::Kill);
    mesh.partition([[0, 2], [1, 3]]);
    sleep_after(&mut mesh, secs(150));
    mesh.run_for(secs(1));
    mesh.partition([[0, 3], [1, 2]]);
    groups.iter().for_each(|&it| _ = mesh.send(1, it, "report"));
    mesh.run_for(secs(20));
    mesh.inflict(1, NodeFault::Pause);
    mesh.remove_for_cause(0, last, 2);
    mesh.run_for(secs(90));
    mesh.partition([[0, 2], [1, 3]]);
    mesh.inflict(1, NodeFault::Resume);
    (mesh, last)
}

fn has_sealed_only_without_2(mesh: &Script, group: GroupId) -> bool {
    let rosters = forensics::rosters(mesh.disk(1), group);
    rosters.len() == 1 && rosters.values().all(|it| !it.lists(mesh.person(2)))
}

#[test_matrix([6, 20])]
fn nothing_is_sealed_before_the_box_has_been_read_for_every_group(groups: usize) {
    let (mut mesh, group) = woken_with_mail_to_leave(groups);
    mesh.send(1, group, "secret");
    mesh.run_for(secs(60));
    assert!(has_sealed_only_without_2(&mesh, group));
}

#[test]
fn a_message_that_has_waited_through_a_wake_still_waits_for_all_of_the_box() {
    let (mut mesh, group) = woken_with_mail_to_leave(20);
    mesh.send(1, group, "secret");
    sleep_after(&mut mesh, secs(2));
    mesh.run_for(secs(60));
    assert!(has_sealed_only_without_2(&mesh, group), "it is sealed for the removed");
}

#[test]
fn nothing_is_handed_in_before_the_box_has_been_read_for_every_group() {
    let (mut mesh, group) = woken_with_mail_to_leave(6);
    let in_box = |mesh: &Script| mail(mesh, 3).bag.unwrap().bytes;
    let before = in_box(&mesh);
    mesh.wait_for(secs(30), |mesh| in_box(mesh) != before);
    assert_eq!(Vec::from_iter(mesh.roster(1, group).iter()), [0, 1]);
}

#[test]
fn a_message_is_sealed_though_no_wake_is_long_enough_to_read_for_every_group() {
    let mut mesh = start(3);
    let groups @ [group, ..] = [(); 20].map(|()| mesh.create_group(0..2));
    groups.iter().for_each(|&it| mesh.command(1, |node, now| node.accept(now, it)));
    appoint(&mut mesh, 2, [1]);
    mesh.set_link(slow_link());
    sleep_after(&mut mesh, secs(30));
    let id = mesh.send(1, group, "help");
    (0..2).for_each(|_| sleep_after(&mut mesh, secs(5)));
    assert_eq!(mesh.delivery(1, group, id).state, DeliveryState::Sent);
}

#[test]
fn a_message_is_left_though_no_wake_is_long_enough_to_read_for_every_group() {
    let mut mesh = start(3);
    let groups = [(); 40].map(|()| mesh.create_group(0..2));
    groups.iter().for_each(|&it| mesh.command(1, |node, now| node.accept(now, it)));
    let group = *groups.iter().max().unwrap();
    appoint(&mut mesh, 2, [1]);
    wake(&mut mesh, 1);
    mesh.run_for(secs(150));
    sleep_after(&mut mesh, ms(1));
    mesh.send(1, group, "help");
    mesh.partition([0..1, 1..2, 2..3]);
    sleep_after(&mut mesh, secs(6));
    mesh.partition([0..1, 1..3]);
    (0..3).for_each(|_| sleep_after(&mut mesh, ms(1200)));
    mesh.inflict(1, NodeFault::Kill);
    mesh.inflict(0, NodeFault::Resume);
    cross(&mut mesh, 2, 0);
    assert_eq!(mesh.inbox(0, group), ["help"], "it has not been left");
}

#[test]
fn a_request_that_overtakes_the_acknowledgement_of_the_last_answer_stalls_no_visit() {
    let link = LinkKeys { jitter_ms: Some(15.0), ..crate::quick_link() };
    let (mut mesh, group) = team(Script::start_with(seed(), 3, link), 2);
    appoint(&mut mesh, 2, 0..2);
    wake(&mut mesh, 0);
    for count in 0..200 {
        mesh.send(0, group, &crate::numbered(count, 1500));
        mesh.run_for(secs(2));
    }
    wake(&mut mesh, 1);
    mesh.run_for(secs(30));
    assert_eq!(mesh.inbox(1, group).len(), 200);
}

/// Member 1 wakes beside the box on a link of 64 kbit/s, and writes. The removal of member 2 lies behind 300 KB.
fn woken_to_a_long_read() -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = asleep();
    mesh.partition([vec![0], vec![1, 2], vec![3]].map(NodeSet::from_iter));
    for count in 0..200 {
        mesh.send(0, group, &crate::numbered(count, 1500));
        mesh.run_for(ms(200));
    }
    mesh.partition([[0, 3], [1, 2]]);
    mesh.run_for(secs(90));
    mesh.remove_for_cause(0, group, 2);
    mesh.run_for(secs(90));
    mesh.set_link(LinkKeys { node_kbit_s: Some(64.0), ..slow_link() });
    mesh.partition([[0, 2], [1, 3]]);
    mesh.inflict(1, NodeFault::Resume);
    let id = mesh.send(1, group, "secret");
    (mesh, group, id)
}

/// It must not be before the removal has been read.
fn is_sent_within(wakes: u64, awake_s: u64) -> bool {
    let (mut mesh, group, id) = woken_to_a_long_read();
    let is_sent = |mesh: &mut Script| mesh.delivery(1, group, id).state == DeliveryState::Sent;
    for second in 1..wakes * awake_s {
        match second % awake_s {
            0 => sleep_after(&mut mesh, secs(1)),
            _ => mesh.run_for(secs(1)),
        }
        assert!(!is_sent(&mut mesh) || !mesh.roster(1, group).contains(2), "at {second} s");
    }
    is_sent(&mut mesh)
}

/// Each wake gains 4 KB at least.
#[test]
fn mail_that_takes_long_is_read_before_anything_is_sealed_and_short_wakes_add_up() {
    assert!(is_sent_within(1, 200) && is_sent_within(100, 6));
}

#[test]
#[should_panic(expected = "it is still reading")]
fn known_issue_short_wakes_read_a_box_at_a_fifth_of_the_links_rate() {
    assert!(is_sent_within(33, 6), "it is still reading");
}

#[test]
fn a_user_who_gives_up_a_slow_box_waits_for_it_no_longer() {
    let (mut mesh, group, id) = woken_to_a_long_read();
    mesh.run_for(secs(8));
    assert_ne!(mesh.delivery(1, group, id).state, DeliveryState::Sent);
    let carrier = mesh.person(3);
    mesh.call(1, |node, _| node.forget_carrier(carrier));
    mesh.run_for(secs(2));
    assert_eq!(mesh.delivery(1, group, id).state, DeliveryState::Sent);
}
