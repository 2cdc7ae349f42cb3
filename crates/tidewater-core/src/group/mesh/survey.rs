//! One node's answer to one question: how far away is each of these people?
//!
//! It knocks at them in passes, and sorts them into *bands* that jitter can't explain. All are
//! measured in the same few seconds, so a queue at this end shifts them alike, and a queue on the
//! way to only some of them shows a thin link as well as its delay does.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, seq::SliceRandom};

use super::link::Echo;
use crate::{ids::PersonId, time::Instant, tuning};

/// Some people who are equally far, nearest first, each with its round trip in seconds.
pub type Band = Vec<(f32, PersonId)>;

#[derive(Default)]
struct Gauge {
    knocks: usize,
    /// The echoes that are wanted however far it is, if its distance is, and not only its band.
    wanted: usize,
    routers: u8,
    /// In seconds, the least first.
    trips: Vec<f32>,
}

impl Gauge {
    /// The mean, without the slowest few, which may have met a passing queue.
    fn trip(&self) -> Option<f32> {
        let kept = &self.trips[..self.trips.len() - (self.trips.len() + 2) / 4];
        (!kept.is_empty()).then(|| kept.iter().sum::<f32>() / kept.len() as f32)
    }

    fn deviation(&self) -> Option<f32> {
        let (count, trips) = (self.trips.len() as f32, self.trips.iter());
        let mean = trips.clone().sum::<f32>() / count;
        let squares = trips.map(|it| (it - mean).powi(2)).sum::<f32>();
        (count > 1.0).then(|| (squares / (count - 1.5)).sqrt())
    }
}

/// A survey that is under way.
pub struct Survey {
    gauges: BTreeMap<PersonId, Gauge>,
    /// What is left of this pass, and how many of its knocks have had no echo.
    pass: Vec<PersonId>,
    awaited: usize,
    /// The least time between two knocks, and the most echoes that are wanted of one person.
    pace: (Duration, usize),
    /// How much longer than their least the latest trips were. If all were, a queue stands at this end.
    surpluses: [f32; 6],
    least_tries: usize,
    passes: usize,
    /// Whether the silent are probably behind a queue or a cut, and not just switched off.
    pub is_silence_far: bool,
    pub due_at: Instant,
}

impl Survey {
    pub fn new(now: Instant, pace: (Duration, usize)) -> Survey {
        let (gauges, pass, surpluses) = Default::default();
        Survey {
            gauges,
            pass,
            awaited: 0,
            pace,
            surpluses,
            least_tries: 0,
            passes: 0,
            is_silence_far: false,
            due_at: now,
        }
    }

    /// Goes on at another pace.
    pub fn set_pace(&mut self, pace: (Duration, usize)) {
        self.pace = pace;
    }

    /// Has nobody count as silent before so many tries. Where none echo, it can't tell how much is lost.
    pub fn insist(&mut self, tries: usize) {
        self.least_tries = tries;
    }

    /// Has these people measured.
    pub fn add(&mut self, people: impl IntoIterator<Item = PersonId>) {
        people.into_iter().for_each(|person| _ = self.gauges.entry(person).or_default());
    }

    /// The same for those who stand for places, with up to so many echoes, as jitter calls for.
    pub fn chart(&mut self, people: impl IntoIterator<Item = PersonId>, echoes: usize) {
        people
            .into_iter()
            .for_each(|person| self.gauges.entry(person).or_default().wanted = echoes);
    }

    /// How many routers lie on the way to someone.
    pub fn routers(&self, person: PersonId) -> u8 {
        self.gauges.get(&person).map_or(0, |it| it.routers)
    }

