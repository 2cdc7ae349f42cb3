//! Draws a short scenario from a seed, as the text of a file.
//!
//! Each seed first draws which kinds of fault it has at all, and then has many of those. A run with
//! a little of everything rarely piles up enough of any one thing to find its bugs.

use std::fmt::Write;

use fastrand::Rng;

use super::shapes;
use crate::{NodeIndex, chance, scenario::NodeSet};

/// Adds one kind of trouble, starting at the given time.
type Trouble = fn(&mut Draft, f64);

const TROUBLES: [Trouble; 13] = [
    Draft::partition,
    Draft::partition,
    Draft::hold,
    Draft::set_link,
    Draft::crash,
    Draft::pause,
    Draft::restore,
    Draft::wipe,
    Draft::destroy,
    Draft::relocate,
    Draft::clock,
    Draft::updates,
    Draft::messages,
];

/// The two kinds of seed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scale {
    /// Up to 24 nodes.
    Small,
    /// A group of 60 to 140, which relays by rows, splits its commits and sends envoys.
    Large,
}

impl Scale {
    /// What a seed's scenario is called.
    pub fn name(self, seed: u64) -> String {
        match self {
            Scale::Small => format!("swarm-{seed}"),
            Scale::Large => format!("large-{seed}"),
        }
    }

    /// The scenario file of one seed.
    pub fn scenario(self, seed: u64) -> String {
        let mut draft = match self {
            Scale::Small => Draft::small(seed),
            Scale::Large => Draft::large(seed),
        };
        draft.troubles();
        draft.text
    }
}

struct Draft {
    scale: Scale,
    rng: Rng,
    nodes: NodeIndex,
    duration_s: f64,
    has_moved: bool,
    text: String,
}

impl Draft {
    fn small(seed: u64) -> Draft {
        let mut rng = chance::stream(seed, "swarm", 0);
        let nodes = if rng.u32(..20) == 0 { rng.u32(13..=24) } else { rng.u32(3..=12) };
        let duration_s = rng.u32(5..=40);
        let mut draft = Draft::new(Scale::Small, (seed, rng), nodes, duration_s);
        draft.link(Some([256.0, 2000.0]));
        draft.exception();
        draft.groups();
        draft.load([0.0, 2.0, 6.0, 6.0, 20.0]);
        draft
    }

    /// Half of the groups are within a few updates of 64 or 128, where commits are split anew.
    fn large(seed: u64) -> Draft {
        let mut rng = chance::stream(seed, "large swarm", 0);
        let sizes = [62..=66, 62..=66, 126..=130, 60..=90, 60..=90, 60..=140];
        let size = rng.choice(sizes).map_or(0, |sizes| rng.u32(sizes));
        let (nodes, duration_s) = (size + rng.u32(0..=6), rng.u32(3..=15));
        let shape = shapes::draw(&mut rng, nodes);
        let mut draft = Draft::new(Scale::Large, (seed, rng), nodes, duration_s);
        draft.link((!shape.has_hubs).then_some([512.0, 2000.0]));
        draft.text += &shape.text;
        draft.line(format!("\n[[groups]]\nname = \"main\"\nsize = {size}"));
        draft.load([0.0, 0.0, 0.5, 2.0, 2.0]);
        draft
    }

    fn new(scale: Scale, (seed, rng): (u64, Rng), nodes: NodeIndex, duration_s: u32) -> Draft {
        let name = scale.name(seed);
        let text = format!(
            "name = \"{name}\"\nseed = {seed}\nnodes = {nodes}\nduration_s = {duration_s}\n"
        );
        Draft { scale, rng, nodes, duration_s: duration_s.into(), has_moved: false, text }
    }

    /// Half of all seeds have one of the `caps` on their radios, if any are given.
    fn link(&mut self, caps: Option<[f64; 2]>) {
        self.line("\n[link]");
        self.key("delay_ms", [0.0, 1.0, 5.0, 20.0, 20.0, 60.0]);
        self.key("jitter_ms", [0.0, 2.0, 10.0, 50.0]);
        self.loss();
        self.key("loss_burst", [1.0, 1.0, 2.0, 3.0]);
        self.key("duplicate", [0.0, 0.01, 0.2]);
        self.key("corrupt", [0.0, 0.0, 0.02]);
        if let Some(caps) = caps.filter(|_| self.rng.bool()) {
            self.key("node_kbit_s", caps);
        }
        self.key("mtu", [1200.0, 1200.0, 1200.0, 1200.0, 1000.0, 600.0]);
    }

