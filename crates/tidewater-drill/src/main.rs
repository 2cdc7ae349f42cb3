//! The `tidewater-drill` program. See docs/drill.md.

mod progress;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use clap::Parser;
use progress::Progress;
use tidewater_drill::{
    director::{HISTORY_FILE, Log},
    scenario::Scenario,
    sim,
};

/// The simulator frees on one thread much of what it allocated on another, which this does well.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a mesh of Tidewater nodes through a scenario, and checks the five promises.
#[derive(Parser)]
#[command(version)]
struct Cli {
    /// The scenario: see scenarios/FORMAT.md.
    file: PathBuf,
    /// The folder for the history and the report.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Runs the nodes' logic in virtual time, instead of real processes.
    #[arg(long)]
    simulated: bool,
    /// Overrides the file's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

fn main() -> ExitCode {
    match run(Cli::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run(cli: Cli) -> Result<bool> {
    let mut scenario = Scenario::read(&cli.file).with_context(|| cli.file.display().to_string())?;
    scenario.seed = cli.seed.unwrap_or(scenario.seed);
    sim::trace_if_asked();
    let mut progress = Progress::new();
    let (log, _) = sim::run(&scenario, Log::create(&cli.out)?, |line| progress.show(line))?;
    drop(progress);
    log.close()?;
    judge(&cli.out.join(HISTORY_FILE), &cli.out)
}

fn judge(history: &Path, out: &Path) -> Result<bool> {
    let report = tidewater_verdict::judge_file(history, out)?;
    println!("{report}");
    Ok(report.held())
}
