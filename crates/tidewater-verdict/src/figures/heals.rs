//! How long groups took to settle after each heal or recovery, and in how many commits.

use rustc_hash::FxHashSet;
use serde::Serialize;

use super::millis;
use crate::{
    case::{Camps, Case},
    facts::Facts,
    history::{Fault, Group, Micros, Node, Phase, Recovery, UpdateState},
};

/// A heal, the end of a hold, the quiet phase, or an event to recover from.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Heal {
    /// Which of those, as a scenario would name it.
    pub after: String,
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
    after: String,
    at_s: f64,
    at: Micros,
    /// When the last of its nodes was acted on. With real processes that takes a moment.
    done: Micros,
    /// The next fault, or the end.
    until: Micros,
    /// The slowest group so far, and when it settled: `Micros::MAX` if it did not.
    slowest: Option<(Micros, Group)>,
}

impl Watch {
    fn new<'a>(
        run: &Facts,
        after: &str,
        at: Micros,
        later: impl IntoIterator<Item = &'a (Micros, Fault)>,
    ) -> Watch {
        let end = run.began(Phase::End);
        let next = later.into_iter().find(|(_, fault)| fault.harms());
        let until = next.map_or(end, |&(at, _)| end.min(at));
        Watch { after: after.into(), at_s: run.seconds(at), at, done: at, until, slowest: None }
    }
}

impl Heals {
    /// Each heal and end of a hold, and last the quiet phase.
    pub fn new(run: &Facts) -> Heals {
        let (quiet, end) = (run.began(Phase::Quiet), run.began(Phase::End));
        let heals = run.faults.iter().enumerate().filter(|(_, (at, fault))| {
            *at < quiet && matches!(fault, Fault::Heal | Fault::Release(_))
        });
        let heals = heals
            .map(|(index, (at, fault))| Watch::new(run, fault.name(), *at, &run.faults[index..]));
        let mending = run.faults.iter().filter(|(at, fault)| *at <= end && !fault.harms());
        let done = mending.map(|&(at, _)| at).fold(quiet, Micros::max);
        Heals(heals.chain([Watch { done, ..Watch::new(run, "quiet", quiet, &[]) }]).collect())
    }

    /// Each `start`, `resume`, `roam` and `set_link`.
    pub fn recoveries(run: &Facts) -> Heals {
        let watch = |(at, earlier, recovery): &(Micros, usize, Recovery)| {
            let mut awaited: FxHashSet<Node> = recovery.nodes.iter().copied().collect();
            let (own, others): (Vec<_>, Vec<_>) =
                run.faults[*earlier..].iter().partition(|(_, fault)| {
                    let named = fault.nodes().filter(|_| fault.name() == recovery.event);
                    named.filter(|node| awaited.remove(node)).count() > 0
                });
            let done = own.last().map_or(*at, |&&(at, _)| at);
            let others = others.into_iter().filter(|&&(at, _)| at >= done);
            Watch { at_s: recovery.at_s, done, ..Watch::new(run, &recovery.event, *at, others) }
        };
        Heals(run.recoveries.iter().map(watch).collect())
    }

    pub fn measure(&mut self, case: &Case) {
        for watch in &mut self.0 {
            let settled = settled(case, watch).unwrap_or(Micros::MAX);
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
                after: watch.after.clone(),
                at_s: watch.at_s,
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
fn settled(case: &Case, watch: &Watch) -> Option<Micros> {
    let Watch { at: healed, done, until, .. } = *watch;
    let earlier = || case.group.updates.iter().filter(|update| update.started.at <= healed);
    let words = earlier().flat_map(|update| &update.words).map(|word| word.said.at);
    let mut times = case.changes(done, until);
    times.extend(words.filter(|at| (done..=until).contains(at)));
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
