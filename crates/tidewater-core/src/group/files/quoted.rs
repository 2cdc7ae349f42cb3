//! A handover is saved only once the files that it quotes are.
//!
//! Their own readers may be too few, or gone. So its sharer has two members [promise](super::promises) to keep each.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry::Vacant};

use super::{
    canvass::{Aim, Canvasses},
    fetches::{Fetches, Reason},
    handovers,
};
use crate::{
    api::FileState,
    context::Context,
    files::catalogue::Entry,
    group::common::Common,
    ids::{FileId, MessageId, PersonId},
    messages::twins::Place,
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
