//! Random calls for help, positions, answers and closings, among leaves, joins, splits, restarts, expiry and lost disks.
//!
//! Once all is calm, every member must have the same. If some have just erased a call, the others get the time to do so too.
//! `SOS_SEEDS=1000..4000` runs other seeds than CI does.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    GroupId, MessageId, Node, Now,
    api::{Error, Happening, Sos, SosStep},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    quick_link, secs, settled_on,
    sos::{lapsed, open, place},
};

const NODES: NodeIndex = 7;
/// These stay, and keep their disks, so that there is always someone who knows.
const BASES: NodeIndex = 2;

struct Run {
    mesh: Script,
    group: GroupId,
    rng: Rng,
    may_expire: bool,
    /// The side of the first base, during a split.
    side: Option<Vec<NodeIndex>>,
    story: Vec<String>,
    /// Each node's last call, unless it has lost its disk since, or someone has been asked to close that.
    last_calls: BTreeMap<NodeIndex, MessageId>,
}

impl Run {
    fn step(&mut self) {
        let (by, other) = (self.rng.u32(..NODES), self.rng.u32(BASES..NODES));
        let here = place(self.story.len() as i32, self.rng.u32(1..500));
        let deed = match self.rng.u8(..26) {
            0..=2 => self.raise(by),
            3..=6 => self.act(by, "is located", |it, now| it.locate(now, here)),
            7..=9 => self.answer(by, "responds to", Node::respond_to_sos),
            10..=11 => self.answer(by, "closes", Node::close_sos),
            12..=14 => self.remove(other),
            15..=18 => self.add(other),
            19 => self.lose_disk(other),
            20..=21 => self.restart(by),
            22 if self.may_expire => self.set_keep(),
            23 if self.may_expire => self.wait(),
            _ => self.split_or_heal(),
        };
        self.story.extend(deed.map(|it| format!("{}: {it}", self.story.len())));
        self.mesh.run_for(secs(self.rng.choice([0, 1, 1, 5, 20]).unwrap()) + secs(1) / 100);
    }

    fn act<T: std::fmt::Debug>(
        &mut self,
        by: NodeIndex,
        verb: &str,
        act: impl FnOnce(&mut Node, Now) -> Result<T, Error>,
    ) -> Option<String> {
        let group = self.group;
        self.mesh.call(by, |node, now| node.accept(now, group))?.ok()?;
        Some(format!("{by} {verb} {:?}", self.mesh.call(by, act)?.ok()?))
    }

    fn raise(&mut self, by: NodeIndex) -> Option<String> {
        let (group, mut id) = (self.group, None);
        let before = Vec::from_iter(open(&self.mesh, by, group).iter().map(|it| it.sos.id));
        let deed = self.act(by, "raises", |it, now| {
            it.raise_sos(now, &[group], None).inspect(|&it| id = Some(it))
        })?;
        assert!(!before.contains(&id?), "a call was taken for an earlier one");
        self.last_calls.insert(by, id?);
        Some(deed)
    }

    fn answer(
        &mut self,
        by: NodeIndex,
        verb: &str,
        answer: fn(&mut Node, Now, MessageId) -> Result<(), Error>,
    ) -> Option<String> {
        let id = self.rng.choice(open(&self.mesh, by, self.group))?.sos.id;
        self.last_calls.retain(|_, it| *it != id || verb != "closes");
        self.act(by, verb, |node, now| answer(node, now, id).map(|()| id))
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
        let fault = if self.rng.bool() { NodeFault::Wipe } else { NodeFault::Restore };
        self.mesh.restart(node, fault);
        self.last_calls.remove(&node);
        Some(format!("{node} suffers a {fault:?}"))
    }

    fn restart(&mut self, node: NodeIndex) -> Option<String> {
        self.mesh.restart(node, NodeFault::Kill);
        Some(format!("{node} restarts"))
    }

    fn set_keep(&mut self) -> Option<String> {
        let keep_s = self.rng.choice([None, Some(KEEP_S), Some(KEEP_S), Some(2 * KEEP_S)])?;
        keep(&mut self.mesh, 0, self.group, keep_s);
        Some(format!("0 has messages kept for {keep_s:?}"))
    }