    fn exception(&mut self) {
        if self.rng.u32(..4) == 0 {
            let [a, b] = self.sides(true);
            self.line(format!("\n[[between]]\na = \"{a}\"\nb = \"{b}\""));
            let exception = self.pick(["cut = true", "shared_kbit_s = 512", "delay_ms = 100"]);
            self.line(exception);
        }
    }

    fn groups(&mut self) {
        let (nodes, size) = (self.nodes, self.rng.u32(self.nodes.div_ceil(2)..=self.nodes));
        self.line(format!("\n[[groups]]\nname = \"main\"\nsize = {size}"));
        if self.rng.u32(..3) == 0 {
            let count = self.rng.u32(1..=3);
            self.line(format!("\n[[groups]]\nname = \"side\"\ncount = {count}"));
            self.line(format!("size = [1, {nodes}]\nsize_skew = 0.5"));
        }
    }

    fn load(&mut self, messages_per_min: [f64; 5]) {
        self.line("\n[load]");
        self.key("messages_per_node_per_min", messages_per_min);
        self.key("sender_skew", [0.0, 1.0]);
        self.key("updates_per_group_per_hour", [0.0, 120.0, 600.0, 1800.0]);
        let mix = self.mix();
        self.line(format!("update_mix = {mix}"));
    }

    fn troubles(&mut self) {
        let kinds: Vec<Trouble> = TROUBLES.into_iter().filter(|_| self.rng.u32(..3) == 0).collect();
        for _ in 0..self.rng.u32(1..=10) {
            let trouble = self.rng.choice(&kinds).copied().unwrap_or(Draft::partition);
            let at_s = self.rng.f64() * self.duration_s;
            trouble(self, at_s);
        }
    }

    fn partition(&mut self, at_s: f64) {
        let strays = self.rng.u32(..4) == 0;
        let sides = match self.rng.u32(..4) {
            0 => self.sides::<3>(strays).map(|side| format!("\"{side}\"")).join(", "),
            _ => self.sides::<2>(strays).map(|side| format!("\"{side}\"")).join(", "),
        };
        let one_way = self.rng.u32(..5) == 0;
        self.event(at_s, "partition", format!("sides = [{sides}]\none_way = {one_way}"));
        if self.rng.bool() {
            self.updates(at_s);
        }
        let heals_s = self.later(at_s);
        self.event(heals_s, "heal", "");
    }

    fn hold(&mut self, at_s: f64) {
        let (nodes, for_s) = (self.some_nodes(), self.later(0.0));
        self.event(at_s, "hold", format!("{nodes}\nfor_s = {for_s:.3}"));
        if self.rng.bool() {
            self.updates(at_s);
        }
    }

    fn set_link(&mut self, at_s: f64) {
        if self.event(at_s, "set_link", "") {
            self.loss();
            self.key("delay_ms", [1.0, 20.0, 80.0]);
        }
    }

    fn crash(&mut self, at_s: f64) {
        // A crash matters most in the middle of something.
        let (busy, how) =
            (self.pick([Draft::updates, Draft::messages]), self.pick(["kill", "power_loss"]));
        if self.rng.bool() {
            busy(self, at_s);
        }
        let (nodes, after_s) = (self.some_nodes(), self.rng.f64().powi(3) * 0.2);
        self.outage(at_s + after_s, how, "start", &nodes);
    }

    fn pause(&mut self, at_s: f64) {
        let nodes = self.some_nodes();
        self.outage(at_s, "pause", "resume", &nodes);
    }

    fn restore(&mut self, at_s: f64) {
        let (nodes, backup_s) = (self.some_nodes(), at_s * self.rng.f64());
        self.event(backup_s, "backup", &nodes);
        self.outage(at_s, "restore", "start", &nodes);
    }

    fn wipe(&mut self, at_s: f64) {
        let nodes = self.some_nodes();
        self.outage(at_s, "wipe", "start", &nodes);
    }

    fn destroy(&mut self, at_s: f64) {
        let node = self.rng.u32(..self.nodes);
        self.event(at_s, "destroy", format!("nodes = \"{node}\""));
    }

    /// One node at most: two that move while apart can't find each other again by any protocol.
    fn relocate(&mut self, at_s: f64) {
        if !std::mem::replace(&mut self.has_moved, true) {
            let node = self.rng.u32(..self.nodes);
            self.event(at_s, "move", format!("nodes = \"{node}\""));
        }
    }

    fn clock(&mut self, at_s: f64) {
        let (nodes, offset_s) =
            (self.some_nodes(), self.pick([-1e9, -86_400.0, -5.0, 3600.0, 1e9]));
        self.event(at_s, "clock", format!("{nodes}\noffset_s = {offset_s}"));
    }

