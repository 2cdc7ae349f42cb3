//! A request that may be a retry, when a node that has lost its disk goes on without all who may hold its message.

use test_case::test_matrix;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, DeliveryState},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{has, pass_over, save, secs, settled};

const JOINER: NodeIndex = 4;

fn send(mesh: &mut Script, group: GroupId, text: &str, is_first: bool) {
    let content = Content { text: text.to_owned(), ..Content::default() };
    mesh.command(0, |node, now| {
        node.trying(is_first, |it| it.send(now, group, content, Some(text)))
    });
}

/// As the app repeats a request: it says for how long it has held it.
fn send_held(mesh: &mut Script, group: GroupId, text: &str, waited_s: u32) -> MessageId {
    let content = Content { text: text.to_owned(), ..Content::default() };
    mesh.command(0, |node, now| {
        node.backdated(waited_s, |it| it.send(now, group, content, Some(text)))
    })
}

/// Only the `holders` get "once". Node 0 loses its disk, the holders do what they do `last`, and go off.
fn lose_the_answer(
    loss: NodeFault,
    holders: &[NodeIndex],
    last: impl FnOnce(&mut Script, GroupId),
) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 4);
    save(&mut mesh, 0, group, "zero");
    mesh.run_for(secs(2));
    mesh.inflict(0, NodeFault::Backup);
    let absent = Vec::from_iter((1..JOINER).filter(|it| !holders.contains(it)));
    absent.iter().for_each(|&it| mesh.inflict(it, NodeFault::Kill));
    send(&mut mesh, group, "once", true);
    mesh.run_for(secs(2));
    mesh.inflict(0, loss);
    last(&mut mesh, group);
    mesh.run_for(secs(10));
    holders.iter().for_each(|&it| mesh.inflict(it, NodeFault::Kill));
    absent.iter().chain(&[0]).for_each(|&it| mesh.inflict(it, NodeFault::Start));
    mesh.wait_for(secs(60), |mesh| mesh.group(0, group).is_some());
    (mesh, group)
}

fn add_the_joiner(mesh: &mut Script, group: GroupId) {
    mesh.add(1, group, JOINER);
}

#[track_caller]
fn assert_the_joiner_lacks_it(mesh: &mut Script, group: GroupId) {
    send(mesh, group, "new", true);
    mesh.wait_for(secs(60), |mesh| has(mesh, JOINER, group, "new"));
    assert!(!has(mesh, JOINER, group, "once"), "the joiner reads it");
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore])]
#[should_panic(expected = "the joiner reads it")]
fn known_issue_a_retry_reaches_no_later_joiner_once_its_holders_are_passed_over(loss: NodeFault) {
    let (mut mesh, group) = lose_the_answer(loss, &[1, 2], add_the_joiner);
    send(&mut mesh, group, "once", false);
    pass_over(&mut mesh, 0, group, &[1, 2]);
    assert_the_joiner_lacks_it(&mut mesh, group);
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore])]
#[should_panic(expected = "the joiner reads it")]
fn known_issue_a_retry_reaches_no_later_joiner_once_its_holder_has_left(loss: NodeFault) {
    let (mut mesh, group) = lose_the_answer(loss, &[1], |mesh, group| {
        add_the_joiner(mesh, group);
        mesh.run_for(secs(10));
        mesh.remove(1, group, 1);
    });
    send(&mut mesh, group, "once", false);
    assert_the_joiner_lacks_it(&mut mesh, group);
}

/// The retry is given back, and the first sealing takes its place once a holder is there.
#[track_caller]
fn assert_it_goes_back(mesh: &mut Script, group: GroupId, id: MessageId) {
    assert_the_joiner_lacks_it(mesh, group);
    assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Unsent);
    mesh.inflict(1, NodeFault::Start);
    mesh.wait_for(secs(120), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Saved);
    assert!(!has(mesh, JOINER, group, "once"));
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore], [false, true])]
fn a_retry_that_says_its_age_reaches_no_later_joiner_once_its_holders_are_passed_over(
    loss: NodeFault,
    is_after_the_tap: bool,
) {
    let (mut mesh, group) = lose_the_answer(loss, &[1, 2], add_the_joiner);
    let early = (!is_after_the_tap).then(|| send_held(&mut mesh, group, "once", 15));
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Kill);
    pass_over(&mut mesh, 0, group, &[1, 2]);
    mesh.run_for(secs(30));
    let id = early.unwrap_or_else(|| send_held(&mut mesh, group, "once", 120));
    assert_it_goes_back(&mut mesh, group, id);
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore])]
fn a_retry_that_says_its_age_reaches_no_later_joiner_once_its_holder_has_left(loss: NodeFault) {
    let (mut mesh, group) = lose_the_answer(loss, &[1], |mesh, group| {
        add_the_joiner(mesh, group);
        mesh.run_for(secs(10));
        mesh.remove(1, group, 1);
    });
    let id = send_held(&mut mesh, group, "once", 25);
    assert_it_goes_back(&mut mesh, group, id);
}

#[test_matrix([NodeFault::Wipe, NodeFault::Restore])]
fn a_held_message_is_sent_if_nobody_has_joined_or_it_was_written_after_the_tap(loss: NodeFault) {
    let (mut mesh, group) = lose_the_answer(loss, &[1, 2], |_, _| ());
    send_held(&mut mesh, group, "once", 15);
    pass_over(&mut mesh, 0, group, &[1, 2]);
    mesh.wait_for(secs(30), |mesh| has(mesh, 3, group, "once"));

    let (mut mesh, group) = lose_the_answer(loss, &[1, 2], add_the_joiner);
    pass_over(&mut mesh, 0, group, &[1, 2]);
    mesh.run_for(secs(60));
    send_held(&mut mesh, group, "later", 15);
    mesh.wait_for(secs(30), |mesh| has(mesh, JOINER, group, "later"));
}
