//! Messages that are sealed, and have yet to be saved.

use tidewater_core::{
    GroupId, MessageId,
    api::{Content, DeliveryState, Error, Happening, UpdateState},
    forensics::unsaved_messages,
    ledger::settings::Setting,
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{held, ms, secs, settled};

fn try_send(
    mesh: &mut Script,
    by: NodeIndex,
    group: GroupId,
    text: &str,
) -> Result<MessageId, Error> {
    let content = Content { text: text.to_owned(), ..Content::default() };
    mesh.call(by, |node, now| node.send(now, group, content, None)).expect("the node is stopped")
}

/// The last of `members` dies. Node 0 writes as much as three messages a minute come to in a day. Then
/// the dead member is removed, and two people are added.
fn write_for_a_day_beside_a_dead_member(members: NodeIndex) {
    let (mut mesh, group) = settled(6, members);
    mesh.inflict(members - 1, NodeFault::Destroy);
    let mut refused = 0;
    for _ in 0..24 * 60 * 3 {
        refused += u32::from(try_send(&mut mesh, 0, group, "status").is_err());
        mesh.run_for(ms(200));
    }
    mesh.remove(0, group, members - 1);
    (4..6).for_each(|node| _ = mesh.add(0, group, node));
    mesh.run_for(secs(600));
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(600));
    assert_eq!(mesh.roster(0, group), (0..members - 1).chain(4..6).collect());
    let last = try_send(&mut mesh, 0, group, "evacuate").map(drop);
    assert_eq!((refused, last), (0, Ok(())), "sends refused in the day, and the last send");
}

#[test]
fn a_group_of_three_that_loses_a_member_does_not_silence_the_others_for_good() {
    write_for_a_day_beside_a_dead_member(3);
}

#[test]
fn a_group_of_four_that_loses_a_member_goes_on() {
    write_for_a_day_beside_a_dead_member(4);
}

/// Node 2 is off while node 0 writes this many messages, and starts again twice.
fn write_with_one_holder(mesh: &mut Script, group: GroupId, count: usize) -> Vec<MessageId> {
    mesh.inflict(2, NodeFault::Kill);
    let write = |number: usize| {
        if number % (count / 2) == 1 {
            mesh.restart(0, NodeFault::PowerLoss);
        }
        let id = mesh.send(0, group, "status");
        mesh.run_for(ms(50));
        id
    };
    (0..count).map(write).collect()
}

#[test]
fn messages_that_wait_for_a_second_holder_leave_memory_and_are_all_saved_when_it_is_back() {
    let (mut mesh, group) = settled(3, 3);
    let ids = write_with_one_holder(&mut mesh, group, 5000);
    let [in_memory, parked] = unsaved_messages(mesh.disk(0), group);
    assert!(in_memory < 1100 && in_memory + parked == 5000, "{in_memory} {parked}");

    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(120));
    assert!(ids.iter().all(|&id| mesh.delivery(0, group, id).state == DeliveryState::Saved));
    assert_eq!(unsaved_messages(mesh.disk(0), group), [0, 0]);
}

#[test]
fn parked_messages_that_expire_are_counted_as_unsaved() {
    let (mut mesh, group) = settled(3, 3);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(800))));
    mesh.run_for(secs(5));
    write_with_one_holder(&mut mesh, group, 2000);
    assert!(unsaved_messages(mesh.disk(0), group)[1] > 0);
    mesh.run_for(secs(1100));
    let count = |what| if let Happening::Expired(it) = what { it.unsaved } else { 0 };
    assert_eq!(mesh.events(0, group).into_iter().map(count).sum::<u32>(), 2000);
    assert_eq!(unsaved_messages(mesh.disk(0), group), [0, 0]);
}

#[test]
fn a_holder_who_is_removed_after_the_sealing_counts_and_hands_the_message_on() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(3, NodeFault::Kill);
    mesh.partition([0..2, 2..4]);
    let id = mesh.send(0, group, "for all four");
    mesh.run_for(secs(1));
    mesh.remove(0, group, 2);
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Saved);
    (0..2).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group) == ["for all four"]);
}

