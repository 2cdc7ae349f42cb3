//! Finding the few links across a split.
//!
//! Any one pair may be all that joins two sides. So a [muster](super::muster)'s list of the unheard goes
//! down a tree of the rest, and each of those tries them in turn. Whoever hears one tells its parent. If
//! the parent hears that one too, the find is the parent's, and so a heal comes to the caller, who ends
//! the sweep. If not, the pair is a *thread*, whose ends follow each other.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rand::RngExt;

use super::{Mesh, link, places::Places};
use crate::{
    context::Context,
    group::{common::Common, pushes},
    ids::PersonId,
    positions::Positions,
    seam::Class,
    time::{Instant, earliest},
    tuning,
    wire::{MeshTalk, Talk, Unheard},
};

/// One node's part in one group's sweep.
#[derive(Default)]
pub struct Sweep {
    list: Option<List>,
    /// The latest lists, which may come again by another way.
    seen: VecDeque<u16>,
    /// Where its lap has got to, in an order of this node's own. A new list goes on from there.
    cursor: u64,
    due_at: Option<Instant>,
    /// The knocks since the last echo.
    misses: usize,
    /// Another's word on who is absent counts once a few of those have had their time.
    is_borne_out: bool,
    borne_out_at: Option<Instant>,
    /// Those of whom there has been a sign since it was last polled.
    signs: Vec<PersonId>,
    /// The finds that it is looking into, by who has made them.
    checks: BTreeMap<PersonId, Check>,
    /// When it last left a thread to a child. One is enough.
    settled_at: Instant,
    /// When its threads end, unless another list comes.
    threads_until: Option<Instant>,
}

struct List {
    id: u16,
    people: Vec<PersonId>,
    gap: Duration,
    told_at: Instant,
    /// Who has told this node, unless it is the caller, and whom it has told.
    parent: Option<PersonId>,
    children: Vec<PersonId>,
    /// Who has last echoed.
    found: Option<(PersonId, Instant)>,
    /// Whether a find has been settled here: as one that this node shares, or as a thread.
    is_bridged: bool,
}

struct Check {
    person: PersonId,
    since: Instant,
    knocks_left: usize,
    due_at: Instant,
}

impl Sweep {
    pub fn deadline(&self) -> Option<Instant> {
        earliest([
            self.due_at,
            self.borne_out_at,
            self.checks.values().map(|it| it.due_at).min(),
            self.threads_until,
        ])
    }

    /// There is a sign of a member, with no relay between.
    pub fn on_sign(&mut self, person: PersonId) {
        if self.unheard().contains(&person) && !self.signs.contains(&person) {
            self.signs.push(person);
        }
    }

    /// Whether a way across is known.
    pub fn is_bridged(&self) -> bool {
        self.list.as_ref().is_some_and(|it| it.is_bridged)
    }

    /// Whether it has been told of a split.
    pub fn is_told(&self) -> bool {
        !self.unheard().is_empty()
    }

    /// Whether that is of enough members to be one, and its own knocks have borne it out.
    pub fn is_split(&self, ring: &super::Ring) -> bool {
        self.is_borne_out && tuning::SPLIT_SHARE * self.unheard().len() > ring.others().len()
    }

    /// Whether it has passed that on to this member.
    pub fn has_told(&self, person: PersonId) -> bool {
        self.list.as_ref().is_some_and(|it| it.children.contains(&person))
    }

    /// Those who are said to be beyond that.
    pub fn unheard(&self) -> &[PersonId] {
        self.list.as_ref().map_or(&[], |it| &it.people)
    }
}

/// Has all of this side try these people once in each `lap`.
pub fn begin(cx: &mut Context, common: &mut Common, people: Vec<PersonId>, lap: Duration) {
    let id = cx.rng.random();
    take(cx, common, None, (id, lap), people);
}

/// A member passes on a list.
pub fn on_unheard(cx: &mut Context, common: &mut Common, from: PersonId, list: &Unheard) {
    let Mesh { sweep, claims, places, .. } = &mut common.mesh;
    let is_caller = sweep.list.as_ref().is_some_and(|it| it.parent.is_none());
    let Ok(epoch) = pushes::epoch_of(&common.keys, list.epoch) else { return };
    if !is_caller && !sweep.seen.contains(&list.id) && claims.take(cx.now) {
        let people = list.people.within(epoch.roster.len()).map(|at| epoch.roster[usize::from(at)]);
        let people = Vec::from_iter(people.filter(|&it| it != cx.me && places.of(it).is_some()));
        let least = super::muster::least_lap(
            epoch.roster.len(),
            list.people.within(epoch.roster.len()).count(),
        );
        let lap = Duration::from_millis(list.lap_ms.into()).max(least);
        take(cx, common, Some(from), (list.id, lap), people);
    }
}

