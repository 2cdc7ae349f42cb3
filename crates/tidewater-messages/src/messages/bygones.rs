//! How far the reader had come in a group that has been deleted.
//!
//! A message is erased once all its readers have had it. If they are invited again, its followers must
//! not wait for it, and one that the user has deleted must not be shown again. So two counts of each run
//! outlast the group, under a hash: the last that was shown before the deletion, and the last that had its
//! turn, unseen, while the group was hidden. So do those that had been offered ahead of their turns.
//! The counts outlast the disk too, in the [settings backup](crate::settings_backup).

use super::{inbox::Progress, log, markers, search};
use crate::{
    api::Pick,
    codec,
    ids::{GroupId, Number, PersonId, Run},
    ranges::Ranges,
    records::{Key, Records, Table},
    tuning,
};

const DELETED: &str = "bygone run";
const UNSEEN: &str = "unseen run";

type Counts = Vec<((PersonId, Run), u32)>;

/// One of those counts, after its group and the hash that it is under.
pub type Count = (GroupId, [u8; 12], u32);

/// All that the disk has of a group, whether or not that has been erased yet.
pub fn list(records: &Records, group: GroupId) -> Vec<Count> {
    let deleted: Counts = records.get(&deletion_key(group)).unwrap_or_default();
    let deleted = deleted.into_iter().map(|(run, last)| (group, name(DELETED, group, run), last));
    let rows = records.scan_named(&all(group), &all(group), tuning::MOST_BYGONE_RUNS);
    deleted
        .chain(rows.filter_map(|(name, last)| Some((group, name.try_into().ok()?, last))))
        .collect()
}

/// Takes in one that a backup holder has handed back, and says whether it is news.
pub fn recall(records: &mut Records, (group, name, last): Count) -> bool {
    let is_news = records.get(&all(group).and(name)) < Some(last);
    if is_news {
        records.put(&all(group).and(name), &last);
    }
    is_news
}

/// The log may have deleted messages from before those counts came: it is a backup's, or they came back first. So the
/// deletion is done again, up to the first text that it did not cover.
pub fn delete_again(records: &mut Records, group: GroupId) {
    let (done, mut last, mut is_past) = (log::deleted_up_to(records, group), None, false);
    search::visit(records, group, Pick::All, |records, event| {
        let message = event.what.latest_message().filter(|_| !is_past && event.cursor > done)?;
        let place = log::Reader::new(records).place_of(event.cursor);
        is_past = !place.is_some_and(|(.., it)| is_deleted(records, group, message.sender, it));
        (!is_past).then(|| {
            markers::hide(records, group, message);
            last = Some(event.cursor);
        })
    });
    last.inspect(|&cursor| log::note_deleted_up_to(records, group, cursor));
}

/// The user deletes what has been shown.
pub fn note_deletion(records: &mut Records, group: GroupId) {
    records.put(&deletion_key(group), &counts(records, group));
    for (run, progress) in runs(records, group).filter(|it| it.1.ahead().next().is_some()) {
        let mut ahead: Ranges = records.get(&ahead_key(group, run)).unwrap_or_default();
        progress.ahead().for_each(|count| _ = ahead.insert(count));
        records.put(&ahead_key(group, run), &ahead);
    }
}

/// The group is about to be erased.
pub fn keep(records: &mut Records, group: GroupId) {
    let (had, most) = (counts(records, group), tuning::MOST_BYGONE_RUNS);
    // A deletion by an earlier release has noted no counts.
    let of_old = || (log::deleted_up_to(records, group) > 0).then(|| had.clone());
    let deleted = records.get(&deletion_key(group)).or_else(of_old).unwrap_or_default();
    let mut room = most.saturating_sub(records.scan::<u32>(&all(group), most).len());
    for (kind, counts) in [(DELETED, deleted), (UNSEEN, had)] {
        for (run, last) in counts {
            let before: Option<u32> = records.get(&key(kind, group, run));
            let is_news = before.max(records.get(&key(DELETED, group, run))) < Some(last);
            if is_news && (before.is_some() || room > 0) {
                room -= usize::from(before.is_none());
                records.put(&key(kind, group, run), &last);
            }
        }
    }
}

/// The last count of each run that has had its turn.
fn counts(records: &Records, group: GroupId) -> Counts {
    runs(records, group).filter_map(|(run, progress)| Some((run, progress.last_shown()?))).collect()
}

fn runs(
    records: &Records,
    group: GroupId,
) -> impl Iterator<Item = ((PersonId, Run), Progress)> + use<> {
    let shown = Key::of(Table::Shown, group);
    let runs = records.scan_named::<Progress>(&shown, &shown, tuning::MOST_BYGONE_RUNS);
    runs.into_iter().filter_map(|(name, progress)| {
        let (sender, run) = codec::decode(&name)?;
        Some(((PersonId(sender), run), progress))
    })
}

/// Whether anything had had its turn in this group before it was erased.
pub fn has_any(records: &Records, group: GroupId) -> bool {
    !records.scan::<u32>(&all(group), 1).is_empty()
}

/// Whether this message had had its turn by then.
pub fn has_had(records: &Records, group: GroupId, sender: PersonId, number: Number) -> bool {
    is_deleted(records, group, sender, number)
        || records.get(&key(UNSEEN, group, (sender, number.run))) >= Some(number.count)
}

/// Whether it had been shown when the user deleted the group.
pub fn is_deleted(records: &Records, group: GroupId, sender: PersonId, number: Number) -> bool {
    let run = (sender, number.run);
    records.get(&key(DELETED, group, run)) >= Some(number.count)
        || records.get::<Ranges>(&ahead_key(group, run)).is_some_and(|it| it.contains(number.count))
}

/// The counts of a run for which that is so, also if the group has not been erased since.
pub fn deleted(records: &Records, group: GroupId, run: (PersonId, Run)) -> Ranges {
    let noted: Counts = records.get(&deletion_key(group)).unwrap_or_default();
    let noted = noted.into_iter().find(|it| it.0 == run).map(|it| it.1);
    let mut counts: Ranges = records.get(&ahead_key(group, run)).unwrap_or_default();
    if let Some(last) = noted.max(records.get(&key(DELETED, group, run))) {
        counts.insert_up_to(last);
    }
    counts
}

fn ahead_key(group: GroupId, run: (PersonId, Run)) -> Key {
    let name: [u8; 12] = codec::hash("run that was ahead", &(group, run));
    Key::own(Table::Shown).and("ahead").and(name)
}

fn deletion_key(group: GroupId) -> Key {
    Key::of(Table::Cursor, group).and("shown")
}

fn all(group: GroupId) -> Key {
    Key::own(Table::Shown).and(group.0)
}

fn key(kind: &'static str, group: GroupId, run: (PersonId, Run)) -> Key {
    all(group).and(name(kind, group, run))
}

fn name(kind: &'static str, group: GroupId, (sender, run): (PersonId, Run)) -> [u8; 12] {
    codec::hash(kind, &(group, sender, run))
}