#[test]
fn two_holders_who_are_in_reach_in_turn_make_a_message_saved() {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..2, 2..3]);
    let id = mesh.send(0, group, "evacuate");
    mesh.run_for(secs(2));
    mesh.inflict(1, NodeFault::Kill);
    mesh.heal();
    mesh.wait_for(secs(15), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Saved);
}

/// The sender can't tell this from a run in which the holder lives.
#[test]
#[should_panic(expected = "disks have it when it is called saved")]
fn known_issue_a_holder_can_lose_its_disk_just_after_its_receipt() {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..2, 2..3]);
    let id = mesh.send(0, group, "evacuate");
    mesh.wait_for(secs(5), |mesh| mesh.delivery(0, group, id).holders.len() == 1);
    mesh.inflict(1, NodeFault::Wipe);
    mesh.heal();
    mesh.run_for(secs(15));
    let copies = (0..3).filter(|&node| held(&mesh, node, group) == 1).count();
    let is_saved = mesh.delivery(0, group, id).state == DeliveryState::Saved;
    assert!(copies == 3 || !is_saved, "{copies} disks have it when it is called saved");
}

/// The holder comes back with a full disk, so that it does not fetch the message again.
#[test]
fn a_receipt_does_not_count_once_its_holder_has_been_heard_to_start_again() {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(1, NodeFault::Backup);
    mesh.partition([0..2, 2..3]);
    let id = mesh.send(0, group, "evacuate");
    mesh.wait_for(secs(5), |mesh| mesh.delivery(0, group, id).holders.len() == 1);
    mesh.restart(1, NodeFault::Restore);
    mesh.call(1, |node, _| node.set_spare_bytes(0));
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.run_for(secs(30));
    let copies = (0..3).filter(|&node| held(&mesh, node, group) == 1).count();
    assert_eq!((copies, mesh.delivery(0, group, id).state), (2, DeliveryState::Sent));
    mesh.call(1, |node, _| node.set_spare_bytes(u64::MAX));
    mesh.wait_for(secs(120), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Saved);
}

/// A leftover is sealed a second time, for an epoch with a joiner. Those who hold only the first
/// sealing are asked for receipts.
#[test]
fn a_receipt_for_another_sealing_does_not_make_a_message_saved() {
    let (mut mesh, group) = settled(5, 4);
    mesh.partition([0..3, 3..5]);
    mesh.restart(0, NodeFault::Kill);
    let id = mesh.send(0, group, "in the backup");
    mesh.run_for(ms(10));
    mesh.inflict(0, NodeFault::Backup);
    mesh.wait_for(secs(30), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Saved);
    mesh.restore_image(0);
    // Node 4 is invited, and is off until the end.
    mesh.inflict(4, NodeFault::Kill);
    mesh.add(3, group, 4);
    mesh.partition([[0, 3], [1, 2]]);
    mesh.inflict(0, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.delivery(0, group, id).state == DeliveryState::Sent);
    mesh.inflict(3, NodeFault::Kill);
    mesh.run_for(secs(30));
    mesh.heal();
    for _ in 0..60_000 {
        if mesh.delivery(0, group, id).state == DeliveryState::Saved {
            break;
        }
        mesh.run_for(ms(1));
    }
    let delivery = mesh.delivery(0, group, id);
    assert_eq!(delivery.state, DeliveryState::Saved);
    assert_eq!(delivery.epoch, mesh.epoch(0, group).map(|it| it.id));
    assert_eq!(mesh.roster(0, group), (0..5).into(), "it is saved for an epoch that lists 4");
    mesh.inflict(0, NodeFault::Destroy);
    (3..5).for_each(|node| mesh.inflict(node, NodeFault::Start));
    mesh.run_for(secs(3600));
    assert_eq!(mesh.inbox(4, group), ["in the backup"], "both holders have kept their disks");
}

fn send_once(mesh: &mut Script, group: GroupId, text: &str) -> Result<MessageId, Error> {
    let content = Content { text: text.into(), ..Content::default() };
    mesh.command(0, |node, now| Ok(node.send(now, group, content, Some("key"))))
}

