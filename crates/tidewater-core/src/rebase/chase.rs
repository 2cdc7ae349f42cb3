//! Finding the winner and getting into it.
//!
//! The winner is the best head that a standing member has claimed to be in. Usually its notice
//! and commit come by the push, and the parent is this node's head. If they don't, a member is
//! asked the way, and answers with commits to replay or with "rejoin". To rejoin, this node sends
//! a *ticket*, a fresh key package; somebody swaps its leaf in their next commit, and it opens the
//! Welcome. That is the same whether it lost a fork, slept for 400 epochs or lost its disk, and
//! nobody waits for it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::bodies::{self, Bodies, Path};
use crate::{
    api::Via,
    codec,
    context::{Cargo, Context},
    epochs::{
        Keys,
        branch::Foothold,
        header::{Epoch, EpochTag},
        keyring::Known,
        winner,
    },
    ids::{GroupId, PersonId},
    link::{Class, Reach},
    mls::{OwnPackage, Stamp},
    repair::{proofs, rounds::Rounds},
    spread::Spread,
    time::{Instant, earliest},
    tuning,
    wire::{AskWay, Audience, Basis, BodyKind, Duty, Frame, Item, Push, Scope, Talk, Way},
};

/// A head that a member said that it was in.
struct Claim {
    head: EpochTag,
    at: Instant,
    /// Whether it said so to this node, rather than in a notice to everyone.
    is_personal: bool,
    /// How often it has been asked the way since this node last moved.
    asks: u32,
}

struct Ticket {
    package: OwnPackage,
    serial: u64,
    /// How many refreshes had been asked for when it was made.
    refreshes: u64,
    sent_at: Instant,
    /// The least height that it can have been committed on.
    height: u64,
    /// The target when it was last sent, and how often it has been sent for that one.
    sent_for: (Option<EpochTag>, u32),
}

/// How the present attempt to get in is going.
struct Attempt {
    since: Instant,
    asking: Option<(PersonId, Instant)>,
    not_before: Instant,
    /// When to ask, as last worked out.
    ask_at: Instant,
    /// How often pieces have been asked for since any came.
    piece_asks: u32,
    pieces_at: Option<Instant>,
    /// Drawn from 0 to 1, to choose those who ask in other sites.
    lot: f32,
    /// When it may next ask for pieces in another site.
    may_cross_at: Instant,
    /// By way of whom and to whom it was told to send a ticket.
    advice: Option<(PersonId, PersonId)>,
    /// How many tickets it has been told to send.
    tickets: usize,
    referral: Option<PersonId>,
    /// How many referrals have come to nothing since the last ticket.
    referrals: u32,
    in_full: bool,
}

impl Attempt {
    /// Whether this node is one of the few in a site of this size who ask in another. They
    /// take turns.
    fn is_envoy(&self, now: Instant, site: usize) -> bool {
        // Each has its own stretch of time, so that they don't fetch the same thing together.
        let turns =
            (now - self.since).div_duration_f32(tuning::ENVOY_INTERVAL) % site.max(1) as f32;
        (self.lot * site as f32 - turns).abs() < 0.75 || site < 4
    }
}

/// One group's chase.
pub struct Chase {
    group: GroupId,
    /// Only claims that beat this node's head.
    claims: BTreeMap<PersonId, Claim>,
    /// A better head that a member is on its way to, and until when that is believed.
    hearsay: Option<(EpochTag, Instant)>,
    attempt: Option<Attempt>,
    spoiled: Vec<EpochTag>,
    /// States that a Welcome led through, of which the client has not been told.
    passed: Vec<EpochTag>,
    /// Newest first.
    tickets: VecDeque<Ticket>,
    pub bodies: Bodies,
}

impl Chase {
    pub fn new(group: GroupId) -> Chase {
        let (claims, hearsay, attempt, spoiled, passed, tickets, bodies) = Default::default();
        Chase { group, claims, hearsay, attempt, spoiled, passed, tickets, bodies }
    }

    /// The head to move to, if this node is not in the winner.
    pub fn target(&self, keys: &Keys) -> Option<EpochTag> {
        winner::winner(keys.branch.tag(), self.claims.values().map(|claim| claim.head))
    }

