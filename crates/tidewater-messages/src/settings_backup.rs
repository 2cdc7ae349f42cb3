//! The user's own state, in the form in which it outlasts a disk: sealed, with a few colleagues.
//!
//! Copies are merged, and never chosen between. All that one says of a group only rises, and of two
//! words on a block the later holds. So an old copy can leave things out, and can undo nothing.

pub mod backup_holders;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    codec::{self, Bytes},
    ids::{GroupId, MessageId, PersonId},
    tuning,
};

/// By the start of each sender's ID: the steady and the logical clock up to which all is read.
pub type ReadMarks = BTreeMap<[u8; 6], (u64, u64)>;

/// The start of a node's card tag, which changes whenever it knows that it has lost something.
pub type Life = [u8; 2];

/// Follows a settings backup in each copy: the start of the ID of each contact from its kit whom its owner has heard.
pub type Heard = Vec<[u8; 6]>;
/// The most room that a [`Heard`] takes.
pub const MOST_HEARD_BYTES: usize = 1 + 6 * tuning::CONTACTS;

/// The hash of a sealed copy.
pub type CopyId = [u8; 4];

/// What an owner and a backup holder say to each other.
#[derive(Clone, Serialize, Deserialize)]
pub enum Deposit {
    /// "Keep this for me, in place of the last."
    Keep(Bytes),
    /// "You have lost something since you left this here."
    Yours(Bytes),
    /// The answer to the first, once it is on the disk.
    Kept(CopyId),
    /// The same for the second.
    Taken,
}

/// All of it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SettingsBackup {
    /// The user's last word on each person whom they have blocked or unblocked.
    pub blocks: BTreeMap<PersonId, Block>,
    /// What the user has done about each group.
    pub groups: BTreeMap<GroupId, Notes>,
    /// The devices that the user has reported lost, which blocks them from seats, or found.
    pub reports: BTreeMap<PersonId, Block>,
}

/// The user's last word on an inviter, or on a device.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Block {
    /// The wall clock then, but above that of every earlier word that was known.
    pub stamp: u64,
    /// Whether they are blocked now.
    pub is_blocked: bool,
    /// Their name, if it was known.
    pub name: Option<String>,
}

/// What the user has done about one group.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    /// The generation of the last seat that they accepted,
    pub accepted: Option<u32>,
    /// and of the last that they declined or deleted.
    pub given_up: Option<u32>,
    /// How far the user has read.
    pub read: ReadMarks,
    /// The wall clock at the last change, which only says what to leave out first.
    pub stamp: u64,
}

/// The user's last word on an entry of their activity log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    /// As for a [`Block`].
    pub stamp: u64,
    /// Whether the entry is in the log.
    pub is_on: bool,
}

/// Those follow the rest in a copy, if there are any.
pub type Marks = BTreeMap<GroupId, BTreeMap<MessageId, Mark>>;

impl Block {
    /// What takes the place of `own` when a copy brings this word. What the user `has_decided` in this run is later than any copy.
    pub fn over(self, own: Option<&Block>, has_decided: bool) -> Option<Block> {
        match own {
            Some(own) if *own >= self => None,
            Some(own) if has_decided => {
                Some(Block { stamp: self.stamp.saturating_add(1), ..own.clone() })
            }
            _ => Some(self),
        }
    }

    /// The stamp of a word that follows the `last`.
    pub fn stamp_after(last: Option<&Block>, unix_s: u64) -> u64 {
        last.map_or(0, |it| it.stamp.saturating_add(1)).max(unix_s)
    }
}

impl Notes {
    /// Takes in another's, and says whether they had anything new.
    pub fn merge(&mut self, other: Notes) -> bool {
        let mut is_new = other.accepted > self.accepted || other.given_up > self.given_up;
        self.accepted = self.accepted.max(other.accepted);
        self.given_up = self.given_up.max(other.given_up);
        for (sender, clocks) in other.read {
            let mark = self.read.entry(sender).or_default();
            is_new |= clocks > *mark;
            *mark = clocks.max(*mark);
        }
        self.stamp = if is_new { self.stamp.max(other.stamp) } else { self.stamp };
        is_new
    }
}

