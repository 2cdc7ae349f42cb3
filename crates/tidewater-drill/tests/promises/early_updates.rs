//! Joins, removals and choices that are asked for just after a start, when the disk may be behind.

use tidewater_core::{
    GroupId, UpdateId,
    api::{Happening, Refusal, UpdateState},
    ledger::settings::Setting,
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{secs, settled};

/// Node 0 is about to start on a disk by which node 3 is out, or was never in. It has a seat.
fn starts_unaware_of_a_seat(was_in: bool, fault: NodeFault) -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, if was_in { 4 } else { 3 });
    if was_in {
        mesh.remove(1, group, 3);
    }
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(0, NodeFault::Kill);
    mesh.add(1, group, 3);
    mesh.run_for(secs(10));
    mesh.restart(0, fault);
    (mesh, group)
}

#[test]
fn a_removal_is_not_called_already_done_from_a_disk_that_is_behind() {
    for fault in [NodeFault::Kill, NodeFault::Restore] {
        let (mut mesh, group) = starts_unaware_of_a_seat(true, fault);
        let removal = mesh.remove(0, group, 3);
        mesh.run_for(secs(10));
        assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
        mesh.converge(group, 0..3);
    }
}

#[test]
fn a_lost_device_is_put_out_of_a_group_that_it_joined_while_the_node_was_off() {
    for was_in in [false, true] {
        let (mut mesh, group) = starts_unaware_of_a_seat(was_in, NodeFault::Kill);
        let lost = mesh.person(3);
        mesh.command(0, |node, now| node.remove_if_member(now, group, lost));
        mesh.send(0, group, "not for the thief");
        mesh.run_for(secs(10));
        mesh.converge(group, 0..3);
        assert!(mesh.inbox(3, group).is_empty());
    }
}

#[test]
fn a_lost_device_is_told_nothing_of_a_group_that_it_was_never_in() {
    let (mut mesh, group) = settled(4, 3);
    mesh.create_group([0, 3]);
    mesh.restart(0, NodeFault::Kill);
    let lost = mesh.person(3);
    let removal = mesh.command(0, |node, now| node.remove_if_member(now, group, lost)).unwrap();
    mesh.run_for(secs(10));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Refused(Refusal::AlreadyDone));
    assert!(mesh.group(3, group).is_none());
    assert_eq!(mesh.command(0, |node, now| node.remove_if_member(now, group, lost)), None);
}

/// Node 0 is put back to before node 3's removal, and invites it at once.
fn invites_unaware_of_a_removal_by(remover: NodeIndex) -> (Script, GroupId, UpdateId) {
    let (mut mesh, group) = settled(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.remove(remover, group, 3);
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Restore);
    let join = mesh.add(0, group, 3);
    (mesh, group, join)
}

#[test]
fn an_invitation_is_not_called_already_done_from_a_disk_that_is_behind() {
    let (mut mesh, group, join) = invites_unaware_of_a_removal_by(0);
    mesh.run_for(secs(10));
    assert_eq!(mesh.update(0, group, join), UpdateState::Applied);
    mesh.converge(group, 0..4);
}

