//! Groups that the user has not asked for, or wants no more.

use tidewater_core::{
    GroupId,
    api::{Content, Error, Happening, Standing},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::Script,
};

use crate::{save, secs, settled, settled_on};

fn is_request(mesh: &Script, node: NodeIndex, group: GroupId) -> bool {
    mesh.group(node, group).unwrap().is_request
}

fn is_erased(mesh: &Script, node: NodeIndex, group: GroupId) -> bool {
    mesh.events(node, group) == [Happening::Deleted]
}

fn invite(mesh: &mut Script, by: NodeIndex, whom: NodeIndex) -> GroupId {
    let group = mesh.command(by, |node, now| node.create_group(now, "Everyone"));
    mesh.add(by, group, whom);
    mesh.run_for(secs(5));
    group
}

#[test]
fn a_strangers_group_is_a_request_until_accepted_and_the_node_takes_part_meanwhile() {
    let (mut mesh, group) = settled(3, 3);
    let message = mesh.send(0, group, "evacuate");
    mesh.command(1, |node, now| node.watch(now, group));
    mesh.run_for(secs(2));
    assert_eq!([0, 1].map(|node| is_request(&mesh, node, group)), [false, true]);
    assert_eq!(mesh.delivery(0, group, message).holders.len(), 2);

    mesh.command(1, |node, now| node.accept(now, group));
    mesh.run_for(secs(5));
    mesh.restart(1, NodeFault::PowerLoss);
    assert!(!is_request(&mesh, 1, group));
}

#[test]
fn only_a_group_that_was_accepted_makes_colleagues_whose_invitations_are_no_requests() {
    let (mut mesh, first) = settled(3, 3);
    let second = invite(&mut mesh, 2, 1);
    assert!(is_request(&mesh, 1, second));
    mesh.command(1, |node, now| node.accept(now, first));
    assert!(!is_request(&mesh, 1, second));

    mesh.remove(1, first, 2);
    mesh.run_for(secs(5));
    let third = invite(&mut mesh, 2, 1);
    assert!(is_request(&mesh, 1, third));
}

fn set_blocked(mesh: &mut Script, node: NodeIndex, whom: NodeIndex, is_blocked: bool) {
    let person = mesh.person(whom);
    mesh.command(node, |node, now| {
        node.set_blocked(now, person, is_blocked);
        Ok(())
    });
}

#[test]
fn a_colleagues_group_stays_no_request_when_they_are_a_colleague_no_more() {
    for (by, whom) in [(1, 2), (2, 2), (1, 1)] {
        let (mut mesh, first) = settled(3, 3);
        mesh.command(1, |node, now| node.accept(now, first));
        let second = invite(&mut mesh, 2, 1);
        mesh.remove(by, first, whom);
        mesh.run_for(secs(60));
        mesh.restart(1, NodeFault::Kill);
        assert!(!is_request(&mesh, 1, second));
        set_blocked(&mut mesh, 1, 2, true);
        mesh.run_for(secs(30));
        assert_eq!(mesh.standing(1, second), Some(Standing::Member));
    }
}

/// Says whether the seat outlasts the repeated block.
fn block_in_a_backup(has_written: bool) -> bool {
    let mut mesh = Script::start(2);
    mesh.create_group(0..2);
    set_blocked(&mut mesh, 1, 0, true);
    mesh.run_for(secs(30));
    mesh.inflict(1, NodeFault::Backup);
    set_blocked(&mut mesh, 1, 0, false);
    let group = invite(&mut mesh, 0, 1);
    has_written.then(|| mesh.send(1, group, "my report"));
    mesh.run_for(secs(5));
    for fault in [NodeFault::Restore, NodeFault::Kill] {
        mesh.restart(1, fault);
        mesh.run_for(secs(120));
        assert_eq!(mesh.standing(1, group), Some(Standing::Member));
        assert!(is_request(&mesh, 1, group));
    }
    set_blocked(&mut mesh, 1, 0, true);
    mesh.run_for(secs(30));
    mesh.roster(0, group).contains(1)
}

