//! `two-faced CARD CARD`: a lying member on a real socket, for the tests of what a user is shown.
//!
//! It founds a group with these two as an honest node would. Then it gives the first of them two
//! messages under one number, and a third that the second can't read. It runs until it is killed.

use std::{
    env,
    net::{SocketAddr, UdpSocket},
    time::{self, Duration},
};

use tidewater_core::{
    Config, GroupId, Identity, Instant, MAX_DATAGRAM_BYTES, Node, Transmit,
    api::{Content, DeliveryState},
    identity::Card,
};
use tidewater_hostile::{
    Forger, Intruder,
    bare::{Memory, at, drain},
};

const STEP: Duration = Duration::from_millis(10);

struct Radio {
    socket: UdpSocket,
    started: time::Instant,
}

impl Radio {
    fn now(&self) -> Instant {
        Instant::default() + self.started.elapsed()
    }

    /// Sends these, and waits a moment for a datagram.
    fn exchange(&self, out: impl IntoIterator<Item = Transmit>) -> Option<(SocketAddr, Vec<u8>)> {
        out.into_iter().for_each(|it| _ = self.socket.send_to(&it.bytes, it.to));
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let (length, from) = self.socket.recv_from(&mut buffer).ok()?;
        Some((from, buffer[..length].to_vec()))
    }
}

fn main() -> std::io::Result<()> {
    let cards: Vec<String> = env::args().skip(1).collect();
    let victim = Card::from_text(&cards[0]).expect("a card").profile;
    let radio = Radio { socket: UdpSocket::bind("127.0.0.1:0")?, started: time::Instant::now() };
    radio.socket.set_read_timeout(Some(STEP))?;
    let (identity, disk) = (Identity::from_secret(&[1; 32]), Memory::default());
    let config = Config::new(radio.socket.local_addr()?);
    let node =
        Node::open(identity.clone(), Box::new(disk.clone()), config, [1; 32], at(radio.now()));
    let group = found(&radio, node.expect("an empty disk"), &cards);

    let mut forger = Forger::new(identity.clone(), &disk, group);
    let mut intruder = Intruder::new(identity);
    intruder.locate(victim.person, victim.whereabouts.addresses[0]);

    let (head, private) = (forger.head.clone(), forger.invent(0, [victim.person]));
    let twins = ["Go north", "Go south"].map(|text| forger.message(&head, 1, text));
    let whisper = forger.message(&private, 2, "Between us");
    for backlog in
        [head.backlog(victim.person, twins.into()), private.backlog(victim.person, vec![whisper])]
    {
        intruder.serve(victim.person, group, forger.hello(), backlog);
    }
    loop {
        let sent = std::iter::from_fn(|| intruder.poll_transmit(radio.now()));
        if let Some((from, datagram)) = radio.exchange(sent) {
            intruder.receive(radio.now(), from, &datagram);
        }
    }
}

/// Returns once both have joined, as their receipts show.
fn found(radio: &Radio, mut node: Node, cards: &[String]) -> GroupId {
    let now = at(radio.now());
    node.set_name(now, "Scout").expect("a good name");
    let group = node.create_group(now, "River").expect("a good name");
    node.add(now, group, cards).expect("good cards");
    let content = Content { text: "Welcome".into(), ..Content::default() };
    let message = node.send(now, group, content, None).expect("a member");
    while node.delivery(group, message).is_ok_and(|it| it.state != DeliveryState::Saved) {
        if let Some((from, datagram)) = radio.exchange(drain(&mut node, radio.now())) {
            node.receive(at(radio.now()), from, &datagram);
        }
    }
    group
}
