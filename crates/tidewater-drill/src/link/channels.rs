//! What many nodes share: pipes, and the air and uplinks of cells.

use serde::{Deserialize, Serialize};
use tidewater_verdict::history::Offered;

use super::{Flight, Layout, Stage, Tables, queue::Queue};
use crate::scenario::{Between, CellIndex, ChannelKeys, NodeSet};

/// One of the channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ChannelId {
    /// One direction of the pipe of the `[[between]]` at this position. Traffic that could be
    /// called either counts as from `a`, so two sets that are the same share one pipe.
    Pipe {
        entry: usize,
        from_b: bool,
    },
    Air(CellIndex),
    Uplink(CellIndex),
}

/// Every channel of a mesh.
pub(crate) struct Channels {
    /// For each entry, the pipe from `a` and the one from `b`.
    pipes: Vec<[Option<Channel>; 2]>,
    airs: Vec<Option<Channel>>,
    uplinks: Vec<Option<Channel>>,
    pub tables: Option<Tables>,
}

struct Channel {
    keys: ChannelKeys,
    queue: Queue,
}

impl Channels {
    /// A machine that runs only some of the nodes that receive from a pipe gets that part of it.
    pub fn new(layout: &Layout, share: &NodeSet) -> Channels {
        let open = |keys: Option<_>| keys.map(|keys| Channel { keys, queue: Queue::default() });
        let pipe = |entry: &Between, receivers: &NodeSet| {
            let here = receivers.iter().filter(|node| share.contains(*node)).count();
            let part = here as f64 / receivers.len().max(1) as f64;
            open(entry.shared_kbit_s.map(|whole| ChannelKeys::cap(whole * part, entry.queue_ms)))
        };
        let pipes = |entry: &Between| [pipe(entry, &entry.b), pipe(entry, &entry.a)];
        Channels {
            pipes: layout.between.iter().map(pipes).collect(),
            airs: layout.tree.cells.iter().map(|cell| open(cell.air)).collect(),
            uplinks: layout.tree.cells.iter().map(|cell| open(cell.uplink)).collect(),
            tables: None,
        }
    }

    /// Takes a flight through the next channel on its way. Flights must come in order of time.
    pub fn cross(&mut self, mut flight: Flight) -> Option<Flight> {
        let Stage::Channels { ahead, lost } = &mut flight.stage else { return Some(flight) };
        let id = ahead.pop_front()?;
        let Channel { keys, queue } = self.get(id)?;
        let before = queue.offered();
        let leaves = queue.admit(flight.at, &flight.datagram, keys, format_args!("{id:?}"));
        let offered = queue.offered() - before;
        if let Some(tables) = &mut self.tables {
            tables.on_crossing((flight.at, id), &mut flight.datagram, offered, leaves);
        }
        flight.at = leaves?;
        if ahead.is_empty() {
            flight.stage = (!*lost).then_some(Stage::Downlink)?;
        }
        Some(flight)
    }

    /// What each cell's channels have been asked for so far.
    pub fn offered(&self) -> Vec<Offered> {
        let time = |channel: &Option<Channel>| channel.as_ref().map_or(0, |it| it.queue.offered());
        let cells = self.airs.iter().zip(&self.uplinks);
        cells.map(|(air, uplink)| Offered { air_us: time(air), uplink_us: time(uplink) }).collect()
    }

    fn get(&mut self, id: ChannelId) -> Option<&mut Channel> {
        match id {
            ChannelId::Pipe { entry, from_b } => {
                &mut self.pipes.get_mut(entry)?[usize::from(from_b)]
            }
            ChannelId::Air(cell) => self.airs.get_mut(cell)?,
            ChannelId::Uplink(cell) => self.uplinks.get_mut(cell)?,
        }
        .as_mut()
    }
}
