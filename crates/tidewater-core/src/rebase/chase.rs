//! Getting into the winner.
//!
//! Usually its notice and commit come by the push, and the parent is this node's head. If the
//! headers show no way there, a member is asked, and answers with the steps to replay or with
//! "rejoin". Bodies that are lacking are [fetched](super::fetch).

use std::{collections::VecDeque, sync::Arc};

use rand::seq::IteratorRandom;

use super::{
    bodies::Bodies,
    claims::{self, Claim, Claims, Source},
    fetch::{Fetch, Lack, Sources},
    proxy::{self, Informants, Proxy},
    tickets::{Request, Route, Tickets},
    way::{self, Guide, Path, Position},
};
use crate::{
    api::Via,
    context::{Cargo, Context},
    epochs::{
        Keys,
        branch::Foothold,
        header::{Epoch, EpochTag, Proof},
        keyring::Known,
        roster::Roster,
        winner,
    },
    ids::{GroupId, PersonId},
    link::Reach,
    repair::{Repair, proofs, rounds::Rounds, ties::Ties},
    spread::Spread,
    time::{Instant, earliest},
    tuning,
    wire::{AskPieces, AskWay, Audience, Basis, BodyKind, Item, Talk, Way},
};

/// How the present attempt to get in is going.
#[derive(Default)]
struct Attempt {
    since: Instant,
    asking: Option<(PersonId, Instant)>,
    not_before: Instant,
    /// When there is next something to do, besides fetching.
    due_at: Option<Instant>,
    /// Where it was told to send a ticket,
    advice: Option<Route>,
    /// and how many times.
    tickets: usize,
    /// When it last had such advice.
    advised_at: Instant,
    /// How many members of a better head did not know the way there.
    shrugs: u32,
    /// Whether a roster could not be decoded.
    in_full: bool,
}

/// One group's chase.
pub struct Chase {
    group: GroupId,
    pub claims: Claims,
    pub tickets: Tickets,
    pub bodies: Bodies,
    pub fetch: Fetch,
    proxy: Proxy,
    informants: Informants,
    attempt: Option<Attempt>,
    /// The latest epochs whose notices have come, and when. Their bodies should follow.
    announced: VecDeque<(EpochTag, Instant)>,
    spoiled: Vec<EpochTag>,
    /// States that a Welcome led through, of which the client has not been told.
    passed: Vec<EpochTag>,
}

impl Chase {
    pub fn new(group: GroupId) -> Chase {
        let (claims, bodies, informants, attempt, announced, spoiled, passed) = Default::default();
        let (tickets, fetch, proxy) = (Tickets::new(group), Fetch::new(group), Proxy::new(group));
        Chase {
            group,
            claims,
            tickets,
            bodies,
            fetch,
            proxy,
            informants,
            attempt,
            announced,
            spoiled,
            passed,
        }
    }

    /// Whether this node has to leave committing to those in a better head, or two branches
    /// would leapfrog. A winner that it can't get into, or that is a lie, does not hold it up for
    /// ever. It waits less if it `is_pressed` by an update or a message of its own, or if there is no
    /// sign that anyone is in the winner.
    pub fn must_wait(&self, cx: &Context, keys: &Keys, is_pressed: bool) -> bool {
        let factor = if is_pressed { 1 } else { tuning::UNPRESSED_PATIENCE };
        let patience = claims::patience(cx, keys) * factor;
        let is_hopeful = |attempt: &Attempt| {
            let target = self.claims.target(keys).and_then(|target| keys.keyring.recent(target));
            let signs = [attempt.since, attempt.advised_at, self.fetch.progress_at()];
            let life_at = signs.into_iter().chain(target.and_then(|known| known.learned_at)).max();
            let members = keys.book.seats().standing().len();
            let wait = tuning::DESERTED_WAIT * cx.across_sites(members, tuning::SITES_PATIENCE);
            let is_deserted = keys.is_large()
                && !self.claims.has_holder()
                && life_at.is_some_and(|at| cx.now - at > wait);
            !is_deserted && cx.now - attempt.since < patience
        };
        self.claims.has_word_within(cx.now, patience)
            && self.attempt.as_ref().is_none_or(is_hopeful)
    }

