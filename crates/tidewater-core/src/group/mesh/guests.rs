//! Who tells a joiner of the group.
//!
//! It fetches the ledger from whoever greets it first, and that of a large group fills a thin link for seconds.
//! So one member of each place knocks, and greets it if it is near. All others leave it to them for a moment.

use std::collections::BTreeMap;

use super::{Mesh, gossip::Reason, link, places::Places};
use crate::{context::Context, group::common::Common, ids::PersonId, time::Instant, tuning};

/// Those who have just been invited to a large group that is in use.
#[derive(Default)]
pub struct Guests(BTreeMap<PersonId, Guest>);

struct Guest {
    /// Until when it is left to its neighbours.
    turn_at: Instant,
    is_new: bool,
}

impl Guests {
    /// These have been given seats.
    pub fn on_invited(&mut self, cx: &Context, places: &Places, people: Vec<PersonId>) {
        for person in people {
            let may_have_company = places.is_divisible(person) || places.around(person).len() > 1;
            let turn_at = cx.now + tuning::HEAD_STARTS.0 * may_have_company.into();
            self.0.insert(person, Guest { turn_at, is_new: true });
        }
    }

    /// Until when this node is not to greet someone.
    pub fn turn_at(&self, cx: &Context, places: &Places, person: PersonId) -> Option<Instant> {
        let turn_at = self.0.get(&person)?.turn_at;
        (cx.now < turn_at && !places.are_together(cx.me, person)).then_some(turn_at)
    }
}

/// Has one member greet each who is invited and has yet to join: whoever comes before it by ID.
pub fn welcome(cx: &mut Context, common: &mut Common) {
    let Common { id, keys, mesh, .. } = common;
    mesh.guests.0.retain(|&person, it| {
        mesh.places.of(person).is_some() && (it.is_new || cx.now < it.turn_at)
    });
    if !(mesh.is_large() && mesh.is_in_use) {
        return welcome_all(cx, common);
    }
    let (Some(head), Mesh { ring, places, gossip, guests, .. }) = (keys.head.epoch(), mesh) else {
        return;
    };
    let is_host = |it: &PersonId| {
        !guests.0.contains_key(it) && !places.sleeps(*it) && !ring.is_absent(cx, *it)
    };
    let hosts = Vec::from_iter(places.around(cx.me).iter().copied().filter(is_host));
    let host_of = |guest| hosts.iter().copied().max_by_key(|&it| (it < guest, it));
    let is_author = head.header.author == cx.me;
    let mut own = Vec::new();
    for (&person, guest) in guests.0.iter_mut().filter(|it| head.roster.lists(*it.0)) {
        if std::mem::take(&mut guest.is_new) && (is_author || host_of(person) == Some(cx.me)) {
            own.push(person);
        }
    }
    own.sort_by_key(|&it| host_of(it) != Some(cx.me));
    for guest in own.into_iter().take(tuning::FIRST_GUESTS) {
        let is_here = places.are_together(cx.me, guest);
        if !is_here && places.is_divisible(guest) {
            (0..link::tries(cx).div_ceil(2)).for_each(|_| link::knock(cx, *id, guest));
        }
        let is_senior = places.of(cx.me) < Some(tuning::COMPANY) && places.around(guest).len() == 1;
        if is_here || is_author {
            gossip.plan(guest, cx.now, Reason::Rumour);
        } else if is_senior {
            gossip.plan(guest, cx.now + 2 * tuning::HEAD_STARTS.0, Reason::Rumour);
        }
    }
}

/// Someone has echoed a knock.
pub fn on_echo(cx: &Context, mesh: &mut Mesh, person: PersonId, echo: link::Echo) {
    let Some(guest) = mesh.guests.0.get_mut(&person) else { return };
    let at_home = mesh.places.of(cx.me).and_then(|it| mesh.places.trip(it, it));
    let at_home = at_home.unwrap_or_default().max(link::pace_at_home(cx, 0).1);
    let is_near = match echo.site.zip(cx.transport.surroundings.site) {
        Some((theirs, own)) => theirs == own,
        None => echo.trip <= at_home + (2 * tuning::LEAST_GAP).max(at_home / 8),
    };
    if is_near {
        guest.turn_at = cx.now;
        mesh.gossip.plan(person, cx.now, Reason::Rumour);
    }
}

/// The same where all first leaves are fetched, so that whoever has none has yet to join.
fn welcome_all(cx: &Context, common: &mut Common) {
    let Common { keys, mesh: Mesh { ring, places, gossip, .. }, .. } = common;
    let (Some(head), members) = (keys.head.epoch(), keys.book.seats().standing()) else { return };
    let has_joined = |it: PersonId| keys.leaves.get(it).is_some();
    let (before, after) = members.split_at(members.partition_point(|&it| it <= cx.me));
    let next = after.iter().chain(before).copied();
    let greets = |it| has_joined(it) && places.are_together(cx.me, it) && !places.sleeps(it);
    let next = next.take_while(|&it| !greets(it));
    // Unless its subnet says where it is, each place does so, and it fetches from the nearest.
    let is_told_of = |it| places.is_divisible(it) || places.of(cx.me) < Some(tuning::COMPANY);
    let may_be_near = |it| {
        places.are_together(cx.me, it)
            || !places.around(it).iter().any(|&it| has_joined(it))
                && (is_told_of(it) || head.header.author == cx.me)
    };
    let guests = next.filter(|&it| !has_joined(it) && !ring.is_absent(cx, it) && may_be_near(it));
    // One who has just joined with a crowd does not yet know who else has.
    let is_informed = || 2 * members.iter().filter(|&&it| has_joined(it)).count() >= members.len();
    for guest in
        guests.take(tuning::FIRST_GUESTS).filter(|_| head.header.author == cx.me || is_informed())
    {
        gossip.plan(guest, cx.now, Reason::Rumour);
    }
}
