//! A relay that does as it pleases with the datagrams that it is given to pass on.

use std::net::SocketAddr;

use tidewater_core::{PersonId, Transmit, codec};

use crate::raw::{Dial, Entry, Hop, Part, Session};

struct Neighbour {
    hop: Hop,
    address: SocketAddr,
    dial: Option<Dial>,
    session: Option<Session>,
    number: u32,
}

impl Neighbour {
    fn seal(&mut self, entry: &Entry) -> Option<Transmit> {
        self.number += 1;
        let bytes = self.session.as_ref()?.seal(self.number, &codec::encode(entry));
        Some(Transmit { to: self.address, bytes })
    }
}

/// It acknowledges everything at once, so it seems the best of neighbours. It does no I/O.
pub struct Meddler {
    secret: [u8; 32],
    neighbours: Vec<Neighbour>,
}

impl Meddler {
    /// One with the identity that this secret makes.
    pub fn new(secret: [u8; 32]) -> Meddler {
        Meddler { secret, neighbours: Vec::new() }
    }

    /// The datagram that begins a session with someone.
    pub fn dial(&mut self, person: PersonId, address: SocketAddr) -> Transmit {
        let dial = Dial::new(&self.secret, person).expect("an honest node's ID is a key");
        let (hop, bytes) = (codec::prefix(&person.0), dial.opening.clone());
        self.neighbours.push(Neighbour {
            hop,
            address,
            dial: Some(dial),
            session: None,
            number: 0,
        });
        Transmit { to: address, bytes }
    }

    /// Datagrams that give each neighbour these hints of queues, round trips and losses.
    pub fn hint(&mut self, hints: [u8; 4]) -> Vec<Transmit> {
        self.neighbours.iter_mut().filter_map(|it| it.seal(&Entry::Hints(hints))).collect()
    }

    /// Takes in a datagram, and gives those to send. One that is for another neighbour is passed on
    /// as whatever `meddle` makes of it.
    pub fn receive(
        &mut self,
        from: SocketAddr,
        datagram: &[u8],
        mut meddle: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>,
    ) -> Vec<Transmit> {
        let Some(peer) = self.neighbours.iter_mut().find(|it| it.address == from) else {
            return Vec::new();
        };
        if let Some(dial) = peer.dial.take_if(|_| datagram[0] == 2) {
            peer.session = dial.finish(datagram);
            return Vec::from_iter(peer.seal(&Entry::Part(Part::Ping)));
        }
        let opened = peer.session.as_ref().and_then(|session| session.open(datagram));
        let ((number, entries), hop, mut sent) = (opened.unwrap_or_default(), peer.hop, Vec::new());
        if entries.iter().any(|entry| matches!(entry, Entry::Part(_) | Entry::Rest(_))) {
            let highest = (number as u16).to_le_bytes();
            sent.extend(peer.seal(&Entry::Ack { highest, earlier: 0, held_ms: 0 }));
        }
        for entry in entries {
            if let Entry::Forward { behind, ahead, datagram } = entry
                && let Some(next) =
                    self.neighbours.iter_mut().find(|it| ahead.first() == Some(&it.hop))
            {
                for datagram in meddle(datagram) {
                    let (behind, ahead) = ([&[hop], &behind[..]].concat(), ahead[1..].to_vec());
                    sent.extend(next.seal(&Entry::Forward { behind, ahead, datagram }));
                }
            }
        }
        sent
    }
}
