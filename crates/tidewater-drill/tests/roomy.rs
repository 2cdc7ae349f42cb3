//! Random scenarios on roomy networks, with far more restarts, restores and wipes than the swarm draws.
//!
//! No link has a cap or loses over 2%, so what fails here is a fault of logic. `ROOMY_SEEDS=1000..2000`
//! runs other seeds. A failure prints its scenario, which the drill can replay.

use std::{fmt::Write, ops::Range};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_drill::{NodeIndex, swarm};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Style {
    /// Every fault.
    All,
    /// The same, at up to one a second.
    Dense,
    /// Backups are taken just after a start, while messages wait.
    Drafts,
    /// Many people pass through a small group.
    Churn,
    /// Few nodes have a link to each other, and no disk is lost.
    Shapes,
}

#[derive(Clone, Copy)]
enum Fault {
    Crash,
    Wipe,
    Restore,
    /// A restore to a backup in which messages wait.
    Draft,
    Split,
    Hold,
    Pause,
}

struct Draw {
    rng: Rng,
    nodes: NodeIndex,
    duration_s: u32,
    /// When each happens, and its other keys.
    events: Vec<(f64, String)>,
}

impl Style {
    fn faults(self) -> &'static [Fault] {
        use Fault::*;
        match self {
            Style::Shapes => &[Split, Split, Crash, Pause],
            Style::Drafts => &[Draft, Draft, Split, Crash, Wipe],
            _ => &[Crash, Restore, Restore, Wipe, Split, Hold, Pause, Draft],
        }
    }
}

impl Draw {
    fn scenario(style: Style, seed: u64) -> String {
        let rng = Rng::with_seed(seed << 3 | style as u64);
        let mut draw = Draw { rng, nodes: 0, duration_s: 0, events: Vec::new() };
        let mut text = format!("name = \"roomy-{style:?}-{seed}\"\nseed = {seed}\n");
        text += &draw.setting(style);
        if style == Style::Shapes {
            text += &draw.cuts();
        }
        let every_s = if style == Style::Dense { 1 } else { draw.pick(&[6, 15, 40]) };
        for _ in 0..draw.rng.u32(2..=(draw.duration_s / every_s).max(4)) {
            let fault = draw.pick(style.faults());
            draw.inflict(fault);
        }
        draw.events.retain(|&(at_s, _)| at_s < f64::from(draw.duration_s) - 0.001);
        draw.events.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (at_s, keys) in draw.events {
            writeln!(text, "[[event]]\nat_s = {at_s:.3}\n{keys}").unwrap();
        }
        text
    }

    fn setting(&mut self, style: Style) -> String {
        let (is_churn, is_short) =
            (style == Style::Churn, matches!(style, Style::Dense | Style::Shapes));
        self.nodes = if is_churn {
            self.rng.u32(12..=30)
        } else {
            self.pick(&[3, 4, 4, 5, 5, 6, 7, 8, 10, 12])
        };
        self.duration_s = self.pick(if is_short { &[20, 40] } else { &[60, 120, 120, 300, 600] });
        let Draw { nodes, duration_s, .. } = *self;
        let size = self.rng.u32(3..=if is_churn { 6 } else { nodes });
        let updates =
            self.pick(if is_churn || is_short { &[900, 2000] } else { &[0, 40, 200, 600] });
        let (sync_ms, delay_ms) = (self.pick(&[2, 2, 20, 100]), self.pick(&[1, 20, 20, 50]));
        let (jitter_ms, loss) = (self.pick(&[0, 10, 30]), self.pick(&[0.0, 0.0, 0.01, 0.02]));
        let messages = self.pick(&[3, 10, 30, 60]);
        let mixes =
            ["join = 1, remove = 1, refresh = 1", "join = 2, remove = 1", "join = 1, refresh = 2"];
        let mix = self.pick(&mixes);
        format!(
            "nodes = {nodes}\nduration_s = {duration_s}\ndrain_s = 600\nsync_ms = {sync_ms}\n\
             [link]\ndelay_ms = {delay_ms}\njitter_ms = {jitter_ms}\nloss = {loss}\n\
             [[groups]]\nname = \"main\"\nsize = {size}\n\
             [load]\nmessages_per_node_per_min = {messages}\nupdates_per_group_per_hour = {updates}\n\
             update_mix = {{ {mix} }}\nkeeps_size = {is_churn}\n"
        )
    }

