//! Patience with other subnets, and backing off from each as a whole.
//!
//! The way to another subnet may be thin, and behind a deep queue a jam looks just like a cut for
//! many seconds. So in a crowd nothing here waits for a sign. An answer from there is waited for as
//! long as it takes the link to carry a datagram of everyone's, so that a burst is over before anyone
//! repeats it. And a node has only a few *tries* at a subnet, whatever the peer and the group, and
//! then waits ever longer between them. Only an answer from there gives it more.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use super::{brake::Bet, tuning};
use crate::{ids::Subnet, time::Instant};

/// The tries of one kind that no answer has made good.
#[derive(Clone, Copy, Default)]
struct Tries {
    count: u8,
    last_at: Instant,
}

#[derive(Default)]
struct Record {
    tries: [Tries; 2],
    /// The least round trip to anyone there.
    floor: Option<Duration>,
    /// How much longer the last answer took, and when it came.
    excess: (Duration, Instant),
    /// Who gave it, if it was late, and whether anyone else has been since the last prompt one.
    witness: Option<(SocketAddr, bool)>,
}

impl Record {
    /// The queue that the last answer met, and until when that is believed to stand.
    fn queue(&self, now: Instant) -> Option<(Duration, Instant)> {
        let (excess, at) = self.excess;
        let until = at + excess * tuning::QUEUE_MEMORY;
        (excess > tuning::LATE && now < until).then_some((excess, until))
    }
}

#[derive(Default)]
pub struct Subnets {
    /// Those that this node is on. Until it is told, none is far.
    home: Vec<Subnet>,
    /// The people whom this node knows of, beyond the few who fill no link.
    crowd: u32,
    records: BTreeMap<Subnet, Record>,
    /// Whether any has been measured to be far.
    is_routed: bool,
    /// The last whose answer met a queue of seconds.
    deepest: Option<Subnet>,
    /// When one that has never answered may be tried. They may all lie behind one link.
    unheard_at: Instant,
}

impl Subnets {
    pub fn set_home(&mut self, addresses: &[SocketAddr]) {
        let home = addresses.iter().map(|&it| Subnet::of(it)).collect();
        *self = Subnets { home, crowd: self.crowd, ..Subnets::default() };
    }

    /// This node knows of so many people, who may all be trying the same subnet.
    pub fn set_crowd(&mut self, crowd: usize) {
        let (least, most) = tuning::PATIENT_CROWDS;
        self.crowd = (crowd.clamp(least, most) - least) as u32;
        let is_measured = |(&it, record): (_, &Record)| record.floor.is_some() && self.is_far(it);
        self.is_routed = self.records.iter().any(is_measured);
    }

    /// Whether they are more than the few who fill no link.
    pub fn is_crowd(&self) -> bool {
        self.crowd > 0
    }

    /// Whether there may be a thin link on the way. One large network is often many /24s.
    pub fn is_far(&self, subnet: Subnet) -> bool {
        let floor = |subnet| self.records.get(subnet)?.floor;
        let nearest = || self.home.iter().filter_map(floor).min().unwrap_or_default();
        self.is_crowd()
            && !self.home.is_empty()
            && !self.home.contains(&subnet)
            && floor(&subnet).is_none_or(|it| it > nearest() + tuning::FURTHER)
    }

    pub fn is_routed(&self) -> bool {
        self.is_routed
    }

    pub fn is_jammed(&self, now: Instant) -> bool {
        self.deepest.is_some_and(|it| self.queue(now, it) > tuning::JAMMING_QUEUE)
    }

    /// About how long a thin link takes over a datagram of everyone's.
    pub fn least_patience(&self) -> Duration {
        tuning::PATIENCE_PER_PERSON * self.crowd
    }

    /// How much longer than its distance explains to wait for an answer from there.
    pub fn patience(&self, now: Instant, subnet: Subnet) -> Duration {
        let queue = self.queue(now, subnet).min(tuning::LONGEST_ROUND_TRIP / 2);
        (self.least_patience() + queue * 3 / 2) * u32::from(self.is_far(subnet))
    }

