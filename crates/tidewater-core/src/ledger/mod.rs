//! The ledger: who should be in the group.
//!
//! What people asked for is kept apart from the commits that carry it out, so a lost commit loses
//! nothing. A ledger is a set of [updates](update), closed under their predecessors, each by
//! someone who has a seat in that update's own past. The [seats] follow from that set alone. The
//! one thing that depends on the order of arrival is whose word a node takes: see [`Ledger::take`].
//!
//! A ledger travels in [`pages`], and `book` keeps it on disk. All else here is pure rules.

pub(crate) mod book;
pub mod deeds;
mod graph;
pub mod official;
pub mod pages;
pub mod seats;
pub mod settings;
#[cfg(test)]
mod tests;
mod trust;
pub mod update;

use std::{cell::LazyCell, collections::BTreeMap};

use graph::{Entry, Graph};
use official::Official;
use seats::{Outcome, Seats};
use serde::{Deserialize, Serialize};
use settings::Settings;
use update::{Action, Reinstatement, SignedUpdate, Update};

use crate::{
    codec,
    ids::{GroupId, PersonId, UpdateId},
    tuning,
};

/// Names a ledger. Two that shared one would never be compared, so it is as long as an update's ID.
pub type LedgerDigest = [u8; 20];

/// Updates that a peer passes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Well formed, and each after its predecessors.
    pub updates: Vec<SignedUpdate>,
    /// The latest updates of the ledger that they come from, or none if more of it is to follow.
    pub heads: Vec<UpdateId>,
    /// The join that the peer speaks under, if it believes that it has a seat.
    pub seat: Option<UpdateId>,
}

impl Offer {
    /// The digest of the ledger that it comes from.
    pub fn digest(&self) -> LedgerDigest {
        digest(&self.heads)
    }
}

fn digest(heads: &[UpdateId]) -> LedgerDigest {
    codec::hash("ledger", heads)
}

/// One node's ledger of one group.
#[derive(Clone, Debug)]
pub struct Ledger {
    group: GroupId,
    graph: Graph,
    seats: Seats,
    official: Official,
    /// The depth and ID of the update that gives the group its name, and that name.
    name: (u32, Option<UpdateId>, String),
    settings: Settings,
    /// For each seat whose fallen removal has been recalled, where the first such update is.
    recalled: BTreeMap<(PersonId, u32), usize>,
    /// How many of those removals each person made.
    recalled_by: BTreeMap<PersonId, usize>,
    weight: u64,
    digest: LedgerDigest,
    hides_seats: bool,
}

