//! A ledger's updates since some time before a loss, as far as a thief's may have to be undone.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Ledger,
    questions::Question,
    seats::Outcome,
    settings::{Setting, Settings},
    summary::Summary,
    update::{Action, Cause, Loss, SignedUpdate, Terms},
};
use crate::ids::{PersonId, UpdateId};

/// What an update did.
pub(super) enum Kind {
    /// Each guest, and whether that join has fallen: it is overturned or held, and nobody has removed them.
    Invited(Vec<(PersonId, bool)>),
    Removed(PersonId, Option<Box<Loss>>),
    Held(Vec<PersonId>),
    /// Its author took back a seat on this officer's warrant, which concerns that lost key.
    Reinstated(PersonId, PersonId),
    /// A name, a time to keep, admins or a brief, with its [`topic`].
    Chose(usize, Box<Action>),
    Nothing,
}

pub(super) struct Deed {
    pub id: UpdateId,
    pub by: PersonId,
    pub kind: Kind,
    /// The places of those that it follows.
    pub parents: Vec<usize>,
    /// Whether this node has dropped it. It is then in no date, and no record.
    pub is_dropped: bool,
}

/// The topic of a name.
pub(super) const NAME: usize = 0;
/// That of a choice of admins.
pub(super) const ADMINS: usize = 2;
/// That of a brief.
pub(super) const BRIEF: usize = 3;
/// How many there are.
pub(super) const TOPICS: usize = 4;

/// Choices of one topic replace each other.
fn topic(action: &Action) -> Option<usize> {
    match action {
        Action::Rename(_) => Some(NAME),
        Action::Set(Setting::Keep(_)) => Some(1),
        Action::Set(Setting::Admins(_)) => Some(ADMINS),
        Action::Set(Setting::Brief(_)) => Some(BRIEF),
        _ => None,
    }
}

/// What had been chosen at a summary, or else at the founding, when the group had this name.
fn choices_at(start: Option<&Summary>, name: String) -> [Action; TOPICS] {
    let settings = start.map(|it| it.settings.clone()).unwrap_or_default();
    [
        Action::Rename(name),
        Action::Set(Setting::Keep(settings.keep_s())),
        Action::Set(Setting::Admins(settings.admins().unwrap_or_default().to_vec())),
        settings.brief().map_or(Action::Merge, |it| Action::Set(Setting::Brief(it.to_vec()))),
    ]
}

/// By depth and ID: each update's author and deed, and its predecessors unless it has been dropped.
type Ranked = BTreeMap<(u32, UpdateId), (PersonId, Kind, Option<Vec<UpdateId>>)>;

/// The deeds in that order, and the place of each.
fn placed(ranked: Ranked) -> (Vec<Deed>, BTreeMap<UpdateId, usize>) {
    let (mut deeds, mut places) = (Vec::new(), BTreeMap::new());
    for ((_, id), (by, kind, after)) in ranked {
        let parents = after.iter().flatten().filter_map(|it| places.get(it).copied()).collect();
        places.insert(id, deeds.len());
        deeds.push(Deed { id, by, kind, parents, is_dropped: after.is_none() });
    }
    (deeds, places)
}

/// Deeds in an order that is the same at every member, whenever and however it took them.
pub struct Story {
    pub(super) deeds: Vec<Deed>,
    /// What had been chosen before them, by topic. A merge stands for a brief that the ledger did not name.
    pub(super) choices: [Action; TOPICS],
    /// The ledger's present ones, which say what seat continues which.
    pub(super) settings: Settings,
    /// The last join that it has from a summary.
    pub(super) summarised: Option<UpdateId>,
    /// The keys whose loss had been recorded before that summary.
    pub(super) recorded: Vec<PersonId>,
    /// Those whom anyone has removed for cause.
    pub(super) distrusted: BTreeSet<PersonId>,
    /// The terms of each removal.
    pub(super) removals: BTreeMap<UpdateId, Terms>,
    /// The questions that users have answered, each with who has.
    pub(super) answers: Vec<(PersonId, Question)>,
    places: BTreeMap<UpdateId, usize>,
}

