//! Corrections that a handover may have missed, and that those whom it is for can't read.
//!
//! No other member knows which messages were shared, but all know the hours. So a joiner is owed word of
//! each correction of those hours that does not list them. That word is a *mark*, which has no text.

use serde::{Deserialize, Serialize};

use super::{
    archive::{name_under, place_of},
    twins::Place,
};
use crate::{
    api::{Extension, Message, Outdated},
    codec,
    epochs::{header::EpochTag, keyring, roster::Roster},
    ids::{GroupId, MessageId, PersonId},
    records::{Key, Records, Table},
    tuning,
};

/// The row of a correction.
#[derive(Serialize, Deserialize)]
pub(crate) struct Corrected {
    epoch: EpochTag,
    marks: Vec<MessageId>,
}

/// That of a handover: when its hours begin, and whom it is for.
pub(crate) type Shared = (u64, Vec<PersonId>);
/// A mark, and who has yet to be sent it; or who sent it last.
pub(crate) type Owed = (MessageId, Vec<PersonId>);

/// Takes in a message that has been sealed and is not marked. It may be given again.
pub fn note(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    for extension in &message.extensions {
        match extension {
            Extension::Revise(it) => {
                let marks = it.replaced().map(|id| mark(message.sender, id)).collect();
                let row = Corrected { epoch: place.0, marks };
                records.put(&name_under(since(group, message.steady_unix_s), place), &row);
                let mut shared: Vec<Shared> =
                    records.scan(&key(group, "shared"), tuning::HANDOVERS_FOLLOWED);
                shared.retain(|it| it.0 <= message.steady_unix_s);
                owe(records, group, &row, shared.into_iter().flat_map(|it| it.1).collect());
            }
            Extension::Handover(it) => {
                records.put(&name_under(key(group, "shared"), place), &(it.since_unix_s, &it.to));
                for row in corrections(records, group, it.since_unix_s) {
                    owe(records, group, &row, it.to.clone());
                }
            }
            Extension::Outdated(it) => {
                for &mark in &it.marks {
                    let told = key(group, "told").and(mark.0);
                    records.put(&told, &records.get(&told).map_or(place.0, |it| place.0.max(it)));
                    settle(records, group, mark, Vec::new(), Some(place.0));
                    records.put(&key(group, "teller").and(mark.0), &(mark, vec![message.sender]));
                }
            }
            _ => {}
        }
    }
}

/// Erases what a message that has expired has left here.
pub fn forget(records: &mut Records, group: GroupId, message: &Message, place: Place) {
    for extension in &message.extensions {
        let rows = match extension {
            Extension::Revise(it) => {
                let owed =
                    it.replaced().map(|id| key(group, "owed").and(mark(message.sender, id).0));
                owed.chain([name_under(since(group, message.steady_unix_s), place)]).collect()
            }
            Extension::Handover(_) => vec![name_under(key(group, "shared"), place)],
            Extension::Outdated(it) => {
                let rows =
                    |it: &MessageId| ["told", "teller"].map(|kind| key(group, kind).and(it.0));
                it.marks.iter().flat_map(rows).collect()
            }
            _ => Vec::new(),
        };
        rows.iter().for_each(|row| records.erase_all(row));
    }
}

/// The handovers that have been taken in.
pub fn handovers(records: &Records, group: GroupId) -> Vec<(Place, Shared)> {
    let all = key(group, "shared");
    let rows = records.scan_named(&all, &all, usize::MAX);
    rows.filter_map(|(name, shared)| Some((place_of(&name)?, shared))).collect()
}

/// As many of the marks that some reader is owed as one message takes. One who waits outside stays owed.
pub fn owed(
    records: &Records,
    group: GroupId,
    is_reader: impl Fn(PersonId) -> bool,
) -> Option<Outdated> {
    let rows: Vec<Owed> = records.scan(&key(group, "owed"), usize::MAX);
    let marks = rows.iter().filter(|it| it.1.iter().any(|&it| is_reader(it))).map(|it| it.0);
    Some(Outdated { marks: marks.take(tuning::MARKS_AT_ONCE).collect() })
        .filter(|it| !it.marks.is_empty())
}

