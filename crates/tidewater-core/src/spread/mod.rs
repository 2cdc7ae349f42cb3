//! The push: news goes to its whole audience at once, with members forwarding for each other.
//!
//! This is what makes Tidewater fast, and no promise rests on it. Whatever it fails to deliver,
//! [repair](crate::repair) does.

mod duties;
mod muster;
pub mod pieces;
pub mod routes;
mod survey;
pub mod tree;

use std::{cmp::Reverse, sync::Arc};

use duties::Duties;
use muster::Muster;
use pieces::Assembly;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use routes::Routes;
use survey::Survey;
use tree::{Leg, Plan, Terrain};

use crate::{
    codec,
    context::{Cargo, Context, Detour, Fallback},
    epochs::Keys,
    ids::{GroupId, PersonId},
    ledger::book::Book,
    link::{Class, Reach},
    time::{Instant, earliest},
    tuning,
    wire::{Audience, Duty, Frame, Item, Push, Scope},
};

/// Whether this member can be handed pieces.
fn can_help(cx: &Context, book: &Book, person: PersonId) -> bool {
    person != cx.me && cx.links.reach(person) < Reach::Suspect && book.seats().stands(person)
}

/// Deals an item's pieces out to the nearest of its audience, who take turns to spread them.
fn deal(cx: &mut Context, book: &Book, cargo: &Cargo, pieces: Vec<Item>) -> Vec<(Cargo, Plan)> {
    let (duty, least_helpers) = (Duty::Everyone, tuning::DIRECT_MEMBERS / 2);
    let mut helpers: Vec<_> =
        cargo.crowd.iter().copied().filter(|&person| person != cx.me).collect();
    helpers.shuffle(&mut cx.rng);
    // Those who have answered lately are the least likely to be behind a new split.
    let is_stale =
        |person| cx.links.answered_at(person).is_none_or(|at| cx.now - at > tuning::FRESH_NEWS);
    helpers.sort_by_key(|&person| (cx.links.reach(person), is_stale(person)));
    let near = helpers.iter().take_while(|&&person| cx.links.reach(person) == Reach::Near).count();
    let takers = near.max(least_helpers).min(helpers.len());
    let mut pushes = Vec::new();
    for piece in pieces {
        let mut plan = Plan::new(Scope::Whole);
        if let Some(at) = helpers.iter().position(|&person| can_help(cx, book, person)) {
            let spares = helpers.iter().skip(at + 1).take(tuning::SPARE_HELPERS).copied().collect();
            let detour = Some(Detour::Delegate(duty.clone(), spares));
            plan.legs.push(Leg { to: helpers[at], duty: duty.clone(), detour });
        }
        helpers[..takers].rotate_left(1);
        let mut piece = Cargo::new(Arc::new(piece), cargo.crowd.clone());
        piece.class = if cargo.class == Class::Urgent { cargo.class } else { piece.class };
        pushes.push((Cargo { scope: cargo.scope, ..piece }, plan));
    }
    pushes
}

/// One group's push.
pub struct Spread {
    group: GroupId,
    pub routes: Routes,
    duties: Duties,
    muster: Muster,
    pub assembly: Assembly,
    troubled_until: Instant,
    /// Commits that wait for [`Spread::send_commits`].
    commits: Vec<(PersonId, Push, Option<Fallback>)>,
}

impl Spread {
    pub fn new(group: GroupId) -> Spread {
        Spread {
            group,
            routes: Routes::new(group),
            duties: Duties::default(),
            muster: Muster::default(),
            assembly: Assembly::default(),
            troubled_until: Instant::default(),
            commits: Vec::new(),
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
            // A commit is what stops rival commits, so it must not take the slow way of pieces.
            let is_cut = cargo.crowd.len() > tuning::UNCUT_CROWD
                && !matches!(*cargo.item, Item::Commit(_))
                && cargo.crowd.iter().any(|&person| can_help(cx, book, person));
            let pieces = if is_cut { pieces::cut(&cargo.item) } else { Vec::new() };
            if pieces.is_empty() {
                let receipts = if matches!(*cargo.item, Item::Message(_)) {
                    tuning::RECEIPTS_ASKED
                } else {
                    0
                };
                self.cover_all(cx, book, cargo, cx.me, receipts);
                continue;
            }
            pushes.extend(deal(cx, book, &cargo, pieces).into_iter().enumerate());
        }
        // The items take turns, so that nobody thinks that theirs is not coming.
        pushes.sort_by_key(|(turn, _)| *turn);
        for (_, (cargo, plan)) in pushes {
            self.dispatch(cx, book, Arc::new(cargo), plan, 0);
        }
    }

