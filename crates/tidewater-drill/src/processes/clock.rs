//! The drill's clock, in a run of real processes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Instant,
};

use crate::time::Micros;

/// Counts from the start of set-up. Its clones are the same clock.
#[derive(Clone, Debug)]
pub struct Clock {
    origin: Instant,
    /// What must be added to agree with the first machine of a run.
    correction: Arc<AtomicI64>,
}

impl Clock {
    /// A clock that says 0 now.
    pub fn start() -> Clock {
        Clock { origin: Instant::now(), correction: Arc::default() }
    }

    /// The time.
    pub fn now(&self) -> Micros {
        self.uncorrected().saturating_add_signed(self.correction.load(Ordering::Relaxed))
    }

    pub(super) fn uncorrected(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    pub(super) fn correct(&self, correction: i64) {
        self.correction.store(correction, Ordering::Relaxed);
    }
}