#[test]
fn a_block_in_a_backup_gives_up_no_seat_until_the_user_repeats_it() {
    assert!(!block_in_a_backup(false));
    assert!(block_in_a_backup(true), "nor then one in which the user has written");
}

#[test]
fn to_write_does_not_accept_a_seat_from_someone_who_is_blocked() {
    let (mut mesh, group) = left_by_node_1();
    set_blocked(&mut mesh, 1, 0, true);
    mesh.add(0, group, 1);
    for _ in 0..500 {
        let content = Content { text: "pong".into(), ..Content::default() };
        let sent = mesh.command(1, |node, now| Ok(node.send(now, group, content, None)));
        assert_eq!(sent, Err(Error::NotAMember));
        mesh.run_for(secs(1) / 50);
    }
    assert!(!mesh.roster(0, group).contains(1));
}

#[test]
fn a_declined_group_is_left_and_erased_and_a_new_invitation_is_heard() {
    let (mut mesh, group) = settled(4, 4);
    let rows = mesh.disk(1).rows().len();
    mesh.send(0, group, "buy sandbags here");
    mesh.run_for(secs(2));
    let cursor = mesh.node(1).unwrap().0.cursor();
    mesh.command(1, |node, now| node.delete(now, group));
    assert_eq!(mesh.group(1, group), None);

    mesh.wait_for(secs(10), |mesh| is_erased(mesh, 1, group));
    mesh.converge(group, [0, 2, 3]);
    mesh.run_for(secs(60));
    assert!(is_erased(&mesh, 1, group) && mesh.disk(1).rows().len() < rows);
    assert_eq!(mesh.node(1).unwrap().0.events_after(cursor, 1).unwrap().len(), 1);

    mesh.add(0, group, 1);
    mesh.converge(group, 0..4);
    assert!(is_request(&mesh, 1, group));
}

#[test]
fn a_group_that_was_declined_out_of_reach_is_left_when_it_comes_back_and_is_never_listed() {
    let (mut mesh, group) = settled(2, 2);
    mesh.partition([0..1, 1..2]);
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.run_for(secs(610));
    assert!(is_erased(&mesh, 1, group));

    mesh.restart(1, NodeFault::Kill);
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| {
        assert_eq!(mesh.group(1, group), None);
        mesh.group(0, group).unwrap().members.len() == 1
    });
}

#[test]
fn a_blocked_inviter_loses_its_open_requests_and_makes_no_more_until_unblocked() {
    let mut mesh = Script::start(2);
    let (first, pest) = (invite(&mut mesh, 0, 1), mesh.person(0));
    mesh.call(1, |node, now| node.set_blocked(now, pest, true));
    mesh.wait_for(secs(10), |mesh| is_erased(mesh, 1, first));
    mesh.restart(1, NodeFault::Kill);

    let second = invite(&mut mesh, 0, 1);
    assert_eq!((mesh.group(1, second), mesh.events(1, second)), (None, Vec::new()));
    mesh.run_for(secs(5));
    mesh.restart(1, NodeFault::Kill);
    mesh.call(1, |node, now| node.set_blocked(now, pest, false));
    mesh.wait_for(secs(120), |mesh| {
        assert_eq!(mesh.group(1, second), None, "it was declined, and has appeared");
        mesh.group(0, second).is_some_and(|it| it.members.len() == 1)
    });
    mesh.add(0, second, 1);
    mesh.wait_for(secs(120), |mesh| mesh.group(1, second).is_some());
}

