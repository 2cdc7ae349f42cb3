//! Whom a message has reached, and who has acknowledged it.
//!
//! A sender who wants to know asks each reader for an ordinary receipt. It does so only while its user is
//! looking, and at a pace that the largest group can bear. The [answers] come unasked, as [debts](super::debts).
//! Both go between the sender and one reader at a time, so the rest of the group pays nothing.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    activities,
    answers::{self, Answer},
    debts::Debts,
    expiry::Unsent,
    inbox::Letter,
    pending::Pending,
    queries::{Queries, Query},
    sealed::{Body, Receipt, ReceiptKind, RetryTag},
};
use crate::{
    api::{Addressees, EpochId, Error, Order, RollCall},
    epochs::roster::Roster,
    ids::{GroupId, MessageId, Number, PersonId},
    ledger::official::SuccessorKeys,
    records::{Key, Records, Table},
    time::Instant,
};

/// The row of a retry key that fits no request.
const SPENT: ([u8; 16], Vec<u8>) = ([0; 16], Vec::new());

/// A message of this node's, or one that asks anyone for acknowledgement.
#[derive(Serialize, Deserialize)]
pub struct Subject {
    /// None if it is this node.
    pub sender: Option<PersonId>,
    number: Number,
    /// Known here only if it came from others, as a sender's own do after it lost its disk.
    pub epoch: Option<EpochId>,
    /// Whom it asks, if anyone.
    pub addressees: Option<Addressees>,
    /// Whom it names.
    pub mentions: Vec<PersonId>,
}

impl Subject {
    /// For an order that this node has only from a handover.
    pub(super) fn of(order: &Order, number: Number) -> Subject {
        let (addressees, mentions) = (order.content.acknowledge, order.content.mentions.clone());
        Subject { sender: Some(order.sender), number, epoch: None, addressees, mentions }
    }

    /// Whether the message asks this person to acknowledge it.
    pub fn asks(&self, successor_keys: &SuccessorKeys, person: PersonId) -> bool {
        self.addressees.is_some_and(|who| {
            who == Addressees::Everyone || names(&self.mentions, successor_keys, person)
        })
    }
}

/// Where someone who is asked belongs, if they have said whether they `can`.
fn list_for(call: &mut RollCall, can: Option<bool>) -> &mut Vec<PersonId> {
    match can {
        None => &mut call.awaited,
        Some(true) => &mut call.acknowledged,
        Some(false) => &mut call.unable,
    }
}

/// Whether these people include someone, or a key that theirs replaces.
fn names(people: &[PersonId], successor_keys: &SuccessorKeys, person: PersonId) -> bool {
    people.contains(&person)
        || successor_keys.former_keys(person).iter().any(|it| people.contains(it))
}

/// One group's roll calls and acknowledgements.
pub struct RollCalls {
    group: GroupId,
    me: PersonId,
    queries: Queries,
    /// What this node has yet to tell others about orders and answers.
    pub debts: Debts,
    /// The user's answers that have yet to go out.
    pub pending: Pending,
}

impl RollCalls {
    /// Reads the group's debts and pending answers from the disk.
    pub fn load(group: GroupId, me: PersonId, records: &Records) -> RollCalls {
        let (debts, pending) = (Debts::load(group, records), Pending::load(group, records));
        RollCalls { group, me, queries: Queries::default(), debts, pending }
    }

    /// Keeps what a later question about this message, or an answer to it, will need.
    pub fn on_message(
        &self,
        records: &mut Records,
        sender: PersonId,
        number: Number,
        epoch: Option<EpochId>,
        body: &Body,
    ) {
        // This node may yet be confirmed in the place of someone who is asked.
        if sender != self.me && body.content.acknowledge.is_none() {
            return;
        }
        let (id, addressees) = (body.id(self.group, sender, number), body.content.acknowledge);
        let mentions = body.content.mentions.clone();
        let sender = (sender != self.me).then_some(sender);
        let subject = Subject { sender, number, epoch, addressees, mentions };
        if sender.is_none() && addressees.is_some() {
            records.put(&self.number_key(number), &id);
        }
        if let Some(tag) = body.retry_tag.filter(|_| sender.is_none() && epoch.is_some()) {
            records.put(&returned_key(self.group, tag), &SPENT);
        }
        records.put(&self.subject_key(id), &subject);
    }

