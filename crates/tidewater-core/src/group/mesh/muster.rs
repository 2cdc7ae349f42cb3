//! Finding out whom this side of a split does not hear.
//!
//! The ring shows each member only its neighbours. So whoever misses one of those tells the most senior
//! member who answers, and only that one, the *caller*, looks further: at a sample, and at everyone if much
//! of that is silent. It hands the result to the [sweep](super::sweep), with the pace that it is worth.
//!
//! Other places are left to their heads, since a thin link can't bear that. Only one that has long been
//! silent is mustered too, for the sake of a pair that may hear each other all the same.

use std::time::Duration;

use rand::{RngExt, seq::IteratorRandom};

use super::{Mesh, link, sweep};
use crate::{
    context::Context,
    epochs::header::EpochTag,
    group::common::Common,
    ids::PersonId,
    seam::{Class, Reach, View},
    time::{Instant, earliest},
    tuning,
    wire::{MeshTalk, Talk},
};

/// One node's part in one group's musters.
#[derive(Default)]
pub struct Muster {
    call: Option<Call>,
    /// When the next begins, and whose silence is the reason.
    due: Option<(Instant, Option<PersonId>)>,
    rested_at: Instant,
    /// Its rest after the last sweep.
    rest: Duration,
    /// When this node stops waiting for a senior, if it misses many and has been told nothing.
    impatient_at: Option<Instant>,
    /// Whether it has passed so many on its way to that senior that there must be a split.
    is_expecting: bool,
    /// Whether it was lonely when it last looked, and how many followed it.
    signs: (bool, usize),
    /// Whether the next is to begin by looking for company.
    lacks_company: bool,
    /// When to see what has become of the copies of a commit.
    glance_at: Option<Instant>,
    /// When it is to look abroad too, if a place stays silent, and whether it does.
    widens_at: Option<Instant>,
    is_wide: bool,
    /// What it has found as the caller.
    split: Option<Split>,
    /// The head, and since when it has been that.
    head: (Option<EpochTag>, Instant),
}

struct Split {
    since: Instant,
    found_at: Instant,
    unheard: Vec<PersonId>,
    /// The lap that the sweep was last given for them.
    lap: Option<Duration>,
    /// Whether a way to them is known, so that there is no hurry. Many may lie on several sides.
    is_bridged: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Does this node hear a few? If not, it has tried everyone, and is its own caller.
    Company,
    /// Who is the most senior that it hears?
    Seniors,
    Sample,
    All,
}

/// A muster that is under way. Each stage passes several times over those who have not echoed.
struct Call {
    since: Instant,
    cause: Option<PersonId>,
    stage: Stage,
    people: Vec<PersonId>,
    passes: u8,
    next: usize,
    /// How many were silent after the last pass.
    silent: usize,
    due_at: Instant,
}

impl Muster {
    pub fn deadline(&self) -> Option<Instant> {
        earliest([self.step_at(), self.glance_at, self.widens_at])
    }

    fn step_at(&self) -> Option<Instant> {
        let idle = || earliest([self.due.map(|it| it.0), self.impatient_at]);
        self.call.as_ref().map(|it| it.due_at).or_else(|| Some(idle()?.max(self.rested_at)))
    }

    /// When the keys last changed.
    pub fn keyed_at(&self) -> Instant {
        self.head.1
    }

    /// There is reason to look.
    pub fn doubt(&mut self, now: Instant, cause: Option<PersonId>) {
        if !self.explains(cause) {
            self.due = Some((now, cause.or(self.due.and_then(|it| it.1))));
        }
    }

    /// This node may be hearing hardly anyone.
    pub fn doubt_company(&mut self, now: Instant) {
        self.doubt(now, None);
        self.lacks_company = true;
    }

    /// The sweep has found that many are heard. If it says so at once, time after time, there is a way round
    /// the cut, and the caller looks ever less often.
    pub fn on_heal(&mut self, now: Instant) {
        let Some(split) = self.split.take() else { return };
        let is_vain = now - split.since < tuning::BUSY_ROUND;
        self.rest =
            (self.rest * 4 * u32::from(is_vain)).clamp(tuning::BUSY_ROUND, 4 * tuning::IDLE_ROUND);
        (self.due, self.rested_at) = (Some((now, None)), now + self.rest);
    }

