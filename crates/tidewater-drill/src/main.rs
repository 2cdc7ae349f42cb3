//! The `tidewater-drill` program. See this crate's README.

mod cli;

use std::{panic, process::ExitCode};

use clap::Parser;

/// The simulator frees on one thread much of what it allocated on another, which this does well.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BROKEN: u8 = 1;
const UNUSABLE: u8 = 2;

fn main() -> ExitCode {
    match panic::catch_unwind(|| cli::Cli::parse().run()) {
        Ok(Ok(true)) => ExitCode::SUCCESS,
        Ok(Ok(false)) => ExitCode::from(BROKEN),
        Ok(Err(error)) => {
            eprintln!("error: {error:#}");
            ExitCode::from(UNUSABLE)
        }
        Err(_reported_already) => ExitCode::from(UNUSABLE),
    }
}