#[test]
fn an_invitation_that_waits_does_not_undo_a_later_leave() {
    let (mut mesh, group) = settled(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(2, NodeFault::Kill);
    mesh.restart(0, NodeFault::Restore);
    mesh.add(0, group, 3);
    mesh.run_for(secs(5));
    mesh.remove(3, group, 3);
    mesh.run_for(secs(5));
    mesh.inflict(2, NodeFault::Start);
    mesh.run_for(secs(20));
    mesh.converge(group, 0..3);
}

/// Node 0 has never called its invitation anything but pending, and asks about its guest.
#[track_caller]
fn check_waits_for_a_tap(mesh: &Script, group: GroupId, join: UpdateId) {
    let word = |it| match it {
        Happening::Update(it) if it.id == join => Some(it.state),
        _ => None,
    };
    assert!(
        mesh.events(0, group).into_iter().filter_map(word).all(|it| it == UpdateState::Pending)
    );
    assert_eq!(mesh.group(0, group).unwrap().waiting_singly, [mesh.person(3)]);
    assert!(
        mesh.events(0, group).contains(&Happening::Asked) && !mesh.roster(1, group).contains(3)
    );
}

#[track_caller]
fn check_is_applied_at_a_tap(mut mesh: Script, group: GroupId, join: UpdateId) {
    check_waits_for_a_tap(&mesh, group, join);
    mesh.restart(0, NodeFault::Kill);
    mesh.run_for(secs(5));
    crate::let_in_all(&mut mesh, 0, group);
    mesh.converge(group, 0..4);
    assert_eq!(mesh.update(0, group, join), UpdateState::Applied);
    assert_eq!(mesh.group(0, group).unwrap().waiting_singly, []);
}

#[test]
fn an_early_invitation_of_someone_who_has_been_removed_or_has_left_meanwhile_waits_for_a_tap() {
    for remover in [1, 3] {
        let (mut mesh, group, join) = invites_unaware_of_a_removal_by(remover);
        mesh.run_for(secs(10));
        check_is_applied_at_a_tap(mesh, group, join);
    }
}

#[test]
fn a_guest_who_came_and_left_while_their_inviter_was_off_gets_a_seat_at_a_tap() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Kill);
    mesh.add(1, group, 3);
    mesh.run_for(secs(10));
    mesh.remove(3, group, 3);
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Start);
    let join = mesh.add(0, group, 3);
    mesh.run_for(secs(20));
    check_is_applied_at_a_tap(mesh, group, join);
}

#[test]
fn an_invitation_waits_for_no_tap_once_its_user_has_said_no_or_another_has_let_the_guest_in() {
    for is_let_in in [false, true] {
        let (mut mesh, group, join) = invites_unaware_of_a_removal_by(1);
        mesh.run_for(secs(10));
        _ = if is_let_in { mesh.add(2, group, 3) } else { mesh.remove(0, group, 3) };
        mesh.run_for(secs(10));
        let reason = if is_let_in { Refusal::AlreadyDone } else { Refusal::Superseded };
        assert_eq!(mesh.update(0, group, join), UpdateState::Refused(reason));
        assert_eq!(mesh.group(0, group).unwrap().waiting_singly, []);
        assert_eq!(mesh.roster(0, group).contains(3), is_let_in);
    }
}

/// Node 0 is put back to before node 3 was ever in. It has removed them since, and invites them at once.
fn invites_whom_it_had_let_in_and_removed() -> (Script, GroupId, UpdateId) {
    let (mut mesh, group) = settled(4, 3);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.add(1, group, 3);
    mesh.converge(group, 0..4);
    mesh.remove(0, group, 3);
    mesh.converge(group, 0..3);
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Restore);
    let join = mesh.add(0, group, 3);
    (mesh, group, join)
}

#[test]
fn a_guest_gets_a_seat_whom_only_the_inviters_lost_life_had_removed() {
    for split_s in [0, 60] {
        let (mut mesh, group, join) = invites_whom_it_had_let_in_and_removed();
        mesh.run_for(secs(split_s));
        mesh.heal();
        mesh.run_for(secs(20));
        assert_eq!(mesh.update(0, group, join), UpdateState::Applied);
        mesh.converge(group, 0..4);
    }
}

#[test]
fn a_guest_gets_no_seat_whom_their_inviter_has_removed_again() {
    for split_s in [0, 60] {
        let (mut mesh, group, _) = invites_whom_it_had_let_in_and_removed();
        mesh.run_for(secs(split_s));
        mesh.remove(0, group, 3);
        mesh.heal();
        mesh.run_for(secs(20));
        mesh.converge(group, 0..3);
    }
}

#[test]
fn an_early_invitation_does_not_undo_a_later_removal_that_has_not_seen_it() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Kill);
    mesh.add(1, group, 3);
    mesh.run_for(secs(10));
    mesh.inflict(0, NodeFault::Start);
    mesh.add(0, group, 3);
    mesh.remove(1, group, 3);
    mesh.run_for(secs(20));
    mesh.converge(group, 0..3);
}

