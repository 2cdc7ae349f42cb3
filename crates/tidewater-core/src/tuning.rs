//! Every number that could have been another, with its reason.
//!
//! A wait that ends in `_TRIPS` is a multiple of the measured round trip, so it follows the links.
//! None of these decides what is correct, only how soon and at what cost.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn s(count: u64) -> Duration {
    Duration::from_secs(count)
}

// Bounds on what peers and clients can make a node hold.

/// Ten times what a busy coordinator is in.
pub const MOST_GROUPS: usize = 1000;
/// With this many groups that its user has never touched, a node hears of more only from people
/// whom it knows from the others. Twice what a coordinator finds again after losing a disk.
pub const MOST_UNTOUCHED_GROUPS: usize = 200;
/// How long a group that is to be deleted is kept, if no member has been seen to hold the leave.
pub const LEAVE_PATIENCE: Duration = s(600);
/// How long a group that someone has mentioned is waited for, while its ledger is fetched.
pub const PROSPECT_LIFE: Duration = s(60);
/// Between a group's timers, so that a deadline that is always overdue can't stop the clock.
pub const LEAST_SETTLE_WAIT: Duration = Duration::from_micros(100);
/// Every member can add a head at once, with room to spare.
pub const MOST_HEADS: usize = 1024;
/// Of the joins that give a node one seat, those under which it checks what it can vouch for.
pub const MOST_JOINS_TRIED: usize = 8;
/// The fallen removals by one person that a group is told of. More would say nothing new of them.
pub const MOST_RECALLS: usize = 16;
/// The fallen removals that one node keeps until the group has been told.
pub const MOST_UNTOLD: usize = 64;
/// The runs of a sender that a removal speaks for, so that messages of others are marked; and
/// those whose ends a message names, so that a backup may be this many starts old.
pub const MOST_RUNS_SEEN: usize = 16;
/// The waiting requests that one removal names: more than an impatient user makes in a few seconds.
pub const MOST_REQUESTS: usize = 8;
/// The runs that are compared in one epoch: every member restarting thirty times.
pub const MOST_RUNS_LISTED: usize = 16_000;
/// The unbroken ranges of one sender's messages among them: a restart a minute, all day.
pub const MOST_RANGES_LISTED: usize = 1500;
/// How far one message can move the logical clock, so that nobody can use it up.
pub const MOST_CLOCK_LEAP: u64 = 1 << 20;
/// Hours of talk by someone who is cut off. Past this the sender is told to wait.
pub const MOST_UNSAVED: usize = 4096;
/// The node's own updates that are still followed. Older ones keep their last word.
pub const MOST_REPORTS: usize = 2048;
/// Messages a second from senders without a seat, and copies passed on for them: enough for a
/// backlog, too few to drown a group.
pub const UNSEATED_MESSAGES_PER_S: u32 = 50;
/// The largest item that is passed on for them: a tunnel's datagram fits.
pub const UNSEATED_ITEM_BYTES: usize = 1300;
/// People in messages' rosters whom the ledger has not named. Honestly, their joins are on the way.
pub const MOST_UNNAMED_READERS: usize = 1000;
/// People known only from ledgers that were refused: the other side of a schism, and its past.
pub const MOST_STRANGERS: usize = 1000;
/// Strangers whose fallen joins are checked each second. Those who are put off say hello again.
pub const STRANGERS_PER_S: u32 = 2;
/// What waits for its epoch's proof, counted in pieces: a second of the busiest group.
pub const MOST_PARKED: usize = 512;

// Rations and quotas. See journal/bounds.md.

/// A ration, in bytes.
pub struct Ration {
    /// What may be used in one go.
    pub at_once: u64,
    /// What comes back each second.
    pub per_s: u64,
}

