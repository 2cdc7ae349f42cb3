//! Who [surveys](super::survey), when, and what it then claims.
//!
//! An orphan [place](super::places) is surveyed by its first member, or failing that by the next.
//! Any other is *checked* now and then, by a member who is drawn by lot for each item that is pushed.
//! So a quiet group is never checked. A check knocks at a sample, and goes on only if that is uneven.

use std::{cmp::Reverse, time::Duration};

use rand::{RngExt, seq::IteratorRandom};

use super::{
    link,
    places::{Places, TRIP_UNIT},
    ring::Ring,
    spreading,
    survey::{Band, Survey},
};
use crate::{
    context::Context,
    epochs::{header::Epoch, roster::Roster},
    group::common::Common,
    ids::PersonId,
    positions::Positions,
    seam::{GroupView, View},
    time::Instant,
    tuning,
    wire::{Chart, Claim, Label, Trip},
};

/// One node's part in one group's census.
#[derive(Default)]
pub struct Census {
    survey: Option<Survey>,
    /// Whether the group had no traffic when that began, which could make anyone seem far.
    is_quiet: bool,
    /// Otherwise a place is divided only if two surveys agree. These were near in the first, and these not.
    first: Option<[Vec<PersonId>; 2]>,
    /// Whether the one that is under way is the last of them, and so knocks at the whole place.
    is_whole: bool,
    /// This node's label when it last looked. A new one means that another has been quicker.
    label: Label,
    turn_at: Option<Instant>,
    drawn_at: Instant,
    rested_at: Instant,
    is_drawn: bool,
    /// Whether some at home are known to be there, though this node does not hear them.
    is_cut: bool,
    /// The same for a whole other place.
    is_bypassed: bool,
    /// When much of the group was last known to be silent.
    pub split_at: Option<Instant>,
}

impl Census {
    pub fn deadline(&self) -> Option<Instant> {
        self.survey.as_ref().map(|it| it.due_at).or(self.turn_at)
    }

    pub fn on_echo(&mut self, now: Instant, person: PersonId, echo: link::Echo) {
        self.survey.iter_mut().for_each(|it| it.on_echo(now, person, echo));
    }

    /// A member has fallen silent. If it is not the only one at home, part of the place may be cut off.
    pub fn on_silent(&mut self, cx: &mut Context, places: &Places, ring: &Ring, person: PersonId) {
        let is_home = |it: &PersonId| places.around(cx.me).contains(it);
        if is_home(&person) && ring.absent().filter(is_home).count() >= tuning::FEWEST_FAR {
            self.is_drawn |= cx
                .rng
                .random_ratio(1, tuning::SILENCES_PER_CHECK * places.around(cx.me).len() as u32);
        }
    }

    /// An item has come round from this member. If its place is silent here, the trunks should go that way too.
    pub fn on_item(&mut self, cx: &Context, places: &Places, ring: &Ring, author: PersonId) {
        if let Some((home, place)) = places.of(cx.me).zip(places.of(author))
            && (home != place && places.count() > 2 && ring.head.is_none())
            && ring.first_of(cx, places.members(place).iter().copied()).is_none()
        {
            self.is_bypassed |= is_open(cx, places) && !places.are_cut(home, place);
        }
    }

    /// Another member hears some whom this node does not. If they are at home, that is two places.
    pub fn on_helped(&mut self, cx: &Context, places: &Places, people: &[PersonId]) {
        let count = people.iter().filter(|&&it| places.are_together(cx.me, it)).count();
        self.is_cut |= count >= tuning::FEWEST_FAR && self.rested_at <= cx.now;
    }

    /// A member is back. If its place was only parted from this one by silence, the head looks again.
    pub fn on_return(&mut self, cx: &Context, places: &Places, is_head: bool, person: PersonId) {
        let pair = places.of(cx.me).zip(places.of(person)).filter(|(home, it)| home != it);
        self.is_drawn |= is_head && pair.is_some_and(|(home, it)| !places.are_apart(home, it));
    }

