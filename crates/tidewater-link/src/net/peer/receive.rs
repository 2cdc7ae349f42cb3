//! Frames and acks that come in.

use std::time::Duration;

use super::{Fate, Flight, OwedAck, Peer};
use crate::net::{
    frames::packet::{Ack, Packet, Part},
    route::Way,
    session::noise::Index,
    table::Shared,
    tuning,
};

/// How far back an ack reaches, to make up for those that were lost: usually, after a probe, and with slack.
const ACK_SPANS: (u32, u32, u32) = (7, 42, 21);

impl<T: Clone> Peer<T> {
    /// Takes in a packet, and returns the frames that it completes.
    pub fn take_in(
        &mut self,
        shared: &mut Shared,
        way: &Way,
        (session, number): (Index, u32),
        packet: &Packet,
    ) -> Vec<Vec<u8>> {
        let (now, home) = (shared.now, self.lane(&shared.ways));
        self.heard_at = Some(now);
        if way.hops().is_none() {
            self.met_at = Some(now);
            shared.ways.heed(now, home, packet.hints, &mut self.credence);
            packet.slack.inspect(|it| shared.ways.on_slack_told(now, home, it.length()));
        }
        if let Some(ack) = packet.ack {
            self.on_ack(shared, way, ack, packet.waited_ms);
        }
        let whole = |&part: &Part| match part {
            Part::Ping => None,
            Part::Whole(frame, bytes) => self.reassembly.finish(frame).then(|| bytes.to_vec()),
            Part::Chunk { frame, total, offset, bytes } => {
                self.reassembly.add(now, frame, total as usize, offset as usize, bytes)
            }
        };

        let frames: Vec<_> = packet.parts.iter().filter_map(whole).collect();

        if !frames.is_empty() {
            tracing::trace!(target: "hops", "reads {}", shared.waited.as_micros());
        }
        if !frames.is_empty() && !self.is_route_sure(now) {
            self.detour(now, way);
        }
        // Only a handshake proves an address.
        let back = if way.hops().is_some() { Some(way.clone()) } else { self.route.direct() };
        if let Some(way) = back.filter(|_| !packet.parts.is_empty()) {
            let is_probe = matches!(packet.parts[0], Part::Ping);
            let span = match packet.slack {
                _ if is_probe => ACK_SPANS.1,
                Some(_) => ACK_SPANS.2,
                None => ACK_SPANS.0,
            };
            let oldest = number.saturating_sub(span);
            let delay = packet.slack.map(|it| it.ack_delay()).filter(|it| !it.is_zero());
            let waits_until = delay.map(|it| now + it);
            let is_last_word = is_probe && packet.ack.is_some();
            let numbers = (oldest, number);
            let since = shared.came_at();
            let mut new = OwedAck { session, numbers, way, is_last_word, since, waits_until };
            if self.owed_ack.as_ref().is_some_and(|old| number > old.numbers.0 + u64::BITS) {
                // One ack can't tell of more.
                self.send_ack(shared).into_iter().for_each(|ack| shared.enqueue(ack));
            }
            if let Some(old) = self.owed_ack.take().filter(|owed| owed.session == session) {
                new.numbers = (oldest.min(old.numbers.0), number.max(old.numbers.1));
                new.waits_until = new.waits_until.min(old.waits_until);
            }
            self.owed_ack = Some(new);
        }
        frames
    }

