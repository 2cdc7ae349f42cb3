//! Callers in several groups, among restores, lost disks, wrong clocks, splits, joins, removals and expiry.
//!
//! Once all is calm, each of a caller's groups must show what its user last said. The judge goes by what users did, and by
//! the closings that a node's log has. `SOS_GROUPS_SEEDS=1000..4000` runs other seeds than CI does.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    ops::Range,
};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    GroupId, MessageId,
    api::{Happening, Location, OpenSos},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    expiry::{GONE_S, KEEP_S, keep},
    quick_link, secs,
    sos::{lapsed, open, place},
};

/// Each stays in the group of its own number alone, and keeps its disk.
const BASES: Range<NodeIndex> = 0..3;
const CALLERS: Range<NodeIndex> = 3..6;

/// What a user has done since their disk was last lost.
#[derive(Default)]
struct Said {
    call: Option<MessageId>,
    /// The last position that they gave while a call of theirs was on their screen, and that call.
    position: Option<(MessageId, Location)>,
    closed: BTreeSet<MessageId>,
}

struct Run {
    mesh: Script,
    groups: Vec<GroupId>,
    rng: Rng,
    may_expire: bool,
    is_split: bool,
    story: Vec<String>,
    said: BTreeMap<NodeIndex, Said>,
    /// The call that each caller's retry keys have given.
    keys: BTreeMap<(NodeIndex, String), MessageId>,
    /// Those that anyone has been asked to close.
    ever_closed: BTreeSet<MessageId>,
    /// The closings that each node's disk has had, and may since have let expire.
    had: BTreeMap<NodeIndex, BTreeSet<MessageId>>,
    faults: Vec<String>,
}

impl Run {
    fn start(seed: u64) -> Run {
        let mut mesh = Script::start_with(seed, CALLERS.end, quick_link());
        let groups = Vec::from_iter(BASES.map(|it| mesh.create_group([it, CALLERS.start + it])));
        let may_expire = seed % 3 == 2;
        may_expire.then(|| keep(&mut mesh, 0, groups[0], Some(KEEP_S)));
        let (rng, (story, said, keys, ever_closed, had, faults)) =
            (Rng::with_seed(seed), Default::default());
        let is_split = false;
        let mut run = Run {
            mesh,
            groups,
            rng,
            may_expire,
            is_split,
            story,
            said,
            keys,
            ever_closed,
            had,
            faults,
        };
        (0..3).for_each(|_| _ = run.add());
        run.pass(30);
        CALLERS.for_each(|it| run.mesh.inflict(it, NodeFault::Backup));
        run
    }

    fn step(&mut self) {
        let by = self.rng.u32(CALLERS);
        let deed = match self.rng.u8(..28) {
            0..=3 => self.raise(by),
            4 => self.retry(by),
            5..=9 => self.locate(by),
            10..=11 => self.close(),
            12..=13 => self.remove(by),
            14..=17 => self.add(),
            18..=20 => self.lose_disk(by),
            21 => self.inflict(by, NodeFault::Backup),
            22 => self.restart(by),
            23 if self.may_expire => self.wait(),
            _ => self.split_or_heal(),
        };
        self.story.extend(deed.map(|it| format!("{}: {it}", self.story.len())));
        let seconds = self.rng.choice([0, 1, 1, 5, 20]).unwrap();
        self.pass(seconds);
    }

    /// Users accept whatever they are invited to.
    fn pass(&mut self, seconds: u64) {
        // No closing comes and expires between two looks.
        for from in (0..seconds).step_by(KEEP_S as usize / 2) {
            for at in (0..CALLERS.end).filter(|_| self.may_expire) {
                self.had.insert(at, self.closings(at));
            }
            self.mesh.run_for(secs((seconds - from).min(KEEP_S / 2)));
        }
        self.mesh.run_for(secs(1) / 100);
        for (at, &group) in
            (0..CALLERS.end).flat_map(|at| self.groups.iter().map(move |it| (at, it)))
        {
            if self.mesh.group(at, group).is_some_and(|it| it.is_request) {
                self.mesh.call(at, |node, now| node.accept(now, group));
            }
        }
    }

    fn hold(&mut self, by: NodeIndex, key: &str) -> Option<MessageId> {
        let raised = self.mesh.call(by, |node, now| {
            node.once(Some(key), &"sos", |node| node.raise_sos(now, &node.sos_audience(now), None))
        });
        raised?.ok()
    }

    fn raise(&mut self, by: NodeIndex) -> Option<String> {
        let key = self.story.len().to_string();
        let id = self.hold(by, &key)?;
        self.keys.insert((by, key), id);
        self.said.entry(by).or_default().call = Some(id);
        Some(format!("{by} raises {id:?}"))
    }

