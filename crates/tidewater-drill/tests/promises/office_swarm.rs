//! An admin's device is stolen, and members mend that in any order, among restarts, splits and a lost disk.
//!
//! All must end with the same admins, and nobody may have an office that no user gave them. Unless the thief has chosen
//! admins, everyone who had one has it again. `OFFICE_SEEDS=1000..2000` runs other seeds than CI does.

use std::env;

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{GroupId, api::Group, ledger::settings::Setting};
use tidewater_drill::{
    NodeIndex,
    scenario::{NodeFault, NodeSet},
    sim::Script,
};

use crate::{
    admins::choose,
    handovers::{brief, pin},
    reference_link, secs,
};

const MEMBERS: [NodeIndex; 5] = [0, 1, 2, 3, 5];
const OFFICER: NodeIndex = 4;
const REPLACEMENT: NodeIndex = 6;
const PUPPET: NodeIndex = 7;
const KEEP_S: Option<u32> = Some(9000);

struct Run {
    mesh: Script,
    group: GroupId,
    rng: Rng,
    lost: NodeIndex,
    /// Everyone but the thief and its puppet.
    honest: Vec<NodeIndex>,
    is_split: bool,
    story: Vec<String>,
}

impl Run {
    fn some_of(&mut self, nodes: &[NodeIndex]) -> Vec<NodeIndex> {
        nodes.iter().copied().filter(|_| self.rng.bool()).collect()
    }

    /// Says whether the thief has changed the admins or the time to keep.
    fn rob(&mut self) -> bool {
        let (group, lost, others) = (self.group, self.lost, self.honest.clone());
        let chooses = self.rng.u8(..3) == 0;
        let guests = self.some_of(&[PUPPET]);
        guests.iter().for_each(|&it| _ = self.mesh.add(lost, group, it));
        if chooses {
            let list = [vec![lost], self.some_of(&others), guests.clone()].concat();
            let people = Vec::from_iter(list.iter().map(|&it| self.mesh.person(it)));
            let keep = Setting::Keep(self.rng.choice([None, KEEP_S, Some(3600)]).unwrap());
            let done = self.mesh.call(lost, |node, now| {
                (node.set(now, group, keep.clone()), node.choose_admins(now, group, &people))
            });
            self.story.push(format!("the thief chooses {list:?} and {keep:?}: {done:?}"));
        }
        pin(&mut self.mesh, lost, group, "the thief's");
        let spared = self.rng.choice(others.iter().copied()).unwrap();
        let mut victims = self.some_of(&others);
        victims.retain(|&it| it != spared);
        victims.iter().for_each(|&it| _ = self.mesh.remove(lost, group, it));
        self.story.push(format!("it adds {guests:?} and removes {victims:?}"));
        self.mesh.run_for(secs(5));
        [lost, PUPPET].into_iter().for_each(|it| self.mesh.inflict(it, NodeFault::Destroy));
        self.mesh.revoke(OFFICER, lost, 30);
        self.mesh.run_for(secs(30));
        chooses
    }

    fn enrol_replacement(&mut self) {
        let (card, old) = (self.mesh.card(REPLACEMENT), Some(self.mesh.person(self.lost)));
        let enrolment =
            self.mesh.command(OFFICER, |node, now| node.certify(now, &card, ("Ana", ""), old));
        self.mesh.enrol_with(REPLACEMENT, &enrolment);
        self.honest.push(REPLACEMENT);
    }

    /// One of the running nodes whose user is asked so.
    fn asked(&mut self, is_asked: impl Fn(&Group) -> bool) -> Option<(NodeIndex, Group)> {
        let views =
            self.honest.iter().filter_map(|&it| Some((it, self.mesh.group(it, self.group)?)));
        self.rng.choice(Vec::from_iter(views.filter(|it| is_asked(&it.1))))
    }

    fn mend(&mut self, kind: u8) -> Option<String> {
        let group = self.group;
        Some(match kind {
            0 => {
                let (by, view) = self.asked(|it| it.may_bring_back)?;
                let done =
                    self.mesh.call(by, |it, now| it.bring_back(now, group, &view.wronged))?;
                format!("{by} brings back {}: {:?}", view.wronged.len(), done.map(drop))
            }
            1 => {
                let (by, view) = self.asked(|it| !it.replacements.is_empty())?;
                let new = view.replacements[0].new;
                let done = self.mesh.call(by, |it, now| it.confirm_replacement(now, group, new))?;
                format!("{by} confirms: {:?}", done.map(drop))
            }
            _ => {
                let (by, _) = self.asked(|it| it.changed_by_lost.is_some())?;
                let done = self.mesh.call(by, |it, now| it.answer_changed(now, group, true))?;
                format!("{by} puts back: {done:?}")
            }
        })
    }

