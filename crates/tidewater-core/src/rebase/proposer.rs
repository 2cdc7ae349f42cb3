//! Re-proposal is a difference, not a retry.
//!
//! Whatever the ledger says and the head's roster doesn't, plus every ticket at hand, is one
//! commit that any member can make. A new update is committed by its [starter](super::starters). Any
//! other difference is committed by whoever's wait ends first, and the rest stand down when its notice
//! comes. The waits only avoid waste: any number of members may be dead, or collide.

use std::{collections::BTreeMap, time::Duration};

use super::{
    authoring::{self, Difference},
    bodies,
    chase::Chase,
    leaves::Leaves,
    starters::Starters,
    tickets::{Request, Route},
};
use crate::{
    codec::{self, Bytes},
    context::Context,
    epochs::{
        Keys,
        branch::Foothold,
        header::{Epoch, EpochTag, HEIGHT_LIMIT},
        keyring::Known,
    },
    ids::{GroupId, PersonId},
    link::{Class, Reach},
    mls::{Committed, Mls},
    spread::Spread,
    time::{Instant, earliest},
    tuning,
    wire::Scope,
};

struct Ticket {
    package: Bytes,
    serial: u64,
    /// Whether it was first sent to this node alone, which puts this node first in line.
    is_mine: bool,
    at: Instant,
}

/// The wait for a difference.
struct Wait {
    since: Instant,
    grew_at: Instant,
    size: usize,
    rank: usize,
}

/// One group's commits.
#[derive(Default)]
pub struct Proposer {
    group: GroupId,
    tickets: BTreeMap<PersonId, Ticket>,
    pub starters: Starters,
    pub leaves: Leaves,
    /// The ledger and head that the wait is for, unless tickets have come since.
    looked_at: Option<(crate::ledger::LedgerDigest, Option<EpochTag>)>,
    head: Option<EpochTag>,
    wait: Option<Wait>,
    due_at: Option<Instant>,
    /// Until when turns are put off for tickets that are expected.
    standby_until: Instant,
}

