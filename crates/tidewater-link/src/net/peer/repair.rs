//! What happens when an ack is overdue: a probe first, and a repeat only of what was lost.
//!
//! Behind a queue most timeouts are false, and repeats would feed it. A probe is small, and its ack
//! says what has come.

use std::time::Duration;

use super::{Fate, Flight, Kind, Parcel, Peer, send::Demand};
use crate::{
    MAX_DATAGRAM_BYTES,
    net::{
        Class, Reach,
        frames::outbox::Piece,
        table::Shared,
        tuning,
        ways::{Errand, Price, Ways},
    },
    time::Instant,
};

/// What is no longer than this rides on a probe.
const TINY_BYTES: usize = 64;
/// While there is no queue, so many rounds of probes may carry a repeat. Those of a relay, for whom others
/// wait, are quick and free.
const FREE_PROBES: u8 = 4;
/// Whoever was heard so lately is there, so what it misses tells of the way.
const PRESENCE: Duration = Duration::from_secs(2);

/// A peer whose ack is overdue is sent only probes, until it says what it has.
pub struct Doubt {
    since: Instant,
    pub probe_at: Instant,
    /// When the last probes are overdue. A new frame waits no longer for the next.
    due_at: Instant,
    /// Whether a frame has been held back since. That would have cost more than a probe.
    is_paid: bool,
    /// Rounds of probes, the probes of the last, and the rounds that there was nothing to pay for.
    rounds: u8,
    unanswered: u8,
    refusals: u32,
}

impl<T: Clone> Peer<T> {
    pub(super) fn begin_doubt(&mut self, now: Instant) {
        let fresh = Doubt {
            since: now,
            probe_at: now,
            due_at: now,
            is_paid: false,
            rounds: 0,
            unanswered: 0,
            refusals: 0,
        };
        self.growth >>= u8::from(self.doubt.is_none());
        self.doubt.get_or_insert(fresh);
    }

    pub(super) fn hasten_doubt(&mut self, now: Instant, class: Class) {
        if let Some(doubt) = self.doubt.as_mut().filter(|_| self.record.verdict == Reach::Up) {
            if class <= Class::Keys {
                doubt.due_at = doubt.due_at.min(now + tuning::LONGEST_KEY_WAIT / 2);
            }
            (doubt.probe_at, doubt.is_paid) = (doubt.probe_at.min(doubt.due_at), true);
        }
    }

    /// It has answered. The doubt goes on if that was to something older than what is overdue.
    pub(super) fn end_doubt(&mut self) {
        if self.doubted_pieces().next().is_none() {
            self.doubt = None;
        }
        self.doubt.iter_mut().for_each(|doubt| doubt.unanswered = 0);
    }

    /// Whether what it misses is more likely dropped on the way than cut off.
    pub fn is_present(&self, now: Instant) -> bool {
        self.record.misses() < tuning::SUSPECT_STRIKES || self.was_just_heard(now)
    }

    pub(super) fn may_be_unlucky(&self, ways: &Ways) -> bool {
        self.record.verdict == Reach::Up
            && !self.record.is_silent
            && self.record.strikes < ways.luck.patience() - 1
    }

    /// Whether others on its way have answered on time since it has begun to miss its tries.
    fn is_passed(&self, ways: &Ways) -> bool {
        let path = ways.path(self.place(ways));
        path.clear_at() > self.record.first_struck_at && path.is_clear()
    }

    fn was_just_heard(&self, now: Instant) -> bool {
        self.heard_at.max(self.echoed_at).is_some_and(|at| now - at < PRESENCE)
    }

    pub(super) fn repair(&mut self, shared: &mut Shared) {
        let now = shared.now;
        let is_due = |it: &Flight| matches!(it.fate, Fate::Flying(at) if at <= now);
        while let Some(at) = self.flights.iter().position(is_due) {
            self.on_timeout(shared, at);
        }
        if let Some(doubt) = self.doubt.take_if(|doubt| doubt.probe_at <= now) {
            self.doubt = self.pursue(shared, doubt);
        }
    }