    fn begin_if_due(
        &mut self,
        cx: &mut Context,
        places: &Places,
        head: &Epoch,
        (is_ready, is_in_use): (bool, bool),
    ) {
        let turn = is_ready.then(|| turn(cx, places, head)).flatten();
        self.turn_at = turn.map(|wait| self.turn_at.unwrap_or(cx.now + wait));
        let is_turn = self.turn_at.take_if(|at| *at <= cx.now).is_some();
        let may_check = is_ready && is_open(cx, places);
        // A band that has been parted by silence may well be several places that don't hear each other.
        self.is_cut = may_check && (self.is_cut || is_turn && is_in_use);
        self.is_bypassed &= may_check;
        if std::mem::take(&mut self.is_drawn) && may_check
            || is_turn
            || self.is_cut
            || self.is_bypassed
        {
            self.is_quiet = !is_in_use && link::is_calm(cx, cx.me);
            self.survey = Some(begin(cx, places, self.is_quiet || self.is_cut, self.is_quiet));
            self.first = None;
        }
    }

    /// An item has been pushed here. Of a burst, only the first counts.
    pub fn draw_lot(&mut self, cx: &mut Context, misses_some: bool) {
        if cx.now - self.drawn_at >= tuning::LOT_REST {
            let is_troubled = misses_some || !link::is_calm(cx, cx.me);
            let odds = if is_troubled { tuning::CHECK_ODDS.1 } else { tuning::CHECK_ODDS.0 };
            self.drawn_at = cx.now;
            self.is_drawn |= cx.rng.random_ratio(1, odds);
        }
    }
}

/// Takes the next step. A node that is new to the group may have yet to hear of its map, and then not `is_ready`.
pub fn poll(cx: &mut Context, common: &mut Common, is_ready: bool) {
    let Common { id, keys, mesh, .. } = common;
    let (census, places) = (&mut mesh.census, &mesh.places);
    let head = keys.head.epoch().filter(|it| it.roster.len() >= tuning::FEWEST_SURVEYED);
    if std::mem::replace(&mut census.label, places.label(cx.me)) != census.label || head.is_none() {
        (census.survey, census.turn_at, census.is_drawn, census.is_cut) = Default::default();
    }
    let Some(head) = head else { return };
    if mesh.is_in_use && link::is_noisy(cx) {
        // A survey would part one place into many. Often it is its own knocks that show the loss.
        (census.survey, census.turn_at, census.is_drawn, census.is_cut) = Default::default();
        return;
    }
    if census.survey.is_none() {
        // A split is the muster's to find out, and each claim has all members compare their state again.
        census.is_drawn &= !mesh.sweep.is_told();
        let has_room = !mesh.is_in_use || cx.transport.yields_until().is_none();
        census.begin_if_due(cx, places, head, (is_ready && has_room, mesh.is_in_use));
    }
    let Some(survey) = census.survey.as_mut().filter(|it| it.due_at <= cx.now) else { return };
    let people = survey.step(cx.now, cx.view().trips(1), &mut cx.rng);
    people.iter().for_each(|&person| link::knock(cx, *id, person));
    if !people.is_empty() {
        return;
    }
    let mut far = far_bands(cx.me, places, survey, census.is_quiet);
    far.retain(|_| is_open(cx, places));
    let is_silent = |band: &Vec<PersonId>| survey.silent().any(|it| band.contains(&it));
    if std::mem::take(&mut census.is_cut) && far.iter().any(is_silent) {
        far.retain(is_silent);
    } else if let Some(sides) = census.first.take() {
        let all = far.concat();
        let count = |side: &[PersonId]| 4 * side.iter().filter(|it| all.contains(it)).count();
        far.retain(|_| {
            count(&sides[0]) <= sides[0].len() && count(&sides[1]) >= 3 * sides[1].len()
        });
        if !far.is_empty() && !std::mem::replace(&mut census.is_whole, true) {
            (census.survey, census.first) = (Some(begin(cx, places, true, false)), Some(sides));
            return;
        }
    } else if !far.is_empty() && !census.is_quiet {
        let (mut near, far) = (survey.people(), far.concat());
        near.retain(|it| places.are_together(cx.me, *it) && !far.contains(it));
        // A passing queue makes many a sample uneven, and a whole survey would add to that queue.
        census.is_whole = survey.silent().count() >= far.len()
            || places.around(cx.me).len() <= 2 * tuning::CHECKED_SAMPLE;
        *survey = if census.is_whole {
            begin(cx, places, true, false)
        } else {
            survey.anew(cx.now, [&near[..], &far].concat())
        };
        census.first = Some([near, far]);
        return;
    }
    let finding = Finding::new(cx.me, places, survey, far);
    (census.survey, census.is_drawn) = (None, false);
    // One who hears nobody may be in a jam, and must not try again at once.
    census.rested_at = cx.now + tuning::IDLE_ROUND;
    census.turn_at = Some(census.rested_at);
    let is_orphan = places.of(cx.me).is_some_and(|it| places.is_orphan(it));
    // Ways come and go with a split too, and the tree is then best left as it is.
    let is_whole = census.split_at.is_none_or(|at| cx.now - at > tuning::IDLE_ROUND);
    let may_rewire = std::mem::take(&mut census.is_bypassed) || is_whole && !mesh.sweep.is_told();
    let is_news = |it: &Finding| {
        it.changes_map(may_rewire && link::is_calm(cx, cx.me))
            || it.is_split && !mesh.was_split(cx.now)
    };
    if let Some(finding) = finding.filter(|it| is_orphan || is_news(it)) {
        let (claim, head) = (finding.claim(cx.me, places, &head.roster), head.clone());
        spreading::push_claim(cx, common, &head, claim);
    }
}