#[test]
fn an_early_invitation_does_not_undo_a_removal_that_has_seen_it() {
    for remover in [0, 1] {
        let (mut mesh, group) = settled(4, 3);
        mesh.inflict(2, NodeFault::Pause);
        mesh.restart(0, NodeFault::Kill);
        mesh.add(0, group, 3);
        let guest = mesh.person(3);
        let lists =
            |it: &Script| it.group(remover, group).unwrap().members.iter().any(|it| it.id == guest);
        mesh.wait_for(secs(10), lists);
        mesh.remove(remover, group, 3);
        mesh.run_for(secs(10));
        mesh.inflict(2, NodeFault::Resume);
        mesh.run_for(secs(10));
        mesh.converge(group, 0..3);
    }
}

/// Node 1 loses its disk, and gives up its seat in reach only of a member who has never heard of its
/// guests. Says who is left.
fn leaves_after(fault: NodeFault, declines: bool) -> NodeSet {
    leaves_in_a_split(fault, declines, 60)
}

fn heals_after_a_leave(fault: NodeFault, declines: bool, split_s: u64) -> (Script, GroupId) {
    let (mut mesh, group) = settled(5, 3);
    mesh.run_for(secs(1));
    mesh.inflict(1, NodeFault::Backup);
    mesh.partition([NodeSet::from([0, 1, 3, 4]), [2].into()]);
    mesh.add(1, group, 3);
    mesh.run_for(secs(10));
    mesh.add(3, group, 4);
    mesh.run_for(secs(10));
    mesh.partition([0..1, 1..2, 2..3, 3..5]);
    mesh.restart(1, fault);
    let early = mesh.group(1, group).is_some().then(|| mesh.remove(1, group, 1));
    mesh.run_for(secs(30));
    mesh.partition([NodeSet::from([1, 2]), [0, 3, 4].into()]);
    mesh.wait_for(secs(300), |mesh| mesh.group(1, group).is_some());
    if declines {
        mesh.command(1, |node, now| node.delete(now, group));
    }
    let leave = early.or_else(|| (!declines).then(|| mesh.remove(1, group, 1)));
    mesh.run_for(secs(split_s));
    mesh.heal();
    mesh.run_for(secs(30));
    assert!(leave.is_none_or(|it| mesh.update(1, group, it) == UpdateState::Applied));
    (mesh, group)
}

fn leaves_in_a_split(fault: NodeFault, declines: bool, split_s: u64) -> NodeSet {
    let (mut mesh, group) = heals_after_a_leave(fault, declines, split_s);
    if split_s > 3600 {
        crate::let_in_waiting(&mut mesh, 0, group, &[3, 4]);
    }
    let left = mesh.roster(0, group);
    mesh.converge(group, left.clone());
    left
}

#[test]
#[should_panic(expected = "its guests are out")]
fn known_issue_declining_in_a_split_of_over_an_hour_puts_out_no_guest() {
    let (mesh, group) = heals_after_a_leave(NodeFault::Wipe, true, 4000);
    assert_eq!(mesh.roster(0, group), [0, 2, 3, 4].into(), "its guests are out");
}

#[test]
fn a_leave_from_an_old_disk_puts_out_none_of_its_guests() {
    assert_eq!(leaves_after(NodeFault::Restore, false), [0, 2, 3, 4].into());
}

#[test]
fn a_leave_from_an_empty_disk_puts_out_none_of_its_guests() {
    assert_eq!(leaves_after(NodeFault::Wipe, false), [0, 2, 3, 4].into());
}

#[test]
fn declining_a_group_on_an_empty_disk_puts_out_none_of_its_guests() {
    assert_eq!(leaves_after(NodeFault::Wipe, true), [0, 2, 3, 4].into(), "its guests are out");
}

#[test]
fn declining_puts_out_no_guest_in_a_split_that_outlasts_the_keeping_of_a_deleted_group() {
    assert_eq!(leaves_in_a_split(NodeFault::Wipe, true, 3000), [0, 2, 3, 4].into());
}

#[test]
fn the_guests_of_someone_who_declines_in_a_split_of_over_an_hour_wait_for_one_tap() {
    let left = leaves_in_a_split(NodeFault::Wipe, true, 4000);
    assert_eq!(left, [0, 2, 3, 4].into(), "its guests are out");
}

