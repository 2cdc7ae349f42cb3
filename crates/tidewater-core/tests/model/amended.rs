//! The rules of `journal/membership.md`, written as plainly as they can be, and the ledger held to them.
//!
//! Who is *listed* follows from the updates alone, and who is *cleared* from the joins that are sound for
//! one viewer.

use std::{collections::BTreeSet, sync::Arc};

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use tidewater_core::{
    Entropy, PersonId,
    identity::Signed,
    ledger::{
        Ledger, Offer,
        summary::Summary,
        update::{Action, Cause, SignedUpdate},
    },
};

use crate::rules::{Person, Rules, invite};

const PEOPLE: usize = 6;

/// An update, by its number.
type Id = usize;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Join,
    Tap,
    Hold,
    Remove(Cause),
}

struct Entry {
    author: Person,
    under: Id,
    /// Without the update itself.
    past: BTreeSet<Id>,
    kind: Kind,
    seats: Vec<(Person, u32)>,
}

/// A ledger. The founding comes first.
struct Model(Vec<Entry>);

impl Model {
    fn of(rules: &Rules, ledger: &Ledger) -> Model {
        let ids = Vec::from_iter(ledger.updates().map(|it| it.id()));
        let place = |id| ids.iter().position(|&it| it == id).unwrap();
        let mut entries = Vec::<Entry>::new();
        for update in ledger.updates() {
            let parents = update.predecessors().map(place);
            let past =
                parents.flat_map(|it| entries[it].past.iter().copied().chain([it])).collect();
            let invites = update.invites().iter().map(|it| (it.profile.person, it.generation));
            let seats = invites.chain(update.ends()).chain(update.sets_aside().iter().copied());
            let seats = seats.map(|(it, generation)| (number(rules, it), generation)).collect();
            let kind = match update.action {
                Action::Tap(_) => Kind::Tap,
                Action::Hold(_) => Kind::Hold,
                _ => update.cause().map_or(Kind::Join, Kind::Remove),
            };
            let (author, under) = (number(rules, update.author), update.under.map_or(0, place));
            entries.push(Entry { author, under, past, kind, seats });
        }
        Model(entries)
    }

    fn about(&self, person: Person, is_meant: fn(Kind) -> bool) -> impl Iterator<Item = (Id, u32)> {
        let meant = self.0.iter().enumerate().filter(move |it| is_meant(it.1.kind));
        meant.filter_map(move |(id, it)| Some((id, it.seats.iter().find(|it| it.0 == person)?.1)))
    }

    fn joins(&self, person: Person) -> impl Iterator<Item = (Id, u32)> {
        self.about(person, |it| matches!(it, Kind::Join | Kind::Tap))
    }

    /// Removals and holds.
    fn ends(&self, person: Person) -> impl Iterator<Item = (Id, u32)> {
        self.about(person, |it| matches!(it, Kind::Hold | Kind::Remove(_)))
    }

    fn saw(&self, later: Id, earlier: Id) -> bool {
        self.0[later].past.contains(&earlier)
    }

    fn are_side_by_side(&self, a: Id, b: Id) -> bool {
        !self.saw(a, b) && !self.saw(b, a)
    }

    /// Rule 2. A join of a later generation answers a removal that it has seen, and an old one unseen. Any
    /// join of that seat or a later one answers a hold that has not seen it.
    fn is_answered(&self, person: Person, (end, seat): (Id, u32), by: impl Fn(Id) -> bool) -> bool {
        self.joins(person).filter(|it| by(it.0)).any(|(join, generation)| match self.0[end].kind {
            Kind::Hold => generation >= seat && !self.saw(end, join),
            Kind::Remove(Cause::Unstated) => generation > seat,
            _ => generation > seat && self.saw(join, end),
        })
    }

    /// The generation that an update's author acted in.
    fn seat_of(&self, id: Id) -> u32 {
        self.joins(self.0[id].author).find(|it| it.0 == self.0[id].under).unwrap().1
    }

