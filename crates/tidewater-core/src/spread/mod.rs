//! The push: news goes to its whole audience at once, with members forwarding for each other.
//!
//! This is what makes Tidewater fast, and no promise rests on it. Whatever it fails to deliver,
//! [repair](crate::repair) does.

mod pieces;
pub mod tree;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use pieces::Assembly;
use rand::{RngExt, seq::IndexedRandom};
use tree::{Leg, Plan, Terrain};

use crate::{
    codec,
    context::{Cargo, Context, Detour, Fallback},
    epochs::{keyring::Known, roster::Roster},
    ids::{GroupId, PersonId},
    ledger::book::Book,
    link::{Class, Reach},
    time::Instant,
    tuning,
    wire::{Duty, Frame, Item, Push, Short, Talk},
};

impl Cargo {
    /// An item for this audience. If `keyed` is given, its read key goes along.
    pub fn new(item: Arc<Item>, crowd: Roster, keyed: Option<Known>) -> Cargo {
        let class = match &*item {
            Item::Message(sealed) if sealed.envelope.urgent => Class::Urgent,
            Item::Body(..) | Item::Piece(_) | Item::Tunnel(..) => Class::Keys,
            _ => Class::Live,
        };
        Cargo { item, crowd, class, keyed }
    }
}

/// A member who has said that they reach another.
struct Route {
    via: PersonId,
    hops: u8,
    until: Instant,
}

/// One group's push.
pub struct Spread {
    group: GroupId,
    routes: BTreeMap<PersonId, Route>,
    /// The duties that were done lately, and when.
    done: VecDeque<([u8; 8], Instant)>,
    pub assembly: Assembly,
}

struct Survey<'a> {
    cx: &'a Context,
    book: &'a Book,
    routes: &'a BTreeMap<PersonId, Route>,
}

impl Terrain for Survey<'_> {
    fn reach(&self, person: PersonId) -> Reach {
        self.cx.links.reach(person)
    }

    fn can_relay(&self, person: PersonId) -> bool {
        self.book.seats().stands(person)
    }

    fn route(&self, person: PersonId) -> Option<PersonId> {
        let route = self.routes.get(&person).filter(|route| route.until > self.cx.now)?;
        (self.reach(route.via) != Reach::Lost).then_some(route.via)
    }
}

impl Spread {
    pub fn new(group: GroupId) -> Spread {
        Spread {
            group,
            routes: BTreeMap::new(),
            done: VecDeque::new(),
            assembly: Assembly::default(),
        }
    }

    /// Sends this node's own items to their audiences.
    ///
    /// Each piece of a large one goes to a different member, who spreads it from there, so the
    /// origin sends the item once and not once for every row.
    pub fn broadcast(
        &mut self,
        cx: &mut Context,
        book: &Book,
        cargoes: impl IntoIterator<Item = Cargo>,
    ) {
        let mut pushes = Vec::new();
        for cargo in cargoes {
            let pieces = if cargo.crowd.len() > 3 { pieces::cut(&cargo.item) } else { Vec::new() };
            if pieces.is_empty() {
                let mut plan = Plan::default();
                plan.everyone(&self.survey(cx, book), &cargo.crowd, cx.me);
                pushes.push((0, cargo, plan));
                continue;
            }
            let mut helpers: Vec<_> =
                cargo.crowd.iter().copied().filter(|&person| person != cx.me).collect();
            helpers.sort_by_key(|&person| cx.links.reach(person));
            let best =
                helpers.iter().take_while(|&&person| cx.links.reach(person) == Reach::Near).count();
            let best = best.max(pieces.len().min(tuning::DIRECT_MEMBERS)).min(helpers.len());
            helpers.truncate(best);
            helpers.rotate_left(cx.rng.random_range(0..best));
            for (turn, piece) in pieces.into_iter().enumerate() {
                helpers.rotate_left(1);
                let mut plan = Plan::default();
                let to = helpers
                    .iter()
                    .position(|&p| cx.links.reach(p) < Reach::Suspect && book.seats().stands(p));
                if let Some(at) = to {
                    let spares = helpers.iter().skip(at + 1).take(4).copied().collect();
                    let detour = Some(Detour::Delegate(Duty::Everyone, spares));
                    plan.legs.push(Leg { to: helpers[at], duty: Duty::Everyone, detour });
                }
                let class = if cargo.class == Class::Urgent { cargo.class } else { Class::Keys };
                pushes.push((turn, Cargo { item: Arc::new(piece), class, ..cargo.clone() }, plan));
            }
        }
        // The items take turns, so that nobody thinks that theirs is not coming.
        pushes.sort_by_key(|(turn, ..)| *turn);
        for (_, cargo, plan) in pushes {
            let receipts =
                if matches!(*cargo.item, Item::Message(_)) { tuning::RECEIPTS_ASKED } else { 0 };
            self.dispatch(cx, Arc::new(cargo), plan, receipts);
        }
    }

