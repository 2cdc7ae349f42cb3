//! One simulated device: a disk, a radio, and perhaps a running node.
//!
//! Within a window of time a host depends on nothing but its own state and the links' conditions,
//! and all that it produces waits in its [`Output`]. That is what lets hosts run in parallel.

use std::{mem, net::SocketAddr};

use tidewater_core::{Config, Identity, Node, Now, Transmit};

use super::{
    SimDisk, errands,
    process::{self, Process},
};
use crate::{
    NodeIndex, chance,
    director::{Errand, Observation, Seen},
    link::{Address, Conditions, Datagram, Flight, Radio, Stage},
    scenario::NodeFault,
    time::Micros,
    timetable::Timetable,
};

/// Every simulated node has this port.
pub(super) const PORT: u16 = 7400;
/// About what a socket's buffer holds for a process that is paused.
const BACKLOG_DATAGRAMS: usize = 256;
/// A node that takes this many turns on consecutive ticks would keep a real core busy for nothing.
const MOST_BUSY_TURNS: u32 = 10_000;

/// A datagram as it left a node, before the links had their way with it.
#[derive(Clone, Debug)]
pub struct Tapped {
    /// When it was sent.
    pub at: Micros,
    /// By whom.
    pub from: NodeIndex,
    /// To where, which need not be a node.
    pub to: SocketAddr,
    /// The payload.
    pub bytes: Vec<u8>,
}

pub(super) enum Input {
    Flight(Flight),
    Received(SocketAddr, Vec<u8>),
    Errand(Errand),
}

/// What a host has produced since the mesh last collected it.
#[derive(Default)]
pub(super) struct Output {
    pub flights: Vec<Flight>,
    pub observations: Vec<Observation>,
    /// None unless the tap is on.
    pub tapped: Option<Vec<Tapped>>,
}

pub(super) struct Host {
    pub identity: Identity,
    pub address: Address,
    pub disk: SimDisk,
    pub radio: Radio,
    pub inputs: Timetable<Input>,
    pub output: Output,
    /// Strikes instead of the end of a sync, once this many more have ended.
    pub trap: Option<(u32, NodeFault)>,
    pub syncs: u64,
    seed: u64,
    starts: u64,
    process: Option<Box<Process>>,
    /// How far the client has read the event log.
    cursor: u64,
    /// While the process is paused, what waits for it.
    backlog: Option<Vec<Input>>,
    backup: SimDisk,
    clock_offset_s: f64,
    last_turn_at: Micros,
    busy_turns: u32,
}

impl Host {
    pub fn new(seed: u64, node: NodeIndex) -> Host {
        Host {
            identity: Identity::from_secret(&chance::secret(seed, "identity", node.into())),
            address: Address::first(node),
            disk: SimDisk::default(),
            radio: Radio::new(seed, node),
            inputs: Timetable::default(),
            output: Output::default(),
            trap: None,
            syncs: 0,
            seed,
            starts: 0,
            process: None,
            cursor: 0,
            backlog: None,
            backup: SimDisk::default(),
            clock_offset_s: 0.0,
            last_turn_at: 0,
            busy_turns: 0,
        }
    }

    /// The node and its clocks, unless it is stopped.
    pub fn node(&self, at: Micros) -> Option<(&Node, Now)> {
        self.process
            .as_ref()
            .map(|process| (&process.node, process.clocks(at, self.clock_offset_s)))
    }

    /// When this host next has something to do.
    pub fn wakes_at(&self) -> Option<Micros> {
        let awake = self.process.as_deref().filter(|_| self.backlog.is_none());
        [self.inputs.next_at(), awake.and_then(Process::wakes_at)].into_iter().flatten().min()
    }

    /// Does everything up to and including `until`.
    pub fn run_until(&mut self, until: Micros, links: &Conditions) {
        while let Some(at) = self.wakes_at().filter(|at| *at <= until) {
            match self.inputs.pop_due(at) {
                Some((_, input)) => self.take(at, links, input),
                None => self.wake(at, links),
            }
        }
    }

