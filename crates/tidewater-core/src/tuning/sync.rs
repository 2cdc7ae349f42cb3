//! Comparing ledgers and shelves. See journal/gossip.md.

use std::time::Duration;

use super::s;

/// The first page of shelves and the largest. Most differences are in the last few epochs.
pub const SHELF_PAGES: (u16, u16) = (6, 512);
/// The shelves that are fetched in one pull,
pub const MOST_SHELVES_PULLED: usize = 4096;
/// and in one request.
pub const MOST_SHELVES_WANTED: usize = 128;
/// One batch of messages: an eighth of a second of the reference link.
pub const PAGE_BYTES: usize = 32_000;
/// The ledgers that are known to hold nothing new, so that a peer who lags is not asked again.
pub const REMEMBERED_LEDGERS: usize = 32;
/// How long a member has to show that it holds a message of this node's, when air is short. At 2 kbit/s
/// an honest one can need over a minute.
pub const STRAINED_PROOF_LIMIT: Duration = s(180);
/// A backlog of more messages than this is long: with the usual ones it takes over one batch.
pub const LONG_BACKLOG: u64 = 128;
/// So many of its last messages go first, which fill a large screen.
pub const LAST_SCREEN: usize = 64;
/// So do this many urgent ones, which take about two seconds of the reference link.
pub const LATEST_URGENT: usize = 1024;
