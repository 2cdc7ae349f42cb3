//! Taking a turn: what waits for one peer shares a datagram, and an ack rides with it.

use std::{net::SocketAddr, time::Duration};

use super::{Fate, Flight, Kind, Parcel, Peer, Tag};
use crate::net::{
    Class, Mark, Reach, Sealing,
    frames::{
        outbox::{LEAST_CHUNK_BYTES, Piece},
        packet::{Ack, HEAD_BYTES, Packet, Part, Slack},
    },
    lines::Turn,
    route::{Forward, Way},
    session::noise::{self, OVERHEAD_BYTES},
    table::Shared,
    tuning,
    ways::Place,
};

/// As many as a session can tell from replays.
const MOST_FLIGHTS: usize = 128;

/// What a sealed datagram asks of its receiver.
#[derive(Clone, Copy)]
pub(super) enum Demand {
    /// To acknowledge its pieces within this time, if it has any.
    Ack(Duration),
    /// To say at once what has come.
    Probe,
}

impl<T: Clone> Peer<T> {
    pub fn take_turn(&mut self, shared: &mut Shared, turn: &Turn) -> Option<Parcel> {
        let (now, place) = (shared.now, self.place(&shared.ways));
        let parcel = match self.needs_opening() {
            true => self.open(shared, Some(turn.class))?,
            false => self.send_frames(shared, turn.class)?,
        };
        shared.ways.rest(now, place, turn.class, parcel.bytes.len(), turn.waiting);
        if turn.class == Class::Bulk {
            shared.ways.on_bulk_sent(now, place, parcel.bytes.len());
        }
        if self.route.is_relayed() && shared.ways.is_calm(now, self.lane(&shared.ways)) {
            for way in self.route.take_direct_tries(now) {
                self.try_way(shared, way);
            }
        }
        Some(parcel)
    }

    fn send_frames(&mut self, shared: &mut Shared, class: Class) -> Option<Parcel> {
        let (way, losses) = (self.route.way()?, self.outbox.losses(class));
        let headers = OVERHEAD_BYTES + HEAD_BYTES + way.overhead_bytes();
        // What a queue has dropped was not too large, and smaller pieces would only add headers to it.
        let is_dropped = shared.ways.may_be_congested(shared.now, self.place(&shared.ways));
        // But a path that drops what is large may pass for a queue, so in the end they shrink anyway.
        let is_kept = is_dropped && losses < 2 * tuning::LOSSES_PER_HALVING;
        let least = if is_kept { tuning::SAFE_BYTES } else { 0 };
        let capacity = shared.mtu.bytes(shared.now, losses).max(least).saturating_sub(headers);
        let capacity = match class {
            Class::Bulk => capacity.min(shared.ways.bulk.most_bytes(self.place(&shared.ways))),
            _ => capacity,
        };
        let is_twin = self.outbox.waiting()[class as usize].is_none();
        let pieces = match is_twin {
            true => std::mem::take(&mut self.twin),
            false => self.outbox.take(class, capacity.max(LEAST_CHUNK_BYTES)),
        };
        let frames = || pieces.iter().filter_map(|piece| self.outbox.lacking(piece));
        let kind = match frames().all(|it| it.is_digest) {
            _ if is_twin || losses > 0 => Kind::Retry,
            true => Kind::Digest,
            false => Kind::First,
        };
        // Where much is lost, a loss is likely in some exchange that agreement waits for.
        let has_keys =
            shared.ways.luck.chance() > 0.25 && frames().any(|it| it.class <= Class::Rumour);
        let is_vital = kind == Kind::First && (has_keys || frames().any(|it| it.is_vital));
        let ack_delay = self.ack_delay(shared, &pieces);
        self.pieces_left_at = shared.now;
        let (number, bytes) = self.seal(shared, &way, &pieces, Demand::Ack(ack_delay))?;
        let parcel = Parcel { way, bytes, kind };
        if is_vital
            && (has_keys || parcel.bytes.len() < tuning::SAFE_BYTES)
            && self.is_worth_a_twin(shared)
        {
            self.twin = pieces.clone();
        }
        let leisure = usize::from(losses > 0) + if self.growth > 0 { 0 } else { class.leisure() };
        if class == Class::Live {
            self.begin_gathering(shared);
        }
        // One whose ack may wait would hold up the window for as long.
        let flight = self.launch(shared, number, &parcel, (ack_delay.is_zero(), Some(leisure)));
        (flight.pieces, flight.ack_delay) = (pieces, ack_delay);
        if let Fate::Flying(due_at) = &mut flight.fate {
            *due_at = *due_at + ack_delay;
        }
        if let (Fate::Flying(due_at), true) = (&mut flight.fate, class <= Class::Keys) {
            *due_at = (*due_at).min(*flight.latest.insert(shared.now + tuning::LONGEST_KEY_WAIT));
        }
        Some(parcel)
    }

