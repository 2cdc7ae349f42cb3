//! The members of a large group who come next in the ring, and do not answer.
//!
//! They may be dead or behind a split, or they may hear only a few others. Nobody keeps up links
//! with all of a large group, so those few are unknown, and may not know it themselves. So a node
//! first closes the ring, by trying ever more of those who follow. It then *calls*: it asks everyone
//! to try the ones that it has passed over. Whoever reaches one is entrusted with all that this node
//! has lost, and [ties](super::ties) them in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::{RngExt, seq::IteratorRandom};

use super::{rounds::Rounds, ties::Ties};
use crate::{
    context::{Cargo, Context},
    epochs::Keys,
    ids::{GroupId, PersonId},
    ledger::book::Book,
    link::Reach,
    spread::{Spread, routes::Routes},
    time::{Allowance, Instant, earliest},
    tuning,
    wire::{Item, Reached, Short, Talk},
};

/// One group's missing members.
pub struct Missing {
    group: GroupId,
    /// Those who were passed over and lack news, and since when.
    since: BTreeMap<PersonId, Instant>,
    /// Who came after them when the ring was last closed.
    successors: Vec<PersonId>,
    /// When each member was last named in a call, anyone's; and when the last call was.
    called: BTreeMap<PersonId, Instant>,
    called_at: Instant,
    /// Its place among those who might make the next, from 0 to 1.
    lot: f32,
    calls: Allowance,
    /// Those whom this node has called for, until it has judged the answers.
    awaited: BTreeSet<PersonId>,
    /// Who has said that they reach each missing member, and when the first did.
    finders: BTreeMap<PersonId, (Instant, Vec<PersonId>)>,
    /// Those whom the ties have been entrusted with, and when that began.
    entrusted: (BTreeSet<PersonId>, Instant),
    /// Until when the ring is watched for members who fall silent.
    watch_until: Instant,
    due_at: Option<Instant>,
}

