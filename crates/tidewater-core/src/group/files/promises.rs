//! Keeping a file is a promise for a stated time: that of its own message, or of a handover.
//!
//! Any member who has that handover can make one, whether or not it can read the file. The promise is in the file's
//! entry before `Filed` is said, and only the handover's expiry or [the rule](super::claims) ends it.
//! Only the ciphertext is kept so: its key goes with the message, and is then in the handover or nowhere.

use std::cmp::Reverse;

use super::{claims::Claims, handovers, ranks};
use crate::{
    context::Context,
    files::{Label, catalogue::Entry},
    group::{common::Common, orders},
    ids::PersonId,
    messages::{outdated, twins::Place},
    tuning,
};

/// A peer asks that a file be kept for the handover in this place. Promises that, within bounds, since it can't be checked.
pub fn make(cx: &mut Context, common: &Common, peer: PersonId, label: Label, place: Place) {
    let (records, group) = (&cx.records, common.id);
    let Some(handover) = handovers::at(records, group, place) else { return };
    let known = Entry::load(records, group, label.id());
    let asked = Entry { promised: vec![place], ..Entry::new(label) };
    if known.as_ref().is_some_and(|it| it.is_kept_for(place))
        || !(label.is_possible(group)
            && orders::is_believed(cx, common, peer)
            && ranks::is_served(cx, common, &asked, peer)
            && ranks::is_welcome(cx, common, &asked))
    {
        return;
    }
    let sharer = handovers::sender_at(records, group, place);
    let is_sharer = sharer == Some(peer);
    let unread = || Entry::all(records, group).filter(|it| !it.has_own_message());
    let has_quote_left =
        || unread().filter(|it| it.promised.contains(&place)).count() < handover.messages as usize;
    let is_awaited = |entry: &Entry| {
        entry.messages.is_empty()
            && !cx.vault.is_whole(entry.label.id())
            && entry.promised.iter().any(|&it| handovers::sender_at(records, group, it) == sharer)
    };
    // Others leave the sharer half of its turns.
    let turns = tuning::MOST_QUOTED_FETCHES / if is_sharer { 1 } else { 2 };
    let is_within_bounds = match &known {
        Some(entry) if entry.has_own_message() => {
            handovers::of(cx, entry).iter().any(|it| it.place == place)
        }
        Some(_) => is_sharer || has_quote_left(),
        None => {
            (label.sender == peer || cx.vault.fits_easily(&label))
                && unread().filter(is_awaited).count() < turns
                && (is_sharer || has_quote_left())
        }
    };
    if is_within_bounds {
        known.unwrap_or(Entry::new(label)).promise(&mut cx.records, place);
        cx.vault.adopt(cx.now, &label);
        cx.vault.settle(&mut cx.records, label.id());
    }
}

/// The handovers that files may have to outlast their messages for. Each file is to be looked at when they change.
pub fn occasions(cx: &Context, common: &Common) -> Vec<Place> {
    let all = common.mail.expiry.deadline().map(|_| outdated::handovers(&cx.records, common.id));
    all.into_iter().flatten().map(|it| it.0).collect()
}

/// A reader promises unasked for each handover that may quote a file and outlast it, since a sharer who lacks the
/// file asks nobody. One that is kept for good quotes nothing that expires.
pub fn volunteer(cx: &mut Context, entry: &mut Entry) {
    if entry.messages.is_empty() {
        return;
    }
    let mut handed = handovers::of(cx, entry);
    handed.retain(|it| it.keep_s.is_some() && !entry.is_kept_for(it.place));
    if handed.is_empty() {
        return;
    }
    handed.sort_by_key(|it| Reverse((it.keep_s, it.place)));
    let mut bound = Claims::on(cx, entry).bound;
    for claim in handed {
        if !bound.iter().any(|it| it.outlasts(&claim)) {
            entry.promise(&mut cx.records, claim.place);
            bound.push(claim);
        }
    }
}
