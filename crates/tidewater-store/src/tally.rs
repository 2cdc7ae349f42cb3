//! A count of the journal's records that have been synced, in a file of its own.
//!
//! A journal whose end is gone, in both copies, looks like one that a power cut has torn. The count
//! tells them apart. It is written after each sync and never synced itself, so a power cut may leave
//! it behind or unreadable, but never ahead.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::error::{At, Error};
use crate::folder::open_private;

const FILE_NAME: &str = "tally";

pub(crate) struct Tally {
    path: PathBuf,
    file: File,
    mark: [u8; 16],
}

impl Tally {
    /// Only what was written under the same [mark](crate::Store::mark) counts. So a copy of a running
    /// store is not held to a count that was taken later than its journal.
    pub fn open(dir: &Path, mark: [u8; 16]) -> Result<Tally, Error> {
        let path = dir.join(FILE_NAME);
        Ok(Tally { file: open_private(&path)?, path, mark })
    }

    /// At least this many records have been synced.
    pub fn read(&self) -> Result<u64, Error> {
        let bytes = fs::read(&self.path).at(&self.path)?;
        let records = bytes.first_chunk().copied().map(u64::from_le_bytes);
        Ok(records.filter(|&records| bytes.starts_with(&self.encode(records))).unwrap_or(0))
    }

    pub fn write(&self, records: u64) -> Result<(), Error> {
        self.file.write_all_at(&self.encode(records), 0).at(&self.path)
    }

    fn encode(&self, records: u64) -> Vec<u8> {
        let records = records.to_le_bytes();
        let check = blake3::Hasher::new().update(&self.mark).update(&records).finalize();
        [&records[..], check.as_bytes()].concat()
    }
}
