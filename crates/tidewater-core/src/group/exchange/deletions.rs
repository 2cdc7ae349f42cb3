//! Word of a deletion, between former members.
//!
//! Someone who is out may read what was written in their seats until they delete the group, and needs
//! others' copies after a lost disk. So a hidden copy waits for that word, and asks when nothing else is lacking.

use rand::seq::IteratorRandom;

use super::accounts;
use crate::{
    api::SeatState,
    context::Context,
    group::common::Common,
    ids::PersonId,
    records::{Key, Table},
    seam::{Class, Output},
    tuning,
    wire::Talk,
};

/// Whether someone has said that they have deleted the group, and has had no seat since.
pub fn has_deleted(cx: &Context, common: &Common, person: PersonId) -> bool {
    let last = common.keys.book.seats().get(person).filter(|it| it.state != SeatState::Overturned);
    let said = cx.records.get::<Option<u32>>(&key(common, person));
    said.is_some_and(|generation| generation >= last.map(|it| it.generation))
}

/// Asks a few of those whose word would let this node's messages go.
pub fn ask(cx: &mut Context, common: &mut Common) {
    let mut holders = Vec::new();
    let suppose = |it| {
        holders.extend((!has_deleted(cx, common, it)).then_some(it));
        true
    };
    if accounts::permit_if(cx, common, suppose).is_some() {
        for holder in holders.into_iter().sample(&mut cx.rng, tuning::OUTSIDERS_GREETED) {
            common.remember(cx, holder);
            say(cx, common, holder, true);
        }
    }
}

/// A peer has deleted the group, when their last seat had this generation.
pub fn on_word(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    (generation, is_question): (Option<u32>, bool),
) {
    let is_reader = common.knows(peer) || common.mail.archive.total_for(peer).count > 0;
    if !common.is_dismissed || !is_reader || accounts::ask_whether_left(cx, common, peer) {
        return;
    }
    if !common.seats(peer) && !has_deleted(cx, common, peer) {
        cx.records.put(&key(common, peer), &generation);
        common.deletions_heard += u32::from(has_deleted(cx, common, peer));
    }
    if is_question {
        say(cx, common, peer, false);
    }
}

fn say(cx: &mut Context, common: &Common, to: PersonId, is_question: bool) {
    debug_assert!(common.is_dismissed, "on this word the last copies may go");
    let generation = common.keys.book.seats().get(cx.me).map(|it| it.generation);
    cx.records.sync_before_sending();
    cx.emit(Output::Say(to, Class::Request, common.id, Talk::Deleted(generation, is_question)));
}

fn key(common: &Common, person: PersonId) -> Key {
    Key::of(Table::Deleter, common.id).and(person.0)
}
