//! Measures how soon a revocation reaches every node of a scenario's mesh, and ends the key's seats.
//!
//!     cargo run --release -p tidewater-drill --example revocation -- scenarios/full.toml
//!
//! It takes the scenario's links, groups and rate of messages, and none of its events or updates.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::Parser;
use fastrand::Rng;
use tidewater_core::{GroupId, api::Content};
use tidewater_drill::{
    NodeIndex,
    director::Runner,
    link::{Layout, LinkFault},
    plan::Plan,
    scenario::Scenario,
    sim::{Hardware, Mesh, Script},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STEP: Duration = Duration::from_millis(50);
/// How long each revocation is followed at most.
const PATIENCE: Duration = Duration::from_secs(40);
/// The seats that are filled at once in set-up. All of them would only measure the machine's memory.
const SEATS_AT_ONCE: usize = 4000;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    /// Form only every Nth group. With 0, no node is in any
    #[arg(long, value_name = "N", default_value_t = 1)]
    every: usize,
    /// How many devices are lost, one after another
    #[arg(long, default_value_t = 5)]
    losses: u32,
    /// For comparison, have a member of each of its groups remove it in the ordinary way instead
    #[arg(long)]
    plain: bool,
}

struct Trial {
    mesh: Script,
    rng: Rng,
    groups: Vec<(GroupId, Vec<NodeIndex>)>,
    /// The messages that are sent in each step.
    rate: f64,
}

fn main() -> Result<()> {
    let Args { scenario, every, losses, plain } = Args::parse();
    tidewater_drill::sim::trace_if_asked();
    let scenario = Scenario::read(&scenario)?;
    let mut mesh = Script::on(Mesh::new(Layout::of(&scenario), Hardware::of(&scenario)));
    mesh.enrol(0..scenario.nodes, 0..losses);
    let mut trial =
        Trial { mesh, rng: Rng::with_seed(scenario.seed), groups: Vec::new(), rate: 0.0 };
    if every > 0 {
        let planned = Plan::draw(&scenario).groups.into_iter().step_by(every);
        trial.form(planned.map(|group| group.members).collect());
    }
    let seated = trial.groups.iter().flat_map(|(_, members)| members);
    let seated = seated.collect::<std::collections::BTreeSet<_>>().len();
    println!("{} nodes, {seated} of them in {} groups", scenario.nodes, trial.groups.len());
    trial.rate =
        seated as f64 * scenario.load.messages_per_node_per_min / 60.0 * STEP.as_secs_f64();
    trial.mesh.change_links(&LinkFault::EndSetUp);
    for officer in 0..losses {
        (0..100).for_each(|_| trial.step());
        trial.lose_a_device(officer, losses, plain);
    }
    Ok(())
}

impl Trial {
    fn form(&mut self, mut planned: Vec<Vec<NodeIndex>>) {
        while !planned.is_empty() {
            let (first, mut seats) = (self.groups.len(), 0);
            while let Some(members) = planned.pop_if(|_| seats < SEATS_AT_ONCE) {
                let cards: Vec<_> = members[1..].iter().map(|&it| self.mesh.card(it)).collect();
                let id = self.mesh.command(members[0], |node, now| {
                    let id = node.create_group(now, "team")?;
                    node.add(now, id, &cards).map(|_| id)
                });
                seats += members.len();
                self.groups.push((id, members));
            }
            self.mesh.run_for(Duration::from_secs(4));
            eprintln!("groups {first} to {} are invited", self.groups.len());
        }
        self.mesh.run_for(Duration::from_secs(10));
    }

    fn step(&mut self) {
        for _ in 0..(self.rate + self.rng.f64()) as usize {
            let (group, members) = &self.groups[self.rng.usize(..self.groups.len())];
            let content = Content { text: "x".repeat(120), ..Content::default() };
            let sender = members[self.rng.usize(..members.len())];
            self.mesh.call(sender, |node, now| node.send(now, *group, content, None));
        }
        self.mesh.run_for(STEP);
    }

    /// The device is one of the largest group's, and is revoked by an officer anywhere.
    fn lose_a_device(&mut self, officer: NodeIndex, officers: NodeIndex, plain: bool) {
        let largest = self.groups.iter().map(|(_, members)| members).max_by_key(|it| it.len());
        let lost = largest.and_then(|it| it.iter().copied().rfind(|&node| node >= officers));
        let lost = lost.unwrap_or(self.mesh.nodes() - 1 - officer);
        let (person, mut seats) = (self.mesh.person(lost), Vec::new());
        for (group, members) in self.groups.iter_mut().filter(|(_, it)| it.contains(&lost)) {
            members.retain(|&member| member != lost);
            seats.extend(members.iter().map(|&member| (*group, member)));
            plain.then(|| self.mesh.remove(members[0], *group, lost));
        }
        (!plain).then(|| self.mesh.revoke(officer, lost, 0));

        let mut unaware: Vec<_> =
            (0..self.mesh.nodes()).filter(|&it| !plain && it != lost).collect();
        let (mut heard_after, mut rekeyed_after) = (Vec::new(), Vec::new());
        let mut waited = Duration::ZERO;
        while waited < PATIENCE && !(unaware.is_empty() && seats.is_empty()) {
            self.step();
            waited += STEP;
            let has_heard = |node: &mut NodeIndex| {
                let organisation = self.mesh.node(*node).and_then(|(node, _)| node.organisation());
                organisation.is_some_and(|it| it.lost.iter().any(|lost| lost.person == person))
            };
            heard_after.extend(unaware.extract_if(.., has_heard).map(|_| waited));
            let is_rekeyed = |&mut (group, member): &mut (GroupId, NodeIndex)| {
                self.mesh.epoch(member, group).is_some_and(|epoch| !epoch.roster.contains(&person))
            };
            rekeyed_after.extend(seats.extract_if(.., is_rekeyed).map(|_| waited));
        }
        println!("heard: {}", spread(&heard_after, unaware.len()));
        println!("  in an epoch without it: {}", spread(&rekeyed_after, seats.len()));
    }
}

/// `waits` are in order.
fn spread(waits: &[Duration], missing: usize) -> String {
    let Some(last) = waits.last() else { return format!("none, of {missing}") };
    let (median, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    format!("{}, median {median:?}, p99 {p99:?}, last {last:?}; {missing} never", waits.len())
}
