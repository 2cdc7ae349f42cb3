//! This node's own messages, from accepted to saved.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::sealed::{After, Body, Envelope, Receipt, ReceiptKind, Sealed};
use crate::{
    api::{Delivery, DeliveryState, EpochId, Happening, Message, WaitReason},
    epochs::{
        header::Epoch,
        keyring::{Keyring, Known},
        roster::{Roster, RosterHash},
    },
    identity::Identity,
    ids::{GroupId, MessageId, Number, PersonId, Run},
    records::{Key, Records, Table},
    time::Instant,
    tuning,
};

/// A message is saved once this many other members hold it.
const HOLDERS_TO_SAVE: usize = 2;

/// A message that is not yet saved, as it is on disk.
#[derive(Serialize, Deserialize)]
struct Row {
    order: u64,
    id: MessageId,
    number: Number,
    stage: Stage,
    lag: Lag,
}

#[derive(Serialize, Deserialize)]
enum Stage {
    Waiting(Body),
    Sealed(EpochId, RosterHash),
}

/// Whether a row is behind the times, because the disk is a backup.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Lag {
    /// Not as far as is known.
    None,
    /// It or a later one has come back from others. So an earlier life sealed this one, and may have
    /// had receipts from holders who have gone since.
    Overtaken,
    /// It was overtaken while it waited, and may be on no other disk, so it was sealed again. Those
    /// who have been shown the later one pass it over, so it is never called saved.
    SealedAgain,
}

/// A message that is sealed and not yet saved.
struct Sent {
    order: u64,
    id: MessageId,
    number: Number,
    epoch: EpochId,
    roster: Roster,
    lag: Lag,
    /// Who has said that they hold it, and when.
    holders: Vec<(PersonId, Instant)>,
}

/// Where this node's chain of messages ends.
#[derive(Default, Serialize, Deserialize)]
struct Chain {
    last: Option<(MessageId, Number, RosterHash)>,
    /// For everyone who could read an earlier message and not the last: the last that they could.
    left_behind: BTreeMap<PersonId, After>,
    /// The last message of each of the latest runs, oldest first.
    run_ends: Vec<Number>,
}

/// One group's outbox.
pub struct Outbox {
    group: GroupId,
    me: PersonId,
    /// The number of the last message accepted in this run.
    number: Number,
    next_order: u64,
    /// The rows of the messages that wait at the gate. They are read again when it opens.
    waiting: VecDeque<u64>,
    /// How many of them the client has been told about, and the reason that it was given.
    told: (usize, Option<WaitReason>),
    sent: VecDeque<Sent>,
    /// The readers of those who have lost their seats.
    departed: BTreeSet<PersonId>,
}

impl Outbox {
    /// Loads the messages that are not yet saved.
    pub fn load(
        group: GroupId,
        (me, run): (PersonId, Run),
        records: &Records,
        keyring: &Keyring,
    ) -> Outbox {
        let (waiting, told, sent, departed) = Default::default();
        let mut outbox = Outbox {
            group,
            me,
            number: Number { run, count: 0 },
            next_order: 0,
            waiting,
            told,
            sent,
            departed,
        };
        for Row { order, id, number, stage, lag } in
            records.scan(&Key::of(Table::Outgoing, group), usize::MAX)
        {
            outbox.next_order = order + 1;
            match stage {
                Stage::Waiting(_) => outbox.waiting.push_back(order),
                Stage::Sealed(epoch, roster) => {
                    let roster = keyring.roster(records, roster).unwrap_or_default();
                    outbox.sent.push_back(Sent {
                        order,
                        id,
                        number,
                        epoch,
                        roster,
                        lag,
                        holders: Vec::new(),
                    });
                }
            }
        }
        outbox
    }

    /// Whether the sender has to be told to wait.
    pub fn is_full(&self) -> bool {
        self.waiting.len() + self.sent.len() >= tuning::MOST_UNSAVED
    }

    /// Whether any message waits at the gate.
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether any message is sealed and not yet saved.
    pub fn has_unsaved(&self) -> bool {
        !self.sent.is_empty()
    }

    /// The number for the next message.
    pub fn next_number(&mut self) -> Number {
        self.number.count += 1;
        self.number
    }

    /// Puts a message on disk, in line at the gate.
    pub fn accept(&mut self, records: &mut Records, number: Number, body: Body) -> MessageId {
        let (order, id) = (self.next_order, body.id(self.group, self.me, number));
        let Body { content, clock, sent_at_unix_s } = body.clone();
        let row = Row { order, id, number, stage: Stage::Waiting(body), lag: Lag::None };
        records.put(&self.row_key(order), &row);
        let message = Message {
            id,
            sender: self.me,
            epoch: None,
            content,
            clock,
            sent_at_unix_s,
            after_removal: false,
            left_out: 0,
        };
        records.emit(self.group, Happening::Accepted(message));
        self.waiting.push_back(order);
        self.next_order += 1;
        id
    }

