//! This node's table of the [questions that the group shares](crate::ledger::questions).
//!
//! A row comes from the ledger, or from a removal that this node has only been shown. Anyone who was ever a member can
//! sign any number of those. So unlike a node's [own questions](super::questions) these mark no message, and after one
//! "they stay" that former member raises no more, nor does any of its guests, until a member next removes someone.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::LedgerStore;
use crate::{
    api::{MAX_MEMBERS, OtherSide, SeatState},
    ids::{GroupId, PersonId, UpdateId},
    ledger::{
        Ledger,
        other_side::MergeRequest,
        questions::{Grounds, Question},
        update::{Action, SignedUpdate},
    },
    records::{Key, Records, Table},
    tuning,
};

/// One group's.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SharedQuestions {
    rows: BTreeMap<Question, State>,
    is_muted: bool,
    /// The holds that have kept people out for a question. What was said meanwhile was meant for them too, if they stay.
    holds: BTreeSet<(Question, UpdateId)>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum State {
    /// It is open, on another member's word.
    Told,
    /// It is open, and this node has seen the evidence.
    Seen,
    /// The user has let its person stay, and that has yet to be signed.
    Answered,
    /// It is kept so that the same evidence does not raise it again.
    Closed,
}

impl SharedQuestions {
    pub(super) fn load(group: GroupId, records: &Records) -> SharedQuestions {
        records.get(&key(group)).unwrap_or_default()
    }

    pub(super) fn is_open_about(&self, person: PersonId) -> bool {
        self.open().any(|it| it.person == person)
    }

    fn note_hold(&mut self, hold: &SignedUpdate, questions: Vec<Question>) {
        let seats = BTreeSet::from_iter(hold.sets_aside());
        let held = questions.into_iter().filter(|it| seats.contains(&(it.person, it.generation)));
        let room = tuning::MOST_SHARED_QUESTIONS.saturating_sub(self.holds.len());
        self.holds.extend(held.take(room).map(|it| (it, hold.id())));
    }

    fn those(&self, states: &'static [State]) -> impl Iterator<Item = Question> {
        self.rows.iter().filter(|it| states.contains(it.1)).map(|it| *it.0)
    }

    fn open(&self) -> impl Iterator<Item = Question> {
        self.those(&[State::Told, State::Seen])
    }
}

impl LedgerStore {
    /// The open questions about members, this node among them.
    pub fn open_questions(&self) -> impl Iterator<Item = Question> {
        self.shared.open().filter(|it| self.seats().stands(it.person))
    }

    /// The other members whom those are about, some of them twice. Nothing is sealed while there are any.
    pub fn asked_about(&self) -> impl Iterator<Item = PersonId> {
        self.open_questions().map(|it| it.person).filter(|&it| Some(it) != self.roots().viewer)
    }

    /// The open questions whose people wait outside for the answer.
    pub fn held_questions(&self) -> impl Iterator<Item = Question> {
        self.shared.open().filter(|it| self.is_held_for(it))
    }

    /// The holds for a question whose people are trusted members again, in the seats that were held.
    pub fn ended_holds(&self) -> impl Iterator<Item = (PersonId, UpdateId)> {
        let holds = self.shared.holds.iter().map(|(question, hold)| (question.person, *hold));
        holds.filter(|it| self.seats().clears(it.0) && !self.shared.is_open_about(it.0))
    }

    /// Whether an update is in the past of these heads, folded away or not.
    pub fn is_in_past_of(&self, records: &Records, update: UpdateId, heads: &[UpdateId]) -> bool {
        let Some(floor) = self.depth_at(records, &[update]) else { return false };
        let (mut next, mut seen) = (heads.to_vec(), BTreeSet::new());
        while let Some(id) = next.pop() {
            if id == update {
                return true;
            } else if self.depth_at(records, &[id]) > Some(floor) && seen.insert(id) {
                let found = self.history.get(records, &self.ledger, id);
                next.extend(found.iter().flat_map(|it| it.predecessors()));
            }
        }
        false
    }

