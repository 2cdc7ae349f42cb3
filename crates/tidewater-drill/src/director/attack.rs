//! After a run, tries every key on each removed node's disk on every message of that group.
//!
//! The ciphertext comes from all the nodes' disks, which is all that a thief could have captured.
//! Whatever opens goes into the history, and the verdict says whether it should have.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tidewater_core::{
    Disk, GroupId, PersonId, codec, forensics, messages::sealed::Sealed, mls::ReadKey,
};
use tidewater_verdict::history::{Attack, Id};

use crate::{GroupIndex, NodeIndex};

/// Everyone whom some ledger has removed, by group.
#[derive(Default)]
pub(super) struct Removed(BTreeMap<GroupId, (GroupIndex, BTreeSet<NodeIndex>)>);

/// What was found on some disks.
#[derive(Default)]
struct Loot {
    keys: BTreeMap<(GroupId, NodeIndex), Vec<ReadKey>>,
    /// By their bytes, since most are on many disks.
    messages: BTreeMap<GroupId, BTreeMap<Vec<u8>, (PersonId, Sealed)>>,
}

impl Removed {
    pub fn note(&mut self, id: GroupId, group: GroupIndex, node: NodeIndex) {
        self.0.entry(id).or_insert((group, BTreeSet::new())).1.insert(node);
    }

    /// Reads the disks of `nodes`, and attacks with the keys of those among them that were removed.
    pub fn attack(
        &self,
        nodes: Vec<NodeIndex>,
        open: impl Fn(NodeIndex) -> Result<Box<dyn Disk>> + Sync,
    ) -> Result<Vec<Attack>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let search = |node| {
            let loot = open(node).and_then(|disk| self.search(node, &*disk));
            loot.with_context(|| format!("can't read node {node}'s disk"))
        };
        let loot =
            nodes.into_par_iter().map(search).try_reduce(Loot::default, |a, b| Ok(a.and(b)))?;
        let attacks = loot.keys.par_iter().map(|(&(id, node), keys)| {
            let messages = &loot.messages[&id];
            let opened = messages.values().filter_map(|(sender, sealed)| {
                let body = keys.iter().find_map(|key| sealed.open(key))?;
                Some(Id::of(&body.id(id, *sender, sealed.envelope.number).0))
            });
            let (keys, tried) = (keys.len() as u64, messages.len() as u64);
            Attack { node, group: self.0[&id].0, keys, tried, opened: opened.collect() }
        });
        Ok(attacks.collect())
    }

    fn search(&self, node: NodeIndex, disk: &dyn Disk) -> Result<Loot> {
        let mut loot = Loot::default();
        for (&id, (_, removed)) in &self.0 {
            let rosters = forensics::rosters(disk, id);
            let mut messages = BTreeMap::new();
            for sealed in forensics::sealed_messages(disk, id) {
                let roster = rosters.get(&sealed.envelope.epoch);
                let sender =
                    roster.and_then(|roster| roster.get(usize::from(sealed.envelope.sender)));
                let sender = *sender.context("it holds a message without its epoch's roster")?;
                messages.insert(codec::encode(&sealed), (sender, sealed));
            }
            if removed.contains(&node) {
                loot.keys.insert((id, node), forensics::read_keys(disk, id));
            } else if messages.is_empty() {
                continue;
            }
            loot.messages.insert(id, messages);
        }
        Ok(loot)
    }
}

impl Loot {
    fn and(mut self, other: Loot) -> Loot {
        self.keys.extend(other.keys);
        for (group, messages) in other.messages {
            self.messages.entry(group).or_default().extend(messages);
        }
        self
    }
}