/// What one member's messages may have a node write. The rate is ten short messages a second.
pub const MESSAGE_RATION: Ration = Ration { at_once: 32 << 20, per_s: 8 << 10 };
/// Where it is more, they get this fraction of the free disk at once, so that a bot or years of
/// history are not slowed by a disk that has room for them.
pub const DISK_SHARES: u64 = 16;
/// The same for what a removal had not seen: over twice [`MOST_UNSAVED`] short messages at once,
/// and then about as much as one talkative person writes.
pub const MARKED_RATION: Ration = Ration { at_once: 12 << 20, per_s: 100 };
/// The weight of one member's updates: thousands at once, and then twenty times a busy group's.
pub const UPDATE_RATION: Ration = Ration { at_once: 4 << 20, per_s: 256 };
/// One member's new leaves, each counted as [`LEAF_WEIGHT`], since each costs everyone a
/// commit. Thirty-two at once is several storms' worth, and then there is one every four seconds.
pub const LEAF_RATION: Ration = Ration { at_once: 32_000, per_s: 250 };
/// About what a leaf and the commit that lists it have a node write.
pub const LEAF_WEIGHT: u64 = 1000;
/// How long someone whose ration has turned something away is shown as flooding.
pub const FLOOD_MEMORY: Duration = s(300);
/// How soon a ledger that was cut short for want of room or ration may be fetched again.
pub const TRIMMED_LEDGER_WAIT: Duration = s(30);
/// About what an update, and each person that it invites, takes in memory beyond its bytes.
pub const ENTRY_WEIGHT: u64 = 512;
/// The work of checking an update counts towards its weight, at this many steps to the byte. So
/// the fullest ledger can be checked again, as at a start, in a second or two.
pub const STEPS_PER_WEIGHT: u64 = 16;
/// The steps that it takes to build a ledger anew, for each byte of its weight.
pub const STEPS_TO_REBUILD: usize = 2;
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
/// From this weight on, a node adds no joins or names: some 30,000 updates, of which a joiner
/// has to fetch 8 MB.
pub const FULL_LEDGER: u64 = 32 << 20;
/// And from this one on, it takes none. Between the two lies what others wrote meanwhile.
pub const MOST_LEDGER_WEIGHT: u64 = 48 << 20;
/// How much more it takes for the sake of removals.
pub const ROOM_FOR_REMOVALS: u64 = 16 << 20;
/// The ledgers of all untouched groups: [`MOST_UNTOUCHED_GROUPS`] of the largest size.
pub const MOST_UNTOUCHED_WEIGHT: u64 = 64 << 20;
/// The last of the disk, which their messages may not take: months of a busy group's talk.
pub const KEPT_FROM_UNTOUCHED: u64 = 256 << 20;
/// Events on a group's epoch, its standing or one update, inside the disk's reserve. An update
/// takes three or four from its start to its last word.
pub const NEWS_IN_RESERVE: u32 = 8;
/// Writes that wait for a sync. Seconds of the fastest link, so only a hung disk gets here.
pub const MOST_UNSYNCED_BYTES: u64 = 16 << 20;
/// Messages that wait for the updates that would seat their senders. A few batches of backlog.
pub const MOST_DEFERRED: usize = 2048;
/// Those that follow one message: one for each restore of a backup. More are only offered ahead.
pub const MOST_FOLLOWERS: usize = 16;
/// Those that one message follows: one for each disk that its sender has lost since it last wrote.
pub const MOST_PREDECESSORS: usize = 4;

// Epochs. See journal/flat-commits.md.

/// A wait that follows the round trip, within limits. The ten seconds in which members have to
/// agree do not grow with a slow link, and a disk or a processor is no quicker on a fast one.
pub struct Wait {
    trips: u32,
    least: Duration,
    most: Duration,
}

impl Wait {
    /// How long it is at this round trip.
    pub fn at(&self, trip: Duration) -> Duration {
        (trip * self.trips).clamp(self.least, self.most)
    }
}