impl Missing {
    pub fn new(cx: &mut Context, group: GroupId) -> Missing {
        let (
            since,
            awaited,
            finders,
            successors,
            called,
            called_at,
            entrusted,
            watch_until,
            due_at,
        ) = Default::default();
        let calls = Allowance::per_second(tuning::CALLS_PER_S);
        Missing {
            group,
            since,
            awaited,
            finders,
            successors,
            called,
            called_at,
            lot: cx.rng.random(),
            calls,
            entrusted,
            watch_until,
            due_at,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// Something has happened that may show a gap in the ring, or a way across one.
    pub fn stir(&mut self, cx: &Context) {
        self.watch_until = cx.now + cx.trips(tuning::ANSWER_TRIPS);
        self.due_at = earliest([self.due_at, Some(cx.now + cx.trips(tuning::TRIAL_TRIPS))]);
    }

    /// A member says whom it reaches. One whom many reach is in their rings, and needs no tie.
    pub fn on_reaches(
        &mut self,
        cx: &Context,
        (book, ties): (&Book, &Ties),
        peer: PersonId,
        reached: &[Reached],
    ) {
        let direct = reached.iter().filter(|reached| reached.hops == 0 && !ties.holds(peer));
        for person in direct.filter_map(|reached| book.complete(reached.person)) {
            if self.awaited.contains(&person) {
                let (_, finders) = self.finders.entry(person).or_insert((cx.now, Vec::new()));
                finders.push(peer);
                finders.truncate(tuning::MOST_FINDERS + 1);
                self.stir(cx);
            }
        }
    }

    /// Takes in a call, and says whether it is heeded. After a split half the group calls at once.
    pub fn on_call(
        &mut self,
        cx: &mut Context,
        (book, ties): (&Book, &mut Ties),
        seeker: Short,
        names: &[Short],
    ) -> bool {
        let is_here = |&seeker: &PersonId| !cx.links.has_sites() || cx.links.is_near(seeker);
        let Some(seeker) = book.complete(seeker).filter(is_here) else { return false };
        let names = names.iter().take(tuning::MOST_CALLED);
        let names: Vec<_> = names.filter_map(|&short| book.complete(short)).collect();
        let is_repeat = names.iter().all(|name| {
            self.called.get(name).is_some_and(|&at| cx.now - at < cx.trips(tuning::ANSWER_TRIPS))
        });
        if cx.links.has_late_answers(cx.now)
            || cx.now < healed_at(cx)
            || !is_repeat && !self.calls.take(cx.now)
        {
            return false;
        }
        if !is_repeat {
            self.note_call(cx, &names);
            ties.on_call(cx, seeker, &names);
        }
        if !ties.is_empty() {
            self.stir(cx);
        }
        true
    }

    /// Returns those who have turned out to be next in the ring, and are to be greeted.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        (rounds, ties): (&Rounds, &mut Ties),
        spread: &mut Spread,
    ) -> Vec<PersonId> {
        if self.due_at.take_if(|at| *at <= cx.now).is_none() || !keys.is_large() {
            return Vec::new();
        }
        // Those who are silent are then most likely behind the queue, which a search would lengthen.
        if cx.links.has_late_answers(cx.now) {
            self.due_at = Some(cx.now + tuning::RESTLESS_ROUND);
            return Vec::new();
        }
        let is_fresh = rounds.has_fresh_news(cx);
        if !is_fresh && self.since.is_empty() && ties.is_empty() {
            return Vec::new();
        }
        let (passed, successors, is_open) = close_ring(cx, &keys.book, rounds, is_fresh);
        let is_behind = |&person: &PersonId| {
            cx.links.reach(person) == Reach::Lost
                && cx.links.answered_at(person) < Some(rounds.news_at())
                && (is_fresh || self.since.contains_key(&person))
        };
        let since = |person| (person, self.since.get(&person).copied().unwrap_or(cx.now));
        self.since = passed.iter().copied().filter(is_behind).map(since).collect();

        // The few whom such a node hears may reach the rest only through others, and answer no call.
        if is_cut_off(cx, &keys.book) {
            successors.iter().for_each(|&successor| ties.tie(cx, successor));
        }
        let has_entrusted = self.entrust(cx, &keys.book, ties, &spread.routes);
        // Where there are sites, all of one would try those in the next, through their one pipe.
        let is_served =
            ties.all().any(|tie| cx.links.reach(tie) < Reach::Lost) && is_cut_off(cx, &keys.book);
        let call_at = if is_served || rounds.seems_split(cx, &keys.book) {
            None
        } else {
            self.call_if_due(cx, keys, rounds, spread, has_entrusted)
        };
        let is_undecided =
            is_open || is_fresh && passed.iter().any(|&p| cx.links.reach(p) == Reach::Suspect);
        let is_watching = is_undecided
            || cx.now < self.watch_until
            || ties.is_trying()
            || !self.finders.is_empty();
        let next = is_watching.then(|| cx.now + cx.trips(tuning::TRIAL_TRIPS));
        self.due_at = earliest([next, call_at]);

        let known = std::mem::replace(&mut self.successors, successors);
        self.successors.iter().copied().filter(|person| !known.contains(person)).collect()
    }

    /// Names all who are out of reach to a member who is a way to some of them, and to the ties those
    /// whom others miss. Says whether any were named for the first time.
    fn entrust(&mut self, cx: &mut Context, book: &Book, ties: &Ties, routes: &Routes) -> bool {
        let is_ripe = |_: &PersonId, (since, _): &mut (Instant, _)| {
            cx.now - *since >= cx.trips(tuning::TRIAL_TRIPS)
        };
        let found: Vec<_> = self.finders.extract_if(.., is_ripe).collect();
        let is_needed = |(person, (_, finders)): &(PersonId, (_, Vec<_>))| {
            self.since.contains_key(person) && finders.len() <= tuning::MOST_FINDERS
        };
        // Stragglers among many finders must not pass for a few.
        found.iter().for_each(|(person, _)| _ = self.awaited.remove(person));
        let finder =
            found.iter().find(|found| is_needed(found)).map(|(_, (_, finders))| finders[0]);
        let in_reach: Vec<_> =
            ties.all().filter(|&tie| cx.links.reach(tie) < Reach::Lost).collect();
        if finder.is_none() && in_reach.is_empty() {
            return false;
        }
        if cx.now - self.entrusted.1 > tuning::ROUTE_LIFE / 2 {
            self.entrusted = (BTreeSet::new(), cx.now);
        }
        let is_cut_off = is_cut_off(cx, book);
        let worst = if is_cut_off { Reach::Suspect } else { Reach::Lost };
        let members = book.seats().standing().iter().chain(self.since.keys()).copied();
        let lost: BTreeSet<_> = members.filter(|&person| cx.links.reach(person) >= worst).collect();
        let is_new =
            |person: &PersonId| !routes.is_fresh(cx, *person) && !self.entrusted.0.contains(person);
        let unfound: Vec<_> = ties.unfound().filter(is_new).collect();
        let unrouted: Vec<_> = lost.iter().copied().filter(is_new).collect();
        let ways: BTreeSet<_> = self.since.keys().filter_map(|&p| routes.last_via(p)).collect();
        let mut named = BTreeSet::new();
        for helper in
            in_reach.into_iter().sample(&mut cx.rng, tuning::MOST_SOUGHT).into_iter().chain(finder)
        {
            let own = unrouted.iter().filter(|_| is_cut_off || ways.contains(&helper));
            let names: BTreeSet<_> = match finder {
                Some(finder) if finder == helper => lost.clone(),
                _ => own.chain(&unfound).copied().collect(),
            };
            if !names.is_empty() {
                let shorts = names.iter().map(|person| person.short()).collect();
                cx.talk(self.group, helper, Talk::Entrust(shorts));
            }
            named.extend(names);
        }
        self.entrusted.0.extend(&named);
        !named.is_empty()
    }

    /// Calls for the missing to whom there is no route, and says when that is next due. A call costs
    /// every member a few datagrams, so the wait grows with the time that they have been missing.
    fn call_if_due(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        rounds: &Rounds,
        spread: &mut Spread,
        is_put_off: bool,
    ) -> Option<Instant> {
        let least = cx.trips(tuning::TRIAL_TRIPS * (tuning::TRIAL_TRIES + 1));
        // Where many are called for in vain they are dead, or a crowd of whom any leads to the rest.
        let is_recent = |at: &&Instant| cx.now - **at < tuning::CALL_MEMORY;
        let in_vain = self.called.values().filter(is_recent).count() / tuning::MOST_CALLED;
        let gap = least * in_vain.pow(2) as u32 / tuning::QUICK_CALLS;
        // Those who miss someone draw lots, from a span that leaves the first time to be heard.
        let is_silent = |&&person: &&PersonId| cx.links.reach(person) >= Reach::Suspect;
        let silent = rounds.neighbours().iter().filter(is_silent).count();
        let share = silent.saturating_sub(tuning::MOST_CALLED) as f32
            / rounds.neighbours().len().max(1) as f32;
        let seekers = keys.book.seats().standing().len() as f32 * share * (1.0 - share);
        let lot = (cx.trips(tuning::TRIAL_TRIPS).mul_f32(seekers) + gap).mul_f32(self.lot);
        let due_at = |(person, &since): (&PersonId, &Instant)| {
            let last = self.called.get(person).copied().unwrap_or_default();
            let again = last + least.max((last - since) * tuning::CALL_BACKOFF);
            let gap = gap.max((self.called_at - since) / tuning::CALL_BACKOFF);
            (since.max(again).max(self.called_at + gap) + lot, last, *person)
        };
        let is_sought = |&(&person, &since): &(&PersonId, &Instant)| {
            spread.routes.via(cx, person).is_none() && cx.now - since < tuning::link::EAGER_PROBING
        };
        let mut turns: Vec<_> = self.since.iter().filter(is_sought).map(due_at).collect();
        turns.sort_unstable();
        let first = turns.first()?.0.max(healed_at(cx));
        if cx.now < first || is_put_off {
            return Some(if is_put_off { first.max(cx.now + least) } else { first });
        }
        let names: Vec<_> = turns.iter().take(tuning::MOST_CALLED).map(|turn| turn.2).collect();
        self.note_call(cx, &names);
        self.awaited.retain(|person| self.since.contains_key(person));
        self.awaited.extend(&names);
        let call = Item::Call(cx.me.short(), names.into_iter().map(PersonId::short).collect());
        spread.broadcast(cx, &keys.book, [Cargo::new(Arc::new(call), keys.members())]);
        Some(cx.now + least)
    }

    fn note_call(&mut self, cx: &mut Context, names: &[PersonId]) {
        let now = cx.now;
        self.called.retain(|_, at| now - *at < tuning::link::EAGER_PROBING);
        self.called.extend(names.iter().map(|&person| (person, now)));
        (self.called_at, self.lot) = (now, cx.rng.random());
    }
}

/// When those who are still lost are no longer expected to follow the last one who came back.
fn healed_at(cx: &Context) -> Instant {
    cx.links.swept_at().map_or(Instant::default(), |at| at + cx.patience(2 * tuning::ANSWER_TRIPS))
}

/// Whether this node has tried most of the group, and hardly any answer.
fn is_cut_off(cx: &Context, book: &Book) -> bool {
    let members = book.seats().standing();
    let silent = members.iter().filter(|&&person| cx.links.reach(person) >= Reach::Suspect);
    silent.count() * 4 > members.len() * 3
}

/// Walks the ring to the next two members who answer, and pings those on the way of whom that is not
/// known. Returns the silent ones that it passed, the two, and whether any answer is awaited.
fn close_ring(
    cx: &mut Context,
    book: &Book,
    rounds: &Rounds,
    has_news: bool,
) -> (Vec<PersonId>, Vec<PersonId>, bool) {
    let is_split = rounds.seems_split(cx, book);
    let mut ring = rounds.ring(cx.me, book);
    ring.retain(|&person| !(is_split && cx.links.seems_far(person)));
    let is_silent = |cx: &Context, person| cx.links.reach(person) >= Reach::Suspect;
    if !ring.iter().take(2).any(|&person| is_silent(cx, person)) {
        return Default::default();
    }
    let has_answered = |cx: &Context, person| {
        cx.links.answered_at(person).is_some_and(|at| cx.now - at < tuning::FRESH_NEWS / 2)
    };
    // The fewer have answered so far, the further it probably is to the next who will.
    let silent = ring.iter().filter(|&&person| is_silent(cx, person)).count();
    let live = ring.iter().filter(|&&p| !is_silent(cx, p) && has_answered(cx, p)).count();
    let width = tuning::RING_STRIDE * silent / (1 + live);
    // While enough answer, the rounds close the ring in time.
    let is_sparse = has_news && silent >= 2 * live;
    let (mut passed, mut successors, mut awaited) = (Vec::new(), Vec::new(), 0);
    for person in ring {
        if is_silent(cx, person) {
            passed.push(person);
        } else if has_answered(cx, person) || !is_sparse {
            successors.extend(book.seats().stands(person).then_some(person));
        } else if awaited < width {
            awaited += 1;
            cx.locate(person);
            cx.links.ping(cx.now, person);
        }
        if successors.len() == 2 {
            break;
        }
    }
    (passed, if is_sparse { successors } else { Vec::new() }, awaited > 0)
}
