//! Random histories of one group on clean links, with what scenario files lack: leaves, admins and
//! names. At the end the mesh heals, and is held to a few plain rules.
//!
//!     cargo run --release -p tidewater-drill --example churn -- FIRST_SEED SEEDS --admins

mod judge;
mod play;
mod run;

use std::{collections::BTreeMap, panic, process::ExitCode};

use clap::Parser;
use rayon::prelude::*;
use run::Run;
use tidewater_drill::NodeIndex;

/// Plays random histories of one group, and lists the seeds that break a rule.
#[derive(Clone, Parser)]
struct Options {
    /// The first seed.
    first: u64,
    /// How many seeds.
    seeds: u64,
    /// The most nodes.
    #[arg(long, default_value_t = 10)]
    nodes: NodeIndex,
    /// The most commands and faults.
    #[arg(long, default_value_t = 120)]
    steps: usize,
    /// Summarises a ledger after this many updates.
    #[arg(long)]
    period: Option<usize>,
    /// Members choose admins, and claim to be one.
    #[arg(long)]
    admins: bool,
    /// Nodes are wiped and restored.
    #[arg(long)]
    disks: bool,
    /// Nodes are destroyed.
    #[arg(long)]
    deaths: bool,
    /// One split lasts throughout, and each side mostly adds and removes its own people.
    #[arg(long)]
    split: bool,
    /// Tells the whole story.
    #[arg(long)]
    log: bool,
}

/// The rules that a seed breaks, each with its first case.
type Faults = BTreeMap<&'static str, String>;

fn trial(options: &Options, seed: u64) -> Faults {
    let mut run = Run::start(options.clone(), seed);
    play::play(&mut run);
    judge::judge(&mut run);
    run.faults
}

/// The seeds that break any.
fn failures(options: &Options) -> Vec<(u64, Faults)> {
    let tried = (options.first..options.first + options.seeds).into_par_iter().map(|seed| {
        let faults = panic::catch_unwind(|| trial(options, seed));
        (seed, faults.unwrap_or_else(|_| [("panic", String::new())].into()))
    });
    tried.filter(|(_, faults)| !faults.is_empty()).collect()
}

fn main() -> ExitCode {
    let (options, mut counts) = (Options::parse(), BTreeMap::<_, u32>::new());
    let failures = failures(&options);
    for (seed, faults) in &failures {
        println!("seed {seed}: {faults:?}");
        faults.keys().for_each(|&rule| *counts.entry(rule).or_default() += 1);
    }
    println!("{} of {} seeds fail: {counts:?}", failures.len(), options.seeds);
    ExitCode::from(u8::from(!failures.is_empty()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(arguments: &str) {
        let options = Options::parse_from(["churn"].into_iter().chain(arguments.split(' ')));
        assert_eq!(failures(&options), []);
    }

    #[test]
    fn the_rules_hold_with_leaves_and_deaths() {
        check("0 20 --deaths");
    }

    #[test]
    fn the_rules_hold_with_admins() {
        check("0 20 --admins");
    }

    /// In the first a node that is out wavered, and in the second one side said nothing.
    #[test]
    fn the_rules_hold_in_schisms_whose_sides_list_each_others_people() {
        check("611222 1 --admins");
        check("611127 1 --admins");
    }

    #[test]
    fn the_rules_hold_with_lost_disks_and_many_summaries() {
        check("0 20 --disks --period 2");
    }
}
