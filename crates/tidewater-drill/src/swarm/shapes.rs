//! The shapes of mesh that a large group is tried on, as `[[between]]` tables.
//!
//! The ten seconds can be promised only where the links can carry a heal in that time. In a group
//! of 140, one member has to take in about 60 KB for a rejoin, and a site about as much for each
//! dozen commits. That is one second of the thinnest radio or pipe here.

use std::ops::Range;

use fastrand::Rng;

use crate::NodeIndex;

/// A mesh in which not everyone hears everyone alike.
pub struct Shape {
    /// Its tables.
    pub text: String,
    /// Whether a few nodes carry everything for a crowd. They have to send each item once for
    /// every member behind them, which no radio with a cap does in time.
    pub has_hubs: bool,
}

type Nodes = Range<NodeIndex>;

/// Draws one for this many nodes. Every node stays connected, while all are running.
pub fn draw(rng: &mut Rng, nodes: NodeIndex) -> Shape {
    let (tables, has_hubs) = match rng.u32(..10) {
        0..=2 => (Vec::new(), false),
        3 | 4 => (outposts(rng, nodes), false),
        5 => (chain(rng.u32(2..=4), nodes), false),
        6 => (bridge(rng, nodes), true),
        7 => (star(rng, nodes), true),
        _ => (sites(rng, nodes), false),
    };
    Shape { text: tables.concat(), has_hubs }
}

/// A few nodes hear only one or two of the rest.
fn outposts(rng: &mut Rng, nodes: NodeIndex) -> Vec<String> {
    let count = rng.u32(1..=3);
    let mut tables = vec![cut(0..count, 0..nodes)];
    for outpost in 0..count {
        let first = rng.u32(count..nodes - 1);
        tables.push(between(outpost..outpost + 1, first..first + rng.u32(1..=2), "cut = false"));
    }
    tables
}

/// The first nodes hear only those beside them, and the last of them one of the rest.
fn chain(length: NodeIndex, nodes: NodeIndex) -> Vec<String> {
    (0..length).map(|node| cut(node..node + 1, node + 2..nodes)).collect()
}

/// Two camps, and a few nodes that hear both.
fn bridge(rng: &mut Rng, nodes: NodeIndex) -> Vec<String> {
    let camp = rng.u32(4..nodes / 2);
    vec![cut(0..camp, camp + rng.u32(1..=3)..nodes)]
}

/// Some nodes, or all, hear only a hub or two.
fn star(rng: &mut Rng, nodes: NodeIndex) -> Vec<String> {
    let (hubs, end) = (rng.u32(1..=2), if rng.bool() { nodes } else { rng.u32(8..nodes) });
    vec![cut(hubs..end, hubs..nodes)]
}

/// Two or three sites on shared pipes. The outer two of three may have none between them.
fn sites(rng: &mut Rng, nodes: NodeIndex) -> Vec<String> {
    let count = rng.u32(2..=3);
    let site = |at| at * nodes / count..(at + 1) * nodes / count;
    let (delay_ms, kbit_s) = (40 * rng.u32(1..=2), 512 * rng.u32(1..=2));
    let pipe = format!("delay_ms = {delay_ms}\nshared_kbit_s = {kbit_s}");
    let mut tables: Vec<_> = (1..count).map(|at| between(site(at - 1), site(at), &pipe)).collect();
    if count == 3 {
        tables.push(between(site(0), site(2), if rng.bool() { "cut = true" } else { &pipe }));
    }
    tables
}

fn cut(a: Nodes, b: Nodes) -> String {
    between(a, b, "cut = true")
}

fn between(a: Nodes, b: Nodes, keys: &str) -> String {
    format!("\n[[between]]\na = \"{a:?}\"\nb = \"{b:?}\"\n{keys}\n")
}
