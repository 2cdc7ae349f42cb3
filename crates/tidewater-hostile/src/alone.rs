//! One node with a stranger beside it, and no mesh.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_core::{Config, Disk, Instant, Node, Row, codec};

use crate::{
    bare::{Memory, at, drain},
    stranger::{Stranger, key},
};

const ADDRESSES: [([u8; 4], u16); 2] = [([127, 0, 0, 1], 7400), ([127, 0, 0, 2], 7400)];
const STEP: Duration = Duration::from_millis(2);

/// A disk that stops a node which would write for ever.
struct Fused(Memory, Arc<AtomicU32>);

impl Disk for Fused {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key)
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<Row> {
        self.0.scan(from, to, limit)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        assert!(self.1.fetch_sub(1, Relaxed) > 0, "the node goes on writing");
        self.0.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.0.delete(key);
    }
}

/// The two of them.
pub struct Alone {
    /// The victim.
    pub node: Node,
    /// Its disk.
    pub disk: Memory,
    /// The attacker.
    pub stranger: Stranger,
    /// The time.
    pub now: Instant,
    rows_left: Arc<AtomicU32>,
}

impl Alone {
    /// Starts a node on an empty disk.
    pub fn start() -> Alone {
        let (disk, now, rows_left) =
            (Memory::default(), Instant::default(), Arc::new(u32::MAX.into()));
        let node = open(Fused(disk.clone(), Arc::clone(&rows_left)), now);
        Alone { stranger: Stranger::new(&node.card()), node, disk, now, rows_left }
    }

    /// Starts it again on the disk that it has, and returns what was running.
    pub fn restart(&mut self) -> Node {
        self.now = self.now + STEP;
        let node = open(Fused(self.disk.clone(), Arc::clone(&self.rows_left)), self.now);
        std::mem::replace(&mut self.node, node)
    }

    /// Has it panic once it has written this many more rows.
    pub fn allow_rows(&mut self, rows: u32) {
        self.rows_left.store(rows, Relaxed);
    }

    /// Lets time pass, in which the stranger answers.
    pub fn pass(&mut self, span: Duration) {
        let ([own, other], until) = (ADDRESSES.map(SocketAddr::from), self.now + span);
        while self.now < until {
            self.now = self.now + STEP;
            for datagram in drain(&mut self.node, self.now).iter().filter(|it| it.to == other) {
                self.stranger.intruder.receive(self.now, own, &datagram.bytes);
            }
            while self.node.poll_event().is_some() {}
            self.stranger.answer();
            while let Some(datagram) = self.stranger.intruder.poll_transmit(self.now) {
                self.node.receive(at(self.now), other, &datagram.bytes);
            }
        }
    }
}

fn open(disk: Fused, now: Instant) -> Node {
    let (config, seed) = (Config::new(ADDRESSES[0].into()), codec::hash("seed", &now.0));
    let node = Node::open(key("victim", 0), Box::new(disk), config, seed, at(now));
    node.expect("no peer can damage a disk")
}
