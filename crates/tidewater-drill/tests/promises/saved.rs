//! What *saved* means, also in groups too small for it.

use tidewater_core::{
    api::{DeliveryState, Standing, UpdateState},
    forensics,
};
use tidewater_drill::{
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{held, is_frame, ms, secs, settled, tap};

#[test]
fn a_message_is_not_saved_until_two_others_hold_it() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    let message = mesh.send(0, group, "one holder");
    mesh.run_for(secs(60));
    assert_eq!(mesh.inbox(1, group), ["one holder"]);
    assert_eq!(mesh.delivery(0, group, message).state, DeliveryState::Sent);
    mesh.heal();
    mesh.wait_for(secs(10), |mesh| mesh.delivery(0, group, message).state == DeliveryState::Saved);
}

#[test]
fn a_saved_message_outlives_its_sender_and_either_holder() {
    for lost in [1, 2] {
        let (mut mesh, group) = settled(4, 4);
        mesh.partition([0..3, 3..4]);
        mesh.commit(0, group, 1);
        mesh.commit(3, group, 3);
        let message = mesh.send(0, group, "saved on a branch that will lose");
        mesh.wait_for(secs(1), |m| m.delivery(0, group, message).state == DeliveryState::Saved);
        mesh.restart(3 - lost, NodeFault::PowerLoss);
        mesh.inflict(0, NodeFault::Destroy);
        mesh.inflict(lost, NodeFault::Destroy);
        mesh.heal();
        mesh.wait_for(secs(20), |m| m.inbox(3, group) == ["saved on a branch that will lose"]);
    }
}

#[test]
fn a_holder_whose_sync_never_ends_is_not_counted() {
    let (mut mesh, group) = settled(3, 3);
    mesh.crash_after_syncs(2, 0, NodeFault::PowerLoss);
    let message = mesh.send(0, group, "heard, and not kept");
    mesh.run_for(secs(10));
    assert!(mesh.node(2).is_none());
    let delivery = mesh.delivery(0, group, message);
    assert_eq!((delivery.state, delivery.holders), (DeliveryState::Sent, vec![mesh.person(1)]));
}

#[test]
fn a_group_of_one_works_and_saves_nothing() {
    let (mut mesh, group) = settled(2, 1);
    let note = mesh.send(0, group, "a note to myself");
    mesh.commit(0, group, 2);
    mesh.restart(0, NodeFault::PowerLoss);
    mesh.converge(group, 0..1);
    let delivery = mesh.delivery(0, group, note);
    assert_eq!((delivery.state, delivery.holders), (DeliveryState::Sent, vec![]));

    mesh.add(0, group, 1);
    mesh.converge(group, 0..2);
    mesh.send(0, group, "company");
    mesh.run_for(secs(30));
    assert_eq!(mesh.inbox(1, group), ["company"]);
}

#[test]
fn the_last_member_can_leave() {
    let (mut mesh, group) = settled(1, 1);
    let leave = mesh.remove(0, group, 0);
    mesh.run_for(secs(1));
    assert_eq!(mesh.update(0, group, leave), UpdateState::Applied);
    assert_eq!(mesh.standing(0, group), Some(Standing::Out));
}

#[test]
fn in_a_group_of_two_a_message_names_its_holder_and_is_never_called_saved() {
    let (mut mesh, group) = settled(2, 2);
    mesh.partition([0..1, 1..2]);
    (0..2).for_each(|node| mesh.commit(node, group, 1));
    let messages = [mesh.send(0, group, "from 0"), mesh.send(1, group, "from 1")];
    mesh.run_for(secs(5));
    assert_eq!(mesh.delivery(0, group, messages[0]).holders, []);
    mesh.heal();
    mesh.converge(group, 0..2);

    for (sender, message) in (0..2).zip(messages) {
        assert_eq!(mesh.inbox(1 - sender, group), [format!("from {sender}")]);
        let delivery = mesh.delivery(sender, group, message);
        assert_eq!(delivery.state, DeliveryState::Sent);
        assert_eq!(delivery.holders, [mesh.person(1 - sender)]);
    }
}

#[test]
fn a_pair_does_not_keep_a_later_message_from_being_saved() {
    let (mut mesh, group) = settled(3, 2);
    mesh.send(0, group, "between two");
    mesh.add(0, group, 2);
    let message = mesh.send(0, group, "among three");
    mesh.converge(group, 0..3);
    assert_eq!(mesh.delivery(0, group, message).state, DeliveryState::Saved);
    assert_eq!(mesh.inbox(2, group), ["among three"]);
}