    /// A member who is in the target.
    pub fn witness(&self, cx: &Context, target: EpochTag) -> Option<PersonId> {
        let witnesses = self.claims.iter().filter(|(_, claim)| claim.head == target);
        witnesses.map(|(&person, _)| person).min_by_key(|&person| cx.links.reach(person))
    }

    /// Whether an epoch is beaten by one that does not descend from it, so that spreading its
    /// bodies would be a waste.
    pub fn is_beaten(&self, keys: &Keys, epoch: EpochTag) -> bool {
        let Some(best) = self.target(keys).or(keys.branch.tag()) else { return false };
        winner::beats(best, Some(epoch))
            && keys.keyring.ancestry(best).all(|known| known.epoch.tag() != epoch)
    }

    /// Whether this node has to leave committing to those in a better head, or two branches
    /// would leapfrog. A winner that it can't get into does not hold it up for ever if it
    /// `is_pressed` by an update or a message of its own.
    pub fn must_wait(&self, cx: &Context, keys: &Keys, is_pressed: bool) -> bool {
        let is_believed = |(head, until)| cx.now < until && winner::beats(head, keys.branch.tag());
        let is_large = keys.book.seats().standing().len() > tuning::DIRECT_MEMBERS;
        let factor = if is_large { tuning::FAR_PATIENCE } else { 1 };
        let is_hopeful = |attempt: &Attempt| {
            !is_pressed || cx.now - attempt.since < cx.trips(tuning::GIVE_UP_TRIPS * factor)
        };
        self.attempt.as_ref().map_or(self.hearsay.is_some_and(is_believed), is_hopeful)
    }

    /// A member says that it is in this head, or in none.
    pub fn on_claim(
        &mut self,
        cx: &Context,
        keys: &Keys,
        person: PersonId,
        head: Option<EpochTag>,
    ) {
        let asks = self.claims.remove(&person).map_or(0, |claim| claim.asks);
        if let Some(head) =
            head.filter(|&head| person != cx.me && winner::beats(head, keys.branch.tag()))
        {
            self.claims.insert(person, Claim { head, at: cx.now, is_personal: true, asks });
            self.prune(cx, keys);
        }
    }

    /// A member has made this epoch. Notices overtake each other, so it undoes no later claim.
    pub fn on_notice(&mut self, cx: &Context, keys: &Keys, author: PersonId, head: EpochTag) {
        if self.claims.get(&author).is_none_or(|claim| claim.head < head) {
            self.on_claim(cx, keys, author, Some(head));
            self.claims.entry(author).and_modify(|claim| claim.is_personal = false);
        }
    }

    pub fn on_hearsay(&mut self, cx: &Context, head: EpochTag) {
        if self.hearsay.is_none_or(|(known, _)| known != head) {
            self.hearsay = Some((head, cx.now + cx.patience(tuning::HEARSAY_TRIPS)));
        }
    }

    pub fn on_busy(&mut self, cx: &mut Context, peer: PersonId) {
        if let Some(attempt) = &mut self.attempt
            && attempt.asking.take_if(|asking| asking.0 == peer).is_some()
        {
            attempt.referrals = 0;
            attempt.not_before = cx.now + cx.trips(1) + cx.up_to(cx.trips(tuning::GATHER_TRIPS));
        }
    }

