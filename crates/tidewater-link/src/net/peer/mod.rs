//! One peer: authenticated, encrypted frames over datagrams that get lost.
//!
//! Nothing is sent to keep a peer.
//!
//! | file | its one idea |
//! |---|---|
//! | `send` | Taking a turn. |
//! | `receive` | Frames and acks that come in. |
//! | `repair` | A probe first, and a repeat only of what was lost. |
//! | `slack` | Acks that wait, and messages that share a datagram. |
//! | `dial` | Handshakes, which are sent and repaired like frames. |
//! | `record` | What a silence means. |
//! | `watch` | Finding one who has lost its disk. |

mod dial;
mod receive;
mod record;
mod repair;
mod send;
mod slack;
mod watch;

use std::time::Duration;

use rand::RngExt;
use record::Record;
use repair::Doubt;
use watch::Watch;

use super::{
    CLASSES, Class, Outgoing, Reach,
    bucket::Bucket,
    frames::{
        outbox::{Outbox, Piece},
        reassembly::Reassembly,
    },
    lines::Turns,
    route::{Hop, Route, Way},
    session::{Sessions, noise::Index},
    table::Shared,
    tuning,
    ways::{Credence, Distance, Label, Place, Slot, Ways},
};
use crate::{
    entropy::Entropy,
    ids::PersonId,
    time::{Instant, earliest},
};

/// What a datagram is for, as [`crate::api::Traffic`] counts it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    First,
    Digest,
    Retry,
    Ack,
    Probe,
    Handshake,
    Forwarded,
}

/// Names a frame's bytes alike in the logs of both ends. `bench/hops.py` joins those.
pub struct Tag<'a>(pub &'a [u8]);

impl std::fmt::Display for Tag<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:x}", u32::from_le_bytes(crate::codec::hash("tag", &self.0)))
    }
}

/// A datagram that is ready to leave.
#[derive(Clone)]
pub struct Parcel {
    pub way: Way,
    pub bytes: Vec<u8>,
    pub kind: Kind,
}

impl Parcel {
    /// What it takes on the first hop, with all headers.
    pub fn air_bytes(&self) -> usize {
        self.bytes.len() + self.way.overhead_bytes() + tuning::IP_HEADER_BYTES
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// Its ack is awaited until then.
    Flying(Instant),
    /// Either it or its ack is late or lost.
    Overdue,
    /// Nothing depends on it. A late ack would still show a queue.
    WrittenOff,
}

/// A datagram that has had no answer.
struct Flight {
    /// Of a sealed datagram, or of a copy of the opening.
    number: u32,
    is_opening: bool,
    is_direct: bool,
    fate: Fate,
    /// When it is overdue at the latest, if agreement waits for it.
    latest: Option<Instant>,
    /// How long its ack may wait.
    ack_delay: Duration,
    slot: Slot,
    bytes: usize,
    pieces: Vec<Piece>,
}

impl Flight {
    /// Whether it was sent in a turn, and not as a probe.
    fn has_had_turn(&self) -> bool {
        self.slot.takes_room() || !self.ack_delay.is_zero()
    }
}

struct OwedAck {
    session: Index,
    numbers: (u32, u32),
    /// It goes back the way that the datagram came, and so shows that this way works.
    way: Way,
    /// Whether it is for an ack that asked for one. Two who each asked again would never stop.
    is_last_word: bool,
    since: Instant,
    /// Until when it waits for more to tell of, or for a datagram to ride on.
    waits_until: Option<Instant>,
}

pub struct Peer<T> {
    pub id: PersonId,
    pub route: Route,
    pub sessions: Sessions,
    pub record: Record,
    pub watch: Watch,
    pub label: Label,
    pub distance: Distance,
    pub outbox: Outbox<T>,
    pub reassembly: Reassembly,
    /// When anything last came from it, when with no relay between, and when an echo did.
    pub heard_at: Option<Instant>,
    pub met_at: Option<Instant>,
    pub echoed_at: Option<Instant>,
    /// The latest round trip.
    pub trip: Option<Duration>,
    /// Whether this node has ever had something to say to it. Strangers are forgotten first.
    pub is_wanted: bool,
    /// What it may still have forwarded.
    pub forwarding: Bucket,
    /// Oldest first.
    flights: Vec<Flight>,
    /// The latest datagram that it has acknowledged.
    acked: u32,
    /// How many more than at first may be on their way to it. Its place may be much quicker than it is.
    growth: u16,
    doubt: Option<Doubt>,
    credence: Credence,
    /// What has just been sent, and is to go once more.
    twin: Vec<Piece>,
    owed_ack: Option<OwedAck>,
    /// Whether it has said that it lacks the session, and nothing has disproved that.
    is_refusing: bool,
    /// Until when small messages gather for its next datagram.
    gathers_until: Option<Instant>,
    /// When it was last sent any piece in a turn.
    pieces_left_at: Instant,
}

impl<T: Clone> Peer<T> {
    pub fn new(id: PersonId, rng: &mut Entropy) -> Peer<T> {
        Peer {
            id,
            route: Route::default(),
            sessions: Sessions::new(rng.random(), Index::unused(rng)),
            record: Record::NEW,
            watch: Watch::default(),
            label: Label::default(),
            distance: Distance::default(),
            outbox: Outbox::new(rng.random()),
            reassembly: Reassembly::default(),
            heard_at: None,
            met_at: None,
            echoed_at: None,
            trip: None,
            is_wanted: false,
            forwarding: Bucket::new(tuning::FORWARDING),
            flights: Vec::new(),
            acked: 0,
            growth: 0,
            doubt: None,
            credence: Credence::default(),
            twin: Vec::new(),
            owed_ack: None,
            is_refusing: false,
            gathers_until: None,
            pieces_left_at: Instant::default(),
        }
    }

