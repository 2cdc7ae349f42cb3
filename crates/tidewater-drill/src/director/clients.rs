//! The clients of this machine's nodes: they make calls, and write down all that they are told.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use anyhow::{Context, Result, bail};
use rustc_hash::FxHashMap;
use tidewater_core::{GroupId, PersonId, api};
use tidewater_verdict::history::{self, Entry, Id, Outcome, Reply};

use super::{
    Errand, Log, Observation, Runner, Seen, Share, Task, directory::Directory, task::Intent,
    translate,
};
use crate::{
    GroupIndex, NodeIndex, chance,
    scenario::{NodeFault, NodeSet},
    time::Micros,
};

pub(super) struct Clients {
    seed: u64,
    directory: Arc<Directory>,
    group_ids: BTreeMap<GroupIndex, GroupId>,
    group_indices: FxHashMap<GroupId, GroupIndex>,
    /// Each machine numbers its calls in steps of the number of machines, from its own position.
    next_call: u64,
    machines: u64,
    unanswered: BTreeSet<(NodeIndex, u64)>,
    /// The nodes that have moved, and have yet to show the card with their new address.
    movers: BTreeSet<NodeIndex>,
    /// The joins that could be of one of those.
    held_back: Vec<Task>,
}

impl Clients {
    pub fn new(seed: u64, nodes: NodeIndex, share: &Share) -> Clients {
        Clients {
            seed,
            directory: Arc::new(Directory::new(nodes)),
            group_ids: BTreeMap::new(),
            group_indices: FxHashMap::default(),
            next_call: share.machine as u64,
            machines: share.machines as u64,
            unanswered: BTreeSet::new(),
            movers: BTreeSet::new(),
            held_back: Vec::new(),
        }
    }

    pub fn number_calls_after(&mut self, last: Option<u64>) {
        self.next_call = last.map_or(self.next_call, |last| last + self.machines);
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn note_card(&mut self, node: NodeIndex, person: PersonId, card: &str) {
        Arc::make_mut(&mut self.directory).note(node, person, card);
        self.movers.remove(&node);
    }

    /// Has joins wait until these nodes have shown their new cards.
    pub fn note_move(&mut self, nodes: &NodeSet) {
        self.movers.extend(nodes.iter());
    }

    pub fn is_holding_back(&self) -> bool {
        !self.held_back.is_empty()
    }

    /// Makes the joins that no longer wait for a card. None comes from a node that is not running.
    pub fn release(&mut self, runner: &mut impl Runner, is_running: impl Fn(NodeIndex) -> bool) {
        for mut task in mem::take(&mut self.held_back) {
            if self.movers.iter().any(|&mover| is_running(mover) && task.may_invite(mover)) {
                self.held_back.push(task);
            } else {
                task.directory = self.directory.clone();
                runner.assign(task.node, task.due, Errand::Call(Box::new(task)));
            }
        }
    }

    pub fn note_group(&mut self, group: GroupIndex, id: GroupId) {
        self.group_ids.insert(group, id);
        self.group_indices.insert(id, group);
    }

    pub fn groups_known(&self) -> usize {
        self.group_ids.len()
    }

    pub fn group_id(&self, group: GroupIndex) -> GroupId {
        self.group_ids[&group]
    }

    pub fn group_index(&self, id: GroupId) -> Result<GroupIndex> {
        let group = self.group_indices.get(&id).copied();
        group.with_context(|| format!("a node spoke of group {id}, which nobody founded"))
    }

    pub fn call(
        &mut self,
        runner: &mut impl Runner,
        due: Micros,
        (node, group): (NodeIndex, GroupIndex),
        intent: Intent,
    ) {
        let number = self.next_call;
        self.next_call += self.machines;
        let (group_id, directory) = (self.group_id(group), self.directory.clone());
        let rng = chance::stream(self.seed, "call", number);
        let task = Task { group_id, number, node, group, due, intent, rng, directory };
        if self.movers.iter().any(|&mover| task.may_invite(mover)) {
            self.held_back.push(task);
        } else {
            runner.assign(node, due, Errand::Call(Box::new(task)));
        }
    }

    /// Writes whatever the history keeps of an observation.
    pub fn record(&mut self, log: &mut Log, observation: &Observation) -> Result<()> {
        let Observation { at, node, ref seen } = *observation;
        let entry = match seen {
            Seen::Event(event, lag) => match translate::happening(&self.directory, &event.what)? {
                Some(what) => {
                    let (group, cursor) = (self.group_index(event.group)?, event.cursor);
                    let lag = lag.map(|lag| lag.as_micros() as Micros);
                    Entry::Event(history::Event { node, group, cursor, lag, what })
                }
                None => return Ok(()),
            },
            Seen::Called(call) => {
                self.unanswered.insert((node, call.call));
                Entry::Call(call.clone())
            }
            Seen::Replied(reply) => {
                self.unanswered.remove(&(node, reply.call));
                Entry::Reply(reply.clone())
            }
            Seen::Suffered(fault) => {
                self.lose_calls(log, at, node, *fault)?;
                Entry::Fault(translate::node_fault(node, *fault))
            }
            Seen::Snapshot { group, standing, epoch, old_states } => {
                self.snapshot(node, *group, *standing, epoch.as_ref(), *old_states)?
            }
            Seen::Skipped => Entry::Skipped("a removal, with no member in its target".into()),
            Seen::Inbox(digest) => Entry::Inbox { node, digest: *digest },
            Seen::Stats(stats) => Entry::Stats { node, old_states_max: stats.old_states_max },
            &Seen::Usage { rss_mb, cpu_ms_per_s, disk_mb } => {
                Entry::Usage { node, rss_mb, cpu_ms_per_s, disk_mb }
            }
            Seen::Failed(reason) => bail!("node {node}: {reason}"),
            Seen::Up { .. } | Seen::Founded(..) | Seen::Questions(..) | Seen::Audited => {
                return Ok(());
            }
        };
        log.write(at, entry)
    }

    fn lose_calls(
        &mut self,
        log: &mut Log,
        at: Micros,
        node: NodeIndex,
        fault: NodeFault,
    ) -> Result<()> {
        if !fault.stops() {
            return Ok(());
        }
        let mut lost = self.unanswered.extract_if((node, 0)..=(node, u64::MAX), |_| true);
        lost.try_for_each(|(_, call)| {
            log.write(at, Entry::Reply(Reply { call, outcome: Outcome::Lost }))
        })
    }

    fn snapshot(
        &self,
        node: NodeIndex,
        group: GroupId,
        standing: api::Standing,
        epoch: Option<&api::Epoch>,
        old_states: u64,
    ) -> Result<Entry> {
        Ok(Entry::Snapshot(history::Snapshot {
            node,
            group: self.group_index(group)?,
            standing: translate::standing(standing),
            epoch: epoch
                .map(|epoch| (translate::epoch_id(epoch.id), Id::of(&epoch.key_fingerprint.0))),
            roster: self.directory.nodes(epoch.map_or(&[], |epoch| &epoch.roster))?,
            old_states,
        }))
    }
}