/// Whether it takes a survey to say who is with this node. Where there are routers, subnets do.
pub fn is_open(cx: &Context, places: &Places) -> bool {
    places.is_divisible(cx.me) && !link::is_routed(cx)
}

/// How long this node leaves the survey of its place to others, if that needs one.
fn turn(cx: &Context, places: &Places, head: &Epoch) -> Option<Duration> {
    let (me, home, author) = (cx.me, places.around(cx.me), head.header.author);
    (is_open(cx, places) || places.count() > 2 && head.roster.len() >= tuning::FEWEST_CHARTED)
        .then_some(())?;
    places.of(me).filter(|&it| it < tuning::MOST_PLACES_MEASURED && places.is_orphan(it))?;
    let is_blank = places.digest().serials == 0 && is_open(cx, places);
    // Whoever has invited a crowd is the first to know of it.
    let rank = home.iter().position(|&it| it == me)? + usize::from(is_blank);
    let rank = if is_blank && author == me { 0 } else { rank };
    let step = tuning::SURVEY_TURN.at(cx.view().trips(1));
    // A few newcomers cost little as a place of their own, and more may be about to come.
    let is_newcomer = !is_blank && places.label(me) == Label::default() && places.is_divisible(me);
    let gather = tuning::BUSY_ROUND * u32::from(is_newcomer && home.len() < tuning::FEW);
    Some(gather + step.mul_f32((1.0 + rank as f32).log2()))
}

/// A survey of this node's place or a sample of it, and of two who stand for each other place.
fn begin(cx: &mut Context, places: &Places, is_whole: bool, is_quiet: bool) -> Survey {
    let (me, (quiet, busy)) = (cx.me, tuning::SURVEY_PACES);

    let mut survey = Survey::new(
        cx.now,
        if is_quiet {
            quiet
        } else if link::is_calm(cx, me) {
            (busy.0 / 3, busy.1)
        } else {
            busy
        },
    );
    let count = match is_open(cx, places) {
        true if is_whole => places.around(me).len(),
        true => tuning::CHECKED_SAMPLE,
        false => 2,
    };
    let home = places.around(me).iter().copied().filter(|&it| it != me);
    survey.add(home.sample(&mut cx.rng, count));
    let knocks = (0..places.count()).map(|it| places.members(it).len()).sum::<usize>()
        * tuning::CHART_KNOCKS
        / places.count();
    let mut abroad = Vec::from_iter((0..places.count()).filter(|&it| Some(it) != places.of(me)));
    abroad.sort_by_key(|&place| Reverse(places.members(place).len()));
    for place in abroad.into_iter().take(tuning::MOST_PLACES_MEASURED) {
        // Two places become one only if all of a fair sample hear each other.
        let may_be_one = !is_quiet
            && places.is_divisible(me)
            && places.of(me).is_some_and(|home| !places.are_apart(home, place));
        let count = if may_be_one && places.count() <= tuning::DETOURS { tuning::FEW } else { 2 };
        let count = if places.count() > tuning::MOST_TRIPS { 1 } else { count };
        survey.chart(
            places.members(place).iter().copied().sample(&mut cx.rng, count),
            if link::is_routed(cx) { 1 } else { knocks.div_ceil(count) },
        );
    }
    survey
}

