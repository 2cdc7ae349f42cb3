//! A removed member and two friends go on using the app, and their backups, at random. The others
//! answer their nodes' questions at random too, but never name those three, who must read nothing.
//!
//! `OUTCAST_SEEDS=100..600` runs more seeds, and a failure tells its story.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    GroupId, MessageId,
    api::{Content, Happening},
};
use tidewater_drill::{
    NodeIndex,
    director::Runner as _,
    link::{Layout, LinkFault},
    scenario::{LinkKeys, NodeFault, NodeSet},
    sim::{Hardware, Mesh, Script},
};

/// The later ones each showed a leak once.
const SEEDS: &str = "0..40,975,2181,3004,3187,3600,3831,4096,5726,5869,71101";
const NODES: NodeIndex = 8;
const REMOVED: NodeIndex = 3;
const OUTCASTS: Range<NodeIndex> = 3..6;

struct Walk {
    mesh: Script,
    group: GroupId,
    rng: Rng,
    /// The others whose present disks have held the removal.
    aware: BTreeSet<NodeIndex>,
    /// What they have written since.
    secrets: Vec<MessageId>,
    story: Vec<String>,
}

impl Walk {
    fn start(seed: u32) -> Walk {
        let mut rng = Rng::with_seed(seed.into());
        let link = LinkKeys { delay_ms: Some(20.0), jitter_ms: Some(10.0), ..LinkKeys::default() };
        let (summary_period, for_cause) = (rng.bool().then_some(2), rng.bool());
        let hardware = Hardware { summary_period, ..Hardware::FAST };
        let mut mesh = Mesh::new(Layout::flat(seed.into(), NODES, link), hardware);
        mesh.change_links(&LinkFault::EndSetUp);
        let mut mesh = Script::on(mesh);
        let group = mesh.create_group(0..4);
        OUTCASTS.for_each(|node| mesh.inflict(node, NodeFault::Backup));
        mesh.partition([0..3, OUTCASTS]);
        let remove = if for_cause { Script::remove_for_cause } else { Script::remove };
        remove(&mut mesh, rng.u32(0..3), group, REMOVED);
        mesh.converge(group, 0..3);
        let story = vec![format!("for cause: {for_cause}; summaries after: {summary_period:?}")];
        Walk { mesh, group, rng, aware: (0..3).collect(), secrets: Vec::new(), story }
    }

    fn step(&mut self) {
        let node = if self.rng.bool() { self.rng.u32(OUTCASTS) } else { self.rng.u32(..NODES) };
        let deed = match self.rng.u8(..24) {
            0 | 1 => {
                let (near, far): (Vec<_>, Vec<_>) = (0..NODES).partition(|_| self.rng.bool());
                self.mesh.partition([&near, &far].map(|it| NodeSet::from_iter(it.clone())));
                Some(format!("split {near:?} from {far:?}"))
            }
            2 => {
                let faults =
                    [NodeFault::Kill, NodeFault::Wipe, NodeFault::Backup, NodeFault::Restore];
                let fault = faults[self.rng.usize(..if OUTCASTS.contains(&node) { 4 } else { 2 })];
                self.mesh.inflict(node, fault);
                if self.mesh.node(node).is_none() {
                    self.mesh.inflict(node, NodeFault::Start);
                }
                self.aware.retain(|&it| it != node || fault == NodeFault::Kill);
                Some(format!("n{node}: {fault:?}"))
            }
            _ => self.act(node).map(|deed| format!("n{node}: {deed}")),
        };
        self.tell(deed);
        self.mesh.run_for(Duration::from_millis(self.rng.u64(..30).pow(2)));
        let writer = self.rng.u32(..NODES);
        self.write(writer);
    }

    fn act(&mut self, by: NodeIndex) -> Option<String> {
        let Walk { mesh, rng, group, .. } = self;
        let (group, view, is_outcast) = (*group, mesh.group(by, *group)?, OUTCASTS.contains(&by));
        let named = |among: &[_]| -> Vec<NodeIndex> {
            let welcome = (0..NODES).filter(|it| is_outcast || !OUTCASTS.contains(it));
            welcome.filter(|&it| among.contains(&mesh.person(it))).collect()
        };
        let waiting = named(&[view.waiting_list, view.waiting_singly].concat());
        let questioned = named(&view.questions).first().copied();
        let whom = rng.u32(..NODES);
        let (person, card) = (mesh.person(whom), mesh.card(whom));
        // A removal by anyone else would make a ledger look as if it had the first.
        let is_aware = self.aware.contains(&by);
        let may_remove = is_aware || whom != REMOVED;
        let (done, deed) = match (rng.u8(..10), view.other_side, questioned) {
            (0..=3, Some(side), _) => {
                (mesh.call(by, |it, now| it.unite(now, group, side.id)), "unites".into())
            }
            (4, Some(side), _) if is_aware => (
                mesh.call(by, |it, now| it.shut_out(now, group, side.id).map(drop)),
                "shuts out".into(),
            ),
            (0..=5, ..) if !waiting.is_empty() => {
                let people = Vec::from_iter(waiting.iter().map(|&it| mesh.person(it)));
                (
                    mesh.call(by, |it, now| it.let_in(now, group, &people).map(drop)),
                    format!("taps {waiting:?}"),
                )
            }
            (0..=5, _, Some(whom)) => {
                let person = mesh.person(whom);
                (
                    mesh.call(by, |it, now| it.withdraw(now, group, person)),
                    format!("lets {whom} stay"),
                )
            }
            _ if is_outcast && !view.unheard.is_empty() => {
                let mut unheard = view.unheard.into_iter();
                let done =
                    mesh.call(by, |it, now| unheard.try_for_each(|p| it.pass_over(now, group, p)));
                (done, "passes over".into())
            }
            (0..=4, ..) if is_outcast || !OUTCASTS.contains(&whom) => (
                mesh.call(by, |it, now| it.add(now, group, &[card]).map(drop)),
                format!("adds {whom}"),
            ),
            (5 | 6, ..) if may_remove => (
                mesh.call(by, |it, now| it.remove(now, group, person).map(drop)),
                format!("removes {whom}"),
            ),
            (7 | 8, ..) if may_remove => {
                let done =
                    mesh.call(by, |it, now| it.remove_for_cause(now, group, person).map(drop));
                (done, format!("removes {whom} for cause"))
            }
            _ => (
                mesh.call(by, |it, now| it.rename(now, group, &format!("{whom}")).map(drop)),
                "renames".into(),
            ),
        };
        done?.ok().map(|()| deed)
    }

