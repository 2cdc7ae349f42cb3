//! Tells a store's own files from a copy of them, which may be old, or mixed from two states.
//!
//! It goes by what no program can set: the numbers of inodes, and the times at which they were born
//! and last changed. A backup that is written over the files in place keeps most of those. But each
//! start and each fold moves on to a new journal, so the backup's own has to be born again.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use crate::error::{At, Error};
use crate::tuning::TIME_STAMP_SLACK;
use crate::{database, header, journal};

/// Which files a store was opened from.
#[derive(Clone, Copy)]
pub(crate) struct Origin(blake3::Hash);

impl Origin {
    pub fn of(dir: &Path) -> Result<Origin, Error> {
        let header = about(&dir.join(header::FILE_NAME))?;
        let rows = about(&dir.join(database::FILE_NAME))?;
        // The header is written only once.
        let header = [header.ino().into(), changed_ns(&header)].map(i128::to_le_bytes);
        Ok(Origin(blake3::hash([header, birth(&rows)].as_flattened().as_flattened())))
    }

    /// What the database keeps of these files and of the journal that follows on from it.
    pub fn with_journal(self, dir: &Path, file: u64) -> Result<[u8; 32], Error> {
        let journal = birth(&about(&journal::file_path(dir, file))?);
        Ok(blake3::keyed_hash(self.0.as_bytes(), journal.as_flattened()).into())
    }
}

/// Whether a journal has been given the time of a backup's. A write sets both of its times alike.
pub(crate) fn is_backdated(dir: &Path, file: u64) -> Result<bool, Error> {
    let journal = about(&journal::file_path(dir, file))?;
    let written_ns = nanoseconds(journal.mtime(), journal.mtime_nsec());
    Ok(written_ns.abs_diff(changed_ns(&journal)) > TIME_STAMP_SLACK.as_nanos())
}

fn about(path: &Path) -> Result<Metadata, Error> {
    fs::metadata(path).at(path)
}

/// Some file systems keep no time of birth, and leave only the inode to go by.
fn birth(file: &Metadata) -> [[u8; 16]; 2] {
    let born = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    [file.ino().into(), born.unwrap_or_default().as_nanos()].map(u128::to_le_bytes)
}

fn changed_ns(file: &Metadata) -> i128 {
    nanoseconds(file.ctime(), file.ctime_nsec())
}

fn nanoseconds(seconds: i64, more: i64) -> i128 {
    i128::from(seconds) * 1_000_000_000 + i128::from(more)
}