impl SettingsBackup {
    /// As much as a copy has room for. The oldest read marks go first, then groups that were only accepted, which
    /// come back as requests, then the oldest deletions and blocks, and reports last.
    pub fn abridged(&self) -> SettingsBackup {
        let mut copy = self.clone();
        let mut bytes = codec::encode(&copy).len();
        let mut groups = Vec::from_iter(copy.groups.values_mut());
        groups.sort_by_key(|it| it.stamp);
        for notes in groups {
            while bytes > tuning::MOST_SETTINGS_BACKUP_BYTES
                && let Some(mark) = notes.read.pop_last()
            {
                bytes -= codec::encode(&mark).len();
            }
        }
        let groups =
            copy.groups.iter().map(|(&id, it)| ((it.given_up.is_some(), it.stamp), Ok(id)));
        let mut all = Vec::from_iter(
            groups.chain(copy.blocks.iter().map(|(&id, it)| ((true, it.stamp), Err(id)))),
        );
        all.sort_unstable_by(|a, b| b.cmp(a));
        while bytes > tuning::MOST_SETTINGS_BACKUP_BYTES
            && let Some((_, oldest)) = all.pop()
        {
            bytes -= match oldest {
                Ok(id) => codec::encode(&copy.groups.remove_entry(&id)).len() - 1,
                Err(id) => codec::encode(&copy.blocks.remove_entry(&id)).len() - 1,
            };
        }
        let mut reports = Vec::from_iter(copy.reports.iter().map(|(&id, it)| (it.stamp, id)));
        reports.sort_unstable_by(|a, b| b.cmp(a));
        while bytes > tuning::MOST_SETTINGS_BACKUP_BYTES
            && let Some((_, id)) = reports.pop()
        {
            bytes -= codec::encode(&copy.reports.remove_entry(&id)).len() - 1;
        }
        copy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_that_were_only_accepted_push_out_no_block_and_no_deletion() {
        let accepted = |stamp| Notes { accepted: Some(0), stamp, ..Notes::default() };
        let groups = (1..2000).map(|it: u64| (GroupId(codec::hash("", &it)), accepted(it)));
        let mut own = SettingsBackup { groups: groups.collect(), ..SettingsBackup::default() };
        let (deleted, blocked) = (GroupId([1; _]), PersonId([2; _]));
        own.groups.insert(deleted, Notes { given_up: Some(0), ..accepted(0) });
        own.blocks.insert(blocked, Block { stamp: 0, is_blocked: true, name: None });
        let copy = own.abridged();
        assert!(copy.groups.contains_key(&deleted) && copy.blocks.contains_key(&blocked));
    }

    #[test]
    fn a_copy_that_is_too_long_loses_read_marks_first_and_then_its_oldest_words() {
        for (count, has_all) in [(100, true), (5000, false)] {
            let read = ReadMarks::from_iter((0..50).map(|it| ([it; 6], (1 << 31, 9))));
            let notes =
                |stamp| Notes { accepted: Some(0), given_up: None, read: read.clone(), stamp };
            let groups = (0..count).map(|it: u64| (GroupId(codec::hash("", &it)), notes(it)));
            let copy =
                SettingsBackup { groups: groups.collect(), ..SettingsBackup::default() }.abridged();
            assert!(codec::encode(&copy).len() <= tuning::MOST_SETTINGS_BACKUP_BYTES);
            let newest = copy.groups.values().max_by_key(|it| it.stamp).unwrap();
            assert_eq!((newest.stamp, newest.read == read), (count - 1, has_all));
            assert_eq!(copy.groups.len() as u64 == count, has_all);
        }
    }
}
