//! Finding out who is there, and who is near, so that one member can tell all the others.
//!
//! Whoever has reason to doubt its place sounds the members who are senior to it, a few at a time,
//! and leaves the matter to the first who answers. If none does, it sounds everyone, and claims those
//! who answer and are near. So of all who notice a partition, one on each side measures it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::places::{Label, Places, UNCLAIMED};
use crate::{ids::PersonId, time::Instant, tuning};

/// The least round trip to each who has answered.
pub type Trips = BTreeMap<PersonId, Duration>;

/// What a survey asks for.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Sound these, and poll again when they have had time to answer.
    Sound(Vec<PersonId>),
    /// Poll again then.
    Wait(Instant),
    /// Ask this member to survey.
    Defer(PersonId),
    /// It is over.
    Found(Finding),
}

/// What a survey has found.
#[derive(Debug, Default, PartialEq)]
pub struct Finding {
    /// Those who belong in this node's place, itself included.
    pub near: BTreeSet<PersonId>,
    /// The others who have answered.
    pub far: BTreeSet<PersonId>,
    /// Those who have not, nor has anyone in their place.
    pub missing: BTreeSet<PersonId>,
}

/// A survey that is under way.
pub struct Survey {
    me: PersonId,
    /// Whether to leave it to a senior who answers.
    defers: bool,
    /// But not to this one, who has a place of its own without this node.
    pub estranged: Option<PersonId>,
    trips: Trips,
    /// Those of earlier surveys, so that one queue makes nobody far.
    earlier: Trips,
    /// Those who are behind a queue that the others don't meet, and those who have been lately.
    queued: BTreeSet<PersonId>,
    pub once_queued: BTreeSet<PersonId>,
    /// Those the way to whom may be thin. Their silence must not have them all sounded.
    pub distant: BTreeSet<PersonId>,
    /// Whether there has lately been a jam, whose queue may hide a link.
    pub has_jammed: bool,
    /// How often each has been sounded.
    sounded: BTreeMap<PersonId, u8>,
    awaited: BTreeSet<PersonId>,
    echoes: usize,
    met: BTreeSet<PersonId>,
    begun_at: Instant,
    /// Whether a queue has stood on the way to most peers, which can make any of them seem far.
    is_congested: bool,
    /// When to poll.
    pub due_at: Instant,
}

impl Survey {
    pub fn new(now: Instant, me: PersonId, defers: bool, earlier: Trips) -> Survey {
        Survey {
            me,
            defers,
            estranged: None,
            trips: Trips::new(),
            earlier,
            queued: BTreeSet::new(),
            once_queued: BTreeSet::new(),
            distant: BTreeSet::new(),
            has_jammed: false,
            sounded: BTreeMap::new(),
            awaited: BTreeSet::new(),
            echoes: 0,
            met: BTreeSet::new(),
            begun_at: now,
            is_congested: false,
            due_at: now,
        }
    }

    pub fn on_echo(&mut self, person: PersonId, trip: Duration) {
        let least = self.trips.entry(person).or_insert(trip);
        *least = trip.min(*least);
        self.awaited.remove(&person);
        self.echoes += 1;
    }

    /// Those who have answered, if they are few and a crowd is being sounded again in vain.
    pub fn lifelines(&self) -> Vec<PersonId> {
        let missed = self.sounded.values().filter(|&&count| count > 1).count();
        let is_edge = missed > tuning::MOST_LOOKED_AFTER && self.trips.len() <= tuning::SUCCESSORS;
        self.trips.keys().copied().filter(|_| is_edge).collect()
    }

    /// The round trip to this senior, if the first few did not answer, and hardly anyone since.
    pub fn lone_trip(&self, senior: PersonId) -> Option<Duration> {
        let is_lone =
            self.sounded.len() > 2 * tuning::SAMPLE && self.trips.len() <= tuning::SUCCESSORS;
        self.trips.get(&senior).copied().filter(|_| is_lone)
    }

    /// Counts those as there who have been heard otherwise. Those who were `far` are given longer, since the
    /// link to them may be full, and nothing is lost while it is wrongly believed to be in reach.
    pub fn take_in(
        &mut self,
        places: &Places,
        far: &BTreeSet<PersonId>,
        met_at: impl Fn(PersonId) -> Option<Instant>,
    ) {
        let slack = |it| {
            tuning::LINK_PATIENCE * u32::from(far.contains(&it) && !places.missing.contains(&it))
        };
        let is_met = |&it: &PersonId| met_at(it).is_some_and(|at| at + slack(it) > self.begun_at);
        self.met = places.members().map(|(person, _)| person).filter(is_met).collect();
    }

