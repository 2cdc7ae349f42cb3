//! Puts the link model between real processes, from outside them.
//!
//! A node advertises a public [`Address`], where the relay listens, and itself listens on a
//! private one. The relay takes each datagram through the links, and then sends it to the
//! receiver's private address from the sender's public one. No node can tell.

mod confession;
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
    time::Duration,
};

pub use confession::Confession;
use hdrhistogram::Histogram;
use lane::Lane;
use nix::sys::socket::MsgFlags;
use parking_lot::{Mutex, RwLock};
use socket::{Caught, Everywhere};
use thread_priority::{RealtimeThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
use tidewater_verdict::history::{Offered, Vain};

use super::{Clock, Setup};
use crate::{
    NodeIndex,
    link::{
        self, Address, Addresses, Air, ChannelId, Channels, Conditions, Datagram, Flight,
        LinkFault, Place, Radio, Stage, VainTries,
    },
    scenario::Tree,
    time::Micros,
};

const LARGEST_DATAGRAM: usize = 1 << 16;
/// For how long datagrams are left to gather in a socket, where the links' delay has room for that.
const LONGEST_NAP: Micros = 2_000;
/// For where the system grants no real-time priority.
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
    addresses: Arc<Addresses>,
    channels: Mutex<Channels>,
    /// For each cell, a node whose machine has its channels.
    wardens: Vec<NodeIndex>,
    /// None for a node on another machine.
    ends: Vec<Option<Mutex<End>>>,
    /// Each has a thread that catches datagrams, and a lane with a thread that delivers them.
    sockets: Vec<Everywhere>,
    lanes: Vec<Lane>,
    /// All flights that come to a channel next. One thread takes them through in order of time.
    crossing: Lane,
    trunk: Option<Trunk>,
    /// For each lane, how long after their time its datagrams were delivered.
    lateness: Vec<Mutex<Histogram<u64>>>,
    /// For want of room in a lane or a socket, since set-up.
    dropped: AtomicU64,
    /// What the kernel dropped at the relay during set-up.
    dropped_in_set_up: AtomicU64,
    closing: AtomicBool,
}

/// One of this machine's nodes.
struct End {
    radio: Radio,
    address: Address,
    /// The port of its private address, while it has a process.
    port: Option<u16>,
    is_destroyed: bool,
}

impl Relay {
    pub fn start(
        setup: &Setup,
        clock: Clock,
        trunk: Option<Trunk>,
    ) -> io::Result<(Arc<Relay>, Threads)> {
        let width = (thread::available_parallelism()?.get() / 4).clamp(1, 4);
        let sockets = Everywhere::bind(setup.relay_port, width)?;
        let end = |node| {
            let radio = Radio::new(setup.layout.seed, node);
            Mutex::new(End {
                radio,
                address: Address::first(node),
                port: None,
                is_destroyed: false,
            })
        };
        let histogram = || Mutex::new(Histogram::new(2).expect("two digits are allowed"));
        let relay = Arc::new(Relay {
            clock,
            port: sockets[0].port()?,
            links: RwLock::new(Conditions::new(setup.layout.clone())),
            addresses: setup.layout.addresses.clone(),
            channels: Mutex::new(Channels::new(&setup.layout, &setup.share)),
            wardens: wardens(&setup.layout.tree),
            ends: (0..setup.layout.nodes)
                .map(|node| setup.share.contains(node).then(|| end(node)))
                .collect(),
            sockets,
            lanes: (0..width).map(|_| Lane::default()).collect(),
            crossing: Lane::default(),
            trunk,
            lateness: (0..width).map(|_| histogram()).collect(),
            dropped: AtomicU64::new(0),
            dropped_in_set_up: AtomicU64::new(0),
            closing: AtomicBool::new(false),
        });
        let mut threads = Threads { relay: relay.clone(), threads: Vec::new() };
        for lane in 0..width {
            threads.spawn("catch", move |relay, buffer| relay.catch(lane, buffer))?;
            threads.spawn("deliver", move |relay, _| relay.deliver(lane))?;
        }
        threads.spawn("cross", |relay, _| relay.cross())?;
        if let Some(trunk) = &relay.trunk {
            socket::prepare(&trunk.socket)?;
            threads.spawn("trunk", Relay::take_from_trunk)?;
        }
        Ok((relay, threads))
    }