/// Keys of one group that its head has beaten, and that no message on disk needs.
pub const MOST_OLD_KEYS: usize = 8;
/// Just under the fifteen minutes that are promised.
pub const OLD_KEY_LIFE: Duration = s(14 * 60);
/// Epochs in memory: a storm's rivals, and those that messages are still arriving under.
pub const RECENT_EPOCHS: usize = 160;
/// The updates that go with a commit, and likewise the leaves: a join or two, within one datagram.
pub const CARRIED_BYTES: usize = 600;
/// A proof spells out this many new names, which costs less than a walk through the ledger.
pub const FEW_NAMES: usize = 4;
/// The ledger that a group goes through each second to decode rosters: a hundred rival commits in
/// the largest group. Past this, rosters are asked for spelled out.
pub const WALKED_KB_PER_S: u32 = 50_000;
/// Up to this many who join together each push their first leaf. More are cheaper to fetch at once.
pub const FEW_JOINERS: usize = 8;
/// The most that a refresh raises a serial by. Two draws agree once in a million times.
pub const MOST_SERIAL_STEP: u64 = 1 << 20;
/// How often a serial that nobody can show makes a node replace its leaf, which the whole group
/// then fetches: if someone without a seat has listed it, and if a member has.
pub const ANSWER_WAITS: [Duration; 2] = [s(60), s(4)];
/// A daily refresh that is overdue waits this long after a start, when clocks are least reliable.
pub const LEAST_REFRESH_WAIT: Duration = s(600);
/// How long a member's word on its head counts without being repeated.
pub const CLAIM_LIFE: Duration = s(8);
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
pub const RANK_STEP: Wait = Wait { trips: 6, least: ms(100), most: ms(480) };
/// A member who is in no epoch, and hears of none, begins a new root after this and its rank.
pub const ROOT_WAIT: Duration = s(2);

// Spreading and repair.

/// How many neighbours are told at once of news that came by repair. Each tells as many, which
/// reaches all but one in twenty; the ring has those.
pub const RUMOURS: usize = 3;
/// How long an answer may take, or pause.
pub const ANSWER_TRIPS: u32 = 8;
/// How long news is fresh on a slow link.
pub const FRESH_TRIPS: u32 = 30;
/// The longest that an answer is waited for, unless one answer takes longer.
pub const LONGEST_PATIENCE: Duration = s(2);
/// Between a muster's rounds: long enough for a silent relay to become suspect.
pub const MUSTER_TRIPS: u32 = 4;
/// With half of the members gone, six rounds leave one row in 64 without a proven relay.
pub const MUSTER_ROUNDS: u32 = 6;
/// Members are found lost one by one, long after they went. That must not begin it again each time.
pub const MUSTER_REST: Duration = s(30);

// Spreading. See journal/spreading.md.

/// Up to this many, sending every copy oneself takes less time than a second hop would.
pub const DIRECT_MEMBERS: usize = 24;
/// From this length on, a relay's receipt waits longer behind its row than a direct copy does
/// behind the relays' copies.
pub const LONG_ROW: usize = 20;
/// With no more than one neighbour in this many far or silent, untried members are trusted too.
pub const CALM_SHARE: usize = 8;
/// The rows that carry an item to other sites. The second is for when the first has a loss.
pub const CROSSINGS: usize = 2;
/// How many pipes a crossing may pass: along a row of sites, back if that was the wrong way, and on.
pub const CROSSING_HOPS: u8 = 5;
/// The near members that a node tries to know in each row, when there are several sites.
pub const NEAR_RELAYS: usize = 3;
/// How long it makes do with one after members were lost: well past the end of a heal.
pub const TROUBLE_MEMORY: Duration = s(30);
/// For this many or fewer, an item is not cut into pieces, unless it is a large group's body.
pub const UNCUT_CROWD: usize = 3;
/// Who else a piece may be handed to, one after another, if its helper is silent.
pub const SPARE_HELPERS: usize = 4;
/// A piece and its headers fill one datagram.
pub const PIECE_BYTES: usize = 1090;
/// The bytes of half-finished items for one group.
pub const MOST_PIECE_BYTES: usize = 2 << 20;
/// How many members a detour may pass through.
pub const MOST_HOPS: u8 = 6;
/// The same round a member who is only late, when no route is known. Each hop multiplies copies.
pub const BLIND_HOPS: u8 = 2;
/// How long a member's word that it reaches another is used.
pub const ROUTE_LIFE: Duration = s(20);
/// The searches that a node makes for others at once: four members' for all of a small group.
pub const MOST_INQUIRIES: usize = 4 * DIRECT_MEMBERS;
/// How often someone whom a member seeks is pinged, and for how long: a few lost answers.
pub const INQUIRY_TRIPS: (u32, u32) = (2, 3 * ANSWER_TRIPS);