impl Proposer {
    pub fn new(group: GroupId) -> Proposer {
        Proposer { group, ..Proposer::default() }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// A member has turned up on a branch that lost. Its ticket will soon be with a committer,
    /// and so, at a heal, will hundreds: one commit can do for those and the difference both.
    pub fn on_loser(&mut self, cx: &Context) {
        if cx.now - self.standby_until > cx.patience(tuning::TICKET_TRIPS) {
            self.standby_until = cx.now + cx.trips(tuning::LOSERS_TRIPS);
        }
    }

    /// Whether a ticket is a member's for this group. It is kept if it is for this node to commit.
    pub fn on_ticket(
        &mut self,
        cx: &Context,
        keys: &Keys,
        package: &Bytes,
        committer: Option<PersonId>,
        scope: Scope,
    ) -> bool {
        let Some((person, Some(stamp))) = Mls::peek(package) else { return false };
        if stamp.group != self.group.short() || !keys.book.seats().stands(person) {
            return false;
        }
        let is_newer = self.tickets.get(&person).is_none_or(|held| held.serial <= stamp.serial);
        // One that is meant for its own site may have strayed, and its Welcome would fill a pipe.
        let is_at_home = scope != Scope::Site || !cx.links.has_sites() || cx.links.is_near(person);
        if is_newer
            && is_at_home
            && person != cx.me
            && committer.is_none_or(|committer| committer == cx.me)
        {
            if !cx.mls.is_genuine(package) || !self.leaves.admits(cx.now, person, stamp.serial) {
                return false;
            }
            let ticket = Ticket {
                package: package.clone(),
                serial: stamp.serial,
                is_mine: committer.is_some()
                    || self.tickets.get(&person).is_some_and(|held| held.is_mine),
                at: cx.now,
            };
            self.tickets.insert(person, ticket);
            self.looked_at = None;
        }
        true
    }

    /// Begins a branch of one, from which everyone with a seat is then added.
    pub fn begin_root(&mut self, cx: &mut Context, keys: &mut Keys, refreshes: u64) {
        authoring::root(cx, keys, self.group, refreshes);
        self.starters.on_start(cx, cx.me);
    }

    /// Commits if it is this node's turn. `refreshes` is how many it has been asked for, and
    /// `must_wait` whether it knows of a better head or has yet to hear from the group.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        chase: &mut Chase,
        spread: &mut Spread,
        refreshes: u64,
        must_wait: bool,
    ) {
        self.due_at = None;
        if must_wait || !keys.book.seats().stands(cx.me) {
            (self.wait, self.looked_at) = (None, None);
            self.starters.pause();
            return;
        }
        let Some(head) = keys.branch.head() else {
            return self.wait_for_root(cx, keys, spread, refreshes);
        };

        let is_stale = head.refreshes < refreshes;
        self.look(cx, keys, head);
        if !is_stale && self.wait.is_none() {
            self.starters.on_done();
        }
        let gathered_at =
            self.wait.as_ref().map(|wait| wait.grew_at + turn(cx, keys, 0, wait.size));
        let eager_at = self.starters.due_at(cx, keys, gathered_at);
        let mut is_due = eager_at.is_some_and(|at| at <= cx.now);
        self.due_at = eager_at;
        if let Some(wait) = &self.wait {
            let turn = turn(cx, keys, wait.rank, wait.size);
            let (small, large) = tuning::MOST_GATHER_TRIPS;
            let most = beat(cx, keys) * if keys.is_large() { large } else { small };
            let due_at = (wait.grew_at + turn).min(wait.since + turn + most);
            let due_at = if wait.rank > 0 { due_at.max(self.standby_until + turn) } else { due_at };

            // Commits that come faster than they spread leave everyone behind, so the last has to
            // be on its way first. Whatever comes meanwhile shares the next.
            let is_large = head.epoch.roster.len() > tuning::DIRECT_MEMBERS;
            let made_at = keys
                .keyring
                .recent(head.epoch.tag())
                .and_then(|known| known.learned_at)
                .filter(|_| is_large);
            let spread_at = made_at.map(|at| {
                let factor = slowdown(cx, keys, &head.epoch);
                at + bodies::spreading_time(cx, &head.epoch) * factor + turn
            });
            let mut due_at = due_at.max(spread_at.unwrap_or_default());
            // A small group is quick, unless the last commit is still in this node's own queue.
            let is_queued = !cx.links.wait_in(Class::Fetched).is_zero();
            if !is_large && is_queued && cx.now - wait.since < tuning::LONGEST_PATIENCE {
                due_at = due_at.max(cx.now + beat(cx, keys) / 2);
            }
            is_due |= due_at <= cx.now;
            self.due_at = earliest([self.due_at, Some(due_at)]);
        }
        if is_stale && !is_due && eager_at.is_none() {
            is_due = self.redo_refresh(cx, keys, chase, spread, refreshes);
        }
        if is_due && let Some(until) = unheard_until(cx, keys).filter(|&until| cx.now < until) {
            self.due_at = Some(until);
        } else if is_due {
            self.starters.on_done();
            self.commit(cx, keys, chase, spread, refreshes);
            // Looks again at once: part of the difference may have been left out.
            (self.wait, self.looked_at, self.due_at) = (None, None, Some(cx.now + cx.trips(1)));
        }
    }

