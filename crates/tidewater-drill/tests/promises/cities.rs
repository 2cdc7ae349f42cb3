//! What goes wrong only with hundreds in a group: on many access points, on busy ones, and in a split.

use test_case::test_matrix;
use tidewater_drill::{director::Log, scenario::Scenario, sim};
use tidewater_verdict::Report;

fn play(seed: u64, text: &str) -> Report {
    let scenario = Scenario { seed, ..text.parse().unwrap() };
    let (log, _) = sim::run(&scenario, Log::in_memory(), |_| ()).unwrap();
    let report = log.close().unwrap().unwrap().finish().unwrap();
    assert!(report.held(), "{report}");
    report
}

/// What the mean channel of a kind was offered, over its floor.
fn over_floor(report: &Report, channel: &str) -> f64 {
    report.airtime[channel].offered / report.airtime[channel].floor
}

/// Of the messages that were due in the five seconds from then.
fn p99_ms_from(report: &Report, second: u64) -> f64 {
    let bucket = report.diagnostics.waits_over_time.iter().find(|it| it.at_s == second);
    bucket.unwrap().shown_ms.p99.unwrap()
}

const SPRAWL: &str = include_str!("../../../../scenarios/cities/sprawl.toml");

#[test_matrix(1..=2)]
fn a_group_on_a_hundred_access_points_crosses_each_backbone_link_only_a_few_times(seed: u64) {
    let times = over_floor(&play(seed, SPRAWL), "hub.uplink");
    assert!(times < 9.0, "a hub's uplink carried {times:.1} times its floor");
}

#[test_matrix(1..=2)]
fn on_a_busy_access_point_messages_share_their_datagrams(seed: u64) {
    let report = play(seed, include_str!("../../../../scenarios/cities/busy-hall.toml"));
    let each = report.air.datagrams as f64 / report.shown_ms.n as f64;
    assert!(each < 1.6, "a reading took {each:.2} datagrams");
    assert!(report.shown_ms.p99 < Some(300.0), "{report}");
}

#[test_matrix(1..=2)]
fn five_seconds_into_a_split_no_author_gives_its_message_to_relays_beyond_it(seed: u64) {
    let report = play(seed, include_str!("../../../../scenarios/cities/flat-split.toml"));
    let p99 = p99_ms_from(&report, 10);
    assert!(p99 < 220.0, "the p99 was {p99} ms");
}

/// Each fifth of the backbone is cut off in turn, so one of them has the root of the trunks.
#[test]
#[should_panic(expected = "a reader in reach waited")]
fn known_issue_a_cut_off_hub_holds_up_nobody_else_for_three_seconds() {
    for hub in 0..5 {
        let (from, to) = (30 * hub, 30 * hub + 30);
        let rest = Vec::from_iter((0..from).chain(to..150).map(|it| it.to_string())).join(",");
        let cut =
            format!("[[event]]\nat_s = 5\ndo = 'partition'\nsides = ['{from}..{to}', '{rest}']");
        let longest = play(1, &format!("{SPRAWL}{cut}")).shown_ms.max.unwrap();
        assert!(longest < 3000.0, "a reader in reach waited {longest} ms");
    }
}