    /// Sends an item to some members, through others if need be.
    pub fn send(&mut self, cx: &mut Context, book: &Book, cargo: Cargo, targets: &[PersonId]) {
        let mut plan = Plan::new(Scope::Whole);
        plan.cover(&self.survey(cx, book), targets.iter().copied(), tuning::MOST_HOPS);
        if plan.legs.is_empty() && cargo.class.is_live() {
            self.plan_detour(cx, book, &mut plan, &cargo, targets.to_vec(), tuning::MOST_HOPS);
        }
        self.dispatch(cx, book, Arc::new(cargo), plan, 0);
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
        let has_crossed = cargo.scope == Scope::Crossed;
        let cargo = if has_crossed { Cargo { scope: Scope::Crossing, ..cargo } } else { cargo };
        if cargo.scope == Scope::Site && cx.links.is_far(from) && *duty != Duty::None {
            if !self.duties.is_new(cx, &cargo.item, duty) {
                return;
            }
            // The two disagree on how far apart they are, and the ack will tell this node more.
            let (duty, scope, item) = (duty.clone(), cargo.scope, cargo.item);
            let push = Push { duty, scope, wants_receipt: false, key: None, item };
            return cx.send(from, cargo.class, &Frame::Bounce(self.group.short(), push), None);
        }
        // The first to have it in a site spreads it there.
        let is_first =
            cargo.scope != Scope::Whole && self.duties.is_new(cx, &cargo.item, &Duty::None);
        if is_first && has_crossed {
            self.cover_all(cx, book, Cargo { scope: Scope::Site, ..cargo.clone() }, from, 0);
        }
        if *duty == Duty::None || !self.duties.is_new(cx, &cargo.item, duty) {
            return;
        }
        let (mut plan, survey, me) = (Plan::new(cargo.scope), self.survey(cx, book), cx.me);
        // Bulk that is meant for one site must not slip into a pipe for want of a measurement.
        let is_careful = cargo.scope == Scope::Site && !cargo.class.is_live();
        let is_other = |&person: &PersonId| {
            person != me && person != from && (!is_careful || survey.is_near(person))
        };
        let hops = match *duty {
            Duty::These { hops, .. } => hops.min(tuning::MOST_HOPS),
            _ if cargo.scope == Scope::Crossing => tuning::CROSSING_HOPS,
            _ => tuning::MOST_HOPS,
        };
        match *duty {
            Duty::None | Duty::Everyone => return self.cover_all(cx, book, cargo, from, 0),
            Duty::Row(bits) => {
                let mates = tree::row(&cargo.crowd, me, bits).iter().copied();
                plan.cover(&survey, mates.filter(is_other), hops);
            }
            Duty::These { ref reachable, ref lost, .. } => {
                let targets = reachable.iter().chain(lost).take(crate::api::MAX_MEMBERS);
                let targets = targets.filter_map(|&short| book.complete(short)).filter(is_other);
                plan.cover(&survey, targets, hops);
                self.routes.inquire(cx, book, from, lost);
            }
        }
        let stranded = std::mem::take(&mut plan.stranded);
        if !stranded.is_empty() && self.duties.is_new(cx, &cargo.item, &Duty::Row(0)) {
            self.plan_detour(cx, book, &mut plan, &cargo, stranded, hops);
        }
        self.dispatch(cx, book, Arc::new(cargo), plan, 0);
    }

