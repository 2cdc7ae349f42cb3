//! A group whose admins' devices are all lost.
//!
//! Its ledger then lets any member add and remove, since someone has to undo what a thief did and confirm the
//! replacements. But nobody has chosen to open it, so a node refuses its user anything else until admins are chosen
//! again. The longest-standing member's node does that by itself for a confirmed replacement.

use crate::{
    api::Error,
    context::Context,
    group::{commands, common::Common},
    ids::PersonId,
    ledger::settings::Setting,
};

/// Whether the group has no admin, and has only a loss to blame.
pub fn is_open(cx: &Context, common: &Common) -> bool {
    !lost_admins(cx, common).is_empty()
        || common.losses.has_admins_to_put_back() && common.keys.book.authority().admins.is_empty()
}

/// Refuses what would have taken an admin.
pub fn check(cx: &Context, common: &Common) -> Result<(), Error> {
    if common.seats(cx.me) && is_open(cx, common) { Err(Error::AdminsLost) } else { Ok(()) }
}

/// Makes admins of their replacements, if that is for this node to do. Says whether it did.
pub fn fill(cx: &mut Context, common: &mut Common) -> bool {
    let (lost, book) = (lost_admins(cx, common), &common.keys.book);
    if lost.is_empty() || book.authority().chooser != Some(cx.me) || !common.losses.is_over() {
        return false;
    }
    let is_heir = |&&it: &&PersonId| {
        common.keys.keyring.heirs.forebears(it).iter().any(|old| lost.contains(old))
    };
    let heirs = book.seats().standing().iter().filter(is_heir).filter(|&&it| common.clears(it));
    let seat = |&it: &PersonId| Some((it, book.seats().standing_seat(it)?.generation));
    let seats = Vec::from_iter(heirs.filter_map(seat));
    !seats.is_empty() && commands::set(cx, common, Setting::Admins(seats)).is_ok()
}

/// Those who would be admins were they not lost, if no other is left.
fn lost_admins(cx: &Context, Common { keys, losses, .. }: &Common) -> Vec<PersonId> {
    let revoked = keys.book.revoked_admins().into_iter();
    revoked.filter(|&it| losses.would_stand(&cx.records, &keys.book, it)).collect()
}
