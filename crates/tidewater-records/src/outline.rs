//! A few bytes about each slice of the event log, by which a search passes over nearly all of it.
//!
//! To read an event is to open its message. An outline says which groups, times and entries a slice
//! has, whatever the clocks did. It is only a cache: a slice that has none is read, and gets one.

use serde::{Deserialize, Serialize};

use crate::{
    api::{Event, Happening, Pick, Sieve, Slice},
    codec,
    ids::MessageId,
    tuning,
};

/// The start of an ID.
pub type Tag = [u8; 4];

/// What some events that follow each other are about.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Outline {
    after: u64,
    until: u64,
    events: usize,
    groups: Vec<Tag>,
    entries: Vec<Tag>,
    /// The first and last second of each cluster of their times.
    times: Vec<(u64, u64)>,
    has_ahead: bool,
    has_undated: bool,
}

impl Outline {
    /// Of no events, after this cursor.
    pub fn after(cursor: u64) -> Outline {
        Outline { after: cursor, until: cursor, ..Outline::default() }
    }

    /// The events that it outlines.
    pub fn slice(&self) -> Slice {
        Slice { after: self.after, until: self.until }
    }

    /// The entries of the activity log that are among those events.
    pub fn entries(&self) -> &[Tag] {
        &self.entries
    }

    /// Whether the slice has all the events that one outline covers.
    pub fn is_full(&self) -> bool {
        self.events >= tuning::EVENTS_PER_OUTLINE
    }

    /// There are no more events up to this cursor.
    pub fn reach(&mut self, cursor: u64) {
        self.until = cursor;
    }

    /// Takes in the next event.
    pub fn add(&mut self, event: &Event) {
        (self.until, self.events) = (event.cursor, self.events + 1);
        if is_routine(event) {
            return;
        }
        let group = codec::prefix(&event.group.0);
        if !self.groups.contains(&group) {
            self.groups.push(group);
        }
        self.entries.extend(event.entry().map(|id| codec::prefix(&id.0)));
        self.has_ahead |= matches!(event.what, Happening::Ahead(_));
        self.has_undated |= is_undated_notice(event);
        for time in times(event) {
            let is_near = |(first, last): &&mut (u64, u64)| {
                time.abs_diff(time.clamp(*first, *last)) <= tuning::OUTLINE_CLUSTER_S
            };
            match self.times.iter_mut().find(is_near) {
                Some(near) => *near = (near.0.min(time), near.1.max(time)),
                None => self.times.push((time, time)),
            }
        }
    }
}

/// A sieve, on a node that has recorded times since this one.
pub struct Sifting<'a> {
    /// What is looked for.
    pub sieve: &'a Sieve,
    /// Since when this node has recorded times, in Unix seconds.
    pub dated_since: u64,
}

impl Sifting<'_> {
    /// True of the outline of any event that it [takes](Sifting::takes).
    pub fn may_take(&self, outline: &Outline) -> bool {
        let mut groups = outline.groups.iter();
        groups.any(|tag| {
            self.sieve.groups.as_ref().is_none_or(|all| all.iter().any(|it| it.0.starts_with(tag)))
        }) && match &self.sieve.pick {
            Pick::All => true,
            Pick::Period(period) => {
                outline.has_undated && period.start <= self.dated_since
                    || outline.times.iter().any(|it| it.0 < period.end && period.start <= it.1)
            }
            Pick::Entries(ids) => outline.entries.iter().any(|tag| {
                let least = MessageId(std::array::from_fn(|at| tag.get(at).copied().unwrap_or(0)));
                ids.range(least..).next().is_some_and(|it| it.0.starts_with(tag))
            }),
            Pick::Ahead => outline.has_ahead,
        }
    }

    /// Whether the sieve takes this event.
    pub fn takes(&self, event: &Event) -> bool {
        !is_routine(event)
            && self.sieve.groups.as_ref().is_none_or(|all| all.contains(&event.group))
            && match &self.sieve.pick {
                Pick::All => true,
                Pick::Period(period) => {
                    is_undated_notice(event) && period.start <= self.dated_since
                        || times(event).any(|it| period.contains(&it))
                }
                Pick::Entries(ids) => event.entry().is_some_and(|it| ids.contains(&it)),
                Pick::Ahead => matches!(event.what, Happening::Ahead(_)),
            }
    }
}

/// Keys change all day in a group where nobody writes.
fn is_routine(event: &Event) -> bool {
    matches!(event.what, Happening::Epoch(_) | Happening::Update(_))
}

fn is_undated_notice(event: &Event) -> bool {
    times(event).next().is_none() && event.entry().is_some()
}

fn times(event: &Event) -> impl Iterator<Item = u64> + use<> {
    event.at_unix_s.into_iter().chain(event.what.message().map(|it| it.sent_at_unix_s))
}
