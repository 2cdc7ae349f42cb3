//! The networks that the swarm draws, as `[[between]]` and `[[cells]]` tables.
//!
//! Capacities grow with the number of nodes, so that a group of any size can fill them.

use std::ops::Range;

use fastrand::Rng;

use crate::NodeIndex;

/// With room for all who may roam there.
const MOST_IN_A_CELL: NodeIndex = 125;

/// One network.
#[derive(Default)]
pub struct Network {
    /// Its tables.
    pub text: String,
    /// How many cells named `ap` it has.
    pub access_points: NodeIndex,
}

type Nodes = Range<NodeIndex>;

/// Draws one in which every node stays connected, while all are running.
pub fn draw(rng: &mut Rng, nodes: NodeIndex) -> Network {
    let text = match rng.u32(..10) {
        0..=3 => shape(rng, nodes),
        4 | 5 => channel(rng, nodes) + &shape(rng, nodes),
        6 | 7 => sites(rng, nodes),
        _ => return cells(rng, nodes),
    };
    Network { text, access_points: 0 }
}

/// The key for a queue's length, from next to none to a badly bloated one.
pub fn queue(rng: &mut Rng) -> String {
    format!("queue_ms = {}", pick(rng, [20, 50, 150, 500, 500, 2000, 10_000]))
}

/// One of the choices, all alike.
pub fn pick<T: Copy, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)]
}

/// One channel for all. channel.toml has 40 kbit/s for each node.
fn channel(rng: &mut Rng, nodes: NodeIndex) -> String {
    let kbit_s = (nodes * pick(rng, [20, 40, 40, 160])).max(128);
    between(0..nodes, 0..nodes, &format!("shared_kbit_s = {kbit_s}\n{}", queue(rng)))
}

/// Two or three sites on shared pipes. The outer two of three may have none between them.
fn sites(rng: &mut Rng, nodes: NodeIndex) -> String {
    let count = rng.u32(2..=3);
    let site = |at| at * nodes / count..(at + 1) * nodes / count;
    let (delay_ms, kbit_s) = (pick(rng, [0, 0, 5, 40, 80]), thin_kbit_s(rng, nodes));
    let delay = if delay_ms > 0 { format!("delay_ms = {delay_ms}\n") } else { String::new() };
    let pipe = format!("{delay}shared_kbit_s = {kbit_s}\n{}", queue(rng));
    let mut tables: String = (1..count).map(|at| between(site(at - 1), site(at), &pipe)).collect();
    if count == 3 {
        tables += &between(site(0), site(2), if rng.bool() { "cut = true" } else { &pipe });
    }
    tables
}

/// One access point, several on a hill, or camps of them. Wi-Fi falls back to slow rates at the
/// edge of its range, where a datagram also costs more before its first byte.
fn cells(rng: &mut Rng, nodes: NodeIndex) -> Network {
    let count = pick(rng, [1, 1, 2, 3, 4, 6]).clamp(nodes.div_ceil(MOST_IN_A_CELL), nodes);
    let (kbit_s, packet_us) = pick(rng, [(1000, 800), (6000, 200), (39_000, 130)]);
    let air = format!("air = {{ kbit_s = {kbit_s}, packet_us = {packet_us}, {} }}", queue(rng));
    let entry = |name, keys: &str| format!("\n[[cells]]\nname = \"{name}\"\n{keys}");
    let access_points = format!("count = {count}\nnodes = \"0..{nodes}\"\n{air}\n");
    let text = match count {
        1 => entry("ap", &access_points),
        2 | 3 => entry("hill", "") + &entry("ap", &(access_points + &uplink(rng, nodes, "hill"))),
        _ => {
            let camps = entry("camp", &format!("count = 2\n{}", uplink(rng, nodes, "hill")));
            entry("hill", "")
                + &camps
                + &entry("ap", &(access_points + &uplink(rng, nodes, "camp")))
        }
    };
    Network { text, access_points: count }
}

fn uplink(rng: &mut Rng, nodes: NodeIndex, parent: &str) -> String {
    let thin = thin_kbit_s(rng, nodes);
    let (kbit_s, delay_ms) = (pick(rng, [thin, 13_000]), pick(rng, [0, 1, 1, 20]));
    let keys = format!("kbit_s = {kbit_s}, packet_us = 60, delay_ms = {delay_ms}, {}", queue(rng));
    format!("parent = \"{parent}\"\nuplink = {{ {keys} }}\n")
}

/// The rate of a long radio link between places.
fn thin_kbit_s(rng: &mut Rng, nodes: NodeIndex) -> NodeIndex {
    pick(rng, [128, 512, 1024]).max(4 * nodes)
}

/// Who doesn't hear whom. In half of all meshes, everyone hears everyone.
fn shape(rng: &mut Rng, nodes: NodeIndex) -> String {
    match rng.u32(..10) {
        0 => outposts(rng, nodes),
        1 => chain(rng.u32(1..=4).min(nodes - 2), nodes),
        2 => bridge(rng, nodes),
        3 => star(rng, nodes),
        4 => between(0..rng.u32(1..nodes), 0..nodes, "delay_ms = 100"),
        _ => String::new(),
    }
}

/// A few nodes hear only one or two of the rest.
fn outposts(rng: &mut Rng, nodes: NodeIndex) -> String {
    let count = rng.u32(1..=3).min(nodes - 2);
    let mut tables = cut(0..count, 0..nodes);
    for outpost in 0..count {
        let first = rng.u32(count..nodes - 1);
        tables += &between(outpost..outpost + 1, first..first + rng.u32(1..=2), "cut = false");
    }
    tables
}

/// The first nodes hear only those beside them, and the last of them one of the rest.
fn chain(length: NodeIndex, nodes: NodeIndex) -> String {
    (0..length).map(|node| cut(node..node + 1, node + 2..nodes)).collect()
}

/// Two camps, and a few nodes that hear both.
fn bridge(rng: &mut Rng, nodes: NodeIndex) -> String {
    let camp = rng.u32(1..=nodes / 2);
    cut(0..camp, (camp + rng.u32(1..=3)).min(nodes - 1)..nodes)
}

/// Some nodes, or all, hear only a hub or two.
fn star(rng: &mut Rng, nodes: NodeIndex) -> String {
    let hubs = rng.u32(1..=2).min(nodes - 2);
    let end = if rng.bool() { nodes } else { rng.u32(hubs + 1..=nodes) };
    cut(hubs..end, hubs..nodes)
}

fn cut(a: Nodes, b: Nodes) -> String {
    between(a, b, "cut = true")
}

fn between(a: Nodes, b: Nodes, keys: &str) -> String {
    format!("\n[[between]]\na = \"{a:?}\"\nb = \"{b:?}\"\n{keys}\n")
}
