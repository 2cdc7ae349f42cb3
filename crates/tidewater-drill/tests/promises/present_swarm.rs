//! Random orders, answers, briefs and markers, among leaves, returns, splits and lost disks.
//!
//! Once all is calm, every member must have the same brief, the markers and orders that stand among those which it can
//! read, and each answer must be the last that was given. `PRESENT_SEEDS=1000..4000` runs other seeds than CI does.
//!
//! The runs with oversight add handovers, and orders that others call off. Each admin must end with every answer too.
//!
//! The rough runs add removals by anyone and for cause, restarts, wrong clocks, summaries and expiry. All members must
//! still end with the same verdict on each message.
//!
//! The runs of shifts add hasty changes of shift, and thieves who pin beside a member who adds someone. After each,
//! every member must show the last brief that no thief has pinned.
//!
//! The [wide] runs draw most of that together.

mod wide;

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, DeliveryState, Extension, Message, Pin, Revision, Standing, Unmark},
};
use tidewater_drill::{
    NodeIndex,
    link::Layout,
    scenario::{NodeFault, NodeSet},
    sim::{Hardware, Script},
    swarm::disputed_marks,
};

use crate::{
    cuts::extensions,
    expiry::KEEP_S,
    handovers::{brief, messages, pin},
    marks::marked,
    ms,
    present::{HAZARD, markers, somewhere, to_everyone},
    quick_link, secs, settled_on,
};

const NODES: NodeIndex = 7;
/// These stay, and keep their disks, so that there is always someone who knows.
const BASES: NodeIndex = 2;

struct Run {
    mesh: Script,
    group: GroupId,
    rng: Rng,
    /// Each person's last answer to each order, unless it may have gone with their disk.
    answers: BTreeMap<(MessageId, NodeIndex), bool>,
    /// The message of each that is an "unable".
    unables: BTreeMap<(MessageId, NodeIndex), MessageId>,
    /// The side of the first base, during a split.
    side: Option<Vec<NodeIndex>>,
    story: Vec<String>,
    has_oversight: bool,
}

impl Run {
    fn step(&mut self) {
        let (by, other) = (self.rng.u32(..NODES), self.rng.u32(BASES..NODES));
        let deed = match self.rng.u8(..20) {
            0..=1 => self.write(by, to_everyone, vec![]),
            2..=3 => self.write(by, somewhere, vec![HAZARD]),
            4..=5 => self.pin(by),
            6..=8 => self.revise(by),
            9 => self.unmark(by),
            10..=12 => self.answer(by),
            13..=14 => self.remove(other),
            15..=17 => self.add(other),
            18 => self.lose_disk(other),
            _ => self.split_or_heal(),
        };
        self.note(deed);
    }

    fn overseen_step(&mut self) {
        let (by, other) = (self.rng.u32(..NODES), self.rng.u32(BASES..NODES));
        let deed = match self.rng.u8(..16) {
            0..=1 => self.write(by, to_everyone, vec![]),
            2 => self.hand_over(by, other),
            3..=4 => self.call_off(by),
            5 => self.look(by),
            _ => return self.step(),
        };
        self.note(deed);
    }

    fn hand_over(&mut self, by: NodeIndex, to: NodeIndex) -> Option<String> {
        let (group, people) = (self.group, vec![self.mesh.person(to)]);
        let (node, _) = self.mesh.node(by).filter(|_| by != to)?;
        let quotes = node.quote(node.events_after(0, 10_000).ok()?, &people);
        quotes.first()?;
        let share = |node: &mut tidewater_core::Node, now| {
            let sealed = node.sealer(group, None)?.seal_handover(
                &quotes.into_iter().collect(),
                people,
                0,
            )?;
            node.send_handover(now, sealed, None)
        };
        self.mesh.call(by, share)?.ok()?;
        Some(format!("{by} hands over to {to}"))
    }

