//! Who [surveys](super::survey), when, and what it then claims.
//!
//! A survey that is made behind a queue adds to it, and makes the map worse. So each has an [`Occasion`],
//! and begins with the few knocks that can show it to be needless. Only its last stage knocks abroad.

use std::{cmp::Reverse, time::Duration};

use rand::{RngExt, seq::IteratorRandom};

use super::{
    Mesh,
    asker::Peers,
    finding::{self, Finding},
    link,
    places::Places,
    ring::Ring,
    spreading,
    survey::Survey,
};
use crate::{
    context::Context, epochs::header::Epoch, group::common::Common, ids::PersonId, seam::View,
    time::Instant, tuning, wire::Label,
};

/// Why a node surveys, the weakest first.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Occasion {
    /// It has been drawn by lot, as an item was pushed, to see whether its place is even.
    Check,
    /// A member of this place is back, which only silence has parted from its own.
    Return(PersonId),
    /// It does not hear these, though another member does.
    Cut(Vec<PersonId>),
    /// No member has surveyed its place.
    Orphan,
}

/// What the survey that is under way is to show.
enum Stage {
    /// Whether a sample of the place is uneven,
    Sample,
    /// and whether the same ones are near and far once more.
    Again([Vec<PersonId>; 2]),
    /// Whether those who seem cut off stay silent.
    Silence,
    /// Who of the whole place is far, if those two surveys were right.
    Whole([Vec<PersonId>; 2]),
    /// Who is here, and how far the other places are. Distances at home count only if the group `is_quiet`.
    Chart { is_quiet: bool },
}

/// One node's part in one group's census.
#[derive(Default)]
pub struct Census {
    survey: Option<(Survey, Stage)>,
    occasion: Option<Occasion>,
    /// This node's label when it last looked. A new one means that another has been quicker.
    label: Label,
    turn_at: Option<Instant>,
    lot_at: Instant,
    /// Whether someone at home has been taken for absent since the last lot, and was not.
    has_erred: bool,
    rested_at: Instant,
    /// When much of the group was last known to be silent.
    pub split_at: Option<Instant>,
}

impl Census {
    pub fn deadline(&self) -> Option<Instant> {
        self.survey.as_ref().map(|it| it.0.due_at).or(self.turn_at)
    }

    pub fn on_echo(&mut self, now: Instant, person: PersonId, echo: link::Echo) {
        self.survey.iter_mut().for_each(|it| it.0.on_echo(now, person, echo));
    }

    /// Another member hears these, or their items have come round. If this node does not, then at home
    /// that is two places, and abroad it is a way that no trunk should take.
    pub fn on_bypassed(&mut self, cx: &Context, places: &Places, ring: &Ring, people: &[PersonId]) {
        let is_news = |it: &&PersonId| match places.of(cx.me).zip(places.of(**it)) {
            Some((home, place)) if home != place => {
                (places.count() > 2 && ring.head.is_none() && !ring.is_crowded(cx, places, **it))
                    && places.towards(home, place, |_| true) == Some(place)
                    && ring.first_of(cx, places.members(place).iter().copied()).is_none()
                    && !places.are_cut(home, place)
            }
            _ => people.len() >= tuning::FEWEST_FAR && is_open(cx, places),
        };
        let people = Vec::from_iter(people.iter().filter(is_news).copied());
        if !people.is_empty() && self.rested_at <= cx.now {
            self.note(Occasion::Cut(people));
        }
    }

    /// A member is back. If its place was only parted from this one by silence, the head looks again.
    /// If it is at home, it may have been behind a full link.
    pub fn on_return(&mut self, cx: &Context, places: &Places, is_head: bool, person: PersonId) {
        self.has_erred |= places.count() > 1 && places.are_together(cx.me, person);
        let is_parted = places
            .of(cx.me)
            .zip(places.of(person))
            .is_some_and(|(home, it)| home != it && places.trip(home, it).is_none())
            && !places.are_joined(cx.me, person);
        if is_head && is_parted && is_open(cx, places) {
            self.note(Occasion::Return(person));
        }
    }

    /// An item has been pushed here. Of a burst, only the first counts.
    pub fn draw_lot(&mut self, cx: &mut Context, is_senior: bool) {
        if cx.now >= self.lot_at {
            // A head writes to everyone, so it is the first to see that some are behind a queue. Its deputy sees if it is.
            let is_troubled =
                is_senior && (std::mem::take(&mut self.has_erred) || link::has_strays(cx));
            let odds = if is_troubled { 1 } else { tuning::CHECK_ODDS };
            self.lot_at =
                cx.now + if is_troubled { tuning::BUSY_ROUND } else { tuning::RESTLESS_ROUND };
            // Where much is lost by chance, a check would part one place into many.
            // So would one behind a queue that all share, which it would add to.
            let is_blurred = link::is_noisy(cx) || link::is_short_of_air(cx, cx.me) && !is_troubled;
            if cx.rng.random_ratio(1, odds) && !is_blurred {
                self.note(Occasion::Check);
            }
        }
    }

