//! The table of peers, and all that is kept in step with them: lines, timers, totals and events.
//!
//! A peer changes only through [`Table::change`], so none of those can go stale.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use super::{
    Class, Event, Reach,
    frames::mtu::Mtu,
    lines::{Lines, Turn, Turns},
    peer::{Parcel, Peer},
    route::Hop,
    session::{Indexes, handshakes::Handshakes, noise::Index},
    tuning,
    usual::Usual,
    ways::{Label, Ways},
};
use crate::{entropy::Entropy, identity::Identity, ids::PersonId, time::Instant};

/// What has to be noted as a datagram leaves. The node may have waited for a processor since it was made.
#[derive(Clone, Copy)]
pub enum Timing {
    None,
    /// It says how long it has been held since its cause came.
    Reply {
        came_at: Instant,
    },
    /// The round trip of this knock begins.
    Knock(Index),
}

/// What all peers share.
pub struct Shared {
    /// The latest time that the layer has been told.
    pub now: Instant,
    /// How long the datagram in hand lay in the socket. That is no part of any round trip.
    pub waited: Duration,
    pub ways: Ways,
    pub usual: Usual,
    pub mtu: Mtu,
    pub handshakes: Handshakes,
    /// Whose each session or opening is.
    pub owners: BTreeMap<Index, PersonId>,
    /// Replies and probes, which have been paid for and take no room in a window.
    pub ready: VecDeque<(Parcel, Timing)>,
    /// See [`super::Net::take_sealings`].
    pub sealings: Option<Vec<(super::Mark, super::Sealing)>>,
}

impl Shared {
    /// The round trip of the datagram in hand. After a step of the clock, its stamp may be too old to be true.
    pub fn trip_since(&self, sent_at: Instant) -> Duration {
        (self.now - sent_at).checked_sub(self.waited).unwrap_or(self.now - sent_at)
    }

    /// When the datagram in hand reached the socket.
    pub fn came_at(&self) -> Instant {
        Instant(self.now.0.saturating_sub(self.waited.as_micros() as u64))
    }

    /// How much of a `trip` was spent on the way, if the other end says that it `held` its answer. None if either
    /// end has slept, which says nothing of the way. Nor may a peer's word make that seem much shorter.
    pub fn on_the_way(&self, trip: Duration, held: Duration) -> Option<Duration> {
        let has_slept = held > trip / 2 + tuning::STALL
            || held >= tuning::LONGEST_HOLD
            || self.waited > trip + tuning::STALL;
        (!has_slept).then(|| trip - held.min(trip / 2))
    }

    pub fn enqueue(&mut self, parcel: Parcel) {
        self.enqueue_timed(parcel, Timing::None);
    }

    /// If the driver does not poll, replies to anyone must not pile up.
    pub fn enqueue_timed(&mut self, parcel: Parcel, timing: Timing) {
        if self.ready.len() < tuning::MOST_READY {
            self.ready.push_back((parcel, timing));
        }
    }
}

/// Bytes of frames.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// Neither acknowledged nor given up.
    pub held: usize,
    /// Those of them that are backlog, and not for a suspect.
    pub backlog: usize,
    reassembly: usize,
}

/// What the table has on its books for one peer.
#[derive(Default)]
struct Booking {
    turns: Turns,
    indexes: Indexes,
    timer: Option<Instant>,
    totals: Totals,
}

pub struct Table<T> {
    peers: BTreeMap<PersonId, Box<(Peer<T>, Booking)>>,
    pub shared: Shared,
    pub lines: Lines,
    /// Of all members, most of whom never become peers.
    pub labels: BTreeMap<PersonId, Label>,
    timers: BTreeSet<(Instant, PersonId)>,
    /// Those for whom any frame is held.
    pub busy: BTreeSet<PersonId>,
    pub totals: Totals,
    pub events: VecDeque<Event<T>>,
    /// When a line may next move, if nothing changes before.
    pub opens_at: Option<Instant>,
    rng: Entropy,
}

impl<T: Clone> Table<T> {
    pub fn new(identity: Identity, rng: Entropy) -> Table<T> {
        let (now, usual, owners, ready) = Default::default();
        let handshakes = Handshakes::new(identity, rng.clone());
        let shared = Shared {
            now,
            waited: Default::default(),
            ways: Ways::default(),
            usual,
            mtu: Mtu::new(),
            handshakes,
            owners,
            ready,
            sealings: None,
        };
        let (peers, lines, labels, timers, busy, totals, events, opens_at) = Default::default();
        Table { peers, shared, lines, labels, timers, busy, totals, events, opens_at, rng }
    }