    /// Where it is, however it is reached.
    pub fn home(&self, ways: &Ways) -> Place {
        match self.route.address {
            None => self.relayed(),
            Some(_) if self.route.is_stranger() => Place::Strangers,
            Some(address) => ways.places.of(address, self.label),
        }
    }

    /// Whose window and brake its datagrams take.
    pub fn place(&self, ways: &Ways) -> Place {
        if self.route.is_relayed() { self.relayed() } else { self.lane(ways) }
    }

    /// The same for those that go directly.
    pub fn lane(&self, ways: &Ways) -> Place {
        ways.lane(self.home(ways), self.distance)
    }

    fn relayed(&self) -> Place {
        Place::Relayed(Hop::of(self.id))
    }

    /// Whether a frame can go without a handshake.
    pub fn has_session(&self) -> bool {
        !self.sessions.is_empty() && !self.is_refusing
    }

    /// Whether others' datagrams can be handed to it.
    pub fn is_neighbour(&self) -> bool {
        !self.sessions.is_empty() && !self.route.is_relayed() && !self.record.is_silent
    }

    /// Whether it has missed more than chance explains.
    pub fn was_away(&self, ways: &Ways) -> bool {
        self.record.is_down() || self.distance.lost / 2 >= ways.luck.patience()
    }

    /// Whether it has said that it lacks the session, and then missed all tries. It may have lost its disk, and can't call.
    pub fn is_down_after_refusing(&self) -> bool {
        self.record.is_down() && self.is_refusing && !self.route.is_usurped()
    }

    pub fn is_up(&self) -> bool {
        self.record.reach() == Reach::Up
    }

    /// Whether no answer is awaited.
    pub fn is_idle(&self) -> bool {
        self.doubt.is_none() && self.due_at().is_none()
    }

    pub fn enqueue(&mut self, shared: &Shared, ticket: u64, outgoing: Outgoing<T>) {
        let (now, class) = (shared.now, outgoing.class);
        self.is_wanted = true;
        if self.route.way().is_none() {
            return self.outbox.undelivered.extend(outgoing.token);
        }
        self.sessions.is_wanted |= now >= self.sessions.renew_at;
        if self.record.answered_at.is_none_or(|at| now - at > tuning::MEMORY / 2) {
            self.growth = 0;
        }
        self.outbox.push(now, ticket, outgoing);
        if self.record.is_silent || shared.ways.is_silent(self.place(&shared.ways)) {
            self.begin_doubt(now);
        }
        self.hasten_doubt(now, class);
    }

