//! Many short simulated runs, each with its own groups, load, links and faults.

mod draw;
mod outlook;
mod shapes;

use std::{
    any::Any,
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    sync::mpsc,
    thread,
};

use anyhow::{Context, Result};
pub use draw::Scale;
pub use outlook::Outlook;
use rayon::prelude::*;
use tidewater_verdict::Report;

use crate::{director::Log, scenario::Scenario, sim};

/// How many seeds the summary names for each kind of failure.
const SEEDS_NAMED: usize = 8;

/// One way in which a run went wrong.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The same for failures that are likely to have one cause.
    pub kind: String,
    /// The first case of it.
    pub detail: String,
}

/// What came of one run.
#[derive(Debug, Default)]
pub struct Trial {
    /// Empty if every promise held.
    pub failures: Vec<Failure>,
    /// If one did not, what became of the run when it was given a minute.
    pub outlook: Option<Outlook>,
    /// Whether a group ended as two, and said so.
    pub schism: bool,
    /// Whether it passed only because some members could not know each other's addresses.
    pub waived: bool,
    /// How long the quiet phase took to settle, if it did.
    pub settle_ms: Option<f64>,
}

/// What came of many seeds.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many seeds were run.
    pub seeds: u64,
    /// How many of them failed.
    pub failed: u64,
    /// How many of those came right within a minute.
    pub late: u64,
    /// How many ended with a schism, which breaks no promise.
    pub schisms: u64,
    /// How many passed only because some members could not know each other's addresses.
    pub waived: u64,
    /// The seeds for each kind of failure, each after the length of its scenario file.
    kinds: BTreeMap<String, Vec<(usize, u64)>>,
    /// How many milliseconds each quiet phase took to settle, and its seed. Broken promises are
    /// too rare to steer by, and the tail of these shows how near the rest came.
    settled: BTreeSet<(u64, u64)>,
}

/// Simulates a scenario and judges it, without touching a file. A panic is a failure like any other.
pub fn trial(scenario: &Scenario) -> Trial {
    let failed = |what: &str, detail: String| {
        let first_line = detail.lines().next().unwrap_or_default();
        let words =
            first_line.split(' ').filter(|word| !word.contains(|c: char| c.is_ascii_digit()));
        let kind = format!("{what}: {}", words.take(12).collect::<Vec<_>>().join(" "));
        Trial { failures: vec![Failure { kind, detail }], ..Trial::default() }
    };
    match panic::catch_unwind(AssertUnwindSafe(|| judge(scenario))) {
        Ok(Ok(trial)) => trial,
        Ok(Err(error)) => failed("unusable", format!("{error:#}")),
        Err(panic) => failed("panic", panic_message(&*panic)),
    }
}

/// Tries the seeds on all cores, and tells `each` of every one as it ends.
pub fn run(
    scale: Scale,
    seeds: Range<u64>,
    mut each: impl FnMut(u64, &Trial, &Summary),
) -> Summary {
    let (done, trials) = mpsc::channel();
    let mut summary = Summary::default();
    thread::scope(|scope| {
        scope.spawn(move || {
            seeds.par_bridge().try_for_each(|seed| {
                let text = scale.scenario(seed);
                let scenario = text.parse().expect("the swarm draws only usable scenarios");
                done.send((seed, text.len(), trial(&scenario)))
            })
        });
        for (seed, length, trial) in trials {
            summary.add(seed, length, &trial);
            each(seed, &trial, &summary);
        }
    });
    summary
}

fn judge(scenario: &Scenario) -> Result<Trial> {
    let report = simulate(scenario)?;
    let run_on = || simulate(&Outlook::prolong(scenario)).map(|report| Outlook::of(&report));
    Ok(Trial {
        failures: broken_promises(&report),
        outlook: (!report.held()).then(run_on).transpose()?,
        schism: report.schisms > 0,
        waived: report.diagnostics.held_only_by_waiver,
        settle_ms: report.heals.last().and_then(|quiet| quiet.settle_ms),
    })
}

fn simulate(scenario: &Scenario) -> Result<Report> {
    let (log, _) = sim::run(scenario, Log::in_memory(), |_| ())?;
    Ok(log.close()?.context("the log has no checker")?.finish()?)
}

fn broken_promises(report: &Report) -> Vec<Failure> {
    let failure = |clause| {
        let first = report.violations.iter().find(|violation| violation.clause == clause);
        Failure {
            kind: format!("{clause:?}"),
            detail: first.map(ToString::to_string).unwrap_or_default(),
        }
    };
    report.diagnostics.broken.keys().copied().map(failure).collect()
}

fn panic_message(panic: &dyn Any) -> String {
    let literal = panic.downcast_ref::<&str>().map(ToString::to_string);
    literal.or_else(|| panic.downcast_ref::<String>().cloned()).unwrap_or_default()
}

impl Summary {
    /// How many seeds have failed in this way.
    pub fn count(&self, failure: &Failure) -> usize {
        self.kinds.get(&failure.kind).map_or(0, Vec::len)
    }

    /// For each kind of failure, a few of its seeds: those with the shortest scenarios.
    pub fn simplest(&self) -> impl Iterator<Item = (&str, Vec<u64>)> {
        self.kinds.iter().map(|(kind, seeds)| {
            let mut seeds = seeds.clone();
            seeds.sort_unstable();
            (kind.as_str(), seeds.iter().take(SEEDS_NAMED).map(|(_, seed)| *seed).collect())
        })
    }

    fn add(&mut self, seed: u64, length: usize, trial: &Trial) {
        self.seeds += 1;
        self.failed += u64::from(!trial.failures.is_empty());
        self.late += u64::from(matches!(trial.outlook, Some(Outlook::Late { .. })));
        self.schisms += u64::from(trial.schism);
        self.waived += u64::from(trial.waived);
        self.settled.extend(trial.settle_ms.map(|ms| (ms as u64, seed)));
        for failure in &trial.failures {
            self.kinds.entry(failure.kind.clone()).or_default().push((length, seed));
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, seeds) in self.simplest() {
            writeln!(f, "{:>7}  {kind}; simplest seeds {seeds:?}", self.kinds[kind].len())?;
        }
        let at = |per_mille| self.settled.iter().nth(self.settled.len() * per_mille / 1000);
        if let [Some((p50, _)), Some((p99, _)), Some((p999, _)), Some((most, seed))] =
            [at(500), at(990), at(999), self.settled.last()]
        {
            writeln!(f, "settle_ms p50 {p50}, p99 {p99}, p99.9 {p999}, max {most} (seed {seed})")?;
        }
        writeln!(f, "{} seeds, of which {} ended in a schism", self.seeds, self.schisms)?;
        writeln!(f, "{} passed only by a waiver, for want of an address", self.waived)?;
        if self.failed > 0 {
            let (late, stuck) = (self.late, self.failed - self.late);
            writeln!(f, "of the failures, {late} were late and {stuck} stuck after a minute")?;
        }
        write!(f, "{} passed, {} failed", self.seeds - self.failed, self.failed)
    }
}
