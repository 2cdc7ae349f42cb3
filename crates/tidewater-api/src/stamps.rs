//! When the latest events became durable, so that a client can tell how far behind it reads.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

/// The syncs that are remembered: some seconds of the busiest node.
const KEPT: usize = 1024;

/// When a sync ended, by both of the machine's clocks.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Stamp {
    /// The wall clock, which a client on another machine can compare with its own.
    pub wall: SystemTime,
    /// `CLOCK_MONOTONIC`, which never steps.
    pub monotonic: Duration,
}

/// For each of the last syncs that had events, its last cursor and when it ended.
#[derive(Default)]
pub struct Stamps(VecDeque<(u64, Stamp)>);

impl Stamps {
    /// The events up to `cursor` are durable now.
    pub fn note(&mut self, cursor: u64, now: Stamp) {
        // A damaged disk is set aside, and its log begins again.
        while self.0.pop_back_if(|(last, _)| *last > cursor).is_some() {}
        if self.0.back().is_none_or(|&(last, _)| last < cursor) {
            self.0.drain(..self.0.len().saturating_sub(KEPT - 1));
            self.0.push_back((cursor, now));
        }
    }

    /// A time by which this event was durable. It is exact unless that sync has been forgotten.
    pub fn durable_by(&self, cursor: u64) -> Option<Stamp> {
        self.0.get(self.0.partition_point(|&(last, _)| last < cursor)).map(|&(_, at)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_is_never_dated_before_its_sync() {
        let at = |second| {
            let monotonic = Duration::from_secs(second);
            Stamp { wall: SystemTime::UNIX_EPOCH + monotonic, monotonic }
        };
        let mut stamps = Stamps::default();
        (1..=2000).for_each(|sync| stamps.note(10 * sync, at(sync)));
        stamps.note(20_000, at(3000));

        assert_eq!(stamps.durable_by(19_990), Some(at(1999)));
        assert_eq!(stamps.durable_by(19_991), Some(at(2000)));
        assert_eq!(stamps.durable_by(20_001), None);
        assert!(stamps.durable_by(10) > Some(at(1)));
    }
}
