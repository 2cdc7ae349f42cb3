//! A seed replays a run.

use std::fs;

use tidewater_drill::{director::Log, scenario::Scenario, sim};

/// The history of a scenario with every kind of event, played on this many threads.
fn history(seed: u64, threads: usize) -> Vec<u8> {
    let scenario: Scenario = include_str!("../every-event.toml").parse().unwrap();
    let scenario = Scenario { seed, ..scenario };
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history.jsonl");
    rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
        let (log, _) = sim::run(&scenario, Log::create(&path).unwrap(), |_| ()).unwrap();
        log.close().unwrap();
    });
    fs::read(path).unwrap()
}

#[test]
fn a_seed_gives_the_same_history_through_every_kind_of_fault() {
    let first = history(1, 1);
    assert!(first.len() > 100_000);
    assert!(first == history(1, 3), "one seed gave two histories");
    assert!(first != history(2, 1), "two seeds gave one history");
}