#[test]
fn a_group_is_deleted_only_once_left_and_whoever_returns_to_it_can_write_again() {
    let (mut mesh, group) = settled(4, 4);
    mesh.send(1, group, "before");
    assert_eq!(mesh.call(1, |node, now| node.delete(now, group)), Some(Err(Error::StillAMember)));
    mesh.run_for(secs(2));
    mesh.remove(1, group, 1);
    mesh.wait_for(secs(10), |mesh| mesh.standing(1, group) == Some(Standing::Out));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.wait_for(secs(10), |mesh| is_erased(mesh, 1, group));

    mesh.add(0, group, 1);
    mesh.converge(group, 0..4);
    mesh.send(1, group, "after");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(0, group) == ["before", "after"]);
    assert!(mesh.group(0, group).unwrap().two_faced.is_empty());
}

/// Node 1 has accepted node 0's group and left it. Node 2 is off, so it would not be erased yet.
fn left_by_node_1() -> (Script, GroupId) {
    let (mut mesh, group) = settled(3, 3);
    mesh.command(1, |node, now| node.accept(now, group));
    mesh.inflict(2, NodeFault::Kill);
    mesh.send(0, group, "old");
    mesh.run_for(secs(5));
    mesh.remove(1, group, 1);
    mesh.run_for(secs(5));
    (mesh, group)
}

#[test]
fn someone_who_is_blocked_cannot_put_a_user_back_in_a_group_that_they_had_accepted() {
    for is_deleted in [false, true] {
        let (mut mesh, group) = left_by_node_1();
        let pest = mesh.person(0);
        mesh.command(1, |node, now| {
            node.set_blocked(now, pest, true);
            Ok(())
        });
        if is_deleted {
            mesh.command(1, |node, now| node.delete(now, group));
        }
        for _ in 0..2 {
            mesh.add(0, group, 1);
            mesh.run_for(secs(30));
            assert!(!mesh.roster(0, group).contains(1));
            // What the user has not deleted stays, and is silent.
            assert_eq!(mesh.group(1, group).map(|it| it.is_request), (!is_deleted).then_some(true));
        }
    }
}

#[test]
fn a_deleted_group_comes_back_as_a_request_also_before_it_is_erased() {
    let (mut mesh, group) = left_by_node_1();
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.add(0, group, 1);
    mesh.run_for(secs(30));
    assert!(is_request(&mesh, 1, group));
    mesh.command(1, |node, now| node.accept(now, group));
    mesh.run_for(secs(5));
    mesh.restart(1, NodeFault::PowerLoss);
    assert!(!is_request(&mesh, 1, group));
}

#[test]
fn a_guest_who_has_deleted_an_invitation_that_fell_hears_the_next() {
    for has_admins in [false, true] {
        let mut mesh = Script::start(4);
        let group = mesh.create_group(0..3);
        mesh.partition([0..2, 2..4]);
        let admin = mesh.person(0);
        match has_admins {
            true => mesh.command(0, |node, now| node.choose_admins(now, group, &[admin])),
            false => _ = mesh.remove(0, group, 2),
        }
        mesh.add(2, group, 3);
        mesh.run_for(secs(5));
        mesh.heal();
        mesh.run_for(secs(20));
        mesh.command(3, |node, now| node.delete(now, group));
        mesh.run_for(secs(15));
        mesh.add(0, group, 3);
        mesh.send(0, group, "hello");
        mesh.run_for(secs(30));
        assert_eq!(mesh.standing(3, group), Some(Standing::Member));

        mesh.remove(0, group, 3);
        mesh.run_for(secs(60));
        assert_eq!(mesh.standing(3, group), Some(Standing::Out));
        assert_eq!(mesh.inbox(3, group), ["hello"]);
    }
}

