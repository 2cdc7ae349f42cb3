//! Who may yet hand back a copy. A group that is in doubt waits for them.
//!
//! A box is in thousands of groups with thousands of people, and each group asks at every settling. So no
//! question or change here costs more than the members of the one group that it is about.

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
    /// In how many of those lists each of them is.
    listings: BTreeMap<PersonId, usize>,
    /// Those who have said that they are handing back a copy,
    promised: BTreeSet<PersonId>,
    /// and those who have done so.
    answered: BTreeSet<PersonId>,
    passed_over: BTreeSet<PersonId>,
    /// Those who are unheard or have promised, and are not passed over.
    awaited: BTreeSet<PersonId>,
    /// The groups that wait, each under one of those for whom it does. It can't go on before that one is accounted for.
    waiters: BTreeMap<PersonId, BTreeSet<GroupId>>,
    /// Those that should settle again.
    woken: BTreeSet<GroupId>,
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
        let all = Vec::from_iter(self.listings.keys().chain(&self.promised).copied());
        all.into_iter().for_each(|it| self.review(it));
    }

    /// A member's answer says that its copy follows. That may take far longer.
    pub fn on_promise(&mut self, backup_holder: PersonId) {
        self.promised.insert(backup_holder);
        self.review(backup_holder);
    }

    /// This backup holder has handed back its copy.
    pub fn on_copy(&mut self, records: &mut Records, life: CardTag, backup_holder: PersonId) {
        records.put(&all_key().and(backup_holder.0), &(backup_holder, life, true));
        if self.answered.insert(backup_holder) {
            self.woken.extend(std::mem::take(&mut self.waiters).into_values().flatten());
        }
    }

    /// The user will not wait for this person. Says whether any group has.
    pub fn pass_over(&mut self, records: &mut Records, life: CardTag, person: PersonId) -> bool {
        let may_have_copy = self.may_have_copy(person);
        if may_have_copy && !self.answered.contains(&person) && self.passed_over.insert(person) {
            records.put(&all_key().and(person.0), &(person, life, false));
            self.review(person);
        }
        may_have_copy
    }

    /// A group has nobody left to hear, or has gone.
    pub fn forget(&mut self, group: GroupId) {
        for member in self.unheard.remove(&group).unwrap_or_default() {
            self.unlist(member);
        }
    }

    /// A group has yet to hear these members.
    pub fn note_unheard(&mut self, group: GroupId, members: Vec<PersonId>) {
        if self.unheard.get(&group) != Some(&members) {
            for &member in &members {
                *self.listings.entry(member).or_default() += 1;
                self.review(member);
            }
            self.forget(group);
            self.unheard.insert(group, members);
        }
    }

    /// Whether a group of these `members` has to wait. If so, it is woken before it may go on.
    pub fn holds_up(&mut self, group: GroupId, members: &[PersonId]) -> bool {
        // People are asked in order of ID, so the last spares it the most wakings.
        let last = self.awaited(members).next_back();
        last.map(|it| self.waiters.entry(it).or_default().insert(group)).is_some()
    }

    /// Those who may have a copy, unless someone else than these `members` has handed one back. Both are in order of ID.
    pub fn awaited(&self, members: &[PersonId]) -> impl DoubleEndedIterator<Item = PersonId> {
        let all = (!self.has_copy_from_beyond(members)).then_some(&self.awaited);
        all.into_iter().flatten().copied().filter(|it| members.binary_search(it).is_err())
    }

    /// How many they are.
    pub fn count_awaited(&self, members: &[PersonId]) -> usize {
        if self.has_copy_from_beyond(members) {
            return 0;
        }
        self.awaited.len() - members.iter().filter(|it| self.awaited.contains(it)).count()
    }

    /// The groups that have waited, and may be able to go on.
    pub fn take_woken(&mut self) -> BTreeSet<GroupId> {
        std::mem::take(&mut self.woken)
    }

    fn has_copy_from_beyond(&self, members: &[PersonId]) -> bool {
        debug_assert!(members.is_sorted());
        self.answered.iter().any(|it| members.binary_search(it).is_err())
    }

    fn may_have_copy(&self, person: PersonId) -> bool {
        self.listings.contains_key(&person) || self.promised.contains(&person)
    }

    fn unlist(&mut self, member: PersonId) {
        match self.listings.get_mut(&member) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                self.listings.remove(&member);
                self.review(member);
            }
        }
    }

    fn review(&mut self, person: PersonId) {
        if self.may_have_copy(person) && !self.passed_over.contains(&person) {
            self.awaited.insert(person);
        } else {
            self.awaited.remove(&person);
            self.woken.extend(self.waiters.remove(&person).unwrap_or_default());
        }
    }
}

fn all_key() -> Key {
    Key::own(Table::Doubt).and("backup holder")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group(number: u8) -> GroupId {
        GroupId(std::array::from_fn(|_| number))
    }

    fn person(number: u8) -> PersonId {
        PersonId([number; 32])
    }

    #[test]
    fn a_group_is_woken_once_while_a_hundred_others_hear_their_members() {
        let mut holders = BackupHolders::default();
        (1..=100).for_each(|it| holders.note_unheard(group(it), vec![person(it), person(200)]));
        let members = [person(0), person(200)];
        assert!(holders.holds_up(group(0), &members));
        assert_eq!(holders.count_awaited(&members), 100);
        for number in 1..100 {
            holders.forget(group(number));
            assert!(holders.take_woken().is_empty() && holders.holds_up(group(0), &members));
        }
        holders.note_unheard(group(100), vec![person(200)]);
        assert_eq!(holders.take_woken(), [group(0)].into());
        assert!(!holders.holds_up(group(0), &members) && holders.holds_up(group(0), &members[..1]));
    }
}
