//! Keeps the last of the disk from messages, since a disk that is really full stops the node.

use std::{path::Path, time::Duration};

use tidewater_core::Instant;

/// How often the disk is asked. No link fills much of a reserve in this time.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The free space of the disk that `path` is on, if the system says.
pub fn free_bytes(path: &Path) -> Option<u64> {
    let disk = rustix::fs::statvfs(path).ok().filter(|disk| disk.f_blocks > 0)?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

pub(super) struct Reserve {
    bytes: u64,
    spare_bytes: u64,
    look_at: Instant,
}

impl Reserve {
    pub(super) fn new(bytes: u64) -> Reserve {
        Reserve { bytes, spare_bytes: u64::MAX, look_at: Instant::default() }
    }

    /// The free space beyond the reserve.
    pub(super) fn spare_bytes(&mut self, folder: &Path, now: Instant) -> u64 {
        if now >= self.look_at {
            let spare = free_bytes(folder).map_or(u64::MAX, |free| free.saturating_sub(self.bytes));
            match (self.spare_bytes, spare) {
                (1.., 0) => tracing::error!("the disk is nearly full: no messages are taken"),
                (0, 1..) => tracing::info!("the disk has room for messages again"),
                _ => {}
            }
            (self.spare_bytes, self.look_at) = (spare, now + LOOK_EVERY);
        }
        self.spare_bytes
    }
}
