//! What a client does with the drafts that have [gone back to the user](crate::messages::unsent).

use super::Node;
use crate::{
    api::{DeliveryState, Error, Extension, Message},
    codec,
    ids::{GroupId, MessageId},
    messages::{log, roll_call, unsent},
    records::{Key, Table},
    time::Now,
};

impl Node {
    /// The messages of [`Group::unsent`](crate::api::Group::unsent).
    pub fn unsent(&self, group: GroupId) -> Result<Vec<Message>, Error> {
        self.listed(group)?;
        let rows = unsent::offered(&self.cx.records, group);
        Ok(rows.into_iter().filter_map(|row| self.draft(row)).collect())
    }

    /// Sends one of those as a new message, and returns its ID. So does a second call, which sends nothing.
    pub fn send_anew(
        &mut self,
        now: Now,
        group: GroupId,
        id: MessageId,
    ) -> Result<MessageId, Error> {
        self.listed(group)?;
        let (records, tag) = (&self.cx.records, unsent::tag(&self.cx.records, group, id));
        let Some(mut draft) = unsent::find(records, group, tag).and_then(|row| self.draft(row))
        else {
            return self.successor(group, id).ok_or(Error::UnknownMessage);
        };
        let is_unsent = |it| unsent::is_offered(records, group, it);
        if named_by(&mut draft.extensions).into_iter().any(|it| is_unsent(*it)) {
            return Err(Error::OriginalUnsent);
        }
        // It may answer or withdraw a draft that has a new ID by now.
        let follow = |id: &mut MessageId| *id = self.successor(group, *id).unwrap_or(*id);
        draft.content.reply_to.iter_mut().for_each(follow);
        named_by(&mut draft.extensions).into_iter().for_each(follow);
        let sent = self.send_tagged(now, group, draft.content, &draft.extensions, Some(tag))?;
        unsent::on_sent_anew(&mut self.cx.records, group, tag, sent);
        Ok(sent)
    }

    /// Discards one of those. Doing so again changes nothing.
    pub fn discard(&mut self, now: Now, group: GroupId, id: MessageId) -> Result<(), Error> {
        self.cx.set_time(now);
        if self.delivery(group, id)?.state != DeliveryState::Unsent
            || self.successor(group, id).is_some()
        {
            return Err(Error::NotUnsent);
        }
        let tag = unsent::tag(&self.cx.records, group, id);
        unsent::discard(&mut self.cx.records, group, tag);
        self.groups.with(&mut self.cx, group, |it, cx| it.on_discarded(cx, id));
        Ok(())
    }

    /// The ID of the message that a draft was sent anew as.
    pub fn successor(&self, group: GroupId, id: MessageId) -> Option<MessageId> {
        let key = roll_call::retry_key(group, unsent::tag(&self.cx.records, group, id));
        codec::decode(&self.cx.records.get::<([u8; 16], Vec<u8>)>(&key)?.1)
    }

    /// Notes what a forward is a copy of, if it waits, and so may come back unsent.
    pub fn note_source(&mut self, (group, id): (GroupId, MessageId), source: (GroupId, MessageId)) {
        if self.delivery(group, id).is_ok_and(|it| matches!(it.state, DeliveryState::Waiting(_))) {
            self.cx.records.put(&Key::of(Table::Forwarded, group).and(id.0), &source);
        }
    }

    /// What was noted so.
    pub fn source(&self, group: GroupId, id: MessageId) -> Option<(GroupId, MessageId)> {
        self.cx.records.get(&Key::of(Table::Forwarded, group).and(id.0))
    }

    fn draft(&self, (cursor, _): unsent::Row) -> Option<Message> {
        log::Reader::new(&self.cx.records).event(cursor)?.what.message().cloned()
    }
}

/// The messages that one with these extensions ends.
fn named_by(extensions: &mut [Extension]) -> Vec<&mut MessageId> {
    let mut named = Vec::new();
    for extension in extensions {
        match extension {
            Extension::Revise(it) => {
                named.extend(it.replaces.iter_mut().chain([&mut it.of]).chain(&mut it.file_of))
            }
            Extension::Pin(it) => named.extend(&mut it.replaces),
            Extension::Unmark(it) => named.push(&mut it.of),
            Extension::CallOff(it) => named.push(&mut it.of),
            _ => {}
        }
    }
    named
}
