//! What a [survey](super::survey) means for the [map](super::places), as a claim.

use super::{
    census::is_open,
    link,
    places::{Place, Places, TRIP_UNIT},
    survey::{Band, Survey},
};
use crate::{
    context::Context,
    epochs::roster::Roster,
    ids::PersonId,
    positions::Positions,
    tuning,
    wire::{Chart, Claim, Label, Trip},
};

/// Sends the smaller side of an uneven place off, to survey for itself. The larger keeps its chart, which
/// was made in calmer times. Behind a queue, distances say no more than who is behind it.
pub fn strays(
    me: PersonId,
    places: &Places,
    survey: &Survey,
    sample: &[Vec<PersonId>; 2],
    roster: &Roster,
) -> Option<Claim> {
    let mut sides = survey.bears_out(sample).then(|| survey.sides())?;
    sides.iter_mut().for_each(|side| side.retain(|&it| places.are_together(me, it)));
    sides[0].push(me);
    let band = sides.into_iter().min_by_key(Vec::len).filter(|it| !it.is_empty())?;
    tracing::debug!(?band, "claims strays");
    Some(Claim {
        label: places.fresh(me),
        bands: [positions(roster, &band)].into(),
        ..Claim::default()
    })
}

fn positions(roster: &Roster, people: &[PersonId]) -> Positions {
    Positions::new(&Vec::from_iter(people.iter().filter_map(|&it| roster.position(it))))
}

/// Those of a place who have echoed, by distance.
fn parts(places: &Places, place: Place, all: &[Band]) -> Vec<Vec<PersonId>> {
    let is_there = |it: &PersonId| places.of(*it) == Some(place);
    all.iter().map(|band| band.iter().map(|it| it.1).filter(is_there).collect()).collect()
}

/// Those who don't belong where the map has them: by distance while all `is_quiet`, and last the silent at home.
fn misplaced(me: PersonId, places: &Places, survey: &Survey, is_quiet: bool) -> Vec<Vec<PersonId>> {
    let (all, size, mut bands) = (survey.bands(), places.around(me).len(), Vec::new());
    for place in (0..places.count()).filter(|_| is_quiet) {
        if places.of(me) == Some(place) {
            // In a small place, even the nearest may be in another.
            let is_alone = size < tuning::FEW && !survey.has_any_within(places.least_trip());
            bands.extend(parts(places, place, &all).into_iter().skip(usize::from(!is_alone)));
        } else if let Some(surveyor) = places.surveyor(place)
            && survey.takes_in(places.members(place))
        {
            let own = survey.bands_of(|it| places.of(it) == Some(place));
            let is_other = |it: &Vec<_>| it.len() >= tuning::FEWEST_FAR && !it.contains(&surveyor);
            bands.extend(
                parts(places, place, &own).into_iter().filter(|it| own.len() > 1 && is_other(it)),
            );
        }
    }
    let silent = Vec::from_iter(survey.silent().filter(|&it| places.are_together(me, it)));
    let is_whole = survey.takes_in(places.around(me).iter().filter(|&&it| it != me));
    // An outpost is no place.
    let is_whole = is_whole && size - silent.len() >= tuning::COMPANY;
    // A few who are silent are more likely switched off than cut off.
    bands.extend(
        (is_whole
            && (9 * silent.len() >= size
                || survey.is_silence_far && silent.len() >= tuning::FEWEST_FAR))
            .then_some(silent),
    );
    bands.retain(|band| !band.is_empty());
    bands
}

/// What a survey that has knocked abroad too has found.
pub struct Finding {
    /// Those who belong with the surveyor, the place that they join, and the rest of their own.
    near: Vec<PersonId>,
    joins: Option<Label>,
    bands: Vec<Vec<PersonId>>,
    /// The round trip to one member of each place that will result.
    trips: Vec<(PersonId, Trip)>,
    is_split: bool,
}

