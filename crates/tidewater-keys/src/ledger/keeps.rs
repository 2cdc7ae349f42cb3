//! For how long messages are kept, where someone chose that without knowing that they had lost the right.
//!
//! Such a choice counts in its own past, and a member who took it in a split passes it on. But what is erased can't be
//! put right afterwards, as a name can. So it is *overruled*: it shortens nothing.
//!
//! A [summary](super::summary) has only the latest choice, and means what it has always meant. So a checkpoint settles
//! the matter, and no member signs one before the time that holds has been [chosen again](Ledger::restated_keep).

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
}

impl Choice {
    fn lies_beside(&mut self, ousted: &Ousted, meter: &Meter) {
        let (Ousted::Unseated(people) | Ousted::Unmade(people) | Ousted::AllBut(people)) = ousted;
        meter.add(people.len());
        self.is_ousted |= people.contains(&self.author) != matches!(ousted, Ousted::AllBut(_));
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
        let mut choice = Choice { at, author, keep_s, is_ousted: false, is_crossed: false };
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
        let is_overruled = |it: &Choice| {
            let join = entries[it.at].update.under;
            let has_fallen = |join| self.seats.outcome(it.author, join) == Outcome::Void;
            it.at > self.graph.last_checkpoint()
                && (it.is_ousted || it.is_crossed && join.is_some_and(has_fallen))
        };
        self.graph.meter.add(self.keeps.choices.len());
        let rightful = self.keeps.choices.iter().filter(|it| !is_overruled(it));
        let rightful_s = match rightful.max_by_key(|it| (entries[it.at].depth, entries[it.at].id)) {
            Some(choice) => choice.keep_s,
            None => self.base.as_ref()?.settings.keep_s(),
        };
        Some(rightful_s?.max(latest_s))
    }
}
