//! Who was running, and who had a two-way link to whom, at each time.
//!
//! Faults name sets, so nodes fall into a few *classes* whose links are all alike. Links are kept
//! between classes, which makes them as cheap for 12,000 nodes as for twelve.

use std::{collections::BTreeSet, sync::Arc};

use rustc_hash::FxHashMap;

use super::Moment;
use crate::{
    history::{Fault, Links, Micros, Node},
    limits::MOST_LOSS,
};

/// A stretch of time without a fault. It lasts until the next one begins.
#[derive(Clone)]
pub struct Period {
    pub from: Moment,
    /// The nodes whose fault began it, or none if the links changed.
    victims: Vec<Node>,
    loss: Option<Loss>,
    running: Arc<Vec<bool>>,
    wiring: Arc<Wiring>,
}

/// What a fault can take from a node, so that it no longer knows others or they it.
#[derive(Clone, Copy)]
pub enum Loss {
    Disk,
    Address,
}

struct Wiring {
    class_of: Vec<usize>,
    linked: Vec<Vec<bool>>,
}

impl Period {
    pub fn is_running(&self, node: Node) -> bool {
        self.running[node as usize]
    }

    pub fn class(&self, node: Node) -> usize {
        self.wiring.class_of[node as usize]
    }

    /// For each two classes, whether a two-way link joins their nodes.
    pub fn links(&self) -> &[Vec<bool>] {
        &self.wiring.linked
    }

    pub fn are_linked(&self, a: Node, b: Node) -> bool {
        self.links()[self.class(a)][self.class(b)]
    }

    /// Whether it may differ from the one before it for these nodes.
    pub fn concerns(&self, nodes: &BTreeSet<Node>) -> bool {
        self.victims.is_empty() || self.victims.iter().any(|node| nodes.contains(node))
    }

    /// What was lost as it began.
    pub fn losses(&self) -> impl Iterator<Item = (Node, Loss)> {
        self.victims.iter().filter_map(|&node| Some((node, self.loss?)))
    }
}

#[derive(Default)]
pub struct Mesh {
    periods: Vec<Period>,
    nodes: usize,
    links: Links,
    sides: Vec<Vec<Node>>,
    holds: Vec<Vec<Node>>,
    /// Those who have roamed since they last ran. Their cards show the old address until they do.
    carried_off: Vec<Node>,
}

impl Mesh {
    pub fn new(nodes: usize) -> Mesh {
        let mut mesh = Mesh { nodes, ..Mesh::default() };
        let (running, wiring) = (Arc::new(vec![true; nodes]), Arc::new(mesh.wire()));
        let (from, victims, loss) = Default::default();
        mesh.periods.push(Period { from, victims, loss, running, wiring });
        mesh
    }

    pub fn periods(&self) -> &[Period] {
        &self.periods
    }

    pub fn at(&self, at: Micros) -> &Period {
        &self.periods[self.periods.partition_point(|period| period.from.at <= at) - 1]
    }

    /// Each time that a running node was stopped or paused.
    pub fn stops(&self, node: Node) -> impl Iterator<Item = Micros> {
        self.switches(node, false)
    }

    /// When a node was next started or resumed.
    pub fn next_start(&self, node: Node, from: Micros) -> Option<Micros> {
        self.switches(node, true).find(|&at| at >= from)
    }

    pub fn set_links(&mut self, at: Moment, links: &Links) {
        self.links = links.clone();
        self.rewire(at);
    }

