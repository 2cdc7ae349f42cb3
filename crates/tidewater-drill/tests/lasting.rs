//! A group has no last day: what it costs follows its size, and not its age.

use std::{path::Path, time::Duration};

use tidewater_drill::{
    NodeIndex,
    director::Log,
    scenario::{NodeFault, Scenario},
    sim::{self, Mesh},
};

/// The bytes of heap that a node had when it was stopped, if it just has been.
fn weigh(mesh: &mut Mesh, node: NodeIndex) -> Option<u64> {
    let remains = mesh.take_remains(node)?;
    Some(allocation_counter::measure(|| drop(remains)).bytes_current.unsigned_abs())
}

/// Plays days in which nodes are switched off each evening, and compares the last with the second.
fn check_days(scenario: &Scenario, day_s: u64) {
    let days = (scenario.duration_s as u64 / day_s) as usize;
    let mut memory = vec![Vec::new(); days];
    let (log, mut mesh) = sim::run_watched(scenario, Log::in_memory(), |mesh, _| {
        let day = (Duration::from_micros(mesh.now()).as_secs() / day_s) as usize;
        let weights = (0..scenario.nodes).filter_map(|node| weigh(mesh, node));
        memory[day.min(days - 1)].extend(weights);
    })
    .unwrap();
    let report = log.close().unwrap().unwrap().finish().unwrap();

    let mean = |all: &[u64]| all.iter().sum::<u64>() / all.len() as u64;
    let memory: Vec<_> = memory.iter().map(|day| mean(day)).collect();
    let air: Vec<_> = report.air.by_second.chunks_exact(day_s as usize).map(mean).collect();
    // The first node has never been stopped.
    mesh.call(0, |_, _| ());
    tidewater_drill::director::Runner::inflict(&mut mesh, 0, NodeFault::Kill);
    let tireless = weigh(&mut mesh, 0).unwrap();
    println!(
        "{report}\nheap of a node each evening {memory:?}, and of one that never stopped {tireless}"
    );
    println!("bytes a second on the air {air:?}");
    assert!(report.held(), "{:#?}", report.violations);
    assert!(memory[days - 1] * 10 <= memory[1] * 11 && air[days - 1] * 10 <= air[1] * 11);
}

#[test]
#[ignore = "takes half an hour and 20 GB"]
fn a_fortnight_keeps_every_promise_and_its_last_day_costs_no_more_than_its_second() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/fortnight.toml");
    let file = std::env::var("FORTNIGHT").map_or(file, Into::into);
    check_days(&Scenario::read(&file).unwrap(), 24 * 3600);
}

/// Each day has as many updates as ten real hours, and its night is long enough for several summaries.
#[test]
fn so_do_a_few_short_and_busy_days() {
    let night = |day: u64| {
        let (dusk, dawn) = (day * 1200 + 800, day * 1200 + 1199);
        format!(
            "{{ at_s = {dusk}, do = 'kill', nodes = '8..16' }}, {{ at_s = {dawn}, do = 'start', nodes = '8..16' }},"
        )
    };
    let text = format!(
        "nodes = 16
        duration_s = 4800
        event = [{}]
        link = {{ delay_ms = 20, jitter_ms = 10, loss = 0.05 }}
        groups = [{{ name = 'all', size = 13 }}]
        load = {{ messages_per_node_per_min = 0.5, updates_per_group_per_hour = 1200, keeps_size = true }}",
        (0..4).map(night).collect::<String>()
    );
    check_days(&text.parse().unwrap(), 1200);
}
