//! The model: what people hold, and the steps that they can take.

use std::{
    collections::BTreeSet,
    sync::{Mutex, MutexGuard},
};

use stateright::{Model, Property};
use tidewater_core::{
    UpdateId,
    epochs::winner::winner,
    ledger::{Ledger, seats::Outcome, update::Cause},
};

use crate::{
    properties,
    rules::{Change, EpochRef, Hearing, LedgerRef, Person, Rules},
};

/// How much of the world is explored.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub people: usize,
    /// Those who are members at first.
    pub founders: usize,
    /// Joins, removals, leaves and refreshes, in all.
    pub updates: usize,
    /// Whether commits come in every order too. If not, they are only made to see how it ends.
    pub commits: bool,
}

/// One person's node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub ledger: LedgerRef,
    pub head: Option<EpochRef>,
    /// The last join that they stood under and lost.
    pub lost: Option<UpdateId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub nodes: Vec<Node>,
    updates_left: usize,
    /// Updates by someone whose removal all others with a seat in any ledger held, or were invited
    /// after; and those under the seats that came of such updates. Each with that person.
    pub powerless: BTreeSet<(UpdateId, Person)>,
    /// Every invitation, and all other removals.
    pub asked: BTreeSet<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A member asks for a change.
    Ask(Person, Change),
    /// A member commits only a new key.
    Refresh(Person),
    /// A member has those whom it doubts wait for a tap.
    Hold(Person),
    /// A member commits the difference between its ledger and its head.
    Commit(Person),
    /// A person hears another's ledger.
    Fetch { me: Person, peer: Person },
    /// The same from a peer who has refused that person's ledger, and found a seat in it.
    FetchUnderAlias { me: Person, peer: Person },
    /// Someone who is out, and hears nobody of their own side, takes the seat that a rival gives them.
    TakeSeatBack { me: Person, peer: Person },
    /// A member drops what another would not take from it.
    GiveWay { me: Person, peer: Person },
    /// A member moves to another's head.
    Follow { me: Person, peer: Person },
}

pub struct Group {
    pub limits: Limits,
    /// The names of the [situations](properties::SITUATIONS) that have to come up.
    expected: Vec<&'static str>,
    pub invariants: Vec<properties::Condition>,
    first: Node,
    rules: Mutex<Rules>,
}

impl Group {
    pub fn new(cause: Cause, limits: Limits, expected: &[&'static str]) -> Group {
        let (mut rules, ledger) = Rules::new(limits.people, limits.founders);
        rules.cause = cause;
        let first = Node { ledger, head: Some(rules.commit(0, None, ledger)), lost: None };
        let invariants = properties::INVARIANTS.to_vec();
        Group { limits, expected: expected.to_vec(), invariants, first, rules: Mutex::new(rules) }
    }

    pub fn rules(&self) -> MutexGuard<'_, Rules> {
        self.rules.lock().unwrap()
    }
}

impl State {
    pub fn people(&self) -> std::ops::Range<Person> {
        0..self.nodes.len()
    }

    /// Every ordered pair of people.
    pub fn pairs(&self) -> impl Iterator<Item = (Person, Person)> + use<> {
        let people = self.people();
        let pairs = self.people().flat_map(move |a| people.clone().map(move |b| (a, b)));
        pairs.filter(|(a, b)| a != b)
    }

    /// The steps that pass on ledgers.
    pub fn fetches(&self) -> impl Iterator<Item = Step> + use<> {
        self.pairs()
            .flat_map(|(me, peer)| [Step::Fetch { me, peer }, Step::FetchUnderAlias { me, peer }])
    }

    /// The steps that change heads without anyone asking.
    pub fn rebases(&self) -> impl Iterator<Item = Step> + use<> {
        let follows = self.pairs().map(|(me, peer)| Step::Follow { me, peer });
        follows.chain(self.people().flat_map(|me| [Step::Hold(me), Step::Commit(me)]))
    }

    /// The join by which `whom` stands in `viewer`'s ledger.
    pub fn seat(&self, rules: &Rules, viewer: Person, whom: Person) -> Option<UpdateId> {
        rules.seat(self.nodes[viewer].ledger, whom)
    }

