//! Readers whom this node does not hear, and another member may.
//!
//! Their items are held for a moment, and a few members are asked. Whoever hears them is their *helper*
//! from then on, and gets them as a duty. In a partition nobody does, and the question grows rare.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::seq::IteratorRandom;

use super::{Mesh, link, places::Places, push::Copy, ring::Ring};
use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    seam::{Class, Parcel, Reach, View},
    time::Instant,
    tuning,
    wire::{MeshTalk, Talk},
};

/// Some readers who may lack an item.
struct Held {
    parcel: Arc<Parcel>,
    /// Each was sent, or would have been if its receiver were not absent.
    copies: Vec<Copy>,
    is_sent: bool,
    since: Instant,
}

/// One group's detours.
#[derive(Default)]
pub struct Detours {
    held: Vec<Held>,
    due_at: Option<Instant>,
    helpers: BTreeMap<PersonId, PersonId>,
    /// When the answers to its last question were due, and how long it rests after that.
    rest: (Instant, Duration),
    turn: usize,
    /// Those of whom it has asked. For anyone else it does not rest long.
    asked: BTreeSet<PersonId>,
    /// What others have asked of this node, and when.
    questions: BTreeMap<PersonId, (Vec<PersonId>, Instant)>,
}

impl Detours {
    /// Who has said that it hears this member.
    pub fn helper_of(&self, person: PersonId) -> Option<PersonId> {
        self.helpers.get(&person).copied()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due_at
    }

    /// The most bytes that the items take.
    pub fn weight(&self) -> u64 {
        self.held.iter().map(|it| super::duties::weight_of(&it.parcel)).sum()
    }

    /// Gives those of the `absent` who have a helper to that one, and keeps an eye on all other readers.
    pub fn add_to(
        &mut self,
        cx: &Context,
        (places, ring): (&Places, &Ring),
        parcel: &Arc<Parcel>,
        copies: &mut Vec<Copy>,
        mut absent: Vec<PersonId>,
    ) {
        absent.retain(|reader| copies.first().is_none_or(|it| !it.readers.contains(reader)));
        absent.retain(|&reader| {
            !self.help(cx, (places, ring), parcel, copies, &Copy::direct(reader))
        });
        for (copies, is_sent) in
            [(copies.clone(), true), (absent.into_iter().map(Copy::direct).collect(), false)]
        {
            let Some(first) = copies.first() else { continue };
            let at = cx.now + pause(cx, first.to) * 2 * is_sent.into();
            self.due_at = Some(self.due_at.map_or(at, |it| it.min(at)));
            self.held.truncate(tuning::RECENT_PUSHES - 1);
            self.held.push(Held { parcel: parcel.clone(), copies, is_sent, since: cx.now });
        }
    }

    /// Has a copy that can't be sent go by way of its receiver's helper, if it has one.
    fn help(
        &self,
        cx: &Context,
        (places, ring): (&Places, &Ring),
        parcel: &Parcel,
        copies: &mut Vec<Copy>,
        lost: &Copy,
    ) -> bool {
        let is_fit =
            |&&it: &&PersonId| it != lost.to && !ring.is_absent(cx, it) && parcel.roster.lists(it);
        // Whoever hears one of those whom this node does not probably hears the next in that place.
        let any =
            self.helpers.iter().filter(|it| places.are_together(*it.0, lost.to)).map(|it| it.1);
        let Some(&helper) = self.helpers.get(&lost.to).into_iter().chain(any).find(is_fit) else {
            return false;
        };
        let at = copies.iter().position(|copy| copy.to == helper).unwrap_or(copies.len());
        copies.extend((at == copies.len()).then(|| Copy::direct(helper)));
        copies[at].readers.extend(lost.readers.iter().chain([&lost.to]));
        true
    }

