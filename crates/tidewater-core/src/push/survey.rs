//! Finding out, from round trips alone, that some of a group are behind a slower link.
//!
//! A node that finds many of those who share its label to be far away waits its turn, pings them
//! all, and gives those who are near a label of their own. So one member of each camp measures,
//! and the rest only hear of it.
//!
//! A queue makes everyone seem far, and a survey then would lengthen it. So a few are first pinged
//! again, and it goes on only if the near ones answer as quickly as ever while the far ones still
//! don't. And whatever comes of a survey, the next one waits longer.

use std::time::Duration;

use crate::{ids::PersonId, time::Instant, tuning};

/// The first passes, which ping only a few.
const TRIALS: u32 = 2;

/// What a survey asks for.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Ping these.
    Ping(Vec<PersonId>),
    /// These, and this node, are in one place.
    Claim(Vec<PersonId>),
}

/// What is known of the way to another member.
pub struct Sample {
    pub person: PersonId,
    pub shares_label: bool,
    /// Whether it shares this node's label, and its turn to survey comes first.
    pub goes_first: bool,
    /// Whether this node has no label and it is one of the first with its own, which may fit.
    pub is_landmark: bool,
    /// The least round trip, and that of late.
    pub trips: Option<(Duration, Duration)>,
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

    /// This member, whose turn comes earlier, is measuring. That will do if it is near. One that has
    /// yet to be measured may be in another camp, which the first few don't wait to find out.
    pub fn on_ping(&mut self, now: Instant, from: PersonId, samples: &[Sample]) {
        let trips = samples.iter().find(|it| it.person == from).and_then(|it| it.trips);
        let will_do = match trips.zip(limit(samples)) {
            Some(((trip, _), limit)) => trip <= limit,
            None => rank(samples) >= tuning::FIRST_SURVEYORS,
        };
        if will_do {
            (self.stage, self.due_at) =
                (Stage::Resting, self.due_at.max(now + tuning::SURVEY_TURN));
        }
    }

    /// Labels have changed.
    pub fn on_labels(&mut self, now: Instant) {
        self.surveys += 1;
        if !matches!(self.stage, Stage::Measuring(..)) {
            self.rest(now);
        }
    }

    /// Takes the next step. A pass takes `pause`.
    pub fn poll(&mut self, now: Instant, samples: &[Sample], pause: Duration) -> Option<Step> {
        let Some(limit) = limit(samples).filter(|&limit| is_split(samples, limit)) else {
            self.surveys += 2 * u32::from(matches!(self.stage, Stage::Measuring(..)));
            self.rest(now);
            return None;
        };
        let is_near = |sample: &&Sample| sample.trips.is_some_and(|(least, _)| least <= limit);
        let near: Vec<_> = samples.iter().filter(is_near).collect();
        let passes = match self.stage {
            Stage::Resting => {
                let turns = (1 + rank(samples) / tuning::FIRST_SURVEYORS) as f32;
                (self.stage, self.due_at) =
                    (Stage::Waiting, now + tuning::SURVEY_TURN.mul_f32(turns.log2()));
                return None;
            }
            Stage::Waiting => 0,
            Stage::Measuring(passes, before) => {
                let (least, most) = tuning::SURVEY_PASSES;
                let prompt =
                    near.iter().filter(|it| it.trips.is_some_and(|(_, late)| late <= limit));
                let is_prompt = 3 * prompt.count() >= near.len();
                if !is_prompt && (passes == TRIALS || passes == most) {
                    self.surveys += 1;
                    self.rest(now);
                    return None;
                } else if passes == most || is_prompt && passes >= least && near.len() <= before {
                    self.rest(now);
                    return Some(Step::Claim(near.iter().map(|sample| sample.person).collect()));
                }
                passes
            }
        };
        // Those who are near and go first have time to be heard from, before this node pings everyone.
        let ahead = near.iter().filter(|it| it.goes_first && passes + 1 == TRIALS).count() as u32;
        let pause = pause * (1 + tuning::SURVEY_PASSES.0 * ahead.min(2));
        (self.stage, self.due_at) = (Stage::Measuring(passes + 1, near.len()), now + pause);
        let pinged: Vec<_> = if passes < TRIALS {
            let first = samples.iter().filter(|it| it.goes_first).take(tuning::FIRST_SURVEYORS);
            let far = samples.iter().filter(|it| it.trips.is_some() && !is_near(it));
            let few = tuning::FIRST_SURVEYORS;
            let landmarks = samples.iter().filter(|sample| sample.is_landmark);
            first.chain(landmarks).chain(far.take(few)).chain(near.into_iter().take(few)).collect()
        } else {
            // Where a link is full, most who are beyond it are never heard, and needn't be.
            let is_open = |it: &&Sample| it.shares_label && !is_near(it);
            let is_due = |it: &&Sample| passes < tuning::SURVEY_PASSES.0 || it.trips.is_none();
            samples.iter().filter(is_open).filter(is_due).collect()
        };
        Some(Step::Ping(pinged.iter().map(|sample| sample.person).collect()))
    }

