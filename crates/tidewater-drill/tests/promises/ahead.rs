//! Messages that are offered ahead, because an earlier one from their sender is missing.

use tidewater_core::{
    GroupId,
    api::{Content, DeliveryState, Happening},
    forensics,
};
use tidewater_drill::{
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{reference_link, secs, settled, settled_on};

const READER: u32 = 3;

/// Only nodes `0..3` hold node 0's message "first". The reader is owed it, and is cut off from
/// them. Nodes 4 and 5 have joined since, so they can't carry it.
fn reader_behind_a_gap() -> (Script, GroupId) {
    let (mut mesh, group) = settled(6, 4);
    mesh.partition([vec![0, 1, 2, 4, 5], vec![READER]].map(NodeSet::from_iter));
    mesh.send(0, group, "first");
    mesh.run_for(secs(2));
    (4..6).for_each(|node| _ = mesh.add(0, group, node));
    mesh.run_for(secs(5));
    (mesh, group)
}

fn send_urgent(mesh: &mut Script, group: GroupId, text: &str) {
    let content = Content { text: text.to_owned(), urgent: true, ..Content::default() };
    mesh.command(0, |node, now| node.send(now, group, content, None));
}

/// Moves the joiners to the reader's side, and returns once they have brought it a message.
fn meet_the_joiners(mesh: &mut Script, group: GroupId) {
    let held = |mesh: &Script| forensics::sealed_messages(mesh.disk(READER), group).len();
    let before = held(mesh);
    mesh.run_for(secs(5));
    mesh.partition([0..3, 3..6]);
    mesh.wait_for(secs(20), |mesh| held(mesh) > before);
}

#[test]
fn a_saved_message_is_offered_although_its_predecessor_died_with_its_holders() {
    let (mut mesh, group) = reader_behind_a_gap();
    let second = mesh.send(0, group, "second");
    mesh.send(0, group, "third");
    meet_the_joiners(&mut mesh, group);
    assert_eq!(mesh.delivery(0, group, second).state, DeliveryState::Saved);
    (0..3).for_each(|node| mesh.inflict(node, NodeFault::Destroy));

    mesh.wait_for(secs(30), |mesh| mesh.ahead(READER, group) == ["second", "third"]);
    assert_eq!(mesh.inbox(READER, group), [""; 0]);
    assert_eq!(mesh.group(READER, group).unwrap().to_go, 0);
}

#[test]
fn an_urgent_message_is_offered_within_two_seconds_with_those_that_wait_before_it() {
    let (mut mesh, group) = reader_behind_a_gap();
    mesh.send(0, group, "second");
    send_urgent(&mut mesh, group, "help");
    meet_the_joiners(&mut mesh, group);
    mesh.wait_for(secs(2), |mesh| mesh.ahead(READER, group) == ["second", "help"]);
}

#[test]
fn a_missing_message_that_comes_after_all_takes_its_place_in_the_inbox() {
    let (mut mesh, group) = reader_behind_a_gap();
    mesh.send(0, group, "second");
    meet_the_joiners(&mut mesh, group);
    mesh.wait_for(secs(30), |mesh| mesh.ahead(READER, group) == ["second"]);
    mesh.restart(READER, NodeFault::PowerLoss);
    mesh.run_for(secs(300));
    mesh.heal();

    mesh.wait_for(secs(20), |mesh| mesh.inbox(READER, group) == ["first", "second"]);
    assert_eq!(mesh.ahead(READER, group), ["second"]);
}

#[test]
fn a_restart_does_not_leave_a_message_withheld() {
    let (mut mesh, group) = reader_behind_a_gap();
    mesh.send(0, group, "second");
    meet_the_joiners(&mut mesh, group);
    mesh.run_for(secs(1));
    assert_eq!(mesh.ahead(READER, group), [""; 0]);
    mesh.restart(READER, NodeFault::Kill);
    mesh.wait_for(secs(29), |mesh| mesh.ahead(READER, group) == ["second"]);
}

#[test]
fn a_gap_that_the_reader_has_been_told_of_is_not_waited_for_again() {
    let (mut mesh, group) = reader_behind_a_gap();
    mesh.send(0, group, "second");
    meet_the_joiners(&mut mesh, group);
    mesh.wait_for(secs(30), |mesh| mesh.ahead(READER, group) == ["second"]);
    mesh.partition([vec![0, 1, 2, 4, 5], vec![READER]].map(NodeSet::from_iter));
    mesh.send(0, group, "third");
    meet_the_joiners(&mut mesh, group);
    mesh.wait_for(secs(1), |mesh| mesh.ahead(READER, group) == ["second", "third"]);
}

#[test]
fn a_message_that_is_only_overtaken_in_the_air_is_never_offered_ahead() {
    let (mut mesh, group) = settled_on(Script::start_with(1, 4, reference_link()), 4);
    for count in 0..200 {
        mesh.send(0, group, &count.to_string());
        mesh.run_for(secs(1) / 200);
    }
    mesh.run_for(secs(30));
    for node in 1..4 {
        assert_eq!((mesh.inbox(node, group).len(), mesh.ahead(node, group).len()), (200, 0));
    }
}

/// The reader can't tell this from a split behind which the first message is still held.
#[test]
#[should_panic(expected = "nothing before it is left on any disk")]
fn known_issue_the_mark_stays_on_a_message_whose_predecessor_is_lost_for_good() {
    let (mut mesh, group) = reader_behind_a_gap();
    mesh.send(0, group, "second");
    meet_the_joiners(&mut mesh, group);
    (0..3).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.run_for(secs(600));
    assert_eq!(mesh.ahead(READER, group), ["second"]);
    assert_eq!(mesh.inbox(READER, group), ["second"], "nothing before it is left on any disk");
}

#[test]
fn a_retry_of_a_message_that_has_come_back_ahead_leaves_its_clocks_as_they_were() {
    let (mut mesh, group) = reader_behind_a_gap();
    let send = |mesh: &mut Script| {
        let content = Content { text: "second".into(), ..Content::default() };
        mesh.command(0, |node, now| node.send(now, group, content, Some("2")))
    };
    let id = send(&mut mesh);
    mesh.run_for(secs(5));
    mesh.partition([vec![0, 4, 5], vec![1, 2, READER]].map(NodeSet::from_iter));
    mesh.restart(0, NodeFault::Wipe);
    mesh.wait_for(secs(600), |mesh| !mesh.ahead(0, group).is_empty());
    assert_eq!(send(&mut mesh), id);
    mesh.run_for(secs(1));
    let events = mesh.events(0, group);
    let given = events.iter().filter_map(|it| it.message()).filter(|it| it.id == id);
    let clocks = Vec::from_iter(given.map(|it| (it.steady_unix_s, it.clock)));
    assert_eq!(clocks, [clocks[0]; 2]);
}

#[test]
fn a_sender_who_lacks_its_own_message_has_readers_wait_for_it_no_longer() {
    let (mut mesh, group) = reader_behind_a_gap();
    mesh.send(0, group, "second");
    meet_the_joiners(&mut mesh, group);
    (0..3).for_each(|node| mesh.restart(node, NodeFault::Wipe));
    mesh.heal();
    mesh.run_for(secs(600));
    mesh.send(0, group, "third");
    mesh.run_for(secs(28 * 3600));
    mesh.send(0, group, "fourth");
    mesh.run_for(secs(10));
    assert_eq!(mesh.inbox(READER, group), ["second", "third", "fourth"]);
}

#[test]
fn a_message_that_was_deleted_while_it_was_ahead_is_not_shown_after_a_new_invitation() {
    let (mut mesh, group) = reader_behind_a_gap();
    mesh.send(0, group, "second");
    meet_the_joiners(&mut mesh, group);
    mesh.wait_for(secs(30), |mesh| mesh.ahead(READER, group) == ["second"]);
    mesh.remove(READER, group, READER);
    mesh.run_for(secs(10));
    mesh.command(READER, |node, now| node.delete(now, group));
    mesh.heal();
    mesh.wait_for(secs(600), |mesh| mesh.events(READER, group) == [Happening::Deleted]);

    mesh.add(0, group, READER);
    mesh.converge(group, 0..6);
    mesh.send(0, group, "third");
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(READER, group), ["first", "third"]);
}
