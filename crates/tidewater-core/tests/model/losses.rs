//! The same model, in which one founder's device is lost and its key revoked.
//!
//! The loss falls at any point among the updates, and the revocation reaches each node at any later
//! one. What a node makes of its diary is decided by the shipped [`reckon`]. Whoever has heard may
//! act at any moment, as if every wait had run out. The thief and its puppets act as they please.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Mutex, MutexGuard},
};

use stateright::{Checker, Model, Property};
use tidewater_core::{
    PersonId, UpdateId,
    identity::Signed,
    ledger::{
        deeds::Story,
        theft_analysis::{Case, Lost, Notes, Taken, TheftAnalysis, reckon},
        update::{Action, Certainty, Date, Loss, Reinstatement, SignedUpdate, Witness},
    },
    organisation::{
        Rulings,
        notice::{Notice, Order},
    },
};

use crate::{
    group::{self, Group, Limits},
    rules::{Change, LedgerRef, Person, Rules, invite, organisation},
};

/// A heal that takes more rounds than this is going in circles.
const MOST_ROUNDS: usize = 12;

/// An update that a node has taken, with whom it invites and removes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Deed {
    depth: u32,
    id: UpdateId,
    guests: Vec<PersonId>,
    removed: Option<PersonId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    group: group::State,
    /// Each deed is dated 0 if it was taken before the loss, and 1 after.
    diaries: Vec<Vec<(u64, Deed)>>,
    /// The honest nodes that have the revocation.
    informed: BTreeSet<Person>,
    is_lost: bool,
    updates_left: usize,
    responses_left: usize,
    /// The thief, and the outsiders whom only it or they have invited since the loss.
    enemies: BTreeSet<Person>,
    /// Those whom someone has chosen to remove, and who was no enemy then.
    dismissed: BTreeSet<Person>,
    /// Likewise to invite.
    welcomed: BTreeSet<Person>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Lose,
    Ask(Person, Change),
    Hear(Person),
    Fetch {
        me: Person,
        peer: Person,
    },
    /// A member puts out the puppets that it sees, and records the revocation.
    Act(Person),
    /// A member, or someone with a warrant, brings back all whom it believes to be wronged.
    Tap(Person),
}

struct Theft {
    limits: Limits,
    /// Whose device it is.
    owner: Person,
    /// How many acts and taps come in every order too. The rest are only made to see how it ends.
    responses: usize,
    revocation: Notice,
    first: group::State,
    /// The model without a theft, which has the rules.
    group: Group,
    /// What each update that a node signs unasked makes of a ledger, since signing is slow.
    signed: Mutex<HashMap<(LedgerRef, Step, Date), LedgerRef>>,
    /// Every update that is in a diary.
    updates: Mutex<HashMap<UpdateId, SignedUpdate>>,
}

impl Theft {
    fn new(limits: Limits, owner: Person, responses: usize) -> Theft {
        let group = Group::new(tidewater_core::ledger::update::Cause::Distrust, limits, &[]);
        let order = Order::Revoke { at_unix_s: 1, age_s: 0, upheld: None };
        let revocation = organisation().announce(group.rules().ids[owner], order).unwrap();
        let (first, signed) = (group.init_states().remove(0), Mutex::default());
        Theft {
            limits,
            owner,
            responses,
            revocation,
            first,
            group,
            signed,
            updates: Mutex::default(),
        }
    }

