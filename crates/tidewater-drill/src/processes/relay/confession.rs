//! How much the relay itself added to the links' delay and loss.

use std::fmt;

use hdrhistogram::Histogram;

use crate::time::{MILLISECOND, Micros};

/// A relay that is later than this at its 99th percentile has tested itself, and not the nodes.
const MOST_LATENESS: Micros = 250 * MILLISECOND;

/// The relay's own faults since set-up. Its `Display` is a sentence for the report.
pub struct Confession {
    /// How long after their time the datagrams were delivered.
    pub(super) lateness: Histogram<u64>,
    /// By the relay's sockets and queues.
    pub(super) dropped: u64,
    /// By the sockets of the nodes that still run, since they started.
    pub(super) dropped_at_nodes: u64,
}

impl Confession {
    /// Whether 99 in 100 were in time. One that the relay dropped was not.
    pub fn kept_up(&self) -> bool {
        let in_time = self.lateness.count_between(0, MOST_LATENESS);
        in_time * 100 >= (self.lateness.len() + self.dropped) * 99
    }
}

impl fmt::Display for Confession {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, most] =
            [0.5, 0.99, 1.0].map(|at| self.lateness.value_at_quantile(at) as f64 / 1e3);
        write!(
            f,
            "After set-up the relay delivered {} datagrams, late by {p50:.2} ms (p50), {p99:.2} ms \
             (p99) and {most:.1} ms at most, and dropped {} by itself. The kernel dropped {} at the \
             nodes that still run.",
            self.lateness.len(),
            self.dropped,
            self.dropped_at_nodes,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_has_not_kept_up_if_over_one_in_a_hundred_was_late_or_dropped() {
        let kept_up = |late, dropped| {
            let mut lateness = Histogram::new(2).unwrap();
            lateness.record_n(240 * MILLISECOND, 990).unwrap();
            lateness.record_n(260 * MILLISECOND, late).unwrap();
            Confession { lateness, dropped, dropped_at_nodes: 1000 }.kept_up()
        };
        assert!(kept_up(5, 5) && !kept_up(11, 0) && !kept_up(5, 6));
    }
}
