//! A node whose disk is old or empty, and which nothing in its reach can put right.

use tidewater_core::{
    GroupId, MessageId,
    api::{DeliveryState, Refusal, Standing, UpdateState},
};
use tidewater_drill::{
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{has, lost_disks::back_up_a_waiting_message, ms, secs, settled};

/// Waits for node 0 to say this of its message.
#[track_caller]
fn wait_until(mesh: &mut Script, group: GroupId, message: MessageId, state: DeliveryState) {
    mesh.wait_for(secs(60), |mesh| mesh.delivery(0, group, message).state == state);
}

#[test]
fn a_message_stays_unsent_although_every_disk_forgets_its_senders_removal() {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(0, NodeFault::Kill);
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Backup));
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    let message = back_up_a_waiting_message(&mut mesh, group);
    wait_until(&mut mesh, group, message, DeliveryState::Unsent);

    (0..3).for_each(|node| mesh.restart(node, NodeFault::Restore));
    mesh.run_for(secs(60));
    assert!(!has(&mesh, 1, group, "in the backup"), "it was sent after all");
}

/// The disks that are left are the same as in the next story, in which the message was saved.
#[test]
fn a_draft_that_its_sender_has_discarded_is_not_sent_when_only_a_backup_of_it_is_left() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..3, 3..4]);
    let message = back_up_a_waiting_message(&mut mesh, group);
    mesh.inflict(0, NodeFault::Kill);
    [1, 3].into_iter().for_each(|by| _ = mesh.remove(by, group, 0));
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Start);
    wait_until(&mut mesh, group, message, DeliveryState::Unsent);
    mesh.command(0, |node, now| node.discard(now, group, message));
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.restart(0, NodeFault::Restore);
    mesh.heal();
    mesh.run_for(secs(120));
    assert!(!has(&mesh, 3, group, "in the backup"), "it was sent after all");
}

fn only_a_removed_senders_draft_is_left() -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..3, 3..4]);
    let message = back_up_a_waiting_message(&mut mesh, group);
    wait_until(&mut mesh, group, message, DeliveryState::Saved);
    mesh.remove(3, group, 0);
    (1..3).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.restart(0, NodeFault::Restore);

    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.standing(0, group) == Some(Standing::Out));
    mesh.run_for(secs(60));
    (mesh, group)
}

#[test]
fn a_saved_message_of_which_only_a_removed_senders_draft_is_left_is_kept_until_they_can_send_it() {
    let (mut mesh, group) = only_a_removed_senders_draft_is_left();
    if !has(&mesh, 3, group, "in the backup") {
        assert_eq!(crate::unsent::offered(&mesh, group), ["in the backup"]);
        mesh.add(3, group, 0);
        crate::pass_over(&mut mesh, 0, group, &[1, 2]);
        crate::unsent::send_anew(&mut mesh, group);
    }
    mesh.run_for(secs(60));
    assert!(has(&mesh, 3, group, "in the backup"), "node 3 never gets it");
}

#[test]
#[should_panic(expected = "node 3 never gets it")]
fn known_issue_a_saved_message_is_read_although_only_a_removed_senders_draft_is_left() {
    let (mesh, group) = only_a_removed_senders_draft_is_left();
    assert!(has(&mesh, 3, group, "in the backup"), "node 3 never gets it");
}

#[test]
fn a_member_that_is_wiped_and_moved_gets_back_by_itself() {
    check_is_found_after_a_wipe_and_a_move(true);
}

#[test]
#[should_panic(expected = "nobody has found node 2")]
fn known_issue_a_member_that_is_wiped_and_moved_gets_back_with_a_bare_secret() {
    check_is_found_after_a_wipe_and_a_move(false);
}

fn check_is_found_after_a_wipe_and_a_move(has_papers: bool) {
    let (mut mesh, group) = settled(3, 3);
    has_papers.then(|| mesh.keep_papers(2));
    mesh.inflict(2, NodeFault::Wipe);
    mesh.restart(2, NodeFault::Move);
    mesh.run_for(secs(120));
    assert!(mesh.agree(group, 0..3), "nobody has found node 2");
}

/// Node 1 never hears of the removal, so by its ledger node 0 has a member in reach.
fn started_beside_the_removed() -> (Script, GroupId, MessageId) {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([NodeSet::from([0, 2]), NodeSet::from([1])]);
    mesh.remove(0, group, 2);
    mesh.wait_for(secs(30), |mesh| mesh.standing(2, group) == Some(Standing::Out));
    mesh.restart(0, NodeFault::Kill);
    let message = mesh.send(0, group, "for node 1");
    mesh.run_for(secs(120));
    (mesh, group, message)
}

#[test]
#[should_panic(expected = "the message still waits")]
fn known_issue_a_node_that_starts_in_reach_only_of_someone_whom_it_has_removed_sends() {
    let (mesh, group, message) = started_beside_the_removed();
    let state = mesh.delivery(0, group, message).state;
    assert!(!matches!(state, DeliveryState::Waiting(_)), "the message still waits");
}

#[test]
fn a_node_that_starts_with_no_member_in_reach_says_so_and_sends_at_one_tap() {
    let (mut mesh, group, message) = started_beside_the_removed();
    let waits =
        |mesh: &Script| matches!(mesh.delivery(0, group, message).state, DeliveryState::Waiting(_));
    assert!(waits(&mesh) && mesh.group(0, group).unwrap().is_alone);
    assert_eq!(mesh.command(0, |node, now| node.pass_over_all(now, group)), [mesh.person(1)]);
    mesh.run_for(secs(1));
    assert!(!waits(&mesh), "the message still waits");
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| mesh.inbox(1, group) == ["for node 1"]);
}

#[test]
fn a_removal_that_was_called_already_done_is_not_carried_out_from_a_backup() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove(2, group, 1);
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Start);
    let removal = mesh.remove(0, group, 1);
    mesh.run_for(ms(10));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Pending);
    mesh.inflict(0, NodeFault::Backup);
    let already_done = UpdateState::Refused(Refusal::AlreadyDone);
    mesh.wait_for(secs(60), |mesh| mesh.update(0, group, removal) == already_done);
    mesh.add(2, group, 1);
    mesh.converge(group, 0..4);

    mesh.restart(0, NodeFault::Restore);
    mesh.run_for(secs(60));
    assert_eq!(mesh.standing(1, group), Some(Standing::Member), "node 1 has lost its new seat");
}

/// Node 0 can't tell this from the case above, so it writes nothing until its user has said which it is.
#[test]
fn a_removal_from_a_backup_that_may_mean_a_later_seat_is_a_question_and_no_other_is() {
    for (fault, is_asked) in [(NodeFault::Restore, true), (NodeFault::Kill, false)] {
        let (mut mesh, group) = settled(4, 4);
        mesh.inflict(0, NodeFault::Kill);
        mesh.remove(2, group, 1);
        mesh.run_for(secs(5));
        mesh.add(2, group, 1);
        mesh.run_for(secs(10));
        mesh.inflict(0, NodeFault::Start);
        mesh.remove(0, group, 1);
        mesh.run_for(ms(10));
        mesh.inflict(0, NodeFault::Backup);
        mesh.restart(0, fault);
        mesh.send(0, group, "not for 1");
        mesh.run_for(secs(30));
        let questions = mesh.group(0, group).unwrap().questions;
        assert_eq!(questions, Vec::from_iter(is_asked.then(|| mesh.person(1))));
        is_asked.then(|| mesh.remove(0, group, 1));
        mesh.wait_for(secs(30), |mesh| has(mesh, 3, group, "not for 1"));
        assert!(!has(&mesh, 1, group, "not for 1"));
    }
}
