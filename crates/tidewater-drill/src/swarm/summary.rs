//! What came of many seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use super::{Failure, Outlook, Trial};

/// How many seeds the summary names for each kind of failure.
const SEEDS_NAMED: usize = 8;

/// What came of many seeds. Its `Display` is for a terminal.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many seeds were run.
    pub seeds: u64,
    /// How many of them failed.
    pub failed: u64,
    schisms: u64,
    /// How many passed only because some members could not know each other's addresses.
    waived: u64,
    without_pipes: Tally,
    with_pipes: Tally,
    by_trait: BTreeMap<&'static str, Tally>,
    /// The seeds for each kind of failure, each after the length of its scenario file.
    kinds: BTreeMap<String, Vec<(usize, u64)>>,
    /// How many milliseconds each quiet phase took to settle, and its seed. Broken promises are
    /// too rare to steer by, and the tail of these shows how near the rest came.
    settled: BTreeSet<(u64, u64)>,
}

#[derive(Debug, Default)]
struct Tally {
    seeds: u64,
    wrong: u64,
    stuck: u64,
    late: u64,
}

impl Summary {
    /// How many seeds have failed in this way.
    pub fn count(&self, failure: &Failure) -> usize {
        self.kinds.get(&failure.kind).map_or(0, Vec::len)
    }

    pub(super) fn add(&mut self, seed: u64, length: usize, trial: &Trial) {
        self.seeds += 1;
        self.failed += u64::from(!trial.failures.is_empty());
        self.schisms += u64::from(trial.schism);
        self.waived += u64::from(trial.waived);
        let has_pipes = trial.traits.has_pipes_or_uplinks();
        if has_pipes { &mut self.with_pipes } else { &mut self.without_pipes }.add(trial);
        trial.traits.names().for_each(|name| self.by_trait.entry(name).or_default().add(trial));
        self.settled.extend(trial.settle_ms.map(|ms| (ms as u64, seed)));
        for failure in &trial.failures {
            self.kinds.entry(failure.kind.clone()).or_default().push((length, seed));
        }
    }

    fn write_kinds(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.kinds.iter().try_for_each(|(kind, seeds)| {
            let shortest_first = BTreeSet::from_iter(seeds).into_iter();
            let simplest: Vec<_> = shortest_first.take(SEEDS_NAMED).map(|(_, seed)| seed).collect();
            writeln!(f, "{:>7}  {kind}; simplest seeds {simplest:?}", seeds.len())
        })
    }

    /// The traits with which most fails come first.
    fn write_tallies(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut traits = Vec::from_iter(&self.by_trait);
        traits.sort_by(|(_, a), (_, b)| b.failed_share().total_cmp(&a.failed_share()));
        writeln!(f, "  seeds  wrong  stuck   late  failed")?;
        traits.iter().try_for_each(|(name, tally)| writeln!(f, "{tally}  with {name}"))?;
        writeln!(f, "{}  ALL WITHOUT PIPES OR UPLINKS", self.without_pipes)?;
        writeln!(f, "{}  ALL WITH PIPES OR UPLINKS", self.with_pipes)
    }
}

impl Tally {
    fn add(&mut self, trial: &Trial) {
        self.seeds += 1;
        match trial.outlook {
            Some(Outlook::Wrong(_)) => self.wrong += 1,
            Some(Outlook::Stuck(_)) => self.stuck += 1,
            Some(Outlook::Late { .. }) => self.late += 1,
            None => {}
        }
    }

    fn failed_share(&self) -> f64 {
        (self.wrong + self.stuck + self.late) as f64 / self.seeds.max(1) as f64
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { seeds, wrong, stuck, late } = self;
        write!(f, "{seeds:>7}{wrong:>7}{stuck:>7}{late:>7}{:>7.2}%", self.failed_share() * 100.0)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.failed > 0 {
            self.write_kinds(f)?;
            self.write_tallies(f)?;
        }
        let at = |per_mille| self.settled.iter().nth(self.settled.len() * per_mille / 1000);
        if let [Some((p50, _)), Some((p99, _)), Some((p999, _)), Some((most, seed))] =
            [at(500), at(990), at(999), self.settled.last()]
        {
            writeln!(f, "settle_ms p50 {p50}, p99 {p99}, p99.9 {p999}, max {most} (seed {seed})")?;
        }
        let slow = |ms| self.settled.iter().filter(|(it, _)| *it > ms).count();
        writeln!(f, "{} took over 3 s to agree, and {} over 6 s", slow(3000), slow(6000))?;
        writeln!(f, "{} seeds, of which {} ended in a schism", self.seeds, self.schisms)?;
        writeln!(f, "{} passed only by a waiver, for want of an address", self.waived)?;
        write!(f, "{} passed, {} failed", self.seeds - self.failed, self.failed)
    }
}