    fn step(&mut self, may_wipe: &mut bool) -> Option<String> {
        let node = self.rng.choice(self.honest.clone())?;
        let is_on = self.mesh.node(node).is_some();
        match self.rng.u8(..9) {
            kind @ 0..5 => return self.mend(kind % 3),
            5 => {
                let (lost, victim) = (self.mesh.person(self.lost), self.mesh.person(node));
                self.asked(|it| it.wronged.contains(&victim))?;
                self.mesh.call(OFFICER, |it, now| it.deputise(now, lost, victim))?.ok()?;
                return Some(format!("{node} has a warrant"));
            }
            6 => self.mesh.inflict(node, if is_on { NodeFault::Kill } else { NodeFault::Start }),
            7 => {
                self.is_split ^= true;
                let side = self.some_of(&Vec::from_iter(0..PUPPET));
                let rest = NodeSet::from_iter((0..=PUPPET).filter(|it| !side.contains(it)));
                match self.is_split && !side.is_empty() {
                    true => self.mesh.partition([NodeSet::from_iter(side.iter().copied()), rest]),
                    false => self.mesh.heal(),
                }
                return Some(format!("split off {side:?}: {}", self.is_split));
            }
            _ => {
                // Someone else has to know of the theft, and nothing may be on this disk alone.
                self.calm();
                let seated = self.mesh.group(node, self.group)?.members.len();
                (seated > 2 && node != REPLACEMENT && std::mem::take(may_wipe)).then_some(())?;
                self.mesh.keep_papers(node);
                self.mesh.restart(node, NodeFault::Wipe);
                return Some(format!("all is calm, and {node} is wiped"));
            }
        }
        Some(format!("{node} is on: {}", !is_on))
    }

    fn calm(&mut self) {
        self.mesh.heal();
        self.is_split = false;
        for node in self.honest.clone() {
            self.mesh.node(node).is_none().then(|| self.mesh.inflict(node, NodeFault::Start));
        }
        self.mesh.run_for(secs(90));
        self.story.push("calm".into());
    }
}

fn judge(seed: u64) -> Option<String> {
    let mut mesh = match seed % 2 {
        0 => Script::start_with(seed, PUPPET + 1, reference_link()),
        _ => Script::start_summarising(PUPPET + 1, 2 + seed as usize % 5),
    };
    mesh.enrol(0..REPLACEMENT, [OFFICER]);
    let (group, mut rng) = (mesh.create_group(MEMBERS), Rng::with_seed(seed));
    let lost = rng.choice(MEMBERS).unwrap();
    let honest = Vec::from_iter(MEMBERS.into_iter().filter(|&it| it != lost));
    let mut run =
        Run { mesh, group, rng, lost, honest: honest.clone(), is_split: false, story: vec![] };
    let mut admins = run.some_of(&honest);
    run.mesh.command(0, |node, now| node.set(now, group, Setting::Keep(KEEP_S)));
    pin(&mut run.mesh, 0, group, "ours");
    choose(&mut run.mesh, 0, group, &[&admins[..], &[lost]].concat());
    run.story.push(format!("the admins are {admins:?}, and {lost}, who is robbed"));
    run.mesh.run_for(secs(120));

    let has_chosen = run.rob();
    run.enrol_replacement();
    let mut may_wipe = true;
    for _ in 0..12 {
        let deed = run.step(&mut may_wipe);
        run.story.extend(deed);
        run.mesh.run_for(secs(run.rng.choice([0, 1, 5, 20]).unwrap()) + secs(1) / 100);
    }
    for kind in [2, 0, 1, 2, 0, 1, 2] {
        run.calm();
        let deed = run.mend(kind);
        run.story.extend(deed);
    }
    run.calm();

    let Run { mesh, honest, story, .. } = run;
    let members = mesh.roster(REPLACEMENT, group);
    let state = |at| {
        let view = mesh.group(at, group)?;
        let is_admin = |&it: &NodeIndex| view.authority.admins.contains(&mesh.person(it));
        let admins = Vec::from_iter((0..=PUPPET).filter(is_admin));
        Some((mesh.roster(at, group), admins, view.keep_s, brief(&mesh, at, group)))
    };
    admins.push(REPLACEMENT);
    admins.retain(|&it| members.contains(it));
    let all = Vec::from_iter(members.iter().map(state));
    let is_right = all.first().cloned().flatten().is_some_and(|(_, now, keep_s, brief)| {
        now.contains(&REPLACEMENT)
            && now.iter().all(|it| admins.contains(it))
            && (has_chosen || now == admins && keep_s == KEEP_S)
            && keep_s.is_none_or(|it| Some(it) == KEEP_S)
            && brief == ["ours"]
    });
    let agree = all.iter().all(|it| *it == all[0]) && members == NodeSet::from_iter(honest);
    (!(is_right && agree)).then(|| format!("seed {seed}: {all:?}\n  {}", story.join("\n  ")))
}

#[test]
fn all_end_with_the_same_admins_and_nobody_gains_an_office_unasked() {
    let seeds = env::var("OFFICE_SEEDS").map_or(0..60, |text| {
        let (from, to) = text.split_once("..").expect("a range, such as 1000..2000");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let failed: Vec<_> = seeds.into_par_iter().filter_map(judge).collect();
    assert!(failed.is_empty(), "{} failed:\n{}", failed.len(), failed.join("\n"));
}
