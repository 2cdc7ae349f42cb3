//! What would have become of a failed run, given time.
//!
//! A run may end at the tenth second of quiet, and then a slow heal looks like a wrong roster or a
//! lost update. Running on tells them apart. It sorts failures, and excuses none.

use std::{collections::BTreeSet, fmt};

use anyhow::Result;
use tidewater_verdict::{Report, report::Clause};

use crate::scenario::Scenario;

/// With the quiet phase, a minute: several times the longest wait that a node gives up after.
const LONG_DRAIN_S: f64 = 50.0;
/// A run that is stuck even then drains for this long at least, and at most. Few jams last longer.
const LAST_DRAIN_S: (f64, f64) = (300.0, 900.0);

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
    /// Runs a failed scenario on. While it is stuck, a wrong answer may look like one that has yet
    /// to come, so such a run is taken to its end.
    pub(super) fn find(
        scenario: &Scenario,
        simulate: impl Fn(&Scenario) -> Result<Report>,
    ) -> Result<Outlook> {
        let after = |(least, most): (f64, f64)| {
            let (min_drain_s, drain_s) =
                (scenario.min_drain_s.max(least), scenario.drain_s.max(most));
            simulate(&Scenario { min_drain_s, drain_s, ..scenario.clone() })
                .map(|it| Outlook::of(&it))
        };
        let outlook = after((LONG_DRAIN_S, LONG_DRAIN_S))?;
        let end = matches!(outlook, Outlook::Stuck(_)).then(|| after(LAST_DRAIN_S)).transpose()?;
        Ok(end.filter(|end| matches!(end, Outlook::Wrong(_))).unwrap_or(outlook))
    }

    /// How a run stands at its end. One that broke nothing is late by as long as it took to agree.
    pub fn of(report: &Report) -> Outlook {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The outlook of a run whose members agree after 142 s, and which breaks this clause until `until_s`.
    fn outlook(clause: Clause, until_s: f64) -> Outlook {
        let text = "nodes = 3\nduration_s = 1\ngroups = [{ name = 'ops', size = 3 }]";
        let scenario: Scenario = text.parse().unwrap();
        let sound = super::super::simulate(&scenario).unwrap().0;
        let simulate = |Scenario { min_drain_s, .. }: &Scenario| {
            let mut report = sound.clone();
            report.diagnostics.agreed_for_good_ms = (*min_drain_s > 142.0).then_some(142_000.0);
            report.diagnostics.broken.extend((*min_drain_s < until_s).then_some((clause, 1)));
            Ok(report)
        };
        Outlook::find(&scenario, simulate).unwrap()
    }

    #[test]
    fn a_run_that_is_stuck_after_a_minute_is_wrong_if_it_ends_so() {
        let untrue = BTreeSet::from([Clause::UntrueWord]);
        assert_eq!(outlook(Clause::UntrueWord, f64::MAX), Outlook::Wrong(untrue.clone()));
        assert_eq!(outlook(Clause::UntrueWord, 142.0), Outlook::Stuck(untrue));
    }
}
