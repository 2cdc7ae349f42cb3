//! Tidewater beside its peers, in one run. journal/peers-figures.md has the method and the results.

mod keys;
mod spread;
mod world;

use anyhow::Result;
use clap::{Parser, ValueEnum};

use crate::world::World;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Prints Markdown tables that compare Tidewater with its peers.
#[derive(Parser)]
struct Cli {
    /// Makes only these comparisons.
    #[arg(long)]
    only: Option<Part>,
    /// Runs only these contenders. The peers' rows do not change with Tidewater's code.
    #[arg(long)]
    side: Option<Side>,
    /// The size of the group.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(130..=500))]
    members: u32,
    /// Draws the workload and the links' losses.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// iroh-gossip's settings, one row each: neighbours, graft timeout in ms, shortcut in hops.
    #[arg(long, num_args = 1.., default_values = ["5,80,7", "24,5,7"])]
    iroh: Vec<spread::Tuning>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    /// Spreading messages, against iroh-gossip.
    Spread,
    /// Catch-up against OpenMLS, and concurrent updates against p2panda-encryption and beekem.
    Keys,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Side {
    Tidewater,
    Peers,
}

fn main() -> Result<()> {
    let cli = Cli::parse();
    let world = World::new(cli.seed, cli.members)?;
    let sides = cli.side.map_or(vec![Side::Tidewater, Side::Peers], |side| vec![side]);
    if cli.only != Some(Part::Keys) {
        spread::compare(&world, &sides, &cli.iroh)?;
    }
    if cli.only != Some(Part::Spread) {
        keys::compare(&world, &sides)?;
    }
    Ok(())
}