    /// Asks about those whom a merge request removes.
    ///
    /// One former member alone holds up nobody, so another who was trusted here must be its `holder`, as one is of a
    /// settled removal. Nor does a side that has removed everyone here, which is another group.
    pub fn ask_about_other_side(
        &mut self,
        records: &mut Records,
        merge_request: &MergeRequest,
        holder: PersonId,
    ) {
        let OtherSide { authors, removes, .. } = &merge_request.question;
        if !self.was_trusted(holder)
            || *authors == [holder]
            || self.seats().standing().iter().all(|it| removes.contains(it))
        {
            return;
        }
        let removals = merge_request.updates.iter().filter_map(|it| Some((it.ends()?.0, it)));
        let mut last = BTreeMap::from_iter(removals);
        last.retain(|it, _| removes.contains(it) && !merge_request.standing.contains(it));
        let former = authors[0];
        let grounds =
            |it: &SignedUpdate| Grounds::OtherSide { by: it.author, removal: it.id(), former };
        let mut evidence = BTreeMap::from_iter(last.into_iter().map(|it| (it.0, grounds(it.1))));
        // A guest whom that side does not know may be a removed person's second device.
        for (host, guest) in self.seats().invitations() {
            if let Some(&grounds) = evidence.get(&host)
                && merge_request.standing.binary_search(&guest).is_err()
            {
                evidence.entry(guest).or_insert(grounds);
            }
        }
        self.update_shared(records, evidence.into_iter().collect(), &[]);
    }

    /// Asks about the people of these removals, if they have fallen, and follows what is `new` in the ledger. That
    /// someone has removed their own remover is no news.
    pub(super) fn ask_about_fallen(
        &mut self,
        records: &mut Records,
        heard: &[&SignedUpdate],
        new: &[SignedUpdate],
    ) {
        let removals = self.unrecalled.all().chain(self.untold()).chain(heard.iter().copied());
        let fallen = removals.filter_map(|it| Some((self.unrecalled_seat(it)?.0, it.author)));
        let fallen = fallen.filter(|&(it, by)| self.may_remove(by) || !self.is_removed_by(by, it));
        self.update_shared(records, fallen.map(|it| (it.0, Grounds::Fallen(it.1))).collect(), new);
    }

    /// The user lets this person stay, though they may be this `lost` key's guest.
    pub fn let_stay(&mut self, records: &mut Records, person: PersonId, lost: Option<PersonId>) {
        let mut all = self.shared.clone();
        for question in self.shared.open().filter(|it| it.person == person) {
            all.rows.insert(question, State::Answered);
            all.is_muted = true;
        }
        let guest = lost.and_then(|it| self.question(person, Grounds::LostInviter(it)));
        all.rows.extend(guest.map(|it| (it, State::Answered)));
        self.set_shared(records, all);
    }

    /// What tells the group of the questions that a joiner might miss, and then of the user's answers. A question that the
    /// user has answered is put all the same, since that answer may not count for others.
    pub fn untold_questions(&self) -> Option<Action> {
        let answered = Vec::from_iter(self.shared.those(&[State::Answered]).take(MAX_MEMBERS));
        let mut untold = Vec::from_iter(self.open_questions().chain(answered.iter().copied()));
        let told = (!untold.is_empty()).then(|| self.questions_in_sight())?;
        untold.retain(|it| !told.contains(it) && !matches!(it.grounds, Grounds::LostInviter(_)));
        untold.truncate(MAX_MEMBERS);
        match untold.is_empty() {
            true => (!answered.is_empty()).then_some(Action::LetStay(answered)),
            false => Some(Action::Question(untold)),
        }
    }

    /// What `me` is to sign when its turn comes: a hold, or the questions and answers that nobody has.
    ///
    /// Whoever is held misses what is said meanwhile. So the people of open questions are held only once `me`
    /// `has_message` that waits for them. An admin holds for the members who can't, and at once. It goes by its own
    /// evidence, or any member could have anyone put out.
    pub fn due_in_turn(&self, me: PersonId, has_message: bool) -> Option<Action> {
        let (doubted, open) = (self.seats().to_hold(me), Vec::from_iter(self.open_questions()));
        if !doubted.is_empty() {
            return Some(Action::Hold(doubted.to_vec()));
        } else if open.is_empty() {
            return self.untold_questions();
        }
        let seats = BTreeSet::from_iter(open.iter().map(|it| (it.person, it.generation)));
        let seen = self.shared.those(&[State::Seen]).map(|it| (it.person, it.generation));
        let is_due = match self.authority().admins.is_empty() {
            true => has_message,
            false => seats.is_subset(&seen.collect()),
        };
        match is_due && self.may_hold_for(me, &open) {
            true => Some(Action::Hold(seats.into_iter().collect())),
            false => self.untold_questions(),
        }
    }