    /// Notes who this node's partners are by a message, if it is an order. One that `has_come` from others
    /// may have been answered in a life that the disk lacks.
    pub fn on_sealed(
        &mut self,
        records: &mut Records,
        now: Instant,
        successor_keys: &SuccessorKeys,
        letter: &Letter,
        has_come: bool,
    ) {
        let Some(body) = letter.body.as_ref().filter(|it| it.content.acknowledge.is_some()) else {
            return;
        };
        let (group, me, sender) = (self.group, self.me, letter.sender());
        let asks = |it| body.content.asks(it) || names(&body.content.mentions, successor_keys, it);
        if sender == me {
            for reader in
                successor_keys.with(&letter.known.epoch.roster).filter(|&it| it != me && asks(it))
            {
                self.debts.on_order(records, now, reader, has_come);
            }
        } else if asks(me) {
            self.debts.on_order(records, now, sender, has_come);
            // The user's own answer may have come back first.
            let order = body.id(group, sender, letter.sealed.envelope.number);
            if (answers::Row { group, order, by: me }).word(records).is_some() {
                self.debts.owe(records, now, sender, order);
            }
        }
    }

    /// Erases all that is kept under the ID of a message that has expired.
    pub fn forget(&mut self, records: &mut Records, sender: PersonId, number: Number, body: &Body) {
        let id = body.id(self.group, sender, number);
        activities::unmark(records, self.group, id);
        if sender == self.me || body.content.acknowledge.is_some() {
            self.erase(records, sender, (id, number), body.retry_tag);
        }
    }

    /// The same for a message of this node's own that was never sealed.
    pub fn forget_unsent(&mut self, records: &mut Records, unsent: Unsent) {
        activities::unmark(records, self.group, unsent.id);
        self.erase(records, self.me, (unsent.id, unsent.number), unsent.retry_tag);
    }

    fn erase(
        &mut self,
        records: &mut Records,
        sender: PersonId,
        (id, number): (MessageId, Number),
        retry_tag: Option<RetryTag>,
    ) {
        if let Some(tag) = retry_tag.filter(|_| sender == self.me) {
            // The key stays spent, with nothing against which to try guesses at the text.
            let key = retry_key(self.group, tag);
            records.replace_secret(&key, None::<&()>);
            records.put(&key, &SPENT);
            records.delete(&returned_key(self.group, tag));
            records.erase_all(&request_key(self.group, tag));
        }
        records.erase_all(&self.subject_key(id));
        for by in answers::all(records, self.group, id).into_keys() {
            self.debts.forget(records, if by == self.me { sender } else { by }, id);
        }
        answers::erase(records, self.group, id);
        if sender == self.me {
            records.delete(&self.number_key(number));
        }
    }

    /// The epoch of a message of this node's own that has come back from others.
    pub fn epoch_of(&self, records: &Records, id: MessageId) -> Option<EpochId> {
        self.own(records, id).ok()?.epoch
    }

    /// The same, or that of another's order.
    pub fn epoch_of_any(&self, records: &Records, id: MessageId) -> Option<EpochId> {
        records.get::<Subject>(&self.subject_key(id))?.epoch
    }

    /// Whether a message that has come back has this retry key.
    pub fn has_returned(&self, records: &Records, tag: RetryTag) -> bool {
        records.has(&returned_key(self.group, tag))
    }

    /// The number of such a one.
    pub fn number_of(&self, records: &Records, id: MessageId) -> Option<Number> {
        self.own(records, id).ok().map(|subject| subject.number)
    }

    /// What is known so far. A message that is not yet sealed has no `readers`.
    ///
    /// A replacement who has not answered has the answer of the device that it replaces. But a thief may have
    /// given an acknowledgement, unless this node had it before the `loss_of` that device.
    pub fn report(
        &self,
        records: &Records,
        (id, subject): (MessageId, &Subject),
        (members, successor_keys): (&[PersonId], &SuccessorKeys),
        readers: Option<&Roster>,
        holders: &[PersonId],
        loss_of: impl Fn(PersonId) -> Option<u64>,
    ) -> RollCall {
        let sender = subject.sender.unwrap_or(self.me);
        let answers = answers::all(records, self.group, id);
        let heard = |person| answers.get(&person).copied().and_then(Answer::heard);
        let inherited = |&old: &PersonId| {
            let (word, when) = heard(old)?;
            let is_in_time = loss_of(old).is_some() && !when.is_after(loss_of(old));
            Some((!word.can || is_in_time).then_some(word.can))
        };
        let can = |person| match heard(person) {
            Some((word, when)) if word.can && when.is_after(loss_of(person)) => None,
            Some((word, _)) => Some(word.can),
            None => successor_keys.former_keys(person).iter().find_map(inherited).flatten(),
        };
        let mut call = RollCall::default();
        for &person in members.iter().filter(|&&person| person != sender) {
            let is_reader =
                readers.is_none_or(|readers| successor_keys.key_among(readers, person).is_some());
            let list = match answers.get(&person) {
                None if !is_reader => &mut call.left_out,
                None if !holders.contains(&person) => &mut call.missing,
                _ => &mut call.reached,
            };
            list.push(person);
            let (can, is_named) = (can(person), names(&subject.mentions, successor_keys, person));
            if subject.asks(successor_keys, person) && (is_reader || is_named || can.is_some()) {
                list_for(&mut call, can).push(person);
            }
        }
        call.deleted = records.scan(&deleted_key(self.group, id), usize::MAX);
        call.deleted.retain(|it| call.reached.contains(it));
        // An order is not done because someone whom it asks has gone.
        let asked = readers.into_iter().flat_map(|it| successor_keys.with(it));
        let mut gone = BTreeSet::from_iter(asked.chain(subject.mentions.iter().copied()));
        gone.retain(|&it| subject.asks(successor_keys, it));
        let present = BTreeSet::from_iter(members.iter().copied().chain([sender]));
        let replaced = BTreeSet::from_iter(
            present.union(&gone).flat_map(|&it| successor_keys.former_keys(it)),
        );
        for &person in gone.difference(&present).filter(|it| !replaced.contains(it)) {
            match can(person) {
                None if !names(&subject.mentions, successor_keys, person) => call.gone.push(person),
                can => list_for(&mut call, can).push(person),
            }
        }
        let doubted = answers::doubted_acknowledgers(records, self.group, id, &loss_of);
        let doubted = Vec::from_iter(doubted.into_iter().map(|it| it.person));
        let open = call.awaited.iter().chain(&call.gone).copied();
        call.doubted = open.filter(|&it| names(&doubted, successor_keys, it)).collect();
        call
    }