    fn updates(&mut self, at_s: f64) {
        let most = if self.scale == Scale::Large { self.pick([6, 6, 24]) } else { 6 };
        let (batch, mix) = (self.batch(most), self.mix());
        self.event(at_s, "updates", format!("{batch}\nmix = {mix}"));
    }

    fn messages(&mut self, at_s: f64) {
        let (batch, bytes) = (self.batch(6), self.pick(["[1, 100]", "[1, 100]", "[500, 16384]"]));
        self.event(at_s, "messages", format!("{batch}\nbytes = {bytes}"));
    }

    fn outage(&mut self, at_s: f64, begins: &str, ends: &str, nodes: &str) {
        self.event(at_s, begins, nodes);
        let ends_s = self.later(at_s);
        self.event(ends_s, ends, nodes);
    }

    /// Returns whether it is written: what would come after the load is left to the quiet phase.
    fn event(&mut self, at_s: f64, action: &str, keys: impl AsRef<str>) -> bool {
        let in_time = at_s <= self.duration_s;
        if in_time {
            self.line(
                format!("\n[[event]]\nat_s = {at_s:.3}\ndo = \"{action}\"\n{}", keys.as_ref())
                    .trim_end(),
            );
        }
        in_time
    }

    /// Sometimes within a round trip, and sometimes long after.
    fn later(&mut self, at_s: f64) -> f64 {
        at_s + self.rng.f64() * self.pick([0.1, 2.0, 10.0, 30.0])
    }

    fn batch(&mut self, most: u32) -> String {
        let (count, over_s) = (self.rng.u32(1..=most), self.pick([0.0, 0.0, 0.2, 3.0]));
        format!("group = \"main\"\ncount = {count}\nover_s = {over_s}")
    }

    fn mix(&mut self) -> &'static str {
        self.pick([
            "{ join = 1, remove = 1, refresh = 1 }",
            "{ join = 1, remove = 1 }",
            "{ join = 1, remove = 3 }",
            "{ join = 1, refresh = 3 }",
        ])
    }

    fn loss(&mut self) {
        let loss = self.pick([0.0, 0.1, 0.3, 0.3]) * self.rng.f64();
        self.line(format!("loss = {loss:.3}"));
    }

    /// The key that names one node or, less often, several.
    fn some_nodes(&mut self) -> String {
        let count = self.pick([1, 1, 2, self.nodes / 2, self.nodes]);
        let nodes: NodeSet = (0..count).map(|_| self.rng.u32(..self.nodes)).collect();
        format!("nodes = \"{nodes}\"")
    }

    /// Sets that are not empty and share no node. With `strays`, some nodes may be in none.
    fn sides<const N: usize>(&mut self, strays: bool) -> [NodeSet; N] {
        let mut side_of: Vec<usize> = (0..N).collect();
        side_of.resize_with(self.nodes as usize, || self.rng.usize(..N + usize::from(strays)));
        // Chance alone would only ever halve a large group, and never along its shape.
        let cleft = if self.scale == Scale::Large { self.rng.u32(..3) } else { 0 };
        if cleft == 1 {
            side_of[self.rng.usize(N..N + 12)..].fill(self.rng.usize(..N));
        }
        if cleft == 2 {
            side_of.sort_unstable()
        } else {
            self.rng.shuffle(&mut side_of)
        }
        let side = |side| (0..self.nodes).filter(|node| side_of[*node as usize] == side).collect();
        std::array::from_fn(side)
    }

    fn key<const N: usize>(&mut self, key: &str, values: [f64; N]) {
        let value = self.pick(values);
        self.line(format!("{key} = {value}"));
    }

    fn pick<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.rng.usize(..N)]
    }

    fn line(&mut self, line: impl AsRef<str>) {
        writeln!(self.text, "{}", line.as_ref()).expect("a string takes anything");
    }
}

#[cfg(test)]
mod tests {
    use super::Scale;
    use crate::scenario::Scenario;

    #[test]
    fn every_draw_is_a_usable_scenario_and_together_they_have_every_event() {
        [Scale::Small, Scale::Large].into_iter().for_each(has_every_event);
    }

    fn has_every_event(scale: Scale) {
        let texts: Vec<String> = (0..500).map(|seed| scale.scenario(seed)).collect();
        texts.iter().for_each(|text| drop(text.parse::<Scenario>().expect(text)));
        let events = "partition heal hold set_link kill power_loss pause resume start backup \
            restore wipe destroy move clock updates messages";
        for event in events.split(' ') {
            assert!(
                texts.iter().any(|text| text.contains(&format!("do = \"{event}\""))),
                "{event}"
            );
        }
    }
}