    /// Sends an item to some members, through others if need be.
    pub fn send(&mut self, cx: &mut Context, book: &Book, cargo: Cargo, targets: &[PersonId]) {
        let mut plan = Plan::default();
        plan.cover(&self.survey(cx, book), targets.iter().copied(), tuning::MOST_HOPS);
        if plan.legs.is_empty() {
            self.plan_detour(cx, book, &mut plan, &cargo, targets.to_vec(), tuning::MOST_HOPS);
        }
        self.dispatch(cx, Arc::new(cargo), plan, 0);
    }

    /// Sends an item to one member by way of another.
    pub fn send_via(&mut self, cx: &mut Context, cargo: Cargo, via: PersonId, target: PersonId) {
        let duty = Duty::These { reachable: vec![target.short()], lost: Vec::new(), hops: 2 };
        let leg =
            Leg { to: via, duty: if via == target { Duty::None } else { duty }, detour: None };
        self.dispatch(cx, Arc::new(cargo), Plan { legs: vec![leg], ..Plan::default() }, 0);
    }

    /// Does the duty that came with an item from `from`.
    pub fn carry(
        &mut self,
        cx: &mut Context,
        book: &Book,
        cargo: Cargo,
        from: PersonId,
        duty: &Duty,
    ) {
        if !self.is_new_duty(cx, &cargo.item, duty) {
            return;
        }
        let (mut plan, survey, me) = (Plan::default(), self.survey(cx, book), cx.me);
        let is_other = |&person: &PersonId| person != me && person != from;
        match *duty {
            Duty::None => {}
            Duty::Everyone => plan.everyone(
                &survey,
                &cargo.crowd.iter().copied().filter(is_other).collect::<Vec<_>>(),
                me,
            ),
            Duty::Row(bits) => {
                let mates = tree::row(&cargo.crowd, me, bits).iter().copied();
                plan.cover(&survey, mates.filter(is_other), tuning::MOST_HOPS);
            }
            Duty::These { ref reachable, ref lost, hops } => {
                let targets = reachable.iter().chain(lost).take(crate::api::MAX_MEMBERS);
                let targets = targets.filter_map(|&short| book.complete(short)).filter(is_other);
                plan.cover(&survey, targets, hops.min(tuning::MOST_HOPS));
                self.tell_routes(cx, book, from, lost);
            }
        }
        self.dispatch(cx, Arc::new(cargo), plan, 0);
    }

    /// A push has gone unacknowledged. It is still being retried, and now goes another way too.
    pub fn on_late(
        &mut self,
        cx: &mut Context,
        book: &Book,
        Fallback { cargo, detour, .. }: Fallback,
    ) {
        let mut plan = Plan::default();
        match detour {
            Detour::Delegate(duty, candidates) => {
                plan.delegate(&self.survey(cx, book), duty, candidates)
            }
            Detour::Around(targets, hops) => {
                let (silent, others): (Vec<_>, _) =
                    (0..).zip(targets).partition(|&(at, _)| at == 0);
                plan.cover(
                    &self.survey(cx, book),
                    others.into_iter().map(|(_, person)| person),
                    hops,
                );
                let silent = silent.into_iter().map(|(_, person)| person).collect();
                // Bulk is late mostly when the links are full, and more copies would not help.
                if cargo.class.is_live() || matches!(*cargo.item, Item::Tunnel(..)) {
                    self.plan_detour(cx, book, &mut plan, &cargo, silent, hops.min(2));
                }
            }
        }
        self.dispatch(cx, cargo, plan, 0);
    }

    /// Tells `peer` which of the members that it seeks this node can reach, and looks for the rest.
    pub fn tell_routes(&self, cx: &mut Context, book: &Book, peer: PersonId, sought: &[Short]) {
        let mut reached = Vec::new();
        for person in
            sought.iter().take(2 * tuning::DIRECT_MEMBERS).filter_map(|&short| book.complete(short))
        {
            let is_fresh = cx
                .links
                .answered_at(person)
                .is_some_and(|at| cx.now - at < tuning::ROUTE_FRESHNESS);
            let route =
                self.routes.get(&person).filter(|route| route.until > cx.now && route.via != peer);
            match (cx.links.reach(person), route) {
                (Reach::Near | Reach::Far, _) if is_fresh => reached.push((person.short(), 0)),
                (Reach::Lost, Some(route)) => reached.push((person.short(), route.hops + 1)),
                (Reach::Lost, None) => cx.links.miss(cx.now, person),
                (reach, _) => {
                    // In a small group the next chance to say so may be far off.
                    let is_small = book.seats().standing().len() <= tuning::DIRECT_MEMBERS;
                    reached
                        .extend((is_small && reach <= Reach::Far).then_some((person.short(), 0)));
                    cx.locate(person);
                    cx.links.ping(cx.now, person);
                }
            }
        }
        if !reached.is_empty() {
            cx.talk(self.group, peer, Talk::Reaches(reached));
        }
    }

