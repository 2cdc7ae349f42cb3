//! Everything that a seed decides before the run: who is in which group, and when what is due.
//!
//! Who carries a step out depends on who is then running and a member, so that is left to the
//! director, with a number to draw it from.

mod text;

use fastrand::Rng;
pub use text::prose;

use crate::{
    GroupIndex, NodeIndex,
    chance::{self, Weighted},
    link::LinkFault,
    scenario::{Action, Event, Groups, Mix, NodeFault, NodeSet, Scenario, Sleepers, Span, Tree},
    time::{self, Micros},
};

/// A scenario, with all that can be drawn in advance.
#[derive(Debug)]
pub struct Plan {
    /// The groups to form.
    pub groups: Vec<PlannedGroup>,
    /// What happens during the load, in order.
    pub steps: Vec<Step>,
}

/// A group at set-up.
#[derive(Clone, Debug)]
pub struct PlannedGroup {
    /// The name of its `[[groups]]`.
    pub name: String,
    /// The founder first.
    pub members: Vec<NodeIndex>,
}

/// One thing that is due.
#[derive(Clone, Debug)]
pub struct Step {
    /// From the start of the load.
    pub at: Micros,
    /// What.
    pub deed: Deed,
}

/// The kinds of step.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Deed {
    /// This node sends a message to one of its groups.
    Chat { sender: NodeIndex, bytes: usize },
    /// Some member sends a message.
    Message { starter: Starter, bytes: usize },
    /// Some member starts an update, with someone from `target`.
    Update { starter: Starter, kind: UpdateChoice, target: Option<NodeSet> },
    /// The links change.
    Links(LinkFault),
    /// This is done to each of these nodes.
    Nodes(NodeFault, NodeSet),
}

/// Who may carry out a step.
#[derive(Clone, Debug)]
pub struct Starter {
    /// A running member of this group,
    pub group: GroupIndex,
    /// who is in this set,
    pub by: Option<NodeSet>,
    /// and has had no turn yet in the event at this position, while there is such a one.
    pub event: Option<usize>,
}

/// The kind of update that was drawn. It becomes a refresh if nobody can be added or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum UpdateChoice {
    Join,
    Remove,
    Refresh,
}

impl Plan {
    /// The same for the same scenario and seed, on every machine.
    pub fn draw(scenario: &Scenario) -> Plan {
        let rng = &mut chance::stream(scenario.seed, "groups", 0);
        let tree = scenario.tree();
        let groups =
            scenario.groups.iter().flat_map(|entry| draw_groups(rng, scenario, &tree, entry));
        let mut plan = Plan { groups: groups.collect(), steps: Vec::new() };
        for (position, event) in scenario.events.iter().enumerate() {
            plan.add_event(scenario, position, event);
        }
        plan.add_sleeps(scenario);
        plan.add_chat(scenario);
        plan.add_updates(scenario);
        // A stable sort, so that events at one time stay in file order.
        plan.steps.sort_by_key(|step| step.at);
        plan
    }

    fn add(&mut self, at_s: f64, deed: Deed) {
        self.steps.push(Step { at: time::from_seconds(at_s), deed });
    }

    /// The first turn of each kind is cut short by lot, so that the sleepers are out of step from the start.
    fn add_sleeps(&mut self, scenario: &Scenario) {
        let Some(Sleepers { nodes, awake_s, asleep_s, .. }) = &scenario.sleepers else { return };
        for node in nodes.iter() {
            let (rng, mut at_s) = (&mut chance::stream(scenario.seed, "sleep", node.into()), 0.0);
            let turns = [(awake_s, NodeFault::Pause), (asleep_s, NodeFault::Resume)];
            for (count, (mean_s, end)) in turns.into_iter().cycle().enumerate() {
                at_s += mean_s * (rng.f64() + if count < turns.len() { 0.0 } else { 0.5 });
                if at_s >= scenario.duration_s {
                    break;
                }
                self.add(at_s, Deed::Nodes(end, [node].into()));
            }
        }
    }