    /// Takes a step, unless it is impossible or changes nothing.
    pub fn take(&mut self, rules: &mut Rules, step: Step) -> Option<()> {
        match step {
            Step::Ask(me, change) => self.ask(rules, me, change),
            Step::Refresh(me) => {
                let Node { ledger, head, .. } = self.nodes[me];
                self.nodes[me].head = Some(rules.commit(me, Some(head?), ledger));
                self.updates_left -= 1;
                Some(())
            }
            Step::Hold(me) => {
                let ledger = self.nodes[me].ledger;
                rules.ledger(ledger).seats().to_hold(rules.ids[me]).first()?;
                let (ledger, _) = rules.draft(me, ledger, Change::Hold);
                self.change_ledger(rules, me, ledger)
            }
            Step::Commit(me) => self.commit(rules, me),
            Step::Fetch { me, peer } => self.fetch(rules, me, peer, self.seat(rules, peer, peer)),
            Step::FetchUnderAlias { me, peer } => {
                let seat = self.seat(rules, peer, peer)?;
                let alias = self.seat(rules, me, peer).filter(|&alias| alias != seat)?;
                let has_refused =
                    self.clone().take(rules, Step::Fetch { me: peer, peer: me }).is_none();
                // A removed member can lead away someone whom it has validly removed, by inviting
                // them again. They still vouch under their old join: see the hostile README.
                let outcome =
                    rules.ledger(self.nodes[peer].ledger).seats().outcome(rules.ids[peer], alias);
                if has_refused && outcome == Outcome::Ended && self.seat(rules, peer, me).is_some()
                {
                    self.powerless.clear();
                }
                has_refused.then(|| self.fetch(rules, me, peer, Some(alias)))?
            }
            Step::TakeSeatBack { me, peer } => {
                let pair = [me, peer].map(|person| (person, self.nodes[person].ledger));
                (pair[0].1 != LedgerRef::default()).then_some(())?;
                let ledger = rules.take(pair, Hearing::Stranded);
                self.change_ledger(rules, me, ledger)
            }
            Step::GiveWay { me, peer } => {
                let pair = [me, peer].map(|person| (person, self.nodes[person].ledger));
                self.seat(rules, me, me).and(self.seat(rules, peer, peer))?;
                rules.ledger(pair[0].1).holds_all(&rules.ledger(pair[1].1).heads()).then_some(())?;
                let ledger = rules.take(pair, Hearing::Refused);
                self.change_ledger(rules, me, ledger)
            }
            Step::Follow { me, peer } => self.follow(rules, me, peer),
        }
    }

    fn ask(&mut self, rules: &mut Rules, me: Person, change: Change) -> Option<()> {
        let seat = self.seat(rules, me, me)?;
        let is_needed = match change {
            Change::Invite(whom) => self.seat(rules, me, whom).is_none(),
            Change::Remove(whom) => self.seat(rules, me, whom).is_some(),
            Change::Hold => unreachable!("no user asks for a hold"),
        };
        is_needed.then_some(())?;
        let (ledger, update) = rules.draft(me, self.nodes[me].ledger, change);
        let thief_behind = |join| self.powerless.iter().find(|it| it.0 == join).map(|it| it.1);
        // Each real seat of each other person, with a ledger that has it.
        let seats = self.people().flat_map(|viewer| self.people().map(move |it| (viewer, it)));
        let others = seats.filter(|&(_, other)| other != me).filter_map(|(viewer, other)| {
            let join = self.seat(rules, viewer, other).filter(|&it| thief_behind(it).is_none())?;
            Some((other, join, rules.ledger(self.nodes[viewer].ledger)))
        });
        let is_beyond_me = |(other, join, ledger): (Person, UpdateId, &Ledger)| {
            let has_removed_me =
                |ledger: &Ledger| ledger.seats().outcome(rules.ids[me], seat) == Outcome::Ended;
            let own = rules.ledger(self.nodes[other].ledger);
            has_removed_me(own)
                || has_removed_me(ledger)
                    && !ledger.standing_at(&[join]).unwrap().contains(&rules.ids[me])
        };
        let mut others = others.peekable();
        let is_alone = others.peek().is_some() && others.all(is_beyond_me);
        let thief = thief_behind(seat).or(is_alone.then_some(me));
        let is_powerless = thief.is_some();
        self.powerless.extend(thief.map(|thief| (update, thief)));
        // On its own side the removed member can leave, or be removed by those who joined there.
        let is_at_home = thief.is_some_and(|thief| change == Change::Remove(thief));
        if !is_powerless || is_at_home || matches!(change, Change::Invite(_)) {
            self.asked.insert(change);
        }
        self.updates_left -= 1;
        self.change_ledger(rules, me, ledger)
    }

