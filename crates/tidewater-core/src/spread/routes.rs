//! Who reaches the members that this node can't.
//!
//! A node names those whom it has lost, in its hellos and pushes. Whoever gets an answer from one of
//! them, or has a route of its own, says so, and that is a *route* for a few seconds. A shorter one
//! replaces a longer. Two kinds count as longer than any, and are never passed on: what nobody with
//! a seat vouches for, and after that what may be this node's own word, come round in a circle. As
//! in Babel (RFC 8966), that is whatever is longer than a route that it has lately had.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    ledger::book::Book,
    link::Reach,
    time::Instant,
    tuning,
    wire::{Reached, Short, Talk},
};

/// The hops that the two last resorts count as.
const UNVOUCHED: u8 = tuning::MOST_HOPS;
const CIRCULAR: u8 = UNVOUCHED + 1;

struct Route {
    via: PersonId,
    hops: u8,
    /// The fewest hops that others may have been told of, and until when they may believe that.
    shortest: (u8, Instant),
    since: Instant,
    until: Instant,
}

impl Route {
    fn is_alive(&self, cx: &Context) -> bool {
        self.until > cx.now && cx.links.reach(self.via) != Reach::Lost
    }
}

/// A member's question about another, who has been pinged to find out.
struct Inquiry {
    asker: PersonId,
    person: PersonId,
    asked_at: Instant,
    due_at: Instant,
}

/// One group's routes.
pub struct Routes {
    group: GroupId,
    routes: BTreeMap<PersonId, Route>,
    inquiries: Vec<Inquiry>,
    /// Until when another member may be counting on this node to reach a third.
    bridges_until: Instant,
}

impl Routes {
    pub fn new(group: GroupId) -> Routes {
        Routes {
            group,
            routes: BTreeMap::new(),
            inquiries: Vec::new(),
            bridges_until: Instant::default(),
        }
    }

    /// The member through whom this one is reached.
    pub fn via(&self, cx: &Context, person: PersonId) -> Option<PersonId> {
        self.routes.get(&person).filter(|route| route.is_alive(cx)).map(|route| route.via)
    }

    /// The same, even if that has just run out.
    pub fn last_via(&self, person: PersonId) -> Option<PersonId> {
        Some(self.routes.get(&person)?.via)
    }

    /// The same, if it is time for a tunnel: the route has lasted so long that the direct way would
    /// have been found, or it is a last resort, over which no ledger or commit will come.
    pub fn lasting_via(&self, cx: &Context, person: PersonId) -> Option<PersonId> {
        let route = self.routes.get(&person).filter(|route| route.is_alive(cx))?;
        let has_lasted = route.since + cx.trips(2 * tuning::ANSWER_TRIPS) <= cx.now;
        (has_lasted || route.hops == UNVOUCHED).then_some(route.via)
    }

    /// Whether the route to this member has enough life left that it need not be confirmed.
    pub fn is_fresh(&self, cx: &Context, person: PersonId) -> bool {
        let route = self.routes.get(&person).filter(|route| route.is_alive(cx));
        route.is_some_and(|route| route.until - cx.now > tuning::ROUTE_LIFE / 2)
    }

    /// Whether a member is in reach, directly or through others, as far as this node knows.
    pub fn reaches(&self, cx: &Context, person: PersonId) -> bool {
        cx.links.reach(person) != Reach::Lost || self.via(cx, person).is_some()
    }

    /// The member through whom alone most of this many are reached, if there is one.
    pub fn gateway(&self, cx: &Context, members: usize) -> Option<PersonId> {
        (self.routes.len() > members / 2).then_some(())?;
        let silent = self.routed().filter(|&person| cx.links.reach(person) >= Reach::Suspect);
        let mut counts = BTreeMap::<_, usize>::new();
        silent
            .filter_map(|person| self.via(cx, person))
            .for_each(|via| *counts.entry(via).or_default() += 1);
        counts.into_iter().find(|&(_, count)| count > members / 2).map(|(via, _)| via)
    }

    /// What to tell `asker` of the route to a member, unless it leads through the asker.
    pub fn offer(&self, cx: &Context, person: PersonId, asker: PersonId) -> Option<Reached> {
        let route = self
            .routes
            .get(&person)
            .filter(|_| self.via(cx, person).is_some_and(|via| via != asker))?;
        let life_s = (route.until - cx.now).as_secs() as u8;
        Some(Reached { person: person.short(), hops: route.hops + 1, life_s })
    }

    /// Whether this node has lately told someone that it reaches a member whom they can't.
    pub fn is_bridge(&self, now: Instant) -> bool {
        now < self.bridges_until
    }

