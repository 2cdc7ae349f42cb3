//! The organisation. See journal/organisation.md.

use std::time::Duration;

use super::{ms, s};

/// The revocations that a node keeps of one officer, as many of their other notices, and for each renewal as many again.
/// That is more devices than one person could know to be lost, and bounds what the thief of an officer's device can make every node store.
pub const MOST_NOTICES_EACH: usize = 256;
/// The records of other organisations' revocations that a node remembers. Anyone can make those up, so groups
/// that the user has not touched fill only half, and push none out.
pub const MOST_FOREIGN_LOSSES: usize = 2048;
/// The earlier keys that one heir inherits from. Anyone can make up an organisation, and a chain.
pub const MOST_FOREBEARS: usize = 16;
/// How long a node that has taken a whole ledger on one peer's word lets a member contradict that.
pub const ON_TRUST_S: u64 = 24 * 3600;
/// The certificates whose signatures are remembered to hold: those of a dozen of the largest groups.
pub const MOST_CHECKED_CERTIFICATES: usize = 6000;
/// The colleagues from a node's kit whom it tells of every notice,
pub const CONTACTS: usize = 6;
/// those who have it as such a contact, of whom a kit makes as many again and anyone can make up more,
pub const MOST_CALLERS: usize = 32;
/// and the peers in reach. Together they leave about one node in 100,000 to anti-entropy.
pub const NOTICE_FANOUT: usize = 6;
/// The new notices that are passed on unasked. More than that is a backlog, which most peers have.
pub const PUSHED_NOTICES: usize = 3;
/// The notices in one answer: about 16 kB.
pub const NOTICE_PAGE: usize = 40;
/// An enrolment is shown as a QR code, which holds 2,953 characters and is hard to scan when full.
pub const MOST_ENROLMENT_CHARS: usize = 2000;
/// How often a node tries a contact who is not known to be level. Hellos are far quicker, so this
/// matters only to a node in no group, or between groups that have no member in common.
pub const CONTACT_ROUND: Duration = s(20);
/// Between two colleagues whom an officer tells while a contact is silent: once round with its news, and
/// from then on. One who is off costs a few openings, so the first takes about a tenth of a thin radio.
pub const WALK_STEPS: (Duration, Duration) = (ms(250), s(5));
/// How many of those it goes on trying.
pub const MOST_WALKED: usize = 32;
/// A peer who has not answered a bulletin is told again at a hello after this long,
pub const BULLETIN_WAIT: Duration = s(2);
/// and one who was level after this long, though it should say so itself when it no longer is.
pub const LEVEL_LIFE: Duration = s(1800);
/// The peers of whom that is remembered.
pub const MOST_TOLD: usize = 2000;
/// A node that has lost its disk, and has waited for no colleague for this long, has been told of all
/// its groups that are in reach. Those that come later hold up only themselves.
pub const RECALL_LIFE: Duration = s(600);
/// How much longer a member who sees puppets waits before removing them. It is time for a member who
/// knows better to come through the ranks and be heard. Nothing is sealed meanwhile.
pub const PUPPET_WAIT: Duration = ms(1500);
/// The choices that one record names: a name, a time to keep, and the steps of putting admins back.
pub const MOST_UNDONE: usize = 8;
/// How many updates a node reads back on a record's word: four weeks of a busy group's.
pub const LONGEST_STORY: u32 = 1 << 15;
/// What a member takes this soon after a start or a sleep may have happened while it was away.
pub const CATCHING_UP_S: u64 = 60;
/// The wall clock is read in whole seconds, and has jumped if it is further than this from the other.
pub const CLOCK_SLACK_S: u64 = 2;
/// How often a node that keeps a diary saves how long it has run: just after a deed, and long after.
pub const UPTIME_SAVES_S: (u64, u64) = (4, 600);
/// The runs that it keeps apart in that. Older ones count as one.
pub const MOST_UPTIME_SPANS: usize = 64;
/// The deeds that a node of no organisation goes through for a stranger's request, at each update.
pub const MOST_DEEDS_OF_A_REQUEST: u64 = 1024;
