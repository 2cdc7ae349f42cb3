//! Every number that the verdict depends on.

use crate::history::Micros;

/// One second of the drill's time.
pub const SECOND_US: Micros = 1_000_000;

/// The promises' ten seconds: how long news may take to reach everyone who is in reach.
pub const SETTLE_US: Micros = 10 * SECOND_US;

/// A node refreshes its key in a group once a day, and for the first time after half a day or more.
pub const LEAST_KEY_AGE_US: Micros = 12 * 3600 * SECOND_US;

/// How much later than another's a real process's event may reach the drill. Each node's log comes
/// over a connection of its own, from a process that competes for a core. The simulator gets none.
pub const EVENT_LAG_US: Micros = 250_000;

/// A link that is set to lose a greater share of its datagrams joins nobody.
pub const MOST_LOSS: f64 = 0.5;

/// What IPv4 and UDP add to each datagram.
pub const HEADER_BYTES: u64 = 28;

/// The most members that a group takes.
pub const MAX_MEMBERS: usize = 500;

/// Violations spelled out for each clause. One bug tends to break one clause thousands of times,
/// and must not crowd out the others. All are counted.
pub const VIOLATIONS_PER_CLAUSE: usize = 20;

/// How many of the worst waits the report lists, one for each message.
pub const WORST_WAITS: usize = 25;

/// The width of a bucket in the plot of waits over time.
pub const BUCKET_US: Micros = 5 * SECOND_US;

/// A cell with fewer readings than this has no p99 to speak of.
pub const FEWEST_PAIRS_IN_A_CELL: usize = 100;