    /// Starts, prolongs or ends the wait, if anything has changed.
    fn look(&mut self, cx: &Context, keys: &Keys, head: &Foothold) {
        // In a burst something changes with every datagram, and each look goes through the roster.
        let is_fresh = |wait: &Wait| cx.now - wait.grew_at < cx.trips(1) / 2;
        if keys.is_large()
            && self.head == keys.branch.tag()
            && self.wait.as_ref().is_some_and(is_fresh)
        {
            return;
        }
        let state = Some((keys.book.digest(), keys.branch.tag()));
        if std::mem::replace(&mut self.looked_at, state) == state {
            return;
        }
        // Each head has its own order of turns. A wait that had run out under the last would
        // otherwise have run out for everyone at once.
        if std::mem::replace(&mut self.head, keys.branch.tag()) != keys.branch.tag() {
            self.leaves.on_head(cx.now, head, |person| keys.book.seats().stands(person));
            // Whoever has made an epoch has all that its ticket asked for.
            self.tickets.remove(&head.epoch.header.author);
            self.wait = None;
        }
        let difference = self.difference(cx, keys, head);
        let size = difference.len();
        let is_author = !keys.is_large() && head.epoch.header.author == cx.me;
        let is_first = difference.has_my_tickets || difference.has_tickets && is_author;
        let rank = if size == 0 || is_first { 0 } else { self.rank(cx, keys, head) };
        self.wait = (size > 0).then(|| match self.wait.take() {
            Some(wait) if size <= wait.size => Wait { size, rank, ..wait },
            earlier => Wait {
                since: earlier.map_or(cx.now, |wait| wait.since),
                grew_at: cx.now,
                size,
                rank,
            },
        });
    }

    /// This node's place in line at a head, in an order that each epoch draws anew. Place 0 is for
    /// whoever holds tickets that nobody else does, and where all hold them, for the head's author.
    /// In a small group, where most may be lost or waiting to be let in, those take no place.
    fn rank(&self, cx: &Context, keys: &Keys, head: &Foothold) -> usize {
        let place = |person: PersonId| codec::hash::<8, _>("rank", &(head.epoch.id, person));
        let is_able = |person: PersonId| {
            let ticket = self.tickets.get(&person);
            cx.links.reach(person) != Reach::Lost
                && ticket.is_none_or(|ticket| ticket.serial <= head.state.serial(person))
        };
        let mine = place(cx.me);
        let is_ahead = |&&other: &&PersonId| {
            keys.book.seats().stands(other)
                && place(other) < mine
                && (keys.is_large() || is_able(other))
        };
        1 + head.epoch.roster.iter().filter(is_ahead).count()
    }

    /// A refresh counts only on the winning branch. One that lost is done again by a ticket, so
    /// that any number share a commit. Says whether that has failed and this node should commit.
    fn redo_refresh(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        chase: &mut Chase,
        spread: &mut Spread,
        refreshes: u64,
    ) -> bool {
        let Some(head) = keys.branch.head() else { return false };
        let is_large = head.epoch.roster.len() > tuning::DIRECT_MEMBERS;
        let factor = 3 * cx.across_sites(head.epoch.roster.len(), tuning::FAR_PATIENCE);
        let spreading = factor * bodies::spreading_time(cx, &head.epoch) * u32::from(is_large);
        let (author, patience) =
            (head.epoch.header.author, cx.patience(tuning::TICKET_TRIPS) + spreading);
        let known = keys.keyring.recent(head.epoch.tag());
        let is_in_time = known.is_none_or(|known| chase.tickets.is_in_time_for_child(cx, known));
        let sent_at = chase.tickets.last().map(|(at, _)| at);
        let sent_at = sent_at.filter(|&at| is_in_time || !is_large && cx.now - at < patience);
        let due_at = sent_at.map(|at| at + patience + turn(cx, keys, self.rank(cx, keys, head), 1));
        if author == cx.me || due_at.is_some_and(|at| at <= cx.now) {
            return true;
        }
        if sent_at.is_none() {
            let (serial, route) =
                (head.state.serial(cx.me), Route::to(cx, keys, author).filter(|_| !is_large));
            let target = chase.claims.target(keys);
            let request = Request { serial, refreshes, target, route, is_let_down: false };
            chase.tickets.send(cx, keys, spread, request);
        }
        let next = due_at.unwrap_or(cx.now + patience);
        self.due_at = Some(self.due_at.map_or(next, |at| at.min(next)));
        false
    }