    /// Nothing is sent again until an ack has shown it lost, but for a short first loss on a calm way.
    fn on_timeout(&mut self, shared: &mut Shared, at: usize) {
        let (now, place) = (shared.now, self.place(&shared.ways));
        let Flight { number, ack_delay, .. } = self.flights[at];
        // If its own ack is lost, that of the next tells of it too.
        let is_followed =
            self.flights[at + 1..].iter().any(|it| matches!(it.fate, Fate::Flying(_)));
        let ack_delay = ack_delay * u32::from(number > self.acked) * (1 + u32::from(is_followed));
        let (is_present, flight) = (self.is_present(now), &mut self.flights[at]);
        // A queue may have shown itself since it left.
        let due_at = shared.ways.due_at(now, flight.slot, self.distance, 0) + ack_delay;
        let due_at = flight.latest.map_or(due_at, |it| it.min(due_at));
        if due_at > now + (now - flight.slot.sent_at) / 8 {
            flight.fate = Fate::Flying(due_at);
            return;
        }
        if let Some(until) = shared.ways.respite(now, flight.slot).filter(|_| flight.is_opening) {
            flight.fate = Fate::Flying(until);
            return;
        }
        shared.ways.on_timeout(now, &mut flight.slot, &mut self.distance, is_present);
        flight.fate = Fate::WrittenOff;
        let Flight { number, is_opening, slot, bytes, .. } = *flight;
        if is_opening && self.has_session() {
            // The next frame asks for a new session again.
            self.sessions.is_wanted = false;
            return;
        }
        let is_flying = |piece: &Piece| {
            let mut others = self.flights.iter().filter(|it| matches!(it.fate, Fate::Flying(_)));
            others.any(|it| it.has_had_turn() && it.pieces.contains(piece))
        };
        let is_missed = |it: &Piece| self.outbox.lacking(it).is_some() && !is_flying(it);
        let pieces = &self.flights[at].pieces;
        let is_needed = is_opening || pieces.iter().any(is_missed);
        // What is said anew before each timeout must not keep its peer from ever being missed.
        let is_replaced =
            !self.outbox.is_empty() && pieces.iter().all(|it| self.outbox.lacking(it).is_none());
        if !self.flights[at].has_had_turn() || !is_needed && !is_replaced {
            return;
        }
        // All that were in flight together count as one try.
        if slot.sent_at >= self.record.struck_at && self.record.answered_at <= Some(slot.sent_at) {
            self.strike(shared, 1);
        }
        if !is_needed {
            self.record.is_silent.then(|| self.begin_doubt(now));
            return;
        }
        self.flights[at].fate = Fate::Overdue;
        self.twin.clear();
        let is_lost = !is_opening && number < self.acked;
        let is_cheap = bytes <= MAX_DATAGRAM_BYTES * 2 / 3
            && self.doubt.is_none()
            && self.record.strikes <= 1
            && now - slot.sent_at > self.trip.unwrap_or_default()
            && shared.ways.is_worth_a_guess(now, place);
        if is_lost {
            shared.ways.on_lost(slot);
            shared.mtu.on_missed(now, bytes, shared.mtu.latest());
        }
        let price = if self.may_be_unlucky(&shared.ways) { Price::Repeat } else { Price::Knock };
        if is_lost || is_cheap && shared.ways.pay(now, place, price) {
            self.write_off(shared, |it| (it.number, it.is_opening) == (number, is_opening));
        } else {
            self.begin_doubt(now);
        }
    }

    fn patience(&self, ways: &Ways) -> u8 {
        // A second hop squares the chance of an answer.
        let more = if self.route.is_relayed() { 1.0 + ways.luck.calm_losses } else { 1.0 };
        (f32::from(ways.luck.patience()) * more) as u8
    }

    /// Calls it silent if it has used up its tries, unless all of those may still stand in one queue. A false
    /// silence sets off searches, which fill that queue and make more.
    fn judge(&mut self, Shared { now, ways, .. }: &Shared) {
        let place = self.place(ways);
        let queue = (4 * ways.pause(*now, place)).min(tuning::MEMORY / 2)
            * ways.is_congested(*now, place).into();
        self.record.is_silent |= self.record.strikes >= self.patience(ways)
            && (self.is_passed(ways)
                || *now - self.record.first_struck_at >= ways.sudden_queue() + queue);
    }

