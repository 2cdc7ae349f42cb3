//! Messages that are owed to people who have left, or are held by them.

use tidewater_core::{
    GroupId,
    api::{DeliveryState, Happening, Shortage},
    forensics,
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    expiry::{GONE_S, expiring, keep},
    has, held, ms, numbered, quick_link, save, secs, settled, settled_on,
};

#[test]
fn a_node_that_has_declined_a_group_is_not_counted_as_a_holder() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(3, NodeFault::Kill);
    mesh.partition([0..1, 1..2, 2..3]);
    (1..3).for_each(|node| mesh.command(node, |node, now| node.delete(now, group)));
    let id = mesh.send(0, group, "evacuate");
    mesh.run_for(secs(1));
    mesh.heal();
    mesh.run_for(secs(60));
    let copies = (0..3).filter(|&node| held(&mesh, node, group) > 0).count();
    let state = mesh.delivery(0, group, id).state;
    assert!(state != DeliveryState::Saved || copies == 3, "{state:?}, and on {copies} disk");
}

fn leave_while_a_reader_is_away(deletes: bool) {
    let (mut mesh, group) = settled(5, 4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "handover notes");
    mesh.add(0, group, 4);
    mesh.run_for(secs(10));
    for node in 0..3 {
        mesh.remove(node, group, node);
        mesh.run_for(secs(10));
        if deletes {
            mesh.command(node, |node, now| node.delete(now, group));
        }
    }
    mesh.run_for(secs(10));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(3600));
    assert_eq!(mesh.inbox(3, group), ["handover notes"], "no disk has failed");
}

#[test]
fn holders_who_leave_and_delete_do_not_destroy_what_a_member_is_still_owed() {
    leave_while_a_reader_is_away(true);
}

#[test]
fn leavers_destroy_nothing_on_the_word_of_a_reader_who_has_yet_to_sync_it() {
    let (mut mesh, group) = settled_on(Script::start_on_slow_disks(5, secs(2)), 4);
    mesh.partition([vec![0, 1, 2, 4], vec![3]].map(NodeSet::from_iter));
    mesh.send(0, group, "handover notes");
    mesh.add(0, group, 4);
    mesh.run_for(secs(60));
    for node in 0..3 {
        mesh.remove(node, group, node);
        mesh.run_for(secs(30));
        mesh.command(node, |node, now| node.delete(now, group));
    }
    mesh.heal();
    // It loses power just before the message would be on its disk.
    mesh.wait_for(secs(120), |mesh| held(mesh, 3, group) > 0);
    mesh.run_for(ms(1900));
    mesh.inflict(3, NodeFault::PowerLoss);
    mesh.run_for(secs(600));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(600));
    assert_eq!(mesh.inbox(3, group), ["handover notes"], "no disk has failed");
}

#[test]
fn leavers_destroy_nothing_that_is_owed_to_a_reader_who_has_yet_to_hear_that_they_have_left() {
    let (mut mesh, group) = settled(3, 2);
    mesh.run_for(secs(5));
    mesh.set_sync_time(1, secs(3600).as_micros() as u64);
    mesh.send(0, group, "handover notes");
    mesh.wait_for(secs(10), |mesh| held(mesh, 1, group) > 0);
    mesh.partition([vec![0, 2], vec![1]].map(NodeSet::from_iter));
    mesh.add(0, group, 2);
    mesh.run_for(secs(10));
    mesh.remove(0, group, 0);
    mesh.run_for(secs(10));
    mesh.command(0, |node, now| node.delete(now, group));
    mesh.run_for(secs(900));
    mesh.partition([0..2, 2..3]);
    mesh.run_for(secs(900));
    mesh.inflict(1, NodeFault::PowerLoss);
    mesh.set_sync_time(1, 1);
    mesh.run_for(secs(600));
    mesh.heal();
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(600));
    assert_eq!(mesh.inbox(1, group), ["handover notes"], "no disk has failed");
}

#[test]
fn holders_who_only_leave_hand_it_on() {
    leave_while_a_reader_is_away(false);
}

/// Each has been out before, and was then seen to hold the same as the others.
#[test]
fn holders_who_leave_apart_do_not_rely_on_what_they_knew_of_each_other_in_earlier_seats() {
    let (mut mesh, group) = settled(5, 4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "handover notes");
    mesh.add(0, group, 4);
    mesh.run_for(secs(10));
    for node in 0..3 {
        mesh.remove(4, group, node);
        mesh.run_for(secs(5));
        mesh.add(4, group, node);
        mesh.run_for(secs(10));
    }
    mesh.partition((0..5).map(|node| [node]));
    (0..3).for_each(|node| leave_and_delete(&mut mesh, node, group));
    mesh.run_for(secs(1500));
    mesh.heal();
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(1500), |mesh| mesh.inbox(3, group) == ["handover notes"]);
    see_the_last_reader_out(&mut mesh, group);
    mesh.wait_for(secs(1500), |mesh| (0..3).all(|node| is_erased(mesh, node, group)));
}