    /// Cuts most links, but not those of a long and thin tree.
    fn cuts(&mut self) -> String {
        let (order, mut text) = (self.shuffled(), String::new());
        for (at, a) in order.iter().enumerate().skip(1) {
            let parent = self.rng.usize(at.saturating_sub(2)..at);
            for b in order[..at].iter().filter(|&&b| b != order[parent] && self.rng.f64() < 0.8) {
                writeln!(text, "[[between]]\na = \"{a}\"\nb = \"{b}\"\ncut = true").unwrap();
            }
        }
        text
    }

    fn inflict(&mut self, fault: Fault) {
        let at_s = self.rng.f64() * f64::from(self.duration_s);
        let for_s = self.pick(&[0.05, 1.0, 5.0, 30.0]) * self.rng.f64();
        let most = self.pick(&[1, 1, 2, self.nodes as usize / 2]);
        let count = if matches!(fault, Fault::Draft) { 1 } else { self.rng.usize(1..=most) };
        let order = self.shuffled();
        let who = list(&order[..count]);
        let to = |what: &str| format!("do = \"{what}\"\nnodes = {who}");
        let events = match fault {
            Fault::Crash => {
                vec![(0.0, to(self.pick(&["kill", "power_loss"]))), (for_s, to("start"))]
            }
            Fault::Wipe => vec![(0.0, to("wipe")), (for_s, to("start"))],
            Fault::Pause => vec![(0.0, to("pause")), (for_s, to("resume"))],
            Fault::Hold => vec![(0.0, format!("{}\nfor_s = {:.3}", to("hold"), 0.1 + for_s))],
            Fault::Restore => {
                let age_s = at_s * self.rng.f64();
                vec![(-age_s, to("backup")), (0.0, to("restore")), (for_s, to("start"))]
            }
            Fault::Draft => {
                let (count, age_s) = (self.rng.u32(1..=4), 0.3 + 40.0 * self.rng.f64());
                let write = format!(
                    "do = \"messages\"\ngroup = \"main\"\ncount = {count}\nover_s = 0\nby = {who}"
                );
                vec![
                    (0.0, to("kill")),
                    (0.01, to("start")),
                    (0.02, write),
                    (self.pick(&[0.03, 0.05, 0.25]), to("backup")),
                    (age_s, to("restore")),
                    (age_s + for_s, to("start")),
                ]
            }
            Fault::Split => {
                let (a, b) = order.split_at(self.rng.usize(1..order.len()));
                let split = format!("do = \"partition\"\nsides = [{}, {}]", list(a), list(b));
                let for_s = self.pick(&[2.0, 15.0, 60.0]) * self.rng.f64();
                vec![(0.0, split), (for_s, "do = \"heal\"".to_owned())]
            }
        };
        self.events.extend(events.into_iter().map(|(after_s, keys)| (at_s + after_s, keys)));
    }

    fn shuffled(&mut self) -> Vec<NodeIndex> {
        let mut nodes = Vec::from_iter(0..self.nodes);
        self.rng.shuffle(&mut nodes);
        nodes
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }
}

fn list(nodes: &[NodeIndex]) -> String {
    format!("\"{}\"", Vec::from_iter(nodes.iter().map(NodeIndex::to_string)).join(","))
}

fn the_promises_hold(style: Style, seeds: Range<u64>) {
    let asked = std::env::var("ROOMY_SEEDS").ok().map(|range| {
        let (first, end) = range.split_once("..").expect("ROOMY_SEEDS is like 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let fails = |&seed: &u64| {
        let text = Draw::scenario(style, seed);
        let failures = swarm::trial(&text.parse().expect("a usable scenario")).failures;
        failures.iter().for_each(|it| println!("# {style:?} {seed}: {}: {}", it.kind, it.detail));
        failures.first().inspect(|_| println!("{text}")).is_some()
    };
    let failed: Vec<_> = asked.unwrap_or(seeds).into_par_iter().filter(fails).collect();
    assert_eq!(failed, [0; 0]);
}

#[test]
fn the_promises_hold_through_every_fault() {
    the_promises_hold(Style::All, 0..8);
}

#[test]
fn the_promises_hold_through_a_fault_a_second() {
    the_promises_hold(Style::Dense, 0..24);
}

#[test]
fn the_promises_hold_when_backups_have_drafts() {
    the_promises_hold(Style::Drafts, 0..8);
}

#[test]
fn the_promises_hold_while_many_pass_through_a_small_group() {
    the_promises_hold(Style::Churn, 0..4);
}

#[test]
fn the_promises_hold_over_few_links() {
    the_promises_hold(Style::Shapes, 0..16);
}
