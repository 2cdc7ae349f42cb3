//! Tells a store's own files from a copy of them, which may be old, or mixed from two states.
//!
//! It goes by what no program can set: the numbers of inodes, and the times at which they were born
//! and last changed. A backup that is written over the files in place keeps most of those. But each
//! start and each fold moves on to a new journal, so the backup's own has to be born again.
//!
//! A change of mode or owner sets the time of change too. That time is needed only for a backup of the present
//! journal, and a store that was closed has nothing in that. So for such a one the births alone count.
//! One that is open has that journal in memory. So its next fold checks the rows, and notes the new time.

use std::fs::{self, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use crate::database::Folded;
use crate::error::{At, Error};
use crate::folder::open_private;
use crate::tuning::TIME_STAMP_SLACK;
use crate::{database, header, journal};

/// Has a hash of the last fold before the store was closed, and of the births of its files.
const CLOSING_NOTE: &str = "closed";

/// Which files a store was opened from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Origin(blake3::Hash);

impl Origin {
    pub fn of(dir: &Path) -> Result<Origin, Error> {
        let header = about(&dir.join(header::FILE_NAME))?;
        let rows = birth(&dir.join(database::FILE_NAME))?;
        // The header is written only once.
        let header = [header.ino().into(), changed_ns(&header)].map(i128::to_le_bytes);
        Ok(Origin(blake3::hash([header, rows].as_flattened().as_flattened())))
    }

    /// What it is now, if that is another. A backup made of hard links must not be taken for the store.
    pub fn touched(self, dir: &Path) -> Option<Origin> {
        let is_unlinked = || about(&dir.join(header::FILE_NAME)).is_ok_and(|it| it.nlink() == 1);
        Origin::of(dir).ok().filter(|&it| it != self && is_unlinked())
    }

    /// What the database keeps of these files and of the journal that follows on from it.
    pub fn with_journal(self, dir: &Path, file: u64) -> Result<[u8; 32], Error> {
        let journal = birth(&journal::file_path(dir, file))?;
        Ok(blake3::keyed_hash(self.0.as_bytes(), journal.as_flattened()).into())
    }
}

/// Whether a journal has been given the time of a backup's. A write sets both of its times alike.
pub(crate) fn is_backdated(dir: &Path, file: u64) -> Result<bool, Error> {
    let journal = about(&journal::file_path(dir, file))?;
    let written_ns = nanoseconds(journal.mtime(), journal.mtime_nsec());
    Ok(written_ns.abs_diff(changed_ns(&journal)) > TIME_STAMP_SLACK.as_nanos())
}

/// Notes that the journal after this fold is empty, and stays so.
pub(crate) fn note_closing(dir: &Path, last: &Folded) -> Result<(), Error> {
    let (path, Some(hash)) = (dir.join(CLOSING_NOTE), closing(dir, last)?) else { return Ok(()) };
    open_private(&path)?.write_all_at(hash.as_bytes(), 0).at(&path)
}

/// Has the store in `dir` pass for a copy at its next opening.
pub(crate) fn disown(dir: &Path) -> Result<(), Error> {
    let (note, header) = (dir.join(CLOSING_NOTE), dir.join(header::FILE_NAME));
    let before = about(&header)?;
    let file = open_private(&note)?;
    file.set_len(0).and_then(|()| file.sync_all()).at(&note)?;
    // A file system may keep times by the second.
    for wait in [Duration::ZERO, Duration::from_secs(2)] {
        std::thread::sleep(wait);
        fs::set_permissions(&header, before.permissions()).at(&header)?;
        if changed_ns(&about(&header)?) != changed_ns(&before) {
            return fs::File::open(&header).and_then(|it| it.sync_all()).at(&header);
        }
    }
    Err(std::io::Error::other("it keeps no time of change; start from a copy of the folder"))
        .at(&header)
}

/// Whether a closing was noted in these very files.
pub(crate) fn is_as_closed(dir: &Path, last: &Folded) -> Result<bool, Error> {
    let noted = fs::read(dir.join(CLOSING_NOTE)).unwrap_or_default();
    Ok(closing(dir, last)?.is_some_and(|hash| hash == noted[..]))
}

/// None on a file system that keeps no times of birth.
fn closing(dir: &Path, last: &Folded) -> Result<Option<blake3::Hash>, Error> {
    let (mut hasher, journal) =
        (blake3::Hasher::new_keyed(&last.origin), journal::file_path(dir, last.next.file));
    for path in [dir.join(header::FILE_NAME), dir.join(database::FILE_NAME), journal] {
        // A backup made of hard links has the same births.
        if about(&path)?.nlink() > 1 || time_of_birth(&path).is_none() {
            return Ok(None);
        }
        hasher.update(birth(&path)?.as_flattened());
    }
    hasher.update(birth(dir)?.as_flattened());
    Ok(Some(hasher.finalize()))
}

fn about(path: &Path) -> Result<Metadata, Error> {
    fs::metadata(path).at(path)
}

/// Some file systems keep no time of birth, and leave only the inode to go by.
fn birth(path: &Path) -> Result<[[u8; 16]; 2], Error> {
    let born = time_of_birth(path).unwrap_or_default();
    Ok([about(path)?.ino().into(), born.as_nanos()].map(u128::to_le_bytes))
}

/// When a file was made, since 1970, if its file system says. With musl, Rust's own library never asks.
#[cfg(target_os = "linux")]
pub fn time_of_birth(path: &Path) -> Option<Duration> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    let file = statx(CWD, path, AtFlags::empty(), StatxFlags::BTIME).ok()?;
    let born = (file.stx_mask & StatxFlags::BTIME.bits() != 0).then_some(file.stx_btime)?;
    Some(Duration::new(born.tv_sec.try_into().ok()?, born.tv_nsec))
}

/// When a file was made, since 1970, if its file system says.
#[cfg(not(target_os = "linux"))]
pub fn time_of_birth(path: &Path) -> Option<Duration> {
    path.metadata().ok()?.created().ok()?.duration_since(std::time::UNIX_EPOCH).ok()
}

fn changed_ns(file: &Metadata) -> i128 {
    nanoseconds(file.ctime(), file.ctime_nsec())
}

fn nanoseconds(seconds: i64, more: i64) -> i128 {
    i128::from(seconds) * 1_000_000_000 + i128::from(more)
}