    /// Whether it is far, and has not just shown that the way there is clear.
    pub fn is_obscure(&self, now: Instant, subnet: Subnet) -> bool {
        let is_clear =
            |it: &Record| it.queue(now).is_none() && now - it.excess.1 < self.least_patience();
        self.is_far(subnet) && !self.records.get(&subnet).is_some_and(is_clear)
    }

    /// From when it may be tried. Chance may take the first few tries, which are `free`.
    pub fn allows_at(&self, subnet: Subnet, bet: Bet, free: u8) -> Instant {
        if !self.is_far(subnet) {
            return Instant::default();
        }
        let Some(record) = self.records.get(&subnet) else { return self.unheard_at };
        let Tries { count, last_at } = record.tries[bet as usize];
        if let Some((queue, until)) = record.queue(last_at) {
            // One peer may only have been asleep, which the next answer will show.
            let (is_lone, at) = (matches!(record.witness, Some((_, false))), record.excess.1);
            let soon = (is_lone && last_at <= at).then_some(at + tuning::SECOND_WITNESS_WAIT);
            let until = soon.map_or(until, |soon| soon.min(until));
            // All that meet a queue probably meet the same, and share the pace that it allows.
            let queued = self.records.values().filter(|it| it.queue(last_at).is_some()).count();
            return until.min(last_at + queue * tuning::QUEUES_PER_TRY * queued as u32);
        }
        let gap =
            |excess: u8| self.least_patience() / 2 * (1 << excess.min(tuning::MOST_DOUBLINGS));
        let backed_off = count.checked_sub(free).map(|excess| last_at + gap(excess));
        backed_off.max(record.floor.is_none().then_some(self.unheard_at)).unwrap_or_default()
    }

    pub fn on_try(&mut self, now: Instant, subnet: Subnet, bet: Bet, free: u8) {
        if self.is_far(subnet) {
            let record = self.record(subnet);
            let tries = &mut record.tries[bet as usize];
            *tries =
                Tries { count: (tries.count + 1).min(free + tuning::MOST_DOUBLINGS), last_at: now };
            if record.floor.is_none() {
                self.unheard_at = now + self.least_patience() / 4;
            }
        }
    }

    /// Something has been answered from there, after this `trip` if that is known.
    pub fn on_answer(&mut self, now: Instant, from: SocketAddr, bet: Bet, trip: Option<Duration>) {
        let subnet = Subnet::of(from);
        let is_far = self.is_far(subnet);
        let record = self.record(subnet);
        let count = &mut record.tries[bet as usize].count;
        *count = count.saturating_sub(1);
        let Some(trip) = trip else { return };
        let floor = record.floor.unwrap_or(tuning::LONGEST_UNMEASURED_TRIP).min(trip);
        let excess = (trip - floor).min(tuning::DEEPEST_QUEUE) * u32::from(is_far);
        let is_borne_out = record.witness.is_some_and(|(last, was)| was || last != from);
        record.witness = (excess > tuning::LATE).then_some((from, is_borne_out));
        (record.floor, record.excess) = (Some(floor), (excess, now));
        if is_far && excess < tuning::LATE / 2 {
            (record.tries, self.unheard_at) = Default::default();
        } else if excess > tuning::JAMMING_QUEUE {
            self.deepest = Some(subnet);
        }
    }

    fn queue(&self, now: Instant, subnet: Subnet) -> Duration {
        self.records.get(&subnet).and_then(|it| it.queue(now)).unwrap_or_default().0
    }

    fn record(&mut self, subnet: Subnet) -> &mut Record {
        if self.records.len() >= tuning::MOST_PEERS && !self.records.contains_key(&subnet) {
            self.records.pop_first();
        }
        self.records.entry(subnet).or_default()
    }
}
