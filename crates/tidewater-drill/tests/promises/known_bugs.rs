//! Twelve bugs that other decentralised group chats have shipped, in the order of that list.

use tidewater_core::{
    api::{DeliveryState, Error, Standing, UpdateState, Via},
    forensics,
    messages::sealed::Sealed,
};
use tidewater_drill::{
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{descends, head, reference_link, secs, settled, settled_on, shown};

/// marmot #114: it remade its rival commit until the hash won, for ever.
#[test]
fn a_member_cannot_outrun_its_removal_with_rival_commits() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..3, 3..4]);
    mesh.commit(3, group, 5);
    // The others move to its branch, and it is always a commit ahead when the removal is made.
    mesh.heal();
    mesh.converge(group, 0..4);
    mesh.refresh(3, group);
    let removal = mesh.remove(0, group, 3);
    for _ in 0..1000 {
        _ = mesh.call(3, |node, now| node.refresh(now, group));
        mesh.run_for(secs(1) / 100);
    }

    assert!(mesh.agree(group, 0..3));
    assert_eq!(mesh.roster(0, group), (0..3).into());
    assert_eq!(mesh.update(0, group, removal), UpdateState::Applied);
    assert_eq!(mesh.standing(3, group), Some(Standing::Out));
}

/// marmot #375: each commit reset a quiet timer, and sending froze.
#[test]
fn a_commit_every_second_does_not_hold_up_messages() {
    let (mut mesh, group) = settled(5, 5);
    let start = head(&mesh, 0, group);
    for second in 0..40 {
        mesh.refresh(1 + second % 4, group);
        let message = mesh.send(0, group, "still talking");
        mesh.run_for(secs(1));
        assert_eq!(mesh.delivery(0, group, message).state, DeliveryState::Saved);
        (1..5).for_each(|node| assert_eq!(mesh.inbox(node, group).len(), second as usize + 1));
    }
    assert!(head(&mesh, 0, group).height >= start.height + 40);
}

/// marmot #438: a stale member's deeper branch erased days of chat.
#[test]
fn a_stale_members_higher_branch_erases_no_chat() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..3, 3..4]);
    mesh.commit(3, group, 30);
    let stale = head(&mesh, 3, group);
    let chat: Vec<_> = (0..8).map(|shift| format!("report {shift}")).collect();
    for text in &chat {
        mesh.commit(0, group, 1);
        mesh.send(0, group, text);
        mesh.run_for(secs(6 * 3600));
    }
    mesh.heal();
    let end = mesh.converge(group, 0..4);

    assert!(descends(&mesh, (group, 0..4), end, stale));
    (1..4).for_each(|node| assert_eq!(mesh.inbox(node, group), chat));
    mesh.restart(1, NodeFault::Wipe);
    mesh.wait_for(secs(30), |mesh| mesh.inbox(1, group) == chat);
}

/// mdk #632: a late rival was marked as failed for good, and honest members split.
#[test]
fn a_rival_that_comes_thirty_seconds_late_still_wins_if_it_is_higher() {
    let (mut mesh, group) = settled(5, 5);
    mesh.hold(3..5);
    mesh.commit(3, group, 2);
    mesh.commit(0, group, 1);
    let late = head(&mesh, 3, group);
    mesh.send(0, group, "in an epoch that looked final");
    mesh.run_for(secs(30));
    mesh.release(3..5);
    let end = mesh.converge(group, 0..5);

    assert!(descends(&mesh, (group, 0..5), end, late));
    (1..5).for_each(|node| assert_eq!(mesh.inbox(node, group), ["in an epoch that looked final"]));
}

/// mdk #706: neither could replay its own commit after a restart, so they swapped branches.
#[test]
fn two_committers_who_restart_end_on_the_same_branch() {
    let (mut mesh, group) = settled(2, 2);
    mesh.partition([0..1, 1..2]);
    (0..2).for_each(|node| mesh.commit(node, group, 1));
    let rivals = [head(&mesh, 0, group), head(&mesh, 1, group)];
    (0..2).for_each(|node| mesh.restart(node, NodeFault::PowerLoss));
    assert_eq!([head(&mesh, 0, group), head(&mesh, 1, group)], rivals);
    mesh.heal();
    let end = mesh.converge(group, 0..2);

    assert!(descends(&mesh, (group, 0..2), end, rivals[0].max(rivals[1])));
    assert_eq!(mesh.converge(group, 0..2), end);
}

