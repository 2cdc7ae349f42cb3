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
    link::{Address, Addresses, Layout},
    scenario::{NodeFault, NodeSet},
    time::{Micros, SECOND},
};

/// A run fails once joins have waited this long for a card. It is far more than a start takes.
const CARD_PATIENCE: Micros = 30 * SECOND;

pub(super) struct Clients {
    seed: u64,
    addresses: Arc<Addresses>,
    directory: Arc<Directory>,
    group_ids: BTreeMap<GroupIndex, GroupId>,
    group_indices: FxHashMap<GroupId, GroupIndex>,
    /// Each machine numbers its calls in steps of the number of machines, from its own position.
    next_call: u64,
    machines: u64,
    unanswered: BTreeSet<(NodeIndex, u64)>,
    /// The nodes that were last seen to ask about a group's other side.
    asking: BTreeSet<(NodeIndex, GroupIndex)>,
    /// Where the moves so far have taken each node that has moved.
    moved_to: BTreeMap<NodeIndex, Address>,
    /// Those of them that have yet to show the card with that address.
    movers: BTreeSet<NodeIndex>,
    /// The joins that could be of one of those.
    held_back: Vec<Task>,
    holding_since: Option<Micros>,
}

impl Clients {
    pub fn new(layout: &Layout, share: &Share) -> Clients {
        Clients {
            seed: layout.seed,
            addresses: layout.addresses.clone(),
            directory: Arc::new(Directory::new(layout.nodes)),
            group_ids: BTreeMap::new(),
            group_indices: FxHashMap::default(),
            next_call: share.machine as u64,
            machines: share.machines as u64,
            unanswered: BTreeSet::new(),
            asking: BTreeSet::new(),
            moved_to: BTreeMap::new(),
            movers: BTreeSet::new(),
            held_back: Vec::new(),
            holding_since: None,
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
        self.review_card(node);
    }

    /// Has joins wait until these nodes have shown their new cards.
    pub fn note_move(&mut self, nodes: &NodeSet) {
        for node in nodes.iter() {
            let address = self.moved_to.entry(node).or_insert(Address::first(node));
            *address = address.moved();
            self.review_card(node);
        }
    }

    /// A card from another machine can come before this one takes the move, so its address tells
    /// whether it is the new one, and the time of its coming does not.
    fn review_card(&mut self, node: NodeIndex) {
        let Some(&address) = self.moved_to.get(&node) else { return };
        if self
            .directory
            .address(node, &self.addresses)
            .is_none_or(|shown| shown.is_before(address))
        {
            self.movers.insert(node);
        } else {
            self.movers.remove(&node);
        }
    }

    pub fn is_holding_back(&self) -> bool {
        !self.held_back.is_empty()
    }

    /// Makes the joins that no longer wait for a card. None comes from a node that is not running.
    pub fn release(
        &mut self,
        runner: &mut impl Runner,
        now: Micros,
        is_running: impl Fn(NodeIndex) -> bool,
    ) -> Result<()> {
        let since = self.holding_since.take().unwrap_or(now);
        for mut task in mem::take(&mut self.held_back) {
            let is_awaited = |&&mover: &&NodeIndex| is_running(mover) && task.may_invite(mover);
            if let Some(mover) = self.movers.iter().find(is_awaited) {
                if now > since + CARD_PATIENCE {
                    bail!("a join is stuck: node {mover} has moved, and shows no new card");
                }
                self.holding_since = Some(since);
                self.held_back.push(task);
            } else {
                task.directory = self.directory.clone();
                runner.assign(task.node, task.due, Errand::Call(Box::new(task)));
            }
        }
        Ok(())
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
            Seen::Questions(group, asked) => {
                let (group, id) =
                    (self.group_index(*group)?, asked.other_side.map(|it| Id::of(&it.0)));
                let was_asking = self.asking.remove(&(node, group));
                self.asking.extend(id.map(|_| (node, group)));
                if id.is_none() && !was_asking {
                    return Ok(());
                }
                Entry::Question(history::Question { node, group, id })
            }
            Seen::Skipped => Entry::Skipped("a removal, with no member in its target".into()),
            Seen::Inbox(digest) => Entry::Inbox { node, digest: *digest },
            Seen::Stats(stats) => Entry::Stats {
                node,
                old_states_max: stats.old_states_max,
                sent: translate::traffic(&stats.sent)?,
            },
            Seen::SentInSetUp(sent) => Entry::SentInSetUp { node, sent: translate::traffic(sent)? },
            &Seen::Usage { rss_mb, cpu_ms_per_s, disk_mb } => {
                Entry::Usage { node, rss_mb, cpu_ms_per_s, disk_mb }
            }
            Seen::Failed(reason) => bail!("node {node}: {reason}"),
            Seen::Up { .. } | Seen::Founded(..) | Seen::Unheard(..) | Seen::Audited => {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        link::{Air, LinkFault},
        plan::UpdateChoice,
        sim::Script,
    };

    const MOVER: NodeIndex = 1;

    /// Counts the errands that it is given.
    struct Tally(usize);

    impl Runner for Tally {
        fn assign(&mut self, _: NodeIndex, _: Micros, _: Errand) {
            self.0 += 1;
        }

        fn inflict(&mut self, _: NodeIndex, _: NodeFault) {}

        fn change_links(&mut self, _: &LinkFault) {}

        fn take_air(&mut self) -> Air {
            Air::default()
        }

        fn take_vain(&mut self, _: Micros) -> Vec<history::Vain> {
            Vec::new()
        }

        fn offered(&self) -> Vec<history::Offered> {
            Vec::new()
        }
    }

    /// Clients that hear the mover's card from after `shown` moves, then take `taken` moves, and
    /// then are due to make a join.
    fn about_to_join(shown: usize, taken: usize) -> (Clients, Tally) {
        let mut mesh = Script::start(2);
        (0..shown).for_each(|_| mesh.restart(MOVER, NodeFault::Move));
        let (mover, _) = mesh.node(MOVER).unwrap();
        let share =
            Share { nodes: [0].into_iter().collect(), machine: 0, machines: 2, clock_error: 0 };
        let (mut clients, mut runner) =
            (Clients::new(&Layout::flat(1, 2, <_>::default()), &share), Tally(0));
        clients.note_card(MOVER, mover.id(), &mover.card());
        clients.note_group(0, mesh.create_group(0..1));
        (0..taken).for_each(|_| clients.note_move(&[MOVER].into_iter().collect()));
        let join = Intent::Update { kind: UpdateChoice::Join, target: None };
        clients.call(&mut runner, 0, (0, 0), join);
        clients.release(&mut runner, 0, |_| true).unwrap();
        (clients, runner)
    }

    #[test]
    fn a_join_waits_only_for_a_card_that_is_from_before_the_latest_move() {
        for (shown, taken, joins) in [(0, 1, 0), (1, 1, 1), (1, 2, 0), (2, 1, 1), (2, 2, 1)] {
            let (_, Tally(made)) = about_to_join(shown, taken);
            assert_eq!(made, joins, "a card from after {shown} of {taken} moves");
        }
    }

    #[test]
    fn a_card_that_never_comes_fails_the_run() {
        let (mut clients, mut runner) = about_to_join(0, 1);
        assert!(clients.release(&mut runner, CARD_PATIENCE, |_| true).is_ok());
        assert!(clients.release(&mut runner, CARD_PATIENCE + 1, |_| true).is_err());
    }
}
