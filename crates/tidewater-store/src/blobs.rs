//! The files that messages name, one for each in `DIR/files/`. They are ciphertext already.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock};

use tidewater_core::{Blobs, FileId};

use crate::engine::lock;
use crate::error::{At, Error};
use crate::folder::{open_private, sync_dir};

/// A handle to that folder, which is made with its first file.
#[derive(Clone)]
pub(crate) struct BlobFolder {
    dir: PathBuf,
    to_flush: Arc<Mutex<BTreeSet<FileId>>>,
    /// Why a list has left some out. They are not absent, so nothing that follows may be kept.
    failure: Arc<OnceLock<Error>>,
    is_writable: bool,
}

impl BlobFolder {
    /// The one beside a store's own folder. It stays when that is set aside.
    pub fn beside(store: &Path) -> BlobFolder {
        BlobFolder {
            dir: store.with_file_name("files"),
            to_flush: Arc::default(),
            failure: Arc::default(),
            is_writable: true,
        }
    }

    /// The same, for a node that is never synced.
    pub fn read_only(self) -> BlobFolder {
        BlobFolder { is_writable: false, ..self }
    }

    /// Makes those durable that were to be flushed.
    pub fn sync(&self) -> Result<(), Error> {
        self.failure.get().cloned().map_or(Ok(()), Err)?;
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

    fn try_list(&self) -> std::io::Result<Vec<(FileId, usize)>> {
        let entries = match self.dir.read_dir() {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(Vec::new());
            }
            entries => entries?,
        };
        let mut blobs = Vec::new();
        for entry in entries {
            let entry = entry?;
            if let Some(id) = entry.file_name().to_str().and_then(|it| it.parse().ok()) {
                blobs.extend(entry.metadata()?.len().try_into().ok().map(|bytes| (id, bytes)));
            }
        }
        Ok(blobs)
    }

    fn path(&self, id: FileId) -> PathBuf {
        self.dir.join(id.to_string())
    }
}

impl Blobs for BlobFolder {
    fn list(&self) -> Vec<(FileId, usize)> {
        self.try_list().at(&self.dir).map_err(|it| self.failure.set(it)).unwrap_or_default()
    }

    fn read(&self, id: FileId, span: Range<usize>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; span.len()];
        File::open(self.path(id)).ok()?.read_exact_at(&mut bytes, span.start as u64).ok()?;
        Some(bytes)
    }

    fn write(&mut self, id: FileId, at: usize, bytes: &[u8]) -> bool {
        if !self.is_writable {
            return false;
        }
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
        if self.is_writable {
            _ = fs::remove_file(self.path(id));
        }
    }
}
