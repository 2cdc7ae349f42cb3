//! Whole Tidewater nodes: besides the push, they sign, seal, sync, ask for receipts and repair.

use anyhow::Result;
use tidewater_core::{
    GroupId,
    api::{Event, Happening},
};
use tidewater_drill::{
    NodeIndex,
    director::{Observation, Runner, Seen},
    link::Air,
    sim::Script,
    time::Micros,
};

use super::{Contender, Shown};
use crate::world::World;

pub struct Group {
    mesh: Script,
    id: GroupId,
    formed_at: Micros,
}

impl Group {
    pub fn form(world: &World) -> Group {
        let (mesh, id) = world.tidewater();
        Group { formed_at: mesh.now(), mesh, id }
    }
}

impl Contender for Group {
    fn broadcast(&mut self, sender: NodeIndex, text: &str) -> Result<()> {
        self.mesh.send(sender, self.id, text);
        Ok(())
    }

    fn run_until(&mut self, until: Micros) -> Result<Vec<Shown>> {
        self.mesh.run_until(self.formed_at + until);
        let observations = self.mesh.take_observations();
        let shown = |Observation { at, node, seen }| match seen {
            Seen::Event(Event { what: Happening::Shown(message), .. }, _) => {
                Some(Shown { at: at - self.formed_at, reader: node, text: message.content.text })
            }
            _ => None,
        };
        Ok(observations.into_iter().filter_map(shown).collect())
    }

    fn take_air(&mut self) -> Air {
        self.mesh.take_air()
    }
}