#[test]
fn a_retry_sends_nothing_more_after_a_lost_disk_however_soon_it_comes() {
    for (fault, wait_s) in
        [(NodeFault::Restore, 0), (NodeFault::Restore, 20), (NodeFault::Wipe, 20)]
    {
        let (mut mesh, group) = settled(3, 3);
        mesh.run_for(secs(1));
        mesh.inflict(0, NodeFault::Backup);
        let id = send_once(&mut mesh, group, "two boats").unwrap();
        mesh.run_for(secs(5));
        mesh.restart(0, fault);
        if wait_s > 0 {
            mesh.run_for(secs(wait_s));
        }
        assert_eq!(send_once(&mut mesh, group, "two boats"), Ok(id));
        mesh.send(0, group, "next");
        mesh.run_for(secs(20));
        assert_eq!(mesh.inbox(1, group), ["two boats", "next"]);
        assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Saved);
        let is_it = |it: &&Happening| matches!(it, Happening::Accepted(it) if it.id == id);
        assert_eq!(mesh.events(0, group).iter().filter(is_it).count(), 1);

        mesh.restart(2, NodeFault::Wipe);
        mesh.run_for(secs(20));
        assert_eq!(mesh.inbox(2, group), ["two boats", "next"]);
    }
}

#[test]
fn a_retry_sends_nothing_more_after_its_message_has_expired() {
    let (mut mesh, group) = settled(3, 3);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(60))));
    send_once(&mut mesh, group, "two boats").unwrap();
    mesh.run_for(secs(300));
    assert!(mesh.inbox(1, group).is_empty());
    assert_eq!(send_once(&mut mesh, group, "two boats"), Err(Error::BadRetryKey));
}

#[test]
fn a_retry_sends_nothing_more_after_its_group_was_erased_and_has_come_back() {
    let (mut mesh, group) = settled(3, 3);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(60))));
    send_once(&mut mesh, group, "two boats").unwrap();
    mesh.run_for(secs(300));
    mesh.remove(0, group, 0);
    mesh.run_for(secs(5));
    mesh.command(0, |node, now| node.delete(now, group));
    mesh.wait_for(secs(600), |mesh| mesh.events(0, group) == [Happening::Deleted]);
    mesh.add(1, group, 0);
    mesh.converge(group, 0..3);
    assert_eq!(send_once(&mut mesh, group, "two boats"), Err(Error::BadRetryKey));
}

fn starts_in_a_seat_that_it_does_not_know_of(is_restored: bool) -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(3, if is_restored { NodeFault::Backup } else { NodeFault::Kill });
    mesh.remove(0, group, 3);
    mesh.run_for(secs(10));
    mesh.add(0, group, 3);
    mesh.run_for(secs(10));
    mesh.restart(3, if is_restored { NodeFault::Restore } else { NodeFault::Kill });
    (mesh, group)
}

#[test]
fn what_is_written_at_a_start_goes_out_in_a_seat_that_the_disk_did_not_know_of() {
    for is_restored in [true, false] {
        let (mut mesh, group) = starts_in_a_seat_that_it_does_not_know_of(is_restored);
        let id = mesh.send(3, group, "help");
        mesh.run_for(secs(20));
        assert_eq!(mesh.delivery(3, group, id).state, DeliveryState::Saved);
        assert_eq!(mesh.inbox(0, group), ["help"]);
    }
}

#[test]
fn a_removal_that_is_asked_for_in_a_seat_which_the_disk_does_not_know_of_is_applied() {
    let (mut mesh, group) = starts_in_a_seat_that_it_does_not_know_of(true);
    let id = mesh.remove(3, group, 2);
    mesh.run_for(secs(20));
    let state = mesh.update(3, group, id);
    assert_eq!(state, UpdateState::Applied, "it is refused for a seat that was lost long before");
}

