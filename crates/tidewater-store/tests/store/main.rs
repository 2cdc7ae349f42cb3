//! The real store on real files.

mod blobs;
mod copies;
mod damage;
mod erasure;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod faults;
mod folder;
mod map;
mod plain;
mod views;
mod workload;

use std::fs;
use std::path::{Path, PathBuf};

use tidewater_store::Store;

const KEY: [u8; 32] = [42; 32];
const STRIPE: usize = 16 << 10;

/// Every file under `dir`, in order.
fn files_under(dir: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() { files.extend(files_under(&path)) } else { files.push(path) }
    }
    files.sort();
    files
}

/// What every file under `dir` holds, by its path from there.
fn snapshot(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let read = |path: PathBuf| (path.strip_prefix(dir).unwrap().into(), fs::read(&path).unwrap());
    files_under(dir).into_iter().map(read).collect()
}

/// The files of a store that is still open: a backup, and also what killing it would leave.
fn copy_of(dir: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for (path, bytes) in snapshot(dir) {
        let path = copy.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    copy
}

/// Leaves the files as a kill would: a store that is dropped in a panic does not fold.
fn kill(store: Store) {
    let unwind = || {
        let _store = store;
        std::panic::resume_unwind(Box::new(()))
    };
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(unwind)).unwrap_err();
}

/// Where in a journal's file a byte of its records is, in the first copy or the second.
fn place_in_journal(offset: usize, copy: usize) -> usize {
    (offset / STRIPE * 2 + copy) * STRIPE + offset % STRIPE
}

/// One copy of a journal's records.
fn journal_copy(file: &[u8], copy: usize) -> Vec<u8> {
    Vec::from_iter(file.chunks(STRIPE).skip(copy).step_by(2)).concat()
}