    pub fn get(&self, person: PersonId) -> Option<&Peer<T>> {
        self.peers.get(&person).map(|entry| &entry.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer<T>> {
        self.peers.values().map(|entry| &entry.0)
    }

    /// Every peer, beginning after this person and going round.
    pub fn iter_after(&self, person: PersonId) -> impl Iterator<Item = &Peer<T>> {
        let after = self.peers.range(person..).skip_while(move |(other, _)| **other == person);
        after.chain(self.peers.range(..=person)).map(|(_, entry)| &entry.0)
    }

    pub fn find(&self, hop: Hop) -> Option<&Peer<T>> {
        let (&person, entry) = self.peers.range(hop.least()..).next()?;
        (Hop::of(person) == hop).then_some(&entry.0)
    }

    pub fn change<R>(
        &mut self,
        person: PersonId,
        change: impl FnOnce(&mut Peer<T>, &mut Shared) -> R,
    ) -> Option<R> {
        let (peer, old) = &mut **self.peers.get_mut(&person)?;
        let (before, was_busy) = (peer.record, !peer.outbox.is_empty());
        let result = change(peer, &mut self.shared);
        let new = Booking::of(peer, &self.shared);
        self.lines.replace(person, &old.turns, &new.turns);
        self.opens_at = (!self.lines.is_empty()).then(Instant::default);
        if old.indexes != new.indexes {
            old.indexes.iter().flatten().for_each(|index| _ = self.shared.owners.remove(index));
            self.shared.owners.extend(new.indexes.iter().flatten().map(|&index| (index, person)));
        }
        if old.timer != new.timer {
            old.timer.map(|at| self.timers.remove(&(at, person)));
            new.timer.map(|at| self.timers.insert((at, person)));
        }
        match (was_busy, peer.outbox.is_empty()) {
            (true, true) => _ = self.busy.remove(&person),
            (false, false) => _ = self.busy.insert(person),
            _ => {}
        }
        let totals = &mut self.totals;
        totals.held = totals.held - old.totals.held + new.totals.held;
        totals.backlog = totals.backlog - old.totals.backlog + new.totals.backlog;
        totals.reassembly = totals.reassembly - old.totals.reassembly + new.totals.reassembly;
        *old = new;
        self.events.extend(match peer.record.verdict {
            same if same == before.verdict => {
                (peer.record.is_silent && !before.is_silent).then_some(Event::Silent(person))
            }
            Reach::Up => Some(Event::Up(person)),
            Reach::Down => Some(Event::Down(person)),
            _ => None,
        });

        let outbox = &mut peer.outbox;
        self.events.extend(outbox.late.drain(..).map(|token| Event::Late(person, token)));
        self.events.extend(outbox.undelivered.drain(..).map(|it| Event::Undelivered(person, it)));
        Some(result)
    }

    pub fn change_all(&mut self, mut change: impl FnMut(&mut Peer<T>, &mut Shared)) {
        for person in Vec::from_iter(self.peers.keys().copied()) {
            self.change(person, &mut change);
        }
    }

    /// Adds a peer, if it is new. When the table is full, the dullest one makes room.
    pub fn admit(&mut self, person: PersonId) {
        if self.peers.contains_key(&person) {
            return;
        }
        if self.peers.len() >= tuning::MOST_PEERS
            && let Some(dullest) = self.iter().min_by_key(|it| (it.is_wanted, it.heard_at))
        {
            self.forget(dullest.id);
        }
        let mut peer = Peer::new(person, &mut self.rng);
        peer.label = self.labels.get(&person).copied().unwrap_or_default();
        self.peers.insert(person, Box::new((peer, Booking::default())));
    }

    pub fn forget(&mut self, person: PersonId) {
        self.change(person, Peer::close);
        self.peers.remove(&person);
    }

    /// If half-finished frames take too much room, drops those of the peer with the most.
    pub fn bound_reassembly(&mut self) {
        if self.totals.reassembly > tuning::MOST_REASSEMBLY_BYTES
            && let Some(greediest) = self.iter().max_by_key(|it| it.reassembly.bytes())
        {
            self.change(greediest.id, |peer, _| peer.reassembly = Default::default());
        }
    }

    /// A turn for this peer, if its way is open.
    pub fn early_turn(&self, person: PersonId) -> Option<Turn> {
        let (peer, Booking { turns, .. }) = &**self.peers.get(&person)?;
        self.lines.early(self.shared.now, &self.shared.ways, person, turns, peer.is_idle())
    }

    /// The next timer, and whose it is.
    pub fn first_timer(&self) -> Option<(Instant, PersonId)> {
        self.timers.first().copied()
    }

    /// Checks that every frame is either in a line or waits for an answer.
    #[cfg(test)]
    pub fn audit(&self) {
        for (peer, booking) in self.busy.iter().map(|it| &*self.peers[it]) {
            let is_waiting = booking.turns.1.iter().any(Option::is_some);
            assert!(is_waiting || !peer.is_idle() || peer.is_gathering(0), "a frame is stranded");
        }
    }
}

impl Booking {
    fn of<T: Clone>(peer: &Peer<T>, shared: &Shared) -> Booking {
        let bytes = |least: Class| -> usize {
            peer.outbox.iter().filter(|it| it.class >= least).map(|it| it.bytes.len()).sum()
        };
        let is_moving = peer.record.reach() < Reach::Suspect;
        Booking {
            turns: peer.turns(&shared.ways),
            indexes: peer.sessions.indexes(),
            timer: peer.deadline(),
            totals: Totals {
                held: bytes(Class::Fetch),
                backlog: if is_moving { bytes(Class::Backlog) - bytes(Class::Bulk) } else { 0 },
                reassembly: peer.reassembly.bytes(),
            },
        }
    }
}
