//! The wait between hearing one of the missing, and becoming a link to it.
//!
//! At the end of a partition every member finds someone. If each became a link, their copies would
//! fill the way, so they leave it to the gateway. But where one pair is all that joins two parts,
//! the gateway finds nobody, and along a chain each member would wait in turn. So one who hears just
//! one of the missing sounds that one again. A prompt echo shows that no crowd is on that way.

use std::{collections::BTreeSet, time::Duration};

use crate::{
    ids::PersonId,
    time::{Instant, earliest},
    tuning,
};

/// Those of the missing whom a member has heard, and leaves to its gateway for now.
pub struct Finds {
    people: BTreeSet<PersonId>,
    pub until: Instant,
    /// While the wait may be cut short: when to sound the only one again, and how often that has been done.
    checks: Option<(Instant, u8)>,
}

impl Finds {
    /// The more members are in its `company`, the longer a node waits, since it spares their copies.
    pub fn new(now: Instant, person: PersonId, wait: Duration, company: usize) -> Finds {
        let after = |patient: f32| now + wait.mul_f32((company as f32 / patient).min(1.0));
        let (until, check_at) = (after(tuning::PATIENT_COMPANY), after(tuning::CHECKING_COMPANY));
        Finds { people: BTreeSet::from([person]), until, checks: Some((check_at, 0)) }
    }

    /// Waits the whole time, whatever is heard.
    pub fn be_patient(&mut self) {
        self.checks = None;
    }

    pub fn is_patient(&self) -> bool {
        self.checks.is_none()
    }

    pub fn add(&mut self, person: PersonId) {
        if self.people.insert(person) {
            self.be_patient();
        }
    }

    /// Forgets those who are no longer `missing`, and says whether any are left.
    pub fn keep(&mut self, missing: &BTreeSet<PersonId>) -> bool {
        self.people.retain(|person| missing.contains(person));
        !self.people.is_empty()
    }

    pub fn deadline(&self) -> Option<Instant> {
        earliest([Some(self.until), self.next_check()])
    }

    /// Whom to sound again now.
    pub fn check(&mut self, now: Instant, round_trip: Duration) -> Option<PersonId> {
        self.next_check().filter(|&at| at <= now)?;
        self.checks = self.checks.map(|(_, count)| (now + 2 * round_trip, count + 1));
        self.people.first().copied()
    }

    /// A sounding has been answered after this `trip`, where the `usual` one has no queue in it.
    pub fn on_echo(&mut self, now: Instant, person: PersonId, trip: Duration, usual: Duration) {
        if self.checks.is_some_and(|(_, count)| count > 0)
            && self.people.contains(&person)
            && trip < 2 * usual
        {
            self.until = now;
        }
    }

    pub fn into_people(self) -> BTreeSet<PersonId> {
        self.people
    }

    fn next_check(&self) -> Option<Instant> {
        self.checks.filter(|&(_, count)| count < tuning::LINK_CHECKS).map(|(at, _)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::places::tests::person, *};

    const WAIT: Duration = Duration::from_secs(3);
    const USUAL: Duration = Duration::from_millis(50);

    /// How long a member of a place of 48 waits who hears so many, if an echo takes this long.
    fn wait(heard: u8, trip: Duration) -> Duration {
        let mut finds = Finds::new(Instant(0), person(0), WAIT, 48);
        (1..heard).for_each(|it| finds.add(person(it)));
        while let Some(now) = finds.deadline().filter(|&at| at < finds.until) {
            let sounded = finds.check(now, USUAL).unwrap();
            finds.on_echo(now + trip, sounded, trip, USUAL);
        }
        finds.until - Instant(0)
    }

    #[test]
    fn there_is_no_wait_for_those_who_are_no_longer_missing() {
        let mut finds = Finds::new(Instant(0), person(0), WAIT, 48);
        finds.add(person(1));
        assert!(finds.keep(&[person(1), person(2)].into()) && !finds.keep(&[person(2)].into()));
    }

    #[test]
    fn only_one_who_hears_a_single_member_and_meets_no_queue_cuts_the_wait_short() {
        assert_eq!(wait(1, USUAL), WAIT / 4 + USUAL);
        assert_eq!([wait(2, USUAL), wait(1, 3 * USUAL)], [WAIT; 2]);
    }
}
