//! Removals that this node has only been shown, by people who are no members here.
//!
//! The other side of a split may have made one in earnest, so nothing is sealed until the user has answered. But
//! anyone who was ever a member can sign any number. So unlike the other [questions](super::questions) these mark no
//! message, and one "they stay" mutes all later ones until a member next removes someone.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Book;
use crate::{
    api::{Happening, OtherSide},
    ids::{GroupId, PersonId, UpdateId},
    ledger::{
        other_side::Petition,
        update::{Action, Alleged, Cause, SignedUpdate},
    },
    records::{Key, Records, Table},
    tuning,
};

/// One group's.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Allegations {
    /// The last against each member.
    against: BTreeMap<PersonId, Allegation>,
    is_muted: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Allegation {
    /// That of their seat here.
    generation: u32,
    by: PersonId,
    /// If a petition has shown it: the removal, and one of those who are removed for cause by a no to that.
    petition: Option<(UpdateId, PersonId)>,
    is_open: bool,
}

/// The accusations that the user has answered: each one's person, the generation of their seat, and the update.
/// They are kept since another member's `Acquit` counts only until that member's device is lost.
pub(crate) type Answered = Vec<(PersonId, u32, UpdateId)>;

impl Book {
    /// The members about whom the user is asked for that.
    pub fn alleged(&self) -> impl Iterator<Item = PersonId> {
        self.allegations.against.iter().filter(|it| it.1.is_open).map(|it| *it.0)
    }

    /// Asks about those whom a petition removes. It is not kept itself, and only an admin could answer it.
    ///
    /// One former member alone holds up nobody, so another who was trusted here must be its `holder`, as one is of a
    /// settled removal. Nor does a side that has removed everyone here, which is another group.
    pub fn allege_petitioned(
        &mut self,
        records: &mut Records,
        petition: &Petition,
        holder: PersonId,
    ) {
        let OtherSide { authors, removes, .. } = &petition.question;
        if !self.roots.viewer.is_some_and(|me| self.seats.stands(me))
            || !self.was_trusted(holder)
            || *authors == [holder]
            || self.seats.standing().iter().all(|it| removes.contains(it))
        {
            return;
        }
        let removals = petition.updates.iter().filter_map(|it| Some((it.ends()?.0, it)));
        let mut last = BTreeMap::from_iter(removals);
        last.retain(|person, _| removes.contains(person) && !petition.standing.contains(person));
        let mut all = self.allegations.clone();
        for (person, removal) in last {
            let (by, shown_by) = (removal.author, (removal.id(), authors[0]));
            self.allege(&mut all, (person, by), Some(shown_by));
            let new = all
                .against
                .get(&person)
                .filter(|&it| self.allegations.against.get(&person) != Some(it));
            let new = new.map(|it| Alleged { person, generation: it.generation, by, shown_by });
            let is_for_cause = removal.cause() == Some(Cause::Distrust);
            self.to_allege.extend(new.map(|it| (person, (it, is_for_cause))));
        }
        self.set_allegations(records, all);
    }

    /// What tells the members who have not met the holders, unless another has. Or what tells later ones of an answer.
    pub(super) fn take_allegation_chore(&mut self) -> Option<Action> {
        if self.may_owe_acquittal
            && let Some(person) = self.to_acquit()
        {
            return Some(Action::Acquit(person));
        }
        self.may_owe_acquittal = false;
        let mut untold = std::mem::take(&mut self.to_allege);
        let open = Vec::from_iter(self.alleged().filter_map(|it| untold.remove(&it)));
        let tell = if open.iter().any(|it| it.1) { Action::Accuse } else { Action::Allege };
        (!open.is_empty()).then(|| tell(open.iter().map(|it| it.0).collect()))
    }

