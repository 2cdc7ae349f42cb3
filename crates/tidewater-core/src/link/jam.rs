//! A queue that stands somewhere on the mesh.
//!
//! A full pipe drops most of what it is offered, and delays the rest for longer than any timeout.
//! Each loss then brings retries, pings, handshakes and probes, which keep it full. Silence alone
//! can't be told from a split, where those are needed. But an answer that comes very late shows a
//! queue, and if the next one is late too, the queue stands.

use std::time::Duration;

use crate::{time::Instant, tuning::link as tuning};

/// What late answers have shown.
#[derive(Default)]
pub struct Jam {
    /// When the first and the last of a run of late answers came.
    run: Option<(Instant, Instant)>,
    /// How long they take.
    delay: Duration,
    until: Instant,
}

impl Jam {
    /// Takes in a round trip that is late. A stall ends in a burst of those, so only one that began
    /// after the first had come is evidence.
    pub fn on_late(&mut self, now: Instant, round_trip: Duration) {
        let run = self.run.filter(|&(_, last)| now - last < tuning::JAM_MEMORY);
        let first = run.map_or(now, |(first, _)| first);
        self.run = Some((first, now));
        if round_trip <= now - first {
            let is_new = self.delay(now).is_none();
            self.delay = if is_new { round_trip } else { (self.delay * 3 + round_trip) / 4 };
            self.until = now + tuning::JAM_MEMORY;
        }
    }

    /// Whether any answer has been late just now, even if no queue is known to stand.
    pub fn is_suspected(&self, now: Instant) -> bool {
        self.run.is_some_and(|(_, last)| now - last < tuning::JAM_MEMORY)
    }

    /// How long a round trip through the queue takes, while there is one.
    pub fn delay(&self, now: Instant) -> Option<Duration> {
        (now < self.until).then_some(self.delay)
    }
}