impl Ledger {
    /// A ledger of these updates, whoever may have passed them on.
    pub fn of<'a>(group: GroupId, updates: impl IntoIterator<Item = &'a SignedUpdate>) -> Ledger {
        let (graph, seats, name, recalled, recalled_by, weight, digest) = Default::default();
        let mut ledger = Ledger {
            group,
            graph,
            seats,
            official: Official::default(),
            name,
            settings: Settings::default(),
            recalled,
            recalled_by,
            weight,
            digest,
            hides_seats: false,
        };
        ledger.insert_all(updates);
        ledger
    }

    /// The update by which `author` would ask for `action` now, if they have a seat.
    pub fn draft(&self, author: PersonId, action: Action) -> Option<Update> {
        let under = Some(self.seats.standing_seat(author)?.join);
        Some(Update { author, under, after: self.heads(), action })
    }

    /// The update by which someone whom a join has named would take back a seat.
    pub fn draft_reinstatement(&self, grounds: Reinstatement) -> Option<Update> {
        let (author, generation) = (grounds.invite.profile.person, grounds.invite.generation);
        // It has to follow the end of the last seat, which a thief may have buried under many heads.
        let ended = generation.checked_sub(1).and_then(|last| self.removals(author, last).next());
        let mut after = self.graph.latest_heads(tuning::MOST_HEADS - 1);
        after.extend(ended.map(|removal| removal.id()));
        let under = Some(self.seats.get(author)?.join);
        Some(Update { author, under, after, action: Action::Reinstate(Box::new(grounds)) })
    }

    /// Adds those of these updates that count, without asking who vouches for them.
    pub fn insert_all<'a>(&mut self, updates: impl IntoIterator<Item = &'a SignedUpdate>) -> bool {
        self.extend(updates.into_iter().map(|update| (update.id(), update)), u64::MAX)
    }

    /// Its group.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// Who has a seat.
    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    /// Everyone who stands in the past of these heads, in order of ID, if it holds them all.
    pub fn standing_at(&self, heads: &[UpdateId]) -> Option<Vec<PersonId>> {
        self.holds_all(heads).then_some(())?;
        if self.graph.past_of(heads).rest().next().is_none() {
            return Some(self.seats.standing().to_vec());
        }
        Some(self.seats.standing_in(&self.graph.past_of(heads), &self.graph.meter))
    }

    /// Equal for two ledgers exactly when they hold the same updates.
    pub fn digest(&self) -> LedgerDigest {
        self.digest
    }

    /// The updates that no other comes after, or the latest if there are [too many](Self::is_frayed).
    pub fn heads(&self) -> Vec<UpdateId> {
        self.graph.latest_heads(tuning::MOST_HEADS)
    }

    /// Whether it has more heads than one update can name. [`Action::Merge`] makes them fewer.
    pub fn is_frayed(&self) -> bool {
        self.graph.heads().len() > tuning::MOST_HEADS
    }

    /// Whether it is so frayed that other people stand in the past of its [heads](Self::heads).
    fn hides_seats(&self) -> bool {
        self.hides_seats
    }

    /// Whether it holds this update.
    pub fn holds(&self, id: UpdateId) -> bool {
        self.graph.position(id).is_some()
    }

    /// Whether it holds all of these.
    pub fn holds_all(&self, ids: &[UpdateId]) -> bool {
        ids.iter().all(|&id| self.holds(id))
    }

    /// Whether someone other than its `author` has made an update after taking this one.
    pub fn is_seen_by_another(&self, id: UpdateId, author: PersonId) -> bool {
        let at = self.graph.position(id);
        at.is_some_and(|at| self.graph.future(at).any(|entry| entry.update.author != author))
    }

    /// Every update, each after its predecessors.
    pub fn updates(&self) -> impl Iterator<Item = &SignedUpdate> {
        self.graph.entries.iter().map(|entry| &entry.update)
    }

    /// The removals that ended a seat.
    pub fn removals(
        &self,
        person: PersonId,
        generation: u32,
    ) -> impl Iterator<Item = &SignedUpdate> {
        self.seats.removals_of(person, generation).map(|at| &self.graph.entries[at].update)
    }

    /// What would tell the group that this removal has fallen, if it has and the group should know.
    ///
    /// A removed member can sign any number, so each seat and each author get only so much notice.
    pub fn recall_of(&self, removal: &Update) -> Option<Action> {
        let Action::Remove { person, generation, .. } = removal.action else { return None };
        let by = removal.author;
        let is_news = self.seats.standing_seat(person)?.generation == generation
            && person != by
            && !self.seats.stands_under(by, removal.under)
            && !self.recalled.contains_key(&(person, generation))
            && self.recalled_by.get(&by).is_none_or(|&count| count < tuning::MOST_RECALLS);
        is_news.then_some(Action::Recall { person, generation, by })
    }

    /// The group's name: of concurrent ones, the same at every node.
    pub fn name(&self) -> &str {
        &self.name.2
    }

    /// What the group has chosen for itself.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The updates that do not lead up to any of these.
    pub fn beyond(&self, ids: &[UpdateId]) -> impl Iterator<Item = &SignedUpdate> {
        self.graph.past_of(ids).rest().map(|at| &self.graph.entries[at].update)
    }

    /// What an update weighs here: its bytes, and the work that it took to check.
    pub fn weight_of(&self, id: UpdateId) -> u64 {
        self.graph.position(id).map_or(0, |at| self.graph.entries[at].weight)
    }

    /// Whether it holds this entry and, if that is a join, its author had the right to it.
    fn counts(&self, entry: &Entry) -> bool {
        let is_void = |guest| self.seats.outcome(guest, entry.id) == Outcome::Void;
        let first_guest = entry.update.invites().first().map(|invite| invite.profile.person);
        self.holds(entry.id) && !first_guest.is_some_and(is_void)
    }

    fn len(&self) -> usize {
        self.graph.entries.len()
    }

    /// Each update with its ID, in order.
    fn listed(&self) -> impl Iterator<Item = (UpdateId, &SignedUpdate)> {
        self.graph.entries.iter().map(|entry| (entry.id, &entry.update))
    }

    /// A ledger of the entries at some positions, without those that follow any other.
    fn part(&self, is_kept: impl Fn(usize) -> bool) -> Ledger {
        let mut part = Ledger::of(self.group, []);
        part.graph.meter = self.graph.meter.clone();
        let kept = self.listed().enumerate().filter(|&(at, _)| is_kept(at));
        part.extend(kept.map(|(_, listed)| listed), u64::MAX);
        self.graph.meter.add(part.weight as usize * tuning::STEPS_TO_REBUILD);
        part
    }

    /// Inserts updates until the meter reads `limit`, and says whether any was new.
    fn extend<'a>(
        &mut self,
        updates: impl IntoIterator<Item = (UpdateId, &'a SignedUpdate)>,
        limit: u64,
    ) -> bool {
        let before = self.len();
        for (id, update) in updates {
            if self.graph.meter.read() < limit && !self.holds(id) {
                self.insert(id, update);
            }
        }
        if self.len() > before {
            self.seats.settle();
            self.digest = digest(&self.graph.heads().collect::<Vec<_>>());
            self.graph.meter.add(16 * self.graph.heads().len());
            self.hides_seats = self.is_frayed()
                && self.standing_at(&self.heads()).as_deref() != Some(self.seats.standing());
        }
        self.len() > before
    }

    /// Inserts an update if it counts, which depends on nothing but its own past.
    fn insert(&mut self, id: UpdateId, update: &SignedUpdate) -> Option<()> {
        let Ledger { group, graph, seats, official, .. } = self;
        let (parents, meter) = (graph.parents(update)?, &graph.meter);
        let (at, depth, began) = (graph.entries.len(), graph.depth_after(&parents), meter.read());
        let past = LazyCell::new(|| graph.past(&parents));
        // A seat that is live now was live in every past, so few updates need theirs looked at.
        let had_seat = seats.grant_of(update).is_some_and(|grant| {
            seats.is_live(grant) || seats.live_given(|_, at| past.has(at), meter)[grant]
        });
        let has_right = match &update.action {
            Action::Found { .. } => update.under.is_none() && id.0 == group.0,
            Action::Reinstate(_) => seats.grant_of(update).is_some() && official.backs(update),
            Action::Replace { notice, .. } => {
                let is_out = seats.removals_of(notice.lost, 0).any(|at| past.has(at));
                had_seat && is_out && official.backs(update)
            }
            _ => had_seat,
        };
        has_right.then_some(())?;
        let skips = |person, generation: u32| {
            generation.checked_sub(1).is_some_and(|earlier| {
                !seats.removals_of(person, earlier).inspect(|_| meter.add(1)).any(|at| past.has(at))
            })
        };
        match update.action {
            _ if !update.invites().is_empty() => {
                let invites = update.invites().iter();
                let invites = invites.map(|it| (it, skips(it.profile.person, it.generation)));
                seats.on_join((at, depth, id), update, invites.collect::<Vec<_>>().into_iter());
            }
            Action::Remove { person, generation, .. } => {
                (!skips(person, generation)).then_some(())?;
                let unseen = seats.has_invited(person, generation).then(|| graph.past(&parents));
                let unseen = unseen.into_iter().flat_map(|past| past.rest());
                seats.on_removal(at, (person, generation), unseen, meter);
            }
            Action::Recall { person, generation, by } => {
                self.recalled.entry((person, generation)).or_insert(at);
                *self.recalled_by.entry(by).or_default() += 1;
            }
            Action::Set(ref setting) => self.settings.on_set((depth, id), setting),
            _ => {}
        }
        if let Action::Found { name, .. } | Action::Rename(name) = &update.action
            && (depth, Some(id)) > (self.name.0, self.name.1)
        {
            self.name = (depth, Some(id), name.clone());
        }
        official.on_update(id, update);
        let steps = meter.read() - began;
        graph.push(id, update, &parents, steps);
        self.weight += graph.entries[at].weight;
        Some(())
    }
}
