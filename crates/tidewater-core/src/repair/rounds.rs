//! When to say hello, and to whom.
//!
//! Rounds come quickly after a change and then ever more slowly (as in Trickle, RFC 6206). The
//! first after a change goes round the ring of members: each tells the next two that it can reach,
//! and has the lost ones between looked for. So everyone is somebody's business, and behind any
//! split somebody is knocking.

use std::{collections::BTreeSet, time::Duration};

use rand::{RngExt, seq::IteratorRandom};

use crate::{
    context::Context, ids::PersonId, ledger::book::Book, link::Reach, spread::tree, time::Instant,
    tuning,
};

/// One group's rounds.
pub struct Rounds {
    interval: Duration,
    due_at: Instant,
    is_ring_due: bool,
    /// When all members may next be told at once, and whether there is something to tell them then.
    may_tell_all_at: Instant,
    owes_all: bool,
    /// Whether a message has come since the next member in the ring was last told.
    has_message: bool,
    /// When this node last had news that a lost member can't have had from it.
    news_at: Instant,
    neighbours: Vec<PersonId>,
    /// People who have lost their seats and are not known to have heard.
    unaware: BTreeSet<PersonId>,
    /// Since when peers who came into reach have been counted, and how many.
    welcomed: (Instant, usize),
    /// When this node may next say hello to another site.
    may_cross_at: Option<Instant>,
    /// When the ledger, the head or repair last brought a change.
    changed_at: Instant,
    /// When this node next asks another site where it stands, while it is its own site's envoy.
    errand_at: Option<Instant>,
    /// How many rounds and knocks there have been, from a random start.
    round: usize,
    knock: usize,
}

impl Rounds {
    pub fn new(cx: &mut Context) -> Rounds {
        Rounds {
            interval: Duration::ZERO,
            due_at: cx.now,
            is_ring_due: false,
            may_tell_all_at: cx.now,
            owes_all: false,
            has_message: false,
            news_at: cx.now,
            neighbours: Vec::new(),
            unaware: BTreeSet::new(),
            welcomed: (cx.now, 0),
            may_cross_at: None,
            changed_at: cx.now,
            errand_at: None,
            round: cx.rng.random::<u16>().into(),
            knock: cx.rng.random::<u16>().into(),
        }
    }

    /// Those whom this node pushes to.
    pub fn neighbours(&self) -> &[PersonId] {
        &self.neighbours
    }

    /// Those whom this node should be in touch with: its neighbours, and in a small group all
    /// who have ever been in it.
    pub fn circle<'a>(&'a self, book: &'a Book) -> impl Iterator<Item = PersonId> + 'a {
        let is_small = !book.seats().is_large();
        let people = book
            .profiles()
            .take(if is_small { usize::MAX } else { 0 })
            .map(|profile| profile.person);
        self.neighbours.iter().copied().chain(people.filter(|&person| !book.seats().stands(person)))
    }

    /// The members and the unaware, in the order in which they follow `me`.
    pub fn ring(&self, me: PersonId, book: &Book) -> Vec<PersonId> {
        let people = book.seats().standing().iter().chain(&self.unaware).copied();
        let mut ring: Vec<_> = people.filter(|&person| person != me).collect();
        ring.sort();
        let before = ring.partition_point(|&person| person < me);
        ring.rotate_left(before);
        ring
    }

    /// Older news has been round the ring, and whoever lacked it then is being looked for.
    pub fn has_fresh_news(&self, cx: &Context) -> bool {
        cx.now - self.news_at < tuning::FRESH_NEWS.max(cx.trips(tuning::FRESH_TRIPS))
    }

    /// When there was last anything new to tell.
    pub fn news_at(&self) -> Instant {
        self.news_at
    }

    /// And when that was more than a message that came by the push.
    pub fn changed_at(&self) -> Instant {
        self.changed_at
    }

