//! Random days of files, handovers, leaves, deletions, restarts and whole changes of shift. *Rough* ones also have
//! expiry, splits, lost disks and people who come back. *Small* ones begin with one or two, among whom nothing is saved.
//! *Layered* ones have many handovers of the same hours, with the files or without, and kept for different times.
//!
//! The judge looks only at disks, and at what the users have done. `SHIFT_SEEDS=100..900` runs other
//! seeds than CI does.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    Disk, FileId,
    api::{Extension, Standing},
    ledger::settings::Setting,
    messages::quotes::Quotes,
};
use tidewater_drill::scenario::NodeFault;

use super::{
    shifts::{hand_over, share},
    *,
};
use crate::handovers::quotable;

const NODES: NodeIndex = 14;

type Nodes = BTreeSet<NodeIndex>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    /// By a hash of its place.
    Message([u8; 8]),
    /// With its length, so that a part is another thing.
    File(FileId, usize),
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Plain,
    Rough,
    Small,
    Layered,
}

struct Day {
    rng: Rng,
    mesh: Script,
    group: GroupId,
    members: Nodes,
    /// Those who are out, and those of them who have deleted the group.
    out: Nodes,
    deleted: Nodes,
    /// What has been saved, and who may read it until when.
    saved: BTreeMap<Thing, BTreeMap<NodeIndex, u64>>,
    expiries: BTreeMap<Thing, u64>,
    kind: Kind,
    /// Those of them that a handover would quote.
    files: Vec<(Thing, Sent)>,
    /// The files that only a handover can save.
    unsaved: Vec<(Thing, MessageId)>,
    erasures: usize,
    breaches: Vec<String>,
}

impl Day {
    fn play(seed: u64, kind: Kind) -> Day {
        let mut rng = Rng::with_seed(seed);
        let first = rng.u32(if kind == Kind::Small { 1..3 } else { 3..6 });
        let (mesh, group) = accepted_on(Script::start_with(seed, NODES, quick_link()), first);
        let (out, deleted, saved, expiries, files, erasures, breaches) = Default::default();
        let members = (0..first).collect();
        let mut day = Day {
            rng,
            mesh,
            group,
            members,
            out,
            deleted,
            saved,
            expiries,
            kind,
            files,
            unsaved: Vec::new(),
            erasures,
            breaches,
        };
        if kind == Kind::Small {
            (0..3).for_each(|it| day.write(it % first));
            day.relieve(0, 1);
            day.relieve(0, 1);
        }
        let hours = (kind == Kind::Layered).then(|| day.write_hours());
        for _ in 0..30 {
            if let Some(hours) = &hours {
                day.layer(hours)
            } else if kind == Kind::Rough && day.rng.u8(..3) == 0 {
                day.disturb()
            } else {
                day.act()
            };
            let pause = [0, 1, 5, 30, 100][day.rng.usize(..5)];
            day.watch(pause);
        }
        (0..NODES).for_each(|node| day.start(node));
        day.watch(900);
        day
    }

    fn act(&mut self) -> Option<()> {
        let (node, by) = (self.rng.u32(..self.next()), self.running(self.members.clone()));
        match self.rng.u8(..14) {
            0..4 => self.write(by?),
            4 => self.relieve(by?, 1),
            5 => self.change_shift(by?),
            6 if self.members.len() > 1 => {
                let whom = self.rng.choice(self.members.clone())?;
                self.remove(by?, whom);
            }
            7 | 8 => {
                let node = self.running(&self.out - &self.deleted)?;
                self.delete(node);
            }
            9 if self.mesh.node(node).is_some() => self.mesh.inflict(node, NodeFault::Kill),
            10 if self.mesh.node(node).is_some() => self.mesh.restart(node, NodeFault::PowerLoss),
            11 => self.mesh.call(node, |node, _| node.set_file_cap(8))?,
            _ => (0..NODES).for_each(|node| self.start(node)),
        }
        Some(())
    }

    fn disturb(&mut self) -> Option<()> {
        let (by, group) = (self.running(self.members.clone())?, self.group);
        match self.rng.u8(..5) {
            0 | 1 => {
                let keep_s = [None, Some(120), Some(900)][self.rng.usize(..3)];
                self.mesh.call(by, |node, now| node.set(now, group, Setting::Keep(keep_s)));
            }
            2 => {
                let whom = self.rng.choice(self.out.clone())?;
                self.start(whom);
                self.mesh.add(by, group, whom);
                self.members.extend(self.out.take(&whom));
                self.deleted.remove(&whom);
            }
            3 => self.leave_in_a_split(),
            _ => self.wipe(by),
        }
        self.watch(20);
        Some(())
    }