    fn strike(&mut self, shared: &Shared, count: u8) {
        let (now, ways, place) = (shared.now, &shared.ways, self.place(&shared.ways));
        let is_alone_in_it = ways.path(place).acked_at() > self.record.struck_at
            && self.record.strikes > tuning::SUSPECT_STRIKES;
        let patience = self.patience(ways);
        let (trip, is_congested) = (shared.usual.round_trip(), ways.may_be_congested(now, place));
        self.record.strike(now, count, (patience, trip), is_congested);
        self.judge(shared);
        tracing::trace!(
            "strike {:?} {} of {} {:?}",
            self.id,
            self.record.strikes,
            ways.luck.patience(),
            self.record.verdict
        );
        let is_suspect = self.record.strikes >= tuning::SUSPECT_STRIKES;
        if self.record.is_silent || is_alone_in_it || is_suspect && ways.is_calm(now, place) {
            self.outbox.report_late();
        }
    }

    /// Asks a peer in doubt what it has, if the brake and the credit allow. None if it is given up.
    fn pursue(&mut self, shared: &mut Shared, mut doubt: Doubt) -> Option<Doubt> {
        let (now, place) = (shared.now, self.place(&shared.ways));
        let last_trip = self.trip.unwrap_or_default().min(Duration::from_secs(1));
        let timeout = shared.ways.timeout(now, place, self.distance).max(last_trip);
        if doubt.unanswered > 0 {
            self.strike(shared, std::mem::take(&mut doubt.unanswered));
        }
        self.judge(shared);
        let unheard = now - self.heard_at.map_or(doubt.since, |at| at.max(doubt.since));
        let is_hopeless = unheard > tuning::MEMORY / 2 + 4 * timeout && self.record.is_silent;
        // Whoever was found down before a queue had shown itself may have been behind that.
        let tries = if shared.ways.is_congested(now, place) { FREE_PROBES } else { 1 };
        if is_hopeless && !doubt.is_paid || self.record.is_down() && doubt.rounds >= tries {
            self.outbox.clear();
            doubt.since = now;
            if self.record.is_down() {
                self.give_up(shared);
                self.go_direct();
                return None;
            }
        }
        let ways = &mut shared.ways;
        let class = self.outbox.first().map_or(Class::Request, |(class, _)| class);
        let is_relay = doubt.rounds < FREE_PROBES
            && !self.record.is_silent
            && self.outbox.iter().any(|it| it.is_vital);
        let is_free = (is_relay || self.was_just_heard(now)) && ways.is_calm(now, place);
        doubt.probe_at = ways.rested_at(now, place, class);
        if doubt.probe_at > now {
        } else if self.pay_for_probe(now, ways, &mut doubt, (class, is_free)) {
            doubt.unanswered = self.probe(shared, class, doubt.rounds);
            (doubt.rounds, doubt.refusals) = (doubt.rounds.saturating_add(1), 0);
            let backoff =
                if is_relay { Duration::ZERO } else { self.backoff(shared, &doubt, timeout) };
            let is_pressing = class <= Class::Keys && !self.record.is_silent;
            let most = if is_pressing { tuning::LONGEST_KEY_WAIT } else { Duration::MAX };
            (doubt.due_at, doubt.probe_at) = (now + timeout, now + (timeout + backoff).min(most));
        } else {
            doubt.refusals += 1;
            doubt.probe_at = now + (timeout * doubt.refusals).min(timeout + tuning::CALM_PROBE_GAP);
        }
        Some(doubt)
    }