#[test]
fn a_declined_group_is_left_though_a_member_is_gone_and_at_once_if_the_seat_is_new() {
    for is_old in [true, false] {
        let (mut mesh, group) = settled(4, if is_old { 4 } else { 3 });
        let other = mesh.create_group([2, 3]);
        mesh.converge(other, 2..4);
        mesh.inflict(1, NodeFault::Destroy);
        mesh.restart(3, NodeFault::Wipe);
        mesh.wait_for(secs(300), |mesh| mesh.group(3, other).is_some());
        if !is_old {
            mesh.add(0, group, 3);
        }
        mesh.wait_for(secs(300), |mesh| mesh.group(3, group).is_some());
        assert!(mesh.group(3, group).unwrap().is_in_doubt);
        mesh.command(3, |node, now| node.delete(now, group));
        mesh.run_for(secs(if is_old { 3630 } else { 20 }));
        assert_eq!(mesh.roster(0, group), (0..3).into());
    }
}

#[test]
fn what_a_user_asks_for_just_after_a_start_is_done_in_that_order() {
    let (mut mesh, group) = settled(4, 4);
    mesh.restart(0, NodeFault::Kill);
    let (removal, join) = (mesh.remove(0, group, 3), mesh.add(0, group, 3));
    mesh.run_for(secs(10));
    assert_eq!([removal, join].map(|it| mesh.update(0, group, it)), [UpdateState::Applied; 2]);
    mesh.converge(group, 0..4);

    mesh.restart(0, NodeFault::Kill);
    let (join, removal) = (mesh.add(0, group, 3), mesh.remove(0, group, 3));
    mesh.run_for(secs(10));
    assert_eq!(mesh.update(0, group, join), UpdateState::Refused(Refusal::Superseded));
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    mesh.converge(group, 0..3);
}

#[test]
fn an_invitation_that_waits_in_a_backup_does_not_undo_a_later_removal() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(2, NodeFault::Pause);
    mesh.restart(0, NodeFault::Kill);
    mesh.add(0, group, 3);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.inflict(2, NodeFault::Resume);
    mesh.run_for(secs(10));
    mesh.remove(0, group, 3);
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Restore);
    mesh.run_for(secs(20));
    mesh.converge(group, 0..3);
}

#[test]
fn an_invitation_that_waits_outlasts_a_plain_restart() {
    for is_restored in [false, true] {
        let (mut mesh, group) = settled(4, 4);
        mesh.run_for(secs(1));
        if is_restored {
            mesh.inflict(0, NodeFault::Backup);
            mesh.remove(0, group, 3);
            mesh.run_for(secs(5));
        }
        mesh.partition([0..1, 1..4]);
        mesh.restart(0, if is_restored { NodeFault::Restore } else { NodeFault::Kill });
        if !is_restored {
            mesh.remove(0, group, 3);
        }
        let join = mesh.add(0, group, 3);
        mesh.run_for(secs(1));
        mesh.heal();
        mesh.restart(0, NodeFault::Kill);
        mesh.run_for(secs(20));
        assert_eq!(mesh.update(0, group, join), UpdateState::Applied);
        mesh.converge(group, 0..4);
    }
}

fn choose(mesh: &mut Script, by: NodeIndex, group: GroupId, (name, keep_s, admins): Chosen) {
    let admins = Vec::from_iter((0..admins).map(|it| mesh.person(it)));
    mesh.command(by, |node, now| {
        node.rename(now, group, name)?;
        node.set(now, group, Setting::Keep(keep_s))?;
        node.choose_admins(now, group, &admins)
    });
}

/// A name, a time to keep messages, and how many of the first nodes are admins.
type Chosen = (&'static str, Option<u32>, NodeIndex);
const OLD: Chosen = ("old", Some(60), 3);
const NEW: Chosen = ("new", None, 2);

fn all_have(mesh: &Script, group: GroupId, (name, keep_s, admins): Chosen) -> bool {
    let mut views = (0..4).map(|node| mesh.group(node, group).unwrap());
    views.all(|it| {
        (&*it.name, it.keep_s, it.authority.admins.len()) == (name, keep_s, admins as usize)
    })
}

/// Node 0 is put back to before it chose, and chooses anew while it is cut off.
fn chooses_on_an_old_disk() -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 4);
    choose(&mut mesh, 0, group, ("first", Some(3600), 4));
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    (0..2).for_each(|_| choose(&mut mesh, 0, group, OLD));
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Restore);
    choose(&mut mesh, 0, group, NEW);
    mesh.run_for(secs(30));
    (mesh, group)
}

