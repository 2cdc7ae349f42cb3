//! What the OS says that a node uses.

use procfs::{ProcResult, process::Process};

use crate::{
    director::Seen,
    time::{self, Micros},
};

/// Adds up the processes of one node.
#[derive(Default)]
pub(super) struct Meter {
    peak_rss_kib: u64,
    cpu_ticks: u64,
    ran: Micros,
    /// When the present process was last read, and its CPU time then.
    last: (Micros, u64),
}

impl Meter {
    /// Notes that a new process starts.
    pub fn restart(&mut self, now: Micros) {
        self.last = (now, 0);
    }

    /// Leaves the time so far out of the figures.
    pub fn forget_time(&mut self) {
        (self.cpu_ticks, self.ran) = (0, 0);
    }

    pub fn read(&mut self, now: Micros, pid: i32) -> ProcResult<()> {
        let process = Process::new(pid)?;
        let (stat, status) = (process.stat()?, process.status()?);
        let ticks = stat.utime + stat.stime;
        self.peak_rss_kib = self.peak_rss_kib.max(status.vmhwm.unwrap_or(0));
        self.ran += now.saturating_sub(self.last.0);
        self.cpu_ticks += ticks.saturating_sub(self.last.1);
        self.last = (now, ticks);
        Ok(())
    }

    pub fn usage(&self, disk_bytes: u64) -> Seen {
        let cpu_ms = self.cpu_ticks as f64 * 1e3 / procfs::ticks_per_second() as f64;
        Seen::Usage {
            rss_mb: self.peak_rss_kib as f64 * 1024.0 / 1e6,
            cpu_ms_per_s: cpu_ms / time::to_seconds(self.ran.max(1)),
            disk_mb: disk_bytes as f64 / 1e6,
        }
    }
}
