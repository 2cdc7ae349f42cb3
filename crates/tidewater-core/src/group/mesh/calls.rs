//! Knocking for those who don't answer, so that the end of a partition is found.

use rand::{RngExt, seq::IndexedRandom};

use super::{link, places::Places, ring::Ring};
use crate::{context::Context, ids::PersonId, time::Instant, tuning};

/// One group's calls.
#[derive(Default)]
pub struct Calls {
    due_at: Option<Instant>,
    turn: usize,
    /// Since when anyone has been missing.
    missing_since: Option<Instant>,
    /// Those who are each to get one knock soon, after a sign of a heal.
    roll: Vec<PersonId>,
    rolled_at: Option<Instant>,
    /// When to make sure that anyone has been heard.
    check_at: Option<Instant>,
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
    pub fn on_return(&mut self, cx: &Context, places: &Places, ring: &Ring) {
        let now = cx.now;
        let people = ring.absent().filter(|&it| !is_junior_abroad(cx, places, it));
        if self.roll.is_empty() && self.rolled_at.is_none_or(|at| now - at > tuning::BUSY_ROUND) {
            (self.roll, self.rolled_at, self.due_at) = (people.collect(), Some(now), Some(now));
        }
    }

    /// Whether no member has been heard for longer than the watch explains. It says so once in that time.
    pub fn take_hush(&mut self, cx: &Context, ring: &Ring, has_news: bool) -> bool {
        if !has_news || ring.others().len() <= tuning::FEW || ring.partners.is_empty() {
            self.check_at = None;
        } else if self.check_at.is_none_or(|at| at <= cx.now) {
            let sign_at = |&it: &PersonId| ring.sign_at(cx, it).max(link::knocked_at(cx, it));
            let last = ring.others().iter().filter_map(sign_at).max();
            let last = last.unwrap_or(self.check_at.map_or(cx.now, |_| Instant::default()));
            let is_hushed = last + tuning::LONGEST_HUSH <= cx.now;
            self.check_at = Some(if is_hushed { cx.now } else { last } + tuning::LONGEST_HUSH);
            // Behind a queue knocks are thinned out, so their lack says nothing.
            return is_hushed && !link::is_short_of_air(cx, cx.me);
        }
        false
    }

    /// Knocks if that is due. It is done seldom unless there has been news, last at `news_at`, which the missing may lack.
    pub fn poll(&mut self, cx: &mut Context, (places, ring): (&Places, &Ring), news_at: Instant) {
        let (least, lap) = tuning::CALL_GAPS;
        self.missing_since =
            self.missing_since.or(Some(cx.now)).filter(|_| !ring.missing.is_empty());
        let is_lacked =
            self.missing_since.is_none_or(|since| since - news_at < tuning::FRESH_SPLIT);
        let leisure = if (is_lacked || link::is_lossy(cx)) && cx.now - news_at < tuning::FRESH_NEWS
        {
            1
        } else {
            3
        };
        if self.due_at.take_if(|at| *at <= cx.now).is_some() {
            self.turn += 1;
            // The first who are passed are the ones whom the ring lacks most.
            let first = if self.turn.is_multiple_of(3) { 2 } else { usize::MAX };
            let at = (self.turn - self.turn / 3) % first.min(ring.missing.len()).max(1);
            let usual = lap * leisure * 3 / 4;
            let rest = |it| {
                if ring.is_left_to_others(cx, it) { tuning::FRESH_SPLIT * leisure } else { usual }
            };
            let next = ring.missing.get(at).map(|&it| (it, rest(it)));
            let next = self.roll.pop().map(|it| (it, tuning::ROLL_GAP)).or(next);
            // At the edge of the mesh, the last who was heard may be the only one in reach.
            let latest = || ring.missing.iter().copied().max_by_key(|&it| ring.sign_at(cx, it));
            let other = self.scouted.take().or_else(|| ring.is_lonely.then(latest)?);
            for (person, rest) in next.into_iter().chain(other.map(|it| (it, usual))) {
                // After a heal each who echoes would be dialled, over a link that all groups need then.
                let is_spare = is_junior_abroad(cx, places, person)
                    || ring.head.is_some() && places.are_joined(cx.me, person);
                link::try_sound(cx, person, rest.max(tuning::BUSY_ROUND * is_spare.into()));
                if let Some(&senior) = places
                    .around(person)
                    .first()
                    .filter(|it| is_spare && ring.head.is_none() && ring.missing.contains(it))
                {
                    link::try_sound(cx, senior, usual);
                }
            }
        }
        let count = ring.missing.len() + usize::from(self.scouted.is_some());
        if self.due_at.is_none() && count + self.roll.len() > 0 {
            let gap = match self.roll.is_empty() {
                true => least.max(lap / count as u32) * leisure,
                false => tuning::ROLL_GAP,
            };
            self.due_at = Some(cx.now + gap.mul_f32(0.75 + cx.rng.random::<f32>() / 2.0));
        }
    }
}

fn is_junior_abroad(cx: &Context, places: &Places, person: PersonId) -> bool {
    places.are_joined(cx.me, person) && places.around(person).first() != Some(&person)
}
