//! The MLS states that a node holds: that of its head, and a few that it has left.
//!
//! Old states are a cache that makes replay possible. They are only ever in memory, so they can't
//! outlive their time on a disk, and whatever they don't cover is covered by rejoining. That is
//! why no epoch ever has to be called final.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    header::{Epoch, EpochTag, Header},
    keyring::Keyring,
    roster::{Roster, RosterHash},
};
use crate::{
    api::{EpochEntry, EpochId, Happening, Via},
    identity::Signed,
    ids::GroupId,
    mls::{Entered, State},
    records::{Key, Records, Table},
    time::{Instant, earliest},
    tuning,
};

/// This node's state in one epoch.
#[derive(Clone)]
pub struct Foothold {
    /// The epoch.
    pub epoch: Arc<Epoch>,
    /// The secrets.
    pub state: State,
    /// How many of this node's refreshes had been asked for when its leaf key was made.
    pub refreshes: u64,
}

impl Foothold {
    /// Pairs a state with an epoch, if the header told the truth about it.
    pub fn checked(
        epoch: &Arc<Epoch>,
        (state, members): Entered,
        refreshes: u64,
    ) -> Option<Foothold> {
        let is_true = state.context == epoch.header.context
            && state.read_key.fingerprint() == epoch.header.key
            && members[..] == epoch.roster[..];
        is_true.then(|| Foothold { epoch: epoch.clone(), state, refreshes })
    }
}

/// A [`Foothold`] on disk.
#[derive(Serialize, Deserialize)]
pub struct Stored {
    header: Signed<Header>,
    roster: Roster,
    /// The secrets.
    pub state: State,
    refreshes: u64,
}

impl Stored {
    /// The epoch and the secrets.
    pub fn into_parts(self) -> (Epoch, State) {
        (Epoch { id: self.header.id(), header: self.header, roster: self.roster }, self.state)
    }
}

/// A state that was left.
struct Old {
    foothold: Foothold,
    left_at: Instant,
    /// How many have been left since.
    age: usize,
}

/// One group's states.
pub struct Branch {
    group: GroupId,
    head: Option<Foothold>,
    /// Oldest first.
    old: VecDeque<Old>,
    /// When to write the head's state, if the disk has an older one.
    write_at: Option<Instant>,
    /// How the head was entered, if the disk has had no room for telling the client.
    untold: Option<Via>,
}

impl Branch {
    /// Loads the head.
    pub fn load(
        group: GroupId,
        records: &mut Records,
        keyring: &mut Keyring,
        now: Instant,
    ) -> Branch {
        let head = records.get(&Key::of(Table::State, group)).map(|stored: Stored| {
            let refreshes = stored.refreshes;
            let (epoch, state) = stored.into_parts();
            Foothold { epoch: Arc::new(epoch), state, refreshes }
        });
        let mut branch = Branch { group, head, old: VecDeque::new(), write_at: None, untold: None };
        branch.announce(records, keyring, now, Via::Processed(0));
        branch
    }

    /// The state of the epoch that this node is in.
    pub fn head(&self) -> Option<&Foothold> {
        self.head.as_ref()
    }

    /// The epoch that this node is in.
    pub fn tag(&self) -> Option<EpochTag> {
        self.head.as_ref().map(|head| head.epoch.tag())
    }

    /// Every state, the head's first.
    pub fn footholds(&self) -> impl Iterator<Item = &Foothold> {
        self.head.iter().chain(self.old.iter().rev().map(|old| &old.foothold))
    }

    /// Their epochs.
    pub fn tags(&self) -> Vec<EpochTag> {
        self.footholds().map(|foothold| foothold.epoch.tag()).collect()
    }

    /// How many states it has left and still holds.
    pub fn old_states(&self) -> usize {
        self.old.len()
    }

    /// Keeps a state that was left or passed through.
    ///
    /// Nobody knows how far back the next fork began, so the few that are kept are thinned out
    /// with age. One of them is then never much further back than it has to be.
    pub fn keep(&mut self, now: Instant, foothold: Foothold) {
        foothold.state.cool();
        self.old.iter_mut().for_each(|old| old.age += 1);
        self.old.retain(|old| {
            old.foothold.epoch.id != foothold.epoch.id && old.age < tuning::MOST_REPLAYED.1
        });
        self.old.push_back(Old { foothold, left_at: now, age: 0 });
        // One place is left for the state on disk, which may lag behind all of these.
        if self.old.len() >= tuning::MOST_OLD_STATES {
            let gap = |&at: &usize| 64 * (self.old[at - 1].age + 2) / (self.old[at + 1].age + 2);
            (1..self.old.len() - 1).min_by_key(gap).map(|at| self.old.remove(at));
        }
    }

