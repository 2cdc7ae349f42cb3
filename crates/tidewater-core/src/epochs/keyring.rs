//! The epochs that a node knows, their read keys, and the one door that those keys leave by.
//!
//! Recent epochs are in memory. An epoch goes to disk, with its key, only when a message that was
//! sealed under it does; any other key is forgotten with the epoch's state.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    header::{self, Epoch, EpochTag, Header, Proof},
    roster::{Roster, RosterCode, RosterHash},
};
use crate::{
    codec,
    identity::Signed,
    ids::{GroupId, PersonId},
    ledger::book::Book,
    mls::ReadKey,
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// The read-key door: a key goes to a member of its epoch's roster, and to nobody else.
///
/// That includes members who have since been removed or who were on another branch, and excludes
/// later joiners. `peer` is whom the link has authenticated.
fn door<'a>(epoch: &Epoch, key: Option<&'a ReadKey>, peer: PersonId) -> Option<&'a ReadKey> {
    key.filter(|_| epoch.roster.lists(peer))
}

/// An epoch, and its read key if this node has it.
#[derive(Clone)]
pub struct Known {
    /// The epoch.
    pub epoch: Arc<Epoch>,
    key: Option<ReadKey>,
    /// When this node first heard of it, unless it was read from disk.
    pub learned_at: Option<Instant>,
    used_at: Instant,
}

impl Known {
    /// The read key, for sealing and opening on this node.
    pub fn own_key(&self) -> Option<&ReadKey> {
        self.key.as_ref()
    }

    /// The read key, if it may be sent to `peer`.
    pub fn key_for(&self, peer: PersonId) -> Option<ReadKey> {
        door(&self.epoch, self.key.as_ref(), peer).cloned()
    }

    /// The proof of this epoch for `peer`, with the key if the door allows.
    pub fn proof_for(&self, peer: PersonId, roster: RosterCode) -> Proof {
        Proof { header: self.epoch.header.clone(), roster, key: self.key_for(peer) }
    }
}

/// One group's epochs.
pub struct Keyring {
    group: GroupId,
    known: BTreeMap<EpochTag, Known>,
    /// This node's own epoch, which is never forgotten.
    head: Option<EpochTag>,
}

impl Keyring {
    /// Nothing in memory yet.
    pub fn new(group: GroupId) -> Keyring {
        Keyring { group, known: BTreeMap::new(), head: None }
    }

    /// An epoch that is in memory.
    pub fn recent(&self, tag: EpochTag) -> Option<&Known> {
        self.known.get(&tag)
    }

    /// Every epoch that is in memory, lowest first.
    pub fn all_recent(&self) -> impl Iterator<Item = &Known> {
        self.known.values()
    }

    /// The same, but for stopgaps.
    pub fn tree(&self) -> impl Iterator<Item = &Known> {
        self.all_recent().filter(|known| !known.epoch.header.is_stopgap())
    }

    /// An epoch and its ancestors, as far as they are in memory.
    pub fn ancestry(&self, tag: EpochTag) -> impl Iterator<Item = &Known> {
        std::iter::successors(self.recent(tag), |known| {
            self.recent(known.epoch.header.parent_tag()?)
        })
    }

    /// An epoch, from memory or from disk.
    pub fn get(&mut self, records: &Records, now: Instant, tag: EpochTag) -> Option<Known> {
        if self.recent(tag).is_none_or(|known| known.key.is_none())
            && let Some((header, key)) =
                records.get::<(Signed<Header>, ReadKey)>(&self.epoch_key(tag))
        {
            let roster = self.roster(records, header.roster)?;
            let epoch = Arc::new(Epoch { id: header.id(), header, roster });
            self.remember(Known { epoch, key: Some(key), learned_at: None, used_at: now });
        }
        let known = self.known.get_mut(&tag)?;
        known.used_at = now;
        Some(known.clone())
    }

