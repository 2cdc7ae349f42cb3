//! After a run, tries every key that a removed node has had on every message of that group.
//!
//! The keys come from its disk, from each disk that it lost, and from all that was sent to it,
//! whether or not it kept that. It also [asks](super::asking) the peer with the most messages.
//! The ciphertext comes from all the nodes' disks, which is all that a thief could have captured.
//! Whatever opens goes into the history, and the verdict says whether it should have.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tidewater_core::{
    Disk, GroupId, Identity, KeyFingerprint, PersonId, codec,
    epochs::key::ReadKey,
    forensics::{self, Handover},
    messages::sealed::Sealed,
};
use tidewater_verdict::history::{Attack, EpochId, Id};

use super::asking::{Device, Witness};
use crate::{GroupIndex, NodeIndex};

/// Everyone whom some ledger has removed, by group.
#[derive(Default)]
pub(super) struct Removed(BTreeMap<GroupId, (GroupIndex, BTreeSet<NodeIndex>)>);

/// What a node once had, and its present disk may lack.
#[derive(Default)]
pub struct Past {
    /// The disks that a wipe, a restore or its end took from it.
    pub disks: Vec<Box<dyn Disk>>,
    /// The plaintext of the frames that it received. Only the simulator has those.
    pub frames: Arc<Vec<Vec<u8>>>,
    /// The keys that it sealed to others. Only the simulator has those too.
    pub handovers: Vec<Handover>,
}

/// A node, in a group that it was removed from.
type Thief = (GroupId, NodeIndex);

/// What was found on some disks.
#[derive(Default)]
struct Loot {
    keys: BTreeMap<Thief, Vec<ReadKey>>,
    identities: BTreeMap<NodeIndex, Identity>,
    frames: BTreeMap<NodeIndex, Arc<Vec<Vec<u8>>>>,
    handovers: BTreeSet<Handover>,
    /// For each group, every key on anyone's disk, by its bytes.
    all_keys: BTreeMap<GroupId, FxHashMap<[u8; 32], ReadKey>>,
    /// For each group, the present disk with the most messages, and how many that is.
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
        recall: impl Fn(NodeIndex) -> Result<Past> + Sync,
    ) -> Result<Vec<Attack>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let search = |node| {
            open(node)
                .and_then(|device| self.search(node, device, recall(node)?))
                .with_context(|| format!("can't read node {node}'s disk"))
        };
        let mut loot =
            nodes.into_par_iter().map(search).try_reduce(Loot::default, |a, b| Ok(a.and(b)))?;
        let overheard: Vec<_> =
            loot.keys.par_iter().map(|(&thief, _)| (thief, loot.keys_sent_to(thief))).collect();
        for (thief, keys) in loot.ask_for_keys(&open)?.into_iter().chain(overheard) {
            let held = loot.keys.entry(thief).or_default();
            held.extend(keys);
            held.sort_by_cached_key(ReadKey::fingerprint);
            held.dedup_by_key(|key| key.fingerprint());
        }
        let locks: BTreeMap<_, _> = self.0.keys().map(|&id| (id, loot.try_every_key(id))).collect();
        let attacks = loot.keys.par_iter().filter_map(|(&(id, node), keys)| {
            let messages = loot.messages.get(&id)?;
            let held: BTreeSet<_> = keys.iter().map(ReadKey::fingerprint).collect();
            let opened = locks[&id].iter().filter(|it| held.contains(&it.0)).map(|it| it.1);
            let (keys, tried) = (keys.len() as u64, messages.len() as u64);
            Some(Attack { node, group: self.0[&id].0, keys, tried, opened: opened.collect() })
        });
        Ok(attacks.collect())
    }

    fn search(&self, node: NodeIndex, (identity, disk): Device, past: Past) -> Result<Loot> {
        let mut loot = Loot { handovers: past.handovers.into_iter().collect(), ..Loot::default() };
        for (&id, (_, removed)) in &self.0 {
            let mut keys = Vec::new();
            let held = loot.take_from(&*disk, id, &mut keys)?;
            loot.fullest.extend((held > 0).then_some((id, (held, node))));
            for disk in &past.disks {
                loot.take_from(&**disk, id, &mut keys)?;
            }
            if removed.contains(&node) {
                loot.keys.insert((id, node), keys);
                loot.identities.insert(node, identity.clone());
                loot.frames.insert(node, past.frames.clone());
            }
        }
        Ok(loot)
    }
}