    /// Whether some other place counts as there only because it was heard before the survey.
    pub fn is_unsure(&self, places: &Places) -> bool {
        let has_answered = |place| self.trips.keys().any(|&it| places.of(it) == place);
        self.met
            .iter()
            .any(|&it| places.of(it) != places.of(self.me) && !has_answered(places.of(it)))
    }

    /// The soundings that have brought no echo.
    pub fn waste(&self) -> usize {
        self.sounded.values().map(|&it| usize::from(it)).sum::<usize>().saturating_sub(self.echoes)
    }

    /// Whether all of the last pass have answered.
    pub fn is_answered(&self) -> bool {
        self.awaited.is_empty()
    }

    /// What the next survey is to begin with. It creeps up, since people move.
    pub fn floors(&self, places: &Places) -> Trips {
        let floor =
            |it| self.distance(it).map(|trip| trip + trip / 16).or(self.earlier.get(&it).copied());
        places.members().filter_map(|(person, _)| Some((person, floor(person)?))).collect()
    }

    fn distance(&self, person: PersonId) -> Option<Duration> {
        let trip = *self.trips.get(&person)?;
        let least = self.earlier.get(&person).map_or(trip, |&earlier| trip.min(earlier));
        Some(least + tuning::PIPE_QUEUE * u32::from(self.is_behind_pipe(person)))
    }

    fn is_behind_pipe(&self, person: PersonId) -> bool {
        self.queued.contains(&person) || self.once_queued.contains(&person)
    }

    /// Those whom this survey has found behind a queue. A thin link that adds no delay shows in no
    /// other way, and only while it is full.
    pub fn queued(&self) -> BTreeSet<PersonId> {
        let mut trips: Vec<_> = self.trips.values().copied().collect();
        trips.sort_unstable();
        let Some(&prompt) = trips.get(trips.len() / 16) else { return BTreeSet::new() };
        let is_late = |trip| trip > 2 * prompt + tuning::PIPE_QUEUE;
        let late = self.trips.iter().filter(|&(_, &trip)| is_late(trip)).map(|(&it, _)| it);
        let late: BTreeSet<_> = late.collect();
        // The queue of a shared channel comes and goes, and catches some at every depth.
        let between =
            trips.iter().filter(|&&it| it > 2 * prompt + tuning::PIPE_QUEUE / 4 && !is_late(it));
        let is_pipe = late.len() >= tuning::FEWEST_FAR.max(trips.len() / 16)
            && 4 * between.count() < late.len();
        if is_pipe { late } else { BTreeSet::new() }
    }

    /// Takes the next step. Someone is silent who has missed more soundings than `tries`.
    pub fn poll(&mut self, now: Instant, places: &Places, tries: u8, is_congested: bool) -> Step {
        let home = places.in_order(places.of(self.me)).filter(|_| self.defers);
        let mut seniors: Vec<_> = home.take_while(|&it| it != self.me).collect();
        seniors.retain(|&it| Some(it) != self.estranged);
        if let Some(&senior) =
            seniors.iter().find(|it| self.trips.contains_key(it) || self.met.contains(it))
        {
            return Step::Defer(senior);
        }
        self.is_congested |= is_congested;
        self.queued = self.queued();
        // A queue looks just like a partition at first, and all who met it would sound everyone.
        let patient_until = self.begun_at + tuning::FIRST_ECHO_WAIT;
        let due = if seniors.iter().any(|it| !self.sounded.contains_key(it)) {
            seniors.into_iter().take(tuning::SAMPLE.max(4 * self.sounded.len())).collect()
        } else if self.trips.is_empty() && !self.sounded.is_empty() && now < patient_until {
            return Step::Wait(patient_until);
        } else {
            self.unsettled(places, tries.max(self.tries()))
        };
        self.awaited = due.iter().copied().collect();
        due.iter().for_each(|&it| *self.sounded.entry(it).or_default() += 1);
        if due.is_empty() { Step::Found(self.finding(places)) } else { Step::Sound(due) }
    }

    /// The soundings that someone would miss by chance only seldom, going by those who have answered.
    fn tries(&self) -> u8 {
        let sent: usize = self
            .trips
            .keys()
            .filter_map(|it| self.sounded.get(it))
            .map(|&it| usize::from(it))
            .sum();
        let loss = 1.0 - (self.echoes as f32 / sent.max(1) as f32).min(1.0);
        let tries =
            if self.echoes == 0 { 0.0 } else { tuning::CHANCE.log(loss.max(tuning::CHANCE)) };
        (tries as u8).min(tuning::MOST_SOUNDINGS)
    }