    /// One of the orders that a node has read or been handed.
    fn any_order(&mut self, at: NodeIndex) -> Option<MessageId> {
        let handed = self.mesh.node(at)?.0.handed_orders(self.group);
        let handed = self.rng.choice(handed).filter(|_| self.rng.bool()).map(|it| it.id);
        handed.or_else(|| Some(self.pick(at, |it| it.order().is_some())?.id))
    }

    fn call_off(&mut self, by: NodeIndex) -> Option<String> {
        let (order, text) = ((self.group, self.any_order(by)?), self.story.len().to_string());
        self.mesh.call(by, |node, now| node.call_off(now, order, text, None))?.ok()?;
        Some(format!("{by} calls off {}", order.1))
    }

    fn look(&mut self, by: NodeIndex) -> Option<String> {
        let order = (self.group, self.any_order(by)?);
        self.mesh.call(by, |node, now| node.oversee(now, order, true))?.ok()?;
        Some(format!("{by} looks at {}", order.1))
    }

    fn rough_step(&mut self) {
        let (by, other) = (self.rng.u32(..NODES), self.rng.u32(BASES..NODES));
        let deed = match self.rng.u8(..24) {
            0..=2 => self.write(other, plain, vec![]),
            3..=4 => self.remove_by(by, other),
            5 => self.split_or_heal(),
            6 => self.restart(other),
            7 => {
                let offset_s = self.rng.choice([-3600.0, -60.0, 0.0, 60.0]).unwrap();
                self.mesh.inflict(by, NodeFault::Clock(offset_s));
                Some(format!("{by}'s clock is off by {offset_s} s"))
            }
            8..=10 => return self.last_words(other),
            _ => return self.step(),
        };
        self.note(deed);
    }

    /// Someone writes, among a few who are cut off with them, while anyone removes them.
    fn last_words(&mut self, whom: NodeIndex) {
        if self.side.is_some() || !self.mesh.roster(0, self.group).contains(whom) {
            return;
        }
        let (near, far): (Vec<_>, Vec<_>) =
            (0..NODES).partition(|&it| it == whom || self.rng.u8(..4) == 0);
        self.mesh.partition([&near, &far].map(|it| NodeSet::from_iter(it.iter().copied())));
        self.note(Some(format!("{near:?} are cut off")));
        for _ in 0..5 {
            let by = self.rng.u32(..NODES);
            let deed = match self.rng.u8(..8) {
                0..=1 => self.write(whom, somewhere, vec![HAZARD]),
                2 => self.pin(whom),
                3 => self.revise(whom),
                4 => self.restart(whom),
                _ => self.remove_by(by, whom),
            };
            self.note(deed);
        }
        self.mesh.heal();
        self.note(Some("that heals".into()));
    }

    fn remove_by(&mut self, by: NodeIndex, whom: NodeIndex) -> Option<String> {
        let (group, person, is_for_cause) = (self.group, self.mesh.person(whom), self.rng.bool());
        let remove = |node: &mut tidewater_core::Node, now| match is_for_cause && by != whom {
            true => node.remove_for_cause(now, group, person),
            false => node.remove(now, group, person),
        };
        self.mesh.call(by, remove)?.ok()?;
        Some(format!("{by} removes {whom}, for cause: {is_for_cause}"))
    }

    fn restart(&mut self, node: NodeIndex) -> Option<String> {
        let fault = if self.rng.bool() { NodeFault::Kill } else { NodeFault::PowerLoss };
        self.mesh.restart(node, fault);
        Some(format!("{node} suffers a {fault:?}"))
    }

    fn note(&mut self, deed: Option<String>) {
        self.story.extend(deed.map(|it| format!("{}: {it}", self.story.len())));
        self.mesh.run_for(secs(self.rng.choice([0, 1, 1, 5, 20]).unwrap()) + secs(1) / 100);
    }

    fn write(
        &mut self,
        by: NodeIndex,
        kind: fn(&str) -> Content,
        with: Vec<Extension>,
    ) -> Option<String> {
        let (group, content) = (self.group, kind(&self.story.len().to_string()));
        let id =
            self.mesh.call(by, |node, now| node.send_with(now, group, content, &with, None))?;
        Some(format!("{by} writes {} with {with:?}", id.ok()?))
    }

