//! What a client asks of the event log when it does not want all of it.

use std::collections::BTreeSet;

use super::{DeliveryState, Event, Happening};
use crate::ids::{GroupId, MessageId};

/// Which events a search is for. It never finds those about epochs or updates.
#[derive(Clone, Debug, Default)]
pub struct Sieve {
    /// Those of these groups, or with none, of any.
    pub groups: Option<BTreeSet<GroupId>>,
    /// Which of theirs.
    pub pick: Pick,
}

/// Some of a group's events.
#[derive(Clone, Debug, Default)]
pub enum Pick {
    /// All.
    #[default]
    All,
    /// What happened in these seconds since 1970, and messages whose senders say that they did.
    /// Also the notices that have no time, unless times were being recorded when it began.
    Period(std::ops::Range<u64>),
    /// Those with one of these as their [`Event::entry`].
    Entries(BTreeSet<MessageId>),
    /// Messages that were offered ahead.
    Ahead,
}

/// The events after one cursor, up to and with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    /// The first.
    pub after: u64,
    /// The second.
    pub until: u64,
}

/// One step of a search.
#[derive(Clone, Debug, Default)]
pub struct Shortlist {
    /// Where the events may be, in order. Each is quick to read.
    pub slices: Vec<Slice>,
    /// The cursor that the next step goes on after.
    pub until: u64,
    /// Whether that is the end of the log.
    pub is_end: bool,
}

impl Event {
    /// What names the line of a station's log that it makes or changes: its message's ID, or for a
    /// notice one that holds only on this node. Routine events have none.
    pub fn entry(&self) -> Option<MessageId> {
        match &self.what {
            Happening::Cleared(it) | Happening::Marked(it) => Some(it.id),
            Happening::Delivery(it) => (it.state == DeliveryState::Unsent).then_some(it.id),
            Happening::Epoch(_)
            | Happening::Update(_)
            | Happening::Acknowledged(_)
            | Happening::Discarded(_)
            | Happening::Dated(_)
            | Happening::Expired(_) => None,
            what => {
                let of_notice = MessageId(u128::from(self.cursor).to_le_bytes());
                Some(what.message().map_or(of_notice, |it| it.id))
            }
        }
    }
}
