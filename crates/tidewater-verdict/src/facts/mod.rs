//! The history, sorted by subject as it streams past. Nothing is judged here.

mod epochs;
mod group;
mod mesh;
mod messages;
mod nodes;
mod traffic;
mod updates;

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

pub use epochs::{EpochFacts, Log, Roster, View};
pub use group::{CallFacts, GroupFacts, Rejection, SeatReport};
pub use mesh::{Loss, Mesh, Period};
pub use messages::{MessageFacts, Seal, Showing};
pub use nodes::{Card, Life, NodeFacts};
pub use updates::{UpdateFacts, Word};

use crate::{
    history::{
        Call, CellIndex, Cells, Command, Entry, FORMAT, Fault, Group, Happening, Header, Micros,
        Mode, Node, Offered, Outcome, Phase, Question, Record, Recovery, Reply, UpdateKind, Vain,
    },
    limits::{EVENT_LAG_US, SECOND_US},
};

/// A place in the history. Lines order what one node said even where times tie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub at: Micros,
    pub line: u64,
}

/// All that the history has said so far.
#[derive(Default)]
pub struct Facts {
    pub header: Option<Header>,
    pub now: Moment,
    pub phases: BTreeMap<Phase, Micros>,
    pub mesh: Mesh,
    pub faults: Vec<(Micros, Fault)>,
    /// The nodes that were ever paused.
    pub paused: BTreeSet<Node>,
    pub link_changes: Vec<Micros>,
    /// Each with the number of faults that came before it.
    pub recoveries: Vec<(Micros, usize, Recovery)>,
    pub nodes: Vec<NodeFacts>,
    pub groups: BTreeMap<Group, GroupFacts>,
    /// When, bytes and datagrams.
    pub air: Vec<(Micros, u64, u64)>,
    pub cells: Cells,
    /// When each node that roamed did so, and to where.
    roams: BTreeMap<Node, Vec<(Micros, CellIndex)>>,
    /// The pairs that were tried in vain, by second and subnet.
    pub vain: BTreeMap<(u64, String), u64>,
    /// For each cell.
    pub offered: Vec<Offered>,
    pub old_states_max: u64,
    pub skipped: u64,
    pub rejected: BTreeMap<String, u64>,
    pub notes: Vec<String>,
    open_calls: FxHashMap<u64, (Group, CallFacts)>,
}