    /// The first shift writes a text and some files, and hands those to a few of many joiners.
    /// Returns the quotes of the text alone, and of all.
    fn write_hours(&mut self) -> [Quotes; 2] {
        let (group, old) = (self.group, self.members.clone());
        crate::save(&mut self.mesh, 0, group, "photos follow");
        let text = quotable(&self.mesh, 0, group);
        while self.files.len() < 3 {
            self.write(0);
        }
        let all = quotable(&self.mesh, 0, group);
        let end = self.rng.u32(NODES - 2..=NODES);
        self.admit(0, self.next()..end);
        self.hand_some(0, &all, true);
        if self.rng.u8(..4) > 0 {
            old.into_iter().for_each(|it| self.leave_and_delete(it, 2));
            self.watch(100);
        }
        [text, all]
    }

    fn layer(&mut self, [text, all]: &[Quotes; 2]) -> Option<()> {
        let file = self.files[0].0;
        let readers = self.saved[&file].iter().filter(|it| *it.1 == u64::MAX).map(|it| *it.0);
        let (by, group) = (self.running(&Nodes::from_iter(readers) & &self.members)?, self.group);
        match self.rng.u8(..16) {
            0..2 => self.hand_some(by, text, false),
            2..6 => {
                let keep_s = [None, Some(120), Some(300), Some(900)][self.rng.usize(..4)];
                self.mesh.call(by, |node, now| node.set(now, group, Setting::Keep(keep_s)));
                self.watch(20);
                self.hand_some(by, all, true);
            }
            6..9 if self.members.len() > 1 => self.leave_and_delete(by, 2),
            9 => self.mesh.call(by, |node, _| node.set_file_cap(8))?,
            10 => self.admit(by, self.next()..NODES.min(self.next() + 1)),
            11 => self.running(self.members.clone()).map(|it| self.wipe(it))?,
            12 => self.mesh.inflict(by, NodeFault::Kill),
            13 => {
                let node = self.running(self.members.clone())?;
                self.mesh.restart(node, NodeFault::PowerLoss);
            }
            _ => (0..NODES).for_each(|node| self.start(node)),
        }
        self.watch(20);
        Some(())
    }

    fn admit(&mut self, by: NodeIndex, new: std::ops::Range<NodeIndex>) {
        let group = self.group;
        new.clone().for_each(|it| _ = self.mesh.add(by, group, it));
        self.members.extend(new.clone());
        self.watch(20);
        new.for_each(|it| _ = self.mesh.call(it, |node, now| node.accept(now, group)));
    }

    /// Hands lasting quotes to some members.
    fn hand_some(&mut self, by: NodeIndex, quotes: &Quotes, has_files: bool) {
        let (others, count) = (&self.members - &[by].into(), self.rng.usize(1..8));
        let to = self.rng.choose_multiple(others, count);
        let (before, until) = (self.on_any_disk(), self.expiry(by));
        let Ok(id) = share(&mut self.mesh, by, self.group, quotes, &to) else { return };
        if !self.follow(by, id, &before, until).is_empty() && has_files {
            for (file, _) in &self.files {
                for &it in &to {
                    let known = self.saved.get_mut(file).unwrap().entry(it).or_default();
                    *known = until.max(*known);
                }
            }
        }
    }

    fn wipe(&mut self, node: NodeIndex) {
        let group = self.group;
        self.mesh.restart(node, NodeFault::Wipe);
        self.watch(40);
        self.mesh
            .call(node, |node, now| node.accept(now, group).and(node.pass_over_all(now, group)));
    }

    fn leave_in_a_split(&mut self) {
        let (one, other): (Vec<_>, Vec<_>) = (0..NODES).partition(|_| self.rng.bool());
        self.mesh.partition([one, other].map(NodeSet::from_iter));
        for _ in 1..self.members.len().min(4) {
            self.running(self.members.clone()).inspect(|&node| self.leave_and_delete(node, 1));
        }
        let seconds = [5, 100, 700][self.rng.usize(..3)];
        self.watch(seconds);
        self.mesh.heal();
        self.watch(60);
    }

    fn leave_and_delete(&mut self, node: NodeIndex, pause: u64) {
        self.mesh.remove(node, self.group, node);
        self.out.extend(self.members.take(&node));
        self.watch(pause);
        self.delete(node);
    }

