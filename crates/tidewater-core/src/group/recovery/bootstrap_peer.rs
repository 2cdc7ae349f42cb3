//! A ledger that was taken on one peer's word, its *bootstrap peer's*, and what can contradict that.
//!
//! A node with no ledger can check no summary, and whoever knows a group's ID can make one up. If it
//! lists real members they will show theirs, in which the liar has no seat.

use super::doubt::Doubt;
use crate::{
    age::Age,
    context::Context,
    group::{common::Common, seats::bar},
    ids::PersonId,
    ledger::{Ledger, update::SignedUpdate},
    records::{Key, Table},
    sync::ledgers::Sighting,
    tuning,
};

/// Notes that this node has its whole ledger on this peer's word.
pub fn note(cx: &mut Context, common: &Common, bootstrap_peer: PersonId) {
    cx.records.put(&key(common), &(bootstrap_peer, Age::new(cx.records.ran())));
    cx.records.erase_all(&named_key(common));
}

/// The user of a stranded node has added this person's card, and so trusts them.
pub fn name(cx: &mut Context, common: &mut Common, person: PersonId) {
    common.sync.ledgers.forget_fetched();
    common.note_ledger(cx, Sighting { peer: person, digest: None, seat: None });
    cx.records.put(&named_key(common).and(person.0), &Age::new(cx.records.ran()));
}

/// Whether this node has nothing against someone. Only an admin may be able to give them a seat.
pub fn may_be_named(cx: &Context, common: &Common, person: PersonId) -> bool {
    (common.seats(person) || common.keys.book.seats().get(person).is_none())
        && bar::check(cx, person).is_ok()
}

/// Whether such a one shows the longer ledger, with a seat for both. No disk may be left that ties it to this one.
pub fn is_named(cx: &Context, common: &Common, peer: PersonId, theirs: &Ledger) -> bool {
    let named = cx.records.get::<Age>(&named_key(common).and(peer.0));
    named.is_some_and(|it| it.secs(cx.records.ran()) < tuning::ON_TRUST_S)
        && common.seats(cx.me)
        && may_be_named(cx, common, peer)
        && [cx.me, peer].into_iter().all(|it| theirs.seats().stands(it))
        && theirs.depth() > common.keys.book.depth()
}

/// If that ledger knows nobody else whom this node's papers have in the group, waits for those too.
pub fn hold_to_papers(cx: &mut Context, common: &mut Common, bootstrap_peer: PersonId) {
    let mut members = crate::papers::members_of(&cx.records, common.id);
    members.retain(|&it| it != bootstrap_peer);
    if !members.is_empty() && !members.iter().any(|&it| common.knows(it)) {
        common.doubt.iter_mut().for_each(|doubt| doubt.await_too(&mut cx.records, &members));
    }
}

/// The bootstrap peer, if its word is still all that this node has, and `theirs` gives it no seat.
///
/// The members can be out of reach for long. So the time is not up until a node
/// that has fetched the group has heard them all.
fn disowned_by(cx: &Context, common: &Common, theirs: &Ledger) -> Option<PersonId> {
    let (bootstrap_peer, age): (PersonId, Age) = cx.records.get(&key(common))?;
    let is_on_trust = age.secs(cx.records.ran()) < tuning::ON_TRUST_S
        || common.doubt.as_ref().is_some_and(Doubt::is_fetched);
    (is_on_trust && !theirs.seats().stands(bootstrap_peer)).then_some(bootstrap_peer)
}

/// Whether a member of this node's own ledger shows another, in which the bootstrap peer has no seat. That
/// one can't draw it back, since it is no member there.
pub fn has_misled(cx: &Context, common: &Common, peer: PersonId, theirs: &Ledger) -> bool {
    let is_in_both = |person| common.seats(person) && theirs.seats().stands(person);
    is_in_both(cx.me) && is_in_both(peer) && disowned_by(cx, common, theirs).is_some()
}

/// Goes by that ledger. It may be the false one, so a node that has lost its memory still waits for
/// those whom it leaves behind.
pub fn go_over(cx: &mut Context, common: &mut Common, theirs: &Ledger) -> Vec<SignedUpdate> {
    let Common { keys, doubt, .. } = common;
    let members = keys.book.seats().standing().iter().copied();
    let left: Vec<_> = members.filter(|&it| !theirs.seats().stands(it)).collect();
    doubt.iter_mut().for_each(|doubt| doubt.await_too(&mut cx.records, &left));
    keys.book.go_over(&mut cx.records, cx.me, theirs)
}

/// If one of those then denies the bootstrap peer a seat, only the user can say who is right. Anyone else's
/// ledger shows nothing: that of someone who has long been off lacks every later joiner.
pub fn question(cx: &mut Context, common: &mut Common, peer: PersonId, theirs: &Ledger) {
    let is_awaited = |doubt: &Doubt| doubt.has_left_behind(peer) && doubt.awaits(peer);
    let is_left_behind = !common.seats(peer) && common.doubt.as_ref().is_some_and(is_awaited);
    if let Some(bootstrap_peer) =
        disowned_by(cx, common, theirs).filter(|&it| is_left_behind && it != cx.me)
    {
        common.keys.book.ask_until_linked(&mut cx.records, [bootstrap_peer].into(), theirs.heads());
    }
}

/// A newcomer has been invited into a second ledger too, which has removed for cause some of those whom it is with.
/// Either side may be a thief's, and no member of one can answer for the other. So its own user is asked about everyone
/// who is not in both. That happens once, since a thief can make up any number of ledgers.
pub fn on_rival(cx: &mut Context, common: &mut Common, peer: PersonId, theirs: &Ledger) {
    let (book, asked) = (&common.keys.book, Key::of(Table::Told, common.id).and("rival"));
    let seat = theirs.seats().standing_seat(cx.me).filter(|_| theirs.seats().stands(peer));
    if common.seats(cx.me)
        && seat.is_some_and(|it| !book.has_all(&cx.records, &[it.join]))
        && book.seats().standing().iter().any(|&it| theirs.is_distrusted(it))
        && disowned_by(cx, common, theirs).is_some()
        && !cx.records.has(&asked)
    {
        cx.records.put(&asked, &true);
        let in_both = theirs.seats().standing().iter().copied().collect();
        common.keys.book.know_only(&mut cx.records, in_both);
    }
}

fn key(common: &Common) -> Key {
    Key::of(Table::Told, common.id).and("giver")
}

fn named_key(common: &Common) -> Key {
    Key::of(Table::Told, common.id).and("named as giver")
}
