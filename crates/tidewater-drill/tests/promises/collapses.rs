//! A jam drains, and nobody is left out for good.

use test_case::test_matrix;
use tidewater_drill::scenario::Scenario;
use tidewater_verdict::report::Diagnostics;

use crate::jams::{TEN_SECONDS, play};

fn scenario(name: &str, seed: u64) -> Scenario {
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
#[should_panic(expected = "it has not cleared")]
fn known_issue_a_crowd_that_takes_a_full_queue_for_a_split_does_not_keep_it_full() {
    assert_clears(scenario("jams/soundings-fill-the-air", 0));
}

#[test]
fn a_crowd_that_starts_in_a_jam_does_not_take_it_for_the_route() {
    assert_clears(scenario("jams/a-queue-passes-for-the-route", 0));
}

#[test_matrix([1, 2, 3])]
fn a_wiped_node_hears_a_site_behind_a_cut_and_sends_although_a_quarter_is_lost(seed: u64) {
    assert_clears(scenario("jams/wiped-behind-a-cut", seed));
}

#[test]
#[should_panic(expected = "some are left out")]
fn known_issue_guests_who_are_cut_off_just_after_their_invitations_join_once_the_split_heals() {
    let broken = play(&scenario("cities/cut-off-guests", 1)).broken;
    assert!(broken.is_empty(), "some are left out: {broken:?}");
}
