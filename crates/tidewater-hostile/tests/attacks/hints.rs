//! A removed member whose datagrams tell of queues, routes and losses that there are not.

use std::{net::SocketAddr, time::Duration};

use test_case::test_matrix;
use tidewater_core::{
    Identity,
    identity::{Card, Profile, Signed, Whereabouts},
};
use tidewater_drill::{
    NodeIndex,
    scenario::{LinkKeys, NodeFault},
};
use tidewater_hostile::Meddler;

use crate::siege::{SETTLE, Siege};

const MEMBERS: NodeIndex = 16;
const STEP_MS: u64 = 10;

/// The longest queues, the longest route, the worst losses, and all three.
const QUEUES: [u8; 4] = [255, 255, 0, 0];
const ROUTE: [u8; 4] = [0, 0, 255, 0];
const LOSSES: [u8; 4] = [0, 0, 0, 255];
const GLOOM: [u8; 4] = [255; 4];

struct Whispers {
    siege: Siege,
    liar: Meddler,
    address: SocketAddr,
    hints: [u8; 4],
    gap_ms: u64,
}

impl Whispers {
    fn new(seed: u64, hints: [u8; 4], gap_ms: u64) -> Whispers {
        let mut siege = Siege::start_seeded(seed, MEMBERS, MEMBERS, |_| ());
        let (secret, id, address) = ([9; 32], siege.id, (siege.address(0).ip(), 9).into());
        let identity = Identity::from_secret(&secret);
        let profile = Profile {
            person: identity.id(),
            name: "x".into(),
            whereabouts: Whereabouts::from(address),
            version: 0,
            card: [0; 8],
            certificate: None,
        };
        let card = Card::of(Signed::new(&identity, profile)).to_text();
        siege.command(0, |node, now| node.add(now, id, &[card]));
        siege.run_for(SETTLE);
        siege.take_tapped();
        let mut liar = Meddler::new(secret);
        for node in 0..MEMBERS {
            let opening = liar.dial(siege.person(node), siege.address(node));
            siege.inject(address, node, opening.bytes);
            siege.send(node, id, "welcome");
        }
        let mut whispers = Whispers { siege, liar, address, hints: [0; 4], gap_ms };
        whispers.pass(SETTLE, |_| false);
        whispers.siege.command(0, |node, now| node.remove(now, id, identity.id()));
        whispers.pass(6 * SETTLE, |_| false);
        whispers.siege.set_link(LinkKeys { loss: Some(0.05), ..LinkKeys::default() });
        whispers.hints = hints;
        whispers
    }

    /// Lets time pass until something `holds`, or for so long. Returns how long that was.
    fn pass(&mut self, limit: Duration, holds: impl Fn(&Siege) -> bool) -> Duration {
        let Whispers { siege, liar, address, .. } = self;
        let mut waited = Duration::ZERO;
        while waited < limit && !holds(siege) {
            siege.run_for(Duration::from_millis(STEP_MS));
            waited += Duration::from_millis(STEP_MS);
            let is_turn = siege.now() / 1000 % self.gap_ms < STEP_MS;
            let mut sent = if is_turn { liar.hint(self.hints) } else { Vec::new() };
            for datagram in siege.take_tapped().iter().filter(|it| it.to == *address) {
                let from = siege.address(datagram.from);
                sent.extend(liar.receive(from, &datagram.bytes, |_| Vec::new()));
            }
            for transmit in sent {
                let node = (0..MEMBERS).find(|&it| siege.address(it) == transmit.to).unwrap();
                siege.inject(*address, node, transmit.bytes);
            }
        }
        waited
    }
}

/// Three members die, and the rest write in turn. What is lost has to be repeated, and the dead passed by.
/// With no liar a message takes 30 to 55 ms.
#[test_matrix([QUEUES, ROUTE, LOSSES, GLOOM], [100, 5000], 1..=2)]
fn false_hints_of_a_removed_member_hold_up_no_chat(hints: [u8; 4], gap_ms: u64, seed: u64) {
    let mut whispers = Whispers::new(seed, hints, gap_ms);
    let id = whispers.siege.id;
    let mut chat = |first: NodeIndex, turn: NodeIndex| {
        (0..first).for_each(|node| whispers.siege.inflict(node, NodeFault::Kill));
        let (writer, text) = (first + turn % (MEMBERS - first), format!("{first} {turn}"));
        whispers.siege.send(writer, id, &text);
        let time = whispers.pass(6 * SETTLE, |siege| {
            (first..MEMBERS).all(|it| it == writer || siege.inbox(it, id).contains(&text))
        });
        whispers.pass(SETTLE / 5, |_| false);
        time
    };
    (0..32).for_each(|turn| _ = chat(0, turn));
    let mean = (0..26).map(|turn| chat(3, turn)).sum::<Duration>() / 26;
    println!("{hints:?} {gap_ms} {mean:?}");
    assert!(mean < Duration::from_millis(120), "a message took {mean:?} in the mean");
}
