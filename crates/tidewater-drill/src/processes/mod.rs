//! Runs unmodified `tidewater` processes, with real sockets and disks. It needs Linux.
//!
//! A [`Run`] plays a scenario. A [`Fleet`] is the same processes and relay without a director.

mod client;
mod clock;
mod fleet;
mod home;
mod keeper;
mod launch;
mod machines;
mod meter;
mod relay;
mod reporter;
mod session;
mod setup;

use std::{
    fmt::Display,
    fs,
    path::{Path, PathBuf},
    sync::mpsc::{Receiver, Sender, channel},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
pub use client::{CallError, Client, Endpoint};
pub use clock::Clock;
pub use fleet::Fleet;
use home::Home;
pub use launch::{TETHER_COMMAND, tether};
pub use machines::Cluster;
use machines::Machines;
pub use relay::Confession;
pub use reporter::Heard;
pub use setup::Setup;
use tidewater_verdict::history::{self, Entry, Mode};

use crate::{
    NodeIndex,
    director::{Comeback, Director, HISTORY_FILE, Log, Share},
    link::Layout,
    scenario::{NodeFault, NodeSet, Scenario},
    time::{MILLISECOND, Micros},
};

/// The longest that the director sleeps, so that progress is shown.
const LONGEST_SLEEP: Micros = 100 * MILLISECOND;

/// The longest wait for the next machine to finish.
const HANDING_IN: Duration = Duration::from_secs(600);

/// How to play a scenario.
#[derive(Debug)]
pub struct Options {
    /// The folder for the history.
    pub out: PathBuf,
    /// The folder in which each node gets its own.
    pub data: PathBuf,
    /// Leaves the nodes' folders there afterwards.
    pub keep_data: bool,

    /// The other machines, if there are any.
    pub cluster: Option<Cluster>,
}

/// One run of real processes.
pub struct Run {
    sender: Sender<Heard>,
    heard: Receiver<Heard>,
    /// How many histories have changed hands so far.
    handed_in: usize,
}

impl Default for Run {
    fn default() -> Run {
        let (sender, heard) = channel();
        Run { sender, heard, handed_in: 0 }
    }
}

impl Run {
    /// For a signal handler to send [`Heard::GiveUp`] to. Sending fails once the run is over.
    pub fn interrupter(&self) -> Sender<Heard> {
        self.sender.clone()
    }

    /// Plays the scenario, and returns the whole history's path, unless another machine has it.
    /// However it ends, no process is left.
    pub fn play(
        mut self,
        scenario: &Scenario,
        options: &Options,
        show_progress: impl FnMut(&dyn Display),
    ) -> Result<Option<PathBuf>> {
        let (out, cluster) = (&options.out, options.cluster.as_ref());
        let gather = |cluster| Machines::gather(cluster, scenario, out, &self.sender);
        let (machines, missed_news) = cluster.map(gather).transpose()?.unzip();
        let missed_news = missed_news.unwrap_or_default();
        let share = machines.as_ref().map_or_else(|| Share::whole(scenario), |m| m.share());
        let (comeback, log) = open_log(options, machines.as_deref(), !missed_news.is_empty())?;
        let setup = Setup {
            share: share.nodes.clone(),
            relay_port: cluster.map_or(0, |cluster| cluster.relay_port),
            wrong_clocks: victims(scenario, |fault| matches!(fault, NodeFault::Clock(_))),
            cursors: comeback.as_ref().map(|comeback| comeback.cursors.clone()),
            ..Setup::new(Layout::of(scenario), options.data.clone())
        };
        let mut director = Director::new(scenario, Mode::Processes, share.clone(), log);
        missed_news.into_iter().for_each(|news| director.hear(0, news));
        let played =
            Fleet::start_among(machines.clone(), setup, &self.sender).and_then(|mut fleet| {
                if let Some(comeback) = &comeback {
                    let now = fleet.clock().now();
                    director.come_back(&mut fleet, now, comeback)?;
                }
                self.direct(&mut director, &mut fleet, show_progress)?;
                let (now, notes) =
                    (fleet.clock().now(), notes(scenario, &fleet, machines.as_deref())?);
                // A store can be opened only once its process is gone.
                drop(fleet);
                let home = |node: NodeIndex| Home::at(options.data.join(node.to_string()));
                let mut log =
                    director.finish(now, |node| home(node)?.unlock(), |node| home(node)?.past())?;
                for note in notes {
                    log.write(now, note)?;
                }
                log.close().map(drop)
            });
        if !options.keep_data {
            remove_nodes(&options.data, &share.nodes);
        }
        played?;
        match machines {
            Some(machines) => self.merge(&machines, &out.join(HISTORY_FILE)),
            None => Ok(Some(out.join(HISTORY_FILE))),
        }
    }

    fn direct(
        &mut self,
        director: &mut Director,
        fleet: &mut Fleet,
        mut show_progress: impl FnMut(&dyn Display),
    ) -> Result<()> {
        let clock = fleet.clock().clone();
        while !director.is_finished() {
            let next = director.advance(fleet, clock.now(), 0)?;
            show_progress(&director.progress(clock.now()));
            let sleep = next.saturating_sub(clock.now()).min(LONGEST_SLEEP);
            match self.heard.recv_timeout(Duration::from_micros(sleep)) {
                Ok(Heard::Observation(observation)) => director.observe(fleet, *observation)?,
                Ok(Heard::News(news)) => director.hear(clock.now(), news),
                Ok(other) => self.note(other)?,
                Err(_timeout) => {}
            }
        }
        Ok(())
    }

    fn note(&mut self, heard: Heard) -> Result<()> {
        match heard {
            Heard::GiveUp(reason) => bail!(reason),
            Heard::HandedIn => self.handed_in += 1,
            Heard::Observation(_) | Heard::News(_) => {}
        }
        Ok(())
    }

    fn merge(&mut self, machines: &Machines, whole: &Path) -> Result<Option<PathBuf>> {
        machines.hand_in()?;
        while self.handed_in < machines.peers() {
            self.note(
                self.heard.recv_timeout(HANDING_IN).context("some machines never finished")?,
            )?;
        }
        let share = machines.share();
        if share.machine != 0 {
            return Ok(None);
        }
        let parts: Vec<PathBuf> =
            (0..share.machines).map(|machine| machines.part(machine)).collect();
        history::merge(&parts, whole).context("can't merge the machines' histories")?;
        Ok(Some(whole.to_owned()))
    }
}

fn open_log(
    options: &Options,
    machines: Option<&Machines>,
    is_back: bool,
) -> Result<(Option<Comeback>, Log)> {
    let Some(machines) = machines else {
        return Ok((None, Log::create(&options.out.join(HISTORY_FILE))?));
    };
    let part = machines.part(machines.share().machine);
    let may_vanish = options.cluster.as_ref().is_some_and(|cluster| cluster.may_vanish);
    let (comeback, log) = if is_back {
        ensure!(!may_vanish, "a machine that has vanished can't come back");
        Comeback::recall(&part).map(|(comeback, log)| (Some(comeback), log))?
    } else {
        (None, Log::create(&part)?)
    };
    let log = if may_vanish { machines.copy_to_first(log) } else { log };
    let may_be_cut = options.cluster.as_ref().is_some_and(|cluster| cluster.power_cuts);
    Ok((comeback, if may_be_cut { log.unbuffered() } else { log }.unchecked()))
}

/// The nodes that the scenario does some such fault to.
fn victims(scenario: &Scenario, is_such: impl Fn(NodeFault) -> bool) -> NodeSet {
    let faults = scenario.events.iter().filter_map(|event| event.action.node_fault());
    faults.filter(|(fault, _)| is_such(*fault)).flat_map(|(_, nodes)| nodes.iter()).collect()
}

/// Where the run fell short of the scenario.
fn notes(scenario: &Scenario, fleet: &Fleet, machines: Option<&Machines>) -> Result<Vec<Entry>> {
    let happens = |is_such: fn(NodeFault) -> bool| !victims(scenario, is_such).is_empty();
    let (mut notes, relay) = (Vec::new(), fleet.confess()?);
    notes.push(match machines {
        Some(machines) => format!(
            "Machine {}: its clock was within {:.2} ms of machine 0's. {relay}",
            machines.share().machine,
            machines.clock_error() as f64 / 1e3,
        ),
        None => relay.to_string(),
    });
    if happens(|fault| fault == NodeFault::PowerLoss) {
        notes.push("Each power_loss was only a kill: the OS kept the unsynced writes.".into());
    }
    if happens(|fault| matches!(fault, NodeFault::Clock(_))) && !fleet.can_set_clocks() {
        notes.push("The clock events had no effect, because libfaketime is not installed.".into());
    }
    if scenario.cpu_share.is_some()
        || scenario.sync_ms.is_some()
        || scenario.summary_period.is_some()
    {
        notes.push(
            "cpu_share, sync_ms and summary_period were ignored: they are for the simulator."
                .into(),
        );
    }
    let excuse = || Entry::Unusable(format!("the drill's own relay did not keep up. {relay}"));
    Ok(notes.into_iter().map(Entry::Note).chain((!relay.kept_up()).then(excuse)).collect())
}

/// Removes only what the run made. What can't be removed is no reason to withhold a verdict.
fn remove_nodes(folder: &Path, nodes: &NodeSet) {
    nodes.iter().for_each(|node| drop(fs::remove_dir_all(folder.join(node.to_string()))));
    fs::remove_dir(folder).ok();
}