/// mdk #1912: the winner flipped back, and its commits returned without its messages.
#[test]
fn a_winner_that_flips_back_has_all_its_messages() {
    let (mut mesh, group) = settled(5, 5);
    let between = 2;
    mesh.partition([0..3, 3..5]);
    mesh.commit(0, group, 1);
    mesh.send(0, group, "first branch, before it lost");
    mesh.commit(3, group, 3);
    let (first, second) = (head(&mesh, 0, group), head(&mesh, 3, group));

    mesh.partition([0..2, 2..5]);
    mesh.send(0, group, "first branch, while it had lost");
    mesh.send(3, group, "second branch");
    mesh.commit(0, group, 10);
    assert!(descends(&mesh, (group, 0..5), head(&mesh, between, group), second));

    mesh.heal();
    mesh.send(0, group, "first branch, back again");
    let end = mesh.converge(group, 0..5);
    assert!(descends(&mesh, (group, 0..5), end, first));
    for reader in [1, between, 4] {
        let expected = ["before it lost", "while it had lost", "back again"];
        let expected = expected.map(|when| format!("first branch, {when}"));
        assert_eq!(shown(&mesh, reader, group, "first"), expected);
        assert_eq!(shown(&mesh, reader, group, "second"), ["second branch"]);
    }
}

/// mdk #1735: it believed that it had joined, and read nothing.
#[test]
fn someone_welcomed_on_the_losing_branch_gets_onto_the_winner() {
    let (mut mesh, group) = settled(5, 4);
    mesh.partition([NodeSet::from([0, 1, 4]), NodeSet::from(2..4)]);
    mesh.add(0, group, 4);
    mesh.commit(2, group, 4);
    assert_eq!(mesh.standing(4, group), Some(Standing::Member));
    let loser = head(&mesh, 4, group);
    mesh.heal();
    let end = mesh.converge(group, 0..5);

    assert!(!descends(&mesh, (group, 0..5), end, loser));
    mesh.send(3, group, "welcome");
    mesh.send(4, group, "thank you");
    mesh.run_for(secs(1));
    assert_eq!(mesh.inbox(4, group), ["welcome"]);
    assert_eq!(mesh.inbox(3, group), ["thank you"]);
}

/// mdk #1680: a higher Welcome from an attacker's fork overwrote a healthy state.
#[test]
fn a_higher_welcome_from_a_removed_members_fork_changes_nothing() {
    let (mut mesh, group) = settled(4, 4);
    let (victim, thief) = (1, 3);
    mesh.partition([0..3, 3..4]);
    mesh.remove(0, group, thief);
    mesh.commit(thief, group, 10);
    mesh.remove(thief, group, victim);
    mesh.run_for(secs(1));
    mesh.add(thief, group, victim);
    let healthy = mesh.converge(group, 0..3);
    assert!(head(&mesh, thief, group) > healthy && mesh.roster(thief, group).contains(victim));

    // At first the victim hears only the thief.
    mesh.partition([[0, 2], [victim, thief]]);
    mesh.run_for(secs(20));
    assert_eq!(head(&mesh, victim, group), healthy);
    mesh.heal();
    assert_eq!(mesh.converge(group, 0..3), healthy);
}

/// mdk #969: a crash in the middle of a rebase left the disk rewound to the fork's parent.
#[test]
fn the_disk_is_never_rewound_during_a_rebase() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    mesh.commit(0, group, 2);
    mesh.commit(2, group, 4);
    mesh.heal();
    let mut on_disk = vec![head(&mesh, 1, group)];
    for _ in 0..5000 {
        mesh.run_for(secs(1) / 1000);
        let epoch = crate::crashes::epoch_after_a_power_loss(&mesh, 1, group);
        on_disk.push(epoch.expect("the disk has no epoch"));
        on_disk.dedup();
    }
    assert!(on_disk.is_sorted(), "{on_disk:#?}");
    assert_eq!(on_disk.last(), Some(&head(&mesh, 2, group)));
}

