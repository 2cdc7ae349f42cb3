//! When the last disagreement of a run ended. No promise is judged by it: it tells a run that was
//! late from one that was stuck.

use super::millis;
use crate::{
    case::Case,
    history::{Micros, Phase},
};

/// How far into the quiet phase the slowest group came to agree for good. None if one never did.
pub struct Accord(Option<Micros>);

impl Accord {
    pub fn new() -> Accord {
        Accord(Some(0))
    }

    pub fn measure(&mut self, case: &Case) {
        let quiet = case.run.began(Phase::Quiet).min(case.end);
        let agrees = |at: &Micros| case.camps(*at).are_at_peace();
        let since = case.changes(quiet, case.end).into_iter().rev().take_while(agrees).last();
        self.0 = self.0.zip(since).map(|(slowest, since)| slowest.max(since - quiet));
    }

    pub fn after_ms(&self) -> Option<f64> {
        self.0.map(millis)
    }
}