#[test]
fn what_a_joiner_wrote_is_shown_and_saved_although_the_group_never_took_its_join() {
    check_a_removed_members_guest_is_read(true);
}

#[test]
fn what_a_joiner_wrote_is_shown_and_saved_if_its_inviter_was_removed_without_cause() {
    check_a_removed_members_guest_is_read(false);
}

fn check_a_removed_members_guest_is_read(is_for_cause: bool) {
    let remove = if is_for_cause { Script::remove_for_cause } else { Script::remove };
    let (mut mesh, group) = settled(6, 5);
    mesh.partition([0..4, 4..6]);
    remove(&mut mesh, 0, group, 4);
    mesh.add(4, group, 5);
    mesh.run_for(secs(5));
    let message = mesh.send(5, group, "glad to be here");
    mesh.run_for(secs(5));
    // The joiner learns that it is out from its inviter, who has learned it first.
    mesh.inflict(5, NodeFault::Kill);
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.partition([0..4, 4..6]);
    mesh.inflict(5, NodeFault::Start);
    if is_for_cause {
        mesh.wait_for(secs(10), |mesh| mesh.standing(5, group) == Some(Standing::Out));
    } else {
        mesh.run_for(secs(10));
    }
    mesh.inflict(4, NodeFault::Destroy);
    (0..3).for_each(|node| mesh.restart(node, NodeFault::Wipe));
    mesh.heal();

    mesh.wait_for(secs(60), |mesh| mesh.delivery(5, group, message).state == DeliveryState::Saved);
    mesh.wait_for(secs(60), |m| (0..4).all(|node| m.inbox(node, group) == ["glad to be here"]));
}

#[test]
fn a_joiner_whom_only_a_removed_inviter_knew_of_is_found_by_those_who_hold_its_messages() {
    let (mut mesh, group) = settled(5, 4);
    mesh.inflict(4, NodeFault::Kill);
    mesh.partition([0..3, 3..4]);
    mesh.remove(0, group, 3);
    mesh.add(3, group, 4);
    mesh.send(3, group, "welcome");
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| mesh.standing(3, group) == Some(Standing::Out));
    // Any member that fetched the inviter's ledger in time has noted the joiner.
    (0..3).for_each(|node| {
        mesh.restart(node, NodeFault::Wipe);
        mesh.run_for(secs(30));
    });
    mesh.inflict(3, NodeFault::Destroy);
    mesh.inflict(4, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(4, group) == ["welcome"]);
}

#[test]
fn such_a_joiner_is_found_through_a_member_who_holds_nothing_for_it() {
    let (mut mesh, group) = settled(5, 3);
    mesh.partition([vec![0], vec![1, 2, 3], vec![4]].map(NodeSet::from_iter));
    mesh.remove(1, group, 0);
    mesh.add(0, group, 4);
    mesh.send(0, group, "welcome");
    mesh.run_for(secs(5));
    mesh.partition([0..4, 4..5]);
    mesh.run_for(secs(30));
    mesh.add(1, group, 3);
    mesh.run_for(secs(30));
    mesh.partition([0..3, 4..5]);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(4, group) == ["welcome"]);
}

#[test]
fn such_a_joiner_hands_on_a_message_when_no_disk_has_its_invitation() {
    let (mut mesh, group) = settled(4, 3);
    mesh.inflict(2, NodeFault::Kill);
    mesh.partition([0..1, 1..4]);
    mesh.remove(1, group, 0);
    mesh.add(0, group, 3);
    mesh.send(0, group, "welcome");
    mesh.run_for(secs(5));
    // It hears of the group only from a member whose ledger does not name it.
    mesh.partition([0..1, 2..4]);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(3, group) == ["welcome"]);
    (0..2).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    mesh.inflict(2, NodeFault::Start);
    mesh.wait_for(secs(60), |mesh| mesh.inbox(2, group) == ["welcome"]);
}

#[test]
fn such_a_joiner_gets_its_message_from_holders_who_have_no_name_for_it() {
    let (mut mesh, group) = settled(5, 3);
    mesh.partition([vec![0], vec![1, 2, 3], vec![4]].map(NodeSet::from_iter));
    mesh.remove(1, group, 0);
    mesh.add(1, group, 3);
    mesh.add(0, group, 4);
    mesh.send(0, group, "welcome");
    mesh.run_for(secs(5));
    mesh.partition([0..4, 4..5]);
    mesh.run_for(secs(60));
    // It hears of the group from a member who holds nothing for it.
    mesh.partition([0..3, 3..5]);
    mesh.wait_for(secs(120), |mesh| mesh.standing(4, group) == Some(Standing::Out));
    [0, 3].into_iter().for_each(|node| mesh.inflict(node, NodeFault::Destroy));
    (1..3).for_each(|node| {
        mesh.restart(node, NodeFault::Wipe);
        mesh.run_for(secs(30));
    });
    mesh.heal();
    mesh.wait_for(secs(60), |mesh| mesh.inbox(4, group) == ["welcome"]);
}

