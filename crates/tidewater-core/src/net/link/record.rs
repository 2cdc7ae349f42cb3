//! How one peer has answered lately, which says whether what it is sent is a [bet](crate::net::brake).

use std::{net::SocketAddr, time::Duration};

use super::flights::Flight;
use crate::{
    net::{
        brake::Bet,
        governor::{Distance, Governor},
        tuning,
    },
    time::Instant,
};

#[derive(Default)]
pub struct Record {
    /// A bit for each of the latest datagrams, which is set if that had no prompt answer.
    misses: u8,
    /// Its least round trip of late. It creeps up, since a way that is long stays so.
    trip: Duration,
}

impl Record {
    pub fn is_doubtful(&self) -> bool {
        let (least, of) = tuning::DOUBTFUL_MISSES;
        (self.misses % (1 << of)).count_ones() >= least
    }

    pub fn on_timeout(&mut self) {
        self.misses = self.misses << 1 | 1;
    }

    /// A flight has been answered, by an ack that took this `trip`, and was `held` for some of it.
    /// Only a `witness` can show a jam.
    pub fn on_answer(
        &mut self,
        now: Instant,
        (flight, trip, held): (&Flight, Duration, Duration),
        (distance, witness): (&Distance, Option<SocketAddr>),
        governor: &mut Governor,
    ) {
        // A relayed way has no floor of its own for long, and the jitter of several links.
        let has_queue =
            flight.is_direct && governor.shows_queue(distance, trip.saturating_sub(held));
        // An old flight's own ack was lost. That is as bad as a delay if a queue has dropped it.
        let taken = if has_queue { now - flight.sent_at } else { trip };
        let lateness = governor.lateness(taken, self.trip);
        self.trip = trip.min(self.trip + tuning::OWN_TRIP_CREEP).min(tuning::LONGEST_OWN_TRIP);
        if let Some(late) = lateness {
            self.misses = u8::MAX;
            witness.inspect(|&from| governor.brake.on_sign(now, from, late));
            return;
        }
        match has_queue {
            true => governor.brake.on_queue(now),
            // On a good link, one who has missed a few may be any near peer, and says nothing of the rest.
            false if self.misses == u8::MAX || self.is_doubtful() && governor.is_lossy() => {
                governor.brake.on_no_queue(now)
            }
            false => {}
        }
        self.misses <<= 1;
        if flight.is_bet {
            governor.brake.on_won(now, Bet::Frame, governor.loss());
        }
    }
}