    fn explains(&self, cause: Option<PersonId>) -> bool {
        self.split.as_ref().zip(cause).is_some_and(|(split, it)| split.unheard.contains(&it))
    }
}

/// Takes the next step, if one is due.
pub fn poll(cx: &mut Context, common: &mut Common) {
    let (now, head) = (cx.now, common.keys.head.tag());
    widen(cx, &mut common.mesh);
    let Mesh { muster, ring, sweep, gossip, .. } = &mut common.mesh;
    if muster.head.0 != head {
        muster.head = (head, now);
        muster.glance_at.get_or_insert(now + tuning::SETTLING);
    }
    // Whoever has lost most links at once takes that for a queue, and is slow to call anyone silent.
    let is_suspect =
        |it: &&PersonId| cx.view().reach(**it) == Reach::Suspect && !ring.is_absent(cx, **it);
    let is_unanswered = muster.glance_at.take_if(|at| *at <= now).is_some()
        && ring.others().iter().filter(is_suspect).count() >= tuning::FEW;
    // Whoever follows this node for want of company may have found another outpost.
    let signs = (ring.is_lonely, gossip.followers().count());
    let (was_lonely, followers) = std::mem::replace(&mut muster.signs, signs);
    let is_unexplained = muster.split.is_none() && !sweep.is_told();
    if is_unexplained && (is_unanswered || signs.0 && !was_lonely)
        || signs.1 > followers && muster.split.is_none()
    {
        muster.doubt_company(now);
    }
    let others = ring.others().len();
    muster.is_expecting &= is_unexplained;
    let misses_many = muster.is_expecting || is_unexplained && 4 * ring.missing.len() > others;
    let patience = || now + tuning::BUSY_ROUND.mul_f32(0.5 + cx.rng.random::<f32>() / 2.0);
    muster.impatient_at = misses_many.then(|| muster.impatient_at.unwrap_or_else(patience));
    // The ring of so few takes in everyone.
    if others <= tuning::COMPANY {
        (muster.call, muster.due, muster.impatient_at) = Default::default();
    }
    if muster.step_at().is_some_and(|at| at <= now) {
        let call = muster.call.take().or_else(|| begin(cx, &mut common.mesh));
        common.mesh.muster.call = call.and_then(|call| step(cx, common, call));
    }
    let Mesh { muster, gossip, sweep, .. } = &mut common.mesh;
    if let Some(split) = muster.split.as_mut().filter(|_| muster.call.is_none()) {
        let unseen = tuning::FRESH_SPLIT + tuning::LONGEST_LOSS * muster.is_wide.into();
        let is_news = |at| split.since - at < unseen;
        let news = (is_news(muster.head.1), gossip.message_at.is_some_and(is_news));
        let (count, age) = (split.unheard.len(), now - split.since);
        split.is_bridged |=
            sweep.is_bridged() && age > tuning::FRESH_SPLIT && 2 * count <= others + 1;
        let age = if split.is_bridged { tuning::FRESH_NEWS } else { age };
        let lap = lap((others + 1).saturating_sub(count), count, age, news);
        if let Some(lap) = lap.filter(|&it| split.lap.replace(it) != Some(it)) {
            let unheard = split.unheard.clone();
            sweep::begin(cx, common, unheard, lap);
        }
    }
}

fn widen(&Context { now, me, .. }: &Context, mesh: &mut Mesh) {
    // In a smaller group the head tries each of its fellows as a relay. Among many places, another hears it.
    let is_soon = mesh.is_large() && !mesh.is_widespread();
    let Mesh { muster, ring, places, .. } = mesh;
    let unheard = muster.split.as_ref().map_or(&ring.missing, |it| &it.unheard);
    let unheard = unheard.iter().filter(|&&it| places.are_together(me, it)).count();
    let is_outpost = unheard >= tuning::COMPANY
        && (ring.is_lonely || is_soon && places.around(me).len() <= unheard + tuning::COMPANY);
    let wait = match (is_soon, is_outpost) {
        (true, true) => Duration::ZERO,
        (false, false) => tuning::LONGEST_LOSS,
        _ => tuning::LONGEST_HUSH,
    };
    let has_cause = ring.has_lost_place || is_outpost && places.count() > 1;
    muster.is_wide &= has_cause || muster.split.is_some();
    let is_due = has_cause && !muster.is_wide && !ring.grace.is_long(now);
    muster.widens_at = is_due.then(|| muster.widens_at.unwrap_or(now + wait).min(now + wait));
    if muster.widens_at.take_if(|at| *at <= now).is_some() {
        muster.is_wide = true;
        muster.doubt(now, None);
    }
}