    pub fn due_at(&self) -> Instant {
        let due_at = self.errand_at.map_or(self.due_at, |at| at.min(self.due_at));
        if self.owes_all { due_at.min(self.may_tell_all_at) } else { due_at }
    }

    /// The members have changed. Opens sessions with any new neighbours.
    pub fn on_members(
        &mut self,
        cx: &mut Context,
        book: &Book,
        unseated: impl Iterator<Item = PersonId>,
    ) {
        self.unaware.extend(unseated.filter(|&p| p != cx.me && book.profile(p).is_some()));
        self.unaware.retain(|&person| !book.seats().stands(person));
        self.neighbours = tree::neighbours(book.seats().standing(), cx.me);
        // Listening waits for all of a small group, and for a few of a large one.
        let is_small = !book.seats().is_large();
        for (at, &person) in self.neighbours.iter().enumerate() {
            cx.locate(person);
            if is_small || at < tuning::LISTEN_PEERS {
                cx.links.befriend(cx.now, person);
            } else {
                cx.links.befriend_at_leisure(cx.now, person);
            }
        }
    }

    /// Someone has said that they know that they are out.
    pub fn on_aware(&mut self, person: PersonId) {
        self.unaware.remove(&person);
    }

    /// The ledger or the head has changed, or repair has found something: others may lack it too.
    pub fn on_change(&mut self, cx: &mut Context) {
        (self.news_at, self.changed_at) = (cx.now, cx.now);
        self.is_ring_due = true;
        self.quicken(cx);
    }

    /// Begins the doubling of intervals again.
    pub fn quicken(&mut self, cx: &mut Context) {
        self.interval = cx.trips(tuning::FIRST_ROUND_TRIPS);
        let first = cx.now + self.interval / 2 + cx.up_to(self.interval / 2);
        self.due_at = self.due_at.min(first);
    }

    /// Whether to say hello to a peer who has just come into reach. At a heal dozens do at once,
    /// with the same news, so in a large group a few are enough and the rounds do the rest.
    /// A node that listens needs that many answers, and asks more, since some won't count.
    pub fn may_welcome(
        &mut self,
        cx: &mut Context,
        book: &Book,
        peer: PersonId,
        is_listening: bool,
    ) -> bool {
        if !cx.links.is_near(peer) && self.home_size(cx, book).is_some() {
            return self.may_cross(cx, book);
        }
        if cx.now - self.welcomed.0 > cx.trips(tuning::IN_FLIGHT_TRIPS) {
            self.welcomed = (cx.now, 0);
        }
        self.welcomed.1 += 1;
        let may = self.welcomed.1 <= tuning::LISTEN_PEERS * if is_listening { 2 } else { 1 }
            || !book.seats().is_large();
        if !may {
            self.quicken(cx);
        }
        may
    }

    /// Has the next round come soon.
    pub fn hurry(&mut self, cx: &Context) {
        self.due_at = self.due_at.min(cx.now + cx.trips(tuning::FIRST_ROUND_TRIPS));
    }

    /// A message has come by the push, which has probably brought it to everyone.
    pub fn on_message(&mut self, now: Instant) {
        self.news_at = now;
        self.has_message = true;
        self.due_at = self.due_at.min(now + tuning::BUSY_ROUND);
    }

    /// A peer has stopped answering. If it lacks news it is looked for, and the ring closes over it.
    pub fn on_lost(&mut self, cx: &mut Context, book: &Book, peer: PersonId) {
        let is_owed = book.seats().stands(peer) || self.unaware.contains(&peer);
        // A whole site must not look for the same member of another.
        let is_remote = !cx.links.is_near(peer) && self.home_size(cx, book).is_some();
        // One who lacks nothing now may come back with an empty disk, and can't say so. The knocks
        // of a few survivors would take too long to find that out.
        if book.seats().stands(peer) && !book.seats().is_large() && !cx.links.has_sites() {
            cx.links.miss(cx.now, peer);
        }
        if is_owed && !is_remote && self.miss_if_behind(cx, peer) {
            self.is_ring_due = true;
            self.hurry(cx);
        }
    }