    pub fn apply(&mut self, at: Moment, fault: &Fault) {
        match fault {
            // A link that works one way is no two-way link, so `one_way` changes nothing here.
            Fault::Partition { sides, .. } => self.sides = sides.clone(),
            Fault::Heal => self.sides.clear(),
            Fault::Hold(nodes) => self.holds.push(nodes.clone()),
            Fault::Release(nodes) => {
                if let Some(hold) = self.holds.iter().position(|held| held == nodes) {
                    self.holds.remove(hold);
                }
            }
            Fault::Start(nodes) | Fault::Resume(nodes) => {
                let moved: Vec<_> =
                    self.carried_off.extract_if(.., |it| nodes.contains(it)).collect();
                if !moved.is_empty() {
                    self.open_period(at, &moved, Some(Loss::Address));
                }
                return self.set_running(at, nodes, true, None);
            }
            Fault::Kill(nodes)
            | Fault::PowerLoss(nodes)
            | Fault::Pause(nodes)
            | Fault::Destroy(nodes) => return self.set_running(at, nodes, false, None),
            Fault::Restore(nodes) | Fault::Wipe(nodes) => {
                return self.set_running(at, nodes, false, Some(Loss::Disk));
            }
            Fault::Move(nodes) => return self.set_running(at, nodes, false, Some(Loss::Address)),
            Fault::Roam { nodes, new_address: true, .. } => {
                let running = self.open_period(at, nodes, Some(Loss::Address)).running.clone();
                self.carried_off.extend(nodes.iter().filter(|&&node| !running[node as usize]));
                return;
            }
            Fault::Backup(_) | Fault::Roam { .. } | Fault::Clock { .. } => return,
        }
        self.rewire(at);
    }

    fn switches(&self, node: Node, to: bool) -> impl Iterator<Item = Micros> {
        let pairs = self.periods.iter().zip(&self.periods[1..]);
        let switches =
            pairs.filter(move |(a, b)| a.is_running(node) != to && b.is_running(node) == to);
        switches.map(|(_, after)| after.from.at)
    }

    fn set_running(&mut self, at: Moment, nodes: &[Node], running: bool, loss: Option<Loss>) {
        let all = Arc::make_mut(&mut self.open_period(at, nodes, loss).running);
        nodes.iter().for_each(|&node| all[node as usize] = running);
    }

    fn rewire(&mut self, at: Moment) {
        self.open_period(at, &[], None).wiring = Arc::new(self.wire());
    }

    /// Always a new one, even if the last has no length: a restart in no time is still a restart.
    fn open_period(&mut self, from: Moment, victims: &[Node], loss: Option<Loss>) -> &mut Period {
        let last = self.periods.len() - 1;
        let victims = victims.to_vec();
        self.periods.push(Period { from, victims, loss, ..self.periods[last].clone() });
        &mut self.periods[last + 1]
    }

    fn wire(&self) -> Wiring {
        let between = self.links.between.iter().flat_map(|entry| [&entry.a, &entry.b]);
        let mut class_of = vec![0; self.nodes];
        for set in self.sides.iter().chain(&self.holds).chain(between) {
            split_classes(&mut class_of, set);
        }
        // Classes are numbered in order of their first node.
        let mut examples = Vec::new();
        for (node, &class) in (0..).zip(&class_of) {
            if class == examples.len() {
                examples.push(node);
            }
        }
        let row = |&a: &Node| examples.iter().map(|&b| self.are_linked(a, b)).collect();
        Wiring { linked: examples.iter().map(row).collect(), class_of }
    }

    fn are_linked(&self, a: Node, b: Node) -> bool {
        let side = |node| self.sides.iter().position(|side| side.contains(&node));
        let parted = side(a).zip(side(b)).is_some_and(|(a, b)| a != b);
        let held = self.holds.iter().any(|hold| hold.contains(&a) != hold.contains(&b));
        let (mut loss, mut corrupt, mut cut) = (self.links.loss, self.links.corrupt, false);
        for entry in &self.links.between {
            let joins = |a, b| entry.a.contains(&a) && entry.b.contains(&b);
            if joins(a, b) || joins(b, a) {
                loss = entry.loss.unwrap_or(loss);
                corrupt = entry.corrupt.unwrap_or(corrupt);
                cut = entry.cut.unwrap_or(cut);
            }
        }
        !parted && !held && !cut && loss <= MOST_LOSS && corrupt < 1.0
    }
}

/// Splits each class into its nodes inside `set` and those outside.
fn split_classes(class_of: &mut [usize], set: &[Node]) {
    let mut inside = vec![false; class_of.len()];
    set.iter().for_each(|&node| inside[node as usize] = true);
    let mut numbers = FxHashMap::default();
    for (class, inside) in class_of.iter_mut().zip(inside) {
        let next = numbers.len();
        *class = *numbers.entry((*class, inside)).or_insert(next);
    }
}
