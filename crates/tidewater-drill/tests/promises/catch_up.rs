//! Coming back from far behind, with the same disk, an old one or none.

use std::time::Duration;

use tidewater_core::{GroupId, api::Content};
use tidewater_drill::{
    director::Runner as _,
    link::LinkFault,
    scenario::{Between, LinkKeys, NodeFault},
    sim::{SYNC_TIME, Script},
};

use crate::{head, numbered, reference_link, secs, settled, settled_on, shown};

const AWAY: u32 = 3;

fn to_go(mesh: &Script, group: GroupId) -> u64 {
    mesh.group(AWAY, group).map_or(0, |group| group.to_go)
}

fn returns_from_400_epochs_behind(fault: NodeFault) {
    let (mut mesh, group) = settled(4, 4);
    mesh.inflict(AWAY, NodeFault::Backup);
    let mut texts = vec!["before it left".to_owned()];
    mesh.send(0, group, &texts[0]);
    mesh.commit(AWAY, group, 1);
    let left_in = head(&mesh, AWAY, group);
    mesh.inflict(AWAY, fault);
    for epoch in 0..400 {
        mesh.commit(epoch % 3, group, 1);
        texts.push(format!("in epoch {epoch}"));
        mesh.send(0, group, texts.last().unwrap());
    }
    assert!(head(&mesh, 0, group).height >= left_in.height + 400);

    let before = head(&mesh, 0, group);
    mesh.inflict(AWAY, NodeFault::Start);
    for _ in 0..50 {
        texts.push(format!("meanwhile, {}", texts.len()));
        mesh.send(0, group, texts.last().unwrap());
        mesh.run_for(secs(1) / 5);
        assert_eq!(mesh.inbox(1, group).last(), texts.last(), "the group had to wait");
    }
    assert!(mesh.agree(group, 0..4));
    assert_eq!(mesh.node(AWAY).unwrap().0.stats().commits_processed, 1);
    assert_eq!(head(&mesh, 0, group), before, "the group committed for a mere return");
    mesh.run_for(secs(10));
    assert_eq!(mesh.inbox(AWAY, group), texts);
}

#[test]
fn a_node_400_epochs_behind_is_back_in_ten_seconds_without_replaying_or_stalling_anyone() {
    returns_from_400_epochs_behind(NodeFault::Kill);
}

#[test]
fn a_node_restored_from_400_epochs_ago_is_back_in_ten_seconds() {
    returns_from_400_epochs_behind(NodeFault::Restore);
}

#[test]
fn a_node_wiped_400_epochs_ago_is_back_in_ten_seconds() {
    returns_from_400_epochs_behind(NodeFault::Wipe);
}

