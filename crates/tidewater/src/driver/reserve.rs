//! Keeps the last of the disk from messages, since a disk that is really full stops the node, and
//! keeps the [`Forecast`] of when that will be.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use tidewater_api::forecast::{Forecast, SAMPLE_EVERY};
use tidewater_core::Instant;
use tokio::sync::watch;

use super::Space;

/// The forecast's samples, so that a node which is restarted every day still knows a day's use.
const SAMPLES_FILE: &str = "space.json";

/// How often the disk is asked. No link fills much of a reserve in this time.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The free space of the disk that `path` is on, if the system says.
pub fn free_bytes(path: &Path) -> Option<u64> {
    let disk = rustix::fs::statvfs(path).ok().filter(|disk| disk.f_blocks > 0)?;
    Some(disk.f_bavail.saturating_mul(disk.f_frsize))
}

pub(super) struct Reserve {
    folder: PathBuf,
    bytes: u64,
    space: watch::Sender<Space>,
    forecast: Forecast,
    look_at: Instant,
    sample_at: Instant,
}

impl Reserve {
    pub(super) fn new(folder: &Path, bytes: u64, space: watch::Sender<Space>) -> Reserve {
        let samples = fs::read(folder.join(SAMPLES_FILE)).unwrap_or_default();
        let forecast: Forecast = serde_json::from_slice(&samples).unwrap_or_default();
        let look_at = Instant::default();
        let sample_at = if forecast.is_blank() { look_at } else { look_at + SAMPLE_EVERY };
        Reserve { folder: folder.to_owned(), bytes, space, forecast, look_at, sample_at }
    }

    /// The free space beyond the reserve.
    pub(super) fn spare_bytes(&mut self, now: Instant) -> u64 {
        if now >= self.look_at {
            self.look_at = now + LOOK_EVERY;
            if let Some(free) = free_bytes(&self.folder) {
                self.note(now, free.saturating_sub(self.bytes));
            }
        }
        self.space.borrow().spare_bytes.unwrap_or(u64::MAX)
    }

    fn note(&mut self, now: Instant, spare_bytes: u64) {
        if now >= self.sample_at {
            self.sample_at = now + SAMPLE_EVERY;
            let was_blank = self.forecast.is_blank();
            self.forecast.sample(spare_bytes);
            if !was_blank {
                // If this is lost, the forecast only starts afresh.
                let samples = serde_json::to_vec(&self.forecast).expect("they are numbers");
                write_private(&self.folder.join(SAMPLES_FILE), &samples).ok();
            }
        }
        let space = self.forecast.space(spare_bytes);
        let before = self.space.send_replace(space);
        match (before.spare_bytes == Some(0), spare_bytes == 0) {
            (false, true) => tracing::error!("the disk is nearly full: no messages are taken"),
            (true, false) => tracing::info!("the disk has room for messages again"),
            _ if space.is_filling && !before.is_filling => {
                tracing::warn!(space.full_in_hours, "the disk is filling: see `tidewater doctor`");
            }
            _ => {}
        }
    }
}

fn write_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(path)?
        .write_all(bytes)
}