    /// Takes in a member's directions. `refreshes` is how many this node has been asked for.
    pub fn on_way(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        spread: &mut Spread,
        (peer, way): (PersonId, &Way),
        refreshes: u64,
    ) {
        let Some(attempt) = &mut self.attempt else { return };
        let members = keys.book.seats().standing().len();
        let patience = cx.patience(tuning::TICKET_TRIPS)
            + cx.links.airtime(members * tuning::REJOIN_BYTES_PER_MEMBER);
        let backoff = 1 << attempt.tickets.min(tuning::MOST_SLOWDOWNS);
        let last = self
            .tickets
            .front()
            .filter(|ticket| ticket.sent_at >= attempt.since && members > tuning::DIRECT_MEMBERS);
        let granted = last
            .filter(|ticket| cx.now - ticket.sent_at < patience * backoff)
            .map(|ticket| ticket.serial);
        let is_granted = |serial| granted == Some(serial);
        let patience = patience * cx.across_sites(members, tuning::SITES_PATIENCE);
        let was_asked = attempt.asking.take_if(|asking| asking.0 == peer).is_some();
        match way {
            Way::None(head) => {
                attempt.not_before = cx.now + cx.trips(tuning::GATHER_TRIPS);
                // An author who has lost its disk has lost the body too.
                if attempt.referrals > 0 && head.is_none() {
                    attempt.referrals = tuning::MOST_REFERRALS;
                }
                self.on_claim(cx, keys, peer, *head);
            }
            Way::Referral(other) if cx.links.reach(*other) == Reach::Lost => {
                attempt.referrals = tuning::MOST_REFERRALS;
            }
            Way::Referral(other) => {
                attempt.referral = Some(*other);
                attempt.referrals += 1;
            }
            Way::Steps(steps) => {
                attempt.not_before = cx.now + cx.trips(tuning::GATHER_TRIPS);
                for (proof, kind, body) in steps.iter().take(bodies::most_steps(cx, keys)) {
                    match keys.keyring.learn(&cx.records, cx.now, &keys.book, proof) {
                        Some(known) => _ = self.bodies.add(cx.now, &known.epoch, *kind, body),
                        None => attempt.in_full = true,
                    }
                }
                steps.last().inspect(|(proof, ..)| {
                    self.on_claim(cx, keys, peer, Some(proof.header.id().into()))
                });
            }
            // In a crowd, a Welcome that is slow to come is not lost, and a new ticket would only
            // have it made and spread all over again.
            Way::Rejoin { head, serial, .. } if was_asked && is_granted(*serial) => {
                attempt.not_before = cx.now + cx.trips(tuning::ANSWER_TRIPS);
                attempt.referrals = 0;
                keys.keyring.learn(&cx.records, cx.now, &keys.book, head);
                self.on_claim(cx, keys, peer, Some(head.header.id().into()));
            }
            Way::Rejoin { head, serial, committer } if was_asked => {
                attempt.tickets += 1;
                attempt.not_before = cx.now + patience;
                attempt.advice = committer.map(|committer| (peer, committer));
                attempt.referrals = 0;
                keys.keyring.learn(&cx.records, cx.now, &keys.book, head);
                self.on_claim(cx, keys, peer, Some(head.header.id().into()));
                self.send_ticket(
                    cx,
                    keys,
                    spread,
                    (*serial, refreshes),
                    committer.map(|committer| (peer, committer)),
                );
            }
            // Only once: if that ticket comes to nothing, it takes a member of the winner to say why.
            &Way::Likewise { serial, via, committer } if was_asked && attempt.advice.is_none() => {
                attempt.not_before = cx.now + patience;
                attempt.advice = Some((via, committer));
                self.send_ticket(cx, keys, spread, (serial, refreshes), Some((via, committer)));
            }
            Way::Rejoin { .. } | Way::Likewise { .. } => {
                attempt.not_before = attempt.not_before.max(cx.now + cx.trips(tuning::GATHER_TRIPS))
            }
        }
    }

    /// The answer to a member who asks the way. After a long split there may be hundreds of losers
    /// and few winners to ask, so the losers pass on what they are told.
    pub fn serve(&self, cx: &Context, keys: &Keys, peer: PersonId, ask: &AskWay) -> Talk {
        let advice = self.attempt.as_ref().and_then(|attempt| attempt.advice);
        let shared =
            keys.branch.head().filter(|head| ask.footholds.first() == Some(&head.epoch.tag()));
        match (advice, shared) {
            (Some((via, committer)), Some(head))
                if keys.book.seats().stands(peer)
                    && head.epoch.roster.len() > tuning::DIRECT_MEMBERS =>
            {
                Talk::Way(Way::Likewise { serial: head.state.serial(peer), via, committer })
            }
            _ => self.bodies.serve(cx, keys, peer, ask),
        }
    }