    /// Those who have lately been reached through others.
    pub fn routed(&self) -> impl Iterator<Item = PersonId> + '_ {
        self.routes.keys().copied()
    }

    /// Notes whom a member reaches, and returns those who had no route before.
    pub fn learn(
        &mut self,
        cx: &mut Context,
        book: &Book,
        via: PersonId,
        reached: &[Reached],
    ) -> Vec<PersonId> {
        let mut found = Vec::new();
        // The far end of a tunnel reaches those on its side, but can be given nothing to carry.
        if cx.links.reach(via) == Reach::Lost {
            return found;
        }
        self.routes.retain(|_, route| route.until.max(route.shortest.1) > cx.now);
        for reached in reached.iter().filter(|reached| reached.hops < tuning::MOST_HOPS - 1) {
            let hops = if book.seats().stands(via) { reached.hops } else { UNVOUCHED };
            let life = Duration::from_secs(reached.life_s.into());
            if let Some(person) = book.complete(reached.person)
                && self.consider(cx, person, (via, hops), life)
            {
                // The usual reason is that a split has just healed.
                cx.links.ping(cx.now, person);
                found.push(person);
            }
        }
        found
    }

    /// Something from `origin` has come by way of a member, so an answer can go back that way.
    pub fn on_relayed(&mut self, cx: &Context, book: &Book, origin: Short, via: PersonId) {
        let is_unrouted = |&person: &PersonId| {
            let known = self.routes.get(&person).filter(|known| known.is_alive(cx));
            cx.links.reach(person) == Reach::Lost && known.is_none_or(|it| it.hops == CIRCULAR)
        };
        if let Some(person) = book.complete(origin).filter(is_unrouted) {
            self.consider(cx, person, (via, UNVOUCHED), tuning::ROUTE_LIFE);
        }
    }

    /// Takes a route, unless another is as short. Says whether it is the first of its worth.
    fn consider(
        &mut self,
        cx: &Context,
        person: PersonId,
        (via, hops): (PersonId, u8),
        life: Duration,
    ) -> bool {
        let known = self.routes.get(&person);
        let shortest = known.map(|known| known.shortest).filter(|&(_, until)| cx.now < until);
        let shorter = shortest.filter(|&(least, _)| least < hops);
        let hops = if shorter.is_some() && hops != UNVOUCHED { CIRCULAR } else { hops };
        let known = known.filter(|known| known.is_alive(cx));
        if person == via || known.is_some_and(|known| known.via != via && known.hops <= hops) {
            return false;
        }
        // A last resort is never so fresh that a better way is not sought.
        let until = cx.now + life.min(tuning::ROUTE_LIFE / if hops < UNVOUCHED { 1 } else { 2 });
        let since = known.map_or(cx.now, |known| known.since);
        let is_first = known.is_none_or(|known| known.hops == CIRCULAR && hops < CIRCULAR);
        let shortest = shorter.unwrap_or((hops, until));
        self.routes.insert(person, Route { via, hops, shortest, since, until });
        is_first
    }

    /// A member seeks these others. It is told of those who answer this node from now on.
    pub fn inquire(&mut self, cx: &mut Context, book: &Book, asker: PersonId, sought: &[Short]) {
        let is_small = !book.seats().is_large();
        for person in
            sought.iter().take(tuning::DIRECT_MEMBERS).filter_map(|&short| book.complete(short))
        {
            let is_worth_trying = match cx.links.reach(person) {
                Reach::Lost => self.via(cx, person).is_some_and(|via| via != asker),
                Reach::Untried => is_small && person != cx.me,
                _ => true,
            };
            let is_new =
                self.inquiries.iter().all(|known| (known.asker, known.person) != (asker, person));
            if is_worth_trying && is_new && self.inquiries.len() < tuning::MOST_INQUIRIES {
                self.inquiries.push(Inquiry {
                    asker,
                    person,
                    asked_at: cx.now,
                    due_at: cx.now + cx.trips(1),
                });
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.inquiries.iter().map(|inquiry| inquiry.due_at).min()
    }

    /// Answers the inquiries that can be. A push has often just gone to those who are sought, so
    /// they are pinged only if that has shown nothing. Says whether this node has become a bridge.
    pub fn poll(&mut self, cx: &mut Context) -> bool {
        let mut answers: BTreeMap<PersonId, Vec<Reached>> = BTreeMap::new();
        let now = cx.now;
        for inquiry in
            self.inquiries.extract_if(.., |inquiry| inquiry.due_at <= now).collect::<Vec<_>>()
        {
            let Inquiry { asker, person, asked_at, .. } = inquiry;
            let (hops, life) = match (cx.links.reach(person), self.routes.get(&person)) {
                (Reach::Lost, Some(route)) if route.via != asker => {
                    (route.hops + 1, route.until - now)
                }
                (Reach::Lost, _) => continue,
                _ if cx.links.answered_at(person) > Some(asked_at) => (0, tuning::ROUTE_LIFE),
                _ if now - asked_at > cx.trips(tuning::INQUIRY_TRIPS.1) => continue,
                _ => {
                    cx.locate(person);
                    cx.links.ping(now, person);
                    let due_at = now + cx.trips(tuning::INQUIRY_TRIPS.0);
                    self.inquiries.push(Inquiry { due_at, ..inquiry });
                    continue;
                }
            };
            let reached = Reached { person: person.short(), hops, life_s: life.as_secs() as u8 };
            answers.entry(asker).or_default().push(reached);
        }
        let was_bridge = self.is_bridge(now);
        for (asker, reached) in answers {
            cx.talk(self.group, asker, Talk::Reaches(reached));
            self.bridges_until = now + tuning::ROUTE_LIFE;
        }
        !was_bridge && self.is_bridge(now)
    }
}
