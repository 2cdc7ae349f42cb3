//! The files on a simulated disk.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use parking_lot::Mutex;
use tidewater_core::{Blobs, FileId};

/// A handle to one disk's blobs. A kill takes nothing of them. A power loss leaves each as long as
/// it was, with zeros where it was not synced, which is the worst that a file system does.
#[derive(Clone, Default)]
pub struct SimBlobs(Arc<Mutex<BTreeMap<FileId, Blob>>>);

#[derive(Clone, Default)]
struct Blob {
    bytes: Arc<Vec<u8>>,
    is_to_be_flushed: bool,
    flushing: Option<Arc<Vec<u8>>>,
    durable: Arc<Vec<u8>>,
}

impl SimBlobs {
    pub fn copy(&self) -> SimBlobs {
        SimBlobs(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    pub fn begin_sync(&self) {
        for blob in self.0.lock().values_mut() {
            blob.flushing = std::mem::take(&mut blob.is_to_be_flushed).then(|| blob.bytes.clone());
        }
    }

    pub fn end_sync(&self) {
        for blob in self.0.lock().values_mut() {
            if let Some(bytes) = blob.flushing.take() {
                blob.durable = bytes;
            }
        }
    }

    pub fn lose_power(&self) {
        for blob in self.0.lock().values_mut() {
            let mut bytes = blob.durable.clone();
            if bytes.len() < blob.bytes.len() {
                Arc::make_mut(&mut bytes).resize(blob.bytes.len(), 0);
            }
            *blob = Blob { durable: bytes.clone(), bytes, ..Blob::default() };
        }
    }
}

impl Blobs for SimBlobs {
    fn list(&self) -> Vec<(FileId, usize)> {
        self.0.lock().iter().map(|(&id, blob)| (id, blob.bytes.len())).collect()
    }

    fn read(&self, id: FileId, span: Range<usize>) -> Option<Vec<u8>> {
        Some(self.0.lock().get(&id)?.bytes.get(span)?.to_vec())
    }

    fn write(&mut self, id: FileId, at: usize, new: &[u8]) -> bool {
        let mut blobs = self.0.lock();
        let bytes = Arc::make_mut(&mut blobs.entry(id).or_default().bytes);
        bytes.resize(bytes.len().max(at + new.len()), 0);
        bytes[at..at + new.len()].copy_from_slice(new);
        true
    }

    fn flush(&mut self, id: FileId) {
        self.0.lock().entry(id).and_modify(|blob| blob.is_to_be_flushed = true);
    }

    fn remove(&mut self, id: FileId) {
        self.0.lock().remove(&id);
    }
}