/// Those of this node's place who don't belong with it, by distance, and last the silent.
fn far_bands(me: PersonId, places: &Places, survey: &Survey, is_quiet: bool) -> Vec<Vec<PersonId>> {
    let (all, is_own) = (survey.bands(), |it: &PersonId| places.are_together(me, *it));
    let own = |band: &Band| Vec::from_iter(band.iter().map(|it| it.1).filter(is_own));
    let mut bands = Vec::from_iter(all.iter().map(own));
    // In a small place, even the nearest may be in another.
    let is_alone = is_quiet
        && places.around(me).len() < tuning::FEW
        && !survey.has_any_within(places.least_trip());
    bands.retain(|band| is_quiet || !band.is_empty());
    bands.drain(..usize::from(!is_alone).min(bands.len()));
    let heard = all.iter().flatten().filter(|it| is_own(&it.1)).count();
    let silent = Vec::from_iter(survey.silent().filter(is_own));
    // Behind a queue, distances say no more than who is behind it.
    let mut bands = if is_quiet { bands } else { vec![bands.concat()] };
    // A few who are silent are more likely switched off than cut off.
    bands.extend((8 * silent.len() > heard).then_some(silent));
    let fewest = if is_quiet { 1 } else { tuning::FEWEST_FAR };
    bands.retain(|band| band.len() >= fewest && places.is_divisible(me) && !all.is_empty());
    bands
}

/// What a survey means for the map.
struct Finding {
    /// Those who belong with the surveyor, the place that they join, and the rest of their own.
    near: Vec<PersonId>,
    joins: Option<Label>,
    bands: Vec<Vec<PersonId>>,
    /// The round trip to one member of each place that will result.
    trips: Vec<(PersonId, Trip)>,
    /// Whether a way has come or gone.
    is_rewired: bool,
    is_split: bool,
}

impl Finding {
    fn new(
        me: PersonId,
        places: &Places,
        survey: &Survey,
        bands: Vec<Vec<PersonId>>,
    ) -> Option<Finding> {
        let (home, all) = (places.of(me)?, survey.bands());
        let (mut near, nearest) = (places.members(home).to_vec(), all.first()?);
        near.retain(|it| !bands.iter().any(|band| band.contains(it)));
        let middle = |people: &[PersonId]| {
            let heard = Vec::from_iter(all.iter().flatten().filter(|it| people.contains(&it.1)));
            let (low, high) = (heard.get(heard.len().checked_sub(1)? / 2)?, heard[heard.len() / 2]);
            Some(((low.0 + high.0) / 2.0, low.1))
        };
        let abroad = (0..places.count()).filter(|&it| it != home).map(|it| places.members(it));
        let parts = abroad.chain(bands.iter().chain([&near]).map(Vec::as_slice));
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
            let was_far = places.are_apart(home, place)
                || places.is_orphan(home) && places.trip(home, place).is_some();
            (near.len() <= tuning::FEWEST_FAR || !was_far)
                && survey.silent().all(|it| places.of(it) != Some(place))
                && near.len() <= places.members(place).len()
                && theirs.all(|it| nearest.contains(it))
                && survey.has_any_within(places.trip(place, place).or(places.least_trip()))
                && [me, person].into_iter().all(|it| places.is_divisible(it))
        };
        let closest = nearest.iter().map(|it| it.1).find(|&it| places.of(it) != Some(home));
        let joins = closest.filter(may_join).and_then(|it| places.founding(it));
        Some(Finding { near, joins, bands, trips, is_rewired, is_split })
    }

    fn changes_map(&self, may_rewire: bool) -> bool {
        self.joins.is_some() || self.is_rewired && may_rewire || !self.bands.is_empty()
    }

    fn claim(self, me: PersonId, places: &Places, roster: &Roster) -> Claim {
        tracing::debug!(bands = ?Vec::from_iter(self.bands.iter().map(Vec::len)), joins = self.joins.is_some(), near = ?self.near, "claims");
        let positions = |people: &Vec<PersonId>| {
            Positions::new(&Vec::from_iter(people.iter().filter_map(|&it| roster.position(it))))
        };
        let trip = |&(it, trip): &(PersonId, Trip)| Some(Trip { to: roster.position(it)?, ..trip });
        // Where the place has been read, the label is only for the trips.
        let near = if places.is_divisible(me) { &self.near } else { &vec![me] };
        Claim {
            label: places.fresh(me),
            members: positions(near),
            bands: self.bands.iter().map(positions).collect(),
            sites: Box::from_iter(places.site(me).map(|site| (site, positions(near)))),
            chart: Some(Box::new(Chart {
                joins: self.joins,
                trips: self.trips.iter().filter_map(trip).collect(),
            })),
            is_split: self.is_split,
        }
    }
}