#[test]
fn a_message_whose_predecessor_died_with_its_sender_is_offered_ahead_and_never_shown() {
    let (mut mesh, group) = settled(3, 3);
    mesh.send(0, group, "first");
    mesh.run_for(secs(1));
    mesh.partition([0..1, 1..3]);
    mesh.send(0, group, "second");
    mesh.run_for(secs(1) / 50);
    mesh.heal();
    let third = mesh.send(0, group, "third");
    mesh.run_for(secs(1) / 100);
    assert_eq!(mesh.delivery(0, group, third).state, DeliveryState::Sent);
    mesh.inflict(0, NodeFault::Destroy);
    mesh.run_for(secs(60));

    assert_eq!(mesh.inbox(1, group), ["first"]);
    assert_eq!(mesh.ahead(1, group), ["third"]);
}

#[test]
fn dead_members_do_not_keep_later_messages_from_being_saved() {
    // With one other member left, or with none.
    for first_dead in [2, 1] {
        let (mut mesh, group) = settled(5, 3);
        (first_dead..3).for_each(|node| mesh.inflict(node, NodeFault::Destroy));
        let stuck = mesh.send(0, group, "never finds two holders");
        (3..5).for_each(|node| _ = mesh.add(0, group, node));
        let before = mesh.send(0, group, "for the dead too");
        mesh.run_for(secs(30));
        assert_eq!(mesh.delivery(0, group, before).state, DeliveryState::Saved);
        (first_dead..3).for_each(|node| _ = mesh.remove(0, group, node));
        let after = mesh.send(0, group, "for the living");
        mesh.run_for(secs(10));

        let is_saved = |id| mesh.delivery(0, group, id).state == DeliveryState::Saved;
        assert_eq!([stuck, before, after].map(is_saved), [false, true, true]);
    }
}

#[test]
fn readers_do_not_keep_a_message_from_being_saved_by_waiting_for_updates_that_they_have_refused() {
    let (mut mesh, group) = settled(5, 5);
    mesh.partition([0..4, 4..5]);
    mesh.remove(0, group, 4);
    mesh.remove(4, group, 3);
    mesh.run_for(secs(5));
    let message = mesh.send(4, group, "under an epoch whose updates will fall");
    mesh.run_for(secs(5));
    mesh.heal();
    mesh.wait_for(secs(30), |mesh| {
        (0..3).filter(|&n| !forensics::sealed_messages(mesh.disk(n), group).is_empty()).count() > 1
    });
    mesh.wait_for(secs(9), |mesh| mesh.delivery(4, group, message).state == DeliveryState::Saved);
}

/// Node 1 is restored between two pages of its shelves, and is off for a while. Says how many of its
/// ten messages node 2 has in the end.
fn restore_between_two_pages(off_ms: u64) -> usize {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(2, NodeFault::Kill);
    mesh.inflict(1, NodeFault::Backup);
    for _ in 0..10 {
        mesh.commit(0, group, 1);
        mesh.send(0, group, "a shelf of its own");
    }
    mesh.wait_for(secs(5), |mesh| held(mesh, 1, group) == 10);
    mesh.partition([0..1, 1..3]);
    mesh.inflict(2, NodeFault::Start);
    let frames = tap(&mut mesh, 2);
    mesh.wait_for(secs(60), |_| frames.try_iter().any(|it| is_frame(&it, "answer shelves")));
    mesh.inflict(1, NodeFault::Restore);
    mesh.run_for(ms(off_ms));
    mesh.inflict(1, NodeFault::Start);
    // The two are parted before another list can put it right.
    let is_answered = |_: &u32| {
        mesh.run_for(ms(1));
        frames.try_iter().any(|it| is_frame(&it, "answer shelves"))
    };
    _ = (0..10_000).find(is_answered);

    mesh.partition([0..2, 2..3]);
    mesh.wait_for(secs(60), |mesh| held(mesh, 1, group) == 10);
    mesh.partition([0..1, 1..3]);
    mesh.run_for(secs(120));
    held(&mesh, 2, group)
}

#[test]
fn what_a_holder_loses_while_it_lists_its_shelves_is_fetched_once_it_has_that_back() {
    let counts = [0, 30, 100, 300, 600, 1000, 2000, 4000].map(restore_between_two_pages);
    assert_eq!(counts, [10; 8]);
}