    /// Gives the node an input, unless it is stopped, and then does a driver's duties.
    pub fn call<T>(
        &mut self,
        at: Micros,
        links: &Conditions,
        call: impl FnOnce(&mut Node, Now) -> T,
    ) -> Option<T> {
        self.turn(at, links, |process, now| call(&mut process.node, now))
    }

    pub fn take(&mut self, at: Micros, links: &Conditions, input: Input) {
        match (input, &mut self.backlog) {
            (Input::Flight(flight), _) => self.land(at, links, flight),
            (Input::Received(..), Some(backlog)) if backlog.len() >= BACKLOG_DATAGRAMS => {}
            (input, Some(backlog)) => backlog.push(input),
            (Input::Received(from, bytes), None) => {
                self.call(at, links, |node, now| node.receive(now, from, &bytes));
            }
            (Input::Errand(errand), None) => {
                let earlier = self.output.observations.len();
                let seen = self.turn(at, links, |process, now| {
                    let done = errands::run(&mut process.node, now, errand);
                    process.answer_after_sync(done.after_sync);
                    done.at_once
                });
                // A call is written down before anything that came of it.
                let node = self.address.node;
                let seen = seen.into_iter().flatten().map(|seen| Observation { at, node, seen });
                self.output.observations.splice(earlier..earlier, seen);
            }
        }
    }

    pub fn suffer(&mut self, at: Micros, links: &Conditions, fault: NodeFault) {
        if fault.stops() {
            self.stop(at, fault);
        }
        self.report(at, Seen::Suffered(fault));
        match fault {
            NodeFault::Kill | NodeFault::PowerLoss => {}
            NodeFault::Pause => self.backlog = Some(self.backlog.take().unwrap_or_default()),
            NodeFault::Resume => {
                let backlog = self.backlog.take().unwrap_or_default();
                self.wake(at, links);
                backlog.into_iter().for_each(|input| self.take(at, links, input));
            }
            NodeFault::Start => self.start(at, links),
            NodeFault::Backup => self.backup = self.disk.durable_copy(),
            NodeFault::Restore => self.disk = self.backup.durable_copy(),
            NodeFault::Wipe | NodeFault::Destroy => self.disk = SimDisk::default(),
            NodeFault::Move => self.address = self.address.moved(),
            NodeFault::Clock(offset_s) => self.clock_offset_s = offset_s,
        }
    }

    pub fn start(&mut self, at: Micros, links: &Conditions) {
        assert!(self.process.is_none(), "node {} is running already", self.address.node);
        self.starts += 1;
        let index = self.starts << 32 | u64::from(self.address.node);
        let opened = self.span(at).in_scope(|| {
            Node::open(
                self.identity.clone(),
                Box::new(self.disk.clone()),
                Config::new(self.address.socket(PORT)),
                chance::secret(self.seed, "start", index),
                process::clocks(at, at, self.clock_offset_s),
            )
        });
        match opened {
            Ok(node) => {
                self.read_old_events(at, &node);
                self.process = Some(Box::new(Process::new(node, self.disk.clone(), at)));
                self.wake(at, links);
            }
            Err(error) => self.report(at, Seen::Failed(format!("can't start: {error}"))),
        }
    }

    /// The client resumes from its cursor, which after a kill in mid-sync is behind the disk.
    fn read_old_events(&mut self, at: Micros, node: &Node) {
        let events = node.events_after(self.cursor, usize::MAX);
        // A cursor that the disk doesn't know is the node's fault, and for the checker to find.
        match events.or_else(|_| node.events_after(0, usize::MAX)) {
            Ok(events) => {
                events.into_iter().for_each(|event| self.report(at, Seen::Event(event, None)))
            }
            Err(error) => self.report(at, Seen::Failed(format!("can't read its events: {error}"))),
        }
    }