#[test]
fn to_block_a_colleague_changes_nothing_in_a_group_that_was_no_request() {
    let (mut mesh, first) = settled(3, 3);
    mesh.command(1, |node, now| node.accept(now, first));
    let second = invite(&mut mesh, 0, 1);
    let refusal = mesh.command(1, |node, now| Ok(node.delete(now, second)));
    assert_eq!(refusal, Err(Error::StillAMember));
    let colleague = mesh.person(0);
    mesh.command(1, |node, now| {
        node.set_blocked(now, colleague, true);
        Ok(())
    });
    let third = invite(&mut mesh, 0, 1);
    mesh.run_for(secs(30));
    assert_eq!(mesh.standing(1, second), Some(Standing::Member));
    assert_eq!(mesh.standing(1, third), None);
}

/// Node 3 has been removed by node 0, and has deleted the group.
fn erased_by_node_3() -> (Script, GroupId) {
    let (mut mesh, group) = settled(4, 4);
    mesh.remove(0, group, 3);
    mesh.run_for(secs(5));
    mesh.command(3, |node, now| node.delete(now, group));
    mesh.wait_for(secs(600), |mesh| is_erased(mesh, 3, group));
    (mesh, group)
}

#[test]
fn a_wiped_node_does_not_wait_for_ever_for_someone_who_has_deleted_the_group() {
    let (mut mesh, group) = erased_by_node_3();
    mesh.restart(1, NodeFault::Wipe);
    mesh.converge(group, 0..3);
    mesh.send(1, group, "back");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(0, group) == ["back"]);
    assert!(is_erased(&mesh, 3, group));
}

#[test]
fn someone_who_has_deleted_a_group_gets_what_is_owed_for_a_later_seat_that_they_slept_through() {
    let (mut mesh, group) = erased_by_node_3();
    mesh.inflict(3, NodeFault::Kill);
    mesh.add(0, group, 3);
    mesh.send(0, group, "while you were off");
    mesh.run_for(secs(10));
    mesh.remove(0, group, 3);
    mesh.run_for(secs(10));
    mesh.inflict(3, NodeFault::Start);
    mesh.wait_for(secs(150), |mesh| mesh.inbox(3, group) == ["while you were off"]);
}

#[test]
fn someone_who_is_blocked_cannot_hide_a_shared_group_by_giving_a_new_seat_in_it() {
    let (mut mesh, first) = settled(3, 3);
    mesh.command(1, |node, now| node.accept(now, first));
    let second = invite(&mut mesh, 0, 1);
    mesh.send(0, second, "the plan");
    set_blocked(&mut mesh, 1, 0, true);
    mesh.run_for(secs(5));
    mesh.remove(0, second, 1);
    mesh.run_for(secs(5));
    mesh.add(0, second, 1);
    mesh.run_for(secs(60));
    assert_eq!(mesh.standing(1, second), Some(Standing::Out));
    assert_eq!(mesh.inbox(1, second), ["the plan"]);
}

#[test]
fn a_message_that_is_refused_accepts_no_request() {
    let mut mesh = Script::start(2);
    let group = invite(&mut mesh, 0, 1);
    mesh.remove(0, group, 1);
    mesh.run_for(secs(5));
    let content = Content { text: "who are you?".into(), ..Content::default() };
    let refusal = mesh.command(1, |node, now| Ok(node.send(now, group, content, None)));
    assert_eq!((refusal, is_request(&mesh, 1, group)), (Err(Error::NotAMember), true));
}

#[test]
fn an_invitation_is_heard_by_someone_who_deleted_the_group_in_a_second_fallen_seat() {
    invite_after_two_seats_on_the_other_side(true);
}

#[test]
fn an_invitation_is_heard_by_someone_who_deleted_the_group_in_a_second_seat_on_the_other_side() {
    invite_after_two_seats_on_the_other_side(false);
}