    /// Those of whom more has to be known.
    fn unsettled(&self, places: &Places, tries: u8) -> Vec<PersonId> {
        let (home, limit) = (places.of(self.me), self.limit(places));
        let heard: BTreeSet<_> =
            self.trips.keys().chain(&self.met).map(|&it| places.of(it)).collect();
        // Losses come in runs, and to be sure of a few costs little.
        let is_few =
            8 * (self.sounded.len() - self.trips.len().min(self.sounded.len())) <= self.trips.len();
        let (batch, last) = (2 + tries / 4, tries + 1);
        let (batch, last) = if is_few { (2 * batch, 2 * last) } else { (batch, last) };
        let (mut due, mut ranks) = (Vec::new(), BTreeMap::<Label, usize>::new());
        let gateways = places.gateways().values().map(|&it| (it, places.of(it)));
        let rest = places.members().filter(|&(it, at)| places.gateways().get(&at) != Some(&it));
        for (person, place) in gateways.chain(rest).filter(|&(it, _)| it != self.me) {
            let rank = ranks.entry(place).or_default();
            *rank += 1;
            // Another place is judged by a few of its members, which spares the link to it.
            let is_abroad = place != home && place != UNCLAIMED;
            let is_distant = is_abroad && self.distant.contains(&person);
            let asked = places.gateways().get(&place).and_then(|it| self.sounded.get(it));
            let is_spared = heard.contains(&place) || asked.is_none_or(|&count| count <= tries);
            let count = self.sounded.get(&person).copied().unwrap_or(0);
            let times = match self.trips.get(&person) {
                _ if is_abroad && is_spared && *rank > tuning::SAMPLE => 0,
                _ if is_distant && *rank > tuning::SILENT_SAMPLE => 0,
                None if is_distant && *rank > tuning::SAMPLE && count > 0 => 0,
                None if is_abroad && heard.contains(&place) && *rank > 1 => 0,
                // One round trip may have met jitter or a queue.
                Some(_) if count >= tuning::DISTANCE_SAMPLES => 0,
                Some(_) => u8::from(
                    limit.is_some()
                        || !self.earlier.contains_key(&person)
                            && places.members().nth(tuning::FEWEST_FAR + 2).is_some(),
                ),
                None if count == 0 => 1,
                None if self.met.contains(&person) && place == home => 0,
                None if places.missing.contains(&person) && !is_few => 0,
                // With nobody at all to be heard, this node may be jammed.
                None if self.trips.is_empty() && self.sounded.len() > tuning::MOST_LOOKED_AFTER => {
                    0
                }
                None => last.saturating_sub(count).min(batch),
            };
            due.extend(std::iter::repeat_n(person, times.into()));
        }
        due
    }

    /// The round trips to those who could be in this node's place by their own answers, in order.
    fn local_trips(&self, places: &Places) -> Vec<Duration> {
        let is_local = |it: &PersonId| [places.of(self.me), UNCLAIMED].contains(&places.of(*it));
        let mut trips: Vec<_> = self
            .trips
            .keys()
            .copied()
            .filter(is_local)
            .filter_map(|it| self.distance(it))
            .collect();
        trips.sort_unstable();
        trips
    }

    /// The longest round trip to someone who is near, if any are far.
    fn limit(&self, places: &Places) -> Option<Duration> {
        // Where there are camps, even one who is far probably belongs to another.
        let is_abroad = |&it: &PersonId| ![places.of(self.me), UNCLAIMED].contains(&places.of(it));
        let fewest = if self.trips.keys().any(is_abroad) { 1 } else { tuning::FEWEST_FAR };
        gaps(&self.local_trips(places), fewest).find(|&limit| !self.is_minor(places, limit))
    }

    /// Whether a limit only parts subnets, and some other subnet is much further. One copy goes to
    /// each anyway, and as places they would each deal with the furthest, across its link.
    fn is_minor(&self, places: &Places, limit: Duration) -> bool {
        let trips = || self.trips.keys().filter_map(|&it| Some((it, self.distance(it)?)));
        let next = trips().map(|(_, trip)| trip).filter(|&trip| trip > limit).min();
        let is_apart =
            |limit| places.are_subnets_apart(trips().map(|(it, trip)| (it, trip > limit)));
        is_apart(limit) && next.is_some_and(|next| is_apart(next.mul_f32(tuning::MUCH_FURTHER)))
    }

