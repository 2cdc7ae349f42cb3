//! Puts the link model between real processes, from outside them.
//!
//! A node advertises a public [`Address`], where the relay listens, and itself listens on a
//! private one. The relay takes each datagram through the links, and then sends it to the
//! receiver's private address from the sender's public one. No node can tell.

mod lane;
mod socket;
#[cfg(test)]
mod tests;

use std::{
    io,
    net::{SocketAddr, SocketAddrV4, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
};

use hdrhistogram::Histogram;
use lane::Lane;
use parking_lot::{Mutex, RwLock};
use socket::Everywhere;

use super::{Clock, Setup};
use crate::{
    NodeIndex,
    link::{self, Address, Air, Conditions, Datagram, Flight, LinkFault, Pipes, Radio, Stage},
    time::Micros,
};

const LARGEST_DATAGRAM: usize = 1 << 16;
/// Hundreds of nodes may want the processor at once, and the links must not wait behind them.
const NICENESS: i32 = -15;

/// The way to the relays of the other machines of a run.
pub struct Trunk {
    /// Bound to this machine's address.
    pub socket: UdpSocket,
    /// For each node, the address of its machine.
    pub machine_of: Vec<SocketAddr>,
}

/// The relay's threads, which end when it is dropped.
pub(super) struct Threads {
    relay: Arc<Relay>,
    threads: Vec<JoinHandle<()>>,
}

pub(super) struct Relay {
    clock: Clock,
    port: u16,
    links: RwLock<Conditions>,
    pipes: Mutex<Pipes>,
    /// None for a node on another machine.
    ends: Vec<Option<Mutex<End>>>,
    /// Each has a thread that catches datagrams, and a lane with a thread that delivers them.
    sockets: Vec<Everywhere>,
    lanes: Vec<Lane>,
    trunk: Option<Trunk>,
    /// For each lane, how long after their time its datagrams were delivered.
    lateness: Vec<Mutex<Histogram<u64>>>,
    send_failures: AtomicU64,
    closing: AtomicBool,
}

/// One of this machine's nodes.
struct End {
    radio: Radio,
    address: Address,
    /// The port of its private address, while it has a process.
    port: Option<u16>,
}

impl Relay {
    pub fn start(
        setup: &Setup,
        clock: Clock,
        trunk: Option<Trunk>,
    ) -> io::Result<(Arc<Relay>, Threads)> {
        let width = (thread::available_parallelism()?.get() / 4).clamp(1, 8);
        let sockets = Everywhere::bind(setup.relay_port, width)?;
        let end = |node| {
            let radio = Radio::new(setup.seed, node);
            Mutex::new(End { radio, address: Address::first(node), port: None })
        };
        let histogram = || Mutex::new(Histogram::new(2).expect("two digits are allowed"));
        let relay = Arc::new(Relay {
            clock,
            port: sockets[0].port()?,
            links: RwLock::new(Conditions::new(setup.link, &setup.between)),
            pipes: Mutex::new(Pipes::new(&setup.between, &setup.share)),
            ends: (0..setup.nodes)
                .map(|node| setup.share.contains(node).then(|| end(node)))
                .collect(),
            sockets,
            lanes: (0..width).map(|_| Lane::default()).collect(),
            trunk,
            lateness: (0..width).map(|_| histogram()).collect(),
            send_failures: AtomicU64::new(0),
            closing: AtomicBool::new(false),
        });
        let mut threads = Threads { relay: relay.clone(), threads: Vec::new() };
        for lane in 0..width {
            threads.spawn("catch", move |relay, buffer| relay.catch(lane, buffer))?;
            threads.spawn("deliver", move |relay, _| relay.advance(lane))?;
        }
        if let Some(trunk) = &relay.trunk {
            socket::prepare(&trunk.socket)?;
            threads.spawn("trunk", Relay::take_from_trunk)?;
        }
        Ok((relay, threads))
    }

    /// What a node must advertise.
    pub fn public_address(&self, node: NodeIndex) -> SocketAddr {
        self.own_end(node).lock().address.socket(self.port)
    }

    /// Says on which port of its private address a node listens, or that it has stopped.
    pub fn attach(&self, node: NodeIndex, port: Option<u16>) {
        self.own_end(node).lock().port = port;
    }

    /// Gives a node a new public address. Nothing arrives at the old one any more.
    pub fn move_node(&self, node: NodeIndex) {
        let mut end = self.own_end(node).lock();
        end.address = end.address.moved();
    }

    pub fn change_links(&self, fault: &LinkFault) {
        self.links.write().apply(fault);
        if let LinkFault::EndSetUp = fault {
            self.lateness.iter().for_each(|lane| lane.lock().reset());
        }
        if let LinkFault::Release(nodes) = fault {
            let mut flights = Vec::new();
            for end in nodes.iter().filter_map(|node| self.end(node)) {
                end.lock().radio.release(self.clock.now(), &self.links.read(), &mut flights);
                flights.drain(..).for_each(|flight| self.route(flight));
            }
        }
    }

    pub fn take_air(&self) -> Air {
        self.ends.iter().flatten().map(|end| end.lock().radio.take_air()).sum()
    }

    /// How much the relay itself added to the links' delay and loss, for the report.
    pub fn confess(&self) -> io::Result<String> {
        let mut late = self.lateness[0].lock().clone();
        self.lateness[1..].iter().for_each(|lane| late += &*lane.lock());
        let ms = |quantile| late.value_at_quantile(quantile) as f64 / 1e3;
        let trunk = self.trunk.as_ref().map(|trunk| trunk.socket.local_addr()).transpose()?;
        let (mut at_relay, mut at_nodes) = (self.send_failures.load(Relaxed), 0);
        for (address, drops) in socket::kernel_drops()? {
            let end = link::private_node(*address.ip()).and_then(|node| self.end(node));
            if end.is_some_and(|end| end.lock().port == Some(address.port())) {
                at_nodes += drops;
            } else if address.port() == self.port || trunk == Some(address.into()) {
                at_relay += drops;
            }
        }
        Ok(format!(
            "After set-up the relay delivered {} datagrams, late by {:.2} ms (p50), {:.2} ms (p99) \
             and {:.1} ms at most. In the whole run the kernel dropped {at_relay} at the relay, \
             and {at_nodes} at the nodes that still run.",
            late.len(),
            ms(0.5),
            ms(0.99),
            ms(1.0),
        ))
    }

    fn end(&self, node: NodeIndex) -> Option<&Mutex<End>> {
        self.ends.get(node as usize)?.as_ref()
    }

    fn own_end(&self, node: NodeIndex) -> &Mutex<End> {
        self.end(node).expect("only this machine's nodes have keepers")
    }

    /// Takes one datagram from a node, and puts it on the links.
    fn catch(&self, lane: usize, buffer: &mut [u8]) -> Option<()> {
        let caught = self.sockets[lane].receive(buffer)?;
        let sent_at = self.clock.now().saturating_sub(caught.waited.as_micros() as Micros);
        let (to, bytes) = (Address::from_ip(caught.to)?, buffer[..caught.len].to_vec());
        let mut flights = Vec::new();
        let mut end = self.end(link::private_node(*caught.from.ip())?)?.lock();
        // A node may speak, and be answered, before it has told its keeper where it listens.
        end.port = Some(caught.from.port());
        let datagram = Datagram { from: end.address, to, bytes };
        end.radio.send(sent_at, &self.links.read(), datagram, &mut flights);
        drop(end);
        flights.into_iter().for_each(|flight| self.route(flight));
        Some(())
    }

    fn take_from_trunk(&self, buffer: &mut [u8]) -> Option<()> {
        let len = self.trunk.as_ref()?.socket.recv(buffer).ok()?;
        let flight: Flight = postcard::from_bytes(&buffer[..len]).ok()?;
        self.end(flight.datagram.to.node).map(|_| self.route(flight))
    }

    /// Puts a flight where it waits for its next stage. Each queue is fed by one lane alone, so
    /// that its flights reach it in order of time.
    fn route(&self, flight: Flight) {
        let to = flight.datagram.to.node;
        if self.end(to).is_some() {
            let queue = match flight.stage {
                Stage::Pipe { pipe, .. } => pipe.entry,
                Stage::Downlink | Stage::Arrived => to as usize,
            };
            self.lanes[queue % self.lanes.len()].push(flight);
        } else if let Some(trunk) = &self.trunk
            && let Some(machine) = trunk.machine_of.get(to as usize)
        {
            let bytes = postcard::to_stdvec(&flight).expect("a flight is plain data");
            self.count_failure(trunk.socket.send_to(&bytes, machine));
        }
    }

    /// Takes one flight whose time has come through its stage.
    fn advance(&self, lane: usize) -> Option<()> {
        let flight = self.lanes[lane].next(&self.clock)?;
        let end = self.end(flight.datagram.to.node)?;
        let onward = match flight.stage {
            Stage::Pipe { .. } => self.pipes.lock().cross(flight),
            Stage::Downlink => end.lock().radio.receive(&self.links.read(), flight),
            Stage::Arrived => {
                let Datagram { from, to, bytes } = flight.datagram;
                let port = Some(end.lock()).filter(|end| end.address == to)?.port?;
                let private = SocketAddrV4::new(link::private_ip(to.node), port);
                self.count_failure(self.sockets[lane].send(from.ip(), private, &bytes));
                *self.lateness[lane].lock() += self.clock.now().saturating_sub(flight.at);
                None
            }
        };
        onward.map(|flight| self.route(flight))
    }

    fn count_failure<T>(&self, sent: io::Result<T>) {
        self.send_failures.fetch_add(sent.is_err().into(), Relaxed);
    }
}

impl Threads {
    fn spawn(
        &mut self,
        name: &str,
        step: impl Fn(&Relay, &mut [u8]) -> Option<()> + Send + 'static,
    ) -> io::Result<()> {
        let relay = self.relay.clone();
        let thread = thread::Builder::new().name(format!("relay-{name}")).spawn(move || {
            // Only root may. For others the report's lateness shows what it costs.
            rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS).ok();
            let mut buffer = vec![0; LARGEST_DATAGRAM];
            while !relay.closing.load(Relaxed) {
                step(&relay, &mut buffer);
            }
        })?;
        self.threads.push(thread);
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.relay.closing.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