    /// Tells the client why its messages wait, unless it knows.
    pub fn hold(&mut self, records: &mut Records, reason: WaitReason) {
        let known = if self.told.1 == Some(reason) { self.told.0 } else { 0 };
        for &order in self.waiting.iter().skip(known) {
            if let Some(Row { id, .. }) = records.get(&self.row_key(order)) {
                self.report(records, id, DeliveryState::Waiting(reason), None);
            }
        }
        self.told = (self.waiting.len(), Some(reason));
    }

    /// Gives up on the messages that wait, because this node has lost its seat.
    pub fn abandon(&mut self, records: &mut Records) {
        while let Some(Row { order, id, .. }) = self.next_waiting(records) {
            records.delete(&self.row_key(order));
            self.report(records, id, DeliveryState::Unsent, None);
        }
    }

    /// Seals the next message that waits, under an epoch that has passed the gate.
    pub fn seal_next(
        &mut self,
        records: &mut Records,
        identity: &Identity,
        keyring: &Keyring,
        known: &Known,
    ) -> Option<Sealed> {
        let (epoch, key) = (&known.epoch, known.own_key()?);
        let sender = epoch.roster.position(self.me)?;
        let row = self.next_waiting(records)?;
        let Row { id, number, stage: Stage::Waiting(ref body), .. } = row else { return None };
        let (after, except, run_ends) = self.extend_chain(records, keyring, epoch, (id, number));
        let envelope = Envelope {
            epoch: epoch.tag(),
            sender,
            number,
            after,
            except,
            run_ends,
            urgent: body.content.urgent,
            is_leftover: number.run != self.number.run,
        };
        let sealed = Sealed::new(identity, epoch, key, envelope, body);
        let lag = if row.lag == Lag::None { Lag::None } else { Lag::SealedAgain };
        self.follow(records, Row { lag, ..row }, epoch);
        records.sync_before_sending();
        Some(sealed)
    }

    /// Whether the first message that waits was accepted before this start.
    pub fn has_leftovers(&self, records: &Records) -> bool {
        let first =
            self.waiting.front().and_then(|&order| records.get::<Row>(&self.row_key(order)));
        first.is_some_and(|row| row.number.run != self.number.run)
    }

    /// One of this node's own messages has come back, so this disk may be a restored one. If the
    /// message still waits here, it is not sealed again.
    pub fn on_returned(
        &mut self,
        records: &mut Records,
        keyring: &Keyring,
        epoch: &Epoch,
        envelope: &Envelope,
    ) {
        let is_inherited = self.sent.front().is_some_and(|sent| sent.number.run != self.number.run);
        if is_inherited || self.has_leftovers(records) {
            let sealed = envelope.earlier().chain([envelope.number]);
            sealed.for_each(|last| self.overtake(records, last));
        }
        let rows = self.waiting.iter().map_while(|&order| records.get::<Row>(&self.row_key(order)));
        let mut leftovers = rows.take_while(|row| row.number.run != self.number.run).enumerate();
        let Some((at, row)) = leftovers.find(|(_, row)| row.number == envelope.number) else {
            return;
        };
        self.waiting.remove(at);
        self.told = (0, None);
        // An earlier one that does not come back is sealed again, and must not wait for this.
        if at == 0 {
            self.extend_chain(records, keyring, epoch, (row.id, row.number));
        }
        self.follow(records, row, epoch);
    }

    /// The ledger has changed, and with it whose receipts are worth waiting for.
    pub fn on_seats(&mut self, records: &mut Records, stands: impl Fn(PersonId) -> bool) {
        let rosters: BTreeMap<_, _> =
            self.sent.iter().map(|sent| (sent.epoch.hash, &sent.roster)).collect();
        let readers = rosters.into_values().flat_map(|roster| roster.iter().copied());
        self.departed = readers.filter(|&reader| !stands(reader)).collect();
        self.retire(records);
    }

    /// Whether a receipt says anything new, and so is worth verifying.
    pub fn wants(&self, receipt: &Receipt) -> bool {
        self.sent.iter().any(|sent| sent.is_news(receipt))
    }

