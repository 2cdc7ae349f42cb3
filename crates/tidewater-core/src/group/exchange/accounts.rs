//! Who may still be owed messages that this node holds, however long ago they or this node have left.
//!
//! Only the last to leave are kept in memory, and [greeted](crate::sync::outsiders). An account that
//! is not settled by then is noted on the disk, and each check-in takes up one of those again.
//!
//! A removal is owed too: it is settled once a second disk has it, and that may be this one.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, seq::IteratorRandom};

use super::deletions;
use crate::{
    context::Context,
    copies::{self, Permit, Stake},
    group::common::Common,
    ids::{GroupId, PersonId},
    ledger::update::SignedUpdate,
    records::{Key, Table},
    seam::{GroupOutput, GroupView},
    sync::Topic,
    tuning,
};

/// This person is about to leave memory.
pub fn set_aside(cx: &mut Context, common: &Common, person: PersonId) {
    if is_settled(cx, common, person) {
        cx.records.delete(&all_aside(common.id).and(person.0));
    } else {
        cx.records.put(&all_aside(common.id).and(person.0), &person);
    }
}

/// Brings one of those back, to be looked for.
pub fn recall(cx: &mut Context, common: &mut Common) {
    let all = all_aside(common.id);
    let Some(first) = cx.records.scan(&all, 1).pop() else { return };
    let from = all.clone().and(cx.rng.random::<[u8; 8]>());
    let person = cx.records.scan_from(&all, &from, 1).pop().unwrap_or(first);
    common.remember(cx, person);
    // Whoever is in memory is noted again on leaving it.
    if common.keys.book.profile(person).is_some() {
        cx.records.delete(&all.and(person.0));
    }
}

/// Asks the rule about every shelf.
pub fn permit(cx: &Context, common: &Common) -> Option<Permit> {
    permit_if(cx, common, |it| deletions::has_deleted(cx, common, it))
}

/// The same, given which of those who are out and hold the same as this node have deleted the group.
pub fn permit_if(
    cx: &Context,
    common: &Common,
    mut has_deleted: impl FnMut(PersonId) -> bool,
) -> Option<Permit> {
    let Common { id, keys, mail, mesh, sync, .. } = common;
    let (records, keyring) = (&cx.records, &keys.keyring);
    // A holder may have left too, and be relying on this node.
    let is_behind = mesh.is_fetching(cx.view(), &[Topic::Ledger]);
    let is_keeper = |it| {
        !is_behind
            && sync.outsiders.is_holder(it, mail.archive.total_for(it))
            && !mail.archive.may_lack_a_shelf((records, keyring), it)
    };
    let is_aside =
        |it: PersonId| keys.book.profile(it).is_none() && records.has(&all_aside(*id).and(it.0));
    let mut stake = |it| match common.seats(it) {
        _ if common.is_revoked(cx, it) => stake_of_revoked(cx, common, it),
        true if is_keeper(it) => Stake::Keeps,
        true => Stake::MayRead,
        false if is_aside(it) || !is_settled(cx, common, it) => Stake::MayRead,
        false if has_deleted(it) => Stake::Settled,
        false => Stake::Holds,
    };
    let mut stakes = BTreeMap::new();
    let shelves = mail.archive.shelves_for((records, keyring), cx.me, None);
    copies::may_all_go(shelves.filter_map(|shelf| shelf.roster(records, keyring)).map(|roster| {
        let others = keyring.successor_keys.with(&roster).filter(|&it| it != cx.me);
        others.map(|it| *stakes.entry(it).or_insert_with(|| stake(it))).collect()
    }))
}

/// A lost device reads nothing more. But what it was owed passes to its successor key, who may yet be confirmed.
pub fn stake_of_revoked(cx: &Context, common: &Common, lost: PersonId) -> Stake {
    let book = &common.keys.book;
    let awaits_successor_key = (book.is_revoked(lost)
        || book.organisation() == cx.organisation.id())
        && book.replacements().all(|(_, old)| old != lost)
        && !deletions::has_deleted(cx, common, lost);
    if awaits_successor_key { Stake::MayRead } else { Stake::Settled }
}

/// Voids what these people have said that they keep, until they say it again. They may have lost a disk since.
pub fn ask_again(cx: &mut Context, common: &mut Common, people: Vec<PersonId>) {
    let Common { mail, sync, .. } = common;
    let has_said = |&it: &PersonId| sync.outsiders.is_holder(it, mail.archive.total_for(it));
    let holders = Vec::from_iter(people.into_iter().filter(has_said));
    if !holders.is_empty() {
        sync.outsiders.tell(holders);
        common.emit(cx, GroupOutput::Awaiting);
    }
}