    fn note(&mut self, occasion: Occasion) {
        self.occasion = self.occasion.take().max(Some(occasion));
    }
}

/// Takes the next step. A node that is new to the group may have yet to hear of its map, and then not `is_ready`.
pub fn poll(cx: &mut Context, common: &mut Common, is_ready: bool) {
    let Common { id, keys, mesh, .. } = common;
    let head = keys.head.epoch().filter(|it| it.roster.len() >= tuning::FEWEST_SURVEYED);
    let (census, label) = (&mut mesh.census, mesh.places.label(cx.me));
    if std::mem::replace(&mut census.label, label) != label || head.is_none() {
        (census.survey, census.turn_at, census.occasion) = Default::default();
    }
    let Some(head) = head else { return };
    if census.survey.is_none() {
        mesh.census.survey = begin(cx, mesh, head, is_ready);
    }
    let (census, places) = (&mut mesh.census, &mesh.places);
    let Some((survey, _)) = census.survey.as_mut().filter(|it| it.0.due_at <= cx.now) else {
        return;
    };
    if mesh.is_in_use {
        survey.set_pace(pace(cx, false));
    }
    let people = survey.step(cx.now, cx.view().trips(1), &mut cx.rng);
    people.iter().for_each(|&person| link::knock(cx, *id, person));
    let Some((survey, stage)) = census.survey.take_if(|_| people.is_empty()) else { return };
    census.occasion = None;
    let claim = match stage {
        Stage::Chart { is_quiet } => {
            // A queue that talk has made since it began would cut every place into bands.
            let is_quiet = is_quiet && !(mesh.is_in_use && cx.view().is_congested());
            // One who hears nobody may be in a jam, and must not try again at once.
            census.rested_at = cx.now + tuning::BUSY_ROUND;
            census.turn_at = Some(cx.now + tuning::IDLE_ROUND);
            let is_uneven = survey.sides()[1].iter().any(|&it| places.are_together(cx.me, it));
            census.occasion =
                (is_uneven && !is_quiet && !link::is_noisy(cx)).then_some(Occasion::Check);
            Finding::new(cx, places, &survey, is_quiet)
                .map(|it| it.claim(cx.me, places, &head.roster))
        }
        Stage::Whole(sides) => finding::strays(cx.me, places, &survey, &sides, &head.roster),
        stage => return census.survey = go_on(cx, places, &survey, stage),
    };
    if let Some(claim) = claim {
        let head = head.clone();
        spreading::push_claim(cx, common, &head, claim);
        common.mesh.census.label = common.mesh.places.label(cx.me);
    }
}

/// The first stage of the survey that is due, if one is.
fn begin(
    cx: &mut Context,
    mesh: &mut Mesh,
    head: &Epoch,
    is_ready: bool,
) -> Option<(Survey, Stage)> {
    let Mesh { census, places, ring, sweep, is_in_use, .. } = mesh;
    let has_room = is_ready && (!*is_in_use || cx.transport.yields_until().is_none());
    let is_calm = !ring.grace.is_long(cx.now) && !cx.view().is_congested();
    let turn = (has_room && (is_calm || !*is_in_use || places.digest().serials == 0))
        .then(|| turn(cx, places, head))
        .flatten();
    census.turn_at = turn.map(|wait| census.turn_at.unwrap_or(cx.now + wait));
    let turn = census.turn_at.take_if(|at| *at <= cx.now).map(|_| Occasion::Orphan);
    let mut survey = Survey::new(cx.now, pace(cx, false));
    match census.occasion.take().max(turn).filter(|_| {
        has_room || is_ready && places.around(cx.me).len() <= tuning::MOST_LOOKED_AFTER
    })? {
        Occasion::Check if sweep.is_told() && !link::has_strays(cx) || !is_open(cx, places) => None,
        Occasion::Check => {
            survey.add(neighbours(cx.me, places).sample(&mut cx.rng, tuning::FEW));
            let mut known =
                Vec::from_iter(neighbours(cx.me, places).filter(|&it| !link::is_silent(cx, it)));
            known.sort_by_cached_key(|&it| Reverse(cx.transport.distance(it)));
            survey.add(known.into_iter().take(tuning::CHECKED_SAMPLE - tuning::FEW));
            survey.is_silence_far = link::has_strays(cx);
            Some((survey, Stage::Sample))
        }
        Occasion::Return(person) => {
            let (mut survey, stage) = chart(cx, places, false, false);
            // Two places become one only if all of a fair sample hear each other.
            survey.add(places.around(person).iter().copied().sample(&mut cx.rng, tuning::FEW));
            Some((survey, stage))
        }
        Occasion::Cut(people) => {
            survey.add(people);
            survey.insist(link::tries(cx).into());
            Some((survey, Stage::Silence))
        }
        Occasion::Orphan => {
            let is_quiet = !*is_in_use && link::is_calm(cx, cx.me);
            Some(chart(cx, places, true, is_quiet))
        }
    }
}

