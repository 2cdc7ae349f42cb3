//! For how long messages are kept, where someone chose that without knowing that they had lost the right.
//!
//! Such a choice counts in its own past, and a member who took it in a split passes it on. But what is erased can't be
//! put right afterwards, as a name can. So it is *overruled*: it shortens nothing. So is a choice by someone
//! whose right came only with a [`Gift`].
//!
//! A [summary](super::summary) has only the latest choice, and means what it has always meant. So a checkpoint settles
//! the matter, and no member signs one before the time that holds has been [chosen again](Ledger::restated_keep).

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use super::{
    Ledger,
    graph::{Meter, Past},
    seats::Outcome,
    settings::Setting,
    update::{Action, Update},
};
use crate::ids::PersonId;

/// Those from whom an update takes the right to choose.
#[derive(Clone, Debug)]
pub(super) enum Ousted {
    /// They are removed or held, and their guests may fall with them.
    Unseated(Vec<PersonId>),
    /// They are admins no more.
    Unmade(Vec<PersonId>),
    /// The group was open, and these are its admins.
    AllBut(Vec<PersonId>),
}

impl Ousted {
    /// By a removal or a hold. What a lost device has chosen is [judged by its date](super::theft_analysis).
    pub fn by(update: &Update) -> Option<Ousted> {
        let people = match &update.action {
            &Action::Remove { person, loss: None, .. } if person != update.author => vec![person],
            Action::Hold(seats) => seats.iter().map(|it| it.0).collect(),
            _ => return None,
        };
        Some(Ousted::Unseated(people))
    }

    fn people(&self) -> &[PersonId] {
        let (Ousted::Unseated(people) | Ousted::Unmade(people) | Ousted::AllBut(people)) = self;
        people
    }

    fn includes(&self, person: PersonId) -> bool {
        self.people().contains(&person) != matches!(self, Ousted::AllBut(_))
    }
}

/// An update that changes who may choose, and that lies beside its own author's ousting.
struct Gift {
    at: usize,
    /// Where those oustings are.
    oustings: Vec<usize>,
    /// The admins before it, of whom there were some. Anyone else's right may rest on it, at any remove.
    admins: Vec<PersonId>,
}

/// Those of the updates in memory, each list in order of position.
#[derive(Clone, Debug, Default)]
pub(super) struct Keeps {
    choices: Vec<Choice>,
    oustings: Vec<(usize, Ousted)>,
}

#[derive(Clone, Debug)]
struct Choice {
    at: usize,
    author: PersonId,
    keep_s: Option<u32>,
    /// Whether an update beside it ousts its author.
    is_ousted: bool,
    /// Whether one unseats anyone.
    is_crossed: bool,
    /// Whether one ousts anyone.
    is_contested: bool,
}

impl Choice {
    fn lies_beside(&mut self, ousted: &Ousted, meter: &Meter) {
        meter.add(ousted.people().len());
        self.is_contested |= !ousted.people().is_empty();
        self.is_ousted |= ousted.includes(self.author);
        self.is_crossed |= matches!(ousted, Ousted::Unseated(_));
    }
}

impl Keeps {
    /// A choice at this position, with its past.
    pub fn on_choice(
        &mut self,
        (at, author): (usize, PersonId),
        keep_s: Option<u32>,
        past: &Past,
        meter: &Meter,
    ) {
        let mut choice =
            Choice { at, author, keep_s, is_ousted: false, is_crossed: false, is_contested: false };
        let recent = self.oustings.iter().rev().take_while(|it| it.0 >= past.floor());
        let unseen = recent.inspect(|_| meter.add(1)).filter(|it| !past.has(it.0));
        unseen.for_each(|it| choice.lies_beside(&it.1, meter));
        self.choices.push(choice);
    }

    /// An update at this position that takes the right from someone.
    pub fn on_ousting<'a>(
        &mut self,
        (at, ousted): (usize, Ousted),
        past: impl Fn() -> &'a Past,
        meter: &Meter,
    ) {
        let recent = self.choices.iter_mut().rev().take_while(|it| it.at >= past().floor());
        let unseen = recent.inspect(|_| meter.add(1)).filter(|it| !past().has(it.at));
        unseen.for_each(|it| it.lies_beside(&ousted, meter));
        self.oustings.push((at, ousted));
    }
}

