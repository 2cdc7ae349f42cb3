//! One message under two numbers.
//!
//! A client may retry a send after its node has lost its disk. If the user has passed over all who hold
//! the first sealing, or the client has wrongly called it a first try, the node can't know of it, and seals
//! another under the same ID. So it marks what may be a *repeat*, and a reader gives only the one that comes first.

use super::{
    sealed::{Body, Envelope},
    search::Index,
};
use crate::{
    age::Age,
    api::Happening,
    ids::{GroupId, MessageId, Number, PersonId},
    records::{Key, Records, Table, Told},
    time::Instant,
    tuning,
};

/// A node that has lost its disk goes on without some of its messages, which are on their way.
pub fn note_gap(records: &mut Records, group: GroupId) {
    records.put(&passed_over_key(group), &Age::new(records.ran()));
}

/// Its user goes on without these people, who may hold some for any time.
pub fn note_unheard(records: &mut Records, group: GroupId, people: impl Iterator<Item = PersonId>) {
    people.for_each(|it| records.put(&unheard_key(group).and(it.0), &true));
}

/// Someone has been seen to hold the same messages as this node.
pub fn on_level(records: &mut Records, group: GroupId, person: PersonId) {
    let key = unheard_key(group).and(person.0);
    if records.has(&key) {
        records.delete(&key);
        note_gap(records, group);
    }
}

/// Whether a lost life may have sealed this too, for those.
pub fn may_be_one(records: &Records, group: GroupId, body: &Body) -> bool {
    body.retry_tag.is_some() && has_recent_gap(records, group)
}

/// Whether this node has lately gone on so.
pub fn has_recent_gap(records: &Records, group: GroupId) -> bool {
    let is_recent = |age: Age| age.secs(records.ran()) < tuning::REPEATS_FOR_S;
    records.get(&passed_over_key(group)).is_some_and(is_recent)
        || records.has_any(&unheard_key(group))
}

/// What a reader knows of one group's.
pub struct Repeats {
    group: GroupId,
    /// Mostly none has been marked, and then no message has to be looked up.
    has_any: bool,
    /// With when it was last used.
    index: Option<(Index, Instant)>,
}

impl Repeats {
    /// Reads from the disk whether the group has any repeats.
    pub fn load(group: GroupId, records: &Records) -> Repeats {
        let has_any = !records.scan::<Option<Number>>(&all_key(group), 1).is_empty();
        Repeats { group, has_any, index: None }
    }

    /// Whether the reader has been given this ID under another number.
    ///
    /// Either may be offered ahead first. That settles nothing: the first to have its turn is the one that is shown.
    pub fn is_one(
        &mut self,
        records: &mut Records,
        now: Instant,
        (id, envelope): (MessageId, &Envelope),
        told: Told,
    ) -> bool {
        if !self.has_any && !envelope.may_be_repeat() {
            return false;
        }
        self.index.take_if(|it| now - it.1 > tuning::REPEAT_INDEX_LIFE);
        let (key, own) = (all_key(self.group).and(id.0), Some(envelope.number));
        let is_ahead = told == Told::Ahead;
        let given = records.get::<Option<Number>>(&key);
        let key = if is_ahead { key.and("ahead") } else { key };
        if let Some(given) = given.or_else(|| records.get(&key)) {
            return given != own;
        }
        let counts = |what: &Happening| {
            is_ahead
                || !matches!(
                    what,
                    Happening::Ahead(_) | Happening::Cleared(_) | Happening::Marked(_)
                )
        };
        envelope.may_be_repeat() && {
            let (index, used_at) = self.index.get_or_insert_default();
            *used_at = now;
            let is_one = index.has_message(records, (self.group, id), counts);
            records.put(&key, &own.filter(|_| !is_one));
            self.has_any = true;
            is_one
        }
    }

    /// A message that was marked has expired.
    pub fn forget(&self, records: &mut Records, id: MessageId) {
        records.erase_all(&all_key(self.group).and(id.0));
    }
}

fn all_key(group: GroupId) -> Key {
    Key::of(Table::Inbox, group).and("repeat")
}

fn passed_over_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("passed over")
}

fn unheard_key(group: GroupId) -> Key {
    Key::of(Table::Told, group).and("may hold lost messages")
}
