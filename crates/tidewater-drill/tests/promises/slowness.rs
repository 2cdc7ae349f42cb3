//! Where nothing is lost or wrong, but it takes too long or costs too much.

use rayon::prelude::*;
use tidewater_drill::{
    scenario::Scenario,
    swarm::{Outlook, is_fair},
};
use tidewater_verdict::report::Report;

use crate::{
    collapses::scenario,
    jams::{LONGEST_DRAIN_S, report},
};

const TEN_SECONDS_MS: f64 = 10_000.0;

/// Plays every one of these. Each must end with all in order, and with its `figure` within the limit.
#[track_caller]
fn assert_at_most(
    limit: f64,
    runs: impl IntoIterator<Item = Scenario>,
    figure: impl Fn(&Report) -> f64 + Sync,
) {
    let play = |scenario: Scenario| {
        let report = report(&Scenario { drain_s: LONGEST_DRAIN_S, ..scenario });
        let end = Outlook::of(&report);
        assert!(matches!(end, Outlook::Late { .. }), "seed {} ends {end}", report.seed);
        figure(&report)
    };
    let figures: Vec<f64> = Vec::from_iter(runs).into_par_iter().map(play).collect();
    assert!(figures.iter().all(|&it| it <= limit), "over the limit of {limit}: {figures:.0?}");
}

fn seeds(name: &str, count: u64) -> Vec<Scenario> {
    Vec::from_iter((1..=count).map(|seed| scenario(name, seed)))
}

/// The same, where the processors have the room that the ten seconds ask for.
fn fair_seeds(name: &str, count: u64) -> Vec<Scenario> {
    let runs = seeds(name, count);
    assert!(runs.iter().all(is_fair), "{name} asks too much");
    runs
}

fn agreed_ms(report: &Report) -> f64 {
    report.diagnostics.agreed_for_good_ms.unwrap()
}

/// Someone who had not even heard of the group has sent nothing, which is over any limit.
fn saved_ms(report: &Report) -> f64 {
    report.saved_ms.max.unwrap_or(f64::INFINITY)
}

#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_a_wiped_node_behind_a_lossy_cut_has_its_message_saved_in_ten_seconds() {
    assert_at_most(TEN_SECONDS_MS, seeds("jams/wiped-behind-a-cut", 3), saved_ms);
}

fn assert_few_commits(runs: impl IntoIterator<Item = Scenario>) {
    assert_at_most(10.0, runs, |it| it.heals[0].commits as f64);
}

#[test]
fn a_heal_takes_few_commits() {
    let runs = seeds("slow/starved-heal", 2).into_iter();
    assert_few_commits(runs.map(|it| Scenario { cpu_share: None, ..it }));
}

#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_a_heal_takes_few_commits_on_overloaded_cores() {
    assert_few_commits(seeds("slow/starved-heal", 2));
}

#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_members_on_a_busy_host_agree_ten_seconds_after_a_heal() {
    assert_at_most(TEN_SECONDS_MS, fair_seeds("slow/busy-heal", 6), agreed_ms);
}

#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_many_who_start_together_on_a_busy_host_agree_and_send_in_ten_seconds() {
    let slower = |it: &Report| agreed_ms(it).max(saved_ms(it));
    assert_at_most(TEN_SECONDS_MS, fair_seeds("slow/busy-start", 4), slower);
}

#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_a_group_over_150_sites_has_a_p99_of_a_second_while_a_hub_is_cut_off() {
    assert_at_most(1000.0, seeds("slow/sprawl", 2), |it| it.shown_ms.p99.unwrap());
}

/// At Wi-Fi's lowest rate a broadcast takes about a millisecond, so a thousand fill the air.
#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_the_halves_of_a_subnet_try_under_a_thousand_addresses_a_second_in_vain() {
    assert_at_most(1000.0, seeds("slow/split-subnet", 1), |it| it.vain_addresses as f64);
}

#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_sleepers_agree_ten_seconds_after_all_have_woken() {
    let drawn = [
        include_str!("../../../../scenarios/slow/sleepers-1.toml"),
        include_str!("../../../../scenarios/slow/sleepers-2.toml"),
        include_str!("../../../../scenarios/slow/sleepers-3.toml"),
    ];
    assert_at_most(TEN_SECONDS_MS, drawn.map(|it| it.parse().unwrap()), agreed_ms);
}

#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_a_kept_scenario_holds_on_other_seeds_than_its_own() {
    let runs = [1, 12, 19].map(|seed| scenario("regressions/hub-full-of-relayed-handshakes", seed));
    let runs = runs.map(|it| Scenario { min_drain_s: 40.0, ..it });
    assert_at_most(TEN_SECONDS_MS, runs, agreed_ms);
}

#[test]
fn a_large_scenario_of_the_first_swarm_holds_on_other_seeds_than_its_own() {
    let all: toml::Table = include_str!("../first-swarm.toml").parse().unwrap();
    let kept: Scenario = all["large"]["large-5"].clone().try_into().unwrap();
    let runs = (1..=8).map(|seed| Scenario { seed, ..kept.clone() });
    assert_at_most(TEN_SECONDS_MS, runs, agreed_ms);
}

#[test]
#[should_panic(expected = "over the limit")]
fn known_issue_a_newcomer_on_lossy_links_has_its_message_saved_in_ten_seconds() {
    assert_at_most(TEN_SECONDS_MS, seeds("slow/lossy-newcomer", 16), saved_ms);
}