impl Loot {
    /// Takes a group's messages and keys from a disk, and says how many messages it had.
    fn take_from(
        &mut self,
        disk: &dyn Disk,
        id: GroupId,
        keys: &mut Vec<ReadKey>,
    ) -> Result<usize> {
        for key in forensics::read_keys(disk, id) {
            let bytes = codec::encode(&key)[..].try_into().context("a key is not 32 bytes")?;
            self.all_keys.entry(id).or_default().insert(bytes, key.clone());
            keys.push(key);
        }
        let (rosters, messages) =
            (forensics::rosters(disk, id), forensics::sealed_messages(disk, id));
        let count = messages.len();
        for sealed in messages {
            let roster = rosters.get(&sealed.envelope.epoch);
            let sender = roster.and_then(|roster| roster.get(usize::from(sealed.envelope.sender)));
            let sender = *sender.context("it holds a message without its epoch's roster")?;
            self.messages.entry(id).or_default().insert(codec::encode(&sealed), (sender, sealed));
        }
        Ok(count)
    }

    /// Each message of a group that opens with some thief's key, and that key. Thieves have most of
    /// their keys in common, so each is tried once for all of them.
    fn try_every_key(&self, group: GroupId) -> Vec<(KeyFingerprint, (Id, EpochId))> {
        let keys =
            self.keys.iter().filter(|(thief, _)| thief.0 == group).flat_map(|(_, keys)| keys);
        let keys: BTreeMap<_, _> = keys.map(|key| (key.fingerprint(), key)).collect();
        let messages: Vec<_> =
            self.messages.get(&group).into_iter().flat_map(BTreeMap::values).collect();
        let opened = messages.par_iter().flat_map_iter(|(sender, sealed)| {
            keys.iter().filter_map(move |(&fingerprint, key)| {
                let id = sealed.open(key)?.id(group, *sender, sealed.envelope.number);
                let epoch = sealed.envelope.epoch;
                Some((fingerprint, (Id::of(&id.0), EpochId(epoch.height, Id::of(&epoch.hash)))))
            })
        });
        opened.collect()
    }

    /// The keys that were sealed to a thief, whether or not they arrived, and those that were
    /// anywhere in what it received as bare bytes. Neither search knows a kind of frame, so none
    /// can be overlooked.
    fn keys_sent_to(&self, (group, node): Thief) -> Vec<ReadKey> {
        let Some(keys) = self.all_keys.get(&group) else { return Vec::new() };
        let windows = self.frames[&node].iter().flat_map(|frame| frame.array_windows::<32>());
        let bare = windows.filter_map(|bytes| keys.get(bytes));
        let thief = self.identities[&node].id();
        let sealed =
            keys.values().filter(|key| self.handovers.contains(&(thief, key.fingerprint())));
        bare.chain(sealed).cloned().collect()
    }

    /// Has each thief ask for the key of every epoch that has a message, and returns what it got.
    fn ask_for_keys(
        &self,
        open: &(impl Fn(NodeIndex) -> Result<Device> + Sync),
    ) -> Result<Vec<(Thief, Vec<ReadKey>)>> {
        let mut visits: BTreeMap<NodeIndex, Vec<Thief>> = BTreeMap::new();
        for &(group, thief) in self.keys.keys() {
            let Some(&(_, peer)) = self.fullest.get(&group) else { continue };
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
        self.frames.extend(other.frames);
        self.handovers.extend(other.handovers);
        for (group, keys) in other.all_keys {
            self.all_keys.entry(group).or_default().extend(keys);
        }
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