    fn on_ack(&mut self, shared: &mut Shared, way: &Way, ack: Ack, waited_ms: Option<u16>) {
        let now = shared.now;
        let is_covered = |it: &mut Flight| !it.is_opening && ack.covers(it.number).is_some();
        let is_stream = 2 * self.flying() >= self.window();
        let mut landed: Vec<_> = self.flights.extract_if(.., is_covered).collect();
        if let Some((newest, waited_ms)) = landed.last_mut().zip(waited_ms) {
            // It is timed as if it had left that much later. A peer's word can't make the way seem shorter than it has been.
            let least = shared.ways.path(newest.slot.place).least().unwrap_or(Duration::MAX);
            let most = shared.trip_since(newest.slot.sent_at).saturating_sub(least);
            newest.slot.put_off(Duration::from_millis(waited_ms.into()).min(most));
        }
        for flight in &landed {
            shared.ways.on_acked(flight.slot);
            shared.mtu.on_acked(now, flight.bytes);
            let taken = flight.pieces.iter().filter_map(|piece| self.outbox.on_acked(now, piece));
            let taken = taken.max().filter(|_| flight.ack_delay.is_zero());
            taken.inspect(|&taken| shared.usual.on_delivered(taken));
        }
        let Some(newest) = landed.last() else { return };
        self.growth = self.growth.saturating_add(landed.len() as u16 * u16::from(is_stream));
        self.acked = self.acked.max(newest.number);
        self.twin.retain(|piece| self.outbox.lacking(piece).is_some());
        // Queues keep order. So what is overdue, and was sent before this, is lost.
        let is_lost = |it: &Flight| it.fate == Fate::Overdue && it.number < newest.number;
        let lost = || self.flights.iter().filter(|it| is_lost(it));
        lost().for_each(|it| shared.ways.on_lost(it.slot));
        // Those that vanish together may have met one full queue.
        for flight in lost().filter(|it| it.is_direct).take(tuning::MTU_MISSES.0) {
            shared.mtu.on_missed(now, flight.bytes, newest.bytes);
        }
        self.write_off(shared, is_lost);
        for flight in self.flights.iter_mut().take_while(|it| it.number < newest.number) {
            if let Fate::Flying(at) = &mut flight.fate {
                *at = shared.ways.due_at(now, flight.slot, self.distance, 0).min(*at);
            }
        }
        let is_timed = ack.covers(newest.number) == Some(0);
        self.is_refusing = false;
        self.on_answer(
            shared,
            way,
            newest,
            is_timed.then(|| Duration::from_millis(ack.held_ms.into())),
        );
    }

    /// A flight has been answered. If it is known how long the answer was `held`, it is timed.
    pub(super) fn on_answer(
        &mut self,
        shared: &mut Shared,
        way: &Way,
        flight: &Flight,
        held: Option<Duration>,
    ) {
        let (now, is_same_way) = (shared.now, flight.is_direct == way.hops().is_none());
        if is_same_way && flight.is_direct {
            self.go_direct();
        } else if is_same_way && (self.route.is_relayed() || !self.is_up()) {
            self.detour(now, way);
        }
        let is_on_route = is_same_way && flight.is_direct != self.route.is_relayed();
        let trip = shared.trip_since(flight.slot.sent_at);
        let least = shared.ways.path(flight.slot.place).least();
        let on_the_way = held.and_then(|held| shared.on_the_way(trip, held));
        if held.is_some() && on_the_way.is_none() {
            shared.ways.on_untimed(flight.slot.place, &mut self.distance);
        } else if let Some(on_the_way) = on_the_way.filter(|_| is_on_route) {
            let home = if flight.is_direct { self.home(&shared.ways) } else { self.relayed() };
            let was_away = self.was_away(&shared.ways);
            shared.ways.on_trip(
                now,
                (home, &mut self.distance),
                (flight.slot, on_the_way),
                was_away,
            );
        }
        if held.is_some() && is_on_route {
            // Whoever waits for an answer waits for processors too.
            shared.usual.on_trip(now - flight.slot.sent_at);
            self.trip = Some(now - flight.slot.sent_at);
            let stream = (self.place(&shared.ways), self.id);
            // A file yields to a queue of a few milliseconds, so more than half of a trip may have been
            // held, as long as the way has ever been so short.
            let bare = trip.saturating_sub(held.unwrap_or_default());
            let trip = on_the_way.map_or(bare, |it| it.min(bare.max(least.unwrap_or(it))));
            if held < Some(tuning::LONGEST_HOLD) {
                let lag = (now - flight.slot.sent_at).saturating_sub(trip);
                shared.ways.on_bulk_trip(now, stream, flight.bytes, (trip, lag));
            }
        }
        self.record.on_answer(now);
        let is_of_use = |it: &Flight| flight.slot.sent_at - it.slot.sent_at < tuning::MEMORY / 16;
        self.flights.retain(|it| it.fate != Fate::WrittenOff || is_of_use(it));
        if self.flights.is_empty() {
            self.flights = Vec::new();
        }
        self.end_doubt();
    }
}