    /// Has those who have not answered about a message asked, and gives the queries whose turn it is, for any message.
    pub fn call(
        &mut self,
        now: Instant,
        (id, subject): (MessageId, &Subject),
        known: &RollCall,
    ) -> Vec<Query> {
        self.queries.renew(now, (id, subject.sender.is_none().then_some(subject.number)), known);
        self.queries.take_due(now)
    }

    /// Whether a receipt for this node bears on a roll call.
    pub fn wants(&self, receipt: &Receipt) -> bool {
        self.queries.answered_by(receipt).next().is_some()
    }

    /// Takes in such a one.
    pub fn on_receipt(&self, records: &mut Records, receipt: &Receipt) {
        for order in self.queries.answered_by(receipt) {
            answers::Row { group: self.group, order, by: receipt.holder }.on_reached(records);
            let deleted = deleted_key(self.group, order).and(receipt.holder.0);
            if receipt.kind == ReceiptKind::Deleted && !records.has(&deleted) {
                records.put(&deleted, &receipt.holder);
            }
        }
    }

    /// What is kept of one of this node's messages.
    pub fn own(&self, records: &Records, id: MessageId) -> Result<Subject, Error> {
        let subject = records.get(&self.subject_key(id));
        subject.filter(|it: &Subject| it.sender.is_none()).ok_or(Error::UnknownMessage)
    }

    fn subject_key(&self, id: MessageId) -> Key {
        subject_key(self.group, id)
    }

    fn number_key(&self, number: Number) -> Key {
        Key::of(Table::Subject, self.group).and(number.run).and(number.count.to_be_bytes())
    }
}

/// What is kept of one of this node's messages, or of an order.
pub fn subject(records: &Records, group: GroupId, id: MessageId) -> Option<Subject> {
    records.get(&subject_key(group, id))
}

fn deleted_key(group: GroupId, id: MessageId) -> Key {
    subject_key(group, id).and("deleted")
}

/// The start of the keys of all that is kept about one of this node's messages.
pub fn subject_key(group: GroupId, id: MessageId) -> Key {
    Key::of(Table::Subject, group).and(id.0)
}

/// The row that says what a send with this retry key was, and what it answered.
pub fn retry_key(group: GroupId, tag: RetryTag) -> Key {
    Key::of(Table::Retry, group).and(tag)
}

/// The same for the request that the node made that send from.
pub fn request_key(group: GroupId, tag: RetryTag) -> Key {
    retry_key(group, tag).and("request")
}

/// Whether there has been such a send, on this disk or as far as has come back.
pub fn is_used(records: &Records, group: GroupId, tag: RetryTag) -> bool {
    records.has(&retry_key(group, tag)) || records.has(&returned_key(group, tag))
}

/// Whether a message has come back whose retry tag begins so.
pub(super) fn has_any_returned(records: &Records, group: GroupId, start: &[u8]) -> bool {
    let all = Key::of(Table::Retry, group).and(start);
    let mut rows = records.scan_named::<([u8; 16], Vec<u8>)>(&all, &all, usize::MAX);
    rows.any(|(name, _)| name.ends_with(b"returned"))
}

fn returned_key(group: GroupId, tag: RetryTag) -> Key {
    retry_key(group, tag).and("returned")
}
