//! Long splits of a small group, in which each side goes on adding and removing. It counts how they end.
//!
//!     cargo run --release -p tidewater-drill --example splits -- FIRST_SEED 300

mod ending;
mod leaks;

use std::{collections::BTreeMap, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use clap::Parser;
use ending::Ending;
use rayon::prelude::*;
use tidewater_drill::{
    director::{HISTORY_FILE, Log},
    sim,
};
use tidewater_verdict::history::{Node, Reader, Record};

const UPDATES_PER_HOUR: f64 = 40.0;
/// The share of splits that may stay two groups until a user takes the other side's ledger.
const MOST_TAKEN: f64 = 0.15;

/// Plays long splits in the simulator, and lists the seeds that end badly.
#[derive(Parser)]
struct Options {
    /// The first seed.
    first: u64,
    /// How many seeds.
    seeds: u64,
    /// The group's first members.
    #[arg(long, default_value_t = 5)]
    members: Node,
    /// The people from whom members are drawn. Half are on each side.
    #[arg(long, default_value_t = 10)]
    people: Node,
    /// How many hours' updates the split has, at 40 an hour.
    #[arg(long, default_value_t = 4.0)]
    hours: f64,
    /// The seconds between two updates. With 90 the hours pass in full, which takes far longer.
    #[arg(long, default_value_t = 1.5)]
    pace_s: f64,
    /// Keeps each seed's scenario and history in a folder under this one.
    #[arg(long)]
    out: Option<PathBuf>,
}

/// Everyone writes from the heal on, so that a gate which is open too soon is seen.
fn scenario(&Options { members, people, hours, pace_s, .. }: &Options, seed: u64) -> String {
    let (count, half) = ((hours * UPDATES_PER_HOUR).round(), people / 2);
    let (span, rate) = (count * pace_s, 1.5 / pace_s);
    let (heal, end) = (span + 10.0, span + 40.0);
    format!(
        r#"name = "split"
seed = {seed}
nodes = {people}
duration_s = {end}
drain_s = 90
link = {{ delay_ms = 20, jitter_ms = 10, loss = 0.02 }}
groups = [{{ name = "main", size = {members} }}]
load = {{ messages_per_node_per_min = {rate}, updates_per_group_per_hour = 0 }}
event = [
    {{ at_s = 1, do = "partition", sides = ["0..{half}", "{half}..{people}"] }},
    {{ at_s = 2, do = "updates", group = "main", count = {count}, over_s = {span} }},
    {{ at_s = {heal}, do = "heal" }},
    {{ at_s = {heal}, do = "messages", group = "main", count = 60, over_s = 25 }},
]
"#
    )
}

fn play(options: &Options, seed: u64) -> Result<Ending> {
    let scratch = tempfile::tempdir()?;
    let folder = options.out.as_deref().unwrap_or(scratch.path()).join(seed.to_string());
    let (text, history) = (scenario(options, seed), folder.join(HISTORY_FILE));
    let log = Log::create(&history)?;
    std::fs::write(folder.join("scenario.toml"), &text)?;
    let (log, _) = sim::run(&text.parse()?, log, |_| {})?;
    let report = log.close()?.context("the log has no checker")?.finish()?;
    let records: Vec<Record> = Reader::open(&history)?.collect::<Result<_, _>>()?;
    Ok(Ending::of(&records, &report, options.people / 2))
}

fn main() -> ExitCode {
    let options = Options::parse();
    let seeds = (options.first..options.first + options.seeds).into_par_iter();
    let endings: Vec<_> =
        seeds.map(|seed| (seed, play(&options, seed).unwrap_or_else(Ending::unusable))).collect();
    let mut counts = BTreeMap::<&str, u32>::new();
    for (seed, ending) in &endings {
        for (rule, case) in &ending.faults {
            println!("seed {seed}: {rule}: {case}");
            *counts.entry(rule).or_default() += 1;
        }
    }
    let sum = |of: fn(&Ending) -> usize| endings.iter().map(|(_, it)| of(it)).sum::<usize>();
    let (failed, taken) = (sum(|it| it.faults.len().min(1)), sum(|it| it.was_taken.into()));
    let runs = options.seeds as f64;
    let (taps, fallen) = (sum(|it| it.taps) as f64 / runs, sum(|it| it.fallen) as f64 / runs);
    println!("{taken} of {runs} were two until a user took the other ledger");
    println!("a split had a mean of {taps:.1} taps, and {fallen:.1} removals that fell");
    println!("{failed} of {runs} seeds fail: {counts:?}");
    ExitCode::from(u8::from(failed > 0 || taken as f64 > (MOST_TAKEN * runs).ceil()))
}