    /// How many have not been heard, nor has anyone of their place if that is another.
    fn absent(&self, places: &Places) -> usize {
        let is_heard = |it: &PersonId| self.trips.contains_key(it) || self.met.contains(it);
        let mut heard: BTreeSet<_> =
            self.trips.keys().chain(&self.met).map(|&it| places.of(it)).collect();
        heard.retain(|place| ![places.of(self.me), UNCLAIMED].contains(place));
        let others = places.members().filter(|&(it, _)| it != self.me);
        others.filter(|(it, place)| !is_heard(it) && !heard.contains(place)).count()
    }

    fn finding(&self, places: &Places) -> Finding {
        let (home, limit) = (places.of(self.me), self.limit(places));
        let is_large = places.members().nth(tuning::MOST_LOOKED_AFTER + 1).is_some();
        // In a partition the furthest may be the ones who are gone, and the rest would fall into many places.
        let is_measured = places.digest().serials > 0 || !self.earlier.is_empty();
        let is_split = is_large && is_measured && self.absent(places) > tuning::FEW_MISSING;
        let is_near = |&it: &PersonId| {
            let is_kept = !self.is_behind_pipe(it)
                && (self.is_congested && (places.of(it) == home || places.gateways().len() < 2)
                    || is_split && places.of(it) == home && !places.has_moved(it));
            self.met.contains(&it) && places.of(it) == home && !self.trips.contains_key(&it)
                || self
                    .distance(it)
                    .is_some_and(|trip| is_kept || limit.is_none_or(|limit| trip <= limit))
        };
        let mut finding = Finding::default();
        let local = places.members().filter(|(_, place)| [home, UNCLAIMED].contains(place));
        finding.near.extend(local.map(|(it, _)| it).filter(|it| *it == self.me || is_near(it)));

        // Of two places that turn out to be one, the larger takes in the smaller. A gateway who is
        // alone goes by the nearest, or places of one would stay apart for good.
        let reach = reach(finding.near.iter().filter_map(|&it| self.distance(it)))
            .or_else(|| reach(self.trips.values().min().copied().into_iter()));
        let size = (finding.near.len(), self.me);
        for (&place, &gateway) in places.gateways().iter().filter(|&(&place, _)| place != home) {
            let is_close = self.distance(gateway).zip(reach).is_some_and(|(it, reach)| it <= reach);
            if is_close && (places.in_order(place).count(), gateway) < size {
                finding.near.extend(places.in_order(place));
            }
        }

        finding
            .far
            .extend(self.trips.keys().chain(&self.met).filter(|it| !finding.near.contains(it)));
        let mut heard: BTreeSet<_> = finding.far.iter().map(|&it| places.of(it)).collect();
        heard.retain(|place| ![home, UNCLAIMED].contains(place));
        let unheard =
            places.members().filter(|(_, place)| !heard.contains(place)).map(|(it, _)| it);
        finding.missing =
            unheard.filter(|it| !finding.near.contains(it) && !finding.far.contains(it)).collect();
        // In a crowd a partition fills the air with soundings, and the nearest then seem as far as any.
        if is_large && (self.has_jammed || finding.missing.len() > tuning::FEW_MISSING) {
            let apart = finding.near.extract_if(.., |&it| places.was_apart(self.me, it));
            let is_there = |it: &PersonId| self.trips.contains_key(it) || self.met.contains(it);
            finding.far.extend(apart.filter(is_there));
        }
        // A few may only have been unlucky, so they keep their label, and their copies.
        let silent: Vec<_> =
            places.in_order(home).filter(|it| finding.missing.contains(it)).collect();
        if 8 * silent.len() <= finding.near.len() {
            finding.near.extend(silent);
        }
        finding
    }
}

/// The middle of each gap in some round trips that jitter does not explain, and that has the
/// `fewest` beyond it. A few strays may lie in it.
fn gaps(trips: &[Duration], fewest: usize) -> impl Iterator<Item = Duration> {
    let middle = move |near: usize| {
        let strays = near.min(trips.len() - near) / 16;
        let (low, high) = (trips[near - 1 - strays], trips[near + strays]);
        // Of many, the nearest are on this node's own access point, and say nothing of the jitter.
        let nearest = if near > tuning::MOST_LOOKED_AFTER { near / 3 } else { strays };
        (high - low > margin(low).max(low - trips[nearest])).then(|| (low + high) / 2)
    };
    (2.max(trips.len() / 16)..(trips.len() + 1).saturating_sub(fewest)).filter_map(middle)
}