    /// When this node last sent a ticket.
    pub fn ticket_sent_at(&self) -> Option<Instant> {
        self.tickets.front().map(|ticket| ticket.sent_at)
    }

    /// Asks for a leaf in place of the one with this serial.
    ///
    /// In a large group a new ticket goes only to the likely committer, by way of a member who
    /// reaches them. If that comes to nothing it goes to everyone, and anyone may commit it.
    pub fn send_ticket(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        spread: &mut Spread,
        (serial, refreshes): (u64, u64),
        route: Option<(PersonId, PersonId)>,
    ) {
        let last = self.tickets.front().map_or(0, |ticket| ticket.serial);
        let is_repeat = self
            .tickets
            .front()
            .is_some_and(|ticket| ticket.serial > serial && ticket.refreshes == refreshes);
        if !is_repeat {
            // Nobody may use up the serials by naming an absurd one.
            let serial = serial.clamp(last, last + u64::from(u32::MAX)) + 1;
            let package = cx.mls.package(Some(Stamp { group: self.group.short(), serial }));
            self.tickets.truncate(tuning::OWN_TICKETS - 1);
            self.tickets.push_front(Ticket {
                package,
                serial,
                refreshes,
                sent_at: cx.now,
                height: u64::MAX,
                sent_for: (None, 0),
            });
        }
        let target = self.target(keys);
        let ticket = &mut self.tickets[0];
        ticket.sent_for =
            (target, if ticket.sent_for.0 == target { ticket.sent_for.1 + 1 } else { 1 });
        ticket.sent_at = cx.now;
        ticket.height = ticket.height.min(target.or(keys.branch.tag()).map_or(0, |tag| tag.height));
        let everyone = crate::epochs::roster::Roster::new(keys.book.seats().standing().to_vec());
        let is_large = everyone.len() > tuning::DIRECT_MEMBERS;
        let is_early = ticket.sent_for.1 <= 2;
        // At the far end of a tunnel there may be nobody in between who would carry a ticket.
        if let Some((via, _)) = route.filter(|&(via, _)| cx.is_tunnelled(via)) {
            let item = Arc::new(Item::Ticket(ticket.package.package.clone(), Some(via)));
            let push = Push {
                duty: Duty::None,
                scope: Scope::Whole,
                wants_receipt: false,
                key: None,
                item,
            };
            let frame = codec::encode(&Frame::Push(self.group.short(), push));
            return cx.tunnels.links.send(cx.now, via, Class::Live, frame.into(), None);
        }
        let route = route.filter(|(via, committer)| is_early && (is_large || via == committer));
        let item =
            Item::Ticket(ticket.package.package.clone(), route.map(|(_, committer)| committer));
        let cargo = Cargo::new(Arc::new(item), everyone, None);
        match route {
            Some((via, committer)) => spread.send_via(cx, cargo, via, committer),
            None => spread.broadcast(cx, &keys.book, [cargo]),
        }
    }

    pub fn deadline(&self, cx: &Context) -> Option<Instant> {
        let ask = self.attempt.as_ref().map(|attempt| match attempt.asking {
            Some((peer, asked_at)) => cx.answer_due(peer, asked_at),
            None => attempt.ask_at,
        });
        let doubt = self.hearsay.map(|(_, until)| until).filter(|&until| until > cx.now);
        earliest([ask, doubt])
    }