    /// A member has handed a duty back, so it goes to another.
    pub fn on_bounce(
        &mut self,
        cx: &mut Context,
        book: &Book,
        cargo: Cargo,
        peer: PersonId,
        duty: Duty,
    ) {
        let Duty::Row(bits) = duty else { return self.carry(cx, book, cargo, peer, &duty) };
        let others = tree::row(&cargo.crowd, peer, bits)
            .iter()
            .copied()
            .filter(|&p| p != peer && p != cx.me);
        let (mut plan, survey) = (Plan::new(cargo.scope), self.survey(cx, book));
        // Those who don't know the group may be many, and would hand it to and fro.
        match cargo.scope {
            Scope::Site => plan.delegate(&survey, duty, others.collect(), false),
            _ => plan.cover(&survey, others, 1),
        }
        let bounced = Duty::These { reachable: vec![peer.short()], lost: Vec::new(), hops: 0 };
        if self.duties.is_new(cx, &cargo.item, &bounced) {
            self.dispatch(cx, book, Arc::new(cargo), plan, 0);
        }
    }

    /// Pushes an item to its whole audience, but for `except`.
    ///
    /// If much of that is far away there are several sites, and probably thin pipes between them.
    /// Then most rows are served in this site alone, and only a few carry the item across.
    fn cover_all(
        &mut self,
        cx: &mut Context,
        book: &Book,
        cargo: Cargo,
        except: PersonId,
        receipts: usize,
    ) {
        if let Some(plan) = self.through_gateway(cx, book, &cargo, except) {
            return self.dispatch(cx, book, Arc::new(cargo), plan, receipts);
        }
        let (audience, me) = (
            cargo.crowd.iter().copied().filter(|&person| person != except).collect::<Vec<_>>(),
            cx.me,
        );
        let survey = self.survey(cx, book);
        let is_split = cargo.scope == Scope::Whole && tree::has_sites(&survey, &audience, me);
        let mut plan = Plan::new(if is_split { Scope::Site } else { cargo.scope });
        let (mut crossing, mut direct) = (Plan::new(Scope::Crossing), Plan::new(Scope::Whole));
        // Sites are served by the rows of the whole group, whose members have been measured.
        let members = if plan.scope == Scope::Site { book.seats().standing().len() } else { 0 };
        match tree::row_bits(audience.len().max(members)) {
            0 => plan.cover(
                &survey,
                audience.iter().copied().filter(|&other| other != me),
                tuning::MOST_HOPS,
            ),
            bits => {
                let mut rows: Vec<_> = tree::rows(&audience, me, bits).collect();
                // The first row always crosses, so its members know which far ones answer. The others
                // take turns, since a small site may have nobody in it.
                if is_split && rows.len() > 1 {
                    let turn = usize::from(codec::hash::<1, _>("crossing", &cargo.item)[0]);
                    let second = 1 + turn % (rows.len() - 1);
                    rows.swap(1, second);
                } else if !is_split && cargo.scope == Scope::Whole && cargo.class.is_live() {
                    // The longest row takes its relay longest, so it begins first.
                    rows.sort_by_key(|row| Reverse(row.len()));
                    direct.legs.extend(tree::witnesses(&survey, &audience, me).take(receipts));
                }
                let is_piece = matches!(*cargo.item, Item::Piece(_));
                // Pieces have their spares.
                let is_spared = is_piece && !cargo.class.is_live();
                let crossings = if is_spared { 1 } else { tuning::CROSSINGS };
                let is_calm = is_piece && tree::is_calm(&survey, &audience, me);
                for (at, mut row) in rows.into_iter().enumerate() {
                    let plan = if is_split && at < crossings { &mut crossing } else { &mut plan };
                    if let Item::Piece(piece) = &*cargo.item {
                        tree::take_turn(&survey, &mut row, piece, is_calm);
                    }
                    plan.delegate(&survey, Duty::Row(bits), row, is_piece && is_calm);
                }
            }
        }
        let of_relays = receipts - direct.legs.len();
        for (plan, receipts) in [(crossing, 0), (plan, of_relays), (direct, receipts - of_relays)] {
            let cargo = Cargo { scope: plan.scope, ..cargo.clone() };
            self.dispatch(cx, book, Arc::new(cargo), plan, receipts);
        }
    }

