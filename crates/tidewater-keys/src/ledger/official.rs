//! What a ledger has on the word of the group's organisation, which is its founder's.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    seats::Outcome,
    update::{self, Action, SignedUpdate, Update},
};
use crate::{
    ids::{GroupId, PersonId, UpdateId},
    tuning,
};

/// The part of a ledger's state that its organisation has a say in.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Official {
    organisation: Option<PersonId>,
    /// For each key that a revocation has ended a seat of, the highest such generation.
    revoked: BTreeMap<PersonId, u32>,
    /// Each new key, the old one that it replaces, the update that says so, and its author.
    replacements: BTreeSet<(PersonId, PersonId, UpdateId, PersonId)>,
}

impl Official {
    /// Whether an update carries a notice of this group's organisation.
    pub(super) fn backs(&self, update: &Update) -> bool {
        update.notices().next().is_some_and(|it| Some(it.organisation) == self.organisation)
    }

    /// Notes an update that counts.
    pub(super) fn on_update(&mut self, id: UpdateId, update: &Update) {
        match &update.action {
            Action::Found { founder, .. } => self.organisation = founder.profile.organisation(),
            &Action::Remove { person, generation, .. }
                if self.backs(update) && update.puppet().is_none() =>
            {
                let highest = self.revoked.entry(person).or_default();
                *highest = generation.max(*highest);
            }
            Action::Replace { invite, notice } => {
                self.replacements.insert((invite.profile.person, notice.lost, id, update.author));
            }
            _ => {}
        }
    }
}

/// The same in a [summary](super::summary). Successor keys are given old keys, so nobody's word will do for
/// them, or for the organisation: the signed updates go along.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Carried {
    /// The founding, and then the replacements that hold, in order of ID.
    pub updates: Vec<SignedUpdate>,
    /// For each key that a revocation has ended a seat of, the highest such generation.
    pub revoked: BTreeMap<PersonId, u32>,
}

impl Carried {
    pub(super) fn of(ledger: &Ledger) -> Carried {
        let is_carried = |(id, update): &(UpdateId, &SignedUpdate)| match &update.action {
            Action::Found { .. } => true,
            Action::Replace { invite, .. } => {
                ledger.gives_a_successor_key(invite.profile.person, *id)
            }
            _ => false,
        };
        let earlier = ledger.base.iter().flat_map(|base| &base.official.updates);
        let mut updates: Vec<_> =
            earlier.chain(ledger.listed().filter(is_carried).map(|it| it.1)).cloned().collect();
        updates.sort_by_cached_key(|update| (update.under.is_some(), update.id()));
        Carried { updates, revoked: ledger.official.revoked.clone() }
    }

    pub(super) fn is_well_formed(&self, group: GroupId) -> bool {
        let (official, mut updates) = (self.resume(), self.updates.iter());
        updates.next().is_some_and(|first| first.founds() == Some(group))
            && updates.all(|it| matches!(it.action, Action::Replace { .. }) && official.backs(it))
            && self.updates.iter().all(|update| update::is_well_formed(update))
    }

    pub(super) fn resume(&self) -> Official {
        let mut official = Official { revoked: self.revoked.clone(), ..Official::default() };
        self.updates.iter().for_each(|update| official.on_update(update.id(), update));
        official
    }
}

impl Ledger {
    /// The update that began the group. Every summary carries it.
    pub fn founding(&self) -> Option<&SignedUpdate> {
        let carried = self.base.iter().flat_map(|base| &base.official.updates);
        let first = carried.chain(self.listed().map(|it| it.1)).find(|it| it.under.is_none())?;
        Some(first)
    }

    /// The organisation whose notices count in this group.
    pub fn organisation(&self) -> Option<PersonId> {
        self.official.organisation
    }

    /// Whether an update carries a notice of that organisation.
    pub fn is_by_organisation(&self, update: &Update) -> bool {
        self.official.backs(update)
    }

    /// Whether a revocation has ended this key's last seat. It is then owed nothing, not even the
    /// messages of the epochs that list it.
    pub fn is_revoked(&self, person: PersonId) -> bool {
        self.official.revoked.get(&person).is_some_and(|&generation| {
            !self.seats.stands(person)
                && !self.seats.is_kept_out(person)
                && !self.seats.has_ended(person, generation.saturating_add(1))
        })
    }

    /// All such keys.
    pub fn revoked(&self) -> impl Iterator<Item = PersonId> {
        self.official.revoked.keys().copied().filter(|&it| self.is_revoked(it))
    }