fn take(
    cx: &mut Context,
    Common { id: group, keys, mesh, .. }: &mut Common,
    parent: Option<PersonId>,
    (id, lap): (u16, Duration),
    mut people: Vec<PersonId>,
) {
    let sleepers = Vec::from_iter(mesh.followers(cx).filter(|&it| mesh.places.sleeps(it)));
    let Mesh { ring, places, sweep, gossip, .. } = mesh;
    people.sort_unstable();
    let is_wide = people.iter().any(|&it| places.are_joined(cx.me, it));
    let is_there = |it| {
        people.binary_search(&it).is_err()
            && !link::is_silent(cx, it)
            && (is_wide || !places.are_joined(cx.me, it))
    };
    let mut children = neighbours(cx.me, places, parent.is_none(), is_there);
    children.extend(sleepers);
    children.retain(|&it| Some(it) != parent);
    if let Some(head) = keys.head.epoch() {
        let positions = Vec::from_iter(people.iter().filter_map(|&it| head.roster.position(it)));
        let (epoch, lap_ms) = (head.tag(), lap.as_millis() as u32);
        let list = Unheard { id, epoch, people: Positions::new(&positions), lap_ms };
        for &child in &children {
            let talk = Talk::Mesh(MeshTalk::Unheard(list.clone()));
            cx.transport.talk(child, Class::Request, *group, talk);
        }
    }
    people.sort_by_key(|&it| cx.me.affinity(it));
    ring.take_word(
        people.iter().copied().filter(|&it| sweep.is_borne_out && !gossip.is_thread(it)),
    );
    let gap = lap / people.len().max(1) as u32;
    sweep.due_at = earliest([sweep.due_at, Some(cx.now + gap.mul_f32(cx.rng.random()))]);
    sweep.seen.truncate(tuning::FEW);
    sweep.seen.push_front(id);
    // The answer to a find may be on its way.
    let found = sweep.list.as_ref().and_then(|it| it.found);
    let found = found.filter(|&(it, at)| cx.now - at < tuning::BUSY_ROUND && people.contains(&it));
    sweep.list =
        Some(List { id, people, gap, told_at: cx.now, parent, children, found, is_bridged: false });
    sweep.threads_until = None;
}

/// This node's neighbours in a tree of those who are there: a heap in each place, and one of their seniors.
/// The caller tells a few directly, since they may not hear each other.
fn neighbours(
    me: PersonId,
    places: &Places,
    is_caller: bool,
    is_there: impl Fn(PersonId) -> bool,
) -> Vec<PersonId> {
    let is_there = |it| is_there(it) && !places.sleeps(it);
    let there = |place| places.members(place).iter().copied().filter(|&it| is_there(it));
    let all = Vec::from_iter((0..places.count()).flat_map(there).filter(|&it| it != me));
    if all.len() <= tuning::FEW {
        return if is_caller { all } else { Vec::new() };
    }
    let home = Vec::from_iter(places.of(me).into_iter().flat_map(there));
    let seniors = Vec::from_iter((0..places.count()).filter_map(|it| there(it).next()));
    let mut people = Vec::new();
    for heap in [home, seniors] {
        let Some(own) = heap.iter().position(|&it| it == me) else { continue };
        people.extend(own.checked_sub(1).map(|at| heap[at / tuning::HEAP_WIDTH]));
        people.extend(heap.iter().skip(own * tuning::HEAP_WIDTH + 1).take(tuning::HEAP_WIDTH));
    }
    people
}

/// Ends the sweep that this node has begun.
pub fn resign(cx: &mut Context, common: &mut Common) {
    if common.mesh.sweep.list.as_ref().is_some_and(|it| it.parent.is_none()) {
        end(cx, common, cx.me);
    }
}