    fn pin(&mut self, by: NodeIndex) -> Option<String> {
        let replaces = self.mesh.node(by)?.0.brief(self.group).ok()?.replaces;
        self.write(by, plain, vec![Extension::Pin(Pin { replaces })])
    }

    /// One of the messages that a node takes to hold.
    fn pick(&mut self, at: NodeIndex, is_fit: impl Fn(&Message) -> bool) -> Option<Message> {
        let (node, mut all) = (self.mesh.node(at)?.0, messages(&self.mesh, at, self.group));
        all.retain(|it| is_fit(it) && !node.is_void(self.group, it));
        self.rng.choice(all)
    }

    fn revise(&mut self, by: NodeIndex) -> Option<String> {
        let sender = self.mesh.person(by);
        let old =
            self.pick(by, |it| it.sender == sender && (is_order(it) || it.marker().is_some()))?;
        let (of, is_withdrawn) = (old.version(self.group).original, self.rng.bool());
        let revision =
            Extension::Revise(Revision { of, replaces: vec![old.id], is_withdrawn, file_of: None });
        match (is_withdrawn, is_order(&old)) {
            (true, _) => self.write(by, plain, vec![revision]),
            (false, true) => self.write(by, to_everyone, vec![revision]),
            (false, false) => self.write(by, somewhere, vec![HAZARD, revision]),
        }
    }

    fn unmark(&mut self, by: NodeIndex) -> Option<String> {
        let of = self.pick(by, |it| it.marker().is_some())?.version(self.group).original;
        self.write(by, plain, vec![Extension::Unmark(Unmark { of })])
    }

    fn answer(&mut self, by: NodeIndex) -> Option<String> {
        let (group, order, can) = (self.group, self.pick(by, is_order)?.id, self.rng.bool());
        let given = self.mesh.call(by, |node, now| match can {
            true => node.acknowledge(now, group, order).map(|()| None),
            false => node.decline_order(now, (group, order), String::new(), None).map(Some),
        });
        self.unables.extend(given?.ok()?.map(|id| ((order, by), id)));
        self.answers.insert((order, by), can);
        Some(format!("{by} answers {order} with {can}"))
    }

    fn remove(&mut self, whom: NodeIndex) -> Option<String> {
        let by = if self.rng.bool() { whom } else { self.rng.u32(..BASES) };
        let (group, person) = (self.group, self.mesh.person(whom));
        self.mesh.roster(by, group).contains(whom).then_some(())?;
        self.mesh.call(by, |node, now| node.remove(now, group, person))?.ok()?;
        Some(format!("{by} removes {whom}"))
    }

    fn add(&mut self, whom: NodeIndex) -> Option<String> {
        let by =
            self.side.as_ref().map_or(self.rng.u32(..BASES), |it| (!it.contains(&whom)).into());
        (!self.mesh.roster(by, self.group).contains(whom)).then_some(())?;
        self.mesh.add(by, self.group, whom);
        Some(format!("{by} adds {whom}"))
    }

    /// It comes after a calm, so that nothing is lost with it.
    fn lose_disk(&mut self, node: NodeIndex) -> Option<String> {
        self.side.is_none().then_some(())?;
        self.mesh.run_for(secs(90));
        if !self.mesh.roster(0, self.group).contains(node) {
            self.answers.retain(|&(_, by), _| by != node);
        }
        let away =
            messages(&self.mesh, 0, self.group).into_iter().filter(|it| !self.is_by_member(it));
        Vec::from_iter(away).iter().for_each(|it| _ = self.answers.remove(&(it.id, node)));
        let fault = if self.rng.bool() { NodeFault::Wipe } else { NodeFault::Restore };
        self.mesh.restart(node, fault);
        Some(format!("{node} suffers a {fault:?}"))
    }

