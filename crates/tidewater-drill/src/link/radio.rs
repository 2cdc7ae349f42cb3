//! One node's end of all its links.

use std::mem;

use fastrand::Rng;
use rustc_hash::FxHashMap;

use super::{Conditions, Datagram, Flight, Stage, VainTries, conditions::transit, queue::Queue};
use crate::{NodeIndex, chance, scenario::LinkKeys, time::Micros};

/// All that was sent, lost or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Air {
    /// With their IP and UDP headers.
    pub bytes: u64,
    /// How many.
    pub datagrams: u64,
}

impl std::iter::Sum for Air {
    fn sum<I: Iterator<Item = Air>>(parts: I) -> Air {
        parts.fold(Air::default(), |sum, part| Air {
            bytes: sum.bytes + part.bytes,
            datagrams: sum.datagrams + part.datagrams,
        })
    }
}

/// Every draw about a datagram is made by its sender's radio, so radios can work in parallel.
pub(crate) struct Radio {
    rng: Rng,
    uplink: Queue,
    downlink: Queue,
    /// Whether the last datagram to each peer was lost. Only kept where losses come in bursts.
    last_lost: FxHashMap<NodeIndex, bool>,
    kept_back: Vec<Datagram>,
    air: Air,
    /// Of what this node has sent, and of what has ended at it.
    pub vain: VainTries,
}

impl Radio {
    pub fn new(seed: u64, node: NodeIndex) -> Radio {
        Radio {
            rng: chance::stream(seed, "radio", node.into()),
            uplink: Queue::default(),
            downlink: Queue::default(),
            last_lost: FxHashMap::default(),
            kept_back: Vec::new(),
            air: Air::default(),
            vain: VainTries::default(),
        }
    }

    /// What this node has sent since the last call.
    pub fn take_air(&mut self) -> Air {
        mem::take(&mut self.air)
    }

    /// Sends a datagram, which becomes no, one or two flights.
    pub fn send(
        &mut self,
        now: Micros,
        links: &Conditions,
        datagram: Datagram,
        flights: &mut Vec<Flight>,
    ) {
        self.air.bytes += datagram.air_bytes();
        self.air.datagrams += 1;
        datagram.trace(now, "is sent");
        self.launch(now, links, datagram, flights);
    }

    /// Puts on the links what was kept back, unless another hold still keeps it.
    pub fn release(&mut self, now: Micros, links: &Conditions, flights: &mut Vec<Flight>) {
        for datagram in mem::take(&mut self.kept_back) {
            self.launch(now, links, datagram, flights);
        }
    }

    /// Takes a flight that has reached this node through its cap. Flights must come in order of
    /// time.
    pub fn receive(&mut self, links: &Conditions, flight: Flight) -> Option<Flight> {
        let (from, to) = (flight.datagram.from.node, flight.datagram.to.node);
        if links.blocks(from, to) {
            if links.parts(from, to) {
                self.vain.note(flight.at, &links.layout().addresses, &flight.datagram);
            }
            flight.datagram.trace(flight.at, "is cut off");
            return None;
        }
        let at = match links.node_cap() {
            Some(cap) => self.downlink.admit(flight.at, &flight.datagram, &cap, "its receiver")?,
            None => flight.at,
        };
        Some(Flight { at, stage: Stage::Arrived, ..flight })
    }

    fn launch(
        &mut self,
        now: Micros,
        links: &Conditions,
        datagram: Datagram,
        flights: &mut Vec<Flight>,
    ) {
        let (from, to) = (datagram.from.node, datagram.to.node);
        if links.keeps_back(from, to) {
            datagram.trace(now, "is kept back by a hold");
            self.kept_back.push(datagram);
            return;
        }
        let path = links.path(from, to);
        if path.keys.mtu.is_some_and(|mtu| datagram.bytes.len() > mtu) {
            return datagram.trace(now, "is over the MTU");
        }
        // The sender can't know that nobody hears it, so even a doomed datagram takes its turn.
        let leaves = links
            .node_cap()
            .map_or(Some(now), |cap| self.uplink.admit(now, &datagram, &cap, "its sender"));
        let Some(leaves) = leaves else { return };
        if path.cut || links.blocks(from, to) {
            if path.cut || links.parts(from, to) {
                self.vain.note(now, &links.layout().addresses, &datagram);
            }
            datagram.trace(now, "is cut off");
            let stage = |air| Stage::Channels { ahead: [air].into(), lost: true };
            let doomed = links.air_of(from).map(stage);
            flights.extend(doomed.map(|stage| self.fly(leaves, &path.keys, stage, datagram)));
            return;
        }
        let lost = self.loses(to, &path.keys);
        if lost {
            datagram.trace(now, "is lost");
        }
        let stage = match (lost, path.channels) {
            (_, ahead) if !ahead.is_empty() => Stage::Channels { ahead, lost },
            (true, _) => return,
            (false, _) => Stage::Downlink,
        };
        if self.happens(path.keys.duplicate) {
            flights.push(self.fly(leaves, &path.keys, stage.clone(), datagram.clone()));
        }
        flights.push(self.fly(leaves, &path.keys, stage, datagram));
    }

    fn fly(
        &mut self,
        leaves: Micros,
        keys: &LinkKeys,
        stage: Stage,
        mut datagram: Datagram,
    ) -> Flight {
        if self.happens(keys.corrupt) && !datagram.bytes.is_empty() {
            // An odd number, so that the flips can't cancel out.
            for _ in 0..1 + 2 * self.rng.u32(0..3) {
                let position = self.rng.usize(..datagram.bytes.len());
                datagram.bytes[position] ^= 1 << self.rng.u8(..8);
            }
        }
        let jitter_ms = keys.jitter_ms.unwrap_or(0.0) * self.rng.f64();
        Flight { at: leaves + transit(keys.delay_ms.unwrap_or(0.0) + jitter_ms), stage, datagram }
    }

    /// A chain of two states for each pair, whose runs of losses have the mean length that was
    /// asked for and make up the share that was asked for.
    fn loses(&mut self, to: NodeIndex, keys: &LinkKeys) -> bool {
        let (loss, burst) = (keys.loss.unwrap_or(0.0), keys.loss_burst.unwrap_or(1.0));
        // Independent losses already come in runs of 1 / (1 - loss).
        if burst * (1.0 - loss) <= 1.0 || loss == 0.0 {
            return self.happens(keys.loss);
        }
        let share = match self.last_lost.get(&to) {
            None => loss,
            Some(true) => 1.0 - 1.0 / burst,
            Some(false) => loss / (burst * (1.0 - loss)),
        };
        let lost = self.happens(Some(share));
        self.last_lost.insert(to, lost);
        lost
    }

    fn happens(&mut self, share: Option<f64>) -> bool {
        share.is_some_and(|share| self.rng.f64() < share)
    }
}