/// A peer asks after a file of a deleted group. Says whether they have a seat here, and if so compares ledgers.
///
/// They may be the last to have left. Once released they erase that leave, and this node would keep all for them.
pub fn ask_whether_left(cx: &mut Context, common: &mut Common, peer: PersonId) -> bool {
    let is_listed = common.is_dismissed && !common.seats(cx.me) && common.seats(peer);
    if is_listed {
        common.sync.outsiders.tell([peer]);
        common.emit(cx, GroupOutput::Awaiting);
    }
    is_listed
}

/// Someone who is out has erased the group, and wants nothing of what was written in their seats.
pub fn on_erased(cx: &mut Context, common: &mut Common, peer: PersonId) {
    let mine = common.mail.archive.total_for(peer);
    common.sync.outsiders.on_hello(&mut cx.records, peer, (mine, mine), (false, false));
}

/// Whether this is a removal that may be called settled because this node holds it.
pub fn is_to_be_kept(me: PersonId, update: &SignedUpdate) -> bool {
    update.ends().is_some_and(|(person, _)| person != update.author && person != me)
}

/// This member has just been seen to have this node's ledger.
pub fn on_level(common: &mut Common, member: PersonId) {
    let Common { keys, keepers, .. } = common;
    keepers.retain(|&it| it != member && keys.book.seats().stands(it));
    keepers.truncate(tuning::OUTSIDERS_GREETED);
    keepers.insert(0, member);
}

/// Whether some removal is known to be held neither by two other members, nor by all and by its person.
pub fn has_rare_removal(cx: &Context, common: &Common) -> bool {
    let (me, book) = (cx.me, &common.keys.book);
    let is_member = |&it: &PersonId| it != me && book.seats().stands(it);
    let enough = book.seats().standing().iter().copied().filter(is_member).take(2).count();
    let keepers = BTreeSet::from_iter(common.keepers.iter().copied().filter(is_member));
    let is_rare = |removal: &SignedUpdate| {
        let mut holders = keepers.clone();
        !book.authors_from(removal.id()).filter(is_member).any(|it| {
            holders.insert(it);
            holders.len() >= enough
        })
    };
    // Whoever holds a later one mostly holds the earlier too, and a stranger can make thousands.
    let removals = Vec::from_iter(book.updates().filter(|it| is_to_be_kept(me, it)));
    keepers.len() < enough && removals.into_iter().rev().take(tuning::MOST_UNTOLD).any(is_rare)
        || !unaware(cx, common).is_empty()
}

/// If only one other member is left, those of the removed who may not know. That one's backup would have them back.
fn unaware(cx: &Context, common: &Common) -> Vec<PersonId> {
    let book = &common.keys.book;
    if book.seats().standing().iter().filter(|&&it| it != cx.me).count() != 1 {
        return Vec::new();
    }
    let removed = book.updates().filter(|it| is_to_be_kept(cx.me, it)).filter_map(|it| it.ends());
    let is_unaware = |&it: &PersonId| {
        !common.seats(it)
            && !common.told_out.contains(&it)
            && !common.is_revoked(cx, it)
            && !deletions::has_deleted(cx, common, it)
    };
    removed.map(|it| it.0).filter(is_unaware).take(tuning::OUTSIDERS_GREETED).collect()
}

/// Has a few more members greeted, so that they fetch such a removal or show that they have it.
pub fn hand_on(cx: &mut Context, common: &mut Common) {
    let members = common.keys.book.seats().standing().iter().copied();
    let unaware = unaware(cx, common);
    // The last member may have been restored since it was level.
    let others =
        members.filter(|it| *it != cx.me && !(common.keepers.contains(it) && unaware.is_empty()));
    let others = others.chain(unaware.iter().copied());
    common.sync.outsiders.tell(others.sample(&mut cx.rng, tuning::OUTSIDERS_GREETED));
    common.emit(cx, GroupOutput::Awaiting);
}

/// Whether someone has been seen to hold all that this node has for them, or is owed nothing.
pub fn is_settled(cx: &Context, common: &Common, person: PersonId) -> bool {
    let archive = &common.mail.archive;
    common.sync.outsiders.is_level(person, archive.total_for(person))
        && !archive.may_lack_a_shelf((&cx.records, &common.keys.keyring), person)
        || cx.organisation.is_revoked(person)
        || common.keys.book.is_revoked(person)
}

fn all_aside(group: GroupId) -> Key {
    Key::of(Table::Totals, group).and("owed")
}