    fn is_by_member(&self, message: &Message) -> bool {
        self.mesh.roster(0, self.group).iter().any(|it| self.mesh.person(it) == message.sender)
    }

    fn split_or_heal(&mut self) -> Option<String> {
        if self.side.take().is_some() {
            self.mesh.heal();
        } else {
            let (one, other): (Vec<_>, Vec<_>) =
                (0..NODES).partition(|&it| it == 0 || it >= BASES && self.rng.bool());
            self.mesh.partition([&one, &other].map(|it| it.iter().copied().collect::<NodeSet>()));
            self.side = Some(one);
            self.mesh.inflict(self.rng.u32(BASES..NODES), NodeFault::Backup);
        }
        Some(format!("the first side is {:?}", self.side))
    }

    /// What a member has wrong, given all that was sealed.
    fn faults(&mut self, at: NodeIndex, sealed: &[Message]) -> Vec<String> {
        let (group, members, mut faults) =
            (self.group, self.mesh.roster(0, self.group), Vec::new());
        let original = |id| {
            sealed
                .iter()
                .find(|it| it.id == id && !it.is_cancellation())
                .map_or(id, |it| it.version(group).original)
        };
        let ends = |later: &Message, it: &Message| {
            later.revision().is_some_and(|end| end.replaced().any(|id| id == it.id))
                || later.pin().is_some_and(|end| end.replaces.contains(&it.id))
                || later.call_off().is_some_and(|end| original(end.of) == original(it.id))
                || later.unmarks() == Some(it.version(group).original)
        };
        let stands = |it: &&Message| !sealed.iter().any(|later| ends(later, it));
        let text = |it: &Message| it.content.text.clone();
        let own = BTreeSet::from_iter(messages(&self.mesh, at, group).iter().map(|it| it.id));
        let read = || sealed.iter().filter(|it| own.contains(&it.id));
        let pins = sealed.iter().filter(|it| it.pin().is_some()).filter(stands).map(text).collect();
        let placed = read().filter(|it| it.marker().is_some()).filter(stands).map(text).collect();
        // A handover may have brought one that stands, and which it can't read.
        let unread = sealed.iter().filter(|it| self.has_oversight && !own.contains(&it.id));
        let handed = BTreeSet::from_iter(unread.filter(stands).map(text));
        let mut map = markers(&self.mesh, at, group);
        map.retain(|it| !handed.contains(it));
        for (what, has, due) in
            [("brief", brief(&self.mesh, at, group), pins), ("map", map, placed)]
        {
            let has = BTreeSet::from_iter(has);
            faults.extend(
                (has != due).then(|| format!("{at}'s {what} has {has:?}, and not {due:?}")),
            );
        }
        for order in read().filter(|it| is_order(it)) {
            let fate = self.mesh.node(at).unwrap().0.fate(order.version(group));
            let is_unknown =
                fate.as_ref().is_some_and(|it| it.state == tidewater_core::api::FateState::Unknown);
            if is_unknown || fate.as_ref().is_some_and(|it| it.is_void()) == stands(&order) {
                faults.push(format!("{at} takes order {} for {fate:?}", text(order)));
            }
            let call = match self.has_oversight {
                true => Some(crate::oversight::look(&mut self.mesh, at, group, order.id)),
                false => self.mesh.call(at, |node, now| node.roll_call(now, group, order.id)),
            };
            if self.has_oversight && at < BASES && !matches!(call, Some(Ok(_))) {
                faults.push(format!("{at} is an admin, and has no roll call of {}", text(order)));
            }
            let Some(Ok(call)) = call else { continue };
            for by in members.iter() {
                let Some(&can) = self.answers.get(&(order.id, by)) else { continue };
                let is_unsent = |&id| {
                    let delivery = self.mesh.node(by).unwrap().0.delivery(group, id);
                    delivery.is_ok_and(|it| it.state == DeliveryState::Unsent)
                };
                let lists = |people: &[_]| people.contains(&self.mesh.person(by));
                // An "unable" that its author was told is unsent has only to undo an acknowledgement.
                let is_right = match can {
                    true => lists(&call.acknowledged),
                    false if self.unables.get(&(order.id, by)).is_some_and(is_unsent) => {
                        !lists(&call.acknowledged)
                    }
                    false => lists(&call.unable),
                };
                if !is_right {
                    faults.push(format!("{at} lacks {by}'s {can} to order {}", text(order)));
                }
            }
        }
        faults
    }
}