    /// A removal that is not ordinary overturns the joins beside it, and all that were made under those.
    fn is_overturned(&self, id: Id) -> bool {
        let Entry { author, under, .. } = self.0[id];
        let seat = self.seat_of(id);
        let overturns = |(end, generation): (Id, u32)| {
            let is_binding = match self.0[end].kind {
                Kind::Remove(Cause::Unstated) => generation == seat,
                Kind::Remove(Cause::Sweeping | Cause::Distrust) => generation <= seat,
                _ => false,
            };
            is_binding && self.are_side_by_side(end, id)
        };
        id > 0 && (self.ends(author).any(overturns) || self.is_overturned(under))
    }

    /// Rule 1, if these joins are all, and these ends. Rule 3 clears whom it lists by the sound joins.
    fn seats(&self, person: Person, joins: impl Fn(Id) -> bool, ends: impl Fn(Id) -> bool) -> bool {
        let ends = Vec::from_iter(self.ends(person).filter(|it| ends(it.0)));
        let is_open = |(join, generation): (Id, u32)| {
            ends.iter().all(|&(end, seat)| match self.0[end].kind {
                Kind::Hold => seat != generation || !self.saw(end, join),
                _ => seat < generation,
            })
        };
        self.joins(person).any(|it| joins(it.0) && is_open(it))
            && ends.iter().all(|&it| self.is_answered(person, it, &joins))
    }

    fn lists(&self, person: Person) -> bool {
        self.seats(person, |it| !self.is_overturned(it), |_| true)
    }

    fn is_root(&self, viewer: Person, id: Id) -> bool {
        id == 0 || (self.0[id].author, self.0[id].kind) == (viewer, Kind::Tap)
    }

    /// Rule 3, as it is built.
    fn clears(&self, viewer: Person, person: Person) -> bool {
        let mut sound = BTreeSet::new();
        for (id, &Entry { author, kind, .. }) in self.0.iter().enumerate() {
            let is_for_cause = |&it: &Id| self.0[it].kind == Kind::Remove(Cause::Distrust);
            let mut for_cause = (0..self.0.len()).filter(is_for_cause);
            let is_stale = kind == Kind::Tap && for_cause.any(|it| self.are_side_by_side(it, id));
            let crosses = |(end, seat): (Id, u32)| {
                self.are_side_by_side(end, id)
                    && (!matches!(self.0[end].kind, Kind::Hold | Kind::Remove(Cause::Unstated))
                        || seat == self.seat_of(id))
            };
            let had = |it| self.saw(id, it);
            let is_by_cleared = self.seats(author, |it| had(it) && sound.contains(&it), had)
                && !self.ends(author).any(crosses);
            if (self.is_root(viewer, id) || is_by_cleared) && !is_stale && !self.is_overturned(id) {
                sound.insert(id);
            }
        }
        self.seats(person, |it| sound.contains(&it), |_| true)
    }

    /// Rule 3 as it was searched for leaks, in which a sound join can make good what came before it.
    fn might_clear(&self, viewer: Person, person: Person) -> bool {
        let (mut sound, mut size) = (BTreeSet::from([0]), 0);
        while std::mem::replace(&mut size, sound.len()) < sound.len() {
            for (id, &Entry { author, .. }) in self.0.iter().enumerate() {
                let is_harmless = |end: (Id, u32)| {
                    let is_in_time = |join| self.0[end.0].kind == Kind::Hold || self.saw(id, join);
                    self.saw(end.0, id)
                        || self.is_answered(author, end, |it| sound.contains(&it) && is_in_time(it))
                };
                if self.is_root(viewer, id)
                    || self.joins(author).any(|it| sound.contains(&it.0))
                        && self.ends(author).all(is_harmless)
                {
                    sound.insert(id);
                }
            }
        }
        self.joins(person).any(|it| sound.contains(&it.0))
            && self.ends(person).all(|it| self.is_answered(person, it, |it| sound.contains(&it)))
    }
}

fn number(rules: &Rules, id: PersonId) -> Person {
    rules.ids.iter().position(|&it| it == id).unwrap()
}

fn removal(ledger: &Ledger, person: PersonId, cause: Cause) -> Action {
    let (seen, requests, loss) = Default::default();
    let generation = ledger.seats().next_generation(person);
    Action::Remove { person, generation, seen, requests, loss, terms: cause.into() }
}

