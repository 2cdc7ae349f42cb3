//! What the client reads of a group.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;

use super::{common::Common, pushes::Pushes};
use crate::{
    api::{self, SeatState, Standing, WaitReason},
    context::Context,
    epochs::{Keys, keyring::Known},
    ids::PersonId,
    ledger::seats::{Seat, Seats},
    link::Reach,
    time::Instant,
    tuning,
};

pub fn group(
    cx: &Context,
    common: &Common,
    pushes: &Pushes,
    now: Instant,
    standing: Standing,
    waiting: Option<WaitReason>,
) -> api::Group {
    let Common { id, keys, mail, repair, quota, .. } = common;
    let (members, former) =
        people(cx, common, pushes, now).partition(|member| member.seat == SeatState::Standing);
    let epoch = keys.head.epoch().zip(keys.head.key()).map(|(head, key)| api::Epoch {
        id: head.id,
        key_fingerprint: key.fingerprint(),
        roster: head.roster.to_vec(),
    });
    let flooding: BTreeSet<_> =
        quota.flooding(now).chain(mail.flooding(now)).chain(keys.leaves.flooding(now)).collect();
    api::Group {
        id: *id,
        name: keys.book.name().to_owned(),
        // Only the node can tell, which knows its other groups.
        is_request: false,
        standing,
        epoch,
        members,
        former,
        waiting: waiting.filter(|_| common.seats(cx.me)),
        to_go: repair.backlog.to_go().saturating_add(mail.inbox.withheld()),
        questions: keys.book.questions().collect(),
        old_states: keys.keyring.old_keys(),
        shortage: quota.shortage(cx, &keys.book),
        flooding: flooding.into_iter().filter(|&person| common.knows(person)).collect(),
        two_faced: mail.inbox.twins.two_faced().filter(|&person| common.seats(person)).collect(),
    }
}

/// Everyone who has or had a seat.
fn people(
    cx: &Context,
    common: &Common,
    pushes: &Pushes,
    now: Instant,
) -> impl Iterator<Item = api::Member> {
    // In a large group most members are never tried, and the neighbours are a sample of them.
    let neighbours = common.repair.rounds.neighbours();
    let answering = neighbours.iter().filter(|&&person| cx.links.reach(person) <= Reach::Far);
    let is_crowd_there = 2 * answering.count() > neighbours.len();
    let book = &common.keys.book;
    book.seats().all().map(move |(id, seat): (PersonId, Seat)| api::Member {
        id,
        name: book.profile(id).map(|profile| profile.name.clone()).unwrap_or_default(),
        seat: seat.state,
        added_by: seat.inviter,
        last_heard_ms_ago: (cx.links.heard_at(id).max(pushes.spoke_at(id)))
            .map(|at| (now - at).as_millis() as u64),
        in_reach: match cx.links.reach(id) {
            Reach::Untried => id == cx.me || pushes.spoke_at(id).is_some() || is_crowd_there,
            _ => common.spread.routes.reaches(cx, id),
        },
    })
}

pub fn epoch_tree(keys: &Keys) -> Vec<api::TreeEpoch> {
    let mine = keys.head.tag().into_iter().flat_map(|head| keys.keyring.ancestry(head));
    let mine: Vec<_> = mine.map(|known| known.epoch.id).collect();
    let vertex = |Known { epoch, .. }: &Known| api::TreeEpoch {
        id: epoch.id,
        parent: epoch.header.parent,
        author: epoch.header.author,
        on_my_branch: mine.contains(&epoch.id),
    };
    keys.keyring.all_recent().map(vertex).collect()
}

/// Pings a few of the members who have been silent, and one who is lost and may be back.
pub fn watch(cx: &mut Context, seats: &Seats) {
    let members = || seats.all().map(|(id, _)| id).filter(|&id| seats.stands(id));
    let patience = tuning::WATCHED_SILENCE_PER_MEMBER * members().count() as u32;
    let (lost, silent): (Vec<_>, Vec<_>) = members()
        .filter(|&id| id != cx.me && cx.links.heard_at(id).is_none_or(|at| cx.now - at > patience))
        .partition(|&id| cx.links.reach(id) == Reach::Lost);
    let mut chosen = silent.into_iter().sample(&mut cx.rng, tuning::WATCH_PINGS);
    chosen.extend(lost.into_iter().choose(&mut cx.rng));
    for id in chosen {
        cx.locate(id);
        cx.links.ping(cx.now, id);
    }
}