    /// What a node must advertise.
    pub fn public_address(&self, node: NodeIndex) -> SocketAddr {
        self.addresses.socket(self.own_end(node).lock().address, self.port)
    }

    /// What a node's device would read of its place.
    pub fn place(&self, node: NodeIndex) -> Place {
        let address = self.own_end(node).lock().address;
        self.links.read().place(address)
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

    /// Nothing arrives at a node's address any more.
    pub fn destroy_node(&self, node: NodeIndex) {
        self.own_end(node).lock().is_destroyed = true;
    }

    pub fn change_links(&self, fault: &LinkFault) {
        self.links.write().apply(fault);
        if let LinkFault::EndSetUp = fault {
            self.lateness.iter().for_each(|lane| lane.lock().reset());
            self.dropped.store(0, Relaxed);
            self.dropped_in_set_up
                .store(self.kernel_drops().map_or(0, |(at_relay, _)| at_relay), Relaxed);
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

    pub fn take_vain(&self, now: Micros) -> Vec<Vain> {
        let mut all = VainTries::default();
        self.ends.iter().flatten().for_each(|end| all.gather(&mut end.lock().radio.vain, now));
        all.count(&self.addresses)
    }

    pub fn offered(&self) -> Vec<Offered> {
        self.channels.lock().offered()
    }

    pub fn confess(&self) -> io::Result<Confession> {
        let mut lateness = self.lateness[0].lock().clone();
        self.lateness[1..].iter().for_each(|lane| lateness += &*lane.lock());
        let (at_relay, dropped_at_nodes) = self.kernel_drops()?;
        let at_relay = at_relay.saturating_sub(self.dropped_in_set_up.load(Relaxed));
        Ok(Confession {
            lateness,
            dropped: at_relay + self.dropped.load(Relaxed),
            dropped_at_nodes,
        })
    }

    /// How many datagrams found a socket full: one of the relay's, and one of a running node's.
    fn kernel_drops(&self) -> io::Result<(u64, u64)> {
        let trunk = self.trunk.as_ref().map(|trunk| trunk.socket.local_addr()).transpose()?;
        let (mut at_relay, mut at_nodes) = (0, 0);
        for (address, drops) in socket::kernel_drops()? {
            let end = link::private_node(*address.ip()).and_then(|node| self.end(node));
            if end.is_some_and(|end| end.lock().port == Some(address.port())) {
                at_nodes += drops;
            } else if address.port() == self.port || trunk == Some(address.into()) {
                at_relay += drops;
            }
        }
        Ok((at_relay, at_nodes))
    }

    fn end(&self, node: NodeIndex) -> Option<&Mutex<End>> {
        self.ends.get(node as usize)?.as_ref()
    }

    fn own_end(&self, node: NodeIndex) -> &Mutex<End> {
        self.end(node).expect("only this machine's nodes have keepers")
    }

    /// Puts on the links what nodes have sent. Then it lets more gather, since a wake for each datagram
    /// costs more than all else. They are timed by the kernel's stamps, so none arrives the later for it.
    fn catch(&self, lane: usize, buffer: &mut [u8]) -> Option<()> {
        let mut next = self.sockets[lane].receive(buffer, MsgFlags::empty());
        while let Some(caught) = next.filter(|_| !self.closing.load(Relaxed)) {
            self.launch(&caught, buffer);
            next = self.sockets[lane].receive(buffer, MsgFlags::MSG_DONTWAIT);
        }
        let nap = LONGEST_NAP.min(self.links.read().least_delay() / 8);
        thread::sleep(Duration::from_micros(nap));
        Some(())
    }

    fn launch(&self, caught: &Caught, buffer: &[u8]) -> Option<()> {
        let sent_at = self.clock.now().saturating_sub(caught.waited.as_micros() as Micros);
        let (to, bytes) = (self.addresses.find(caught.to)?, buffer[..caught.len].to_vec());
        let mut flights = Vec::new();
        let mut end = self.end(link::private_node(*caught.from.ip())?)?.lock();
        // A node may speak, and be answered, before it has told its keeper where it listens.
        end.port = Some(caught.from.port());
        let datagram = Datagram::new(end.address, to, bytes);
        end.radio.send(sent_at, &self.links.read(), datagram, &mut flights);
        drop(end);
        flights.into_iter().for_each(|flight| self.route(flight));
        Some(())
    }

    fn take_from_trunk(&self, buffer: &mut [u8]) -> Option<()> {
        let len = self.trunk.as_ref()?.socket.recv(buffer).ok()?;
        let flight: Flight = postcard::from_bytes(&buffer[..len]).ok()?;
        self.end(self.warden(&flight)?).map(|_| self.route(flight))
    }

    /// The node whose machine takes a flight through its next stage.
    fn warden(&self, flight: &Flight) -> Option<NodeIndex> {
        match &flight.stage {
            Stage::Channels { ahead, .. }
                if let ChannelId::Air(cell) | ChannelId::Uplink(cell) = *ahead.front()? =>
            {
                self.wardens.get(cell).copied()
            }
            _ => Some(flight.datagram.to.node),
        }
    }

    /// Puts a flight where it waits for its next stage. Each queue is fed by one lane alone, so
    /// that its flights reach it in order of time.
    fn route(&self, flight: Flight) {
        let Some(warden) = self.warden(&flight) else { return };
        if self.end(warden).is_some() {
            let lane = match flight.stage {
                Stage::Channels { .. } => &self.crossing,
                Stage::Downlink | Stage::Arrived => &self.lanes[warden as usize % self.lanes.len()],
            };
            self.count_drop_unless(lane.push(flight));
        } else if let Some(trunk) = &self.trunk
            && let Some(machine) = trunk.machine_of.get(warden as usize)
        {
            let bytes = postcard::to_stdvec(&flight).expect("a flight is plain data");
            self.count_drop_unless(trunk.socket.send_to(&bytes, machine).is_ok());
        }
    }

    /// Takes one flight whose time has come through its next channel.
    fn cross(&self) -> Option<()> {
        let flight = self.crossing.next(&self.clock)?;
        let onward = self.channels.lock().cross(flight);
        onward.map(|flight| self.route(flight))
    }

    /// Takes one flight whose time has come through its receiver's cap, or to its socket.
    fn deliver(&self, lane: usize) -> Option<()> {
        let mut flight = self.lanes[lane].next(&self.clock)?;
        let (end, due) = (self.end(flight.datagram.to.node)?, flight.at);
        if let Stage::Downlink = flight.stage {
            flight = end.lock().radio.receive(&self.links.read(), flight)?;
            if flight.at > due {
                self.route(flight);
                return None;
            }
        }
        let mut end = end.lock();
        if end.address != flight.datagram.to || end.is_destroyed {
            end.radio.vain.note(due, &self.addresses, &flight.datagram);
            return None;
        }
        let (port, Datagram { from, to, bytes, .. }) = (end.port?, flight.datagram);
        drop(end);
        let private = SocketAddrV4::new(link::private_ip(to.node), port);
        let ttl = self.links.read().ttl(from.node, to.node);
        let sent = self.sockets[lane].send(self.addresses.ip(from), private, ttl, &bytes);
        self.count_drop_unless(sent.is_ok());
        *self.lateness[lane].lock() += self.clock.now().saturating_sub(due);
        Some(())
    }

    fn count_drop_unless(&self, went_on: bool) {
        if !went_on {
            self.dropped.fetch_add(1, Relaxed);
        }
    }
}

/// For each cell, the first node that is under it at first, or else node 0.
fn wardens(tree: &Tree) -> Vec<NodeIndex> {
    let mut wardens = vec![0; tree.cells.len()];
    for (node, home) in tree.homes.iter().enumerate().rev() {
        tree.ancestry(*home).for_each(|cell| wardens[cell] = node as NodeIndex);
    }
    wardens
}

/// Hundreds of nodes may want the processor at once, and the links must not wait behind them.
/// Only root may ask for that. For others the report's lateness shows what it costs.
fn go_first() {
    let policy = ThreadSchedulePolicy::Realtime(RealtimeThreadSchedulePolicy::RoundRobin);
    let thread = thread_priority::thread_native_id();
    if thread_priority::set_thread_priority_and_policy(thread, ThreadPriority::Min, policy).is_err()
    {
        rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS).ok();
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
            go_first();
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
