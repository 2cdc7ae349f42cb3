//! What one peer's silence means.
//!
//! It counts tries in a row, and time alone never makes anyone down. So a peer whom this node could not
//! afford to try is not blamed, and nor is one whose answers may be waiting in a queue.

use std::time::Duration;

use crate::{
    net::{Reach, tuning},
    time::Instant,
};

#[derive(Clone, Copy)]
pub struct Record {
    /// Up, down or unknown: what was last concluded.
    pub verdict: Reach,
    /// Whether it has used up its tries.
    pub is_silent: bool,
    /// The tries that it has missed since its last answer, and those of them that no queue explains.
    pub strikes: u8,
    calm_strikes: u8,
    /// How often a hint has ended its silence since then. Its way may be far lossier than the others.
    pardons: u8,
    unanswered_since: Instant,
    /// The knocks that it has not echoed. Those are only hints.
    pub knocks: u8,
    /// When it was last sounded, unless it has been heard since.
    pub sounded_at: Option<Instant>,
    /// When it missed its first try and its last.
    pub first_struck_at: Instant,
    pub struck_at: Instant,
    pub answered_at: Option<Instant>,
    /// Its way's least trip, and until when that was doubted, before its unproven echo came far sooner.
    pub undercut: Option<(Duration, Instant)>,
}

impl Record {
    pub const NEW: Record = Record {
        verdict: Reach::Unknown,
        is_silent: false,
        strikes: 0,
        calm_strikes: 0,
        pardons: 0,
        unanswered_since: Instant(0),
        knocks: 0,
        sounded_at: None,
        first_struck_at: Instant(0),
        struck_at: Instant(0),
        answered_at: None,
        undercut: None,
    };

    pub fn reach(&self) -> Reach {
        match self.verdict {
            Reach::Up | Reach::Unknown if self.strikes >= tuning::SUSPECT_STRIKES => Reach::Suspect,
            verdict => verdict,
        }
    }

    pub fn is_down(&self) -> bool {
        self.verdict == Reach::Down
    }

    /// Whether hints have kept it from being down for too long. Anyone at its address can forge those.
    pub fn only_echoes(&self, now: Instant) -> bool {
        self.pardons > 1 && now - self.unanswered_since > tuning::LEAST_USURPATION
    }

    /// Whether it has never answered, though a hint has had it tried anew.
    pub fn has_hinted_in_vain(&self) -> bool {
        self.pardons > 0 && self.answered_at.is_none()
    }

    pub fn misses(&self) -> u8 {
        self.strikes.saturating_add(self.knocks)
    }

    /// The way there and back works.
    pub fn on_answer(&mut self, now: Instant) {
        *self = Record { verdict: Reach::Up, answered_at: Some(now), ..Record::NEW };
    }

    /// It has missed so many more tries. They may have come quicker than any answer could, so it is
    /// not down before as many of the usual `trip` have passed.
    pub fn strike(
        &mut self,
        now: Instant,
        count: u8,
        (patience, trip): (u8, Duration),
        is_congested: bool,
    ) {
        self.first_struck_at = if self.strikes == 0 { now } else { self.first_struck_at };
        (self.strikes, self.struck_at) = (self.strikes.saturating_add(count), now);
        self.calm_strikes = self.calm_strikes.saturating_add(count * u8::from(!is_congested));
        let tries = patience.saturating_add(tuning::SUSPECT_STRIKES);
        if self.calm_strikes >> self.pardons.min(2) >= tries
            && now - self.first_struck_at >= tuning::LEAST_SILENCE.max(trip * tries.into())
        {
            (self.verdict, self.is_silent) = (Reach::Down, true);
        }
    }

    /// There is no way to try it.
    pub fn give_up(&mut self) {
        (self.verdict, self.is_silent) = (Reach::Down, true);
        self.strikes = self.strikes.max(tuning::SUSPECT_STRIKES);
    }

    /// There is reason to think that it is back, and no proof.
    pub fn pardon(&mut self, now: Instant) {
        let (verdict, answered_at) = (self.verdict.min(Reach::Unknown), self.answered_at);
        let pardons = self.pardons.saturating_add((self.strikes >= tuning::SUSPECT_STRIKES).into());
        let unanswered_since =
            if self.pardons == 0 { self.first_struck_at } else { self.unanswered_since };
        *self = Record {
            verdict,
            pardons,
            unanswered_since,
            struck_at: now,
            answered_at,
            undercut: self.undercut,
            ..Record::NEW
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_tries(count: u64, is_congested: bool) -> Reach {
        let mut record = Record::NEW;
        record.on_answer(Instant(0));
        (0..count).for_each(|at| {
            record.strike(Instant(at * 1_000_000), 1, (4, Duration::ZERO), is_congested)
        });
        record.reach()
    }

    #[test]
    fn a_peer_is_down_after_its_tries_but_never_under_congestion() {
        let reaches = [1, 2, 5, 6].map(|count| after_tries(count, false));
        assert_eq!(reaches, [Reach::Up, Reach::Suspect, Reach::Suspect, Reach::Down]);
        assert_eq!(after_tries(1000, true), Reach::Suspect);
    }
}
