//! The groups that fuzzed inputs start from.

use std::{net::SocketAddr, sync::LazyLock};

use tidewater_core::{
    Config, GroupId, Identity, Instant, Node, Transmit,
    api::Content,
    organisation::notice::{Enrolment, Signatory},
};

use crate::{
    Forger,
    bare::{Memory, at, drain},
};

/// The honest node that is attacked.
pub const VICTIM: usize = 0;
/// A member in good standing, and hostile.
pub const MEMBER: usize = 1;
/// Removed, and hostile.
pub const REMOVED: usize = 2;
/// An honest member who is away.
pub const ABSENT: usize = 3;
/// Never invited, and hostile.
pub const STRANGER: usize = 4;
/// How many people that is.
pub const PEOPLE: usize = 5;

pub fn identity(person: usize) -> Identity {
    Identity::from_secret(&[person as u8 + 1; 32])
}

/// The organisation of the victim, and so of its group. The hostile have its key.
pub fn organisation() -> Signatory {
    Signatory::organisation(Identity::from_secret(&[0xf0; 32]), "fuzz")
}

pub fn address(person: usize) -> SocketAddr {
    ([127, 0, 0, person as u8 + 1], 7400).into()
}

/// Starts a person's node. `run` must differ from one start to the next.
pub fn open(person: usize, disk: &Memory, run: u8, now: Instant) -> Node {
    let mut seed = [run; 32];
    seed[0] = person as u8;
    let (disk, config) = (Box::new(disk.clone()), Config::new(address(person)));
    Node::open(identity(person), disk, config, seed, at(now)).expect("no peer can damage a disk")
}

/// A group that has talked, removed one, and talked again.
pub struct World {
    pub group: GroupId,
    /// How many it has.
    pub members: usize,
    /// Everyone's disk. The removed member's is from before its removal.
    pub disks: Vec<Memory>,
}

/// One of four.
pub static WORLD: LazyLock<World> = LazyLock::new(|| World::new(0));
/// One with enough others, all away, for the rules of large groups.
pub static CROWD: LazyLock<World> = LazyLock::new(|| World::new(64));

impl World {
    fn new(others: usize) -> World {
        let mut now = Instant::default();
        let mut disks: Vec<_> = (0..PEOPLE).map(|_| Memory::default()).collect();
        let mut nodes: Vec<_> = (0..PEOPLE).map(|n| open(n, &disks[n], 0, now)).collect();
        let certificate = organisation().certify(identity(VICTIM).id(), ("victim", ""), false);
        let enrolment =
            Enrolment { certificate: certificate.expect("a good name"), colleagues: Vec::new() };
        nodes[VICTIM].enrol(at(now), &enrolment.to_text()).expect("its own certificate");
        let cards: Vec<_> = nodes.iter().map(Node::card).collect();
        let text = || Content { text: "hello".into(), ..Content::default() };

        let group = nodes[VICTIM].create_group(at(now), "fuzz").expect("a good name");
        let others = (PEOPLE..PEOPLE + others).map(|n| open(n, &Memory::default(), 0, now).card());
        let guests: Vec<_> = cards[MEMBER..=ABSENT].iter().cloned().chain(others).collect();
        nodes[VICTIM].add(at(now), group, &guests).expect("good cards");
        settle(&mut nodes, &mut now);
        nodes[REMOVED].send(at(now), group, text(), None).expect("a member");
        settle(&mut nodes, &mut now);
        disks[REMOVED] = disks[REMOVED].copy();
        nodes[VICTIM].remove(at(now), group, identity(REMOVED).id()).expect("a member");
        nodes[VICTIM].send(at(now), group, text(), None).expect("a member");
        settle(&mut nodes, &mut now);

        let epoch = |n: usize| nodes[n].group(at(now), group).ok()?.epoch;
        assert!(epoch(MEMBER) == epoch(VICTIM));
        assert_eq!(epoch(VICTIM).map(|epoch| epoch.roster.len()), Some(guests.len()));
        World { group, members: guests.len(), disks }
    }

    /// The stranger has been shown the removed member's disk.
    pub fn forger(&self, person: usize) -> Forger {
        let disk = &self.disks[if person == STRANGER { REMOVED } else { person }];
        Forger::new(identity(person), disk, self.group)
    }
}

/// Runs honest nodes for ten seconds.
fn settle(nodes: &mut [Node], now: &mut Instant) {
    for _ in 0..1000 {
        now.0 += 10_000;
        for from in 0..nodes.len() {
            for Transmit { to, bytes } in drain(&mut nodes[from], *now) {
                if let Some(to) = (0..nodes.len()).find(|&n| address(n) == to) {
                    nodes[to].receive(at(*now), address(from), &bytes);
                }
            }
        }
    }
}
