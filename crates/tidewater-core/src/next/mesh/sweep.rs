//! Finding the few links across a split.
//!
//! The ring knocks only from the edge of a gap, and any one pair may be all that joins two parts. So
//! whoever misses much of the group tells the rest whom, and each of them tries those in turn. All of
//! them together keep to one rate. A pair that works where the next few don't is a *thread*, whose ends
//! follow each other. If those work too, the ring will find a way by itself.

use rand::seq::SliceRandom;

use super::{Mesh, link};
use crate::{
    codec,
    context::Context,
    group::common::Common,
    ids::PersonId,
    positions::Positions,
    seam::Class,
    time::{Instant, earliest},
    tuning,
    wire::{MeshTalk, Talk},
};

/// One group's sweep.
#[derive(Default)]
pub struct Sweep {
    /// Those who are said to be unheard, in an order of this node's own.
    people: Vec<PersonId>,
    /// When that was last said, and of how many.
    told: Option<(Instant, usize)>,
    turn: usize,
    due_at: Option<Instant>,
    /// Who has echoed, and how many more are to be tried before it is taken for a thread.
    found: Option<(PersonId, usize)>,
    /// When this node is to tell of those whom it misses itself.
    tell_at: Option<Instant>,
    /// Whether it has, and has yet to say that they are back.
    has_told: bool,
    /// Whether the last word was that some are unheard.
    is_on: bool,
}

impl Sweep {
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.due_at, self.tell_at])
    }

    /// A member has echoed.
    pub fn on_echo(&mut self, now: Instant, person: PersonId) {
        match self.found {
            _ if !self.people.contains(&person) => {}
            None => (self.found, self.due_at) = (Some((person, tuning::FEW)), Some(now)),
            Some((first, _)) if first == person => {}
            Some(_) => (self.found, self.people) = Default::default(),
        }
    }
}

/// Tells of a split, and knocks, if either is due.
pub fn poll(cx: &mut Context, common: &mut Common, has_news: bool) {
    let Mesh { ring, sweep, .. } = &mut common.mesh;
    let (now, others) = (cx.now, ring.others().len());
    let is_split = 4 * ring.missing.len() > others && others > tuning::FEW;
    // The ring takes some to be missing before it has knocked for them.
    let told_until = sweep.told.map_or(now, |(at, _)| at + tuning::IDLE_ROUND);
    let tell_at = *sweep.tell_at.get_or_insert(now + tuning::CALL_GAPS.1);
    sweep.tell_at = is_split.then_some(tell_at.max(told_until));
    if sweep.tell_at.take_if(|at| *at <= now).is_some() && link::is_calm(cx, cx.me) {
        let is_unheard = |it| ring.sign_at(cx, it).is_none_or(|at| now - at > tuning::CALL_GAPS.1);
        let unheard = Vec::from_iter(ring.missing.iter().copied().filter(|&it| is_unheard(it)));
        sweep.has_told = true;
        take(cx, common, cx.me, unheard);
    } else if !is_split && std::mem::take(&mut sweep.has_told) {
        // At a heal every sweeper finds someone, and each false thread would carry all news across again.
        take(cx, common, cx.me, Vec::new());
    }
    knock(cx, common, has_news);
}

/// A member does not hear these.
pub fn on_unheard(cx: &mut Context, common: &mut Common, from: PersonId, list: (u8, &Positions)) {
    let standing = common.keys.book.seats().standing();
    if list.0 == check_of(standing) {
        let people = list.1.within(standing.len()).map(|at| standing[usize::from(at)]).collect();
        take(cx, common, from, people);
    }
}

/// Sweeps for these, and passes them on at home, unless that has lately been done for about as many.
fn take(cx: &mut Context, common: &mut Common, from: PersonId, mut people: Vec<PersonId>) {
    let Mesh { ring, places, sweep, .. } = &mut common.mesh;
    let is_old = |(at, count)| cx.now - at < tuning::IDLE_ROUND / 2 && people.len() <= 2 * count;
    let is_known = if people.is_empty() { !sweep.is_on } else { sweep.told.is_some_and(is_old) };
    if is_known || people.contains(&cx.me) {
        return;
    }
    // An end does not make the last list news again, or the two would chase each other round.
    let count = if people.is_empty() { usize::MAX / 2 } else { people.len() };
    (sweep.told, sweep.due_at) = (Some((cx.now, count)), sweep.due_at.or(Some(cx.now)));
    sweep.is_on = !people.is_empty();
    let standing = common.keys.book.seats().standing();
    let positions = (0..).zip(standing).filter(|(_, it)| people.contains(it)).map(|(at, _)| at);
    let list = MeshTalk::Unheard(check_of(standing), Positions::new(&Vec::from_iter(positions)));
    let mut next = ring.heap(cx, places, |it| !people.contains(&it));
    next.extend(ring.partners.first().filter(|it| !next.contains(it)));
    next.retain(|&it| it != from);
    for peer in next {
        cx.transport.talk(peer, Class::Request, common.id, Talk::Mesh(list.clone()));
    }
    // A lap that is under way goes on.
    sweep.people.retain(|it| people.contains(it));
    people.retain(|it| !sweep.people.contains(it));
    people.shuffle(&mut cx.rng);
    sweep.people.extend(people);
}

fn knock(cx: &mut Context, common: &mut Common, has_news: bool) {
    let Mesh { ring, sweep, gossip, .. } = &mut common.mesh;
    let (now, count) = (cx.now, sweep.people.len());
    if sweep.due_at.take_if(|at| *at <= now).is_none() {
        return;
    }
    if count == 0 || sweep.told.is_none_or(|(at, _)| now - at > 2 * tuning::IDLE_ROUND) {
        (sweep.found, sweep.people, sweep.turn) = Default::default();
        return gossip.drop_threads(now);
    }
    let sweepers = (ring.others().len() + 1).saturating_sub(count) as u32;
    let lap = tuning::LONGEST_HUSH * u32::from(sweep.turn >= count);
    let gap = (tuning::SWEEP_GAP * sweepers).max(lap / count as u32);
    let mut gap = gap.max(tuning::ROLL_GAP) * if has_news { 1 } else { 3 };
    // Behind a queue, or with knocks held back, silence is no sign that a link is rare.
    sweep.found.take_if(|it| !(link::is_calm(cx, cx.me) && link::is_calm(cx, it.0)));
    match &mut sweep.found {
        Some((thread, 0)) => {
            gossip.add_thread(*thread, now);
            sweep.found = None;
        }
        Some((thread, left)) => {
            *left -= 1;
            gap = if *left == 0 { link::timeout(cx, *thread) } else { tuning::ROLL_GAP };
        }
        None => {}
    }
    sweep.turn += 1;
    let person = sweep.people[sweep.turn % count];
    if link::is_calm(cx, cx.me) && !gossip.is_thread(person) {
        link::call(cx, common.id, person);
    }
    sweep.due_at = Some(now + gap);
}

/// Positions mean something only among the same members.
fn check_of(standing: &[PersonId]) -> u8 {
    codec::hash::<1, _>("standing", &standing)[0]
}
