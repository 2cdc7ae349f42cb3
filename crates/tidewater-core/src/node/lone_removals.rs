//! The user's removals in groups that they have left with no other member.
//!
//! No member is there to give those back after a lost disk, and their person need not have heard. So they
//! go into the [keepsake](crate::keepsake), and one that only a copy has becomes a question.

use super::groups::Groups;
use crate::{
    context::Context,
    ids::{GroupId, PersonId},
    records::{Key, Records, Table},
    tuning,
};

/// A seat that has been ended, by its person and generation.
type Ended = (GroupId, PersonId, u32);

/// As many of those as a copy has.
pub type List = Vec<Ended>;
pub const MOST_BYTES: usize = 1 + tuning::MOST_LONE_REMOVALS * (size_of::<Ended>() + 1);

/// Oldest first, each with whether its group has yet to hear of it.
type Rows = Vec<(Ended, bool)>;

/// Notes new ones, asks about recalled ones, and drops those whose group is deleted or whose person is back.
/// Says whether any was new.
pub fn poll(cx: &mut Context, groups: &mut Groups, is_kept: impl Fn(GroupId) -> bool) -> bool {
    let before = rows(&cx.records);
    let mut rows = before.clone();
    rows.retain(|&((id, person, generation), _)| {
        let seat = groups.get(id).ok().and_then(|it| it.seat_of(person));
        is_kept(id) && seat.is_none_or(|it| it.generation <= generation)
    });
    for ((id, person, generation), is_recalled) in &mut rows {
        if *is_recalled && groups.get(*id).is_ok_and(|it| it.seats(cx.me)) {
            groups.with(cx, *id, |group, cx| group.ask_about(cx, (*person, *generation)));
            *is_recalled = false;
        }
    }
    let known = rows.len();
    for group in groups.iter().filter(|it| is_kept(it.id())) {
        for (person, generation) in group.lone_removals(cx) {
            add(&mut rows, (group.id(), person, generation), false);
        }
    }
    if rows != before {
        cx.records.put(&key(), &rows);
    }
    rows.len() > known
}

/// The latest, for a copy.
pub fn some(records: &Records) -> List {
    let rows = rows(records);
    rows[rows.len().saturating_sub(tuning::MOST_LONE_REMOVALS)..].iter().map(|it| it.0).collect()
}

/// A trustee has handed back these.
pub fn recall(records: &mut Records, list: List) {
    if !list.is_empty() {
        let mut rows = rows(records);
        list.into_iter().for_each(|it| add(&mut rows, it, true));
        records.put(&key(), &rows);
    }
}

fn add(rows: &mut Rows, ended: Ended, is_recalled: bool) {
    if rows.iter().all(|it| it.0 != ended) {
        rows.push((ended, is_recalled));
    }
}

fn rows(records: &Records) -> Rows {
    records.get(&key()).unwrap_or_default()
}

fn key() -> Key {
    Key::own(Table::Keepsake).and("lone removals")
}