    /// On a long way a timeout is dear, and a second copy is cheap while there is no queue.
    fn is_worth_a_twin(&self, shared: &Shared) -> bool {
        let (ways, place) = (&shared.ways, self.place(&shared.ways));
        place == Place::Home
            && ways.path(place).is_long()
            && ways.luck.losses > 0.02
            && ways.is_calm(shared.now, place)
    }

    /// Seals these pieces, with the ack that is owed that way and with what is known of queues.
    pub(super) fn seal(
        &mut self,
        shared: &mut Shared,
        way: &Way,
        pieces: &[Piece],
        demand: Demand,
    ) -> Option<(u32, Vec<u8>)> {
        for frame in pieces.iter().filter_map(|piece| self.outbox.lacking(piece)) {
            tracing::trace!(target: "hops", "sends {:?} {} {}", self.id, Tag(&frame.bytes), self.outlook(shared));
        }
        let (ack, waited_ms) =
            self.take_ack(shared, way).map_or((None, None), |it| (Some(it.0), it.1));
        let mut parts = Vec::from_iter(matches!(demand, Demand::Probe).then_some(Part::Ping));
        parts.extend(pieces.iter().filter_map(|piece| self.outbox.part(piece)));
        parts.extend((parts.is_empty() && !pieces.is_empty()).then_some(Part::Ping));
        let hints = shared.ways.hints(shared.now);
        let ack_delay = if let Demand::Ack(delay) = demand { delay } else { Duration::ZERO };
        let slack = Slack::new(shared.ways.slack(shared.now, self.place(&shared.ways)), ack_delay);
        self.watch.sealed_at = shared.now;
        let packet = Packet { ack, parts, hints, slack, waited_ms, forward: None };
        let (number, bytes) = self.sessions.seal(&packet)?;
        if let Some(sealings) = &mut shared.sealings {
            let stretch =
                |it: &Piece| Some((self.outbox.lacking(it)?.bytes.clone(), it.range.clone()));
            let frames = Vec::from_iter(pieces.iter().filter_map(stretch));
            sealings.extend(
                (!frames.is_empty()).then(|| (Mark::of(&bytes), Sealing::Frames(self.id, frames))),
            );
        }
        Some((number, bytes))
    }

    /// What is believed of the way: its place, whether it is calm, its timeout in ms, and the µs for 100 bytes.
    fn outlook(&self, Shared { now, ways, .. }: &Shared) -> String {
        let place = self.place(ways);
        let timeout = ways.timeout(*now, place, self.distance).as_millis();
        let pace = ways.path(place).time_for(100).as_micros();
        format!("{} {timeout} {pace} {place:?}", ways.is_calm(*now, place))
    }