/// The stage that follows one, unless that has shown nothing amiss.
fn go_on(
    cx: &mut Context,
    places: &Places,
    last: &Survey,
    stage: Stage,
) -> Option<(Survey, Stage)> {
    let mut survey = Survey::new(cx.now, pace(cx, false));
    survey.is_silence_far = last.is_silence_far;
    // One senior on the wrong side has the whole place talk across the link.
    let fewest = if last.is_silence_far { 1 } else { tuning::FEWEST_FAR };
    match stage {
        // A passing queue makes many a sample uneven, and a whole survey would add to that queue.
        Stage::Sample => {
            let sides = Some(last.sides()).filter(|it| it[1].len() >= fewest)?;
            survey.add(sides.concat());
            Some((survey, Stage::Again(sides)))
        }
        Stage::Again(first) => {
            let mut sides = last.sides();
            (0..2).for_each(|at| sides[at].retain(|it| first[at].contains(it)));
            let has_company = last.is_silence_far || sides[0].len() >= fewest;
            (has_company && sides[1].len() >= fewest).then_some(())?;
            survey.add(neighbours(cx.me, places));
            Some((survey, Stage::Whole(sides)))
        }
        Stage::Silence => {
            let (home, abroad): (Vec<_>, Vec<_>) =
                last.silent().partition(|&it| places.are_together(cx.me, it));
            let is_parted = home.len() >= tuning::FEWEST_FAR;
            let is_cut = is_parted || abroad.iter().any(|&it| link::is_calm(cx, it));
            let (mut survey, stage) = is_cut.then(|| chart(cx, places, is_parted, false))?;
            survey.chart(abroad, 1);
            survey.is_silence_far = is_parted && !link::is_calm(cx, cx.me);
            Some((survey, stage))
        }
        _ => None,
    }
}

fn neighbours(me: PersonId, places: &Places) -> impl Iterator<Item = PersonId> {
    places.around(me).iter().copied().filter(move |&it| it != me)
}

fn pace(cx: &Context, is_quiet: bool) -> (Duration, usize) {
    match tuning::SURVEY_PACES {
        (quiet, _) if is_quiet => quiet,
        (_, (gap, echoes)) if link::is_calm(cx, cx.me) => (gap / 3, echoes),
        (_, busy) => busy,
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
fn chart(cx: &mut Context, places: &Places, is_whole: bool, is_quiet: bool) -> (Survey, Stage) {
    let (me, mut survey) = (cx.me, Survey::new(cx.now, pace(cx, is_quiet)));
    let count = match is_open(cx, places) {
        true if is_whole => places.around(me).len(),
        true => tuning::CHECKED_SAMPLE,
        false => 2,
    };
    survey.add(neighbours(me, places).sample(&mut cx.rng, count));
    let knocks = (0..places.count()).map(|it| places.members(it).len()).sum::<usize>()
        * tuning::CHART_KNOCKS
        / places.count();
    let mut abroad = Vec::from_iter((0..places.count()).filter(|&it| Some(it) != places.of(me)));
    abroad.sort_by_key(|&place| Reverse(places.members(place).len()));
    let mut most = tuning::MOST_PLACES_MEASURED;
    // A new trunk would lead to one of the nearest.
    if let Some(home) = places.of(me).filter(|&it| !places.is_orphan(it)) {
        abroad.sort_by_key(|&it| {
            (!places.are_cut(home, it), places.trip(home, it).unwrap_or(Duration::MAX))
        });
        most = tuning::FEW;
    }
    for place in abroad.into_iter().take(most) {
        let members = places.members(place).iter().copied();
        if is_quiet
            && is_open(cx, places)
            && places.count() <= tuning::FEW
            && !places.is_orphan(place)
        {
            // Those whom their own surveyor has found equally near may not be so from here.
            survey.chart(members.clone(), tuning::FEWEST_ECHOES);
        }
        if places.count() == 2 && is_open(cx, places) {
            // The two may be one, which a split has parted.
            survey.add(members.clone().sample(&mut cx.rng, tuning::FEW));
        }
        let count = if places.count() > tuning::MOST_TRIPS { 1 } else { 2 };
        let echoes = match is_quiet {
            _ if link::is_routed(cx) => 1,
            true => knocks.div_ceil(count),
            false => 1 + usize::from(places.count() <= tuning::FEW),
        };
        survey.chart(members.sample(&mut cx.rng, count), echoes);
    }
    (survey, Stage::Chart { is_quiet })
}
