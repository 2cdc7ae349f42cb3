//! What is the same for every contender: the group's size, the links and the seed.

use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_core::GroupId;
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, Scenario},
    sim::Script,
};

/// The conditions of a run.
#[derive(Clone, Copy)]
pub struct World {
    pub seed: u64,
    pub members: NodeIndex,
    pub link: LinkKeys,
    kbit_s: f64,
}

impl World {
    /// On the reference link.
    pub fn new(seed: u64, members: NodeIndex) -> Result<World> {
        let Scenario { link, .. } = include_str!("../../../scenarios/main.toml").parse()?;
        let kbit_s = link.node_kbit_s.context("the reference link has a cap")?;
        Ok(World { seed, members, link, kbit_s })
    }

    /// The same, with another share of datagrams lost.
    pub fn with_loss(self, loss: f64) -> World {
        World { link: LinkKeys { loss: Some(loss), ..self.link }, ..self }
    }

    /// The least time that these bytes can take through one node's link in `hops` steps: no loss,
    /// no headers and no jitter.
    pub fn floor(&self, bytes: usize, hops: u32) -> Duration {
        let delay_ms = self.link.delay_ms.unwrap_or(0.0) * f64::from(hops);
        Duration::from_secs_f64((bytes as f64 * 8.0 / self.kbit_s + delay_ms) / 1e3)
    }

    /// Whole Tidewater nodes, in one group that was formed on clean links and has gone quiet.
    pub fn tidewater(&self) -> (Script, GroupId) {
        let LinkKeys { delay_ms, jitter_ms, .. } = self.link;
        let clean = LinkKeys { delay_ms, jitter_ms, ..LinkKeys::default() };
        let mut mesh = Script::start_with(self.seed, self.members, clean);
        let group = mesh.create_group(0..self.members);
        mesh.run_for(Duration::from_secs(5));
        mesh.set_link(self.link);
        (mesh, group)
    }
}