fn plain(text: &str) -> Content {
    Content { text: text.into(), ..Content::default() }
}

fn is_order(message: &Message) -> bool {
    message.content.acknowledge.is_some()
}

fn begin(seed: u64, mesh: Script) -> Run {
    let (mut mesh, group) = settled_on(mesh, NODES - 2);
    (0..NODES - 2).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    (BASES..NODES).for_each(|it| mesh.inflict(it, NodeFault::Backup));
    let (rng, answers, story) = (Rng::with_seed(seed), BTreeMap::new(), Vec::new());
    let unables = BTreeMap::new();
    Run { mesh, group, rng, answers, unables, side: None, story, has_oversight: false }
}

/// What is wrong at the end of a rough run, how many messages are marked, and how many updates extend cuts.
fn judge_roughly(seed: u64) -> (Option<String>, usize, usize) {
    let hardware =
        Hardware { summary_period: seed.is_multiple_of(2).then_some(6), ..Hardware::FAST };
    let mut run = begin(seed, Script::start_on(Layout::flat(seed, NODES, quick_link()), hardware));
    if seed.is_multiple_of(5) {
        crate::expiry::keep(&mut run.mesh, 0, run.group, Some(KEEP_S));
    }
    (0..100).for_each(|_| run.rough_step());
    run.mesh.heal();
    run.mesh.run_for(secs(300));
    let faults = disputed_marks(&run.mesh);
    let fault = (!faults.is_empty())
        .then(|| format!("seed {seed}: {faults:?}\n  {}", run.story.join("\n  ")));
    (fault, marked(&run.mesh, 0, run.group).len(), extensions(&run.mesh, 0, run.group))
}

/// With `has_admins` the two bases become admins at some calm moment, and then alone pin.
fn judge(seed: u64, has_admins: bool) -> Option<String> {
    let mut run = begin(seed, Script::start_with(seed, NODES, quick_link()));
    let group = run.group;
    let mut is_due = has_admins;
    for step in 0..100 {
        if is_due && step >= seed % 50 && run.side.is_none() {
            is_due = false;
            run.mesh.run_for(secs(90));
            crate::admins::choose(&mut run.mesh, 0, group, &[0, 1]);
            run.mesh.run_for(secs(10));
            run.story.push("the bases become admins".into());
        }
        run.step();
    }
    verdict(seed, run)
}

/// The bases are admins, and so is a third until it is out.
fn judge_oversight(seed: u64) -> (Option<String>, Vec<String>) {
    let mut run =
        Run { has_oversight: true, ..begin(seed, Script::start_with(seed, NODES, quick_link())) };
    crate::admins::choose(&mut run.mesh, 0, run.group, &[0, 1, 2]);
    (0..100).for_each(|_| run.overseen_step());
    let story = run.story.clone();
    (verdict(seed, run), story)
}

fn verdict(seed: u64, mut run: Run) -> Option<String> {
    let group = run.group;
    run.mesh.heal();
    run.mesh.run_for(secs(300));
    let mut sealed = messages(&run.mesh, 0, group);
    sealed.retain(|it| it.epoch.is_some() || run.mesh.delivery(0, group, it.id).epoch.is_some());
    // What no member had before its sender was out counts nowhere.
    let unvouched = marked(&run.mesh, 0, group);
    sealed.retain(|it| !unvouched.contains(&it.content.text));
    let members = run.mesh.roster(0, group);
    let mut faults = Vec::from_iter(members.iter().flat_map(|at| run.faults(at, &sealed)));
    faults.extend(disputed_marks(&run.mesh));
    (!faults.is_empty()).then(|| format!("seed {seed}: {faults:?}\n  {}", run.story.join("\n  ")))
}

