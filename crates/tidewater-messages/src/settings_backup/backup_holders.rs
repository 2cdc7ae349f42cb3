//! Who may yet hand back a copy. A group that is in doubt waits for them.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    identity::CardTag,
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
};

/// Someone, the life in which they were accounted for, and whether that was by a copy or by the user's word.
type Row = (PersonId, CardTag, bool);

/// What a node that has lost its disk has heard of its backup holders.
#[derive(Default)]
pub struct BackupHolders {
    /// The members whom each group's doubt has yet to hear.
    unheard: BTreeMap<GroupId, Vec<PersonId>>,
    /// Those who have said that they are handing back a copy,
    promised: BTreeSet<PersonId>,
    /// and those who have done so.
    answered: BTreeSet<PersonId>,
    passed_over: BTreeSet<PersonId>,
    /// Whether a group has had to wait since all last settled, and whether they should do so again.
    has_waiter: bool,
    has_news: bool,
    /// Those to whom this node is handing back theirs.
    pub owed_to: BTreeSet<PersonId>,
}

impl BackupHolders {
    /// Reads who is accounted for in this life. A copy is handed back only once, and a group may be joined much later.
    pub fn load(&mut self, records: &Records, life: CardTag) {
        let rows: Vec<Row> = records.scan(&all_key(), usize::MAX);
        let those = |has_copy| rows.iter().filter(move |it| (it.1, it.2) == (life, has_copy));
        self.answered = those(true).map(|it| it.0).collect();
        self.passed_over = those(false).map(|it| it.0).collect();
    }

    /// A member's answer says that its copy follows. That may take far longer.
    pub fn on_promise(&mut self, backup_holder: PersonId) {
        self.promised.insert(backup_holder);
    }

    /// This backup holder has handed back its copy.
    pub fn on_copy(&mut self, records: &mut Records, life: CardTag, backup_holder: PersonId) {
        records.put(&all_key().and(backup_holder.0), &(backup_holder, life, true));
        self.has_news |= self.answered.insert(backup_holder) && self.has_waiter;
    }

    /// The user will not wait for this person. Says whether any group has.
    pub fn pass_over(&mut self, records: &mut Records, life: CardTag, person: PersonId) -> bool {
        let is_awaited = self.all().any(|it| it == person);
        if is_awaited && !self.answered.contains(&person) && self.passed_over.insert(person) {
            records.put(&all_key().and(person.0), &(person, life, false));
        }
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
        self.all().filter(|it| !members.contains(it) && !self.passed_over.contains(it)).collect()
    }

    fn all(&self) -> impl Iterator<Item = PersonId> {
        self.unheard.values().flatten().chain(&self.promised).copied()
    }

    /// Whether a group that waits may be able to go on.
    pub fn take_news(&mut self) -> bool {
        self.has_waiter &= !self.has_news;
        std::mem::take(&mut self.has_news)
    }
}

fn all_key() -> Key {
    Key::own(Table::Doubt).and("backup holder")
}
