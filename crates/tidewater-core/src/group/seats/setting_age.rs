//! Since when a group has had its name, its time to keep messages, and its admins.
//!
//! Updates bear no time, so a node with an old disk can't see whether a choice that it had missed came
//! before its user's. The members who answer it say for how long they have had theirs. That is an age,
//! so no clock has a say, and it is the least that can have passed.

use std::{cmp::Reverse, time::Duration};

use crate::{
    age::{Age, RunningTime},
    codec,
    ids::GroupId,
    ledger::{LedgerDigest, book::LedgerStore, settings::Setting, update::Action},
    records::{Key, Records, Table},
};

/// For each of the three: the start of the ID of the update that chose it, and its age in seconds.
pub type Dates = [([u8; 4], u64); 3];

/// The same on the disk.
pub type Row = [([u8; 4], Age); 3];

/// One group's.
pub struct SettingAge {
    group: GroupId,
    ledger: Option<LedgerDigest>,
    /// Since this node took each.
    own: Row,
    /// The most that members have told it of for each choice.
    told: Vec<(usize, [u8; 4], Age)>,
}

impl SettingAge {
    pub fn load(group: GroupId, records: &Records) -> SettingAge {
        let own = records.get(&key(group)).unwrap_or_default();
        SettingAge { group, ledger: None, own, told: Vec::new() }
    }

    /// Notes the choices that are new.
    pub fn follow(&mut self, records: &mut Records, book: &LedgerStore) {
        if self.ledger.replace(book.digest()) == Some(book.digest()) {
            return;
        }
        let before = self.own;
        let digests = book.choices().map(|it| codec::prefix(&it.unwrap_or_default().0));
        for (own, digest) in self.own.iter_mut().zip(digests).filter(|(own, it)| own.0 != *it) {
            *own = (digest, Age::new(records.ran()));
        }
        if self.own != before {
            records.put(&key(self.group), &self.own);
        }
    }

    /// How long this node has had each.
    pub fn ages(&self, ran: RunningTime) -> Dates {
        self.own.map(|(digest, age)| (digest, age.secs(ran)))
    }

    /// Takes in a member's.
    pub fn on_ages(&mut self, ages: Dates, ran: RunningTime) {
        for (kind, (digest, age_s)) in ages.into_iter().enumerate() {
            self.told.push((kind, digest, Age::of(Duration::from_secs(age_s), ran)));
        }
        self.told.sort_unstable_by_key(|it| (it.0, it.1, Reverse(it.2.get(ran))));
        self.told.dedup_by_key(|it| (it.0, it.1));
        self.told.truncate(crate::api::MAX_MEMBERS);
    }

    /// For how long at least some member has had what now holds in this action's place.
    pub fn held_for(&self, action: &Action) -> Option<Age> {
        let kind = match action {
            Action::Rename(_) => 0,
            Action::Set(Setting::Keep(_)) => 1,
            Action::Set(Setting::Admins(_)) => 2,
            _ => return None,
        };
        self.told.iter().find(|it| (it.0, it.1) == (kind, self.own[kind].0)).map(|it| it.2)
    }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("vintage")
}
