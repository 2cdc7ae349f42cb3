//! The duties that a node has done and given out, and what it does when a relay is silent.
//!
//! A late ack is more often a loss or a queue than a dead relay, and a second relay would send its
//! whole range a second copy. So the relay and a few *standbys* are knocked at, and the duty moves
//! only if a standby answers and the relay does not.

use std::{collections::VecDeque, sync::Arc};

use rand::seq::IteratorRandom;

use super::{link, places::Places, push::Copy, ring::Ring};
use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    seam::Parcel,
    time::Instant,
    tuning,
};

/// A duty that has been given out.
struct Job {
    id: u64,
    parcel: Arc<Parcel>,
    copy: Copy,
    begun_at: Instant,
    doubt: Option<Doubt>,
}

/// A duty whose relay is silent, though a standby answers.
pub struct Failure {
    pub parcel: Arc<Parcel>,
    pub copy: Copy,
    pub standby: PersonId,
    pub begun_at: Instant,
}

struct Doubt {
    since: Instant,
    due_at: Instant,
    rounds: u32,
    /// Whether the copy has been given up, so that any standby will do.
    is_lost: bool,
}

/// One group's duties.
#[derive(Default)]
pub struct Duties {
    jobs: VecDeque<Job>,
    last_job: u64,
    /// The latest items, and whom this node has seen to for each. However often it is asked, it
    /// sends nobody an item twice.
    served: VecDeque<Served>,
}

struct Served {
    id: [u8; 16],
    readers: Vec<bool>,
    is_taken_back: bool,
}

impl Duties {
    pub fn deadline(&self) -> Option<Instant> {
        self.jobs.iter().filter_map(|job| Some(job.doubt.as_ref()?.due_at)).min()
    }

    /// Whether this item has lately been pushed here.
    pub fn has_seen(&self, parcel: &Parcel) -> bool {
        self.served.iter().any(|it| it.id == parcel.id)
    }

    /// Notes that these positions are seen to, and returns the readers who had not been.
    pub fn take_on(&mut self, parcel: &Parcel, duty: impl Iterator<Item = u16>) -> Vec<PersonId> {
        let at = self.served.iter().position(|it| it.id == parcel.id).unwrap_or_else(|| {
            self.served.truncate(tuning::RECENT_PUSHES - 1);
            self.served.push_front(Served {
                id: parcel.id,
                readers: Vec::new(),
                is_taken_back: false,
            });
            0
        });
        let served = &mut self.served[at].readers;
        let is_new = |&at: &usize| {
            served.resize(parcel.roster.len(), false);
            !std::mem::replace(&mut served[at], true)
        };
        duty.map(usize::from).filter(is_new).map(|at| parcel.roster[at]).collect()
    }

    /// A relay has pushed an item back, with those of its duty whom it does not hear. It may have had that duty
    /// at second hand.
    pub fn take_back(&mut self, parcel: &Parcel, relay: PersonId, positions: &[u16]) {
        let is_named =
            |it: &PersonId| parcel.roster.position(*it).is_some_and(|at| positions.contains(&at));
        let has_led_there = |Copy { to, readers }: &Copy| {
            *to == relay || readers.contains(&relay) && readers.iter().any(is_named)
        };
        // Only once, or two who hear nobody else would pass it to and fro.
        let at =
            self.jobs.iter().position(|it| it.parcel.id == parcel.id && has_led_there(&it.copy));
        let served = self.served.iter_mut().find(|it| it.id == parcel.id && !it.is_taken_back);
        if let Some((job, served)) = at.and_then(|at| self.jobs.remove(at)).zip(served) {
            served.is_taken_back = true;
            served.readers.resize(parcel.roster.len(), false);
            let positions = job.copy.readers.iter().filter_map(|&it| parcel.roster.position(it));
            positions.for_each(|at| served.readers[usize::from(at)] = false);
        }
    }

    /// Notes a copy with a duty, and names it.
    pub fn give(&mut self, parcel: &Arc<Parcel>, copy: Copy, begun_at: Instant) -> u64 {
        self.last_job += 1;
        self.jobs.truncate(tuning::MOST_OPEN_DUTIES - 1);
        let (id, parcel) = (self.last_job, parcel.clone());
        self.jobs.push_front(Job { id, parcel, copy, begun_at, doubt: None });
        id
    }