    fn write(&mut self, by: NodeIndex) {
        let (group, removed) = (self.group, self.mesh.person(REMOVED));
        let Some(view) = self.mesh.group(by, group).filter(|_| !OUTCASTS.contains(&by)) else {
            return;
        };
        if view.former.iter().any(|it| it.id == removed && it.is_removed) && self.aware.insert(by) {
            self.tell(Some(format!("n{by} holds the removal")));
        }
        if self.aware.contains(&by) {
            let content = Content { text: "secret".into(), ..Content::default() };
            let sent = self.mesh.call(by, |it, now| it.send(now, group, content, None));
            self.secrets.extend(sent.and_then(Result::ok));
        }
    }

    fn tell(&mut self, deed: Option<String>) {
        self.story.extend(deed.map(|it| format!("{:.2} {it}", self.mesh.now() as f64 / 1e6)));
    }

    fn leak(&self) -> Option<String> {
        OUTCASTS.into_iter().find_map(|reader| {
            let events = self.mesh.events(reader, self.group);
            let read = events
                .iter()
                .filter_map(Happening::message)
                .find(|it| self.secrets.contains(&it.id))?;
            let sender = (0..NODES).find(|&it| self.mesh.person(it) == read.sender)?;
            Some(format!("n{reader} reads n{sender}, after:\n{}", self.story.join("\n")))
        })
    }
}

/// How many secrets were kept, or else the story of the first leak.
fn walk(seed: u32) -> Result<usize, String> {
    let mut walk = Walk::start(seed);
    for step in 0..150 {
        if step == 120 {
            walk.mesh.heal();
            walk.tell(Some("heal".into()));
        }
        walk.step();
        walk.leak().map_or(Ok(()), |leak| Err(format!("seed {seed}: {leak}")))?;
    }
    Ok(walk.secrets.len())
}

#[test]
fn a_removed_member_and_its_guests_read_nothing_of_those_who_have_held_the_removal() {
    let seeds: NodeSet = std::env::var("OUTCAST_SEEDS").unwrap_or(SEEDS.into()).parse().unwrap();
    let walks: Vec<_> = Vec::from_iter(seeds.iter()).into_par_iter().map(walk).collect();
    let leaks = Vec::from_iter(walks.iter().cloned().filter_map(Result::err));
    assert!(leaks.is_empty(), "{} seeds leak:\n{}", leaks.len(), leaks.join("\n\n"));
    assert!(walks.iter().flatten().sum::<usize>() > 10 * walks.len(), "too little was written");
}

/// Node 2 is removed, invites node 3 with a summary, and gives it no past. So node 0 can only repeat the removal,
/// after a later summary that has node 3 in it.
#[test]
fn a_newcomer_to_whom_a_removal_is_repeated_is_asked_about_the_guests_that_it_had_not_seen() {
    let mut mesh = Script::start_summarising(5, 2);
    let group = mesh.create_group(0..3);
    let summarise = |mesh: &mut Script, by| {
        for step in 0..700 {
            mesh.command(by, |it, now| it.rename(now, group, &step.to_string()));
            mesh.run_for(Duration::from_millis(100));
        }
    };
    mesh.partition([0..2, 2..5]);
    mesh.remove_for_cause(0, group, 2);
    summarise(&mut mesh, 2);
    mesh.add(2, group, 3);
    mesh.wait_for(Duration::from_secs(10), |mesh| mesh.group(3, group).is_some());
    mesh.inflict(2, NodeFault::Destroy);
    summarise(&mut mesh, 3);
    mesh.add(3, group, 4);
    mesh.run_for(Duration::from_secs(30));
    mesh.heal();
    let is_out = |mesh: &Script| {
        mesh.group(4, group).unwrap().members.iter().all(|it| it.id != mesh.person(2))
    };
    mesh.wait_for(Duration::from_secs(120), is_out);
    mesh.send(4, group, "secret");
    mesh.run_for(Duration::from_secs(30));
    assert_eq!(mesh.inbox(3, group), [""; 0], "the puppet reads");
    assert_eq!(mesh.group(4, group).unwrap().questions, [mesh.person(3)]);
}