    /// Says whether the next round may go. The first few may be free, and the first for keys is.
    fn pay_for_probe(
        &self,
        now: Instant,
        ways: &mut Ways,
        doubt: &mut Doubt,
        (class, is_free): (Class, bool),
    ) -> bool {
        let place = self.place(ways);
        let price = match self.record.is_down() {
            _ if is_free => Price::Probe,
            true => Price::Knock,
            false if self.may_be_unlucky(ways) => Price::Probe,
            false if self.echoed_at.is_some_and(|at| now - at < tuning::MEMORY) => Price::Probe,
            false => Price::Doubt,
        };
        let errand = if class <= Class::Rumour { Errand::Keys } else { Errand::Other };
        let is_there = self.was_just_heard(now) && self.heard_at > Some(doubt.since);
        let free_rounds = if is_free {
            FREE_PROBES
        } else {
            (class <= Class::Keys && !self.record.is_silent).into()
        };
        let is_guess = self.outbox.is_empty();
        if !ways.has_budget(now) || is_guess && !ways.has_guess(now) {
            return false;
        }
        let is_paid = std::mem::take(&mut doubt.is_paid) && !ways.is_silent(place)
            || (is_there || ways.admits_try(now, place, errand, self.record.strikes))
                && (ways.pay(now, place, price) || doubt.rounds < free_rounds);
        is_paid && ways.spend_try(now) && (!is_guess || ways.spend_guess(now))
    }

    /// While nobody there answers it may be a queue, so the tries come ever more seldom. The more is
    /// lost by chance, the less so.
    fn backoff(&self, shared: &Shared, doubt: &Doubt, timeout: Duration) -> Duration {
        let (now, ways, place) = (shared.now, &shared.ways, self.place(&shared.ways));
        let heard_at = ways.path(place).acked_at().max(self.heard_at.unwrap_or_default());
        let growth = (0.2 / (ways.luck.calm_losses + 0.05)).powi(2).min(2.0);
        let backoff = (now - doubt.since.max(heard_at) + timeout).mul_f32(growth);
        if ways.is_congested(now, place) {
            backoff
        } else {
            backoff.min(tuning::CALM_PROBE_GAP * (1 + u32::from(place.is_elsewhere())))
                * u32::from(!self.may_be_unlucky(ways))
        }
    }

    /// Sends probes, and says how many. On a lossy but calm way losses come in runs, so they go in
    /// twos or threes, and the last may carry a lone piece again.
    fn probe(&mut self, shared: &mut Shared, class: Class, round: u8) -> u8 {
        let (now, ways, place) = (shared.now, &shared.ways, self.place(&shared.ways));
        let has_room = ways.luck.is_bad() && ways.is_calm(now, place) && !self.record.is_silent;
        let count = if has_room {
            (ways.luck.run() * 0.7 + 0.3 * f32::from(round)).clamp(1.0, 4.0) as u8
        } else {
            1
        };
        let may_carry =
            ways.is_worth_a_guess(now, place) && self.may_be_unlucky(ways) && round < FREE_PROBES;
        let count = 1 + (1..count).filter(|_| shared.ways.afford(place)).count() as u8;
        let may_carry = may_carry && shared.ways.afford(place);
        // Where air is short each datagram counts, and a small piece costs less than the two that would follow a bare probe.
        let has_slack = !shared.ways.slack(now, place).is_zero();
        let may_carry = may_carry || has_slack && round < FREE_PROBES && !self.record.is_silent;
        for turn in 1..=count {
            let Some(way) = self.route.way() else { break };
            let room =
                if turn == count && may_carry { tuning::SAFE_BYTES - 100 } else { TINY_BYTES };
            if self.has_session() {
                let rider = self
                    .doubted_pieces()
                    .chain(self.outbox.next())
                    .find(|it| it.range.len() <= room)
                    .cloned();
                let pieces = Vec::from_iter(rider);
                let Some((number, bytes)) = self.seal(shared, &way, &pieces, Demand::Probe) else {
                    break;
                };
                let kind = if pieces.is_empty() { Kind::Probe } else { Kind::Retry };
                let parcel = Parcel { way, bytes, kind };
                self.launch(shared, number, &parcel, (false, Some(2))).pieces = pieces;
                shared.enqueue(parcel);
            } else if self.record.is_silent {
                self.route
                    .other_addresses()
                    .chain([way])
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|way| _ = self.try_way(shared, way));
            } else if let Some(opening) = self.open(shared, None) {
                shared.enqueue(opening);
            }
            shared.ways.rest(now, place, class, 0, 0);
        }
        count
    }

    fn doubted_pieces(&self) -> impl Iterator<Item = &Piece> {
        let overdue = self.flights.iter().filter(|it| it.fate == Fate::Overdue);
        overdue.flat_map(|it| &it.pieces).filter(|it| self.outbox.lacking(it).is_some())
    }
}