    /// Enters an epoch.
    ///
    /// A large state that others hold too is written after `lag`, so that messages don't wait
    /// behind it for the disk. A crash before then comes back one epoch early, which is no
    /// different from having been away.
    pub fn enter(
        &mut self,
        records: &mut Records,
        keyring: &mut Keyring,
        now: Instant,
        (foothold, via): (Foothold, Via),
        lag: Duration,
    ) {
        let can_wait = via != Via::Committed && foothold.state.bytes() > tuning::LARGE_STATE_BYTES;
        self.old.retain(|old| old.foothold.epoch.id != foothold.epoch.id);
        if let Some(left) = self.head.replace(foothold) {
            self.keep(now, left);
        }
        if can_wait {
            self.write_at.get_or_insert(now + lag);
        } else {
            self.write(records);
        }
        self.announce(records, keyring, now, via);
    }

    /// Drops every state: this node has lost its seat, and any new one starts afresh.
    pub fn clear(&mut self, records: &mut Records, keyring: &mut Keyring, now: Instant) {
        (self.head, self.old) = Default::default();
        keyring.set_head(now, None);
        self.write(records);
        let key = Key::of(Table::Told, self.group).and("epoch");
        if let Some((_, roster)) = records.get::<(Option<EpochId>, RosterHash)>(&key) {
            records.put(&key, &(None::<EpochId>, roster));
        }
    }

    /// When [`Branch::tick`] next has work.
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.write_at, self.old.front().map(|old| old.left_at + tuning::OLD_STATE_LIFE)])
    }

    /// Forgets the states that have had their time, and writes what is due of the head.
    pub fn tick(&mut self, records: &mut Records, keyring: &mut Keyring, now: Instant) {
        self.old.retain(|old| now - old.left_at < tuning::OLD_STATE_LIFE);
        if self.write_at.is_some_and(|at| at <= now) {
            self.write(records);
        }
        if let Some(via) = self.untold.take_if(|_| records.spare_bytes() > 0) {
            self.announce(records, keyring, now, via);
        }
    }

    fn write(&mut self, records: &mut Records) {
        self.write_at = None;
        // Any burst of commits has had the lag to make use of it.
        self.head.iter().for_each(|head| head.state.cool());
        let stored = self.head.as_ref().map(|Foothold { epoch, state, refreshes }| Stored {
            header: epoch.header.clone(),
            roster: epoch.roster.clone(),
            state: state.clone(),
            refreshes: *refreshes,
        });
        records.replace_secret(&Key::of(Table::State, self.group), stored.as_ref());
    }

    /// Tells the keyring of the head, and the client too if it has not been told.
    fn announce(&mut self, records: &mut Records, keyring: &mut Keyring, now: Instant, via: Via) {
        let Some(Foothold { epoch, state, .. }) = &self.head else { return };
        keyring.set_head(now, Some((epoch, &state.read_key)));
        let key = Key::of(Table::Told, self.group).and("epoch");
        let told: Option<(Option<EpochId>, RosterHash)> = records.get(&key);
        if told.is_some_and(|(id, _)| id == Some(epoch.id)) {
            return;
        }
        self.untold = (!records.admits_news(self.group, "epoch")).then_some(via);
        if self.untold.is_some() {
            return;
        }
        let before = told.and_then(|(_, hash)| keyring.roster(records, hash)).unwrap_or_default();
        keyring.persist_roster(records, epoch);
        records.put(&key, &(Some(epoch.id), epoch.header.roster));
        let entry = EpochEntry {
            id: epoch.id,
            parent: epoch.header.parent,
            author: epoch.header.author,
            key_fingerprint: state.read_key.fingerprint(),
            via,
            added: epoch.roster.without(&before).collect(),
            removed: before.without(&epoch.roster).collect(),
        };
        records.emit(self.group, Happening::Epoch(entry));
    }
}