impl Facts {
    /// Files one record, or says why it makes no sense.
    pub fn observe(&mut self, Record(at, entry): &Record) -> Result<(), String> {
        // Time never runs backwards here, so every list below is sorted.
        self.now = Moment { at: self.now.at.max(*at), line: self.now.line + 1 };
        let now = self.now;
        if self.header.is_none() {
            return self.begin(entry);
        }
        if let Some(node) = highest_node(entry).filter(|&node| node as usize >= self.nodes.len()) {
            return Err(format!("there is no node {node}"));
        }
        match entry {
            Entry::Header(_) => {}
            Entry::Group { group, name, members } => {
                self.groups.entry(*group).or_insert_with(|| GroupFacts::new(name, members));
            }
            Entry::Phase(phase) => drop(self.phases.entry(*phase).or_insert(now.at)),
            Entry::Links(links) => {
                self.mesh.set_links(now, links);
                self.link_changes.push(now.at);
            }
            Entry::Cells(cells) if cells.is_sound(self.nodes.len()) => self.cells = cells.clone(),
            Entry::Cells(_) => return Err("the cells are not a tree that holds every node".into()),
            Entry::Fault(Fault::Roam { to, .. }) if *to >= self.cells.cells.len().max(1) => {
                return Err(format!("there is no cell {to}"));
            }
            Entry::Fault(fault) => self.fault(fault),
            Entry::Recovery(recovery) => {
                self.recoveries.push((now.at, self.faults.len(), recovery.clone()));
            }
            Entry::Call(call) => self.call(call)?,
            Entry::Reply(reply) => self.reply(reply)?,
            Entry::Event(event) => {
                let node = &mut self.nodes[event.node as usize];
                node.read(event);
                let (life, replayed) = (node.life(), node.is_replay(event.cursor));
                self.group(event.group)?.event(now, life, replayed, event);
            }
            &Entry::Question(Question { node, group, id }) => {
                let life = self.node(node).life();
                self.group(group)?.questions.entry(node).or_default().push((now, life, id));
            }
            Entry::Snapshot(snapshot) => {
                self.old_states_max = self.old_states_max.max(snapshot.old_states);
                self.group(snapshot.group)?.snapshots.push((now, snapshot.clone()));
            }
            Entry::Inbox { node, digest } => self.nodes[*node as usize].reread(now, *digest),
            Entry::Attack(attack) => self.group(attack.group)?.attacks.push(attack.clone()),
            Entry::Stats { node, old_states_max, sent } => {
                self.old_states_max = self.old_states_max.max(*old_states_max);
                self.nodes[*node as usize].traffic.count(sent);
            }
            Entry::SentInSetUp { node, sent } => self.nodes[*node as usize].traffic.skip(sent),
            Entry::Usage { node, rss_mb, cpu_ms_per_s, disk_mb } => {
                self.nodes[*node as usize].usage = Some([*rss_mb, *cpu_ms_per_s, *disk_mb]);
            }
            Entry::Air { bytes, datagrams } => self.air.push((now.at, *bytes, *datagrams)),
            Entry::Offered(offered) => self.add_offered(offered),
            Entry::Vain(Vain { second, subnet, pairs }) => {
                *self.vain.entry((*second, subnet.clone())).or_default() += pairs;
            }
            Entry::Unusable(reason) => return Err(reason.clone()),
            Entry::Skipped(_) => self.skipped += 1,
            Entry::Note(note) if self.notes.contains(note) => {}
            Entry::Note(note) => self.notes.push(note.clone()),
        }
        Ok(())
    }

    /// Where a node was. None if the run has no cells.
    pub fn cell_of(&self, node: Node, at: Micros) -> Option<CellIndex> {
        let home = *self.cells.homes.get(node as usize)?;
        let mut roams = self.roams.get(&node).into_iter().flatten();
        Some(roams.rfind(|(when, _)| *when <= at).map_or(home, |roam| roam.1))
    }

    pub fn node(&self, node: Node) -> &NodeFacts {
        &self.nodes[node as usize]
    }

    /// Whether a node's process has ended since this moment, and before the run did.
    pub fn was_stopped(&self, node: Node, since: Moment) -> bool {
        let during = since.at..=self.began(Phase::End);
        let mut faults = self.faults.iter().filter(|(at, _)| during.contains(at));
        faults.any(|(_, fault)| fault.stops() && fault.nodes().any(|victim| victim == node))
    }

    /// When a phase began, or the present if it has not.
    pub fn began(&self, phase: Phase) -> Micros {
        self.phases.get(&phase).copied().unwrap_or(self.now.at)
    }

    /// A time as the scenario file would give it: in seconds since load began.
    pub fn seconds(&self, at: Micros) -> f64 {
        (at as f64 - self.began(Phase::Load) as f64) / SECOND_US as f64
    }

    /// How far the order of two different nodes' records may be from the truth.
    pub fn tolerance_us(&self) -> Micros {
        match &self.header {
            Some(header) if header.mode == Mode::Processes => EVENT_LAG_US + header.clock_error_us,
            _ => 0,
        }
    }

    fn begin(&mut self, entry: &Entry) -> Result<(), String> {
        let Entry::Header(header) = entry else { return Err("a header must come first".into()) };
        if header.format != FORMAT {
            return Err(format!(
                "its format is {}, and this program reads {FORMAT}",
                header.format
            ));
        }
        self.nodes.resize_with(header.nodes as usize, NodeFacts::default);
        self.mesh = Mesh::new(self.nodes.len());
        self.header = Some(header.clone());
        Ok(())
    }

