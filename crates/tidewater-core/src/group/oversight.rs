//! The roll call of another's order, for [an admin or a relief](crate::messages::oversight).
//!
//! Its sender may have gone, so each member is asked for their own answer, by the question that a sender asks.
//! That is done only while the user is looking, and nobody owes anything for it.

use super::{common::Common, orders, post};
use crate::{
    api::{Error, RollCall},
    context::Context,
    epochs::keyring,
    ids::{MessageId, PersonId},
    messages::{
        answers::{Row, Word},
        oversight::{self, Handed},
        roll_call,
    },
};

/// What is known so far. If it `asks`, the next few members are asked.
pub fn roll_call(
    cx: &mut Context,
    common: &mut Common,
    id: MessageId,
    asks: bool,
) -> Result<RollCall, Error> {
    let subject = oversight::overseen(common.present(cx), id)?;
    subject.sender.ok_or(Error::UnknownMessage)?;
    let Common { keys, mail, .. } = common;
    let known = subject.epoch.and_then(|it| keys.keyring.get(&cx.records, cx.now, it.into()));
    let mut call = mail.roll_calls.report(
        &cx.records,
        (id, &subject),
        (keys.book.seats().standing(), &keys.keyring.successor_keys),
        known.as_ref().map(|it| &it.epoch.roster),
        &[cx.me],
        |lost| cx.organisation.lost_at(lost),
    );
    if let Some(handed) = oversight::handed(&cx.records, common.id, id).filter(|_| known.is_none())
    {
        leave_out_joiners(cx, common, &handed, &mut call);
    }
    post::spare_boxes(cx, common, &mut call);
    if asks {
        // Whoever has answered is asked again, since this node may have been out when they changed their mind.
        let others = |all: Vec<PersonId>| Vec::from_iter(all.into_iter().filter(|&it| it != cx.me));
        let awaited = others([&call.awaited[..], &call.acknowledged, &call.unable].concat());
        let due = RollCall { awaited, missing: others(call.missing.clone()), ..call.clone() };
        post::ask(cx, common, (id, &subject), &due);
    }
    Ok(call)
}

/// A handover does not say whom an order was sent to. It was not those who first came after it.
fn leave_out_joiners(cx: &Context, common: &Common, handed: &Handed, call: &mut RollCall) {
    let (present, records) = (common.present(cx), &cx.records);
    let of_handover = || present.depth(&keyring::load(records, common.id, handed.handover.0)?.0);
    let depth = common.keys.book.depth_at(records, &handed.ledger).or_else(of_handover);
    let is_later = |it: &PersonId| depth.is_some_and(|depth| present.first_seated(*it) > depth);
    call.left_out.extend(call.missing.extract_if(.., |it| is_later(it)));
    call.left_out.extend(call.reached.extract_if(.., |it| *it == cx.me));
    call.awaited
        .retain(|it| !call.left_out.contains(it) || handed.order.content.mentions.contains(it));
}

/// What a peer is told who asks about a third member's order: that it is here, and any answer of the user's.
pub fn answer(
    cx: &Context,
    common: &Common,
    peer: PersonId,
    order: MessageId,
) -> Option<(MessageId, Option<Word>)> {
    let sender = roll_call::subject(&cx.records, common.id, order)?.sender?;
    (peer != sender && oversight::may_ask(common.present(cx), peer, sender)).then_some(())?;
    let word = orders::own_word(cx, common, order);
    Some((order, word.filter(|&it| orders::may_say(common, order, it))))
}

/// Takes in such an answer. It is only ever the peer's own.
pub fn on_reply(
    cx: &mut Context,
    common: &Common,
    by: PersonId,
    (order, word): (MessageId, Option<Word>),
) {
    let Ok(subject) = oversight::overseen(common.present(cx), order) else { return };
    if subject.sender.is_none_or(|it| it == by) {
        return;
    }
    debug_assert!(by != cx.me, "nobody else says what the user has answered");
    let row = Row { group: common.id, order, by };
    match word.filter(|_| subject.asks(&common.keys.keyring.successor_keys, by)) {
        Some(word) => row.take(&mut cx.records, word, false),
        None => row.on_reached(&mut cx.records),
    }
}