/// amethyst #3499: a restart used keys and nonces again.
#[test]
fn no_two_messages_share_a_key_and_nonce_after_a_restart_a_restore_or_a_wipe() {
    let (mut mesh, group) = settled(3, 3);
    mesh.inflict(0, NodeFault::Backup);
    for fault in [NodeFault::PowerLoss, NodeFault::Restore, NodeFault::Restore, NodeFault::Wipe] {
        mesh.send(0, group, &format!("before {fault:?}"));
        mesh.run_for(secs(1));
        mesh.restart(0, fault);
        mesh.converge(group, 0..3);
    }
    mesh.send(0, group, "at last");
    mesh.run_for(secs(1));
    assert_eq!(mesh.inbox(1, group).len(), 5);

    // Under the same key and nonce, one message's text would open in another's envelope.
    let keys = forensics::read_keys(mesh.disk(1), group);
    let opens = |sealed: &Sealed| keys.iter().any(|key| sealed.open(key).is_some());
    let messages = forensics::sealed_messages(mesh.disk(1), group);
    assert_eq!(messages.len(), 5);
    for (a, text) in messages.iter().enumerate() {
        for (b, other) in messages.iter().enumerate() {
            let mut swapped = text.clone();
            swapped.envelope = other.envelope.clone();
            let is_one_epoch = text.envelope.epoch == other.envelope.epoch;
            assert!(opens(&swapped) == (a == b) || !is_one_epoch, "{a} and {b}");
        }
    }
    let epochs: Vec<_> = messages.iter().map(|sealed| sealed.envelope.epoch).collect();
    assert!(epochs.windows(2).any(|pair| pair[0] == pair[1]), "no two lives shared an epoch");
}

/// keyhive #218: two removals emptied the group, and every replica failed for ever.
#[test]
fn concurrent_removals_that_empty_a_group_leave_its_nodes_working() {
    let (mut mesh, group) = settled(2, 2);
    mesh.send(0, group, "for the record");
    mesh.run_for(secs(1));
    let leaves = [0, 1].map(|node| mesh.remove(node, group, node));
    mesh.run_for(secs(10));
    (0..2).for_each(|node| mesh.restart(node, NodeFault::PowerLoss));
    mesh.run_for(secs(10));

    for (node, leave) in (0..2).zip(leaves) {
        assert_eq!(mesh.standing(node, group), Some(Standing::Out));
        assert_ne!(mesh.update(node, group, leave), UpdateState::Pending);
        let refused = mesh.call(node, |node, now| node.refresh(now, group));
        assert_eq!(refused, Some(Err(Error::NotAMember)));
    }
    assert_eq!(mesh.inbox(1, group), ["for the record"]);
    let next = mesh.create_group(0..2);
    mesh.send(1, next, "a fresh start");
    mesh.wait_for(secs(10), |mesh| mesh.inbox(0, next) == ["a fresh start"]);
}

/// p2panda #807: a member who was added during a concurrent change of keys never got the key.
#[test]
fn someone_added_during_a_concurrent_refresh_gets_the_key() {
    let mut joins_won = Vec::new();
    for seed in 1..=12 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 4, reference_link()), 3);
        mesh.add(0, group, 3);
        mesh.refresh(1, group);
        let (join, refresh) = (head(&mesh, 0, group), head(&mesh, 1, group));
        assert!(join.height == refresh.height && join != refresh);
        mesh.converge(group, 0..4);
        assert_eq!(mesh.entries(3, group)[0].via, Via::Joined);
        mesh.send(1, group, "can you read this?");
        mesh.wait_for(secs(5), |mesh| mesh.inbox(3, group) == ["can you read this?"]);
        joins_won.push(join > refresh);
    }
    assert!(joins_won.contains(&true) && joins_won.contains(&false));
}
