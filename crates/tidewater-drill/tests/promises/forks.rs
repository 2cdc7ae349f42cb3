//! Concurrent commits fork, one branch wins, and nothing of the other is lost.

use tidewater_core::{
    api::{DeliveryState, Happening, UpdateState, WaitReason},
    forensics,
};
use tidewater_drill::{
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{descends, head, reference_link, secs, settled, settled_on};

#[test]
fn a_losing_update_is_proposed_again_and_a_losing_message_is_read_on_the_other_side() {
    let (mut mesh, group) = settled(7, 6);
    let root = head(&mesh, 0, group);
    mesh.partition([NodeSet::from([0, 1, 2, 6]), NodeSet::from(3..6)]);
    let join = mesh.add(0, group, 6);
    mesh.commit(3, group, 3);
    let message = mesh.send(1, group, "sent on the losing branch");
    mesh.run_for(secs(1));

    let (loser, winner) = (mesh.epoch(1, group).unwrap(), mesh.epoch(4, group).unwrap());
    assert_eq!((loser.id.height, winner.id.height), (root.height + 1, root.height + 3));
    assert_ne!(loser.key_fingerprint, winner.key_fingerprint);
    assert_eq!(mesh.roster(4, group), (0..6).into());
    let delivery = mesh.delivery(1, group, message);
    assert_eq!((delivery.state, delivery.epoch), (DeliveryState::Saved, Some(loser.id)));

    mesh.heal();
    let end = mesh.converge(group, 0..7);
    assert!(descends(&mesh, (group, 0..7), end, winner.id));
    assert!(!descends(&mesh, (group, 0..7), end, loser.id));
    assert_eq!(mesh.update(0, group, join), UpdateState::Applied);
    for reader in 3..6 {
        assert_eq!(mesh.inbox(reader, group), ["sent on the losing branch"]);
        assert!(mesh.entries(reader, group).iter().all(|entry| entry.id != loser.id));
    }
}

#[test]
fn of_two_commits_at_one_height_the_greater_hash_wins_whichever_came_first() {
    let mut firsts_won = Vec::new();
    for seed in 1..=100 {
        let (mut mesh, group) = settled_on(Script::start_with(seed, 4, reference_link()), 4);
        mesh.partition([0..2, 2..4]);
        mesh.commit(0, group, 1);
        mesh.commit(2, group, 1);
        let (first, second) = (head(&mesh, 0, group), head(&mesh, 2, group));
        mesh.heal();
        let end = mesh.converge(group, 0..4);
        assert!(descends(&mesh, (group, 0..4), end, first.max(second)), "seed {seed}");
        firsts_won.push(first > second);
    }
    assert!(firsts_won.contains(&true) && firsts_won.contains(&false));
}

#[test]
fn a_refresh_that_lost_is_done_again_on_the_winner() {
    let (mut mesh, group) = settled(4, 4);
    mesh.partition([0..2, 2..4]);
    let refresh = mesh.refresh(0, group);
    mesh.commit(2, group, 3);
    let winner = head(&mesh, 2, group);
    mesh.heal();
    mesh.converge(group, 0..4);

    assert_eq!(mesh.update(0, group, refresh), UpdateState::Applied);
    let entries = mesh.entries(0, group);
    let (on_the_loser, last) = (entries.iter().find(|entry| entry.leaf_serial > 0), entries.last());
    assert!(on_the_loser.is_some_and(|entry| entry.id < winner));
    assert!(last.is_some_and(|entry| entry.id > winner && entry.leaf_serial > 0));
}

#[test]
fn a_refresh_is_done_again_by_another_if_its_starter_has_died_and_never_grows_the_ledger() {
    let (mut mesh, group) = settled(4, 4);
    let ledger = |mesh: &Script| forensics::ledger(mesh.disk(3), group).digest();
    let before = ledger(&mesh);
    mesh.partition([0..2, 2..4]);
    mesh.commit(0, group, 1);
    mesh.commit(2, group, 3);
    let (leaf, _) = forensics::own_leaf(mesh.disk(0), group).unwrap();
    mesh.inflict(0, NodeFault::Destroy);
    mesh.heal();
    mesh.run_for(secs(10));

    let (epoch, _) = forensics::head(mesh.disk(3), group).unwrap();
    assert_eq!((epoch.serial_of(leaf.person), ledger(&mesh)), (Some(leaf.serial), before));
}

#[test]
fn nothing_is_sealed_under_a_winner_that_lacks_the_senders_removal() {
    let (mut mesh, group) = settled(6, 6);
    mesh.partition([0..3, 3..6]);
    mesh.remove(0, group, 5);
    mesh.commit(3, group, 4);
    mesh.heal();
    let mut sent = Vec::new();
    for number in 0..300 {
        sent.push(mesh.send(1, group, &format!("secret {number}")));
        mesh.run_for(secs(1) / 100);
    }
    mesh.converge(group, 0..5);

    assert_eq!(mesh.inbox(4, group).len(), sent.len());
    assert_eq!(mesh.inbox(5, group), [""; 0]);
    let was_held = |what: &_| matches!(what, Happening::Delivery(word) if word.state == DeliveryState::Waiting(WaitReason::Rekeying));
    assert!(mesh.events(1, group).iter().any(was_held), "the gate never had to shut");
}

#[test]
fn a_storm_of_updates_settles_in_a_few_commits() {
    // The last three once never settled: each rejoin caused more.
    [1, 401, 601, 701].into_iter().for_each(storm);
}

fn storm(seed: u64) {
    let (mut mesh, group) = settled_on(Script::start_with(seed, 70, reference_link()), 60);
    let commits = |mesh: &Script| -> u64 {
        (0..70).map(|node| mesh.node(node).unwrap().0.stats().commits_made).sum()
    };
    mesh.partition([0..25, 25..70]);
    let mut updates = Vec::new();
    for n in 0..10 {
        updates.push((n, mesh.add(n, group, 60 + n)));
        updates.push((10 + n, mesh.refresh(10 + n, group)));
        updates.push((30 + n, mesh.remove(30 + n, group, 50 + n)));
        mesh.run_for(secs(1) / 2);
    }
    mesh.run_for(secs(5));
    let before = commits(&mesh);
    mesh.heal();
    mesh.converge(group, (0..50).chain(60..70).collect::<NodeSet>());

    let made = commits(&mesh) - before;
    assert!((1..=5).contains(&made), "seed {seed}: {made} commits");
    for (starter, update) in updates {
        assert_eq!(mesh.update(starter, group, update), UpdateState::Applied);
    }
}

#[test]
fn the_losers_of_a_long_fork_in_a_large_group_enter_the_winner_in_one_step() {
    let (mut mesh, group) = settled(70, 70);
    mesh.partition([0..20, 20..70]);
    // More commits than there are old keys.
    (0..18).for_each(|turn| mesh.commit(turn, group, 1));
    (0..12).for_each(|turn| mesh.commit(69 - turn % 2, group, 1));
    let (winner, loser) = (head(&mesh, 0, group), head(&mesh, 69, group));
    mesh.heal();
    let end = mesh.converge(group, 0..70);

    assert!(descends(&mesh, (group, 0..70), end, winner));
    for node in 20..70 {
        let entries = mesh.entries(node, group);
        let since = entries.iter().skip_while(|entry| entry.id != loser).skip(1);
        assert!(since.map(|entry| entry.id).min() >= Some(winner), "node {node} replayed");
    }
}
