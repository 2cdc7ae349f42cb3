//! The model check of summaries. The one in `tests/model` has ledgers whole, and this one has books
//! on their disks, each of which starts again before every step and folds as early as it may.
//!
//! A few people make a few updates and summaries, one of which may lie, and hear each other in every
//! order. Wherever two histories can be linked, hearing must come to just what it does for the whole
//! ledgers, so all that the other model shows holds here too.

use std::{cell::LazyCell, collections::HashMap, sync::Mutex};

use stateright::{Checker, Model, Property};

use super::{
    holder::{Holder, Rows, lie},
    *,
};

/// Names a disk.
type DiskRef = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    disks: Vec<DiskRef>,
    updates: usize,
    summaries: usize,
    lies: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    /// Removes someone who stands, or invites someone who does not.
    Toggle(usize),
    /// Signs an update that others may miss, and a summary.
    Summarise,
    /// Goes on from a summary by which everyone has their first seat, and nobody has ever left.
    Lie,
    /// Fetches the ledger of this peer with that disk.
    Hear(usize, DiskRef),
}

#[derive(Clone, Copy, Default)]
struct Effect {
    mine: DiskRef,
    /// The peer's disk, which repeated removals may change.
    theirs: DiskRef,
    is_apart: bool,
    undoes_a_removal: bool,
    differs_from_the_whole: bool,
    is_sent_history: bool,
}

struct World {
    cast: Cast,
    first: State,
    expected: Vec<&'static str>,
    known: Mutex<Known>,
}

/// Every disk and update that has come up, and the steps that have been worked out.
#[derive(Default)]
struct Known {
    /// With the ledger that is loaded from each, and the whole of that unless it rests on a lie.
    disks: Vec<(Rows, Ledger, Option<Ledger>)>,
    by_rows: HashMap<Rows, DiskRef>,
    /// Each after its predecessors.
    updates: Vec<SignedUpdate>,
    kept: HashMap<[(usize, DiskRef); 2], bool>,
    effects: HashMap<(usize, DiskRef, Step), Option<Effect>>,
}

impl Known {
    fn store(&mut self, holder: &Holder) -> DiskRef {
        let (rows, next) = (holder.rows(), self.disks.len());
        let stored = *self.by_rows.entry(rows.clone()).or_insert(next);
        if stored == next {
            self.disks.push((rows, holder.book.clone(), self.whole(&holder.book)));
        }
        stored
    }

    fn note(&mut self, update: SignedUpdate) {
        self.updates.extend((!self.updates.contains(&update)).then_some(update));
    }

    /// All that leads up to a ledger's heads, unless a lie does.
    fn whole(&self, ledger: &Ledger) -> Option<Ledger> {
        let mut needed = ledger.heads();
        let mut past: Vec<_> = (self.updates.iter().rev())
            .filter(|it| {
                needed.contains(&it.id()).then(|| needed.extend(it.predecessors())).is_some()
            })
            .collect();
        past.reverse();
        Some(Ledger::of(ledger.group(), past)).filter(|whole| whole.digest() == ledger.digest())
    }

    fn effect(&mut self, cast: &Cast, me: usize, disk: DiskRef, step: Step) -> Option<Effect> {
        if let Some(&known) = self.effects.get(&(me, disk, step)) {
            return known;
        }
        let effect = self.work_out(cast, me, disk, step);
        *self.effects.entry((me, disk, step)).or_insert(effect)
    }