    fn group(&mut self, group: Group) -> Result<&mut GroupFacts, String> {
        self.groups.get_mut(&group).ok_or_else(|| format!("group {group} was never announced"))
    }

    fn call(&mut self, call: &Call) -> Result<(), String> {
        let facts = CallFacts::new(call, self.now, self.node(call.node).life());
        let group = self.group(call.group)?;
        group.call(facts);
        if call.command == Command::Tap {
            group.named.insert(call.call, call.named.iter().copied().collect());
        }
        self.open_calls.insert(call.call, (call.group, facts));
        if let Command::Join(of) = call.command {
            let card = Card { handed: self.now, of, group: call.group };
            self.nodes[call.node as usize].cards.push(card);
        }
        Ok(())
    }

    fn reply(&mut self, reply: &Reply) -> Result<(), String> {
        let (group, call) = self.open_calls.remove(&reply.call).ok_or("a reply without a call")?;
        if let Outcome::Rejected(code) = &reply.outcome {
            *self.rejected.entry(code.clone()).or_default() += 1;
            self.nodes[call.node as usize].cards.retain(|card| card.handed != call.made);
        }
        let now = self.now;
        self.group(group)?.reply(now, call, &reply.outcome);
        Ok(())
    }

    fn add_offered(&mut self, offered: &[Offered]) {
        self.offered.resize(self.cells.cells.len(), Offered::default());
        for (sum, part) in self.offered.iter_mut().zip(offered) {
            sum.air_us += part.air_us;
            sum.uplink_us += part.uplink_us;
        }
    }

    fn fault(&mut self, fault: &Fault) {
        if let Fault::Roam { nodes, to, .. } = fault {
            let roam = (self.now.at, *to);
            nodes.iter().for_each(|node| self.roams.entry(*node).or_default().push(roam));
        }
        let now = self.now;
        self.mesh.apply(now, fault);
        for node in fault.nodes() {
            if self.nodes[node as usize].suffer(now.at, fault) {
                self.groups.values_mut().for_each(|group| group.forget(now.at, node));
            }
        }
        if let Fault::Pause(nodes) = fault {
            self.paused.extend(nodes);
        }
        self.faults.push((now.at, fault.clone()));
    }
}

/// The highest node that an entry names where it will be used as an index.
fn highest_node(entry: &Entry) -> Option<Node> {
    match entry {
        Entry::Group { members, .. } => members.iter().copied().max(),
        Entry::Links(links) => {
            links.between.iter().flat_map(|sets| sets.a.iter().chain(&sets.b)).copied().max()
        }
        Entry::Fault(fault) => fault.nodes().max(),
        Entry::Call(call) => Some(call.node).max(match call.command {
            Command::Join(person) | Command::Remove(person) | Command::PassOver(person) => {
                Some(person)
            }
            _ => None,
        }),
        Entry::Event(event) => Some(event.node).max(match &event.what {
            Happening::Shown(message)
            | Happening::Ahead(message)
            | Happening::Late(message)
            | Happening::Accepted(message) => Some(message.sender),
            Happening::Delivery { holders, .. } => holders.iter().copied().max(),
            Happening::Epoch(epoch) => epoch.added.iter().copied().max(),
            Happening::Seat { person, .. } => Some(*person),
            Happening::Update { kind: UpdateKind::Join(person), .. } => Some(*person),
            Happening::Update { .. } | Happening::Standing(_) => None,
        }),
        Entry::Question(question) => Some(question.node),
        Entry::Snapshot(snapshot) => Some(snapshot.node),
        Entry::Inbox { node, .. } | Entry::Usage { node, .. } => Some(*node),
        Entry::Stats { node, .. } | Entry::SentInSetUp { node, .. } => Some(*node),
        _ => None,
    }
}
