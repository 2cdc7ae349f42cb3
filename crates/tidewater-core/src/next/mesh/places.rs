//! The map: who is in which *place*, and how far apart places are.
//!
//! A place is some members with no thin link between them, such as those at one access point. Each
//! subnet is a place. If nearly all are in one subnet, that is divided by [surveys](super::survey).
//! A surveyor *claims* those who are near it, and sorts the others into bands by their distance.
//! Such a band is an *orphan* place, until one of its own members has surveyed it.
//!
//! A wrong map costs air or time, and never an answer. So claims are not signed or kept on disk,
//! and any member may make them. Of two labels for one person, the higher counts.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use crate::{
    api::MAX_MEMBERS,
    codec,
    epochs::roster::Roster,
    ids::{PersonId, Subnet},
    positions::Positions,
    tuning,
    wire::{Claim, Label, PlacesDigest},
};

/// Places are numbered by the seniority of their first members.
pub type Place = usize;

/// The unit of a claim's round trips.
pub const TRIP_UNIT: Duration = Duration::from_micros(100);
const MARK_BITS: u32 = 24;
/// How far above all known labels a new one may be, so that nobody can use them up.
const LONGEST_LEAP: u64 = 1 << (MARK_BITS + 20);

impl Label {
    /// The label with this serial, of this surveyor.
    pub fn new(serial: u64, surveyor: Option<PersonId>) -> Label {
        Label(serial << MARK_BITS | surveyor.map_or(0, mark))
    }

    fn is_of(self, person: PersonId) -> bool {
        self != Label::default() && self.0 % (1 << MARK_BITS) == mark(person)
    }
}

fn mark(person: PersonId) -> u64 {
    u64::from_be_bytes(codec::prefix(&person.0)) >> (64 - MARK_BITS)
}

/// The claim that has made a place, and which of its bands that is. The first is the surveyor's own.
type Name = (Label, u8);

#[derive(Clone, Copy, Default)]
struct Member {
    /// The claim that has last sorted it.
    label: Label,
    name: Name,
    subnet: u64,
    place: Place,
}

/// One group's map.
#[derive(Default)]
pub struct Places {
    members: BTreeMap<PersonId, Member>,
    seniority: Vec<PersonId>,
    /// The members of each place, senior first.
    places: Vec<Vec<PersonId>>,
    /// The subnet that surveys divide.
    main_subnet: Option<u64>,
    /// What each surveyor has measured, and what that says of two places.
    measured: BTreeMap<Label, Vec<(PersonId, u16)>>,
    trips: BTreeMap<(Place, Place), u16>,
    highest: Label,
    digest: PlacesDigest,
    /// Rises with each change.
    pub version: u32,
}

impl Places {
    /// Someone without a seat is in none.
    pub fn of(&self, person: PersonId) -> Option<Place> {
        self.members.get(&person).map(|member| member.place)
    }

    /// The claim that has last sorted a member.
    pub fn label(&self, person: PersonId) -> Label {
        self.members.get(&person).map(|member| member.label).unwrap_or_default()
    }