/// The tunnels that a node opens in one turn,
pub const MOST_TUNNELS: usize = 2;
/// and how long that is.
pub const TUNNEL_TURN: Duration = s(1);
/// The former members whom one round asks for a way across a cut. Most rounds ask in vain, for the dead.
pub const FORMER_BRIDGES: usize = 2;
/// Members sought in one hello.
pub const MOST_SOUGHT: usize = 8;
/// How long a duty is remembered, so that a repeated datagram does not repeat a whole row.
pub const DUTY_TRIPS: u32 = 12;
/// How many duties that is at most.
pub const REMEMBERED_DUTIES: usize = 256;

// Receipts.

/// Two are needed. Asking four leaves a 0.4% chance of waiting for a retry at 5% loss.
pub const RECEIPTS_ASKED: usize = 4;
/// When to ask again at first. The wait doubles from there.
pub const RECEIPT_TRIPS: u32 = 5;
/// The longest wait while someone who could vouch is in reach, and while nobody is.
pub const RECEIPT_WAITS: (Duration, Duration) = (s(2), s(8));
/// How long a receipt counts towards saving a message.
pub const RECEIPT_LIFE: Duration = s(20);
/// A roll call asks this many members a second. With handshakes that is a tenth of a 2 Mbit/s link,
/// and the largest group takes 20 s.
pub const ROLL_CALL_QUERIES_PER_S: u32 = 25;
/// It asks nobody again sooner than this.
pub const ROLL_CALL_REST: Duration = s(5);
/// The messages whose roll is called at a time. A screen shows one.
pub const MOST_ROLL_CALLS: usize = 8;
/// An acknowledgement is repeated after this part of the time for which it has gone unnoted, so it
/// follows a heal within a quarter of the partition's length, and costs little if its sender is gone.
pub const ACKNOWLEDGE_BACK_OFF: u32 = 4;
/// The shortest and the longest such wait.
pub const ACKNOWLEDGE_WAITS: (Duration, Duration) = (s(2), s(120));
/// The acknowledgements that are read from one receipt. The rest are repeated.
pub const ACKNOWLEDGEMENTS_PER_RECEIPT: usize = 64;

// Repair. See journal/repair.md.