    /// If nearly all of a large audience lies beyond one member, that one is given the item once to
    /// spread as its own. A copy for each row would have it send to every member itself.
    fn through_gateway(
        &self,
        cx: &Context,
        book: &Book,
        cargo: &Cargo,
        except: PersonId,
    ) -> Option<Plan> {
        let is_large = cargo.scope == Scope::Whole && cargo.crowd.len() > tuning::DIRECT_MEMBERS;
        let gateway = is_large.then(|| self.routes.gateway(cx, cargo.crowd.len()))??;
        let is_this_side = |&person: &PersonId| {
            ![cx.me, except, gateway].contains(&person)
                && (cx.links.reach(person) < Reach::Suspect
                    || self.routes.via(cx, person).is_some_and(|via| via != gateway))
        };
        let others: Vec<_> = cargo.crowd.iter().copied().filter(is_this_side).collect();
        let is_fit = book.seats().stands(gateway) && cargo.crowd.lists(gateway);
        (is_fit && others.len() <= tuning::DIRECT_MEMBERS).then_some(())?;
        let mut plan = Plan::new(Scope::Whole);
        let leg = Leg { to: gateway, duty: Duty::Everyone, detour: None };
        plan.legs.extend((gateway != except).then_some(leg));
        plan.cover(&self.survey(cx, book), others.into_iter(), tuning::MOST_HOPS);
        Some(plan)
    }

