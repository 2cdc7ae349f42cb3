//! Writes that go past the system's cache, and are durable when they return.
//!
//! Unlike a sync of the file, such a write leaves the file's other changes in the cache. So the disk gets one
//! request for data. See `journal/real-processes.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::tuning::PAGE_BYTES;

/// A second way into a file.
pub(crate) struct Direct(File);

impl Direct {
    /// None if the file system has no such writes.
    #[cfg(target_os = "linux")]
    pub fn open(path: &Path) -> Option<Direct> {
        use rustix::fs::{Mode, OFlags, open};
        let flags = OFlags::WRONLY | OFlags::CLOEXEC | OFlags::DIRECT | OFlags::DSYNC;
        open(path, flags, Mode::empty()).ok().map(|file| Direct(file.into()))
    }

    /// Elsewhere they may stop in the disk's own cache.
    #[cfg(not(target_os = "linux"))]
    pub fn open(_: &Path) -> Option<Direct> {
        None
    }

    /// Writes `bytes` and then zeros, `length` in all. That and the `offset` must be whole pages.
    pub fn write_pages(&self, bytes: &[u8], offset: usize, length: usize) -> io::Result<()> {
        let mut room = vec![0; length + PAGE_BYTES];
        let start = room.as_ptr().align_offset(PAGE_BYTES);
        let pages = &mut room[start..][..length];
        pages[..bytes.len()].copy_from_slice(bytes);
        self.0.write_all_at(pages, offset as u64)
    }
}
