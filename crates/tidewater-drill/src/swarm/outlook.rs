//! What would have become of a failed run, given time.
//!
//! A run may end at the tenth second of quiet, and then a slow heal looks like a wrong roster or a
//! lost update. Running on tells them apart. It sorts failures, and excuses none.

use std::{collections::BTreeSet, fmt};

use tidewater_verdict::{Report, report::Clause};

use crate::scenario::Scenario;

/// With the quiet phase, a minute: several times the longest wait that a node gives up after.
const LONG_DRAIN_S: f64 = 50.0;

/// How a failed run stands after a minute of quiet.
#[derive(Clone, Debug, PartialEq)]
pub enum Outlook {
    /// Every promise but the ten seconds held.
    Late {
        /// When the last disagreement ended, in the quiet.
        right_after_ms: f64,
    },
    /// These clauses were still broken, and each says that something has yet to happen.
    Stuck(BTreeSet<Clause>),
    /// These were broken in a way that no wait can mend.
    Wrong(BTreeSet<Clause>),
}

impl Outlook {
    /// The same run, which goes on for longer.
    pub(super) fn prolong(scenario: &Scenario) -> Scenario {
        Scenario { min_drain_s: scenario.min_drain_s.max(LONG_DRAIN_S), ..scenario.clone() }
    }

    /// Reads the report of a prolonged run.
    pub(super) fn of(report: &Report) -> Outlook {
        use Clause::*;
        let agreed = report.diagnostics.agreed_for_good_ms;
        let only_late = |clause: &Clause| {
            agreed.is_some() && matches!(clause, DifferentEpochs | DifferentWhenCalm | SilentSchism)
        };
        let broken = report.diagnostics.broken.keys().copied();
        let lasting: BTreeSet<Clause> = broken.filter(|clause| !only_late(clause)).collect();
        let is_wrong = |clause: &Clause| match clause {
            NeverShown | NeverSaved | NeverSent | Unaccounted | TurnedAway => false,
            DifferentEpochs | DifferentWhenCalm | SilentSchism => false,
            // While members disagree, some of them lack an update.
            WrongRoster | UntrueWord => agreed.is_some(),
            SavedTooEarly | OtherText | TwoRosters | TwoKeys => true,
            ShownToRemoved | EpochListsRemoved | OpenedByRemoved => true,
            OutOfOrder | ShownTwice | InboxChanged => true,
        };
        match agreed {
            _ if lasting.iter().any(is_wrong) => Outlook::Wrong(lasting),
            Some(right_after_ms) if lasting.is_empty() => Outlook::Late { right_after_ms },
            _ => Outlook::Stuck(lasting),
        }
    }
}

impl fmt::Display for Outlook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outlook::Late { right_after_ms } => {
                write!(f, "late: right after {:.1} s", right_after_ms / 1000.0)
            }
            Outlook::Stuck(clauses) => write!(f, "stuck: {clauses:?}"),
            Outlook::Wrong(clauses) => write!(f, "wrong: {clauses:?}"),
        }
    }
}