/// After a change a hello goes out this soon, and then ever less often.
pub const FIRST_ROUND_TRIPS: u32 = 6;
/// What each member of a small group adds to the interval between hellos to all of them. So those
/// cost a node a kilobyte a second at most, however fast the group changes.
pub const TELL_ALL_PER_MEMBER: Duration = ms(200);
/// The longest interval while this node is waiting for something.
pub const RESTLESS_ROUND: Duration = s(1);
/// The longest that a message goes without being compared with anyone's.
pub const BUSY_ROUND: Duration = s(10);
/// The longest interval for the node as a whole: its quiet groups share it.
pub const IDLE_ROUND: Duration = s(10);
/// How long a member of a watched group may be silent before it is pinged, for each member that
/// the group has. So watching costs about two pings a second, whatever the size.
pub const WATCHED_SILENCE_PER_MEMBER: Duration = ms(500);
/// The most silent members that one look at a group pings.
pub const WATCH_PINGS: usize = 4;
/// How many times longer an answer from another site is waited for.
pub const FAR_PATIENCE: u32 = 6;
/// With several sites, how many times longer an envoy waits while the pipe is full.
pub const SITES_PATIENCE: u32 = 3;
/// Of a site's members, about this many follow up a hello from another site.
pub const FAR_FETCHERS: usize = 4;
/// They leave it to the site's envoy until nothing has changed for this long.
pub const REST_TRIPS: u32 = 80;
/// How often that envoy asks another site what it has, while the group is busy.
pub const ERRAND_TRIPS: u32 = 6;
/// How often one site, all its members together, says hello to others.
pub const CROSSING_HELLO: Duration = ms(150);
/// A member who falls silent this soon after some news may not have had it.
pub const FRESH_NEWS: Duration = s(8);
/// How often the distances between sites are written: a few KB, and most are known within seconds.
pub const DISTANCES_INTERVAL: Duration = s(10);
/// One knock this often is a third of what an idle node may send.
pub const KNOCK_INTERVAL: Duration = ms(700);
/// A peer who was heard more lately than this is not knocked on: it has our session.
pub const KNOCK_SILENCE: Duration = KNOCK_INTERVAL.saturating_mul(3);
/// One in this many of the knocks on a far peer measures it again.
pub const FAR_KNOCKS: u32 = 4;
/// How long a message that a peer has may still be on its way here.
pub const IN_FLIGHT_TRIPS: u32 = 6;
/// For each member of the group, how long to leave fetching from far away to someone else.
pub const FAR_WAIT_PER_MEMBER: Duration = ms(3);
/// The former members that one round greets: a long split's fifty within a few seconds.
pub const FORMERS_GREETED: usize = 8;
/// Peers who seem to have more, and wait their turn to be asked.
pub const MOST_DOUBTS: usize = 6;
/// How often a pushed item's epoch is asked for. If every roster that came could not be
/// decoded, the last request is for one that is spelled out.
pub const PROOF_ASKS: u32 = 3;
/// The arrivals that can explain a difference between two tallies.
pub const RECENT_MESSAGES: usize = 64;
/// Shelves that are counted apart from the totals.
pub const OPEN_SHELVES: usize = 16;
/// The first page of shelves and the largest. Most differences are in the last few epochs.
pub const SHELF_PAGES: (usize, usize) = (6, 512);
/// Shelves that are fetched in one pull, and in one request.
pub const MOST_WANTED: (usize, usize) = (4096, 128);
/// A quarter of a second of the reference link, so that round trips cost little.
pub const BACKLOG_BATCH_BYTES: usize = 64_000;
/// What one request for twins makes a node read: the asker's stretch and a batch, with room to spare.
pub const MOST_PRINTED_BYTES: usize = 4 * BACKLOG_BATCH_BYTES;
/// How often a ledger is asked for again when there is nobody else to ask.
pub const LEDGER_RETRIES: u32 = 4;
/// The ledgers that are known to hold nothing new, so that a peer who lags is not asked again.
pub const REMEMBERED_LEDGERS: usize = 32;
/// A ledger of up to this many pieces goes ahead of commits. Nothing holds that back from a pipe.
pub const SHORT_LEDGER_PIECES: usize = 4;
/// One page of a ledger. The largest update fits.
pub const LEDGER_PAGE_BYTES: usize = 500_000;
/// A node with this much to send turns large requests away, so that they go to someone else.
pub const BUSY_TRIPS: u32 = 8;
/// However long a round trip is.
pub const LONGEST_BACKLOG: Duration = ms(600);
/// What may wait to be sent to people without a seat.
pub const UNSEATED_QUEUE_BYTES: usize = 100_000;
/// After a start, a node waits to hear from everyone in a small group, and this many in a large,
pub const LISTEN_PEERS: usize = 4;
/// but no longer than this on a slow link,
pub const LISTEN_TRIPS: u32 = 16;
/// or this on a fast one; and this long for a ledger that it has heard of.
pub const LISTEN_LIMITS: (Duration, Duration) = (s(4), s(20));
/// A listener wakes this often, so that it can tell time in which it was suspended. A small part of
/// the limits, since that much of each suspension is counted.
pub const LISTEN_STEP: Duration = ms(500);
/// The shortest wait when half of those who answer have just started too: two knocks.
pub const LEAST_DOUBTFUL_LISTEN: Duration = ms(1500);
/// How long a message written just after a start goes before the backlog: enough for a handshake,
/// a hello and a receipt with one loss each. And the most that a slow link makes of that.
pub const HEAD_START: (u32, Duration) = (8, s(1));
/// How long a message from an unknown sender waits for the updates that would seat them: at least,
/// and while a ledger is on its way. They may have been refused, and it gets no receipt meanwhile.
pub const LEDGER_PATIENCE: (Duration, Duration) = (s(6), s(10));
/// How long a missing message is waited for before later ones are offered ahead. Repair has nearly
/// always brought it by then, and with [`LEDGER_PATIENCE`] it is within the promised 30 s.
pub const GAP_PATIENCE: Duration = s(15);
/// The same if one of those is urgent: time for a retry or two, within the promised 2 s.
pub const URGENT_GAP_PATIENCE: Duration = s(1);
/// A member who has not taken this node's ledger for this long, though in touch, has refused it.
pub const REFUSAL_WAIT: Duration = s(3);
/// Two who exclude each other for this long, though in touch, are in a schism.
pub const SCHISM_WAIT: Duration = ms(1500);
/// A node that is out asks this long for a member who will carry out its updates, and then calls
/// them refused. That is several restless rounds, and a member who turns up later still counts.
pub const WITNESS_WAIT: Duration = s(4);

