//! Judges a drill's history against the five promises, and reports its figures.
//!
//! This crate shares no code with the node. All that it knows of a run is its [`history`].

mod error;
pub mod history;

use std::{fmt, path::Path};

pub use error::Error;
use history::Record;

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
pub struct Checker {}

impl Checker {
    /// Takes the next record.
    pub fn observe(&mut self, _record: &Record) {}

    /// Whether the drain may end: everything owed has been shown, and nothing is pending.
    /// It looks at every message, so ask about once a second.
    pub fn drained(&self) -> bool {
        false
    }

    /// Gives the verdict.
    pub fn finish(self) -> Result<Report, Error> {
        Err(Error::Unusable("the checker is not written yet".into()))
    }
}

/// The verdict and the figures. Its `Display` is a summary for a terminal.
pub struct Report {}

impl Report {
    /// Whether every promise held.
    pub fn held(&self) -> bool {
        false
    }

    /// Writes `report.json` and `report.html` into the folder `out`.
    pub fn write(&self, _out: &Path) -> Result<(), Error> {
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, _: &mut fmt::Formatter<'_>) -> fmt::Result {
        Ok(())
    }
}