/// The members of a run of shifts, and those who may yet join.
struct Shifts {
    mesh: Script,
    group: GroupId,
    rng: Rng,
    members: Vec<NodeIndex>,
    others: Vec<NodeIndex>,
}

impl Shifts {
    fn accept(&mut self, node: NodeIndex) {
        let group = self.group;
        let is_in =
            |mesh: &Script| mesh.group(node, group).is_some_and(|it| it.standing != Standing::Out);
        self.mesh.wait_for(secs(60), is_in);
        self.mesh.command(node, |node, now| node.accept(now, group));
    }

    fn add(&mut self, by: NodeIndex) -> NodeIndex {
        let joiner = self.others.pop().unwrap();
        self.mesh.add(by, self.group, joiner);
        self.members.push(joiner);
        self.accept(joiner);
        joiner
    }

    /// A relief removes all others, of whom some are out of reach, and all may be before they have passed anything on.
    fn change(&mut self) {
        let (old, relief) = (self.members.clone(), *self.others.last().unwrap());
        let near = old.iter().copied().filter(|&it| it == old[0] || self.rng.bool());
        let near = Vec::from_iter(near.chain([relief]));
        self.split(&near);
        self.add(old[0]);
        if self.rng.bool() {
            self.split(&[relief]);
        }
        self.mesh.run_for(ms(self.rng.choice([0, 10, 1000, 4000]).unwrap()));
        old.iter().for_each(|&it| _ = self.mesh.remove(relief, self.group, it));
        self.members = vec![relief];
        self.others.extend(old);
    }

    /// A member who has not heard of a thief's removal takes its pin, and adds someone.
    fn theft(&mut self) {
        let (thief, joiner) = (self.members.pop().unwrap(), *self.others.last().unwrap());
        self.split(&[thief, self.members[1], joiner]);
        self.mesh.remove_for_cause(self.members[0], self.group, thief);
        self.mesh.run_for(secs(2));
        pin(&mut self.mesh, thief, self.group, "a trap");
        self.add(self.members[1]);
        self.mesh.run_for(secs(self.rng.choice([0, 2, 20]).unwrap()));
    }

    fn is_hearsay(&self) -> bool {
        let pins = self.mesh.node(self.members[0]).unwrap().0.brief(self.group).unwrap().pins;
        pins.iter().any(|it| it.is_unconfirmed)
    }

    fn split(&mut self, near: &[NodeIndex]) {
        let far = (0..self.mesh.nodes()).filter(|it| !near.contains(it));
        self.mesh.partition([NodeSet::from_iter(near.iter().copied()), far.collect()]);
    }
}

