//! A relay, member or not, that drops, replays or alters the datagrams that it is given.

use std::{net::SocketAddr, time::Duration};

use tidewater_core::{
    Identity, Transmit,
    identity::{Card, Profile, Signed, Whereabouts},
};
use tidewater_drill::{NodeIndex, scenario::NodeFault};
use tidewater_hostile::Meddler;

use crate::siege::{MOMENT, SETTLE, Siege};

const STEP: Duration = Duration::from_millis(10);

/// Nodes 0 and 1 can't hear each other. The meddler hears both, and so does node 2 if it runs.
struct Gap {
    siege: Siege,
    meddler: Meddler,
    address: SocketAddr,
    /// How many datagrams it has been given.
    given: usize,
}

impl Gap {
    fn new(is_member: bool) -> Gap {
        let (mut siege, secret, address) =
            (Siege::start(3, 3), [9; 32], ([127, 0, 1, 9], 9).into());
        if is_member {
            let (identity, id) = (Identity::from_secret(&secret), siege.id);
            let profile = Profile {
                person: identity.id(),
                name: "x".into(),
                whereabouts: Whereabouts::from(address),
                version: 0,
                card: [0; 8],
                certificate: None,
            };
            let card = Card::of(Signed::new(&identity, profile));
            siege.command(0, |node, now| node.add(now, id, &[card.to_text()]));
            siege.run_for(SETTLE);
        }
        siege.inflict(2, NodeFault::Kill);
        siege.take_tapped();
        let mut gap = Gap { siege, meddler: Meddler::new(secret), address, given: 0 };
        for node in 0..2 {
            let opening = gap.meddler.dial(gap.siege.person(node), gap.siege.address(node));
            gap.inject(opening);
        }
        gap.pass(MOMENT, &mut |datagram| vec![datagram]);
        gap.siege.partition([0..1, 1..2]);
        gap
    }

    fn inject(&mut self, Transmit { to, bytes }: Transmit) {
        let node = (0..2).find(|&node: &NodeIndex| self.siege.address(node) == to).unwrap();
        self.siege.inject(self.address, node, bytes);
    }

    fn pass(&mut self, span: Duration, meddle: &mut impl FnMut(Vec<u8>) -> Vec<Vec<u8>>) {
        for _ in 0..span.as_millis() / STEP.as_millis() {
            self.siege.run_for(STEP);
            let address = self.address;
            for datagram in self.siege.take_tapped().iter().filter(|it| it.to == address) {
                let meddle = |datagram| {
                    self.given += 1;
                    meddle(datagram)
                };
                let sent = self.meddler.receive(
                    self.siege.address(datagram.from),
                    &datagram.bytes,
                    meddle,
                );
                sent.into_iter().for_each(|transmit| self.inject(transmit));
            }
        }
    }

    /// Has both ends write, and says whether each then shows just what the other has written.
    fn talk(&mut self, text: &str, meddle: &mut impl FnMut(Vec<u8>) -> Vec<Vec<u8>>) -> bool {
        let id = self.siege.id;
        (0..2).for_each(|node| _ = self.siege.send(node, id, text));
        self.pass(SETTLE, meddle);
        (0..2).all(|node| self.siege.inbox(node, id).iter().filter(|it| *it == text).count() == 1)
    }
}

#[test]
fn a_relay_sees_no_text_and_its_replays_and_forgeries_change_nothing() {
    for is_member in [false, true] {
        let (mut gap, mut seen) = (Gap::new(is_member), Vec::<Vec<u8>>::new());
        let mut meddle = |datagram: Vec<u8>| {
            let (at, mut flipped) = (seen.len() % datagram.len(), datagram.clone());
            flipped[at] ^= 1;
            seen.push(datagram.clone());
            // The old one may have been going the other way.
            let (cut, old) = (datagram[..at].to_vec(), seen[seen.len() / 2].clone());
            vec![flipped, cut, datagram.clone(), datagram, old]
        };
        assert!(gap.talk("the levee", &mut meddle) && gap.talk("has gone", &mut meddle));
        assert!(seen.iter().all(|datagram| !datagram.windows(5).any(|bytes| bytes == b"levee")));
        for (node, other) in [(0, 1), (1, 0)] {
            let (person, (node, now)) = (gap.siege.person(other), gap.siege.node(node).unwrap());
            let peer = node.peers(now).into_iter().find(|peer| peer.id == person).unwrap();
            assert_eq!(peer.address, Some(gap.siege.address(other)));
        }
    }
}

/// Shows that two members whose relay turns bad find the honest one.
#[track_caller]
fn is_left(mut meddle: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>) {
    for is_member in [false, true] {
        let mut gap = Gap::new(is_member);
        assert!(gap.talk("through the meddler", &mut |datagram| vec![datagram]) && gap.given > 0);
        gap.siege.inflict(2, NodeFault::Start);
        gap.pass(SETTLE, &mut |datagram| vec![datagram]);
        let (id, given) = (gap.siege.id, gap.given);
        // Node 2 is no reader of this, so it can carry only datagrams.
        gap.siege.remove(0, id, 2);
        gap.pass(SETTLE, &mut |datagram| vec![datagram]);
        assert!(gap.talk("around it", &mut meddle) && gap.given > given);
    }
}

#[test]
fn a_relay_that_drops_everything_is_left_for_another() {
    is_left(|_| Vec::new());
}

#[test]
fn a_relay_that_alters_everything_is_left_for_another() {
    is_left(|mut datagram| {
        *datagram.last_mut().unwrap() ^= 1;
        vec![datagram]
    });
}

#[test]
fn a_relay_that_only_replays_is_left_for_another() {
    let mut first = None;
    is_left(|datagram| vec![first.get_or_insert(datagram).clone()]);
}

/// This attack works, in part. A relay is left only when the far end falls silent.
#[test]
fn a_relay_that_passes_only_pings_and_acks_keeps_its_place_but_not_a_third_member_from_gossiping() {
    for is_member in [false, true] {
        let mut gap = Gap::new(is_member);
        let id = gap.siege.id;
        let mut meddle =
            |datagram: Vec<u8>| Vec::from_iter((datagram.len() < 40).then_some(datagram));
        assert!(gap.talk("through the meddler", &mut |datagram| vec![datagram]));
        assert!(!gap.talk("held up", &mut meddle));

        gap.siege.inflict(2, NodeFault::Start);
        gap.pass(SETTLE, &mut meddle);
        assert!((0..2).all(|node| gap.siege.inbox(node, id).len() == 2));
        gap.siege.send(0, id, "by gossip");
        gap.pass(SETTLE, &mut meddle);
        assert_eq!(gap.siege.inbox(1, id).len(), 3);
    }
}
