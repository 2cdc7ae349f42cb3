//! Epochs and commits. See journal/flat-commits.md.

use std::time::Duration;

use super::*;

/// An epoch is written under for this part of the time that its messages are kept, and they outlive
/// that time by two such spans at most. A group that keeps them for a day makes eleven commits in it.
pub const SPANS_IN_A_KEEP: u32 = 8;
/// Several times what a commit takes to spread.
pub const LEAST_SPAN_S: u64 = 30;
/// How long a writer waits to be told its head's age before it commits: in round trips, at least, and
/// at most. The question may need a new session, and a datagram or two may be lost.
pub const AGE_WAIT: (u32, Duration, Duration) = (8, s(1), s(3));

/// One member's new leaves, each counted as [`LEAF_WEIGHT`], since each costs everyone a
/// commit. Thirty-two at once is several storms' worth, and then there is one every four seconds.
pub const LEAF_RATION: Ration = Ration { at_once: 32_000, per_s: 250 };
/// About what a leaf and the commit that lists it have a node write.
pub const LEAF_WEIGHT: u64 = 1000;

/// Keys of one group that its head has beaten, and that no message on disk needs.
pub const MOST_OLD_KEYS: usize = 8;
/// Just under the fifteen minutes that are promised.
pub const OLD_KEY_LIFE: Duration = s(14 * 60);
/// Epochs in memory: a storm's rivals, and those that messages are still arriving under.
pub const RECENT_EPOCHS: usize = 160;
/// A proof spells out this many new names, which costs less than a walk through the ledger.
pub const FEW_NAMES: usize = 4;
/// The ledger that a group goes through each second to decode rosters: a hundred rival commits in
/// the largest group. Past this, rosters are asked for spelled out.
pub const WALKED_KB_PER_S: u32 = 50_000;
/// Up to this many who join together each tell of their first leaf. More are cheaper to fetch at once.
pub const FEW_JOINERS: usize = 8;
/// The most that a refresh raises a serial by. Two draws agree once in a million times.
pub const MOST_SERIAL_STEP: u64 = 1 << 20;
/// How often a serial that nobody can show makes a node replace its leaf, which the whole group
/// then fetches: if someone without a seat has listed it, and if a member has.
pub const ANSWER_WAITS: [Duration; 2] = [s(60), s(4)];
/// How long commits wait for a claimed head that does not come. Two fit in the ten seconds.
pub const GIVE_UP: Wait = Wait { trips: 50, least: s(2), most: s(4) };
/// How long only its claimants are asked for a head's key: a push, and a few requests.
pub const KEY_DOUBT: Wait = Wait { trips: 16, least: ms(500), most: s(2) };
/// How many must say that they lack it too. One may simply have been missed.
pub const KEYLESS_WITNESSES: usize = 2;
/// A difference is committed once it has not changed for this long,
pub const STILLNESS: Wait = Wait { trips: 2, least: ms(50), most: ms(500) };
/// or has gone on changing for this long.
pub const LONGEST_GATHER: Wait = Wait { trips: 16, least: ms(400), most: s(2) };
/// The further wait each time that a rank doubles: a sync, and a push of two hops. The commit after
/// a storm names dozens of ledger heads, and takes its author four round trips just to send.
pub const RANK_STEP: Wait = Wait { trips: 6, least: ms(100), most: s(2) };
/// The longest that any rank waits, which leaves half of the promised ten seconds.
pub const LAST_TURN: Duration = ms(4300);
/// A member who is in no epoch, and hears of none, begins a new root after this and its rank.
pub const ROOT_WAIT: Duration = s(2);

/// For how long a mail key opens mail: twice the time for which a carrier keeps a bundle, since
/// the key has to cross one way before goods can cross the other. See journal/mail.md.
pub const MAIL_KEY_LIFE_S: u64 = 28 * 24 * 3600;
/// The lives of a leaf's short keys, in times the time for which messages are kept. The first serves a leaf that is
/// new, and the last a weekly courier where messages are kept for 12 hours. See journal/short-mail-keys.md.
pub const SHORT_KEY_LIVES: [u64; 3] = [1, 4, 16];
/// Those that are kept in one group: nine times what daily refreshes draw, in a row of 20 KB. As many again are kept for each short key.
pub const MOST_MAIL_KEYS: usize = 256;
/// A whole group replaces no more than one mail key in this time, as long as half of a key's life
/// allows. That is one member's ration of leaves.
pub const MAIL_KEY_PACE: Duration = s(4);
/// When all must replace theirs at once, as after a new time to keep messages, each has this long a turn.
pub const MAIL_KEY_TURN: Duration = ms(200);
/// The seats that a proof names as ended: over an hour of a busy group's removals, in two names' bytes.
pub const MOST_OUSTED_NAMED: usize = 16;
