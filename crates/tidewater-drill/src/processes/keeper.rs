//! Looks after one node: starts its process, lends it a client, and does the faults to it.
//!
//! The client's session is polled by the keeper's own task. So once the keeper drops it, nothing
//! more is heard from that process, and the history's order is beyond doubt.

use std::{
    collections::BTreeMap,
    fs, future, io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, ChildStdout},
    sync::mpsc::{self, UnboundedReceiver, UnboundedSender},
    task, time,
};

use super::{
    Client, Clock, Endpoint, Setup,
    home::Home,
    launch::{FaketimeLitter, Flags, Launcher},
    meter::Meter,
    relay::Relay,
    reporter::Reporter,
    session::Session,
};
use crate::{
    NodeIndex,
    director::{Errand, Seen},
    link,
    scenario::NodeFault,
};

/// A kill waits this long at most for the node's last counts.
const LAST_COUNTS: Duration = Duration::from_millis(20);
/// A node whose connection broke has this long to turn out to be dead.
const DYING: Duration = Duration::from_secs(2);

/// What all keepers need.
pub(super) struct Shared {
    pub setup: Setup,
    pub clock: Clock,
    pub relay: Arc<Relay>,
    pub launcher: Launcher,
    pub clients: Mutex<BTreeMap<NodeIndex, Client>>,
}

impl Shared {
    pub fn client(&self, node: NodeIndex) -> Option<Client> {
        self.clients.lock().get(&node).cloned()
    }

    fn set_client(&self, node: NodeIndex, client: Client) {
        self.clients.lock().insert(node, client);
    }
}

pub(super) enum Order {
    Errand(Errand),
    Suffer(NodeFault),
    EndSetUp,
}

pub(super) struct Keeper {
    node: NodeIndex,
    shared: Arc<Shared>,
    reporter: Reporter,
    home: Home,
    cursor: Arc<AtomicU64>,
    meter: Meter,
    process: Option<Process>,
}

struct Process {
    child: Child,
    pid: Pid,
    paused: bool,
    errands: UnboundedSender<Errand>,
    session: Pin<Box<dyn Future<Output = Result<()>> + Send>>,
}

impl Keeper {
    pub fn new(node: NodeIndex, shared: Arc<Shared>, reporter: Reporter) -> io::Result<Keeper> {
        let home = Home::at(shared.setup.folder.join(node.to_string()))?;
        let cursor = match &shared.setup.cursors {
            Some(cursors) => cursors.get(&node).copied().unwrap_or(0),
            None => home.clear().map(|()| 0)?,
        };
        let (cursor, meter) = (Arc::new(cursor.into()), Meter::default());
        Ok(Keeper { node, shared, reporter, home, cursor, meter, process: None })
    }

    /// Keeps the node until there can be no more orders. Its process is gone on return.
    pub async fn run(mut self, orders: UnboundedReceiver<Order>) {
        if let Err(error) = self.obey(orders).await {
            let reason = format!("{error:#}\n{}", self.home.last_words());
            self.reporter.report(Seen::Failed(reason));
        }
        if let Some(mut process) = self.process.take() {
            process.child.kill().await.ok();
        }
    }

    async fn obey(&mut self, mut orders: UnboundedReceiver<Order>) -> Result<()> {
        if self.shared.setup.cursors.is_none() {
            self.start()?;
        }
        loop {
            let session = async {
                match &mut self.process {
                    Some(process) => process.session.as_mut().await,
                    None => future::pending().await,
                }
            };
            tokio::select! {
                order = orders.recv() => match order {
                    Some(order) => self.take(order).await?,
                    None => return Ok(()),
                },
                ended = session => self.session_ended(ended).await?,
            }
        }
    }