    /// The claim whose surveyor has made this member's place its own, if one has.
    pub fn founding(&self, person: PersonId) -> Option<Label> {
        let (label, band) = self.members.get(&person)?.name;
        (band == 0 && label != Label::default()).then_some(label)
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// The members of a place, senior first.
    pub fn members(&self, place: Place) -> &[PersonId] {
        self.places.get(place).map_or(&[], Vec::as_slice)
    }

    /// The same for the place of this person.
    pub fn around(&self, person: PersonId) -> &[PersonId] {
        self.of(person).map_or(&[], |place| self.members(place))
    }

    pub fn are_together(&self, one: PersonId, other: PersonId) -> bool {
        self.of(one) == self.of(other)
    }

    /// Whether none of a place's members has surveyed it.
    pub fn is_orphan(&self, place: Place) -> bool {
        !self.members(place).iter().any(|&it| self.label(it).is_of(it))
    }

    /// Whether it is for surveys to say who is with this person, and not for the subnet.
    pub fn is_divisible(&self, person: PersonId) -> bool {
        self.members.get(&person).is_some_and(|it| Some(it.subnet) == self.main_subnet)
    }

    /// The round trip between two places, or within one, if it has been measured.
    pub fn trip(&self, one: Place, other: Place) -> Option<Duration> {
        self.trips.get(&(one.min(other), one.max(other))).map(|&it| TRIP_UNIT * it.into())
    }

    /// Whether two places have been found far from each other, and were not just parted by silence.
    pub fn are_apart(&self, one: Place, other: Place) -> bool {
        let within = self.trip(one, one).max(self.trip(other, other)).unwrap_or_default();
        self.trip(one, other).is_some_and(|it| it > within + tuning::LEAST_GAP.max(within / 8))
    }

    /// The shortest of all.
    pub fn least_trip(&self) -> Option<Duration> {
        self.trips.values().min().map(|&it| TRIP_UNIT * it.into())
    }

    /// Probably differs between two members who know of different labels.
    pub fn digest(&self) -> PlacesDigest {
        self.digest
    }

    /// A label above all that are known.
    pub fn fresh(&self, surveyor: PersonId) -> Label {
        Label::new((self.highest.0 >> MARK_BITS) + 1, Some(surveyor))
    }

    /// All that it knows of those in a roster.
    pub fn claims(&self, roster: &Roster) -> Vec<Claim> {
        let mut labels = BTreeMap::<Label, (Option<Label>, Vec<Vec<u16>>)>::new();
        for (at, &person) in (0..).zip(roster.iter()) {
            let Some(&Member { label, name, .. }) = self.members.get(&person) else { continue };
            let ((joins, bands), band) = (labels.entry(label).or_default(), usize::from(name.1));
            *joins = joins.or(Some(name.0).filter(|&it| it != label));
            bands.resize(bands.len().max(band + 1), Vec::new());
            bands[band].push(at);
        }
        labels.remove(&Label::default());
        let claim = |(label, (joins, bands)): (Label, (_, Vec<Vec<u16>>))| {
            let trips = self.measured.get(&label).into_iter().flatten();
            Claim {
                label,
                members: Positions::new(&bands[0]),
                joins,
                bands: bands[1..].iter().map(|it| Positions::new(it)).collect(),
                trips: trips.filter_map(|&(it, trip)| Some((roster.position(it)?, trip))).collect(),
                is_split: false,
            }
        };
        labels.into_iter().map(claim).collect()
    }

    /// Takes in claims about this roster, and says whether they had anything new.
    pub fn merge(&mut self, roster: &Roster, claims: &[Claim]) -> bool {
        let (limit, mut is_new) = (self.highest.0.saturating_add(LONGEST_LEAP), false);
        let person = |at: u16| roster.get(usize::from(at)).copied();
        for claim in claims.iter().take(MAX_MEMBERS).filter(|claim| claim.label.0 <= limit) {
            let bands = [&claim.members].into_iter().chain(&claim.bands);
            for (band, positions) in (0..).zip(bands.take(tuning::MOST_PLACES_MEASURED)) {
                for sorted in positions.within(roster.len()).filter_map(person) {
                    let Some(member) = self.members.get_mut(&sorted) else { continue };
                    if member.label < claim.label {
                        let name = (claim.joins.filter(|_| band == 0).unwrap_or(claim.label), band);
                        (member.label, member.name, is_new) = (claim.label, name, true);
                    }
                }
            }
            let trips = claim.trips.iter().take(2 * tuning::MOST_PLACES_MEASURED);
            let trips = trips.filter_map(|&(at, trip)| Some((person(at)?, trip)));
            self.measured.entry(claim.label).or_insert_with(|| trips.collect());
        }
        if is_new {
            self.redraw();
        }
        self.measured.retain(|&label, _| self.members.values().any(|it| it.label == label));
        is_new
    }

    /// These are the members now, senior first, at these addresses.
    pub fn on_members(&mut self, members: impl Iterator<Item = (PersonId, Option<SocketAddr>)>) {
        let before = std::mem::take(&mut self.members);
        self.seniority.clear();
        for (person, address) in members {
            let subnet = address.map_or(0, |it| Subnet::of(it).0);
            let old = before.get(&person).copied().unwrap_or_default();
            self.members.insert(person, Member { subnet, ..old });
            self.seniority.push(person);
        }
        self.redraw();
    }

    fn redraw(&mut self) {
        let main_subnet = nearly_all(self.members.values().map(|it| it.subnet));
        // Where nearly all are in one place, so is a newcomer until a check shows otherwise.
        let usual = nearly_all(self.members.values().map(|it| it.name)).unwrap_or_default();
        let mut numbers = BTreeMap::new();
        self.places.clear();
        for person in &self.seniority {
            let Some(member) = self.members.get_mut(person) else { continue };
            let name = if member.name == Name::default() { usual } else { member.name };
            let key = (member.subnet, (Some(member.subnet) == main_subnet).then_some(name));
            member.place = *numbers.entry(key).or_insert(self.places.len());
            self.places.resize(numbers.len(), Vec::new());
            self.places[member.place].push(*person);
            self.highest = self.highest.max(member.label);
        }
        self.trips.clear();
        for (_, surveyor) in self.members.iter().filter(|(it, member)| member.label.is_of(**it)) {
            for &(person, trip) in self.measured.get(&surveyor.label).into_iter().flatten() {
                let Some(other) = self.members.get(&person) else { continue };
                let pair = (surveyor.place.min(other.place), surveyor.place.max(other.place));
                self.trips.entry(pair).and_modify(|it| *it = trip.max(*it)).or_insert(trip);
            }
        }
        let labels = Vec::from_iter(self.members.values().map(|member| member.label));
        let serials = labels.iter().fold(0, |sum: u64, it| sum.saturating_add(it.0 >> MARK_BITS));
        let hash = if serials == 0 { [0] } else { codec::hash("places", &labels) };
        (self.digest, self.main_subnet) = (PlacesDigest { serials, hash }, main_subnet);
        self.version += 1;
    }
}

/// The value that over three quarters of these have.
fn nearly_all<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    let middle = *values.get(values.len() / 2)?;
    (4 * values.iter().filter(|&&it| it == middle).count() > 3 * values.len()).then_some(middle)
}
