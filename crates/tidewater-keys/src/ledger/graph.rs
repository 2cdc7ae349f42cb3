//! A ledger's updates as a graph: which of them lead up to which.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use super::update::{Action, SignedUpdate, Update};
use crate::{ids::UpdateId, tuning};

/// Counts the work that does not follow from an update's size, in *steps* of a nanosecond or two.
/// A ledger shares it with those that are built from it, so that one reading covers them all.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<AtomicU64>);

impl Meter {
    /// Counts so many more steps.
    pub fn add(&self, steps: usize) {
        self.0.fetch_add(steps as u64, Relaxed);
    }

    /// The steps counted so far.
    pub fn read(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// One update in the graph.
#[derive(Clone, Debug)]
pub struct Entry {
    /// The update's ID.
    pub id: UpdateId,
    /// The update, as its author signed it.
    pub update: SignedUpdate,
    /// The length of the longest chain of predecessors.
    pub depth: u32,
    /// What it costs to hold, and to check again at each start.
    pub weight: u64,
    /// The positions of its predecessors.
    parents: Box<[u32]>,
    /// Whether every earlier entry leads up to it, as is usual. A walk into the past can end here.
    follows_all: bool,
}

/// Some entries, with all that lead up to them.
pub struct Past {
    /// Every entry before this position is in it.
    floor: usize,
    marks: Vec<bool>,
}

impl Past {
    /// Whether the entry at this position is in it.
    pub fn has(&self, at: usize) -> bool {
        at < self.floor || self.marks[at]
    }

    /// A position before which it has every entry.
    pub fn floor(&self) -> usize {
        self.floor
    }

    /// The positions of the entries that are not in it.
    pub fn rest(self) -> impl Iterator<Item = usize> {
        (self.floor..self.marks.len()).filter(move |&at| !self.marks[at])
    }
}

/// A ledger's updates, and their order.
#[derive(Clone, Debug, Default)]
pub struct Graph {
    /// In the order taken, so each is after its predecessors.
    pub entries: Vec<Entry>,
    /// Counts the work done on the graph, so that a peer's share of it can be limited.
    pub meter: Meter,
    positions: BTreeMap<UpdateId, usize>,
    heads: BTreeMap<UpdateId, usize>,
    /// The positions of the entries that follow all earlier ones, and behind which no later one reaches.
    cuts: Vec<usize>,
    /// The first of those, and the rest that are summaries: see [`summary`](super::summary).
    checkpoints: Vec<usize>,
}

impl Graph {
    /// Where an update is among the entries.
    pub fn position(&self, id: UpdateId) -> Option<usize> {
        self.positions.get(&id).copied()
    }

    /// Every update that no other comes after, in order of ID.
    pub fn heads(&self) -> impl ExactSizeIterator<Item = UpdateId> + '_ {
        self.heads.keys().copied()
    }

    /// As many of those as may be named, the latest to be taken, in order of ID.
    pub fn latest_heads(&self, most: usize) -> Vec<UpdateId> {
        let Some(spare) = self.heads.len().checked_sub(most) else { return self.heads().collect() };
        let mut positions: Vec<_> = self.heads.values().copied().collect();
        let (_, &mut first, _) = positions.select_nth_unstable(spare);
        self.heads.iter().filter(|(_, at)| **at >= first).map(|(&id, _)| id).collect()
    }

    /// The positions of the summaries that no update was made beside, in order.
    pub fn checkpoints(&self) -> &[usize] {
        &self.checkpoints
    }

    /// The position of the last of those, or of the first entry.
    pub fn last_checkpoint(&self) -> usize {
        self.checkpoints.last().copied().unwrap_or(0)
    }

    /// The latest entry that leads up to this one or is it, and behind which nothing later reaches.
    pub fn cut_at(&self, at: usize) -> &Entry {
        &self.entries[self.cuts[self.cuts.partition_point(|&cut| cut <= at) - 1]]
    }

    /// The depth of the deepest entry.
    pub fn depth(&self) -> u32 {
        self.heads.values().map(|&at| self.entries[at].depth).max().unwrap_or(0)
    }

    /// The positions of an update's predecessors, if all are here that have to be.
    pub fn parents(&self, update: &Update) -> Option<Vec<usize>> {
        let parents: Option<Vec<_>> = update.anchors().map(|id| self.position(id)).collect();
        let mut parents = parents?;
        parents.extend(update.under.and_then(|join| self.position(join)));
        parents.sort_unstable();
        parents.dedup();
        Some(parents)
    }

    /// The depth of an update with these parents.
    pub fn depth_after(&self, parents: &[usize]) -> u32 {
        parents.iter().map(|&at| self.entries[at].depth + 1).max().unwrap_or(0)
    }

    /// Begins with a checkpoint, whose past is left out.
    pub fn begin(&mut self, checkpoint: &SignedUpdate, depth: u32) {
        self.push(checkpoint.id(), checkpoint, &[], 0);
        self.entries[0].depth = depth;
    }

    /// Adds an update that follows the entries at `parents`, and took `steps` of work to check.
    pub fn push(&mut self, id: UpdateId, update: &SignedUpdate, parents: &[usize], steps: u64) {
        let (at, depth) = (self.entries.len(), self.depth_after(parents));
        parents.iter().for_each(|&parent| _ = self.heads.remove(&self.entries[parent].id));
        self.heads.insert(id, at);
        let anchor = update.anchors().filter_map(|id| self.position(id)).min().unwrap_or(0);
        self.checkpoints
            .truncate(self.checkpoints.partition_point(|&checkpoint| checkpoint <= anchor));
        self.cuts.truncate(self.cuts.partition_point(|&cut| cut <= anchor));
        if self.heads.len() == 1 {
            self.cuts.push(at);
            let is_checkpoint = at == 0 || matches!(update.action, Action::Summary(_));
            self.checkpoints.extend(is_checkpoint.then_some(at));
        }
        self.positions.insert(id, at);
        self.entries.push(Entry {
            id,
            update: update.clone(),
            depth,
            weight: update.weight() + steps / tuning::STEPS_PER_WEIGHT,
            parents: parents.iter().map(|&parent| parent as u32).collect(),
            follows_all: self.heads.len() == 1,
        });
    }

    /// The past of those of these updates that are here.
    pub fn past_of(&self, ids: &[UpdateId]) -> Past {
        self.past(&ids.iter().filter_map(|&id| self.position(id)).collect::<Vec<_>>())
    }

    /// The past of the entries at these positions. The walk goes back only as far as the last
    /// moment at which the ledger had one head.
    pub fn past(&self, tips: &[usize]) -> Past {
        let mut marks = vec![false; self.entries.len()];
        tips.iter().for_each(|&at| marks[at] = true);
        if tips.len() >= self.heads.len() && self.heads.values().all(|&at| marks[at]) {
            return Past { floor: marks.len(), marks };
        }
        let (mut floor, mut steps) = (0, 0);
        for at in (0..tips.iter().max().map_or(0, |last| last + 1)).rev() {
            steps += 1;
            if !marks[at] {
                continue;
            }
            let Entry { parents, follows_all, .. } = &self.entries[at];
            if *follows_all {
                floor = at;
                break;
            }
            parents.iter().for_each(|&parent| marks[parent as usize] = true);
            steps += parents.len();
        }
        self.meter.add(steps);
        Past { floor, marks }
    }

    /// The entries that come after the one at this position, in order.
    pub fn future(&self, start: usize) -> impl Iterator<Item = &Entry> {
        let mut marks = vec![false; self.entries.len()];
        marks[start] = true;
        self.entries.iter().enumerate().skip(start + 1).filter_map(move |(at, entry)| {
            marks[at] = entry.parents.iter().any(|&parent| marks[parent as usize]);
            marks[at].then_some(entry)
        })
    }
}
