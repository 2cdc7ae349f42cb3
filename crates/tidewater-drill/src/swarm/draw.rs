//! Draws a short scenario from a seed, as the text of a file.
//!
//! Each seed first draws which kinds of fault it has at all, and then has many of those. A run with
//! a little of everything rarely piles up enough of any one thing to find its bugs.

use std::fmt::Write;

use fastrand::Rng;

use super::{fairness, networks};
use crate::{NodeIndex, chance, scenario::NodeSet};

/// Adds one kind of trouble, starting at the given time.
type Trouble = fn(&mut Draft, f64);

const TROUBLES: [Trouble; 15] = [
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
    Draft::roam,
    Draft::clock,
    Draft::updates,
    Draft::messages,
    Draft::burst,
];

/// A larger group gets a shorter run and less chat, so that a seed takes seconds and not minutes.
const MOST_IN_A_SMALL_GROUP: NodeIndex = 24;

/// How many members a seed's main group has. Most seeds are small, since those are cheap.
pub fn members(seed: u64) -> NodeIndex {
    let mut rng = chance::stream(seed, "swarm's size", 0);
    let sizes = match rng.u32(..200) {
        0..160 => 3..=12,
        160..180 => 13..=MOST_IN_A_SMALL_GROUP,
        180..190 => 25..=60,
        190..197 => 61..=140,
        197 | 198 => 141..=500,
        // Half of the largest groups may be full by the end.
        _ if rng.bool() => 497..=500,
        _ => 141..=500,
    };
    rng.u32(sizes)
}

/// The scenario file of one seed: the first of its drafts that is fair.
pub fn scenario(seed: u64) -> String {
    let is_fair = |text: &String| {
        fairness::is_fair(&text.parse().expect("the swarm drafts only usable scenarios"))
    };
    (0..).map(|attempt| Draft::write(seed, attempt)).find(is_fair).expect("some drafts are fair")
}

struct Draft {
    rng: Rng,
    nodes: NodeIndex,
    is_small: bool,
    access_points: NodeIndex,
    duration_s: f64,
    has_moved: bool,
    text: String,
}

impl Draft {
    fn write(seed: u64, attempt: u64) -> String {
        let (mut rng, members) = (chance::stream(seed, "swarm", attempt), members(seed));
        let (nodes, is_small) = (members + rng.u32(0..=6), members <= MOST_IN_A_SMALL_GROUP);
        let duration_s = if is_small { rng.u32(5..=40) } else { rng.u32(3..=20) }.into();
        let networks::Network { text: network, access_points } = networks::draw(&mut rng, nodes);
        let text = format!(
            "name = \"swarm-{seed}\"\nseed = {seed}\nnodes = {nodes}\nduration_s = {duration_s}\n"
        );
        let mut draft =
            Draft { rng, nodes, is_small, access_points, duration_s, has_moved: false, text };
        // A share of the seeds, so that the rest keep the scenarios that tests and journals name.
        let has_question = seed % 8 == 5 && is_small && members >= 6;
        if has_question {
            draft.line("hesitation_s = 8");
        }
        draft.devices();
        draft.link();
        draft.text += &network;
        draft.groups(members);
        draft.load();
        draft.troubles();
        if has_question {
            draft.question(members);
        }
        draft.text
    }

    fn devices(&mut self) {
        if self.rng.u32(..4) == 0 {
            self.key("cpu_share", [0.01, 0.05, 0.05, 0.2]);
        }
        if self.rng.u32(..4) == 0 {
            self.key("sync_ms", [20.0, 150.0, 150.0, 300.0]);
        }
        if self.access_points > 1 && self.rng.u32(..3) == 0 {
            self.line("bridged = true");
        }
    }

    fn link(&mut self) {
        self.line("\n[link]");
        self.key("delay_ms", [0.0, 1.0, 5.0, 20.0, 20.0, 60.0]);
        self.key("jitter_ms", [0.0, 2.0, 10.0, 50.0]);
        self.loss();
        self.key("loss_burst", [1.0, 1.0, 2.0, 3.0]);
        self.key("duplicate", [0.0, 0.01, 0.2]);
        self.key("corrupt", [0.0, 0.0, 0.02]);
        if self.rng.bool() {
            self.key("node_kbit_s", [256.0, 256.0, 512.0, 2000.0, 2000.0]);
            let queue = networks::queue(&mut self.rng);
            self.line(queue);
        }
        self.key("mtu", [1200.0, 1200.0, 1200.0, 1200.0, 1000.0, 600.0]);
    }

    fn groups(&mut self, members: NodeIndex) {
        self.line(format!("\n[[groups]]\nname = \"main\"\nsize = {members}"));
        if self.rng.u32(..3) == 0 {
            let (count, most) = (self.rng.u32(1..=3), self.nodes.min(MOST_IN_A_SMALL_GROUP));
            self.line(format!("\n[[groups]]\nname = \"side\"\ncount = {count}"));
            self.line(format!("size = [1, {most}]\nsize_skew = 0.5"));
            if self.access_points > 1 {
                self.key("local", [0.0, 0.8]);
            }
        }
    }