/// They meet for a moment on a bad link, so that a hello may come and the leave behind it not.
#[test]
fn holders_who_have_all_left_do_not_rely_on_each_other_after_a_mere_hello() {
    let is_erased_early = |&seed: &u64| {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 5, quick_link()), 4);
        mesh.inflict(3, NodeFault::Kill);
        save(&mut mesh, 0, group, "handover notes");
        mesh.add(0, group, 4);
        mesh.run_for(secs(10));
        mesh.partition((0..5).map(|node| [node]));
        (0..3).for_each(|node| leave_and_delete(&mut mesh, node, group));
        mesh.run_for(secs(5 + seed % 3 * 20));
        mesh.set_link(LinkKeys { loss: Some(0.3), ..quick_link() });
        mesh.heal();
        mesh.run_for(ms(200 + seed * 15));
        mesh.partition((0..5).map(|node| [node]));
        mesh.run_for(secs(800));
        (0..3).any(|node| held(&mesh, node, group) == 0)
    };
    assert_eq!(Vec::from_iter((0..60).filter(is_erased_early)), [0; 0]);
}

fn leave_and_delete(mesh: &mut Script, node: NodeIndex, group: GroupId) {
    mesh.remove(node, group, node);
    mesh.command(node, |node, now| node.delete(now, group));
}

/// Node 3 has the message, and the leavers keep theirs until it has deleted the group too.
fn see_the_last_reader_out(mesh: &mut Script, group: GroupId) {
    mesh.run_for(secs(700));
    mesh.remove(3, group, 3);
    mesh.run_for(secs(700));
    assert!((0..3).all(|node| held(mesh, node, group) > 0), "a copy has been erased");
    mesh.command(3, |node, now| node.delete(now, group));
}

fn is_erased(mesh: &Script, node: NodeIndex, group: GroupId) -> bool {
    mesh.events(node, group) == [Happening::Deleted]
}

#[test]
fn a_deleted_group_is_kept_for_a_removed_reader_too_and_erased_once_that_has_deleted_it() {
    let (mut mesh, group) = settled(5, 4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "handover notes");
    mesh.remove(0, group, 3);
    mesh.add(0, group, 4);
    mesh.run_for(secs(10));
    (0..3).for_each(|node| _ = mesh.remove(node, group, node));
    mesh.run_for(secs(10));
    (0..3).for_each(|node| mesh.command(node, |node, now| node.delete(now, group)));
    mesh.run_for(secs(1200));
    mesh.restart(0, NodeFault::PowerLoss);
    assert!((0..3).all(|node| mesh.group(node, group).is_none()));

    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(1200));
    assert_eq!(mesh.inbox(3, group), ["handover notes"]);
    assert!((0..3).all(|node| held(&mesh, node, group) == 1), "a copy has been erased");
    mesh.command(3, |node, now| node.delete(now, group));
    mesh.wait_for(secs(60), |mesh| (0..4).all(|node| is_erased(mesh, node, group)));
}

/// Each of the stranger's groups has a message for a member who never comes.
#[test]
fn declined_requests_that_are_kept_for_someone_give_way_to_a_new_one() {
    let mut mesh = Script::start(4);
    mesh.inflict(2, NodeFault::Kill);
    for _ in 0..200 {
        let group = mesh.command(0, |node, now| node.create_group(now, "Sandbags"));
        [2, 1].into_iter().for_each(|guest| _ = mesh.add(0, group, guest));
        mesh.send(0, group, "buy them here");
        mesh.wait_for(secs(60), |mesh| held(mesh, 1, group) == 1);
        mesh.command(1, |node, now| node.delete(now, group));
    }
    mesh.inflict(0, NodeFault::Destroy);
    mesh.run_for(secs(10));
    let wanted = mesh.command(3, |node, now| node.create_group(now, "Clinic"));
    mesh.add(3, wanted, 1);
    mesh.wait_for(secs(120), |mesh| mesh.group(1, wanted).is_some());
}

#[test]
fn a_declined_request_that_is_needed_is_kept_though_the_disk_is_short() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "evacuate");
    mesh.inflict(0, NodeFault::Kill);
    for node in 1..3 {
        mesh.call(node, |node, _| node.set_spare_bytes(1 << 20));
        mesh.command(node, |node, now| node.delete(now, group));
    }
    mesh.run_for(secs(700));
    let copies = (1..3).filter(|&node| held(&mesh, node, group) == 1).count();
    assert!(copies == 2, "{copies} holders are left, and no disk has failed");
}

