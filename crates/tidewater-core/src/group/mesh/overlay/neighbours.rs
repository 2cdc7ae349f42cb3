//! The few members whom a node has last heard directly.
//!
//! A place is whom its gateway hears, which says little where each hears only one or two: along a
//! chain the places overlap, and a member's map may leave out its only way to the rest. So a node at
//! the *edge*, which misses nearly everyone, deals with its neighbours whatever the map says.

use crate::{ids::PersonId, time::Instant, tuning};

/// Each with when it was last heard.
#[derive(Default)]
pub struct Neighbours(Vec<(Instant, PersonId)>);

impl Neighbours {
    /// Someone has been heard. Says whether that is a new neighbour. One who has just been heard
    /// keeps its place, or at the end of a partition everyone would be a neighbour in turn.
    pub fn on_heard(&mut self, now: Instant, person: PersonId) -> bool {
        if let Some((at, _)) = self.0.iter_mut().find(|(_, it)| *it == person) {
            *at = now;
            return false;
        }
        if self.0.len() < tuning::SAMPLE {
            self.0.push((now, person));
            return true;
        }
        let oldest = self.0.iter_mut().min().filter(|(at, _)| now - *at > tuning::LINK_PATIENCE);
        oldest.map(|oldest| *oldest = (now, person)).is_some()
    }

    pub fn iter(&self) -> impl Iterator<Item = PersonId> {
        self.0.iter().map(|&(_, person)| person)
    }

    pub fn retain(&mut self, is_member: impl Fn(PersonId) -> bool) {
        self.0.retain(|&(_, person)| is_member(person));
    }
}

#[cfg(test)]
mod tests {
    use super::{super::places::tests::person, *};

    #[test]
    fn a_crowd_that_comes_in_reach_makes_only_a_few_neighbours_and_the_longest_unheard_give_way() {
        let mut neighbours = Neighbours::default();
        let new = (0..50).filter(|&it| neighbours.on_heard(Instant(it.into()), person(it)));
        assert_eq!(new.count(), tuning::SAMPLE);
        let later = Instant(50) + tuning::LINK_PATIENCE;
        assert!(!neighbours.on_heard(later, person(0)) && neighbours.on_heard(later, person(9)));
        assert!(neighbours.iter().eq([0, 9, 2, 3].map(person)));
    }
}
