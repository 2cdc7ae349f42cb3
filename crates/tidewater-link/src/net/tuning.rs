//! The numbers of the network layer that several files share, each with its reason.
//!
//! Those of one estimator stand beside it, in `ways`. Bytes include IP and UDP headers wherever they
//! stand for airtime.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn s(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A token bucket, in bytes.
#[derive(Clone, Copy)]
pub struct Rate {
    pub at_once: usize,
    pub per_s: usize,
}

/// What IPv4 and UDP add to a datagram.
pub const IP_HEADER_BYTES: usize = 28;
/// A datagram that nearly every link carries.
pub const SAFE_BYTES: usize = 600;
/// No wait above the network is a multiple of less or of more than this. On a faster link, waiting
/// is for processors and disks, and a jam must not stretch them all.
pub const USUAL_TRIPS: (Duration, Duration) = (ms(25), s(2));
/// A processor that is this late has stalled, so that its round trips say nothing of the way.
pub const STALL: Duration = ms(15);
/// The most that an ack can say that it has been held. It stands for any longer time too.
pub const LONGEST_HOLD: Duration = ms(u8::MAX as u64);
/// No silence is believed for longer, and no ack that is twice as late is timed.
pub const MEMORY: Duration = s(8);
/// The datagrams that may be on their way to one peer at first. A stream adds one for each ack.
pub const FIRST_WINDOW: usize = 6;

// Silence.

/// One timeout is chance. After two in a row a peer is suspect, and a vital frame is late.
pub const SUSPECT_STRIKES: u8 = 2;
/// Nobody is down sooner, since a processor may stall for a second.
pub const LEAST_SILENCE: Duration = ms(1200);
/// Keys are asked after this soon, whatever queue has stood. Several such waits fit in the ten seconds.
pub const LONGEST_KEY_WAIT: Duration = s(2);
/// A peer who echoes and answers no opening is given this long, which is more than one who is silent.
pub const LEAST_USURPATION: Duration = s(6);
/// Where no queue has shown itself, probes of one peer are no further apart than this.
pub const CALM_PROBE_GAP: Duration = ms(400);
/// What has been lost this often, to a peer who answers, will never get through.
pub const MOST_LOSSES: u8 = 16;
/// A frame that has made no progress for this long is left to anti-entropy.
pub const FRAME_LIFE: Duration = s(30);
/// A padded knock, which takes measurably longer over a thin link.
pub const PADDED_BYTES: usize = 500;

// Discovery.

/// The knocks, and not bytes, that all of a node's groups may spend in vain: two looks at the largest group,
/// which Linux's table of 1,024 neighbours holds, and then half of that group within the ten seconds.
pub const SOUNDINGS: Rate = Rate { at_once: 1_000, per_s: 42 };
/// What all on one side of a split spend on sweeps within their subnet, where each costs ARP broadcasts.
/// It is the least that tries all pairs between halves of 200 within the ten seconds.
pub const SUBNET_SOUNDINGS: Rate = Rate { at_once: 1_600, per_s: 1_600 };
/// For a first look at peers, and a second after a heal: 500 knocks in under three seconds.
pub const FIRST_PROBES: Rate = Rate { at_once: 640, per_s: 6_400 };
/// For peers who lack news: all of a group of 36 at once, and then each within five seconds.
pub const EAGER_PROBES: Rate = Rate { at_once: 4_000, per_s: 400 };
/// What each peer who is found through a relay adds to that: half a dozen probes. A node in an outpost
/// that has lost its disk must reach every member, and would otherwise find only one a second.
pub const RELAYED_FIND_EARNS: usize = 800;
/// For the others: a ping every four seconds.
pub const IDLE_PROBES: Rate = Rate { at_once: 100, per_s: 12 };
/// For neighbours who are tried as relays: a small group's at once, and then one every three seconds.
pub const RELAY_GUESSES: Rate = Rate { at_once: 1_200, per_s: 30 };
/// The first and the longest time between two probes of one peer. Several fit in the ten seconds.
pub const PROBE_INTERVALS: (Duration, Duration) = (ms(350), s(3));
/// A peer's first probes are eager anyway: at 20% loss they find all but one in sixty.
pub const EARLY_PROBES: u32 = 4;
/// How long a peer is sought after the last call for it.
pub const SEARCH_LIFE: Duration = s(30);
/// And one that a neighbour seeks: for a few probes.
pub const BRIEF_SEARCH_LIFE: Duration = s(2);
/// Where links are lossy and there is no congestion, probes through guides go so much more often.
/// At a loss of a quarter, three in four of those get no answer back.
pub const LOSSY_HASTE: u32 = 3;
/// Between two knocks at a watched peer. Two laps and a recovery fit in the ten seconds, and a peer
/// costs under 11 bytes a second.
pub const KNOCK_LAP: Duration = ms(3400);
/// A node that watches fewer has a turn to spare in each lap, for each of its other peers in turn.
pub const FEW_WATCHED: usize = 3;
/// How long a ward is knocked for after its last knock. After that it is left to whoever watches it,
/// who makes sure of a quiet peer as often.
pub const WARD_LIFE: Duration = s(120);