/// This node is sending these marks to all whom its head lists.
pub fn on_sending(records: &mut Records, group: GroupId, word: &Outdated, head: &Roster) {
    for &mark in &word.marks {
        let Some((_, mut to)) = records.get::<Owed>(&key(group, "owed").and(mark.0)) else {
            continue;
        };
        to.retain(|&it| !head.lists(it));
        put_owed(records, group, (mark, to));
    }
}

/// The marks whose last sender `is_removed`. Whoever applied that removal first has not heeded them.
pub fn unheeded(
    records: &Records,
    group: GroupId,
    is_removed: impl Fn(PersonId) -> bool,
) -> Vec<MessageId> {
    let rows: Vec<Owed> = records.scan(&key(group, "teller"), usize::MAX);
    rows.iter().filter(|it| it.1.iter().all(|&it| is_removed(it))).map(|it| it.0).collect()
}

/// Owes those again, where this node holds the correction itself.
pub fn owe_again(records: &mut Records, group: GroupId, marks: &[MessageId]) {
    if marks.is_empty() {
        return;
    }
    marks.iter().for_each(|it| records.erase_all(&key(group, "teller").and(it.0)));
    for (_, (since_unix_s, to)) in handovers(records, group) {
        for row in corrections(records, group, since_unix_s) {
            for &mark in row.marks.iter().filter(|it| marks.contains(it)) {
                settle(records, group, mark, to.clone(), Some(row.epoch));
            }
        }
    }
}

/// Whether a member has said that this message no longer holds.
pub fn is_told(records: &Records, group: GroupId, message: &Message) -> bool {
    records.has(&key(group, "told").and(mark(message.sender, message.id).0))
}

fn corrections(records: &Records, group: GroupId, since_unix_s: u64) -> Vec<Corrected> {
    let (all, first) = (key(group, "corrected"), since(group, since_unix_s));
    records.scan_from(&all, &first, tuning::CORRECTIONS_FOLLOWED)
}

fn owe(records: &mut Records, group: GroupId, row: &Corrected, mut to: Vec<PersonId>) {
    drop_readers(records, group, row.epoch, &mut to);
    for &mark in row.marks.iter().filter(|_| !to.is_empty()) {
        let told = records.get(&key(group, "told").and(mark.0));
        settle(records, group, mark, to.clone(), told);
    }
}

/// Adds to those who are owed a mark, and takes away the readers of an epoch under which it was sent.
fn settle(
    records: &mut Records,
    group: GroupId,
    mark: MessageId,
    mut to: Vec<PersonId>,
    told: Option<EpochTag>,
) {
    let row = key(group, "owed").and(mark.0);
    to.extend(records.get::<Owed>(&row).into_iter().flat_map(|it| it.1));
    to.sort();
    to.dedup();
    told.inspect(|&epoch| drop_readers(records, group, epoch, &mut to));
    put_owed(records, group, (mark, to));
}

fn put_owed(records: &mut Records, group: GroupId, owed: Owed) {
    let row = key(group, "owed").and(owed.0.0);
    if owed.1.is_empty() { records.erase_all(&row) } else { records.put(&row, &owed) }
}

fn drop_readers(records: &Records, group: GroupId, epoch: EpochTag, people: &mut Vec<PersonId>) {
    if !people.is_empty()
        && let Some((epoch, _)) = keyring::load(records, group, epoch)
    {
        people.retain(|&it| !epoch.roster.lists(it));
    }
}

/// Nobody corrects another's message, so the sender is part of it.
fn mark(sender: PersonId, id: MessageId) -> MessageId {
    MessageId(codec::hash("outdated", &(sender, id)))
}

/// Where the corrections from this time on begin. None is dated before its original.
fn since(group: GroupId, unix_s: u64) -> Key {
    key(group, "corrected").and(unix_s.to_be_bytes())
}

fn key(group: GroupId, kind: &str) -> Key {
    Key::of(Table::Outdated, group).and(kind)
}