    /// When what this member writes now may be erased.
    fn expiry(&self, by: NodeIndex) -> u64 {
        self.after(self.mesh.group(by, self.group).and_then(|it| it.keep_s))
    }

    fn after(&self, keep_s: Option<u32>) -> u64 {
        keep_s.map_or(u64::MAX, |it| self.mesh.now() + u64::from(it) * 1_000_000)
    }

    fn write(&mut self, by: NodeIndex) {
        let (before, group) = (self.on_any_disk(), self.group);
        let size = [None, Some(20_000), Some(300_000)][self.rng.usize(..3)];
        let bytes = noise(self.rng.u64(..), size.unwrap_or(0));
        let id = match size {
            None => Some(self.mesh.send(by, group, "all well")),
            Some(_) => {
                self.mesh.call(by, |node, now| offer(node, now, group, &bytes, None).ok()).flatten()
            }
        };
        let Some(id) = id else { return };
        let written = &self.on_disk(by) - &before;
        let new = self.follow(by, id, &before, self.expiry(by));
        let unsaved =
            written.into_iter().filter(|it| matches!(it, Thing::File(..)) && new.is_empty());
        self.unsaved.extend(unsaved.filter(|_| self.kind == Kind::Small).map(|it| (it, id)));
        let file = new.into_iter().find(|it| matches!(it, Thing::File(..)));
        self.files.extend(file.map(|it| (it, Sent { by, group, id, bytes })));
    }

    /// Notes what a message has put on its sender's disk, if it is saved soon.
    fn follow(
        &mut self,
        by: NodeIndex,
        id: MessageId,
        before: &BTreeSet<Thing>,
        until: u64,
    ) -> BTreeSet<Thing> {
        // Where messages expire, it may wait for a commit.
        self.watch(if matches!(self.kind, Kind::Rough | Kind::Layered) { 4 } else { 0 });
        let mut new = &self.on_disk(by) - before;
        self.watch(20);
        if self.mesh.delivery(by, self.group, id).state != DeliveryState::Saved {
            new.clear();
        }
        let readers = BTreeMap::from_iter(self.members.iter().map(|&it| (it, until)));
        self.saved.extend(new.iter().map(|&it| (it, readers.clone())));
        self.expiries.extend(new.iter().map(|&it| (it, until)));
        new
    }

    /// Adds so many, and mostly hands over to them.
    fn relieve(&mut self, by: NodeIndex, count: NodeIndex) {
        let (new, group) =
            (Vec::from_iter(self.next()..NODES.min(self.next() + count)), self.group);
        new.iter().for_each(|&it| _ = self.mesh.add(by, group, it));
        self.members.extend(&new);
        self.watch(20);
        for &node in new.iter().filter(|_| self.rng.u8(..6) > 0) {
            self.mesh.call(node, |node, now| node.accept(now, group));
        }
        let before = self.on_any_disk();
        let quoted = self.files.iter().filter(|it| self.has_message(by, it.1.id));
        let quoted = Vec::from_iter(quoted.map(|it| it.0));
        let is_here =
            |it: &&(Thing, _)| self.has_message(by, it.1) && self.on_disk(by).contains(&it.0);
        let unsaved = Vec::from_iter(self.unsaved.iter().filter(is_here).map(|it| it.0));
        if self.rng.u8(..5) > 0
            && let Ok(id) = hand_over(&mut self.mesh, by, group, &new)
        {
            let keep_s = self.mesh.events(by, group).iter().rev().find_map(|it| {
                let handover = it.message().filter(|it| it.id == id)?;
                handover
                    .extensions
                    .iter()
                    .find_map(|it| if let Extension::Handover(it) = it { it.keep_s } else { None })
            });
            let until = self.expiry(by).min(self.after(keep_s));
            for thing in quoted {
                // A quoted file lasts as long as its handover. One that may have expired may not have been quoted.
                let own = self.expiries[&thing];
                let until = if own > self.after(Some(0)) { until } else { own };
                self.saved.get_mut(&thing).unwrap().extend(new.iter().map(|&it| (it, until)));
            }
            if !self.follow(by, id, &before, until).is_empty() {
                unsaved.into_iter().for_each(|it| self.on_saved_by_a_handover(it, &new));
            }
        }
    }

    fn on_saved_by_a_handover(&mut self, file: Thing, to: &[NodeIndex]) {
        let disks = Nodes::from_iter((0..NODES).filter(|&it| self.on_disk(it).contains(&file)));
        if disks.len() < 3 {
            self.breaches.push(format!("{file:?} is in a saved handover, and only on {disks:?}"));
        }
        self.saved.entry(file).or_default().extend(to.iter().map(|&it| (it, u64::MAX)));
    }

