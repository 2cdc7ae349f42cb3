//! A group whose admins' devices are all lost.
//!
//! Its ledger then lets any member add and remove, since someone has to undo what a thief did and confirm the
//! replacements. But nobody has chosen to open it, so a node refuses its user anything else until there is an admin
//! again: one who is chosen, or whose new seat [continues](crate::ledger::offices) an admin's.

use crate::{api::Error, context::Context, group::common::Common};

/// Whether the group has no admin, and has only a loss to blame.
pub fn is_open(cx: &Context, Common { keys, losses, .. }: &Common) -> bool {
    let mut revoked = keys.book.revoked_admins().into_iter();
    revoked.any(|it| losses.would_stand(&cx.records, &keys.book, it))
        || losses.has_admins_to_put_back() && keys.book.authority().admins.is_empty()
}

/// Refuses what would have taken an admin.
pub fn check(cx: &Context, common: &Common) -> Result<(), Error> {
    if common.seats(cx.me) && is_open(cx, common) { Err(Error::AdminsLost) } else { Ok(()) }
}
