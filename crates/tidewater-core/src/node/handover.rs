//! The commands on briefs and handovers.

use super::Node;
use crate::{
    api::{
        Brief, Content, Error, Event, Extension, FateState, Handover, MAX_REPLACED, Message, Quoted,
    },
    epochs::{header::Epoch, keyring},
    files::{SealedFile, bearers},
    group::files::handovers,
    ids::{GroupId, MessageId, PersonId},
    messages::{
        archive, log,
        quotes::{self, Quotable, Quote},
        roll_call,
        twins::Place,
    },
    records::Key,
    time::Now,
};

impl Node {
    /// A group's brief. A message with [`Extension::Pin`] changes it.
    pub fn brief(&self, group: GroupId) -> Result<Brief, Error> {
        let group = self.listed(group)?;
        let (waiting, mut brief) = (group.waiting(&self.cx), group.brief(&self.cx));
        // Each of the user's own that wait names those before it.
        let own = waiting.iter().rev().filter(|it| it.pin().is_some());
        brief.replaces.splice(..0, own.map(|it| it.id).take(MAX_REPLACED / 2));
        brief.replaces.truncate(MAX_REPLACED);
        Ok(brief)
    }

    /// Whether this node would have heard if something had ended in a group. It would not while it is out, nor after a
    /// lost disk until it has caught up with one member.
    pub fn is_current(&self, group: GroupId) -> bool {
        self.listed(group).is_ok_and(|it| it.is_current(&self.cx))
    }

    /// Whether a message has been corrected or withdrawn, or was the brief and is no longer. The user's
    /// own word on that counts while it waits.
    pub fn is_void(&self, group: GroupId, message: &Message) -> bool {
        let is_own = message.sender == self.cx.me;
        let ends = |it: &Message| {
            is_own && it.revision().is_some_and(|it| it.replaced().any(|id| id == message.id))
                || it.pin().is_some_and(|it| it.replaces.contains(&message.id))
                || it.call_off().is_some_and(|it| it.of == message.id)
        };
        self.groups.get(group).is_ok_and(|it| it.is_void(&self.cx, message))
            || (is_own || message.pin().is_some() || message.content.acknowledge.is_some())
                && self.waiting(group).iter().any(ends)
    }

    /// Whether a message is a marker that someone has taken off the map.
    pub fn is_taken_off(&self, group: GroupId, message: &Message) -> bool {
        let original = message.version(group).original;
        message.marker().is_some()
            && (self.groups.get(group).is_ok_and(|it| it.is_taken_off(&self.cx, original))
                || self.waiting(group).iter().any(|it| it.unmarks() == Some(original)))
    }

    /// The messages of these events that may be shared with these people: those that have been sealed, are
    /// not marked, have not been corrected or withdrawn, and were not sent to all of them in their present seats.
    pub fn quote(&self, events: Vec<Event>, to: &[PersonId]) -> Vec<Quotable> {
        let mut log = log::Reader::new(&self.cx.records);
        let quotable = |Event { cursor, group, what, at_unix_s }| {
            let message = what.latest_message()?.clone();
            let (epoch, quote) = log.quote(cursor)?;
            (to.is_empty() || !self.lists_all(group, &epoch, to)).then_some(())?;
            let quotable = self.quotable(group, message, (&epoch, quote))?;
            Some(Quotable { came_at_unix_s: at_unix_s, ..quotable })
        };
        events.into_iter().filter_map(quotable).collect()
    }

    /// The orders among these events whose oversight the user can give to some of these people, who may have read them.
    pub fn quote_orders(&self, events: &[Event], to: &[PersonId]) -> Vec<Quotable> {
        let is_meant = |it: &Message| it.order().is_some() && to.iter().any(|&to| to != it.sender);
        let orders = events.iter().filter(|it| it.what.latest_message().is_some_and(is_meant));
        let mut all = self.quote(orders.cloned().collect(), &[]);
        all.retain(|it| it.gives_oversight);
        all
    }

