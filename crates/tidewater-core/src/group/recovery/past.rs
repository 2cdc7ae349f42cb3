//! Serving [the ledger's past](crate::ledger::backfill), and taking it in.

use crate::{
    context::Context,
    group::{common::Common, fetch::Yield},
    ids::PersonId,
    ledger::{
        Offer,
        pages::{Bookmark, Gathered},
    },
    wire::Answer,
};

/// Whether the next page has to wait. A long past must not spend the room, whose groups would then
/// hear nothing.
pub fn must_wait(cx: &Context, common: &Common) -> bool {
    cx.rooms.of(common.quota.consent_level()).is_some_and(|room| room.is_busy(cx.now))
}

/// The answer to a peer who asks for it, if this node holds any, or has dropped any.
pub fn serve(
    cx: &Context,
    common: &mut Common,
    peer: PersonId,
    bookmark: &Bookmark,
) -> Option<Answer> {
    let book = &mut common.keys.book;
    if let Some(page) = book.serve_past(&cx.records, bookmark) {
        return Some(Answer::Ledger(page));
    }
    match book.serve_dropped(&cx.records, cx.now, (cx.me, peer), bookmark) {
        Some(page) => page.map(Answer::Ledger),
        None => Some(Answer::Busy),
    }
}

/// Takes in a page of it, or word that the peer has none.
pub fn on_answer(
    cx: &mut Context,
    common: &mut Common,
    peer: PersonId,
    page: Option<&Offer>,
) -> Yield {
    let Common { keys, quota, sync, .. } = common;
    let (room, book) = (quota.room_to_gather(cx, &keys.book), &mut keys.book);
    let Some(page) = page else {
        book.on_no_past(cx.now, peer);
        return Yield::Spent;
    };
    let room = room.saturating_sub(book.gathering().weight());
    match book.gather_past(&mut cx.records, cx.now, (cx.me, peer), page, room) {
        Gathered::More => Yield::Midway,
        Gathered::Astray => Yield::Retry,
        Gathered::Offer(_) if !book.may_get_past_of(peer) => Yield::Spent,
        Gathered::Offer(_) => {
            // A ledger that was apart may be so no more.
            sync.ledgers.on_change(book.digest(), false);
            Yield::Midway
        }
    }
}
