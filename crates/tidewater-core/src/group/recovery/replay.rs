//! The user's removals in a group that they have left with no other member, and their leave until a member has it.
//!
//! No member is there to give those back after a lost disk, and their people need not have heard. So the end of
//! that ledger goes into the [settings backup](crate::settings_backup), as it was signed, and is taken again. The ledger's own rules then
//! settle any later seat. If it follows updates that nobody has, the user is asked instead.
//! That outlasts the group's deletion, since whoever has missed those updates can bring the group back.

use serde::{Deserialize, Serialize};

use crate::{
    api::UpdateKind,
    codec,
    context::Context,
    group::{
        common::Common,
        reports::{Carrier, Reports},
    },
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

impl Tail {
    fn is_bare_leave(&self, me: PersonId) -> bool {
        self.ended.iter().all(|it| it.0 == me)
    }

    /// Takes this node's own leave out.
    pub fn drop_leave(&mut self, me: PersonId) {
        self.ended.retain(|it| it.0 != me);
        self.updates.retain(|it| it.author != me || it.ends().is_none_or(|seat| seat.0 != me));
    }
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

/// Notes the end of a ledger in which nobody else stands, or whose members have yet to hear this node's leave.
/// Says whether that is news, and has the removal of someone else.
pub fn note(cx: &mut Context, book: &LedgerStore, is_unheard: bool) -> bool {
    let (group, is_alone) = (book.group(), book.seats().standing().iter().all(|&it| it == cx.me));
    if !is_alone && book.seats().stands(cx.me) {
        return false;
    }
    let row = cx.records.get::<Row>(&key(group));
    if !is_alone && !is_unheard {
        if row.is_some_and(|it| !it.is_due && it.tail.is_bare_leave(cx.me)) {
            cx.records.erase_all(&key(group));
        }
        return false;
    }
    let updates = Vec::from_iter(book.updates());
    let own = book.seats().get(cx.me).map(|it| (cx.me, it.generation));
    let was_noted = |seat: &_| row.as_ref().is_some_and(|it| it.tail.ended.contains(seat));
    let is_due = |seat: &(PersonId, u32)| {
        if seat.0 == cx.me { Some(*seat) == own } else { is_alone || was_noted(seat) }
    };
    let seat = |it: &&SignedUpdate| it.ends().filter(|seat| it.author == cx.me && is_due(seat));
    let ended = updates.iter().rev().filter_map(seat).take(tuning::MOST_LONE_REMOVALS);
    let ended = Vec::from_iter(ended);
    if ended.iter().all(was_noted) || row.as_ref().is_some_and(|it| it.is_due) {
        return false;
    }
    let last = updates.into_iter().rev().skip_while(|it| seat(it).is_none()).cloned();
    let mut updates = codec::fitting(last, &mut { tuning::MOST_TAIL_BYTES });
    updates.reverse();
    let row = Row { group, tail: Tail { ended, updates }, stamp: cx.unix_s, is_due: false };
    cx.records.put(&key(group), &row);
    !row.tail.is_bare_leave(cx.me)
}

/// The latest tails, as many as a copy has room for. A bare leave comes last, and is erased unless the
/// user `has_asked` for it: anyone who is blocked could have this node sign many.
pub fn some(cx: &mut Context, has_asked: impl Fn(GroupId) -> bool) -> Vec<(GroupId, Tail)> {
    let (mut rows, me): (Vec<Row>, _) = (cx.records.scan(&prefix(), usize::MAX), cx.me);
    let unasked = rows.extract_if(.., |it| it.tail.is_bare_leave(me) && !has_asked(it.group));
    unasked.for_each(|it| cx.records.erase_all(&key(it.group)));
    rows.sort_by_key(|it| (it.tail.is_bare_leave(me), std::cmp::Reverse(it.stamp)));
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

/// The user stays in a group that a lost disk had left.
pub fn forget_leave(cx: &mut Context, group: GroupId) {
    if let Some(mut row) = cx.records.get::<Row>(&key(group)) {
        row.tail.drop_leave(cx.me);
        cx.records.put(&key(group), &row);
    }
}

/// Whether a group's has this node's leave.
pub fn has_leave(cx: &Context, group: GroupId) -> bool {
    cx.records
        .get::<Row>(&key(group))
        .is_some_and(|it| it.tail.ended.iter().any(|seat| seat.0 == cx.me))
}

/// Whether a group has one to take.
pub fn is_due(records: &Records, group: GroupId) -> bool {
    records.get::<Row>(&key(group)).is_some_and(|it| it.is_due)
}

/// Has the ledger take what it can, and asks about the rest. That waits for the end of the listening: a copy may be
/// older than a later invitation of the user's, which only its guest has.
pub fn take(cx: &mut Context, common: &mut Common, reports: &mut Reports) {
    let Some(row) = cx.records.get::<Row>(&key(common.id)) else { return };
    let book = &mut common.keys.book;
    let (mut new, mut count) = (Vec::new(), None);
    // Those of an older copy may be last.
    while count.replace(new.len()) != Some(new.len()) {
        new.extend(book.replay(&mut cx.records, cx.me, &row.tail.updates));
    }
    let is_lacked = |&seat: &(PersonId, u32)| {
        seat.0 != cx.me && book.lacks_own_removal(&cx.records, cx.me, seat)
    };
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
    // Someone who is out is asked for nothing, so a leave is followed until a member has it.
    for update in &new {
        if let Some((_, generation)) =
            update.ends().filter(|it| [it.0, update.author] == [cx.me; 2])
        {
            let carrier = Carrier::Ledger { id: update.id(), generation };
            reports.start(cx, &common.keys, UpdateKind::Remove(cx.me), carrier);
        }
    }
}

fn key(group: GroupId) -> Key {
    prefix().and(group.0)
}

fn prefix() -> Key {
    Key::own(Table::SettingsBackup).and("tail")
}
