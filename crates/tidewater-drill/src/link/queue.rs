//! Caps on bandwidth.

use super::{Datagram, Flight, Stage, conditions::PipeId};
use crate::{
    scenario::{Between, NodeSet},
    time::{MILLISECOND, Micros},
};

/// What would wait longer than this is dropped.
const LONGEST_WAIT: Micros = 500 * MILLISECOND;

/// A line of datagrams that leave at a fixed rate.
#[derive(Default)]
pub(super) struct Queue {
    /// In nanoseconds, because a small datagram on a fast link takes less than a microsecond.
    busy_until_ns: u64,
}

impl Queue {
    /// When the datagram's last bit leaves, or none if the queue is full.
    pub fn admit(&mut self, now: Micros, datagram: &Datagram, kbit_s: f64) -> Option<Micros> {
        let starts_ns = self.busy_until_ns.max(now * 1000);
        if starts_ns > (now + LONGEST_WAIT) * 1000 {
            return None;
        }
        self.busy_until_ns = starts_ns + (datagram.air_bytes() as f64 * 8e6 / kbit_s) as u64;
        Some(self.busy_until_ns / 1000)
    }
}

/// The shared pipes of a scenario's `[[between]]` entries.
pub(crate) struct Pipes {
    /// For each entry, the pipe from `a` and the one from `b`.
    pipes: Vec<[Pipe; 2]>,
}

struct Pipe {
    queue: Queue,
    kbit_s: f64,
}

impl Pipes {
    /// A machine that runs only some of the nodes that receive from a pipe gets that part of it.
    pub fn new(between: &[Between], share: &NodeSet) -> Pipes {
        let pipe = |entry: &Between, receivers: &NodeSet| {
            let here = receivers.iter().filter(|node| share.contains(*node)).count();
            let part = here as f64 / receivers.len().max(1) as f64;
            let kbit_s = entry.shared_kbit_s.map_or(f64::INFINITY, |whole| whole * part);
            Pipe { queue: Queue::default(), kbit_s }
        };
        let pipes = between.iter().map(|entry| [pipe(entry, &entry.b), pipe(entry, &entry.a)]);
        Pipes { pipes: pipes.collect() }
    }

    /// Takes a flight through its pipe. Flights must come in order of time.
    pub fn cross(&mut self, flight: Flight) -> Option<Flight> {
        let Stage::Pipe { pipe: PipeId { entry, from_b }, lost } = flight.stage else {
            return Some(flight);
        };
        let pipe = &mut self.pipes.get_mut(entry)?[usize::from(from_b)];
        let at = pipe.queue.admit(flight.at, &flight.datagram, pipe.kbit_s)?;
        (!lost).then_some(Flight { at, stage: Stage::Downlink, ..flight })
    }
}
