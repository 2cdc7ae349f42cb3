//! Brings the rows that an earlier release wrote up to date.
//!
//! The steps run in [`Node::open`](crate::Node::open), before anything is loaded. They, the new
//! stamp and the loading share the first sync, which is all or nothing, and nothing is sent before
//! it. So a power cut, or a row that can't be read, leaves the folder as the earlier release had it.
//!
//! To change a stored type, add a step to the end of [`STEPS`], and the new type to `layout`.
//!
//! - A step keeps its own copies of the types that it reads and writes, since today's will change.
//! - A group that is put away is listed in [`Table::PutAway`], and not in [`Table::Group`].
//! - A secret row is written with [`Records::replace_secret`].
//! - All that a step writes is in memory at once. So messages and events are never rewritten: their
//!   enums gain variants at the end. Nor can what is signed change.
//! - A new table, row or variant needs no step, but for one in each release: an empty step is what
//!   makes the release before refuse the folder.

mod ages;
mod answers;
mod calls;
mod diaries;
mod ends;
mod files;
mod marks;
mod pins;
mod questions;
mod tails;
mod unowed;

use crate::{
    ids::PersonId,
    messages::rereading,
    records::{Key, Records, Table},
};

/// Takes the rows from one version to the next.
type Step = fn(&mut Records);

/// The version of the first release's rows. Earlier ones are refused.
pub const OLDEST_VERSION: u32 = 8;

/// The first leads on from [`OLDEST_VERSION`]. One that has been released is never changed.
const STEPS: &[Step] = &[
    // To 9: new rows and variants.
    |_| {},
    // To 10: a report ends with the cause of its removal. Those so far are for cause, which is 2.
    |records| records.append_to_all(Table::Report, &[2]),
    // To 11: an inbox no longer keeps the clocks by which a backup's drafts were placed.
    |records| records.rewrite_all(Table::Inbox, undate_inbox),
    // To 12: new rows and variants.
    |records| {
        diaries::name_updates(records);
    },
    // To 13: new rows and variants.
    |_| {},
    // To 14: new rows and variants.
    |records| {
        ages::begin(records);
        answers::list_by_partner(records);
    },
    // To 15: new rows and variants.
    |records| {
        ends::list_by_epoch(records);
    },
    // To 16: new rows and variants.
    |_| {},
    // To 17: new rows and variants.
    |records| {
        tails::list_by_group(records);
        unowed::owe_answers(records);
        files::list_promises(records);
        files::note_what_is_unchecked(records);
        pins::have_listed(records);
        marks::list_by_run(records);
        questions::share(records);
    },
    // To 18.
    |records| {
        calls::keep_the_last(records);
    },
];

/// An epoch's height and tag, a sender's position, and a number.
type Place = ((u64, [u8; 20]), u16, ([u8; 5], u32));
type Inbox<Unchained> = (u64, u64, Vec<Place>, Unchained, bool);
type DatedEnd = (Place, (u64, u64), bool, Vec<[u8; 5]>, u64);
type Dated = (Vec<DatedEnd>, u64, Vec<(u64, u64)>, Vec<([u8; 5], u64)>);
type Undated = (Vec<(Place, u64, bool)>, u64);

fn undate_inbox(row: Inbox<Dated>) -> Inbox<Undated> {
    let (clock, steady_unix_s, deferred, (ends, old_at_clock, ..), has_horizons) = row;
    let ends =
        ends.into_iter().map(|(place, clocks, is_accepted, ..)| (place, clocks.1, is_accepted));
    (clock, steady_unix_s, deferred, (ends.collect(), old_at_clock), has_horizons)
}

/// The version of the disk format that this program writes.
pub const DISK_VERSION: u32 = OLDEST_VERSION + STEPS.len() as u32;

/// Runs the steps that rows of version `found` lack, and stamps them.
pub fn upgrade(records: &mut Records, found: u32, owner: PersonId) {
    STEPS[(found - OLDEST_VERSION) as usize..].iter().for_each(|step| step(records));
    if found < DISK_VERSION {
        rereading::after_upgrade(records);
    }
    records.put(&Key::own(Table::Stamp), &(DISK_VERSION, owner));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{codec, messages::inbox};

    #[test]
    fn an_inbox_of_format_10_keeps_its_early_messages_and_its_backups_clock() {
        let place = ((300, [1; 20]), 2, ([3; 5], 400));
        let ends = vec![(place, (1_800_000_000, 7), true, vec![[4; 5]], 5)];
        let row =
            undate_inbox((9, 8, vec![place], (ends, 6, vec![(5, 1)], vec![([4; 5], 5)]), true));
        assert_eq!(row.3, (vec![(place, 7, true)], 6));
        let read: inbox::Row = codec::decode(&codec::encode(&row)).unwrap();
        assert_eq!(codec::encode(&read), codec::encode(&row));
    }
}
