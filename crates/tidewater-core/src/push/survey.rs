//! Finding out, from round trips alone, that some of a group are behind a slower link.
//!
//! A node that finds many of those who share its label to be far away waits its turn, pings them
//! all, and gives those who are near a label of their own. So one member of each camp measures,
//! and the rest only hear of it.
//!
//! A queue makes everyone seem far, and a survey then would lengthen it. So a few are first
//! measured again side by side, which a queue that they share can't tell apart. And whatever comes
//! of a survey, the next one waits longer.

use std::time::Duration;

use crate::{ids::PersonId, time::Instant, tuning};

/// What a survey asks for.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Forget the round trips to all, and ping these.
    Begin(Vec<PersonId>),
    /// Ping these.
    Ping(Vec<PersonId>),
    /// Give these, and this node, a new label.
    Claim(Vec<PersonId>),
}

/// What is known of the way to another member.
pub struct Sample {
    pub person: PersonId,
    pub shares_label: bool,
    /// The least round trip.
    pub trip: Option<Duration>,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Resting,
    Waiting,
    /// How many passes there have been, and how many were near before the last.
    Measuring(u32, usize),
}

/// One group's survey.
#[derive(Default)]
pub struct Survey {
    stage: Stage,
    due_at: Instant,
    /// How many surveys this node has made or heard the result of.
    surveys: u32,
}

impl Survey {
    pub fn deadline(&self) -> Option<Instant> {
        (!matches!(self.stage, Stage::Resting)).then_some(self.due_at)
    }

    /// Whether it is time for [`Survey::poll`].
    pub fn is_due(&self, now: Instant) -> bool {
        self.due_at <= now
    }

    /// Someone whose turn comes earlier is measuring.
    pub fn stand_down(&mut self, now: Instant) {
        (self.stage, self.due_at) = (Stage::Resting, self.due_at.max(now + tuning::SURVEY_TURN));
    }

    /// Labels have changed.
    pub fn on_labels(&mut self, now: Instant) {
        self.surveys += 1;
        self.rest(now);
    }

    /// Takes the next step. `rank` is how many go before this node, and a pass takes `pause`.
    pub fn poll(
        &mut self,
        now: Instant,
        samples: &[Sample],
        rank: usize,
        pause: Duration,
    ) -> Option<Step> {
        let Some(near) = near(samples) else {
            self.surveys += 2 * u32::from(matches!(self.stage, Stage::Measuring(..)));
            self.rest(now);
            return None;
        };
        let people = |is_chosen: &dyn Fn(&Sample) -> bool| {
            samples.iter().filter(|it| is_chosen(it)).map(|it| it.person).collect::<Vec<_>>()
        };
        let (step, passes) = match self.stage {
            Stage::Resting => {
                let turns = (1.0 + rank as f32).log2();
                (self.stage, self.due_at) =
                    (Stage::Waiting, now + tuning::SURVEY_TURN.mul_f32(turns));
                return None;
            }
            Stage::Waiting => {
                let measured = people(&|sample| sample.trip.is_some());
                let stride = measured.len().div_ceil(tuning::DIRECT_COPIES);
                (Step::Begin(measured.into_iter().step_by(stride).collect()), 0)
            }
            Stage::Measuring(1, _) => (Step::Ping(people(&|sample| sample.trip.is_some())), 1),
            Stage::Measuring(passes, before) => {
                let (least, most) = tuning::SURVEY_PASSES;
                if passes == most || passes >= least && near.len() <= before {
                    self.rest(now);
                    return Some(Step::Claim(near));
                }
                (Step::Ping(people(&|it| it.shares_label && !near.contains(&it.person))), passes)
            }
        };
        (self.stage, self.due_at) = (Stage::Measuring(passes + 1, near.len()), now + pause);
        Some(step)
    }

    fn rest(&mut self, now: Instant) {
        let (least, most) = tuning::SURVEY_RESTS;
        let rest = (least * (1 << self.surveys.min(16))).min(most);
        (self.stage, self.due_at) = (Stage::Resting, now + rest);
    }
}

/// Those who are near, if enough of those who share this node's label are clearly not.
///
/// The measure is the round trip of the nearest tenth, so one lucky sample does not set it.
fn near(samples: &[Sample]) -> Option<Vec<PersonId>> {
    let mut trips: Vec<Duration> = samples.iter().filter_map(|sample| sample.trip).collect();
    trips.sort_unstable();
    let (factor, margin) = tuning::FAR;
    let limit = trips.get(1 + trips.len() / 10)?.mul_f32(factor) + margin;
    let mates = || samples.iter().filter(|sample| sample.shares_label).filter_map(|it| it.trip);
    let far = mates().filter(|&trip| trip > limit).count();
    let near = samples.iter().filter(|sample| sample.trip.is_some_and(|trip| trip <= limit));
    (far >= tuning::FEWEST_FAR.max(mates().count() / 4)).then(|| near.map(|it| it.person).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAUSE: Duration = Duration::from_millis(100);

    fn samples(trips_ms: impl Iterator<Item = u64>) -> Vec<Sample> {
        let sample = |(number, ms)| Sample {
            person: PersonId([number; 32]),
            shares_label: true,
            trip: Some(Duration::from_millis(ms)),
        };
        (0..).zip(trips_ms).map(sample).collect()
    }

    /// The steps of one survey, in which the samples depend on how many have been taken.
    fn steps(survey: &mut Survey, samples: impl Fn(usize) -> Vec<Sample>) -> Vec<Step> {
        let mut steps = Vec::from_iter(survey.poll(survey.due_at, &samples(0), 0, PAUSE));
        while let Some(now) = survey.deadline() {
            steps.extend(survey.poll(now, &samples(steps.len()), 0, PAUSE));
        }
        steps
    }

    #[test]
    fn jitter_is_no_reason_for_a_survey() {
        assert_eq!(steps(&mut Survey::default(), |_| samples(40..60)), []);
    }

    #[test]
    fn the_near_camp_is_claimed_once_the_far_one_has_had_several_chances() {
        let camps = |_| samples((40..50).chain(80..100));
        let near = Vec::from_iter(camps(0)[..10].iter().map(|it| it.person));
        let steps = steps(&mut Survey::default(), camps);
        assert_eq!(steps.len(), tuning::SURVEY_PASSES.0 as usize + 1);
        assert_eq!(steps.last(), Some(&Step::Claim(near)));
    }

    #[test]
    fn a_queue_that_made_some_seem_far_costs_a_few_pings_and_ever_more_seldom() {
        let queued = |step| {
            samples(if step == 0 { (40..50).chain(300..320) } else { (300..310).chain(300..320) })
        };
        let (mut survey, mut surveys) = (Survey::default(), 0);
        while survey.due_at < Instant(0) + Duration::from_secs(60) {
            assert!(matches!(steps(&mut survey, queued)[..], [Step::Begin(_)]));
            surveys += 1;
        }
        assert!(surveys <= 5, "{surveys}");
    }
}