    /// The old shift goes at once, or one by one.
    fn change_shift(&mut self, by: NodeIndex) {
        let (old, count, pause) = (self.members.clone(), self.rng.u32(1..5), self.rng.u64(..3) * 4);
        self.relieve(by, count);
        for node in old {
            if self.mesh.standing(node, self.group).is_some_and(|it| it != Standing::Out) {
                self.leave_and_delete(node, pause);
            }
        }
        self.watch(20);
    }

    fn remove(&mut self, by: NodeIndex, whom: NodeIndex) {
        let (group, person) = (self.group, self.mesh.person(whom));
        if self.mesh.group(by, group).is_some_and(|it| it.members.iter().any(|it| it.id == person))
        {
            self.mesh.remove(by, group, whom);
            self.out.extend(self.members.take(&whom));
            self.watch(20);
        }
    }

    fn delete(&mut self, node: NodeIndex) {
        let group = self.group;
        if self.mesh.call(node, |node, now| node.delete(now, group)) == Some(Ok(())) {
            self.deleted.insert(node);
            self.saved.values_mut().for_each(|readers| _ = readers.remove(&node));
        }
    }

    fn start(&mut self, node: NodeIndex) {
        if self.mesh.node(node).is_none() {
            self.mesh.inflict(node, NodeFault::Start);
            self.watch(20);
        }
    }

    /// The first node that has never been added.
    fn next(&self) -> NodeIndex {
        (self.members.len() + self.out.len()) as NodeIndex
    }

    fn running(&mut self, mut nodes: Nodes) -> Option<NodeIndex> {
        nodes.retain(|&it| self.mesh.group(it, self.group).is_some());
        self.rng.choice(nodes)
    }

    fn has_message(&self, node: NodeIndex, id: MessageId) -> bool {
        self.mesh
            .events(node, self.group)
            .iter()
            .any(|it| it.message().is_some_and(|it| it.id == id))
    }

    fn on_any_disk(&self) -> BTreeSet<Thing> {
        (0..NODES).flat_map(|it| self.on_disk(it)).collect()
    }

    fn on_disk(&self, node: NodeIndex) -> BTreeSet<Thing> {
        let disk = self.mesh.disk(node);
        let places = forensics::sealed_messages(disk, self.group)
            .into_iter()
            .map(|it| codec::hash("place", &(it.envelope.epoch, it.envelope.number)));
        let files =
            disk.blobs().unwrap().list().into_iter().map(|(id, bytes)| Thing::File(id, bytes));
        places.map(Thing::Message).chain(files).collect()
    }

    /// Lets so many seconds pass, and judges each erasure of something that was saved.
    fn watch(&mut self, seconds: u64) {
        let look = |day: &Day| Vec::from_iter((0..NODES).map(|it| day.on_disk(it)));
        let mut before = look(self);
        for _ in 0..seconds {
            self.mesh.run_for(secs(1));
            let after = look(self);
            for (thing, readers) in &self.saved {
                let [had, have] = [&before, &after].map(|all| {
                    Nodes::from_iter((0..NODES).filter(|&it| all[it as usize].contains(thing)))
                });
                let may_read = |&until: &u64| self.mesh.now() < until;
                self.erasures += (&had - &have).len();
                if !had.is_subset(&have) && have.len() < 3 && readers.values().any(may_read) {
                    self.breaches
                        .push(format!("{thing:?}, for {readers:?}: from {had:?} to {have:?}"));
                }
            }
            before = after;
        }
    }
}

#[test_case::test_case(Kind::Plain; "on plain days")]
#[test_case::test_case(Kind::Rough; "on rough days")]
#[test_case::test_case(Kind::Small; "on small days")]
#[test_case::test_case(Kind::Layered; "on layered days")]
fn no_erasure_leaves_a_saved_thing_that_anyone_may_read_on_fewer_than_three_disks(kind: Kind) {
    let seeds = std::env::var("SHIFT_SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let play = |seed: u64| {
        let Day { erasures, breaches, .. } = Day::play(seed, kind);
        (erasures, breaches.first().map(|it| format!("seed {seed}: {it}")))
    };
    let (erasures, breaches): (Vec<_>, Vec<_>) =
        (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter().map(play).unzip();
    let breaches = Vec::from_iter(breaches.into_iter().flatten());
    assert!(breaches.is_empty(), "{breaches:#?}");
    assert!(erasures.iter().sum::<usize>() > erasures.len(), "hardly anything was erased");
}
