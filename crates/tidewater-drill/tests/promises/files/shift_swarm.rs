//! Random days of files, handovers, leaves, deletions, restarts and whole changes of shift.
//!
//! The judge looks only at disks, and at what the users have done. `SHIFT_SEEDS=100..900` runs other
//! seeds than CI does.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{Disk, FileId};
use tidewater_drill::scenario::NodeFault;

use super::{shifts::hand_over, *};

const NODES: NodeIndex = 14;

type Nodes = BTreeSet<NodeIndex>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Thing {
    /// By a hash of its place.
    Message([u8; 8]),
    /// With its length, so that a part is another thing.
    File(FileId, usize),
}

struct Day {
    rng: Rng,
    mesh: Script,
    group: GroupId,
    members: Nodes,
    /// Those who are out, and those of them who have deleted the group.
    out: Nodes,
    deleted: Nodes,
    /// What has been saved, and who may read it.
    saved: BTreeMap<Thing, Nodes>,
    /// Those of them that a handover would quote.
    files: Vec<(Thing, Sent)>,
    erasures: usize,
    breaches: Vec<String>,
}

impl Day {
    fn play(seed: u64) -> Day {
        let mut rng = Rng::with_seed(seed);
        let first = rng.u32(3..6);
        let (mesh, group) = accepted_on(Script::start_with(seed, NODES, quick_link()), first);
        let (out, deleted, saved, files, erasures, breaches) = Default::default();
        let members = (0..first).collect();
        let mut day =
            Day { rng, mesh, group, members, out, deleted, saved, files, erasures, breaches };
        for _ in 0..30 {
            day.act();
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

    fn write(&mut self, by: NodeIndex) {
        let (before, group) = (self.on_disk(by), self.group);
        let size = [None, Some(20_000), Some(300_000)][self.rng.usize(..3)];
        let bytes = noise(self.rng.u64(..), size.unwrap_or(0));
        let id = match size {
            None => Some(self.mesh.send(by, group, "all well")),
            Some(_) => {
                self.mesh.call(by, |node, now| offer(node, now, group, &bytes, None).ok()).flatten()
            }
        };
        let Some(id) = id else { return };
        let new = self.follow(by, id, &before);
        let file = new.into_iter().find(|it| matches!(it, Thing::File(..)));
        self.files.extend(file.map(|it| (it, Sent { by, group, id, bytes })));
    }

    /// Notes what a message has put on its sender's disk, if it is saved soon.
    fn follow(
        &mut self,
        by: NodeIndex,
        id: MessageId,
        before: &BTreeSet<Thing>,
    ) -> BTreeSet<Thing> {
        let mut new = &self.on_disk(by) - before;
        self.watch(20);
        if self.mesh.delivery(by, self.group, id).state != DeliveryState::Saved {
            new.clear();
        }
        self.saved.extend(new.iter().map(|&it| (it, self.members.clone())));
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
        let before = self.on_disk(by);
        let quoted = self.files.iter().filter(|it| self.has_message(by, it.1.id));
        let quoted = Vec::from_iter(quoted.map(|it| it.0));
        if self.rng.u8(..5) > 0
            && let Ok(id) = hand_over(&mut self.mesh, by, group, &new)
        {
            quoted.iter().for_each(|it| self.saved.get_mut(it).unwrap().extend(&new));
            self.follow(by, id, &before);
        }
    }

    /// The old shift goes at once, or one by one.
    fn change_shift(&mut self, by: NodeIndex) {
        let (old, count, pause) = (self.members.clone(), self.rng.u32(1..5), self.rng.u64(..3) * 4);
        self.relieve(by, count);
        for node in old {
            if self.mesh.node(node).is_some() {
                self.mesh.remove(node, self.group, node);
                self.out.extend(self.members.take(&node));
                self.watch(pause);
                self.delete(node);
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
                let may_read = |it| !self.deleted.contains(it);
                self.erasures += (&had - &have).len();
                if !had.is_subset(&have) && have.len() < 3 && readers.iter().any(may_read) {
                    self.breaches
                        .push(format!("{thing:?}, for {readers:?}: from {had:?} to {have:?}"));
                }
            }
            before = after;
        }
    }
}

#[test]
fn no_erasure_leaves_a_saved_thing_that_anyone_may_read_on_fewer_than_three_disks() {
    let seeds = std::env::var("SHIFT_SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let play = |seed: u64| {
        let Day { erasures, breaches, .. } = Day::play(seed);
        (erasures, breaches.first().map(|it| format!("seed {seed}: {it}")))
    };
    let (erasures, breaches): (Vec<_>, Vec<_>) =
        (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter().map(play).unzip();
    let breaches = Vec::from_iter(breaches.into_iter().flatten());
    assert!(breaches.is_empty(), "{breaches:#?}");
    assert!(erasures.iter().sum::<usize>() > erasures.len(), "hardly anything was erased");
}