impl Finding {
    /// None if the map says so already.
    pub fn new(cx: &Context, places: &Places, survey: &Survey, is_quiet: bool) -> Option<Finding> {
        let me = cx.me;
        let mut bands = misplaced(me, places, survey, is_quiet);
        bands.retain(|_| is_open(cx, places));
        let (home, all) = (places.of(me)?, survey.bands());
        let stays = |it: &PersonId| !bands.iter().any(|band| band.contains(it));
        let rest = |place| Vec::from_iter(places.members(place).iter().copied().filter(stays));
        let (near, nearest) = (rest(home), all.first()?);
        let middle = |people: &[PersonId]| {
            let heard = Vec::from_iter(all.iter().flatten().filter(|it| people.contains(&it.1)));
            let (low, high) = (heard.get(heard.len().checked_sub(1)? / 2)?, heard[heard.len() / 2]);
            Some(((low.0 + high.0) / 2.0, low.1))
        };
        let abroad = Vec::from_iter((0..places.count()).filter(|&it| it != home).map(rest));
        let parts = abroad.iter().chain(&bands).chain([&near]).map(Vec::as_slice);
        let mut trips = Band::from_iter(parts.clone().filter_map(middle));
        trips.sort_by(|a, b| {
            survey.routers(a.1).cmp(&survey.routers(b.1)).then(a.0.total_cmp(&b.0))
        });
        let told = (tuning::MOST_TRIPS.pow(2) / places.count()).min(tuning::MOST_TRIPS);
        let trip = |(time, it): (Option<f32>, PersonId)| {
            let time = time.map(|it| (it / TRIP_UNIT.as_secs_f32()) as u16);
            (it, Trip { to: 0, check: places.check(it), routers: survey.routers(it), time })
        };
        let is_silent =
            |it: &&[PersonId]| middle(it).is_none() && survey.silent().any(|one| it.contains(&one));
        let silent = parts.clone().filter(is_silent).map(|it| (None, it[0]));
        let trips = trips.into_iter().map(|(time, it)| (Some(time), it)).chain(silent).take(told);
        let is_rewired = places.count() > 2
            && trips.clone().any(|(time, it)| {
                places
                    .of(it)
                    .is_some_and(|it| it != home && places.are_cut(home, it) != time.is_none())
            });
        let trips = trips.chain([(None, me)]).map(trip).collect();
        let is_split =
            4 * parts.clone().filter(is_silent).flatten().count() > parts.flatten().count();
        // The queue that has told two places apart is gone once they are, so that is not undone.
        let may_join = |&person: &PersonId| {
            let place = places.of(person).unwrap_or(home);
            let mut theirs = all.iter().flatten().filter(|it| places.of(it.1) == Some(place));
            // A join that is missed costs a hop, and a wrong one a jam. So in traffic it takes a fair sample.
            let is_fair =
                is_quiet || theirs.clone().count() >= places.members(place).len().min(tuning::FEW);
            let is_plain = places.trip(home, place).is_none() && is_fair;
            (near.len() <= tuning::FEWEST_FAR || is_plain)
                && survey.silent().all(|it| places.of(it) != Some(place))
                && (near.len() <= places.members(place).len() || places.founding(me).is_none())
                && theirs.all(|it| nearest.contains(it))
                && survey.has_any_within(places.trip(place, place).or(places.least_trip()))
                && [me, person].into_iter().all(|it| places.is_divisible(it))
        };
        let closest = nearest.iter().map(|it| it.1).find(|&it| places.of(it) != Some(home));
        let joins = closest.filter(may_join).and_then(|it| places.founding(it));
        let is_news = places.is_orphan(home)
            || joins.is_some()
            || !bands.is_empty()
            || is_rewired && link::is_calm(cx, me);
        is_news.then_some(Finding { near, joins, bands, trips, is_split })
    }

    pub fn claim(self, me: PersonId, places: &Places, roster: &Roster) -> Claim {
        tracing::debug!(bands = ?Vec::from_iter(self.bands.iter().map(Vec::len)), joins = self.joins.is_some(), near = ?self.near, "claims");
        let positions = |people: &Vec<PersonId>| positions(roster, people);
        let trip = |&(it, trip): &(PersonId, Trip)| Some(Trip { to: roster.position(it)?, ..trip });
        // Where the place has been read or stays as it is, the label is only for the trips.
        let is_same = self.joins.is_none() && self.near.len() == places.around(me).len();
        let stays = places.founding(me).filter(|_| is_same);
        let near = if places.is_divisible(me) && stays.is_none() { &self.near } else { &vec![me] };
        Claim {
            label: places.fresh(me),
            members: positions(near),
            bands: self.bands.iter().map(positions).collect(),
            sites: Box::from_iter(places.site(me).map(|site| (site, positions(near)))),
            chart: Some(Box::new(Chart {
                joins: self.joins.or(stays),
                trips: self.trips.iter().filter_map(trip).collect(),
            })),
            is_split: self.is_split,
        }
    }
}
