//! Pinging members while the client looks at a group.

use crate::{
    context::Context,
    group::{pushes::Pushes, view::is_in_reach},
    ids::PersonId,
    seam::{Reach, View},
    tuning,
};

/// Keeps "in reach" true while someone looks.
///
/// To ping all of a large group all the time would cost more than its chat. So a few are pinged,
/// and many more for each of those who turns out not to be as was believed.
#[derive(Default)]
pub struct Lookout {
    /// Who was pinged last time, and whether they were believed to be in reach.
    pinged: Vec<(PersonId, bool)>,
}

impl Lookout {
    pub fn look(&mut self, cx: &mut Context, members: &[PersonId], pushes: &Pushes) {
        let is_surprise = |&&(person, was): &&(_, bool)| is_in_reach(cx, pushes, person) != was;
        let count = tuning::WATCH_PINGS * (1 + 2 * self.pinged.iter().filter(is_surprise).count());
        let net = cx.view();
        let heard_at = |person| net.heard_at(person).max(pushes.spoke_at(person));
        let is_silent =
            |&it: &PersonId| heard_at(it).is_none_or(|at| cx.now - at > tuning::WATCHED_SILENCE);
        let (mut doubtful, gone): (Vec<_>, Vec<_>) = members
            .iter()
            .copied()
            .filter(is_silent)
            .partition(|&it| net.reach(it) < Reach::Suspect);
        doubtful.sort_by_key(|&person| heard_at(person));
        doubtful.truncate(count);
        self.pinged =
            doubtful.iter().map(|&person| (person, is_in_reach(cx, pushes, person))).collect();
        doubtful.into_iter().for_each(|person| cx.transport.ping(person));
        gone.into_iter().for_each(|person| cx.transport.seek(person, false));
    }
}
