//! Greeting those who are invited, until they have joined.
//!
//! A guest keeps a hello only in memory, and only while it can fetch the ledger. So a split or a restart may
//! leave it knowing nothing of the group, although the hello was acknowledged. Only its leaf shows that it knows.

use super::{Mesh, gossip::Reason, link};
use crate::{
    context::Context,
    group::common::Common,
    ids::PersonId,
    seam::{Reach, View},
    time::Instant,
    tuning,
};

/// When this node first greeted its guests, and when it does so again.
#[derive(Default)]
pub struct Welcome {
    since: Instant,
    again_at: Option<Instant>,
}

impl Welcome {
    pub fn deadline(&self) -> Option<Instant> {
        self.again_at
    }

    /// The keys have changed, and with them perhaps the guests.
    pub fn begin(&mut self, cx: &Context, common: &mut Common) {
        let guests = own_guests(cx, common);
        // In a large group many who have joined have no leaf here, and the next push finds the others.
        let is_open = !guests.is_empty() && !common.mesh.is_large();
        let again_at = cx.now + tuning::WELCOME_WAIT;
        self.again_at = is_open.then(|| self.again_at.map_or(again_at, |at| at.min(again_at)));
        self.since = cx.now;
        guests.into_iter().for_each(|it| common.mesh.gossip.plan(it, cx.now, Reason::Rumour));
    }

    /// Greets those again who have neither joined nor spoken, after twice as long each time.
    pub fn poll(&mut self, cx: &Context, common: &mut Common) {
        if self.again_at.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        let age = cx.now - self.since;
        for guest in own_guests(cx, common) {
            self.again_at =
                (age < tuning::FRESH_NEWS).then(|| cx.now + age.max(tuning::WELCOME_WAIT));
            // A hello that has not arrived is still on its way, or is owed.
            let was_told = cx.view().reach(guest) == Reach::Up
                && !link::has_frame_for(cx, guest, |it| it.is_hello && it.group == common.id)
                && common.mesh.gossip.owed().all(|it| it != guest);
            let is_quiet =
                cx.view().heard_at(guest).is_none_or(|at| cx.now - at > tuning::WELCOME_WAIT / 2);
            if was_told && is_quiet && link::is_calm(cx, guest) {
                common.mesh.gossip.forget(guest);
                common.mesh.gossip.tell(guest, cx.now);
            }
        }
    }
}

/// Those whom this node greets. Each guest has one member for that: whoever comes before it by ID.
fn own_guests(cx: &Context, common: &Common) -> Vec<PersonId> {
    let Common { keys, mesh: Mesh { ring, places, .. }, .. } = common;
    let (Some(head), members) = (keys.head.epoch(), keys.book.seats().standing()) else {
        return Vec::new();
    };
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
    guests
        .take(tuning::FIRST_GUESTS)
        .filter(|_| head.header.author == cx.me || is_informed())
        .collect()
}