fn invite_after_two_seats_on_the_other_side(is_for_cause: bool) {
    let (mut mesh, group) = settled(4, 3);
    mesh.partition([[0, 1], [2, 3]]);
    (if is_for_cause { Script::remove_for_cause } else { Script::remove })(&mut mesh, 0, group, 2);
    for _ in 0..2 {
        mesh.add(2, group, 3);
        mesh.run_for(secs(10));
        mesh.remove(2, group, 3);
        mesh.run_for(secs(10));
    }
    mesh.command(3, |node, now| node.delete(now, group));
    mesh.heal();
    mesh.run_for(secs(600));
    (!is_for_cause).then(|| crate::unite(&mut mesh, 0, group));
    mesh.add(0, group, 3);
    mesh.run_for(secs(60));
    assert_eq!(mesh.standing(3, group), Some(Standing::Member), "its own node has left");
}

#[test]
fn nothing_that_arrives_for_a_declined_group_is_given_as_an_event_until_that_is_back() {
    let (mut mesh, group) = settled(4, 4);
    [1, 3].into_iter().for_each(|it| mesh.inflict(it, NodeFault::Kill));
    mesh.partition([0..2, 2..4]);
    mesh.send(0, group, "evacuate");
    mesh.command(2, |node, now| node.delete(now, group));
    mesh.run_for(secs(1));
    mesh.heal();
    mesh.run_for(secs(10));
    let node = mesh.node(2).unwrap().0;
    let mut events = node.events_after(0, usize::MAX).unwrap().into_iter();
    assert!(events.all(|it| it.what.message().is_none() || node.hides(&it)), "its text is given");
    let cursor = node.cursor();
    assert_eq!(crate::held(&mesh, 2, group), 1);

    mesh.add(0, group, 2);
    mesh.send(0, group, "welcome back");
    mesh.run_for(secs(10));
    let node = mesh.node(2).unwrap().0;
    for after in [0, cursor] {
        let mut events = node.events_after(after, usize::MAX).unwrap();
        events.retain(|it| !node.hides(it));
        let texts = events.iter().filter_map(|it| Some(&*it.what.message()?.content.text));
        assert_eq!(Vec::from_iter(texts), ["evacuate", "welcome back"]);
    }
}

/// Node 1 has accepted node 0's group. It is wiped, gets that back, and blocks node 0.
fn blocks_after_a_wipe(has_written: bool) {
    let (mut mesh, group) = settled(3, 3);
    mesh.command(1, |node, now| node.accept(now, group));
    has_written.then(|| mesh.send(1, group, "here"));
    mesh.run_for(secs(5));
    mesh.restart(1, NodeFault::Wipe);
    mesh.run_for(secs(30));
    let inviter = mesh.person(0);
    mesh.call(1, |node, now| node.set_blocked(now, inviter, true));
    mesh.run_for(secs(30));
    assert!(mesh.roster(2, group).contains(1), "it has left");
}

#[test]
fn a_block_after_a_wipe_leaves_no_group_in_which_the_user_has_written() {
    blocks_after_a_wipe(true);
}

#[test]
fn a_block_after_a_wipe_leaves_no_group_that_the_user_had_accepted() {
    blocks_after_a_wipe(false);
}

/// While node 1 is off, node 0 invites node 3, who invites node 4. It goes, and erases the
/// group. Then for a time it reaches only node 1. Says who is left.
fn meets_the_absent_after_deleting(
    members: NodeIndex,
    (remover, is_heard): (NodeIndex, bool),
    split_s: u64,
) -> NodeSet {
    let (mut mesh, group) = settled(5, members);
    mesh.inflict(1, NodeFault::Kill);
    for (inviter, guest) in [(0, 3), (3, 4)] {
        mesh.add(inviter, group, guest);
        mesh.run_for(secs(10));
    }
    if !is_heard {
        mesh.partition([0..2, 2..5]);
    }
    mesh.remove(remover, group, 0);
    mesh.run_for(secs(10));
    mesh.command(0, |node, now| node.delete(now, group));
    mesh.wait_for(secs(1200), |mesh| is_erased(mesh, 0, group));
    mesh.partition([0..2, 2..5]);
    mesh.restart(0, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Start);
    mesh.run_for(secs(split_s));
    mesh.heal();
    mesh.run_for(secs(120));
    assert_eq!(mesh.group(0, group), None);
    if members == 2 && !is_heard {
        crate::unite(&mut mesh, 1, group);
        mesh.run_for(secs(5));
        crate::let_in_waiting(&mut mesh, 1, group, &[3, 4]);
    }
    mesh.roster(1, group)
}

