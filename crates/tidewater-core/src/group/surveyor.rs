//! Carrying out a [survey](crate::push::survey).

use rand::RngExt;

use super::common::Common;
use crate::{
    context::Context,
    positions::Positions,
    push::survey::{Sample, Step, Survey},
    tuning,
};

/// Begins a survey if the round trips call for one, and takes its next step.
pub fn poll(cx: &mut Context, common: &mut Common, survey: &mut Survey) {
    let Some(head) = common.keys.head.epoch().cloned() else { return };
    if !survey.is_due(cx.now) {
        return;
    }
    let sample = |&person| Sample {
        person,
        shares_label: common.is_at_home(cx, person),
        trip: cx.transport.net.least_round_trip_to(person),
    };
    let samples: Vec<_> = common.sync.partners.ring().iter().map(sample).collect();
    // The more members may have noticed the same, the longer each waits for the first.
    let wait = cx.up_to(tuning::SURVEY_WAIT_PER_MEMBER * samples.len() as u32);
    match survey.poll(cx.now, &samples, wait, cx.transport.flight_time()) {
        Some(Step::Ping(people)) => people.into_iter().for_each(|it| cx.transport.ping(it)),
        Some(Step::Claim(near)) => {
            let near = near.into_iter().chain([cx.me]);
            let near: Vec<_> = near.filter_map(|person| head.roster.position(person)).collect();
            let map = vec![(common.push.places.fresh(cx.rng.random()), Positions::new(&near))];
            common.on_places(cx, &head.roster, &map);
        }
        None => {}
    }
}
