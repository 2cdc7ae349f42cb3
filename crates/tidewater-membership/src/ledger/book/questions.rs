//! The members about whom the user is asked, because a removal that this node had applied is lacking.

use std::collections::{BTreeMap, BTreeSet};

use super::{Aside, LedgerStore};
use crate::{
    api::{FallenRemoval, Happening, SeatState},
    ids::{PersonId, UpdateId},
    ledger::{
        Ledger,
        graph::Entry,
        update::{Action, Cause, SignedUpdate, Update},
        waiting::reach,
    },
    records::{Key, Records, Table},
    tuning,
};

impl LedgerStore {
    /// The members whose removal this node had applied, and the group lacks or has not seen.
    pub fn questions(&self) -> impl Iterator<Item = PersonId> + '_ {
        let standing = if self.aside.questions.is_empty() { &[] } else { self.seats().standing() };
        standing.iter().copied().filter(|&person| self.is_in_question(person))
    }

    /// Makes a question of each of these seats, which have been ended elsewhere and not here.
    pub fn ask(&mut self, records: &mut Records, seats: impl Iterator<Item = (PersonId, u32)>) {
        let LedgerStore { ledger, aside, unlinked, .. } = self;
        let mut is_changed = false;
        for (person, generation) in seats.filter(|&(it, seat)| !ledger.seats().has_ended(it, seat))
        {
            unlinked.forget(records, person);
            let has_room = aside.questions.len() < tuning::MOST_STRANGERS;
            if (has_room || ledger.seats().stands(person))
                && aside.questions.get(&person) < Some(&generation)
            {
                aside.questions.insert(person, generation);
                aside.unrepeated.insert(person, generation);
                is_changed = true;
            }
        }
        if is_changed {
            records.put(&Key::of(Table::Aside, self.group), &self.aside);
        }
    }

    /// Makes questions of these seats, which this node has ended and forgotten, and of all that have come of them.
    pub fn ask_about_forgotten(
        &mut self,
        records: &mut Records,
        me: PersonId,
        ended: &[(PersonId, u32)],
    ) {
        let steps = self.seats().invitations().filter(|it| it.1 != me);
        let guests = reach(ended.iter().map(|it| it.0), steps).into_iter();
        let seat = |it| Some((it, self.seats().standing_seat(it)?.generation));
        let open = ended.iter().copied().filter(|it| !self.seats().has_ended(it.0, it.1));
        for seat in Vec::from_iter(open.chain(guests.filter_map(seat))) {
            self.raise_question(seat);
            records.put(&Key::of(Table::Aside, self.group), &self.aside);
        }
    }

    /// Whether the ledger is known to lack this node's removal of a seat. One that it has dropped is asked about anyway.
    pub fn lacks_own_removal(
        &self,
        records: &Records,
        me: PersonId,
        (person, generation): (PersonId, u32),
    ) -> bool {
        let is_own = |it: &SignedUpdate| it.author == me && it.ends() == Some((person, generation));
        let may_be_in_past = self.origin() > 0 && self.seats().has_ended(person, generation);
        !(may_be_in_past
            || self.aside.untold.iter().any(is_own)
            || self.all_removals(records, person, generation).any(|it| is_own(&it)))
    }

    /// Makes a question, once, of each member whom a cleared member has removed in a ledger that is refused.
    /// That member calls the removal applied, and could have made it here too.
    pub fn ask_about_refused(&mut self, records: &mut Records, me: PersonId, theirs: &Ledger) {
        // A ledger that is apart may be made up, or only old.
        if theirs.listed().next().is_none_or(|(root, _)| !self.has_all(records, &[root])) {
            return;
        }
        let removal = |(id, update): (_, &SignedUpdate)| {
            let (person, _) = update.ends().filter(|it| ![me, update.author].contains(&it.0))?;
            let is_lacked = self.seats().stands(person) && !theirs.seats().stands(person);
            (is_lacked && self.may_remove(update.author) && !self.has_all(records, &[id]))
                .then_some((person, id))
        };
        for (person, id) in BTreeMap::from_iter(theirs.listed().filter_map(removal)) {
            let key = self.elsewhere_key(person);
            if let Some(seat) = self.seats().standing_seat(person)
                && records.get(&key) != Some(vec![id])
                && !records.has(&self.dropped_key(id))
            {
                records.put(&key, &vec![id]);
                self.raise_question((person, seat.generation));
                records.put(&Key::of(Table::Aside, self.group), &self.aside);
            }
        }
    }

    /// Makes questions of the guests of those whose removal these new updates repeat. A repeat follows a summary
    /// that its author had not seen, so it seems to bear out joins that the first removal overturned.
    pub(super) fn ask_about_unseen_guests(
        &mut self,
        records: &mut Records,
        me: PersonId,
        new: &[SignedUpdate],
    ) {
        // With the whole past, the first removal can be taken too.
        let lacks_past = self.origin() > 0;
        for repeat in new.iter().filter(|it| lacks_past && it.is_repeat()) {
            let is_later = |it| self.seats().joined_at(it) > self.seats().joined_at(repeat.author);
            let steps = self.seats().invitations().filter(|it| it.1 != me && is_later(it.1));
            let seat = |it| Some((it, self.seats().standing_seat(it)?.generation));
            let guests = reach(repeat.concerns(), steps).into_iter();
            let seats = Vec::from_iter(guests.filter(|&it| !repeat.removes(it)).filter_map(seat));
            self.ask(records, seats.into_iter());
        }
    }

    pub(super) fn may_remove(&self, person: PersonId) -> bool {
        self.seats().clears(person) && self.may_invite(person)
    }

    /// Makes questions of members who have no seat in a ledger with these heads, until that has come.
    pub fn ask_until_linked(
        &mut self,
        records: &mut Records,
        mut people: BTreeSet<PersonId>,
        heads: Vec<UpdateId>,
    ) {
        people.retain(|&it| {
            self.seats().stands(it) && (!self.is_in_question(it) || self.unlinked.has(it))
        });
        let seat = |&it: &PersonId| Some((it, self.seats().standing_seat(it)?.generation));
        let new = people.iter().filter(|&&it| !self.is_in_question(it));
        let seats = Vec::from_iter(new.filter_map(seat));
        self.ask(records, seats.into_iter());
        self.unlinked.note(records, heads, people);
    }

    /// That ledger is grounds no more for asking about this person.
    pub fn ask_no_more(&mut self, records: &mut Records, person: PersonId, heads: &[UpdateId]) {
        if self.unlinked.answered(|it| it == heads).contains(&person) {
            self.withdraw(records, person);
        }
    }

    /// Ends the questions that rested on a ledger which has since been linked to this one.
    pub(super) fn end_linked_questions(&mut self, records: &mut Records) {
        for person in self.unlinked.answered(|heads| self.has_all(records, heads)) {
            if self.seats().stands(person) && self.removals_beside(person).next().is_some() {
                self.unlinked.forget(records, person);
            } else {
                tracing::debug!(?person, "a question ends, since its ledger was merely old");
                self.withdraw(records, person);
            }
        }
    }

    /// Makes a question of each recalled removal that nobody has put right. A lost life may have dropped
    /// any of them: no ledger shows that someone has been out, if that join or that removal has fallen.
    pub fn ask_about_recalled(&mut self, records: &mut Records, me: PersonId) {
        let is_open = |&(&seat @ (person, _), &at): &(&(PersonId, u32), &usize)| {
            let was_asked = |it: &SignedUpdate| {
                it.ends() == Some(seat) && records.has(&self.dropped_key(it.id()))
            };
            let puts_right = |it: &SignedUpdate| {
                let is_repeat = it.removes(person) && it.author != person;
                (is_repeat || it.author == me && it.concerns().any(|it| it == person))
                    && self.graph().past_of(&[it.id()]).has(at)
            };
            person != me
                && !self.is_revoked(person)
                && !self.aside.untold.iter().any(was_asked)
                && !self.updates().any(puts_right)
        };
        let open = Vec::from_iter(self.recalled().iter().filter(is_open).map(|(&seat, _)| seat));
        if !open.is_empty() {
            open.into_iter().for_each(|seat| self.ask_about_dropped(seat, true, true));
            records.put(&Key::of(Table::Aside, self.group), &self.aside);
        }
    }

    /// The seats whose removal this node has held and dropped, and has not seen put right.
    pub fn dropped_removals(&self) -> impl Iterator<Item = (PersonId, u32)> {
        let asked = self.questions().filter(|&person| !self.unlinked.has(person));
        let asked = asked.map(|person| (person, self.aside.questions[&person]));
        asked.chain(self.undone().filter_map(|removal| removal.ends()))
    }

    /// Whether an invitation of this person by `me` may have followed another removal than the ledger
    /// has now. It holds two of one seat, or it has dropped one and holds someone else's.
    pub fn may_have_missed_removal(&self, me: PersonId, person: PersonId) -> bool {
        let is_by_another = |ended| self.removals(person, ended).all(|it| it.author != me);
        self.was_removed_twice(person)
            || self.aside.questions.contains_key(&person)
                && self.seats().next_generation(person).checked_sub(1).is_some_and(is_by_another)
    }

    /// Whether a removal of this person that this node has dropped was for cause.
    pub fn has_dropped_distrust(&self, person: PersonId) -> bool {
        self.aside.untold.iter().any(|it| it.removes(person) && it.cause() != Some(Cause::Ordinary))
    }

    /// Whether this node has dropped or refused a removal of this person, and lacks it still.
    pub fn misses_a_removal(&self, records: &Records, person: PersonId) -> bool {
        let refused: Vec<UpdateId> = records.get(&self.elsewhere_key(person)).unwrap_or_default();
        let dropped = self.aside.untold.iter().filter(|it| it.removes(person)).map(|it| it.id());
        let seat = self.seats().standing_seat(person);
        self.unlinked.has(person)
            || seat.is_some_and(|it| self.recalled().contains_key(&(person, it.generation)))
            || dropped.chain(refused).any(|it| !self.has_all(records, &[it]))
    }

    fn elsewhere_key(&self, person: PersonId) -> Key {
        Key::of(Table::Aside, self.group).and("elsewhere").and(person.0)
    }

    /// Withdraws such a removal.
    pub fn withdraw(&mut self, records: &mut Records, person: PersonId) {
        self.unlinked.forget(records, person);
        self.aside.questions.remove(&person);
        self.aside.unrepeated.remove(&person);
        records.put(&Key::of(Table::Aside, self.group), &self.aside);
    }

    /// Whether this member is one of the [questions](Self::questions).
    pub fn is_in_question(&self, person: PersonId) -> bool {
        let asked = self.aside.questions.get(&person).zip(self.seats().standing_seat(person));
        asked.is_some_and(|(&generation, seat)| seat.generation <= generation)
    }

    /// What becomes of these people has been decided anew, by someone who knew of their removal.
    pub(super) fn on_repeated(
        &mut self,
        records: &mut Records,
        people: impl Iterator<Item = PersonId>,
    ) {
        if people.filter_map(|it| self.aside.unrepeated.remove(&it)).count() > 0 {
            records.put(&Key::of(Table::Aside, self.group), &self.aside);
        }
    }

    /// The ledger is one that has nothing in common with `old`. It is not believed that a seat which
    /// had ended there has not, nor that a later one was given in knowledge of that: each such is a
    /// question for the user.
    pub(super) fn on_started_over(&mut self, records: &mut Records, me: PersonId, old: &Ledger) {
        for former in old.seats().formers().iter().filter(|it| it.person != me && it.ended > 0) {
            let is_back = !old.seats().stands(former.person);
            self.ask_about_dropped((former.person, former.ended - 1), is_back, false);
        }
        self.outlast(records, me, old);
        self.check_own(records);
        self.people.take_in(&self.ledger);
        self.people.on_folded(records, me, old, &self.ledger);
    }

    /// Makes a question of each seat that was given in ignorance of a removal, when the later of the
    /// two comes. That removal ended a seat which was over already elsewhere, and nobody has decided
    /// since that its person is to be back.
    pub(super) fn ask_about_missed(
        &mut self,
        records: &mut Records,
        me: PersonId,
        (old, had): (Option<&Ledger>, usize),
        new: &[SignedUpdate],
    ) {
        let repeats = new.iter().filter(|update| self.repeats_dropped(records, update));
        let repeated: Vec<_> = repeats.flat_map(|update| update.concerns()).collect();
        self.on_repeated(records, repeated.into_iter());
        // The ledger itself keeps these out, until someone who has seen why invites them.
        let Aside { questions, unrepeated, .. } = &self.aside;
        let is_moot = |it: &PersonId| self.seats().is_kept_out(*it) && !unrepeated.contains_key(it);
        for person in Vec::from_iter(questions.keys().copied().filter(is_moot)) {
            self.withdraw(records, person);
        }
        let was_held = |id| old.unwrap_or(self).graph().position(id).is_some_and(|at| at < had);
        let is_missed = |&(person, generation): &(PersonId, u32)| {
            let is_news = |removal: &Entry| !was_held(removal.id) || self.has_new_seat(person);
            self.aside.unrepeated.contains_key(&person) && !self.is_in_question(person)
                || generation > 0 && self.removals_beside(person).any(is_news)
        };
        let mut concerned: BTreeSet<_> = new.iter().flat_map(|update| update.concerns()).collect();
        concerned.extend(self.aside.unrepeated.keys());
        let seat = |person| Some((person, self.seats().standing_seat(person)?.generation));
        let seats = concerned.into_iter().filter(|&it| it != me).filter_map(seat);
        let missed: Vec<_> = seats.filter(is_missed).collect();
        // Any member can sign such a removal and so hold up everyone, and no seat changes by it.
        for &(person, _) in missed.iter().filter(|_| had > 0) {
            let by = self.removals_beside(person).filter(|it| !was_held(it.id));
            for by in BTreeSet::from_iter(by.map(|it| it.update.author)) {
                let what = Happening::RemovalMissed(FallenRemoval { person, by });
                records.emit_latest(self.group, "missed", what);
            }
        }
        if !missed.is_empty() {
            missed.into_iter().for_each(|seat| self.raise_question(seat));
            records.put(&Key::of(Table::Aside, self.group), &self.aside);
        }
    }

    /// Whether a new update is a removal that this node had dropped, or one whose author had been
    /// told of that. The ledger then shows again whether a later seat has seen it.
    ///
    /// That must be so of every removal of the person that was dropped: one stands for no other. If
    /// some may have been forgotten, only the user can say.
    fn repeats_dropped(&self, records: &Records, update: &Update) -> bool {
        let Aside { unrepeated, untold, .. } = &self.aside;
        let is_asked = |it: &(PersonId, u32)| unrepeated.get(&it.0).is_some_and(|&at| at <= it.1);
        let Some(seat @ (person, _)) = update.ends().filter(is_asked) else { return false };
        let has_seen = |&&recall: &&usize| {
            update.author != person && self.graph().past_of(&[update.id()]).has(recall)
        };
        let told_of = match self.recalled().get(&seat).filter(has_seen) {
            Some(&at) => Some(&self.graph().entries[at].update.action),
            None if records.has(&self.dropped_key(update.id())) => None,
            None => return false,
        };
        let is_made_good = |it: &SignedUpdate| {
            let recall =
                |(person, generation)| Action::Recall { person, generation, by: it.author };
            it.ends().map(recall).as_ref() == told_of || self.has_all(records, &[it.id()])
        };
        let mut dropped = untold.iter().filter(|it| it.removes(person) && it.author != person);
        untold.len() < tuning::MOST_UNTOLD && dropped.all(is_made_good)
    }

    /// Makes a question of a seat whose removal the ledger no longer has. If that `is_missed`, the
    /// question is also of any later seat that the person has here. It is of those to come if the
    /// seat has not ended, or the removal `is_lacked` for certain.
    pub(super) fn ask_about_dropped(
        &mut self,
        (person, ended): (PersonId, u32),
        is_missed: bool,
        is_lacked: bool,
    ) {
        let seat = self.seats().standing_seat(person).filter(|_| is_missed);
        self.raise_question((person, seat.map_or(0, |it| it.generation).max(ended)));
        let is_open = self.is_in_question(person) || !self.seats().stands(person);
        if is_open && is_lacked || !self.seats().has_ended(person, ended) {
            let latest = self.aside.unrepeated.entry(person).or_default();
            *latest = ended.max(*latest);
        }
    }

    fn raise_question(&mut self, (person, generation): (PersonId, u32)) {
        let latest = self.aside.questions.entry(person).or_default();
        *latest = generation.max(*latest);
    }

    /// Whether this person has a seat that the client has yet to be told of.
    pub(super) fn has_new_seat(&self, person: PersonId) -> bool {
        let told = self.people.told.get(&person).filter(|it| it.state == SeatState::Standing);
        let seat = self.seats().standing_seat(person);
        seat.is_some_and(|seat| told.is_none_or(|told| told.generation != seat.generation))
    }
}
