//! Blobs that the node has removed, and that the disk keeps until the next sync has succeeded.
//!
//! A blob lies outside the disk's transactions. Its removal may rest on a row that a crash takes back, or
//! on a read that has failed and so looked like an absent row. No sync follows either.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use crate::{
    disk::{Blobs, Disk, SyncMark},
    ids::FileId,
};

/// A handle to one node's, each with the sync that frees it, once that has begun.
#[derive(Clone, Default)]
pub struct Freed(Arc<Mutex<BTreeMap<FileId, Option<SyncMark>>>>);

impl Freed {
    /// A disk's blobs as the node sees them: one that it removes seems gone at once.
    pub fn blobs_of(&self, disk: &dyn Disk) -> Option<Box<dyn Blobs>> {
        Some(Box::new(Remaining { blobs: disk.blobs()?, freed: self.clone() }))
    }

    /// Whether any waits for a sync that has yet to begin.
    pub fn needs_sync(&self) -> bool {
        self.lock().values().any(Option::is_none)
    }

    /// A sync begins, which covers every blob that has been removed so far.
    pub fn begin_sync(&self, mark: SyncMark) {
        self.lock().values_mut().for_each(|it| _ = it.get_or_insert(mark));
    }

    /// A sync has succeeded, so the blobs that it covers leave the disk.
    pub fn on_synced(&self, disk: &dyn Disk, synced: SyncMark) {
        for (id, _) in self.lock().extract_if(.., |_, mark| mark.is_some_and(|it| it <= synced)) {
            disk.blobs().into_iter().for_each(|mut it| it.remove(id));
        }
    }

    fn has(&self, id: FileId) -> bool {
        self.lock().contains_key(&id)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<FileId, Option<SyncMark>>> {
        self.0.lock().expect("a panic ends the node")
    }
}

struct Remaining {
    blobs: Box<dyn Blobs>,
    freed: Freed,
}

impl Blobs for Remaining {
    fn list(&self) -> Vec<(FileId, usize)> {
        self.blobs.list().into_iter().filter(|it| !self.freed.has(it.0)).collect()
    }

    fn read(&self, id: FileId, span: Range<usize>) -> Option<Vec<u8>> {
        self.blobs.read(id, span).filter(|_| !self.freed.has(id))
    }

    /// An ID stands for its bytes, so whatever is left of the old blob belongs in the new one.
    fn write(&mut self, id: FileId, at: usize, bytes: &[u8]) -> bool {
        self.freed.lock().remove(&id);
        self.blobs.write(id, at, bytes)
    }

    fn flush(&mut self, id: FileId) {
        self.blobs.flush(id);
    }

    fn remove(&mut self, id: FileId) {
        self.freed.lock().entry(id).or_default();
    }
}