/// Anything that a member could sign about one person.
fn any_action(
    rules: &Rules,
    ledger: &Ledger,
    (whom, cause): (Person, Cause),
    rng: &mut Entropy,
) -> Action {
    let person = rules.ids[whom];
    let generation = ledger.seats().next_generation(person);
    let invites = vec![invite(&rules.identities[whom], generation)];
    match (ledger.seats().stands(person), rng.random_range(0..10)) {
        (_, 0..2) => Action::Tap(invites),
        (true, 2..4) => Action::Hold(vec![(person, generation)]),
        (true, _) => removal(ledger, person, cause),
        (false, _) => Action::Join(invites),
    }
}

fn sign(rules: &Rules, ledger: &mut Ledger, author: PersonId, action: Action) -> SignedUpdate {
    let by = &rules.identities[number(rules, author)];
    let update = Arc::new(Signed::new(by, ledger.draft(author, action).unwrap()));
    assert!(ledger.insert_all([&update]), "a member's update does not count");
    update
}

/// Three parts of a group go on by themselves, and now and then one hears another.
fn churn(rules: &Rules, first: &Ledger, causes: &[Cause], rng: &mut Entropy) -> Ledger {
    let mut sides = [(); 3].map(|()| first.clone());
    for _ in 0..rng.random_range(4..24) {
        let heard = sides.choose(rng).filter(|_| rng.random_bool(0.2)).cloned();
        let side = &mut sides[rng.random_range(0..3)];
        side.insert_all(heard.iter().flat_map(Ledger::updates));
        let Some(&author) = side.seats().standing().choose(rng) else { continue };
        // The last two come and go most often.
        let whom = rng.random_range(0..PEOPLE).max(rng.random_range(0..PEOPLE));
        let action = any_action(rules, side, (whom, *causes.choose(rng).unwrap()), rng);
        sign(rules, side, author, action);
    }
    sides.shuffle(rng);
    let mut all = first.clone();
    all.insert_all(sides.iter().flat_map(Ledger::updates));
    assert!(sides.iter().all(|it| all.holds_all(&it.heads())));
    all
}

const CAUSES: [&[Cause]; 2] = [
    &[Cause::Ordinary],
    &[Cause::Ordinary, Cause::Ordinary, Cause::Distrust, Cause::Sweeping, Cause::Unstated],
];

fn dice(seed: usize) -> Entropy {
    Entropy::new(tidewater_core::codec::hash("churn", &seed))
}

#[test]
fn the_ledger_lists_and_clears_by_the_written_rules_and_clears_nobody_whom_the_searched_ones_doubt()
{
    let (rules, founded) = Rules::new(PEOPLE, 5);
    let [mut kept_out, mut doubted, mut stricter, mut views_differ] = [0; 4];
    for seed in 0..3000 {
        let mut ledger = churn(&rules, rules.ledger(founded), CAUSES[seed % 2], &mut dice(seed));
        let model = Model::of(&rules, &ledger);
        for (person, &id) in rules.ids.iter().enumerate() {
            let stands = ledger.seats().stands(id);
            assert_eq!(stands, model.lists(person), "seed {seed}: {person}");
            let views = [0, 3, 4].map(|viewer| {
                ledger.view_as(rules.ids[viewer]);
                let (clears, might) =
                    (ledger.seats().clears(id), model.might_clear(viewer, person));
                assert_eq!(clears, model.clears(viewer, person), "seed {seed}: {viewer}, {person}");
                assert!(might || !clears, "seed {seed}: {viewer} clears {person}");
                stricter += usize::from(stands && might && !clears);
                clears
            });
            kept_out += usize::from(ledger.seats().is_kept_out(id));
            doubted += usize::from(stands && !views[0]);
            views_differ += usize::from(views.contains(&!views[0]));
        }
    }
    let counts = [kept_out, doubted, stricter, views_differ];
    println!("kept out, doubted, stricter, views differ: {counts:?}");
    assert!(counts.iter().all(|&it| it > 20), "{counts:?}");
}