    async fn take(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Errand(errand) => self.assign(errand),
            Order::Suffer(fault) => self.suffer(fault).await?,
            Order::EndSetUp => {
                self.read_meter();
                self.meter.forget_time();
            }
        }
        Ok(())
    }

    /// A node that is stopped forgets it.
    fn assign(&self, errand: Errand) {
        self.process.as_ref().map(|process| process.errands.send(errand));
    }

    async fn session_ended(&mut self, ended: Result<()>) -> Result<()> {
        let process = self.process.as_mut().expect("only a process has a session");
        process.session = Box::pin(future::pending());
        let Err(error) = ended else {
            self.report_usage();
            self.reporter.report(Seen::Audited);
            return Ok(());
        };
        match time::timeout(DYING, process.child.wait()).await {
            Ok(status) => bail!("its process ended by itself ({})", status?),
            Err(_still_running) => Err(error),
        }
    }

    async fn suffer(&mut self, fault: NodeFault) -> Result<()> {
        let stopped = if fault.stops() { self.stop().await? } else { None };
        self.reporter.report(Seen::Suffered(fault));
        if let Some(mut child) = stopped {
            child.wait().await?;
        }
        match fault {
            NodeFault::Kill | NodeFault::PowerLoss => {}
            NodeFault::Pause => self.set_paused(true)?,
            NodeFault::Resume => self.set_paused(false)?,
            NodeFault::Start => self.start()?,
            NodeFault::Backup => {
                // Files that are copied while they are written to would match no moment.
                let was_paused = self.process.as_ref().is_some_and(|process| process.paused);
                self.set_paused(true)?;
                self.on_disk(Home::back_up).await?;
                self.set_paused(was_paused)?;
            }
            NodeFault::Restore => self.replace_disk(Home::restore).await?,
            NodeFault::Wipe => self.replace_disk(Home::wipe).await?,
            NodeFault::Destroy => {
                self.shared.relay.destroy_node(self.node);
                self.replace_disk(Home::wipe).await?;
            }
            NodeFault::Move => self.shared.relay.move_node(self.node),
            NodeFault::Roam { new_address: false, .. } => {
                self.assign(Errand::SetPlace(self.shared.relay.place(self.node)));
            }
            NodeFault::Roam { new_address: true, .. } => {
                self.shared.relay.move_node(self.node);
                self.assign(Errand::SetPlace(self.shared.relay.place(self.node)));
                self.assign(Errand::SetAddress(self.shared.relay.public_address(self.node)));
            }
            NodeFault::Clock(offset_s) => self.home.set_clock(offset_s)?,
        }
        Ok(())
    }

    fn start(&mut self) -> Result<()> {
        let (node, Shared { setup, relay, launcher, clock, .. }) = (self.node, &*self.shared);
        let last_port =
            || self.shared.client(node)?.endpoint().url.rsplit(':').next()?.parse().ok();
        let flags = Flags {
            listen: (link::private_ip(node), 0).into(),
            advertise: relay.public_address(node),
            place: relay.place(node),
            api_port: setup.steady_api_ports.then(last_port).flatten().unwrap_or(0),
            wrong_clock: setup.wrong_clocks.contains(node),
        };
        self.meter.restart(clock.now());
        let mut child = launcher.spawn(&self.home, &flags)?;
        let pid =
            child.id().and_then(|id| Pid::from_raw(id as i32)).context("it has no process ID")?;
        let stdout = child.stdout.take().context("it has no output")?;

        let (errands, queue) = mpsc::unbounded_channel();
        let (shared, home) = (self.shared.clone(), self.home.clone());
        let (reporter, cursor) = (self.reporter.clone(), self.cursor.clone());
        let litter = flags.wrong_clock.then(|| FaketimeLitter(pid));
        let session = Box::pin(async move {
            let client = Client::new(await_endpoint(stdout, &home).await?)?;
            drop(litter);
            shared.relay.attach(node, Some(client.endpoint().listen.port()));
            shared.set_client(node, client.clone());
            Session { client, reporter, cursor }.run(queue).await
        });
        self.process = Some(Process { child, pid, paused: false, errands, session });
        Ok(())
    }

    /// Returns the child, which has had its SIGKILL but may not be gone yet.
    async fn stop(&mut self) -> Result<Option<Child>> {
        let awake = self.process.as_ref().is_some_and(|process| !process.paused);
        if let Some(client) = self.shared.client(self.node).filter(|_| awake)
            && let Ok(Ok(stats)) = time::timeout(LAST_COUNTS, client.get("/v1/stats")).await
        {
            self.reporter.report(Seen::Stats(stats));
        }
        self.report_usage();
        self.shared.relay.attach(self.node, None);
        let Some(Process { mut child, .. }) = self.process.take() else { return Ok(None) };
        child.start_kill()?;
        Ok(Some(child))
    }

    fn set_paused(&mut self, paused: bool) -> io::Result<()> {
        let Some(process) = &mut self.process else { return Ok(()) };
        process.paused = paused;
        Ok(kill_process(process.pid, if paused { Signal::STOP } else { Signal::CONT })?)
    }

    async fn replace_disk(&mut self, replace: fn(&Home) -> io::Result<()>) -> Result<()> {
        self.cursor.store(0, Relaxed);
        self.on_disk(replace).await
    }

    async fn on_disk(&mut self, work: fn(&Home) -> io::Result<()>) -> Result<()> {
        let home = self.home.clone();
        Ok(task::spawn_blocking(move || work(&home)).await??)
    }

    fn report_usage(&mut self) {
        if self.read_meter() {
            self.reporter.report(self.meter.usage(self.home.data_bytes()));
        }
    }

    fn read_meter(&mut self) -> bool {
        let (now, pid) =
            (self.shared.clock.now(), self.process.as_ref().map(|process| process.pid));
        pid.is_some_and(|pid| self.meter.read(now, pid.as_raw_nonzero().get()).is_ok())
    }
}

/// A node prints one line once it serves. Only then is its `api.json` not an earlier process's.
async fn await_endpoint(stdout: ChildStdout, home: &Home) -> Result<Endpoint> {
    BufReader::new(stdout).lines().next_line().await?.context("it ended before it served")?;
    Ok(serde_json::from_slice(&fs::read(home.data().join("api.json"))?)?)
}
