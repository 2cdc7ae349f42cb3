//! To 18: what the user has accepted, been given and deleted is one word for each group.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    codec,
    ids::GroupId,
    records::{Key, Records, Table},
};

type ReadMarks = Vec<([u8; 6], (u64, u64))>;
/// The generations that the settings backup had as accepted and as deleted, its read marks, and its stamp.
type Notes = (Option<u32>, Option<u32>, ReadMarks, u64);
/// A deleted seat's generation, state, join and inviter; and whether another invitation has been heard since.
type Dismissal = (Option<(u32, u32, [u8; 20], [u8; 32])>, bool);
/// A stamp, a generation, the start of a join, the highest generation, whether it is deleted, and whether that is over.
type GivenUp = (u64, u32, Option<[u8; 6]>, u32, bool, bool);
/// The generations that are accepted and vouched for, what is given up and declined, and a stamp.
type Word = (Option<u32>, Option<u32>, Option<GivenUp>, Option<(u32, u32)>, u64);

pub fn gather(records: &mut Records) {
    let notes_key = || Key::own(Table::SettingsBackup).and("group");
    let notes = BTreeMap::<GroupId, Notes>::from_iter(records.scan(&notes_key(), usize::MAX));
    let dismissals = records.scan(&Key::own(Table::Dismissed), usize::MAX);
    let dismissals = BTreeMap::<GroupId, Dismissal>::from_iter(dismissals);
    let ids = notes.keys().chain(dismissals.keys()).copied().chain(records.groups_in(Table::Told));
    for id in BTreeSet::from_iter(ids) {
        let told = |name| Key::of(Table::Told, id).and(name);
        let seats = (records.get(&told("touched")), records.get(&told("vouched")));
        let word = word(seats, notes.get(&id), dismissals.get(&id));
        if word != Word::default() {
            records.put(&Key::own(Table::Own).and("word on a group").and(id.0), &(id, word));
        }
        if seats.1.is_some() {
            records.delete(&told("vouched"));
            records.put(&told("own"), &true);
        }
        if let Some((.., read, stamp)) = notes.get(&id) {
            records.put(&notes_key().and(id.0), &(id, read, stamp));
        }
    }
}

fn word(
    (touched, vouched): (Option<u32>, Option<u32>),
    notes: Option<&Notes>,
    dismissal: Option<&Dismissal>,
) -> Word {
    let (accepted, deleted, stamp) = notes.map_or((None, None, 0), |it| (it.0, it.1, it.3));
    let here = dismissal.and_then(|&(seat, is_over)| {
        seat.map(|(generation, _, join, _)| {
            (0, generation, Some(codec::prefix(&join)), generation, true, is_over)
        })
    });
    let noted =
        deleted.map(|generation| (0, generation, None, generation, true, accepted > deleted));
    let given_up = here.max(noted);
    let is_later = |&seat: &u32| given_up.is_none_or(|it| it.1 < seat);
    // A seat that fell has the generation of the next.
    let touched = touched.filter(|seat| is_later(seat) || here.is_some_and(|it| it.5));
    (touched.max(accepted.filter(is_later)), vouched.filter(is_later), given_up, None, stamp)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        api::SeatState,
        ids::{PersonId, UpdateId},
        ledger::seats::Seat,
        settings_backup::word,
    };

    fn read(
        seats: (Option<u32>, Option<u32>),
        noted: (Option<u32>, Option<u32>),
        is_over: Option<bool>,
    ) -> word::Word {
        let (join, inviter) = (UpdateId([1; 20]), PersonId([2; 32]));
        let seat = Seat { generation: 0, state: SeatState::Removed, join, inviter };
        let dismissal = is_over.map(|it| codec::decode(&codec::encode(&(Some(seat), it))).unwrap());
        let new = word(seats, Some(&(noted.0, noted.1, Vec::new(), 7)), dismissal.as_ref());
        codec::decode(&codec::encode(&new)).unwrap()
    }

    #[test]
    fn what_format_17_had_as_accepted_given_and_deleted_keeps_its_meaning() {
        let accepted = read((Some(1), None), (Some(0), None), None);
        assert_eq!((accepted.accepted, accepted.given_up), (Some(1), None));
        assert_eq!(read((None, Some(2)), (None, None), None).vouched, Some(2));

        let deleted = read((Some(0), Some(0)), (Some(0), Some(0)), Some(false));
        assert!(
            deleted.is_deleted()
                && deleted.given_up.unwrap().names(0, [UpdateId([1; 20])].into_iter())
        );
        assert!(
            read((None, None), (Some(0), Some(0)), None).is_deleted(),
            "on a disk that is lost"
        );

        let after_a_fall = read((Some(0), None), (Some(0), Some(0)), Some(true));
        assert!(after_a_fall.accepted == Some(0) && after_a_fall.given_up.unwrap().is_over);
    }
}