// Large groups in which not all hear each other. See journal/large-meshes.md.

/// How long a member is given to answer before it, or the next ones, are tried again.
pub const TRIAL_TRIPS: u32 = 3;
/// How often one whom others miss is tried. At 30% loss, seven in eight are then found.
pub const TRIAL_TRIES: u32 = 3;
/// To close the ring, this many times the likely distance to the next who answers is tried at once.
pub const RING_STRIDE: usize = 4;
/// The members that one call names. Everyone tries each of them.
pub const MOST_CALLED: usize = 2;
/// How many of the members that it is entrusted with a node tries at a time.
pub const MOST_TRIALS: usize = 12;
/// The calls that a node heeds each second.
pub const CALLS_PER_S: u32 = 4;
/// A member is called for again after this many times as long as it has been missing.
pub const CALL_BACKOFF: u32 = 3;
/// The gap between a group's calls grows with the square of their number in this time,
pub const CALL_MEMORY: Duration = s(60);
/// divided by this: the first few, which find a few outposts, follow each other at once.
pub const QUICK_CALLS: u32 = 4;
/// Finding a tie takes seconds, and a needless one only costs a hello for each change.
pub const TIE_LIFE: Duration = s(300);
/// What each tie adds to the interval between hellos to all of them: 40 KB a second at most.
pub const TELL_TIES_PER_MEMBER: Duration = ms(4);
/// How many times longer that interval is while the only news is messages.
pub const MESSAGES_TOLD_LATER: u32 = 6;
/// With more than this many who reach a missing member, their rings are enough.
pub const MOST_FINDERS: usize = 6;

/// The links. See journal/links.md.
pub mod link {
    use super::{Duration, ms, s};

    /// What IPv4 and UDP add to a datagram.
    pub const IP_HEADER_BYTES: usize = 28;
    /// Assumed until one has been measured.
    pub const FIRST_ROUND_TRIP: Duration = ms(200);
    /// On a faster link than this, waiting is for the processor and the disk.
    pub const LEAST_ROUND_TRIP: Duration = ms(25);
    /// Anything longer was held up somewhere, and says nothing of the link.
    pub const LONGEST_ROUND_TRIP: Duration = s(5);
    /// So was an ack that took this many timeouts, unless the next ones are as slow.
    pub const STALL_TIMEOUTS: u32 = 3;
    /// A full queue each way. An ack that comes later still, out of the blue, met a stall.
    pub const LONGEST_QUEUEING: Duration = s(1);
    /// Long enough to hear from a near peer, and short enough to follow a network that slows.
    pub const NEAREST_PERIOD: Duration = s(5);
    /// Slow answers from near peers, and for how long, that show that all the network has slowed.
    pub const SLOWDOWN: (u32, Duration) = (6, s(1));
    /// How many samples the past counts for in a running mean. Few, since a peer is seldom measured.
    pub const INERTIA: u32 = 3;
    /// The same for the usual round trip, which every peer's answers feed,
    pub const TYPICAL_INERTIA: u32 = 7;
    /// for their jitter, which is noisier,
    pub const JITTER_INERTIA: u32 = 15;
    /// and for the nearest distance among sites, which a busy spell must hardly move.
    pub const SPELL_INERTIA: u32 = 63;
    /// How long a peer's shortest round trip is believed.
    pub const FLOOR_MEMORY: Duration = s(20);
    /// For the peer to be scheduled and answer.
    pub const TIMEOUT_SLACK: Duration = ms(6);
    /// So that a busy peer on a fast link is not taken for a lost one.
    pub const LEAST_TIMEOUT: Duration = ms(40);
    /// A peer that seems far is measured after this long, and then at doubling intervals.
    pub const SURVEY_WAIT: Duration = ms(80);
    /// The first measurement waits for the handshake to end, and each other for the last one's answer.
    pub const SURVEY_TRIPS: (u32, u32) = (3, 2);
    /// A node measures at most this often, and less when the answers are slow.
    pub const SURVEY_INTERVAL: Duration = ms(40);
    /// How much more slowly while answers are missing or unsteady, since a pipe may be full.
    pub const SURVEY_CAUTION: u32 = 8;
    /// It is far once this many measurements from an idle radio have all said so.
    pub const FAR_SAMPLES: u8 = 3;
    /// A peer that has not been faster for this long is not just busy.
    pub const LASTING_DISTANCE: Duration = s(3);
    /// After this long without news, a queue or a busy spell is taken to be over.
    pub const QUEUE_MEMORY: Duration = s(2);
    /// An answer from a far peer is slow if it takes this many times the least.
    pub const STRAIN_FACTOR: f32 = 2.5;
    /// How long a slow answer from a far peer keeps a node from asking other sites for much.
    pub const STRAIN_MEMORY: Duration = s(3);
    /// An answer is late if it takes twice the least and this much more: no jitter does that.
    pub const JAM_DELAY: Duration = ms(200);
    /// How long late answers show a queue. Few answers get through a full one.
    pub const JAM_MEMORY: Duration = s(3);
    /// How long a group's word that it spans several sites is believed.
    pub const SITES_MEMORY: Duration = s(60);
    /// And another member's word. It is short, since a busy spell can mislead both.
    pub const SITES_HEARSAY: Duration = s(5);
    /// How long an ack may take through a full pipe, in round trips to the nearest peers.
    pub const PIPE_TRIPS: u32 = 16;
    /// In a tunnel: longer than the links under it take to give up on a frame.
    pub const LEAST_NESTED_TIMEOUT: Duration = s(2);
    /// A peer is far if its floor is this many times the nearest's,
    pub const FAR_FACTOR: f32 = 1.6;
    /// and this much more.
    pub const FAR_MARGIN: Duration = ms(10);