/// Node 1 has put away the last copy of a message for node 3, which is off.
fn put_away_the_last_copy() -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "evacuate");
    [0, 2].into_iter().for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.call(1, |node, _| node.set_spare_bytes(1 << 20));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.wait_for(secs(1500), |mesh| is_put_away(mesh, 1));
    (mesh, group)
}

fn is_put_away(mesh: &Script, node: NodeIndex) -> bool {
    forensics::put_away(mesh.disk(node)) > 0
}

#[test]
fn a_request_that_is_put_away_outlasts_a_restart_and_hands_its_messages_on() {
    let (mut mesh, group) = put_away_the_last_copy();
    mesh.run_for(secs(1));
    mesh.restart(1, NodeFault::PowerLoss);
    assert!(is_put_away(&mesh, 1));
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(3, group) == ["evacuate"]);
    assert!(mesh.group(1, group).is_none());
}

/// Each comes just after it has been loaded, or put away again.
#[test]
fn a_request_that_is_put_away_outlasts_power_cuts_and_a_restore() {
    let (mut mesh, group) = put_away_the_last_copy();
    for cut in 0..12 {
        mesh.restart(1, if cut == 6 { NodeFault::Restore } else { NodeFault::PowerLoss });
        mesh.call(1, |node, _| node.set_spare_bytes(1 << 20));
        let was_put_away = is_put_away(&mesh, 1);
        mesh.wait_for(secs(700), |mesh| is_put_away(mesh, 1) != was_put_away);
        mesh.run_for(ms(cut * cut));
        mesh.inflict(1, NodeFault::Backup);
    }
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(900), |mesh| mesh.inbox(3, group) == ["evacuate"]);
}

#[test]
fn a_new_invitation_brings_back_a_request_that_was_put_away() {
    let (mut mesh, group) = put_away_the_last_copy();
    mesh.inflict(3, NodeFault::Start);
    let has_left = |mesh: &Script| mesh.group(3, group).unwrap().members.len() == 3;
    mesh.wait_for(secs(60), has_left);
    mesh.wait_for(secs(1500), |mesh| is_put_away(mesh, 1));
    mesh.call(1, |node, _| node.set_spare_bytes(u64::MAX));
    mesh.add(3, group, 1);
    mesh.wait_for(secs(60), |mesh| mesh.group(1, group).is_some());
    mesh.send(1, group, "back");
    mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group) == ["evacuate", "back"]);
}

/// The stranger's group has a member who never comes, so all that it is let write stays for good.
#[test]
fn declined_requests_keep_no_more_than_a_share_of_the_disk_and_the_next_waits_for_a_tap() {
    const SPARE: u64 = 260 << 20;
    let mut mesh = Script::start_with(1, 4, quick_link());
    mesh.inflict(2, NodeFault::Kill);
    mesh.call(1, |node, _| node.set_spare_bytes(SPARE));
    let spam = mesh.command(0, |node, now| node.create_group(now, "Sandbags"));
    [2, 1].into_iter().for_each(|guest| _ = mesh.add(0, spam, guest));
    mesh.run_for(secs(10));
    for count in 0..2200 {
        mesh.send(0, spam, &numbered(count, 16_000));
        mesh.run_for(ms(500));
    }
    let kept = held(&mesh, 1, spam) as u64;
    assert!((SPARE / 16..=SPARE / 8).contains(&(kept * 16_000)), "{kept} messages");
    mesh.inflict(0, NodeFault::Destroy);
    mesh.command(1, |node, now| node.delete(now, spam));
    mesh.run_for(secs(700));
    mesh.restart(1, NodeFault::PowerLoss);
    // A restart forgets less than a step of the count.
    mesh.call(1, |node, _| node.set_spare_bytes(SPARE - (2 << 20)));

    let wanted = mesh.command(3, |node, now| node.create_group(now, "Clinic"));
    mesh.add(3, wanted, 1);
    mesh.run_for(secs(10));
    mesh.send(3, wanted, "open at six");
    mesh.run_for(secs(10));
    let shortage = mesh.group(1, wanted).unwrap().shortage;
    assert_eq!((held(&mesh, 1, wanted), shortage), (0, Some(Shortage::Requests)));
    mesh.command(1, |node, now| node.accept(now, wanted));
    mesh.wait_for(secs(60), |mesh| mesh.inbox(1, wanted) == ["open at six"]);
}

/// Node 3 is off from before its invitation until after its removal, and after that of `leavers` more.
fn be_away_while_others_leave(leavers: NodeIndex) {
    let (mut mesh, group) = settled_on(Script::start_summarising(4 + leavers, 8), 3);
    mesh.inflict(3, NodeFault::Kill);
    mesh.add(0, group, 3);
    mesh.run_for(secs(5));
    save(&mut mesh, 0, group, "for 3 too");
    mesh.remove(0, group, 3);
    for guest in 4..4 + leavers {
        mesh.add(0, group, guest);
        mesh.run_for(secs(5));
        mesh.remove(0, group, guest);
        mesh.run_for(secs(5));
        mesh.inflict(guest, NodeFault::Kill);
    }
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(3600));
    assert_eq!(mesh.inbox(3, group), ["for 3 too"]);
}

