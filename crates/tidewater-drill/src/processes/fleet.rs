//! All of this machine's node processes, behind the relay.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, mpsc},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::{
    runtime::{self, Runtime},
    sync::mpsc::{UnboundedSender, unbounded_channel},
    task::JoinSet,
};

use super::{
    Client, Clock, Heard,
    keeper::{Keeper, Order},
    launch::Launcher,
    machines::Machines,
    relay::{self, Relay},
};
use crate::{
    NodeIndex,
    director::{Errand, News, Observation, Runner, Seen},
    link::{Air, LinkFault},
    scenario::{Between, LinkKeys, NodeFault, NodeSet},
    time::Micros,
};

/// Enough for the events of a thousand nodes, and few enough to leave them the machine.
const MOST_CLIENT_THREADS: usize = 8;

/// What a [`Fleet`] is made of.
#[derive(Clone, Debug)]
pub struct Setup {
    /// How many nodes there are, on all machines.
    pub nodes: NodeIndex,
    /// Those on this machine.
    pub share: NodeSet,
    /// Each gets a folder in here, named by its number, which is emptied first.
    pub folder: PathBuf,
    /// For the links' draws.
    pub seed: u64,
    /// The default link. The links are clean until [`LinkFault::EndSetUp`].
    pub link: LinkKeys,
    /// Exceptions to it.
    pub between: Vec<Between>,
    /// The port of all public addresses, or 0 for any. All machines of a run need the same.
    pub relay_port: u16,
    /// The nodes whose clocks may be set. They run under libfaketime, if it is installed.
    pub wrong_clocks: NodeSet,
    /// After a power cut, how far each node's log had been read. The folders are then used as they
    /// are, and the nodes stay stopped until they are started.
    pub cursors: Option<BTreeMap<NodeIndex, u64>>,
    /// Whether a node's API keeps its port over restarts, as an open page needs. Among hundreds of
    /// nodes, another connection may have taken that port meanwhile.
    pub steady_api_ports: bool,
}

impl Setup {
    /// All nodes on this machine, on perfect links.
    pub fn new(nodes: NodeIndex, folder: PathBuf) -> Setup {
        Setup {
            nodes,
            share: (0..nodes).into(),
            folder,
            seed: 0,
            link: LinkKeys::default(),
            between: Vec::new(),
            relay_port: 0,
            wrong_clocks: NodeSet::default(),
            cursors: None,
            steady_api_ports: false,
        }
    }
}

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

/// What all keepers need.
pub(super) struct Shared {
    pub setup: Setup,
    pub clock: Clock,
    pub relay: Arc<Relay>,
    pub launcher: Launcher,
    clients: Mutex<BTreeMap<NodeIndex, Client>>,
}

/// Stamps what is seen at one node with the time, and passes it on.
#[derive(Clone)]
pub(super) struct Reporter {
    node: NodeIndex,
    clock: Clock,
    heard: mpsc::Sender<Heard>,
}

impl Fleet {
    /// Starts the nodes. Each reports [`Seen::Up`] to `heard` once it answers, and then its events.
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
                .enable_all()
                .build()?,
            machines,
            _relay_threads,
        };
        for node in fleet.shared.setup.share.iter() {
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

    /// The fleet's runtime, on which to make a [`Client`]'s calls.
    pub fn runtime(&self) -> &runtime::Handle {
        self.runtime.handle()
    }

    /// Whether a `clock` fault has any effect.
    pub fn can_set_clocks(&self) -> bool {
        self.shared.launcher.can_set_clocks()
    }

    /// How much delay and loss the relay has added by itself, in a sentence.
    pub fn relay_error(&self) -> Result<String> {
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

impl Shared {
    pub fn client(&self, node: NodeIndex) -> Option<Client> {
        self.clients.lock().get(&node).cloned()
    }

    pub fn set_client(&self, node: NodeIndex, client: Client) {
        self.clients.lock().insert(node, client);
    }
}

impl Reporter {
    pub fn report(&self, seen: Seen) {
        let observation = Observation { at: self.clock.now(), node: self.node, seen };
        // Nobody listens once a run has been given up.
        self.heard.send(Heard::Observation(Box::new(observation))).ok();
    }
}