    fn wait(&mut self) -> Option<String> {
        let seconds = self.rng.u64(..GONE_S / 2);
        self.mesh.run_for(secs(seconds));
        Some(format!("{seconds} s pass"))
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

    /// What a member takes to be open. One that it calls unconfirmed is left out.
    fn view(&self, at: NodeIndex) -> BTreeMap<MessageId, Sos> {
        let all = open(&self.mesh, at, self.group).into_iter().filter(|it| !it.is_unconfirmed);
        all.map(|it| (it.sos.id, it.sos)).collect()
    }

    /// What the first base's log says, by users' own messages alone.
    fn model(&self) -> BTreeMap<MessageId, Sos> {
        let mut counted = BTreeMap::new();
        for what in self.mesh.events(0, self.group) {
            counted.extend(what.latest_message().map(|it| (it.id, it.clone())));
            if let Happening::Discarded(id) = what {
                counted.remove(&id);
            }
        }
        let counted = counted.values().filter(|it| !it.after_removal);
        let (closings, words): (Vec<_>, Vec<_>) =
            counted.filter_map(|it| it.sos()).partition(|it| it.step.closes());
        let mut all = BTreeMap::new();
        for sos in words.into_iter().filter(|it| closings.iter().all(|end| end.id != it.id)) {
            all.entry(sos.id).or_insert(sos.next(SosStep::Copy)).merge(sos);
        }
        all
    }

    /// Each member erases an epoch by its own count of time. These have a message that one has erased, and another has yet to.
    fn half_erased(&self, members: &NodeSet) -> BTreeSet<MessageId> {
        let all = Vec::from_iter(members.iter().flat_map(|at| self.mesh.events(at, self.group)));
        let erased =
            |it: &Happening| if let Happening::Expired(it) = it { Some(it.epoch) } else { None };
        let erased = Vec::from_iter(all.iter().filter_map(erased));
        let messages = all.iter().filter_map(Happening::message);
        // Its sender's log has a message's epoch only in its delivery.
        let sealed = all.iter().filter_map(|it| match it {
            Happening::Delivery(it) => Some((it.id, it.epoch?)),
            _ => None,
        });
        let sealed = BTreeMap::from_iter(sealed);
        let late = messages.filter(|it| {
            it.epoch.or(sealed.get(&it.id).copied()).is_some_and(|it| erased.contains(&it))
        });
        late.filter_map(|it| it.sos()).filter(|it| !it.step.closes()).map(|it| it.id).collect()
    }

    /// Whatever has been erased where, no member may show a call of which any member still keeps a closing.
    fn revived(&self, members: &NodeSet) -> Vec<String> {
        let all = Vec::from_iter(members.iter().flat_map(|at| self.mesh.events(at, self.group)));
        let messages = || all.iter().filter_map(Happening::latest_message);
        let marked = BTreeSet::from_iter(messages().filter(|it| it.after_removal).map(|it| it.id));
        let counted = messages().filter(|it| it.epoch.is_some() && !marked.contains(&it.id));
        let closings = counted.filter_map(|it| it.sos()).filter(|it| it.step.closes());
        let closed = BTreeSet::from_iter(closings.map(|it| it.id));
        let shown = members.iter().flat_map(|at| self.view(at).into_keys().map(move |id| (at, id)));
        shown
            .filter(|it| closed.contains(&it.1))
            .map(|(at, id)| format!("{at} shows {id:?}, which is closed"))
            .collect()
    }

    /// A call that nobody has closed is still before its caller's eyes, open or lapsed.
    fn vanished(&self) -> Vec<String> {
        let has = |at, id| {
            lapsed(&self.mesh, at) == Some(id)
                || open(&self.mesh, at, self.group).iter().any(|it| it.sos.id == id)
        };
        let gone = self.last_calls.iter().filter(|&(&at, &id)| !has(at, id));
        gone.map(|(at, id)| format!("{at} has lost sight of its own {id:?}")).collect()
    }

    /// The calls that are `put_off` are not compared yet.
    fn faults(&self, put_off: &BTreeSet<MessageId>) -> Vec<String> {
        let (due, members) = (self.view(0), self.mesh.roster(0, self.group));
        let whole =
            |at| Vec::from_iter(self.view(at).into_iter().filter(|it| !put_off.contains(&it.0)));
        let differs = |at: &NodeIndex| whole(*at) != whole(0);
        let mut faults = Vec::from_iter(
            members.iter().filter(differs).map(|at| format!("{at} has {:?}", self.view(at))),
        );
        faults.extend(self.revived(&members).into_iter().chain(self.vanished()));
        if !self.may_expire {
            faults
                .extend((self.model() != due).then(|| format!("the log says {:?}", self.model())));
            let is_unsure = |at: &NodeIndex| open(&self.mesh, *at, self.group).len() > due.len();
            faults.extend(
                members.iter().filter(is_unsure).map(|at| format!("{at} is unsure of one")),
            );
        }
        faults.extend((!faults.is_empty()).then(|| format!("0 has {due:?}")));
        faults
    }
}

/// How many were open at the end, or what was wrong.
fn judge(seed: u64) -> Result<usize, String> {
    let (mut mesh, group) = settled_on(Script::start_with(seed, NODES, quick_link()), NODES - 2);
    (0..NODES - 2).for_each(|it| mesh.command(it, |node, now| node.accept(now, group)));
    (BASES..NODES).for_each(|it| mesh.inflict(it, NodeFault::Backup));
    let (rng, may_expire) = (Rng::with_seed(seed), seed % 2 == 1);
    let mut run = Run {
        mesh,
        group,
        rng,
        may_expire,
        side: None,
        story: Vec::new(),
        last_calls: BTreeMap::new(),
    };
    (0..80).for_each(|_| run.step());
    run.mesh.heal();
    run.mesh.run_for(secs(300));
    let (open, members) = (run.view(0).len(), run.mesh.roster(0, group));
    let mut faults = run.faults(&run.half_erased(&members));
    // In the end nothing is put off. A shelf's time may start over once, for a message that comes late.
    let mut looks = 0..2 * GONE_S / 20;
    while faults.is_empty() && !run.faults(&BTreeSet::new()).is_empty() {
        run.mesh.run_for(secs(20));
        faults = run.faults(&looks.next().map(|_| run.half_erased(&members)).unwrap_or_default());
    }
    match faults[..] {
        [] => Ok(open),
        ref faults => {
            Err(format!("seed {seed}: {}\n  {}", faults.join("\n"), run.story.join("\n  ")))
        }
    }
}

#[test]
fn all_members_end_with_the_same_calls_for_help() {
    let seeds = env::var("SOS_SEEDS").map_or(0..40, |text| {
        let (from, to) = text.split_once("..").expect("a range, such as 1000..4000");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let outcomes: Vec<_> = seeds.into_par_iter().map(judge).collect();
    let failed = Vec::from_iter(outcomes.iter().filter_map(|it| it.clone().err()));
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
    let with_open = outcomes.iter().flatten().filter(|&&it| it > 0).count();
    println!("{with_open} of {} ended with one open", outcomes.len());
    assert!(2 * with_open >= outcomes.len(), "too few had anything to compare");
}
