//! The five promises. Each file takes one group's [`Case`] and reports the clauses that it breaks.

mod admission;
mod agreement;
mod answers;
mod convergence;
mod findings;
mod order;
mod removal;
mod saved;
mod words;

pub use admission::turned_away;
pub use findings::{Clause, Findings, Promise, Tally, Violation};
pub use order::check_inboxes;

use crate::case::Case;

pub fn check(case: &Case, findings: &mut Findings) {
    saved::check(case, findings);
    agreement::check(case, findings);
    convergence::check(case, findings);
    removal::check(case, findings);
    order::check(case, findings);
    words::check(case, findings);
    admission::check(case, findings);
}

/// Whether every send has been taken and has got wherever it is owed, and its sender has heard so.
pub fn is_drained(case: &Case) -> bool {
    admission::still_turned_away(case).next().is_none() && saved::is_drained(case)
}
