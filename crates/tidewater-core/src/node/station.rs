//! What a station's log is made from.

use std::collections::BTreeSet;

use super::{Node, placed_marks};
use crate::{
    api::{Acknowledger, Error, Event, Renamed, Shortlist, Sieve, Slice},
    context::Context,
    ids::{GroupId, MessageId},
    messages::{activities, answers, search},
};

impl Node {
    /// One step of a search of the durable events after a cursor that this log gave. A step takes about
    /// as long as reading one slice.
    pub fn shortlist(&mut self, sieve: &Sieve, after: u64) -> Result<Shortlist, Error> {
        self.cx.records.has_given(after).then_some(()).ok_or(Error::UnknownCursor)?;
        Ok(search::shortlist(&mut self.cx.records, sieve, after))
    }

    /// What a search finds in a slice of its shortlist, but for what this node [hides](Node::hides).
    pub fn sift(&self, sieve: &Sieve, slice: Slice) -> Vec<Event> {
        let mut events = search::read(&self.cx.records, sieve, slice);
        events.retain(|event| !self.hides(event));
        events
    }

    /// Who has acknowledged one of this node's messages and when, or whether its user has another's.
    pub fn acknowledgers(&self, group: GroupId, id: MessageId) -> Vec<Acknowledger> {
        answers::acknowledgers(&self.cx.records, group, id, |it| self.cx.organisation.lost_at(it))
    }

    /// Whose acknowledgement of it has come, and is not counted because their device may have been in other hands.
    pub fn doubted_acknowledgers(&self, group: GroupId, id: MessageId) -> Vec<Acknowledger> {
        answers::doubted_acknowledgers(&self.cx.records, group, id, |it| {
            self.cx.organisation.lost_at(it)
        })
    }

    /// Those who have had several names in a group.
    pub fn renamed(&self, group: GroupId) -> Result<Vec<Renamed>, Error> {
        Ok(self.listed(group)?.renamed(&self.cx))
    }

    /// Marks an [entry](Event::entry) for the user's activity log, or takes the mark off.
    pub fn mark(&mut self, group: GroupId, entry: MessageId, is_marked: bool) -> Result<(), Error> {
        self.listed(group)?;
        if let Some(&last) = placed_marks::words(&self.cx.records, group).get(&entry) {
            activities::take(&mut self.cx.records, (group, entry), last);
        }
        activities::set(&mut self.cx.records, (group, entry), is_marked);
        self.settings_backups.send_soon(self.cx.now);
        Ok(())
    }

    /// The entries that are marked so.
    pub fn marked(&self, group: GroupId) -> BTreeSet<MessageId> {
        let words = placed_marks::words(&self.cx.records, group);
        words.into_iter().filter(|it| it.1.is_on).map(|it| it.0).collect()
    }

    /// Has `revise` sign a profile whose name may be new, with the version that it is given. That lies
    /// after the date of every message so far, and no later message lies before it. Then each group settles.
    pub(super) fn take_name(&mut self, revise: impl FnOnce(&mut Context, u64)) {
        let written = self.groups.iter().map(|it| it.steady_unix_s().saturating_add(1));
        let version = written.fold(self.cx.unix_s, u64::max);
        let before = self.cx.own.profile().name.clone();
        revise(&mut self.cx, version);
        let profile = self.cx.own.profile();
        let since = (profile.name != before).then_some(profile.version);
        for id in self.groups.ids() {
            self.groups.with(&mut self.cx, id, |group, cx| since.map(|it| group.date_from(cx, it)));
        }
    }
}
