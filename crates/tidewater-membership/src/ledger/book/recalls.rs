//! Telling the group of the removals that have fallen.

use std::collections::BTreeSet;

use super::{Before, LedgerStore};
use crate::{
    ids::{GroupId, PersonId, UpdateId},
    ledger::{
        Ledger,
        update::{self, Action, SignedUpdate, Update},
    },
    records::{Key, Records, Table},
    tuning,
};

impl LedgerStore {
    /// The later seats of those whose removal was recalled, and has not been repeated. A summary has
    /// no word of that, so whoever has lost a disk must be told.
    pub fn seats_after_recalls<'a>(
        &'a self,
        records: &'a Records,
    ) -> impl Iterator<Item = (PersonId, u32)> + 'a {
        self.seats().standing().iter().filter_map(move |&person| {
            let generation = self.seats().standing_seat(person)?.generation;
            let recalled = (generation > 0).then(|| records.get(&self.recalled_key(person)))?;
            recalled.filter(|&it: &u32| it < generation).map(|_| (person, generation))
        })
    }

    /// Keeps for that whose removal has been recalled, until someone who knew removes them. And forgets
    /// the removals that need no recall any more.
    pub(super) fn note_recalls(&mut self, records: &mut Records, new: &[SignedUpdate]) {
        self.unrecalled.on_change(records, &self.ledger, new);
        for update in new {
            if let Action::Recall { person, generation, .. } = update.action {
                records.put(&self.recalled_key(person), &generation);
                self.note_told_with(records, (person, generation));
            } else if let Some((person, _)) = update.ends().filter(|it| it.0 != update.author)
                && let Some(generation) = records.get(&self.recalled_key(person))
                && (self.recalled().get(&(person, generation)))
                    .is_none_or(|&at| self.graph().past_of(&[update.id()]).has(at))
            {
                records.delete(&self.recalled_key(person));
            }
        }
    }

    /// The recall of this seat stands for the removals of later ones that fell with it.
    fn note_told_with(&mut self, records: &mut Records, (person, generation): (PersonId, u32)) {
        let is_told = |it: &&SignedUpdate| {
            it.ends().is_some_and(|it| it.0 == person && it.1 > generation)
                || self.told.contains(&it.id())
        };
        let told = Vec::from_iter(self.aside.untold.iter().filter(is_told).map(|it| it.id()));
        if self.told != told {
            records.put(&told_key(self.group), &told);
            self.told = told;
        }
    }

    fn recalled_key(&self, person: PersonId) -> Key {
        Key::of(Table::Aside, self.group).and("recalled").and(person.0)
    }

    /// Whether this is a leave that has been dropped, so that its author stands under the very join
    /// that they gave up. Nobody has invited them since.
    pub fn is_undone_leave(&self, author: PersonId, id: UpdateId) -> bool {
        let mut leaves =
            self.aside.untold.iter().filter(|it| it.author == author && it.removes(author));
        leaves.any(|it| self.seats().stands_under(author, it.under) && it.id() == id)
    }

    /// The fallen removals that the group has yet to be told of: see [`Ledger::recall_of`].
    pub(super) fn untold(&self) -> impl Iterator<Item = &SignedUpdate> {
        self.undone().filter(|removal| !self.told.contains(&removal.id()))
    }

    /// The same, with those that a recall of an earlier seat has stood for.
    pub(super) fn undone(&self) -> impl Iterator<Item = &SignedUpdate> {
        self.aside.untold.iter().filter(|removal| self.recall_of(removal).is_some())
    }

    /// What `me` sends a member of those, and of the [others](crate::ledger::unrecalled) that it would believe, in pages.
    pub fn to_tell(&self, records: &Records, me: PersonId) -> Vec<Vec<SignedUpdate>> {
        let (mut pages, mut told) = (Vec::new(), Vec::new());
        let others = Vec::from_iter(self.credible_falls(records, me));
        let rest = self.untold().filter(|&it| others.iter().all(|other| other.0 != it));
        for (removal, joins) in others.iter().cloned().chain(rest.map(|it| (it, Vec::new()))) {
            let lacked = || joins.iter().filter(|it| !told.contains(*it));
            let weight: u64 =
                told.iter().chain(lacked()).map(|it: &SignedUpdate| it.weight()).sum();
            if told.len() + lacked().count() >= tuning::MOST_UNTOLD
                || weight > tuning::UNTOLD_WEIGHT
            {
                pages.push(std::mem::take(&mut told));
            }
            let lacked = Vec::from_iter(joins.into_iter().filter(|it| !told.contains(it)));
            told.extend(lacked.into_iter().chain([removal.clone()]));
        }
        pages.into_iter().chain([told]).filter(|it| !it.is_empty()).collect()
    }

    /// Whether a member is sure to recall any of that, so that it is worth seeking one out.
    pub fn has_to_tell(&self, records: &Records, me: PersonId) -> bool {
        let mut others = self.credible_falls(records, me);
        self.untold().next().is_some() || others.any(|it| self.recall_at_any_seat(it.0).is_some())
    }

    /// Those others, each with the dropped joins that lead from this ledger to its author's seat, if
    /// it takes them to show that it is of this group.
    fn credible_falls<'a>(
        &'a self,
        records: &'a Records,
        me: PersonId,
    ) -> impl Iterator<Item = (&'a SignedUpdate, Vec<SignedUpdate>)> {
        self.unrecalled.all().filter(|it| self.may_be_news(it)).filter_map(move |removal| {
            let (mut joins, mut weight) = (Vec::new(), 0);
            let is_due = removal.author != me && self.may_be_foreign(records, removal);
            while is_due && joins.last().is_none_or(|it: &SignedUpdate| !self.leads_to(records, it))
            {
                let under = joins.last().unwrap_or(removal).under?;
                let join: SignedUpdate = records.get(&self.dropped_key(under))?;
                weight += join.weight();
                joins.push(join);
                (joins.len() < tuning::MOST_UNTOLD && weight <= tuning::UNTOLD_WEIGHT)
                    .then_some(())?;
            }
            joins.reverse();
            Some((removal, joins))
        })
    }

    /// Someone who is out has dropped these updates, and can't tell the group of the removals among them.
    pub fn hear_of_fallen(
        &mut self,
        records: &mut Records,
        from: PersonId,
        updates: &[SignedUpdate],
    ) {
        let (mut joins, mut heard) = (BTreeSet::new(), Vec::new());
        for update in updates.iter().take(tuning::MOST_UNTOLD) {
            let follows_join = update.under.is_some_and(|it| joins.contains(&it));
            if !update.invites().is_empty() && (follows_join || self.leads_to(records, update)) {
                joins.insert(update.id());
            }
            if let Some((person, _)) = self.unrecalled_seat(update)
                && self.may_be_news(update)
                && (update.author == from || follows_join || !self.may_be_foreign(records, update))
                && update::is_well_formed(update)
            {
                heard.push(update);
                if self.recall_of(update).is_some() {
                    self.keep_untold(update);
                } else if self.recall_at_any_seat(update).is_some() {
                    self.unrecalled.on_heard(person, update);
                }
            }
        }
        self.ask_about_fallen(records, &heard, &[]);
    }

    /// Whether a peer's word may do that this removal has fallen. One of a seat that has ended may be
    /// a replay, which the group has long put right.
    fn may_be_news(&self, removal: &Update) -> bool {
        removal
            .ends()
            .is_some_and(|(person, generation)| !self.seats().has_ended(person, generation))
            && self.knows(removal.author)
    }

    /// Whether an update is by one of this ledger's people, and follows nothing of it. Updates name no
    /// group, so anyone could replay it from another.
    fn may_be_foreign(&self, records: &Records, update: &Update) -> bool {
        self.seats().get(update.author).is_some() && !self.leads_to(records, update)
    }

    /// Whether an update names one of this ledger as its join, or among those before it.
    fn leads_to(&self, records: &Records, update: &Update) -> bool {
        self.seats().grant_of(update).is_some()
            || update.under.is_some_and(|join| self.has_all(records, &[join]))
            || update.after.iter().any(|&id| self.holds(id))
    }

    pub(super) fn keep_untold(&mut self, removal: &SignedUpdate) {
        let untold = &mut self.aside.untold;
        untold.retain(|kept| kept != removal);
        untold.push(removal.clone());
        untold.drain(..untold.len().saturating_sub(tuning::MOST_UNTOLD));
    }

    /// This node has lost a join. The removals that it had made under that, and dropped while it still stood, fall only now.
    pub(super) fn note_fallen_with(
        &mut self,
        records: &mut Records,
        (me, join): (PersonId, UpdateId),
    ) {
        let has_fallen = |it: &&SignedUpdate| {
            (it.author, it.under) == (me, Some(join))
                && !self.told.contains(&it.id())
                && it.ends().is_some_and(|seat| {
                    self.is_in_question(seat.0)
                        && self.origin() == 0
                        && !self.has_all(records, &[it.id()])
                })
        };
        let mut fallen = Vec::from_iter(self.aside.untold.iter().filter(has_fallen).cloned());
        fallen.retain(|it| {
            self.unrecalled
                .all()
                .all(|noted| noted.ends().map(|it| it.0) != it.ends().map(|it| it.0))
        });
        self.unrecalled.on_dropped(records, &self.ledger, fallen.iter());
    }

    /// Notes the dropped removals of those who had no seat before a change. A ledger that `is_anew` may
    /// have one before its summary, if that seat has ended.
    pub(super) fn note_unrecalled(
        &mut self,
        records: &mut Records,
        me: PersonId,
        (old, before): (&Ledger, &Before),
        is_anew: bool,
    ) {
        let LedgerStore { ledger, unrecalled, .. } = self;
        let is_undone = |(person, generation)| {
            person != me
                && before.standing.binary_search(&person).is_err()
                && !(is_anew && ledger.seats().has_ended(person, generation))
        };
        let dropped = old.graph().entries[..before.len].iter().filter(|it| !ledger.holds(it.id));
        let removals = dropped.map(|it| &it.update).filter(|it| it.ends().is_some_and(is_undone));
        unrecalled.on_dropped(records, ledger, removals);
    }
}

pub(super) fn told_key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("told")
}
