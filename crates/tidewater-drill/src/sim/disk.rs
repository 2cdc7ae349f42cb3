//! A disk in memory that loses what a real one would.

use std::{collections::BTreeMap, mem, ops::Bound, sync::Arc};

use parking_lot::Mutex;
use tidewater_core::{Disk, Row};

type Bytes = Box<[u8]>;
/// Keys, each with the value that a write replaced, oldest first.
type Undo = Vec<(Bytes, Option<Bytes>)>;

/// A handle to a simulated disk. Its clones are the same disk.
///
/// A write is *open* until a sync begins, *flushing* until that sync ends, and then durable. A
/// kill takes what is open, and a power loss also what is flushing.
#[derive(Clone, Default)]
pub struct SimDisk(Arc<Mutex<Platter>>);

#[derive(Clone, Default)]
struct Platter {
    rows: BTreeMap<Bytes, Bytes>,
    open: Undo,
    flushing: Undo,
}

impl SimDisk {
    /// Another disk, with all that is on this one.
    pub fn copy(&self) -> SimDisk {
        SimDisk(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Another disk, with what a power loss would leave of this one.
    pub fn durable_copy(&self) -> SimDisk {
        let copy = self.copy();
        copy.lose_power();
        copy
    }

    /// Every row, synced or not.
    pub fn rows(&self) -> Vec<Row> {
        self.0.lock().rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
    }

    /// The size of all keys and values.
    pub fn bytes(&self) -> usize {
        self.0.lock().rows.iter().map(|(key, value)| key.len() + value.len()).sum()
    }

    pub(super) fn begin_sync(&self) {
        let platter = &mut *self.0.lock();
        platter.flushing = mem::take(&mut platter.open);
    }

    pub(super) fn end_sync(&self) {
        self.0.lock().flushing = Undo::new();
    }

    /// The OS outlives the process, and finishes the flush.
    pub(super) fn lose_process(&self) {
        self.end_sync();
        self.lose_power();
    }

    pub(super) fn lose_power(&self) {
        let Platter { rows, open, flushing } = &mut *self.0.lock();
        for (key, replaced) in flushing.drain(..).chain(open.drain(..)).rev() {
            match replaced {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
    }
}

impl Disk for SimDisk {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.lock().rows.get(key).map(|value| value.to_vec())
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<Row> {
        let platter = self.0.lock();
        let rows = platter.rows.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let rows = rows.take_while(|(key, _)| &key[..] < to).take(limit);
        rows.map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let mut platter = self.0.lock();
        let replaced = platter.rows.insert(key.into(), value.into());
        platter.open.push((key.into(), replaced));
    }

    fn delete(&mut self, key: &[u8]) {
        let mut platter = self.0.lock();
        if let Some((key, replaced)) = platter.rows.remove_entry(key) {
            platter.open.push((key, Some(replaced)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `a`, `b` and `c` was last written at another stage.
    fn caught_in_mid_sync() -> SimDisk {
        let mut disk = SimDisk::default();
        disk.put(b"a", b"durable");
        disk.begin_sync();
        disk.end_sync();
        disk.put(b"a", b"flushing");
        disk.put(b"b", b"flushing");
        disk.begin_sync();
        disk.delete(b"a");
        disk.put(b"c", b"open");
        disk
    }

    #[test]
    fn a_power_loss_leaves_only_what_was_synced() {
        let disk = caught_in_mid_sync();
        disk.lose_power();
        assert_eq!(disk.rows(), [(b"a".to_vec(), b"durable".to_vec())]);
    }

    #[test]
    fn a_kill_also_leaves_what_was_being_synced() {
        let disk = caught_in_mid_sync();
        disk.lose_process();
        let flushed = |key: &[u8]| (key.to_vec(), b"flushing".to_vec());
        assert_eq!(disk.scan(b"a", b"z", 9), [flushed(b"a"), flushed(b"b")]);
        assert_eq!(disk.scan(b"a", b"b", 9), [flushed(b"a")]);
    }
}
