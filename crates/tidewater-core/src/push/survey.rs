//! Finding out, from round trips alone, that some of a group are behind a slower link.
//!
//! A node that finds many of those who share its label to be far away waits its turn, pings them
//! all, and gives those who are near a label of their own. So one member of each camp measures,
//! and the rest only hear of it.

use std::time::Duration;

use crate::{ids::PersonId, time::Instant, tuning};

/// What a survey asks for.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Ping these.
    Ping(Vec<PersonId>),
    /// Give these, and this node, a new label.
    Claim(Vec<PersonId>),
}

/// What is known of the way to another member.
pub struct Sample {
    pub person: PersonId,
    pub shares_label: bool,
    /// The round trip without queues.
    pub trip: Option<Duration>,
}

/// One group's survey.
#[derive(Default)]
pub struct Survey {
    /// When to take the next step, and how many passes there have been.
    due: Option<(Instant, u32)>,
    /// How many in a row have found nothing, and when the next may begin.
    failures: u32,
    may_begin_at: Instant,
}

impl Survey {
    pub fn deadline(&self) -> Option<Instant> {
        self.due.map(|(at, _)| at)
    }

    /// Whether there is any use in calling [`Survey::poll`].
    pub fn is_due(&self, now: Instant) -> bool {
        self.deadline().unwrap_or(self.may_begin_at) <= now
    }

    /// Takes the next step. A survey begins after `wait`, and has a `pause` after each pass. It
    /// stands down if another's label has settled the matter meanwhile.
    pub fn poll(
        &mut self,
        now: Instant,
        samples: &[Sample],
        wait: Duration,
        pause: Duration,
    ) -> Option<Step> {
        let passes = self.due.take().map(|(_, passes)| passes);
        let Some(near) = near(samples) else {
            self.failures += u32::from(passes > Some(0));
            self.may_begin_at = now + tuning::SURVEY_REST * (1 << (2 * self.failures).min(10));
            return None;
        };
        if passes == Some(tuning::SURVEY_PASSES) {
            self.failures = 0;
            return Some(Step::Claim(near));
        }
        self.due = Some(passes.map_or((now + wait, 0), |passes| (now + pause, passes + 1)));
        let others = samples.iter().map(|sample| sample.person).filter(|it| !near.contains(it));
        passes.map(|_| Step::Ping(others.collect()))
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

    fn steps(samples: impl Fn(usize) -> Vec<Sample>) -> Vec<Step> {
        let (mut survey, mut steps) = (Survey::default(), Vec::new());
        survey.poll(Instant(0), &samples(0), PAUSE, PAUSE);
        while let Some(now) = survey.deadline() {
            steps.extend(survey.poll(now, &samples(1 + steps.len()), PAUSE, PAUSE));
        }
        steps
    }

    #[test]
    fn jitter_is_no_reason_for_a_survey() {
        assert_eq!(steps(|_| samples(40..60)), []);
    }

    #[test]
    fn the_near_camp_is_claimed_once_the_far_one_has_had_several_chances() {
        let camps = |_| samples((40..50).chain(80..100));
        let (steps, near) =
            (steps(camps), Vec::from_iter(camps(0)[..10].iter().map(|it| it.person)));
        assert_eq!(steps.len(), tuning::SURVEY_PASSES as usize + 1);
        assert_eq!(steps.last(), Some(&Step::Claim(near)));
    }

    #[test]
    fn nothing_is_claimed_if_those_who_seemed_far_were_only_slow_once() {
        let steps = steps(|step| samples((40..50).chain(if step < 2 { 80..100 } else { 40..60 })));
        assert!(matches!(steps[..], [Step::Ping(_)]));
    }
}
