//! The rules that `journal/membership.md` aims at, written as plainly as they can be, and the ledger
//! held to them.
//!
//! There, who is *listed* follows from the updates alone, and who is *cleared* from the joins that are
//! sound. The ledger overturns a join that is not, so those who stand in it are to be the cleared.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, seq::IndexedRandom};
use tidewater_core::{
    Entropy,
    identity::Signed,
    ledger::{
        Ledger,
        update::{Action, Cause, SignedUpdate, Update},
    },
};

use crate::rules::{Person, Rules, invite};

const PEOPLE: usize = 6;

/// An update, by its number.
type Id = usize;

struct Entry {
    author: Person,
    /// Without the update itself.
    past: BTreeSet<Id>,
    /// The seats that it gives, or else the one that it ends.
    seats: Vec<(Person, u32)>,
    /// Of a removal.
    cause: Option<Cause>,
}

/// A ledger. The founding comes first.
struct Model(Vec<Entry>);

impl Model {
    fn about(&self, person: Person) -> impl Iterator<Item = (Id, u32, Option<Cause>)> {
        self.0.iter().enumerate().filter_map(move |(id, it)| {
            Some((id, it.seats.iter().find(|seat| seat.0 == person)?.1, it.cause))
        })
    }

    fn joins(&self, person: Person) -> impl Iterator<Item = (Id, u32)> {
        self.about(person).filter(|it| it.2.is_none()).map(|(id, generation, _)| (id, generation))
    }

    fn removals(&self, person: Person) -> impl Iterator<Item = (Id, u32)> {
        self.about(person).filter(|it| it.2.is_some()).map(|(id, generation, _)| (id, generation))
    }

    fn saw(&self, later: Id, earlier: Id) -> bool {
        self.0[later].past.contains(&earlier)
    }

    /// Rule 2. A join of a later generation answers a removal that it has seen. An old one need not be.
    fn is_answered(&self, person: Person, removal: (Id, u32), by: impl Fn(Id) -> bool) -> bool {
        let is_old = self.0[removal.0].cause == Some(Cause::Unstated);
        self.joins(person).any(|(join, generation)| {
            by(join) && generation > removal.1 && (is_old || self.saw(join, removal.0))
        })
    }

    /// Rule 1. What became of any author plays no part.
    fn lists(&self, person: Person) -> bool {
        self.clears(person, |_| true)
    }

    /// Rule 3, for someone who has made no tap.
    fn sound(&self) -> BTreeSet<Id> {
        let (mut sound, mut size) = (BTreeSet::from([0]), 0);
        while std::mem::replace(&mut size, sound.len()) < sound.len() {
            for (id, &Entry { author, .. }) in self.0.iter().enumerate() {
                let is_in_time = |join| sound.contains(&join) && self.saw(id, join);
                let is_harmless = |removal: (Id, u32)| {
                    self.saw(removal.0, id) || self.is_answered(author, removal, is_in_time)
                };
                if self.joins(author).any(|it| sound.contains(&it.0))
                    && self.removals(author).all(is_harmless)
                {
                    sound.insert(id);
                }
            }
        }
        sound
    }

    fn clears(&self, person: Person, is_sound: impl Fn(Id) -> bool) -> bool {
        self.joins(person).any(|it| is_sound(it.0))
            && self.removals(person).all(|it| self.is_answered(person, it, &is_sound))
    }

    /// Whether someone who has made a join has both a sound one of their own and one that is not. The
    /// ledger goes by the join that they acted under, and the rules by any.
    fn has_a_mixed_inviter(&self, sound: &BTreeSet<Id>) -> bool {
        self.0.iter().filter(|it| it.cause.is_none()).any(|&Entry { author, .. }| {
            BTreeSet::from_iter(self.joins(author).map(|it| sound.contains(&it.0))).len() > 1
        })
    }
}