impl Ledger {
    /// For how many seconds messages are kept, if not for good.
    pub fn keep_s(&self) -> Option<u32> {
        self.keep_s
    }

    /// The choice of that time, if the latest says otherwise. It has to come before the next summary.
    pub fn restated_keep(&self) -> Option<Action> {
        (self.keep_s != self.settings.keep_s()).then_some(Action::Set(Setting::Keep(self.keep_s)))
    }

    /// The longer of the latest time, and the latest that is not overruled.
    pub(super) fn find_keep_s(&self) -> Option<u32> {
        let (latest_s, entries) = (self.settings.keep_s()?, &self.graph.entries);
        let gifts = LazyCell::new(|| self.gifts());
        let is_overruled = |it: &Choice| {
            it.at > self.graph.last_checkpoint()
                && (it.is_ousted
                    || it.is_crossed && self.has_fallen(&entries[it.at].update)
                    || it.is_contested && self.rests_on(it, &gifts))
        };
        self.graph.meter.add(self.keeps.choices.len());
        let mut choices = Vec::from_iter(&self.keeps.choices);
        choices.sort_by_key(|it| (entries[it.at].depth, entries[it.at].id));
        let rightful_s = match choices.into_iter().rfind(|it| !is_overruled(it)) {
            Some(choice) => choice.keep_s,
            None => self.base.as_ref()?.settings.keep_s(),
        };
        Some(rightful_s?.max(latest_s))
    }

    /// Whether the invite that it was made under is overturned.
    fn has_fallen(&self, update: &Update) -> bool {
        update.under.is_some_and(|join| self.seats.outcome(update.author, join) == Outcome::Void)
    }

    /// Whether a choice follows a gift before which its author had no right, and has not seen the giver's ousting.
    /// One that has is made by the list that the whole group then goes by.
    fn rests_on(&self, choice: &Choice, gifts: &[Gift]) -> bool {
        let past = LazyCell::new(|| self.graph.past(&[choice.at]));
        gifts.iter().any(|gift| {
            self.graph.meter.add(gift.admins.len() + gift.oustings.len());
            !gift.admins.contains(&choice.author)
                && past.has(gift.at)
                && gift.oustings.iter().any(|&at| !past.has(at))
        })
    }

    /// Those since the last checkpoint.
    fn gifts(&self) -> Vec<Gift> {
        let (graph, since) = (&self.graph, self.graph.last_checkpoint());
        let recent =
            &self.keeps.oustings[self.keeps.oustings.partition_point(|it| it.0 <= since)..];
        let oustings_of = |update: &Update| {
            let has_fallen = self.has_fallen(update);
            let ousts = |it: &Ousted| {
                it.includes(update.author) || has_fallen && matches!(it, Ousted::Unseated(_))
            };
            Vec::from_iter(recent.iter().filter(|it| ousts(&it.1)).map(|it| it.0))
        };
        let mut by_seat = BTreeMap::new();
        let gift = |at: usize| {
            let (id, update) = (graph.entries[at].id, &graph.entries[at].update);
            // Nothing lies beside a cut.
            (graph.cut_at(at).id != id).then_some(())?;
            // A group is open once no admin has a seat.
            let unseated = match update.action {
                Action::Set(Setting::Admins(_) | Setting::Succession(_)) => None,
                _ => Some(Ousted::by(update)?),
            };
            let all =
                by_seat.entry((update.author, update.under)).or_insert_with(|| oustings_of(update));
            all.first()?;
            graph.meter.add(16 * (self.len() - since));
            let past = graph.past(&graph.parents(update)?);
            let later = BTreeSet::from_iter(graph.future(at).map(|it| it.id));
            let is_beside =
                |&it: &usize| it != at && !past.has(it) && !later.contains(&graph.entries[it].id);
            let oustings = Vec::from_iter(all.iter().copied().filter(is_beside));
            oustings.first()?;
            let admins = self.admins_in(&past);
            let matters = |&admin: &PersonId| unseated.as_ref().is_none_or(|it| it.includes(admin));
            admins.iter().any(matters).then_some(Gift { at, oustings, admins })
        };
        (since + 1..self.len()).filter_map(gift).collect()
    }
}
