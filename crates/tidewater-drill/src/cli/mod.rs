//! The command line. Each command returns whether every promise held.

mod demo;
mod play;
mod progress;
mod swarm;

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use tidewater_drill::{director::HISTORY_FILE, processes};
use tidewater_verdict::history;

/// Runs a mesh of Tidewater nodes through a scenario, and checks the five promises.
///
/// Exits with 0 if every promise held, 1 if one was broken, and 2 if the file or the run was
/// unusable.
#[derive(Parser)]
#[command(version, args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub struct Cli {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    play: Option<play::Play>,
}

#[derive(Subcommand)]
enum Command {
    /// Starts a dozen real nodes, and prints the link to a page that splits and heals their mesh.
    Demo(demo::Demo),
    /// Simulates many short scenarios, each drawn from its seed.
    Swarm(swarm::Swarm),
    /// Prints the scenario file of one of the swarm's seeds.
    Draw {
        /// The seed.
        seed: u64,
    },
    /// Judges a history again.
    Check {
        /// The history.
        history: PathBuf,
        /// The folder for the report.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Merges the parts of a history that several machines wrote, and judges the whole.
    Merge {
        /// The parts, the first machine's first.
        #[arg(required = true)]
        parts: Vec<PathBuf>,
        /// The folder for the whole history and the report.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    #[command(name = processes::TETHER_COMMAND, hide = true)]
    Tether {
        parent: i32,
        #[arg(long)]
        preload: Option<PathBuf>,
        #[arg(last = true)]
        command: Vec<OsString>,
    },
}

impl Cli {
    pub fn run(self) -> Result<bool> {
        match self.command {
            None => self.play.context("name a scenario file")?.run(),
            Some(Command::Demo(demo)) => demo.run(),
            Some(Command::Swarm(swarm)) => swarm.run(),
            Some(Command::Draw { seed }) => {
                print!("{}", tidewater_drill::swarm::scenario(seed));
                Ok(true)
            }
            Some(Command::Check { history, out }) => judge(&history, &out),
            Some(Command::Merge { parts, out }) => {
                create_folder(&out)?;
                history::merge(&parts, &out.join(HISTORY_FILE))?;
                judge(&out.join(HISTORY_FILE), &out)
            }
            Some(Command::Tether { parent, preload, command }) => {
                processes::tether(parent, preload.as_deref(), &command).map(|()| true)
            }
        }
    }
}

fn judge(history: &Path, out: &Path) -> Result<bool> {
    create_folder(out)?;
    let report = tidewater_verdict::judge_file(history, out)?;
    println!("{report}");
    Ok(report.held())
}

fn create_folder(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("can't create {}", folder.display()))
}
