//! All of this machine's node processes, behind the relay.

use std::{
    collections::BTreeMap,
    net::UdpSocket,
    sync::{Arc, mpsc},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::{process::setpriority_process, thread::gettid};
use tidewater::api::gate::Lease;
use tidewater_verdict::history::{Offered, Vain};
use tokio::{
    runtime::{self, Runtime},
    sync::mpsc::{UnboundedSender, unbounded_channel},
    task::JoinSet,
};

use super::{
    Client, Clock, Confession, Heard, Setup,
    keeper::{Keeper, Order, Shared},
    launch::Launcher,
    machines::Machines,
    relay::{self, Relay},
    reporter::Reporter,
};
use crate::{
    NodeIndex,
    director::{Errand, News, Runner},
    link::{self, Air, LinkFault},
    scenario::NodeFault,
    time::Micros,
};

/// Enough for the events of a thousand nodes, and few enough to leave them the machine.
const MOST_CLIENT_THREADS: usize = 8;
/// Each stands for over a hundred clients. With one process's share of busy cores, it would read their
/// events seconds late. This gives it nine shares, if the drill runs as root.
const CLIENT_NICENESS: i32 = -10;

/// Unmodified `tidewater` processes. Faults and errands go through its [`Runner`] methods.
///
/// It has threads of its own. Dropping it kills the processes and waits for them, so do that
/// outside any async task. Their folders stay.
pub struct Fleet {
    shared: Arc<Shared>,
    orders: BTreeMap<NodeIndex, UnboundedSender<Order>>,
    keepers: JoinSet<()>,
    runtime: Runtime,
    machines: Option<Arc<Machines>>,
    _relay_threads: relay::Threads,
}

impl Fleet {
    /// Starts the nodes. Each reports [`Seen::Up`](crate::director::Seen::Up) to `heard` once it answers, and then its events.
    pub fn start(setup: Setup, heard: &mpsc::Sender<Heard>) -> Result<Fleet> {
        Fleet::start_among(None, setup, heard)
    }

    pub(super) fn start_among(
        machines: Option<Arc<Machines>>,
        setup: Setup,
        heard: &mpsc::Sender<Heard>,
    ) -> Result<Fleet> {
        let launcher = Launcher::find()?;
        let clock = machines.as_ref().map_or_else(Clock::start, |machines| machines.clock());
        let trunk = machines.as_ref().map(|machines| machines.trunk()).transpose()?;
        let (relay, _relay_threads) =
            Relay::start(&setup, clock.clone(), trunk).context("can't open the relay's sockets")?;
        let threads = std::thread::available_parallelism()?.get().min(MOST_CLIENT_THREADS);
        let mut fleet = Fleet {
            shared: Arc::new(Shared { setup, clock, relay, launcher, clients: Mutex::default() }),
            orders: BTreeMap::new(),
            keepers: JoinSet::new(),
            runtime: runtime::Builder::new_multi_thread()
                .worker_threads(threads)
                .on_thread_start(|| _ = setpriority_process(Some(gettid()), CLIENT_NICENESS))
                .enable_all()
                .build()?,
            machines,
            _relay_threads,
        };
        for node in
            fleet.shared.setup.share.iter().filter(|&it| !fleet.shared.setup.vacant.contains(it))
        {
            let reporter = Reporter { node, clock: fleet.clock().clone(), heard: heard.clone() };
            let keeper = Keeper::new(node, fleet.shared.clone(), reporter)
                .with_context(|| format!("can't make a folder for node {node}"))?;
            let (orders, queue) = unbounded_channel();
            fleet.orders.insert(node, orders);
            fleet.keepers.spawn_on(keeper.run(queue), fleet.runtime.handle());
        }
        Ok(fleet)
    }

    /// The clock of the observations.
    pub fn clock(&self) -> &Clock {
        &self.shared.clock
    }

    /// A client of a node's latest process, once one has served.
    pub fn client(&self, node: NodeIndex) -> Option<Client> {
        self.shared.client(node)
    }

    /// The socket of a vacant place behind the relay, and what a node there has to know.
    pub fn lend(&self, node: NodeIndex) -> Result<(UdpSocket, Lease)> {
        let (relay, socket) = (&self.shared.relay, UdpSocket::bind((link::private_ip(node), 0))?);
        relay.attach(node, Some(socket.local_addr()?.port()));
        let (addresses, subnets) =
            (vec![relay.public_address(node)], vec![relay.place(node).subnet]);
        Ok((socket, Lease { addresses, subnets, ..Lease::default() }))
    }

    /// The fleet's runtime, on which to make a [`Client`]'s calls.
    pub fn runtime(&self) -> &runtime::Handle {
        self.runtime.handle()
    }

    /// Whether a `clock` fault has any effect.
    pub fn can_set_clocks(&self) -> bool {
        self.shared.launcher.can_set_clocks()
    }

    /// How much delay and loss the relay has added by itself.
    pub fn confess(&self) -> Result<Confession> {
        Ok(self.shared.relay.confess()?)
    }

    fn order(&self, node: NodeIndex, order: Order) {
        // A keeper that has given up has said why.
        self.orders[&node].send(order).ok();
    }
}

impl Runner for Fleet {
    fn assign(&mut self, node: NodeIndex, _due: Micros, errand: Errand) {
        self.order(node, Order::Errand(errand));
    }

    fn inflict(&mut self, node: NodeIndex, fault: NodeFault) {
        self.order(node, Order::Suffer(fault));
    }

    fn change_links(&mut self, fault: &LinkFault) {
        self.shared.relay.change_links(fault);
        if let LinkFault::EndSetUp = fault {
            self.orders.keys().for_each(|node| self.order(*node, Order::EndSetUp));
        }
    }

    fn take_air(&mut self) -> Air {
        self.shared.relay.take_air()
    }

    fn take_vain(&mut self, now: Micros) -> Vec<Vain> {
        self.shared.relay.take_vain(now)
    }

    fn offered(&self) -> Vec<Offered> {
        self.shared.relay.offered()
    }

    fn tell(&mut self, news: &News) {
        self.machines.iter().for_each(|machines| machines.tell(news));
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.orders.clear();
        self.runtime.block_on(async { while self.keepers.join_next().await.is_some() {} });
    }
}