    /// A member has pushed the notice of an epoch that it has made.
    pub fn on_notice(
        &mut self,
        cx: &Context,
        keys: &Keys,
        (from, author): (PersonId, PersonId),
        epoch: EpochTag,
    ) {
        self.informants.note(epoch, from);
        self.claims.on_notice(cx, keys, author, epoch);
        if self.announced.iter().all(|&(known, _)| known != epoch) {
            self.announced.truncate(tuning::RECENT_EPOCHS);
            self.announced.push_front((epoch, cx.now));
        }
    }

    pub fn on_busy(&mut self, cx: &mut Context, peer: PersonId) {
        if let Some(attempt) = &mut self.attempt
            && attempt.asking.take_if(|asking| asking.0 == peer).is_some()
        {
            attempt.not_before = cx.now + cx.trips(1) + cx.up_to(cx.trips(tuning::GATHER_TRIPS));
        }
    }

    /// Takes in a member's directions, and says whether they are news that others may want.
    /// `refreshes` is how many this node has been asked for.
    pub fn on_way(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        spread: &mut Spread,
        (peer, way): (PersonId, &Way),
        refreshes: u64,
    ) -> bool {
        let Some(attempt) = &mut self.attempt else { return false };
        // On a jammed link every answer comes after its timeout, and the first is still of use.
        let was_asked = attempt.asking.take_if(|asking| asking.0 == peer).is_some()
            || !keys.is_large() && attempt.tickets == 0;
        attempt.not_before = attempt.not_before.max(cx.now + cx.trips(tuning::GATHER_TRIPS));
        let mut is_news = false;
        let mut learn = |proof: &Proof| {
            let was_known = keys.keyring.recent(proof.header.id().into()).is_some();
            let known = keys.keyring.learn(&cx.records, cx.now, &keys.book, proof);
            known.iter().for_each(|known| self.informants.note(known.epoch.tag(), peer));
            is_news |= known.is_some() && !was_known;
            attempt.in_full |= known.is_none();
            known
        };
        let most = tuning::MOST_REPLAYED.1;
        let (serial, route) = match way {
            Way::None(head) => {
                attempt.shrugs +=
                    u32::from(head.is_some_and(|head| winner::beats(head, keys.branch.tag())));
                self.claims.on_head(cx, keys, peer, *head);
                return false;
            }
            Way::Onward(proofs) => {
                proofs.iter().take(most).for_each(|proof| _ = learn(proof));
                return is_news;
            }
            Way::Steps(steps) => {
                for (proof, kind, body) in steps.iter().take(most) {
                    learn(proof).map(|known| self.bodies.add(cx.now, &known.epoch, *kind, body));
                }
                if let Some((proof, ..)) = steps.last() {
                    self.claims.on_head(cx, keys, peer, Some(proof.header.id().into()));
                    self.fetch.begin_with(cx, keys, peer);
                }
                return is_news;
            }
            Way::Rejoin { head, serial, committer } if was_asked => {
                let is_left_out = learn(head).is_some_and(|head| !head.epoch.roster.lists(cx.me));
                self.claims.on_head(cx, keys, peer, Some(head.header.id().into()));
                // The commit that adds this node by its card is probably on its way, and a ticket
                // would only make for another.
                let has_card = self.tickets.lowest_welcome(cx, keys) == 0;
                let card_wait = cx.trips(tuning::CARD_TRIPS);
                if is_left_out && has_card && keys.is_large() && cx.now - attempt.since < card_wait
                {
                    attempt.not_before = cx.now + cx.trips(tuning::ANSWER_TRIPS);
                    return false;
                }
                // A ticket for a committer beyond a cut would have to go to everyone. Each side
                // would then commit it, and a Welcome from the other may never come.
                let is_beyond = |named| !keys.is_large() && cx.links.reach(named) > Reach::Far;
                let committer = committer.map(|named| if is_beyond(named) { peer } else { named });
                (*serial, committer.map(|committer| Route { via: peer, committer }))
            }
            // Only once: if that ticket comes to nothing, it takes a member of the winner to say why.
            &Way::Likewise { serial, via, committer } if was_asked && attempt.advice.is_none() => {
                (serial, Some(Route { via, committer }))
            }
            Way::Rejoin { .. } | Way::Likewise { .. } => return false,
        };
        self.rejoin(cx, keys, spread, (serial, route), refreshes)
    }

