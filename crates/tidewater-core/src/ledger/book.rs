//! A ledger on disk, with what belongs beside it: profiles and open questions.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    Ledger, Offer,
    seats::Outcome,
    update::{Action, SignedUpdate},
};
use crate::{
    api::{Happening, SeatChange, SeatState},
    identity::{Card, Profile, Signed},
    ids::{GroupId, Number, PersonId, UpdateId},
    records::{Key, Records, Table},
    tuning,
};

/// What has to outlast the updates that a node drops when it is out.
#[derive(Default, Serialize, Deserialize)]
struct Aside {
    /// Seats whose removal this node had applied, and the group lacks.
    questions: BTreeSet<(PersonId, u32)>,
    /// The last join that this node stood under and lost.
    lost: Option<UpdateId>,
    /// People whom only dropped or refused updates name.
    profiles: Vec<Signed<Profile>>,
}

/// One group's ledger and its surroundings.
pub struct Book {
    group: GroupId,
    ledger: Ledger,
    aside: Aside,
    /// The newest profile of everyone who has ever been named.
    profiles: BTreeMap<PersonId, Signed<Profile>>,
    /// The weight of the ledger's updates.
    weight: u64,
    /// The authors of the updates that have fallen since this was last taken.
    pub overruled: BTreeSet<PersonId>,
}

impl std::ops::Deref for Book {
    type Target = Ledger;

    fn deref(&self) -> &Ledger {
        &self.ledger
    }
}

impl Book {
    /// Loads a book, which is empty for a group that is new to this node.
    pub fn load(group: GroupId, records: &Records) -> Book {
        let rows = records.scan(&Key::of(Table::Update, group), usize::MAX);
        let ledger = ledger_of_rows(group, rows);
        let aside: Aside = records.get(&Key::of(Table::Aside, group)).unwrap_or_default();
        let mut profiles = BTreeMap::new();
        let named = ledger.updates().flat_map(|update| update.profiles()).chain(&aside.profiles);
        named.for_each(|profile| keep_newest(&mut profiles, profile));
        let weight = ledger.updates().map(|update| update.weight()).sum();
        Book { group, ledger, aside, profiles, weight, overruled: BTreeSet::new() }
    }

    /// Takes what it may of an offer, and returns the updates that are new.
    pub fn take(
        &mut self,
        records: &mut Records,
        me: PersonId,
        peer: PersonId,
        offer: &Offer,
    ) -> Vec<SignedUpdate> {
        if self.seats().stands(me) && offer.updates.iter().all(|update| self.holds(update.id())) {
            return Vec::new();
        }
        let lost = self.aside.lost;
        self.change(records, me, |ledger| ledger.take((me, lost), peer, offer))
    }

    /// Goes by a rival's ledger: see [`Ledger::cross_over`].
    pub fn cross_over(
        &mut self,
        records: &mut Records,
        me: PersonId,
        peer: PersonId,
        offer: &Offer,
    ) -> Vec<SignedUpdate> {
        self.change(records, me, |ledger| ledger.cross_over(me, peer, offer))
    }

    /// Adds an update of this node's own.
    pub fn add(&mut self, records: &mut Records, update: &SignedUpdate) {
        self.change(records, update.author, |ledger| _ = ledger.insert_all([update]));
        records.sync_before_sending();
    }

    /// Keeps the profiles of those who have had a seat in a ledger that this one has refused, and
    /// returns the new ones. Only a chain of invitations from the founder gives such a seat.
    pub fn meet(&mut self, records: &mut Records, theirs: &Ledger) -> Vec<Signed<Profile>> {
        let seated = theirs.entries.iter().flat_map(|entry| {
            let profiles = entry.update.invites().iter().map(|invite| &invite.profile);
            profiles.filter(|it| theirs.seats.outcome(it.person, entry.id) != Outcome::Void)
        });
        self.meet_all(records, seated)
    }

