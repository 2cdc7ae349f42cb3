//! A jam drains, and nobody is left out for good.

use test_case::test_matrix;
use tidewater_drill::{scenario::Scenario, swarm::Outlook};
use tidewater_verdict::report::Diagnostics;

use crate::jams::{LONGEST_DRAIN_S, TEN_SECONDS, judge, play};

pub fn scenario(name: &str, seed: u64) -> Scenario {
    let file = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario { seed, ..Scenario::read(file.as_ref()).unwrap() }
}

/// All agree by the end of the drain, and nothing has been broken but the ten seconds.
#[track_caller]
fn assert_clears(scenario: Scenario) {
    let Diagnostics { mut broken, agreed_for_good_ms, .. } = play(&scenario);
    broken.retain(|it, _| !TEN_SECONDS.contains(it));
    assert!(broken.is_empty() && agreed_for_good_ms.is_some(), "it has not cleared: {broken:?}");
}

#[test]
fn a_crowd_that_takes_a_full_queue_for_a_split_does_not_keep_it_full() {
    assert_clears(scenario("jams/soundings-fill-the-air", 0));
}

#[test]
fn a_crowd_that_starts_in_a_jam_does_not_take_it_for_the_route() {
    assert_clears(scenario("jams/a-queue-passes-for-the-route", 0));
}

#[test]
fn a_crowd_that_is_answered_at_home_does_not_keep_a_link_abroad_full() {
    assert_clears(scenario("jams/thin-links-in-series", 63_000_112));
}

#[test_matrix([1, 2, 3])]
fn a_wiped_node_hears_a_site_behind_a_cut_and_sends_although_a_quarter_is_lost(seed: u64) {
    assert_clears(scenario("jams/wiped-behind-a-cut", seed));
}

#[test]
fn guests_who_are_cut_off_just_after_their_invitations_join_once_the_split_heals() {
    let broken = play(&scenario("cities/cut-off-guests", 1)).broken;
    assert!(broken.is_empty(), "some are left out: {broken:?}");
}

#[test_matrix(1..=8)]
fn a_crowd_that_has_taken_a_full_queue_for_the_route_takes_that_back(seed: u64) {
    let scenario = scenario("jams/short-queue-is-taken-for-distance", seed);
    let (outlook, _) = judge(&Scenario { drain_s: LONGEST_DRAIN_S, ..scenario });
    assert!(matches!(outlook, Outlook::Late { .. }), "it stays {outlook}");
}
