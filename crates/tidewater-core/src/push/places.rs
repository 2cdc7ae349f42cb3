//! Who is near whom, as far as a group can tell.
//!
//! A place has two levels. The fine one is the subnet in a member's profile, which every member
//! knows. The coarse one is a *label* from a [survey](super::survey): members who share one are
//! believed to have no thin link between them.
//!
//! A wrong or missing label costs air or a hop, and never an answer. So labels are not signed or
//! kept on disk, and any member may give them out. Of two for one person, the higher counts.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
};

use serde::{Deserialize, Serialize};

use crate::{api::MAX_MEMBERS, codec, epochs::roster::Roster, ids::PersonId, positions::Positions};

/// Names some members who are near each other. Those who have none all have 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label(pub u64);

/// The labels of the people in a roster.
pub type Map = Vec<(Label, Positions)>;

/// How far above all known labels a new one may be, so that nobody can use them up.
const LONGEST_LEAP: u64 = 1 << 32;

/// Where a member is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub label: Label,
    pub subnet: u64,
}

/// One group's places.
#[derive(Default)]
pub struct Places {
    members: BTreeMap<PersonId, Place>,
    highest: Label,
    digest: [u8; 2],
}

impl Places {
    pub fn of(&self, person: PersonId) -> Place {
        self.members.get(&person).copied().unwrap_or_default()
    }

    /// Probably differs between two members who know of different labels.
    pub fn digest(&self) -> [u8; 2] {
        self.digest
    }

    /// Whether any survey has found a place.
    pub fn has_labels(&self) -> bool {
        self.highest > Label(0)
    }

    /// A label above all that are known. `lot` keeps it apart from one that is made at the same time.
    pub fn fresh(&self, lot: u16) -> Label {
        Label(self.highest.0.saturating_add(1 + u64::from(lot)))
    }

    /// The labels of those in a roster who have one.
    pub fn map(&self, roster: &Roster) -> Map {
        let mut labels = BTreeMap::<Label, Vec<u16>>::new();
        for (position, &person) in (0..).zip(roster.iter()) {
            labels.entry(self.of(person).label).or_default().push(position);
        }
        labels.remove(&Label(0));
        labels.into_iter().map(|(label, positions)| (label, Positions::new(&positions))).collect()
    }

    /// Takes in a map of this roster, and says whether it had anything new.
    pub fn merge(&mut self, roster: &Roster, map: &Map) -> bool {
        let (limit, mut is_new) = (self.highest.0.saturating_add(LONGEST_LEAP), false);
        for (label, positions) in map.iter().take(MAX_MEMBERS).filter(|(it, _)| it.0 <= limit) {
            for position in positions.within(roster.len()) {
                if let Some(place) = self.members.get_mut(&roster[usize::from(position)]) {
                    is_new |= place.label < *label;
                    place.label = place.label.max(*label);
                }
            }
        }
        self.recount();
        is_new
    }

    /// These are the members now, at these addresses. One who has moved may be anywhere, and keeps
    /// its label only until it finds that wrong.
    pub fn on_members(&mut self, members: impl Iterator<Item = (PersonId, Option<SocketAddr>)>) {
        let place = |(person, address)| {
            (person, Place { subnet: Option::map_or(address, 0, subnet), ..self.of(person) })
        };
        self.members = members.map(place).collect();
        self.recount();
    }

    fn recount(&mut self) {
        let labels: Vec<Label> = self.members.values().map(|place| place.label).collect();
        let used: BTreeSet<_> = labels.iter().filter(|label| label.0 > 0).collect();
        self.highest = self.highest.max(used.last().map_or(Label(0), |label| **label));
        self.digest = if used.is_empty() { [0; 2] } else { codec::hash("places", &labels) };
    }
}

/// The /24 or the /64.
fn subnet(address: SocketAddr) -> u64 {
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => u64::from(ip.to_bits() >> 8),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster() -> Roster {
        Roster::new((0..6).map(|number| PersonId([number; 32])).collect())
    }

    fn places() -> Places {
        let (mut places, roster) = (Places::default(), roster());
        let address =
            |person: PersonId| SocketAddr::from(([10, 0, person.0[0] / 3, person.0[0]], 1));
        places.on_members(roster.iter().map(|&person| (person, Some(address(person)))));
        places
    }

    #[test]
    fn members_of_one_subnet_are_in_one_place() {
        let place = |at: usize| places().of(roster()[at]);
        assert!(place(0) == place(2) && place(2) != place(3));
    }

    #[test]
    fn maps_merge_to_the_same_in_any_order() {
        let older = vec![(Label(5), Positions::new(&[0, 1, 2, 3]))];
        let newer = vec![(Label(9), Positions::new(&[2, 3, 4]))];
        let [one, other] = [[&older, &newer], [&newer, &older]].map(|maps| {
            let mut places = places();
            assert!(maps.iter().all(|map| places.merge(&roster(), map)));
            assert!(!places.merge(&roster(), &older));
            (places.digest(), Vec::from_iter(roster().iter().map(|&it| places.of(it).label.0)))
        });
        assert_eq!(one, other);
        assert_eq!(one.1, [5, 5, 9, 9, 9, 0]);
    }

    #[test]
    fn nobody_can_take_the_last_label() {
        let mut places = places();
        assert!(!places.merge(&roster(), &vec![(Label(u64::MAX), Positions::new(&[0]))]));
        assert_eq!(places.fresh(0), Label(1));
    }
}
