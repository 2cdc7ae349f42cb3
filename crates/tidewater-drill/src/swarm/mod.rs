//! Many short simulated runs, each with its own groups, load, links and faults.

mod draw;
mod fairness;
mod marks;
mod networks;
mod outlook;
mod summary;
mod traits;

use std::{
    any::Any,
    collections::BTreeSet,
    ops::RangeInclusive,
    panic::{self, AssertUnwindSafe},
    sync::mpsc,
    thread,
};

use anyhow::{Context, Result};
pub use draw::{members, scenario};
pub use fairness::is_fair;
pub use marks::disputed_marks;
pub use outlook::Outlook;
use rayon::prelude::*;
pub use summary::Summary;
use tidewater_verdict::Report;
pub use traits::Traits;

use crate::{NodeIndex, director::Log, scenario::Scenario, sim};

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
    /// What is notable about its scenario.
    pub traits: Traits,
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

/// Simulates a scenario and judges it, without touching a file. A panic is wrong, and a run that
/// can't be finished is stuck.
pub fn trial(scenario: &Scenario) -> Trial {
    let failed = |what: &str, detail: String, outlook| {
        let first_line = detail.lines().next().unwrap_or_default();
        let words =
            first_line.split(' ').filter(|word| !word.contains(|c: char| c.is_ascii_digit()));
        let kind = format!("{what}: {}", words.take(12).collect::<Vec<_>>().join(" "));
        let failures = vec![Failure { kind, detail }];
        Trial { traits: Traits::of(scenario), failures, outlook: Some(outlook), ..Trial::default() }
    };
    match panic::catch_unwind(AssertUnwindSafe(|| judge(scenario))) {
        Ok(Ok(trial)) => trial,
        Ok(Err(error)) => failed("unusable", format!("{error:#}"), Outlook::Stuck(BTreeSet::new())),
        Err(panic) => failed("panic", panic_message(&*panic), Outlook::Wrong(BTreeSet::new())),
    }
}

/// The seeds from `first` on whose main group has one of these sizes. There must be some.
pub fn seeds(first: u64, sizes: RangeInclusive<NodeIndex>) -> impl Iterator<Item = u64> + Send {
    (first..).filter(move |seed| sizes.contains(&members(*seed)))
}

/// Tries the seeds on all cores, and tells `each` of every one as it ends.
pub fn run(
    seeds: impl Iterator<Item = u64> + Send,
    each: impl FnMut(u64, &Trial, &Summary),
) -> Summary {
    run_drawn(seeds, scenario, each)
}

/// The same, with each seed's scenario as `scenario` gives it.
pub fn run_drawn(
    seeds: impl Iterator<Item = u64> + Send,
    scenario: impl Fn(u64) -> String + Send + Sync,
    mut each: impl FnMut(u64, &Trial, &Summary),
) -> Summary {
    let (done, trials) = mpsc::channel();
    let mut summary = Summary::default();
    thread::scope(|scope| {
        scope.spawn(move || {
            seeds.par_bridge().try_for_each(|seed| {
                let text = scenario(seed);
                let scenario = text.parse().expect("the swarm draws only usable scenarios");
                done.send((seed, text.len(), trial(&scenario))).ok()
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
    let (report, mut mesh) = simulate(scenario)?;
    let run_on = || Outlook::find(scenario, |it| Ok(simulate(it)?.0));
    let dispute = report.held().then(|| marks::lasting_dispute(&mut mesh)).flatten();
    drop(mesh);
    let outlook = dispute.as_ref().map(|_| Outlook::Wrong(BTreeSet::new()));
    let dispute = dispute.map(|detail| Failure { kind: "members differ on a mark".into(), detail });
    Ok(Trial {
        traits: Traits::of(scenario),
        failures: broken_promises(&report).into_iter().chain(dispute).collect(),
        outlook: (!report.held()).then(run_on).transpose()?.or(outlook),
        schism: report.schisms > 0,
        waived: report.diagnostics.held_only_by_waiver,
        settle_ms: report.heals.last().and_then(|quiet| quiet.settle_ms),
    })
}

fn simulate(scenario: &Scenario) -> Result<(Report, sim::Mesh)> {
    let (log, mesh) = sim::run(scenario, Log::in_memory(), |_| ())?;
    Ok((log.close()?.context("the log has no checker")?.finish()?, mesh))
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
