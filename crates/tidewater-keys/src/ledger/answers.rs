//! Which of a person's removals have been answered.
//!
//! A join of a later seat *answers* the removals that it has seen. One that nothing answers keeps its
//! person out, whatever seats they have been given elsewhere. Each may be answered by another join, so
//! someone whom both sides of a split have removed and invited again is in.

use super::{
    graph::{Meter, Past},
    update::Cause,
};

/// Some of a [`File`]'s removals, by their places in it.
#[derive(Clone, Debug, Default)]
pub struct Which(Vec<u64>);

impl Which {
    pub fn add(&mut self, place: usize) {
        self.0.resize(self.0.len().max(place / 64 + 1), 0);
        self.0[place / 64] |= 1 << (place % 64);
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub fn meets(&self, other: &Which) -> bool {
        self.0.iter().zip(&other.0).any(|(a, b)| a & b != 0)
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    fn has(&self, place: usize) -> bool {
        self.0.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
    }

    fn first(&self) -> Option<usize> {
        let at = self.0.iter().position(|&word| word != 0)?;
        Some(64 * at + self.0[at].trailing_zeros() as usize)
    }
}

impl FromIterator<usize> for Which {
    fn from_iter<I: IntoIterator<Item = usize>>(places: I) -> Which {
        let mut which = Which::default();
        places.into_iter().for_each(|place| which.add(place));
        which
    }
}

/// A removal that has to be seen.
#[derive(Clone, Copy, Debug)]
pub struct Removal {
    /// Its position in the ledger.
    pub at: usize,
    pub generation: u32,
    pub cause: Cause,
}

/// A grant, which has seen the first `had` removals but for the `missed`. That is nearly always none.
#[derive(Clone, Debug)]
struct Answer {
    grant: usize,
    had: usize,
    missed: Which,
}

/// One person's removals, and the grants that may answer them, each in the order in which they came.
#[derive(Clone, Debug, Default)]
pub struct File {
    removals: Vec<Removal>,
    answers: Vec<Answer>,
}

impl File {
    /// Returns its place.
    pub fn on_removal(&mut self, removal: Removal) -> usize {
        self.removals.push(removal);
        self.removals.len() - 1
    }

    /// A grant has come that has seen all of the removals so far, but for the `missed`.
    pub fn on_answer(&mut self, grant: usize, missed: Which) {
        self.answers.push(Answer { grant, had: self.removals.len(), missed });
    }

    /// The removals that a past lacks, of the generations `below` that one.
    pub fn missed_by(&self, past: &Past, below: u32, meter: &Meter) -> Which {
        let first = self.removals.partition_point(|it| it.at < past.floor());
        meter.add(self.removals.len() - first);
        let is_missed = |it: &Removal| it.generation < below && !past.has(it.at);
        (first..self.removals.len()).filter(|&place| is_missed(&self.removals[place])).collect()
    }

    /// Those of these removals that [bind](Cause::binds).
    pub fn binding(&self, these: &Which) -> Which {
        let places = these.first().unwrap_or(self.removals.len())..self.removals.len();
        places.filter(|&it| these.has(it) && self.removals[it].cause.binds()).collect()
    }

    /// The removals at the positions that `count`.
    pub fn counted(&self, count: impl Fn(usize) -> bool, meter: &Meter) -> Which {
        meter.add(self.removals.len());
        (0..self.removals.len()).filter(|&place| count(self.removals[place].at)).collect()
    }

    /// Those of the `open` removals that no grant has seen which `holds`.
    pub fn unanswered(
        &self,
        mut open: Which,
        holds: impl Fn(usize) -> bool,
        meter: &Meter,
    ) -> impl Iterator<Item = &Removal> {
        for Answer { grant, had, missed } in self.answers.iter().rev() {
            meter.add(1 + open.0.len());
            // No earlier grant has seen more.
            let Some(first) = open.first().filter(|first| first < had) else { break };
            if holds(*grant) {
                for (at, word) in open.0.iter_mut().enumerate().skip(first / 64) {
                    let later = u64::MAX.unbounded_shl(had.saturating_sub(64 * at) as u32);
                    *word &= later | missed.0.get(at).copied().unwrap_or(0);
                }
            }
        }
        let places = open.first().unwrap_or(self.removals.len())..self.removals.len();
        places.filter(move |&place| open.has(place)).map(|place| &self.removals[place])
    }
}
