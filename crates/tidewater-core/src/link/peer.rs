//! The link to one peer: what is in flight, what was lost, and whether the peer answers at all.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use super::{
    Insurance,
    flights::{Flight, Flights},
    frames::{Class, Queue, Reassembly, Slice, Subject},
    noise::{Index, NUMBER_LIMIT, OVERHEAD_BYTES, Opening, Session},
    packet::{ACK_BYTES, Ack, FrameNumber, Packet, Part},
    path::{Departure, Load, Path, RoundTrip},
};
use crate::{api::Traffic, time::Instant, tuning::link as tuning};

/// A handshake in progress.
pub struct Dial {
    pub opening: Opening,
    pub begun_at: Instant,
    pub tries: u32,
    pub departure: Departure,
    /// When to send the opening again, if at all.
    pub due_at: Option<Instant>,
    /// Whether the peer has said that it lacks our session, so that a ping would be wasted on it.
    pub is_asked_for: bool,
}

/// `T` is what the sender of a frame wants back if the frame is late.
pub struct Peer<T> {
    pub address: SocketAddr,
    /// The version of the profile that `address` is at least as new as.
    pub address_version: u64,
    /// Where its datagrams come from, which on a node with two addresses is not where ours go.
    pub source: SocketAddr,
    pub boot: Option<[u8; 4]>,
    /// Newest first. Two nodes may dial each other at once, so the older ones still receive.
    pub sessions: VecDeque<Session>,
    pub renew_at: Instant,
    pub dial: Option<Dial>,
    pub round_trip: Option<RoundTrip>,
    pub heard_at: Option<Instant>,
    pub acked_at: Option<Instant>,
    pub reassembly: Reassembly,
    pub queue: Queue,
    /// The class of the line in which it waits to send, and its place in the timers.
    pub in_line: Option<Class>,
    pub timer: Option<Instant>,
    /// Whether this node has ever had something to say to it. Strangers are forgotten first.
    pub is_wanted: bool,
    pub is_surveyed: bool,
    pub wants_ping: bool,
    /// Rounds of timeouts since the peer last acknowledged anything.
    strikes: u32,
    struck_at: Instant,
    /// How many datagrams may be in flight before bulk has to wait.
    bulk_flights: usize,
    /// The session and the oldest number that an ack is owed for.
    owed_ack: Option<(Index, u32)>,
    next_number: u32,
    next_frame: u16,
    flights: Flights,
    fallbacks: Vec<(FrameNumber, Insurance<T>)>,
}

impl<T> Peer<T> {
    /// `first_number` should be random, so that acks meant for a forgotten link match nothing.
    pub fn new(address: SocketAddr, address_version: u64, first_number: u16) -> Peer<T> {
        Peer {
            address,
            address_version,
            source: address,
            boot: None,
            sessions: VecDeque::new(),
            renew_at: Instant::default(),
            dial: None,
            round_trip: None,
            heard_at: None,
            acked_at: None,
            reassembly: Reassembly::default(),
            queue: Queue::default(),
            in_line: None,
            timer: None,
            is_wanted: false,
            is_surveyed: false,
            wants_ping: false,
            strikes: 0,
            bulk_flights: tuning::FAR_FLIGHTS,
            struck_at: Instant::default(),
            owed_ack: None,
            next_number: first_number.into(),
            next_frame: first_number,
            flights: Flights::default(),
            fallbacks: Vec::new(),
        }
    }

    pub fn is_suspect(&self) -> bool {
        self.strikes >= tuning::SUSPECT_STRIKES
    }

    pub fn is_lost(&self) -> bool {
        self.strikes >= tuning::LOST_STRIKES
    }