    /// Notes whom a member reaches, and returns those who had no route before.
    pub fn on_reaches(
        &mut self,
        cx: &Context,
        book: &Book,
        via: PersonId,
        reached: &[(Short, u8)],
    ) -> Vec<PersonId> {
        self.routes.retain(|_, route| route.until > cx.now);
        let mut new = Vec::new();
        for &(short, hops) in reached.iter().filter(|(_, hops)| *hops < tuning::MOST_HOPS - 1) {
            if let Some(person) = book.complete(short).filter(|&person| person != via)
                && self
                    .routes
                    .get(&person)
                    .is_none_or(|known| known.via == via || hops < known.hops)
            {
                let route = Route { via, hops, until: cx.now + tuning::ROUTE_LIFE };
                new.extend(self.routes.insert(person, route).is_none().then_some(person));
            }
        }
        new
    }

    /// The member through whom this one is reached.
    pub fn route(&self, cx: &Context, book: &Book, person: PersonId) -> Option<PersonId> {
        self.survey(cx, book).route(person)
    }

    /// Those who have lately been reached through others.
    pub fn routed(&self) -> impl Iterator<Item = PersonId> + '_ {
        self.routes.keys().copied()
    }

    /// Whether a member is in reach, directly or through others, as far as this node knows.
    pub fn reaches(&self, cx: &Context, book: &Book, person: PersonId) -> bool {
        cx.links.reach(person) != Reach::Lost || self.route(cx, book, person).is_some()
    }

    fn survey<'a>(&'a self, cx: &'a Context, book: &'a Book) -> Survey<'a> {
        Survey { cx, book, routes: &self.routes }
    }

    /// Tries through a member who has a route, or else through any: a far one if there is one,
    /// since those who are out of reach tend to lie beyond them.
    fn plan_detour(
        &self,
        cx: &mut Context,
        book: &Book,
        plan: &mut Plan,
        cargo: &Cargo,
        targets: Vec<PersonId>,
        hops: u8,
    ) {
        let Some(&first) = targets.first() else { return };
        let survey = self.survey(cx, book);
        let routed = survey.route(first);
        let mates =
            tree::row(&cargo.crowd, first, tree::row_bits(cargo.crowd.len())).iter().copied();
        let mates: Vec<_> =
            mates.filter(|person| survey.can_relay(*person) && !targets.contains(person)).collect();
        let at = |reach| {
            mates
                .iter()
                .copied()
                .filter(|&person| survey.reach(person) == reach)
                .collect::<Vec<_>>()
        };
        let helpers =
            Some(at(Reach::Far)).filter(|far| !far.is_empty()).unwrap_or_else(|| at(Reach::Near));
        if let Some(via) = routed.or(helpers.choose(&mut cx.rng).copied()) {
            plan.around(via, targets, if routed.is_some() { tuning::MOST_HOPS } else { hops });
        }
    }

    fn is_new_duty(&mut self, cx: &Context, item: &Item, duty: &Duty) -> bool {
        let hash = codec::hash("duty", &(item, duty));
        let memory = cx.trips(tuning::DUTY_TRIPS);
        self.done.truncate(tuning::REMEMBERED_DUTIES);
        while self.done.pop_back_if(|(_, at)| cx.now - *at > memory).is_some() {}
        let is_new = self.done.iter().all(|(done, _)| *done != hash);
        if is_new {
            self.done.push_front((hash, cx.now));
        }
        is_new
    }

    fn dispatch(&self, cx: &mut Context, cargo: Arc<Cargo>, plan: Plan, mut receipts: usize) {
        let is_short_of_answers =
            plan.legs.iter().filter(|leg| cx.links.reach(leg.to) <= Reach::Far).count() < receipts;
        for Leg { to, duty, detour } in plan.legs {
            let wants_receipt =
                receipts > 0 && (is_short_of_answers || cx.links.reach(to) <= Reach::Far);
            receipts -= usize::from(wants_receipt);
            let key = cargo.keyed.as_ref().and_then(|known| known.key_for(to));
            let push = Push { duty, wants_receipt, key, item: cargo.item.clone() };
            let fallback =
                detour.map(|detour| Fallback { group: self.group, cargo: cargo.clone(), detour });
            cx.send(to, cargo.class, &Frame::Push(self.group.short(), push), fallback);
        }
        plan.missed.into_iter().for_each(|person| cx.links.miss(cx.now, person));
        for person in plan.scout {
            cx.locate(person);
            cx.links.connect(cx.now, person);
        }
    }
}
