//! Both sides of a split add and remove people at random, some for cause. After the heal their users say
//! yes to whatever they are asked, and each node is held to what it has told its client.
//!
//! `TURMOIL_SEEDS=100..600` runs more seeds, and a failure tells its story.

use std::collections::BTreeMap;

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    GroupId, UpdateId,
    api::{Happening, SeatState, Standing, UpdateState},
};
use tidewater_drill::{
    NodeIndex,
    director::Runner as _,
    link::{Layout, LinkFault},
    scenario::NodeSet,
    sim::{Hardware, Mesh, Script},
};

use crate::{ms, quick_link, secs, settled_on};

const NODES: NodeIndex = 10;
/// The later ones each showed a wrong answer once.
const SEEDS: &str = "0..40,70,74,132,142,149,150,166,182,190,201,220,237,275,291,395";

/// One that no invitation has followed.
struct Removal {
    by: NodeIndex,
    whom: NodeIndex,
    generation: u32,
    id: UpdateId,
}

struct Walk {
    mesh: Script,
    group: GroupId,
    rng: Rng,
    removals: Vec<Removal>,
    story: Vec<String>,
}

impl Walk {
    fn start(seed: u32) -> Walk {
        let mut rng = Rng::with_seed(seed.into());
        let hardware = Hardware { summary_period: rng.bool().then_some(3), ..Hardware::FAST };
        let story = vec![format!("summaries after: {:?}", hardware.summary_period)];
        let mut mesh = Mesh::new(Layout::flat(seed.into(), NODES, quick_link()), hardware);
        mesh.change_links(&LinkFault::EndSetUp);
        let (mut mesh, group) = settled_on(Script::on(mesh), 5);
        mesh.partition([0, 1].map(|side| NodeSet::from_iter((side..NODES).step_by(2))));
        Walk { mesh, group, rng, removals: Vec::new(), story }
    }

    fn step(&mut self) -> Option<()> {
        let (group, by, whom) = (self.group, self.rng.u32(..NODES), self.rng.u32(..NODES));
        let (person, card) = (self.mesh.person(whom), self.mesh.card(whom));
        let members = self.mesh.group(by, group).filter(|_| by != whom)?.members;
        let deed = if let Some(member) = members.iter().find(|it| it.id == person) {
            let is_for_cause = self.rng.u8(..10) < 3;
            let id = self.mesh.call(by, |it, now| match is_for_cause {
                true => it.remove_for_cause(now, group, person),
                false => it.remove(now, group, person),
            });
            self.removals.push(Removal { by, whom, generation: member.generation, id: id?.ok()? });
            if is_for_cause { "distrusts" } else { "removes" }
        } else {
            self.mesh.call(by, |it, now| it.add(now, group, &[card]))?.ok()?;
            self.removals.retain(|it| it.whom != whom);
            "adds"
        };
        self.story.push(format!("n{by} {deed} {whom}"));
        self.mesh.run_for(ms(self.rng.u64(..2000)));
        Some(())
    }

    /// Says whether this node's user was asked anything.
    fn answer(&mut self, node: NodeIndex) -> Result<bool, String> {
        let (group, mesh) = (self.group, &mut self.mesh);
        let Some(view) = mesh.group(node, group) else { return Ok(false) };
        if let Some(side) = view.other_side {
            self.story.push(format!("n{node} unites"));
            let done = mesh.call(node, |it, now| it.unite(now, group, side.id)).unwrap();
            done.map_err(|error| format!("the yes of n{node} is refused: {error:?}"))?;
        } else if !view.doubted.is_empty() {
            self.story.push(format!("n{node} taps"));
            mesh.command(node, |it, now| it.let_in(now, group, &view.doubted));
        } else {
            return Ok(false);
        }
        mesh.run_for(ms(self.rng.u64(..500)));
        Ok(true)
    }

    fn check_words(&self) -> Result<(), String> {
        let Walk { mesh, group, .. } = self;
        let is_in =
            |&it: &NodeIndex| mesh.standing(it, *group).is_some_and(|it| it != Standing::Out);
        let members = NodeSet::from_iter((0..NODES).filter(is_in));
        let Some(member) = members.iter().next().filter(|_| mesh.agree(*group, members.clone()))
        else {
            return Ok(());
        };
        let seats = mesh.group(member, *group).unwrap().members;
        for &Removal { by, whom, generation, id } in &self.removals {
            let stands =
                seats.iter().any(|it| it.id == mesh.person(whom) && it.generation <= generation);
            if stands && mesh.update(by, *group, id) == UpdateState::Applied {
                return Err(format!("n{by} calls its removal of {whom} applied, among {members}"));
            }
        }
        Ok(())
    }

    fn check_node(&self, node: NodeIndex) -> Result<(), String> {
        let Some(view) = self.mesh.group(node, self.group) else { return Ok(()) };
        let seat =
            |it| if let Happening::Seat(it) = it { Some((it.person, it.state)) } else { None };
        let told =
            BTreeMap::from_iter(self.mesh.events(node, self.group).into_iter().filter_map(seat));
        for (person, state) in told {
            if (state == SeatState::Standing) != view.members.iter().any(|it| it.id == person) {
                return Err(format!("n{node} was last told {state:?} of someone"));
            }
        }
        match self.mesh.node(node).unwrap().0.stats().old_states_max {
            ..=8 => Ok(()),
            most => Err(format!("n{node} has held {most} old keys")),
        }
    }

    fn run(&mut self) -> Result<(), String> {
        (0..self.rng.u32(20..150)).for_each(|_| _ = self.step());
        self.mesh.heal();
        for _ in 0..20 {
            self.mesh.run_for(secs(5));
            (0..NODES).try_for_each(|node| self.answer(node).map(drop))?;
        }
        self.check_words()?;
        (0..NODES).try_for_each(|node| self.check_node(node))
    }
}

#[test]
fn what_a_node_tells_its_client_is_true_after_a_split_with_removals_for_cause() {
    let seeds: NodeSet = std::env::var("TURMOIL_SEEDS").unwrap_or(SEEDS.into()).parse().unwrap();
    let walk = |seed| {
        let mut walk = Walk::start(seed);
        walk.run().err().map(|it| format!("seed {seed}: {it}, after:\n  {}", walk.story.join("; ")))
    };
    let wrong: Vec<_> = Vec::from_iter(seeds.iter()).into_par_iter().filter_map(walk).collect();
    assert!(wrong.is_empty(), "{} seeds go wrong:\n{}", wrong.len(), wrong.join("\n"));
}