    /// Someone whom the user has let stay, and for whom nobody's `Acquit` counts, unless this node has signed one.
    /// That would follow all accusations, so the user must have answered each.
    fn to_acquit(&self) -> Option<PersonId> {
        let open = Vec::from_iter(self.accusations());
        let is_due = |&person: &PersonId| {
            let against = || open.iter().filter(|it| it.1.person == person);
            let is_signed = |it: &SignedUpdate| {
                it.action == Action::Acquit(person)
                    && Some(it.author) == self.roots.viewer
                    && against().all(|(update, _)| self.follows(it.id(), update.id()))
            };
            against()
                .all(|(update, it)| self.answered.contains(&(person, it.generation, update.id())))
                && !self.updates().any(is_signed)
        };
        open.iter().map(|it| it.1.person).find(is_due)
    }

    /// Those in the ledger that are of a present seat, and which nobody has answered who is not accused or expelled too.
    fn accusations(&self) -> impl Iterator<Item = (&SignedUpdate, &Alleged)> {
        let accused = BTreeSet::from_iter(self.all_accusations().map(|it| it.1.person));
        let is_open = move |&(update, told): &(&SignedUpdate, &Alleged)| {
            let answers = |it: &SignedUpdate| {
                it.action == Action::Acquit(told.person)
                    && !accused.contains(&it.author)
                    && !self.is_distrusted(it.author)
                    && self.follows(it.id(), update.id())
            };
            let seat = self.seats.standing_seat(told.person);
            seat.is_some_and(|it| it.generation == told.generation) && !self.updates().any(answers)
        };
        self.all_accusations().filter(is_open)
    }

    fn all_accusations(&self) -> impl Iterator<Item = (&SignedUpdate, &Alleged)> {
        self.updates().flat_map(|update| {
            let told = if let Action::Accuse(told) = &update.action { &told[..] } else { &[] };
            told.iter().map(move |it| (update, it))
        })
    }

    /// Asks about those of a first ledger.
    pub(super) fn follow_first_accusations(&mut self, records: &mut Records, me: PersonId) {
        let mut all = self.allegations.clone();
        for (_, it) in self.accusations().filter(|it| it.1.person != me) {
            self.allege(&mut all, (it.person, it.by), Some(it.shown_by));
        }
        self.close_answered(records, &mut all);
        self.set_allegations(records, all);
    }

    /// The user lets this member stay.
    pub fn dismiss_allegation(&mut self, records: &mut Records, person: PersonId) {
        let mut all = self.allegations.clone();
        if let Some(it) = all.against.get_mut(&person).filter(|it| it.is_open) {
            (it.is_open, all.is_muted) = (false, true);
            let against = self.all_accusations().filter(|it| it.1.person == person);
            let against = against.map(|(update, it)| (person, it.generation, update.id()));
            let others = self.answered.iter().copied().filter(|it| it.0 != person);
            self.set_answered(records, others.chain(against).collect());
        }
        self.set_allegations(records, all);
    }

    /// Keeps those that are of present seats, and has each looked at again.
    fn set_answered(&mut self, records: &mut Records, mut all: Answered) {
        all.retain(|it| self.seats.standing_seat(it.0).is_some_and(|seat| seat.generation == it.1));
        self.may_owe_acquittal = !all.is_empty();
        if self.answered != all {
            records.put(&answered_key(self.group), &all);
            self.answered = all;
        }
    }

    /// Ends those that a change of the ledger has answered, and asks about the removals that it tells of. A fallen
    /// one of its author's own remover is no news.
    pub(super) fn follow_allegations(&mut self, records: &mut Records, new: &[SignedUpdate]) {
        let (mut all, mut others) = (self.allegations.clone(), Vec::new());
        let seat = |it| self.seats.standing_seat(it).map(|it| it.generation);
        all.against.retain(|&person, it| seat(person) == Some(it.generation));
        let is_by_member = |it: &SignedUpdate| {
            it.ends().is_some_and(|(person, _)| person != it.author) && self.seats.clears(it.author)
        };
        all.is_muted &= !new.iter().any(is_by_member);
        for update in new {
            match update.action {
                Action::Recall { person, generation, by }
                    if !self.may_remove(by)
                        && self.is_first_word_of_fall(records, update, (person, generation))
                        && !self.is_removed_by(by, person) =>
                {
                    self.allege(&mut all, (person, by), None)
                }
                Action::Allege(ref told) | Action::Accuse(ref told) => {
                    for it in told.iter().filter(|it| seat(it.person) == Some(it.generation)) {
                        self.allege(&mut all, (it.person, it.by), Some(it.shown_by));
                        others.push(it.person);
                    }
                }
                _ => {}
            }
        }
        self.allege_unrecalled(&mut all, new);
        self.close_answered(records, &mut all);
        others.iter().for_each(|it| _ = self.to_allege.remove(it));
        self.set_answered(records, self.answered.clone());
        self.set_allegations(records, all);
    }