    fn rules(&self) -> MutexGuard<'_, Rules> {
        self.group.rules()
    }

    fn theft_analysis(&self, rules: &Rules, state: &State, me: Person) -> TheftAnalysis {
        let certainty = if me < self.limits.founders { Certainty::Sure } else { Certainty::None };
        let notice = self.revocation.id();
        let lost = Lost {
            notice,
            heard_at: 0,
            latest: 1,
            since: 1,
            earliest: 1,
            certainty,
            is_open: true,
        };
        let lost = state.informed.contains(&me).then_some((rules.ids[self.owner], lost));
        let taken =
            |(at, deed): &(u64, Deed)| (deed.id, Taken { at: *at, steady_since: 0, number: 0 });
        let case = Case {
            is_official: true,
            me: rules.ids[me],
            diary: &Notes {
                taken: state.diaries[me].iter().rev().map(taken).collect(),
                ..Notes::default()
            },
            lost: &BTreeMap::from_iter(lost),
            outsiders: &Default::default(),
            rulings: &Rulings::default(),
            horizons: (0, 0),
        };
        let ledger = rules.ledger(state.group.nodes[me].ledger);
        let taken = state.diaries[me].iter().map(|(_, it)| (it.depth, it.id));
        let dropped = |id| self.updates.lock().unwrap().get(&id).cloned();
        let mut it =
            reckon(ledger, &Story::of(ledger, None, ledger.ranked(), taken, dropped), &case);
        it.wronged.remove(&rules.ids[self.owner]);
        it
    }

    /// Whether a member who has heard would seal for those who stand in its ledger.
    fn is_at_ease(&self, rules: &Rules, state: &State, me: Person) -> bool {
        state.informed.contains(&me)
            && state.group.seat(rules, me, me).is_some()
            && state.group.seat(rules, me, self.owner).is_none()
            && self.theft_analysis(rules, state, me).puppets.is_empty()
    }

    /// Takes a step, unless it is impossible or changes nothing.
    fn take(&self, rules: &mut Rules, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Lose => (!std::mem::replace(&mut state.is_lost, true))
                .then(|| _ = state.enemies.insert(self.owner)),
            Step::Hear(me) => {
                (state.is_lost && !state.enemies.contains(&me) && state.informed.insert(me))
                    .then_some(())
            }
            Step::Ask(me, change) => self.ask(rules, state, me, change),
            Step::Fetch { me, peer } => self.fetch(rules, state, me, peer),
            Step::Act(me) => self.act(rules, state, me),
            Step::Tap(me) => self.tap(rules, state, me),
        }
    }

    fn ask(&self, rules: &mut Rules, state: &mut State, me: Person, change: Change) -> Option<()> {
        state.group.seat(rules, me, me)?;
        let is_enemy = state.enemies.contains(&me);
        match change {
            Change::Invite(whom) => {
                state.group.seat(rules, me, whom).is_none().then_some(())?;
                if !is_enemy {
                    state.welcomed.insert(whom);
                } else if whom >= self.limits.founders && !state.welcomed.contains(&whom) {
                    state.enemies.insert(whom);
                }
                // An honest member who invites an enemy has been tricked by other means.
                (is_enemy || !state.enemies.contains(&whom)).then_some(())?;
            }
            Change::Remove(whom) => {
                state.group.seat(rules, me, whom)?;
                state.dismissed.extend((!is_enemy).then_some(whom));
            }
            Change::Hold => unreachable!("no user asks for a hold"),
        }
        state.updates_left -= 1;
        let (ledger, _) = rules.draft(me, state.group.nodes[me].ledger, change);
        self.change(rules, state, me, ledger)
    }

    fn fetch(&self, rules: &mut Rules, state: &mut State, me: Person, peer: Person) -> Option<()> {
        let is_shut = |a, b| state.informed.contains(&a) && b == self.owner;
        (!is_shut(me, peer) && !is_shut(peer, me)).then_some(())?;
        let mut group = state.group.clone();
        (group.take(rules, group::Step::Fetch { me, peer }))
            .or_else(|| group.take(rules, group::Step::FetchUnderAlias { me, peer }));
        let (mut ledger, theirs) = (group.nodes[me].ledger, rules.ledger(group.nodes[peer].ledger));
        let is_vouched_for = |it: &&SignedUpdate| {
            matches!(it.action, Action::Reinstate(_))
                && rules.seat(ledger, me).is_some()
                && !rules.ledger(ledger).holds(it.id())
                && (rules.ledger(ledger).seats().stands(it.author)
                    || self.theft_analysis(rules, state, me).wronged.contains_key(&it.author))
        };
        if let Some((at, _)) =
            theirs.updates().enumerate().filter(|it| is_vouched_for(&it.1)).last()
        {
            let mut both = rules.ledger(ledger).clone();
            both.insert_all(theirs.updates().take(at + 1));
            ledger = rules.store(both);
        }
        self.change(rules, state, me, ledger)?;
        // A notice that is in an update comes with it.
        if rules.ledger(ledger).updates().any(|it| it.notices().next().is_some()) {
            self.take(rules, state, Step::Hear(me));
        }
        Some(())
    }

    fn act(&self, rules: &mut Rules, state: &mut State, me: Person) -> Option<()> {
        state.group.seat(rules, me, me).filter(|_| state.informed.contains(&me))?;
        let before = state.group.nodes[me].ledger;
        for puppet in self.theft_analysis(rules, state, me).puppets.into_keys() {
            let puppet = rules.ids.iter().position(|&it| it == puppet)?;
            // A later joiner may see the thief invite someone again, and not have seen that it was
            // the thief who removed them. It errs on the safe side: see the hostile README.
            state.dismissed.extend((me >= self.limits.founders).then_some(puppet));
            let (ledger, _) = rules.draft(me, state.group.nodes[me].ledger, Change::Remove(puppet));
            self.change(rules, state, me, ledger);
        }
        let TheftAnalysis { unattested, mut dates, .. } = self.theft_analysis(rules, state, me);
        let (ledger, person) = (rules.ledger(state.group.nodes[me].ledger), rules.ids[self.owner]);
        if !unattested.is_empty() || !ledger.is_revoked(person) {
            let generation = ledger.seats().generation_to_end(person);
            let date = dates.remove(&person)?;
            let (revocation, witness) = (self.revocation.clone(), Witness::Dated(date.clone()));
            let loss = Some(Box::new(Loss { revocation, witness }));
            let record = Action::Remove {
                person,
                generation,
                seen: vec![],
                requests: vec![],
                loss,
                terms: tidewater_core::ledger::update::Cause::Distrust.into(),
            };
            let (key, ledger) =
                ((state.group.nodes[me].ledger, Step::Act(me), date), ledger.clone());
            let signed = *self
                .signed
                .lock()
                .unwrap()
                .entry(key)
                .or_insert_with(|| rules.append(me, ledger, record).0);
            self.change(rules, state, me, signed);
        }
        (state.group.nodes[me].ledger != before).then_some(())
    }

    fn tap(&self, rules: &mut Rules, state: &mut State, me: Person) -> Option<()> {
        let (wronged, person) = (self.theft_analysis(rules, state, me).wronged, rules.ids[me]);
        let is_out = state.group.seat(rules, me, me).is_none();
        (if is_out { wronged.contains_key(&person) } else { !wronged.is_empty() }).then_some(())?;
        if is_out {
            let mut ledger = rules.ledger(state.group.nodes[me].ledger).clone();
            ledger.seats().get(person)?;
            let signed = *self
                .signed
                .lock()
                .unwrap()
                .entry((state.group.nodes[me].ledger, Step::Tap(me), Date::default()))
                .or_insert_with(|| {
                    let update = ledger.draft_reinstatement(Reinstatement {
                        invite: invite(
                            &rules.identities[me],
                            ledger.seats().next_generation(person),
                        ),
                        revocation: self.revocation.clone(),
                        warrant: organisation()
                            .announce(self.revocation.lost, Order::Reinstate(person))
                            .unwrap(),
                    });
                    ledger
                        .insert_all([&Signed::new(&rules.identities[me], update.unwrap()).into()]);
                    rules.store(ledger)
                });
            self.change(rules, state, me, signed)?;
        }
        self.act(rules, state, me);
        for whom in state.group.people().filter(|&it| it != me) {
            if wronged.contains_key(&rules.ids[whom]) {
                let (ledger, _) =
                    rules.draft(me, state.group.nodes[me].ledger, Change::Invite(whom));
                self.change(rules, state, me, ledger);
            }
        }
        Some(())
    }

    /// Gives a node another ledger, and writes its diary. An enemy's is of no interest.
    fn change(&self, rules: &Rules, state: &mut State, me: Person, to: LedgerRef) -> Option<()> {
        let (old, new) = (rules.ledger(state.group.nodes[me].ledger), rules.ledger(to));
        state.group.change_ledger(rules, me, to)?;
        if old.updates().next().is_some() && !state.enemies.contains(&me) {
            let taken =
                new.ranked().filter(|(_, it)| !old.holds(it.id()) && it.concerns().count() > 0);
            let taken = taken
                .inspect(|(_, it)| _ = self.updates.lock().unwrap().insert(it.id(), it.clone()));
            let deeds = taken.map(|(depth, it)| Deed {
                depth,
                id: it.id(),
                guests: it.invites().iter().map(|it| it.profile.person).collect(),
                removed: it.ends().filter(|_| it.date().is_none()).map(|it| it.0),
            });
            state.diaries[me].extend(deeds.into_iter().map(|deed| (state.is_lost.into(), deed)));
        }
        Some(())
    }

    /// Where it leads if all honest nodes hear of the loss and each other, and one at a time taps.
    fn healed(&self, rules: &mut Rules, state: &State, taps: bool) -> Option<State> {
        let mut state = self.all_told(rules, state);
        let honest: Vec<_> =
            state.group.people().filter(|it| !state.enemies.contains(it)).collect();
        let pairs = state.group.pairs().filter(|(a, b)| honest.contains(a) && honest.contains(b));
        let mut steps: Vec<_> = pairs.map(|(me, peer)| Step::Fetch { me, peer }).collect();
        steps.extend(honest.iter().map(|&it| Step::Act(it)));
        for _ in 0..MOST_ROUNDS {
            if steps.iter().filter_map(|&step| self.take(rules, &mut state, step)).count() == 0
                && !(taps
                    && honest
                        .iter()
                        .any(|&it| self.take(rules, &mut state, Step::Tap(it)).is_some()))
            {
                return Some(state);
            }
        }
        None
    }

    /// The state, were every honest node to hear of the loss now.
    fn all_told(&self, rules: &mut Rules, state: &State) -> State {
        let mut state = state.clone();
        for me in state.group.people() {
            self.take(rules, &mut state, Step::Hear(me));
        }
        state
    }

    fn founders(&self) -> impl Iterator<Item = Person> + Clone + use<> {
        let owner = self.owner;
        (0..self.limits.founders).filter(move |&it| it != owner)
    }
}