    /// Nodes that are in no group at first get arrivals too, which count once they have joined one.
    fn add_chat(&mut self, scenario: &Scenario) {
        let (load, rng) = (&scenario.load, &mut chance::stream(scenario.seed, "chat", 0));
        let mut ranked: Vec<NodeIndex> = (0..scenario.nodes).collect();
        rng.shuffle(&mut ranked);
        let weight = |rank| chance::zipf(rank, load.sender_skew);
        let senders = Weighted::new((0..ranked.len()).map(weight));

        let mut seated = vec![false; ranked.len()];
        self.groups.iter().flat_map(|g| &g.members).for_each(|node| seated[*node as usize] = true);
        let seated_ranks = (0..ranked.len()).filter(|rank| seated[ranked[*rank] as usize]);
        let seated_weights: Vec<f64> = seated_ranks.map(weight).collect();
        let mean_weight = seated_weights.iter().sum::<f64>() / seated_weights.len() as f64;
        let rate = load.messages_per_node_per_min / 60.0 * senders.total() / mean_weight;

        for at_s in arrivals(rng, rate, scenario.duration_s) {
            let sender = ranked[senders.draw(rng)];
            self.add(
                at_s,
                Deed::Chat { sender, bytes: chance::log_uniform(rng, load.message_bytes) },
            );
        }
    }

    fn add_updates(&mut self, scenario: &Scenario) {
        let (load, rng) = (&scenario.load, &mut chance::stream(scenario.seed, "updates", 0));
        let rate = load.updates_per_group_per_hour / 3600.0 * self.groups.len() as f64;
        let mut has_grown = vec![false; self.groups.len()];
        for at_s in arrivals(rng, rate, scenario.duration_s) {
            let group = rng.u32(..self.groups.len() as GroupIndex);
            let starter = Starter { group, by: None, event: None };
            let mut kind = draw_kind(rng, &load.update_mix);
            if load.keeps_size && kind != UpdateChoice::Refresh {
                has_grown[group as usize] ^= true;
                kind = if has_grown[group as usize] {
                    UpdateChoice::Join
                } else {
                    UpdateChoice::Remove
                };
            }
            self.add(at_s, Deed::Update { starter, kind, target: None });
        }
    }

    fn add_event(&mut self, scenario: &Scenario, position: usize, event: &Event) {
        let rng = &mut chance::stream(scenario.seed, "event", position as u64);
        let at_s = event.at_s;
        match &event.action {
            Action::Partition { sides, one_way } => {
                let partition = LinkFault::Partition { sides: sides.clone(), one_way: *one_way };
                self.add(at_s, Deed::Links(partition));
            }
            Action::Heal {} => self.add(at_s, Deed::Links(LinkFault::Heal)),
            Action::Hold { nodes, for_s } => {
                self.add(at_s, Deed::Links(LinkFault::Hold(nodes.clone())));
                self.add(at_s + for_s, Deed::Links(LinkFault::Release(nodes.clone())));
            }
            Action::SetLink(keys) => self.add(at_s, Deed::Links(LinkFault::SetLink(*keys))),
            Action::Roam { nodes, to } => {
                let to = scenario.tree().find(to).expect("a valid scenario has the cell");
                let roam = NodeFault::Roam { to, new_address: scenario.is_routed() };
                self.add(at_s, Deed::Nodes(roam, nodes.clone()));
            }
            Action::Updates { group, count, over_s, by, mix, target } => {
                for (at_s, starter) in
                    self.batch(position, group, by, evenly(at_s, *over_s, *count))
                {
                    let kind = draw_kind(rng, mix.as_ref().unwrap_or(&scenario.load.update_mix));
                    self.add(at_s, Deed::Update { starter, kind, target: target.clone() });
                }
            }
            Action::Messages { group, count, over_s, by, bytes } => {
                for (at_s, starter) in
                    self.batch(position, group, by, evenly(at_s, *over_s, *count))
                {
                    let span = bytes.unwrap_or(scenario.load.message_bytes);
                    self.add(
                        at_s,
                        Deed::Message { starter, bytes: chance::log_uniform(rng, span) },
                    );
                }
            }
            other => {
                let (fault, nodes) = other.node_fault().expect("every other event is one");
                self.add(at_s, Deed::Nodes(fault, nodes.clone()));
            }
        }
    }

