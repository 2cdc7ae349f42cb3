//! Groups that span several places, with thin links or cuts between them.

use test_case::test_matrix;
use tidewater_drill::{director::Log, scenario::Scenario, sim};
use tidewater_verdict::report::Report;

fn play(text: &str, seed: u64) -> Report {
    let scenario = Scenario { seed, ..text.parse().unwrap() };
    let (log, _) = sim::run(&scenario, Log::in_memory(), |_| ()).unwrap();
    log.close().unwrap().unwrap().finish().unwrap()
}

#[test_matrix([1, 2])]
fn a_row_of_sites_that_hear_only_their_neighbours_is_mapped_before_its_pipes_fill(seed: u64) {
    let report = play(include_str!("../../../../scenarios/jams/row-of-sites.toml"), seed);
    assert!(report.diagnostics.broken.is_empty(), "{:?}", report.diagnostics.broken);
    assert!(report.shown_ms.p99.unwrap() < 10_000.0, "{:?}", report.shown_ms.p99);
}

#[test_matrix([1, 2])]
fn a_burst_over_thin_links_in_series_sets_off_no_search_that_fills_them(seed: u64) {
    let report = play(include_str!("../../../../scenarios/jams/small-valleys.toml"), seed);
    assert!(report.diagnostics.broken.is_empty(), "{:?}", report.diagnostics.broken);
    assert!(report.shown_ms.p99.unwrap() < 6_000.0, "{:?}", report.shown_ms.p99);
}

#[test]
#[should_panic(expected = "they agreed late")]
fn known_issue_one_pair_joins_the_halves_of_four_places_soon_after_they_are_split() {
    let text = include_str!("../../../../scenarios/jams/one-pair.toml");
    crate::jams::assert_agrees_in_time(&text.replace("count = 2", "count = 4"), [1]);
}

#[test]
fn one_pair_joins_the_halves_of_four_places_once_they_have_been_split_for_a_minute() {
    let text = include_str!("../../../../scenarios/jams/one-pair.toml")
        .replace("count = 2", "count = 4")
        .replace("at_s = 30", "at_s = 60")
        .replace("duration_s = 45", "duration_s = 80");
    assert_eq!(play(&text, 1).diagnostics.agreed_for_good_ms, Some(0.0));
}

/// Left to anti-entropy, the slowest took 7 to 10 s.
#[test]
fn the_push_goes_by_way_of_another_place_to_neighbours_who_are_not_heard() {
    let text = include_str!("../../../../scenarios/jams/a-team-roams-beside-a-cut.toml");
    let report = play(text, 61_000_025);
    assert!(report.diagnostics.broken.is_empty(), "{:?}", report.diagnostics.broken);
    assert!(report.shown_ms.p99.unwrap() < 4_000.0, "{:?}", report.shown_ms.p99);
}

/// What the busiest uplink was offered in the whole run, as a share of what it carries.
fn busiest_uplink(report: &Report) -> f64 {
    let uplinks = report.airtime.iter().filter(|it| it.0.ends_with(".uplink"));
    uplinks.map(|it| it.1.most).reduce(f64::max).unwrap()
}

#[test]
#[should_panic(expected = "the link is offered")]
fn known_issue_thin_links_are_found_that_add_far_less_to_a_round_trip_than_jitter_does() {
    let text = include_str!("../../../../scenarios/jams/thin-links-in-jitter.toml");
    for offered in (1..=4).map(|seed| busiest_uplink(&play(text, seed))) {
        assert!(offered < 0.5, "the link is offered {offered} of its time");
    }
}

#[test]
#[should_panic(expected = "the link is offered")]
fn known_issue_a_map_that_has_become_wrong_is_mended_in_the_jam_that_it_makes() {
    let text = include_str!("../../../../scenarios/jams/unseen-walk.toml");
    for offered in (1..=4).map(|seed| busiest_uplink(&play(text, seed))) {
        assert!(offered < 1.25, "the link is offered {offered} of its time");
    }
}