    fn rest(&mut self, now: Instant) {
        let (least, most) = tuning::SURVEY_RESTS;
        let rest = (least * (1 << self.surveys.min(16))).min(most);
        (self.stage, self.due_at) = (Stage::Resting, now + rest);
    }
}

fn rank(samples: &[Sample]) -> usize {
    samples.iter().filter(|sample| sample.goes_first).count()
}

/// The longest round trip to someone who is near.
///
/// The measure is the nearest tenth, so that one lucky sample does not set it. But a node with the
/// wrong label may know only one member of its own camp, which then has another.
fn limit(samples: &[Sample]) -> Option<Duration> {
    let least = |sample: &Sample| sample.trips.map(|(least, _)| least);
    let mut trips: Vec<Duration> = samples.iter().filter_map(least).collect();
    trips.sort_unstable();
    let abroad = samples.iter().filter(|sample| !sample.shares_label).filter_map(least).min();
    let (tenth, (factor, margin)) = (*trips.get(1 + trips.len() / 10)?, tuning::FAR);
    Some(abroad.map_or(tenth, |abroad| abroad.min(tenth)).mul_f32(factor) + margin)
}

/// Whether enough of those who share this node's label are far, or it has none though others have.
fn is_split(samples: &[Sample], limit: Duration) -> bool {
    if samples.iter().any(|sample| sample.is_landmark) {
        return true;
    }
    let mates = || samples.iter().filter(|sample| sample.shares_label).filter_map(|it| it.trips);
    mates().filter(|&(least, _)| least > limit).count()
        >= tuning::FEWEST_FAR.max(mates().count() / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAUSE: Duration = Duration::from_millis(100);

    /// Members with these least round trips, on a mesh whose queue adds this much.
    fn samples(trips_ms: impl Iterator<Item = u64>, queue_ms: u64) -> Vec<Sample> {
        let sample = |(number, ms)| Sample {
            person: PersonId([number; 32]),
            shares_label: true,
            goes_first: false,
            is_landmark: false,
            trips: Some((Duration::from_millis(ms), Duration::from_millis(ms + queue_ms))),
        };
        (0..).zip(trips_ms).map(sample).collect()
    }

    fn steps(survey: &mut Survey, samples: &[Sample]) -> Vec<Step> {
        let mut steps = Vec::from_iter(survey.poll(survey.due_at, samples, PAUSE));
        while let Some(now) = survey.deadline() {
            steps.extend(survey.poll(now, samples, PAUSE));
        }
        steps
    }

    fn has_claim(steps: &[Step]) -> bool {
        matches!(steps.last(), Some(Step::Claim(_)))
    }

    #[test]
    fn jitter_is_no_reason_for_a_survey() {
        assert_eq!(steps(&mut Survey::default(), &samples(40..60, 0)), []);
    }

    #[test]
    fn the_near_camp_is_claimed_once_the_far_one_has_had_several_chances() {
        let camps = samples((40..50).chain(80..100), 0);
        let near = Vec::from_iter(camps[..10].iter().map(|it| it.person));
        let steps = steps(&mut Survey::default(), &camps);
        assert_eq!(steps.len(), tuning::SURVEY_PASSES.0 as usize + 1);
        assert_eq!(steps.last(), Some(&Step::Claim(near)));
    }

    #[test]
    fn a_survey_is_left_to_a_near_member_who_goes_first_and_not_to_a_far_one() {
        let camps = samples((40..50).chain(80..100), 0);
        for (surveyor, is_left) in [(0, true), (29, false)] {
            let mut survey = Survey::default();
            survey.poll(Instant(0), &camps, PAUSE);
            survey.on_ping(Instant(0), camps[surveyor].person, &camps);
            assert_eq!(survey.deadline().is_none(), is_left);
        }
    }

    #[test]
    fn a_queue_that_makes_some_seem_far_costs_a_few_pings_and_ever_more_seldom() {
        let (mut survey, mut surveys) = (Survey::default(), 0);
        while survey.due_at < Instant(0) + Duration::from_secs(60) {
            let steps = steps(&mut survey, &samples((40..50).chain(300..320), 260));
            assert!(steps.len() == TRIALS as usize && !has_claim(&steps));
            surveys += 1;
        }
        assert!(surveys <= 10, "{surveys}");
    }
}
