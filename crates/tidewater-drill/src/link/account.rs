//! Where each channel's time went: the report's part of the [tables](super::Tables).

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::tables::{Channel, STEP_S, Step};
use crate::time::{self, Micros};

/// A channel is full in a step in which it is offered this share of its time.
const FULL: f64 = 0.9;
/// The kinds that only keep links and groups in step. Handshakes are counted apart.
const UPKEEP: [&str; 5] = ["ack", "probe", "ping", "knock or echo", "hello"];

/// One channel's account.
#[derive(Debug, Serialize)]
pub struct Account {
    /// Such as `Air(2)` or `Uplink(5)`, by the position of the cell.
    pub channel: String,
    /// The pairs of nodes that have sent across it.
    pub pairs: usize,
    /// The whole time.
    pub all: Shares,
    /// Only the steps in which it was full, if there were any.
    pub full: Option<Shares>,
}

/// A channel in some steps. Shares are of the time for which it carried something.
#[derive(Debug, Serialize)]
pub struct Shares {
    /// How long those steps were.
    pub seconds: u32,
    /// The share of that time which it was asked for, also by what it dropped.
    pub offered: f64,
    /// For how long it carried something.
    pub carried_s: f64,
    /// The most pairs in one step.
    pub most_pairs: usize,
    /// Messages, keys and files that their receiver had not been sent yet.
    pub first_delivery: f64,
    /// Acks, probes, knocks and hellos.
    pub upkeep: f64,
    /// On an uplink or a pipe: pushes of what it had brought someone before, in another frame.
    pub pushed_again: f64,
    /// Likewise, answers.
    pub fetched_again: f64,
    /// Each kind of frame, or of datagram with none.
    pub kinds: BTreeMap<String, f64>,
}

impl Account {
    pub(super) fn of(name: String, channel: &Channel, steps: u32) -> Account {
        let is_full =
            |it: &&Step| it.table.total().offered as f64 >= FULL * f64::from(STEP_S) * 1e6;
        let full = Vec::from_iter(channel.steps.values().filter(is_full));
        Account {
            channel: name,
            pairs: channel.pairs.len(),
            all: Shares::of(&Vec::from_iter(channel.steps.values()), steps),
            full: (!full.is_empty()).then(|| Shares::of(&full, full.len() as u32)),
        }
    }
}

impl Shares {
    fn of(steps: &[&Step], count: u32) -> Shares {
        let rows = || steps.iter().flat_map(|it| &it.table.0);
        let carried: Micros = rows().map(|it| it.1.carried).sum();
        let share = |time: Micros| (1e4 * time as f64 / carried.max(1) as f64).round() / 1e4;
        let again = |is_answer| {
            share(
                rows().filter(|it| (it.0.kind == "answer") == is_answer).map(|it| it.1.again).sum(),
            )
        };
        let mut kinds = BTreeMap::<String, Micros>::new();
        for (cargo, row) in rows() {
            let name = format!("{} {}", cargo.kind, cargo.topic).trim_end().to_owned();
            *kinds.entry(name).or_default() += row.carried;
        }
        let seconds = count * STEP_S;
        Shares {
            seconds,
            offered: time::to_seconds(rows().map(|it| it.1.offered).sum()) / f64::from(seconds),
            carried_s: time::to_seconds(carried),
            most_pairs: steps.iter().map(|it| it.pairs).max().unwrap_or(0),
            first_delivery: share(rows().map(|it| it.1.first).sum()),
            upkeep: share(
                rows().filter(|it| UPKEEP.contains(&it.0.kind)).map(|it| it.1.carried).sum(),
            ),
            pushed_again: again(false),
            fetched_again: again(true),
            kinds: kinds.into_iter().map(|(name, time)| (name, share(time))).collect(),
        }
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {} pairs: {}", self.channel, self.pairs, self.all)?;
        self.full.iter().try_for_each(|it| write!(f, "\n  full for {} s: {it}", it.seconds))
    }
}

impl fmt::Display for Shares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [offered, first, upkeep, pushed, fetched] =
            [self.offered, self.first_delivery, self.upkeep, self.pushed_again, self.fetched_again]
                .map(|it| 100.0 * it);
        write!(f, "offered {offered:.0}%; first delivery {first:.0}%, upkeep {upkeep:.0}%")?;
        if pushed + fetched > 0.0 {
            write!(f, ", pushed again {pushed:.0}%, fetched again {fetched:.0}%")?;
        }
        write!(f, "; up to {} pairs in {STEP_S} s", self.most_pairs)
    }
}