    /// Counts a genuine receipt.
    pub fn on_receipt(&mut self, records: &mut Records, now: Instant, receipt: &Receipt) {
        self.forget_stale_receipts(now);
        for at in 0..self.sent.len() {
            if self.sent[at].is_news(receipt) {
                self.sent[at].holders.push((receipt.holder, now));
                if self.sent[at].roster.len() <= HOLDERS_TO_SAVE {
                    self.report(
                        records,
                        self.sent[at].id,
                        DeliveryState::Sent,
                        Some(&self.sent[at]),
                    );
                }
            }
        }
        self.retire(records);
    }

    /// For each run with unsaved messages near the front, who could still vouch for one. Those for
    /// the very first come apart, since all wait for it and the others may be easier to reach.
    pub fn wanted_receipts(&mut self, now: Instant) -> Vec<(Run, BTreeSet<PersonId>)> {
        self.forget_stale_receipts(now);
        let (mut first, mut wanted) = (None, BTreeMap::<Run, BTreeSet<PersonId>>::new());
        let (me, departed) = (self.me, &self.departed);
        // Those that only former members could save may stay for good, and must not fill the window.
        let window = |is_hopeful: bool| {
            let unsaved = self.sent.iter().filter(|sent| !sent.is_held_enough());
            let alike = unsaved.filter(move |sent| sent.is_hopeful(me, departed) == is_hopeful);
            alike.take(tuning::RECEIPT_WINDOW)
        };
        for sent in window(true).chain(window(false)) {
            let others = sent.lacking(self.me);
            match &first {
                None => first = Some((sent.number.run, others.collect::<BTreeSet<_>>())),
                Some((run, asked)) => {
                    let is_new =
                        |person: &PersonId| *run != sent.number.run || !asked.contains(person);
                    wanted.entry(sent.number.run).or_default().extend(others.filter(is_new));
                }
            }
        }
        first.into_iter().chain(wanted).filter(|(_, holders)| !holders.is_empty()).collect()
    }

    /// The latest word on one of this node's messages.
    pub fn delivery(&self, records: &Records, id: MessageId) -> Option<Delivery> {
        let mut delivery: Delivery =
            records.get(&Key::of(Table::Delivery, self.group).and(id.0))?;
        if let Some(sent) = self.sent.iter().find(|sent| sent.id == id) {
            delivery.holders = sent.holders.iter().map(|&(holder, _)| holder).collect();
        }
        Some(delivery)
    }

    /// Follows a sealed message until it is saved.
    fn follow(&mut self, records: &mut Records, row: Row, epoch: &Epoch) {
        let Row { order, id, number, lag, .. } = row;
        let stage = Stage::Sealed(epoch.id, epoch.header.roster);
        records.put(&self.row_key(order), &Row { stage, ..row });
        let sent = Sent {
            order,
            id,
            number,
            epoch: epoch.id,
            roster: epoch.roster.clone(),
            lag,
            holders: Vec::new(),
        };
        self.report(records, id, DeliveryState::Sent, Some(&sent));
        self.sent.push_back(sent);
        self.retire(records);
    }

    /// A holder may have lost its disk since it spoke, so old receipts are asked for again.
    fn forget_stale_receipts(&mut self, now: Instant) {
        for sent in self.sent.iter_mut().filter(|sent| sent.roster.len() > HOLDERS_TO_SAVE) {
            sent.holders.retain(|&(_, at)| now - at < tuning::RECEIPT_LIFE);
        }
    }

    /// Reports as saved the messages that are held enough, and that no earlier one holds up.
    fn retire(&mut self, records: &mut Records) {
        let mut at = 0;
        while let Some(sent) = self.sent.get(at) {
            let is_held_up = || self.sent.range(..at).any(|earlier| self.holds_up(earlier, sent));
            if !sent.is_held_enough() || is_held_up() {
                at += 1;
            } else if let Some(sent) = self.sent.remove(at) {
                records.delete(&self.row_key(sent.order));
                if sent.holders.len() >= HOLDERS_TO_SAVE && sent.lag != Lag::SealedAgain {
                    self.report(records, sent.id, DeliveryState::Saved, Some(&sent));
                }
            }
        }
    }

    /// Whether `later` may not be called saved yet: if `earlier` died with its sender, a reader of
    /// both would never be shown either.
    ///
    /// One holder will do where a second may never be found, or this node could never save anything
    /// again: if the message has outlived one disk already, or the reader has lost its seat.
    fn holds_up(&self, earlier: &Sent, later: &Sent) -> bool {
        let is_awaited = |reader| {
            earlier.holders.is_empty()
                || earlier.lag == Lag::None && !self.departed.contains(&reader)
        };
        !earlier.is_held_enough()
            && earlier
                .lacking(self.me)
                .any(|reader| later.roster.lists(reader) && is_awaited(reader))
    }

