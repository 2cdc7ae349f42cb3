//! The links by themselves, so that another protocol can be measured on them.

use super::{Air, Conditions, Datagram, Flight, Layout, LinkFault, Radio, Stage};
use crate::{NodeIndex, scenario::LinkKeys, time::Micros, timetable::Timetable};

/// Carries datagrams between nodes that all have the same link, in virtual time.
pub struct Medium {
    links: Conditions,
    radios: Vec<Radio>,
    flights: Timetable<Flight>,
}

impl Medium {
    /// The links are clean until [`LinkFault::EndSetUp`].
    pub fn new(seed: u64, nodes: NodeIndex, link: LinkKeys) -> Medium {
        Medium {
            links: Conditions::new(Layout::flat(seed, nodes, link)),
            radios: (0..nodes).map(|node| Radio::new(seed, node)).collect(),
            flights: Timetable::default(),
        }
    }

    /// Changes the links' figures, or ends the set-up.
    pub fn change(&mut self, fault: &LinkFault) {
        self.links.apply(fault);
    }

    /// Hands a datagram to its sender's radio.
    pub fn send(&mut self, now: Micros, datagram: Datagram) {
        let mut flights = Vec::new();
        self.radios[datagram.from.node as usize].send(now, &self.links, datagram, &mut flights);
        flights.into_iter().for_each(|flight| self.flights.push(flight.at, flight));
    }

    /// When to call [`Medium::receive`] next.
    pub fn next_at(&self) -> Option<Micros> {
        self.flights.next_at()
    }

    /// A datagram that has arrived by `now`.
    pub fn receive(&mut self, now: Micros) -> Option<Datagram> {
        loop {
            let (_, flight) = self.flights.pop_due(now)?;
            if matches!(flight.stage, Stage::Arrived) {
                return Some(flight.datagram);
            }
            let radio = &mut self.radios[flight.datagram.to.node as usize];
            if let Some(flight) = radio.receive(&self.links, flight) {
                self.flights.push(flight.at, flight);
            }
        }
    }

    /// What the nodes have sent since the last call.
    pub fn take_air(&mut self) -> Air {
        self.radios.iter_mut().map(Radio::take_air).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::Address;

    #[test]
    fn a_datagram_takes_the_delay_and_its_turn_at_both_caps() {
        let link =
            LinkKeys { delay_ms: Some(20.0), node_kbit_s: Some(8000.0), ..LinkKeys::default() };
        let mut medium = Medium::new(1, 2, link);
        medium.change(&LinkFault::EndSetUp);
        let sent = Datagram::new(Address::first(0), Address::first(1), vec![7; 972]);
        medium.send(0, sent.clone());
        assert_eq!(medium.receive(21_999), None);
        assert_eq!(medium.receive(22_000), Some(sent));
        assert_eq!(medium.take_air(), Air { bytes: 1000, datagrams: 1 });
    }
}
