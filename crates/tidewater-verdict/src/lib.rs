//! Judges a drill's history against the five promises, and reports its figures.
//!
//! This crate shares no code with the node. All that it knows of a run is its [`history`], which
//! passes through four stages, each using only those before it:
//!
//! 1. `facts` files the records by subject as they stream past.
//! 2. `case` reads one group's facts in the promises' terms: seats, reach, camps and debts.
//! 3. `promises` and `figures` judge and measure a case.
//! 4. [`report`] puts the results together.
//!
//! `scenarios/FORMAT.md` says what is judged, and this crate's README how its words are read.

mod case;
mod error;
mod facts;
mod figures;
pub mod history;
mod limits;
mod promises;
pub mod report;

use std::path::Path;

use case::Case;
pub use error::Error;
use facts::Facts;
use history::{Group, Node, Phase, Record};
pub use report::Report;

/// Judges `history`, and writes `report.json` and `report.html` into the folder `out`.
pub fn judge_file(history: &Path, out: &Path) -> Result<Report, Error> {
    let mut checker = Checker::default();
    for record in history::Reader::open(history)? {
        checker.observe(&record?);
    }
    let report = checker.finish()?;
    report.write(out)?;
    Ok(report)
}

/// Takes a history a record at a time, and then judges it.
#[derive(Default)]
pub struct Checker {
    facts: Facts,
    /// What was wrong with the first record that made no sense.
    flaw: Option<String>,
}

impl Checker {
    /// Takes the next record.
    pub fn observe(&mut self, record: &Record) {
        if self.flaw.is_none()
            && let Err(flaw) = self.facts.observe(record)
        {
            self.flaw = Some(format!("line {}: {flaw}", self.facts.now.line));
        }
    }

    /// Whether the drain may end: every message is shown wherever it is owed, and its sender has
    /// heard so. It may look at every message, so ask about once a second.
    pub fn drained(&self) -> bool {
        self.flaw.is_some() || Case::all(&self.facts).all(|case| promises::is_drained(&case))
    }

    /// Those of these `others` whom a node can't reach in a group just now.
    pub fn out_of_reach(&self, group: Group, node: Node, others: &[Node]) -> Vec<Node> {
        if self.flaw.is_some() {
            return Vec::new();
        }
        let case = Case::of(&self.facts, group);
        let reach = case.reach.at(case.end);
        others.iter().copied().filter(|&other| !reach.joins(node, other)).collect()
    }

    /// Gives the verdict.
    pub fn finish(self) -> Result<Report, Error> {
        let phases = [Phase::Load, Phase::Quiet, Phase::End];
        let missing = phases.into_iter().find(|phase| !self.facts.phases.contains_key(phase));
        let flaw = self.flaw.or(missing.map(|phase| format!("it stops before phase {phase:?}")));
        match (flaw, &self.facts.header) {
            (None, Some(header)) => Ok(Report::of(header, &self.facts)),
            (flaw, _) => Err(Error::Unusable(flaw.unwrap_or_default())),
        }
    }
}
