//! A crash at every sync of a rebase, and other untimely deaths.

use tidewater_core::{
    Config, GroupId, MessageId, Node, UpdateId,
    api::{DeliveryState, EpochId, UpdateState, Via},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{descends, head, secs, settled, shown};

/// Nodes 0 to 2 and the joiner 7 are about to lose to 3 to 6, with an update of each kind.
struct Fork {
    mesh: Script,
    group: GroupId,
    winner: EpochId,
    updates: [UpdateId; 3],
    messages: [(NodeIndex, MessageId); 4],
}

impl Fork {
    fn new(winning_commits: u32) -> Fork {
        let (mut mesh, group) = settled(8, 7);
        mesh.partition([NodeSet::from([0, 1, 2, 7]), NodeSet::from(3..7)]);
        let early = [(0, mesh.send(0, group, "loser 1")), (3, mesh.send(3, group, "winner 1"))];
        let updates = [mesh.add(0, group, 7), mesh.remove(0, group, 6), mesh.refresh(0, group)];
        mesh.commit(3, group, winning_commits);
        let late = [(0, mesh.send(0, group, "loser 2")), (3, mesh.send(3, group, "winner 2"))];
        mesh.run_for(secs(1));
        let (winner, messages) = (head(&mesh, 3, group), [early[0], early[1], late[0], late[1]]);
        Fork { mesh, group, winner, updates, messages }
    }

    /// Heals, and crashes `victim` at one of its syncs. False if the rebase had no such sync.
    fn crash(&mut self, victim: NodeIndex, sync: u32, fault: NodeFault) -> bool {
        let Fork { mesh, group, .. } = self;
        mesh.crash_after_syncs(victim, sync, fault);
        mesh.heal();
        for _ in 0..1000 {
            mesh.run_for(secs(1) / 100);
            if mesh.node(victim).is_none() {
                mesh.inflict(victim, NodeFault::Start);
                let told = mesh.entries(victim, *group).pop().map(|entry| entry.id);
                assert_eq!(mesh.epoch(victim, *group).map(|epoch| epoch.id), told);
                return true;
            }
        }
        false
    }

    fn assert_nothing_is_lost(mut self) {
        let (mesh, group) = (&mut self.mesh, self.group);
        let end = mesh.converge(group, [0, 1, 2, 3, 4, 5, 7]);
        assert!(descends(mesh, (group, 0..8), end, self.winner));
        for update in self.updates {
            assert_eq!(mesh.update(0, group, update), UpdateState::Applied);
        }
        for (sender, message) in self.messages {
            assert_eq!(mesh.delivery(sender, group, message).state, DeliveryState::Saved);
        }
        (1..6).for_each(|n| assert_eq!(shown(mesh, n, group, "loser"), ["loser 1", "loser 2"]));
        for node in [0, 1, 2, 4, 5, 6] {
            assert_eq!(shown(mesh, node, group, "winner"), ["winner 1", "winner 2"]);
        }
        assert_eq!(shown(mesh, 6, group, "loser"), ["loser 1"]);
        assert_eq!(mesh.inbox(7, group), ["loser 2"]);
    }
}

/// Crashes the loser's author, a bystander, the joiner and the winner's author, in turn.
fn crash_at_every_sync(winning_commits: u32) {
    for victim in [0, 1, 7, 3] {
        for fault in [NodeFault::PowerLoss, NodeFault::Kill] {
            for sync in 0.. {
                println!("{fault:?} of node {victim} at its sync {sync}");
                let mut fork = Fork::new(winning_commits);
                if !fork.crash(victim, sync, fault) {
                    assert!(sync > 0, "a rebase without a sync");
                    break;
                }
                fork.assert_nothing_is_lost();
            }
        }
    }
}

/// How the bystander gets onto the winner when nothing crashes.
fn way_in(winning_commits: u32) -> Via {
    let Fork { mut mesh, group, .. } = Fork::new(winning_commits);
    let before = mesh.entries(1, group).len();
    mesh.heal();
    mesh.run_for(secs(10));
    mesh.entries(1, group)[before].via
}

#[test]
fn a_crash_at_any_sync_of_a_short_rebase_loses_nothing() {
    assert_eq!(way_in(5), Via::Followed);
    crash_at_every_sync(5);
}

#[test]
fn a_crash_at_any_sync_of_a_long_rebase_loses_nothing() {
    assert_eq!(way_in(20), Via::Followed);
    crash_at_every_sync(20);
}

#[test]
fn others_carry_out_the_updates_of_a_starter_who_dies_on_the_losing_branch() {
    let mut fork = Fork::new(5);
    fork.mesh.inflict(0, NodeFault::Destroy);
    fork.mesh.heal();
    fork.mesh.run_for(secs(10));

    assert!(fork.mesh.agree(fork.group, [1, 2, 3, 4, 5, 7]));
    assert_eq!(fork.mesh.roster(4, fork.group), [0, 1, 2, 3, 4, 5, 7].into());
    assert_eq!(shown(&fork.mesh, 4, fork.group, "loser"), ["loser 1", "loser 2"]);
}

#[test]
fn updates_that_were_pending_when_their_starter_died_are_carried_out_when_it_returns() {
    let (mut mesh, group) = settled(5, 4);
    // A node that has just started does not commit until it has heard from the group.
    mesh.partition([0..1, 1..5]);
    mesh.restart(0, NodeFault::Kill);
    let updates = [mesh.add(0, group, 4), mesh.remove(0, group, 3), mesh.refresh(0, group)];
    mesh.run_for(secs(1));
    updates.iter().for_each(|&id| assert_eq!(mesh.update(0, group, id), UpdateState::Pending));
    mesh.inflict(0, NodeFault::PowerLoss);
    mesh.heal();
    mesh.commit(1, group, 20);

    mesh.inflict(0, NodeFault::Start);
    mesh.converge(group, [0, 1, 2, 4]);
    updates.iter().for_each(|&id| assert_eq!(mesh.update(0, group, id), UpdateState::Applied));
}

#[test]
fn a_group_in_which_everyone_loses_power_at_once_goes_on() {
    let mut fork = Fork::new(5);
    (0..8).for_each(|node| fork.mesh.restart(node, NodeFault::PowerLoss));
    fork.mesh.heal();
    fork.assert_nothing_is_lost();
}

/// The epoch that a node would come back in if its power failed now.
pub fn epoch_after_a_power_loss(mesh: &Script, node: NodeIndex, group: GroupId) -> Option<EpochId> {
    let (disk, (_, now)) = (Box::new(mesh.disk(node).durable_copy()), mesh.node(node)?);
    let config = Config::new(mesh.address(node));
    let node = Node::open(mesh.identity(node).clone(), disk, config, [0; 32], now).unwrap();
    Some(node.group(now, group).unwrap().epoch?.id)
}

#[test]
fn members_who_all_restart_together_commit_at_once_and_seal_only_after_listening() {
    let (mut mesh, group) = settled(3, 3);
    (0..3).for_each(|node| mesh.restart(node, NodeFault::Kill));
    let refresh = mesh.refresh(0, group);
    mesh.send(0, group, "anyone there?");
    mesh.run_for(secs(2));
    assert_eq!(mesh.update(0, group, refresh), UpdateState::Applied);
    assert!(mesh.agree(group, 0..3));
    assert_eq!(mesh.inbox(1, group), [""; 0]);
    mesh.wait_for(secs(5), |mesh| mesh.inbox(1, group) == ["anyone there?"]);
}

#[test]
fn a_node_that_keeps_its_disk_never_restarts_in_an_earlier_epoch_than_it_has_reported() {
    for fault in [NodeFault::Kill, NodeFault::PowerLoss] {
        let (mut mesh, group) = settled(40, 40);
        for node in 20..40 {
            (0..3).for_each(|turn| _ = mesh.refresh((node + turn) % 20, group));
            mesh.run_for(secs(1) / 200 * (node - 19));
            let reported = mesh.entries(node, group).pop().unwrap().id;
            mesh.restart(node, fault);
            assert!(head(&mesh, node, group) >= reported, "node {node} after {fault:?}");
        }
    }
}
