//! `tidewater-drill FILE --out DIR`.

use std::{
    fs,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    path::PathBuf,
    process, thread,
};

use anyhow::{Context, Result};
use clap::Args;
use tidewater_drill::{
    GroupIndex,
    director::{HISTORY_FILE, Log},
    link::{Account, Tables},
    processes::{Cluster, Heard, Options, Run},
    scenario::{NodeSet, Scenario},
    sim::{self, Focus, Trace},
};

use super::{judge, progress::Progress};

/// The accounts of so many of the busiest channels are printed. The report's file has all.
const CHANNELS_PRINTED: usize = 3;
const TRACING: &str = "Tracing";
const MANY_MACHINES: &str = "Many machines";

#[derive(Args)]
pub struct Play {
    /// The scenario: see scenarios/FORMAT.md.
    file: PathBuf,
    /// The folder for the history and the report.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    // It gains a run that replays from its seed and can be traced. It is off since it flatters the
    // system: on one scenario the median wait was 37 ms simulated and 48 ms real. Turn it on to
    // find a cause or to try many seeds. See `journal/drill.md`.
    /// Runs the nodes' logic in virtual time, instead of real processes.
    #[arg(long, conflicts_with_all = ["keep_data", "data", "machines"])]
    simulated: bool,
    /// Overrides the file's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Writes what these nodes do and suffer to trace.txt, in the folder of --out.
    #[arg(long, value_name = "SET", requires = "simulated", help_heading = TRACING)]
    trace: Option<NodeSet>,
    /// Leaves out what is only about other groups. The first group is 0.
    #[arg(long, value_name = "N", requires = "trace", help_heading = TRACING)]
    group: Option<GroupIndex>,
    /// Only these seconds of the load, such as 12..14.5, or ..0 for the set-up.
    #[arg(long, value_name = "FROM..TO", value_parser = seconds, default_value = "0..", help_heading = TRACING)]
    seconds: Range<f64>,
    /// Adds each frame, and what became of each datagram.
    #[arg(long, requires = "trace", help_heading = TRACING)]
    wire: bool,
    /// Writes what the busiest channels carry in those seconds, by kind, to tables.txt.
    #[arg(long, requires = "simulated", help_heading = TRACING)]
    tables: bool,
    /// The folder for the nodes' disks and logs [default: nodes, in the folder of --out].
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Leaves the nodes' disks and logs there afterwards.
    #[arg(long)]
    keep_data: bool,
    /// Every machine's address, the same list on all. Each uses its port for both TCP and UDP.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "machine", help_heading = MANY_MACHINES)]
    machines: Vec<String>,
    /// This machine's position in that list. Machine 0 gets the whole history and the report.
    #[arg(long, value_name = "N", requires = "machines", help_heading = MANY_MACHINES)]
    machine: Option<usize>,
    /// The nodes that this machine runs, such as 0..1000 [default: an even part].
    #[arg(long, value_name = "SET", requires = "machines", help_heading = MANY_MACHINES)]
    nodes: Option<NodeSet>,
    /// The loopback port of the nodes' public addresses, the same on all machines.
    #[arg(long, value_name = "PORT", default_value_t = 7400, help_heading = MANY_MACHINES)]
    relay_port: u16,
    // It gains a test of what a real power cut leaves on a disk; that was not measured. It is off
    // since a machine that vanishes should otherwise end the run. Turn it on when something will
    // cut their power. See `journal/drill.md`.
    /// Lets any machine but 0 lose its power during the load. Run its command again to bring it back.
    #[arg(long, requires = "machines", help_heading = MANY_MACHINES)]
    power_cuts: bool,
    // It lets a run be judged although a machine is gone with its disk. It is off since machine 0
    // then takes every record as it is written. Turn it on for the machines that something will
    // destroy. See `journal/where-the-time-goes.md`.
    /// Lets this machine be destroyed during the load. Machine 0 keeps a copy of its history.
    #[arg(long, requires = "machines", help_heading = MANY_MACHINES)]
    may_vanish: bool,
}