fn begin(cx: &mut Context, mesh: &mut Mesh) -> Option<Call> {
    let (now, muster) = (cx.now, &mut mesh.muster);
    muster.rested_at = now + tuning::RESTLESS_ROUND;
    (!link::is_jammed(cx, cx.me)).then_some(())?;
    let is_impatient = muster.impatient_at.is_some_and(|at| at <= now);
    muster.impatient_at = is_impatient.then(|| now + tuning::IDLE_ROUND).or(muster.impatient_at);
    let cause = muster.due.take().and_then(|it| it.1);
    let stage = match std::mem::take(&mut muster.lacks_company) {
        _ if muster.is_wide => Stage::All,
        _ if is_impatient => Stage::Sample,
        true => Stage::Company,
        false => Stage::Seniors,
    };
    muster.is_expecting &= !is_impatient;
    Some(Call::new(cx, mesh, (now, cause), stage))
}

impl Call {
    /// How many of its people this pass takes in.
    fn width(&self) -> usize {
        match (self.stage, self.passes) {
            (Stage::Seniors, 0) => 1,
            (Stage::Seniors, 1) | (Stage::Company, 0) => tuning::COMPANY,
            (Stage::Company, 1) => tuning::CHECKED_SAMPLE,
            _ => usize::MAX,
        }
    }

    fn new(
        cx: &mut Context,
        Mesh { places, ring, gossip, muster, .. }: &Mesh,
        (since, cause): (Instant, Option<PersonId>),
        stage: Stage,
    ) -> Call {
        let is_known = stage == Stage::Sample && muster.split.is_some();
        let stage = if is_known { Stage::All } else { stage };
        let mut people = match stage {
            Stage::Company => {
                let rest = ring.others().iter().filter(|it| !ring.partners.contains(it));
                let mut all = Vec::from_iter(ring.partners.iter().chain(rest).copied());
                all.sort_by_cached_key(|&it| ring.is_absent(cx, it));
                all
            }
            Stage::Seniors => {
                let is_fit = |it: &&PersonId| {
                    !ring.is_absent(cx, **it) && gossip.followers().all(|one| one != **it)
                };
                let home = places.around(cx.me).iter().take_while(|&&it| it != cx.me);
                let abroad = (0..places.of(cx.me).unwrap_or(0)).map(|it| places.members(it));
                let heads = abroad.filter_map(|it| it.iter().find(is_fit));
                home.filter(is_fit).chain(heads).copied().collect()
            }
            Stage::Sample => {
                ring.others().iter().copied().sample(&mut cx.rng, tuning::CHECKED_SAMPLE)
            }
            Stage::All => {
                let mut all = ring.others().to_vec();
                all.sort_by_key(|it| places.around(*it).first() != Some(it));
                all
            }
        };
        people.retain(|&it| muster.is_wide || !places.are_joined(cx.me, it));
        people.retain(|&it| !places.sleeps(it));
        // The far end of a thread is on the other side.
        people.retain(|&it| !gossip.is_thread(it) || !muster.explains(Some(it)));
        Call { since, cause, stage, people, passes: 0, next: 0, silent: usize::MAX, due_at: cx.now }
    }
}

