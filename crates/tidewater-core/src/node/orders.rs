//! Answering orders, and what has become of messages since they were sent.

use super::Node;
use crate::{
    api::{Error, Extension, Fate, Message, OrderAnswer, Version},
    group::orders,
    ids::{GroupId, MessageId},
    messages::{answers, roll_call},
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

    /// Whether an order's sender has yet to note the user's latest answer.
    pub fn owes_answer(&self, group: GroupId, order: &crate::api::Message) -> bool {
        crate::messages::debts::is_owed(&self.cx.records, group, order.sender, order.id)
    }

    /// The user's latest answer to an order: true for an acknowledgement, and false for "unable".
    pub fn own_answer(&self, group: GroupId, order: MessageId) -> Option<bool> {
        let pending = self.groups.get(group).ok().and_then(|it| it.pending_answer(order));
        let row = answers::Row { group, order, by: self.cx.me };
        pending.or_else(|| row.word(&self.cx.records).map(|it| it.can))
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