#[test]
fn what_is_chosen_after_a_restore_is_not_beaten_by_what_was_chosen_before() {
    for restarts in [false, true] {
        let (mut mesh, group) = chooses_on_an_old_disk();
        if restarts {
            mesh.restart(0, NodeFault::Kill);
        }
        mesh.heal();
        mesh.run_for(secs(20));
        assert!(all_have(&mesh, group, NEW));
    }
}

#[test]
fn a_choice_after_a_restore_does_not_undo_what_is_chosen_in_knowledge_of_it() {
    let (mut mesh, group) = chooses_on_an_old_disk();
    mesh.inflict(0, NodeFault::Backup);
    // Node 0 goes on listening for this one.
    mesh.partition([0..3, 3..4]);
    mesh.run_for(secs(30));
    let last = ("last", Some(7200), 3);
    choose(&mut mesh, 1, group, last);
    mesh.run_for(secs(10));
    mesh.heal();
    mesh.run_for(secs(20));
    assert!(all_have(&mesh, group, last));
    mesh.restart(0, NodeFault::Restore);
    mesh.run_for(secs(20));
    assert!(all_have(&mesh, group, last), "nor does it from a backup");
}

#[test]
fn a_choice_after_a_restore_does_not_undo_another_members_later_one() {
    for fault in [NodeFault::Kill, NodeFault::Restore] {
        let (mut mesh, group) = settled(4, 4);
        choose(&mut mesh, 0, group, ("first", Some(3600), 4));
        mesh.run_for(secs(5));
        mesh.inflict(0, NodeFault::Backup);
        mesh.partition([0..1, 1..4]);
        mesh.restart(0, fault);
        choose(&mut mesh, 0, group, OLD);
        mesh.run_for(secs(20));
        (0..2).for_each(|_| choose(&mut mesh, 1, group, NEW));
        mesh.heal();
        mesh.run_for(secs(20));
        assert!(all_have(&mesh, group, NEW));
    }
}

/// The same, where it had seen the choices of node 1.
fn chooses_on_a_disk_that_lacks_anothers_choice() -> tidewater_core::api::Group {
    let (mut mesh, group) = settled(4, 4);
    choose(&mut mesh, 0, group, ("first", Some(3600), 4));
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    (0..2).for_each(|_| choose(&mut mesh, 1, group, OLD));
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Restore);
    choose(&mut mesh, 0, group, NEW);
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(20));
    mesh.group(2, group).unwrap()
}

#[test]
fn a_longer_time_to_keep_after_a_restore_is_not_beaten_by_another_members_earlier_choice() {
    assert_eq!(chooses_on_a_disk_that_lacks_anothers_choice().keep_s, None);
}

#[test]
fn a_name_that_is_chosen_after_a_restore_is_not_beaten_by_another_members_earlier_one() {
    assert_eq!(
        chooses_on_a_disk_that_lacks_anothers_choice().name,
        "new",
        "the earlier name holds"
    );
}