/// Knocks at the next few, or ends a pass. Returns the call, unless that is over.
fn step(cx: &mut Context, common: &mut Common, mut call: Call) -> Option<Call> {
    let (now, mesh @ Mesh { ring, places, .. }) = (cx.now, &common.mesh);
    let has_echoed = |cx: &Context, it: PersonId| ring.sign_at(cx, it) >= Some(call.since);
    // Another place's senior answers for all there.
    let is_heard = |cx: &Context, it: PersonId| {
        let is_abroad = call.stage != Stage::Company && !places.are_together(cx.me, it);
        let senior = places.around(it).first().filter(|_| is_abroad);
        has_echoed(cx, it) || senior.is_some_and(|&it| has_echoed(cx, it))
    };
    let mut echoed = call.people.iter().enumerate().filter(|it| has_echoed(cx, *it.1));
    if call.stage == Stage::Company && echoed.nth(tuning::COMPANY - 1).is_some() {
        return Some(Call::new(cx, mesh, (call.since, call.cause), Stage::Seniors));
    } else if call.stage == Stage::Seniors
        && let Some((passed, &senior)) = echoed.next()
    {
        let mut company = ring.others().iter().filter(|&&it| has_echoed(cx, it));
        if passed > tuning::TRIED_UNHEARD && company.nth(tuning::COMPANY - 1).is_none() {
            return Some(Call::new(cx, mesh, (call.since, call.cause), Stage::Company));
        }
        if call.cause.is_some() || passed >= tuning::TRIED_UNHEARD {
            let talk = Talk::Mesh(MeshTalk::Missed(call.cause));
            cx.transport.talk(senior, Class::Request, common.id, talk);
        }
        common.mesh.muster.is_expecting |= passed >= tuning::FEW;
        return conclude(cx, common, Vec::new());
    }
    let width = call.width();
    let left = call.people.iter().copied().enumerate().take(width).skip(call.next);
    let mut left = left.filter(|it| !is_heard(cx, it.1));
    let batch = Vec::from_iter(left.by_ref().take(tuning::FEW));
    let is_last = left.next().is_none();
    if let Some(&(last, person)) = batch.last() {
        let wait = link::echo_wait(cx, person);
        // Behind a queue silence says nothing, so it waits for that to end.
        let refused =
            batch.iter().find(|it| link::is_jammed(cx, it.1) || !link::sound(cx, it.1, wait));
        if let Some(&(next, _)) =
            refused.filter(|it| !link::is_jammed(cx, it.1) && link::lacks_budget(cx))
        {
            // A control is on its way.
            return Some(Call { next, due_at: now + wait / 2, ..call });
        }
        call.next = if refused.is_none() { last + 1 } else { call.next };
        call.due_at = match (refused.is_none(), is_last) {
            (false, _) => now + tuning::RESTLESS_ROUND,
            (true, true) => now + wait,
            (true, false) => {
                now + tuning::SWEEP_GAPS[usize::from(!link::is_calm(cx, person))]
                    * batch.len() as u32
            }
        };
        return Some(call);
    }
    let silent = Vec::from_iter(call.people.iter().copied().filter(|&it| !is_heard(cx, it)));
    // However much is lost, a pass that adds nobody has left few out.
    let is_whole = width >= call.people.len();
    let is_done = is_whole && std::mem::replace(&mut call.silent, silent.len()) == silent.len();
    (call.passes, call.next) = (call.passes.saturating_add(1), 0);
    let next = match call.stage {
        Stage::Seniors if call.passes < 3 && !silent.is_empty() => return Some(call),
        Stage::Seniors if silent.len() < tuning::CHECKED_SAMPLE => Stage::Sample,
        Stage::Seniors => Stage::All,
        _ if silent.len() < 2 || tuning::SPLIT_SHARE * silent.len() <= call.people.len() => {
            return conclude(cx, common, Vec::new());
        }
        _ if !is_done => return Some(call),
        Stage::Sample if call.people.len() < ring.others().len() => Stage::All,
        _ => return find_split(cx, common, &call, silent),
    };
    Some(Call::new(cx, mesh, (call.since, call.cause), next))
}

/// A call has ended with these `silent`.
fn find_split(
    cx: &mut Context,
    common: &mut Common,
    call: &Call,
    silent: Vec<PersonId>,
) -> Option<Call> {
    let is_large = common.mesh.is_large();
    let Mesh { ring, gossip, .. } = &mut common.mesh;
    // One who is heard here, and missed on this side, is on the other.
    let has_echoed = |it| ring.sign_at(cx, it) >= Some(call.since);
    let stray = call.cause.filter(|&it| has_echoed(it) && 2 * silent.len() > call.people.len());
    stray.inspect(|&it| gossip.add_thread(it, cx.now));
    // An outpost of a large group has no side to bear that out, and has to follow the few whom it hears.
    if call.people.len() - silent.len() < tuning::COMPANY && is_large {
        silent.iter().for_each(|&it| ring.on_silent(it));
    }
    conclude(cx, common, silent)
}