    /// The copies to send now: to helpers, and to readers who are back.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        (places, ring): (&Places, &Ring),
    ) -> Vec<(Arc<Parcel>, Copy)> {
        let (now, mut due, mut unheard) = (cx.now, Vec::new(), Vec::new());
        if self.due_at.take_if(|at| *at <= now).is_none() {
            return due;
        }
        let mut held = std::mem::take(&mut self.held);
        for Held { parcel, copies, is_sent, since } in &mut held {
            let mut new = Vec::new();
            copies.retain(|copy| {
                if ring.sign_at(cx, copy.to) > Some(*since) {
                    new.extend((!*is_sent).then(|| copy.clone()));
                    return false;
                }
                // If its place is heard, there is a queue on the way, or a junior there takes its duty.
                let is_way_open = || {
                    let is_heard = |&it: &PersonId| ring.sign_at(cx, it) > Some(*since);
                    let is_early =
                        places.are_joined(cx.me, copy.to) && now - *since < tuning::SETTLING;
                    (is_early || ring.is_crowded(cx, places, copy.to))
                        && !ring.is_absent(cx, copy.to)
                        || places.are_joined(cx.me, copy.to)
                            && !copy.readers.is_empty()
                            && places.around(copy.to).iter().any(is_heard)
                };
                // Whoever is cut off from one in a place need not find out the same of each of the others.
                let is_behind_cut = || {
                    cx.view().reach(copy.to) != Reach::Up
                        && self.helpers.keys().any(|&it| places.are_together(it, copy.to))
                        && (!places.are_together(cx.me, copy.to)
                            || self.helpers.len() >= tuning::FEWEST_FAR)
                };
                let is_lost = !*is_sent
                    || is_behind_cut()
                    || link::is_missed(cx, copy.to, now - *since) && !is_way_open();
                let is_helped = is_lost && self.help(cx, (places, ring), parcel, &mut new, copy);
                unheard.extend(
                    (is_lost && !is_helped && !unheard.contains(&copy.to)).then_some(copy.to),
                );
                !is_helped
            });
            due.extend(new.into_iter().map(|copy| (parcel.clone(), copy)));
        }
        held.retain(|it| {
            !it.copies.is_empty()
                && now - it.since < tuning::PUSH_LIFE / if it.is_sent { 1 } else { 2 }
        });
        self.due_at =
            held.last().map(|it| now + pause(cx, it.copies[0].to).max((now - it.since) / 4));
        self.held = held;
        let is_new = unheard.iter().any(|it| !self.asked.contains(it));
        let rest = if is_new { tuning::DETOUR_RESTS.0 } else { self.rest.1 };
        if !unheard.is_empty() && self.rest.0 + rest <= now && link::is_calm(cx, cx.me) {
            self.ask(cx, group, (places, ring), unheard);
        }
        due
    }

    /// A member has started anew. It fetches all that it has missed, and would get these twice.
    pub fn on_restarted(&mut self, person: PersonId) {
        let left_out = self.held.iter_mut().filter(|it| !it.is_sent);
        left_out.for_each(|it| it.copies.retain(|copy| copy.to != person));
    }

    /// A standby has taken over this copy's duty.
    pub fn on_moved(&mut self, parcel: &Parcel, relay: PersonId) {
        let held = self.held.iter_mut().filter(|it| it.parcel.id == parcel.id);
        held.for_each(|it| it.copies.retain(|copy| !copy.readers.contains(&relay)));
    }

    fn ask(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        (places, ring): (&Places, &Ring),
        unheard: Vec<PersonId>,
    ) {
        let ((least, most), (due_at, rest)) = (tuning::DETOUR_RESTS, self.rest);
        let rest = if cx.now - due_at > 2 * most { least } else { (2 * rest).clamp(least, most) };
        self.rest = (cx.now + 2 * link::timeout(cx, cx.me), rest);
        // Hundreds may miss one neighbour by chance, and each would dial across a thin link.
        let is_grave = unheard.iter().any(|&it| !places.are_together(cx.me, it))
            || unheard.iter().filter(|it| self.asked.contains(it)).count() >= tuning::FEWEST_FAR;
        self.asked.extend(&unheard);
        self.helpers.retain(|it, _| !unheard.contains(it));

        let is_fit = |it: &&PersonId| {
            (is_grave && !ring.is_crowded(cx, places, **it) || places.are_together(cx.me, **it))
                && ring.sign_at(cx, **it).is_some()
                && !ring.is_absent(cx, **it)
                && !unheard.contains(it)
                && !places.sleeps(**it)
        };
        // The latest who were heard are on this side of a partition.
        let mut fit = Vec::from_iter(ring.others().iter().filter(is_fit).copied());
        fit.sort_by_cached_key(|&it| std::cmp::Reverse(ring.sign_at(cx, it)));
        let is_for_heads = places.count() > tuning::FEW
            && !ring.bridges.is_empty()
            && unheard.iter().all(|&it| !places.are_together(cx.me, it));
        fit.truncate(if is_for_heads { 0 } else { 2 * tuning::FEW });
        fit.sort_unstable();
        // Those whom one member of a place does not hear, another place is likelier to than a neighbour.
        let abroad = (0..places.count()).filter(|&it| Some(it) != places.of(cx.me));
        let heads = abroad.filter_map(|it| {
            ring.first_of(cx, places.members(it).iter().copied().filter(|it| !unheard.contains(it)))
        });
        let heads = heads.filter(|&it| {
            !ring.is_crowded(cx, places, it)
                && (is_grave && !is_for_heads || ring.bridges.contains(&it))
        });
        let mut asked = Vec::from_iter(heads).into_iter().sample(&mut cx.rng, tuning::DETOURS - 1);
        for _ in 0..fit.len().min(tuning::DETOURS - asked.len()) {
            self.turn += 1;
            asked.push(fit[self.turn % fit.len()]);
        }
        for member in asked {
            let people = unheard.iter().copied().sample(&mut cx.rng, tuning::FEW);
            cx.transport.talk(member, Class::Live, group, Talk::Mesh(MeshTalk::WhoHears(people)));
        }
    }

    /// A member asks whether this node hears these. It knocks at two, who stand for the rest.
    pub fn on_question(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        asker: PersonId,
        people: Vec<PersonId>,
    ) {
        self.questions.retain(|_, (_, at)| cx.now - *at < tuning::SIGN_LIFE);
        for &person in people.iter().sample(&mut cx.rng, 2) {
            (0..link::tries(cx).div_ceil(3)).for_each(|_| link::try_knock(cx, group, person));
        }
        self.questions.insert(asker, (people, cx.now));
    }

    /// A member hears these people.
    pub fn on_answer(
        &mut self,
        now: Instant,
        helper: PersonId,
        people: impl Iterator<Item = PersonId>,
    ) {
        // The first to answer is the nearest.
        people.for_each(|person| _ = self.helpers.entry(person).or_insert(helper));
        (self.due_at, self.rest.1) = (Some(now), Duration::ZERO);
    }

    /// Someone has echoed a knock.
    pub fn on_echo(&mut self, cx: &mut Context, group: GroupId, person: PersonId) {
        for (asker, (people, _)) in self.questions.extract_if(.., |_, it| it.0.contains(&person)) {
            cx.transport.talk(asker, Class::Live, group, Talk::Neighbours(people));
        }
    }

    /// Whether this node has asked who hears someone, and has not heard them since.
    pub fn has_asked(&self, person: PersonId) -> bool {
        self.asked.contains(&person)
    }

    /// This node hears someone itself.
    pub fn on_sign(&mut self, person: PersonId) {
        self.helpers.remove(&person);
        self.asked.remove(&person);
    }

    /// Forgets those who have left.
    pub fn on_members(&mut self, is_member: impl Fn(PersonId) -> bool) {
        self.asked.retain(|&it| is_member(it));
        self.helpers.retain(|&reader, helper| is_member(reader) && is_member(*helper));
    }
}

