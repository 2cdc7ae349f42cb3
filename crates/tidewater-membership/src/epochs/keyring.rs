//! The epochs that a node knows, and their read keys.
//!
//! Recent epochs are in memory. An epoch goes to disk, with its key, only when a message that was
//! sealed under it does. Of the other keys that the head has beaten, a few are kept for a while:
//! whoever has a message under one can give it again, so no epoch ever has to be called final.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{
    header::{Epoch, EpochTag, Header},
    key::ReadKey,
    roster::{Roster, RosterHash, Serials},
    winner,
};
use crate::{
    identity::Signed,
    ids::{GroupId, PersonId},
    ledger::{Ledger, official::SuccessorKeys},
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// An epoch, and its read key if this node has it.
#[derive(Clone)]
pub struct Known {
    /// The epoch.
    pub epoch: Arc<Epoch>,
    key: Option<ReadKey>,
    /// Whether the key is known to be on disk, with a message.
    is_kept: bool,
    /// Whether its roster is the ledger's, once that has been worked out.
    is_sound: Option<bool>,
    used_at: Instant,
}

impl Known {
    /// The read key, for sealing and opening on this node.
    pub fn own_key(&self) -> Option<&ReadKey> {
        self.key.as_ref()
    }
}

/// An epoch on disk, but for its roster, which epochs share.
#[derive(Serialize, Deserialize)]
pub struct Stored {
    /// Its header.
    pub header: Signed<Header>,
    /// Its serials.
    pub serials: Serials,
    /// Its key.
    pub key: ReadKey,
}

impl Stored {
    /// The row for an epoch and its key.
    pub fn new(epoch: &Epoch, key: &ReadKey) -> Stored {
        Stored { header: epoch.header.clone(), serials: epoch.serials.clone(), key: key.clone() }
    }

    /// The reverse.
    pub fn with(self, roster: Roster) -> (Arc<Epoch>, ReadKey) {
        let Stored { header, serials, key } = self;
        (Arc::new(Epoch { id: header.id(), header, roster, serials }), key)
    }
}

/// An epoch that is on disk, with its key.
pub fn load(records: &Records, group: GroupId, tag: EpochTag) -> Option<(Arc<Epoch>, ReadKey)> {
    let stored: Stored = records.get(&Key::of(Table::Epoch, group).and(tag.key()))?;
    let roster = records.get(&Key::of(Table::Roster, group).and(stored.header.roster))?;
    Some(stored.with(roster))
}

/// The key alone.
pub fn load_key(records: &Records, group: GroupId, tag: EpochTag) -> Option<ReadKey> {
    Some(records.get::<Stored>(&Key::of(Table::Epoch, group).and(tag.key()))?.key)
}

/// One group's epochs.
pub struct Keyring {
    group: GroupId,
    known: BTreeMap<EpochTag, Known>,
    /// This node's own epoch, which is never forgotten.
    head: Option<EpochTag>,
    /// The ledger's, as of its last change.
    pub successor_keys: SuccessorKeys,
}

impl Keyring {
    /// Nothing in memory yet.
    pub fn new(group: GroupId) -> Keyring {
        Keyring {
            group,
            known: BTreeMap::new(),
            head: None,
            successor_keys: SuccessorKeys::default(),
        }
    }

    /// How many of these people can't read what is sealed for a roster. It is quick if that lists just them.
    pub fn omissions(&self, roster: &Roster, people: &[PersonId]) -> u16 {
        let others = if people == &roster[..] { &[] } else { people };
        others.iter().filter(|&&person| !self.is_reader(roster, person)).count() as u16
    }

    /// Whether a person is owed what is sealed for a roster: it lists them, or a key that theirs replaces.
    pub fn is_reader(&self, roster: &Roster, person: PersonId) -> bool {
        self.successor_keys.key_among(roster, person).is_some()
    }

    /// An epoch that is in memory.
    pub fn recent(&self, tag: EpochTag) -> Option<&Known> {
        self.known.get(&tag)
    }

    /// Every epoch that is in memory, lowest first.
    pub fn all_recent(&self) -> impl Iterator<Item = &Known> {
        self.known.values()
    }

    /// Those whose hashes begin so, highest first.
    pub fn starting_with(&self, prefix: [u8; 3]) -> impl Iterator<Item = &Known> {
        self.known.values().rev().filter(move |known| known.epoch.id.hash.0.starts_with(&prefix))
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
            && let Some((epoch, key)) = load(records, self.group, tag)
        {
            let known = self.add(now, epoch);
            (known.key, known.is_kept) = (Some(key), true);
        }
        let known = self.known.get_mut(&tag)?;
        known.used_at = now;
        Some(known.clone())
    }

    /// Remembers an epoch that has been checked.
    pub(super) fn add(&mut self, now: Instant, epoch: Arc<Epoch>) -> &mut Known {
        let tag = epoch.tag();
        if self.known.len() >= tuning::RECENT_EPOCHS && !self.known.contains_key(&tag) {
            // Backlog is read from disk epoch by epoch, and must not push out the live ones.
            let others = self.known.iter().filter(|(other, _)| Some(**other) != self.head);
            let is_young = |other: &EpochTag| {
                let lag = self.head.map(|head| other.height.abs_diff(head.height));
                lag.is_some_and(|lag| lag < tuning::RECENT_EPOCHS as u64 / 2)
            };
            let stalest = others.min_by_key(|(other, known)| (is_young(other), known.used_at));
            stalest.map(|(&other, _)| other).map(|other| self.known.remove(&other));
        }
        let new = Known { epoch, key: None, is_kept: false, is_sound: None, used_at: now };
        self.known.entry(tag).or_insert(new)
    }

    /// Remembers an epoch and the key that its header commits to.
    pub(super) fn add_key(&mut self, now: Instant, epoch: &Arc<Epoch>, key: &ReadKey) {
        debug_assert_eq!(epoch.header.commitment_for(key), epoch.header.commitment);
        let known = self.add(now, epoch.clone());
        (known.key, known.used_at) = (Some(key.clone()), now);
    }

    /// Whether an epoch lists exactly those who stand in the past of its ledger heads. That can't
    /// be told without its header and those updates.
    pub(super) fn is_sound(&mut self, ledger: &Ledger, tag: EpochTag) -> Option<bool> {
        let Known { epoch, is_sound, .. } = self.known.get_mut(&tag)?;
        ledger.holds_all(&epoch.header.ledger).then_some(())?;
        let standing = || ledger.standing_at(&epoch.header.ledger);
        Some(*is_sound.get_or_insert_with(|| standing().is_some_and(|it| it == epoch.roster[..])))
    }

    /// Saves working that out, for a roster that was taken from the ledger.
    pub(super) fn note_sound(&mut self, tag: EpochTag) {
        self.known.entry(tag).and_modify(|known| known.is_sound = Some(true));
    }

    /// This node has entered an epoch, or is in none.
    pub(super) fn set_head(&mut self, now: Instant, head: Option<EpochTag>) {
        if let Some(left) = self.head.and_then(|tag| self.known.get_mut(&tag)) {
            left.used_at = now;
        }
        self.head = head;
    }

    /// Puts an epoch on disk, because a message that was sealed under it is going there.
    pub fn persist(&self, records: &mut Records, known: &Known) {
        let Some(key) = &known.key else { return };
        records.put(&self.epoch_key(known.epoch.tag()), &Stored::new(&known.epoch, key));
        self.persist_roster(records, &known.epoch);
    }

    /// Erases an epoch whose messages have expired. If it is still the head, it will not be for long.
    pub fn erase(&mut self, records: &mut Records, tag: EpochTag) {
        records.erase_all(&self.epoch_key(tag));
        self.known.retain(|&other, _| other != tag || Some(other) == self.head);
        self.known.entry(tag).and_modify(|head| head.is_kept = false);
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

    /// About how many bytes the epochs in memory take.
    pub fn weight(&self) -> u64 {
        let lists = |it: &Epoch| 40 * it.roster.len() + 20 * it.header.ledger.len();
        self.known.values().map(|it| tuning::ENTRY_WEIGHT + lists(&it.epoch) as u64).sum()
    }

    /// Forgets all but the head and the few epochs that were last used.
    pub fn shed(&mut self) {
        let others = self.known.iter().filter(|(tag, _)| Some(**tag) != self.head);
        let mut others: Vec<_> = others.map(|(&tag, known)| (known.used_at, tag)).collect();
        others.sort_unstable();
        for (_, tag) in others.into_iter().rev().skip(tuning::EPOCHS_WHEN_TIGHT) {
            self.known.remove(&tag);
        }
    }

    /// How many keys it holds that the head has beaten, and that no message on disk needs.
    pub fn old_keys(&self) -> usize {
        self.known.values().filter(|known| self.is_old(known)).count()
    }

    /// When [`Keyring::expire`] next has one of those to forget.
    pub(super) fn deadline(&self) -> Option<Instant> {
        let old = self.known.values().filter(|known| self.is_old(known));
        old.map(|known| known.used_at + tuning::OLD_KEY_LIFE).min()
    }

    /// Forgets the epochs that have long been unused, and the old keys that are too many.
    pub(super) fn expire(&mut self, records: &Records, now: Instant) {
        let is_recent = |known: &Known| now - known.used_at < tuning::OLD_KEY_LIFE;
        self.known.retain(|&tag, known| Some(tag) == self.head || is_recent(known));
        let old = self.known.iter().filter(|(_, known)| self.is_old(known));
        let mut old: Vec<_> = old.map(|(&tag, known)| (known.used_at, tag)).collect();
        old.sort_unstable();
        let mut room = tuning::MOST_OLD_KEYS;
        for (_, tag) in old.into_iter().rev() {
            let is_kept = records.get::<Stored>(&self.epoch_key(tag)).is_some();
            let Some(known) = self.known.get_mut(&tag) else { continue };
            known.is_kept = is_kept;
            known.key.take_if(|_| !is_kept && room == 0);
            room = room.saturating_sub(usize::from(!is_kept));
        }
        debug_assert!(self.old_keys() <= tuning::MOST_OLD_KEYS);
    }

    fn is_old(&self, known: &Known) -> bool {
        let tag = known.epoch.tag();
        let is_live =
            self.head.is_some() && (Some(tag) == self.head || winner::beats(tag, self.head));
        known.key.is_some() && !known.is_kept && !is_live
    }

    fn epoch_key(&self, tag: EpochTag) -> Key {
        Key::of(Table::Epoch, self.group).and(tag.key())
    }
}