    /// With no state, and nobody in reach who has one, a member starts afresh from the ledger.
    /// A root has height 0, so it overturns nothing if there was a state after all.
    fn wait_for_root(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        spread: &Spread,
        refreshes: u64,
    ) {
        let rank = keys.book.seats().standing().binary_search(&cx.me).unwrap_or(0);
        let wait = self.wait.get_or_insert(Wait { since: cx.now, grew_at: cx.now, size: 0, rank });
        let has_none = |&person: &PersonId| {
            person == cx.me || spread.stateless.contains(&person) || cx.reach(person) == Reach::Lost
        };
        let patience = if keys.is_large() {
            // It is unlikely to have lost every state, and a needless root costs it dearly.
            tuning::ROOT_WAIT * tuning::LARGE_ROOT_CAUTION
        } else if keys.book.seats().standing().iter().all(has_none) {
            tuning::SURE_ROOT_WAIT
        } else {
            tuning::ROOT_WAIT
        };
        let due_at = wait.since + patience + turn(cx, keys, rank, 1);
        self.due_at = Some(due_at.max(cx.now));
        if due_at <= cx.now {
            self.wait = None;
            self.begin_root(cx, keys, refreshes);
        }
    }

    fn difference(&mut self, cx: &Context, keys: &Keys, head: &Foothold) -> Difference {
        let (roster, seats) = (&head.epoch.roster, keys.book.seats());
        self.tickets.retain(|&person, ticket| {
            seats.stands(person) && cx.now - ticket.at < tuning::TICKET_LIFE
        });
        // One that is spent is kept, in case the commit that granted it loses.
        let is_due = |(person, ticket): &(&PersonId, &Ticket)| {
            !roster.lists(**person) || ticket.serial > head.state.serial(**person)
        };
        let tickets: BTreeMap<_, _> = self.tickets.iter().filter(is_due).collect();
        let has_to_go = |person: &PersonId| !seats.stands(*person) || tickets.contains_key(person);
        let absent = seats.standing().iter().filter(|&&person| !roster.lists(person));
        let cards =
            absent.filter_map(|&person| Some((person, keys.book.package(&cx.records, person)?)));
        Difference {
            remove: roster.iter().copied().filter(has_to_go).collect(),
            add: cards
                .chain(tickets.iter().map(|(&&person, ticket)| (person, ticket.package.clone())))
                .collect(),
            has_tickets: !tickets.is_empty(),
            has_my_tickets: tickets.values().any(|ticket| ticket.is_mine),
        }
    }

    fn commit(
        &mut self,
        cx: &mut Context,
        keys: &mut Keys,
        chase: &mut Chase,
        spread: &mut Spread,
        refreshes: u64,
    ) {
        let Some(parent) = keys.branch.head().cloned() else { return };
        // Only a lie leads this high. A root beats such a height, as it does any absurd one.
        if parent.epoch.id.height + 1 >= HEIGHT_LIMIT {
            return self.begin_root(cx, keys, refreshes);
        }
        // The second try is at once, or whoever sent a bad key package could send it again first.
        let mut attempt = || self.carry_out(cx, keys, &parent, refreshes);
        let Some((difference, committed)) = attempt().or_else(attempt) else { return };
        let (outlets, made) = ((&mut chase.bodies, spread), (&difference, committed));
        authoring::child(cx, keys, outlets, &parent.epoch, made, refreshes);
    }

