//! Random scenarios around one lost disk, which the swarm seldom draws.
//!
//! A node applies a removal before one or two witnesses, loses its disk, and writes at once, while the
//! witnesses are away, slow or removed. `LOST_DISK_SEEDS=1000..4000` runs other seeds than CI does.

use std::{env, ops::Range};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_drill::{NodeIndex, swarm};

/// Events, each with its time.
#[derive(Default)]
struct Events(Vec<(f64, String)>);

impl Events {
    fn add(&mut self, at: f64, what: &str, keys: &str) {
        self.0.push((at, format!("{{ at_s = {at:.3}, do = \"{what}\", {keys} }}")));
    }

    fn fault(&mut self, at: f64, what: &str, nodes: &[NodeIndex]) {
        self.add(at, what, &format!("nodes = {}", set(nodes)));
    }

    fn split(&mut self, at: f64, some: &[NodeIndex], nodes: NodeIndex) {
        let rest: Vec<_> = (0..nodes).filter(|it| !some.contains(it)).collect();
        self.add(at, "partition", &format!("sides = [{}, {}]", set(some), set(&rest)));
    }

    fn heal(&mut self, at: f64) {
        self.0.push((at, format!("{{ at_s = {at:.3}, do = \"heal\" }}")));
    }

    fn remove(&mut self, at: f64, by: &[NodeIndex], target: &[NodeIndex]) {
        let keys = format!("count = 1, by = {}, target = {}", set(by), set(target));
        self.add(at, "updates", &format!("group = \"main\", mix = {{ remove = 1 }}, {keys}"));
    }

    fn write(&mut self, at: f64, by: &[NodeIndex], keys: &str) {
        self.add(at, "messages", &format!("group = \"main\", by = {}, {keys}", set(by)));
    }
}

fn set(nodes: &[NodeIndex]) -> String {
    format!("\"{}\"", Vec::from_iter(nodes.iter().map(NodeIndex::to_string)).join(","))
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn draw_events(rng: &mut Rng, members: NodeIndex, nodes: NodeIndex) -> String {
    let (mut events, mut all) = (Events::default(), Vec::from_iter(0..members));
    rng.shuffle(&mut all);
    let (side, rest) = all.split_at(pick(rng, &[2, 2, 3]));
    let (me, witnesses) = side.split_at(1);
    let losers = [me, &rest[..pick(rng, &[0, 0, 1, rest.len() / 2])]].concat();
    let removed_at = 2.0 + 3.0 * rng.f64();
    let lost_at = removed_at + 1.0 + 3.0 * rng.f64();
    let started_at = lost_at + pick(rng, &[0.01, 1.0, 5.0]) * rng.f64();
    let back_at = started_at + 0.01 + pick(rng, &[2.0, 10.0, 25.0]) * rng.f64();
    events.fault(1.0, "backup", &losers);
    events.split(1.5, side, nodes);
    events.remove(removed_at, side, rest);
    if rng.f64() < 0.3 {
        events.remove(removed_at + 1.0, rest, witnesses);
    }
    events.fault(lost_at, pick(rng, &["restore", "restore", "wipe"]), &losers);
    events.heal(started_at);
    match rng.u8(..6) {
        0 | 1 => {}
        2 => {
            events.split(started_at, witnesses, nodes);
            events.heal(back_at);
        }
        3 => {
            let keys = format!("nodes = {}, for_s = {:.3}", set(witnesses), back_at - started_at);
            events.add(started_at, "hold", &keys);
        }
        _ => {
            let (away, back) = pick(rng, &[("pause", "resume"), ("kill", "start")]);
            events.fault(lost_at, away, witnesses);
            events.fault(back_at, back, witnesses);
        }
    }
    events.fault(started_at, "start", &losers);
    events.write(started_at + 0.01, me, "count = 4, over_s = 12");
    if rng.f64() < 0.2 {
        let again_at = started_at + 6.0 * rng.f64();
        events.fault(again_at, pick(rng, &["kill", "power_loss"]), me);
        events.fault(again_at + 0.1, "start", me);
    }
    if rng.f64() < 0.25 {
        events.fault(20.0 * rng.f64(), "destroy", &[pick(rng, rest)]);
    }
    if rng.f64() < 0.3 {
        let keys = format!("count = {}, bytes = [500, 4000]", rng.u8(5..=30));
        events.write(started_at, witnesses, &keys);
    }
    events.0.sort_by(|a, b| a.0.total_cmp(&b.0));
    Vec::from_iter(events.0.into_iter().map(|(_, event)| event)).join(",\n")
}

fn draw(seed: u64, sizes: Range<NodeIndex>) -> String {
    let rng = &mut Rng::with_seed(seed);
    let members = rng.u32(sizes);
    let nodes = members + rng.u32(..3);
    let events = draw_events(rng, members, nodes);
    let (delay, loss) = (pick(rng, &[1, 20, 60]), pick(rng, &[0.0, 0.1, 0.3]) * rng.f64());
    let (rate, queue) = (pick(rng, &[256, 512, 2000]), pick(rng, &[20, 500, 2000]));
    let cap = rng.bool().then(|| format!(", node_kbit_s = {rate}, queue_ms = {queue}"));
    let (cap, summaries) = (cap.unwrap_or_default(), pick(rng, &["", "", "summary_period = 2"]));
    let (chat, updates) = (if members > 12 { 1 } else { 4 }, pick(rng, &[0, 0, 300, 1200]));
    format!(
        "name = \"lost-disk-{seed}\"\nseed = {seed}\nnodes = {nodes}\nduration_s = 40\n{summaries}\n\
         link = {{ delay_ms = {delay}, jitter_ms = 10, loss = {loss:.3}{cap} }}\n\
         groups = [{{ name = \"main\", size = {members}, from = \"0..{members}\" }}]\n\
         load = {{ messages_per_node_per_min = {chat}, updates_per_group_per_hour = {updates} }}\n\
         event = [\n{events}\n]\n"
    )
}

/// Removal and order hold, and what is accepted is sent. How soon all agree is for the swarm to judge.
fn nothing_leaks(usual: Range<u64>, sizes: Range<NodeIndex>) {
    let chosen = env::var("LOST_DISK_SEEDS").ok().map(|text| {
        let (from, to) = text.split_once("..").expect("a range, such as 1000..4000");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let judge = |seed| {
        let file = draw(seed, sizes.clone());
        let mut failures = swarm::trial(&file.parse().unwrap()).failures;
        failures.retain(|it| !it.detail.starts_with("convergence/"));
        failures.first().map(|first| format!("{}\n{file}", first.detail))
    };
    let failed: Vec<_> = chosen.unwrap_or(usual).into_par_iter().filter_map(judge).collect();
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
}

#[test]
fn nothing_leaks_from_a_small_group() {
    nothing_leaks(0..100, 4..13);
}

#[test]
fn nothing_leaks_from_a_large_group() {
    nothing_leaks(0..3, 38..71);
}
