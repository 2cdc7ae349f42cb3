//! One message under two numbers.
//!
//! A client may retry a send after its node has lost its disk. If the user has passed over all who hold
//! the first sealing, or that is far back in a long backlog, the node can't know of it, and seals another under
//! the same ID. So it marks what may be a *repeat*, and a reader gives only the one that comes first.

use super::sealed::{Body, Envelope};
use crate::{
    age::Age,
    api::Happening,
    ids::{GroupId, MessageId, Number},
    records::{Key, Records, Table, Told},
    time::{Allowance, Instant},
    tuning,
};

/// The user of a node that has lost its disk goes on without some members, or the node without some of its messages.
pub fn note_gap(records: &mut Records, group: GroupId) {
    records.put(&passed_over_key(group), &Age::new(records.ran()));
}

/// Whether a lost life may have sealed this too, for those.
pub fn may_be_one(records: &Records, group: GroupId, body: &Body) -> bool {
    let is_recent = |age: Age| age.secs(records.ran()) < tuning::REPEATS_FOR_S;
    body.retry_tag.is_some() && records.get(&passed_over_key(group)).is_some_and(is_recent)
}

/// What a reader knows of one group's.
pub struct Repeats {
    group: GroupId,
    /// Mostly none has been marked, and then no message has to be looked up.
    has_any: bool,
    searches: Allowance,
}

impl Repeats {
    pub fn load(group: GroupId, records: &Records) -> Repeats {
        let has_any = !records.scan::<Option<Number>>(&all_key(group), 1).is_empty();
        Repeats { group, has_any, searches: Allowance::per_second(tuning::REPEAT_SEARCHES_PER_S) }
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
        let (key, own) = (all_key(self.group).and(id.0), Some(envelope.number));
        let is_ahead = told == Told::Ahead;
        let given = records.get::<Option<Number>>(&key);
        let key = if is_ahead { key.and("ahead") } else { key };
        if let Some(given) = given.or_else(|| records.get(&key)) {
            return given != own;
        }
        let counts = |what: &Happening| {
            is_ahead || !matches!(what, Happening::Ahead(_) | Happening::Cleared(_))
        };
        envelope.may_be_repeat() && {
            let is_one = self.searches.take(now)
                && super::search::has_message(records, self.group, id, counts);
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