    /// The difference and its MLS commit, unless there is nothing to do or a key package is bad.
    fn carry_out(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        parent: &Foothold,
        refreshes: u64,
    ) -> Option<(Difference, Committed)> {
        let difference = self.difference(cx, keys, parent);
        if difference.len() == 0 && parent.refreshes >= refreshes {
            return None;
        }
        let packages: Vec<_> = difference.add.values().collect();
        let committed = cx.mls.commit(self.group, &parent.state, &difference.remove, &packages);
        if committed.is_none() {
            self.discard_bad_packages(cx, keys, parent, &difference);
        }
        Some((difference, committed?))
    }

    /// MLS would not have the difference, so someone's key package is bad. Drops each that fails
    /// alone, or if they only fail together, the last.
    fn discard_bad_packages(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        parent: &Foothold,
        difference: &Difference,
    ) {
        let fails = |(_, package): &(&PersonId, &Bytes)| {
            cx.mls.commit(self.group, &parent.state, &difference.remove, &[package]).is_none()
        };
        let mut bad: Vec<_> =
            difference.add.iter().filter(fails).map(|(&person, _)| person).collect();
        bad.extend(difference.add.keys().last().filter(|_| bad.is_empty()));
        for person in bad {
            if self.tickets.remove(&person).is_none() {
                keys.book.discard_package(&mut cx.records, person);
            }
        }
    }
}

/// How long the member at this place in line waits with a difference of this size: a large one is
/// likelier to grow. The number whose waits have ended doubles at
/// each step, so a few dead members cost little and a live one's notice stops nearly everyone.
fn turn(cx: &Context, keys: &Keys, rank: usize, size: usize) -> Duration {
    let beat = beat(cx, keys);
    match rank {
        0 => beat * (tuning::GATHER_TRIPS + (size.max(1).ilog2()).min(4)),
        _ => {
            let extra = keys.book.seats().standing().len() / tuning::MEMBERS_PER_RANK_TRIP;
            let step = tuning::RANK_TRIPS + extra as f32;
            beat * tuning::STANDBY_TRIPS + beat.mul_f32(step * (rank as f32).log2())
        }
    }
}

/// The round trip that turns are counted in. A collision costs a small group little, and its
/// ten seconds do not grow with its round trips.
fn beat(cx: &Context, keys: &Keys) -> Duration {
    if keys.is_large() { cx.trips(1) } else { cx.trips(1).min(tuning::LONGEST_SMALL_BEAT) }
}

/// A member of a large group whose last commit nobody has answered is cut off. Each further one
/// would be of no use to anyone now, and might outgrow all the others, who would then have to get
/// it from this node alone. So its updates gather for longer each time.
fn unheard_until(cx: &Context, keys: &Keys) -> Option<Instant> {
    let head = keys.keyring.recent(keys.branch.tag()?).filter(|_| keys.is_large())?;
    let ancestry = keys.keyring.ancestry(head.epoch.tag()).take(tuning::MOST_SLOWDOWNS + 1);
    let run = ancestry.take_while(|known| known.epoch.header.author == cx.me).count();
    let others = || head.epoch.roster.iter().filter(|&&person| person != cx.me);
    let is_unheard = others().next().is_some()
        && others().all(|&person| cx.links.heard_at(person) <= head.learned_at);
    let wait = tuning::UNHEARD_WAIT * (1 << run.checked_sub(1)?);
    is_unheard.then_some(head.learned_at? + wait)
}

/// A member who commits again and again is being sent tickets by those whom its last Welcomes have
/// not reached. More Welcomes would only queue behind those, so it waits longer each time.
fn slowdown(cx: &Context, keys: &Keys, head: &Epoch) -> u32 {
    let ancestry = keys.keyring.ancestry(head.tag()).take(tuning::MOST_SLOWDOWNS + 2);
    let is_mine =
        |known: &&Known| known.epoch.header.author == cx.me && known.epoch.header.welcome.is_some();
    let run = ancestry.take_while(is_mine).count();
    let is_queued = run > 0 && cx.links.backlog() > cx.trips(2 * tuning::BUSY_TRIPS);
    1 << (run.saturating_sub(2) + usize::from(is_queued))
}
