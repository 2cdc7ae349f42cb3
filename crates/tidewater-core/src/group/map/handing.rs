//! Handing members' last fixes to a peer who has missed their push. Their authors may never be heard again.
//!
//! An offer goes with each hello until the peer has shown that it lacks none, so the hellos' rounds are
//! all the retrying that there is. A fix goes only to those who could read its push and are still trusted.

use std::collections::BTreeMap;

use rand::RngExt;

use super::{
    originals::Original,
    sightings::{self, Way},
};
use crate::{
    codec,
    context::Context,
    epochs::roster::Roster,
    group::common::Common,
    ids::PersonId,
    messages::fix::{FixBatch, FixTalk, HandedFix},
    seam::{Class, Demand, GroupOutput, Output, View},
    tuning,
    wire::{Positions, Talk},
};

/// Whether a peer is to be offered the fixes that this node holds.
pub fn is_owed(common: &Common, peer: PersonId) -> bool {
    common.sightings.originals.may_be_lacked_by(peer) && common.clears(peer)
}

/// A hello is on its way to a peer.
pub fn offer(cx: &mut Context, common: &Common, peer: PersonId) {
    if is_owed(common, peer) && are_trusted(cx, common, peer) {
        say(cx, common, peer, FixTalk::Offer(digest(common, peer)));
    }
}

pub fn on_talk(cx: &mut Context, common: &mut Common, peer: PersonId, talk: FixTalk) {
    if !are_trusted(cx, common, peer) {
        return;
    }
    match talk {
        FixTalk::Offer(theirs) if theirs == digest(common, peer) => {
            common.sightings.originals.on_level(peer);
            say(cx, common, peer, FixTalk::Same(theirs));
        }
        FixTalk::Offer(_) => list(cx, common, peer),
        FixTalk::Same(theirs) if theirs == digest(common, peer) => {
            common.sightings.originals.on_level(peer)
        }
        FixTalk::Same(_) => {}
        FixTalk::Held(counts) => _ = give(cx, common, peer, counts.into_iter().collect()),
        FixTalk::Batch(batch) => {
            if take(cx, common, peer, &batch).is_some_and(|taken| taken > 0) {
                // The bootstrap peer may have more, and this node's neighbours have probably missed the same.
                list(cx, common, peer);
                common.emit(cx, GroupOutput::Rumour);
            }
        }
    }
}

fn are_trusted(cx: &Context, common: &Common, peer: PersonId) -> bool {
    common.clears(cx.me)
        && common.clears(peer)
        && !common.is_revoked(cx, peer)
        && !common.may_be_revoked(cx, peer)
}

fn digest(common: &Common, peer: PersonId) -> [u8; 8] {
    codec::hash("fixes", &Vec::from_iter(common.sightings.originals.counts_for(peer)))
}

/// Tells a peer what this node holds. That says nothing of where anyone is.
fn list(cx: &mut Context, common: &Common, peer: PersonId) {
    let counts = common.sightings.originals.counts();
    let counts = counts.map(|(author, count)| (codec::prefix(&author.0), count));
    say(cx, common, peer, FixTalk::Held(counts.collect()));
}

/// Gives a peer some of the fixes that are later than those that it has listed.
fn give(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    theirs: BTreeMap<[u8; 8], u32>,
) -> Option<()> {
    let originals = &mut common.sightings.originals;
    let is_later = |&(author, count): &(PersonId, u32)| {
        theirs.get(&codec::prefix::<8>(&author.0)).is_none_or(|&it| it < count)
    };
    let later = Vec::from_iter(originals.counts_for(peer).filter(is_later));
    if later.is_empty() {
        originals.on_level(peer);
        return None;
    }
    cx.view().has_room(Demand::Answer(Class::Bulk)).then_some(())?;
    let head = common.keys.keyring.recent(common.keys.head.tag()?)?;
    let hand = |Original { fix, pushed_s_ago, readers }| {
        debug_assert!(readers.lists(peer), "a fix goes only to those who could read its push");
        let readers = readers.iter().filter_map(|&it| head.epoch.roster.position(it));
        HandedFix { fix, pushed_s_ago, readers: Positions::new(&Vec::from_iter(readers)) }
    };
    let fixes = later.iter().filter_map(|it| originals.get(cx, it.0));
    let fixes = Vec::from_iter(fixes.take(tuning::FIXES_PER_BATCH).map(hand));
    let batch = FixBatch::new((&head.epoch, head.own_key()?), cx.me, cx.rng.random(), &fixes)?;
    say(cx, common, peer, FixTalk::Batch(batch));
    Some(())
}

/// Says how many were new. Those that it can't open yet, or can't date after a stall, are offered again.
fn take(
    cx: &mut Context,
    common: &mut Common,
    bootstrap_peer: PersonId,
    batch: &FixBatch,
) -> Option<usize> {
    let known = common.keys.keyring.recent(batch.epoch).filter(|_| cx.backlog_since().is_none())?;
    let (fixes, roster) =
        (batch.open(&known.epoch, known.own_key()?, bootstrap_peer)?, known.epoch.roster.clone());
    let mut taken = 0;
    for HandedFix { fix, pushed_s_ago, readers } in fixes.into_iter().take(tuning::FIXES_PER_BATCH)
    {
        let readers = readers.within(roster.len()).map(|at| roster[usize::from(at)]);
        let original = Original { fix, pushed_s_ago, readers: Roster::new(readers.collect()) };
        let is_new =
            original.fix.is_sound(common.id) && sightings::take(cx, common, original, Way::Handed);
        taken += usize::from(is_new);
    }
    Some(taken)
}

fn say(cx: &mut Context, common: &Common, peer: PersonId, talk: FixTalk) {
    let class = if matches!(talk, FixTalk::Batch(_)) { Class::Bulk } else { Class::Request };
    cx.emit(Output::Say(peer, class, common.id, Talk::Fixes(talk)));
}