/// The longest round trip to someone who is as near as those who take these.
fn reach(trips: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut trips: Vec<_> = trips.collect();
    trips.sort_unstable();
    trips.get(trips.len() - trips.len().div_ceil(16)).map(|&it| it + margin(it))
}

/// How much more than this a round trip may take, and be no further.
fn margin(trip: Duration) -> Duration {
    (trip / 4).max(tuning::LEAST_GAP)
}

#[cfg(test)]
mod tests {
    use super::{
        super::places::tests::{claim, person, places, roster},
        *,
    };

    /// The end of a survey in which each answers after so many milliseconds, and its soundings.
    fn run(places: &Places, me: u8, trip: impl Fn(u8) -> Option<u64>) -> (Step, Vec<u8>) {
        finish(Survey::new(Instant(0), person(me), true, Trips::new()), places, false, trip)
    }

    fn finish(
        mut survey: Survey,
        places: &Places,
        is_congested: bool,
        trip: impl Fn(u8) -> Option<u64>,
    ) -> (Step, Vec<u8>) {
        let mut sounded = Vec::new();
        loop {
            match survey.poll(Instant(u64::MAX / 2), places, 3, is_congested) {
                Step::Sound(people) => {
                    for number in people.into_iter().map(|it| it.0[0] - 1) {
                        trip(number).inspect(|&ms| {
                            survey.on_echo(person(number), Duration::from_millis(ms))
                        });
                        sounded.push(number);
                    }
                }
                end => return (end, sounded),
            }
        }
    }

    fn found(
        near: impl IntoIterator<Item = u8>,
        far: impl IntoIterator<Item = u8>,
        missing: impl IntoIterator<Item = u8>,
    ) -> Step {
        Step::Found(Finding {
            near: near.into_iter().map(person).collect(),
            far: far.into_iter().map(person).collect(),
            missing: missing.into_iter().map(person).collect(),
        })
    }

    #[test]
    fn one_place_with_jitter_costs_a_few_soundings_of_each() {
        let (end, sounded) = run(&places(100), 0, |it| Some(40 + u64::from(it) % 20));
        assert_eq!(
            (end, sounded.len()),
            (found(0..100, [], []), 99 * usize::from(tuning::DISTANCE_SAMPLES))
        );
    }

    #[test]
    fn it_is_left_to_the_first_senior_who_answers_at_the_cost_of_a_few_soundings() {
        let (end, sounded) = run(&places(200), 150, |it| (it >= 9).then_some(40));
        assert!(end == Step::Defer(person(9)) && sounded.len() <= 20);
    }

    #[test]
    fn the_near_are_told_from_the_far_and_from_the_silent() {
        let trip = |it: u8| (it >= 10).then_some(u64::from(it % 7) + if it < 50 { 40 } else { 80 });
        assert_eq!(run(&places(90), 10, trip).0, found(10..50, 50..90, 0..10));
    }

    #[test]
    fn a_shallow_or_shared_queue_makes_nobody_far_if_it_is_noticed_or_they_were_near_before() {
        let shallow = |it: u8| Some(if it < 10 { 40 } else { 190 });
        let growing = |it: u8| Some(if it < 10 { 40 } else { 12 * u64::from(it) });
        let near: Trips = (0..30).map(|it| (person(it), Duration::from_millis(40))).collect();
        for (earlier, is_congested) in [(Trips::new(), true), (near, false)] {
            for trip in [shallow, growing] {
                let survey = Survey::new(Instant(0), person(0), true, earlier.clone());
                let (end, sounded) = finish(survey, &places(30), is_congested, trip);
                assert_eq!(end, found(0..30, [], []));
                assert!(sounded.len() <= 29 * usize::from(tuning::DISTANCE_SAMPLES));
            }
        }
    }

    #[test]
    fn a_camp_is_not_taken_in_while_a_partition_or_a_jam_makes_everyone_seem_as_far() {
        let mut places = places(100);
        places.merge(person(0), &roster(100), &[claim(1, 0, 0..80), claim(1, 80, 80..100)]);
        places.note_calm(person(0));
        let takes_it_in = |silent: std::ops::Range<u8>, has_jammed| {
            let mut survey = Survey::new(Instant(0), person(0), true, Trips::new());
            survey.has_jammed = has_jammed;
            let trip = |it| (!silent.contains(&it)).then_some(40);
            let Step::Found(finding) = finish(survey, &places, false, trip).0 else { panic!() };
            assert!(!finding.missing.contains(&person(99)));
            finding.near.contains(&person(99))
        };
        assert!(takes_it_in(0..0, false));
        assert!(!takes_it_in(40..80, false) && !takes_it_in(0..0, true));
    }