    /// When [`Spread::muster`] or the routes next have something to do.
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.routes.deadline(), self.muster.deadline()])
    }

    /// A peer has stopped answering. Across sites that is [`Spread::scout`]'s business.
    pub fn on_lost(&mut self, cx: &Context, book: &Book, peer: PersonId) {
        if book.seats().is_large() && book.seats().stands(peer) && !cx.links.has_sites() {
            self.muster.on_lost(cx.now);
        }
    }

    /// Makes sure of this node's relays, if members have been lost.
    pub fn muster(&mut self, cx: &mut Context, book: &Book) {
        let survey = Survey { cx, book, routes: &self.routes };
        for relay in self.muster.poll(cx, &survey, book.seats().standing()) {
            cx.locate(relay);
            cx.links.ping(cx.now, relay);
        }
    }

    /// Where there are several sites, opens sessions until every row has near relays. Says
    /// whether there is more to do.
    pub fn scout(&mut self, cx: &mut Context, book: &Book) -> bool {
        if !cx.spans_sites(book.seats().standing().len()) {
            return false;
        }
        // Most who are tried will be far. So while members are lost, and until their return has
        // been dealt with, one for each row has to do.
        if book.seats().standing().iter().any(|&person| cx.links.reach(person) == Reach::Lost) {
            self.troubled_until = cx.now + tuning::TROUBLE_MEMORY;
        }
        let wanted = if cx.now < self.troubled_until { 1 } else { tuning::NEAR_RELAYS };
        let (survey, members) = (self.survey(cx, book), book.seats().standing());
        let next = if cx.links.is_steady() && tree::has_sites(&survey, members, cx.me) {
            tree::unscouted(&survey, members, cx.me, wanted)
        } else {
            Vec::new()
        };
        for &person in &next {
            cx.locate(person);
            cx.links.befriend(cx.now, person);
        }
        !next.is_empty()
    }

    /// A push has gone unacknowledged. It is still being retried, and now goes another way too.
    pub fn on_late(
        &mut self,
        cx: &mut Context,
        book: &Book,
        Fallback { cargo, detour, .. }: Fallback,
    ) {
        let mut plan = Plan::new(cargo.scope);
        match detour {
            Detour::Delegate(duty, candidates) => {
                plan.delegate(&self.survey(cx, book), duty, candidates, false)
            }
            // Another site's envoys fetch the bulk that they lack, once the pipe lets them.
            Detour::Around(targets, _)
                if cargo.class == Class::Keys
                    && cargo.scope == Scope::Whole
                    && targets.first().is_some_and(|&silent| cx.links.is_far(silent))
                    && self.has_sites(cx, book) => {}
            Detour::Around(mut silent, hops) => {
                let others = silent.split_off(silent.len().min(1));
                plan.cover(&self.survey(cx, book), others.into_iter(), hops);
                // Bulk is late mostly when the links are full, and more copies would not help. And
                // for a crossing one detour is enough, since whoever gets it covers their site.
                if cargo.class.is_live() && cargo.scope == Scope::Whole
                    || cargo.scope == Scope::Crossing
                        && plan.legs.is_empty()
                        && self.duties.is_new(cx, &cargo.item, &Duty::Row(0))
                {
                    self.plan_detour(
                        cx,
                        book,
                        &mut plan,
                        &cargo,
                        silent,
                        hops.min(tuning::BLIND_HOPS),
                    );
                }
            }
        }
        self.dispatch(cx, book, cargo, plan, 0);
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
        let routed = self.routes.via(cx, first).filter(|_| cargo.scope != Scope::Crossing);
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

    /// Has the lost members looked for who have missed an item.
    ///
    /// If everyone looked for those in other sites, the probes alone would fill the pipe when it
    /// comes back. So only a crossing does, for one of them.
    fn look_for(&self, cx: &mut Context, book: &Book, mut missed: Vec<PersonId>, scope: Scope) {
        if !missed.is_empty() && self.has_sites(cx, book) {
            let far = missed.iter().copied().filter(|&person| cx.links.seems_far(person));
            if let Some(person) = far.choose(&mut cx.rng).filter(|_| scope != Scope::Site) {
                cx.links.ping(cx.now, person);
            }
            missed.retain(|&person| cx.links.is_near(person));
        }
        missed.into_iter().for_each(|person| cx.links.miss(cx.now, person));
    }

    /// Whether the group is served site by site.
    pub fn has_sites(&self, cx: &Context, book: &Book) -> bool {
        let members = book.seats().standing();
        cx.spans_sites(members.len()) && tree::has_sites(&self.survey(cx, book), members, cx.me)
    }

    /// Sends the commits that have been planned, each with its key sealed for its receiver.
    pub fn send_commits(&mut self, cx: &mut Context, keys: &Keys) {
        for (to, mut push, fallback) in self.commits.drain(..) {
            if let Item::Commit(commit) = &*push.item {
                push.key = keys.seal_for(&mut cx.local(), commit.header.id().into(), to);
            }
            cx.send(to, Class::Live, &Frame::Push(self.group.short(), push), fallback);
        }
    }

    fn dispatch(
        &mut self,
        cx: &mut Context,
        book: &Book,
        cargo: Arc<Cargo>,
        plan: Plan,
        mut receipts: usize,
    ) {
        let is_short_of_answers =
            plan.legs.iter().filter(|leg| cx.links.reach(leg.to) <= Reach::Far).count() < receipts;
        // A route may lead through a former member, who can't carry a later message and should not
        // learn who wrote it and when.
        let is_message = matches!(cargo.item.audience(), Audience::Readers(_));
        let can_carry =
            |leg: &Leg| !is_message || leg.duty == Duty::None || cargo.crowd.lists(leg.to);
        for Leg { to, duty, detour } in plan.legs.into_iter().filter(can_carry) {
            let wants_receipt =
                receipts > 0 && (is_short_of_answers || cx.links.reach(to) <= Reach::Far);
            receipts -= usize::from(wants_receipt);
            let has_crossed = cargo.scope == Scope::Crossing && cx.links.seems_far(to);
            let scope = if has_crossed { Scope::Crossed } else { cargo.scope };
            let push = Push { duty, scope, wants_receipt, key: None, item: cargo.item.clone() };
            let fallback =
                detour.map(|detour| Fallback { group: self.group, cargo: cargo.clone(), detour });
            if let Item::Commit(_) = *cargo.item {
                self.commits.push((to, push, fallback));
                continue;
            }
            // Only a reader can restore a brief.
            let frame = if cargo.crowd.lists(to) { Frame::push } else { Frame::Push };
            cx.send(to, cargo.class, &frame(self.group.short(), push), fallback);
        }
        self.look_for(cx, book, plan.missed, cargo.scope);
        for person in plan.scout {
            cx.locate(person);
            cx.links.befriend(cx.now, person);
        }
    }
}