    fn work_out(&mut self, cast: &Cast, me: usize, disk: DiskRef, step: Step) -> Option<Effect> {
        let (rows, before, whole) = self.disks[disk].clone();
        let (mut holder, mut effect) = (Holder::open(cast, me, rows), Effect::default());
        let seat = holder.seat();
        match step {
            Step::Toggle(whom) => {
                let generation = seat.map(|_| before.seats().next_generation(cast.id(whom)))?;
                self.note(holder.sign(match before.seats().stands(cast.id(whom)) {
                    true => cast.remove(whom, generation),
                    false => Action::Join(vec![invite(&cast.people[whom], generation)]),
                }));
            }
            Step::Summarise => {
                self.note(seat.map(|_| holder.sign(Action::Merge))?);
                self.note(holder.summarise());
            }
            Step::Lie => {
                (before.seats().formers().iter().any(|former| former.ended > 0)).then_some(())?;
                let first = cast.ledger(&self.updates[1..2]).summary();
                let edit = |it: &mut Summary| (it.seats, it.formers) = (first.seats, first.formers);
                return Some(Effect {
                    mine: self.store(&Holder::with(cast, me, &lie(&holder, edit))),
                    ..effect
                });
            }
            Step::Hear(peer, theirs) => {
                let mut peer = Holder::open(cast, peer, self.disks[theirs].0.clone());
                (!peer.book.is_empty() && peer.book.digest() != before.digest()).then_some(())?;
                (holder.book.knows(peer.id()) || peer.book.knows(holder.id())).then_some(())?;
                let (lost, origin) =
                    (holder.book.lost(), holder.book.bookmark(cast.id(me), peer.id()).depths);
                let heard = holder.hear(&peer);
                let now = holder.book.bookmark(cast.id(me), peer.id()).depths;
                effect.is_sent_history =
                    !heard.is_apart && now.map(|it| it.0) < origin.map(|it| it.0);
                effect.is_apart = heard.is_apart && !before.is_empty();
                if let Some((mut mine, theirs)) = whole.zip(self.disks[theirs].2.clone())
                    && !effect.is_apart
                {
                    let offer = theirs.page(&Default::default(), peer.seat(), usize::MAX);
                    let was = LazyCell::new(|| Holder::open(cast, me, self.disks[disk].0.clone()));
                    mine.take_dropping_once((holder.id(), lost), peer.id(), &offer, |it| {
                        was.has_dropped(it)
                    });
                    effect.differs_from_the_whole = mine.digest() != holder.book.digest()
                        || mine.summary().hash() != holder.book.summary().hash();
                }
                heard.repeats.iter().for_each(|update| self.note(update.clone()));
                peer.be_told(&heard.repeats);
                effect.theirs = self.store(&peer);
            }
        }
        // Whoever has lost their seat has no say, but seals nothing until their user has been asked.
        let (seats, questions) = (holder.book.seats(), Vec::from_iter(holder.book.questions()));
        effect.undoes_a_removal = cast.people.iter().map(Identity::id).any(|person| {
            let ended = before.seats().next_generation(person);
            let is_back = seats.standing_seat(person).is_some_and(|seat| seat.generation < ended);
            seats.next_generation(person) < ended
                && (seats.stands_under(holder.id(), seat)
                    || is_back && person != holder.id() && !questions.contains(&person))
        });
        Some(Effect { mine: self.store(&holder), ..effect })
    }
}

impl World {
    fn hearings(&self, state: &State) -> Vec<(usize, Step)> {
        let people = 0..state.disks.len();
        let pairs = people.clone().flat_map(|me| people.clone().map(move |peer| (me, peer)));
        pairs
            .filter(|(a, b)| a != b)
            .map(|(me, peer)| (me, Step::Hear(peer, state.disks[peer])))
            .collect()
    }

    fn take(&self, state: &mut State, (me, step): (usize, Step)) -> Option<Effect> {
        let effect = self.known.lock().unwrap().effect(&self.cast, me, state.disks[me], step)?;
        state.disks[me] = effect.mine;
        match step {
            Step::Toggle(_) => state.updates -= 1,
            Step::Summarise => state.summaries -= 1,
            Step::Lie => state.lies -= 1,
            Step::Hear(peer, _) => state.disks[peer] = effect.theirs,
        }
        Some(effect)
    }

    fn any_hearing(&self, state: &State, test: impl Fn(Effect) -> bool) -> bool {
        self.hearings(state)
            .into_iter()
            .any(|it| self.take(&mut state.clone(), it).is_some_and(&test))
    }

    fn no_removal_is_lost(&self, state: &State) -> bool {
        self.hearings(state).into_iter().all(|(author, step)| {
            let Step::Hear(peer, theirs) = step else { unreachable!("it is a hearing") };
            let pair = [(author, state.disks[author]), (peer, theirs)];
            let known = self.known.lock().unwrap().kept.get(&pair).copied();
            let is_kept = known.unwrap_or_else(|| self.keeps_removals(state, author, peer));
            *self.known.lock().unwrap().kept.entry(pair).or_insert(is_kept)
        })
    }

