//! One history: its mesh, and what has been asked of it.

use std::{collections::BTreeMap, time::Duration};

use tidewater_core::{
    GroupId, MessageId, PersonId, UpdateId,
    api::{self, Content, EpochId, Happening, UpdateKind},
};
use tidewater_drill::{
    NodeIndex,
    director::Runner as _,
    link::{Layout, LinkFault},
    scenario::{LinkKeys, NodeFault},
    sim::{Hardware, Mesh, Script},
};

use crate::{Faults, Options};

/// How often a run that tells its story reads the nodes' events.
const LOG_EVERY_MS: u64 = 50;

/// A command that a node has accepted.
#[derive(Clone)]
pub struct Asked<T> {
    pub at: u64,
    pub by: NodeIndex,
    pub what: T,
}

/// The last time that a node lost its disk.
pub struct Loss {
    pub at: u64,
    pub is_for_good: bool,
}

pub struct Run {
    pub options: Options,
    pub mesh: Script,
    pub group: GroupId,
    pub nodes: NodeIndex,
    pub rng: fastrand::Rng,
    pub losses: BTreeMap<NodeIndex, Loss>,
    pub updates: Vec<Asked<(UpdateId, UpdateKind)>>,
    pub messages: Vec<Asked<MessageId>>,
    pub rosters: BTreeMap<EpochId, Vec<PersonId>>,
    pub faults: Faults,
    cursors: BTreeMap<NodeIndex, u64>,
}

impl Run {
    pub fn start(options: Options, seed: u64) -> Run {
        let mut rng = fastrand::Rng::with_seed(seed);
        let nodes = rng.u32(if options.split { options.nodes / 2 } else { 4 }..=options.nodes);
        let link = LinkKeys { delay_ms: Some(20.0), jitter_ms: Some(10.0), ..LinkKeys::default() };
        let hardware = Hardware { summary_period: options.period, ..Hardware::FAST };
        let mut mesh = Mesh::new(Layout::flat(seed, nodes, link), hardware);
        mesh.change_links(&LinkFault::EndSetUp);
        let mut mesh = Script::on(mesh);
        let group = mesh.create_group(0..rng.u32(3..=nodes));
        let (losses, updates, messages, rosters, faults, cursors) = Default::default();
        let mut run = Run {
            options,
            mesh,
            group,
            nodes,
            rng,
            losses,
            updates,
            messages,
            rosters,
            faults,
            cursors,
        };
        run.pass(5000);
        run
    }

    pub fn running(&self) -> Vec<NodeIndex> {
        (0..self.nodes).filter(|&it| self.mesh.node(it).is_some()).collect()
    }

    /// The group as each node that runs and knows it sees it.
    pub fn views(&self) -> BTreeMap<NodeIndex, api::Group> {
        (0..self.nodes).filter_map(|it| Some((it, self.mesh.group(it, self.group)?))).collect()
    }

    pub fn index(&self, person: PersonId) -> NodeIndex {
        (0..self.nodes).find(|&it| self.mesh.person(it) == person).expect("one of the nodes")
    }

    pub fn is_destroyed(&self, node: NodeIndex) -> bool {
        self.losses.get(&node).is_some_and(|loss| loss.is_for_good)
    }

    /// Whether a node still has the disk on which it accepted a command.
    pub fn remembers<T>(&self, asked: &Asked<T>) -> bool {
        self.losses.get(&asked.by).is_none_or(|loss| loss.at < asked.at && !loss.is_for_good)
    }

    /// Lets some milliseconds pass.
    pub fn pass(&mut self, ms: u64) {
        let step = if self.options.log { LOG_EVERY_MS } else { ms.max(1) };
        for done in (0..ms).step_by(step as usize) {
            self.mesh.run_for(Duration::from_millis(step.min(ms - done)));
            if self.options.log {
                self.running().into_iter().for_each(|node| self.log_events(node));
            }
        }
        let epochs = self.views().into_values().filter_map(|view| view.epoch);
        self.rosters.extend(epochs.map(|epoch| (epoch.id, epoch.roster)));
    }

    pub fn send(&mut self, by: NodeIndex) -> Option<MessageId> {
        let (group, content) = (self.group, Content { text: "text".into(), ..Content::default() });
        let id = self.mesh.call(by, |node, now| node.send(now, group, content, None))?.ok()?;
        self.messages.push(Asked { at: self.mesh.now(), by, what: id });
        Some(id)
    }

    pub fn inflict(&mut self, node: NodeIndex, fault: NodeFault) {
        self.log(format!("** n{node} {fault:?}"));
        if matches!(fault, NodeFault::Wipe | NodeFault::Restore | NodeFault::Destroy) {
            let is_for_good = fault == NodeFault::Destroy;
            self.losses.insert(node, Loss { at: self.mesh.now(), is_for_good });
            self.cursors.remove(&node);
        }
        self.mesh.inflict(node, fault);
    }

    pub fn fail(&mut self, rule: &'static str, case: String) {
        self.log(format!("!! {rule}: {case}"));
        self.faults.entry(rule).or_insert(case);
    }

    pub fn log(&self, line: String) {
        if self.options.log {
            let name = |line: String, it| {
                line.replace(&format!("{:?}", self.mesh.person(it)), &format!("n{it}"))
            };
            println!("{:8.2} {}", self.mesh.now() as f64 / 1e6, (0..self.nodes).fold(line, name));
        }
    }

    fn log_events(&mut self, node: NodeIndex) {
        let cursor = self.cursors.get(&node).copied().unwrap_or(0);
        let events = self.mesh.node(node).and_then(|it| it.0.events_after(cursor, usize::MAX).ok());
        for event in events.unwrap_or_default() {
            self.cursors.insert(node, event.cursor);
            let line = match event.what {
                Happening::Seat(it) => {
                    format!("seat {:?}.{} {:?} by {:?}", it.person, it.generation, it.state, it.by)
                }
                Happening::Epoch(it) => format!("{:?} +{:?} -{:?}", it.id, it.added, it.removed),
                Happening::Update(it) => format!("update {:?} {:?} {:?}", it.id, it.kind, it.state),
                Happening::Shown(it) => format!("shown {:?} by {:?}", it.id, it.sender),
                Happening::Accepted(_) => continue,
                other => format!("{other:?}"),
            };
            self.log(format!("n{node} {line}"));
        }
    }
}
