//! What both sides of the [seam](crate::seam) go by. Look at the state's uses before tuning one.

use std::time::Duration;

use super::s;

/// The latest runs of a sender, which a removal speaks for, so that messages of later ones are marked; and
/// those whose ends a message names, so that a backup may be this many starts old.
pub const MOST_RUNS_SEEN: usize = 16;
/// Messages a second from senders without a seat, and copies passed on for them: enough for a
/// backlog, too few to drown a group.
pub const UNSEATED_MESSAGES_PER_S: u32 = 50;

/// The peers who wait their turn to be asked for a ledger's past, and the members who are sought out in vain.
pub const PAST_LEADS: usize = 8;

/// How long a member's word on its head counts without being repeated.
pub const CLAIM_LIFE: Duration = s(8);

/// The commits that wait for one peer. If it has died unnoticed, it replays them when it is back.
pub const MOST_QUEUED_HEIGHTS: u64 = 8;

/// The next members in the ring who are told of a new key. One would do if nobody ever failed.
pub const SUCCESSORS: usize = 2;
/// The fewest at whom a member of a small group knocks, and so about how many can find it after a wipe.
/// Nobody notices when one of those dies, and a link that loses datagrams in bursts can lose all its knocks.
pub const LEAST_WATCHED: usize = 5;
/// The guests whom an inviter greets itself. They tell the rest.
pub const FIRST_GUESTS: usize = 8;
/// The former members that one round greets: a long partition's fifty within a few seconds.
pub const OUTSIDERS_GREETED: usize = 8;
/// The longest between rounds while this node is waiting for an answer,
pub const RESTLESS_ROUND: Duration = s(1);
/// while someone is owed a hello,
pub const BUSY_ROUND: Duration = s(4);
/// after a message, whose push as a rule reports its own failures,
pub const MESSAGE_ROUND: Duration = s(12);
/// and at all. The network looks for someone a little longer than this.
pub const IDLE_ROUND: Duration = s(20);
/// How long a member of a watched group may be silent before it is pinged.
pub const WATCHED_SILENCE: Duration = s(10);
/// So many are asked of those who claim one head, or who hold this node's own messages of an earlier life.
pub const HOLDERS_ASKED: usize = 4;
/// So many are asked at once whether a draft is a retry, so that one who has just died holds up nothing.
pub const ASKED_FOR_A_RETRY: usize = 2;
/// The arrivals that can explain a difference between two tallies.
pub const RECENT_MESSAGES: usize = 64;
/// After a start, a node waits to hear from everyone in a small group, and this many in a large.
pub const LISTEN_PEERS: usize = 4;
