//! Carrying out a [survey](crate::push::survey).

use rand::{RngExt, seq::SliceRandom};

use super::common::Common;
use crate::{
    context::Context,
    net::{Class, Reach},
    positions::Positions,
    push::survey::{Sample, Step},
    wire::Talk,
};

/// Begins a survey if the round trips call for one, and takes its next step.
pub fn poll(cx: &mut Context, common: &mut Common) {
    let is_due = common.push.survey.is_due(cx.now);
    let Some(head) = common.keys.head.epoch().filter(|_| is_due).cloned() else { return };
    let net = &cx.transport.net;
    let sample = |&person| Sample {
        person,
        shares_label: common.is_at_home(cx, person),
        trip: net.least_round_trip_to(person),
    };
    let samples: Vec<_> = common.sync.partners.ring().iter().map(sample).collect();
    let goes_first =
        |it: &&Sample| it.shares_label && it.person < cx.me && net.reach(it.person) != Reach::Down;
    let rank = samples.iter().filter(goes_first).count();
    let mut pinged =
        match common.push.survey.poll(cx.now, &samples, rank, cx.transport.flight_time()) {
            Some(Step::Begin(people)) => {
                samples.iter().for_each(|sample| cx.transport.net.remeasure(sample.person));
                people
            }
            Some(Step::Ping(people)) => people,
            Some(Step::Claim(near)) => {
                tracing::debug!(near = near.len(), of = samples.len(), "claimed a place");
                let near = near.into_iter().chain([cx.me]);
                let near: Vec<_> = near.filter_map(|person| head.roster.position(person)).collect();
                let map = vec![(common.push.places.fresh(cx.rng.random()), Positions::new(&near))];
                return common.on_places(cx, &head.roster, &map);
            }
            None => return,
        };
    // Pings queue behind each other, and the same ones must not always be last.
    pinged.shuffle(&mut cx.rng);
    for person in pinged {
        cx.transport.talk(person, Class::Keys, common.id, Talk::Survey);
    }
}
