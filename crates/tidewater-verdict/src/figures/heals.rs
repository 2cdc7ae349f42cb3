//! How long groups took to settle after each heal, and in how many commits.

use serde::Serialize;

use super::millis;
use crate::{
    case::{Camps, Case},
    facts::Facts,
    history::{Fault, Group, Micros, Phase, UpdateState},
};

/// A heal, the end of a hold, or the quiet phase.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Heal {
    /// When, in seconds since load began.
    pub at_s: f64,
    /// The slowest group's time to settle. None if the next fault, or the end, came first.
    pub settle_ms: Option<f64>,
    /// The most commits made in one group meanwhile, winners and losers.
    pub commits: usize,
    /// Which group was the slowest.
    pub slowest_group: Option<Group>,
}

pub struct Heals(Vec<Watch>);

struct Watch {
    at: Micros,
    /// The next fault, or the end.
    until: Micros,
    /// The slowest group so far, and when it settled: `Micros::MAX` if it did not.
    slowest: Option<(Micros, Group)>,
}

impl Heals {
    pub fn new(run: &Facts) -> Heals {
        let (quiet, end) = (run.began(Phase::Quiet), run.began(Phase::End));
        let watch = |at, later: &[(Micros, Fault)]| {
            let next = later.iter().find(|(_, fault)| fault.harms());
            Watch { at, until: next.map_or(end, |&(at, _)| end.min(at)), slowest: None }
        };
        let heals = run.faults.iter().enumerate().filter(|(_, (at, fault))| {
            *at < quiet && matches!(fault, Fault::Heal | Fault::Release(_))
        });
        let heals = heals.map(|(index, &(at, _))| watch(at, &run.faults[index..]));
        Heals(heals.chain([watch(quiet, &[])]).collect())
    }

    pub fn measure(&mut self, case: &Case) {
        for watch in &mut self.0 {
            let settled = settled(case, watch.at, watch.until).unwrap_or(Micros::MAX);
            watch.slowest = watch.slowest.max(Some((settled, case.number)));
        }
    }

    pub fn finish(&self, run: &Facts) -> Vec<Heal> {
        let heal = |watch: &Watch| {
            let settled = watch.slowest.map_or(watch.at, |(settled, _)| settled);
            let meanwhile = watch.at..=settled.min(watch.until);
            let commits = run.groups.values().map(|group| {
                group.epochs.iter().filter(|epoch| meanwhile.contains(&epoch.reported.at)).count()
            });
            Heal {
                at_s: run.seconds(watch.at),
                settle_ms: (settled <= watch.until).then(|| millis(settled - watch.at)),
                commits: commits.max().unwrap_or(0),
                slowest_group: watch.slowest.filter(|_| settled > watch.at).map(|(_, group)| group),
            }
        };
        self.0.iter().map(heal).collect()
    }
}

/// When a group's live members first reported one epoch, with every earlier update of a running
/// starter applied or refused.
fn settled(case: &Case, healed: Micros, until: Micros) -> Option<Micros> {
    let earlier = || case.group.updates.iter().filter(|update| update.started.at <= healed);
    let words = earlier().flat_map(|update| &update.words).map(|word| word.said.at);
    // In a run on real processes, the quiet phase's own mending takes a moment.
    let quiet = healed == case.run.began(Phase::Quiet);
    let mending = case.run.faults.iter().filter(|(at, fault)| *at <= until && !fault.harms());
    let mended = mending.map(|&(at, _)| at).filter(|_| quiet).max().unwrap_or(0).max(healed);
    let mut times = case.changes(mended, until);
    times.extend(words.filter(|at| (mended..=until).contains(at)));
    times.sort_unstable();

    // Only what keeps members apart for good lets them differ, and not another hold.
    let lasting = case.reach.at(case.end);
    times.into_iter().find(|&at| {
        let pending = earlier().any(|update| {
            update.state_at(at) == UpdateState::Pending
                && case.is_running(update.starter, at)
                && case.run.node(update.starter).life_at(at) == update.life
        });
        !pending && Camps::new(case, at, |a, b| lasting.has_path(a, b)).are_at_peace()
    })
}
