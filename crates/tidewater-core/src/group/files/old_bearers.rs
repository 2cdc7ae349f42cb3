//! Release 0.2.0 did not note which corrections had brought a file, and no migration reads messages.

use super::handovers;
use crate::{
    context::Context,
    files::catalogue::Entry,
    group::common::Common,
    messages::{Origin, refiled, versions},
    records::{Key, Table},
};

/// Notes them as [bearers](crate::files::bearers), once after an upgrade, before the group gives any file.
pub fn note(cx: &mut Context, Common { id: group, keys, mail, .. }: &Common) {
    let (records, due) = (&mut cx.records, Key::of(Table::Audits, *group).and("old bearers"));
    if !records.has(&due) {
        return;
    }
    records.delete(&due);
    for Entry { label, messages, .. } in Vec::from_iter(Entry::all(records, *group)) {
        for (id, origin) in messages {
            if let Origin::Shelf(place) = origin
                && versions::original(records, *group, id).is_some()
                && !refiled::is_noted(records, *group, id)
                && mail.is_marked(records, keys, label.sender, place) == Some(false)
                && let Some(body) = handovers::body(records, *group, place)
            {
                refiled::note(records, *group, &body.into_message(*group, label.sender, place.2));
            }
        }
    }
}
