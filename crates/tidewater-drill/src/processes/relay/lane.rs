//! Where flights wait for their time.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::{link::Flight, processes::Clock, time::Micros, timetable::Timetable};

/// Many threads put flights in, and one takes them out.
#[derive(Default)]
pub(super) struct Lane {
    flights: Mutex<Timetable<Flight>>,
    sooner: Condvar,
}

impl Lane {
    /// Flights that are due closer together share a wake, which makes some late by up to this.
    const LEAST_WAIT: Micros = 200;
    /// How soon a waiting thread notices that the relay is closing.
    const LONGEST_WAIT: Micros = 100_000;
    /// About 300 MB of full datagrams, and seconds of the most that a thread can deliver.
    const MOST_FLIGHTS: usize = 1 << 18;

    /// Returns whether there was room.
    pub fn push(&self, flight: Flight) -> bool {
        let mut flights = self.flights.lock();
        if flights.waiting() >= Lane::MOST_FLIGHTS {
            return false;
        }
        if flights.next_at().is_none_or(|next| flight.at < next) {
            self.sooner.notify_one();
        }
        flights.push(flight.at, flight);
        true
    }

    /// The next flight if it is due. Otherwise none, after waiting until it might be.
    pub fn next(&self, clock: &Clock) -> Option<Flight> {
        let mut flights = self.flights.lock();
        let now = clock.now();
        let due = flights.pop_due(now);
        if due.is_none() {
            let wait = flights.next_at().map_or(Micros::MAX, |next| next - now);
            self.sooner.wait_for(
                &mut flights,
                Duration::from_micros(wait.clamp(Lane::LEAST_WAIT, Lane::LONGEST_WAIT)),
            );
        }
        due.map(|(_, flight)| flight)
    }
}