    /// The copies for a relay are late, or have been given up: one, or all of them.
    pub fn doubt(&mut self, now: Instant, relay: PersonId, job: Option<u64>, is_lost: bool) {
        let is_meant = |it: &&mut Job| it.copy.to == relay && job.is_none_or(|job| job == it.id);
        for job in self.jobs.iter_mut().filter(is_meant) {
            let new = Doubt { since: now, due_at: now, rounds: 0, is_lost };
            job.doubt.get_or_insert(new).is_lost |= is_lost;
        }
    }

    /// Looks into the doubts that are due.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        (places, ring): (&Places, &Ring),
    ) -> Vec<Failure> {
        let (now, mut moved, mut knocked) = (cx.now, Vec::new(), Vec::new());
        self.jobs.retain_mut(|Job { id, parcel, copy, begun_at, doubt: slot }| {
            let is_alive = now - *begun_at < tuning::PUSH_LIFE;
            let Some(doubt) = slot.as_mut().filter(|it| it.due_at <= now && is_alive) else {
                return is_alive;
            };
            let is_its = |it: &crate::seam::Token| (it.group, it.job) == (group, Some(*id));
            let has_answered = |it: PersonId| ring.sign_at(cx, it) >= Some(doubt.since);
            if !doubt.is_lost
                && (has_answered(copy.to) || !link::has_frame_for(cx, copy.to, is_its))
            {
                *slot = None;
                return true;
            }
            // One long frame holds up a thin link for a moment, and nothing has shown that yet.
            let is_early = places.are_joined(cx.me, copy.to) && now - *begun_at < tuning::SETTLING;

            let is_excused = is_early || ring.is_crowded(cx, places, copy.to);
            if is_excused && !doubt.is_lost && !ring.is_absent(cx, copy.to) {
                doubt.due_at = now + tuning::SETTLING / 2;
                return true;
            }
            // Behind a queue one echo gets through where another does not, and a second copy is dear.
            let least = if doubt.is_lost || link::is_calm(cx, copy.to) {
                0
            } else {
                tuning::DOUBT_ROUNDS / 2
            };
            // The relay's own juniors come first, so that all senders find the same.
            let juniors = places.around(copy.to).iter().filter(|it| copy.readers.contains(it));
            let standby = juniors.clone().chain(&copy.readers).find(|&&it| has_answered(it));
            if let Some(&standby) = standby.filter(|_| doubt.rounds > least) {
                moved.push(Failure {
                    parcel: parcel.clone(),
                    copy: copy.clone(),
                    standby,
                    begun_at: *begun_at,
                });
                link::withdraw(cx, is_its);
                return false;
            }
            // In a burst, one round of knocks serves all of a relay's duties.
            if !knocked.contains(&copy.to) {
                let next = juniors.filter(|&&it| !ring.is_absent(cx, it)).take(tuning::STANDBYS);
                let mut people = Vec::from_iter([copy.to].into_iter().chain(next.copied()));
                people.extend(
                    copy.readers.iter().copied().sample(&mut cx.rng, doubt.rounds as usize + 1),
                );
                people.truncate(2 + doubt.rounds as usize);
                people.into_iter().for_each(|person| link::try_knock(cx, group, person));
                knocked.push(copy.to);
            }
            doubt.rounds += 1;
            doubt.due_at = now + link::timeout(cx, copy.to).max(tuning::LEAST_DOUBT) * doubt.rounds;
            doubt.rounds <= tuning::DOUBT_ROUNDS
        });
        moved
    }

    /// The most bytes that the open duties take.
    pub fn weight(&self) -> u64 {
        let mut last = None;
        let parcels = self.jobs.iter().map(|job| &job.parcel);
        let parcels = parcels.filter(|it| last.replace(it.id) != Some(it.id));
        parcels.map(|it| weight_of(it)).sum()
    }
}

/// The most bytes that an item takes, with a list of its readers.
pub fn weight_of(parcel: &Parcel) -> u64 {
    tuning::DECODED_BYTE_WEIGHT * parcel.bytes as u64 + 2 * size_of_val(&*parcel.roster) as u64
}
