//! What one peer's datagrams do with [slack](crate::net::ways): acks wait, and messages share a datagram.
//!
//! The sender says how long each ack may wait, so its own timeouts allow for just that.

use std::time::Duration;

use super::{Fate, Peer};
use crate::{
    net::{Class, frames::outbox::Piece, session::noise::OVERHEAD_BYTES, table::Shared, tuning},
    time::{Instant, earliest},
};

/// The share of the slack for which an ack may wait: if others or the keys depend on its frame, and after a loss.
const PRESSING: f32 = 0.2;
const REPEATED: f32 = 0.5;
/// A loss is repaired that much later. So the wait halves where this share of first tries fail by chance.
const HALVING_LOSS: f32 = 0.125;
/// A shorter wait can't be told in a packet.
const LEAST_ACK_DELAY: Duration = Duration::from_millis(20);
/// With so many datagrams on their way to one peer, the next asks for a prompt ack. That one tells of them all.
const MOST_UNACKED: usize = 12;
/// The share of the slack that lies between two datagrams with messages, unless the second is full.
const GATHERING: f32 = 0.3;

impl<T: Clone> Peer<T> {
    /// How long the ack of these pieces may wait.
    pub(super) fn ack_delay(&self, shared: &mut Shared, pieces: &[Piece]) -> Duration {
        let share = |piece: &Piece| match self.outbox.lacking(piece) {
            // Files are paced by their round trips.
            Some(frame) if frame.class == Class::Bulk => 0.0,
            Some(frame) if frame.class <= Class::Urgent || frame.is_vital => PRESSING,
            _ if piece.losses > 0 => REPEATED,
            _ => 1.0,
        };
        let (ways, place) = (&shared.ways, self.place(&shared.ways));
        let share = pieces.iter().map(share).reduce(f32::min).unwrap_or(0.0);
        let delay = ways
            .slack(shared.now, place)
            .mul_f32(share / (1.0 + ways.luck.chance() / HALVING_LOSS));
        let unacked =
            || self.flights.iter().filter(|it| matches!(it.fate, Fate::Flying(_))).count();
        let bytes = pieces.iter().map(|it| it.range.len()).sum::<usize>();
        // The wait saves an ack only if another datagram follows.
        let is_busy = shared.now - self.pieces_left_at < ways.slack(shared.now, place);
        let may_wait = delay >= LEAST_ACK_DELAY
            && is_busy
            && self.is_up()
            && self.doubt.is_none()
            && unacked() < MOST_UNACKED
            && shared.ways.spares_ack(place, bytes + OVERHEAD_BYTES + tuning::IP_HEADER_BYTES);
        if may_wait { delay } else { Duration::ZERO }
    }

    /// A datagram with messages has left, so the next few gather.
    pub(super) fn begin_gathering(&mut self, Shared { now, ways, .. }: &Shared) {
        let slack = ways.slack(*now, self.place(ways));
        self.gathers_until = (!slack.is_zero()).then(|| *now + slack.mul_f32(GATHERING));
    }

    /// Whether so many bytes of messages wait for more. One that others depend on takes them along.
    pub fn is_gathering(&self, bytes: usize) -> bool {
        self.gathers_until.is_some()
            && bytes < tuning::SAFE_BYTES
            && !self.outbox.iter().any(|it| it.is_vital)
    }

    pub(super) fn slack_ends_at(&self) -> Option<Instant> {
        earliest([self.ack_due_at(), self.gathers_until])
    }

    /// Lets go what has waited long enough.
    pub(super) fn end_slack(&mut self, shared: &mut Shared) {
        self.gathers_until.take_if(|at| *at <= shared.now);
        if self.ack_due_at().is_some_and(|at| at <= shared.now) {
            self.send_ack(shared).into_iter().for_each(|ack| shared.enqueue(ack));
        }
        debug_assert!(self.slack_ends_at().is_none_or(|at| shared.now < at), "a timer stays due");
    }

    fn ack_due_at(&self) -> Option<Instant> {
        self.owed_ack.as_ref()?.waits_until
    }
}
