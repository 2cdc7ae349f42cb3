//! The failure detector: what one peer's silence means.
//!
//! It counts timeouts in a row, and never the time that has passed. So a peer whom this node had no
//! budget to try is not blamed, and nor is one whose answers may be waiting in a queue.

use super::{Reach, tuning};
use crate::time::Instant;

pub struct Detector {
    /// Up, down or unknown: what was last concluded.
    verdict: Reach,
    /// Timeouts since the last answer, counted once for all that was in flight together.
    strikes: u8,
    struck_at: Instant,
    /// Whether the links lose so much that those may well be chance.
    pub may_be_chance: bool,
    /// Whether the last may have been a queue's doing.
    pub may_be_queued: bool,
    pub first_struck_at: Option<Instant>,
    /// Once frames are no longer repeated: the pings that it has missed since.
    missed_pings: Option<u8>,
    pub answered_at: Option<Instant>,
    /// Whether it is down only on another node's word, and whether no such word will do.
    pub is_condemned: bool,
    pub is_awaited: bool,
    /// Whether it has been reported gone since it last answered.
    pub is_doubted: bool,
}

impl Detector {
    pub fn new() -> Detector {
        Detector {
            verdict: Reach::Unknown,
            strikes: 0,
            struck_at: Instant::default(),
            may_be_chance: false,
            may_be_queued: false,
            first_struck_at: None,
            missed_pings: None,
            answered_at: None,
            is_condemned: false,
            is_awaited: false,
            is_doubted: false,
        }
    }

    pub fn reach(&self) -> Reach {
        match self.verdict {
            Reach::Up | Reach::Unknown if self.strikes >= tuning::SUSPECT_STRIKES => Reach::Suspect,
            verdict => verdict,
        }
    }

    /// The same, leaving suspicion aside.
    pub fn verdict(&self) -> Reach {
        self.verdict
    }

    pub fn strikes(&self) -> u8 {
        self.strikes
    }

    /// The same, less the last if that was a false alarm about what was sent at this time.
    pub fn strikes_before(&self, sent_at: Instant) -> u8 {
        self.strikes.saturating_sub(u8::from(sent_at < self.struck_at))
    }

    /// When it last missed an ack, if it has not answered since.
    pub fn struck_at(&self) -> Option<Instant> {
        (self.strikes > 0 && !self.is_down()).then_some(self.struck_at)
    }

    pub fn is_down(&self) -> bool {
        self.verdict == Reach::Down
    }

    /// Whether it has used up its tries, so that nothing is repeated until it answers.
    pub fn is_silent(&self) -> bool {
        self.missed_pings.is_some()
    }

    /// The way there and back works.
    pub fn on_answer(&mut self, now: Instant) {
        *self = Detector { verdict: Reach::Up, answered_at: Some(now), ..Detector::new() };
    }

    /// What was sent at `sent_at` has had no answer.
    pub fn on_timeout(
        &mut self,
        now: Instant,
        sent_at: Instant,
        (tries, pings): (u8, u8),
        is_congested: bool,
    ) {
        if sent_at < self.struck_at || self.answered_at.is_some_and(|at| at > sent_at) {
            return;
        }
        (self.strikes, self.struck_at) = (self.strikes.saturating_add(1), now);
        self.first_struck_at.get_or_insert(now);
        self.may_be_chance = self.strikes < tries.saturating_sub(tuning::SUSPECT_STRIKES);
        self.may_be_queued = is_congested;
        self.missed_pings = match self.missed_pings {
            None => (self.strikes >= tries).then_some(0),
            Some(missed) => Some(missed.saturating_add(u8::from(!is_congested))),
        };
        if self.missed_pings >= Some(pings) {
            self.verdict = Reach::Down;
        }
    }

    /// There is no way to try it.
    pub fn give_up(&mut self) {
        (self.verdict, self.missed_pings) = (Reach::Down, Some(tuning::LAST_PINGS));
        self.strikes = self.strikes.max(tuning::SUSPECT_STRIKES);
    }

    /// There is reason to think that it has gone since it last answered, and no proof.
    pub fn doubt(&mut self) {
        (self.verdict, self.is_doubted) = (self.verdict.max(Reach::Unknown), true);
    }

    /// There is reason to think that it is back, and no proof.
    pub fn pardon(&mut self, now: Instant) {
        (self.strikes, self.struck_at, self.missed_pings) = (0, now, None);
        (self.first_struck_at, self.is_condemned) = (None, false);
        self.verdict = self.verdict.min(Reach::Unknown);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_timeouts(count: u64, is_congested: bool) -> Detector {
        let mut detector = Detector::new();
        detector.on_answer(Instant(0));
        (0..count).for_each(|at| {
            detector.on_timeout(Instant(at + 1), Instant(at), (3, tuning::LAST_PINGS), is_congested)
        });
        detector
    }

    #[test]
    fn a_peer_is_down_after_its_tries_and_its_last_pings_but_never_under_congestion() {
        let last = 3 + u64::from(tuning::LAST_PINGS);
        let reaches = [1, 2, last - 1, last].map(|count| after_timeouts(count, false).reach());
        assert_eq!(reaches, [Reach::Up, Reach::Suspect, Reach::Suspect, Reach::Down]);
        assert_eq!(after_timeouts(1000, true).reach(), Reach::Suspect);
    }

    #[test]
    fn a_window_that_is_lost_whole_counts_once_and_not_at_all_if_something_was_answered_since() {
        let mut detector = Detector::new();
        (0..20).for_each(|at| {
            detector.on_timeout(Instant(100 + at), Instant(at), (3, tuning::LAST_PINGS), false)
        });
        assert_eq!(detector.strikes(), 1);
        detector.on_answer(Instant(200));
        detector.on_timeout(Instant(300), Instant(150), (3, tuning::LAST_PINGS), false);
        assert_eq!(detector.strikes(), 0);
    }
}
