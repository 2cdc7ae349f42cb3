//! Ties: hellos that go where the ring does not.
//!
//! The ring joins those who hear each other. A member who hears two camps has no reason to think
//! that they don't, and may be their only way. It learns of that when it is *entrusted* with
//! members whom another is [missing](super::missing). If it reaches one, it is tied to both: each
//! of them then tells the other of all news, so everything can be fetched across.

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;

use super::rounds::Rounds;
use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    ledger::book::Book,
    link::Reach,
    spread::routes::Routes,
    time::{Instant, earliest},
    tuning,
    wire::{Reached, Short, Talk},
};

/// Finding out whether a member answers.
struct Trial {
    /// Who wants to know, and whether they have entrusted this node or only called.
    askers: BTreeMap<PersonId, bool>,
    since: Instant,
    tries: u32,
    due_at: Instant,
}

/// One group's ties.
#[derive(Default)]
pub struct Ties {
    group: GroupId,
    /// When each runs out.
    until: BTreeMap<PersonId, Instant>,
    trials: BTreeMap<PersonId, Trial>,
    /// Those who did not answer here either, and until when they are passed on to the ties.
    unfound: BTreeMap<PersonId, Instant>,
    /// When the ties were last told the news.
    told_at: Instant,
    due_at: Option<Instant>,
}

impl Ties {
    pub fn new(group: GroupId) -> Ties {
        Ties { group, ..Ties::default() }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    pub fn holds(&self, person: PersonId) -> bool {
        self.until.contains_key(&person)
    }

    pub fn is_empty(&self) -> bool {
        self.until.is_empty()
    }

    pub fn is_trying(&self) -> bool {
        !self.trials.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = PersonId> {
        self.until.keys().copied()
    }

    /// Those whom others miss, and who may lie beyond one of the ties.
    pub fn unfound(&self) -> impl Iterator<Item = PersonId> {
        self.unfound.keys().copied()
    }

    /// A member has tied itself to this node.
    pub fn on_tie(&mut self, now: Instant, peer: PersonId) {
        self.until.insert(peer, now + tuning::TIE_LIFE);
    }

    /// A member has asked everyone who reaches these.
    pub fn on_call(&mut self, cx: &mut Context, seeker: PersonId, names: &[PersonId]) {
        for &person in names {
            if cx.links.has_sites() && !cx.links.is_near(person) {
                continue;
            }
            let due_at = cx.now + cx.up_to(cx.trips(1));
            self.try_for(cx, (seeker, false), person, due_at);
        }
    }

    /// A member can't reach these, and asks this node to stand between.
    pub fn on_entrusted(
        &mut self,
        cx: &mut Context,
        (book, routes): (&Book, &Routes),
        asker: PersonId,
        names: &[Short],
    ) {
        let (mut reached, names) = (Vec::new(), names.iter().take(crate::api::MAX_MEMBERS));
        let mut untried = Vec::new();
        for person in names.filter_map(|&short| book.complete(short)) {
            let has_answered =
                cx.links.answered_at(person).is_some_and(|at| cx.now - at < tuning::FRESH_NEWS);
            match cx.links.reach(person) {
                Reach::Near | Reach::Far if has_answered && self.holds(person) => {
                    self.tie(cx, person);
                    reached.push(Reached::directly(person));
                }
                Reach::Lost => match routes.offer(cx, person, asker) {
                    Some(route) => reached.push(route),
                    None => _ = self.unfound.insert(person, cx.now + tuning::FRESH_NEWS),
                },
                _ => untried.push(person),
            }
        }
        // Any few of a crowd lead to the rest. After a heal all would answer, and be tied for nothing.
        let room = tuning::MOST_TRIALS.saturating_sub(self.trials.len());
        for person in untried.into_iter().sample(&mut cx.rng, room) {
            self.try_for(cx, (asker, true), person, cx.now);
        }
        self.answer(cx, (asker, true), reached);
    }

    /// Goes on with the trials, and returns those to say hello to: whoever has just been found, and
    /// the ties if there has been news since they were last told.
    pub fn poll(&mut self, cx: &mut Context, rounds: &Rounds) -> Vec<PersonId> {
        let now = cx.now;
        self.until.retain(|_, until| now < *until);
        self.unfound.retain(|_, until| now < *until);
        let mut greeted = self.conclude_trials(cx);
        let pace = tuning::TELL_TIES_PER_MEMBER * self.until.len() as u32;
        let pace = pace.max(cx.trips(tuning::TRIAL_TRIPS));
        // A message has probably come by the push, and no promise hurries it.
        let is_urgent = self.told_at < rounds.changed_at();
        let pace = if is_urgent { pace } else { pace * tuning::MESSAGES_TOLD_LATER };
        let is_owed = !self.until.is_empty() && self.told_at < rounds.news_at();
        let tell_at = is_owed.then_some(self.told_at + pace);
        if tell_at.is_some_and(|at| at <= now) {
            self.told_at = now;
            self.all().for_each(|person| cx.links.miss(now, person));
            greeted.extend(self.all());
        }
        let trials = self.trials.values().map(|trial| trial.due_at).min();
        self.due_at = earliest([trials, tell_at.filter(|&at| now < at)]);
        greeted
    }

    fn try_for(&mut self, cx: &Context, asker: (PersonId, bool), person: PersonId, at: Instant) {
        if ![person, asker.0].contains(&cx.me) && person != asker.0 {
            let new = Trial { askers: BTreeMap::new(), since: cx.now, tries: 0, due_at: at };
            *self.trials.entry(person).or_insert(new).askers.entry(asker.0).or_default() |= asker.1;
        }
    }

    /// Returns those who have answered.
    fn conclude_trials(&mut self, cx: &mut Context) -> Vec<PersonId> {
        let (mut found, mut answers) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        self.trials.retain(|&person, trial| {
            if cx.links.answered_at(person) > Some(trial.since) {
                let askers = std::mem::take(&mut trial.askers).into_iter();
                askers.for_each(|asker| answers.entry(asker).or_default().push(person));
                found.push(person);
                return false;
            }
            if trial.due_at <= cx.now && trial.tries < tuning::TRIAL_TRIES {
                cx.locate(person);
                cx.links.glance(cx.now, person);
                trial.tries += 1;
                trial.due_at = cx.now + cx.trips(tuning::TRIAL_TRIPS);
            } else if trial.due_at <= cx.now {
                self.unfound.insert(person, cx.now + tuning::FRESH_NEWS);
            }
            cx.now < trial.due_at
        });
        for (asker @ (_, is_entrusted), people) in answers {
            people.iter().filter(|_| is_entrusted).for_each(|&person| self.tie(cx, person));
            self.answer(cx, asker, people.into_iter().map(Reached::directly).collect());
        }
        found
    }

    /// A call ties nobody: all may answer one, if those whom it names have merely come back.
    fn answer(
        &mut self,
        cx: &mut Context,
        (asker, is_entrusted): (PersonId, bool),
        of: Vec<Reached>,
    ) {
        if !of.is_empty() {
            cx.talk(self.group, asker, Talk::Reaches(of));
            is_entrusted.then(|| self.tie(cx, asker));
        }
    }

    /// Ties this node to a peer, or renews the tie.
    pub fn tie(&mut self, cx: &mut Context, peer: PersonId) {
        if self.until.get(&peer).is_none_or(|&until| until - cx.now < tuning::TIE_LIFE / 2) {
            self.on_tie(cx.now, peer);
            cx.talk(self.group, peer, Talk::Tie);
        }
    }
}