    /// Brings the table into step with the ledger, which has these `new` updates, and with new `evidence`.
    fn update_shared(
        &mut self,
        records: &mut Records,
        evidence: Vec<(PersonId, Grounds)>,
        new: &[SignedUpdate],
    ) {
        let (mut all, seats) = (self.shared.clone(), self.seats());
        let put = self.questions_put();
        put.keys().for_each(|&it| _ = all.rows.entry(it).or_insert(State::Told));
        all.rows.retain(|question, _| {
            let seat = seats.get(question.person).filter(|it| it.state != SeatState::Removed);
            seat.is_some_and(|it| it.generation == question.generation)
        });
        self.note_holds(records, &mut all, new);
        self.close_answered(records, &mut all, (&put, new));
        self.ask_about_guests(&mut all, new);
        let is_by_member = |it: &SignedUpdate| {
            it.ends().is_some_and(|(person, _)| person != it.author) && seats.clears(it.author)
        };
        all.is_muted &= !new.iter().any(is_by_member);
        let mut asked = BTreeSet::from_iter(all.open().map(|it| it.person));
        let is_member = self.roots().viewer.is_some_and(|me| seats.stands(me));
        let evidence = evidence.into_iter().filter_map(|it| self.question(it.0, it.1));
        for question in evidence.filter(|it| is_member && !self.has_lapsed(records, it)) {
            let by = question.grounds.author();
            let closed = || all.those(&[State::Closed]).filter(|it| it.grounds.author() == by);
            // A removal falls once a user has refused it, which is no news.
            let is_known = matches!(question.grounds, Grounds::Fallen(_))
                && closed().any(|it| it.person == question.person);
            let is_muted = all.is_muted
                && !self.may_remove(by)
                && (!self.was_trusted(by) || closed().next().is_some());
            match all.rows.get(&question) {
                None if is_known || is_muted || !asked.insert(question.person) => {}
                None | Some(State::Told) => _ = all.rows.insert(question, State::Seen),
                Some(_) => {}
            }
        }
        // A member can put any number about one person. One that is open shuts the gate as well as all.
        if all.rows.len() > tuning::MOST_SHARED_QUESTIONS {
            let mut people = BTreeSet::new();
            all.rows.retain(|it, state| *state != State::Closed && people.insert(it.person));
        }
        let is_owed_back = |(question, hold): &&(Question, UpdateId)| {
            all.rows.get(question) == Some(&State::Closed)
                && self.is_only_held(question.person)
                && self.has_missed_answer(*hold, question)
        };
        let answered = all.holds.iter().filter(is_owed_back).map(|it| it.0.person).collect();
        let questions = all.rows.keys().copied().collect();
        self.set_shared(records, all);
        self.follow_held(records, questions, &answered);
    }

    /// Notes the holds in a stretch of the past. Whoever joins during a hold may begin at a summary that hides it.
    pub(super) fn note_past_holds(&mut self, records: &mut Records, stretch: &Ledger) {
        let (mut all, put) = (self.shared.clone(), stretch.questions_put());
        for hold in stretch.updates().filter(|it| !put.is_empty() && !it.sets_aside().is_empty()) {
            let earlier = put.iter().filter(|it| stretch.follows(hold.id(), *it.1));
            all.note_hold(hold, earlier.map(|it| *it.0).collect());
        }
        self.note_holds(records, &mut all, &[]);
        self.set_shared(records, all);
    }

    /// Notes the `new` holds of people in question. Once the other side's removal is taken, its person's guests are like any
    /// others who wait for a tap.
    fn note_holds(&self, records: &Records, all: &mut SharedQuestions, new: &[SignedUpdate]) {
        for hold in new.iter().filter(|it| !it.sets_aside().is_empty()) {
            let unclosed = all.those(&[State::Told, State::Seen, State::Answered]);
            let crossed = all.those(&[State::Closed]).filter(|it| {
                hold.sets_aside().contains(&(it.person, it.generation))
                    && self.has_missed_answer(hold.id(), it)
            });
            all.note_hold(hold, unclosed.chain(crossed).collect());
        }
        all.holds.retain(|(question, _)| {
            let seat =
                self.seats().get(question.person).filter(|it| it.state != SeatState::Removed);
            seat.is_some_and(|it| it.generation == question.generation)
                && matches!(question.grounds, Grounds::OtherSide { removal, .. }
                    if !self.has_all(records, &[removal]))
        });
    }

