//! The files that messages name, one for each in `DIR/files/`. They are ciphertext already.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tidewater_core::{Blobs, FileId};

use crate::engine::lock;
use crate::error::{At, Error};
use crate::folder::{open_private, sync_dir};

/// A handle to that folder, which is made with its first file.
#[derive(Clone)]
pub(crate) struct BlobFolder {
    dir: PathBuf,
    to_flush: Arc<Mutex<BTreeSet<FileId>>>,
}

impl BlobFolder {
    /// The one beside a store's own folder. It stays when that is set aside.
    pub fn beside(store: &Path) -> BlobFolder {
        BlobFolder { dir: store.with_file_name("files"), to_flush: Arc::default() }
    }

    /// Makes those durable that were to be flushed.
    pub fn sync(&self) -> Result<(), Error> {
        let (ids, mut is_any) = (std::mem::take(&mut *lock(&self.to_flush)), false);
        for path in ids.into_iter().map(|id| self.path(id)) {
            match File::open(&path).and_then(|file| file.sync_data()) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Ok(()) => is_any = true,
                Err(error) => {
                    // Pages that were not written count as clean now, so the next sync would pass them by.
                    _ = fs::read(&path)
                        .map(|it| open_private(&path).map(|file| file.write_all_at(&it, 0)));
                    return Err(error).at(&path);
                }
            }
        }
        let folders = [self.dir.clone(), self.dir.join("..")];
        folders.iter().filter(|_| is_any).try_for_each(|it| sync_dir(it))
    }

    fn path(&self, id: FileId) -> PathBuf {
        self.dir.join(id.to_string())
    }
}

impl Blobs for BlobFolder {
    fn list(&self) -> Vec<(FileId, usize)> {
        let blob = |entry: fs::DirEntry| {
            let id = entry.file_name().to_str()?.parse().ok()?;
            Some((id, entry.metadata().ok()?.len().try_into().ok()?))
        };
        self.dir.read_dir().into_iter().flatten().flatten().filter_map(blob).collect()
    }

    fn read(&self, id: FileId, span: Range<usize>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; span.len()];
        File::open(self.path(id)).ok()?.read_exact_at(&mut bytes, span.start as u64).ok()?;
        Some(bytes)
    }

    fn write(&mut self, id: FileId, at: usize, bytes: &[u8]) -> bool {
        let path = self.path(id);
        // If this has failed for any reason but that the folder is there, so does the write.
        _ = fs::DirBuilder::new().mode(0o700).create(&self.dir);
        let written =
            open_private(&path).and_then(|it| it.write_all_at(bytes, at as u64).at(&path));
        written.inspect_err(|error| tracing::warn!(%error, "a file can't be written")).is_ok()
    }

    fn flush(&mut self, id: FileId) {
        lock(&self.to_flush).insert(id);
    }

    fn remove(&mut self, id: FileId) {
        // One that stays is found at the next start, and no key for it is left.
        _ = fs::remove_file(self.path(id));
    }
}
