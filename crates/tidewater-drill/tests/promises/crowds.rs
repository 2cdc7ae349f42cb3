//! Large groups, where every commit is work for all, and many want one at once.

use tidewater_core::{GroupId, api::UpdateState};
use tidewater_drill::{
    NodeIndex,
    director::Log,
    scenario::{LinkKeys, NodeFault},
    sim::{self, Script},
};

use crate::{descends, head, reference_link, secs, settled_on};

/// Enough for pushes to go by relays.
const MEMBERS: NodeIndex = 70;

fn crowd(link: LinkKeys) -> (Script, GroupId) {
    settled_on(Script::start_with(1, MEMBERS + 8, link), MEMBERS)
}

fn commits(mesh: &Script) -> u64 {
    let running = (0..MEMBERS).filter_map(|node| mesh.node(node));
    running.map(|(node, _)| node.stats().commits_made).sum()
}

/// Twelve refreshes, eight joins and two removals in one instant. A starter's commit is the push
/// that its update needs anyway, so this returns how many more there were.
fn all_at_once(link: LinkKeys) -> u64 {
    let (mut mesh, group) = crowd(link);
    let before = commits(&mesh);
    let mut updates: Vec<_> = (2..14).map(|by| (by, mesh.refresh(by, group))).collect();
    updates.extend((0..8).map(|n| (20 + n, mesh.add(20 + n, group, MEMBERS + n))));
    updates.extend((0..2).map(|n| (30 + n, mesh.remove(30 + n, group, n))));
    mesh.run_for(secs(10));

    assert!(mesh.agree(group, 2..MEMBERS + 8));
    for &(by, update) in &updates {
        assert_eq!(mesh.update(by, group, update), UpdateState::Applied);
    }
    commits(&mesh) - before - updates.len() as u64
}

#[test]
fn a_burst_of_updates_is_put_together_by_a_few_more_commits() {
    let commits = all_at_once(reference_link());
    assert!(commits <= 3, "{commits} commits");
}

/// The limits are what this burst cost when its starters shared at most four commits.
#[test]
fn a_commit_for_each_starter_takes_no_more_air_than_a_few_shared_ones_did() {
    let burst = "nodes = 78
        duration_s = 10
        link = { delay_ms = 20, jitter_ms = 10, loss = 0.05, duplicate = 0.01, node_kbit_s = 2000, mtu = 1200 }
        groups = [{ name = 'a', size = 70, from = '0..70' }]
        event = [
            { at_s = 1, do = 'updates', group = 'a', count = 12, by = '2..14', mix = { refresh = 1 } },
            { at_s = 1, do = 'updates', group = 'a', count = 8, by = '20..28', target = '70..78', mix = { join = 1 } },
            { at_s = 1, do = 'updates', group = 'a', count = 2, by = '30..32', target = '0..2', mix = { remove = 1 } },
        ]";
    for (seed, most_bytes) in [(1, 4_343_287), (2, 3_620_354), (3, 4_131_997)] {
        let scenario = format!("seed = {seed}\n{burst}").parse().unwrap();
        let (log, _) = sim::run(&scenario, Log::in_memory(), |_| ()).unwrap();
        let report = log.close().unwrap().unwrap().finish().unwrap();
        assert!(report.held() && report.air.bytes <= most_bytes, "seed {seed}: {:?}", report.air);
    }
}

#[test]
fn jitter_that_exceeds_the_delay_is_not_taken_for_distance() {
    let link = LinkKeys { delay_ms: Some(1.0), jitter_ms: Some(50.0), ..reference_link() };
    let commits = all_at_once(link);
    assert!(commits <= 3, "{commits} commits");
}

#[test]
fn a_removed_author_still_gives_out_the_shares_that_only_it_holds() {
    let (mut mesh, group) = crowd(reference_link());
    mesh.partition([0..2, 2..MEMBERS]);
    mesh.commit(0, group, 2);
    mesh.run_for(secs(1));
    let winner = head(&mesh, 1, group);
    mesh.send(1, group, "under the winner");
    mesh.remove(2, group, 0);
    mesh.run_for(secs(2));
    mesh.heal();
    mesh.run_for(secs(10));

    assert!(mesh.agree(group, 1..MEMBERS));
    assert!(descends(&mesh, (group, 0..MEMBERS), head(&mesh, 1, group), winner));
    // Whoever is pushed the next commit first never enters the winner, and still needs its key.
    for node in 2..MEMBERS {
        assert_eq!(mesh.inbox(node, group), ["under the winner"], "node {node}");
    }
}

#[test]
fn a_wiped_member_fetches_little_more_than_the_ledger_and_the_leaves() {
    let (mut mesh, group) = crowd(reference_link());
    mesh.restart(5, NodeFault::Wipe);
    mesh.converge(group, 0..MEMBERS);

    let bytes = mesh.node(5).unwrap().0.stats().bytes_received;
    assert!(bytes < 50_000, "{bytes} bytes");
}

#[test]
fn a_removed_author_who_alone_has_the_key_to_its_message_gives_it_to_all() {
    let (mut mesh, group) = crowd(reference_link());
    mesh.partition([0..1, 1..MEMBERS]);
    mesh.commit(0, group, 2);
    mesh.run_for(secs(1));
    assert_ne!(head(&mesh, 0, group), head(&mesh, 1, group));
    let id = mesh.send(0, group, "under its own epoch");
    mesh.remove(2, group, 0);
    mesh.run_for(secs(2));
    assert_eq!(mesh.delivery(0, group, id).epoch, Some(head(&mesh, 0, group)));
    mesh.heal();
    mesh.run_for(secs(10));

    assert!(mesh.agree(group, 1..MEMBERS));
    for node in 1..MEMBERS {
        assert_eq!(mesh.inbox(node, group), ["under its own epoch"], "node {node}");
    }
}