/// A neighbour in the tree says that a list no longer holds.
pub fn on_end(cx: &mut Context, common: &mut Common, from: PersonId, id: u16) {
    if common.mesh.sweep.list.as_ref().is_some_and(|it| it.id == id) {
        end(cx, common, from);
    }
}

fn end(cx: &mut Context, common: &mut Common, from: PersonId) {
    let Mesh { sweep, ring, muster, .. } = &mut common.mesh;
    let Some(list) = sweep.list.take() else { return };
    for &peer in list.children.iter().chain(&list.parent).filter(|&&it| it != from) {
        cx.transport.talk(peer, Class::Keys, common.id, Talk::Mesh(MeshTalk::Heard(list.id)));
    }
    muster.on_heal(cx.now);
    (sweep.due_at, sweep.misses, sweep.is_borne_out, sweep.borne_out_at) = Default::default();
    // A thread that was found just now is none. An older one may be why the caller has resigned.
    let is_false = list.found.is_some_and(|(_, at)| cx.now - at < tuning::BUSY_ROUND);
    sweep.threads_until = Some(cx.now + tuning::FRESH_SPLIT * u32::from(!is_false));
    sweep.checks.clear();
    ring.take_word([]);
}

/// Looks into a sign of one of the unheard.
fn on_find(cx: &mut Context, common: &mut Common, person: PersonId) {
    let (now, Mesh { sweep, ring, gossip, .. }) = (cx.now, &mut common.mesh);
    let is_find = |it: &&mut List| it.people.contains(&person) && !gossip.is_thread(person);
    let Some(list) = sweep.list.as_mut().filter(is_find) else { return };
    let last = list.found.filter(|it| now - it.1 < tuning::BUSY_ROUND).map(|it| it.0);
    if last == Some(person) {
        return;
    }
    (list.found, sweep.misses, sweep.borne_out_at) = (Some((person, now)), 0, None);
    match (list.parent, last) {
        (Some(parent), None) => {
            cx.transport.talk(parent, Class::Keys, common.id, Talk::Mesh(MeshTalk::Found(person)));
            // At a heal everyone finds someone, and the end is on its way.
            sweep.due_at =
                sweep.due_at.max(sweep.is_borne_out.then(|| now + tuning::RESTLESS_ROUND));
        }
        // Whoever hears several of them is no longer on this side.
        (Some(_), Some(_)) => {
            list.people.clear();
            (sweep.is_borne_out, sweep.threads_until) = (false, Some(now + 2 * tuning::FRESH_NEWS));
            ring.take_word([]);
        }
        (None, None) => {
            let check = Check { person, since: now, knocks_left: tuning::FEW, due_at: now };
            sweep.checks.entry(cx.me).or_insert(check);
        }
        (None, Some(_)) => end(cx, common, cx.me),
    }
}

/// A member whom this node has told of the unheard hears one.
pub fn on_found(cx: &Context, mesh: &mut Mesh, child: PersonId, person: PersonId) {
    let is_child = mesh.sweep.list.as_ref().is_some_and(|it| it.children.contains(&child));
    if is_child && mesh.places.of(person).is_some() {
        let knocks_left = usize::from(link::tries(cx)) + 1;
        let check = Check { person, since: cx.now, knocks_left, due_at: cx.now };
        mesh.sweep.checks.entry(child).or_insert(check);
    }
}

/// This node's parent does not hear whom it has found. Either link may be the rare one.
pub fn on_rare(cx: &Context, Mesh { sweep, gossip, .. }: &mut Mesh, from: PersonId) {
    let list = sweep.list.as_ref().filter(|it| it.parent == Some(from));
    let has_thread = gossip.followers().any(|it| {
        gossip.is_thread(it) && sweep.unheard().contains(&it) && !link::is_silent(cx, it)
    });
    if let Some((found, _)) =
        list.filter(|it| !it.is_bridged && !has_thread).and_then(|it| it.found)
    {
        gossip.drop_threads(cx.now);
        tracing::debug!(?found, "holds a thread");
        [found, from].into_iter().for_each(|it| gossip.add_thread(it, cx.now));
    }
}

