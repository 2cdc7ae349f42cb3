//! The node's one timer, kept by the kernel.
//!
//! The runtime's own wakes the thread once for each level of its wheel, so twice for any wait of over
//! 64 ms, and also at a time that has since been put off. See `journal/node-cost.md`.

use std::{io, os::fd::OwnedFd, time::Duration};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::unix::AsyncFd;

use super::socket::watch_for_reading;

/// It rings this late, so that deadlines which lie together share a wake.
const SLACK: Duration = Duration::from_millis(1);

pub struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    pub fn new() -> io::Result<Timer> {
        watch_for_reading(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?)
            .map(Timer)
    }

    /// Has it ring once, after this long, and not when it was to.
    pub fn set(&mut self, wait: Duration) {
        // One that is too long to count becomes zero, which means never.
        let it_value = Timespec::try_from(wait.saturating_add(SLACK)).unwrap_or_default();
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
    }

    /// Dropping the future loses nothing.
    pub async fn rung(&mut self) {
        // The runtime hears of each ring, so the count of them need not be read.
        if let Ok(mut ring) = self.0.readable().await {
            ring.clear_ready();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    };

    use super::*;

    #[test]
    fn a_deadline_that_has_been_put_off_wakes_the_thread_once() {
        let sleeps = Arc::new(AtomicU32::new(0));
        let (count, mut builder) = (sleeps.clone(), tokio::runtime::Builder::new_current_thread());
        builder.enable_all().on_thread_park(move || _ = count.fetch_add(1, Ordering::Relaxed));
        builder.build().unwrap().block_on(async {
            let (mut timer, wait) = (Timer::new().unwrap(), Duration::from_millis(600));
            for _ in 0..3 {
                let began = std::time::Instant::now();
                timer.set(wait / 3);
                timer.set(wait);
                timer.rung().await;
                assert!(began.elapsed() >= wait);
            }
        });
        assert!(sleeps.load(Ordering::Relaxed) <= 3, "it slept {sleeps:?} times");
    }
}
