//! The datagrams that one peer has yet to acknowledge.

use std::{collections::VecDeque, time::Duration};

use super::{
    frames::{Extent, Slice},
    packet::Ack,
    path::{Departure, Load, Path},
};
use crate::{time::Instant, tuning::link as tuning};

/// One of them.
pub struct Flight {
    pub number: u32,
    pub sent_at: Instant,
    pub departure: Departure,
    pub due_at: Instant,
    pub load: Load,
    /// What is to be sent again if it is lost.
    pub slices: Vec<Slice>,
    /// What it carried, which a late ack still vouches for.
    pub extents: Vec<Extent>,
}

/// All of them. Those in the air take room in the path's window.
#[derive(Default)]
pub struct Flights {
    in_air: VecDeque<Flight>,
    /// Given up on, newest first. A late ack still tells the round trip, and saves the retry.
    overdue: VecDeque<Flight>,
    /// Those that were overdue below this number have been counted against their size.
    judged_below: u32,
}

impl Flights {
    /// Those in the air.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Flight> {
        self.in_air.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.in_air.is_empty()
    }

    /// How many of those in the air are only pings.
    pub fn pings(&self) -> usize {
        self.iter().filter(|flight| flight.extents.is_empty()).count()
    }

    pub fn launch(&mut self, flight: Flight, path: &mut Path) {
        path.on_take_off(flight.load);
        self.in_air.push_back(flight);
    }

    /// Takes out those that an ack covers, and tells the path what that shows about sizes.
    pub fn land(&mut self, now: Instant, ack: Ack, path: &mut Path) -> Vec<Flight> {
        let is_covered = |flight: &Flight| ack.covers(flight.number).is_some();
        let mut landed: Vec<_> =
            std::iter::from_fn(|| take_first(&mut self.in_air, is_covered)).collect();
        landed.iter().for_each(|flight| path.on_landing(flight.load));
        landed.extend(std::iter::from_fn(|| take_first(&mut self.overdue, is_covered)));
        landed.iter().for_each(|flight| path.mtu.on_acked(now, flight.load.bytes));
        if let Some(newest) = landed.iter().max_by_key(|flight| flight.number) {
            let overtaken = self.judged_below..newest.number;
            for missed in self.overdue.iter().filter(|old| overtaken.contains(&old.number)) {
                path.mtu.on_missed(now, missed.load.bytes, newest.load.bytes);
                self.judged_below = self.judged_below.max(missed.number + 1);
            }
        }
        landed
    }

    /// Gives up on one that is due. Returns when it was sent, and what to send again.
    pub fn expire(&mut self, now: Instant, path: &mut Path) -> Option<(Instant, Vec<Slice>)> {
        let mut flight = take_first(&mut self.in_air, |flight| flight.due_at <= now)?;
        path.on_landing(flight.load);
        let expired = (flight.sent_at, std::mem::take(&mut flight.slices));
        self.overdue.truncate(tuning::OVERDUE_FLIGHTS - 1);
        self.overdue.push_front(flight);
        Some(expired)
    }

    /// The one with this number has landed. Those that left before it have been through the same
    /// queues, so they are given only this long, however cautious their timeouts were.
    pub fn overtake(&mut self, now: Instant, number: u32, wait: Duration) {
        for flight in self.in_air.iter_mut().filter(|flight| flight.number < number) {
            flight.due_at = flight.due_at.min((flight.sent_at + wait).max(now));
        }
    }

    /// Sees to it that some slices are not sent again.
    pub fn cancel(&mut self, is_needless: impl Fn(&Slice) -> bool) {
        self.in_air.iter_mut().for_each(|flight| flight.slices.retain(|slice| !is_needless(slice)));
    }

    /// Gives up on all, and returns what to send again.
    pub fn recall(&mut self, path: &mut Path) -> Vec<Slice> {
        self.overdue.clear();
        self.iter().for_each(|flight| path.on_landing(flight.load));
        self.in_air.drain(..).flat_map(|flight| flight.slices).collect()
    }
}

fn take_first(flights: &mut VecDeque<Flight>, is_it: impl Fn(&Flight) -> bool) -> Option<Flight> {
    flights.remove(flights.iter().position(is_it)?)
}
