//! Which messages have the mark `after_removal` here, and all that follows when one gains or loses it.
//!
//! A message is marked as it is first given, if its seat's [cut](crate::ledger::cuts) does not cover it. That is
//! [looked at again](super::afterwords) whenever the cut may have changed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    archive, bygones, inbox::Letter, log, markers, outdated, search, twins::Place, versions,
};
use crate::{
    api::{Message, Pick},
    codec,
    ids::{GroupId, Number, PersonId, Run},
    ranges::Ranges,
    records::{Key, Logged, Marks, Pointer, Records, Table, Told},
};

/// The marked messages of one run that name one seat. It outlasts their expiry, or they would seem to have counted.
#[derive(Serialize, Deserialize)]
pub struct Row {
    /// Their sender, and the generation that they name.
    pub seat: (PersonId, u32),
    /// Their run.
    pub run: Run,
    /// Those that a cut would clear.
    pub open: Ranges,
    /// Those that nothing clears.
    pub barred: Ranges,
    /// The generation of their sender's latest seat when the first came.
    pub latest_then: Option<u32>,
}

impl Row {
    /// That of a run, which is empty if it has no marks. `latest` is the generation of the sender's latest seat.
    pub fn load(
        records: &Records,
        group: GroupId,
        (seat, run): ((PersonId, u32), Run),
        latest: Option<u32>,
    ) -> Row {
        let (open, barred) = Default::default();
        let empty = Row { seat, run, open, barred, latest_then: latest };
        records.get(&empty.key(group)).unwrap_or(empty)
    }

    /// Both kinds.
    pub fn all(&self) -> Ranges {
        self.open.union(&self.barred)
    }

    /// Writes it.
    pub fn save(&self, records: &mut Records, group: GroupId) {
        match self.open.pieces() + self.barred.pieces() {
            0 => records.delete(&self.key(group)),
            _ => records.put(&self.key(group), self),
        }
    }

    fn key(&self, group: GroupId) -> Key {
        all_key(group).and(self.seat.0.0).and(self.run).and(self.seat.1.to_be_bytes())
    }
}

/// Those who have marked messages.
pub(super) fn senders(records: &Records, group: GroupId) -> BTreeSet<PersonId> {
    records.names(&all_key(group), |_| true).iter().map(|it| PersonId(codec::prefix(it))).collect()
}

/// All of one sender's.
pub(super) fn rows(records: &Records, group: GroupId, sender: PersonId) -> Vec<Row> {
    records.scan(&all_key(group).and(sender.0), usize::MAX)
}

/// Whether a message that has been given is marked now. Its first event may say otherwise.
pub fn has(records: &Records, group: GroupId, sender: PersonId, number: Number) -> bool {
    let rows: Vec<Row> = records.scan(&all_key(group).and(sender.0).and(number.run), usize::MAX);
    rows.iter().any(|it| it.open.contains(number.count) || it.barred.contains(number.count))
}

/// Tells the client that a message has the mark now, or has lost it, unless the user has deleted it. Its first event
/// stays as it is, since the log reads the same every time.
pub(super) fn announce(records: &mut Records, letter: &Letter, is_marked: bool) -> Option<Message> {
    let (epoch, place @ (tag, sender, number)) =
        (&letter.known.epoch, letter.sealed.envelope.place());
    let group = epoch.header.group;
    let mut message = letter.body.clone()?.into_message(group, letter.sender(), number);
    (message.epoch, message.after_removal) = (Some(epoch.id), is_marked);
    if !is_marked {
        super::heed(records, group, &message, place);
    }
    if is_deleted(records, group, letter.sender(), number) {
        markers::hide(records, group, &message);
    } else {
        let told = if is_marked { Told::Marked } else { Told::Cleared };
        let (shelf, marks) = (log::number_shelf(records, group, tag), Some(Marks::of(&message)));
        let pointer = Pointer { told, shelf, sender, number, marks };
        records.emit_as(group, told.of(message.clone()), |_| Logged::Message(pointer));
    }
    Some(message)
}

/// Takes back what some messages that are now marked have done to the brief, the map, an SOS and the orders. What they had
/// replaced is found by reading the group's whole log, so it is for rare use.
pub(super) fn undo(records: &mut Records, group: GroupId, places: &[Place]) {
    let (mut originals, mut has_sos) = (BTreeSet::new(), false);
    let read = |&it: &Place| Some((it, archive::message_at(records, group, it)?.1));
    let all = Vec::from_iter(places.iter().filter_map(read));
    for (place, message) in &all {
        has_sos |= super::sos::undo(records, group, message, *place);
        versions::undo(records, group, message);
        markers::undo(records, group, message, *place);
        outdated::forget_marks(records, group, message, *place);
        originals.extend(message.revision().map(|it| it.of).into_iter().chain(message.unmarks()));
        originals.extend(message.call_off().map(|it| it.of));
    }
    for (place, message) in all {
        super::heed(records, group, &Message { after_removal: true, ..message }, place);
    }
    if originals.is_empty() && !has_sos {
        return;
    }
    search::visit(records, group, Pick::All, |records, event| {
        let it = event.what.message().filter(|it| !it.extensions.is_empty())?;
        let ended = it.unmarks().or(it.call_off().map(|it| it.of));
        let original = ended.unwrap_or(it.version(group).original);
        (originals.contains(&original) || has_sos && it.sos().is_some()).then_some(())?;
        let place = log::Reader::new(records).place_of(event.cursor)?;
        (!has(records, group, it.sender, place.2)).then_some(())?;
        super::heed(records, group, &Message { after_removal: false, ..it.clone() }, place);
        (event.cursor <= log::deleted_up_to(records, group))
            .then(|| markers::hide(records, group, it))
    });
}

fn is_deleted(records: &Records, group: GroupId, sender: PersonId, number: Number) -> bool {
    bygones::deleted(records, group, (sender, number.run)).contains(number.count)
}

fn all_key(group: GroupId) -> Key {
    Key::of(Table::Marked, group).and("run")
}