impl Story {
    /// That of some of a ledger's `updates`, each with its depth. They go on from a summary, or else begin
    /// with the founding.
    ///
    /// A thief can have a node that is out drop updates. So the joins and removals that it has `taken` count even
    /// once it has `dropped` them.
    pub fn of(
        ledger: &Ledger,
        start: Option<&Summary>,
        updates: impl Iterator<Item = (u32, SignedUpdate)>,
        taken: impl Iterator<Item = (u32, UpdateId)>,
        dropped: impl Fn(UpdateId) -> Option<SignedUpdate>,
    ) -> Story {
        let guest = |join, person, generation| {
            let is_void = ledger.seats.outcome(person, join) == Outcome::Void;
            (person, is_void && !ledger.seats.has_ended(person, generation))
        };
        let (mut ranked, mut last) = (BTreeMap::new(), None);
        // A summary has only the order of its joins, so each is taken to follow the one before.
        for join in start.iter().flat_map(|it| it.seats.chunk_by(|a, b| a.0.join == b.0.join)) {
            let guests = join.iter().map(|(it, who)| guest(it.join, who.person, it.generation));
            let (first, kind) = (join[0].0, Kind::Invited(guests.collect()));
            let after = Vec::from_iter(last.replace(first.join));
            ranked.insert((first.depth, first.join), (first.inviter, kind, Some(after)));
        }
        let kind = |id, update: &SignedUpdate| {
            let guests =
                update.invites().iter().map(|it| guest(id, it.profile.person, it.generation));
            match &update.action {
                Action::Reinstate(it) => Kind::Reinstated(it.warrant.signer, it.warrant.lost),
                Action::Remove { person, loss, .. } => Kind::Removed(*person, loss.clone()),
                Action::Hold(seats) => Kind::Held(seats.iter().map(|it| it.0).collect()),
                _ if guests.len() > 0 => Kind::Invited(guests.collect()),
                action => {
                    topic(action).map_or(Kind::Nothing, |it| Kind::Chose(it, action.clone().into()))
                }
            }
        };
        let (mut name, first) = start.map(|it| (it.name.clone(), it.depth)).unwrap_or_default();
        let (mut distrusted, mut removals, mut answers) =
            (BTreeSet::new(), BTreeMap::new(), vec![]);
        for (depth, update) in updates {
            answers.extend(update.lets_stay().iter().map(|&it| (update.author, it)));
            let for_cause = update.ends().filter(|_| update.cause() != Some(Cause::Ordinary));
            distrusted.extend(for_cause.map(|it| it.0));
            if let Action::Found { name: given, .. } = &update.action {
                name.clone_from(given);
            }
            let (id, after) =
                (update.id(), update.predecessors().chain(last.filter(|_| depth == first)));
            if let Action::Remove { terms, .. } = &update.action {
                removals.insert(id, terms.clone());
            }
            ranked.insert((depth, id), (update.author, kind(id, &update), Some(after.collect())));
        }
        for rank @ (_, id) in taken {
            if !ranked.contains_key(&rank)
                && let Some(update) = dropped(id)
            {
                let kind = match kind(id, &update) {
                    Kind::Invited(guests) => {
                        Kind::Invited(guests.iter().map(|it| (it.0, false)).collect())
                    }
                    Kind::Chose(..) => Kind::Nothing,
                    kind => kind,
                };
                ranked.insert(rank, (update.author, kind, None));
            }
        }
        let (deeds, places) = placed(ranked);
        let recorded = start.iter().flat_map(|it| it.official.revoked.keys()).copied().collect();
        Story {
            deeds,
            choices: choices_at(start, name),
            settings: ledger.settings.clone(),
            summarised: last,
            recorded,
            distrusted,
            removals,
            answers,
            places,
        }
    }

    /// For each deed, whether it is one of these or leads up to one.
    pub(super) fn past(&self, heads: &[UpdateId]) -> Vec<bool> {
        let mut past = vec![false; self.deeds.len()];
        heads.iter().filter_map(|it| self.places.get(it)).for_each(|&at| past[at] = true);
        for (at, deed) in self.deeds.iter().enumerate().rev() {
            if past[at] {
                deed.parents.iter().for_each(|&parent| past[parent] = true);
            }
        }
        past
    }

    /// For each deed, whether it lies beside this one: neither leads up to the other.
    pub(super) fn beside(&self, id: UpdateId) -> Vec<bool> {
        let mut follows = Vec::<bool>::new();
        for deed in &self.deeds {
            follows.push(deed.id == id || deed.parents.iter().any(|&it| follows[it]));
        }
        self.past(&[id]).into_iter().zip(follows).map(|(before, after)| !before && !after).collect()
    }

    /// The heads of what is left without the deeds at some places, and all that follow those.
    pub(super) fn heads_without(&self, is_left_out: impl Fn(usize) -> bool) -> Vec<UpdateId> {
        let (mut is_kept, mut heads) = (Vec::<bool>::new(), BTreeMap::new());
        for (at, deed) in self.deeds.iter().enumerate() {
            is_kept.push(
                !deed.is_dropped && !is_left_out(at) && deed.parents.iter().all(|&it| is_kept[it]),
            );
            if is_kept[at] {
                deed.parents.iter().for_each(|it| _ = heads.remove(it));
                heads.insert(at, deed.id);
            }
        }
        heads.into_values().collect()
    }

    /// For everyone who first came in by way of this key, the place of the key's join that began that.
    pub(super) fn stems(&self, key: PersonId) -> BTreeMap<PersonId, usize> {
        let mut stems = BTreeMap::from([(key, None)]);
        for (at, deed) in self.deeds.iter().enumerate() {
            if let Kind::Invited(guests) = &deed.kind {
                let stem =
                    if deed.by == key { Some(at) } else { *stems.entry(deed.by).or_default() };
                guests.iter().for_each(|it| _ = stems.entry(it.0).or_insert(stem));
            }
        }
        stems.into_iter().filter_map(|(person, stem)| Some((person, stem?))).collect()
    }
}