/// A split is looked at again once it is twice as old, for the sake of those who were not told.
fn conclude(cx: &mut Context, common: &mut Common, mut unheard: Vec<PersonId>) -> Option<Call> {
    unheard.sort_unstable();
    let (now, muster) = (cx.now, &mut common.mesh.muster);
    let before = muster.split.take();
    if unheard.is_empty() {
        before.inspect(|_| sweep::resign(cx, common));
        return None;
    }
    tracing::debug!(count = unheard.len(), "finds some unheard");
    unheard.iter().for_each(|&it| link::step_aside(cx, it));
    let since = before.as_ref().map_or(now, |it| it.since);
    let is_told = |it: &Split| it.unheard == unheard && now - it.found_at < tuning::IDLE_ROUND;
    let new =
        Split { since, found_at: now, unheard: unheard.clone(), lap: None, is_bridged: false };
    muster.split = before.filter(is_told).or(Some(new));
    let again = (now + (now - since).clamp(tuning::IDLE_ROUND, tuning::FRESH_NEWS), None);
    muster.due = muster.due.filter(|it| it.1.is_some() && !muster.explains(it.1)).or(Some(again));
    muster.rested_at = now + ((now - since) / 2).clamp(tuning::RESTLESS_ROUND, tuning::IDLE_ROUND);
    None
}

/// The shortest lap that any caller has reason to ask of a group of this size. No list is swept faster.
pub fn least_lap(size: usize, unheard: usize) -> Duration {
    let lap =
        |has_keys| lap(size.saturating_sub(unheard), unheard, Duration::ZERO, (has_keys, true));
    lap(true).min(lap(false)).unwrap_or_default().max(tuning::SETTLING)
}

/// In what time each of a `side` is to try all of the `unheard`, if there is any reason to.
///
/// One pair among all is found in time only if all are tried. That is spent where the sides are of like
/// size and may differ in their keys. Else the cost goes by the smaller: a few who are off cost next to
/// nothing, and a few who are cut off look for themselves, since they can't know what they miss.
fn lap(
    side: usize,
    unheard: usize,
    age: Duration,
    (has_keys, has_messages): (bool, bool),
) -> Option<Duration> {
    let (is_few, is_fresh) = (2 * side <= unheard, age < tuning::FRESH_SPLIT);
    let (pairs, [quick, steady, slow]) = ((side * unheard).max(1) as u32, tuning::SWEEP_GAPS);
    let (shortest, longest) = tuning::SWEEP_LAPS;
    if age >= tuning::FRESH_NEWS || !(is_few || has_keys) {
        let lap = (slow * pairs).max(tuning::CALL_GAPS.0 * unheard as u32).max(shortest);
        return (is_few || has_keys || has_messages).then_some(lap);
    }
    let worth = pairs.min(2 * side.min(unheard).pow(2) as u32).max(1);
    let lap = (quick * worth).clamp(shortest, longest) * pairs / worth;
    Some(match (is_few, is_fresh) {
        (true, true) if unheard > tuning::FEW => lap.min(
            (quick * pairs)
                .max(shortest.min(tuning::SETTLING * side.saturating_sub(2).max(1) as u32)),
        ),
        (true, _) => lap.min((steady * pairs).max(shortest)),
        (false, _) => lap,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn knocks_per_s(side: usize, unheard: usize, age_s: u64, has_keys: bool) -> u32 {
        let lap = lap(side, unheard, Duration::from_secs(age_s), (has_keys, false));
        lap.map_or(0, |it| ((side * unheard) as f32 / it.as_secs_f32()).round() as u32)
    }

    #[test]
    fn only_like_sides_with_new_keys_try_every_pair_in_time_and_only_for_ten_minutes() {
        assert_eq!(knocks_per_s(100, 100, 60, true), 1538);
        assert_eq!(knocks_per_s(100, 100, 60, false), 0);
        assert_eq!(knocks_per_s(100, 100, 600, true), 25);
        assert_eq!(knocks_per_s(20, 380, 60, false), 267);
        assert_eq!(knocks_per_s(1, 399, 600, true), 3);
    }
}
