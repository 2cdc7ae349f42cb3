//! A handover is saved only once the files that it quotes are.
//!
//! Their own readers may be too few, or gone. So its sharer has any member whom its epoch lists hold their
//! ciphertext, just as if that were [held over](super::holdovers).

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry::Vacant};

use super::{
    canvass::{Aim, Canvasses},
    fetches::{Fetches, Reason},
    handovers,
    holdovers::NAMELESS,
    ranks,
};
use crate::{
    api::FileState,
    context::Context,
    epochs::keyring,
    files::{Label, catalogue::Entry},
    group::{common::Common, orders},
    ids::{FileId, MessageId, PersonId},
    messages::{Origin, twins::Place},
    seam::{Class, Output},
    tuning,
    wire::Talk,
};

/// This node's handovers that have had a receipt in this run, and are not saved.
#[derive(Default)]
pub struct Unsaved(BTreeMap<MessageId, Handover>);

struct Handover {
    place: Place,
    /// Its quoted files that two others have yet to file.
    files: BTreeSet<FileId>,
    /// Those whose receipts have not counted for that.
    barred: BTreeSet<PersonId>,
}

impl Unsaved {
    /// A holder has the message of this file. Says whether no file that it quotes stands in the way.
    pub fn on_receipt(
        &mut self,
        cx: &mut Context,
        fetches: &mut Fetches,
        (message, entry): (MessageId, &Entry),
        holder: PersonId,
    ) -> bool {
        if let Vacant(slot) = self.0.entry(message) {
            let Some((place, handover)) = handovers::own(cx, entry) else { return true };
            let quoted = handovers::files_of(cx, entry, &handover);
            if !cx.vault.is_whole(entry.label.id()) {
                fetches.add(cx.now, &entry.label, Reason::Keeping, Some(holder));
                return false;
            }
            let (files, barred) = (quoted.unwrap_or_default(), BTreeSet::new());
            slot.insert(Handover { place, files, barred });
        }
        self.0.get_mut(&message).is_none_or(|it| {
            it.barred.extend((!it.files.is_empty()).then_some(holder));
            it.files.is_empty()
        })
    }

    /// Has holders sought for a few files of each. One that is neither here nor coming is left to its own message.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        common: &Common,
        fetches: &Fetches,
        canvasses: &mut Canvasses,
    ) {
        let held = canvasses.take_held();
        self.0.retain(|&id, _| common.mail.outbox.seeks_holders(id));
        for Handover { place, files, barred } in self.0.values_mut() {
            files.retain(|&id| {
                !held.contains(&(*place, id))
                    && (cx.vault.is_whole(id) || fetches.state(id) == FileState::Fetching)
            });
            let whole = files.iter().filter(|&&it| cx.vault.is_whole(it));
            for &id in whole.take(tuning::AUDITS_AT_ONCE) {
                canvasses.begin(cx.now, id, Aim::Quote(*place));
            }
            for holder in barred.extract_if(.., |_| files.is_empty()) {
                let query = Talk::QueryShelf(place.2.run, place.0);
                cx.emit(Output::Say(holder, Class::Request, common.id, query));
            }
        }
    }
}

/// Whom to ask to hold a file for the handover in this place, in order: those who will know the file, and then
/// those who have to be told of it. And how many of them are needed.
pub fn holders(
    cx: &Context,
    common: &Common,
    entry: &Entry,
    place: Place,
) -> Option<([Vec<PersonId>; 2], usize)> {
    let id = handovers::id_at(&cx.records, common.id, place)?;
    common.mail.outbox.seeks_holders(id).then_some(())?;
    let roster = keyring::load(&cx.records, common.id, place.0)?.0.roster.clone();
    let (to, mut aware) =
        (handovers::at(&cx.records, common.id, place)?.to, ranks::keepers(cx, common, entry));
    let mut others = ranks::readers_of(cx, common, entry.label.id(), std::slice::from_ref(&roster));
    others.retain(|it| !aware.contains(it));
    aware.extend(others.extract_if(.., |it| to.contains(it)));
    let mut all = [aware, others];
    all.iter_mut().for_each(|it| it.retain(|&it| it != cx.me));
    Some((all, roster.len().min(tuning::KEEPERS) - 1))
}

/// The handover for which this node holds a file that it can't read.
pub fn occasion(entry: &Entry) -> Option<Place> {
    ranks::places(entry).next().filter(|_| is_nameless(entry))
}

fn is_nameless(entry: &Entry) -> bool {
    entry.messages.iter().all(|it| it.0 == NAMELESS)
}

/// A peer says that the handover in this place quotes a file: its sharer, or a holder who has deleted the group.
/// Catalogues that, within bounds, since it can't be checked.
pub fn take(cx: &mut Context, common: &Common, peer: PersonId, label: Label, place: Place) {
    let (records, group) = (&cx.records, common.id);
    let Some(handover) = handovers::at(records, group, place) else { return };
    let sharer = handovers::sender_at(records, group, place);
    let messages = vec![(NAMELESS, Origin::Quoted(place))];
    let new = Entry { label, messages, is_wanted: false };
    if !(label.is_possible(group)
        && orders::is_believed(cx, common, peer)
        && ranks::is_served(cx, common, &new, peer)
        && ranks::is_welcome(cx, common, &new))
    {
        return;
    }
    let Some(mut entry) = Entry::load(records, group, label.id()) else {
        let is_awaited = |entry: &&Entry| {
            !cx.vault.is_whole(entry.label.id())
                && ranks::places(entry).any(|it| handovers::sender_at(records, group, it) == sharer)
        };
        let all = Vec::from_iter(Entry::all(records, group).filter(is_nameless));
        let awaited = all.iter().filter(is_awaited).count();
        let named = all.iter().filter(|it| ranks::places(it).any(|it| it == place)).count();
        // Others leave the sharer half of its turns, and name no more files than it has quotes.
        let has_turn = match sharer == Some(peer) {
            true => awaited < tuning::MOST_QUOTED_FETCHES,
            false => {
                awaited < tuning::MOST_QUOTED_FETCHES / 2 && named < handover.messages as usize
            }
        };
        if has_turn && (label.sender == peer || cx.vault.fits_easily(&label)) {
            new.enter(&mut cx.records);
            cx.vault.adopt(cx.now, &label);
        }
        return;
    };
    // A reader of its own message holds it over anyway.
    let is_covered = |it: &(_, Origin)| !matches!(it.1, Origin::Quoted(other) if other != place);
    if entry.messages.iter().any(is_covered) {
        return;
    }
    // Those that last longest stay, and leave room for quotes of it.
    let life = |it: &(_, Origin)| {
        let Origin::Quoted(place) = it.1 else { return None };
        let keep_s = keyring::load(records, group, place.0)?.0.header.keep_s;
        Some((keep_s.unwrap_or(u32::MAX), place))
    };
    let mut nameless = Vec::from_iter(entry.messages.extract_if(.., |it| it.0 == NAMELESS));
    nameless.extend(new.messages);
    nameless.sort_by_cached_key(|it| std::cmp::Reverse(life(it)));
    entry.messages.extend(nameless.into_iter().take(tuning::MOST_MESSAGES_OF_A_FILE / 2));
    entry.save(&mut cx.records);
}
