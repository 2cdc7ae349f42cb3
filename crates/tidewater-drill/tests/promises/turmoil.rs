//! Both sides of a split add and remove people at random, some for cause. After the heal their users say
//! yes to whatever they are asked, and each node is held to what it has told its client.
//!
//! `TURMOIL_SEEDS=100..600` runs more seeds, and a failure tells its story.

use std::collections::BTreeMap;

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_core::{
    GroupId, PersonId, UpdateId,
    api::{self, Happening, Refusal, SeatState, Standing, UpdateState},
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
    /// Each with its starter and its guest.
    joins: Vec<(NodeIndex, PersonId, UpdateId)>,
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
        Walk { mesh, group, rng, removals: Vec::new(), joins: Vec::new(), story }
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
            let ids = self.mesh.call(by, |it, now| it.add(now, group, &[card]))?.ok()?;
            self.joins.push((by, person, ids[0]));
            self.removals.retain(|it| it.whom != whom);
            "adds"
        };
        self.story.push(format!("n{by} {deed} {whom}"));
        self.mesh.run_for(ms(self.rng.u64(..2000)));
        Some(())
    }

    fn let_in(&mut self) -> Option<()> {
        let (group, by) = (self.group, self.rng.u32(..NODES));
        let guest = self.rng.choice(self.mesh.group(by, group)?.waiting_list)?;
        let ids = self.mesh.call(by, |it, now| it.let_in(now, group, &[guest]))?.ok()?;
        let whom = (0..NODES).find(|&it| self.mesh.person(it) == guest)?;
        self.joins.push((by, guest, ids[0]));
        self.removals.retain(|it| it.whom != whom);
        self.story.push(format!("n{by} lets in {whom}"));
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
        let api::Group { members: seats, former, .. } = mesh.group(member, *group).unwrap();
        self.joins.iter().try_for_each(|&join| self.check_join(join, &former))?;
        for &Removal { by, whom, generation, id } in &self.removals {
            let stands =
                seats.iter().any(|it| it.id == mesh.person(whom) && it.generation <= generation);
            if stands && mesh.update(by, *group, id) == UpdateState::Applied {
                return Err(format!("n{by} calls its removal of {whom} applied, among {members}"));
            }
        }
        Ok(())
    }

    fn check_join(
        &self,
        (by, guest, id): (NodeIndex, PersonId, UpdateId),
        former: &[api::Member],
    ) -> Result<(), String> {
        let (mesh, group) = (&self.mesh, self.group);
        let was_told = |node, person, is_meant: fn(SeatState) -> bool| {
            let tells =
                |it| matches!(it, Happening::Seat(it) if it.person == person && is_meant(it.state));
            mesh.events(node, group).into_iter().any(tells)
        };
        let word = mesh.update(by, group, id);
        let whom = (0..NODES).find(|&it| mesh.person(it) == guest);
        let is_true = match word {
            UpdateState::Applied => {
                former.iter().all(|it| it.id != guest)
                    || (0..NODES).any(|node| was_told(node, guest, |it| it == SeatState::Removed))
            }
            UpdateState::Pending => mesh.group(by, group).unwrap().waiting_singly.contains(&guest),
            UpdateState::Refused(Refusal::StarterLostSeat) => {
                was_told(by, mesh.person(by), |it| it != SeatState::Standing)
            }
            UpdateState::Refused(Refusal::RemovedForCause) => {
                let removal = format!(" distrusts {}", whom.unwrap());
                self.story.iter().any(|it| it.ends_with(&removal))
                    && mesh.group(by, group).unwrap().members.iter().all(|it| it.id != guest)
            }
            UpdateState::Refused(Refusal::Superseded) => {
                let removals =
                    ["removes", "distrusts"].map(|it| format!("n{by} {it} {}", whom.unwrap()));
                self.story.iter().any(|told| removals.iter().any(|it| told.ends_with(it)))
            }
            UpdateState::Refused(why) => why == Refusal::AlreadyDone,
        };
        is_true.then_some(()).ok_or(format!("n{by} calls its join of {whom:?} {word:?}"))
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

    fn long_split(&mut self) -> Result<(), String> {
        (0..self.rng.u32(20..150)).for_each(|_| _ = self.step());
        self.heal(20)
    }

    /// In each, people let in those whom the last has left waiting.
    fn short_splits(&mut self) -> Result<(), String> {
        for _ in 0..5 {
            for _ in 0..self.rng.u32(4..16) {
                _ = (self.step(), self.let_in());
            }
            self.heal(8)?;
            let (left, right): (Vec<_>, Vec<_>) = (0..NODES).partition(|_| self.rng.bool());
            self.story.push(format!("{left:?} are cut off"));
            self.mesh.partition([left, right].map(NodeSet::from_iter));
        }
        Ok(())
    }

    fn heal(&mut self, rounds: u32) -> Result<(), String> {
        self.mesh.heal();
        for _ in 0..rounds {
            self.mesh.run_for(secs(5));
            (0..NODES).try_for_each(|node| self.answer(node).map(drop))?;
        }
        self.check_words()?;
        (0..NODES).try_for_each(|node| self.check_node(node))
    }
}

fn walk_all(seeds: &str, run: fn(&mut Walk) -> Result<(), String>) {
    let seeds: NodeSet = std::env::var("TURMOIL_SEEDS").unwrap_or(seeds.into()).parse().unwrap();
    let walk = |seed| {
        let mut walk = Walk::start(seed);
        run(&mut walk)
            .err()
            .map(|it| format!("seed {seed}: {it}, after:\n  {}", walk.story.join("; ")))
    };
    let wrong: Vec<_> = Vec::from_iter(seeds.iter()).into_par_iter().filter_map(walk).collect();
    assert!(wrong.is_empty(), "{} seeds go wrong:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn what_a_node_tells_its_client_is_true_after_a_split_with_removals_for_cause() {
    walk_all(SEEDS, Walk::long_split);
}

#[test]
fn what_a_node_tells_its_client_is_true_after_several_splits_in_which_guests_are_let_in() {
    walk_all("0..40", Walk::short_splits);
}
