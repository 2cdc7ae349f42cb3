//! Answering orders, overseeing and calling off those of others, and what has become of messages since they were sent.

use super::Node;
use crate::{
    api::{
        Addressees, CallOff, Content, Error, Extension, Fate, MAX_MENTIONS, Message, Order,
        OrderAnswer, RollCall, Version,
    },
    group::orders,
    ids::{GroupId, MessageId, PersonId},
    messages::{answers, oversight, roll_call, versions},
    time::Now,
};

impl Node {
    /// Acknowledges a message that asks for it. Its sender alone is told, however long that takes. After
    /// [`Node::decline_order`] it is a message instead, as that was.
    pub fn acknowledge(&mut self, now: Now, group: GroupId, id: MessageId) -> Result<(), Error> {
        if self.own_answer(group, id) == Some(false) {
            self.send_answer(now, group, OrderAnswer { of: id, can: true }, String::new(), None)
                .map(drop)
        } else {
            self.command(now, group, |group, cx| group.acknowledge(cx, id))
        }
    }

    /// Answers an order with "unable", and a reason that may be empty. It is a message to the group.
    pub fn decline_order(
        &mut self,
        now: Now,
        (group, order): (GroupId, MessageId),
        reason: String,
        retry_key: Option<&str>,
    ) -> Result<MessageId, Error> {
        self.send_answer(now, group, OrderAnswer { of: order, can: false }, reason, retry_key)
    }

    /// Whether the organisation has certified this device as a box, which no order asks.
    pub fn is_box(&self) -> bool {
        self.cx.is_box(self.cx.own.profile())
    }

    /// Whether an order that holds asks the user, who has not answered it.
    pub fn awaits_answer(&self, group: GroupId, order: MessageId) -> bool {
        let is_anothers = |sender| !self.own_keys(group).contains(&sender);
        self.listed(group).is_ok_and(|it| it.asking(&self.cx, order).is_ok_and(is_anothers))
            && self.own_answer(group, order).is_none()
    }

    /// The [roll call](Node::roll_call) of a message of the user's, or of another's order if they are an admin or have
    /// been handed it. If it `asks`, a few members are asked, and a client repeats that while someone is looking.
    pub fn oversee(
        &mut self,
        now: Now,
        (group, id): (GroupId, MessageId),
        asks: bool,
    ) -> Result<RollCall, Error> {
        let own =
            if asks { self.call_roll(now, group, id) } else { self.roll_call(now, group, id) };
        if own != Err(Error::UnknownMessage) {
            return own;
        }
        self.command(now, group, |group, cx| group.oversee(cx, id, asks)).or(own)
    }

    /// The orders that handovers have brought, whether or not they still hold.
    pub fn handed_orders(&self, group: GroupId) -> Vec<Order> {
        oversight::all_handed(&self.cx.records, group).into_iter().map(|it| it.order).collect()
    }

    /// Ends such an order, with a reason that may be empty. That asks those whom the order did, and its sender.
    pub fn call_off(
        &mut self,
        now: Now,
        (group, of): (GroupId, MessageId),
        text: String,
        retry_key: Option<&str>,
    ) -> Result<MessageId, Error> {
        let (me, records, is_retry) =
            (self.cx.me, &self.cx.records, self.has_sent(group, retry_key));
        let order = match is_retry {
            true => oversight::order(records, group, of).ok_or(Error::BadRetryKey)?,
            false => self.listed(group)?.overseen(&self.cx, of)?,
        };
        let sender = order.sender.unwrap_or(me);
        let handed = || oversight::handed(records, group, of).map(|it| it.order.original);
        let original = versions::original(records, group, of).or_else(handed).unwrap_or(of);
        let fate = self.fate(Version { group, sender, original, id: of });
        if !is_retry && fate.is_some_and(|it| it.is_void()) {
            return Err(Error::Superseded);
        }
        let mut mentions = order.mentions;
        mentions.extend(Some(sender).filter(|it| !mentions.contains(it)));
        mentions.retain(|&it| it != me);
        mentions.truncate(MAX_MENTIONS);
        let acknowledge =
            order.addressees.filter(|&it| it == Addressees::Everyone || !mentions.is_empty());
        let content =
            Content { text, reply_to: Some(of), mentions, acknowledge, ..Content::default() };
        self.send_with(
            now,
            group,
            content,
            &[Extension::CallOff(CallOff { of, sender })],
            retry_key,
        )
    }

    /// Whether an order's sender has yet to note the user's latest answer.
    pub fn owes_answer(&self, group: GroupId, order: &crate::api::Message) -> bool {
        crate::messages::debts::is_owed(&self.cx.records, group, order.sender, order.id)
    }

    /// The user's latest answer to an order: true for an acknowledgement, and false for "unable".
    pub fn own_answer(&self, group: GroupId, order: MessageId) -> Option<bool> {
        let pending = self.groups.get(group).ok().and_then(|it| it.pending_answer(order));
        let word = |by| answers::Row { group, order, by }.word(&self.cx.records);
        pending.or_else(|| self.own_keys(group).into_iter().find_map(word).map(|it| it.can))
    }

    /// This node's, and then those of the lost devices that it replaces in a group.
    fn own_keys(&self, group: GroupId) -> Vec<PersonId> {
        let former = self.groups.get(group).map(|it| it.former_keys(self.cx.me));
        [&[self.cx.me], former.unwrap_or_default()].concat()
    }

    /// What its sender has made of a message since, if anything. A correction counts once it is sealed.
    pub fn fate(&self, version: Version) -> Option<Fate> {
        self.groups.get(version.group).ok()?.fate(&self.cx, version)
    }

    /// The user's messages that have extensions and have yet to be sealed, oldest first.
    pub fn waiting(&self, group: GroupId) -> Vec<Message> {
        self.listed(group).map(|it| it.waiting(&self.cx)).unwrap_or_default()
    }

    fn send_answer(
        &mut self,
        now: Now,
        group: GroupId,
        answer: OrderAnswer,
        text: String,
        retry_key: Option<&str>,
    ) -> Result<MessageId, Error> {
        let sender = match self.has_sent(group, retry_key) {
            true => roll_call::subject(&self.cx.records, group, answer.of)
                .and_then(|it| it.sender)
                .ok_or(Error::BadRetryKey)?,
            false => self.listed(group)?.asking(&self.cx, answer.of)?,
        };
        let content = orders::answer_to(answer.of, sender, text);
        self.send_with(now, group, content, &[Extension::Answer(answer)], retry_key)
    }
}