/// What is wrong in a run of shifts, and after how many steps the brief was only a former member's word.
/// If it `is_urgent`, a call for help is open throughout, and a relief has nobody in reach from the moment of its removals.
fn judge_shifts(seed: u64, is_urgent: bool) -> (Option<String>, usize) {
    let (mesh, group) = settled_on(Script::start_with(seed, NODES + 1, quick_link()), 3);
    let (rng, members, others) = (Rng::with_seed(seed), vec![0, 1, 2], (3..=NODES).collect());
    let (mut run, mut story, mut hearsay) =
        (Shifts { mesh, group, rng, members, others }, vec![], 0);
    (0..3).for_each(|it| run.accept(it));
    is_urgent.then(|| crate::sos::raise(&mut run.mesh, 0, &[group]));
    let mut due = String::new();
    let has_all = |mesh: &Script, at, due: &str| {
        brief(mesh, at, group) == [due]
            && crate::sos::open(mesh, at, group).len() == usize::from(is_urgent)
    };
    for step in 0..10 {
        run.rng.shuffle(&mut run.members);
        run.rng.shuffle(&mut run.others);
        let by = run.members[0];
        match run.rng.u8(..8) * u8::from(step > 0) {
            0 => {
                due = format!("brief {step}");
                pin(&mut run.mesh, by, group, &due);
            }
            _ if run.others.is_empty() => break,
            1..=4 if run.members.len() > 2 && run.others.len() > 2 => run.theft(),
            1..=5 => _ = run.add(by),
            _ => run.change(),
        }
        if is_urgent && let [relief] = run.members[..] {
            run.split(&[relief]);
            run.mesh.run_for(secs(90));
            if !has_all(&run.mesh, relief, &due) {
                return (Some(format!("seed {seed}: {relief} is alone with less, at {step}")), 0);
            }
        }
        run.mesh.heal();
        run.mesh.run_for(secs(90));
        hearsay += usize::from(run.is_hearsay());
        story.push(format!("{step}: {:?} have {due}, by way of {by}", run.members));
        if let Some(&at) = run.members.iter().find(|&&it| !has_all(&run.mesh, it, &due)) {
            let has = (brief(&run.mesh, at, group), crate::sos::open(&run.mesh, at, group));
            return (Some(format!("seed {seed}: {at} has {has:?}\n  {}", story.join("\n  "))), 0);
        }
    }
    (None, hearsay)
}

#[test]
fn every_shift_has_the_last_brief_that_no_thief_has_pinned() {
    run_shifts(false);
}

#[test]
fn every_shift_has_the_brief_and_an_open_sos_although_the_last_is_gone_at_once() {
    run_shifts(true);
}

fn run_shifts(is_urgent: bool) {
    let all: Vec<_> = seeds().into_par_iter().map(|it| judge_shifts(it, is_urgent)).collect();
    let failed = Vec::from_iter(all.iter().filter_map(|it| it.0.clone()));
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
    let hasty = all.iter().filter(|it| it.1 > 0).count();
    println!("{hasty} of {} runs had a brief from a former member", all.len());
    assert!(all.len() < 60 || hasty >= all.len() / 10, "too few shifts were hasty enough");
}

fn seeds() -> std::ops::Range<u64> {
    seeds_of("PRESENT_SEEDS")
}

fn seeds_of(variable: &str) -> std::ops::Range<u64> {
    env::var(variable).map_or(0..60, |text| {
        let (from, to) = text.split_once("..").expect("a range, such as 1000..4000");
        from.parse().unwrap()..to.parse().unwrap()
    })
}

#[test_case::test_case(false)]
#[test_case::test_case(true)]
fn all_members_end_with_the_same_present_and_each_answer_is_the_last(has_admins: bool) {
    let failed: Vec<_> = seeds().into_par_iter().filter_map(|it| judge(it, has_admins)).collect();
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
}

#[test]
fn all_members_agree_on_what_was_called_off_and_those_who_oversee_have_each_answer() {
    let all: Vec<_> = seeds().into_par_iter().map(judge_oversight).collect();
    let failed = Vec::from_iter(all.iter().filter_map(|it| it.0.clone()));
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
    let count = |deed| all.iter().flat_map(|it| &it.1).filter(|it| it.contains(deed)).count();
    let [ends, handovers] = ["calls off", "hands over"].map(count);
    println!("{} runs had {ends} call-offs and {handovers} handovers", all.len());
    assert!(all.len() < 60 || 2 * ends.min(handovers) >= all.len(), "the runs draw too little");
}

#[test]
fn all_members_end_with_the_same_verdict_on_each_message_of_a_rough_run() {
    let all: Vec<_> = seeds().into_par_iter().map(judge_roughly).collect();
    let (marks, cuts) = all.iter().fold((0, 0), |sum, it| (sum.0 + it.1, sum.1 + it.2));
    println!("{} runs had {marks} marked messages and {cuts} extensions", all.len());
    let failed = Vec::from_iter(all.iter().filter_map(|it| it.0.clone()));
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
    assert!(
        all.len() < 60 || marks.min(cuts) >= all.len(),
        "the runs have too little to differ on"
    );
}
