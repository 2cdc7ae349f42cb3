//! How long messages took to be shown and saved.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Distribution, Sample, millis};
use crate::{
    case::{Case, Debt, Repaid},
    facts::MessageFacts,
    history::{CellIndex, Group, Id, Micros, Node, Phase},
    limits::{BUCKET_US, FEWEST_PAIRS_IN_A_CELL, SECOND_US, SETTLE_US, WORST_WAITS},
};

/// What the floor of the air figure allows for each owed pair, besides the text.
pub(super) const FLOOR_OVERHEAD_BYTES: u64 = 128;

const SIZE_CLASSES: [(&str, std::ops::RangeInclusive<usize>); 3] =
    [("3-9", 3..=9), ("10-99", 10..=99), ("100-500", 100..=usize::MAX)];

/// How many messages there were.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct MessageCounts {
    /// Accepted by their senders.
    pub sent: u64,
    /// Reported saved.
    pub saved: u64,
    /// Reported unsent.
    pub unsent: u64,
}

/// The longest that any member in reach waited for one message.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Wait {
    /// The wait.
    pub ms: f64,
    /// How much of it passed before the sender reported the message sealed.
    pub sealed_after_ms: Option<f64>,
    /// When the send was due, in seconds since load began.
    pub due_s: f64,
    /// The message.
    pub message: Id,
    /// Its group.
    pub group: Group,
    /// How many members its epoch had.
    pub group_size: usize,
    /// Who sent it.
    pub sender: Node,
    /// Who waited.
    pub reader: Node,
    /// How many members in reach waited at least half as long.
    pub others_as_slow: usize,
}

/// The waits for the messages that were due in five seconds of the run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Bucket {
    /// Its start, in seconds since load began.
    pub at_s: u64,
    /// As in the report.
    pub shown_ms: Distribution,
    /// As in the report.
    pub backlog_ms: Distribution,
}

#[derive(Default)]
pub struct Waits {
    pub counts: MessageCounts,
    pub shown: Sample,
    /// Those of them between nodes that were never paused.
    pub steady: Sample,
    pub backlog: Sample,
    pub saved: Sample,
    pub never_shown: u64,
    pub excused: u64,
    pub floor_bytes: u64,
    /// The worst first.
    pub worst: Vec<Wait>,
    by_size: [Sample; 3],
    by_cell: BTreeMap<CellIndex, Sample>,
    buckets: BTreeMap<u64, [Sample; 2]>,
}

impl Waits {
    pub fn measure(&mut self, case: &Case) {
        for message in &case.group.messages {
            let Some(call) = message.call else { continue };
            self.counts.sent += 1;
            self.counts.unsent += u64::from(message.unsent.is_some());
            if let Some(saved) = &message.saved {
                self.counts.saved += 1;
                let during = call.due..saved.reported.at;
                let waited = case.reach.time_while(during, |r| case.has_two_in_reach(message, r));
                self.saved.add(millis(waited));
            }
            self.measure_pairs(case, message, call.due);
        }
        self.worst.sort_by(|a, b| b.ms.total_cmp(&a.ms));
        self.worst.truncate(WORST_WAITS);
    }

    pub fn by_size(&mut self) -> BTreeMap<&'static str, Distribution> {
        let names = SIZE_CLASSES.iter().map(|&(name, _)| name);
        names.zip(self.by_size.iter_mut().map(Sample::distribution)).collect()
    }

    /// Of the cells with enough readings, the one with the longest p99. It is empty if there is none.
    pub fn worst_cell(&mut self) -> Distribution {
        let cells = self.by_cell.values_mut().map(Sample::distribution);
        let cells = cells.filter(|it| it.n >= FEWEST_PAIRS_IN_A_CELL);
        cells.reduce(|worst, it| if it.p99 > worst.p99 { it } else { worst }).unwrap_or_default()
    }

    pub fn over_time(&mut self) -> Vec<Bucket> {
        let bucket = |(index, [shown, backlog]): (&u64, &mut [Sample; 2])| Bucket {
            at_s: index * BUCKET_US / SECOND_US,
            shown_ms: shown.distribution(),
            backlog_ms: backlog.distribution(),
        };
        self.buckets.iter_mut().map(bucket).collect()
    }

    fn measure_pairs(&mut self, case: &Case, message: &MessageFacts, due: Micros) {
        let (Some(roster), Some(text)) = (case.group.roster_of(message), message.text()) else {
            return;
        };
        let class = SIZE_CLASSES.iter().position(|(_, sizes)| sizes.contains(&roster.size()));
        let since_load = due.saturating_sub(case.run.began(Phase::Load));
        let [shown_then, backlog_then] = self.buckets.entry(since_load / BUCKET_US).or_default();
        let mut live = Vec::new();
        for debt in case.debts(message) {
            let Debt { reader, first_shown, repaid, is_ahead } = debt;
            self.never_shown += u64::from(matches!(repaid, Repaid::No { .. }));
            self.excused += u64::from(repaid == Repaid::Excused);
            if !debt.stands() {
                continue;
            }
            self.floor_bytes += u64::from(text.0) + FLOOR_OVERHEAD_BYTES;
            let during = due..first_shown.unwrap_or(case.end);
            let ms = millis(case.reach.time_while(during, |r| r.joins(message.sender, reader)));
            let lately = due.saturating_sub(SETTLE_US)..due;
            if !is_ahead
                && case.reach.first_break(lately, |r| r.joins(message.sender, reader)).is_none()
            {
                self.shown.add(ms);
                shown_then.add(ms);
                let paused = &case.run.paused;
                if !paused.is_empty()
                    && ![message.sender, reader].iter().any(|it| paused.contains(it))
                {
                    self.steady.add(ms);
                }
                class.into_iter().for_each(|class| self.by_size[class].add(ms));
                if let Some(cell) = case.run.cell_of(reader, due) {
                    self.by_cell.entry(cell).or_default().add(ms);
                }
                live.push((ms, reader));
            } else {
                self.backlog.add(ms);
                backlog_then.add(ms);
            }
        }
        let Some(&(ms, reader)) = live.iter().max_by(|a, b| a.0.total_cmp(&b.0)) else { return };
        let sealed = message.seals.first().and_then(|seal| seal.reported);
        self.worst.push(Wait {
            ms,
            sealed_after_ms: sealed.map(|(moment, _)| millis(moment.at.saturating_sub(due))),
            due_s: case.run.seconds(due),
            message: message.id,
            group: case.number,
            group_size: roster.size(),
            sender: message.sender,
            reader,
            others_as_slow: live.iter().filter(|other| other.0 >= ms / 2.0).count() - 1,
        });
    }
}