    /// Checks a proof, and remembers its epoch and key. Fails if the proof is false, or if its
    /// roster is coded against something that this node lacks.
    pub fn learn(
        &mut self,
        records: &Records,
        now: Instant,
        book: &Book,
        proof: &Proof,
    ) -> Option<Known> {
        let id = proof.header.id();
        if self.get(records, now, id.into()).is_none() {
            let find_base = |start: [u8; 4]| {
                let mut recent = self.known.values().map(|known| &known.epoch);
                let found = recent.find(|epoch| codec::prefix(&epoch.header.roster) == start);
                let on_disk =
                    || records.scan(&Key::of(Table::Roster, self.group).and(start), 1).pop();
                found.map(|epoch| epoch.roster.clone()).or_else(on_disk)
            };
            // A base from another branch may be unknown, but most rosters are everyone with a seat.
            let seated = || {
                let seated = Roster::new(book.seats().standing().to_vec());
                (seated.hash() == proof.header.roster).then_some(seated)
            };
            let decoded =
                proof.roster.decode(proof.header.roster, find_base, |start| book.complete(start));
            let roster = decoded.or_else(seated)?;
            if !roster.lists(proof.header.author)
                || !header::is_well_formed(&proof.header, self.group)
            {
                return None;
            }
            let epoch = Arc::new(Epoch { id, header: proof.header.clone(), roster });
            self.remember(Known { epoch, key: None, learned_at: Some(now), used_at: now });
        }
        proof.key.as_ref().inspect(|key| self.learn_key(id.into(), key));
        self.known.get(&id.into()).cloned()
    }

    /// Keeps a read key, if it is the one that its epoch's header commits to.
    pub fn learn_key(&mut self, tag: EpochTag, key: &ReadKey) {
        if let Some(known) = self.known.get_mut(&tag)
            && known.key.is_none()
            && known.epoch.header.key == key.fingerprint()
        {
            known.key = Some(key.clone());
        }
    }

    /// This node has entered an epoch, or is in none.
    pub fn set_head(&mut self, now: Instant, head: Option<(&Arc<Epoch>, &ReadKey)>) {
        if let Some(left) = self.head.and_then(|tag| self.known.get_mut(&tag)) {
            left.used_at = now;
        }
        self.head = head.map(|(epoch, _)| epoch.tag());
        if let Some((epoch, key)) = head {
            let learned_at = self.recent(epoch.tag()).map_or(Some(now), |known| known.learned_at);
            self.remember(Known {
                epoch: epoch.clone(),
                key: Some(key.clone()),
                learned_at,
                used_at: now,
            });
        }
    }

    /// Puts an epoch on disk, because a message that was sealed under it is going there.
    pub fn persist(&self, records: &mut Records, known: &Known) {
        let Some(key) = &known.key else { return };
        records.put(&self.epoch_key(known.epoch.tag()), &(&known.epoch.header, key));
        self.persist_roster(records, &known.epoch);
    }

    /// Puts an epoch's roster on disk. Epochs with the same members share it.
    pub fn persist_roster(&self, records: &mut Records, epoch: &Epoch) {
        let key = Key::of(Table::Roster, self.group).and(epoch.header.roster);
        if records.get::<Roster>(&key).is_none() {
            records.put(&key, &epoch.roster);
        }
    }

    /// A roster that is in memory or on disk.
    pub fn roster(&self, records: &Records, hash: RosterHash) -> Option<Roster> {
        let recent = self.known.values().find(|known| known.epoch.header.roster == hash);
        let on_disk = || records.get(&Key::of(Table::Roster, self.group).and(hash));
        recent.map(|known| known.epoch.roster.clone()).or_else(on_disk)
    }

    /// Forgets the epochs that have not been used for as long as an old state is kept.
    pub fn expire(&mut self, now: Instant) {
        let is_kept = |known: &Known| now - known.used_at < tuning::OLD_STATE_LIFE;
        self.known.retain(|&tag, known| Some(tag) == self.head || is_kept(known));
    }

    fn remember(&mut self, known: Known) {
        let tag = known.epoch.tag();
        self.known.insert(tag, known);
        if self.known.len() > tuning::RECENT_EPOCHS {
            // Backlog is read from disk epoch by epoch, and must not push out the live ones.
            let others = self
                .known
                .iter()
                .filter(|(other, _)| ![Some(tag), self.head].contains(&Some(**other)));
            let is_young = |other: &EpochTag| {
                self.head.is_some_and(|head| {
                    other.height.abs_diff(head.height) < tuning::MOST_REPLAYED.1 as u64
                })
            };
            let stalest =
                others.min_by_key(|(other, known)| (is_young(other), known.used_at, **other));
            stalest.map(|(&other, _)| other).map(|other| self.known.remove(&other));
        }
    }

    fn epoch_key(&self, tag: EpochTag) -> Key {
        Key::of(Table::Epoch, self.group).and(tag.key())
    }
}
