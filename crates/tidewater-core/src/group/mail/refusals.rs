//! Telling a member by mail that its ledger is refused, so that it can give way as it would over a link.
//!
//! A letter does not show when it was written. But one that names the reader's very ledger was written since that began.

use super::correspondents::Word;
use crate::{
    context::Context,
    group::common::Common,
    ids::{GroupId, PersonId, UpdateId},
    ledger::{LedgerDigest, Offer, update::Action},
    mail::letter::{Enclosure, Letterhead},
    records::{Key, Table},
    seam::{Reach, View},
    tuning,
};

/// The last ledger of each writer, if that was refused. The latest is first.
pub(crate) type Row = Vec<(PersonId, LedgerDigest)>;

/// A member's ledger has been read whole, and refused if its digest is given.
pub fn note(cx: &mut Context, group: GroupId, writer: PersonId, refused: Option<LedgerDigest>) {
    let mut all: Row = cx.records.get(&key(group)).unwrap_or_default();
    if all.extract_if(.., |it| it.0 == writer).count() > 0 || refused.is_some() {
        all.splice(..0, refused.map(|it| (writer, it)));
        all.truncate(tuning::MOST_CORRESPONDENTS);
        cx.records.put(&key(group), &all);
    }
}

/// What goes before an inventory.
pub fn enclosure(cx: &Context, common: &Common) -> Option<Enclosure> {
    let all = cx.records.get::<Row>(&key(common.id)).filter(|it| !it.is_empty())?;
    Some(Enclosure::Refused(all.into_iter().map(|it| it.1).collect(), common.keys.book.heads()))
}

/// Gives way if it is this node's ledger that is refused, and nobody in reach could vouch for it. Says whether it has.
///
/// It gives up no removal, which a colleague who is only off may yet vouch for.
pub fn take(
    cx: &mut Context,
    common: &mut Common,
    head: &Letterhead,
    (refused, heads): (&[LedgerDigest], Vec<UpdateId>),
) -> bool {
    let book = &mut common.keys.book;
    let (before, offer) = (book.digest(), Offer { heads, seat: head.seat, ..Offer::default() });
    let is_in_reach = |&it: &PersonId| it != cx.me && cx.view().reach(it) == Reach::Up;
    if refused.contains(&before)
        && Word::Inventory.is_new(&cx.records, head)
        && let Some(theirs) = book.theirs(cx.now, cx.me, &offer)
        && !theirs.seats().standing().iter().filter(|&&it| book.seats().stands(it)).any(is_in_reach)
        && let Some(dropped) = book.refused_by(cx.now, cx.me, (head.writer, &theirs))
        && !dropped.iter().any(|it| {
            matches!(it.action, Action::Remove { person, .. } if person != cx.me && theirs.seats().stands(person))
        })
    {
        book.give_way(&mut cx.records, cx.now, cx.me, head.writer, &offer);
        common.on_updates(cx, &[]);
    }
    common.keys.book.digest() != before
}

fn key(group: GroupId) -> Key {
    Key::of(Table::Correspondents, group).and("refused")
}
