//! `tidewater-drill swarm`.

use std::{fs, panic, path::PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use tidewater_drill::{
    NodeIndex,
    swarm::{self, Trial},
};

use super::{create_folder, progress::Progress};

/// Later failures of a kind get one line, without the details. Their scenario files are written too.
const SHOWN_OF_A_KIND: usize = 3;

#[derive(Args)]
pub struct Swarm {
    /// How many seeds to run.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    seeds: usize,
    /// The first seed.
    #[arg(long, value_name = "N", default_value_t = 0)]
    from: u64,
    /// Passes over the seeds whose main group is smaller.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(3..=500))]
    min_members: NodeIndex,
    /// Passes over those whose main group is larger.
    #[arg(long, value_name = "N", default_value_t = 500)]
    max_members: NodeIndex,
    /// Has ledgers summarised after this many updates, so that short runs have summaries.
    #[arg(long, value_name = "N")]
    summary_period: Option<usize>,
    /// The folder for the scenario files of seeds that fail.
    #[arg(long, value_name = "DIR", default_value = "target/swarm")]
    out: PathBuf,
}

impl Swarm {
    pub fn run(self) -> Result<bool> {
        ensure!(self.min_members <= self.max_members, "--max-members is under --min-members");
        create_folder(&self.out)?;
        // A panic is reported as a failure, and its replay shows where it was.
        panic::set_hook(Box::new(|_| ()));
        let (mut progress, mut failed_seeds) = (Progress::new(), Vec::new());
        let seeds = swarm::seeds(self.from, self.min_members..=self.max_members);
        let summary = swarm::run_drawn(
            seeds.take(self.seeds),
            |seed| self.scenario(seed),
            |seed, trial, summary| {
                let (done, failed) = (summary.seeds, summary.failed);
                progress.show(&format_args!("{done} of {} seeds, {failed} failed", self.seeds));
                if !trial.failures.is_empty() {
                    progress.print(&headline(seed, trial));
                }
                for failure in trial.failures.iter().filter(|f| summary.count(f) <= SHOWN_OF_A_KIND)
                {
                    let replay = self.keep(seed).unwrap_or_else(|error| format!("{error:#}"));
                    progress.print(&format!("    {}\n    {replay}", failure.detail));
                }
                failed_seeds.extend(trial.failures.first().map(|_| seed));
            },
        );
        drop((progress, panic::take_hook()));
        failed_seeds.into_iter().try_for_each(|seed| self.keep(seed).map(drop))?;
        println!("{summary}");
        Ok(summary.failed == 0)
    }

    fn scenario(&self, seed: u64) -> String {
        let period = self.summary_period.map(|period| format!("summary_period = {period}\n"));
        period.unwrap_or_default() + &swarm::scenario(seed)
    }

    /// Writes a seed's scenario file, and returns the command that replays it.
    fn keep(&self, seed: u64) -> Result<String> {
        let run = self.out.join(format!("swarm-{seed}"));
        let file = run.with_extension("toml");
        fs::write(&file, self.scenario(seed))?;
        Ok(format!("tidewater-drill {} --out {} --simulated", file.display(), run.display()))
    }
}

/// How a seed failed, what a longer wait made of it, and on what network.
fn headline(seed: u64, trial: &Trial) -> String {
    let kinds: Vec<&str> = trial.failures.iter().map(|failure| failure.kind.as_str()).collect();
    let outlook = trial.outlook.as_ref().map(|outlook| format!(" ({outlook})"));
    format!("seed {seed}: {}{} | {}", kinds.join(", "), outlook.unwrap_or_default(), trial.traits)
}
