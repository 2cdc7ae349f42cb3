//! What audits go by, and a restart must not reset: when the last began, and when each member last answered.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    age::Age,
    context::Context,
    ids::{FileId, GroupId, PersonId},
    records::{Key, Records, Table},
    seam::View,
    tuning,
};

/// One group's last routine walk for audits.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Round {
    /// How many there have been.
    pub number: u64,
    pub began: Age,
    /// The last file that it has passed, unless it has ended.
    pub after: Option<FileId>,
}

impl Round {
    pub fn load(records: &Records, group: GroupId) -> Option<Round> {
        records.get(&round_key(group))
    }

    pub fn save(&self, records: &mut Records, group: GroupId) {
        records.put(&round_key(group), self);
    }
}

/// A member has answered about some file.
pub fn on_answer(records: &mut Records, group: GroupId, member: PersonId) {
    let (key, ran) = (answer_key(group, member), records.ran());
    if records.get::<Age>(&key).is_none_or(|it| it.get(ran) >= tuning::FILE_GRACE) {
        records.put(&key, &Age::new(ran));
    }
}

/// For how long one has not, nor been heard in this run.
pub fn silence(cx: &Context, group: GroupId, member: PersonId) -> Duration {
    let answered: Age = cx.records.get(&answer_key(group, member)).unwrap_or_default();
    cx.view().heard_at(member).map_or(answered.get(cx.records.ran()), |at| cx.now - at)
}

/// Someone is no member any more.
pub fn forget(records: &mut Records, group: GroupId, former: PersonId) {
    records.delete(&answer_key(group, former));
}

fn round_key(group: GroupId) -> Key {
    Key::of(Table::Audits, group).and("round")
}

fn answer_key(group: GroupId, member: PersonId) -> Key {
    Key::of(Table::Audits, group).and("answered").and(member.0)
}