    /// A near peer who answers this many times faster than any has shows that the network has changed.
    pub const QUICKENING: u32 = 2;

    /// The round trips that their scatter is judged by: a few from each near neighbour.
    pub const SCATTER_SAMPLES: usize = 32;
    /// With uniform jitter each way, a quarter of the round trips fall in the first 35% of their range.
    pub const RANGE_PER_QUARTILE: f32 = 3.2;

    /// About two round trips of a Wi-Fi mesh. A thinner link shrinks it within one burst.
    pub const FIRST_WINDOW_BYTES: usize = 17_000;
    /// A few datagrams.
    pub const LEAST_WINDOW_BYTES: usize = 4_000;
    /// What is kept of it through a pause: enough for a ledger in a few round trips, and little
    /// enough to unlearn when a link has thinned meanwhile.
    pub const RESTING_WINDOW_BYTES: usize = 24_000;
    /// A commit for each of a hundred members who hear nobody else, in a few round trips.
    pub const MOST_WINDOW_BYTES: usize = 160_000;
    /// A longer round trip may be a radio's full queue, and takes the window back to its resting size.
    pub const PROMPT_ROUND_TRIP: Duration = ms(400);
    /// Slow answers in a row that are put down to this node's own queue.
    pub const SLOW_ANSWERS: u32 = 4;
    /// The most that one answer makes it grow.
    pub const WINDOW_STEP_BYTES: usize = 400;
    /// The queueing that is put up with, as a share of the floor. Jitter has to fit in it too.
    pub const QUEUE_SHARE: f32 = 0.6;

    /// How far back an ack vouches for what the radio was given: longer than any queue holds.
    pub const RATE_SPAN: Duration = s(1);
    /// With less than this ahead of a datagram, its delay is more likely jitter than the radio.
    pub const RATE_QUEUE_BYTES: f32 = 2_500.0;
    /// The acks whose best is believed. One peer of so many is likely to have answered promptly.
    pub const RATE_PROOFS: usize = 8;
    /// The most that is put in the radio's queue. With acks on top, it is less than radios hold.
    pub const LONGEST_OWN_QUEUE: Duration = ms(350);
    /// Half the thinnest link that is planned for. Busy peers must not stretch waits without end.
    pub const LEAST_BYTES_PER_S: f32 = 16_000.0;

