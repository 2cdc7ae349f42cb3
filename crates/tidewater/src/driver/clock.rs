//! The real clocks, in the core's terms.
//!
//! The standard library's and the runtime's stand still while the machine is suspended. So whatever
//! ages, such as a receipt or a pairing code, goes by the time since boot, which does not.
//!
//! Linux may take the length of a suspend from the hardware clock, which can have been set. So the core is told
//! of each before its time has that in it, and erases nothing for it.

use std::{
    sync::LazyLock,
    time::{Duration, SystemTime},
};

use nix::time::{ClockId, clock_gettime};
use tidewater_api::Stamp;
use tidewater_core::{Instant, Now};

/// Elsewhere the monotonic clock counts a suspend itself.
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const SINCE_BOOT: ClockId = ClockId::CLOCK_MONOTONIC;
#[cfg(any(target_os = "linux", target_os = "android"))]
const SINCE_BOOT: ClockId = ClockId::CLOCK_BOOTTIME;

fn since_boot() -> Duration {
    clock_gettime(SINCE_BOOT).expect("every system has this clock").into()
}

/// The machine's monotonic clock. Unlike [`std::time::Instant`], two processes can compare its readings.
pub fn monotonic() -> Duration {
    clock_gettime(ClockId::CLOCK_MONOTONIC).expect("every system has this clock").into()
}

/// The present moment, as clients are told of it.
pub(super) fn stamp() -> Stamp {
    Stamp { wall: SystemTime::now(), monotonic: monotonic() }
}

/// Like [`std::time::Instant::now`], but it counts a suspend. The two must never be compared.
pub fn unsleeping_now() -> std::time::Instant {
    static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    *ORIGIN + since_boot()
}

/// Counts from when it was made.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Duration,
    /// The same moment on a clock that leaves out a suspend,
    awake_origin: std::time::Instant,
    /// and how far that had fallen behind when it was last looked at.
    slept: Duration,
}

impl Clock {
    /// A clock that reads zero now.
    pub fn start() -> Clock {
        Clock {
            origin: since_boot(),
            awake_origin: std::time::Instant::now(),
            slept: Duration::ZERO,
        }
    }

    /// Reads both clocks. A suspend counts once it has been [taken](Clock::take_sleep).
    pub fn now(self) -> Now {
        Now {
            instant: Instant::default() + self.awake_origin.elapsed() + self.slept,
            unix_s: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs()),
        }
    }

    /// For how long the machine has been suspended since this was last called.
    pub(super) fn take_sleep(&mut self) -> Duration {
        let behind = since_boot().saturating_sub(self.origin + self.awake_origin.elapsed());
        let news = behind.saturating_sub(self.slept);
        self.slept += news;
        news
    }
}
