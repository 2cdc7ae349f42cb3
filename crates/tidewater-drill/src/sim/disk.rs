//! A disk in memory that loses what a real one would.

use std::{borrow::Borrow, cmp::Ordering, collections::BTreeSet, mem, ops::Bound, sync::Arc};

use internment::ArcIntern;
use parking_lot::Mutex;
use tidewater_core::{Blobs, Disk, Row};

use super::blobs::SimBlobs;

/// For each write, oldest first: a row with its key, and the row that it replaced.
type Undo = Vec<(Stored, Option<Stored>)>;

/// A handle to a simulated disk. Its clones are the same disk.
///
/// A write is *open* until a sync begins, *flushing* until that sync ends, and then durable. A
/// kill takes what is open, and a power loss also what is flushing.
#[derive(Clone, Default)]
pub struct SimDisk(Arc<Mutex<Platter>>, SimBlobs);

#[derive(Clone, Default)]
struct Platter {
    rows: BTreeSet<Stored>,
    open: Undo,
    flushing: Undo,
    reads: u64,
}

/// A row, which is compared by its key: the key's length, the key and the value.
///
/// A group's members hold mostly the same rows, so all disks share one copy of each.
#[derive(Clone)]
struct Stored(ArcIntern<[u8]>);

impl Stored {
    fn new(key: &[u8], value: &[u8]) -> Stored {
        let length = u16::try_from(key.len()).expect("keys are short").to_le_bytes();
        Stored([&length, key, value].concat()[..].into())
    }

    fn split(&self) -> (&[u8], &[u8]) {
        let (length, rest) = self.0.split_first_chunk().expect("it begins with a length");
        rest.split_at(u16::from_le_bytes(*length).into())
    }

    fn key(&self) -> &[u8] {
        self.split().0
    }

    fn to_row(&self) -> Row {
        let (key, value) = self.split();
        (key.to_vec(), value.to_vec())
    }
}

impl Borrow<[u8]> for Stored {
    fn borrow(&self) -> &[u8] {
        self.key()
    }
}

impl Ord for Stored {
    fn cmp(&self, other: &Stored) -> Ordering {
        self.key().cmp(other.key())
    }
}

impl PartialOrd for Stored {
    fn partial_cmp(&self, other: &Stored) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Stored {
    fn eq(&self, other: &Stored) -> bool {
        self.key() == other.key()
    }
}

impl Eq for Stored {}

impl SimDisk {
    /// Another disk, with all that is on this one.
    pub fn copy(&self) -> SimDisk {
        SimDisk(Arc::new(Mutex::new(self.0.lock().clone())), self.1.copy())
    }

    /// Another disk, with what a power loss would leave of this one.
    pub fn durable_copy(&self) -> SimDisk {
        let copy = self.copy();
        copy.lose_power();
        copy
    }

    /// Every row, synced or not.
    pub fn rows(&self) -> Vec<Row> {
        self.0.lock().rows.iter().map(Stored::to_row).collect()
    }

    /// How often it has been asked for a row, or for a range of them.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// The size of all keys and values.
    pub fn bytes(&self) -> usize {
        self.0
            .lock()
            .rows
            .iter()
            .map(Stored::split)
            .map(|(key, value)| key.len() + value.len())
            .sum()
    }

    pub(super) fn begin_sync(&self) {
        let platter = &mut *self.0.lock();
        platter.flushing = mem::take(&mut platter.open);
        self.1.begin_sync();
    }

    pub(super) fn end_sync(&self) {
        self.0.lock().flushing = Undo::new();
        self.1.end_sync();
    }

    /// The OS outlives the process, and finishes the flush.
    pub(super) fn lose_process(&self) {
        self.end_sync();
        self.undo_rows();
    }

    pub(super) fn lose_power(&self) {
        self.undo_rows();
        self.1.lose_power();
    }

    fn undo_rows(&self) {
        let Platter { rows, open, flushing, .. } = &mut *self.0.lock();
        for (written, replaced) in flushing.drain(..).chain(open.drain(..)).rev() {
            match replaced {
                Some(row) => rows.replace(row),
                None => rows.take(&written),
            };
        }
    }
}

impl Disk for SimDisk {
    fn blobs(&self) -> Option<Box<dyn Blobs>> {
        Some(Box::new(self.1.clone()))
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let mut platter = self.0.lock();
        platter.reads += 1;
        platter.rows.get(key).map(|row| row.split().1.to_vec())
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<Row> {
        let mut platter = self.0.lock();
        platter.reads += 1;
        let rows = platter.rows.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        rows.take_while(|row| row.key() < to).take(limit).map(Stored::to_row).collect()
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let mut platter = self.0.lock();
        let row = Stored::new(key, value);
        let replaced = platter.rows.replace(row.clone());
        platter.open.push((row, replaced));
    }

    fn delete(&mut self, key: &[u8]) {
        let mut platter = self.0.lock();
        if let Some(row) = platter.rows.take(key) {
            platter.open.push((row.clone(), Some(row)));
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
    fn two_disks_share_an_equal_row_and_yet_change_apart() {
        let (mut one, other) = (caught_in_mid_sync(), caught_in_mid_sync());
        let place = |disk: &SimDisk| disk.0.lock().rows.get(&b"c"[..]).unwrap().0.as_ptr();
        assert_eq!(place(&one), place(&other));
        one.put(b"c", b"changed");
        assert_eq!(other.get(b"c").unwrap(), b"open");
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
