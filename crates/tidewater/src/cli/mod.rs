//! The command line. It exits with 0 on success, 1 on failure, and 2 on a mistake in the arguments.

mod admit;
mod alarms;
mod args;
mod atak;
mod charter;
mod chat;
mod corrections;
mod disk;
mod doctor;
mod ends;
mod files;
mod gate;
mod groups;
mod handover;
mod health;
mod identity;
mod log;
mod lookup;
mod mail;
mod map;
mod orders;
mod organisation;
mod output;
mod overview;
mod phones;
mod position;
mod poster;
mod provision;
mod reach;
mod read;
mod receiver;
mod remote;
mod restored;
mod share;
mod sos;
mod warnings;

use std::{io, process::ExitCode};

use anyhow::Result;
use args::{Cli, Command};
use clap::CommandFactory;
use output::Output;

use crate::{
    api,
    client::Client,
    daemon::{self, Duty},
    folder::Folder,
};

/// Runs the program with this process's arguments.
pub fn main() -> ExitCode {
    forbid_core_dumps();
    let mut cli = overview::parse(std::env::args_os());
    if cli.command.is_none() {
        cli = overview::parse(std::env::args_os().chain(["node".into()]));
    }
    let out = Output { json: cli.json };
    // What is still buffered at the exit would fail unseen, as on a full disk.
    let flush = |code| Ok(std::io::Write::flush(&mut std::io::stdout()).map(|()| code)?);
    run(cli, out).and_then(flush).unwrap_or_else(|error| out.fail(&error))
}

/// Every command has a key or a token in its memory.
fn forbid_core_dumps() {
    use rustix::process;
    let none = process::Rlimit { current: Some(0), maximum: Some(0) };
    process::setrlimit(process::Resource::Core, none).ok();
    // A dump that is piped to a program, as systemd's are, ignores the limit.
    #[cfg(target_os = "linux")]
    process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable).ok();
}

fn run(cli: Cli, out: Output) -> Result<ExitCode> {
    let folder = || cli.data.clone().map_or_else(Folder::of_user, |path| Ok(Folder::at(path)));
    match cli.command.expect("a missing command was filled in") {
        Command::Node(flags) => daemon::run(folder()?, flags, Duty::Node)?,
        Command::Box { address, settings } => daemon::run(folder()?, settings, Duty::Box(address))?,
        Command::Remote(command) => {
            let folder = folder()?;
            remote::run(command, &Client::of(&folder)?, &folder, out)?;
        }
        Command::Doctor => return doctor::run(&folder()?, out),
        Command::Restored => restored::run(&folder()?, out)?,
        Command::Identity(args) => identity::run(args, &folder()?, out)?,
        Command::Provision(args) => provision::run(args, out)?,
        Command::Charter(args) => charter::run(args, out)?,
        Command::Share { files, address } => share::run(address, &files, out)?,
        Command::Manual { out: into } => {
            std::fs::create_dir_all(&into)?;
            clap_mangen::generate_to(Cli::command(), into)?;
        }
        Command::Openapi => out.line(&format!("{:#}", api::openapi(crate::server::routes())))?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "tidewater", &mut script);
            io::Write::write_all(&mut io::stdout(), &script)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