    fn load(&mut self) {
        self.line("\n[load]");
        let small = [0.0, 2.0, 6.0, 6.0, 20.0, 40.0];
        let rates = if self.is_small { small } else { [0.0, 0.0, 0.5, 0.5, 2.0, 3.0] };
        self.key("messages_per_node_per_min", rates);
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

    /// Two members are removed in a split, and remove others meanwhile. People then talk, join and lose their disks
    /// while the users have yet to answer about that.
    fn question(&mut self, members: NodeIndex) {
        let (at_s, nodes) = (self.rng.f64() * self.duration_s / 4.0, self.nodes);
        let updates = |kind, by, count| {
            format!("group = \"main\"\nmix = {{ {kind} = 1 }}\nby = \"{by}\"\ncount = {count}\n")
        };
        self.event(at_s, "partition", format!("sides = [\"0..2\", \"2..{nodes}\"]"));
        self.event(at_s, "updates", updates("remove", 2, 2) + "target = \"0..2\"");
        let victims = updates("remove", 0, self.rng.u32(1..=3));
        self.event(at_s, "updates", victims + &format!("target = \"3..{members}\""));
        let heals_s = at_s + 2.0 + self.rng.f64();
        self.event(heals_s, "heal", "");
        self.event(heals_s, "messages", "group = \"main\"\ncount = 8\nover_s = 6");
        self.event(heals_s + 3.0, "updates", updates("join", 2, 1));
        if self.rng.bool() {
            let node = self.rng.u32(3..members);
            self.outage(heals_s + 2.0, "wipe", "start", &format!("nodes = \"{node}\""));
        }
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

    /// A person or a team. Where there is nowhere to walk to, somebody moves instead.
    fn roam(&mut self, at_s: f64) {
        if self.access_points < 2 {
            return self.relocate(at_s);
        }
        let (first, team) = (self.rng.u32(..self.nodes), self.pick([1, 1, 3, 12]));
        let (end, to) = (self.nodes.min(first + team), self.rng.u32(..self.access_points));
        self.event(at_s, "roam", format!("nodes = \"{first}..{end}\"\nto = \"ap/{to}\""));
    }

    fn clock(&mut self, at_s: f64) {
        let (nodes, offset_s) =
            (self.some_nodes(), self.pick([-1e9, -86_400.0, -5.0, 3600.0, 1e9]));
        self.event(at_s, "clock", format!("{nodes}\noffset_s = {offset_s}"));
    }

    fn updates(&mut self, at_s: f64) {
        let most = if self.is_small { 6 } else { self.pick([6, 6, 24]) };
        let (batch, mix) = (self.batch(most), self.mix());
        self.event(at_s, "updates", format!("{batch}\nmix = {mix}"));
    }

    fn messages(&mut self, at_s: f64) {
        let (batch, bytes) = (self.batch(6), self.pick(["[1, 100]", "[1, 100]", "[500, 16384]"]));
        self.event(at_s, "messages", format!("{batch}\nbytes = {bytes}"));
    }

    /// Everyone talks at once, which may be more than the network can carry.
    fn burst(&mut self, at_s: f64) {
        let (most, over_s) = (self.pick([30, 100, 200]), self.pick([0, 2, 10]));
        let count = self.rng.u32(10..=most);
        self.event(
            at_s,
            "messages",
            format!("group = \"main\"\ncount = {count}\nover_s = {over_s}"),
        );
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
        let cleft = self.rng.u32(..3);
        if cleft == 1 {
            side_of[self.rng.usize(N..N + 12).min(self.nodes as usize)..].fill(self.rng.usize(..N));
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
        networks::pick(&mut self.rng, choices)
    }

    fn line(&mut self, line: impl AsRef<str>) {
        writeln!(self.text, "{}", line.as_ref()).expect("a string takes anything");
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::swarm::Traits;

    #[test]
    fn the_draws_together_have_every_event_and_every_kind_of_network() {
        let texts: Vec<String> = (0..1000).map(super::scenario).collect();
        let events = "partition heal hold set_link kill power_loss pause resume start backup \
            restore wipe destroy move roam clock updates messages";
        for event in events.split(' ') {
            assert!(
                texts.iter().any(|text| text.contains(&format!("do = \"{event}\""))),
                "{event}"
            );
        }
        let traits: Vec<_> = texts.iter().map(|text| Traits::of(&text.parse().unwrap())).collect();
        let names: BTreeSet<_> = traits.iter().flat_map(Traits::names).collect();
        let wanted = "cuts, radio caps, shared channel, pipes, air, uplinks, bridged, burst, \
            short queues, long queues, slow processors, slow disks";
        wanted.split(", ").for_each(|name| assert!(names.contains(name), "{name}"));
    }

    #[test]
    fn groups_of_every_size_are_drawn() {
        let sizes: BTreeSet<_> = (0..300_000).map(super::members).collect();
        assert_eq!(sizes, (3..=500).collect());
    }
}
