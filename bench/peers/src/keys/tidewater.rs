//! Whole Tidewater nodes, with every datagram counted.

use std::time::Duration;

use anyhow::Result;
use tidewater_core::{GroupId, api::UpdateState};
use tidewater_drill::{NodeIndex, scenario::NodeFault, sim::Script};

use super::{Cast, CatchUp, Storm, timed};
use crate::world::World;

/// They return one at a time, so that each pays for a commit of its own.
const ABSENTEES: usize = 3;
const PATIENCE: Duration = Duration::from_secs(60);
/// Bytes count for this long after the goal is reached, since acks and retries trail it.
const AFTERMATH: Duration = Duration::from_secs(1);
/// Long enough for one episode's traffic to end before the next.
const PAUSE: Duration = Duration::from_secs(10);
const HEADER_BYTES: usize = 28;

/// Each absentee's catch-up, and the storm in a young and in a used group.
pub fn run(world: &World, cast: &Cast) -> Result<(Vec<CatchUp>, [Storm; 2])> {
    let young = Group::form(world).storm(cast)?;
    let mut group = Group::form(world);
    let absentees = cast.bystanders[..ABSENTEES].iter().map(|&member| member as NodeIndex);
    absentees.clone().for_each(|member| group.mesh.inflict(member, NodeFault::Kill));
    cast.committers().for_each(|committer| group.commit(committer as NodeIndex));
    let catch_ups = absentees.map(|member| group.catch_up(member)).collect();
    Ok((catch_ups, [young, group.storm(cast)?]))
}

struct Group {
    mesh: Script,
    id: GroupId,
    members: NodeIndex,
    /// Of the latest commit.
    height: u64,
}

/// Bytes on the air, lost or not, for each member.
struct Traffic {
    sent: Vec<usize>,
    received: Vec<usize>,
}

impl Group {
    fn form(world: &World) -> Group {
        let (mesh, id) = world.tidewater();
        let height = mesh.epoch(0, id).map_or(0, |epoch| epoch.id.height);
        Group { mesh, id, members: world.members, height }
    }

    /// One more commit, on top of the last.
    fn commit(&mut self, by: NodeIndex) {
        let id = self.id;
        let reached = |height| {
            move |mesh: &Script| mesh.epoch(by, id).is_some_and(|epoch| epoch.id.height >= height)
        };
        self.mesh.wait_for(PATIENCE, reached(self.height));
        self.mesh.refresh(by, id);
        self.height += 1;
        self.mesh.wait_for(PATIENCE, reached(self.height));
        self.mesh.run_for(Duration::from_millis(500));
    }

    /// From the member's start until it is in the founder's epoch.
    fn catch_up(&mut self, member: NodeIndex) -> CatchUp {
        self.pause();
        self.mesh.inflict(member, NodeFault::Start);
        let time = self.mesh.wait_for(PATIENCE, |mesh| {
            mesh.epoch(member, self.id).is_some_and(|own| mesh.epoch(0, self.id) == Some(own))
        });
        let Traffic { sent, received } = self.traffic();
        let (own_sent, own_received) = (sent[member as usize], received[member as usize]);
        CatchUp {
            method: format!("Tidewater's rejoin, member {member}"),
            bytes: own_sent + own_received,
            time,
            cpu: None,
            others_bytes: (received.iter().sum::<usize>() - own_received) / (received.len() - 1),
        }
    }

    /// From the refreshes until all are applied, and all members are in one epoch.
    fn storm(&mut self, cast: &Cast) -> Result<Storm> {
        self.pause();
        let (id, mut cpu, mut time) = (self.id, Duration::ZERO, Duration::ZERO);
        let step = Duration::from_millis(20);
        // One thread, whose time is then all that the nodes and the simulator use.
        let thread = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
        let mut charge = |mesh: &mut Script, work: &(dyn Fn(&mut Script) + Sync)| {
            let work = || {
                timed(|| {
                    work(mesh);
                    Ok(())
                })
            };
            thread.install(work).map(|((), spent)| cpu += spent)
        };
        for &updater in &cast.updaters {
            charge(&mut self.mesh, &|mesh| _ = mesh.refresh(updater as NodeIndex, id))?;
        }
        while !self.has_settled(cast) {
            anyhow::ensure!(time < PATIENCE, "the storm did not settle");
            charge(&mut self.mesh, &|mesh| mesh.run_for(step))?;
            time += step;
        }
        let Traffic { sent, received } = self.traffic();
        Ok(Storm {
            method: "Tidewater",
            member_bytes: received.iter().sum::<usize>() / received.len(),
            busiest_bytes: sent.into_iter().max(),
            time,
            member_cpu: cpu / self.members,
        })
    }

    fn has_settled(&self, cast: &Cast) -> bool {
        let is_applied = |&updater: &usize| {
            let node = self.mesh.node(updater as NodeIndex);
            let reports = node.and_then(|(node, _)| node.updates(self.id).ok()).unwrap_or_default();
            !reports.is_empty() && reports.iter().all(|report| report.state == UpdateState::Applied)
        };
        cast.updaters.iter().all(is_applied) && self.mesh.agree(self.id, 0..self.members)
    }

    fn pause(&mut self) {
        self.mesh.run_for(PAUSE);
        self.mesh.tap();
    }

    /// All since the pause.
    fn traffic(&mut self) -> Traffic {
        self.mesh.run_for(AFTERMATH);
        let addresses: Vec<_> = (0..self.members).map(|node| self.mesh.address(node)).collect();
        let (mut sent, mut received) = (vec![0; addresses.len()], vec![0; addresses.len()]);
        for datagram in self.mesh.take_tapped() {
            let bytes = datagram.bytes.len() + HEADER_BYTES;
            sent[datagram.from as usize] += bytes;
            if let Ok(to) = addresses.binary_search(&datagram.to) {
                received[to] += bytes;
            }
        }
        Traffic { sent, received }
    }
}