    /// Sends the ticket that a member has advised, unless one is being granted. Says whether it
    /// is the first of this attempt.
    fn rejoin(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        spread: &mut Spread,
        (serial, route): (u64, Option<Route>),
        refreshes: u64,
    ) -> bool {
        let Some(attempt) = &mut self.attempt else { return false };
        attempt.advised_at = cx.now;
        let members = keys.book.seats().standing().len();
        let patience = cx.patience(tuning::TICKET_TRIPS)
            + cx.links.airtime(members * tuning::REJOIN_BYTES_PER_MEMBER);
        // In a crowd, a Welcome that is slow to come is not lost, and a new ticket would only have
        // it made and spread all over again.
        let longest = patience * (1 << attempt.tickets.min(tuning::MOST_SLOWDOWNS));
        let is_granted = self.tickets.last().is_some_and(|(sent_at, sent)| {
            sent == serial && sent_at >= attempt.since && cx.now - sent_at < longest
        });
        if is_granted && keys.is_large() {
            attempt.not_before = cx.now + cx.trips(tuning::ANSWER_TRIPS);
            return false;
        }
        attempt.tickets += 1;
        attempt.not_before = cx.now + patience * cx.across_sites(members, tuning::SITES_PATIENCE);
        attempt.advice = route;
        let (target, is_let_down) =
            (self.claims.target(keys), self.fetch.is_stuck() || !self.spoiled.is_empty());
        let request = Request { serial, refreshes, target, route, is_let_down };
        self.tickets.send(cx, keys, spread, request);
        attempt.tickets == 1
    }

    /// Takes in pieces that were asked for. What is scarce goes on to the others who need it.
    pub fn on_pieces(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        spread: &mut Spread,
        peer: PersonId,
        (lane, parts): (u8, Vec<Item>),
    ) {
        let mut gained = Vec::new();
        for part in parts.into_iter().take(tuning::PIECES_ASKED.1) {
            let Audience::Entrants(tag, kind) = part.audience() else { continue };
            let Some(Known { epoch, .. }) = keys.keyring.recent(tag) else { continue };
            let is_trusted = keys.book.seats().stands(peer) || peer == epoch.header.author;
            if !is_trusted || self.bodies.get(tag, kind).is_some() || spread.assembly.holds(&part) {
                continue;
            }
            let whole = match &part {
                Item::Piece(piece) => spread.assembly.add_fetched(cx.now, piece),
                whole => Some(whole.clone()),
            };
            if let Some(Item::Body(.., body)) = whole
                && !self.bodies.add(cx.now, epoch, kind, &body)
            {
                continue;
            }
            gained.push((part, epoch, kind));
        }
        if let Some(lane) = usize::from(lane).checked_sub(proxy::FIRST_LANE) {
            return self.proxy.on_answer(cx, peer, lane, gained.len());
        }
        let wanted = self.fetch.requests.asked_of(cx.now, peer, lane);
        gained.retain(|(part, ..)| wanted.contains(&part.audience()));
        let was_errand = self.fetch.on_answer(cx, peer, lane, gained.len());
        let is_far = !cx.links.is_near(peer);
        gained.retain(|(_, epoch, kind)| {
            was_errand && is_far
                || (was_errand || peer == epoch.header.author) && matches!(kind, BodyKind::Share(_))
        });
        for (part, epoch, kind) in gained {
            let crowd = Roster::new(kind.entrants(epoch).collect());
            spread.hand_round(cx, &keys.book, Cargo::new(Arc::new(part), crowd, None));
        }
    }