/// A member who was there, and has heard, seals for no enemy.
fn enemies_read_nothing(theft: &Theft, state: &State) -> bool {
    let rules = &mut *theft.rules();
    let state = &theft.all_told(rules, state);
    theft
        .founders()
        .filter(|&me| theft.is_at_ease(rules, state, me))
        .all(|me| state.enemies.iter().all(|&enemy| state.group.seat(rules, me, enemy).is_none()))
}

/// Nobody takes a founder, or a guest whom it held before the loss, for a puppet; and nobody offers
/// to bring back someone whose removal it held before the loss. Not unless the thief invites them again.
fn what_was_held_before_stands(theft: &Theft, state: &State) -> bool {
    let rules = &mut *theft.rules();
    let state = &theft.all_told(rules, state);
    theft.founders().all(|me| {
        let TheftAnalysis { puppets, wronged, .. } = theft.theft_analysis(rules, state, me);
        let before = || state.diaries[me].iter().filter(|(at, _)| *at == 0).map(|(_, deed)| deed);
        let after = || state.diaries[me].iter().filter(|(at, _)| *at == 1).map(|(_, deed)| deed);
        let invites = |deed: &Deed, id| deed.guests.contains(&id);
        state.group.people().all(|whom| {
            let id = rules.ids[whom];
            let was_held = whom < theft.limits.founders || before().any(|it| invites(it, id));
            let removes = |it: &Deed| it.removed == Some(id);
            let was_out = before().rfind(|it| removes(it) || invites(it, id)).is_some_and(removes);
            let is_kept =
                !was_held || state.dismissed.contains(&whom) || !puppets.contains_key(&id);
            is_kept && (!was_out || after().any(|it| invites(it, id)) || !wronged.contains_key(&id))
        })
    })
}

