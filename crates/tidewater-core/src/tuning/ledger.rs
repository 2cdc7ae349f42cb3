//! The ledger, its summaries and its admins. See journal/bounds.md and journal/summaries.md.

use std::time::Duration;

use super::*;

/// The messages in one handover to someone who was held. So many of the longest fit in its file.
pub const QUOTES_FOR_HELD: usize = 256;

/// From this weight in memory on, the work of checking an update counts against its author's ration.
/// One member can't fill the rest.
pub const HEAVY_LEDGER: u64 = FULL_LEDGER / 2;
/// And from this one on, it takes none. Between the two lies what others wrote meanwhile.
pub const MOST_LEDGER_WEIGHT: u64 = 48 << 20;
/// How much more it takes for the sake of removals.
pub const ROOM_FOR_REMOVALS: u64 = 16 << 20;
/// The same in a partition. Nothing is then folded for twice as many: ten hours of a busy group's.
pub const SPLIT_SUMMARY_PERIOD: usize = 200;
/// Those who are kept beside them, because a node that has lost its disk waits for their answers.
pub const MOST_FORMERS_AWAITED: usize = 500;
/// The stretches before a summary in which it looks for leavers who may hold its last messages. A member
/// who never writes must not wait for all who ever left.
pub const LEAVERS_STRETCHES: usize = 4;
/// Those whom it names by their IDs alone, while a summary hides them. Its user could not go through more.
pub const MOST_HIDDEN_NAMED: usize = 64;
/// The colleagues from other groups whom a group names among those for whom it waits. The rest are counted, or each of
/// a box's groups would list the whole organisation.
pub const MOST_NAMED_FROM_ELSEWHERE: usize = 12;
/// The first that a listener asks of someone whom it does not clear: two seconds at 8 kbit/s.
pub const SAMPLE_PAGE_BYTES: usize = 2000;
/// The first member whose turn it is to extend a cut waits this long, for the removal's commit and for other removals.
pub const FIRST_CUT_TURN: Duration = s(1);