    /// Whether each removal of the author's that the peer would take with no summaries reaches it,
    /// if only those two hear each other. Whoever has what lies between them may be gone.
    fn keeps_removals(&self, state: &State, author: usize, peer: usize) -> bool {
        let mut end = state.clone();
        for (me, from) in [(peer, author), (author, peer), (peer, author)] {
            let step = Step::Hear(from, end.disks[from]);
            self.take(&mut end, (me, step));
        }
        let known = self.known.lock().unwrap();
        let whole = |person: usize| known.disks[state.disks[person]].2.clone();
        let Some((mine, mut theirs)) = whole(author).zip(whole(peer)) else { return true };
        let (me, id) = (self.cast.id(author), self.cast.id(peer));
        let (was, now) = (theirs.seats().clone(), &known.disks[end.disks[peer]].1.seats());
        theirs.take((id, None), me, &mine.page(&Default::default(), None, usize::MAX));
        // An author that has begun again from a summary, as a liar does, has thrown the removal away.
        let holder = Holder::open(&self.cast, author, known.disks[state.disks[author]].0.clone());
        let is_mine = |it: &&SignedUpdate| {
            it.author == me && was.stands_under(me, it.under) && holder.has(it.id())
        };
        let mut removals = mine.updates().filter(is_mine).filter(|it| theirs.holds(it.id()));
        !was.stands(id)
            || removals.all(|update| {
                let Action::Remove { person, generation, .. } = update.action else { return true };
                now.standing_seat(person).is_none_or(|seat| seat.generation != generation)
            })
    }
}

impl Model for World {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![self.first.clone()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<(usize, Step)>) {
        steps.extend(self.hearings(state));
        for me in 0..state.disks.len() {
            let toggles = (0..state.disks.len()).map(Step::Toggle).filter(|_| state.updates > 0);
            let summaries = [(Step::Summarise, state.summaries), (Step::Lie, state.lies)];
            let summaries = summaries.into_iter().filter(|it| it.1 > 0).map(|it| it.0);
            steps.extend(toggles.chain(summaries).map(|step| (me, step)));
        }
    }

    fn next_state(&self, state: &State, step: (usize, Step)) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|_| next)
    }

    fn properties(&self) -> Vec<Property<World>> {
        let situations = [
            Property::<World>::sometimes("ledgers that are apart", |world, state| {
                world.any_hearing(state, |it| it.is_apart)
            }),
            Property::<World>::sometimes(
                "a joiner who is sent what came before it",
                |world, state| world.any_hearing(state, |it| it.is_sent_history),
            ),
            Property::<World>::sometimes("a removal that is repeated", |world, _| {
                world.known.lock().unwrap().updates.iter().any(|it| it.is_repeat())
            }),
            Property::<World>::sometimes("a lie that a joiner believes", |world, state| {
                let known = world.known.lock().unwrap();
                state.disks.iter().filter(|&&it| known.disks[it].2.is_none()).count() > 1
            }),
        ];
        let invariants = [
            Property::<World>::always("no summary undoes a removal", |world, state| {
                !world.any_hearing(state, |it| it.undoes_a_removal)
            }),
            Property::<World>::always("folding changes nothing", |world, state| {
                !world.any_hearing(state, |it| it.differs_from_the_whole)
            }),
            Property::<World>::always("no summary loses a removal", World::no_removal_is_lost),
        ];
        situations
            .into_iter()
            .filter(|it| self.expected.contains(&it.name))
            .chain(invariants)
            .collect()
    }
}

/// `budget` is that of updates, summaries and lies.
fn check<const N: usize>(members: usize, budget: [usize; 3], expected: &[&'static str]) {
    let (cast, mut known) = (Cast::new(N as u8), Known::default());
    let holders: [Holder; N] = Holder::all(&cast, members);
    known.updates.extend(holders[0].book.updates().cloned());
    let (disks, [updates, summaries, lies]) =
        (holders.iter().map(|it| known.store(it)).collect(), budget);
    let first = State { disks, updates, summaries, lies };
    let world = World { cast, first, expected: expected.to_vec(), known: Mutex::new(known) };
    let checker = world.checker().spawn_bfs().join();
    println!("{members} of {N}, {budget:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn no_summary_undoes_or_loses_a_removal_among_three_members_and_a_joiner() {
    let expected = [
        "ledgers that are apart",
        "a joiner who is sent what came before it",
        "a removal that is repeated",
    ];
    check::<4>(3, [2, 1, 0], &expected);
}

#[test]
fn summaries_on_both_sides_of_a_split_undo_and_lose_no_removal() {
    check::<3>(2, [2, 2, 0], &["ledgers that are apart", "a removal that is repeated"]);
}

#[test]
fn a_summary_that_lies_undoes_and_loses_no_removal() {
    check::<3>(2, [3, 0, 1], &["a lie that a joiner believes"]);
    check::<3>(2, [2, 1, 1], &["a lie that a joiner believes"]);
}
