//! The ledger, its summaries and its admins. See journal/bounds.md and journal/summaries.md.

use std::time::Duration;

use super::{Ration, s};

/// Every member can add a head at once, with room to spare.
pub const MOST_HEADS: usize = 1024;
/// Of the joins that give a node one seat, those under which it checks what it can vouch for.
pub const MOST_JOINS_TRIED: usize = 8;
/// The fallen removals by one person that a group is told of. More would say nothing new of them.
pub const MOST_RECALLS: usize = 16;
/// The fallen removals that one node keeps until the group has been told.
pub const MOST_UNTOLD: usize = 64;
/// What the joins that go with those may weigh at one time. It is as much as a page of a ledger.
pub const UNTOLD_WEIGHT: u64 = LEDGER_PAGE_BYTES as u64;
/// The waiting requests that one removal names: more than an impatient user makes in a few seconds.
pub const MOST_REQUESTS: usize = 8;
/// People known only from ledgers that were refused: the other side of a schism, and its past.
pub const MOST_STRANGERS: usize = 1000;

/// About what an update, and each person that it invites, takes in memory beyond its bytes.
pub const ENTRY_WEIGHT: u64 = 512;
/// The work of checking an update counts towards its weight, at this many steps to the byte. So
/// the fullest ledger can be checked again, as at a start, in a second or two.
pub const STEPS_PER_WEIGHT: u64 = 16;
/// The steps that it takes to build a ledger anew, for each byte of its weight.
pub const STEPS_TO_REBUILD: usize = 2;
/// From this many updates in memory on, a summary is checked from an earlier one if it can be.
pub const LONG_LEDGER: usize = 256;
/// How many are kept for that, and what they may weigh. Few are waists while many members write at once.
pub const MOST_CHECKED_SUMMARIES: (usize, u64) = (64, 4 << 20);
/// The work that is done on one offer before the rest of it is put off: some tens of milliseconds,
/// beside what would weigh twice as much as the offer.
pub const STEPS_PER_OFFER: u64 = 16 << 20;
/// The steps that one member's offers may cost, and those of all others together: half a second
/// at once, and then a twentieth of a core. Honest offers cost much only where a ledger is rebuilt.
pub const WORK_RATION: Ration = Ration { at_once: 256 << 20, per_s: 32 << 20 };
/// The peers whose pages of a ledger are kept at one time. Only one is asked, unless it is slow.
pub const MOST_LEDGER_FETCHES: usize = 4;
/// How long those pages wait for the next: several retries on the worst link.
pub const LEDGER_PAGE_WAIT: Duration = s(60);
/// From this weight in memory on, the work of checking an update counts against its author's ration.
/// One member can't fill the rest.
pub const HEAVY_LEDGER: u64 = FULL_LEDGER / 2;
/// From this weight in memory on, a node adds no joins or names: some 30,000 updates since a
/// summary, which takes an attack or a split of weeks.
pub const FULL_LEDGER: u64 = 32 << 20;
/// And from this one on, it takes none. Between the two lies what others wrote meanwhile.
pub const MOST_LEDGER_WEIGHT: u64 = 48 << 20;
/// How much more it takes for the sake of removals.
pub const ROOM_FOR_REMOVALS: u64 = 16 << 20;
/// About what each person of a group takes beside its ledger: a profile, a leaf, addresses and so on.
pub const PERSON_WEIGHT: u64 = 1536;

/// The updates between two summaries: one for this many members, and for this many who have left.
/// That adds a sixth to what a joiner fetches of the first, and a few bytes of memory to the second.
pub const PEOPLE_PER_UPDATE: (usize, usize) = (8, 1024);
/// But at least this many, which are 5 KB. Each summary is an update too.
pub const LEAST_SUMMARY_PERIOD: usize = 24;
/// The same in a partition. Nothing is then folded for twice as many: ten hours of a busy group's.
pub const SPLIT_SUMMARY_PERIOD: usize = 200;
/// The most history that a node without any is sent, as after a wipe: most of a day's, and 120 KB.
/// With it that node can bring back a member who has been away so long.
pub const HISTORY_HANDED_ON: u32 = 512;
/// Such a node then fetches all that came before, in stretches of at most this many summary periods:
/// 3,000 to 8,000 updates, which are about as many KB in memory, and outweigh the summary with them.
pub const PERIODS_IN_A_STRETCH: usize = 128;
/// The first and the longest pause before peers are asked again for a ledger's past.
pub const PAST_PAUSES: (Duration, Duration) = (s(2), s(3600));
/// The weight to which a ledger is unfolded for updates that no member is behind: three days'.
pub const UNFOLDED_FOR_OUTSIDERS: u64 = 2 << 20;
/// If they branch off earlier, this much is read from round that point, and not kept: a stretch.
pub const READ_FOR_OUTSIDERS: u64 = 12 << 20;
/// The steps that it takes to check a summary from a peer, which are mostly its signatures'.
pub const STEPS_PER_SUMMARY_BYTE: usize = 64;
/// The same for one signature in a page of updates, which takes about 50 µs.
pub const STEPS_PER_SIGNATURE: usize = 32 << 10;
/// The updates of a request that are looked for on the disk: all that an honest one names.
pub const MOST_LANDMARKS: usize = MOST_HEADS + 128;
/// The removals of one seat that are read back from the disk. Honestly there are one or two.
pub const MOST_FOLDED_REMOVALS: usize = 8;
/// Those who left before a summary, and are still listed and greeted: five hours of a busy group's.
pub const FORMERS_REMEMBERED: usize = 64;
/// Those who are kept beside them, because a node that has lost its disk waits for their answers.
pub const MOST_FORMERS_AWAITED: usize = 500;
/// The stretches before a summary in which it looks for leavers who may hold its last messages. A member
/// who never writes must not wait for all who ever left.
pub const LEAVERS_STRETCHES: usize = 4;
/// Those whom it names by their IDs alone, while a summary hides them. Its user could not go through more.
pub const MOST_HIDDEN_NAMED: usize = 64;
/// In a group of up to this many, each member works out whether the ledger needs its word.
pub const MOST_CHECKING_THEIR_WORD: usize = 36;
/// So many members are tried for one who could draw a peer to this side. Each try takes a whole ledger.
pub const MOST_DRAWERS_TRIED: usize = 36;
/// How long a claim to be an admin has to go unanswered for a node to believe that it has been made
/// good, and for its own to be. The first is less, since others hear of a claim later, or restart.
pub const CLAIM_WAITS: (Duration, Duration) = (s(30 * 60), s(60 * 60));

/// One page of a ledger, unless one update is longer: two seconds of the thinnest pipe.
pub const LEDGER_PAGE_BYTES: usize = 64_000;
/// The first that a listener asks of someone whom it does not clear: two seconds at 8 kbit/s.
pub const SAMPLE_PAGE_BYTES: usize = 2000;
/// A member who has not taken this node's ledger for this long, though in touch, has refused it.
pub const REFUSAL_WAIT: Duration = s(3);