    /// A starter has only so many recalls. With the last, the rest of its fallen removals that are here are told in one update.
    fn allege_unrecalled(&mut self, all: &mut Allegations, new: &[SignedUpdate]) {
        let has_had_last = |starter| {
            self.recalled_by.get(&starter).is_some_and(|&it| it >= tuning::MOST_RECALLS)
                && new
                    .iter()
                    .any(|it| matches!(it.action, Action::Recall { by, .. } if by == starter))
        };
        let rest = self.aside.untold.iter().filter_map(|it| {
            let ((person, generation), by) = (it.ends()?, it.author);
            (has_had_last(by)
                && !self.may_remove(by)
                && !self.is_removed_by(by, person)
                && self.seats.standing_seat(person)?.generation == generation
                && !self.recalled.contains_key(&(person, generation)))
            .then(|| Alleged { person, generation, by, shown_by: (it.id(), person) })
        });
        for it in Vec::from_iter(rest) {
            self.allege(all, (it.person, it.by), Some(it.shown_by));
            self.to_allege.insert(it.person, (it, false));
        }
    }

    fn close_answered(&self, records: &Records, all: &mut Allegations) {
        for it in all.against.values_mut() {
            it.is_open &= !self.is_thief(it.by)
                && it.petition.is_none_or(|(removal, author)| {
                    !self.is_distrusted(author) && !self.has_all(records, &[removal])
                });
        }
    }

    /// Nobody is asked about a lost device's doings.
    fn allege(
        &self,
        all: &mut Allegations,
        (person, by): (PersonId, PersonId),
        petition: Option<(UpdateId, PersonId)>,
    ) {
        let removal = |it: Option<(UpdateId, _)>| it.map(|it| it.0);
        let is_known = all.against.get(&person).is_some_and(|it| {
            it.is_open
                || it.by == by && (petition.is_none() || removal(it.petition) == removal(petition))
        });
        if let Some(seat) = self.seats.standing_seat(person)
            && !(all.is_muted || is_known || self.roots.viewer == Some(person))
            && !self.is_thief(by)
        {
            all.against.insert(
                person,
                Allegation { generation: seat.generation, by, petition, is_open: true },
            );
        }
    }

    /// Whether this person had their last seat by a sound join.
    pub fn was_trusted(&self, person: PersonId) -> bool {
        self.seats.get(person).is_some_and(|it| self.seats.has_sound_seat(person, it.generation))
    }

    fn is_removed_by(&self, person: PersonId, remover: PersonId) -> bool {
        self.seats.unanswered(person).any(|it| self.graph.entries[it.at].update.author == remover)
    }

    /// Whether this is a lost key, or may be the puppet of one.
    fn is_thief(&self, person: PersonId) -> bool {
        let mut removals = self.seats.unanswered(person);
        removals.any(|it| self.graph.entries[it.at].update.puppet().is_some())
            || self.intruders.contains(&person)
            || self.is_revoked(person)
            || !self.was_trusted(person) && self.revoked().next().is_some()
    }

    fn set_allegations(&mut self, records: &mut Records, all: Allegations) {
        if self.allegations != all {
            let asked = Vec::from_iter(self.alleged());
            records.put(&key(self.group), &all);
            self.allegations = all;
            if !self.alleged().eq(asked) {
                records.emit_latest(self.group, "asked", Happening::Asked);
            }
        }
    }
}

pub(super) fn load(group: GroupId, records: &Records) -> Allegations {
    records.get(&key(group)).unwrap_or_default()
}

pub(super) fn load_answered(group: GroupId, records: &Records) -> Answered {
    records.get(&answered_key(group)).unwrap_or_default()
}

fn answered_key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("let stay")
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("alleged")
}
