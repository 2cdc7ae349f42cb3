//! Forks, and the epoch tree of the group that had the most.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::{
    case::{Case, most_common},
    history::{EpochId, Group, Node, Phase},
};

/// One group's epochs, from the one that set-up left it in.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct EpochTree {
    /// The group.
    pub group: Group,
    /// Its name in the scenario.
    pub name: String,
    /// Lowest first.
    pub epochs: Vec<TreeEpoch>,
}

/// One vertex of an [`EpochTree`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TreeEpoch {
    /// Its height and hash.
    pub id: EpochId,
    /// The epoch that it was committed on.
    pub parent: Option<EpochId>,
    /// Who committed it.
    pub author: Node,
    /// When it was first reported, in seconds since load began.
    pub at_s: f64,
    /// The size of its roster.
    pub members: usize,
    /// How many messages were sealed under it.
    pub messages: usize,
    /// Whether it is on the branch that most members ended on.
    pub won: bool,
}

#[derive(Default)]
pub struct Forks {
    pub count: u64,
    pub tree: Option<EpochTree>,
    /// The forks and epochs in `tree`.
    record: (u64, usize),
}

impl Forks {
    pub fn measure(&mut self, case: &Case) {
        let epochs = &case.group.epochs;
        let load = case.run.began(Phase::Load);
        let recent = || epochs.iter().filter(|epoch| epoch.reported.at >= load);
        let mut children = BTreeMap::<EpochId, usize>::new();
        for parent in recent().filter_map(|epoch| epochs.parent(epoch.id)) {
            *children.entry(parent).or_default() += 1;
        }
        let forks = children.values().filter(|&&children| children > 1).count() as u64;
        self.count += forks;
        if (forks, recent().count()) <= self.record {
            return;
        }
        self.record = (forks, recent().count());

        let claims = case.group.logs.values().filter_map(|log| log.view_at(case.end).claim());
        let winner = most_common(claims);
        let won: BTreeSet<EpochId> = winner.into_iter().flat_map(|id| epochs.branch(id)).collect();
        let mut messages = BTreeMap::<EpochId, usize>::new();
        for epoch in case.group.messages.iter().filter_map(|message| message.epoch()) {
            *messages.entry(epoch).or_default() += 1;
        }
        let shown = epochs.iter().filter(|e| e.reported.at >= load || children.contains_key(&e.id));
        let epochs = shown.map(|epoch| TreeEpoch {
            id: epoch.id,
            parent: epochs.parent(epoch.id),
            author: epoch.author,
            at_s: case.run.seconds(epoch.reported.at),
            members: epoch.roster.size(),
            messages: messages.get(&epoch.id).copied().unwrap_or(0),
            won: won.contains(&epoch.id),
        });
        let name = case.group.name.clone();
        self.tree = Some(EpochTree { group: case.number, name, epochs: epochs.collect() });
    }
}
