//! A file outlasts its message for as long as a handover that may quote it is kept.
//!
//! Those whom that is for may have yet to fetch it. Only the ciphertext is *held over*: its key goes with the
//! message, and is then in the handover or nowhere.

use std::cmp::Reverse;

use super::handovers;
use crate::{
    context::Context,
    files::catalogue::Entry,
    group::common::Common,
    ids::MessageId,
    messages::{Origin, outdated, twins::Place},
    records::{Key, Records, Table},
    tuning,
};

/// In the place of the message's ID, against which its text could be guessed.
pub const NAMELESS: MessageId = MessageId([0; 16]);

/// The handovers that files may have to be held over for. Each file is to be looked at when they change.
pub fn occasions(cx: &Context, common: &Common) -> Vec<Place> {
    let all = common.mail.expiry.deadline().map(|_| outdated::handovers(&cx.records, common.id));
    all.into_iter().flatten().map(|it| it.0).collect()
}

/// Like [`Entry::prune`], but a file that is here is held over. Only its message shows for which handovers, so
/// those are noted while that is left.
pub fn prune(
    cx: &mut Context,
    entry: &mut Entry,
    is_gone: impl Fn(&Records, Origin) -> bool,
    has_occasion: bool,
) -> bool {
    let key = Key::of(Table::Holdover, entry.label.group).and(entry.label.id().0);
    if entry.messages.iter().all(|it| is_gone(&cx.records, it.1)) {
        if let Some(places) = cx.records.get::<Vec<Place>>(&key) {
            cx.records.delete(&key);
            let places = places.into_iter().filter(|_| cx.vault.is_whole(entry.label.id()));
            entry.messages.extend(places.map(|it| (NAMELESS, Origin::Quoted(it))));
        }
    } else if has_occasion && entry.messages.iter().any(|it| it.0 != NAMELESS) {
        let mut handed = handovers::of(cx, entry);
        // One that is kept for good quotes nothing that expires.
        handed.retain(|it| it.life_s < u32::MAX);
        handed.sort_by_key(|it| Reverse((it.life_s, it.place)));
        handed.dedup_by_key(|it| it.place.0);
        handed.truncate(tuning::MOST_MESSAGES_OF_A_FILE / 2);
        let places = Vec::from_iter(handed.iter().map(|it| it.place));
        if !places.is_empty() && cx.records.get(&key).as_ref() != Some(&places) {
            cx.records.put(&key, &places);
        }
    }
    entry.prune(&mut cx.records, is_gone)
}
