//! A handover's key, from a former member to a replacement.
//!
//! Members give it in a message. Someone who is out can seal none, so it goes straight to the heir, whenever
//! that says hello and [the door](crate::epochs::door) is open to it.

use super::handovers;
use crate::{
    api::{SpareKey, WrappedKey},
    context::Context,
    epochs::keyring,
    files::catalogue::Entry,
    group::{common::Common, orders},
    ids::{MessageId, PersonId},
    messages::{outdated, spare_keys},
    seam::{Class, Output},
    tuning,
    wire::Talk,
};

pub fn on_hello(cx: &mut Context, common: &Common, peer: PersonId) {
    let keys = &common.keys;
    let claimed = keys.keyring.heirs.forebears(peer);
    if claimed.is_empty()
        || common.seats(cx.me)
        || !common.clears(peer)
        || common.losses.is_exposed(&keys.book)
        || !common.has_room_for(cx, peer)
    {
        return;
    }
    let mut all = outdated::handovers(&cx.records, common.id);
    all.retain(|(_, (_, to))| claimed.iter().any(|it| to.contains(it)));
    for (place, (_, to)) in all.into_iter().take(tuning::HANDOVERS_FOLLOWED) {
        if let Some((epoch, _)) = keyring::load(&cx.records, common.id, place.0)
            && let Some(forebears) = keys.forebears_at_door(&cx.records, &epoch, peer)
            && forebears.iter().any(|it| to.contains(it))
            && let Some(SpareKey { of, key: Some(key), .. }) =
                handovers::spare_key(cx, common.id, place, peer)
        {
            cx.emit(Output::Say(peer, Class::Request, common.id, Talk::Bequest(of, key)));
        }
    }
}

/// Takes one from someone whom the handover's epoch lists. Returns that handover's file if the key is news.
pub fn take(
    cx: &mut Context,
    common: &Common,
    peer: PersonId,
    (of, key): (MessageId, WrappedKey),
) -> Option<Entry> {
    let forebears = common.keys.keyring.heirs.forebears(cx.me);
    (!forebears.is_empty() && orders::is_believed(cx, common, peer)).then_some(())?;
    let place = handovers::place_of(&cx.records, common.id, of)?;
    let (epoch, _) = keyring::load(&cx.records, common.id, place.0)?;
    let to = handovers::at(&cx.records, common.id, place)?.to;
    (epoch.roster.lists(peer) && forebears.iter().any(|it| to.contains(it))).then_some(())?;
    let spare = SpareKey { of, to: cx.me, key: Some(key) };
    spare_keys::note_bequest(&mut cx.records, common.id, &spare).then_some(())?;
    Entry::of_message(&cx.records, common.id, of)
}
