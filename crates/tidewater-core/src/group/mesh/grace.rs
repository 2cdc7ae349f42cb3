//! How long a member in another place may be silent before it is passed by.
//!
//! Behind a full link everyone is silent now and then. To try others costs that link knocks, handshakes
//! and second copies, which silence more. So each silence that ends doubles the *grace* for the next.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::pulse::Fading;
use crate::{ids::PersonId, time::Instant, tuning};

/// One node's grace for the members of one group.
#[derive(Default)]
pub struct Grace {
    /// In seconds.
    length: Fading,
    /// Those who are silent, and when theirs ends.
    given: BTreeMap<PersonId, Instant>,
    /// Those who have fallen silent since it was last doubled. At a heal many come back, and count as one.
    alarms: BTreeSet<PersonId>,
}

impl Grace {
    pub fn deadline(&self) -> Option<Instant> {
        self.given.values().copied().min()
    }

    /// Whether silences have lately said little. One that ends, as at a heal, is not enough.
    pub fn is_long(&self, now: Instant) -> bool {
        self.length.at(now) > tuning::GRACES.0.as_secs_f32()
    }

    pub fn covers(&self, person: PersonId) -> bool {
        self.given.contains_key(&person)
    }

    /// Someone has fallen silent. Says whether that is overlooked for now.
    pub fn give(&mut self, now: Instant, person: PersonId) -> bool {
        self.on_alarm(person);
        if self.is_long(now) {
            self.given.entry(person).or_insert(now + Duration::from_secs_f32(self.length.at(now)));
        }
        self.covers(person)
    }

    /// Someone is passed by without any.
    pub fn on_alarm(&mut self, person: PersonId) {
        self.alarms.insert(person);
    }

    /// Forgets those who have left.
    pub fn on_members(&mut self, is_member: impl Fn(PersonId) -> bool) {
        self.alarms.retain(|&it| is_member(it));
        self.given.retain(|&it, _| is_member(it));
    }

    pub fn on_sign(&mut self, now: Instant, person: PersonId) {
        let (least, most) = tuning::GRACES;
        self.given.remove(&person);
        if self.alarms.contains(&person) {
            self.alarms.clear();
            let length = 2.0 * self.length.at(now);
            self.length = Fading(length.clamp(least.as_secs_f32(), most.as_secs_f32()), now);
        }
    }

    /// Takes out those who have had theirs.
    pub fn take_ended(&mut self, now: Instant) -> Vec<PersonId> {
        self.given.extract_if(.., |_, at| *at <= now).map(|(person, _)| person).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn false_alarms_earn_a_grace_that_ends_and_fades_and_a_heal_earns_none() {
        let (mut grace, now) = (Grace::default(), Instant(0));
        let people = [1, 2, 3].map(|it| PersonId([it; 32]));
        assert!(people.iter().all(|&it| !grace.give(now, it)));
        people.iter().for_each(|&it| grace.on_sign(now, it));
        assert!(!grace.give(now, people[0]));
        for _ in 0..9 {
            grace.on_sign(now, people[0]);
            assert!(grace.give(now, people[0]));
        }
        assert_eq!(grace.take_ended(now + tuning::GRACES.1 / 2), []);
        assert_eq!(grace.take_ended(now + tuning::GRACES.1), [people[0]]);
        assert!(!grace.give(now + 4 * tuning::HALF_LIFE, people[1]));
    }
}