#[test]
fn a_message_that_is_written_on_an_old_disk_expires_as_was_chosen_since() {
    let (mut mesh, group) = settled(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    choose(&mut mesh, 0, group, OLD);
    mesh.run_for(secs(5));
    mesh.restart(0, NodeFault::Restore);
    mesh.send(0, group, "the address");
    mesh.run_for(secs(600));
    assert_eq!(mesh.inbox(1, group), [""; 0], "it is kept for good");
}

#[test]
fn a_removal_and_then_an_invitation_leave_someone_in_whom_a_lost_life_had_removed() {
    let (mut mesh, group) = settled(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    mesh.remove(0, group, 3);
    mesh.run_for(secs(5));
    mesh.inflict(2, NodeFault::Kill);
    mesh.restart(0, NodeFault::Restore);
    mesh.remove(0, group, 3);
    let join = mesh.add(0, group, 3);
    mesh.run_for(secs(60));
    assert_eq!(mesh.update(0, group, join), UpdateState::Applied);
    mesh.inflict(2, NodeFault::Start);
    mesh.converge(group, 0..4);
}

#[test]
fn another_members_later_choice_stands_even_if_this_node_had_once_chosen_the_same() {
    let (mut mesh, group) = settled(4, 4);
    choose(&mut mesh, 0, group, NEW);
    choose(&mut mesh, 0, group, ("first", Some(3600), 4));
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Kill);
    choose(&mut mesh, 0, group, OLD);
    mesh.run_for(secs(20));
    (0..2).for_each(|_| choose(&mut mesh, 1, group, NEW));
    mesh.heal();
    mesh.run_for(secs(20));
    assert!(all_have(&mesh, group, NEW));
}

#[test]
fn or_if_that_is_what_its_lost_life_had_chosen() {
    let (mut mesh, group) = settled(4, 4);
    choose(&mut mesh, 0, group, ("first", Some(3600), 4));
    mesh.run_for(secs(5));
    mesh.inflict(0, NodeFault::Backup);
    let last = ("last", None, 4);
    (0..2).for_each(|_| choose(&mut mesh, 0, group, last));
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..4]);
    mesh.restart(0, NodeFault::Restore);
    choose(&mut mesh, 0, group, ("old", Some(60), 4));
    mesh.run_for(secs(20));
    [("between", Some(7200), 4), last].into_iter().for_each(|it| choose(&mut mesh, 1, group, it));
    mesh.heal();
    mesh.run_for(secs(20));
    assert!(all_have(&mesh, group, last));
}

#[test]
fn a_longer_time_to_keep_holds_too_if_the_last_answer_ends_the_doubt() {
    let (mut mesh, group) = settled(2, 2);
    mesh.run_for(secs(1));
    mesh.inflict(0, NodeFault::Backup);
    for keep_s in [600, 60] {
        mesh.command(1, |node, now| node.set(now, group, Setting::Keep(Some(keep_s))));
    }
    mesh.run_for(secs(5));
    mesh.partition([0..1, 1..2]);
    mesh.restart(0, NodeFault::Restore);
    mesh.command(0, |node, now| node.set(now, group, Setting::Keep(Some(86_400))));
    mesh.run_for(secs(30));
    mesh.heal();
    mesh.run_for(secs(20));
    assert_eq!(mesh.group(1, group).unwrap().keep_s, Some(86_400));
}

#[test]
fn what_is_asked_for_in_a_seat_that_the_disk_does_not_know_of_outlasts_a_further_restart() {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(0, NodeFault::Kill);
    mesh.remove(1, group, 0);
    mesh.run_for(secs(5));
    mesh.add(1, group, 0);
    mesh.partition([0..1, 1..4]);
    mesh.inflict(0, NodeFault::Start);
    let removal = mesh.remove(0, group, 3);
    for text in ["first", "second"] {
        mesh.send(0, group, text);
        mesh.run_for(secs(2));
        mesh.restart(0, NodeFault::Kill);
    }
    mesh.heal();
    mesh.run_for(secs(30));
    assert_eq!(mesh.inbox(1, group), ["first", "second"]);
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    assert_eq!(mesh.inbox(3, group), [""; 0]);
}

/// Node 0 goes on listening for node 1, who has let node 3 in and removed it.
#[test]
fn an_invitation_that_was_applied_while_its_node_listened_does_not_go_back_to_wait_for_a_tap() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(0, NodeFault::Backup);
    mesh.partition([NodeSet::from([0, 2, 3]), NodeSet::from([1])]);
    mesh.add(1, group, 3);
    mesh.remove(1, group, 3);
    mesh.restart(0, NodeFault::Restore);
    let join = mesh.add(0, group, 3);
    mesh.wait_for(secs(60), |mesh| mesh.update(0, group, join) == UpdateState::Applied);
    mesh.heal();
    mesh.run_for(secs(30));
    mesh.converge(group, 0..3);
    assert_eq!(mesh.update(0, group, join), UpdateState::Applied);
}