/// Whether this node's side of a split has only a way or two out, and this member is at the end of one.
pub fn is_way_out(Mesh { ring, sweep, gossip, .. }: &Mesh, person: PersonId) -> bool {
    sweep.unheard().len() > tuning::FEW
        && (ring.is_lonely && ring.partners.contains(&person)
            || gossip.is_thread(person) && sweep.unheard().contains(&person))
}

/// Leaves the absent to such members, and says to whom.
pub fn pass_outwards(
    mesh: &Mesh,
    copies: &mut [Copy],
    absent: &mut Vec<PersonId>,
) -> Vec<PersonId> {
    // A range's relay may be at the end of one way out, and the rest of its range behind another.
    let named = copies.iter().flat_map(|it| &it.readers);
    let named = named.filter(|it| mesh.ring.is_lonely && mesh.sweep.unheard().contains(it));
    let beyond = BTreeSet::from_iter(named.chain(&*absent).copied());
    let mut exits = Vec::new();
    for copy in copies.iter_mut().filter(|it| !beyond.is_empty() && is_way_out(mesh, it.to)) {
        copy.readers.retain(|it| !beyond.contains(it));
        copy.readers.extend(&beyond);
        exits.push(copy.to);
    }
    absent.retain(|_| exits.is_empty());
    exits
}

/// Between two looks at a reader.
fn pause(cx: &Context, reader: PersonId) -> Duration {
    link::timeout(cx, reader).max(tuning::ECHO_WAITS.0)
}