    /// Whoever is invited by someone in question is in question too, or a removal would leave a second device behind.
    fn ask_about_guests(&self, all: &mut SharedQuestions, new: &[SignedUpdate]) {
        let mut hosts = BTreeMap::from_iter(all.open().map(|it| (it.person, it.grounds)));
        if hosts.is_empty() {
            return;
        }
        let since = self.since_question(|it| hosts.contains_key(&it));
        for join in since.unwrap_or_else(|| new.iter().collect()) {
            let Some(&grounds) = hosts.get(&join.author) else { continue };
            for guest in join.invites().iter().map(|it| it.profile.person) {
                if self.seats().get(guest).is_some_and(|it| it.inviter == join.author)
                    && hosts.insert(guest, grounds).is_none()
                    && let Some(question) = self.question(guest, grounds)
                {
                    all.rows.entry(question).or_insert(State::Told);
                }
            }
        }
    }

    /// Closes those that have lapsed or have an answer. Whoever is asked about no more can then answer in turn.
    fn close_answered(
        &self,
        records: &Records,
        all: &mut SharedQuestions,
        (put, new): (&BTreeMap<Question, UpdateId>, &[SignedUpdate]),
    ) {
        for lapsed in Vec::from_iter(all.open().filter(|it| self.has_lapsed(records, it))) {
            all.rows.insert(lapsed, State::Closed);
        }
        while all.rows.values().any(|it| *it != State::Closed) {
            // To be removed is no answer about someone. To be invited anew is.
            let is_out =
                |it: &&Question| !all.rows.contains_key(it) && !self.seats().stands(it.person);
            let unclosed = || all.those(&[State::Told, State::Seen, State::Answered]);
            let asked_about = unclosed().chain(put.keys().filter(is_out).copied());
            let asked_about = BTreeSet::from_iter(asked_about.map(|it| it.person));
            // To let in someone who was held is an answer too.
            let is_let_in = |it: &Question| {
                self.seats().standing_seat(it.person).is_some_and(|seat| {
                    let is_later = || match put.get(it) {
                        Some(&question) => self.follows(seat.join, question),
                        None => {
                            new.iter().any(|it| !it.invites().is_empty() && it.id() == seat.join)
                        }
                    };
                    self.seats().clears(seat.inviter)
                        && !asked_about.contains(&seat.inviter)
                        && is_later()
                })
            };
            let answered = self.questions_answered(asked_about.clone());
            let closed =
                Vec::from_iter(unclosed().filter(|it| answered.contains(it) || is_let_in(it)));
            if closed.is_empty() {
                break;
            }
            all.rows.extend(closed.into_iter().map(|it| (it, State::Closed)));
            all.is_muted = true;
        }
    }

    /// Whether a question's grounds are gone. Nobody is asked about a lost device's doings.
    fn has_lapsed(&self, records: &Records, question: &Question) -> bool {
        match question.grounds {
            Grounds::OtherSide { by, removal, former } => {
                self.is_thief(by) || self.is_distrusted(former) || self.has_all(records, &[removal])
            }
            Grounds::Fallen(by) => self.is_thief(by),
            Grounds::LostInviter(_) => true,
        }
    }

    fn question(&self, person: PersonId, grounds: Grounds) -> Option<Question> {
        Some(Question {
            person,
            generation: self.seats().standing_seat(person)?.generation,
            grounds,
        })
    }

    /// Whether this person had their last seat by a sound join.
    pub fn was_trusted(&self, person: PersonId) -> bool {
        self.seats()
            .get(person)
            .is_some_and(|it| self.seats().has_sound_seat(person, it.generation))
    }

    fn is_removed_by(&self, person: PersonId, remover: PersonId) -> bool {
        self.seats()
            .unanswered(person)
            .any(|it| self.graph().entries[it.at].update.author == remover)
    }

    /// Whether this is a lost key, or may be the puppet of one. A summary does not say how its leavers had come.
    fn is_thief(&self, person: PersonId) -> bool {
        let mut removals = self.seats().unanswered(person);
        let is_summarised = self.seats().get(person).is_some() && !self.seats().names(person);
        removals.any(|it| self.graph().entries[it.at].update.puppet().is_some())
            || self.is_intruder(person)
            || self.is_revoked(person)
            || !(is_summarised || self.was_trusted(person)) && self.revoked().next().is_some()
    }

    fn set_shared(&mut self, records: &mut Records, all: SharedQuestions) {
        if self.shared != all {
            records.put(&key(self.group), &all);
            self.shared = all;
        }
    }
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Aside, group).and("shared questions")
}
