//! Random orders, answers, briefs and markers, among leaves, returns, splits and lost disks.
//!
//! Once all is calm, every member must have the same brief, the markers and orders that stand among those which it can
//! read, and each answer must be the last that was given. `PRESENT_SEEDS=1000..4000` runs other seeds than CI does.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Extension, Message, Pin, Revision, Unmark},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use crate::{
    handovers::{brief, messages},
    marks::marked,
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
    /// The side of the first base, during a split.
    side: Option<Vec<NodeIndex>>,
    story: Vec<String>,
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
        let revision = Extension::Revise(Revision { of, replaces: vec![old.id], is_withdrawn });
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
            true => node.acknowledge(now, group, order),
            false => node.decline_order(now, (group, order), String::new(), None).map(drop),
        });
        given?.ok()?;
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
            self.mesh.partition(
                [&one, &other]
                    .map(|it| it.iter().copied().collect::<tidewater_drill::scenario::NodeSet>()),
            );
            self.side = Some(one);
            self.mesh.inflict(self.rng.u32(BASES..NODES), NodeFault::Backup);
        }
        Some(format!("the first side is {:?}", self.side))
    }

    /// What a member has wrong, given all that was sealed.
    fn faults(&mut self, at: NodeIndex, sealed: &[Message]) -> Vec<String> {
        let (group, members, mut faults) =
            (self.group, self.mesh.roster(0, self.group), Vec::new());
        let ends = |later: &Message, it: &Message| {
            later.revision().is_some_and(|end| end.replaced().any(|id| id == it.id))
                || later.pin().is_some_and(|end| end.replaces.contains(&it.id))
                || later.unmarks() == Some(it.version(group).original)
        };
        let stands = |it: &&Message| !sealed.iter().any(|later| ends(later, it));
        let text = |it: &Message| it.content.text.clone();
        let own = BTreeSet::from_iter(messages(&self.mesh, at, group).iter().map(|it| it.id));
        let read = || sealed.iter().filter(|it| own.contains(&it.id));
        let pins = sealed.iter().filter(|it| it.pin().is_some()).filter(stands).map(text).collect();
        let placed = read().filter(|it| it.marker().is_some()).filter(stands).map(text).collect();
        for (what, has, due) in [
            ("brief", brief(&self.mesh, at, group), pins),
            ("map", markers(&self.mesh, at, group), placed),
        ] {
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
            let call = self.mesh.call(at, |node, now| node.roll_call(now, group, order.id));
            let Some(Ok(call)) = call else { continue };
            for by in members.iter() {
                let Some(&can) = self.answers.get(&(order.id, by)) else { continue };
                if !(if can { &call.acknowledged } else { &call.unable })
                    .contains(&self.mesh.person(by))
                {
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

fn judge(seed: u64) -> Option<String> {
    let (mut mesh, group) = settled_on(Script::start_with(seed, NODES, quick_link()), NODES - 2);
    (0..NODES - 2).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    (BASES..NODES).for_each(|it| mesh.inflict(it, NodeFault::Backup));
    let (rng, answers, story) = (Rng::with_seed(seed), BTreeMap::new(), Vec::new());
    let mut run = Run { mesh, group, rng, answers, side: None, story };
    (0..100).for_each(|_| run.step());
    run.mesh.heal();
    run.mesh.run_for(secs(300));
    let mut sealed = messages(&run.mesh, 0, group);
    sealed.retain(|it| it.epoch.is_some() || run.mesh.delivery(0, group, it.id).epoch.is_some());
    // What no member had before its sender was out counts nowhere.
    let unvouched = marked(&run.mesh, 0, group);
    sealed.retain(|it| !unvouched.contains(&it.content.text));
    let members = run.mesh.roster(0, group);
    let faults = Vec::from_iter(members.iter().flat_map(|at| run.faults(at, &sealed)));
    (!faults.is_empty()).then(|| format!("seed {seed}: {faults:?}\n  {}", run.story.join("\n  ")))
}

#[test]
fn all_members_end_with_the_same_present_and_each_answer_is_the_last() {
    let seeds = env::var("PRESENT_SEEDS").map_or(0..60, |text| {
        let (from, to) = text.split_once("..").expect("a range, such as 1000..4000");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let failed: Vec<_> = seeds.into_par_iter().filter_map(judge).collect();
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
}