#[test]
fn a_deleted_group_that_is_brought_back_is_not_left_a_second_time() {
    for (remover, split_s) in [(0, 20), (2, 20), (0, 5000)] {
        assert_eq!(meets_the_absent_after_deleting(3, (remover, true), split_s), (1..5).into());
    }
    assert_eq!(meets_the_absent_after_deleting(2, (0, true), 20), [1, 3, 4].into());
}

#[test]
fn a_leave_that_was_erased_unheard_is_signed_again_when_all_have_answered() {
    assert_eq!(meets_the_absent_after_deleting(3, (0, false), 60), (1..5).into());
}

#[test]
fn guests_of_whom_only_guests_know_wait_for_one_tap_after_a_second_leave() {
    let left = meets_the_absent_after_deleting(2, (0, false), 60);
    assert_eq!(left, [1, 3, 4].into(), "its guests are out");
}

#[test]
fn a_seat_that_turns_out_to_be_wanted_is_not_left_later() {
    let link = LinkKeys { delay_ms: Some(200.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 4, link), 4);
    mesh.send(1, group, "here");
    mesh.run_for(secs(5));
    mesh.inflict(3, NodeFault::Kill);
    mesh.restart(1, NodeFault::Wipe);
    set_blocked(&mut mesh, 1, 0, true);
    mesh.run_for(secs(120));
    mesh.command(1, |node, now| node.accept(now, group));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(60));
    assert_eq!(mesh.roster(2, group), (0..4).into());
}

fn leaves_and_unblocks(restarts: bool) {
    let (mut mesh, group) = settled(4, 4);
    mesh.command(1, |node, now| node.accept(now, group));
    mesh.remove(0, group, 1);
    mesh.run_for(secs(10));
    mesh.inflict(1, NodeFault::Backup);
    mesh.add(0, group, 1);
    mesh.run_for(secs(10));
    mesh.inflict(3, NodeFault::Kill);
    mesh.restart(1, NodeFault::Restore);
    set_blocked(&mut mesh, 1, 0, true);
    mesh.run_for(secs(30));
    mesh.remove(1, group, 1);
    if restarts {
        mesh.restart(1, NodeFault::Kill);
        mesh.run_for(secs(10));
    }
    set_blocked(&mut mesh, 1, 0, false);
    mesh.run_for(secs(10));
    mesh.inflict(3, NodeFault::Start);
    mesh.run_for(secs(60));
    assert!(!mesh.roster(0, group).contains(1), "its leave is dropped");
}

#[test]
fn a_leave_that_the_user_has_asked_for_is_made_although_the_seat_turns_out_to_be_wanted() {
    leaves_and_unblocks(false);
}

#[test]
fn a_leave_that_the_user_has_asked_for_outlasts_a_restart_and_the_end_of_a_block() {
    leaves_and_unblocks(true);
}

#[test]
fn a_leave_is_signed_again_if_its_only_holder_loses_it_and_no_guest_would_fall() {
    let (mut mesh, group) = settled(4, 4);
    mesh.run_for(secs(1));
    mesh.inflict(1, NodeFault::Backup);
    (2..4).for_each(|node| mesh.inflict(node, NodeFault::Kill));
    mesh.remove(0, group, 0);
    mesh.run_for(secs(10));
    mesh.command(0, |node, now| node.delete(now, group));
    mesh.wait_for(secs(1200), |mesh| is_erased(mesh, 0, group));
    mesh.restart(1, NodeFault::Restore);
    (2..4).for_each(|node| mesh.inflict(node, NodeFault::Start));
    mesh.run_for(secs(120));
    assert_eq!(mesh.roster(2, group), (1..4).into());
}