    /// A lost peer who is heard has more likely met a run of losses than a one-way link, so what it
    /// asks for is kept while it is pinged.
    pub fn is_heard(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now - at < tuning::HEARD_GRACE)
    }

    pub fn is_idle(&self) -> bool {
        self.flights.is_empty() && self.dial.as_ref().is_none_or(|dial| dial.due_at.is_none())
    }

    pub fn has_used_up_its_numbers(&self) -> bool {
        self.next_number >= NUMBER_LIMIT
    }

    pub fn owes_ack_or_ping(&self) -> bool {
        (self.owed_ack.is_some() || self.wants_ping) && !self.sessions.is_empty()
    }

    /// The class of what it could send now. After a split half of all peers are silent, and what
    /// is sent to them must not fill the radio. So a peer gets less with each timeout: one
    /// datagram of bulk, then one of live traffic only, and then nothing but pings.
    pub fn ready_class(&self) -> Option<Class> {
        let is_quiet = || self.flights.iter().len() == self.flights.pings();
        self.queue.first_class().filter(|class| match self.strikes {
            _ if self.sessions.is_empty() => false,
            0 => class.is_live() || self.flights.iter().len() < self.bulk_flights,
            1 => class.is_live() || is_quiet(),
            2 => class.is_live() && is_quiet(),
            _ => false,
        })
    }

    pub fn deadline(&self) -> Option<Instant> {
        let dial = self.dial.as_ref().and_then(|dial| dial.due_at);
        self.flights.iter().map(|flight| flight.due_at).chain(dial).min()
    }

    /// How long to wait for an ack. The first losses are probably chance, so they don't slow it.
    pub fn timeout(&self, path: &Path) -> Duration {
        let backoff =
            self.strikes.saturating_sub(tuning::SUSPECT_STRIKES).min(tuning::LOST_STRIKES);
        // Everyone's retries share the pipe to another site, so those slow down from the first.
        let is_piped =
            self.round_trip.is_some_and(|rtt| rtt.is_measured() && path.may_be_piped(Some(rtt)));
        let backoff = if is_piped { 3 * self.strikes.min(3) } else { backoff };
        let timeout = path.timeout(self.round_trip) * (2 + backoff) / 2;
        let may_be_queued =
            (self.strikes > 0 || path.was_strained()) && path.may_be_piped(self.round_trip);
        let timeout = if may_be_queued { timeout.max(path.pipe_timeout()) } else { timeout };
        let jam = path.jam_before(self.round_trip, self.strikes > 0).unwrap_or_default();
        timeout.max(jam * 5 / 4)
    }

    pub fn enqueue(
        &mut self,
        class: Class,
        bytes: Arc<[u8]>,
        subject: Option<Subject>,
        insurance: Option<Insurance<T>>,
    ) {
        // A request is repeated when its answer is slow.
        let is_under_way = || {
            let mut flying = self.flights.iter().flat_map(|flight| &flight.slices);
            !class.is_live() && flying.any(|slice| !slice.is_whole() && slice.is_of(&bytes))
        };
        if insurance.is_none() && (self.queue.holds(class, &bytes) || is_under_way()) {
            return;
        }
        if let Some(subject) = subject {
            // If each answer cut short the last, none would ever end.
            if self.queue.has_begun(subject) {
                return;
            }
            let is_stale = |slice: &Slice| slice.subject == Some(subject) && slice.is_whole();
            self.queue.cancel(is_stale);
            self.flights.cancel(is_stale);
        }
        self.next_frame = self.next_frame.wrapping_add(1);
        let mut slice = Slice::new(self.next_frame.to_le_bytes(), class, bytes);
        slice.subject = subject;
        slice.is_echoed =
            class.is_live() && insurance.as_ref().is_some_and(|insurance| insurance.is_vital);
        self.fallbacks.extend(insurance.map(|insurance| (slice.frame, insurance)));
        self.queue.push(slice);
    }

    /// Builds a datagram from the ack that is owed and whatever the window has room for.
    pub fn emit(&mut self, now: Instant, path: &mut Path, sent: &mut Traffic) -> Option<Vec<u8>> {
        let mut slices = Vec::new();
        if !self.wants_ping
            && self.ready_class().is_some_and(|class| path.has_room(class.is_live()))
        {
            let capacity =
                path.mtu.bytes(now, self.queue.first_losses()) - OVERHEAD_BYTES - ACK_BYTES;
            // Bulk that rode along would make the live frame late, and its ack too.
            let is_live = self.queue.first_class().is_some_and(Class::is_live);
            slices = self.queue.take(capacity, if is_live { Class::Live } else { Class::Backlog });
        }
        for slice in &mut slices {
            slice.is_echoed &= slice.is_whole();
            if slice.is_echoed {
                self.queue.push(slice.echo());
            }
        }
        let ping = std::mem::take(&mut self.wants_ping).then_some(Part::Ping);
        let parts: Vec<Part> = slices.iter().map(Slice::part).chain(ping).collect();
        let needs_ack = !parts.is_empty();
        let packet = Packet { ack: self.take_ack(), parts };
        let (number, datagram) = self.seal(&packet)?;
        let bytes = datagram.len();
        let is_digest = |slice: &Slice| slice.subject.is_some() && slice.class.is_live();
        let kind = match slices.first() {
            None if needs_ack => &mut sent.probes,
            None => &mut sent.acks,
            Some(first) if first.losses > 0 => &mut sent.retries,
            Some(_) if slices.iter().all(is_digest) => &mut sent.digests,
            Some(_) => &mut sent.first_sends,
        };
        kind.datagrams += 1;
        kind.bytes += bytes as u64;
        let departure = path.on_send(now, bytes, self.round_trip);
        path.mtu.on_sent(now, bytes);
        if needs_ack {
            let load = Load { bytes, is_bulk: slices.iter().any(|slice| !slice.class.is_live()) };
            // Only live frames are worth repeating into a pipe while they may still be in its queue.
            let is_patient = (load.is_bulk || slices.is_empty())
                && self.round_trip.is_some()
                && path.may_be_piped(self.round_trip);
            let least = if is_patient { path.pipe_timeout() } else { Duration::ZERO };
            // The peer's radio takes about as long over it as this one.
            let radios = departure.queued + path.airtime(bytes);
            let due_at = now + radios + self.timeout(path).max(least);
            let extents = slices.iter().map(Slice::extent).collect();
            let flight = Flight { number, sent_at: now, departure, due_at, load, slices, extents };
            self.flights.launch(flight, path);
        }
        Some(datagram)
    }

    /// Seals a packet in the newest session, under a new number.
    fn seal(&mut self, packet: &Packet) -> Option<(u32, Vec<u8>)> {
        let session = self.sessions.front().filter(|_| !self.has_used_up_its_numbers())?;
        let number = self.next_number;
        self.next_number += 1;
        Some((number, session.seal(number, &packet.encode())))
    }

    pub fn owe_ack(&mut self, session: Index, number: u32) {
        let oldest = self.owed_ack.filter(|owed| owed.0 == session).map_or(number, |owed| owed.1);
        self.owed_ack = Some((session, oldest.min(number)));
    }

    fn take_ack(&mut self) -> Option<Ack> {
        let (index, oldest) = self.owed_ack.take()?;
        let session = self.sessions.iter().find(|session| session.index == index)?;
        let (highest, earlier) = session.opened_since(oldest);
        Some(Ack { highest: (highest as u16).to_le_bytes(), earlier })
    }

    pub fn on_ack(&mut self, now: Instant, ack: Ack, path: &mut Path) {
        for flight in self.flights.land(now, ack, path) {
            self.on_answer(now);
            for extent in flight.extents.iter().filter(|extent| extent.is_last) {
                self.fallbacks.retain(|(frame, _)| *frame != extent.frame);
            }
            let is_copy = |slice: &Slice| flight.extents.iter().any(|extent| extent.covers(slice));
            self.queue.cancel(is_copy);
            self.flights.cancel(is_copy);
            if ack.covers(flight.number) == Some(0) {
                let measured = now - flight.sent_at;
                path.on_round_trip(now, &mut self.round_trip, measured, flight.departure);
                self.flights.overtake(now, flight.number, measured + path.reordering());
            }
        }
        // The node's window guards its own radio. A pipe is shared with senders that it can't see.
        self.bulk_flights = match self.round_trip.filter(|&rtt| path.seems_far(rtt)) {
            Some(rtt) => {
                (tuning::FAR_FLIGHTS / rtt.strain().isqrt() as usize).max(tuning::LEAST_FLIGHTS)
            }
            None => tuning::PEER_FLIGHTS,
        };
    }

    /// Takes in the parts of one datagram, and returns the frames that they complete.
    pub fn take_in(
        &mut self,
        now: Instant,
        (index, number): (Index, u32),
        parts: Vec<Part>,
    ) -> Vec<Vec<u8>> {
        let mut frames = Vec::new();
        for part in parts {
            self.owe_ack(index, number);
            frames.extend(match part {
                Part::Ping => None,
                Part::Whole(frame, bytes) => self.reassembly.finish(frame).then(|| bytes.to_vec()),
                Part::Chunk { frame, total, offset, bytes } => {
                    self.reassembly.add(now, (frame, total as usize), offset as usize, bytes)
                }
            });
        }
        frames
    }

    /// The link works both ways.
    pub fn on_answer(&mut self, now: Instant) {
        self.strikes = 0;
        self.acked_at = Some(now);
    }

    /// Queues again what is overdue, and says how many datagrams with frames that was. The
    /// fallbacks of frames that are now late go to `late`.
    pub fn on_timeout(&mut self, now: Instant, path: &mut Path, late: &mut Vec<T>) -> u64 {
        let mut repeats = 0;
        while let Some((sent_at, slices)) = self.flights.expire(now, path) {
            if self.acked_at.is_none_or(|at| at <= sent_at) {
                self.strike(now, sent_at, path);
            }
            repeats += u64::from(!slices.is_empty());
            for mut slice in slices.into_iter().rev().filter(|slice| !slice.is_echoed) {
                slice.losses += 1;
                // A far peer's timeout is long, so one is enough, unless the pipe is known to be full.
                let is_overdue = self.round_trip.is_some()
                    && path.may_be_piped(self.round_trip)
                    && now >= path.strained_until;
                if is_overdue || u32::from(slice.losses) >= tuning::SUSPECT_STRIKES {
                    let is_late = |(frame, insurance): &mut (FrameNumber, Insurance<T>)| {
                        *frame == slice.frame
                            && (is_overdue || insurance.is_vital)
                            && slice.class.is_live()
                    };
                    late.extend(
                        self.fallbacks
                            .extract_if(.., is_late)
                            .map(|(_, insurance)| insurance.fallback),
                    );
                }
                if slice.losses < tuning::MOST_LOSSES {
                    self.queue.push(slice);
                }
            }
            // A ping is small enough for any path, and doubles the chance of hearing back.
            let has_no_retry =
                self.strikes > 0 && self.queue.bytes() == 0 && self.flights.is_empty();
            let is_in_pipe = (path.may_be_piped(self.round_trip)
                || path.jam_before(self.round_trip, true).is_some())
                && !self.flights.is_empty();
            self.wants_ping |= !is_in_pipe
                && !self.is_lost()
                && (self.is_suspect() || has_no_retry)
                && !self.has_pings_out();
        }
        let strikes = self.strikes;
        let is_late = |(_, insurance): &mut (FrameNumber, Insurance<T>)| {
            strikes
                >= if insurance.is_vital {
                    tuning::SUSPECT_STRIKES + 1
                } else {
                    tuning::SILENT_STRIKES
                }
        };
        late.extend(
            self.fallbacks.extract_if(.., is_late).map(|(_, insurance)| insurance.fallback),
        );
        if self.is_lost() && self.is_heard(now) && self.queue.bytes() > 0 {
            self.wants_ping |= !self.has_pings_out();
        } else if self.is_lost() {
            self.queue = Queue::default();
        }
        repeats
    }

    /// If every timeout brought a ping, a window of lost datagrams would go round for ever as pings.
    fn has_pings_out(&self) -> bool {
        self.flights.pings() >= tuning::MOST_PINGS
    }

    /// Counts a timeout, once for all that was sent before the last one.
    ///
    /// A silent pipe is either full or cut. Persisting would fill it further, or at the moment of
    /// the heal, and whatever is behind it has others to try. So there a peer is lost sooner.
    pub fn strike(&mut self, now: Instant, sent_at: Instant, path: &Path) {
        if sent_at >= self.struck_at {
            self.strikes = self.strikes.saturating_add(1);
            self.struck_at = now;
        }
        if self.strikes >= tuning::PIPED_STRIKES && path.may_be_piped(self.round_trip) {
            self.strikes = self.strikes.max(tuning::LOST_STRIKES);
        }
    }

    /// Gives a lost peer another chance.
    pub fn pardon(&mut self) {
        self.strikes = tuning::SUSPECT_STRIKES - 1;
    }

    /// Puts all that is in flight back in the queue: the session that it went by is no more.
    pub fn recall(&mut self, path: &mut Path) {
        self.flights.recall(path).into_iter().for_each(|slice| self.queue.push(slice));
        self.owed_ack = None;
    }

    /// It has forgotten what it asked for, and perhaps its groups. A pile of old news would hold up
    /// the answers to what it asks now, so that is dropped, and its fallbacks are returned.
    pub fn on_restart(&mut self, path: &mut Path) -> Vec<T> {
        self.recall(path);
        self.reassembly = Reassembly::default();
        if self.queue.bytes() <= tuning::LEAST_WINDOW_BYTES {
            return Vec::new();
        }
        self.queue = Queue::default();
        self.fallbacks.drain(..).map(|(_, insurance)| insurance.fallback).collect()
    }
}
