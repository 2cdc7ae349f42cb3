//! Since when a group has had its name, its time to keep messages, and its admins.
//!
//! Updates bear no time, so a node with an old disk can't see whether a choice that it had missed came
//! before its user's. The members who answer it say for how long they have had theirs. That is an age,
//! so the two clocks need not agree.

use crate::{
    codec,
    ids::GroupId,
    ledger::{LedgerDigest, book::Book, settings::Setting, update::Action},
    records::{Key, Records, Table},
};

/// For each of the three: the start of the ID of the update that chose it, and a time or an age in seconds.
pub type Dates = [([u8; 4], u64); 3];

/// One group's.
pub struct Vintage {
    group: GroupId,
    ledger: Option<LedgerDigest>,
    /// When this node took each, by its wall clock.
    own: Dates,
    /// The earliest that members have told it of for each choice, by the same clock.
    told: Vec<(usize, [u8; 4], u64)>,
}

impl Vintage {
    pub fn load(group: GroupId, records: &Records) -> Vintage {
        let own = records.get(&key(group)).unwrap_or_default();
        Vintage { group, ledger: None, own, told: Vec::new() }
    }

    /// Notes the choices that are new.
    pub fn follow(&mut self, records: &mut Records, book: &Book, unix_s: u64) {
        if self.ledger.replace(book.digest()) == Some(book.digest()) {
            return;
        }
        let before = self.own;
        let digests = book.choices().map(|it| codec::prefix(&it.unwrap_or_default().0));
        for (own, digest) in self.own.iter_mut().zip(digests).filter(|(own, it)| own.0 != *it) {
            *own = (digest, unix_s);
        }
        if self.own != before {
            records.put(&key(self.group), &self.own);
        }
    }

    /// How long this node has had each.
    pub fn ages(&self, unix_s: u64) -> Dates {
        self.own.map(|(digest, since)| (digest, unix_s.saturating_sub(since)))
    }

    /// Takes in a member's.
    pub fn on_ages(&mut self, ages: Dates, unix_s: u64) {
        for (kind, (digest, age_s)) in ages.into_iter().enumerate() {
            self.told.push((kind, digest, unix_s.saturating_sub(age_s)));
        }
        self.told.sort_unstable();
        self.told.dedup_by_key(|it| (it.0, it.1));
        self.told.truncate(crate::api::MAX_MEMBERS);
    }

    /// A time at which some member had what now holds in this action's place.
    pub fn held_at(&self, action: &Action) -> Option<u64> {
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