    /// Moves as far towards the winner as the bodies at hand allow, and asks for the rest.
    pub fn poll(&mut self, cx: &mut Context, keys: &mut Keys, spread: &Spread, rounds: &Rounds) {
        self.bodies.expire(cx.now);
        let awaited = loop {
            self.prune(cx, keys);
            let Some(target) = self.target(keys) else {
                self.attempt = None;
                return;
            };
            let footholds: Vec<_> =
                keys.branch.footholds().map(|foothold| foothold.epoch.tag()).collect();
            let lowest = self.lowest_welcome(cx, keys);
            let most_steps = bodies::most_steps(cx, keys);
            let Some(path) = bodies::path(
                &keys.keyring,
                target,
                cx.me,
                &footholds,
                &self.spoiled,
                lowest,
                most_steps,
            ) else {
                break Vec::new();
            };
            let is_ready = |(known, kind): &&(Known, _)| {
                self.bodies.get(known.epoch.tag(), *kind).is_some()
                    && keys.book.holds_all(&known.epoch.header.ledger)
            };
            let ready = path.steps.iter().take_while(is_ready).count();
            let reached =
                path.steps[..ready].last().map(|(known, _)| known.epoch.tag()).or(path.from);
            if reached.is_none_or(|reached| !winner::beats(reached, keys.branch.tag())) {
                break path.steps[ready..].to_vec();
            }
            self.walk(cx, keys, Path { from: path.from, steps: path.steps[..ready].to_vec() });
        };

        let now = cx.now;
        let lot = cx.rng.random();
        let first = || Attempt {
            since: now,
            asking: None,
            not_before: now,
            ask_at: now,
            piece_asks: 0,
            pieces_at: None,
            lot,
            may_cross_at: now,
            advice: None,
            tickets: 0,
            referral: None,
            referrals: 0,
            in_full: false,
        };
        let attempt = self.attempt.get_or_insert_with(first);
        attempt.asking.take_if(|&mut (peer, asked_at)| cx.answer_due(peer, asked_at) <= now);
        let mut lacking = Vec::new();
        attempt.ask_at = match awaited.first().cloned() {
            // It is the ledger that is lacking. Asking the way again at least brings a fresh claim.
            Some((known, kind)) if self.bodies.get(known.epoch.tag(), kind).is_some() => {
                attempt.not_before.max(attempt.since) + cx.patience(tuning::TICKET_TRIPS)
            }
            Some((known, kind)) => {
                // In a small group a body comes with its notice or not at all, and the way is cheap.
                let is_small = known.epoch.roster.len() <= tuning::DIRECT_MEMBERS;
                let spreading = match is_small {
                    true => cx.trips(tuning::PIECE_TRIPS),
                    false => bodies::waiting_time(cx, &known.epoch, kind),
                };
                let announced = known.learned_at.map(|at| at + spreading);
                let progress =
                    spread.assembly.progress_at(Audience::Entrants(known.epoch.tag(), kind));
                let expected = progress.map(|at| at + cx.trips(tuning::PIECE_TRIPS)).max(announced);
                if std::mem::replace(&mut attempt.pieces_at, progress) != progress {
                    attempt.piece_asks = 0;
                }
                // In a large group, asking the way too soon has hundreds fetch what is about to come.
                let is_crowded =
                    known.epoch.members(kind == BodyKind::Welcome).len() > tuning::DIRECT_MEMBERS;
                let is_early = is_crowded && announced.is_some_and(|at| now < at + 2 * spreading);
                let asks =
                    if is_small { u32::from(progress.is_some()) } else { tuning::PIECE_ASKS };
                if is_early || attempt.piece_asks < asks {
                    let is_overdue = |(at, (step, kind)): &(usize, (Known, BodyKind))| {
                        let due_at =
                            step.learned_at.map(|at| at + bodies::spreading_time(cx, &step.epoch));
                        *at == 0
                            || self.bodies.get(step.epoch.tag(), *kind).is_none()
                                && due_at <= Some(now)
                    };
                    let overdue =
                        awaited.into_iter().enumerate().filter(is_overdue).map(|(_, step)| step);
                    lacking.extend(overdue.take(tuning::BODIES_ASKED));
                }
                // A ticket that has been granted is no longer a reason to wait.
                attempt.not_before = attempt.not_before.min(now + cx.trips(tuning::PIECE_TRIPS));
                attempt.not_before.max(expected.unwrap_or(now))
            }
            None => attempt.not_before.max(attempt.since + cx.trips(1) / 2),
        };
        if attempt.asking.is_some() || attempt.ask_at > now {
            return;
        }
        let home = rounds.home_size(cx, &keys.book);
        // A few lost pieces are the usual trouble, and anyone who had the same push may have them.
        let is_envoy =
            keys.branch.head().is_none() || home.is_none_or(|home| attempt.is_envoy(now, home));
        let mut asks = Vec::new();
        let may_cross = attempt.may_cross_at <= now;
        for (known, kind) in lacking {
            // A piece that a whole site lacks has to be fetched from another, by a few.
            let is_far = home.is_some()
                && is_envoy
                && attempt.piece_asks % 4 == 1
                && may_cross
                && !cx.links.is_strained(now);
            if is_far {
                attempt.may_cross_at = now + 2 * tuning::ENVOY_INTERVAL;
            }
            let is_fit = |&person: &PersonId| match cx.links.reach(person) {
                Reach::Near => !is_far && (home.is_none() || cx.links.is_near(person)),
                reach => is_far && reach == Reach::Far,
            };
            let fit: Vec<_> =
                known.epoch.members(kind == BodyKind::Welcome).into_iter().filter(is_fit).collect();
            // Those who are known to be further on are the likeliest, but may be few and busy.
            let further = fit
                .iter()
                .filter(|person| self.claims.get(person).is_some_and(|claim| claim.is_personal));
            let further = further.choose(&mut cx.rng).filter(|_| cx.rng.random_ratio(2, 3));
            let helper = further.or(fit.choose(&mut cx.rng));
            let held = spread.assembly.held(Audience::Entrants(known.epoch.tag(), kind));
            asks.extend(
                helper.map(|&helper| {
                    (helper, Talk::AskPieces(known.epoch.tag(), kind, held, is_far))
                }),
            );
        }
        if !asks.is_empty() {
            attempt.piece_asks += 1;
            attempt.not_before = now + cx.trips(tuning::PIECE_TRIPS);
            attempt.ask_at = attempt.not_before;
            asks.into_iter().for_each(|(helper, ask)| cx.talk(self.group, helper, ask));
        } else {
            attempt.piece_asks = 0;
            self.ask(cx, keys, rounds.neighbours(), (home, is_envoy));
        }
    }