    /// Each new key and the old one that it replaces, where the join that says so is sound.
    pub fn replacements(&self) -> impl Iterator<Item = (PersonId, PersonId)> + '_ {
        let all = self.official.replacements.iter();
        all.filter(|it| self.gives_a_sound_successor_key(it.0, it.2))
            .map(|&(new, old, ..)| (new, old))
    }

    /// A member who has confirmed that this key replaces another.
    pub fn confirmer(&self, successor_key: PersonId) -> Option<PersonId> {
        let mut all = self.official.replacements.iter();
        all.find(|it| {
            it.0 == successor_key && self.gives_a_sound_successor_key(successor_key, it.2)
        })
        .map(|it| it.3)
    }

    /// Whether a join names this key as another's successor key, and no sound one does.
    pub(super) fn is_unconfirmed_successor_key(&self, person: PersonId) -> bool {
        self.official.replacements.iter().any(|it| it.0 == person)
            && self.confirmer(person).is_none()
    }

    /// Those of a successor key's `former_keys` whom it has on the word of trusted members alone.
    pub fn confirmed_by(
        &self,
        is_trusted: impl Fn(PersonId) -> bool,
        successor_key: PersonId,
        former_keys: &[PersonId],
    ) -> Vec<PersonId> {
        let mut line = vec![successor_key];
        for &old in former_keys {
            let is_confirmed = |&new: &PersonId| {
                let first = (new, old, UpdateId::default(), PersonId::default());
                let same = self.official.replacements.range(first..);
                let mut same = same.take_while(|it| (it.0, it.1) == (new, old));
                same.any(|it| is_trusted(it.3))
            };
            line.extend(line.iter().any(is_confirmed).then_some(old));
        }
        line.split_off(1)
    }

    fn gives_a_sound_successor_key(&self, successor_key: PersonId, join: UpdateId) -> bool {
        self.gives_a_successor_key(successor_key, join)
            && (!self.holds(join) || self.seats.is_sound_join(successor_key, join))
    }

    /// A summary carries only the replacements that hold.
    fn gives_a_successor_key(&self, successor_key: PersonId, join: UpdateId) -> bool {
        !self.holds(join) || self.seats.outcome(successor_key, join) != Outcome::Void
    }
}

/// For each replacement, or *successor key*, all the keys that its person had before. A successor key is owed what
/// those were.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SuccessorKeys(Arc<BTreeMap<PersonId, Vec<PersonId>>>);

impl SuccessorKeys {
    /// The successor keys of a ledger. One who is out is successor key only to keys that are revoked. Any other
    /// may be a member's, on the word of a thief and its puppet, and be listed in epochs yet to come.
    pub fn of(ledger: &Ledger) -> SuccessorKeys {
        let mut replaced = BTreeMap::<_, BTreeSet<_>>::new();
        ledger
            .replacements()
            .for_each(|(new, old)| _ = replaced.entry(new).or_default().insert(old));
        let former_keys = |successor_key: PersonId| {
            let (mut line, mut met, mut next) =
                (vec![successor_key], BTreeSet::from([successor_key]), 0);
            while let Some(key) = line.get(next) {
                let earlier = replaced.get(key).into_iter().flatten().copied();
                let room = 1 + tuning::MOST_FORMER_KEYS - line.len();
                line.extend(earlier.filter(|&old| met.insert(old)).take(room));
                next += 1;
            }
            let line = line.split_off(1);
            let is_over = || line.iter().all(|&old| ledger.is_revoked(old));
            (ledger.seats.clears(successor_key) || is_over()).then_some((successor_key, line))
        };
        SuccessorKeys(Arc::new(replaced.keys().copied().filter_map(former_keys).collect()))
    }

    /// The keys that this person had before, the latest first.
    pub fn former_keys(&self, person: PersonId) -> &[PersonId] {
        self.0.get(&person).map_or(&[], Vec::as_slice)
    }

    /// Those whose former keys are not the same in the other.
    pub fn differences<'a>(
        &'a self,
        other: &'a SuccessorKeys,
    ) -> impl Iterator<Item = PersonId> + 'a {
        let all: BTreeSet<_> = self.0.keys().chain(other.0.keys()).copied().collect();
        all.into_iter().filter(|&successor_key| {
            self.former_keys(successor_key) != other.former_keys(successor_key)
        })
    }

    /// The key by which some `people`, who are in order of ID, include this person.
    pub fn key_among(&self, people: &[PersonId], person: PersonId) -> Option<PersonId> {
        let mut keys = [person].into_iter().chain(self.former_keys(person).iter().copied());
        keys.find(|key| people.binary_search(key).is_ok())
    }

    /// These people, who are in order of ID, and then their successor keys.
    pub fn with<'a>(&'a self, people: &'a [PersonId]) -> impl Iterator<Item = PersonId> + 'a {
        let inherits = |&successor_key: &PersonId| {
            self.key_among(people, successor_key).is_some_and(|it| it != successor_key)
        };
        people.iter().copied().chain(self.0.keys().copied().filter(inherits))
    }
}
