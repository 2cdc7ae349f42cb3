//! After a run, tries every key on each removed node's disk on every message of that group.
//!
//! The ciphertext comes from all the nodes' disks, which is all that a thief could have captured.
//! Each removed node also [asks](super::asking) the peer with the most messages for their keys.
//! Whatever opens goes into the history, and the verdict says whether it should have.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tidewater_core::{
    GroupId, Identity, PersonId, codec, forensics, messages::sealed::Sealed, mls::ReadKey,
};
use tidewater_verdict::history::{Attack, Id};

use super::asking::{Device, Witness};
use crate::{GroupIndex, NodeIndex};

/// Everyone whom some ledger has removed, by group.
#[derive(Default)]
pub(super) struct Removed(BTreeMap<GroupId, (GroupIndex, BTreeSet<NodeIndex>)>);

/// A node, in a group that it was removed from.
type Thief = (GroupId, NodeIndex);

/// What was found on some disks.
#[derive(Default)]
struct Loot {
    keys: BTreeMap<Thief, Vec<ReadKey>>,
    identities: BTreeMap<NodeIndex, Identity>,
    /// For each group, the disk with the most messages, and how many that is.
    fullest: BTreeMap<GroupId, (usize, NodeIndex)>,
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
        open: impl Fn(NodeIndex) -> Result<Device> + Sync,
    ) -> Result<Vec<Attack>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let search = |node| {
            open(node)
                .and_then(|device| self.search(node, device))
                .with_context(|| format!("can't read node {node}'s disk"))
        };
        let mut loot =
            nodes.into_par_iter().map(search).try_reduce(Loot::default, |a, b| Ok(a.and(b)))?;
        for (thief, keys) in loot.ask_for_keys(&open)? {
            let held = loot.keys.entry(thief).or_default();
            held.extend(keys);
            held.sort_by_cached_key(ReadKey::fingerprint);
            held.dedup_by_key(|key| key.fingerprint());
        }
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

    fn search(&self, node: NodeIndex, (identity, disk): Device) -> Result<Loot> {
        let (mut loot, disk) = (Loot::default(), &*disk);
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
                loot.identities.insert(node, identity.clone());
            } else if messages.is_empty() {
                continue;
            }
            loot.fullest.insert(id, (messages.len(), node));
            loot.messages.insert(id, messages);
        }
        Ok(loot)
    }
}

impl Loot {
    /// Has each thief ask for the key of every epoch that has a message, and returns what it got.
    fn ask_for_keys(
        &self,
        open: &(impl Fn(NodeIndex) -> Result<Device> + Sync),
    ) -> Result<Vec<(Thief, Vec<ReadKey>)>> {
        let mut visits: BTreeMap<NodeIndex, Vec<Thief>> = BTreeMap::new();
        for &(group, thief) in self.keys.keys() {
            let (_, peer) = self.fullest[&group];
            visits.entry(peer).or_default().extend((thief != peer).then_some((group, thief)));
        }
        let visit = |(peer, thieves): (NodeIndex, Vec<Thief>)| {
            let mut witness = Witness::start(open(peer)?)?;
            let ask = |(group, thief): Thief| {
                let messages = self.messages[&group].values();
                let epochs = messages.map(|(_, sealed)| sealed.envelope.epoch).collect();
                Ok(((group, thief), witness.ask(&self.identities[&thief], group, &epochs)?))
            };
            thieves.into_iter().map(ask).collect::<Result<Vec<_>>>()
        };
        Ok(visits.into_par_iter().map(visit).collect::<Result<Vec<_>>>()?.concat())
    }

    fn and(mut self, other: Loot) -> Loot {
        self.keys.extend(other.keys);
        self.identities.extend(other.identities);
        for (group, theirs) in other.fullest {
            let mine = self.fullest.entry(group).or_insert(theirs);
            *mine = theirs.max(*mine);
        }
        for (group, messages) in other.messages {
            self.messages.entry(group).or_default().extend(messages);
        }
        self
    }
}
