//! [Appeals](crate::messages::appeals) by mail.
//!
//! A letter does not show when it was written. So a word names the removals that its writer has held against
//! the message, and counts only for a reader who knows of no other.

use crate::{
    context::Context,
    group::{common::Common, exchange::unvouched},
    mail::letter::{Enclosure, Letterhead},
    messages::{
        appeals::{self, Removal},
        twins::Place,
    },
    tuning,
};

/// What goes before an inventory: this node's questions, and its answers to those of others.
pub fn enclosures(cx: &Context, common: &Common) -> Vec<Enclosure> {
    let (records, own) = (&cx.records, &common.mail.inbox.appeals);
    let page = |after| Some(own.page(records, after)).filter(|it| !it.is_empty());
    let pages = std::iter::successors(page(None), |it| page(it.last().copied()));
    let ask = |page: Vec<Place>| {
        let removals = appeals::removals(records, &common.keys.book, &page);
        Enclosure::Appeal(page, removals)
    };
    let word = |&place: &Place| {
        let sealed = common.mail.archive.at(records, place).filter(|it| it.is_in_time)?;
        Some((place, sealed.body_print()))
    };
    let answers = own.mailed.iter().filter_map(|(page, removals)| {
        let words = Vec::from_iter(page.iter().filter_map(word));
        (!words.is_empty()).then(|| Enclosure::InTime(words, removals.clone()))
    });
    pages.take(tuning::APPEALS_MAILED).map(ask).chain(answers).collect()
}

/// Keeps a member's question, if this node has held all of its removals against its own messages.
pub fn take_question(
    cx: &mut Context,
    common: &mut Common,
    head: &Letterhead,
    asked: (Vec<Place>, Vec<Removal>),
) {
    if common.clears(head.writer)
        && asked.0.len().max(asked.1.len()) <= tuning::RECENT_MESSAGES
        && common.mail.follow_removals(&mut cx.records, cx.now, &mut common.keys, &asked.1)
    {
        let mailed = &mut common.mail.inbox.appeals.mailed;
        mailed.retain(|it| *it != asked);
        mailed.truncate(tuning::APPEALS_MAILED - 1);
        mailed.insert(0, asked);
    }
}

/// Takes a member's word, as if that member had given those messages over a link.
pub fn take_word(
    cx: &mut Context,
    common: &mut Common,
    head: &Letterhead,
    (words, held): (&[(Place, [u8; 16])], &[Removal]),
) {
    let (records, book) = (&cx.records, &common.keys.book);
    let copy = |&(place, print): &(Place, [u8; 16])| {
        let mut own =
            common.mail.archive.at(records, place).filter(|it| it.body_print() == print)?;
        own.is_in_time = true;
        appeals::removals(records, book, &[place]).iter().all(|it| held.contains(it)).then_some(own)
    };
    if common.clears(head.writer) && book.seats().stands_under(head.writer, head.seat) {
        let copies = Vec::from_iter(words.iter().take(tuning::RECENT_MESSAGES).filter_map(copy));
        unvouched::judge(cx, common, Some((head.writer, &copies)));
    }
}