    /// A client repeats a request of a lost life before its user calls anew.
    fn retry(&mut self, by: NodeIndex) -> Option<String> {
        self.said.get(&by).is_none_or(|it| it.call.is_none()).then_some(())?;
        let keys = Vec::from_iter(self.keys.iter().filter(|it| it.0.0 == by));
        let (key, first) = self.rng.choice(keys).map(|(key, id)| (key.1.clone(), *id))?;
        let id = self.hold(by, &key)?;
        self.faults.extend((id != first).then(|| format!("a retry of {first:?} gave {id:?}")));
        Some(format!("{by} retries {first:?}"))
    }

    fn locate(&mut self, by: NodeIndex) -> Option<String> {
        let me = self.mesh.person(by);
        let is_own = |it: &OpenSos| it.sos.caller == me && it.message.is_some();
        let call = self.shown(by).into_iter().find(is_own)?;
        let (id, here) = (call.sos.id, place(self.story.len() as i32, 10));
        // Only a typed one is refused if no call takes it.
        let is_typed = call.is_unconfirmed || self.rng.bool();
        let given = self.mesh.call(by, |node, now| match is_typed {
            true => node.locate_sos(now, id, here),
            false => node.locate(now, here),
        });
        given?.ok()?;
        self.said.entry(by).or_default().position = Some((id, here));
        Some(format!("{by} gives {id:?} the position {}", here.position.lat_e7))
    }

    fn close(&mut self) -> Option<String> {
        let by = self.rng.u32(..CALLERS.end);
        let (caller, id) = self.rng.choice(self.shown(by))?.sos.name();
        self.mesh.call(by, |node, now| node.close_sos(now, id))?.ok()?;
        self.ever_closed.insert(id);
        (caller == self.mesh.person(by))
            .then(|| self.said.entry(by).or_default().closed.insert(id));
        Some(format!("{by} closes {id:?}"))
    }

    fn remove(&mut self, whom: NodeIndex) -> Option<String> {
        let base = self.rng.u32(BASES);
        let (group, person) = (self.groups[base as usize], self.mesh.person(whom));
        let by = if self.rng.bool() { whom } else { base };
        self.mesh.roster(by, group).contains(whom).then_some(())?;
        self.mesh.call(by, |node, now| node.remove(now, group, person))?.ok()?;
        Some(format!("{by} removes {whom} from group {base}"))
    }

    fn add(&mut self) -> Option<String> {
        let (base, whom) = (self.rng.u32(BASES), self.rng.u32(CALLERS));
        let group = self.groups[base as usize];
        (!self.mesh.roster(base, group).contains(whom)).then_some(())?;
        self.mesh.add(base, group, whom);
        Some(format!("{base} adds {whom}"))
    }

    /// It comes after a calm, so that nothing is lost with it. The node often comes back out of reach, or with a wrong clock.
    fn lose_disk(&mut self, node: NodeIndex) -> Option<String> {
        (!self.is_split).then_some(())?;
        self.pass(90);
        let split = self.rng.bool().then(|| self.split_or_heal()).flatten();
        let clock = NodeFault::Clock(self.rng.choice([0.0, 0.0, -86_400.0, 86_400.0])?);
        let fault = self.rng.choice([NodeFault::Wipe, NodeFault::Restore, NodeFault::Restore])?;
        self.mesh.inflict(node, clock);
        self.mesh.restart(node, fault);
        self.said.remove(&node);
        self.had.remove(&node);
        Some(format!("{node} suffers a {fault:?} with {clock:?}; {split:?}"))
    }

    fn inflict(&mut self, node: NodeIndex, fault: NodeFault) -> Option<String> {
        self.mesh.inflict(node, fault);
        Some(format!("{node} has a {fault:?}"))
    }

    fn restart(&mut self, node: NodeIndex) -> Option<String> {
        self.mesh.restart(node, NodeFault::Kill);
        Some(format!("{node} restarts"))
    }

    fn wait(&mut self) -> Option<String> {
        let seconds = self.rng.u64(..GONE_S);
        self.pass(seconds);
        Some(format!("{seconds} s pass"))
    }

    fn split_or_heal(&mut self) -> Option<String> {
        self.is_split = !self.is_split;
        if !self.is_split {
            self.mesh.heal();
            return Some("the split heals".to_owned());
        }
        let (one, other): (Vec<_>, Vec<_>) = (0..CALLERS.end).partition(|_| self.rng.bool());
        self.mesh.partition([&one, &other].map(|it| it.iter().copied().collect::<NodeSet>()));
        Some(format!("{one:?} are split off"))
    }

    fn shown(&self, at: NodeIndex) -> Vec<OpenSos> {
        let all = self.mesh.node(at).map(|(node, now)| node.open_sos(now)).unwrap_or_default();
        all.into_iter().map(|it| it.1).collect()
    }

