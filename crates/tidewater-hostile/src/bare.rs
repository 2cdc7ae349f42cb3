//! The least driver that can run a node.

use std::{
    collections::BTreeMap,
    ops::Bound,
    sync::{Arc, Mutex, MutexGuard},
};

use tidewater_core::{Disk, Instant, MAX_DATAGRAM_BYTES, Node, Now, Row, Transmit};

/// One timer may make another due at once, but not without end.
const MOST_POLLS: usize = 8;

/// A disk that loses nothing. Its clones are the same disk.
#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<BTreeMap<Vec<u8>, Vec<u8>>>>);

impl Memory {
    /// Another disk, with the same on it.
    pub fn copy(&self) -> Memory {
        Memory(Arc::new(Mutex::new(self.rows().clone())))
    }

    fn rows(&self) -> MutexGuard<'_, BTreeMap<Vec<u8>, Vec<u8>>> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

impl Disk for Memory {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.rows().get(key).cloned()
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<Row> {
        let rows = self.rows();
        let rows = rows.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let rows = rows.take_while(|(key, _)| &key[..] < to).take(limit);
        rows.map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.rows().insert(key.to_vec(), value.to_vec());
    }

    fn delete(&mut self, key: &[u8]) {
        self.rows().remove(key);
    }
}

/// An instant, with a wall clock that stands still.
pub fn at(instant: Instant) -> Now {
    Now { instant, unix_s: 1_800_000_000 }
}

/// Syncs, and gives all that a node has to send.
pub fn drain(node: &mut Node, now: Instant) -> Vec<Transmit> {
    let mut sent = Vec::new();
    for _ in 0..MOST_POLLS {
        sent.extend(std::iter::from_fn(|| node.poll_transmit(at(now))));
        if node.sync_need().is_none() && node.deadline().is_none_or(|due| due > now) {
            assert!(sent.iter().all(|datagram| datagram.bytes.len() <= MAX_DATAGRAM_BYTES));
            return sent;
        }
        let mark = node.begin_sync();
        node.synced(at(now), mark);
    }
    panic!("the node spins");
}
