//! The drill's own time.

/// A moment or a span on the drill's clock, in microseconds. The clock starts with the set-up.
pub type Micros = u64;

/// One millisecond.
pub const MILLISECOND: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;

/// A scenario's seconds on the drill's clock.
pub fn from_seconds(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

/// A scenario's milliseconds on the drill's clock.
pub fn from_millis(ms: f64) -> Micros {
    from_seconds(ms / 1e3)
}

/// A span in seconds.
pub fn to_seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}