    /// Whether the user makes those to whom they hand a message its overseers.
    fn gives_oversight(&self, group: GroupId, message: &Message) -> bool {
        self.groups.get(group).is_ok_and(|it| it.may_give_oversight(&self.cx, message))
    }

    /// The message in this place, if it may be shared.
    pub(super) fn quote_at(&self, group: GroupId, place: Place) -> Option<Quotable> {
        let (epoch, key) = keyring::load(&self.cx.records, group, place.0)?;
        let sealed = archive::first_to_come(&self.cx.records, group, place, Some(&key))?;
        let (_, message) = archive::message_at(&self.cx.records, group, place)?;
        let quote = Quote { author: message.sender, key: sealed.envelope.key(&key), sealed };
        self.quotable(group, message, (&epoch, quote))
    }

    fn quotable(
        &self,
        group: GroupId,
        message: Message,
        (epoch, quote): (&Epoch, Quote),
    ) -> Option<Quotable> {
        let holds =
            self.fate(message.version(group)).is_none_or(|it| it.state == FateState::Rivalled);
        (holds
            && !self.is_void(group, &message)
            && !self.is_taken_off(group, &message)
            && !message.after_removal
            && quotes::may_be_quoted(&message))
        .then_some(())?;
        self.groups.get(group).ok()?.counts(&self.cx, &quote).then_some(())?;
        let (enclosed, its_readers) =
            handovers::inherited_file(&self.cx.records, group, &message).unzip();
        let readers = epoch.roster.among(its_readers.as_ref().unwrap_or(&epoch.roster));
        let epoch = (epoch.tag(), (*epoch.header).clone());
        let may_inherit = quotes::lacks_file(&message)
            && bearers::of(&self.cx.records, message.version(group)).is_some();
        Some(Quotable {
            gives_oversight: self.gives_oversight(group, &message),
            message,
            came_at_unix_s: None,
            epoch,
            quote,
            enclosed,
            may_inherit,
            readers,
        })
    }

    /// Whether the message of an event has been sealed, and is unmarked now.
    pub fn counts(&self, event: &Event) -> bool {
        let sealed = log::Reader::new(&self.cx.records).quote(event.cursor);
        sealed.is_some_and(|(_, quote)| {
            self.groups.get(event.group).is_ok_and(|it| it.counts(&self.cx, &quote))
        })
    }

    /// Whether the message of an event has gone to all of these people in their present seats, or has yet to go.
    pub fn goes_to_all(&self, event: &Event, to: &[PersonId]) -> bool {
        let sealed = log::Reader::new(&self.cx.records).quote(event.cursor);
        sealed.is_none_or(|(epoch, _)| self.lists_all(event.group, &epoch, to))
    }

    /// What someone was sent in an earlier seat, they may have deleted with the group.
    fn lists_all(&self, group: GroupId, epoch: &Epoch, people: &[PersonId]) -> bool {
        let group = self.groups.get(group);
        group.is_ok_and(|group| {
            people.iter().all(|&it| group.is_of_present_seat(&self.cx, it, epoch))
        })
    }

    /// A message that was handed over, if it may be handed on. Each handover is kept for its time anew,
    /// so one whose time is over is not.
    pub fn pass_on(&self, now: Now, group: GroupId, quote: Quotable) -> Option<Quotable> {
        let Quotable { message, epoch: (_, header), .. } = &quote;
        let age_s = now.unix_s.saturating_sub(message.sent_at_unix_s);
        let holds = header.keep_s.is_none_or(|it| age_s < it.into())
            && !self.is_void(group, message)
            && !self.groups.get(group).is_ok_and(|it| it.is_told_ended(&self.cx, message));
        holds.then(|| Quotable {
            gives_oversight: self.gives_oversight(group, &quote.message),
            ..quote
        })
    }

    /// A message's handover with a key for this node, if it is for that, or a spare key has come.
    pub fn handover_given(&self, group: GroupId, message: &Message) -> Result<Handover, Error> {
        let given = |it: &Handover| handovers::as_given(&self.cx, group, message.id, it.clone());
        message.handover().and_then(given).ok_or(Error::NotHandedOver)
    }

