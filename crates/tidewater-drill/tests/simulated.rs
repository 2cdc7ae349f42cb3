//! The simulator, and the nodes under it.

use std::{fs, path::Path, time::Duration};

use test_case::test_matrix;
use tidewater_drill::{
    director::Log,
    scenario::{NodeFault, Scenario},
    sim::{self, Script},
    swarm::{self, Outlook},
};

const PATIENCE: Duration = Duration::from_secs(30);

fn read(path: &str) -> Scenario {
    Scenario::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join(path)).unwrap()
}

fn history(scenario: &Scenario, threads: usize) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
    let log = Log::create(file.path()).unwrap();
    pool.install(|| sim::run(scenario, log, |_| ()).unwrap().0.close().unwrap());
    fs::read(file.path()).unwrap()
}

#[test]
fn a_seed_gives_the_same_history_on_any_number_of_threads() {
    // Large enough for windows to be run in parallel.
    let mut scenario = read("../../scenarios/smoke.toml");
    scenario.nodes = 60;
    (scenario.groups[0].size.min, scenario.groups[0].size.max, scenario.groups[0].from) =
        (50, 50, None);
    let alone = history(&scenario, 1);
    assert!(alone == history(&scenario, 4));
    scenario.seed += 1;
    assert!(alone != history(&scenario, 4));
}

