//! The five promises. Each file takes one group's [`Case`] and reports the clauses that it breaks.

mod agreement;
mod convergence;
mod findings;
mod order;
mod removal;
mod saved;
mod words;

pub use findings::{Clause, Findings, Promise, Tally, Violation};
pub use order::check_inboxes;
pub use saved::is_drained;

use crate::case::Case;

pub fn check(case: &Case, findings: &mut Findings) {
    saved::check(case, findings);
    agreement::check(case, findings);
    convergence::check(case, findings);
    removal::check(case, findings);
    order::check(case, findings);
    words::check(case, findings);
}
