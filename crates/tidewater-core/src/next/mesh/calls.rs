//! Knocking for those who don't answer, so that the end of a partition is found.

use rand::{RngExt, seq::IndexedRandom};

use super::{link, ring::Ring};
use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    time::Instant,
    tuning,
};

/// One group's calls.
#[derive(Default)]
pub struct Calls {
    due_at: Option<Instant>,
    turn: usize,
    /// Those who are each to get one knock soon: after a sign of a heal, or when this node is left alone.
    roll: Vec<PersonId>,
    rolled_at: Option<Instant>,
    /// The rolls that it has called since it became lonely.
    laps: u8,
    /// When to make sure that anyone can be heard, since when that has failed, and how often.
    check_at: Option<Instant>,
    doubt: Option<(Instant, u8)>,
    /// How many followed this node when it last looked.
    followers: usize,
    /// A reader whom the push has left out.
    scouted: Option<PersonId>,
}

impl Calls {
    pub fn deadline(&self) -> Option<Instant> {
        crate::time::earliest([self.due_at, self.check_at])
    }

    /// The push has left these readers out.
    pub fn scout(&mut self, cx: &mut Context, absent: &[PersonId]) {
        self.scouted = absent.choose(&mut cx.rng).copied().or(self.scouted);
    }

    /// Someone is back. Has all who are absent knocked at, unless that has just been done.
    pub fn on_return(&mut self, now: Instant, ring: &Ring) {
        if self.roll.is_empty() && self.rolled_at.is_none_or(|at| now - at > tuning::BUSY_ROUND) {
            (self.roll, self.rolled_at, self.due_at) =
                (ring.absent().collect(), Some(now), Some(now));
        }
    }

    /// This node has become lonely. Any one member may be all whom it can hear.
    pub fn on_lonely(&mut self, cx: &Context) {
        (self.laps, self.due_at) = (0, Some(cx.now));
    }

    /// Nobody else can know whom an outpost hears. So a node finds out whether its partners still answer
    /// when it has heard nobody for a while, or someone begins to follow it for want of company.
    fn check(&mut self, cx: &mut Context, group: GroupId, ring: &mut Ring, followers: usize) {
        let (now, is_followed) =
            (cx.now, std::mem::replace(&mut self.followers, followers) < followers);
        if !is_followed && self.check_at.is_some_and(|at| now < at) {
            return;
        }
        let sign_at = |&it: &PersonId| ring.sign_at(cx, it).max(link::knocked_at(cx, it));
        let hushed_at = ring.others().iter().filter_map(sign_at).max().unwrap_or_default()
            + tuning::LONGEST_HUSH;
        let (since, misses) = self.doubt.take().unwrap_or((now, 0));
        let is_answered = ring.partners.iter().any(|it| sign_at(it) > Some(since));
        self.check_at = Some(if is_answered || misses == 0 && !is_followed && now < hushed_at {
            hushed_at
        } else if misses < link::tries(cx) && link::is_calm(cx, cx.me) {
            ring.partners
                .iter()
                .take(1 + usize::from(misses))
                .for_each(|&it| link::knock(cx, group, it));
            self.doubt = Some((since, misses + 1));
            now + ring.partners.iter().map(|&it| link::timeout(cx, it)).max().unwrap_or_default()
        } else {
            if misses >= link::tries(cx) {
                ring.partners.clone().into_iter().for_each(|partner| ring.on_silent(partner));
                self.due_at = Some(now + tuning::ROLL_GAP);
            }
            now + tuning::LONGEST_HUSH
        });
    }

    /// Knocks if that is due. It is done seldom unless the group `has_news`.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        group: GroupId,
        ring: &mut Ring,
        (has_news, followers): (bool, usize),
    ) {
        match has_news && ring.others().len() > tuning::FEW && !ring.partners.is_empty() {
            true => self.check(cx, group, ring, followers),
            false => (self.check_at, self.doubt) = (None, None),
        }
        if self.due_at.take_if(|at| *at <= cx.now).is_some() {
            if !ring.is_lonely && std::mem::take(&mut self.laps) > 0 {
                self.roll.clear();
            }
            if ring.is_lonely && self.roll.is_empty() && self.laps < link::tries(cx) {
                (self.roll, self.laps) = (ring.missing.clone(), self.laps + 1);
            }
            self.turn += 1;
            // The first who are passed are the ones whom the ring lacks most.
            let lap = if self.turn.is_multiple_of(3) { 2 } else { usize::MAX };
            let next =
                ring.missing.get((self.turn - self.turn / 3) % lap.min(ring.missing.len()).max(1));
            let people = self.roll.pop().or(next.copied()).into_iter().chain(self.scouted.take());
            let is_roll = ring.is_lonely && !self.roll.is_empty() && link::is_calm(cx, cx.me);
            let knock = if is_roll { link::call } else { link::try_knock };
            people.for_each(|person| knock(cx, group, person));
        }
        let count = ring.missing.len() + usize::from(self.scouted.is_some());
        if self.due_at.is_none() && count + self.roll.len() > 0 {
            let (least, lap) = tuning::CALL_GAPS;
            let gap = match self.roll.is_empty() {
                true => least.max(lap / count as u32) * if has_news { 1 } else { 3 },
                false => tuning::ROLL_GAP,
            };
            self.due_at = Some(cx.now + gap.mul_f32(0.75 + cx.rng.random::<f32>() / 2.0));
        }
    }
}
