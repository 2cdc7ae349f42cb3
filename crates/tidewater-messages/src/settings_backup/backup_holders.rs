//! Who may yet hand back a copy. A group of two waits for them.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::{GroupId, PersonId};

/// What a node that has lost its disk has heard of its backup holders in this run.
#[derive(Default)]
pub struct BackupHolders {
    /// The members whom each group's doubt has yet to hear.
    unheard: BTreeMap<GroupId, Vec<PersonId>>,
    /// Those who have handed back a copy.
    answered: BTreeSet<PersonId>,
    passed_over: BTreeSet<PersonId>,
    /// Whether a group has had to wait since all last settled, and whether they should do so again.
    has_waiter: bool,
    has_news: bool,
}

impl BackupHolders {
    /// This backup holder has handed back its copy.
    pub fn on_copy(&mut self, backup_holder: PersonId) {
        self.has_news |= self.answered.insert(backup_holder) && self.has_waiter;
    }

    /// The user will not wait for this person. Says whether any group has.
    pub fn pass_over(&mut self, person: PersonId) -> bool {
        let is_awaited = self.unheard.values().any(|it| it.contains(&person));
        self.passed_over.extend(is_awaited.then_some(person));
        self.has_news |= is_awaited && self.has_waiter;
        is_awaited
    }

    /// A group has nobody left to hear, or has gone.
    pub fn forget(&mut self, group: GroupId) {
        self.has_news |= self.unheard.remove(&group).is_some() && self.has_waiter;
    }

    /// A group has yet to hear these members.
    pub fn note_unheard(&mut self, group: GroupId, members: Vec<PersonId>) {
        self.unheard.insert(group, members);
    }

    /// A group has to wait.
    pub fn note_waiter(&mut self) {
        self.has_waiter = true;
    }

    /// Those who may have a copy, unless someone else than these `members` has handed one back.
    pub fn awaited(&self, members: &[PersonId]) -> BTreeSet<PersonId> {
        if self.answered.iter().any(|it| !members.contains(it)) {
            return BTreeSet::new();
        }
        let all = self.unheard.values().flatten().copied();
        all.filter(|it| !members.contains(it) && !self.passed_over.contains(it)).collect()
    }

    /// Whether a group that waits may be able to go on.
    pub fn take_news(&mut self) -> bool {
        self.has_waiter &= !self.has_news;
        std::mem::take(&mut self.has_news)
    }
}