/// A node has just started, with half a minute's worth of its link to fetch.
fn with_backlog() -> (Script, GroupId, Vec<String>) {
    let (mut mesh, group) = settled_on(Script::start_with(1, 4, reference_link()), 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    let texts: Vec<_> = (0..2000).map(|number| numbered(number, 400)).collect();
    for batch in texts.chunks(20) {
        batch.iter().for_each(|text| _ = mesh.send(0, group, text));
        mesh.run_for(secs(1));
    }
    mesh.set_link(LinkKeys { node_kbit_s: Some(256.0), ..LinkKeys::default() });
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.wait_for(secs(10), |mesh| to_go(mesh, group) > 0);
    (mesh, group, texts)
}

#[test]
fn a_backlog_is_counted_down_truthfully() {
    let (mut mesh, group, texts) = with_backlog();
    let mut counts = Vec::new();
    while counts.last() != Some(&0) {
        let count = to_go(&mesh, group);
        // A message that has just come is not shown until it is synced.
        let unshown = |mesh: &Script| {
            let given = [mesh.inbox(AWAY, group), mesh.ahead(AWAY, group)].concat();
            (texts.len() - std::collections::BTreeSet::from_iter(given).len()) as u64
        };
        let before_the_sync = unshown(&mesh);
        mesh.run_for(Duration::from_micros(2 * SYNC_TIME));
        assert!([before_the_sync, unshown(&mesh)].contains(&count), "{count} after {counts:?}");
        assert!(counts.len() < 120, "{counts:?}");
        counts.push(count);
        mesh.run_for(secs(1));
    }
    counts.dedup();
    assert!(counts.len() >= 10, "{counts:?}");
    assert!(mesh.inbox(AWAY, group) == texts);
}

/// The link is long, so that it would rest for half of the time between pages of the least length.
#[test]
fn a_long_backlog_keeps_a_fast_link_busy() {
    let link = LinkKeys { delay_ms: Some(60.0), loss: Some(0.0), ..reference_link() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 4, link), 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    let texts: Vec<_> = (0..1000).map(|number| numbered(number, 3000)).collect();
    for batch in texts.chunks(10) {
        batch.iter().for_each(|text| _ = mesh.send(0, group, text));
        mesh.run_for(secs(1));
    }
    mesh.inflict(AWAY, NodeFault::Start);
    // The texts alone take 12 s.
    mesh.run_for(secs(22));
    assert!(mesh.inbox(AWAY, group) == texts);
}

#[test]
fn what_a_member_has_fetched_reaches_its_neighbour_in_a_round_trip_and_a_half() {
    let (mut mesh, group) = settled(3, 3);
    mesh.partition([0..1, 1..3]);
    mesh.send(0, group, "missed");
    mesh.run_for(secs(60));
    let cut = Between { a: [0].into(), b: [2].into(), cut: Some(true), ..Between::default() };
    mesh.change_links(&LinkFault::Rewire(vec![cut]));
    mesh.heal();
    mesh.wait_for(secs(20), |mesh| mesh.inbox(1, group) == ["missed"]);
    mesh.run_for(Duration::from_millis(80));
    assert_eq!(mesh.inbox(2, group), ["missed"]);
}

/// The link is so thin that the holders speak again before the first batch has come.
#[test]
fn the_count_of_a_backlog_outlasts_new_hellos_from_its_holders() {
    let (mut mesh, group, texts) = with_backlog();
    mesh.set_link(LinkKeys { node_kbit_s: Some(16.0), ..LinkKeys::default() });
    for tenth in 0..300 {
        if tenth % 20 == 0 {
            mesh.restart(tenth / 20 % AWAY, NodeFault::Kill);
        }
        mesh.run_for(secs(1) / 10);
        let (count, shown) = (to_go(&mesh, group), mesh.inbox(AWAY, group).len());
        assert!(count as usize + shown > texts.len() / 2, "{count} after {tenth} tenths");
    }
}

#[test]
fn an_urgent_message_overtakes_the_backlog() {
    let (mut mesh, group, texts) = with_backlog();
    mesh.run_for(secs(3));
    for sender in [1, 2] {
        let content = Content { text: "evacuate".into(), urgent: true, ..Content::default() };
        mesh.command(sender, |node, now| node.send(now, group, content, None));
    }
    mesh.run_for(secs(2));
    assert_eq!(shown(&mesh, AWAY, group, "evacuate").len(), 2);
    assert!(mesh.inbox(AWAY, group).len() < texts.len() / 2);
}

#[test]
fn a_member_that_moves_to_a_new_address_is_found_there() {
    let (mut mesh, group) = settled(4, 4);
    mesh.restart(AWAY, NodeFault::Move);
    mesh.commit(0, group, 1);
    mesh.send(0, group, "where are you?");
    mesh.converge(group, 0..4);
    assert_eq!(mesh.inbox(AWAY, group), ["where are you?"]);
}

#[test]
fn commits_that_were_pushed_while_a_node_was_briefly_dead_are_not_replayed() {
    for (seed, dead_ms) in (1..=24).zip([500, 1000, 2000, 4000].into_iter().cycle()) {
        let link = LinkKeys { delay_ms: Some(1.0), loss: Some(0.1), ..LinkKeys::default() };
        let (mut mesh, group) = settled_on(Script::start_with(seed, 4, link), 4);
        mesh.inflict(AWAY, NodeFault::Kill);
        for _ in 0..dead_ms / 10 {
            mesh.refresh(0, group);
            mesh.run_for(Duration::from_millis(10));
        }
        mesh.inflict(AWAY, NodeFault::Start);
        mesh.converge(group, 0..4);
        let processed = mesh.node(AWAY).unwrap().0.stats().commits_processed;
        // Those of the first tenth of a second were queued before it was missed.
        assert!(processed <= 16, "{processed} commits after {dead_ms} ms");
    }
}

#[test]
fn a_flurry_of_commits_before_a_dead_node_is_missed_is_not_replayed() {
    for seed in 1..=8 {
        let link = LinkKeys { delay_ms: Some(30.0), ..LinkKeys::default() };
        let (mut mesh, group) = settled_on(Script::start_with(seed, 4, link), 4);
        mesh.inflict(AWAY, NodeFault::Kill);
        for _ in 0..200 {
            mesh.refresh(0, group);
            mesh.run_for(Duration::from_millis(3));
        }
        mesh.inflict(AWAY, NodeFault::Start);
        mesh.converge(group, 0..4);
        let processed = mesh.node(AWAY).unwrap().0.stats().commits_processed;
        assert!(processed <= 16, "{processed} commits with seed {seed}");
    }
}

/// Node 3 is off while the three others make so many updates, some `at_once`. It renames the group as it
/// starts, and so is beside all of those.
fn returns_after(updates: u32, at_once: u32, guests: u32) {
    let (mut mesh, group) = settled(4 + guests, 4);
    mesh.inflict(AWAY, NodeFault::Kill);
    for step in 0..updates / at_once {
        // Now and then one writes alone.
        let writers = if step % 7 == 0 { 1 } else { at_once };
        for by in (step / 50..).take(writers as usize).map(|it| it % 3) {
            mesh.command(by, |node, now| node.rename(now, group, &format!("{step}")));
        }
        if step % 10 == 0 && guests > 0 {
            let guest = 4 + step / 20 % guests;
            _ = if step % 20 == 0 {
                mesh.add(0, group, guest)
            } else {
                mesh.remove(1, group, guest)
            };
        }
        mesh.run_for(secs(2));
    }
    mesh.run_for(secs(10));
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.command(AWAY, |node, now| node.rename(now, group, "stale"));
    mesh.send(AWAY, group, "back");
    mesh.wait_for(secs(10), |it| it.agree(group, 0..4) && it.inbox(0, group) == ["back"]);
    for by in 0..4 {
        mesh.command(by, |node, now| node.rename(now, group, "all"));
        mesh.refresh(by, group);
    }
    mesh.converge(group, 0..4);
    for view in (0..4).map(|node| mesh.group(node, group).unwrap()) {
        assert_eq!((view.flooding, view.shortage), (Vec::new(), None));
    }
}

#[test]
fn a_member_who_was_off_for_a_week_of_updates_is_back_in_seconds_and_blames_nobody() {
    returns_after(7200, 1, 3);
}

#[test]
fn a_member_is_back_in_seconds_after_a_week_of_updates_that_were_made_all_at_once() {
    returns_after(3600, 3, 0);
}

#[test]
#[should_panic(expected = "its ledger is full")]
fn known_issue_a_storm_without_a_pause_leaves_room_in_its_ledger() {
    let link = LinkKeys { delay_ms: Some(10.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 7, link), 7);
    mesh.inflict(AWAY, NodeFault::Kill);
    // In a request, renames at this pace are refused.
    for by in (0..7).filter(|&it| it != AWAY) {
        mesh.command(by, |node, now| node.accept(now, group));
    }
    for step in 0..600 {
        for by in (0..7).filter(|&it| it != AWAY) {
            mesh.command(by, |node, now| Ok(node.rename(now, group, &format!("{step}")).is_ok()));
            mesh.run_for(Duration::from_millis(6));
        }
    }
    mesh.run_for(secs(10));
    mesh.inflict(AWAY, NodeFault::Start);
    mesh.run_for(secs(30));
    assert_eq!(mesh.group(AWAY, group).unwrap().shortage, None, "its ledger is full");
}

#[test]
fn a_removal_by_someone_who_took_part_in_a_storm_spreads_in_ten_seconds() {
    let link = LinkKeys { delay_ms: Some(10.0), ..LinkKeys::default() };
    let (mut mesh, group) = settled_on(Script::start_with(1, 6, link), 6);
    for step in 0..1200 {
        for by in 0..6 {
            mesh.command(by, |node, now| Ok(node.rename(now, group, &format!("{step}")).is_ok()));
            mesh.run_for(Duration::from_millis(6));
        }
    }
    mesh.run_for(secs(3));
    (0..2).for_each(|by| _ = mesh.remove(by, group, 4 + by));
    mesh.run_for(secs(10));
    assert_eq!(mesh.roster(2, group), (0..4).into(), "the removal waits for its author's ration");
    assert!(mesh.agree(group, 0..4));
    assert!((0..4).all(|node| mesh.group(node, group).unwrap().flooding.is_empty()));
}