    fn stop(&mut self, at: Micros, fault: NodeFault) {
        if let Some(process) = self.process.take() {
            self.report(at, Seen::Stats(process.node.stats()));
        }
        self.backlog = None;
        match fault {
            NodeFault::PowerLoss => self.disk.lose_power(),
            _ => self.disk.lose_process(),
        }
        if matches!(fault, NodeFault::Wipe | NodeFault::Restore) {
            self.cursor = 0;
        }
    }

    fn land(&mut self, at: Micros, links: &Conditions, flight: Flight) {
        let flight = match flight.stage {
            Stage::Arrived => Some(flight),
            _ => self.radio.receive(links, flight),
        };
        match flight {
            Some(flight) if flight.at > at => self.inputs.push(flight.at, Input::Flight(flight)),
            Some(Flight { datagram: Datagram { from, to, bytes }, .. }) if to == self.address => {
                self.take(at, links, Input::Received(from.socket(PORT), bytes));
            }
            _ => {}
        }
    }

    fn wake(&mut self, at: Micros, links: &Conditions) {
        self.turn(at, links, |_, _| ());
    }

    fn turn<T>(
        &mut self,
        at: Micros,
        links: &Conditions,
        input: impl FnOnce(&mut Process, Now) -> T,
    ) -> Option<T> {
        let _span = self.span(at).entered();
        if self.process.as_ref()?.sync_ends_by(at) {
            if let Some(fault) = self.spring_trap() {
                self.suffer(at, links, fault);
            }
            self.syncs += 1;
        }
        self.watch_for_spinning(at);
        let mut process = self.process.take()?;
        let now = process.clocks(at, self.clock_offset_s);
        let index = at << 16 ^ u64::from(self.address.node);
        process.node.add_entropy(&chance::secret(self.seed, "entropy", index));
        if process.sync_ends_by(at) {
            process.end_sync(now).into_iter().for_each(|answer| self.report(at, answer));
            self.read_new_events(at, &mut process.node);
        }
        let result = input(&mut process, now);
        while let Some(transmit) = process.node.poll_transmit(now) {
            self.transmit(at, links, transmit);
        }
        self.read_new_events(at, &mut process.node);
        process.rest(at);
        self.process = Some(process);
        Some(result)
    }

    fn spring_trap(&mut self) -> Option<NodeFault> {
        let (syncs_left, fault) = self.trap.take()?;
        self.trap = syncs_left.checked_sub(1).map(|syncs_left| (syncs_left, fault));
        self.trap.is_none().then_some(fault)
    }

    fn watch_for_spinning(&mut self, at: Micros) {
        match at - mem::replace(&mut self.last_turn_at, at) {
            0 => {}
            1 => self.busy_turns += 1,
            _ => self.busy_turns = 0,
        }
        let node = self.address.node;
        assert!(
            self.busy_turns < MOST_BUSY_TURNS,
            "node {node} spins: its deadline stays in the past"
        );
    }

    fn read_new_events(&mut self, at: Micros, node: &mut Node) {
        while let Some(event) = node.poll_event() {
            self.report(at, Seen::Event(event, None));
        }
    }

    fn transmit(&mut self, at: Micros, links: &Conditions, Transmit { to, bytes }: Transmit) {
        if let Some(tapped) = &mut self.output.tapped {
            tapped.push(Tapped { at, from: self.address.node, to, bytes: bytes.clone() });
        }
        if let SocketAddr::V4(to) = to
            && let Some(to) = Address::from_ip(*to.ip()).filter(|_| to.port() == PORT)
        {
            let datagram = Datagram { from: self.address, to, bytes };
            self.radio.send(at, links, datagram, &mut self.output.flights);
        }
    }

    fn report(&mut self, at: Micros, seen: Seen) {
        if let Seen::Event(event, _) = &seen {
            self.cursor = event.cursor;
        }
        self.output.observations.push(Observation { at, node: self.address.node, seen });
    }

    /// At the highest level, so that it shows whichever level is asked for.
    fn span(&self, at: Micros) -> tracing::Span {
        let t = format_args!("{}.{:06}", at / 1_000_000, at % 1_000_000);
        tracing::error_span!("node", n = self.address.node, t)
    }
}