    /// The answer to a member who asks for pieces.
    pub fn serve_pieces(
        &mut self,
        cx: &mut Context,
        (keys, spread): (&Keys, &Spread),
        peer: PersonId,
        ask: &AskPieces,
    ) -> Talk {
        if ask.hops > 0 {
            self.proxy.on_ask(cx, &self.bodies, peer, ask);
        }
        let is_gone = |&&(epoch, kind, _): &&(EpochTag, BodyKind, _)| {
            let author = keys.keyring.recent(epoch).map(|known| known.epoch.header.author);
            self.bodies.get(epoch, kind).is_none()
                && (author == Some(cx.me) || self.fetch.has_given_up(epoch, kind))
        };
        if let Some(&(epoch, kind, _)) = ask.wants.iter().take(tuning::BODIES_ASKED).find(is_gone) {
            cx.talk(self.group, peer, Talk::Gone(epoch, kind));
        }
        self.fetch.serve(cx, (&self.bodies, &spread.assembly), ask)
    }

    /// The answer to a member who asks the way.
    pub fn serve(
        &self,
        cx: &Context,
        (keys, ties): (&Keys, &Ties),
        peer: PersonId,
        ask: &AskWay,
    ) -> Talk {
        let advice = self.attempt.as_ref().and_then(|attempt| attempt.advice);
        let guide =
            Guide { keys, ties, bodies: &self.bodies, target: self.claims.target(keys), advice };
        guide.answer(cx, peer, ask)
    }

    pub fn deadline(&self, cx: &Context) -> Option<Instant> {
        let Some(attempt) = &self.attempt else {
            return earliest([self.claims.last_until(), self.proxy.deadline()]);
        };
        let answer = attempt.asking.map(|(peer, asked_at)| cx.answer_due(peer, asked_at));
        earliest([answer, attempt.due_at, self.fetch.deadline(), self.proxy.deadline()])
    }