    /// An earlier life of this disk sealed `last` and all before it.
    fn overtake(&mut self, records: &mut Records, last: Number) {
        let is_news = |number: Number, lag| {
            lag == Lag::None && number.run == last.run && number.count <= last.count
        };
        for row in records.scan::<Row>(&Key::of(Table::Outgoing, self.group), usize::MAX) {
            if is_news(row.number, row.lag) {
                records.put(&self.row_key(row.order), &Row { lag: Lag::Overtaken, ..row });
            }
        }
        let sent = self.sent.iter_mut().filter(|sent| is_news(sent.number, sent.lag));
        sent.for_each(|sent| sent.lag = Lag::Overtaken);
        self.retire(records);
    }

    fn next_waiting(&mut self, records: &Records) -> Option<Row> {
        self.told = (0, None);
        let order = self.waiting.pop_front()?;
        records.get(&self.row_key(order))
    }

    /// Makes `number` the end of the chain, and says what comes before it, in an envelope's terms.
    fn extend_chain(
        &self,
        records: &mut Records,
        keyring: &Keyring,
        epoch: &Epoch,
        (id, number): (MessageId, Number),
    ) -> (After, Vec<(u16, After)>, Vec<Number>) {
        let key = Key::of(Table::Chain, self.group);
        let mut chain: Chain = records.get(&key).unwrap_or_default();
        let (mut after, mut except) =
            (After::new(number, chain.last.map(|last| last.1)), Vec::new());
        if let Some((last_id, last, roster)) =
            chain.last.filter(|&(.., roster)| roster != epoch.header.roster)
        {
            let before = keyring.roster(records, roster).unwrap_or_default();
            let holders = self.delivery(records, last_id).map(|it| it.holders).unwrap_or_default();
            let witnessed = match holders.first().zip(holders.last()) {
                Some((one, other)) => After::Held(last, [one.short(), other.short()]),
                None => After::Message(last),
            };
            chain
                .left_behind
                .extend(before.without(&epoch.roster).map(|person| (person, witnessed)));
            for (position, person) in
                (0..).zip(epoch.roster.iter()).filter(|(_, p)| !before.lists(**p))
            {
                except.push((position, chain.left_behind.remove(person).unwrap_or(After::Nothing)));
            }
            if !except.is_empty() {
                after = witnessed;
            }
        }
        chain.run_ends.retain(|end| end.run != number.run);
        chain.run_ends.drain(..chain.run_ends.len().saturating_sub(tuning::MOST_RUNS_SEEN));
        let run_ends = if except.is_empty() { Vec::new() } else { chain.run_ends.clone() };
        chain.run_ends.push(number);
        chain.last = Some((id, number, epoch.header.roster));
        records.put(&key, &chain);
        (after, except, run_ends)
    }

    fn report(
        &self,
        records: &mut Records,
        id: MessageId,
        state: DeliveryState,
        sent: Option<&Sent>,
    ) {
        let holders =
            sent.iter().flat_map(|sent| &sent.holders).map(|&(holder, _)| holder).collect();
        let delivery = Delivery { id, state, epoch: sent.map(|sent| sent.epoch), holders };
        records.put(&Key::of(Table::Delivery, self.group).and(id.0), &delivery);
        records.emit(self.group, Happening::Delivery(delivery));
    }

    fn row_key(&self, order: u64) -> Key {
        Key::of(Table::Outgoing, self.group).and(order.to_be_bytes())
    }
}

impl Sent {
    fn is_held_by(&self, person: PersonId) -> bool {
        self.holders.iter().any(|&(holder, _)| holder == person)
    }

    /// Held by two others, or in a smaller group by everyone.
    fn is_held_enough(&self) -> bool {
        self.holders.len() >= HOLDERS_TO_SAVE.min(self.roster.len().saturating_sub(1))
    }

    /// The readers who have given no receipt.
    fn lacking(&self, sender: PersonId) -> impl Iterator<Item = PersonId> {
        self.roster
            .iter()
            .copied()
            .filter(move |&reader| reader != sender && !self.is_held_by(reader))
    }

    /// Whether someone with a seat could still give a receipt for it.
    fn is_hopeful(&self, sender: PersonId, departed: &BTreeSet<PersonId>) -> bool {
        self.lacking(sender).any(|reader| !departed.contains(&reader))
    }

    fn is_news(&self, receipt: &Receipt) -> bool {
        receipt.kind == ReceiptKind::Shown
            && receipt.run == self.number.run
            && receipt.counts.contains(self.number.count)
            && receipt.holder != receipt.sender
            && self.roster.lists(receipt.holder)
            && !self.is_held_by(receipt.holder)
            && !self.is_held_enough()
    }
}