    /// After a wipe, the Welcome that first let this node in is for a card whose secret is gone.
    /// Fetching it, or waiting for it, would only put off the ticket.
    fn lowest_welcome(&self, cx: &Context, keys: &Keys) -> u64 {
        let card = keys.book.package(&cx.records, cx.me);
        if card.is_none_or(|card| card == cx.own.package().package) {
            return 0;
        }
        self.tickets.iter().map(|ticket| ticket.height + 1).min().unwrap_or(u64::MAX)
    }

    fn prune(&mut self, cx: &Context, keys: &Keys) {
        let factor = cx.across_sites(keys.book.seats().standing().len(), tuning::SITES_PATIENCE);
        let life = tuning::CLAIM_LIFE.max(cx.trips(2 * tuning::TICKET_TRIPS)) * factor;
        let is_member = keys.book.seats().stands(cx.me);
        self.claims.retain(|&person, claim| {
            let is_live = cx.now - claim.at < life
                && (claim.asks == 0
                    || cx.links.reach(person) != Reach::Lost
                    || cx.is_tunnelled(person));
            is_member
                && is_live
                && keys.book.seats().stands(person)
                && winner::beats(claim.head, keys.branch.tag())
        });
    }

    /// Opens each step's body, and enters the last epoch. One that won't open is never tried again.
    fn walk(&mut self, cx: &mut Context, keys: &mut Keys, Path { from, steps }: Path) {
        let mut here =
            keys.branch.footholds().find(|foothold| Some(foothold.epoch.tag()) == from).cloned();
        self.passed.retain(|&tag| keys.branch.footholds().any(|kept| kept.epoch.tag() == tag));
        let is_welcomed = from.is_some_and(|from| self.passed.contains(&from));
        let mut via = if is_welcomed { Via::Welcomed } else { Via::Processed(0) };
        for (known, kind) in steps {
            let Some(next) = self.open(cx, &known.epoch, kind, here.as_ref()) else {
                tracing::debug!(epoch = ?known.epoch.tag(), ?kind, "a body would not open");
                self.spoiled.truncate(tuning::MOST_REPLAYED);
                self.spoiled.insert(0, known.epoch.tag());
                return;
            };
            cx.stats.commits_processed += u64::from(kind == BodyKind::Commit);
            via = match (kind, via) {
                (BodyKind::Commit, Via::Processed(count)) => Via::Processed(count + 1),
                _ => Via::Welcomed,
            };
            let passed = here.replace(next).filter(|passed| Some(passed.epoch.tag()) != from);
            if let Some(passed) = passed {
                self.passed.extend((via == Via::Welcomed).then_some(passed.epoch.tag()));
                keys.branch.keep(cx.now, passed);
            }
        }
        if let Some(reached) = here {
            let lag = cx.up_to(tuning::STATE_LAG);
            keys.branch.enter(&mut cx.records, &mut keys.keyring, cx.now, (reached, via), lag);
            self.attempt = None;
            self.claims.values_mut().for_each(|claim| claim.asks = 0);
        }
    }