/// However the revocation spreads, no ledger gains a join by it.
fn voiding_seats_nobody(theft: &Theft, state: &State) -> bool {
    let rules = &mut *theft.rules();
    let joins = |rules: &Rules, state: &State| -> BTreeSet<_> {
        let updates = state.group.nodes.iter().flat_map(|node| rules.ledger(node.ledger).updates());
        updates.filter(|it| !it.invites().is_empty()).map(|it| it.id()).collect()
    };
    let end = theft.healed(rules, state, false);
    end.is_some_and(|end| joins(rules, &end).is_subset(&joins(rules, state)))
}

/// With taps, all founders whom no honest member has removed end up in one ledger, and at ease.
fn the_wronged_come_back(theft: &Theft, state: &State) -> bool {
    let rules = &mut *theft.rules();
    let Some(end) = theft.healed(rules, state, true) else { return false };
    let rightful = theft.founders().filter(|it| !end.dismissed.contains(it));
    let ledgers: BTreeSet<_> =
        rightful.clone().map(|it| rules.ledger(end.group.nodes[it].ledger).digest()).collect();
    !state.is_lost
        || ledgers.len() <= 1 && rightful.into_iter().all(|it| theft.is_at_ease(rules, &end, it))
}

fn comes_up(theft: &Theft, state: &State, test: fn(&TheftAnalysis, bool) -> bool) -> bool {
    let rules = &mut *theft.rules();
    let state = &theft.all_told(rules, state);
    let is_out = |me| state.group.seat(rules, me, me).is_none();
    theft.founders().any(|me| test(&theft.theft_analysis(rules, state, me), is_out(me)))
}

