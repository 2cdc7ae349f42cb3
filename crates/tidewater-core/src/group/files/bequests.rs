//! A handover's key, from a former member to a replacement.
//!
//! Members give it in a message. Someone who is out can seal none, so it goes straight to the successor key, whenever
//! that says hello and [the door](crate::epochs::door) is open to it.
//!
//! Someone who has erased the group hears no hello, and has kept nothing of the handover. But its key was wrapped for their
//! identity. So a successor key who lacks one shows them the signed message, and the officer's word that it is the heir.

use rand::seq::IteratorRandom;

use super::handovers;
use crate::{
    api::{SpareKey, WrappedKey},
    context::Context,
    epochs::keyring,
    files::catalogue::Entry,
    group::{common::Common, orders},
    ids::{GroupId, MessageId, PersonId},
    messages::{
        archive, outdated,
        quotes::{self, Quote},
        spare_keys,
        twins::Place,
    },
    seam::{Class, Output},
    tuning,
    wire::{Heirship, Talk},
};

pub fn on_hello(cx: &mut Context, common: &Common, peer: PersonId) {
    let keys = &common.keys;
    let claimed = keys.keyring.successor_keys.former_keys(peer);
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
            && let Some(former_keys) = keys.former_keys_at_door(&cx.records, &epoch, peer)
            && former_keys.iter().any(|it| to.contains(it))
            && let Some(SpareKey { of, key: Some(key), .. }) =
                handovers::spare_key(cx, common.id, place, peer)
        {
            cx.emit(Output::Say(peer, Class::Request, common.id, Talk::Bequest(of, key)));
        }
    }
}

/// For one handover whose key this node is owed and lacks, asks its sharer and one other, if they are out.
pub fn seek(cx: &mut Context, common: &mut Common) -> Option<()> {
    let former_keys = common.keys.keyring.successor_keys.former_keys(cx.me);
    (!former_keys.is_empty() && common.clears(cx.me) && !common.is_dismissed).then_some(())?;
    let (group, given) = (common.id, handovers::given(cx, common.id));
    let is_owed = |(place, (_, to)): &(Place, (u64, Vec<PersonId>))| {
        former_keys.iter().any(|it| to.contains(it))
            && handovers::id_at(&cx.records, group, *place).is_some_and(|it| !given.contains(&it))
    };
    let owed = Vec::from_iter(outdated::handovers(&cx.records, group).into_iter().filter(is_owed));
    let (place, _) = owed.into_iter().choose(&mut cx.rng)?;
    let (epoch, key) = keyring::load(&cx.records, group, place.0)?;
    let sealed = archive::first_to_come(&cx.records, group, place, Some(&key))?;
    let author = *epoch.roster.get(usize::from(place.1))?;
    let notices = cx.organisation.notices().filter(|it| former_keys.contains(&it.lost));
    let heirship = Box::new(Heirship {
        header: (*epoch.header).clone(),
        quote: Quote { author, key: sealed.envelope.key(&key), sealed },
        notices: notices.take(tuning::NOTICE_PAGE).cloned().collect(),
    });
    let may_give = |&it: &PersonId| {
        !common.seats(it) && !common.is_revoked(cx, it) && orders::is_believed(cx, common, it)
    };
    let (sharer, others): (Vec<_>, Vec<_>) =
        epoch.roster.iter().copied().filter(may_give).partition(|&it| it == author);
    for person in sharer.into_iter().chain(others.into_iter().choose(&mut cx.rng)) {
        common.remember(cx, person);
        cx.emit(Output::Say(person, Class::Request, group, Talk::Heir(heirship.clone())));
    }
    Some(())
}

/// The answer to that, from a node that has erased the group. An old disk gives none, since it may have forgotten a revocation.
pub fn answer(
    cx: &mut Context,
    group: GroupId,
    peer: PersonId,
    Heirship { header, quote, notices }: &Heirship,
) -> Option<Talk> {
    (header.group == group && cx.organisation.id().is_some()).then_some(())?;
    cx.organisation.take_page(&mut cx.records, cx.unix_s, notices);
    cx.review_recall();
    let former_keys = cx.organisation.former_keys(peer);
    let is_heir = !former_keys.is_empty() && !cx.organisation.is_revoked(peer);
    (is_heir && !cx.recall.doubts(peer)).then_some(())?;
    let message = quote.signed_under(header)?;
    let handover =
        message.handover().filter(|it| it.to.iter().any(|it| former_keys.contains(it)))?;
    let key = quotes::wrap_for(peer, &cx.identity, (group, message.sender), handover)?;
    Some(Talk::Bequest(message.id, key))
}

/// Takes one from someone whom the handover's epoch lists. Returns that handover's file if the key is news.
pub fn take(
    cx: &mut Context,
    common: &Common,
    peer: PersonId,
    (of, key): (MessageId, WrappedKey),
) -> Option<Entry> {
    let former_keys = common.keys.keyring.successor_keys.former_keys(cx.me);
    (!former_keys.is_empty() && orders::is_believed(cx, common, peer)).then_some(())?;
    let place = handovers::place_of(&cx.records, common.id, of)?;
    let (epoch, _) = keyring::load(&cx.records, common.id, place.0)?;
    let to = handovers::at(&cx.records, common.id, place)?.to;
    (epoch.roster.lists(peer) && former_keys.iter().any(|it| to.contains(it))).then_some(())?;
    let spare = SpareKey { of, to: cx.me, key: Some(key) };
    spare_keys::note_bequest(&mut cx.records, common.id, &spare).then_some(())?;
    Entry::of_message(&cx.records, common.id, of)
}