    /// Moves as far towards the winner as the bodies at hand allow, and asks for the rest.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        (spread, repair): (&mut Spread, &Repair),
        refreshes: u64,
    ) {
        self.bodies.expire(cx.now);
        self.fetch_for_others(cx, keys, (spread, repair));
        let Some(path) = self.advance(cx, keys) else {
            self.attempt = None;
            return;
        };
        let now = cx.now;
        let attempt = self.attempt.get_or_insert(Attempt { since: now, ..Attempt::default() });
        // The answer of someone who has lost their seat since would not be taken.
        attempt.asking.take_if(|&mut (peer, asked_at)| {
            cx.answer_due(peer, asked_at) <= now || !keys.book.seats().stands(peer)
        });

        // What follows a Welcome is of no use without it, and would hide that it is not coming.
        let is_shut_out = |(known, kind): &(Known, _)| {
            *kind == BodyKind::Welcome && self.bodies.get(known.epoch.tag(), *kind).is_none()
        };
        let steps = path.as_ref().map_or(&[][..], |path| &path.steps);
        let wanted =
            if steps.first().is_some_and(is_shut_out) && keys.is_large() { 1 } else { steps.len() };
        let steps = steps.iter().take(wanted);
        let lacks: Vec<_> = steps
            .flat_map(|(known, _)| {
                self.bodies.lacking(&known.epoch, cx.me).map(move |kind| (known, kind))
            })
            .map(|(known, kind)| {
                let announced = self.announced.iter().find(|(tag, _)| *tag == known.epoch.tag());
                let lead = if keys.is_large() { tuning::BODY_TRIPS } else { tuning::PIECE_TRIPS };
                let due_at = announced.map_or(now, |(_, at)| *at + cx.trips(lead));
                Lack { known, kind, due_at, is_announced: announced.is_some() }
            })
            .collect();
        let (claims, informants, assembly) = (&self.claims, &self.informants, &spread.assembly);
        let sources = Sources { keys, claims, informants, repair, assembly };
        self.fetch.poll(cx, sources, &lacks);

        let ask_at = match &path {
            // A notice may have overtaken its parent's.
            None => Some(attempt.not_before.max(attempt.since + cx.trips(1) / 2)),
            // It is the ledger that is lacking. Asking the way again at least brings a fresh claim.
            Some(_) if lacks.is_empty() => {
                Some(attempt.not_before.max(attempt.since) + cx.patience(tuning::TICKET_TRIPS))
            }
            Some(_) => self.fetch.is_stuck().then_some(attempt.not_before),
        };
        attempt.due_at = ask_at.filter(|_| attempt.asking.is_none());
        if attempt.due_at.take_if(|at| *at <= now).is_some() {
            self.ask(cx, keys, &repair.rounds);
        }
        path.inspect(|path| self.save_refresh(cx, keys, spread, path, refreshes));
    }

    /// Whoever asked from another site paces what crosses its pipe, and is left to ask again.
    fn fetch_for_others(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        (spread, repair): (&Spread, &Repair),
    ) {
        let (claims, informants, assembly) = (&self.claims, &self.informants, &spread.assembly);
        let sources = Sources { keys, claims, informants, repair, assembly };
        for (asker, ask) in self.proxy.poll(cx, sources, &self.bodies) {
            if !cx.links.is_far(asker) {
                let pieces = self.fetch.serve(cx, (&self.bodies, assembly), &ask);
                cx.talk(self.group, asker, pieces);
            }
        }
    }

    /// Walks while that gains anything. If a target is left, returns the way there if that is known.
    fn advance(&mut self, cx: &mut Context, keys: &mut Keys) -> Option<Option<Path>> {
        loop {
            self.claims.prune(cx, keys);
            let target = self.claims.target(keys)?;
            let position = Position {
                person: cx.me,
                footholds: &keys.branch.tags(),
                spoiled: &self.spoiled,
                lowest_welcome: &|| self.tickets.lowest_welcome(cx, keys),
            };
            let Some(path) = way::path(keys, target, position) else { return Some(None) };
            let is_ready = |(known, _): &&(Known, _)| {
                self.bodies.lacking(&known.epoch, cx.me).next().is_none()
                    && keys.book.holds_all(&known.epoch.header.ledger)
            };
            let ready = &path.steps[..path.steps.iter().take_while(is_ready).count()];
            let reached = ready.last().map(|(known, _)| known.epoch.tag()).or(path.from);
            if reached.is_none_or(|reached| !winner::beats(reached, keys.branch.tag())) {
                return Some(Some(path));
            }
            self.walk(cx, keys, Path { from: path.from, steps: ready.to_vec() });
        }
    }

    /// A refresh that is about to be lost with this node's branch is done again by a ticket. In a
    /// large group that goes to everyone at once, to share the commit that ends the fork, and again
    /// whenever a notice shows that it has gone astray.
    fn save_refresh(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        spread: &mut Spread,
        path: &Path,
        refreshes: u64,
    ) {
        let from = keys.branch.footholds().find(|known| Some(known.epoch.tag()) == path.from);
        let (Some(from), Some(head), Some((goal, _))) =
            (from, keys.branch.head(), path.steps.last())
        else {
            return;
        };
        let is_owed = from.refreshes < head.refreshes.max(self.tickets.refreshes());
        if keys.is_large() && is_owed && !self.tickets.is_in_time_for_child(cx, goal) {
            let (serial, target) = (from.state.serial(cx.me), Some(goal.epoch.tag()));
            let request = Request { serial, refreshes, target, route: None, is_let_down: false };
            self.tickets.send(cx, keys, spread, request);
        }
    }

    /// Opens each step's body, and enters the last epoch. One that won't open is never tried again.
    fn walk(&mut self, cx: &mut Context, keys: &mut Keys, Path { from, steps }: Path) {
        let mut here =
            keys.branch.footholds().find(|foothold| Some(foothold.epoch.tag()) == from).cloned();
        self.passed.retain(|&tag| keys.branch.footholds().any(|kept| kept.epoch.tag() == tag));
        let is_welcomed = from.is_some_and(|from| self.passed.contains(&from));
        let mut via = if is_welcomed { Via::Welcomed } else { Via::Processed(0) };
        let (mut rest, mut may_leap) = (&steps[..], keys.is_large());
        while let Some(&(ref known, kind)) = rest.first() {
            // Half of what is left at a time, which leaves as many states as would be kept.
            let stride =
                if may_leap && kind == BodyKind::Commit { rest.len().div_ceil(2) } else { 1 };
            let opened = match (kind, &here) {
                (BodyKind::Commit, Some(parent)) => self.replay(cx, parent, &rest[..stride]),
                _ => self.join(cx, &known.epoch),
            };
            if opened.is_none() && stride > 1 {
                may_leap = false;
                continue;
            }
            rest = &rest[stride..];
            let Some(next) = opened else {
                tracing::debug!(epoch = ?known.epoch.tag(), ?kind, "a body would not open");
                self.spoiled.truncate(tuning::MOST_REPLAYED.0);
                self.spoiled.insert(0, known.epoch.tag());
                return;
            };
            cx.stats.commits_processed += u64::from(kind == BodyKind::Commit) * stride as u64;
            via = match (kind, via) {
                (BodyKind::Commit, Via::Processed(count)) => Via::Processed(count + stride as u32),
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
            self.claims.on_moved();
        }
    }

    fn replay(
        &self,
        cx: &Context,
        parent: &Foothold,
        steps: &[(Known, BodyKind)],
    ) -> Option<Foothold> {
        let gather = |(Known { epoch, .. }, _): &(Known, _)| {
            let commit = self.bodies.get(epoch.tag(), BodyKind::Commit)?;
            Some((epoch.header.author, commit, self.bodies.secrets(epoch, cx.me)))
        };
        let commits: Vec<_> = steps.iter().map(gather).collect::<Option<_>>()?;
        let commits =
            commits.iter().map(|(author, commit, share)| (*author, &commit[..], &share[..]));
        let entered = cx.mls.replay(self.group, &parent.state, commits)?;
        Foothold::checked(&steps.last()?.0.epoch, entered, parent.refreshes)
    }

    fn join(&self, cx: &Context, epoch: &Arc<Epoch>) -> Option<Foothold> {
        let body = self.bodies.get(epoch.tag(), BodyKind::Welcome)?;
        self.tickets.packages(cx).find_map(|(package, refreshes)| {
            Foothold::checked(epoch, cx.mls.join(self.group, body, package)?, refreshes)
        })
    }

    /// Where this node stands, as it would tell someone whom it asks the way.
    fn position(&self, cx: &Context, keys: &Keys) -> AskWay {
        let in_full = self.attempt.as_ref().is_some_and(|attempt| attempt.in_full);
        AskWay {
            footholds: keys.branch.tags(),
            spoiled: self.spoiled.clone(),
            lowest_welcome: self.tickets.lowest_welcome(cx, keys),
            is_stuck: self.fetch.is_stuck()
                || self.attempt.as_ref().is_some_and(|attempt| attempt.shrugs >= tuning::DRY_ASKS),
            basis: if in_full { Basis::Nothing } else { proofs::basis(keys) },
        }
    }

    /// Asks the way of the nearest member who is known to be further on and has been asked least.
    /// A notice names only its author, who can't serve everyone, so then any neighbour is tried
    /// first: it has probably had the same push.
    fn ask(&mut self, cx: &mut Context, keys: &Keys, rounds: &Rounds) {
        let target = self.claims.target(keys);
        let has_sites = rounds.seems_split(cx, &keys.book);
        let is_near = |person| {
            cx.links.reach(person) == Reach::Near && (!has_sites || cx.links.is_near(person))
        };
        let cost = |claim: &&Claim| {
            let distance = cx.reach(claim.person) as u32 + u32::from(!is_near(claim.person));
            claim.asks + distance + claim.source as u32 + u32::from(Some(claim.head) != target)
        };
        let Some(&claim) = self.claims.followed(keys).min_by_key(cost) else { return };
        self.claims.on_asked(&claim);
        let is_for_all = claim.source == Source::Notice || cx.reach(claim.person) > Reach::Far;
        let is_spared = is_for_all && keys.is_large() && !(claim.asks + 1).is_multiple_of(8);
        let neighbours = rounds.neighbours().iter().copied().filter(|&p| is_spared && is_near(p));
        let neighbours: Vec<_> = neighbours.collect();
        let peer = neighbours.into_iter().choose(&mut cx.rng).unwrap_or(claim.person);
        cx.talk(self.group, peer, Talk::AskWay(self.position(cx, keys)));
        if let Some(attempt) = &mut self.attempt {
            (attempt.asking, attempt.not_before) = (Some((peer, cx.now)), cx.now + cx.trips(1));
        }
    }
}