    /// A starter at each of the times, in each group of that name.
    fn batch(
        &self,
        event: usize,
        name: &str,
        by: &Option<NodeSet>,
        times_s: impl Iterator<Item = f64> + Clone,
    ) -> Vec<(f64, Starter)> {
        let groups = (0..).zip(&self.groups).filter(|(_, group)| group.name == name);
        let starters =
            groups.map(|(group, _)| Starter { group, by: by.clone(), event: Some(event) });
        starters
            .flat_map(|starter| times_s.clone().map(move |at_s| (at_s, starter.clone())))
            .collect()
    }
}

fn draw_groups(
    rng: &mut Rng,
    scenario: &Scenario,
    tree: &Tree,
    entry: &Groups,
) -> Vec<PlannedGroup> {
    let from = entry.from.clone().unwrap_or_else(|| scenario.all_nodes());
    let mut pool: Vec<NodeIndex> = from.iter().collect();
    let Span { min, max } = entry.size;
    let sizes = (min..=max.min(pool.len())).map(|size| (size as f64).powf(-entry.size_skew));
    let sizes = Weighted::new(sizes);
    let draw_one = |_| {
        let size = min + sizes.draw(rng);
        draw_to_front(rng, &mut pool, 1);
        let locals = if tree.cells.is_empty() { 0.0 } else { entry.local * size as f64 };
        let locals = (locals.round() as usize).max(1);
        if locals > 1 {
            let near = gather_around_first(tree, &mut pool, 2 * size);
            draw_to_front(rng, &mut pool[1..near], locals - 1);
        }
        draw_to_front(rng, &mut pool[locals..], size - locals);
        PlannedGroup { name: entry.name.clone(), members: pool[..size].to_vec() }
    };
    (0..entry.count).map(draw_one).collect()
}

fn draw_to_front(rng: &mut Rng, pool: &mut [NodeIndex], count: usize) {
    (0..count).for_each(|position| pool.swap(position, rng.usize(position..pool.len())));
}

/// Finds the smallest subtree around the pool's first node that has `enough` of the pool, or else
/// the root. Moves its nodes to the front, and returns how many they are.
fn gather_around_first(tree: &Tree, pool: &mut [NodeIndex], enough: usize) -> usize {
    let around = |node: NodeIndex| tree.ancestry(tree.homes[node as usize]);
    let is_under = |node, top| around(node).any(|cell| cell == top);
    let count = |top| pool.iter().filter(|node| is_under(**node, top)).count();
    let top = around(pool[0]).find(|top| count(*top) >= enough).unwrap_or(0);
    let near = count(top);
    pool.sort_by_cached_key(|node| !is_under(*node, top));
    near
}

fn draw_kind(rng: &mut Rng, mix: &Mix) -> UpdateChoice {
    let kinds = [UpdateChoice::Join, UpdateChoice::Remove, UpdateChoice::Refresh];
    kinds[Weighted::new([mix.join, mix.remove, mix.refresh]).draw(rng)]
}

fn evenly(from_s: f64, over_s: f64, count: usize) -> impl Iterator<Item = f64> + Clone {
    (0..count).map(move |turn| from_s + over_s * turn as f64 / count as f64)
}

/// The times of a Poisson process with `rate` arrivals a second.
fn arrivals(rng: &mut Rng, rate: f64, duration_s: f64) -> Vec<f64> {
    let mut at_s = 0.0;
    let next = || {
        at_s += chance::poisson_gap(rng, rate);
        (at_s < duration_s).then_some(at_s)
    };
    std::iter::from_fn(next).collect()
}