#[test]
fn the_promises_hold_through_every_kind_of_event() {
    let failures = swarm::trial(&read("tests/every-event.toml")).failures;
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[should_panic(expected = "some are late or stuck")]
fn known_issue_the_promises_hold_for_three_hundred_small_seeds_of_the_swarm_and_twelve_larger_ones()
{
    let some = |count, sizes| swarm::seeds(0, sizes).take(count);
    let seeds = some(1, 141..=200).chain(some(3, 61..=140)).chain(some(8, 25..=60));
    let mut stuck = Vec::new();
    let summary = swarm::run(seeds.chain(some(300, 3..=24)), |seed, trial, _| {
        let is_unusable = trial.failures.iter().any(|it| it.kind.starts_with("unusable"));
        let is_wrong = matches!(trial.outlook, Some(Outlook::Wrong(_)));
        assert!(!is_unusable && !is_wrong, "seed {seed}: {trial:#?}");
        stuck.extend(matches!(trial.outlook, Some(Outlook::Stuck(_))).then_some(seed));
    });
    assert_eq!(summary.seeds, 312);
    assert!(summary.failed <= 12 && stuck.len() <= 3, "too many, with {stuck:?}: {summary}");
    stuck.into_iter().for_each(assert_drains_in_five_minutes);
    assert!(summary.failed == 0, "some are late or stuck: {summary}");
}

fn assert_drains_in_five_minutes(seed: u64) {
    let drawn = swarm::scenario(seed).parse().unwrap();
    let outlook = swarm::trial(&Scenario { drain_s: 300.0, ..drawn }).outlook;
    assert!(!matches!(outlook, Some(Outlook::Wrong(_))), "seed {seed} is {outlook:?}");
    assert!(!matches!(outlook, Some(Outlook::Stuck(_))), "it never drains: {seed}, {outlook:?}");
}

#[test]
fn fifty_whose_route_grows_as_losses_begin_do_not_throttle_themselves_for_minutes() {
    let outlook = swarm::trial(&swarm::scenario(148).parse().unwrap()).outlook;
    assert!(matches!(outlook, None | Some(Outlook::Late { .. })), "{outlook:?}");
}

/// The same, where a round trip grows by 250 ms and not by 150.
#[test_matrix(1..=3)]
#[should_panic(expected = "they still throttle themselves")]
fn known_issue_fifty_whose_route_grows_by_more_do_not_throttle_themselves_for_a_minute(seed: u64) {
    let text = swarm::scenario(148).replace("delay_ms = 80", "delay_ms = 130");
    let outlook = swarm::trial(&Scenario { seed, ..text.parse().unwrap() }).outlook;
    assert!(!matches!(outlook, Some(Outlook::Wrong(_))), "{outlook:?}");
    assert!(!matches!(outlook, Some(Outlook::Stuck(_))), "they still throttle themselves");
}

#[test]
fn a_burst_among_fifty_on_one_lossy_channel_drains_in_five_minutes() {
    assert_drains_in_five_minutes(148);
}

#[test]
fn a_failure_is_called_late_only_if_more_time_mends_it() {
    let outlook = |link: &str| {
        let text = format!(
            r#"
            nodes = 3
            duration_s = 2
            groups = [{{ name = "ops", size = 3 }}]
            event = [
                {{ at_s = 1, do = "set_link", {link} }},
                {{ at_s = 1, do = "updates", group = "ops", count = 1, over_s = 0, mix = {{ refresh = 1 }} }},
            ]
            "#
        );
        let trial = swarm::trial(&text.parse().unwrap());
        assert!(!trial.failures.is_empty());
        trial.outlook.unwrap()
    };
    let slow = outlook("delay_ms = 12000");
    assert!(matches!(slow, Outlook::Late { right_after_ms: 11_000.0.. }), "{slow}");
    let slower_than_the_wait = outlook("delay_ms = 70000");
    assert!(matches!(slower_than_the_wait, Outlook::Stuck(_)), "{slower_than_the_wait}");
}

#[test]
fn a_join_that_follows_a_move_at_once_is_by_the_new_card() {
    let text = r#"
        name = "moved, then invited"
        seed = 1
        nodes = 4
        duration_s = 2
        groups = [{ name = "ops", size = 3, from = "0..3" }]
        event = [
            { at_s = 1, do = "move", nodes = "3" },
            { at_s = 1, do = "updates", group = "ops", count = 1, over_s = 0, mix = { join = 1 } },
        ]
    "#;
    let scenario = text.parse().unwrap();
    let failures = swarm::trial(&scenario).failures;
    assert!(failures.is_empty(), "{failures:#?}");
    let history = String::from_utf8(history(&scenario, 1)).unwrap();
    assert!(history.contains(r#"{"snapshot":{"node":3,"group":0,"standing":"member""#));
}

#[test]
fn a_join_that_waits_for_a_card_is_not_overtaken_by_the_next_fault() {
    let text = r#"
        name = "moved, invited, and the inviter killed"
        seed = 1
        nodes = 4
        duration_s = 2
        groups = [{ name = "ops", size = 3, from = "0..3" }]
        event = [
            { at_s = 1, do = "move", nodes = "3" },
            { at_s = 1, do = "updates", group = "ops", count = 1, over_s = 0, by = "0", mix = { join = 1 } },
            { at_s = 1, do = "kill", nodes = "0" },
        ]
    "#;
    let history = String::from_utf8(history(&text.parse().unwrap(), 1)).unwrap();
    assert!(history.contains(r#""command":{"join":3}"#));
}

#[test]
fn a_crash_in_mid_sync_loses_the_writes_only_if_the_power_goes() {
    for (fault, groups_left) in [(NodeFault::Kill, 1), (NodeFault::PowerLoss, 0)] {
        let mut mesh = Script::start(1);
        mesh.crash_after_syncs(0, 0, fault);
        mesh.command(0, |node, now| node.create_group(now, "camp"));
        mesh.wait_for(PATIENCE, |mesh| mesh.node(0).is_none());
        mesh.inflict(0, NodeFault::Start);
        assert_eq!(mesh.node(0).unwrap().0.groups().len(), groups_left, "{fault:?}");
    }
}

#[test]
fn a_tapped_datagram_can_be_carried_across_a_partition_by_hand() {
    let mut mesh = Script::start(2);
    let group = mesh.create_group(0..2);
    mesh.run_for(Duration::from_secs(1));
    mesh.partition([[0], [1]]);
    mesh.tap();
    mesh.send(0, group, "by hand");
    mesh.run_for(Duration::from_millis(100));
    assert!(mesh.inbox(1, group).is_empty());
    let from = mesh.address(0);
    for datagram in mesh.take_tapped().into_iter().filter(|datagram| datagram.from == 0) {
        mesh.inject(from, 1, datagram.bytes);
    }
    mesh.wait_for(PATIENCE, |mesh| mesh.inbox(1, group) == ["by hand"]);
}

#[test]
fn the_nodes_kinds_of_datagram_add_up_to_the_air_that_the_drill_counts() {
    let (log, _) = sim::run(&read("tests/every-event.toml"), Log::in_memory(), |_| ()).unwrap();
    let air = log.close().unwrap().unwrap().finish().unwrap().air;
    let bytes: u64 = air.by_kind.values().map(|kind| kind.bytes).sum();
    // The two counts begin and end a moment apart.
    assert!(bytes.abs_diff(air.bytes) <= air.bytes / 100, "{air:?}");
    for kind in ["first_sends", "retries", "acks", "probes", "handshakes", "digests"] {
        assert!(air.by_kind[kind].datagrams > 0, "no {kind} in {air:?}");
    }
}

#[test_matrix([43, 67, 104])]
fn words_and_rosters_are_true_after_long_splits_with_much_turnover(seed: u64) {
    let text = include_str!("../../../scenarios/regressions/formers-owe-each-other.toml");
    let swarm::Trial { failures, outlook, .. } =
        swarm::trial(&Scenario { seed, ..text.parse().unwrap() });
    assert!(matches!(outlook, None | Some(Outlook::Late { .. })), "{outlook:?}: {failures:#?}");
    let is_wrong = failures.iter().any(|it| it.kind == "UntrueWord" || it.kind == "WrongRoster");
    assert!(!is_wrong, "a word or a roster is wrong");
}

#[test]
fn the_address_of_a_destroyed_or_moved_node_is_tried_in_vain_and_that_of_a_killed_one_is_not() {
    for (fault, is_dead) in [("destroy", true), ("move", true), ("kill", false)] {
        let scenario = format!(
            "nodes = 4\nduration_s = 5\nlink = {{ delay_ms = 20 }}
            groups = [{{ name = 'ops', size = 4 }}]
            event = [
                {{ at_s = 1, do = '{fault}', nodes = '3' }},
                {{ at_s = 1, do = 'messages', group = 'ops', count = 3, over_s = 0, by = '0..3' }},
            ]"
        );
        let (log, _) = sim::run(&scenario.parse().unwrap(), Log::in_memory(), |_| ()).unwrap();
        let vain = log.close().unwrap().unwrap().finish().unwrap().vain_addresses;
        assert!(if is_dead { (1..=3).contains(&vain) } else { vain == 0 }, "{fault}: {vain}");
    }
}