    /// The same for people whom the caller has found to be vouched for.
    pub fn meet_all<'a>(
        &mut self,
        records: &mut Records,
        profiles: impl IntoIterator<Item = &'a Signed<Profile>>,
    ) -> Vec<Signed<Profile>> {
        let mut met = Vec::new();
        for profile in profiles {
            if !self.profiles.contains_key(&profile.person)
                && self.aside.profiles.len() < tuning::MOST_STRANGERS
            {
                keep_newest(&mut self.profiles, profile);
                self.aside.profiles.push(profile.clone());
                met.push(profile.clone());
            }
        }
        if !met.is_empty() {
            records.put(&Key::of(Table::Aside, self.group), &self.aside);
        }
        met
    }

    /// About how many bytes it takes up.
    pub fn weight(&self) -> u64 {
        self.weight
            + tuning::ENTRY_WEIGHT * (self.aside.profiles.len() + self.aside.questions.len()) as u64
    }

    /// The updates that this node last dropped with all word of someone, who may be itself. They
    /// are all that can show to anyone else that this person was ever invited.
    pub fn fallen(&self, records: &Records) -> Option<Offer> {
        records.get(&self.fallen_key())
    }

    /// A person's newest profile.
    pub fn profile(&self, person: PersonId) -> Option<&Signed<Profile>> {
        self.profiles.get(&person)
    }

    /// The newest profile of everyone who has ever been named, in order of ID.
    pub fn profiles(&self) -> impl ExactSizeIterator<Item = &Signed<Profile>> {
        self.profiles.values()
    }

    /// A person's card.
    pub fn card(&self, person: PersonId) -> Option<Card> {
        Some(Card { profile: self.profile(person)?.clone() })
    }

    /// The members whose removal this node had applied before it was invited again.
    pub fn questions(&self) -> impl Iterator<Item = PersonId> + '_ {
        let is_open = |&&(person, generation): &&(PersonId, u32)| {
            self.seats().standing_seat(person).is_some_and(|seat| seat.generation <= generation)
        };
        self.aside.questions.iter().filter(is_open).map(|&(person, _)| person)
    }

    /// Withdraws such a removal.
    pub fn withdraw(&mut self, records: &mut Records, person: PersonId) {
        self.aside.questions.retain(|&(asked_about, _)| asked_about != person);
        records.put(&Key::of(Table::Aside, self.group), &self.aside);
    }

    /// Whether a message comes from someone without a seat, and no removal of them had seen it.
    ///
    /// A removal can name numbers that have yet to be used, so its word counts only while its author
    /// has a seat to answer with. If none has, as when the sender has left, it also takes a member's
    /// word that the message `is_in_time`.
    pub fn is_after_removal(&self, sender: PersonId, number: Number, is_in_time: bool) -> bool {
        let has_seen = |removal: &SignedUpdate| match &removal.action {
            Action::Remove { seen, .. } => {
                seen.iter().any(|s| s.run == number.run && s.count >= number.count)
            }
            _ => false,
        };
        let is_vouched_for = |generation| {
            let (by_members, by_others): (Vec<_>, Vec<_>) =
                self.removals(sender, generation).partition(|it| self.seats().stands(it.author));
            let by_holder = by_members.is_empty() && is_in_time;
            by_members.into_iter().any(has_seen) || by_holder && by_others.into_iter().any(has_seen)
        };
        match self.seats().get(sender) {
            Some(seat) if seat.state == SeatState::Standing => {
                self.questions().any(|p| p == sender)
            }
            Some(seat) => !is_vouched_for(seat.generation),
            None => true,
        }
    }

    fn fallen_key(&self) -> Key {
        Key::of(Table::Aside, self.group).and("fallen")
    }

    /// Changes the ledger, and brings the disk and the client into step with it.
    fn change(
        &mut self,
        records: &mut Records,
        me: PersonId,
        change: impl FnOnce(&mut Ledger),
    ) -> Vec<SignedUpdate> {
        let before = self.ledger.clone();
        change(&mut self.ledger);
        if self.digest() == before.digest() {
            return Vec::new();
        }
        let key = |id: UpdateId| Key::of(Table::Update, self.group).and(id.0);
        let mut new = Vec::new();
        for entry in self.ledger.entries.iter().filter(|entry| !before.holds(entry.id)) {
            records.put(&key(entry.id), &(entry.depth, &entry.update));
            entry.update.profiles().for_each(|profile| keep_newest(&mut self.profiles, profile));
            self.weight += entry.update.weight();
            new.push(entry.update.clone());
        }
        for entry in before.entries.iter().filter(|entry| !self.ledger.holds(entry.id)) {
            records.delete(&key(entry.id));
            self.weight -= entry.update.weight();
            let forgotten =
                |profile: &&Signed<Profile>| self.ledger.seats.get(profile.person).is_none();
            let fresh = entry
                .update
                .profiles()
                .filter(forgotten)
                .filter(|p| !self.aside.profiles.contains(p));
            self.aside.profiles.extend(fresh.cloned().collect::<Vec<_>>());
            if let Action::Remove { person, generation, .. } = entry.update.action
                && person != me
            {
                self.aside.questions.insert((person, generation));
            }
            records.put(&Key::of(Table::Aside, self.group), &self.aside);
        }
        // While this node is not named, its own invitation matters more than anyone's.
        let is_gone = |person| self.seats().get(person).is_none();
        if before.seats.get(me).is_some() && before.seats.all().any(|(person, _)| is_gone(person)) {
            let dropped = before.updates().filter(|update| !self.holds(update.id()));
            let fallen =
                Offer { updates: dropped.cloned().collect(), heads: before.heads(), seat: None };
            records.put(&self.fallen_key(), &fallen);
        }
        let fallen = before
            .entries
            .iter()
            .filter(|entry| before.counts(entry) && !self.ledger.counts(entry));
        self.overruled.extend(fallen.map(|entry| entry.update.author));
        let join = before.seats.standing_seat(me).map(|seat| seat.join);
        if join.is_some() && !self.seats().stands_under(me, join) {
            self.aside.lost = join;
            records.put(&Key::of(Table::Aside, self.group), &self.aside);
        }
        self.report(records, me, &before, &new);
        new
    }

    fn report(&self, records: &mut Records, me: PersonId, before: &Ledger, new: &[SignedUpdate]) {
        if self.name() != before.name() {
            records.emit(self.group, Happening::Named(self.name().to_owned()));
        }
        let mut tell = |person, generation, state, by| {
            records.emit(self.group, Happening::Seat(SeatChange { person, generation, state, by }));
        };
        if before.entries.is_empty() {
            return;
        }
        // A seat can also vanish, with the updates that a node drops when it is out.
        for (person, old) in before.seats.all().filter(|(_, old)| old.state == SeatState::Standing)
        {
            if self.seats().get(person).is_none_or(|seat| seat.generation < old.generation) {
                tell(person, old.generation, SeatState::Overturned, old.inviter);
            }
        }
        // This node's keys and updates go with the join that it acted under, even if it has the
        // same seat by another.
        if let Some((old, new)) = before.seats.standing_seat(me).zip(self.seats().standing_seat(me))
            && old.generation == new.generation
            && !self.seats().stands_under(me, Some(old.join))
        {
            tell(me, old.generation, SeatState::Overturned, old.inviter);
            tell(me, new.generation, SeatState::Standing, new.inviter);
        }
        // Several may remove one person, and each of them did. But once that person is back, one
        // more removal of the old seat would read as the end of the new.
        let mut ended = BTreeSet::new();
        for update in new {
            if let Action::Remove { person, generation, .. } = update.action
                && (!before.seats.has_ended(person, generation)
                    && ended.insert((person, generation))
                    || !self.seats().stands(person))
            {
                tell(person, generation, SeatState::Removed, update.author);
            }
        }
        for (person, seat) in
            self.seats().all().filter(|(_, seat)| seat.state != SeatState::Removed)
        {
            if before
                .seats
                .get(person)
                .is_none_or(|old| (old.generation, old.state) != (seat.generation, seat.state))
            {
                tell(person, seat.generation, seat.state, seat.inviter);
            }
        }
    }
}

/// The ledger of some updates from a disk, each with its depth.
pub fn ledger_of_rows(group: GroupId, mut rows: Vec<(u32, SignedUpdate)>) -> Ledger {
    rows.sort_by_key(|&(depth, _)| depth);
    Ledger::of(group, rows.iter().map(|(_, update)| update))
}

fn keep_newest(profiles: &mut BTreeMap<PersonId, Signed<Profile>>, profile: &Signed<Profile>) {
    if profiles.get(&profile.person).is_none_or(|known| known.version < profile.version) {
        profiles.insert(profile.person, profile.clone());
    }
}