#[test]
fn a_second_leave_spares_a_guest_who_had_been_out_and_the_guest_of_one_who_has_gone() {
    for had_been_out in [true, false] {
        let (mut mesh, group) = settled(4, if had_been_out { 3 } else { 2 });
        had_been_out.then(|| mesh.remove(0, group, 2));
        mesh.run_for(secs(10));
        mesh.inflict(1, NodeFault::Kill);
        for (inviter, guest) in [(0, 2), (2, 3)] {
            mesh.add(inviter, group, guest);
            mesh.run_for(secs(10));
        }
        (!had_been_out).then(|| mesh.remove(2, group, 2));
        mesh.run_for(secs(10));
        mesh.remove(0, group, 0);
        mesh.run_for(secs(10));
        mesh.command(0, |node, now| node.delete(now, group));
        mesh.wait_for(secs(1200), |mesh| is_erased(mesh, 0, group));
        mesh.partition([0..2, 2..4]);
        mesh.inflict(1, NodeFault::Start);
        mesh.run_for(secs(60));
        mesh.heal();
        mesh.run_for(secs(120));
        assert_eq!(mesh.standing(3, group), Some(Standing::Member));
    }
}

#[test]
fn a_new_seat_in_a_group_that_the_user_has_left_is_a_request_unless_a_colleague_gives_it() {
    let (mut mesh, group) = left_by_node_1();
    mesh.add(0, group, 1);
    mesh.run_for(secs(30));
    assert!(is_request(&mesh, 1, group));
    let other = invite(&mut mesh, 0, 1);
    mesh.command(1, |node, now| node.accept(now, other));
    assert!(!is_request(&mesh, 1, group));
}

#[test]
fn a_new_seat_after_a_removal_by_another_is_no_request() {
    let (mut mesh, group) = settled(3, 3);
    mesh.command(1, |node, now| node.accept(now, group));
    mesh.remove(0, group, 1);
    mesh.run_for(secs(5));
    mesh.add(0, group, 1);
    mesh.converge(group, 0..3);
    assert!(!is_request(&mesh, 1, group));
}

#[test]
fn messages_that_were_erased_with_their_group_are_not_shown_again_after_a_new_invitation() {
    let (mut mesh, group) = settled(4, 4);
    mesh.send(0, group, "theirs");
    mesh.send(1, group, "mine");
    mesh.run_for(secs(5));
    mesh.remove(1, group, 1);
    mesh.wait_for(secs(10), |mesh| mesh.standing(1, group) == Some(Standing::Out));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.wait_for(secs(60), |mesh| is_erased(mesh, 1, group));

    mesh.add(0, group, 1);
    mesh.converge(group, 0..4);
    mesh.send(0, group, "new");
    mesh.run_for(secs(60));
    let events = mesh.events(1, group);
    let texts = events.iter().filter_map(|it| Some(it.message()?.content.text.as_str()));
    assert_eq!(Vec::from_iter(texts), ["new"]);
}

#[test]
fn what_arrives_unseen_between_a_deletion_and_its_erasure_is_shown_after_a_new_invitation() {
    let (mut mesh, group) = settled(5, 5);
    save(&mut mesh, 4, group, "deleted");
    mesh.run_for(secs(5));
    mesh.partition([0..3, 3..5]);
    mesh.remove(0, group, 1);
    mesh.wait_for(secs(10), |mesh| mesh.standing(1, group) == Some(Standing::Out));
    mesh.command(1, |node, now| node.delete(now, group));
    mesh.send(4, group, "unseen");
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.wait_for(secs(120), |mesh| is_erased(mesh, 1, group));

    mesh.add(0, group, 1);
    mesh.converge(group, 0..5);
    mesh.send(4, group, "new");
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(1, group), ["unseen", "new"]);
}