    /// Whether all of these are measured.
    pub fn takes_in<'a>(&self, people: impl IntoIterator<Item = &'a PersonId>) -> bool {
        people.into_iter().all(|it| self.gauges.contains_key(it))
    }

    pub fn on_echo(&mut self, now: Instant, person: PersonId, echo: Echo) {
        let Some(Gauge { trips, knocks, routers, .. }) = self.gauges.get_mut(&person) else {
            return;
        };
        *routers = echo.routers.unwrap_or(0);
        // Whoever is behind a longer queue is as good as silent.
        if trips.len() < *knocks && echo.trip < tuning::ECHO_WAITS.1 {
            let trip = echo.trip.as_secs_f32();
            trips.insert(trips.partition_point(|&it| it < trip), trip);
            self.surpluses.rotate_right(1);
            (self.surpluses[0], self.awaited) = (trip - trips[0], self.awaited.saturating_sub(1));
        }
        if self.awaited == 0 && self.pass.is_empty() {
            self.due_at = now;
        }
    }

    /// Whom to knock at now. With nobody, it is over. `usual` is the network's round trip.
    pub fn step(&mut self, now: Instant, usual: Duration, rng: &mut impl Rng) -> Vec<PersonId> {
        if self.pass.is_empty() {
            (self.pass, self.awaited) = (self.next_pass(), 0);
            self.passes += 1;
            self.pass.shuffle(rng);
        }
        let queue = Duration::from_secs_f32(self.surpluses.into_iter().fold(f32::MAX, f32::min));
        let gap = self.pace.0.max((queue / 16).min(tuning::SURVEY_GAPS.1));
        let count = tuning::SURVEY_GAPS.0.div_duration_f32(gap).ceil() as usize;
        let people = self.pass.split_off(self.pass.len().saturating_sub(count));
        people.iter().for_each(|&it| self.gauges.entry(it).or_default().knocks += 1);
        self.awaited += people.len();
        self.due_at = now + gap * count as u32;
        if self.pass.is_empty() {
            let slowest = self.gauges.values().filter_map(Gauge::trip).fold(0.0, f32::max);
            let wait = Duration::from_secs_f32(slowest).max(usual) * 3 / 2;
            // Whoever has been silent through two passes may be behind a satellite.
            let is_missed = |it: &&Gauge| {
                it.trips.is_empty()
                    && it.knocks > tuning::FEWEST_ECHOES
                    && self.pace.0 < tuning::SURVEY_GAPS.0
            };
            let missed = self.gauges.values().filter(is_missed).count();
            let wait = wait.max(
                tuning::ECHO_WAITS.1 / 2 * (tuning::RANGE * missed >= self.gauges.len()).into(),
            );
            self.due_at = now + wait.clamp(tuning::ECHO_WAITS.0, tuning::ECHO_WAITS.1);
        }
        people
    }

    /// Those who have never answered.
    pub fn silent(&self) -> impl Iterator<Item = PersonId> {
        self.gauges.iter().filter(|(_, gauge)| gauge.trips.is_empty()).map(|(&person, _)| person)
    }

    /// The others, the nearest band first.
    pub fn bands(&self) -> Vec<Band> {
        self.bands_of(|_| true)
    }

    /// The near and the far, where they differ most.
    pub fn sides(&self) -> [Vec<PersonId>; 2] {
        let ranked = self.ranked();
        let silent = Vec::from_iter(self.silent().filter(|_| self.is_silence_far));
        // Beside a queue that silences some, a small step is chance.
        let is_plain = |&at: &usize| silent.is_empty() || ranked[at].0 > 2.0 * ranked[at / 2].0;
        let at = self.cut(&ranked, self.jitter()).filter(is_plain).unwrap_or(ranked.len());
        let people = ranked.iter().map(|it| it.1);
        [people.clone().take(at).collect(), people.skip(at).chain(silent).collect()]
    }

    fn cut(&self, band: &Band, jitter: f32) -> Option<usize> {
        let echoes = band.iter().map(|(_, it)| self.gauges[it].trips.len()).sum::<usize>();
        best_cut(band, margin(jitter, echoes.checked_div(band.len())?))
    }

    /// Whether most of an earlier survey's sides are on the same here.
    pub fn bears_out(&self, [near, far]: &[Vec<PersonId>; 2]) -> bool {
        let [_, own] = self.sides();
        let count = |side: &[PersonId]| 4 * side.iter().filter(|it| own.contains(it)).count();
        count(near) <= near.len() && count(far) >= 3 * far.len()
    }

    /// The bands of some.
    pub fn bands_of(&self, is_meant: impl Fn(PersonId) -> bool) -> Vec<Band> {
        let ranked = Band::from_iter(self.ranked().into_iter().filter(|it| is_meant(it.1)));
        let (jitter, mut left, mut bands) = (self.jitter(), vec![ranked], Vec::new());
        while let Some(mut band) = left.pop().filter(|band| !band.is_empty()) {
            match self.cut(&band, jitter) {
                Some(at) => left.extend([band.split_off(at), band]),
                None => bands.push(band),
            }
        }
        bands
    }

    /// Whether the nearest band is no further than this, if that is known. Behind a queue it is not.
    pub fn has_any_within(&self, trip: Option<Duration>) -> bool {
        let (jitter, bands) = (self.jitter(), self.bands());
        let is_within = |(trip, band): (Duration, &Band)| {
            let slack = margin(jitter, self.echoes_needed(jitter)).min(trip.as_secs_f32() / 4.0);
            band[band.len() / 2].0 <= (trip + 2 * tuning::LEAST_GAP).as_secs_f32() + slack
        };
        trip.zip(bands.first()).is_none_or(is_within)
    }

    fn ranked(&self) -> Band {
        let trips = self.gauges.iter().filter_map(|(&it, gauge)| Some((gauge.trip()?, it)));
        let mut ranked = Vec::from_iter(trips);
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        ranked
    }

    /// The usual deviation among the nearest.
    fn jitter(&self) -> f32 {
        let ranked = self.ranked();
        let deviations = ranked.iter().filter_map(|(_, it)| self.gauges[it].deviation());
        let mut deviations = Vec::from_iter(deviations.take((ranked.len() / 3).max(5)));
        deviations.sort_by(f32::total_cmp);
        deviations.get(deviations.len() / 2).copied().unwrap_or_default()
    }

    fn echoes_needed(&self, jitter: f32) -> usize {
        let is_enough = |&count: &usize| margin(jitter, count) <= tuning::LEAST_GAP.as_secs_f32();
        (tuning::FEWEST_ECHOES..self.pace.1).find(is_enough).unwrap_or(self.pace.1)
    }

    /// Those of whom more has to be known, each as often as it is to be knocked at.
    fn next_pass(&self) -> Vec<PersonId> {
        let (jitter, ranked) = (self.jitter(), self.ranked());
        let (needed, near) = (self.echoes_needed(jitter), ranked.get(ranked.len() / 16));
        let heard = self.gauges.values().filter(|it| !it.trips.is_empty());
        let (knocks, echoes) =
            heard.fold((1, 1), |sum, it| (sum.0 + it.knocks, sum.1 + it.trips.len()));
        // Whoever misses so many is not just unlucky.
        let tries = 4 + (16 * (knocks - echoes)).div_ceil(knocks);
        let tries = tries.max(self.least_tries);
        // What is told apart now saves a later survey, which may have to be made in traffic.
        let is_thorough = self.pace.0 * (needed * self.gauges.len()) as u32 <= tuning::ECHO_WAITS.1;
        let more = |gauge: &Gauge| match (gauge.trip().zip(near), gauge.trips.len()) {
            _ if gauge.knocks == 0 && gauge.wanted > 0 => gauge.wanted.min(tuning::FEWEST_ECHOES),
            _ if gauge.knocks == 0 => tuning::FEWEST_ECHOES.min(self.pace.1),
            (_, 1..) if self.pace.1 == 1 => 0,
            (Some(_), count) if gauge.wanted > 0 => {
                let wanted = gauge.wanted.min(if gauge.routers > 0 { 0 } else { needed });
                wanted.saturating_sub(count) * usize::from(gauge.knocks < wanted)
            }
            (None, _) => tries.saturating_sub(gauge.knocks).min(2 * gauge.knocks),
            // Each pass takes a round trip, and the few who lack an echo are not worth another.
            (_, tuning::FEWEST_ECHOES..) if self.passes >= tuning::FEWEST_ECHOES => 0,
            (Some((trip, near)), count)
                if !is_thorough && trip > near.0 + 2.0 * margin(jitter, count) =>
            {
                usize::from(count < 2 && gauge.knocks < 2 * tuning::FEWEST_ECHOES) * 2
            }
            (_, count) if 4 * count >= 3 * needed || gauge.knocks >= tries + 2 * needed => 0,
            (_, count) => ((needed - count) * knocks).div_ceil(echoes),
        };
        self.gauges.iter().flat_map(|(&it, gauge)| std::iter::repeat_n(it, more(gauge))).collect()
    }
}

/// What chance can hardly make of the means of so many echoes.
fn margin(jitter: f32, echoes: usize) -> f32 {
    (tuning::DEVIATIONS * jitter / (echoes as f32).sqrt()).max(tuning::LEAST_GAP.as_secs_f32())
}

/// Where to cut a band so that its halves differ most, as in Otsu's method, if by more than `margin`.
fn best_cut(band: &Band, margin: f32) -> Option<usize> {
    let (total, count) = (band.iter().map(|it| it.0).sum::<f32>(), band.len());
    let (mut below, mut best) = (0.0, None::<(f32, usize)>);
    for at in 1..count {
        below += band[at - 1].0;
        let step = (total - below) / (count - at) as f32 - below / at as f32;
        let worth = (at * (count - at)) as f32 * step * step;
        if step > margin && best.is_none_or(|(most, _)| worth > most) {
            best = Some((worth, at));
        }
    }
    best.map(|(_, at)| at)
}