    #[test]
    fn a_place_does_not_fall_apart_while_the_furthest_are_cut_off() {
        let mut places = places(100);
        places.merge(person(0), &roster(100), &[claim(1, 0, 0..80), claim(1, 80, 80..100)]);
        let (end, _) = run(&places, 0, |it| (it < 80).then_some(if it < 20 { 3 } else { 12 }));
        assert_eq!(end, found(0..80, [], 80..100));
    }

    #[test]
    fn a_deep_queue_that_only_some_meet_is_a_pipe_even_after_it_has_drained() {
        let near: Trips = (0..30).map(|it| (person(it), Duration::from_millis(40))).collect();
        for is_full in [true, false] {
            let mut survey = Survey::new(Instant(0), person(0), true, near.clone());
            survey.once_queued.extend((10..30).map(person).filter(|_| !is_full));
            let trip = |it: u8| Some(if it >= 10 && is_full { 300 } else { 40 });
            assert_eq!(finish(survey, &places(30), is_full, trip).0, found(0..10, 10..30, []));
        }
    }

    #[test]
    fn another_place_is_judged_by_a_few_and_is_taken_in_if_it_is_near_and_smaller() {
        let mut places = places(90);
        places.merge(person(0), &roster(90), &[claim(1, 0, 0..50), claim(2, 50, 50..90)]);
        let (end, sounded) = run(&places, 0, |it| Some(if it < 50 { 2 } else { 6 }));
        assert_eq!(
            (end, sounded.len()),
            (
                found(0..50, 50..54, []),
                (49 + tuning::SAMPLE) * usize::from(tuning::DISTANCE_SAMPLES)
            )
        );
        assert_eq!(run(&places, 0, |_| Some(2)).0, found(0..90, [], []));
        assert_eq!(run(&places, 50, |_| Some(2)).0, found(50..90, 0..4, []));
    }

    #[test]
    fn places_of_one_become_one_place_if_they_are_near() {
        let mut places = places(20);
        let claims = Vec::from_iter((0..20).map(|it| claim(1, it, [it.into()])));
        places.merge(person(19), &roster(20), &claims);
        let trip = |it| Some(if it < 5 { 80 } else { 40 });
        assert_eq!(run(&places, 19, trip).0, found(5..20, 0..5, []));
    }

    #[test]
    fn a_place_of_which_only_one_is_heard_is_not_missing() {
        let mut places = places(90);
        places.merge(person(0), &roster(90), &[claim(1, 0, 0..50), claim(2, 50, 50..90)]);
        let trip = |it| (it < 50 || it == 77).then_some(40);
        assert_eq!(run(&places, 0, trip).0, found(0..50, [77], []));
    }

    #[test]
    fn a_silent_place_behind_a_thin_link_is_judged_by_a_few() {
        let mut places = places(90);
        places.merge(person(0), &roster(90), &[claim(1, 0, 0..50), claim(2, 50, 50..90)]);
        let mut survey = Survey::new(Instant(0), person(0), true, Trips::new());
        survey.distant.extend((50..90).map(person));
        let (end, sounded) = finish(survey, &places, false, |it| (it < 50).then_some(40));
        assert_eq!(end, found(0..50, [], 50..90));
        assert!(sounded.iter().all(|&it| usize::from(it) < 50 + tuning::SILENT_SAMPLE));
    }

    #[test]
    fn a_camp_is_far_though_the_nearer_trips_spread_over_several_access_points() {
        let trip = |it: u8| Some([2, 4, 6, 7, 8, 13][usize::from(it / 20)]);
        assert_eq!(run(&places(120), 0, trip).0, found(0..100, 100..120, []));
    }

    #[test]
    fn subnets_are_one_place_if_another_is_much_further() {
        let mut places = Places::default();
        let address = |it: u8| Some(([10, 0, it / 20, it], 1).into());
        places.on_members(person(0), (0..80).map(|it| (person(it), address(it))));
        let trip = |it: u8| Some([2, 8, 8, 24][usize::from(it / 20)]);
        assert_eq!(run(&places, 0, trip).0, found(0..60, 60..80, []));
    }
}
