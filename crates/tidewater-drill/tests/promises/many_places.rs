//! A large group in a row of cells, with thin links between them.

use tidewater_drill::{director::Log, sim};
use tidewater_verdict::Report;

/// The reports of ten such cells of this `size` on three seeds, in each of which all promises hold.
fn play(size: usize, rest: &str) -> impl Iterator<Item = Report> {
    let cell = move |at: usize| {
        let uplink = |it| format!(", parent = 'c{it}', uplink = {{ kbit_s = 256, delay_ms = 10 }}");
        let (nodes, uplink) = (at * size..(at + 1) * size, at.checked_sub(1).map(uplink));
        let uplink = uplink.unwrap_or_default();
        format!("{{ name = 'c{at}', nodes = '{nodes:?}', air = {{ kbit_s = 39000 }}{uplink} }},")
    };
    (1..=3).map(move |seed| {
        let (nodes, cells) = (10 * size, String::from_iter((0..10).map(cell)));
        let link = "link = { delay_ms = 1 }";
        let text = format!("seed = {seed}\nnodes = {nodes}\n{link}\ncells = [{cells}]\n{rest}");
        let (log, _) = sim::run(&text.parse().unwrap(), Log::in_memory(), |_| ()).unwrap();
        let report = log.close().unwrap().unwrap().finish().unwrap();
        assert!(report.held(), "seed {seed}");
        report
    })
}

#[test]
fn whole_places_that_restart_together_write_within_seconds_though_others_are_gone() {
    let outage = "duration_s = 30
        groups = [{ name = 'all', size = 60 }]
        event = [
            { at_s = 1, do = 'destroy', nodes = '48..60' },
            { at_s = 1, do = 'kill', nodes = '12..48' },
            { at_s = 5, do = 'start', nodes = '12..48' },
        ]";
    for report in play(6, outage) {
        assert!(report.rejoin_ms.max.unwrap() < 6000.0, "{:?}", report.rejoin_ms);
    }
}

#[test]
fn a_joiner_fetches_the_ledger_from_its_own_place() {
    let join = "duration_s = 20
        bridged = true
        labelled = true
        groups = [{ name = 'all', size = 99, from = '0..99' }]
        event = [
            { at_s = 0, do = 'messages', group = 'all', count = 1 },
            { at_s = 10, do = 'updates', group = 'all', count = 1, by = '0..10', mix = { join = 1 } },
        ]";
    for report in play(10, join) {
        // The commit takes up to a second along the row, and the ledger would take as long again.
        assert!(report.update_ms.max.unwrap() < 1500.0, "{:?}", report.update_ms);
    }
}
