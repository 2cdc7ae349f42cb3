//! What the push brings by itself, long before any round of hellos would.

use tidewater_drill::{director::Log, sim};
use tidewater_verdict::Report;

/// The reports of this scenario on three seeds, in each of which all promises hold.
fn play(scenario: &str) -> impl Iterator<Item = Report> {
    (1..=3).map(move |seed| {
        let scenario = format!("seed = {seed}\n{scenario}").parse().unwrap();
        let (log, _) = sim::run(&scenario, Log::in_memory(), |_| ()).unwrap();
        let report = log.close().unwrap().unwrap().finish().unwrap();
        assert!(report.held(), "seed {seed}");
        report
    })
}

/// Set-up has no cuts, so the first map has a quick way between the outer two.
#[test]
fn trunks_go_round_a_way_that_has_been_cut() {
    let row = "nodes = 48
        duration_s = 40
        link = { delay_ms = 1 }
        between = [
            { a = '0..12', b = '12..24', delay_ms = 20 },
            { a = '12..24', b = '24..36', delay_ms = 25 },
            { a = '24..36', b = '36..48', delay_ms = 30 },
            { a = '0..12', b = '24..48', delay_ms = 5, cut = true },
            { a = '12..24', b = '36..48', delay_ms = 10, cut = true },
        ]
        groups = [{ name = 'all', size = 48 }]
        event = [
            { at_s = 0, do = 'updates', group = 'all', count = 8, over_s = 16, mix = { refresh = 1 } },
            { at_s = 30, do = 'messages', group = 'all', count = 20, over_s = 10 },
        ]";
    for report in play(row) {
        // From end to end takes 75 ms.
        assert!(report.shown_ms.max.unwrap() < 120.0, "{:?}", report.shown_ms);
    }
}

#[test]
fn the_only_member_at_a_site_has_two_receipts_without_asking_again() {
    let chain = "nodes = 16
        duration_s = 20
        link = { delay_ms = 1 }
        cells = [
            { name = 'base', nodes = '1..16', air = { kbit_s = 39000 } },
            { name = 'post', nodes = '0', air = { kbit_s = 39000 }, parent = 'base', uplink = { kbit_s = 8000, delay_ms = 20 } },
        ]
        groups = [{ name = 'all', size = 16 }]
        event = [{ at_s = 5, do = 'messages', group = 'all', by = '0', count = 5, over_s = 15 }]";
    for report in play(chain) {
        // A round trip takes 42 ms, and the first time a handshake takes another.
        assert!(report.saved_ms.max.unwrap() < 120.0, "{:?}", report.saved_ms);
    }
}

#[test]
fn messages_of_several_authors_do_not_wait_for_each_other_in_one_relays_radio() {
    let burst = "nodes = 72
        duration_s = 6
        link = { delay_ms = 20, node_kbit_s = 2000 }
        groups = [{ name = 'all', size = 72 }]
        event = [{ at_s = 5, do = 'messages', group = 'all', count = 8, over_s = 0, bytes = 300 }]";
    for report in play(burst) {
        // One relay would need 340 ms for them all.
        assert!(report.shown_ms.p50.unwrap() < 120.0, "{:?}", report.shown_ms);
    }
}