    /// Notes a datagram that asks for an answer. With no `leisure`, nothing waits for that.
    pub(super) fn launch(
        &mut self,
        shared: &mut Shared,
        number: u32,
        parcel: &Parcel,
        (takes_room, leisure): (bool, Option<usize>),
    ) -> &mut Flight {
        let (now, is_direct) = (shared.now, parcel.way.hops().is_none());
        let place = if is_direct { self.lane(&shared.ways) } else { self.relayed() };
        let mut slot = shared.ways.launch(now, place, parcel.air_bytes(), takes_room);
        if takes_room && parcel.kind == Kind::Handshake {
            shared.ways.on_opening(now, &mut slot);
        }
        (!takes_room && leisure.is_some()).then(|| shared.ways.pace(&mut slot));
        let (missed, flying) = (self.record.misses(), self.flying());
        slot.misses = (flying < 2 || missed > 0)
            .then(|| missed.saturating_add(missed.min(1) * flying.min(4) as u8));
        let due_at = leisure.map(|it| shared.ways.due_at(now, slot, self.distance, it));
        let bytes = parcel.air_bytes() - tuning::IP_HEADER_BYTES;
        shared.mtu.on_sent(now, bytes);
        let mut surplus = self.flights.len().saturating_sub(MOST_FLIGHTS);
        self.flights.retain(|it| {
            let is_old = surplus > 0 || now - it.slot.sent_at > 2 * tuning::MEMORY;
            let is_dropped = is_old && it.fate == Fate::WrittenOff;
            surplus = surplus.saturating_sub(is_dropped.into());
            !is_dropped
        });
        self.flights.push_mut(Flight {
            number,
            is_opening: parcel.kind == Kind::Handshake,
            is_direct,
            fate: due_at.map_or(Fate::WrittenOff, Fate::Flying),
            latest: None,
            ack_delay: Duration::ZERO,
            slot,
            bytes,
            pieces: Vec::new(),
        })
    }

    /// Sends a ping or a knock by any way, whose loss is not held against the peer. Returns its cost.
    pub fn try_way(&mut self, shared: &mut Shared, way: Way) -> usize {
        let ping =
            self.has_session().then(|| self.seal(shared, &way, &[], Demand::Probe)).flatten();
        let (number, bytes) = ping.unzip();
        let bytes = bytes.unwrap_or_else(|| noise::knock(self.id, self.sessions.scout, 0));
        let parcel = Parcel { way, bytes, kind: Kind::Probe };
        number.map(|number| self.launch(shared, number, &parcel, (false, None)));
        let cost = parcel.air_bytes();
        shared.enqueue(parcel);
        cost
    }

    /// Seals a datagram for this neighbour to pass on, or to keep.
    pub fn carry(&mut self, forward: Forward) -> Option<(SocketAddr, Vec<u8>)> {
        let packet = Packet { forward: Some(forward), ..Packet::default() };
        Some((self.route.address?, self.sessions.seal(&packet)?.1))
    }

    /// Whether it is owed an ack that may not wait.
    pub fn owes_ack(&self) -> bool {
        self.owed_ack.as_ref().is_some_and(|it| it.waits_until.is_none())
    }

    /// Sends the ack that is owed, by itself.
    pub fn send_ack(&mut self, shared: &mut Shared) -> Option<Parcel> {
        let owed = self.owed_ack.as_ref()?;
        let way = owed.way.clone();
        // Hearing it does not show that it hears us, or that it does so directly.
        let is_unsure = self.record.verdict != Reach::Up
            || self.record.is_silent
            || self.route.is_relayed() && way.hops().is_none();
        let asks = (is_unsure || self.doubt.is_some()) && !owed.is_last_word;
        let demand = if asks { Demand::Probe } else { Demand::Ack(Duration::ZERO) };
        let (number, bytes) = self.seal(shared, &way, &[], demand)?;
        let parcel = Parcel { way, bytes, kind: Kind::Ack };
        asks.then(|| self.launch(shared, number, &parcel, (false, None)));
        Some(parcel)
    }

    /// The ack that is owed that way. If it was allowed to wait, also for how many milliseconds it has.
    fn take_ack(&mut self, shared: &Shared, way: &Way) -> Option<(Ack, Option<u16>)> {
        let owed = self.owed_ack.take_if(|owed| owed.way == *way)?;
        let (oldest, latest) = owed.numbers;
        let held_ms = (shared.now - owed.since).as_millis();
        let waited_ms = owed.waits_until.map(|_| held_ms.min(u16::MAX.into()) as u16);
        let ack = Ack {
            highest: (latest as u16).to_le_bytes(),
            earlier: self.sessions.get_mut(owed.session)?.opened_between(oldest, latest),
            held_ms: if waited_ms.is_some() { 0 } else { held_ms.min(u8::MAX.into()) as u8 },
        };
        Some((ack, waited_ms))
    }
}
