//! The browser's clocks, in the core's terms.
//!
//! Its steady clock may stand still while the phone sleeps, and a phone's node is off for most of the day.
//! By that clock alone messages would never expire. By the wall clock alone, setting it would erase them.
//! So time that the node has missed counts as far as two clocks agree on it: the wall clock, and the
//! steady clock of the gate at which it was before, and is again.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tidewater_api::{Stamp, gate::HEARTBEAT};
use tidewater_core::{Instant, Now};

use crate::browser::steady_ms;

/// Counts from when it was made.
pub struct Clock {
    origin_ms: f64,
    /// The time that the steady clock is known to have missed.
    missed: Duration,
    /// When the node last ran.
    ran_at: Instant,
    /// What the other two clocks read, or would have, when this one read zero.
    zero: Option<Reading>,
}

/// A gate's clock and the wall clock, at one moment.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Reading {
    gate_run: u32,
    gate_s: f64,
    unix_s: f64,
}

impl Reading {
    fn later_by(self, seconds: f64) -> Reading {
        Reading { gate_s: self.gate_s + seconds, unix_s: self.unix_s + seconds, ..self }
    }
}

fn unix_s() -> f64 {
    js_sys::Date::now().max(0.0) / 1e3
}

pub fn system_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs_f64(unix_s())
}

/// This moment, by the wall clock and by the browser's steady one.
pub fn stamp() -> Stamp {
    Stamp { wall: system_time(), monotonic: Duration::from_secs_f64(steady_ms().max(0.0) / 1e3) }
}

impl Clock {
    /// Goes on from the last [`Clock::note`], if there is one.
    pub fn start(note: &str) -> Clock {
        let (missed, ran_at) = Default::default();
        Clock { origin_ms: steady_ms(), missed, ran_at, zero: serde_json::from_str(note).ok() }
    }

    /// What to store with each sync, so that no time which that has counted is counted again.
    pub fn note(&self) -> String {
        serde_json::json!(self.zero.map(|it| it.later_by(self.elapsed().as_secs_f64()))).to_string()
    }

    pub fn now(&self) -> Now {
        Now { instant: Instant::default() + self.elapsed(), unix_s: unix_s() as u64 }
    }

    /// A gate says what its steady clock reads, in this run of it.
    pub fn compare(&mut self, gate_run: u32, gate_s: u64) {
        let reading = Reading { gate_run, gate_s: gate_s as f64, unix_s: unix_s() };
        if let Some(zero) = self.zero.filter(|it| it.gate_run == gate_run) {
            let agreed = (reading.gate_s - zero.gate_s).min(reading.unix_s - zero.unix_s);
            self.missed += self.missed_of(agreed);
        }
        self.zero = Some(reading.later_by(-self.elapsed().as_secs_f64()));
    }

    /// The most that a gate's word could add just now.
    pub fn unconfirmed(&self) -> Duration {
        self.zero.map_or(Duration::ZERO, |zero| self.missed_of(unix_s() - zero.unix_s))
    }

    /// For how long the node has slept since this was last called. Awake, each heartbeat gives it a turn.
    pub fn take_sleep(&mut self) -> Duration {
        let now = self.now().instant;
        (now - std::mem::replace(&mut self.ran_at, now)).saturating_sub(HEARTBEAT)
    }

    /// What this clock has missed of so many seconds since it read zero. A reading comes in whole seconds, and late.
    fn missed_of(&self, seconds: f64) -> Duration {
        let time = Duration::try_from_secs_f64(seconds).unwrap_or_default();
        time.saturating_sub(self.elapsed() + HEARTBEAT)
    }

    fn elapsed(&self) -> Duration {
        Duration::from_secs_f64((steady_ms() - self.origin_ms) / 1e3) + self.missed
    }
}
