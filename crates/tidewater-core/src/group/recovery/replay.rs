//! The user's removals in a group that they have left with no other member.
//!
//! No member is there to give those back after a lost disk, and their people need not have heard. So the end of
//! that ledger goes into the [settings backup](crate::settings_backup), as it was signed, and is taken again. The ledger's own rules then
//! settle any later seat. If it follows updates that nobody has, the user is asked instead.

use serde::{Deserialize, Serialize};

use crate::{
    codec,
    context::Context,
    group::common::Common,
    ids::{GroupId, PersonId},
    ledger::{book::LedgerStore, update::SignedUpdate},
    records::{Key, Records, Table},
    seam::GroupOutput,
    tuning,
};

/// What a settings backup has of one such group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tail {
    /// The latest seats that the user has ended, each by its person and generation.
    pub ended: Vec<(PersonId, u32)>,
    /// The last of those removals, after as many updates before it as fit. Release 0.3.0 kept none.
    pub updates: Vec<SignedUpdate>,
}

/// What the disk has.
#[derive(Serialize, Deserialize)]
pub struct Row {
    group: GroupId,
    tail: Tail,
    /// The wall clock at the last change, which only says what to leave out first.
    stamp: u64,
    /// Whether a backup holder has brought it, and the ledger has yet to take it.
    is_due: bool,
}

/// Notes the end of a ledger in which this node is alone, and says whether that is news.
pub fn note(cx: &mut Context, book: &LedgerStore) -> bool {
    if book.seats().standing() != [cx.me] {
        return false;
    }
    let (group, updates) = (book.group(), Vec::from_iter(book.updates()));
    let seat = |it: &&SignedUpdate| it.ends().filter(|seat| it.author == cx.me && seat.0 != cx.me);
    let ended = updates.iter().rev().filter_map(seat).take(tuning::MOST_LONE_REMOVALS);
    let ended = Vec::from_iter(ended);
    let is_noted = |it: Row| it.is_due || ended.iter().all(|seat| it.tail.ended.contains(seat));
    if ended.is_empty() || cx.records.get(&key(group)).is_some_and(is_noted) {
        return false;
    }
    let last = updates.into_iter().rev().skip_while(|it| seat(it).is_none()).cloned();
    let mut updates = codec::fitting(last, &mut { tuning::MOST_TAIL_BYTES });
    updates.reverse();
    let row = Row { group, tail: Tail { ended, updates }, stamp: cx.unix_s, is_due: false };
    cx.records.put(&key(group), &row);
    true
}

/// The latest tails, as many as a copy has room for. Those of groups that are not kept are erased.
pub fn some(records: &mut Records, is_kept: impl Fn(GroupId) -> bool) -> Vec<(GroupId, Tail)> {
    let mut rows: Vec<Row> = records.scan(&prefix(), usize::MAX);
    rows.extract_if(.., |it| !is_kept(it.group)).for_each(|it| records.erase_all(&key(it.group)));
    rows.sort_by_key(|it| std::cmp::Reverse(it.stamp));
    let whole =
        codec::fitting(rows.iter().map(|it| &it.tail), &mut { tuning::WHOLE_TAILS_BYTES }).len();
    rows[whole..].iter_mut().for_each(|it| it.tail.updates.clear());
    let tails = rows.into_iter().map(|it| (it.group, it.tail));
    codec::fitting(tails, &mut { tuning::MOST_TAILS_BYTES })
}

/// A backup holder has handed one back. Copies differ in age, so each adds to the last.
pub fn recall(cx: &mut Context, group: GroupId, more: Tail) {
    let mut tail = cx.records.get::<Row>(&key(group)).map(|it| it.tail).unwrap_or_default();
    let ended = Vec::from_iter(more.ended.into_iter().filter(|it| !tail.ended.contains(it)));
    let updates = Vec::from_iter(more.updates.into_iter().filter(|it| !tail.updates.contains(it)));
    if !ended.is_empty() || !updates.is_empty() {
        tail.ended.extend(ended);
        tail.updates.extend(updates);
        cx.records.put(&key(group), &Row { group, tail, stamp: cx.unix_s, is_due: true });
    }
}

/// Whether a group has one to take.
pub fn is_due(records: &Records, group: GroupId) -> bool {
    records.get::<Row>(&key(group)).is_some_and(|it| it.is_due)
}

/// Has the ledger take what it can, and asks about the rest. That waits for the end of the listening: a copy may be
/// older than a later invitation of the user's, which only its guest has.
pub fn take(cx: &mut Context, common: &mut Common) {
    let Some(row) = cx.records.get::<Row>(&key(common.id)) else { return };
    let book = &mut common.keys.book;
    let (mut new, mut count) = (Vec::new(), None);
    // Those of an older copy may be last.
    while count.replace(new.len()) != Some(new.len()) {
        new.extend(book.replay(&mut cx.records, cx.me, &row.tail.updates));
    }
    let is_lacked = |&seat: &_| book.lacks_own_removal(&cx.records, cx.me, seat);
    let lacked = Vec::from_iter(row.tail.ended.iter().copied().filter(is_lacked));
    book.ask_about_forgotten(&mut cx.records, cx.me, &lacked);
    debug_assert!(
        lacked.iter().all(|it| !book.seats().stands(it.0) || book.is_in_question(it.0)),
        "whom the user has removed is out, or is asked about"
    );
    cx.records.put(&key(common.id), &Row { is_due: false, ..row });
    if !new.is_empty() {
        common.on_updates(cx, &new);
        common.emit(cx, GroupOutput::Rumour);
    }
}

fn key(group: GroupId) -> Key {
    prefix().and(group.0)
}

fn prefix() -> Key {
    Key::own(Table::SettingsBackup).and("tail")
}