    /// The handovers for this node, oldest first.
    pub fn handovers_given(&self, group: GroupId) -> Vec<MessageId> {
        handovers::given(&self.cx, group)
    }

    /// Those of these people with whom nothing is shared even once they are members.
    pub fn barred_from_handovers(
        &self,
        group: GroupId,
        people: &[PersonId],
    ) -> Result<Vec<PersonId>, Error> {
        let group = self.listed(group)?;
        Ok(people.iter().copied().filter(|&it| group.bars_from_handovers(&self.cx, it)).collect())
    }

    /// Sends what [`Sealer::seal_handover`](crate::files::Sealer::seal_handover) has made.
    pub fn send_handover(
        &mut self,
        now: Now,
        sealed: (Handover, SealedFile),
        retry_key: Option<&str>,
    ) -> Result<MessageId, Error> {
        self.send_handover_after(now, Vec::new(), sealed, retry_key)
    }

    /// The same, after some `others` for the same people, each with a retry key of its own.
    pub fn send_handover_after(
        &mut self,
        now: Now,
        others: Vec<((Handover, SealedFile), Option<String>)>,
        sealed: (Handover, SealedFile),
        retry_key: Option<&str>,
    ) -> Result<MessageId, Error> {
        let group = sealed.1.label.group;
        let send = |node: &mut Node, (handover, file), key: Option<&str>| {
            node.send_file(now, file, Content::default(), &[Extension::Handover(handover)], key)
        };
        if !self.has_sent(group, retry_key) {
            let unsent = others.iter().filter(|it| !self.has_sent(group, it.1.as_deref()));
            let files = Vec::from_iter(unsent.map(|it| it.0.1.label).chain([sealed.1.label]));
            self.command(now, group, |group, cx| group.prepare_handover(cx, &sealed.0.to, &files))?;
            for (other, key) in others {
                debug_assert_eq!((other.1.label.group, &other.0.to), (group, &sealed.0.to));
                if !self.has_sent(group, key.as_deref()) {
                    send(self, other, key.as_deref())?;
                }
            }
        }
        send(self, sealed, retry_key)
    }

    /// Notes that the messages of a handover were chosen among those up to this cursor.
    pub fn note_listed_until(&mut self, (group, id): (GroupId, MessageId), cursor: u64) {
        self.cx.records.put(&listing_key(group, id), &cursor);
    }

    /// What was noted so, unless that is no cursor of this disk.
    pub fn listed_until(&self, group: GroupId, id: MessageId) -> Option<u64> {
        let records = &self.cx.records;
        // Release 0.3.0 kept it in the row of a retry's date, which may have replaced it.
        let shared = || records.get(&roll_call::subject_key(group, id).and([4]));
        records.get(&listing_key(group, id)).or_else(shared).filter(|&it| records.has_given(it))
    }

    /// Whether this node has ever lost its disk, so that its log may have another order than its messages first came in.
    pub fn has_lost_a_disk(&self) -> bool {
        self.cx.lives.has_lost_one()
    }

    /// Says what is known of some checked messages of a handover, and lets their files be fetched.
    pub fn take_quotes(
        &mut self,
        now: Now,
        (group, handover): (GroupId, MessageId),
        (messages, lives): (Vec<Message>, &crate::messages::quotes::Lives),
    ) -> Result<Vec<Quoted>, Error> {
        self.command(now, group, |group, cx| {
            let life_s = |it: &Message| it.epoch.and_then(|it| lives.get(&it.into()).copied());
            let all = messages.into_iter().map(|it| (life_s(&it).unwrap_or(0), it));
            Ok(all.map(|(life_s, it)| group.take_quote(cx, handover, (it, life_s))).collect())
        })
    }
}

/// It is erased with the message's other rows.
fn listing_key(group: GroupId, id: MessageId) -> Key {
    roll_call::subject_key(group, id).and("listed until")
}