// Paths.

/// The links of the longest path.
pub const MOST_HOPS: usize = 7;
/// A relay with no more neighbours than this passes on a probe for which it has no path.
pub const FEW_NEIGHBOURS: usize = 4;
/// A node with no more peers than this looks for a relay to any who falls silent.
pub const FEW_PEERS: usize = 8;
/// The relays that have worked lately, and are tried first.
pub const RELAYS_REMEMBERED: usize = 3;
/// The first and the longest wait before a relayed peer is tried directly again.
pub const DIRECT_RETRY: (Duration, Duration) = (ms(400), s(10));
/// A direct path that has worked this lately is kept, although the peer comes through a relay.
pub const PATH_LOYALTY: Duration = s(1);
/// No probe is larger: a sealed ping.
pub const PROBE_BYTES: usize = 32;
/// About what a relay's own headers add to a datagram.
pub const FORWARDING_HEADER_BYTES: usize = 64;
/// What is forwarded for one neighbour: half of a 2 Mbit/s radio.
pub const FORWARDING: Rate = Rate { at_once: 64_000, per_s: 128_000 };
/// And for all together.
pub const ALL_FORWARDING: Rate = Rate { at_once: 256_000, per_s: 512_000 };
/// Behind a queue that leaves half of the thinnest radio, since a relay may be two members' only way.
pub const CONGESTED_FORWARDING_WEIGHT: usize = 32;

// The size of datagrams.

/// About an opening, which can't be cut. A path that drops less carries no link at all.
pub const LEAST_DATAGRAM_BYTES: usize = 160;
/// Large datagrams that vanish where smaller ones arrive, with no large one arriving between:
/// of a size that has never arrived, and of one that has. At 30% loss, four are often chance.
pub const MTU_MISSES: (usize, usize) = (2, 8);
/// The first wait before a larger size is tried again, and the longest.
pub const MTU_PROBE_WAITS: (Duration, Duration) = (ms(250), s(60));
/// What has been lost this often may be too large for this one peer's path.
pub const LOSSES_PER_HALVING: u8 = 3;

// Sessions, and bounds on what peers can make a node hold or do.

/// A session's keys are replaced when it is first used after this long.
pub const SESSION_LIFE: Duration = s(3600);
/// Two for a simultaneous dial, and one that is being replaced.
pub const SESSIONS_KEPT: usize = 3;
/// How long a session that has been replaced still receives, before its keys are erased.
pub const SESSION_OVERLAP: Duration = s(5);
/// Replies that wait for the driver to poll.
pub const MOST_READY: usize = 1024;
/// How long one opening is repeated before its ephemeral key is replaced.
pub const OPENING_LIFE: Duration = s(30);
/// Openings that are answered each second: about a quarter of a processor.
pub const HANDSHAKES_PER_S: u32 = 1000;
/// When those are spent, a tenth as many again are for each host's first few in a second.
pub const HANDSHAKES_PER_SOURCE: u32 = 4;
/// Cookies that are sent each second for openings beyond those. So many openings are 12 Mbit/s, which fills most radios.
pub const COOKIES_PER_S: u32 = 10_000;
/// Answered openings that wait for their first datagram.
pub const MOST_ANSWERED: usize = 512;
/// Hints of an unknown session, sent or heeded, each second.
pub const HINTS_PER_S: u32 = 500;
/// The neighbours of a hundred groups.
pub const MOST_PEERS: usize = 4096;
/// The largest frame, and the most that waits for one peer.
pub const MOST_FRAME_BYTES: usize = 1 << 20;
/// The frames that wait for one peer: half a minute of the busiest group.
pub const MOST_FRAMES: usize = 1024;
/// The most that waits for all peers.
pub const MOST_QUEUED_BYTES: usize = 8 << 20;
/// Files get more only while less than this waits for one place, and for all. The first keeps a way busy
/// for a round trip, and the second leaves most of the queues to messages.
pub const BULK_QUEUES: (usize, usize) = (128 << 10, 768 << 10);
/// The most in half-finished frames from all peers.
pub const MOST_REASSEMBLY_BYTES: usize = 8 << 20;
/// Finished frames whose repeats are recognised.
pub const FINISHED_FRAMES: usize = 32;