    /// Whom to say hello to now. A restless node is waiting for something, and does not slow down.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        book: &Book,
        is_restless: bool,
        is_bridge: bool,
    ) -> Option<Vec<PersonId>> {
        let restless = tuning::RESTLESS_ROUND.max(cx.trips(tuning::FIRST_ROUND_TRIPS));
        if is_restless {
            self.due_at = self.due_at.min(cx.now + restless);
        }
        if self.owes_all && self.may_tell_all_at <= cx.now {
            (self.due_at, self.is_ring_due) = (cx.now, true);
        }
        if cx.now < self.due_at {
            return None;
        }
        let longest =
            if is_restless { restless } else { tuning::IDLE_ROUND * cx.group_count.max(1) };
        self.interval = (self.interval * 2).max(cx.trips(tuning::FIRST_ROUND_TRIPS)).min(longest);
        self.due_at = cx.now + self.interval * 3 / 4 + cx.up_to(self.interval / 2);
        self.round += 1;
        let has_sites = self.home_size(cx, book).is_some();
        if has_sites && self.is_sure_of_sites(cx) {
            cx.links.on_sites(cx.now);
        }
        let far = self
            .neighbours
            .iter()
            .copied()
            .filter(|&p| has_sites && cx.links.reach(p) == Reach::Far);
        let far = far.choose(&mut cx.rng).filter(|_| self.may_cross(cx, book));
        if std::mem::take(&mut self.is_ring_due) {
            let successors = self.successors(cx, book, has_sites, is_bridge);
            self.has_message = false;
            return Some(successors.into_iter().chain(far).collect());
        }
        // A member whom the push missed can't know it, and partners drawn by chance would leave
        // one in three such members untold. The ring leaves none.
        if self.has_message && !self.round.is_multiple_of(4) {
            self.has_message = false;
            let successors = self.successors(cx, book, has_sites, is_bridge);
            let wanted = if is_bridge || successors.len() > 2 { successors.len() } else { 1 };
            return Some(successors.into_iter().take(wanted).chain(far).collect());
        } else if self.has_message {
            self.due_at = self.due_at.min(cx.now + tuning::BUSY_ROUND);
        }
        let live: Vec<_> =
            self.neighbours.iter().copied().filter(|&p| cx.links.reach(p) != Reach::Lost).collect();
        let near: Vec<_> =
            live.iter().copied().filter(|&p| cx.links.reach(p) == Reach::Near).collect();
        // Now and then anyone at all, for what neighbours can't tell: a bridge between two sites,
        // or a former member with messages to give or get.
        let has_few = live.len() * 2 <= self.neighbours.len();
        let anyone = (self.round.is_multiple_of(4) || has_few)
            .then(|| in_turn(book, self.round / if has_few { 1 } else { 4 }));
        let is_allowed = |&person: &PersonId| !has_sites || !book.seats().stands(person);
        let anyone = anyone.flatten().filter(|&person| person != cx.me).filter(is_allowed).or(far);
        anyone.inspect(|&person| {
            if cx.links.reach(person) == Reach::Lost {
                cx.links.ping(cx.now, person)
            }
        });
        let pool = if has_sites && !near.is_empty() { near } else { live };
        let neighbour = pool.get(self.round % pool.len().max(1)).copied();
        Some(anyone.into_iter().chain(neighbour.filter(|_| has_few || anyone.is_none())).collect())
    }

    /// Whom in another site to ask now what it has. The envoy does that while the group is busy.
    pub fn errand(&mut self, cx: &mut Context, book: &Book) -> Option<PersonId> {
        if self.errand_at.is_some_and(|at| cx.now < at) {
            return None;
        }
        let is_busy = cx.now - self.news_at < tuning::FRESH_NEWS;
        let factor = if cx.links.is_strained(cx.now) { tuning::SITES_PATIENCE } else { 1 };
        let next_at = cx.now + cx.trips(tuning::ERRAND_TRIPS * factor);
        self.errand_at = (is_busy && self.is_envoy(cx, book)).then_some(next_at);
        self.errand_at?;
        let far = self.neighbours.iter().copied().filter(|&person| cx.links.is_far(person));
        let peer = far.choose(&mut cx.rng)?;
        if cx.links.reach(peer) == Reach::Lost {
            cx.links.ping(cx.now, peer);
            return None;
        }
        Some(peer)
    }

    /// Whether there are several sites, and this node has the lowest ID that it knows in its own.
    fn is_envoy(&self, cx: &Context, book: &Book) -> bool {
        let members = book.seats().standing();
        let is_at_hand = |&person: &PersonId| {
            person == cx.me || cx.links.is_near(person) && cx.links.reach(person) == Reach::Near
        };
        cx.spans_sites(members.len())
            && members.iter().copied().find(is_at_hand) == Some(cx.me)
            && self.home_size(cx, book).is_some()
    }

    /// Whom to knock on next: mostly neighbours, and sometimes a former member.
    pub fn next_knock(&mut self, book: &Book) -> Option<PersonId> {
        self.knock += 1;
        let formers = book.profiles().len() - book.seats().standing().len();
        if formers > 0 && (self.knock.is_multiple_of(4) || self.neighbours.is_empty()) {
            let people = book.profiles().map(|profile| profile.person);
            let turn = if self.neighbours.is_empty() { self.knock } else { self.knock / 4 };
            return people.filter(|&person| !book.seats().stands(person)).nth(turn % formers);
        }
        self.neighbours
            .get((self.knock - self.knock / 4 * formers.min(1)) % self.neighbours.len().max(1))
            .copied()
    }

    /// The next two members in reach, and any unaware former members up to there. In a small
    /// group all of those: if they have removed us in turn, every one of us has to find that out.
    ///
    /// The ring does not get past a cut that only some members span. So in a small group a node
    /// that has lost someone tells all whom it has not, and so does one that bridges for others.
    /// One dead member has everyone do that, so it is paced.
    fn successors(
        &mut self,
        cx: &mut Context,
        book: &Book,
        has_sites: bool,
        is_bridge: bool,
    ) -> Vec<PersonId> {
        let standing = book.seats().standing();
        let is_cut = standing.len() <= tuning::DIRECT_MEMBERS
            && (is_bridge || standing.iter().any(|&person| cx.links.reach(person) == Reach::Lost));
        let tells_all = is_cut && self.may_tell_all_at <= cx.now;
        self.owes_all = is_cut && !tells_all;
        if tells_all {
            self.may_tell_all_at = cx.now + tuning::TELL_ALL_PER_MEMBER * standing.len() as u32;
        }
        let (mut chosen, mut members, mut doubtful) = (Vec::new(), 0, 0);
        for person in self.ring(cx.me, book) {
            let is_member = !self.unaware.contains(&person);
            if members >= 2 && !tells_all && (is_member || standing.len() > tuning::DIRECT_MEMBERS)
            {
                continue;
            }
            match cx.links.reach(person) {
                Reach::Lost if has_sites && is_member && !cx.links.is_near(person) => {}
                Reach::Lost => _ = self.miss_if_behind(cx, person),
                _ if has_sites && is_member && cx.links.is_far(person) => {}
                // Where most members are absent, finding that out two at a time takes too long.
                Reach::Untried | Reach::Suspect if is_member => {
                    doubtful += 1;
                    chosen.extend((doubtful <= 2 || tells_all).then_some(person));
                }
                _ => {
                    chosen.push(person);
                    members += usize::from(is_member);
                }
            }
        }
        chosen
    }

    /// About how many members are in this node's site, if the group is large and has several.
    pub fn home_size(&self, cx: &Context, book: &Book) -> Option<usize> {
        let is_known = || cx.links.has_sites() || self.is_sure_of_sites(cx);
        (book.seats().is_large() && is_known()).then_some(())?;
        let members = book.seats().standing().len();
        let far = self.neighbours.iter().filter(|&&person| cx.links.seems_far(person)).count();
        let near = self
            .neighbours
            .iter()
            .filter(|&&person| cx.links.reach(person) == Reach::Near && cx.links.is_near(person))
            .count();
        tree::is_split(members, near, far).then(|| members * near / (near + far))
    }

    fn is_sure_of_sites(&self, cx: &Context) -> bool {
        self.neighbours.iter().filter(|&&person| cx.links.is_surely_far(person)).count() > 2
    }

    /// Whether it seems to have several, even if that is not yet sure.
    pub fn seems_split(&self, cx: &Context, book: &Book) -> bool {
        let far = self.neighbours.iter().filter(|&&person| cx.links.seems_far(person)).count();
        let is_at_hand = |&&person: &&PersonId| {
            !cx.links.seems_far(person) && cx.links.reach(person) != Reach::Lost
        };
        let near = self.neighbours.iter().filter(is_at_hand).count();
        tree::is_split(book.seats().standing().len(), near, far)
    }

    /// Whether to fetch messages from this peer. From another site the envoy does, and the rest
    /// get them from it. It may not be owed them all, so when repair has come to rest and the peer
    /// `is_level` in all else, a few others do too: more when little is `lacking`.
    pub fn may_fetch_from(
        &self,
        cx: &mut Context,
        book: &Book,
        peer: PersonId,
        (lacking, is_level): (u64, bool),
    ) -> bool {
        let home = (!cx.links.is_near(peer)).then(|| self.home_size(cx, book));
        let Some(home) = home.flatten() else {
            return true;
        };
        let is_little = (1..tuning::RECENT_MESSAGES as u64 / 4).contains(&lacking);
        let few = tuning::FAR_FETCHERS * if is_little { 8 } else { 1 };
        let is_at_rest = cx.now - self.changed_at > cx.trips(tuning::REST_TRIPS);
        let is_chosen = match (book.seats().stands(cx.me), book.seats().stands(peer)) {
            (true, true) => is_level && cx.is_far_turn(home, few),
            // Former members are greeted too seldom to draw lots for a little.
            (true, false) => is_little || lacking == 0 || cx.is_far_turn(home, few),
            (false, _) => true,
        };
        self.is_envoy(cx, book) || is_at_rest && is_chosen
    }

    /// A whole site shares one pipe, so its members take turns at hellos across it.
    fn may_cross(&mut self, cx: &mut Context, book: &Book) -> bool {
        let turn = tuning::CROSSING_HELLO * self.home_size(cx, book).unwrap_or(0) as u32;
        let may = *self.may_cross_at.get_or_insert_with(|| cx.now + cx.up_to(turn)) <= cx.now;
        // An unused turn lapses, or at a heal everyone would have one.
        let is_lapsed = self.may_cross_at.is_some_and(|at| cx.now - at > tuning::RESTLESS_ROUND);
        if may {
            self.may_cross_at = Some(cx.now + cx.up_to(2 * turn));
        }
        may && (!is_lapsed || cx.up_to(turn) <= tuning::RESTLESS_ROUND)
    }

    fn miss_if_behind(&self, cx: &mut Context, person: PersonId) -> bool {
        let is_behind = self.has_fresh_news(cx)
            && cx.links.answered_at(person).is_none_or(|at| at < self.news_at + cx.trips(4));
        if is_behind {
            cx.links.miss(cx.now, person);
        }
        is_behind
    }
}

fn in_turn(book: &Book, turn: usize) -> Option<PersonId> {
    book.profiles().nth(turn % book.profiles().len().max(1)).map(|profile| profile.person)
}
