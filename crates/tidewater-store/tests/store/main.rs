//! The real store on real files.

mod copies;
mod damage;
mod erasure;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod faults;
mod folder;
mod map;
mod workload;

use std::fs;
use std::path::{Path, PathBuf};

const KEY: [u8; 32] = [42; 32];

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