    /// The calls of which a node's log has a sealed closing with no mark, or had one until it expired.
    fn closings(&self, at: NodeIndex) -> BTreeSet<MessageId> {
        let (mut all, mut sealed) = (BTreeMap::new(), BTreeSet::new());
        for what in self.groups.iter().flat_map(|&it| self.mesh.events(at, it)) {
            all.extend(what.latest_message().map(|it| (it.id, it.clone())));
            // Its sender's log has a message's epoch only in its delivery.
            if let Happening::Delivery(it) = what {
                sealed.extend(it.epoch.map(|_| it.id));
            }
        }
        let mut closed = self.had.get(&at).cloned().unwrap_or_default();
        let closings =
            all.values().filter_map(|it| Some((it, it.sos().filter(|it| it.step.closes())?.id)));
        let (marked, counted): (Vec<_>, Vec<_>) = closings.partition(|it| it.0.after_removal);
        closed.retain(|&id| marked.iter().all(|it| it.1 != id));
        let counted = counted.iter().filter(|it| it.0.epoch.is_some() || sealed.contains(&it.0.id));
        closed.extend(counted.map(|it| it.1));
        closed
    }

    fn sent(&self) -> usize {
        let all = BASES.flat_map(|it| self.mesh.events(it, self.groups[it as usize]));
        all.filter(|it| matches!(it, Happening::Shown(it) if it.sos().is_some())).count()
    }

    /// Returns how many views of an open call it has compared.
    fn judge_caller(&mut self, caller: NodeIndex) -> usize {
        let (me, said) = (self.mesh.person(caller), self.said.remove(&caller).unwrap_or_default());
        let mut own = self.shown(caller);
        own.retain(|it| it.sos.caller == me);
        let has = |id| own.iter().any(|it| it.sos.id == id);
        let (closed, mut faults, mut compared) = (self.closings(caller), Vec::new(), 0);
        let call = said.call.filter(|it| !self.ever_closed.contains(it));
        if let Some(id) = call.filter(|&it| !has(it) && lapsed(&self.mesh, caller) != Some(it)) {
            faults.push(format!("{caller} has lost sight of its own {id:?}"));
        }
        let is_its = |it: &&OpenSos| it.message.is_some() && !it.is_unconfirmed;
        let standing = BTreeSet::from_iter(own.iter().filter(is_its).map(|it| it.sos.id));
        let seats =
            BASES.zip(&self.groups).filter(|it| self.mesh.roster(it.0, *it.1).contains(caller));
        for (base, &group) in seats {
            for at in self.mesh.roster(base, group).iter() {
                let mut shown = open(&self.mesh, at, group);
                shown.retain(|it| it.sos.caller == me);
                let mut fault = |what: String| faults.push(format!("{at} in group {base} {what}"));
                for OpenSos { sos, located, .. } in &shown {
                    let (id, is_at) = (sos.id, located.map(|it| it.location));
                    compared += 1;
                    if closed.contains(&id) || said.closed.contains(&id) {
                        fault(format!("shows {id:?}, which its caller knows to be closed"));
                    } else if call.is_some_and(|it| it != id) {
                        fault(format!("shows {id:?} beside {call:?}"));
                    } else if standing.contains(&id)
                        && said.position.is_some_and(|it| it.0 == id && Some(it.1) != is_at)
                    {
                        fault(format!("has {id:?} at {is_at:?}"));
                    }
                }
                let lacked = standing.difference(&self.closings(at)).copied().collect::<Vec<_>>();
                for id in lacked {
                    if !shown.iter().any(|it| it.sos.id == id && !it.is_unconfirmed) {
                        fault(format!("lacks {id:?}"));
                    }
                }
            }
        }
        self.faults.extend(faults);
        compared
    }
}

/// How many views of open calls it has compared, or what was wrong.
fn judge(seed: u64) -> Result<usize, String> {
    let mut run = Run::start(seed);
    (0..60).for_each(|_| run.step());
    run.mesh.heal();
    (0..3).for_each(|_| run.pass(100));
    // Whoever has had no way back to a group is invited again.
    for _ in 0..3 {
        let deed = run.add();
        run.story.extend(deed);
    }
    (0..3).for_each(|_| run.pass(100));
    let sent = run.sent();
    run.pass(if run.may_expire { GONE_S } else { 200 });
    if !run.may_expire && run.sent() != sent {
        run.faults.push("a node goes on sending".to_owned());
    }
    for at in 0..CALLERS.end {
        let closed = run.closings(at);
        let shown = run.shown(at).into_iter().map(|it| it.sos.id).filter(|it| closed.contains(it));
        run.faults.extend(shown.map(|id| format!("{at} shows {id:?}, and has its closing")));
    }
    let compared = CALLERS.map(|it| run.judge_caller(it)).sum();
    match &run.faults[..] {
        [] => Ok(compared),
        faults => Err(format!("seed {seed}: {}\n  {}", faults.join("\n"), run.story.join("\n  "))),
    }
}

#[test]
fn each_group_ends_with_what_a_caller_last_said() {
    let seeds = env::var("SOS_GROUPS_SEEDS").map_or(0..40, |text| {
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
