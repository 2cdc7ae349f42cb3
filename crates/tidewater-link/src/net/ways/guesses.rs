//! How many tries go to peers who may well be gone, while some way is known to be overloaded.
//!
//! Prompt answers from home restore [the budget](super::budget), though the jam may be on a link abroad. And most
//! who try across that link get no answer at all, so nothing brakes them. But a few do, and tell their neighbours.
//! Until they stop, the whole crowd shares a few such *guesses* a second. One that is echoed costs nothing.

use super::{Seconds, Ways, age, span};
use crate::time::Instant;

/// From this toll on a way is overloaded, and so long does word of that hold.
const JAM: (Seconds, Seconds) = (0.2, 4.0);
/// The guesses that a node has in hand, and those of the whole crowd in a second: a tenth of the thinnest link.
const GUESSES: (f32, f32) = (3.0, 30.0);
/// A neighbour may lie. So word that no ack bears out is believed for so long in each such time.
const HEARSAY: (Seconds, Seconds) = (60.0, 600.0);

#[derive(Default)]
pub struct Guesses {
    /// When this node's own acks last showed a jam.
    met_at: Option<Instant>,
    /// When a neighbour first told of one after that, and when last.
    told: Option<(Instant, Instant)>,
    paid_at: Instant,
}

impl Guesses {
    /// An ack has left this toll on its way.
    pub(super) fn on_toll(&mut self, now: Instant, toll: Seconds) {
        if toll > JAM.0 {
            (self.met_at, self.told) = (Some(now), None);
        }
    }

    /// Only this is passed on, so word of a jam ends with the jam.
    pub(super) fn has_met_jam(&self, now: Instant) -> bool {
        self.met_at.is_some_and(|at| age(now, at) < JAM.1)
    }

    /// A neighbour has.
    pub(super) fn on_word(&mut self, now: Instant) {
        let first = self.told.map(|it| it.0).filter(|&at| age(now, at) < HEARSAY.1);
        self.told = Some((first.unwrap_or(now), now));
    }

    fn knows_of_jam(&self, now: Instant) -> bool {
        let is_believed = |(first, last)| age(now, first) < HEARSAY.0 && age(now, last) < JAM.1;
        self.has_met_jam(now) || self.told.is_some_and(is_believed)
    }
}

impl Ways {
    /// Whether a guess may go.
    pub fn has_guess(&self, now: Instant) -> bool {
        !self.are_guesses_dear(now)
            || age(self.guesses.paid_at, now) <= GUESSES.0 * self.guess_gap()
    }

    /// Pays for one, and says whether it may.
    pub fn spend_guess(&mut self, now: Instant) -> bool {
        let may_go = self.has_guess(now);
        if may_go && self.are_guesses_dear(now) {
            self.guesses.paid_at = self.guesses.paid_at.max(now) + span(self.guess_gap());
        }
        may_go
    }

    /// One has been echoed.
    pub fn refund_guess(&mut self) {
        let gap = span(self.guess_gap()).as_micros() as u64;
        self.guesses.paid_at = Instant(self.guesses.paid_at.0.saturating_sub(gap));
    }

    fn are_guesses_dear(&self, now: Instant) -> bool {
        self.luck.is_crowd() && self.guesses.knows_of_jam(now)
    }

    fn guess_gap(&self) -> Seconds {
        self.luck.crowd as f32 / GUESSES.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a hundred guesses a second go in these seconds, among 300.
    fn spent(
        ways: &mut Ways,
        seconds: std::ops::Range<u64>,
        news: fn(&mut Guesses, Instant),
    ) -> usize {
        ways.luck.crowd = 300;
        let moments = (100 * seconds.start..100 * seconds.end).map(|it| Instant(it * 10_000));
        let spend = |&now: &Instant| {
            news(&mut ways.guesses, now);
            ways.spend_guess(now)
        };
        moments.filter(spend).count()
    }

    #[test]
    fn a_neighbours_word_holds_guesses_back_for_a_minute_and_is_not_passed_on() {
        let mut ways = Ways::default();
        assert!(spent(&mut ways, 0..60, Guesses::on_word) <= 10);
        assert!(!ways.guesses.has_met_jam(Instant(60_000_000)));
        assert_eq!(spent(&mut ways, 60..70, Guesses::on_word), 1000);
    }

    #[test]
    fn own_acks_hold_them_back_until_the_jam_ends() {
        let mut ways = Ways::default();
        assert!((20..=24).contains(&spent(&mut ways, 0..200, |it, now| it.on_toll(now, 1.0))));
        assert_eq!(spent(&mut ways, 204..205, |it, now| it.on_toll(now, 0.0)), 100);
    }
}
