//! Only admins change the brief, since the ledger has to [name](crate::messages::chosen_pins) each pin.
//!
//! A group goes by its ledger once an admin has pinned. Until then only each node's refusal holds: whoever chooses
//! admins may lack the latest pin, and would take it down by naming the brief.

use super::{commands, vacancy};
use crate::{
    api::{Content, Error, Extension, MAX_REPLACED, Part},
    codec,
    context::Context,
    group::{common::Common, recovery::retries},
    ids::MessageId,
    ledger::{
        settings::{PinHash, Setting},
        update::Action,
    },
    messages::{archive, chosen_pins, pins, sealed::RetryTag, twins::Place},
    terms::MAX_PINS,
};

/// Refuses a pin that would not count, and salts one that the ledger is to name.
///
/// A ledger outlasts texts and is shown to joiners, so its hash must not let one be guessed. The salt goes among the
/// IDs that the pin replaces, which its copies repeat.
///
/// A retry is given the form in which it was sent, whatever the ledger says now. Until that is known, it can't be given
/// an ID or be refused.
pub fn prepare(
    cx: &mut Context,
    common: &Common,
    (content, parts): &mut (Content, Vec<Part>),
    retry_tag: Option<RetryTag>,
) -> Result<(), Error> {
    if !Extension::read_all(parts).iter().any(|it| matches!(it, Extension::Pin(_))) {
        return Ok(());
    }
    let keyed_salt = retry_tag.map(|tag| codec::hash("pin salt", &tag));
    if let Some((tag, salt)) = retry_tag.zip(keyed_salt) {
        let was_sent =
            |form: &Vec<Part>| common.mail.has_sent(&cx.records, (common.id, tag), (content, form));
        if let Some(form) = [salted(parts, salt), parts.clone()].into_iter().find(was_sent) {
            *parts = form;
            return Ok(());
        }
    }
    if !common.seats(cx.me) || !is_ledgers(common) {
        return Ok(());
    } else if retry_tag.is_some() && retries::may_repeat(cx, common) {
        return Err(Error::Busy);
    }
    vacancy::check(cx, common)?;
    common.keys.book.may_invite(cx.me).then_some(()).ok_or(Error::NotAnAdmin)?;
    common.quota.check_own_update(cx, &common.keys.book)?;
    *parts = salted(parts, keyed_salt.unwrap_or_else(|| rand::RngExt::random(&mut cx.rng)));
    Ok(())
}

fn salted(parts: &[Part], salt: [u8; 16]) -> Vec<Part> {
    let salted = |(extension, part): (Extension, &Part)| {
        let Extension::Pin(mut pin) = extension else { return part.clone() };
        pin.replaces.truncate(MAX_REPLACED - 1);
        pin.replaces.push(MessageId(salt));
        Extension::Pin(pin).part()
    };
    Extension::read_all(parts).into_iter().zip(parts).map(salted).collect()
}

/// The brief, if the next pin that this node seals would be the first that the ledger names.
pub fn unnamed(cx: &Context, common: &Common) -> Option<Vec<PinHash>> {
    (is_ledgers(common) && common.keys.book.settings().brief().is_none())
        .then(|| pins::hashes(common.present(cx), &[]))
}

/// Has the ledger name this node's message, if it is a pin. It has just been sealed, so no ledger names one that is
/// never sent. The pins that it does not replace stay beside it.
///
/// A brief that was [`unnamed`] is named first, so that there is one to go back to after a theft. That goes with the copy
/// which ends it, if one is ahead of the pin: a commit may come between the two.
pub fn on_sealed(
    cx: &mut Context,
    common: &mut Common,
    place: Place,
    unnamed: Option<Vec<PinHash>>,
) -> Option<()> {
    is_ledgers(common).then_some(())?;
    let (_, message) = archive::message_at(&cx.records, common.id, place)?;
    let all = message.pin().zip(chosen_pins::hash_of(&message)).map(|(pin, own)| {
        let others = pins::hashes(common.present(cx), &pin.replaces).into_iter();
        Vec::from_iter([own].into_iter().chain(others.filter(|&it| it != own)).take(MAX_PINS))
    });
    let is_ahead_of_pin = || {
        let waiting = common.mail.outbox.extended_drafts(&cx.records);
        message.is_silent() && waiting.iter().any(|it| it.pin().is_some())
    };
    (all.is_some() || unnamed.is_some() && is_ahead_of_pin()).then_some(())?;
    // Its user has asked for it, so it is no chore that a ration could hold back.
    let was_unasked = std::mem::take(&mut common.quota.is_unasked);
    let name = |it| commands::start(cx, common, Action::Set(Setting::Brief(it))).map(drop);
    let signed = unnamed.into_iter().chain(all).try_for_each(name);
    common.quota.is_unasked = was_unasked;
    signed.ok()
}

/// The brief that this node has to put back, if it may, since the ledger names only what a thief has pinned.
pub fn to_put_back(cx: &Context, common: &Common) -> Option<Vec<PinHash>> {
    chosen_pins::before_theft(common.present(cx)).filter(|_| common.keys.book.may_invite(cx.me))
}

fn is_ledgers(common: &Common) -> bool {
    let settings = common.keys.book.settings();
    settings.brief().is_some() || settings.admins().is_some_and(|it| !it.is_empty())
}
