//! The store's tunable numbers, and the rule for when to fold.

use std::ops::Range;
use std::time::Duration;

/// A journal of this size is worth folding. Larger batches share more pages, but they are held in
/// memory and replayed after a crash. Half of a journal is second copies.
const FOLD_SOON_BYTES: u64 = 1 << 20;

/// A journal of this size is being filled by a burst, and its fold is not put off.
const FOLD_NOW_BYTES: u64 = 2 << 20;

/// At this size folding has fallen behind, and syncs wait for it. This is what bounds memory.
pub(crate) const JOURNAL_FULL_BYTES: u64 = 4 << 20;

/// How long a fold is put off. At random, because a group's members all write the same things at
/// the same moment and may share a disk; and well within the minute that `Disk::erase` allows.
const FOLD_DELAY: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(40);

/// How far apart the two copies of a journal's record are: a whole number of pages, even of a flash
/// chip's. The file grows by a stripe of zeros for each. Most syncs then overwrite, and the file
/// system has no new size or blocks to make durable.
pub(crate) const STRIPE_BYTES: usize = 16 << 10;

/// Light syncs double the file, by up to this at a time. Each piece of a file costs the disk a request to free.
pub(crate) const MOST_GROWTH_BYTES: usize = 16 * STRIPE_BYTES;

/// What a bad sector spoils, and a multiple of any disk's sector.
pub(crate) const PAGE_BYTES: usize = 4096;

/// What a page of 4,096 holds beside SQLCipher's 80 bytes and SQLite's own.
pub(crate) const BLOCK_BYTES: usize = 3976;

/// Longer values get pages of their own, at the price of one page of padding.
pub(crate) const SHORT_VALUE_BYTES: usize = 2000;

/// A block that holds less is filled up when its neighbour changes. One that is fuller may have no
/// room for another message.
pub(crate) const ROOMY_BYTES: usize = BLOCK_BYTES - 400;

/// The most blocks that a fold has in memory.
pub(crate) const BLOCKS_AT_ONCE: usize = 32;

/// The page cache of each of the two connections. The system's cache is behind it.
pub(crate) const PAGE_CACHE_KIB: i64 = 512;

/// How long the end of a fold waits for a read to finish, which takes microseconds unless the
/// machine is badly overloaded.
pub(crate) const READER_PATIENCE: Duration = Duration::from_secs(60);

/// How far apart two times may be that the system gave a file in one call.
pub(crate) const TIME_STAMP_SLACK: Duration = Duration::from_millis(50);

/// How soon a journal must be folded, if at all. `luck` is from 0 to 1.
pub(crate) fn fold_delay(journal_bytes: u64, has_erased: bool, luck: f64) -> Option<Duration> {
    if journal_bytes >= FOLD_NOW_BYTES {
        Some(Duration::ZERO)
    } else if journal_bytes >= FOLD_SOON_BYTES || has_erased {
        Some(FOLD_DELAY.start + (FOLD_DELAY.end - FOLD_DELAY.start).mul_f64(luck))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_erasure_is_folded_within_a_minute_even_with_the_worst_luck() {
        assert!(fold_delay(1, true, 1.0).is_some_and(|delay| delay < Duration::from_secs(50)));
    }

    #[test]
    fn a_small_journal_without_erasures_is_left_alone() {
        assert_eq!(fold_delay(100_000, false, 0.0), None);
    }
}