/// Three parts of a group invite and remove by themselves, and now and then one hears another.
fn churn(rules: &Rules, founded: &Ledger, seed: u64) -> (Ledger, Vec<SignedUpdate>) {
    let rng = &mut Entropy::new(tidewater_core::codec::hash("churn", &seed));
    let mut sides = [(); 3].map(|()| founded.clone());
    for _ in 0..rng.random_range(4..24) {
        let heard = sides.choose(rng).filter(|_| rng.random_bool(0.15)).cloned();
        let side = &mut sides[rng.random_range(0..3)];
        side.insert_all(heard.iter().flat_map(Ledger::updates));
        let Some(&author) = side.seats().standing().choose(rng) else { continue };
        // The last two come and go most often.
        let whom = rng.random_range(0..PEOPLE).max(rng.random_range(0..PEOPLE));
        let (person, causes) =
            (rules.ids[whom], [Cause::Ordinary, Cause::Distrust, Cause::Unstated]);
        let generation = side.seats().next_generation(person);
        let invites = vec![invite(&rules.identities[whom], generation)];
        let action = match side.seats().stands(person) {
            true => {
                let (seen, requests, loss) = Default::default();
                let terms = causes[rng.random_range(0..2 + seed as usize % 2)].into();
                Action::Remove { person, generation, seen, requests, loss, terms }
            }
            false if rng.random_bool(0.2) => Action::Tap(invites),
            false => Action::Join(invites),
        };
        let by = &rules.identities[rules.ids.iter().position(|&it| it == author).unwrap()];
        let update = Arc::new(Signed::new(by, side.draft(author, action).unwrap()));
        assert!(side.insert_all([&update]), "seed {seed}: a member's update does not count");
    }
    let mut all = founded.clone();
    all.insert_all(sides.iter().flat_map(Ledger::updates));
    assert!(sides.iter().all(|it| all.holds_all(&it.heads())), "seed {seed}");
    let updates = all.updates().cloned().collect();
    (all, updates)
}

fn model_of(rules: &Rules, updates: &[SignedUpdate]) -> Model {
    let number = |id| rules.ids.iter().position(|&it| it == id).unwrap();
    let (ids, mut entries) =
        (Vec::from_iter(updates.iter().map(|it| it.id())), Vec::<Entry>::new());
    for update in updates.iter().map(|it| -> &Update { it }) {
        let parents = update.predecessors().map(|id| ids.iter().position(|&it| it == id).unwrap());
        let past = parents.flat_map(|it| entries[it].past.iter().copied().chain([it])).collect();
        let invites = update.invites().iter().map(|it| (it.profile.person, it.generation));
        let seats = invites.chain(update.ends()).map(|(it, seat)| (number(it), seat)).collect();
        entries.push(Entry { author: number(update.author), past, seats, cause: update.cause() });
    }
    Model(entries)
}

#[test]
fn those_who_stand_are_listed_by_the_amended_rules_and_are_those_whom_they_clear() {
    let (rules, founded) = Rules::new(PEOPLE, 5);
    let [mut compared, mut kept_out, mut answered_apart, mut doubted] = [0; 4];
    for seed in 0..3000 {
        let (ledger, updates) = churn(&rules, rules.ledger(founded), seed);
        let model = model_of(&rules, &updates);
        let (sound, has_old) = (model.sound(), seed % 2 == 1);
        let is_comparable = !model.has_a_mixed_inviter(&sound);
        compared += usize::from(is_comparable);
        for (person, &id) in rules.ids.iter().enumerate() {
            let stands = ledger.seats().stands(id);
            assert!(!stands || model.lists(person), "seed {seed}: {person} is not listed");
            if is_comparable {
                let is_cleared = model.clears(person, |it| sound.contains(&it));
                assert_eq!(ledger.seats().clears(id), is_cleared, "seed {seed}: {person}");
                let has_seen_all =
                    |(join, _)| model.removals(person).all(|it| model.saw(join, it.0));
                kept_out += usize::from(ledger.seats().is_kept_out(id));
                answered_apart +=
                    usize::from(stands && !has_old && !model.joins(person).any(has_seen_all));
                doubted += usize::from(!stands && model.lists(person));
            }
        }
    }
    let counts = [compared, kept_out, answered_apart, doubted];
    println!("compared, kept out, answered apart, doubted: {counts:?}");
    assert!(compared > 1500 && counts.iter().all(|&it| it > 20), "{counts:?}");
}