/// Knocks, if that is due.
pub fn poll(cx: &mut Context, common: &mut Common) {
    // A caller renews its list in half that time, unless it is gone or was never one.
    let stale =
        common.mesh.sweep.list.as_ref().filter(|it| cx.now - it.told_at > 2 * tuning::FRESH_NEWS);
    if let Some(parent) = stale.and_then(|it| it.parent) {
        let cause = common.mesh.sweep.unheard().first().copied();
        end(cx, common, parent);
        common.mesh.muster.doubt(cx.now, cause);
    }
    for person in std::mem::take(&mut common.mesh.sweep.signs) {
        on_find(cx, common, person);
    }
    let (now, Mesh { sweep, gossip, ring, .. }) = (cx.now, &mut common.mesh);
    if sweep.threads_until.take_if(|at| *at <= now).is_some() {
        gossip.drop_threads(now);
    }
    if sweep.due_at.take_if(|at| *at <= now).is_some() {
        sweep.due_at = sweep.knock(cx, ring).map(|wait| now + wait);
        if sweep.misses == 0 && std::mem::take(&mut sweep.is_borne_out) {
            ring.take_word([]);
        }
        if !sweep.is_borne_out && sweep.misses > usize::from(link::tries(cx)).max(tuning::COMPANY) {
            sweep.borne_out_at.get_or_insert(now + 2 * link::echo_wait(cx, cx.me));
        }
    }
    if let Some((_, list)) = sweep.borne_out_at.take_if(|at| *at <= now).zip(sweep.list.as_ref()) {
        sweep.is_borne_out = true;
        ring.take_word(
            list.people
                .iter()
                .copied()
                .filter(|&it| !gossip.is_thread(it) && list.found.is_none_or(|(one, _)| one != it)),
        );
    }
    for (finder, check) in Vec::from_iter(sweep.checks.extract_if(.., |_, it| it.due_at <= now)) {
        let Check { person, since, knocks_left, .. } = check;
        let (is_own, wait) = (finder == cx.me, link::echo_wait(cx, person));
        let is_shared = !is_own && ring.sign_at(cx, person).is_some_and(|at| since - at < wait);
        // Two who hear several are no thread. There has been a heal, or there is a way round the cut.
        if is_shared && !sweep.is_told() {
            return end(cx, common, cx.me);
        }
        let is_settled = is_shared || knocks_left == 0;
        sweep.list.iter_mut().for_each(|it| it.is_bridged |= is_settled);
        // Behind a queue, silence is no sign that a link is rare.
        if is_shared || link::is_jammed(cx, person) {
            continue;
        }
        if let Some(knocks_left) = knocks_left.checked_sub(1) {
            match is_own {
                true => _ = sweep.knock(cx, ring),
                false => _ = link::sound(cx, person, Duration::ZERO),
            }
            let due_at = now + if knocks_left == 0 { 2 * wait } else { wait / 3 };
            sweep.checks.insert(finder, Check { knocks_left, due_at, ..check });
        } else if is_own {
            tracing::debug!(found = ?person, "holds a thread");
            gossip.add_thread(person, now);
        } else if ring.is_lonely || since - sweep.settled_at > tuning::RESTLESS_ROUND {
            sweep.settled_at = now;
            cx.transport.talk(finder, Class::Keys, common.id, Talk::Mesh(MeshTalk::Rare));
        }
    }
}

impl Sweep {
    /// Tries the next of the unheard, and says how long to wait after that.
    fn knock(&mut self, cx: &mut Context, ring: &super::Ring) -> Option<Duration> {
        let List { people, gap, .. } = self.list.as_ref()?;
        let next = people.partition_point(|&it| cx.me.affinity(it) <= self.cursor);
        let &person = people.get(next).or(people.first())?;
        if link::is_jammed(cx, person) {
            // It may be the queue of a heal.
            self.misses = 0;
            return Some(tuning::BUSY_ROUND.mul_f32(0.5 + cx.rng.random::<f32>()).max(*gap));
        }
        // Another of this node's groups may just have tried the same person.
        let share = 1.0 - people.len() as f32 / (ring.others().len() + 1) as f32;
        let rest = link::sweep(cx, person, *gap * people.len() as u32 / 2, share);
        if rest.is_some() {
            (self.cursor, self.misses) = (cx.me.affinity(person), self.misses + 1);
        }
        let is_calm = ring.is_lonely || link::is_calm(cx, cx.me) && link::is_calm(cx, person);
        Some(if is_calm { *gap } else { tuning::RESTLESS_ROUND.max(2 * *gap) }).max(rest)
    }
}
