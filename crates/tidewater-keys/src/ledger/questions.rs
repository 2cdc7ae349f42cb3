//! Questions about members that the whole group shares: who can put one, and whose answer counts.
//!
//! A node that has grounds to think that a member should be out signs an [`Action::Question`], and nobody who takes
//! that seals for the member. One [`Action::LetStay`] answers for all. Neither changes a seat.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    graph::Entry,
    update::{Action, Cause, SignedUpdate},
    waiting::reach,
};
use crate::ids::{PersonId, UpdateId};

/// Whether a member is to keep a seat. Nodes with the same evidence put the same question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Question {
    /// The member.
    pub person: PersonId,
    /// Of the seat.
    pub generation: u32,
    /// Why it is asked.
    pub grounds: Grounds,
}

/// The evidence behind a [`Question`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grounds {
    /// The other side of a split has removed them, in a ledger that no member vouches for.
    OtherSide {
        /// The remover.
        by: PersonId,
        /// The removal.
        removal: UpdateId,
        /// One of the former members who are removed for cause if a user refuses that ledger.
        former: PersonId,
    },
    /// This person's removal of them has fallen.
    Fallen(PersonId),
    /// This lost key has let them in, perhaps after its loss. Each member [finds](super::theft_analysis)
    /// that in the ledger, so only the answer is signed.
    LostInviter(PersonId),
}

impl Grounds {
    /// Whose deed it is about.
    pub fn author(self) -> PersonId {
        let (Grounds::OtherSide { by, .. } | Grounds::Fallen(by) | Grounds::LostInviter(by)) = self;
        by
    }

    /// The former member behind the other side, if that is what it is about.
    pub fn former(self) -> Option<PersonId> {
        if let Grounds::OtherSide { former, .. } = self { Some(former) } else { None }
    }
}

impl Ledger {
    /// The questions that members have put, each with the first update that does.
    pub fn questions_put(&self) -> BTreeMap<Question, UpdateId> {
        let mut put = BTreeMap::new();
        self.questions_from(0).for_each(|(entry, it)| _ = put.entry(it).or_insert(entry.id));
        put
    }

    /// Those of them that a joiner is sure to get, since no summary hides them.
    pub fn questions_in_sight(&self) -> BTreeSet<Question> {
        self.questions_from(self.graph.last_checkpoint()).map(|it| it.1).collect()
    }

    /// The questions that have an answer which counts, while these people are `asked_about`.
    ///
    /// Two of those could let each other stay, or one could invite a second device to do it. So their answers, and
    /// those of their guests since, count only for themselves.
    pub fn questions_answered(&self, mut asked_about: BTreeSet<PersonId>) -> BTreeSet<Question> {
        let me = self.roots.viewer;
        asked_about.retain(|&it| Some(it) != me);
        let since = self.since_question(|it| asked_about.contains(&it)).into_iter().flatten();
        let guests =
            since.flat_map(|it| it.invites().iter().map(|to| (it.author, to.profile.person)));
        let guests =
            guests.filter(|it| self.seats.get(it.1).is_some_and(|seat| seat.inviter == it.0));
        let barred = reach(asked_about.into_iter(), guests);
        let counts = |it: &SignedUpdate| {
            Some(it.author) == me || !barred.contains(&it.author) && self.is_believed(it)
        };
        let answers = self.updates().filter(|it| !it.lets_stay().is_empty() && counts(it));
        answers.flat_map(|it| it.lets_stay()).copied().collect()
    }

    /// The updates that the first question about any of these people had not seen, if one has been put.
    pub fn since_question(
        &self,
        is_meant: impl Fn(PersonId) -> bool,
    ) -> Option<Vec<&SignedUpdate>> {
        let (first, _) = self.questions_from(0).find(|it| is_meant(it.1.person))?;
        Some(self.beyond(&[first.id]).collect())
    }

    /// Whether `me` may have the people of these questions wait outside, so that talk goes on.
    ///
    /// The evidence may be a grudge. So it takes two former members, as a settled removal does, and it must leave the
    /// group as able to refuse it as before: with most of its members, its admins, and someone whose word a
    /// [strike](super::strikes) takes. Whoever holds is asked about by nobody, and so stays to let them back.
    pub fn may_hold_for(&self, me: PersonId, questions: &[Question]) -> bool {
        let people = BTreeSet::from_iter(questions.iter().map(|it| it.person));
        let formers: Option<BTreeSet<_>> = questions.iter().map(|it| it.grounds.former()).collect();
        self.seats.clears(me)
            && self.may_invite(me)
            && !people.contains(&me)
            && 2 * people.len() <= self.seats.standing().len()
            && self.authority().admins.iter().all(|it| !people.contains(it))
            && formers.is_some_and(|it| it.iter().all(|&it| self.keeps_a_witness(it, &people)))
    }

    /// Whether a hold is all that keeps this person from a seat that is trusted.
    pub fn is_only_held(&self, person: PersonId) -> bool {
        self.seats.get(person).is_some_and(|it| {
            self.seats.is_set_aside(person, it.join)
                && self.seats.is_sound_join(person, it.join)
                && !self.seats.has_ended(person, it.generation)
                && self.seats.unanswered(person).next().is_none()
        })
    }

    /// Whether this question has an answer, of which a hold has seen none, and nobody has invited its person since.
    ///
    /// A removal for cause of the former member behind it is an answer too, if it lies beside the hold. A user who
    /// refuses that member's side after the hold lets its people back with that.
    pub fn has_missed_answer(&self, hold: UpdateId, question: &Question) -> bool {
        let is_answer = |&(id, it): &(UpdateId, &SignedUpdate)| {
            let is_refusal = || {
                it.cause() == Some(Cause::Distrust)
                    && question.grounds.former().is_some_and(|former| it.removes(former))
                    && !self.follows(id, hold)
            };
            it.author != question.person
                && (it.lets_stay().contains(question) || is_refusal())
                && self.is_believed(it)
        };
        let (seen, person) = (self.graph.past_of(&[hold]), question.person);
        let invites = |it: &SignedUpdate| it.invites().iter().any(|it| it.profile.person == person);
        let mut answers = self.listed().enumerate().filter(|it| is_answer(&it.1)).peekable();
        self.holds(hold)
            && answers.peek().is_some()
            && answers.all(|it| !seen.has(it.0))
            && !self.beyond(&[hold]).any(invites)
    }

    fn questions_from(&self, first: usize) -> impl Iterator<Item = (&Entry, Question)> {
        self.graph.entries[first..].iter().flat_map(|entry| {
            let questions = match &entry.update.action {
                Action::Question(all) if self.is_believed(&entry.update) => &all[..],
                _ => &[],
            };
            questions.iter().map(move |&it| (entry, it))
        })
    }

    fn is_believed(&self, update: &SignedUpdate) -> bool {
        Some(update.author) == self.roots.viewer
            || self.seats.clears(update.author)
            || self.is_sound(update)
    }
}