impl Model for Theft {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (informed, enemies, dismissed, welcomed) = Default::default();
        vec![State {
            group: self.first.clone(),
            diaries: vec![Vec::new(); self.limits.people],
            informed,
            is_lost: false,
            updates_left: self.limits.updates,
            responses_left: self.responses,
            enemies,
            dismissed,
            welcomed,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Lose);
        steps.extend(state.group.pairs().map(|(me, peer)| Step::Fetch { me, peer }));
        for me in state.group.people() {
            let responses = [Step::Act(me), Step::Tap(me)].into_iter();
            steps.extend(responses.filter(|_| state.responses_left > 0));
            let changes =
                state.group.people().flat_map(|it| [Change::Invite(it), Change::Remove(it)]);
            let asks = changes.map(|change| Step::Ask(me, change));
            steps.extend(asks.filter(|_| state.updates_left > 0));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (rules, mut next) = (&mut *self.rules(), state.clone());
        // To hear and do nothing only closes links, and the properties ask what each would make of it.
        if let Step::Act(me) | Step::Tap(me) = step {
            self.take(rules, &mut next, Step::Hear(me));
            next.responses_left -= 1;
        }
        self.take(rules, &mut next, step).map(|()| next)
    }

    /// Enemies can draw a node that is out to and fro between their ledgers for ever, and its diary
    /// grows each time. This leaves room for every update, and for two of them again.
    fn within_boundary(&self, state: &State) -> bool {
        let most = self.limits.updates + self.limits.people * self.responses + 2;
        state.diaries.iter().all(|diary| diary.len() <= most)
    }

    fn properties(&self) -> Vec<Property<Theft>> {
        vec![
            Property::always("enemies read nothing", enemies_read_nothing),
            Property::always("what was held before stands", what_was_held_before_stands),
            Property::always("voiding seats nobody", voiding_seats_nobody),
            Property::always("the wronged come back", the_wronged_come_back),
            Property::sometimes("a puppet, if there is an outsider", |theft, state| {
                theft.limits.people == theft.limits.founders
                    || comes_up(theft, state, |it, _| !it.puppets.is_empty())
            }),
            Property::sometimes("a victim who is out", |theft, state| {
                comes_up(theft, state, |it, is_out| is_out && !it.wronged.is_empty())
            }),
        ]
    }
}

fn check(limits: Limits, owner: Person, responses: usize) {
    let checker = Theft::new(limits, owner, responses).checker().spawn_bfs().join();
    println!("{limits:?}, and the device of {owner} lost: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_lost_founders_thief_is_undone_after_any_two_updates() {
    check(Limits { people: 4, founders: 3, updates: 2, commits: false }, 0, 0);
}

#[test]
fn a_lost_members_thief_is_undone_after_any_two_updates() {
    check(Limits { people: 4, founders: 3, updates: 2, commits: false }, 1, 0);
}

#[test]
fn a_thief_is_undone_after_any_three_updates_whenever_its_victim_responds() {
    check(Limits { people: 3, founders: 2, updates: 3, commits: false }, 0, 1);
}

#[test]
fn two_victims_who_respond_apart_from_each_other_end_up_together() {
    check(Limits { people: 3, founders: 3, updates: 2, commits: false }, 0, 2);
}