    fn fetch(
        &mut self,
        rules: &mut Rules,
        me: Person,
        peer: Person,
        seat: Option<UpdateId>,
    ) -> Option<()> {
        let pair = [me, peer].map(|person| (person, self.nodes[person].ledger));
        // Nobody talks to someone whom no ledger of theirs has named.
        let knows =
            |a: Person, b: Person| rules.ledger(self.nodes[a].ledger).seats().get(rules.ids[b]);
        knows(me, peer).or(knows(peer, me)).filter(|_| pair[0].1 != pair[1].1)?;
        let ledger = rules.take(pair, Hearing::Usual { lost: self.nodes[me].lost, seat });
        self.change_ledger(rules, me, ledger)
    }

    /// Keys go with the seat that they were for.
    pub fn change_ledger(&mut self, rules: &Rules, me: Person, ledger: LedgerRef) -> Option<()> {
        let (seat, node) = (self.seat(rules, me, me), &mut self.nodes[me]);
        if !rules.ledger(ledger).seats().stands_under(rules.ids[me], seat) {
            (node.head, node.lost) = (None, seat.or(node.lost));
        }
        (std::mem::replace(&mut node.ledger, ledger) != ledger).then_some(())
    }

    fn commit(&mut self, rules: &mut Rules, me: Person) -> Option<()> {
        let Node { ledger, head, .. } = self.nodes[me];
        self.seat(rules, me, me)?;
        let is_due = match head {
            Some(head) => rules.epoch(head).roster[..] != *rules.ledger(ledger).seats().standing(),
            // A new root is for when no member has a state, but for those who are parted.
            None => self.people().all(|p| {
                self.nodes[p].head.is_none() || properties::parts_from(rules, self, me, p)
            }),
        };
        is_due.then(|| self.nodes[me].head = Some(rules.commit(me, head, ledger)))
    }

    fn follow(&mut self, rules: &Rules, me: Person, peer: Person) -> Option<()> {
        let (ledger, theirs) = (rules.ledger(self.nodes[me].ledger), self.nodes[peer].head?);
        let (epoch, seat) = (rules.epoch(theirs), self.seat(rules, peer, peer)?);
        let is_believed = ledger.seats().stands(rules.ids[peer])
            && (!ledger.holds(seat) || ledger.seats().stands_under(rules.ids[peer], Some(seat)));
        let can_enter = self.seat(rules, me, me).is_some()
            && epoch.roster.lists(rules.ids[me])
            && ledger.holds_all(&epoch.header.ledger);
        let mine = self.nodes[me].head.map(|head| rules.epoch(head).tag());
        winner(mine, [epoch.tag()].into_iter()).filter(|_| is_believed && can_enter)?;
        self.nodes[me].head = Some(theirs);
        Some(())
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut nodes = vec![self.first; self.limits.founders];
        nodes.resize(self.limits.people, Node::default());
        let (powerless, asked) = Default::default();
        vec![State { nodes, updates_left: self.limits.updates, powerless, asked }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(state.fetches());
        // In a heal everyone hears their own side, so this is no step of one.
        steps.extend(state.pairs().map(|(me, peer)| Step::TakeSeatBack { me, peer }));
        steps.extend(state.pairs().map(|(me, peer)| Step::GiveWay { me, peer }));
        steps.extend(state.rebases().filter(|_| self.limits.commits));
        for me in state.people().filter(|_| state.updates_left > 0) {
            let changes = state.people().flat_map(|p| [Change::Invite(p), Change::Remove(p)]);
            steps.extend(changes.map(|change| Step::Ask(me, change)));
            steps.extend(self.limits.commits.then_some(Step::Refresh(me)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        next.take(&mut self.rules(), step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Group>> {
        let sometimes = |&name: &&'static str| {
            let (_, comes_up) = properties::SITUATIONS.iter().find(|(n, _)| *n == name).unwrap();
            Property::sometimes(name, *comes_up)
        };
        let always = self.invariants.iter().map(|&(name, holds)| Property::always(name, holds));
        self.expected.iter().map(sometimes).chain(always).collect()
    }
}
