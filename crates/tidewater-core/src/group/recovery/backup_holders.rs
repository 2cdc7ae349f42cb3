//! After a lost disk, each group waits for the [settings backup](crate::settings_backup).
//!
//! The user may have [removed](super::replay) all of its other members, and then only a backup holder knows. The node
//! does not know who those are. But they are members of its other groups, and say in their answers that a copy follows.
//! So it waits for a copy from someone else, or until those groups have heard all their members, and none has one.

use crate::{context::Context, group::common::Common, ids::PersonId};

/// Notes whom a group has yet to hear, and says whether it has to wait for those of the others.
pub fn follow(cx: &mut Context, common: &Common) -> bool {
    let owed = common.doubt.as_ref().and_then(|it| it.owed()).unwrap_or_default();
    let members = Vec::from_iter(owed.iter().copied().filter(|&it| common.seats(it)));
    if members.is_empty() || !common.seats(cx.me) || common.is_dismissed {
        cx.backup_holders.forget(common.id);
    } else {
        cx.backup_holders.note_unheard(common.id, members);
    }
    members_at_risk(cx, common).is_some_and(|it| cx.backup_holders.holds_up(common.id, it))
}

/// Those for whom a group waits, since any of them may have a copy.
pub fn awaited(cx: &Context, common: &Common) -> impl Iterator<Item = PersonId> {
    members_at_risk(cx, common).into_iter().flat_map(|it| cx.backup_holders.awaited(it))
}

/// How many they are.
pub fn count_awaited(cx: &Context, common: &Common) -> usize {
    members_at_risk(cx, common).map_or(0, |it| cx.backup_holders.count_awaited(it))
}

/// A group's members, if the user may have removed all the others and forgotten it.
fn members_at_risk<'a>(cx: &Context, common: &'a Common) -> Option<&'a [PersonId]> {
    let members = common.keys.book.seats().standing();
    (members.len() > 1 && common.seats(cx.me) && common.is_in_doubt()).then_some(members)
}