    /// The lines that it should be waiting in. A peer in doubt holds up nobody else.
    pub fn turns(&self, ways: &Ways) -> Turns {
        let mut turns = Turns(self.place(ways), Default::default());
        if self.doubt.is_some() || self.record.is_silent {
            // Agreement takes many exchanges in a row, and each would wait for a probe.
            let is_there = self.heard_at > Some(self.record.struck_at) || self.may_be_unlucky(ways);
            if is_there
                && self.has_session()
                && self.flying() < self.window()
                && ways.path(turns.0).is_clear()
            {
                let keys = ..=Class::Rumour as usize;
                turns.1[keys].copy_from_slice(&self.outbox.waiting()[keys]);
            }
            return turns;
        }
        if self.has_session() {
            turns.1 = self.outbox.waiting();
            turns.1[Class::Live as usize].take_if(|&mut (_, bytes)| self.is_gathering(bytes));
            // What presses has twice the room.
            let room = [CLASSES.len(), Class::Request as usize]
                .get(self.flying() / self.window())
                .copied();
            // What keeps being lost may be so for following another into a short queue, so it goes first.
            let is_unlucky =
                self.outbox.next().is_some_and(|it| it.losses >= tuning::MOST_LOSSES / 2);
            turns.1[room.filter(|_| !is_unlucky || self.flying() == 0).unwrap_or(0)..].fill(None);
            if !self.twin.is_empty() {
                turns.1[Class::Live as usize].get_or_insert((u64::MAX, 0));
            }
        }
        if self.needs_opening() {
            let (class, ticket) = self.outbox.first().unwrap_or((Class::Request, 0));
            turns.1[class as usize].get_or_insert((ticket, 0));
        }
        turns
    }

    pub fn deadline(&self) -> Option<Instant> {
        let probe_at = self.doubt.as_ref().map(|doubt| doubt.probe_at);
        let expiry = earliest([self.outbox.expires_at(), self.sessions.expires_at()]);
        earliest([self.due_at(), probe_at, expiry, self.watch.deadline(), self.slack_ends_at()])
    }

    pub fn tick(&mut self, shared: &mut Shared) {
        self.outbox.expire(shared.now);
        self.sessions.expire(shared.now);
        self.keep_watch(shared);
        self.repair(shared);
        self.end_slack(shared);
    }

    /// Forgets that it has been silent, and sends again what it was sent meanwhile.
    pub fn start_over(&mut self, shared: &mut Shared) {
        self.write_off(shared, |_| true);
        self.doubt = None;
        self.record.pardon(shared.now);
    }

    /// Takes it to be down, and gives up all that is held for it.
    pub fn give_up(&mut self, shared: &mut Shared) {
        self.outbox.clear();
        self.write_off(shared, |_| true);
        self.record.give_up();
        (self.doubt, self.twin, self.sessions.is_wanted) = Default::default();
    }

    /// The same, and erases its sessions.
    pub fn close(&mut self, shared: &mut Shared) {
        let record = self.record;
        self.give_up(shared);
        self.sessions.close();
        (self.reassembly, self.flights, self.acked, self.owed_ack) = Default::default();
        (self.record, self.watch) = (record, Watch::default());
    }

    fn window(&self) -> usize {
        tuning::FIRST_WINDOW + usize::from(self.growth)
    }

    /// The datagrams that it has been sent since the latest that it has acknowledged, but for those whose acks may wait.
    fn flying(&self) -> usize {
        let latest =
            self.flights.iter().rev().take_while(|it| it.is_opening || it.number > self.acked);
        latest.filter(|it| matches!(it.fate, Fate::Flying(_)) && it.ack_delay.is_zero()).count()
    }

    fn due_at(&self) -> Option<Instant> {
        let due_at = |it: &Flight| if let Fate::Flying(at) = it.fate { Some(at) } else { None };
        self.flights.iter().filter_map(due_at).min()
    }

    /// Waits no longer for such flights, and queues again what they carried.
    fn write_off(&mut self, shared: &mut Shared, is_meant: impl Fn(&Flight) -> bool) {
        for flight in self.flights.iter_mut().rev() {
            if flight.fate != Fate::WrittenOff && is_meant(flight) {
                flight.fate = Fate::WrittenOff;
                shared.ways.land(flight.slot);
                flight.pieces.iter().rev().for_each(|piece| self.outbox.on_lost(piece));
            }
        }
    }

    /// Whether its own route is too well borne out to be changed for the one that the peer uses.
    fn is_route_sure(&self, now: Instant) -> bool {
        let is_recent = |at| self.route.is_relayed() || now - at < tuning::PATH_LOYALTY;
        self.is_up() && self.record.answered_at.is_some_and(is_recent)
    }

    fn go_direct(&mut self) {
        if self.route.go_direct() {
            self.distance = Distance::default();
        }
    }

    fn detour(&mut self, now: Instant, way: &Way) {
        if way.hops().is_some_and(|hops| self.route.go_through(now, hops)) {
            self.distance = Distance::default();
        }
    }
}
