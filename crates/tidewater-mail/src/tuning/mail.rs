//! Mail: bags, bundles and visits. See journal/mail.md.

/// All that a carrier holds,
pub const BAG_BYTES: u64 = 512 << 20;
/// and what it keeps for one colleague, or all strangers together, while room is short: 8,192 bundles at most.
/// Messages may take more while it is not, and files no more than half of this beyond them.
pub const BAG_SHARE_BYTES: u64 = 32 << 20;
/// A bundle counts as a block of the disk at least.
pub const LEAST_BUNDLE_PRICE: u64 = 4 << 10;
/// For how long it is carried: a weekly round, and one that is missed.
pub const BUNDLE_LIFE_S: u64 = 14 * 24 * 3600;