#[test]
fn someone_who_is_still_owed_a_message_is_looked_for_however_many_have_left_since() {
    be_away_while_others_leave(90);
}

#[test]
fn someone_who_is_among_the_last_to_leave_is_looked_for() {
    be_away_while_others_leave(50);
}

/// A message has expired once. Node 3 stays in reach, but has no room for one that is kept so long.
fn delete_while_a_reader_has_no_room(keep_s: Option<u64>) -> (Script, GroupId) {
    let (mut mesh, group) = expiring(4);
    save(&mut mesh, 0, group, "short-lived");
    keep(&mut mesh, 0, group, keep_s);
    mesh.run_for(secs(GONE_S));
    mesh.call(3, |node, _| node.set_spare_bytes(0));
    save(&mut mesh, 0, group, "handover notes");
    mesh.run_for(secs(20));
    for node in 0..3 {
        mesh.remove(node, group, node);
        mesh.run_for(secs(2));
    }
    (0..3).for_each(|node| mesh.command(node, |node, now| node.delete(now, group)));
    mesh.run_for(secs(60));
    (0..3).for_each(|node| mesh.restart(node, NodeFault::Kill));
    mesh.run_for(secs(800));
    assert!(!has(&mesh, 3, group, "handover notes"));
    assert!((0..3).all(|node| held(&mesh, node, group) == 1), "a copy has been erased");
    (mesh, group)
}

fn hand_over_once_there_is_room(keep_s: Option<u64>) {
    let (mut mesh, group) = delete_while_a_reader_has_no_room(keep_s);
    mesh.call(3, |node, _| node.set_spare_bytes(u64::MAX));
    mesh.wait_for(secs(900), |mesh| has(mesh, 3, group, "handover notes"));
    see_the_last_reader_out(&mut mesh, group);
    mesh.wait_for(secs(1500), |mesh| (0..3).all(|node| is_erased(mesh, node, group)));
}

#[test]
fn what_a_reader_lacks_is_not_written_off_with_what_has_expired() {
    hand_over_once_there_is_room(None);
}

#[test]
fn a_deleted_group_is_kept_for_a_reader_who_lacks_what_has_yet_to_expire() {
    hand_over_once_there_is_room(Some(86_400));
}

/// Only nodes 0 and 1 could read "first", and both erase it. Three others keep "second", which follows it.
#[test]
fn nobody_waits_for_a_message_that_they_had_before_they_deleted_the_group() {
    let (mut mesh, group) = settled(5, 2);
    mesh.send(0, group, "first");
    mesh.run_for(secs(5));
    (2..5).for_each(|node| _ = mesh.add(0, group, node));
    mesh.converge(group, 0..5);
    save(&mut mesh, 0, group, "second");
    for text in ["third", "fourth"] {
        for node in 0..2 {
            mesh.remove(node, group, node);
            mesh.run_for(secs(5));
        }
        (0..2).for_each(|node| mesh.command(node, |node, now| node.delete(now, group)));
        mesh.wait_for(secs(1500), |mesh| (0..2).all(|node| held(mesh, node, group) == 0));
        mesh.restart(1, NodeFault::Kill);
        (0..2).for_each(|node| _ = mesh.add(2, group, node));
        mesh.run_for(secs(10));
        save(&mut mesh, 0, group, text);
        mesh.run_for(secs(30));
        assert_eq!(mesh.inbox(1, group), [text]);
    }
}

#[test]
fn a_deleted_group_is_erased_ten_minutes_after_its_holders_were_started_again() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(3, NodeFault::Kill);
    save(&mut mesh, 0, group, "handover notes");
    for node in 0..3 {
        mesh.remove(node, group, node);
        mesh.run_for(secs(2));
    }
    (0..3).for_each(|node| mesh.command(node, |node, now| node.delete(now, group)));
    mesh.run_for(secs(10));
    (0..3).for_each(|node| mesh.restart(node, NodeFault::Kill));
    mesh.run_for(secs(5));
    mesh.inflict(3, NodeFault::Start);
    let waited = mesh.wait_for(secs(630), |mesh| has(mesh, 3, group, "handover notes"));
    leave_and_delete(&mut mesh, 3, group);
    let is_erased = |mesh: &Script| (0..3).all(|it| mesh.events(it, group) == [Happening::Deleted]);
    mesh.wait_for(secs(630) - waited, is_erased);
}