#[test]
fn a_summary_at_which_a_viewer_doubts_nobody_changes_nothing_for_it() {
    let (rules, founded) = Rules::new(PEOPLE, 5);
    let mut compared = 0;
    for seed in 0..1500 {
        let (rng, me) = (&mut dice(seed), rules.ids[0]);
        let mut before = churn(&rules, rules.ledger(founded), CAUSES[seed % 2], rng);
        before.view_as(me);
        let Some(&author) = before.seats().standing().first() else { continue };
        let (summary, is_clean) = (before.summary(), before.seats().doubts_none_but(None));
        let checkpoint = sign(&rules, &mut before, author, Action::Summary(summary.hash()));
        let mut given = Ledger::resume(before.group(), &checkpoint, summary.clone()).unwrap();
        let trusted = Summary { unfounded: Default::default(), ..summary };
        let mut folded = Ledger::resume(before.group(), &checkpoint, trusted).unwrap();
        let whole = churn(&rules, &before, CAUSES[seed % 2], rng);
        folded.view_as(me);
        folded.insert_all(whole.beyond(&[checkpoint.id()]));
        assert_eq!(folded.summary().hash(), whole.summary().hash(), "seed {seed}");
        let is_alike = |&it: &PersonId| folded.seats().clears(it) == whole.seats().clears(it);
        assert!(!is_clean || rules.ids.iter().all(is_alike), "seed {seed}");
        compared += usize::from(is_clean);

        // Whoever is only given the summary clears nobody whom its whole past would not.
        given.insert_all(whole.beyond(&[checkpoint.id()]));
        let all = Ledger::of(whole.group(), whole.updates());
        let is_safe = |&it: &PersonId| !given.seats().clears(it) || all.seats().clears(it);
        assert!(rules.ids.iter().all(is_safe), "seed {seed}");
    }
    assert!(compared > 500, "{compared}");
}

/// People 0 to 2 are honest, and 3 is removed without cause. It and its puppets 4 and 5 sign anything on any
/// past. The members hold whom they doubt, and now and then a user takes all that they are asked about.
#[test]
fn no_member_who_holds_an_ordinary_removal_clears_its_person_or_their_puppets_unless_it_taps_them()
{
    let (rules, founded) = Rules::new(PEOPLE, 4);
    let (honest, thieves) = rules.ids.split_at(3);
    let mut listed = 0;
    for seed in 0..1500 {
        let (rng, mut nodes) = (&mut dice(seed), vec![rules.ledger(founded).clone(); 3]);
        let (mut pasts, ousting) = (nodes.clone(), removal(&nodes[0], thieves[0], Cause::Ordinary));
        let ousting = sign(&rules, &mut nodes[0], honest[0], ousting).id();
        for _ in 0..25 {
            let mut theirs = pasts.choose(rng).unwrap().clone();
            theirs.insert_all(pasts.choose(rng).unwrap().updates());
            let (thief, me) = (*thieves.choose(rng).unwrap(), rng.random_range(0..3));
            if theirs.seats().stands(thief) {
                let about = (rng.random_range(1..PEOPLE), *CAUSES[1].choose(rng).unwrap());
                let action = any_action(&rules, &theirs, about, rng);
                sign(&rules, &mut theirs, thief, action);
            }
            let (mine, updates) = (&mut nodes[me], theirs.updates().cloned().collect());
            let offer = Offer { updates, heads: theirs.heads(), ..Offer::default() };
            mine.take((honest[me], None), *rules.ids.choose(rng).unwrap(), &offer);
            mine.insert_all(theirs.updates().filter(|_| seed % 2 == 0));
            let held = mine.seats().to_hold(honest[me]).to_vec();
            let about = (rng.random_range(0..3), Cause::Ordinary);
            let own = if held.is_empty() {
                any_action(&rules, mine, about, rng)
            } else {
                Action::Hold(held)
            };
            if mine.seats().stands(honest[me]) && rng.random_bool(0.3) {
                sign(&rules, mine, honest[me], own);
            }
            for &thief in thieves.iter().filter(|_| mine.holds(ousting)) {
                assert!(!mine.may_write_to(thief), "seed {seed}");
                listed += usize::from(mine.seats().stands(thief));
            }
            pasts.extend([theirs, mine.clone()]);
        }
    }
    assert!(listed > 1000, "{listed}");
}