    fn open(
        &self,
        cx: &Context,
        epoch: &Arc<Epoch>,
        kind: BodyKind,
        parent: Option<&Foothold>,
    ) -> Option<Foothold> {
        let body = self.bodies.get(epoch.tag(), kind)?;
        if kind == BodyKind::Commit {
            let entered = cx.mls.process(self.group, &parent?.state, epoch.header.author, body)?;
            return Foothold::checked(epoch, entered, parent?.refreshes);
        }
        let tickets = self.tickets.iter().map(|ticket| (&ticket.package, ticket.refreshes));
        tickets.chain([(cx.own.package(), 0)]).find_map(|(package, refreshes)| {
            Foothold::checked(epoch, cx.mls.join(self.group, body, package)?, refreshes)
        })
    }

    /// Asks the way of someone who was recommended, or else who is known to be further on and has
    /// been asked least. A notice names only its author, who can't serve everyone, so failing a
    /// nearer witness any neighbour is tried first: it has probably had the same push.
    fn ask(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        neighbours: &[PersonId],
        (home, is_envoy): (Option<usize>, bool),
    ) {
        let (target, members) = (self.target(keys), keys.book.seats().standing().len());
        let lowest_welcome = self.lowest_welcome(cx, keys);
        let Some(attempt) = &mut self.attempt else { return };
        let cost = |(person, claim): &(&PersonId, &mut Claim)| {
            let reach = cx.links.reach(**person) as u32;
            claim.asks
                + reach
                + u32::from(Some(claim.head) != target)
                + 2 * u32::from(!claim.is_personal)
        };
        let Some((&witness, claim)) = self.claims.iter_mut().min_by_key(cost) else { return };
        claim.asks += 1;
        let near: Vec<_> = neighbours
            .iter()
            .copied()
            .filter(|&person| {
                cx.links.reach(person) == Reach::Near
                    && (home.is_none() || cx.links.is_near(person))
            })
            .collect();
        let is_remote = (cx.links.reach(witness) != Reach::Near || !claim.is_personal)
            && !claim.asks.is_multiple_of(8)
            && members > tuning::DIRECT_MEMBERS
            && (home.is_none() || !is_envoy);
        let neighbour = near.choose(&mut cx.rng).copied().filter(|_| is_remote);
        let mut peer = attempt.referral.take().or(neighbour).unwrap_or(witness);
        // Only a few in a site ask in another. The rest get it from them, also the advice to rejoin.
        if (!is_envoy || home.is_some() && cx.links.is_strained(cx.now)) && !cx.links.is_near(peer)
        {
            peer = near.choose(&mut cx.rng).copied().unwrap_or(peer);
        }
        attempt.asking = Some((peer, cx.now));
        attempt.not_before = cx.now + cx.trips(1);
        let ask = AskWay {
            footholds: keys.branch.footholds().map(|foothold| foothold.epoch.tag()).collect(),
            spoiled: self.spoiled.clone(),
            lowest_welcome,
            was_referred: attempt.referrals >= tuning::MOST_REFERRALS,
            basis: if attempt.in_full { Basis::Nothing } else { proofs::basis(keys) },
        };
        cx.talk(self.group, peer, Talk::AskWay(ask));
    }
}