impl Play {
    pub fn run(self) -> Result<bool> {
        let mut scenario =
            Scenario::read(&self.file).with_context(|| self.file.display().to_string())?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        // An earlier run's verdict must not pass for this one's, should this one have none.
        for report in ["report.json", "report.html"] {
            fs::remove_file(self.out.join(report)).ok();
        }
        let (history, accounts) = match &self.trace {
            Some(nodes) => self.follow(&scenario, nodes.clone())?,
            None if self.simulated => self.simulate(&scenario)?,
            None => {
                let Some(history) = self.launch(&scenario)? else {
                    println!("This machine's part is done. Machine 0 gives the verdict.");
                    return Ok(true);
                };
                (history, Vec::new())
            }
        };
        let held = judge(&history, &self.out)?;
        if !accounts.is_empty() {
            self.add_to_report(&accounts)?;
        }
        Ok(held)
    }

    /// What a channel carried is in no history, since no client could see it.
    fn add_to_report(&self, accounts: &[Account]) -> Result<()> {
        accounts.iter().take(CHANNELS_PRINTED).for_each(|account| println!("{account}"));
        let path = self.out.join("report.json");
        let mut report: serde_json::Value = serde_json::from_slice(&fs::read(&path)?)?;
        report["channels"] = serde_json::to_value(accounts)?;
        Ok(fs::write(path, serde_json::to_string_pretty(&report)? + "\n")?)
    }

    fn simulate(&self, scenario: &Scenario) -> Result<(PathBuf, Vec<Account>)> {
        sim::trace_if_asked();
        let (history, mut progress) = (self.out.join(HISTORY_FILE), Progress::new());
        let has_channels = !(scenario.cells.is_empty() && scenario.between.is_empty());
        let mut tables = match self.tables {
            true => Some(Tables::new(self.seconds.clone())),
            false => has_channels.then(|| Tables::of_channels(self.seconds.clone())),
        };
        let (log, mesh) = sim::run_watched(scenario, Log::create(&history)?, |mesh, line| {
            tables.take().into_iter().for_each(|tables| mesh.keep_tables(tables));
            progress.show(line);
        })?;
        log.close()?;
        let accounts = mesh.tables().map(Tables::accounts).unwrap_or_default();
        if let Some(tables) = mesh.tables().filter(|_| self.tables) {
            fs::write(self.out.join("tables.txt"), tables.to_string())?;
        }
        // Freeing thousands of nodes takes as long as judging them.
        thread::spawn(move || drop(mesh));
        Ok((history, accounts))
    }

    /// The trace is written also if the run fails or panics, when it is wanted most.
    fn follow(&self, scenario: &Scenario, nodes: NodeSet) -> Result<(PathBuf, Vec<Account>)> {
        let Play { group, wire, .. } = *self;
        let trace = Trace::new(Focus { nodes, group, seconds: self.seconds.clone(), wire });
        let run = AssertUnwindSafe(|| self.simulate(scenario));
        let ran = trace.follow(|| panic::catch_unwind(run));
        fs::write(self.out.join("trace.txt"), trace.to_string())?;
        ran.unwrap_or_else(|panic| panic::resume_unwind(panic))
    }

    fn launch(&self, scenario: &Scenario) -> Result<Option<PathBuf>> {
        let cluster = |machine| Cluster {
            addresses: self.machines.clone(),
            machine,
            nodes: self.nodes.clone(),
            relay_port: self.relay_port,
            power_cuts: self.power_cuts,
            may_vanish: self.may_vanish,
        };
        let options = Options {
            out: self.out.clone(),
            keep_data: self.keep_data,
            data: self.data.clone().unwrap_or_else(|| self.out.join("nodes")),
            cluster: self.machine.map(cluster),
        };
        let (run, mut progress) = (Run::default(), Progress::new());
        let (interrupter, mut asked_before) = (run.interrupter(), false);
        // The first signal lets the run clear up. The kernel kills the nodes in any case.
        ctrlc::set_handler(move || {
            if asked_before || interrupter.send(Heard::GiveUp("interrupted".into())).is_err() {
                process::exit(crate::UNUSABLE.into());
            }
            asked_before = true;
        })?;
        run.play(scenario, &options, |line| progress.show(line))
    }
}

fn seconds(text: &str) -> Result<Range<f64>> {
    let (from, to) = text.split_once("..").context("expected a range, such as 12..14.5")?;
    let or = |end: &str, open: f64| if end.is_empty() { Ok(open) } else { end.parse() };
    Ok(or(from, f64::NEG_INFINITY)?..or(to, f64::INFINITY)?)
}
