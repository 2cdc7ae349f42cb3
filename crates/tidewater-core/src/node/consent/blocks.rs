//! The inviters whom the user has blocked, and how far each block is to be believed.
//!
//! A block on an old disk, or in a settings backup, may have been lifted since, and a seat accepted. Or the seat
//! was the user's before the block, and nothing that has come back says so. So until the user repeats it, such a block
//! gives up no seat that a lost disk may have had. It hides that seat if the copies show that it was not the user's, and else
//! makes a request of it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
    settings_backup::Block,
    tuning,
};

/// All of them.
pub struct Blocks {
    blocked: BTreeSet<PersonId>,
    /// Those among them who were on the disk at the start,
    inherited: BTreeSet<PersonId>,
    /// those whom only an old disk or a single copy blocks,
    doubted: BTreeSet<PersonId>,
    /// and those whom the backup holders' copies block, and the user has not blocked again. Each has whether
    /// a copy has had the user's word on all groups.
    recalled: BTreeMap<PersonId, bool>,
    /// The invitations that were turned away unheard while their inviters were blocked. They are declined when they come.
    refused: BTreeSet<(PersonId, GroupId)>,
}

impl Blocks {
    pub fn load(records: &Records) -> Blocks {
        let blocked = BTreeSet::from_iter(records.scan(&Key::own(Table::Blocked), usize::MAX));
        Blocks {
            refused: refusals(records).filter(|it| !blocked.contains(&it.0)).collect(),
            inherited: blocked.clone(),
            blocked,
            doubted: records.get(&doubted_key()).unwrap_or_default(),
            recalled: records.get(&recalled_key()).unwrap_or_default(),
        }
    }

    /// The disk that this run began on has turned out to be an old one.
    pub fn on_old_disk(&mut self, records: &mut Records) {
        if !self.inherited.is_empty() {
            self.doubted.append(&mut self.inherited);
            records.put(&doubted_key(), &self.doubted);
        }
    }

    pub fn all(&self) -> Vec<PersonId> {
        self.blocked.iter().copied().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.blocked.is_empty() && self.refused.is_empty()
    }

    /// Whether this person's invitation to a group is under a block, however sure that is.
    pub fn covers(&self, person: PersonId, id: GroupId) -> bool {
        self.blocked.contains(&person) || self.refused.contains(&(person, id))
    }

    pub fn is_sure(&self, person: PersonId) -> bool {
        self.blocked.contains(&person) && !self.doubted.contains(&person)
    }

    /// Whether that invitation is to be declined. `is_new` says that no lost disk can have had it.
    pub fn declines(&self, person: PersonId, id: GroupId, is_new: impl FnOnce() -> bool) -> bool {
        self.refused.contains(&(person, id))
            || self.is_sure(person) && (!self.recalled.contains_key(&person) || is_new())
    }

    /// Whether this person's invitations are hidden, though they may be a lost disk's.
    pub fn hides(&self, person: PersonId) -> bool {
        self.is_sure(person) && self.recalled.get(&person) == Some(&true)
    }

    /// An invitation is turned away unheard. That outlasts the user's own block.
    pub fn note_refusal(&self, records: &mut Records, peer: PersonId, id: GroupId) {
        let (all, most) = (refusals_key().and(peer.0), tuning::MOST_REFUSALS_NOTED);
        if self.is_sure(peer)
            && !self.recalled.contains_key(&peer)
            && !records.has(&all.clone().and(id.0))
            && records.scan::<(PersonId, GroupId)>(&all, most).len() < most
        {
            records.put(&all.and(id.0), &(peer, id));
        }
    }

    /// Those whose blocks have ended.
    pub fn refused(&self) -> Vec<(PersonId, GroupId)> {
        self.refused.iter().copied().collect()
    }

    pub fn forget_refusal(&mut self, records: &mut Records, inviter: PersonId, id: GroupId) {
        self.refused.remove(&(inviter, id));
        records.delete(&refusals_key().and(inviter.0).and(id.0));
    }

    pub fn set(&mut self, records: &mut Records, person: PersonId, is_blocked: bool) {
        let key = Key::own(Table::Blocked).and(person.0);
        self.inherited.remove(&person);
        if self.doubted.remove(&person) {
            records.put(&doubted_key(), &self.doubted);
        }
        if self.recalled.remove(&person).is_some() {
            records.put(&recalled_key(), &self.recalled);
        }
        if is_blocked {
            self.blocked.insert(person);
            records.put(&key, &person);
        } else {
            self.blocked.remove(&person);
            self.refused.extend(refusals(records).filter(|it| it.0 == person));
            records.delete(&key);
            records.delete(&name_key(person));
        }
    }

    /// Takes the settings backup's word on someone. Unless that `is_sure`, a block is as one on an old disk.
    pub fn recall(
        &mut self,
        records: &mut Records,
        person: PersonId,
        block: &Block,
        (is_sure, has_all_words): (bool, bool),
    ) {
        let is_new = self.blocked.contains(&person) != block.is_blocked;
        if is_new || is_sure && self.doubted.contains(&person) {
            self.set(records, person, block.is_blocked);
            block.name.iter().for_each(|name| records.put(&name_key(person), name));
            if block.is_blocked && is_sure {
                self.recalled.insert(person, has_all_words);
                records.put(&recalled_key(), &self.recalled);
            } else if block.is_blocked {
                self.doubted.insert(person);
                records.put(&doubted_key(), &self.doubted);
            }
        }
    }
}

/// Where a blocked person's name is kept, since their card goes with their groups.
pub fn name_key(person: PersonId) -> Key {
    Key::own(Table::Own).and("blocked name").and(person.0)
}

fn refusals(records: &Records) -> impl Iterator<Item = (PersonId, GroupId)> + use<> {
    records.scan(&refusals_key(), usize::MAX).into_iter()
}

fn refusals_key() -> Key {
    Key::own(Table::Own).and("refused invitation")
}

fn doubted_key() -> Key {
    Key::own(Table::Own).and("doubted blocks")
}

fn recalled_key() -> Key {
    Key::own(Table::Own).and("recalled blocks")
}
