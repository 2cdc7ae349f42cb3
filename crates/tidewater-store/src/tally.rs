//! A count of the journal's records that have been synced, in a file of its own.
//!
//! A journal whose end is gone, in both copies, looks like one that a power cut has torn. The count
//! tells them apart. It is written after each sync, and synced itself only before a command is answered.
//! So a power cut may leave it behind what members can give again, but never ahead.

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
    /// Also gives how many records have been synced at least.
    ///
    /// Only what was written under the same [mark](crate::Store::mark) counts. So a copy of a running
    /// store is not held to a count that was taken later than its journal.
    pub fn open(dir: &Path, mark: [u8; 16]) -> Result<(Tally, u64), Error> {
        let path = dir.join(FILE_NAME);
        let bytes = fs::read(&path).or_else(|_| fs::read(&path)).unwrap_or_else(|_| {
            // It says no more than a damaged one. A bad sector would fail the writes to it too.
            fs::remove_file(&path).ok();
            Vec::new()
        });
        let tally = Tally { file: open_private(&path)?, path, mark };
        Ok((tally, decode(&bytes, mark).unwrap_or(0)))
    }

    /// The count, if there is one. This writes nothing.
    pub fn read(dir: &Path, mark: [u8; 16]) -> Option<u64> {
        decode(&fs::read(dir.join(FILE_NAME)).ok()?, mark)
    }

    pub fn write(&self, records: u64) -> Result<(), Error> {
        self.file.write_all_at(&encode(records, self.mark), 0).at(&self.path)
    }

    pub fn sync(&self) -> Result<(), Error> {
        self.file.sync_data().at(&self.path)
    }
}

fn encode(records: u64, mark: [u8; 16]) -> Vec<u8> {
    let records = records.to_le_bytes();
    let check = blake3::Hasher::new().update(&mark).update(&records).finalize();
    [&records[..], check.as_bytes()].concat()
}

fn decode(bytes: &[u8], mark: [u8; 16]) -> Option<u64> {
    let records = u64::from_le_bytes(*bytes.first_chunk()?);
    bytes.starts_with(&encode(records, mark)).then_some(records)
}