    /// About an opening, which can't be cut. A path that drops less carries no link at all.
    pub const LEAST_DATAGRAM_BYTES: usize = 160;
    /// Large datagrams that vanish where smaller ones arrive, with no large one arriving between:
    /// of a size that has never arrived, and of one that has. At 30% loss, four are often chance.
    pub const MTU_MISSES: (usize, usize) = (2, 8);
    /// The first wait before a larger size is tried again, and the longest.
    pub const MTU_PROBE_WAITS: (Duration, Duration) = (ms(250), s(60));
    /// What has been lost this often may be too large for this one peer's path.
    pub const LOSSES_PER_HALVING: u8 = 3;

    /// One timeout is chance. After two, what depended on the peer goes another way as well.
    pub const SUSPECT_STRIKES: u32 = 2;
    /// After this many it is worth asking whether someone else reaches the peer.
    pub const SILENT_STRIKES: u32 = 4;
    /// With a ping beside each retry, a live peer at 30% loss gets here once in a thousand times.
    pub const LOST_STRIKES: u32 = 7;
    /// The same for a peer who may be behind a pipe. Its timeouts are long, so this takes as long.
    pub const PIPED_STRIKES: u32 = 3;
    /// The datagrams of bulk that one peer may have in flight.
    pub const PEER_FLIGHTS: usize = 64;
    /// The same for a far one, and fewer when its answers slow down.
    pub const FAR_FLIGHTS: usize = 8;
    /// But no fewer than this, so that a later ack can show a loss before a timeout does.
    pub const LEAST_FLIGHTS: usize = 2;
    /// How long frames are kept for a lost peer after something has come from it.
    pub const HEARD_GRACE: Duration = s(2);
    /// The pings that one silent peer may have in flight.
    pub const MOST_PINGS: usize = 3;
    /// A part that is lost this often to a peer who answers will never get through.
    pub const MOST_LOSSES: u8 = 60;
    /// Datagrams that were given up on, and whose late acks are still understood.
    pub const OVERDUE_FLIGHTS: usize = 12;

    /// How often a node with news looks for those who lack it.
    pub const PROBE_INTERVAL: Duration = ms(350);
    /// Each of them is tried at least this often, well within the ten seconds promised,
    pub const PROBE_CYCLE: Duration = s(4);
    /// unless that would take more probes than this allows.
    pub const LEAST_PROBE_INTERVAL: Duration = ms(50);
    /// After this long, a heal is no longer expected at any moment.
    pub const EAGER_PROBING: Duration = s(600);
    /// One probe in this many is a handshake, which is several times as large as a ping.
    pub const PROBES_PER_DIAL: u32 = 16;
    /// How often one peer's return has all the lost ones tried, and how many of them.
    pub const SWEEP_INTERVAL: Duration = s(2);
    /// How often one near peer's loss has the others tried, where there are several sites.
    pub const ROLL_CALL_INTERVAL: Duration = s(5);
    /// See [`SWEEP_INTERVAL`].
    pub const MOST_SWEPT: usize = 128;

    /// A session's keys are replaced when it is first used after this long.
    pub const SESSION_LIFE: Duration = s(3600);
    /// Two for a simultaneous dial, and one that is being replaced.
    pub const SESSIONS_KEPT: usize = 3;
    /// How long one opening is repeated before its ephemeral key is replaced.
    pub const OPENING_LIFE: Duration = s(30);
    /// Openings that are answered each second: about a quarter of a processor.
    pub const HANDSHAKES_PER_S: u32 = 1000;
    /// Answered openings that wait for their first datagram.
    pub const MOST_ANSWERED: usize = 512;
    /// Hints of an unknown session, sent or heeded, each second.
    pub const HINTS_PER_S: u32 = 500;
    /// The neighbours of a hundred groups.
    pub const MOST_PEERS: usize = 4096;
    /// How far back in a peer's queue a new frame's twin is looked for.
    pub const REPEATS_SOUGHT: usize = 32;
    /// The largest frame, and the most that waits for one peer.
    pub const MOST_FRAME_BYTES: usize = 1 << 20;
    /// The most that waits for all peers.
    pub const MOST_QUEUED_BYTES: usize = 8 << 20;
    /// The most in half-finished frames from all peers.
    pub const MOST_REASSEMBLY_BYTES: usize = 8 << 20;
    /// When a half-finished frame is dropped.
    pub const REASSEMBLY_TIME: Duration = s(60);
    /// Finished frames whose repeats are recognised.
    pub const FINISHED_FRAMES: usize = 32;
}
