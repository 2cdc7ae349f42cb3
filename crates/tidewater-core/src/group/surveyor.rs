//! Carrying out a [survey](crate::push::survey).

use std::collections::BTreeMap;

use rand::{RngExt, seq::SliceRandom};

use super::common::Common;
use crate::{
    context::Context,
    epochs::roster::Roster,
    ids::PersonId,
    net::{Class, Reach},
    positions::Positions,
    push::{
        places::Label,
        survey::{BEYOND, Sample, Step},
    },
    tuning,
    wire::Talk,
};

/// Begins a survey if the round trips call for one, and takes its next step.
pub fn poll(cx: &mut Context, common: &mut Common) {
    let is_due = common.push.survey.is_due(cx.now);
    let Some(head) = common.keys.head.epoch().filter(|_| is_due).cloned() else { return };
    let (samples, pause) = (samples(cx, common), cx.transport.trips(tuning::SURVEY_PASS_TRIPS));
    match common.push.survey.poll(cx.now, &samples, pause) {
        Some(Step::Ping(mut people)) => {
            // Pings queue behind each other, and the same ones must not always be last.
            people.shuffle(&mut cx.rng);
            for person in people {
                cx.transport.talk(person, Class::Keys, common.id, Talk::Survey);
            }
        }
        Some(Step::Claim(near)) => claim(cx, common, &head.roster, near),
        None => {}
    }
}

/// A member is measuring the way to this node.
pub fn on_ping(cx: &Context, common: &mut Common, peer: PersonId) {
    if peer < cx.me && common.seats(peer) {
        let samples = samples(cx, common);
        common.push.survey.on_ping(cx.now, peer, &samples);
    }
}

/// Gives this node and those near it one label. If some have a higher one already, that will do.
fn claim(cx: &mut Context, common: &mut Common, roster: &Roster, mut near: Vec<PersonId>) {
    let places = &common.push.places;
    let highest = near.iter().map(|&person| places.of(person).label).max();
    let label =
        highest.filter(|&it| it > places.of(cx.me).label).unwrap_or(places.fresh(cx.rng.random()));
    tracing::debug!(near = near.len(), ?label, "claimed a place");
    near.push(cx.me);
    let near: Vec<_> = near.into_iter().filter_map(|person| roster.position(person)).collect();
    common.on_places(cx, roster, &vec![(label, Positions::new(&near))]);
}

/// The other members, in order of ID.
fn samples(cx: &Context, common: &Common) -> Vec<Sample> {
    let (net, has_labels) = (&cx.transport.net, common.push.places.has_labels());
    let (label, mut counts) = (|person| common.push.places.of(person).label, BTreeMap::new());
    let sample = |&person| {
        let count: &mut usize = counts.entry(label(person)).or_default();
        let is_live = net.reach(person) < Reach::Suspect && !net.is_relayed(person);
        *count += usize::from(is_live);
        let is_first = is_live && *count <= tuning::CARRIERS;
        let is_landmark = is_first && label(cx.me) == Label(0) && label(person) > Label(0);
        let shares_label = common.is_at_home(cx, person);
        let goes_first = shares_label && is_live && person < cx.me;
        let trips = net.least_round_trip_to(person).zip(net.round_trip_to(person));
        // Silence or a relay's delay says nothing of a thin link. But where there are camps, two
        // that can't hear each other are two places as well.
        let trips = if is_live { trips } else { has_labels.then_some((BEYOND, BEYOND)) };
        Sample { person, shares_label, goes_first, is_landmark, trips }
    };
    common.keys.book.seats().standing().iter().filter(|&&it| it != cx.me).map(sample).collect()
}