#[test]
fn after_a_lost_disk_a_retry_key_fits_no_other_text_and_a_retry_needs_no_seat() {
    for fault in [NodeFault::Restore, NodeFault::Wipe] {
        let (mut mesh, group) = settled(3, 3);
        mesh.run_for(secs(1));
        mesh.inflict(0, NodeFault::Backup);
        let id = send_once(&mut mesh, group, "two boats").unwrap();
        mesh.run_for(secs(5));
        mesh.restart(0, fault);
        mesh.run_for(secs(20));
        assert_eq!(mesh.delivery(0, group, id).state, DeliveryState::Sent);
        assert_eq!(send_once(&mut mesh, group, "no boats"), Err(Error::BadRetryKey));
        mesh.remove(1, group, 0);
        mesh.run_for(secs(10));
        assert_eq!(send_once(&mut mesh, group, "two boats"), Ok(id));
        assert_eq!(mesh.inbox(1, group), ["two boats"]);
    }
}

/// Nodes 1 and 2 get the first sealing first, and node 3 the second.
fn restored_without_the_holders() -> (Script, GroupId, Result<MessageId, Error>) {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..3, 3..4]);
    let id = send_once(&mut mesh, group, "two boats");
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Restore);
    mesh.partition([[0, 3], [1, 2]]);
    (mesh, group, id)
}

#[test]
fn a_retry_is_shown_once_although_all_who_held_its_message_were_passed_over() {
    let (mut mesh, group, id) = restored_without_the_holders();
    mesh.send(0, group, "between");
    assert_eq!(send_once(&mut mesh, group, "two boats"), id);
    crate::pass_over(&mut mesh, 0, group, &[1, 2]);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(3, group).len() == 2);
    mesh.restart(3, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(60));
    mesh.restart(2, NodeFault::Wipe);
    mesh.send(0, group, "next");
    mesh.run_for(secs(60));
    for node in 1..4 {
        let mut inbox = mesh.inbox(node, group);
        assert_eq!((inbox.pop().unwrap(), held(&mesh, node, group)), ("next".into(), 4));
        inbox.sort();
        assert_eq!(inbox, ["between", "two boats"], "at node {node}");
    }
}

#[test]
fn hundreds_of_retries_that_come_at_once_are_each_shown_once() {
    let (mut mesh, group) = settled(4, 4);
    let send_all = |mesh: &mut Script| {
        for key in (0..200).map(|it| it.to_string()) {
            let content = Content { text: key.clone(), ..Content::default() };
            mesh.command(0, |node, now| node.send(now, group, content, Some(&key)));
            mesh.run_for(ms(100));
        }
    };
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([0..3, 3..4]);
    send_all(&mut mesh);
    mesh.restart(0, NodeFault::Restore);
    mesh.partition([[0, 3], [1, 2]]);
    crate::pass_over(&mut mesh, 0, group, &[1, 2]);
    send_all(&mut mesh);
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!([1, 2, 3].map(|it| mesh.inbox(it, group).len()), [200; 3]);
}

#[test]
fn a_retry_after_a_day_is_shown_once_although_its_holders_were_passed_over() {
    let (mut mesh, group, id) = restored_without_the_holders();
    crate::pass_over(&mut mesh, 0, group, &[1, 2]);
    mesh.run_for(secs(25 * 3600));
    assert_eq!(send_once(&mut mesh, group, "two boats"), id);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(120));
    assert!((1..4).all(|it| mesh.inbox(it, group).len() < 2), "it is shown twice");
}

#[test]
fn a_retry_that_was_sealed_twice_ends_with_the_same_clocks_everywhere() {
    let (mut mesh, group, id) = restored_without_the_holders();
    mesh.send(0, group, "between");
    assert_eq!(send_once(&mut mesh, group, "two boats"), id);
    let id = id.unwrap();
    crate::pass_over(&mut mesh, 0, group, &[1, 2]);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(3, group).len() == 2);
    mesh.heal();
    mesh.run_for(secs(60));
    let clocks = [0, 1, 2, 3].map(|node| {
        mesh.events(node, group).iter().rev().find_map(|what| match what {
            tidewater_core::api::Happening::Dated(it) => (it.id == id).then_some(it.clock),
            what => what.message().filter(|it| it.id == id).map(|it| it.clock),
        })
    });
    assert_eq!(clocks, [clocks[1]; 4]);
}
